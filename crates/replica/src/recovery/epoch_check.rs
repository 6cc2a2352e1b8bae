//! Asks the voters of a recovery epoch whether they still hold it, after a higher one has appeared.
//!
//! An epoch's number does not say which history is later or better. It only makes the lower one the
//! side that stops and asks.

use std::collections::{BTreeMap, BTreeSet};

use bursa_protocol::NodeId;

/// Another history of the shard, and a node that has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OtherRecoveryEpoch {
    pub epoch: u64,
    pub node: NodeId,
}

pub struct RecoveryEpochCheck {
    pub other: OtherRecoveryEpoch,
    /// Drawn after `other` appeared, so every report follows the fences of its recovery.
    pub nonce: u64,
    /// Whether each node that has answered holds this replica's epoch.
    reports: BTreeMap<NodeId, bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryEpochVerdict {
    /// A majority holds the epoch, and may have confirmed anything since the other began.
    Held,
    /// The voters that may still hold the epoch are no majority.
    Abandoned,
    Undecided,
}

impl RecoveryEpochCheck {
    pub fn new(other: OtherRecoveryEpoch, nonce: u64, own_node: NodeId) -> Self {
        Self { other, nonce, reports: BTreeMap::from([(own_node, true)]) }
    }

    pub fn record_report(&mut self, node: NodeId, nonce: u64, is_held: bool) {
        if nonce == self.nonce {
            self.reports.insert(node, is_held);
        }
    }

    /// `voter_sets` has each set that may be the current one, since a replica cannot tell which of
    /// its membership entries were committed. A node that fails `is_member` holds nothing.
    pub fn get_verdict(
        &self,
        voter_sets: &[BTreeSet<NodeId>],
        is_member: impl Fn(NodeId) -> bool,
    ) -> RecoveryEpochVerdict {
        let has_majority = |is_silent_node_counted: bool| {
            let is_holder = |node: &&NodeId| match self.reports.get(node) {
                Some(&is_held) => is_held,
                None => is_silent_node_counted && is_member(**node),
            };
            voter_sets.iter().any(|nodes| nodes.iter().filter(is_holder).count() > nodes.len() / 2)
        };
        match (has_majority(false), has_majority(true)) {
            (true, _) => RecoveryEpochVerdict::Held,
            (false, true) => RecoveryEpochVerdict::Undecided,
            (false, false) => RecoveryEpochVerdict::Abandoned,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::RecoveryEpochVerdict::*;
    use super::*;

    const NONCE: u64 = 7;
    const REMOVED_NODE: NodeId = 9;

    fn get_verdict(
        voter_sets: &[&[NodeId]],
        reports: &[(NodeId, u64, bool)],
    ) -> RecoveryEpochVerdict {
        let mut check = RecoveryEpochCheck::new(OtherRecoveryEpoch { epoch: 5, node: 1 }, NONCE, 0);
        for &(node, nonce, is_held) in reports {
            check.record_report(node, nonce, is_held);
        }
        let voter_sets = voter_sets.iter().map(|nodes| BTreeSet::from_iter(nodes.iter().copied()));
        check.get_verdict(&Vec::from_iter(voter_sets), |node| node != REMOVED_NODE)
    }

    #[test]
    fn an_epoch_is_abandoned_only_once_no_majority_can_hold_it() {
        let recovered = (1, NONCE, false);
        assert_eq!(get_verdict(&[&[0, 1, 2]], &[recovered]), Undecided);
        assert_eq!(get_verdict(&[&[0, 1, 2]], &[recovered, (2, NONCE, false)]), Abandoned);
        assert_eq!(get_verdict(&[&[0, 1, 2]], &[recovered, (2, NONCE, true)]), Held);
        assert_eq!(get_verdict(&[&[0, 1, REMOVED_NODE]], &[recovered]), Abandoned);
        assert_eq!(get_verdict(&[&[0, 1]], &[recovered]), Abandoned);
        assert_eq!(get_verdict(&[&[0]], &[]), Held);
    }

    #[test]
    fn a_report_from_before_the_check_is_ignored() {
        for is_held in [false, true] {
            let reports = [(1, NONCE, false), (2, NONCE + 1, is_held)];
            assert_eq!(get_verdict(&[&[0, 1, 2]], &reports), Undecided);
        }
    }

    #[test]
    fn a_majority_of_any_voter_set_keeps_the_epoch() {
        let voter_sets: [&[NodeId]; 2] = [&[0, 1, 2], &[0, 1, 3]];
        let reports = |is_held| [(1, NONCE, false), (2, NONCE, false), (3, NONCE, is_held)];
        assert_eq!(get_verdict(&voter_sets, &reports(true)[..2]), Undecided);
        assert_eq!(get_verdict(&voter_sets, &reports(true)), Held);
        assert_eq!(get_verdict(&voter_sets, &reports(false)), Abandoned);
    }
}
