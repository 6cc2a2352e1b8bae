//! One shard's records on their way to the node's WAL queue.
//!
//! A replica may run on another thread, so it cannot know which append will hold a record. It
//! numbers its records itself, and the node maps those numbers to appends when it takes them.

use std::collections::VecDeque;

use bursa_protocol::ShardId;
use bursa_protocol::wire::encode_value;
use bursa_storage::WalRecord;
use bytes::Bytes;

use crate::raft_types::LogEntry;
use crate::verification::VerificationRecord;
use crate::wal_record::{DurableState, encode_entry, encode_state};
use crate::wal_status::{AppendSequence, WalStatus};

/// Counts the records of one shard, from 1.
pub type RecordSequence = u64;

#[derive(Default)]
pub struct WalWriter {
    shard: ShardId,
    /// The body of each state record.
    verification: Bytes,
    records: Vec<WalRecord>,
    last_sequence: RecordSequence,
    durable_sequence: RecordSequence,
    /// The last record in each append that is not known to be durable.
    appends: VecDeque<(AppendSequence, RecordSequence)>,
}

impl WalWriter {
    pub fn new(shard: ShardId) -> Self {
        Self { shard, ..Self::default() }
    }

    pub fn push_state(&mut self, state: DurableState) -> RecordSequence {
        self.push_record(encode_state(self.shard, state, self.verification.clone()))
    }

    /// Adds `record` to every later state record.
    pub fn set_verification(&mut self, record: &VerificationRecord) {
        let mut encoded = Vec::new();
        encode_value(record, &mut encoded);
        self.verification = encoded.into();
    }

    pub fn push_entry(&mut self, entry: &LogEntry, previous_term: u64) {
        self.push_record(encode_entry(self.shard, entry, previous_term));
    }

    fn push_record(&mut self, record: WalRecord) -> RecordSequence {
        self.records.push(record);
        self.last_sequence += 1;
        self.last_sequence
    }

    pub fn get_last_sequence(&self) -> RecordSequence {
        self.last_sequence
    }

    /// Returns the new records, which the caller must add to `append`.
    pub fn take_records(&mut self, append: AppendSequence) -> Vec<WalRecord> {
        if !self.records.is_empty() {
            self.appends.pop_back_if(|(last_append, _)| *last_append == append);
            self.appends.push_back((append, self.last_sequence));
        }
        std::mem::take(&mut self.records)
    }

    /// Answers as of the last call to [`Self::get_durable_sequence`].
    pub fn is_known_durable(&self, sequence: RecordSequence) -> bool {
        sequence <= self.durable_sequence
    }

    /// Whether a record was not durable at the last call to [`Self::get_durable_sequence`], or is newer.
    pub fn has_pending_records(&self) -> bool {
        self.durable_sequence < self.last_sequence
    }

    /// Returns the sequence up to which all records are synced or durable.
    pub fn get_synced_sequence(&self, status: &WalStatus) -> RecordSequence {
        let synced =
            self.appends.iter().take_while(|(append, _)| *append <= status.synced_sequence);
        synced.last().map_or(self.durable_sequence, |&(_, sequence)| sequence)
    }

    /// Returns the sequence up to which all records are durable.
    pub fn get_durable_sequence(&mut self, status: &WalStatus) -> RecordSequence {
        while let Some((_, sequence)) =
            self.appends.pop_front_if(|(append, _)| status.is_durable(*append))
        {
            self.durable_sequence = sequence;
        }
        self.durable_sequence
    }
}
