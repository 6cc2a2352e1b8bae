//! The answers to one shard's reads, in 24 bytes each.

use std::time::Duration;

use bursa_protocol::{AccountId, Amount, TransferId, TransferResult};

use crate::ReadId;
use crate::outcome::{TICK_US, get_tick};
use crate::random::hash;

/// The `limit` of a statement read.
pub const STATEMENT_LINE_COUNT: usize = 20;

/// The low bits of a page's answer hold its line count, and those of a status its class.
const TAG_BITS: u32 = 5;

/// A page's digest is a polynomial of its lines' hashes, so that the checker gets the digest of any
/// range from two running sums.
pub(crate) const DIGEST_BASE: u64 = 0xD134_2543_DE82_EF95;

/// The log grows in chunks, since copying it would delay the load.
const CHUNK_LENGTH: usize = 1024;

#[derive(Clone, Debug, Default)]
pub struct ReadLog {
    chunks: Vec<Vec<ReadRecord>>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct ReadRecord {
    pub id: ReadId,
    /// Of the attempt that was answered. Both are rounded outward.
    pub start_tick: u32,
    pub end_tick: u32,
    pub answer: ReadAnswer,
}

/// A balance, or the digest of a status or a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadAnswer(pub(crate) u64);

/// One line of a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Line {
    pub is_credit: bool,
    pub height: u64,
    pub unix_ms: u64,
    pub id: TransferId,
    pub from: AccountId,
    pub to: AccountId,
    pub amount: Amount,
    pub fee: Amount,
    pub balance: Amount,
}

impl ReadLog {
    pub const RECORD_BYTES: usize = size_of::<ReadRecord>();

    /// `start` must precede the send, and `end` follow the receipt of the answer.
    pub fn record_answer(
        &mut self,
        id: ReadId,
        start: Duration,
        end: Duration,
        answer: ReadAnswer,
    ) {
        if self.chunks.last().is_none_or(|chunk| chunk.len() == CHUNK_LENGTH) {
            self.chunks.push(Vec::with_capacity(CHUNK_LENGTH));
        }
        let start_tick = (start.as_micros() as u64 / TICK_US) as u32;
        let record = ReadRecord { id, start_tick, end_tick: get_tick(end), answer };
        self.chunks.last_mut().expect("a chunk was added").push(record);
    }

    pub fn append(&mut self, mut other: Self) {
        self.chunks.append(&mut other.chunks);
    }

    pub(crate) fn list_records(&self) -> impl Iterator<Item = &ReadRecord> {
        self.chunks.iter().flatten()
    }
}

impl ReadAnswer {
    /// The status of an id that has no record.
    pub const NOT_FOUND: Self = Self(0);

    const SAVED_TAG: usize = 1;
    const CREDITED_TAG: usize = 2;
    const REJECTED_TAG: usize = 3;

    pub fn from_balance(balance: Amount) -> Self {
        Self(balance)
    }

    /// Absent for a result that no transfer with a record has.
    pub fn from_status(result: TransferResult) -> Option<Self> {
        let (tag, digest) = match result {
            TransferResult::Saved { fee, sequence, .. } => (Self::SAVED_TAG, hash(fee, sequence)),
            TransferResult::Credited { fee, sequence, .. } => {
                (Self::CREDITED_TAG, hash(fee, sequence.unwrap_or(u64::MAX)))
            }
            TransferResult::Rejected { reason, .. } => (Self::REJECTED_TAG, reason as u64),
            TransferResult::RetryLater { .. } | TransferResult::Unknown { .. } => return None,
        };
        Some(Self(digest << TAG_BITS | tag as u64))
    }

    /// `lines` are newest first. Absent if there are more than were requested.
    pub fn from_page(
        opening_balance: Amount,
        closing_balance: Amount,
        lines: impl DoubleEndedIterator<Item = Line> + ExactSizeIterator,
    ) -> Option<Self> {
        let line_count = lines.len();
        let digest = lines.rev().fold(0, |digest, line| line.extend_digest(digest));
        (line_count <= STATEMENT_LINE_COUNT)
            .then(|| Self::from_digest([opening_balance, closing_balance], digest, line_count))
    }

    pub(crate) fn from_digest(balances: [Amount; 2], digest: u64, line_count: usize) -> Self {
        Self(balances.into_iter().fold(digest, hash) << TAG_BITS | line_count as u64)
    }

    pub(crate) fn get_line_count(self) -> usize {
        self.get_tag()
    }

    pub(crate) fn is_credited(self) -> bool {
        self.get_tag() == Self::CREDITED_TAG
    }

    pub(crate) fn get_status_name(self) -> &'static str {
        match self.get_tag() {
            Self::SAVED_TAG => "saved",
            Self::CREDITED_TAG => "credited",
            Self::REJECTED_TAG => "rejected",
            _ => "404",
        }
    }

    fn get_tag(self) -> usize {
        (self.0 % (1 << TAG_BITS)) as usize
    }
}

impl Line {
    /// Returns the digest of the lines in `digest`, followed by this one.
    pub(crate) fn extend_digest(&self, digest: u64) -> u64 {
        let Self { is_credit, height, unix_ms, id, from, to, amount, fee, balance } = *self;
        let (id_high, id_low) = id.as_u64_pair();
        let fields = [height, unix_ms, id_high, id_low, from, to, amount, fee, balance];
        digest
            .wrapping_mul(DIGEST_BASE)
            .wrapping_add(fields.into_iter().fold(is_credit.into(), hash))
    }
}
