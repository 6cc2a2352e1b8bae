//! Decides whether a replica may take part in consensus, and brings it back if it may not.
//!
//! A replica that lost state never returns under its id. It waits, keeping its files, until a
//! leader has admitted a new id, which proves that a majority without it has all the data.
//!
//! A replica whose files were copied may be intact. It compares its log with those of *all* other
//! voters. Whatever it acknowledged and forgot is in the best of them, so it may then vote for
//! any candidate whose log is at least that good.

use std::collections::BTreeMap;
use std::time::Duration;

use bursa_protocol::NodeId;
use rand::Rng;

use super::Replica;
use crate::host::Host;
use crate::message::{Inquiry, InquiryReply, ShardMessage};
use crate::raft_types::{EntryKind, LogPosition, ReplicaId, get_generation, get_node};
use crate::wal_record::Trust;

/// A suspect replica tries the comparison for this long before it also asks for a new id.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(3);

/// A voter that has no leader for this long asks whether it is still a member.
const LEADERLESS_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Standing {
    state: State,
    nonce: u64,
}

enum State {
    Trusted,
    /// Takes part, but votes only for logs at or above `floor`, and does not campaign.
    Compared {
        floor: LogPosition,
    },
    Suspect {
        join_as: ReplicaId,
        join_after: Duration,
        replies: BTreeMap<ReplicaId, InquiryReply>,
    },
    Lost {
        join_as: ReplicaId,
    },
    /// No longer a member, and no longer placed on this node.
    Removed,
    /// It found a broken invariant, or is being rebuilt by `recover-shard`.
    Stopped {
        trust: Trust,
    },
}

impl Standing {
    pub fn new(trust: Trust, host: &mut Host) -> Self {
        let state = match trust {
            Trust::Trusted => State::Trusted,
            Trust::Suspect => State::Suspect {
                join_as: host.create_replica_id(),
                join_after: host.get_time() + COMPARISON_TIMEOUT,
                replies: BTreeMap::new(),
            },
            Trust::Lost => State::Lost { join_as: host.create_replica_id() },
        };
        Self { state, nonce: host.rng.random() }
    }

    /// Whether the replica exchanges Raft messages.
    pub fn is_active(&self) -> bool {
        matches!(self.state, State::Trusted | State::Compared { .. })
    }

    /// Whether the log holds everything that the replica ever acknowledged.
    pub fn is_complete(&self) -> bool {
        matches!(self.state, State::Trusted)
    }

    pub fn is_removed(&self) -> bool {
        matches!(self.state, State::Removed)
    }

    pub fn is_stopped(&self) -> bool {
        matches!(self.state, State::Stopped { .. })
    }

    pub fn stop(&mut self) {
        self.state = State::Stopped { trust: self.get_trust() };
    }

    /// Records that a stopped replica's entries are about to leave the WAL.
    pub fn forfeit_log(&mut self) {
        if let State::Stopped { trust } = &mut self.state {
            *trust = Trust::Lost;
        }
    }

    pub fn can_vote_for(&self, candidate_log: LogPosition) -> bool {
        !matches!(self.state, State::Compared { floor } if candidate_log < floor)
    }

    pub fn record_log(&mut self, last_entry: LogPosition) {
        if matches!(self.state, State::Compared { floor } if last_entry >= floor) {
            self.state = State::Trusted;
        }
    }

    pub fn get_trust(&self) -> Trust {
        match self.state {
            State::Trusted => Trust::Trusted,
            State::Compared { .. } | State::Suspect { .. } => Trust::Suspect,
            State::Lost { .. } | State::Removed => Trust::Lost,
            State::Stopped { trust } => trust,
        }
    }

    fn get_new_id(&self) -> Option<ReplicaId> {
        match self.state {
            State::Suspect { join_as, .. } | State::Lost { join_as } => Some(join_as),
            _ => None,
        }
    }
}

impl Replica {
    /// Returns whether a message with this addressee and term is for the active replica. The
    /// first message to its new id replaces a distrusted replica with an empty one.
    pub(super) fn admit_message(&mut self, to: ReplicaId, term: u64, host: &mut Host) -> bool {
        if self.standing.get_new_id() == Some(to) {
            *self = Self::create_empty(self.shard, to, host);
        }
        self.check_generation(term, host) && to == self.get_id() && self.standing.is_active()
    }

    /// Returns whether `term` is of the generation of this replica's log.
    pub(super) fn check_generation(&mut self, term: u64, host: &mut Host) -> bool {
        let generation = get_generation(self.get_log().get_last().term);
        if self.machine.is_none() {
            return true;
        }
        if get_generation(term) > generation {
            self.distrust("the shard was recovered from another replica", host);
        }
        get_generation(term) == generation
    }

    pub fn handle_rollback(&mut self, host: &mut Host) {
        if self.is_loaded {
            self.distrust("a peer has seen this node's disk further ahead", host);
        }
    }

    pub(super) fn distrust(&mut self, reason: &str, host: &mut Host) {
        if self.standing.get_trust() != Trust::Lost && !self.standing.is_stopped() {
            tracing::warn!(
                shard = self.shard,
                reason,
                "the replica will be rebuilt from its peers"
            );
            self.deactivate(Standing::new(Trust::Lost, host).state, host);
        }
    }

