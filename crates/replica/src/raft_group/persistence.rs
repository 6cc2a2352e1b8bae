//! Moves entries and votes to the WAL, and holds messages back until what they reveal is durable.

use raft::eraftpb::{self, MessageType};

use super::{LogPromise, RaftGroup, StoredEntry};
use crate::raft_types::{LogEntry, LogPosition, RaftMessage, ReplicaId};
use crate::wal_record::{DurableState, ReplicaValidity};
use crate::wal_status::WalStatus;
use crate::wal_writer::{RecordSequence, WalWriter};

/// A `Ready` whose messages may leave only once `sequence` is durable.
pub struct PendingReady {
    sequence: RecordSequence,
    number: u64,
    term: u64,
    /// Of the log, once `sequence` is written.
    last_index: u64,
    pub(super) messages: Vec<eraftpb::Message>,
}

pub enum OutgoingMessage {
    Raft(RaftMessage),
    /// Replica `to` needs the snapshot of `RaftGroup::set_snapshot`.
    Snapshot {
        to: ReplicaId,
        term: u64,
    },
}

impl RaftGroup {
    pub fn has_ready(&self) -> bool {
        self.node.has_ready()
    }

    /// Whether messages wait for records to become durable.
    pub fn is_persisting(&self) -> bool {
        !self.pending_readies.is_empty()
    }

    /// Writes what is new to `wal`, and returns the messages that may leave. `get_validity` takes the
    /// last entry that was written.
    pub fn process_ready(
        &mut self,
        wal: &mut WalWriter,
        status: &WalStatus,
        get_validity: impl FnOnce(LogPosition) -> ReplicaValidity,
    ) -> Vec<OutgoingMessage> {
        let durable_sequence = wal.get_durable_sequence(status);
        let synced_sequence = wal.get_synced_sequence(status);
        self.release_durable_readies(durable_sequence);
        if !self.node.has_ready() {
            return self.take_messages(synced_sequence);
        }
        let mut ready = self.node.ready();
        // A leader's heartbeats need not wait for its disk, but a sole voter leads before its term is
        // durable. After a crash it would lead that term again, with other entries.
        let mut messages = ready.take_messages();
        if self.get_term() == self.durable_term {
            self.release_messages(std::mem::take(&mut messages), durable_sequence);
        }
        // A commit index alone is not worth a sync. It goes to disk with the next entries.
        let sequence = if ready.must_sync() {
            if !ready.snapshot().is_empty() {
                let metadata = ready.snapshot().get_metadata();
                let base = LogPosition { term: metadata.term, index: metadata.index };
                self.node.mut_store().reset(base);
            }
            for entry in ready.take_entries() {
                self.append_entry(entry.into(), wal, status);
            }
            self.promise = self.get_unmet_promise();
            wal.push_state(self.get_durable_state(get_validity(self.get_log().get_last())))
        } else {
            self.pending_readies.back().map_or(0, |pending| pending.sequence)
        };
        if let Some(last) = ready.committed_entries().last() {
            self.apply_limit = self.apply_limit.max(last.index);
        }

        // A heartbeat response reveals only the term. Were it to wait for the disk, slow
        // followers would depose their leader.
        messages.append(&mut ready.take_persisted_messages());
        let term = self.get_term();
        if term == self.durable_term {
            let responses = messages
                .extract_if(.., |message| message.msg_type == MessageType::MsgHeartbeatResponse);
            self.release_messages(responses.collect(), durable_sequence);
        }
        let (number, last_index) = (ready.number(), self.get_log().get_last().index);
        self.node.advance_append_async(ready);
        match self.pending_readies.back_mut() {
            Some(pending) if pending.sequence == sequence && messages.is_empty() => {
                (pending.number, pending.term) = (number, term)
            }
            _ => self.pending_readies.push_back(PendingReady {
                sequence,
                number,
                term,
                last_index,
                messages,
            }),
        }
        self.release_durable_readies(durable_sequence);
        self.take_messages(synced_sequence)
    }

