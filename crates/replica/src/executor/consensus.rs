//! Connects Raft to the peers, the WAL and the state machine.

use super::ShardExecutor;
use crate::context::NodeContext;
use crate::message::{LeaderHint, ShardMessage};
use crate::output::Action;
use crate::raft_group::OutgoingMessage;
use crate::raft_types::{EntryKind, LogEntry, RaftMessage, RaftMessageKind, ReplicaId, get_node};
use crate::wal_writer::RecordSequence;

/// Bounds the time of one poll, and so the delay of heartbeats, while a replica catches up.
const APPLY_BYTES_PER_POLL: usize = 512 << 10;

const ESTIMATED_ENTRIES_MAX: u64 = 64;

/// Applying pauses while this many segments wait for the disk. They take about 80 MB, and let the
/// busiest shard continue through a slowdown of several seconds.
const UNWRITTEN_SEGMENTS_MAX: u64 = 32;

/// A follower that is this far from having applied its log drops further appends.
const UNAPPLIED_ENTRIES_MAX: u64 = 4096;

impl ShardExecutor {
    pub(super) fn receive_raft_message(&mut self, message: RaftMessage, context: &NodeContext) {
        if !self.admit_message(message.to, message.term, context)
            || !self.check_raft_message(&message, context)
        {
            return;
        }
        if let RaftMessageKind::Append | RaftMessageKind::Heartbeat = message.kind {
            // A heartbeat keeps the check alive, and commits only what this leader has appended.
            let is_confirmed = self.confirm_leader(message.from, message.term, context.get_time());
            if !is_confirmed && message.kind == RaftMessageKind::Append {
                return self.hold_message(ShardMessage::Raft(message));
            }
        }
        let is_congested = context.wal.is_congested() || self.is_apply_lagging(context);
        if is_congested && !message.entries.is_empty() {
            return;
        }
        let sender = message.from;
        if let Some(leadership) = &mut self.leadership {
            leadership.last_heard.insert(sender, context.get_time());
        }
        self.raft.step(message);
        self.finish_step(sender, context);
    }

    /// Returns whether Raft may see `message`.
    fn check_raft_message(&mut self, message: &RaftMessage, context: &NodeContext) -> bool {
        match message.kind {
            // A leader announces only commits that this replica has acknowledged.
            RaftMessageKind::Heartbeat
                if message.term >= self.raft.get_term()
                    && message.commit.index > self.raft.get_last_position().index =>
            {
                self.mark_state_lost("the leader counts on entries that the log lacks", context);
                false
            }
            RaftMessageKind::TimeoutNow => self.state.is_complete(),
            _ => !message.is_vote_request() || self.state.can_vote_for(message.log),
        }
    }

    /// Must follow each message from `sender` that Raft has seen.
    pub(super) fn finish_step(&mut self, sender: ReplicaId, context: &NodeContext) {
        if self.raft.get_leader() == Some(sender) {
            self.last_leader_contact = context.get_time();
            let hint = LeaderHint { node: get_node(sender), term: self.raft.get_term() };
            self.output.push(Action::LearnLeader(hint));
        }
        self.update_leadership(context);
    }

    pub(super) fn process_ready(&mut self, context: &NodeContext) {
        let get_trust = |last_entry| self.state.record_log(last_entry);
        for message in self.raft.process_ready(&mut self.output.wal, &context.wal, get_trust) {
            match message {
                OutgoingMessage::Raft(message) => {
                    self.output.send(get_node(message.to), ShardMessage::Raft(message))
                }
                OutgoingMessage::Snapshot { to, term } => self.offer_snapshot(to, term, context),
            }
        }
    }

    pub(super) fn write_state(&mut self) -> RecordSequence {
        let trust = self.state.record_log(self.raft.get_log().get_last());
        self.output.wal.push_state(self.raft.get_durable_state(trust))
    }