    pub(super) fn stop(&mut self, violation: &str, host: &mut Host) {
        tracing::error!(
            shard = self.shard,
            violation,
            "the replica has stopped on a broken invariant"
        );
        self.standing.stop();
        self.update_leadership(host);
    }

    fn deactivate(&mut self, state: State, host: &mut Host) {
        self.standing.state = state;
        self.download = None;
        self.update_leadership(host);
        self.write_state(host);
    }

    pub(super) fn send_inquiries(&mut self, host: &mut Host) {
        let (id, now, is_assigned) = (self.get_id(), host.get_time(), host.is_assigned(self.shard));
        if !is_assigned && self.machine.is_none() && !self.standing.is_removed() {
            return self.deactivate(State::Removed, host);
        }
        let join_as = match self.standing.state {
            State::Removed | State::Stopped { .. } => return,
            State::Suspect { join_as, join_after, .. } => (now >= join_after).then_some(join_as),
            State::Lost { join_as } => Some(join_as),
            // Its own membership may be stale. A leader ignores the request of a voter.
            _ if !self.membership.is_voter(id) || self.is_catching_up() => Some(id),
            _ if now >= self.last_leader_contact + LEADERLESS_TIMEOUT => Some(id),
            _ => return,
        };
        let inquiry = Inquiry {
            replica: id,
            nonce: self.standing.nonce,
            join_as: join_as.filter(|_| is_assigned),
        };
        let mut peers = self.get_distinct_peer_nodes(host);
        let leader = host.router.get_leader(self.shard).node;
        if !peers.contains(&leader) {
            peers.push(leader);
        }
        for peer in peers {
            host.send_to_replica(peer, self.shard, ShardMessage::Inquiry(inquiry));
        }
    }

    pub(super) fn answer_inquiry(&mut self, peer: NodeId, inquiry: Inquiry, host: &mut Host) {
        if let (Some(leadership), Some(id)) = (&mut self.leadership, inquiry.join_as)
            && get_node(id) == peer
            // Such a request would outlive the voter's replacement, and admit the old id again.
            && !self.membership.is_voter(id)
        {
            leadership.join_requests.insert(id, host.get_time());
        }
        if self.machine.is_none() {
            return;
        }
        let raft_log = &self.raft.raft.raft_log;
        let reply = InquiryReply {
            nonce: inquiry.nonce,
            replica: self.get_id(),
            term: self.get_term(),
            last_entry: LogPosition { term: raft_log.last_term(), index: raft_log.last_index() },
            applied_index: self.applied_index,
            membership: self.membership.clone(),
            is_comparable: self.standing.get_trust() != Trust::Lost && self.is_membership_stable(),
            is_membership_final: self.is_membership_final(),
        };
        host.send_to_replica(peer, self.shard, ShardMessage::InquiryReply(reply));
    }

    fn is_membership_stable(&self) -> bool {
        let mut unapplied = self.get_log().get_entries_after(self.applied_index);
        !self.membership.is_joint() && unapplied.all(|entry| entry.kind != EntryKind::Membership)
    }

    pub(super) fn receive_inquiry_reply(&mut self, reply: InquiryReply, host: &mut Host) {
        if reply.nonce != self.standing.nonce
            || self.machine.is_none()
            || self.standing.is_stopped()
        {
            return;
        }
        let is_same_generation = self.check_generation(reply.last_entry.term, host);
        let is_newer = match is_same_generation {
            true => reply.applied_index >= self.applied_index,
            false => reply.last_entry > self.get_log().get_last(),
        };
        if is_newer && reply.is_membership_final && !reply.membership.contains(self.get_id()) {
            if host.is_assigned(self.shard) {
                self.distrust("it is no longer a member", host);
            } else if !self.standing.is_removed() {
                self.deactivate(State::Removed, host);
            }
        } else if let State::Suspect { replies, .. } = &mut self.standing.state
            && is_same_generation
            && reply.is_comparable
        {
            replies.insert(reply.replica, reply);
        }
    }

    /// Activates a suspect replica once every other voter has described its log.
    pub(super) fn poll_comparison(&mut self, host: &mut Host) {
        let State::Suspect { replies, .. } = &self.standing.state else { return };
        let (id, voters) = (self.get_id(), &self.membership.voters);
        let others = voters.iter().filter(|&&voter| voter != id);
        let replies: Option<Vec<_>> = others
            .map(|voter| replies.get(voter).filter(|reply| reply.membership.voters == *voters))
            .collect();
        let Some(replies) = replies.filter(|_| voters.contains(&id) && self.is_membership_stable())
        else {
            return;
        };

        let floor = replies.iter().map(|reply| reply.last_entry).max().unwrap_or_default();
        let term = replies.iter().map(|reply| reply.term).fold(self.get_term(), u64::max);
        let raft = &mut self.raft.raft;
        raft.become_follower(term, raft::INVALID_ID);
        if raft.vote == raft::INVALID_ID {
            // It may have voted in this term and forgotten, so it must not vote in it again.
            raft.vote = id;
        }
        self.standing.state = State::Compared { floor };
        self.write_state(host);
        self.start(host);
    }
}
