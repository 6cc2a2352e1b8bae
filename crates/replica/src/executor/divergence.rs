//! Detects commits that a leader lacks.
//!
//! A disk that is rolled back beneath the file system can elect a leader without the commits that
//! only an absent replica still holds. Raft would then overwrite or silently extend that replica's
//! log. So a follower takes nothing from a new or long-silent leader until the leader has confirmed
//! its last commit. If the leader cannot, every replica stops, and an operator chooses one.

use std::time::Duration;

use bursa_protocol::Event;
use bursa_storage::StorageError;
use rand::Rng;

use super::read_through::read_view;
use super::{ShardExecutor, ShardOutcome};
use crate::JobClass;
use crate::context::NodeContext;
use crate::message::{CommitProbe, CommitVerdict, ShardMessage};
use crate::raft_types::{ReplicaId, get_node};
use crate::replica_state::ReplicaState;
use crate::wal_record::Trust;

/// After this much silence, a leader with the same id and term may be one that was rolled back and
/// elected again.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(700);

const PROBE_INTERVAL: Duration = Duration::from_millis(100);

/// The leader repeats the messages that are dropped beyond this.
const HELD_MESSAGES_MAX: usize = 8;

/// A follower's check of one leader.
pub struct LeaderCheck {
    leader: ReplicaId,
    term: u64,
    last_heard: Duration,
    /// Absent once the leader is confirmed.
    pending: Option<PendingCheck>,
}

struct PendingCheck {
    nonce: u64,
    next_probe: Duration,
    held_messages: Vec<ShardMessage>,
}

/// The event before index `probe.event_count`, as the leader or the follower has read it.
pub struct EventRead {
    probe: CommitProbe,
    /// Present if the follower has read it.
    leader_event: Option<Event>,
    result: Result<Vec<Event>, StorageError>,
}

impl ShardExecutor {
    /// Returns whether `leader`, which has just sent a message, is known to hold this replica's
    /// commits. If not, the caller may pass the message to [`Self::hold_message`].
    pub(super) fn confirm_leader(&mut self, leader: ReplicaId, term: u64, now: Duration) -> bool {
        // Raft ignores an older term, and a replica without state has no commits.
        if term < self.raft.get_term() || self.machine.is_none() {
            return true;
        }
        if self.leader_check.as_ref().is_some_and(|check| check.term > term) {
            return false;
        }
        self.leader_check.take_if(|check| {
            (check.leader, check.term) != (leader, term)
                || check.pending.is_none() && now > check.last_heard + CONFIRMATION_TIMEOUT
        });
        let check = self.leader_check.get_or_insert_with(|| {
            let pending = PendingCheck {
                nonce: self.rng.random(),
                next_probe: now,
                held_messages: Vec::new(),
            };
            LeaderCheck { leader, term, last_heard: now, pending: Some(pending) }
        });
        check.last_heard = now;
        check.pending.is_none()
    }

    pub(super) fn hold_message(&mut self, message: ShardMessage) {
        if let Some(pending) = self.leader_check.as_mut().and_then(|check| check.pending.as_mut())
            && pending.held_messages.len() < HELD_MESSAGES_MAX
        {
            pending.held_messages.push(message);
        }
    }

    /// Sends the probe once the replica has applied all that it knows to be committed.
    pub(super) fn poll_leader_check(&mut self, context: &NodeContext) {
        let (now, term) = (context.get_time(), self.raft.get_term());
        self.leader_check.take_if(|check| {
            check.term < term
                || check.pending.is_some() && now > check.last_heard + CONFIRMATION_TIMEOUT
        });
        if !self.can_apply(context)
            && let Some(LeaderCheck { leader, term, pending: Some(pending), .. }) =
                &mut self.leader_check
            && let Some(machine) = self.machine.as_ref().filter(|_| now >= pending.next_probe)
        {
            pending.next_probe = now + PROBE_INTERVAL;
            let position = self.raft.get_applied_position();
            let probe = CommitProbe {
                nonce: pending.nonce,
                follower: self.raft.get_id(),
                leader: *leader,
                term: *term,
                position,
                entry_checksum: self.raft.get_log().compute_checksum(position.index),
                event_count: machine.history.get_event_count(),
            };
            self.output.send(get_node(*leader), ShardMessage::CommitProbe(probe));
        }
    }