    fn is_history_congested(&self, context: &NodeContext) -> bool {
        let limit = UNWRITTEN_SEGMENTS_MAX * context.options.history.segment_length as u64;
        self.machine.as_ref().is_some_and(|machine| machine.history.get_unwritten_count() > limit)
    }

    fn is_apply_lagging(&self, context: &NodeContext) -> bool {
        let entry_count = self.raft.get_applicable_count();
        entry_count > UNAPPLIED_ENTRIES_MAX || entry_count > 0 && self.is_history_congested(context)
    }

    pub(super) fn can_apply(&self, context: &NodeContext) -> bool {
        self.state.can_apply()
            && self.raft.get_applicable_count() > 0
            && !self.is_history_congested(context)
            && !self.should_acknowledge_first(context)
    }

    /// A follower learns of a commit from the next entry. Applying a large entry at once would
    /// delay the acknowledgement that the leader waits for.
    fn should_acknowledge_first(&self, context: &NodeContext) -> bool {
        let is_large = |entry: &LogEntry| context.is_large_step(entry.data.len());
        self.raft.is_persisting()
            && self.raft.get_applicable_count() == 1
            && self.raft.get_unapplied_entries().next().is_some_and(is_large)
            && self.state.is_active()
            && !self.raft.is_leader()
            && !context.wal.is_congested()
            && !context.wal.is_stalled(context.get_time())
    }

    /// Returns about how many bytes of entries [`Self::poll_state`] would apply.
    pub fn estimate_applicable_bytes(&self, context: &NodeContext) -> usize {
        if !self.can_apply(context) {
            return 0;
        }
        let entry_count = self.raft.get_applicable_count().min(ESTIMATED_ENTRIES_MAX);
        let entries = self.raft.get_unapplied_entries().take(entry_count as usize);
        entries.map(|entry| entry.data.len()).sum()
    }

    pub(super) fn apply_committed_entries(&mut self, context: &NodeContext) {
        let mut applied_bytes = 0;
        while applied_bytes < APPLY_BYTES_PER_POLL && self.can_apply(context) {
            let entry = self.raft.get_unapplied_entries().next().cloned();
            let entry = entry.expect("the log holds every applicable entry");
            applied_bytes += entry.data.len();
            if let Err(violation) = self.apply_entry(&entry) {
                return self.stop(&violation, context);
            }
            self.raft.advance_applied();
            self.update_leadership(context);
            self.complete_entry(context);
        }
    }

    pub(super) fn apply_entry(&mut self, entry: &LogEntry) -> Result<(), String> {
        self.machine.as_mut().ok_or("an entry arrived before any snapshot")?.apply(entry)?;
        self.raft.record_applied(entry);
        match entry.kind {
            EntryKind::Ledger | EntryKind::Manifest => {}
            EntryKind::ClusterMap => self.publish_map(),
            EntryKind::Membership => {
                let was_voter = self.raft.get_membership().is_committed_voter(self.raft.get_id());
                self.raft.apply_membership_change(&entry.data)?;
                // A restart should not take the replica back to the previous membership.
                let sequence = self.write_state();
                self.raft.record_membership_write(sequence);
                if !was_voter {
                    self.readiness.promotion_sequence = sequence;
                }
                // The library leaves it to the application to depose a removed leader.
                if self.raft.is_leader() && !self.raft.is_voter() {
                    self.raft.step_down();
                }
            }
        }
        Ok(())
    }

    pub fn get_log_bytes(&self) -> usize {
        self.raft.get_log().get_size_bytes()
    }

    /// Trims the log toward `size_bytes`. What a live follower still needs stays up to a hard
    /// limit, or a follower would need another snapshot as soon as it had installed one.
    pub(super) fn trim_log(&mut self, size_bytes: usize, context: &NodeContext) {
        self.raft.trim_log(self.get_oldest_needed_index(), size_bytes);
        self.raft.trim_log(u64::MAX, 2 * context.options.log_cache_bytes);
    }
}
