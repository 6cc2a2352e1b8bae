//! Drives Raft: messages in, and entries out to the WAL, the peers and the state machine.

use raft::eraftpb::{self, MessageType};

use super::Replica;
use crate::host::Host;
use crate::log::{Log, StoredEntry};
use crate::message::{LeaderHint, ShardMessage};
use crate::raft_types::{
    EntryKind, LogEntry, MembershipChange, RaftMessage, RaftMessageKind, get_node,
};
use crate::wal_queue::Ticket;
use crate::wal_record::{DurableState, encode_entry, encode_state};

/// Bounds the time of one poll, and so the delay of heartbeats, while a replica catches up.
const APPLY_BYTES_PER_POLL: usize = 512 << 10;

/// Applying pauses while this many segments wait for the disk. They take about 80 MB, and let the
/// busiest shard continue through a slowdown of several seconds.
const UNWRITTEN_SEGMENTS_MAX: u64 = 32;

/// A follower that is this far from having applied its log drops further appends.
const UNAPPLIED_ENTRIES_MAX: u64 = 4096;

/// A `Ready` whose messages may leave only once `ticket` is durable.
pub struct PendingReady {
    ticket: Ticket,
    number: u64,
    term: u64,
    messages: Vec<eraftpb::Message>,
}

impl Replica {
    pub(super) fn receive_raft_message(&mut self, message: RaftMessage, host: &mut Host) {
        if !self.admit_message(message.to, message.term, host)
            || !self.check_raft_message(&message, host)
        {
            return;
        }
        let is_congested = host.wal.is_congested() || self.is_apply_lagging(host);
        if is_congested && !message.entries.is_empty() {
            return;
        }
        if let Some(leadership) = &mut self.leadership {
            leadership.last_heard.insert(message.from, host.get_time());
        }
        self.step(message.into_raft(), host);
    }

    pub(super) fn step(&mut self, message: eraftpb::Message, host: &mut Host) {
        let sender = message.from;
        // The only errors are for messages from replicas that are no longer members.
        let _ = self.raft.step(message);
        if self.raft.raft.leader_id == sender {
            self.last_leader_contact = host.get_time();
            host.learn_leader(
                self.shard,
                LeaderHint { node: get_node(sender), term: self.get_term() },
            );
        }
        self.update_leadership(host);
    }

    pub(super) fn process_ready(&mut self, host: &mut Host) {
        self.release_durable_readies(host);
        if !self.raft.has_ready() {
            return;
        }
        let mut ready = self.raft.ready();
        self.send_raft_messages(ready.take_messages(), host);
        // A commit index alone is not worth a sync. It goes to disk with the next entries.
        let ticket = if ready.must_sync() {
            if !ready.snapshot().is_empty() {
                self.raft.mut_store().reset(self.files.snapshot_position);
            }
            for entry in ready.take_entries() {
                self.append_entry(entry.into(), host);
            }
            self.write_state(host)
        } else {
            self.pending_readies.back().map_or(0, |pending| pending.ticket)
        };
        if let Some(last) = ready.committed_entries().last() {
            self.apply_limit = self.apply_limit.max(last.index);
        }

        // A heartbeat response reveals only the term. Were it to wait for the disk, slow
        // followers would depose their leader.
        let mut messages = ready.take_persisted_messages();
        let term = self.get_term();
        if term == self.durable_term {
            let responses = messages
                .extract_if(.., |message| message.msg_type == MessageType::MsgHeartbeatResponse);
            self.send_raft_messages(responses.collect(), host);
        }
        let number = ready.number();
        self.raft.advance_append_async(ready);
        match self.pending_readies.back_mut() {
            Some(pending) if pending.ticket == ticket && messages.is_empty() => {
                (pending.number, pending.term) = (number, term)
            }
            _ => self.pending_readies.push_back(PendingReady { ticket, number, term, messages }),
        }
        self.release_durable_readies(host);
    }

