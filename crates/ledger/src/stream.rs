//! Reads one end's receipts of a pair from its history, newest first.
//!
//! Each end numbers its receipts consecutively and keeps a running checksum of them. Two ends that
//! pass through the same [`StreamPoint`] held the same receipts there. The checksum is invertible,
//! so the earlier points follow from the current one and the history.

use bursa_protocol::{Record, RecordBatch, RecordKind, ShardId, get_shard};
use serde::{Deserialize, Serialize};

use crate::receipt::{CopiedReceipt, Position, Receipt};

const PAGE_RECEIPTS_MAX: u64 = 8192;

/// Bounds the time of one job, also where a pair has few receipts.
const PAGE_EVENTS_MAX: u64 = 1 << 18;
const EVENTS_PER_READ: u64 = 4096;

/// One end of a pair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Side {
    Source,
    Destination,
}

impl Side {
    pub const ALL: [Self; 2] = [Self::Source, Self::Destination];

    pub fn get_opposite(self) -> Self {
        match self {
            Self::Source => Self::Destination,
            Self::Destination => Self::Source,
        }
    }
}

/// The number and the checksum of the receipts that an end holds at some moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StreamPoint {
    pub sequence: u64,
    pub checksum: u64,
}

impl From<Position> for StreamPoint {
    fn from(Position { sequence, checksum, .. }: Position) -> Self {
        Self { sequence, checksum }
    }
}

/// A page holds the receipts before `point`, which are in the events below `event_end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StreamCursor {
    /// Absent for the end of the history.
    pub event_end: Option<u64>,
    pub point: StreamPoint,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PageRequest {
    /// The leadership whose history `cursor` is valid in.
    pub nonce: u64,
    /// The end whose receipts are read.
    pub side: Side,
    pub cursor: StreamCursor,
    pub receipt_limit: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StreamPage {
    pub(crate) request: PageRequest,
    /// Newest first, each with the point before it.
    pub(crate) receipts: Vec<(CopiedReceipt, StreamPoint)>,
    pub(crate) next_cursor: StreamCursor,
}

/// A read of the shard's history, to be run off the shard's thread on the history as it is when the
/// leader emits this. Its result goes to [`crate::Leader::complete_stream_read`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct StreamRead {
    pub(crate) shard_count: u32,
    pub(crate) peer: ShardId,
    pub(crate) request: PageRequest,
    /// The page is for the peer's comparison, not for the shard's own.
    pub(crate) is_for_peer: bool,
}

impl StreamRead {
    /// `read_records` returns the records at a range of the history's `event_count` indexes.
    pub fn run<E>(
        &self,
        event_count: u64,
        mut read_records: impl FnMut(std::ops::Range<u64>) -> Result<RecordBatch, E>,
    ) -> Result<StreamPage, E> {
        let StreamCursor { event_end, mut point } = self.request.cursor;
        let mut end = event_end.map_or(event_count, |end| end.min(event_count));
        let first_index = end.saturating_sub(PAGE_EVENTS_MAX);
        let receipt_limit = self.request.receipt_limit.clamp(1, PAGE_RECEIPTS_MAX) as usize;
        let mut receipts = Vec::new();
        while end > first_index && receipts.len() < receipt_limit {
            let start = first_index.max((end - 1) / EVENTS_PER_READ * EVENTS_PER_READ);
            let records = read_records(start..end)?;
            assert_eq!(records.get_length() as u64, end - start, "records at {start}..{end}");
            while receipts.len() < receipt_limit && end > start {
                end -= 1;
                let index = (end - start) as usize;
                if let Some(receipt) = self.unwind_record(&records.get_record(index), &mut point) {
                    receipts.push((CopiedReceipt::new(receipt, records.details.get(index)), point));
                }
            }
        }
        let next_cursor = StreamCursor { event_end: Some(end), point };
        Ok(StreamPage { request: self.request, receipts, next_cursor })
    }

    /// Moves `point` to before `record`, and returns the receipt if `record` is one of the pair.
    fn unwind_record(&self, record: &Record, point: &mut StreamPoint) -> Option<Receipt> {
        let counterparty = match (self.request.side, record.kind) {
            (Side::Source, RecordKind::Debit) => record.to,
            (Side::Destination, RecordKind::Credit) => record.from,
            (Side::Destination, RecordKind::PairResumed) if record.from == self.peer.into() => {
                point.checksum = get_replaced_checksum(record);
                return None;
            }
            _ => return None,
        };
        if get_shard(counterparty, self.shard_count) != self.peer {
            return None;
        }
        let receipt = Receipt::from_record(record);
        // Format 1 did not record the checksum that a resume replaced. The points before such a
        // resume match nothing, down to the start of the stream.
        let checksum =
            if record.sequence == 0 { 0 } else { receipt.retract_checksum(point.checksum) };
        *point = StreamPoint { sequence: record.sequence, checksum };
        Some(receipt)
    }
}

/// Returns the record of a resume, after which the stream continues at `sequence`.
///
/// Two ends that have diverged end up with the same receipts in different orders, so the
/// destination adopts the source's checksum. The record's id keeps the one that it replaces.
pub fn create_resume_record(
    (source, destination): (ShardId, ShardId),
    sequence: u64,
    replaced_checksum: u64,
) -> Record {
    let id = bursa_protocol::TransferId::from_u64_pair(0, replaced_checksum);
    Record {
        id,
        sequence,
        ..Record::new(RecordKind::PairResumed, source.into(), destination.into())
    }
}

fn get_replaced_checksum(resume: &Record) -> u64 {
    resume.id.as_u64_pair().1
}
