//! Moves the group's voters and its leadership toward the cluster map's placement.

use std::time::Duration;

use bursa_protocol::MemberStatus;
use bursa_protocol::wire::encode_value;
use raft::ProgressState;

use super::Replica;
use crate::host::Host;
use crate::raft_types::{MembershipChange, ReplicaId, get_node};

/// A member that has not answered for this long is not live.
const MEMBER_TIMEOUT: Duration = Duration::from_secs(1);

/// A learner that stops asking for promotion has restarted under another id, or has died.
const JOIN_REQUEST_TIMEOUT: Duration = Duration::from_secs(4);

/// A live member whose log is within this many entries of the leader's is caught up.
const CAUGHT_UP_LAG_ENTRIES: u64 = 16;

/// How long a node must have been fit before it is handed a leadership. Otherwise leaderships
/// would circle for as long as every disk is slow.
const SUCCESSOR_FITNESS_DURATION: Duration = Duration::from_secs(3);

/// The same for taking over from an unfit leader. A node whose every append stalls seems fit only
/// for the stall timeout at a time, which is shorter.
const URGENT_FITNESS_DURATION: Duration = Duration::from_millis(1500);

/// A handover that fails blocks proposals for an election timeout, so attempts are spaced.
const HANDOVER_INTERVAL: Duration = Duration::from_secs(2);

impl Replica {
    pub(super) fn tick_leadership(&mut self, host: &mut Host) {
        let Some(leadership) = &mut self.leadership else { return };
        let now = host.get_time();
        leadership.join_requests.retain(|_, time| now < *time + JOIN_REQUEST_TIMEOUT);
        leadership.last_heard.retain(|_, time| now < *time + MEMBER_TIMEOUT);
        self.update_disk_state(host);
        self.hand_over_if_needed(host);

        let raft = &self.raft.raft;
        let is_changing =
            raft.has_pending_conf() || self.membership.is_joint() || raft.lead_transferee.is_some();
        if !is_changing && let Some(change) = self.plan_membership_change(host) {
            tracing::info!(shard = self.shard, ?change, "changing membership");
            let mut context = Vec::new();
            encode_value(&change, &mut context);
            self.raft
                .propose_conf_change(context, change.to_conf_change())
                .expect("a leader accepts the change");
        }
    }

    fn plan_membership_change(&self, host: &Host) -> Option<MembershipChange> {
        let leadership = self.leadership.as_ref()?;
        let placement = host.map.get_replica_nodes(self.shard);
        let is_placed = |replica: ReplicaId| placement.contains(&get_node(replica));
        let (voters, learners) = (&self.membership.voters, &self.membership.learners);

        let has_heard_all = host.get_time() >= leadership.since + JOIN_REQUEST_TIMEOUT;
        let is_abandoned = |id: &ReplicaId| {
            !is_placed(*id) || has_heard_all && !leadership.join_requests.contains_key(id)
        };
        if let Some(learner) = learners.iter().copied().find(is_abandoned) {
            return Some(MembershipChange::Remove(learner));
        }
        if let Some(&id) = leadership
            .join_requests
            .keys()
            .find(|&&id| is_placed(id) && !self.membership.contains(id))
        {
            return Some(MembershipChange::AddLearner(id));
        }

        // A voter that is not live goes first. The leader hands over instead of removing itself.
        let surplus_voter = (voters.iter().copied())
            .filter(|&voter| !is_placed(voter) && voter != self.get_id())
            .min_by_key(|&voter| self.is_caught_up(voter));
        let has_voter = |node| voters.iter().any(|&voter| get_node(voter) == node);
        // An id can be admitted twice. Responses from its first membership may still arrive, and
        // until it has applied its admission, it may yet conclude that it was removed.
        let is_promotable = |&id: &ReplicaId| self.is_caught_up(id) && self.knows_membership(id);
        match learners.iter().copied().find(is_promotable) {
            Some(learner) => {
                let predecessor =
                    voters.iter().copied().find(|&voter| get_node(voter) == get_node(learner));
                let is_full = voters.len() >= placement.len();
                let replaces = predecessor.or(surplus_voter.filter(|_| is_full));
                // The only voter needs a second one to hand over to.
                (replaces.is_some() || !is_full || voters.len() == 1)
                    .then_some(MembershipChange::Promote { learner, replaces })
            }
            None if placement.iter().copied().all(has_voter) => {
                surplus_voter.map(MembershipChange::Remove)
            }
            None => None,
        }
    }