    pub(super) fn answer_probe(&mut self, probe: CommitProbe) {
        let is_addressee = (probe.leader, probe.term) == (self.raft.get_id(), self.raft.get_term());
        let Some(machine) = self.machine.as_ref().filter(|_| is_addressee && self.is_leading())
        else {
            return;
        };
        let (log, position) = (self.raft.get_log(), probe.position);
        let base = log.get_base();
        let is_held = if position.index > base.index {
            log.get(position.index).is_some_and(|stored| stored.entry.position == position)
                && (probe.entry_checksum.is_none()
                    || probe.entry_checksum == log.compute_checksum(position.index))
        } else {
            position.term <= base.term && probe.event_count <= machine.history.get_event_count()
        };
        match is_held {
            // The entry has left the log, so its last event stands for it.
            true if position.index <= base.index && probe.event_count > 0 => {
                self.read_last_event(probe, None)
            }
            true => self.send_verdict(probe, CommitVerdict::Held),
            false => self.send_verdict(probe, CommitVerdict::Missing),
        }
    }

    fn send_verdict(&mut self, probe: CommitProbe, verdict: CommitVerdict) {
        self.output.send(get_node(probe.follower), ShardMessage::CommitVerdict { probe, verdict });
    }

    fn read_last_event(&mut self, probe: CommitProbe, leader_event: Option<Event>) {
        let view = self.machine.as_ref().expect("a probe is between states").history.get_view();
        let read = read_view(view, move |view| view.get_events(probe.event_count - 1, 1));
        self.run_history_job(JobClass::Read, None, read, move |result| {
            ShardOutcome::EventRead(EventRead { probe, leader_event, result })
        });
    }

    pub(super) fn complete_event_read(&mut self, read: EventRead, context: &NodeContext) {
        let EventRead { probe, leader_event, result } = read;
        // An unreadable event proves nothing, and must not keep a replica from catching up.
        let event = result.ok().and_then(|mut events| events.pop());
        match (leader_event, event) {
            (None, None) => self.send_verdict(probe, CommitVerdict::Held),
            (None, Some(event)) => self.send_verdict(probe, CommitVerdict::LastEvent(event)),
            (Some(expected), Some(event)) if event != expected => {
                self.receive_verdict(probe, CommitVerdict::Missing, context)
            }
            (Some(_), _) => self.receive_verdict(probe, CommitVerdict::Held, context),
        }
    }

    pub(super) fn receive_verdict(
        &mut self,
        probe: CommitProbe,
        verdict: CommitVerdict,
        context: &NodeContext,
    ) {
        let is_current = self.state.is_active() && probe.term >= self.raft.get_term();
        let is_awaited = |check: &&mut LeaderCheck| {
            is_current && check.pending.as_ref().is_some_and(|pending| pending.nonce == probe.nonce)
        };
        let Some(check) = self.leader_check.as_mut().filter(is_awaited) else { return };
        match verdict {
            CommitVerdict::Held => {
                check.last_heard = context.get_time();
                for message in
                    check.pending.take().into_iter().flat_map(|pending| pending.held_messages)
                {
                    self.receive(get_node(probe.leader), message, context);
                }
            }
            CommitVerdict::LastEvent(event) => self.read_last_event(probe, Some(event)),
            CommitVerdict::Missing if self.raft.is_voter() => self.mark_diverged(context),
            // A learner may have a commit from a later term than that of a deposed leader.
            CommitVerdict::Missing => self.mark_state_lost("the leader lacks its commits", context),
        }
    }

    pub(super) fn receive_divergence(&mut self, term: u64, context: &NodeContext) {
        if self.machine.is_some()
            && self.check_epoch(term, context)
            && self.state.get_trust() < Trust::Lost
            && !self.state.is_stopped()
        {
            self.mark_diverged(context);
        }
    }

    fn mark_diverged(&mut self, context: &NodeContext) {
        tracing::error!(
            shard = self.shard,
            "the replicas hold conflicting commits, as after a restored disk image, so the shard has \
             stopped: choose one with `bursa cluster recover-shard`"
        );
        self.deactivate(ReplicaState::Diverged, context);
        self.announce_divergence(context);
    }

    pub(super) fn announce_divergence(&mut self, context: &NodeContext) {
        if self.state.is_diverged() {
            let term = self.raft.get_last_position().term;
            for peer in self.get_distinct_peer_nodes(context) {
                self.output.send(peer, ShardMessage::Divergence { term });
            }
        }
    }
}
