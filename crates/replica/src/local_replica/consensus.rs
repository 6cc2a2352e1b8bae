//! Connects Raft to the peers, the WAL and the state machine.

use super::LocalReplica;
use crate::context::NodeContext;
use crate::message::{LeaderHint, ShardMessage};
use crate::output::Action;
use crate::raft_types::{
    EntryKind, LogEntry, LogPosition, RaftMessage, RaftMessageKind, ReplicaId, get_node,
};
use crate::recovery::StateLossEvidence;
use crate::shard_pipeline::RECORD_BYTES;
use crate::wal_writer::RecordSequence;

/// Bounds the time of one poll, and so the delay of heartbeats, while a replica catches up.
const APPLY_BYTES_PER_POLL: usize = 512 << 10;

const ESTIMATED_ENTRIES_MAX: u64 = 64;

/// Applying pauses while this many segments wait for the disk. They take about 80 MB, and let the
/// busiest shard continue through a slowdown of several seconds.
pub const UNWRITTEN_SEGMENTS_MAX: u64 = 32;

/// A follower that is this far from having applied its log drops further appends.
const UNAPPLIED_ENTRIES_MAX: u64 = 4096;

impl LocalReplica {
    /// `message` must have passed every check of its sender.
    pub fn step_raft(&mut self, mut message: RaftMessage, context: &NodeContext) {
        // Raft commits by index alone, and without `commit.term` the entry there is unverified.
        if message.kind == RaftMessageKind::Heartbeat && message.commit.term == 0 {
            message.commit.index = 0;
        }
        let is_congested = context.wal.is_congested() || self.is_apply_lagging(context);
        if is_congested && !message.entries.is_empty() {
            return;
        }
        let sender = message.from;
        self.consensus.observe_response(&message);
        self.consensus.record_contact(sender, context.get_time());
        self.consensus.yield_to_pre_candidate(&message, context);
        self.consensus.raft.step(message);
        self.finish_step(sender, context);
    }

    /// Returns whether Raft may see `message`.
    pub fn check_raft_message(&mut self, message: &RaftMessage, context: &NodeContext) -> bool {
        match message.kind {
            // A leader announces only commits that this replica has acknowledged.
            RaftMessageKind::Heartbeat
                if message.term >= self.consensus.raft.get_term()
                    && self.is_missing_commit(message.commit) =>
            {
                self.record_evidence(StateLossEvidence::MissingEntries, context);
                false
            }
            RaftMessageKind::TimeoutNow => self.consensus.state.is_complete(),
            _ => !message.is_vote_request() || self.consensus.state.can_vote_for(message.log),
        }
    }

    /// Whether the log ends before `commit`, or holds an uncommitted entry of another term at its
    /// index, as a restored log can.
    fn is_missing_commit(&self, commit: LogPosition) -> bool {
        let raft = &self.consensus.raft;
        commit.index > raft.get_last_position().index
            || commit.index > raft.get_commit_index()
                && commit.term > 0
                && !raft.contains_entry(commit)
    }

    /// Must follow each message from `sender` that Raft has seen.
    pub fn finish_step(&mut self, sender: ReplicaId, context: &NodeContext) {
        if self.consensus.raft.get_leader() == Some(sender) {
            self.consensus.last_leader_contact = context.get_time();
            let hint = LeaderHint { node: get_node(sender), term: self.consensus.raft.get_term() };
            self.output.push(Action::LearnLeader(hint));
        }
        self.update_leadership(context);
    }

    pub fn process_ready(&mut self, context: &NodeContext) {
        let sender = &mut self.catch_up.sender;
        let id = self.consensus.raft.get_id();
        self.consensus.process_ready(context, &mut self.output, |to, term, output| {
            let now = context.get_time();
            if let Some(offer) = sender.as_mut().and_then(|it| it.create_offer(id, to, term, now)) {
                output.send(get_node(to), ShardMessage::SnapshotOffer(offer));
            }
        });
    }

    pub fn write_state(&mut self) -> RecordSequence {
        self.consensus.write_state(&mut self.output.wal)
    }

    fn is_history_congested(&self, context: &NodeContext) -> bool {
        let limit = UNWRITTEN_SEGMENTS_MAX * context.options.history.segment_length as u64;
        self.machine.as_ref().is_some_and(|machine| machine.history.get_unwritten_count() > limit)
    }

    fn is_apply_lagging(&self, context: &NodeContext) -> bool {
        let entry_count = self.consensus.raft.get_applicable_count();
        entry_count > UNAPPLIED_ENTRIES_MAX || entry_count > 0 && self.is_history_congested(context)
    }