    pub fn hand_over_if_needed(&mut self, host: &mut Host) {
        let now = host.get_time();
        if self.leadership.as_ref().is_none_or(|leadership| now < leadership.next_handover) {
            return;
        }
        let placement = host.map.get_replica_nodes(self.shard);
        let get_rank =
            |node| placement.iter().position(|&placed| placed == node).unwrap_or(placement.len());
        let must_leave = !host.can_lead() || self.files.has_damage();
        let is_better = |voter: ReplicaId| {
            let peer = host.peers.get(get_node(voter));
            if host.is_shutting_down {
                peer.can_lead_for(Duration::ZERO, now)
            } else if must_leave {
                peer.can_lead_for(URGENT_FITNESS_DURATION, now)
            } else {
                get_rank(get_node(voter)) < get_rank(host.node)
                    && (get_rank(get_node(voter)) == 0 || !host.is_assigned(self.shard))
                    && peer.can_lead_for(SUCCESSOR_FITNESS_DURATION, now)
            }
        };
        let successor = (self.membership.voters.iter().copied())
            .filter(|&voter| voter != self.get_id() && is_better(voter) && self.is_caught_up(voter))
            .min_by_key(|&voter| get_rank(get_node(voter)));
        if let (Some(successor), Some(leadership)) = (successor, &mut self.leadership) {
            tracing::debug!(
                shard = self.shard,
                node = get_node(successor),
                must_leave,
                "handing leadership over"
            );
            leadership.next_handover = now + HANDOVER_INTERVAL;
            host.counters.leader_handovers += 1;
            self.raft.transfer_leader(successor);
        }
    }

    fn is_live(&self, member: ReplicaId) -> bool {
        self.leadership
            .as_ref()
            .is_some_and(|leadership| leadership.last_heard.contains_key(&member))
    }

    fn is_caught_up(&self, member: ReplicaId) -> bool {
        let raft = &self.raft.raft;
        member == raft.id
            || self.is_live(member)
                && raft.prs().get(member).is_some_and(|progress| {
                    progress.state == ProgressState::Replicate
                        && progress.matched + CAUGHT_UP_LAG_ENTRIES >= raft.raft_log.committed
                })
    }

    /// Whether every voter knows that the current membership is committed. Until then, a removed
    /// replica's vote may still be needed.
    pub(super) fn is_membership_final(&self) -> bool {
        self.is_leading()
            && !self.membership.is_joint()
            && !self.raft.raft.has_pending_conf()
            && self.membership.voters.iter().all(|&voter| self.knows_membership(voter))
    }

    fn knows_membership(&self, member: ReplicaId) -> bool {
        let progress = self.raft.raft.prs().get(member);
        member == self.get_id()
            || progress.is_some_and(|progress| progress.committed_index >= self.membership_index)
    }

    /// Whether the voters are the placement's, and all caught up.
    pub(super) fn is_settled(&self, host: &Host) -> bool {
        let (voters, placement) = (&self.membership.voters, host.map.get_replica_nodes(self.shard));
        self.is_membership_final()
            && voters.len() == placement.len()
            && voters
                .iter()
                .all(|&voter| placement.contains(&get_node(voter)) && self.is_caught_up(voter))
    }

    pub(super) fn get_member_statuses(&self) -> Vec<MemberStatus> {
        let members = self.membership.get_members().filter(|_| self.is_leading());
        members
            .map(|member| MemberStatus {
                node: get_node(member),
                voter: self.membership.is_voter(member),
                // Until it knows the membership, it cannot elect without the replaced replica.
                caught_up: self.is_caught_up(member) && self.knows_membership(member),
            })
            .collect()
    }

    /// Returns the index after which the log must be kept for live followers and snapshots.
    pub(super) fn get_oldest_needed_index(&self) -> u64 {
        let base_index = self.get_log().get_base().index;
        let followers = self.raft.raft.prs().iter().filter(|(member, _)| self.is_live(**member));
        let matched = followers
            .map(|(_, progress)| progress.matched)
            .filter(|&matched| matched >= base_index);
        matched.chain(self.get_export_index()).min().unwrap_or(u64::MAX)
    }
}
