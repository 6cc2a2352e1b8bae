//! Detects commits that a leader lacks.
//!
//! A disk that is rolled back beneath the file system can elect a leader without the commits that
//! only an absent replica still holds. Raft would then overwrite or silently extend that replica's
//! log. So a follower takes nothing from a new, restarted or long-silent leader until the leader
//! has confirmed its last commit, and every later entry that Raft would keep. If the leader cannot,
//! every replica stops, and an operator chooses one.

use std::time::Duration;

use bursa_protocol::NodeId;
use rand::Rng;

use crate::JobClass;
use crate::context::NodeContext;
use crate::event_tail::EventTail;
use crate::history_maintainer::read_view;
use crate::local_replica::LocalReplica;
use crate::message::{CommitProbe, CommitVerdict, ShardMessage};
use crate::raft_types::{LogPosition, ReplicaId, get_node};
use crate::recovery::StateLossEvidence;
use crate::shard_outcome::{EventRead, ShardOutcome};

/// After this much silence, a leader with the same id and term may be one that was rolled back and
/// elected again.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(700);

const PROBE_INTERVAL: Duration = Duration::from_millis(100);

/// The leader repeats the messages that are dropped beyond this.
const HELD_MESSAGES_MAX: usize = 8;

#[derive(Default)]
pub struct LeaderChecker {
    check: Option<LeaderCheck>,
}

/// The held messages of a leader that has just been confirmed, each with its node.
pub type ReleasedMessages = Vec<(NodeId, ShardMessage)>;

/// A follower's check of one leader.
struct LeaderCheck {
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

impl LeaderChecker {
    /// Returns whether `leader`, which has just sent a message, is known to hold this replica's
    /// commits. If not, the caller may pass the message to [`Self::hold_message`].
    pub fn confirm_leader(
        &mut self,
        replica: &mut LocalReplica,
        leader: ReplicaId,
        term: u64,
        now: Duration,
    ) -> bool {
        // Raft ignores an older term, and a replica without state has no commits.
        if term < replica.consensus.raft.get_term() || replica.machine.is_none() {
            return true;
        }
        if self.check.as_ref().is_some_and(|check| check.term > term) {
            return false;
        }
        self.check.take_if(|check| {
            (check.leader, check.term) != (leader, term)
                || check.pending.is_none() && now > check.last_heard + CONFIRMATION_TIMEOUT
        });
        let check = self.check.get_or_insert_with(|| {
            let pending = PendingCheck {
                nonce: replica.rng.random(),
                next_probe: now,
                held_messages: Vec::new(),
            };
            LeaderCheck { leader, term, last_heard: now, pending: Some(pending) }
        });
        check.last_heard = now;
        check.pending.is_none()
    }

    /// Like [`Self::confirm_leader`] for the leader of the replica's term, but starts no check.
    pub fn is_leader_confirmed(&self, replica: &LocalReplica, now: Duration) -> bool {
        let is_confirmed = |check: &LeaderCheck| {
            check.term == replica.consensus.raft.get_term()
                && check.pending.is_none()
                && now <= check.last_heard + CONFIRMATION_TIMEOUT
        };
        replica.machine.is_none() || self.check.as_ref().is_some_and(is_confirmed)
    }

    /// Discards the check of a leader on `peer`. After a rollback, that leader can win the same
    /// term again in less than [`CONFIRMATION_TIMEOUT`].
    pub fn invalidate(&mut self, peer: NodeId) {
        self.check.take_if(|check| get_node(check.leader) == peer);
    }

    pub fn hold_message(&mut self, message: ShardMessage) {
        if let Some(pending) = self.check.as_mut().and_then(|check| check.pending.as_mut())
            && pending.held_messages.len() < HELD_MESSAGES_MAX
        {
            pending.held_messages.push(message);
        }
    }

    /// Sends the probe once the replica has applied all that it knows to be committed.
    pub fn poll(&mut self, replica: &mut LocalReplica, context: &NodeContext) {
        let (now, term) = (context.get_time(), replica.consensus.raft.get_term());
        self.check.take_if(|check| {
            check.term < term
                || check.pending.is_some() && now > check.last_heard + CONFIRMATION_TIMEOUT
        });
        if !replica.can_apply(context)
            && let Some(LeaderCheck { leader, term, pending: Some(pending), .. }) = &mut self.check
            && let Some(machine) = replica.machine.as_ref().filter(|_| now >= pending.next_probe)
        {
            pending.next_probe = now + PROBE_INTERVAL;
            let position = replica.consensus.raft.get_applied_position();
            let log = replica.consensus.raft.get_log();
            let later_entries = log.get_entries_after(position.index).map(|entry| entry.position);
            let later_entries = later_entries
                .filter_map(|position| Some((position, log.compute_checksum(position.index)?)));
            let probe = CommitProbe {
                nonce: pending.nonce,
                follower: replica.consensus.raft.get_id(),
                leader: *leader,
                term: *term,
                position,
                entry_checksum: log.compute_checksum(position.index),
                event_count: machine.history.get_event_count(),
                later_entries: later_entries.collect(),
            };
            replica.output.send(get_node(*leader), ShardMessage::CommitProbe(probe));
        }
    }