    pub fn can_apply(&self, context: &NodeContext) -> bool {
        self.consensus.state.can_apply()
            && self.consensus.raft.get_applicable_count() > 0
            && !self.is_ledger_spilled()
            && !self.is_history_congested(context)
            && !self.should_acknowledge_first(context)
    }

    /// A follower learns of a commit from the next entry. Applying a large entry at once would
    /// delay the acknowledgement that the leader waits for.
    fn should_acknowledge_first(&self, context: &NodeContext) -> bool {
        let is_large = |entry: &LogEntry| context.is_large_step(entry.data.len());
        self.consensus.raft.is_persisting()
            && self.consensus.raft.get_applicable_count() == 1
            && self.consensus.raft.get_unapplied_entries().next().is_some_and(is_large)
            && self.consensus.state.is_active()
            && !self.consensus.raft.is_leader()
            && !context.wal.is_congested()
            && !context.wal.is_stalled(context.get_time())
    }

    /// Returns about how many bytes of entries [`Self::apply_committed_entries`] would apply.
    pub fn estimate_applicable_bytes(&self, context: &NodeContext) -> usize {
        if !self.can_apply(context) {
            return 0;
        }
        let entry_count = self.consensus.raft.get_applicable_count();
        let sample_count = entry_count.min(ESTIMATED_ENTRIES_MAX);
        let sample = self.consensus.raft.get_unapplied_entries().take(sample_count as usize);
        // The replay of a WAL of small entries is a large step too.
        let sample_bytes: usize = sample.map(|entry| entry.data.len()).sum();
        let entry_bytes = sample_bytes * entry_count as usize / sample_count as usize;
        // An entry credits the backlog by reference, so its size does not show that work.
        let backlog = self.machine.as_ref().map_or(0, |machine| machine.ledger.get_backlog());
        entry_bytes + backlog as usize * RECORD_BYTES
    }

    pub fn apply_committed_entries(&mut self, context: &NodeContext) {
        let mut applied_bytes = 0;
        while applied_bytes < APPLY_BYTES_PER_POLL && self.can_apply(context) {
            let entry = self.consensus.raft.get_unapplied_entries().next().cloned();
            let entry = entry.expect("the log holds every applicable entry");
            applied_bytes += entry.data.len();
            if let Err(violation) = self.apply_entry(&entry) {
                return self.stop(&violation, context);
            }
            self.consensus.raft.advance_applied();
            self.update_leadership(context);
            self.complete_entry(context);
        }
    }

    fn apply_entry(&mut self, entry: &LogEntry) -> Result<(), String> {
        self.machine.as_mut().ok_or("an entry arrived before any snapshot")?.apply(entry)?;
        self.consensus.raft.record_applied(entry);
        match entry.kind {
            EntryKind::Ledger | EntryKind::Manifest | EntryKind::RetainingNodes => {}
            EntryKind::ClusterMap => self.publish_map(),
            EntryKind::Membership => {
                let was_voter = self
                    .consensus
                    .raft
                    .get_membership()
                    .is_committed_voter(self.consensus.raft.get_id());
                self.consensus.raft.apply_membership_change(&entry.data)?;
                // A restart should not take the replica back to the previous membership.
                let sequence = self.write_state();
                self.consensus.raft.record_membership_write(sequence);
                if !was_voter {
                    self.consensus.record_promotion(sequence);
                }
                // The library leaves it to the application to depose a removed leader.
                if self.consensus.raft.is_leader() && !self.consensus.raft.is_voter() {
                    self.consensus.raft.step_down();
                }
            }
        }
        Ok(())
    }

    pub fn get_log_bytes(&self) -> usize {
        self.consensus.raft.get_log().get_size_bytes()
    }

    /// Trims the log toward `size_bytes`. What a live follower still needs stays up to
    /// `size_bytes_max`, or a follower would need another snapshot as soon as it had installed one.
    pub fn trim_log(&mut self, size_bytes: usize, size_bytes_max: usize) {
        let offered_index =
            self.catch_up.sender.as_ref().map_or(u64::MAX, |it| it.last_entry.index);
        let needed_index = self.consensus.get_oldest_needed_index().min(offered_index);
        self.consensus.raft.trim_log(needed_index, size_bytes);
        self.consensus.raft.trim_log(u64::MAX, size_bytes_max);
        if self.catch_up.sender.is_none() && self.get_log_bytes() <= size_bytes {
            self.catch_up.served_state_bytes = 0;
        }
    }
}