    fn release_durable_readies(&mut self, host: &mut Host) {
        while let Some(pending) =
            self.pending_readies.pop_front_if(|pending| host.wal.is_durable(pending.ticket))
        {
            self.durable_term = pending.term;
            self.raft.on_persist_ready(pending.number);
            self.send_raft_messages(pending.messages, host);
        }
    }

    fn append_entry(&mut self, entry: LogEntry, host: &mut Host) {
        let stored = StoredEntry { entry: entry.clone(), wal_position: host.wal.get_position() };
        let previous_term = self.raft.mut_store().append(stored);
        host.wal.push(encode_entry(self.shard, &entry, previous_term));
    }

    /// Copies to the end of the WAL the unapplied entries that have lingered, as those of a group
    /// without a majority do, so that they do not keep old WAL files alive.
    pub(super) fn rewrite_unapplied_entries(&mut self, host: &mut Host) {
        let first = self.get_log().get(self.applied_index + 1);
        if first.is_some_and(|stored| {
            stored.wal_position + host.options.wal_bytes_max / 2 < host.wal.get_position()
        }) {
            let entries: Vec<_> =
                self.get_log().get_entries_after(self.applied_index).cloned().collect();
            for entry in entries {
                self.append_entry(entry, host);
            }
        }
    }

    pub(super) fn write_state(&mut self, host: &mut Host) -> Ticket {
        let last_entry = self.get_log().get_last();
        self.standing.record_log(last_entry);
        let raft = &self.raft.raft;
        // Raft may know of commits among entries that have not replaced the stored ones yet.
        let committed = raft.raft_log.committed;
        let is_stored =
            |stored: &StoredEntry| raft.raft_log.match_term(committed, stored.entry.position.term);
        let commit_index = match self.get_log().get(committed).is_some_and(is_stored) {
            true => committed,
            false => self.apply_limit,
        };
        let state = DurableState {
            replica: raft.id,
            trust: self.standing.get_trust(),
            term: raft.term,
            vote: raft.vote,
            commit_index,
        };
        host.wal.push(encode_state(self.shard, state))
    }

    fn send_raft_messages(&mut self, messages: Vec<eraftpb::Message>, host: &mut Host) {
        for mut message in messages {
            let peer = get_node(message.to);
            if let MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse =
                message.msg_type
            {
                message.commit = message.commit.min(self.get_reportable_commit(host));
            }
            let message = match message.msg_type {
                MessageType::MsgSnapshot => {
                    self.create_snapshot_offer(&message, host).map(ShardMessage::SnapshotOffer)
                }
                _ => RaftMessage::from_raft(message).map(ShardMessage::Raft),
            };
            if let Some(message) = message {
                host.send_to_replica(peer, self.shard, message);
            }
        }
    }

    /// The leader takes a follower's commit index as proof that it knows the membership, so it
    /// must not pass a membership change that a power loss could still undo.
    fn get_reportable_commit(&self, host: &Host) -> u64 {
        match host.wal.is_durable(self.membership_ticket) {
            true => self.applied_index,
            false => 0,
        }
    }

    /// Returns whether Raft may see `message`.
    fn check_raft_message(&mut self, message: &RaftMessage, host: &mut Host) -> bool {
        match message.kind {
            // A leader announces only commits that this replica has acknowledged.
            RaftMessageKind::Heartbeat
                if message.term >= self.get_term()
                    && message.commit.index > self.raft.raft.raft_log.last_index() =>
            {
                self.distrust("the leader counts on entries that the log lacks", host);
                false
            }
            RaftMessageKind::TimeoutNow => self.standing.is_complete() && !self.files.has_damage(),
            _ => !message.is_vote_request() || self.standing.can_vote_for(message.log),
        }
    }

    fn is_history_congested(&self, host: &Host) -> bool {
        let limit = UNWRITTEN_SEGMENTS_MAX * host.options.history.segment_length as u64;
        self.machine.as_ref().is_some_and(|machine| machine.history.get_unwritten_count() > limit)
    }

