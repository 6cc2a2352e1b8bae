//! Remembers the former replicas' events that are known, without a clock, to precede a recovery.
//!
//! The operator has accepted their loss, so another replica with no later events must not stop the
//! shard again. Only this process knows of them. Any other leader leaves the order to the clocks.

use std::collections::BTreeMap;

use bursa_protocol::NodeId;

use crate::event_tail::EventTail;

/// The end of a former replica's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FormerTail {
    pub recovery_epoch: u64,
    pub tail: EventTail,
}

#[derive(Default)]
pub struct AcceptedLoss {
    /// The latest query of each peer, which precedes this replica's next recovery.
    queried_tails: BTreeMap<NodeId, FormerTail>,
    accepted_tails: Vec<FormerTail>,
}

impl AcceptedLoss {
    /// For a replica that replaces one whose `tail` preceded the shard's recovery.
    pub fn from_own_tail(tail: Option<FormerTail>) -> Self {
        Self { accepted_tails: Vec::from_iter(tail), ..Self::default() }
    }

    pub fn record_query(&mut self, peer: NodeId, tail: FormerTail) {
        self.queried_tails.insert(peer, tail);
    }

    /// Returns what is accepted once the shard has been recovered from this replica.
    pub fn accept_queried_tails(mut self) -> Self {
        self.accepted_tails.extend(std::mem::take(&mut self.queried_tails).into_values());
        self
    }

    /// Whether `former` is a prefix of an accepted history. One epoch has one history.
    pub fn covers_tail(&self, former: FormerTail) -> bool {
        self.accepted_tails.iter().any(|accepted| {
            former.recovery_epoch == accepted.recovery_epoch
                && former.tail.event_count <= accepted.tail.event_count
                && former.tail.unix_ms <= accepted.tail.unix_ms
        })
    }
}