    /// An entry leaves only once it is synced on its leader. A follower of three voters then knows
    /// that its entries of the current term are on a majority, which a recovery relies on. The leader
    /// counts its own copy toward a commit only once that is durable.
    fn take_messages(&mut self, synced_sequence: RecordSequence) -> Vec<OutgoingMessage> {
        if self.held_appends.is_empty() {
            return std::mem::take(&mut self.messages);
        }
        let term = self.get_term();
        let synced_index = (self.pending_readies.iter())
            .filter(|pending| pending.term == term && pending.sequence <= synced_sequence)
            .map(|pending| pending.last_index)
            .fold(self.node.raft.raft_log.persisted, u64::max);
        self.held_appends.retain(|append| append.term == term);
        let appends = (self.held_appends)
            .extract_if(.., |append| append.index + append.entries.len() as u64 <= synced_index);
        self.messages.extend(appends.filter_map(RaftMessage::from_raft).map(OutgoingMessage::Raft));
        std::mem::take(&mut self.messages)
    }

    fn release_durable_readies(&mut self, durable_sequence: RecordSequence) {
        while let Some(pending) =
            self.pending_readies.pop_front_if(|pending| pending.sequence <= durable_sequence)
        {
            self.durable_term = pending.term;
            self.node.on_persist_ready(pending.number);
            self.release_messages(pending.messages, durable_sequence);
        }
    }

    fn release_messages(
        &mut self,
        messages: Vec<eraftpb::Message>,
        durable_sequence: RecordSequence,
    ) {
        // The leader takes a follower's commit index as proof that it knows the membership, so it
        // must not pass a membership change that a power loss could still undo.
        let is_membership_durable = self.membership_sequence <= durable_sequence;
        let commit_max = if is_membership_durable { self.applied_index } else { 0 };
        self.messages.extend(messages.into_iter().filter_map(|mut message| {
            match message.msg_type {
                MessageType::MsgAppend => {
                    self.held_appends.push(message);
                    return None;
                }
                MessageType::MsgSnapshot => {
                    return Some(OutgoingMessage::Snapshot { to: message.to, term: message.term });
                }
                MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse => {
                    message.commit = message.commit.min(commit_max);
                }
                // Lets the follower verify the entry that it commits. Zero if it has left the log.
                MessageType::MsgHeartbeat => {
                    message.commit_term = self.node.raft.raft_log.term(message.commit).unwrap_or(0);
                    // Raft lowers `commit` to what the follower has, which hides how far it lags.
                    message.index = self.node.raft.raft_log.committed;
                }
                _ => {}
            }
            RaftMessage::from_raft(message).map(OutgoingMessage::Raft)
        }));
    }

    fn append_entry(&mut self, entry: LogEntry, wal: &mut WalWriter, status: &WalStatus) {
        let stored = StoredEntry { entry: entry.clone(), wal_position: status.position };
        let previous_term = self.node.mut_store().append(stored);
        wal.push_entry(&entry, previous_term);
    }

    /// Copies the unapplied entries to the end of the WAL if they start below `oldest_allowed`.
    /// Those of a group without a majority would otherwise keep old WAL files alive.
    pub fn rewrite_unapplied_entries(
        &mut self,
        oldest_allowed: u64,
        wal: &mut WalWriter,
        status: &WalStatus,
    ) {
        let first = self.get_log().get(self.applied_index + 1);
        if first.is_some_and(|stored| stored.wal_position < oldest_allowed) {
            let entries: Vec<_> = self.get_unapplied_entries().cloned().collect();
            for entry in entries {
                self.append_entry(entry, wal, status);
            }
        }
    }

    pub fn get_durable_state(&self, validity: ReplicaValidity) -> DurableState {
        let raft = &self.node.raft;
        // Raft may know of commits among entries that have not replaced the stored ones yet.
        let committed = raft.raft_log.committed;
        let is_stored =
            |stored: &StoredEntry| raft.raft_log.match_term(committed, stored.entry.position.term);
        let commit_index = match self.get_log().get(committed).is_some_and(is_stored) {
            true => committed,
            false => self.apply_limit,
        };
        let current = LogPromise { last_entry: self.get_log().get_last(), commit_index };
        let LogPromise { last_entry, commit_index } = self.get_unmet_promise().unwrap_or(current);
        let (replica, term, vote) = (raft.id, raft.term, raft.vote);
        DurableState { replica, validity, term, vote, commit_index, last_entry }
    }
}