    pub fn complete_event_read(
        &mut self,
        replica: &mut LocalReplica,
        read: EventRead,
        context: &NodeContext,
    ) -> ReleasedMessages {
        let EventRead { probe, leader_tail, result } = read;
        // An unreadable event proves nothing, and must not keep a replica from catching up.
        match (leader_tail, result.ok()) {
            (None, None) => send_verdict(replica, probe, CommitVerdict::Held),
            (None, Some(tail)) => send_verdict(replica, probe, CommitVerdict::Tail(tail)),
            (Some(expected), Some(tail)) if tail != expected => {
                return self.receive_verdict(replica, probe, CommitVerdict::Missing, context);
            }
            (Some(_), _) => {
                return self.receive_verdict(replica, probe, CommitVerdict::Held, context);
            }
        }
        Vec::new()
    }

    pub fn receive_verdict(
        &mut self,
        replica: &mut LocalReplica,
        probe: CommitProbe,
        verdict: CommitVerdict,
        context: &NodeContext,
    ) -> ReleasedMessages {
        let is_current =
            replica.consensus.state.is_active() && probe.term >= replica.consensus.raft.get_term();
        let is_awaited = |check: &&mut LeaderCheck| {
            is_current && check.pending.as_ref().is_some_and(|pending| pending.nonce == probe.nonce)
        };
        let Some(check) = self.check.as_mut().filter(is_awaited) else { return Vec::new() };
        match verdict {
            CommitVerdict::Held => {
                check.last_heard = context.get_time();
                let messages = check.pending.take().into_iter().flat_map(|it| it.held_messages);
                return messages.map(|message| (get_node(probe.leader), message)).collect();
            }
            CommitVerdict::Committed(position) => replica.consensus.raft.commit_entry(position),
            CommitVerdict::Tail(tail) => read_tail(replica, probe, Some(tail)),
            CommitVerdict::Missing if replica.consensus.raft.is_voter() => {
                replica.record_evidence(StateLossEvidence::ConflictingCommits, context)
            }
            // A learner may have a commit from a later term than that of a deposed leader.
            CommitVerdict::Missing => {
                replica.record_evidence(StateLossEvidence::LeaderBehindLearner, context)
            }
        }
        Vec::new()
    }
}

pub fn answer_probe(replica: &mut LocalReplica, probe: CommitProbe) {
    let is_addressee = (probe.leader, probe.term)
        == (replica.consensus.raft.get_id(), replica.consensus.raft.get_term());
    let Some(machine) = replica.machine.as_ref().filter(|_| is_addressee && replica.is_leading())
    else {
        return;
    };
    let (log, position) = (replica.consensus.raft.get_log(), probe.position);
    let base = log.get_base();
    let is_held = if position.index > base.index {
        log.get(position.index).is_some_and(|stored| stored.entry.position == position)
            && (probe.entry_checksum.is_none()
                || probe.entry_checksum == log.compute_checksum(position.index))
    } else {
        position.term <= base.term && probe.event_count <= machine.history.get_event_count()
    };
    // Raft takes entries of equal term and index as equal, so it would keep the follower's. It
    // replaces the others, which cannot be of this leader's own term.
    let is_conflict = |&(position, checksum): &(LogPosition, u32)| {
        let is_present = log.get(position.index).is_some_and(|it| it.entry.position == position);
        match is_present {
            true => log.compute_checksum(position.index) != Some(checksum),
            false => position.term == probe.term && position.index > base.index,
        }
    };
    if !is_held || probe.later_entries.iter().any(is_conflict) {
        return send_verdict(replica, probe, CommitVerdict::Missing);
    }
    let mut later_positions = probe.later_entries.iter().map(|&(position, _)| position);
    match later_positions.rfind(|it| it.term == base.term && it.index <= base.index) {
        Some(trimmed) => send_verdict(replica, probe, CommitVerdict::Committed(trimmed)),
        // The entry has left the log, so its last events stand for it.
        None if position.index <= base.index && probe.event_count > 0 => {
            read_tail(replica, probe, None)
        }
        None => send_verdict(replica, probe, CommitVerdict::Held),
    }
}

fn send_verdict(replica: &mut LocalReplica, probe: CommitProbe, verdict: CommitVerdict) {
    replica.output.send(get_node(probe.follower), ShardMessage::CommitVerdict { probe, verdict });
}

fn read_tail(replica: &mut LocalReplica, probe: CommitProbe, leader_tail: Option<EventTail>) {
    let view = replica.machine.as_ref().expect("a probe is between states").history.get_view();
    let event_count = probe.event_count;
    let read = read_view(view, move |view| EventTail::read(view, event_count));
    replica.output.run_history_job(JobClass::Read, read, move |result| {
        ShardOutcome::EventRead(EventRead { probe, leader_tail, result })
    });
}