    fn is_apply_lagging(&self, host: &Host) -> bool {
        self.apply_limit > self.applied_index + UNAPPLIED_ENTRIES_MAX
            || self.apply_limit > self.applied_index && self.is_history_congested(host)
    }

    pub fn can_apply(&self, host: &Host) -> bool {
        self.standing.is_active()
            && self.applied_index < self.apply_limit
            && !self.is_history_congested(host)
    }

    /// Returns the committed ledger entries that the next call to `apply_ledger_entries` applies.
    fn get_applicable_entries(
        log: &Log,
        applied_index: u64,
        apply_limit: u64,
    ) -> impl Iterator<Item = &LogEntry> {
        let mut size_bytes = 0;
        log.get_entries_after(applied_index).take_while(move |entry| {
            let has_room = size_bytes < APPLY_BYTES_PER_POLL;
            size_bytes += entry.data.len();
            has_room && entry.kind == EntryKind::Ledger && entry.position.index <= apply_limit
        })
    }

    pub fn get_applicable_bytes(&self) -> usize {
        let entries =
            Self::get_applicable_entries(self.get_log(), self.applied_index, self.apply_limit);
        entries.map(|entry| entry.data.len()).sum()
    }

    /// May run on any thread. [`Self::finish_applying`] must follow.
    pub fn apply_ledger_entries(&mut self) -> Result<(), String> {
        let machine = self.machine.as_mut().ok_or("an entry arrived before any snapshot")?;
        for entry in
            Self::get_applicable_entries(self.raft.store(), self.applied_index, self.apply_limit)
        {
            machine.apply(entry)?;
            self.applied_index = entry.position.index;
        }
        Ok(())
    }

    /// Acts on the applied ledger entries, and applies the entries of other kinds that follow.
    pub fn finish_applying(&mut self, mut result: Result<(), String>, host: &mut Host) {
        loop {
            if let Err(error) = result {
                return self.stop(&error, host);
            }
            if self.raft.raft.raft_log.applied < self.applied_index {
                self.raft.advance_apply_to(self.applied_index);
                self.update_leadership(host);
                self.complete_entry(host);
            }
            let next = self.get_log().get(self.applied_index + 1).map(|stored| &stored.entry);
            match next.filter(|entry| entry.kind != EntryKind::Ledger && self.can_apply(host)) {
                Some(entry) => result = self.apply_entry(&entry.clone(), host),
                None => return,
            }
        }
    }

    pub(super) fn apply_entry(&mut self, entry: &LogEntry, host: &mut Host) -> Result<(), String> {
        let machine = self.machine.as_mut().ok_or("an entry arrived before any snapshot")?;
        machine.apply(entry)?;
        if let Some(map) = &machine.map {
            host.adopt_map(map);
        }
        self.applied_index = entry.position.index;
        if entry.kind == EntryKind::Membership {
            let change = MembershipChange::decode_conf_change(&entry.data)
                .map_err(|error| error.to_string())?;
            self.membership =
                self.raft.apply_conf_change(&change).map_err(|error| error.to_string())?.into();
            self.membership_index = self.applied_index;
            // A restart should not take the replica back to the previous membership.
            self.membership_ticket = self.write_state(host);
            if self.is_raft_leader() && !self.membership.is_voter(self.get_id()) {
                // The library leaves it to the application to depose a removed leader.
                self.raft.raft.become_follower(self.get_term(), raft::INVALID_ID);
            }
        }
        Ok(())
    }

    pub fn get_log_bytes(&self) -> usize {
        self.get_log().get_size_bytes()
    }

    /// Trims the log toward `size_bytes`. What a live follower still needs stays up to a hard
    /// limit, or a follower would need another snapshot as soon as it had installed one.
    pub fn trim_log(&mut self, size_bytes: usize, host: &Host) {
        let needed_index = self.get_oldest_needed_index().min(self.applied_index);
        let log = self.raft.mut_store();
        log.trim(needed_index, size_bytes);
        log.trim(self.applied_index, 2 * host.options.log_cache_bytes);
    }
}
