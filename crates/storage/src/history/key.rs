//! What the indexes are keyed by. The hash functions are part of the segment format.

use std::borrow::Cow;
use std::ops::{Range, RangeInclusive};

use bursa_protocol::{
    AccountId, Details, Record, RecordBatch, RecordKind, ShardId, TransferId, get_asset,
    get_asset_fee_account,
};
use serde::{Deserialize, Serialize};

/// With 100 million ids in a shard, one new id in 44,000 has the hash of an old one.
pub const ID_HASH_BITS: u32 = 42;

/// An ordered id is compared only with a few segments, each of which matches one in 33,000.
pub const ORDERED_ID_HASH_BITS: u32 = u32::BITS;

/// About one segment in 300 has another account with the same hash.
pub const ACCOUNT_HASH_BITS: u32 = 26;

/// The time of an id that is not version 7. No 48-bit timestamp equals it.
const NO_TIME: u64 = u64::MAX;

/// How far the time of an ordered id may be from the stamp of its event.
pub const ORDERED_SKEW_MS_MAX: u64 = 10_000;

/// The year 2248. Of random bytes that happen to have version 7, 31 in 32 have a later time.
pub const FAR_FUTURE_MS: u64 = 1 << 43;

/// The searchable form of a pair `(from, id)`.
#[derive(Clone, Copy, Debug, Default)]
pub struct IdKey {
    pub hash: u64,
    pub unix_ms: u64,
}

impl IdKey {
    #[inline]
    pub fn new(from: AccountId, id: TransferId) -> Self {
        let (high, low) = id.as_u64_pair();
        Self::from_halves(from, high, low)
    }

    #[inline]
    pub fn from_halves(from: AccountId, high: u64, low: u64) -> Self {
        Self {
            hash: mix_bits(mix_bits(mix_bits(from) ^ high) ^ low) >> (u64::BITS - ID_HASH_BITS),
            unix_ms: get_time(high),
        }
    }

    /// Returns a key without a hash, which is enough for an [`IdRange`].
    #[inline]
    pub fn from_time(id: TransferId) -> Self {
        Self { hash: 0, unix_ms: get_time(id.as_u64_pair().0) }
    }

    /// Whether the id belongs in the ordered index, if an event at `stamp_ms` settles it.
    #[inline]
    pub fn is_ordered(self, stamp_ms: u64) -> bool {
        self.unix_ms.abs_diff(stamp_ms) <= ORDERED_SKEW_MS_MAX
    }

    #[inline]
    pub fn has_time(self) -> bool {
        self.unix_ms != NO_TIME
    }

    /// Whether the id has a time that a clock could show.
    #[inline]
    pub fn has_plausible_time(self) -> bool {
        self.unix_ms < FAR_FUTURE_MS
    }

    /// Drops an implausible time, which would widen a range over all the ids to come.
    #[inline]
    pub fn normalize_time(self) -> Self {
        Self { unix_ms: if self.has_plausible_time() { self.unix_ms } else { NO_TIME }, ..self }
    }
}

/// A UUID's high half has 48 bits of time, and then 4 of version.
#[inline]
fn get_time(id_high: u64) -> u64 {
    if id_high >> 12 & 0xF == 7 { id_high >> 16 } else { NO_TIME }
}

/// Returns the pair `(from, id)` of the transfer that a record with `refund_of` has paid back to
/// `to`. The id indexes list a refund under that pair too, so that no total has to be kept.
#[inline]
pub fn get_refunded_id(
    kind: RecordKind,
    to: AccountId,
    refund_of: Option<TransferId>,
) -> Option<(AccountId, TransferId)> {
    refund_of.filter(|_| kind.debits_payer()).map(|id| (to, id))
}

/// Returns the transfers that the `records` at `indexes` refund. Each is there once, since equal
/// keys lengthen the probes of a hash table.
pub fn get_refunded_ids(
    records: &RecordBatch,
    indexes: Range<usize>,
) -> Vec<(AccountId, TransferId)> {
    let get_id = |&(index, ref details): &(usize, Details)| {
        get_refunded_id(records.kind[index], records.to[index], details.refund_of)
    };
    let mut ids = Vec::from_iter(records.details.get_range(indexes).iter().filter_map(get_id));
    ids.sort_unstable();
    ids.dedup();
    ids
}

/// Returns the pair `(first_payer, id)` of each record at `indexes` that a later payer of a
/// transaction has paid. The id indexes list it under that pair too, so one lookup finds all records.
/// Also returns the pair `(from, id)` of each reservation, which settles no id.
pub fn get_transaction_ids(
    records: &RecordBatch,
    indexes: Range<usize>,
) -> Vec<(AccountId, TransferId)> {
    let get_id = |&(index, ref details): &(usize, Details)| {
        let account = match records.kind[index] {
            RecordKind::IdReserved => records.from[index],
            kind => details.first_payer.filter(|_| kind.settles_id())?,
        };
        Some((account, TransferId::from_u64_pair(records.id_high[index], records.id_low[index])))
    };
    let mut ids = Vec::from_iter(records.details.get_range(indexes).iter().filter_map(get_id));
    ids.dedup();
    ids
}

/// An id to look up, with its index in the batch.
#[derive(Clone, Copy, Debug)]
pub struct Probe {
    pub key: IdKey,
    pub index: usize,
}

/// A superset of a set of ids, which rules out most version 7 ids without a lookup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdRange {
    first_ms: u64,
    last_ms: u64,
    has_untimed: bool,
}

impl Default for IdRange {
    /// Returns the empty range.
    fn default() -> Self {
        Self { first_ms: NO_TIME, last_ms: 0, has_untimed: false }
    }
}

impl IdRange {
    pub fn from_ids(ids: impl Iterator<Item = TransferId>) -> Self {
        let mut range = Self::default();
        ids.for_each(|id| range.insert(IdKey::from_time(id)));
        range
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Whether [`IdKey::is_ordered`] holds for every id in the range.
    pub fn is_ordered(&self, stamp_ms: u64) -> bool {
        let is_ordered = |unix_ms| IdKey { hash: 0, unix_ms }.is_ordered(stamp_ms);
        !self.has_untimed && is_ordered(self.first_ms) && is_ordered(self.last_ms)
    }

    /// Returns the times of the ids, if there are ids and each has one.
    pub fn get_times(&self) -> Option<RangeInclusive<u64>> {
        Some(self.first_ms..=self.last_ms).filter(|times| !times.is_empty() && !self.has_untimed)
    }

    /// Returns the latest time, if any id has one.
    pub fn get_last_ms(&self) -> Option<u64> {
        (self.first_ms <= self.last_ms).then_some(self.last_ms)
    }

    /// Extends the range to what [`IdKey::normalize_time`] makes of its ids.
    pub fn add_normalized_times(self) -> Self {
        Self { has_untimed: self.has_untimed || self.last_ms >= FAR_FUTURE_MS, ..self }
    }

    #[inline]
    pub fn insert(&mut self, key: IdKey) {
        let is_untimed = key.unix_ms == NO_TIME;
        let last_ms = if is_untimed { 0 } else { key.unix_ms };
        self.merge(Self { first_ms: key.unix_ms, last_ms, has_untimed: is_untimed });
    }

    #[inline]
    pub fn merge(&mut self, other: Self) {
        self.first_ms = self.first_ms.min(other.first_ms);
        self.last_ms = self.last_ms.max(other.last_ms);
        self.has_untimed |= other.has_untimed;
    }

    #[inline]
    pub fn contains(&self, key: IdKey) -> bool {
        (self.first_ms <= key.unix_ms) & (key.unix_ms <= self.last_ms)
            | self.has_untimed & (key.unix_ms == NO_TIME)
    }

    /// Returns the probes in this range, in their order.
    pub fn select<'a>(&self, probes: &'a [Probe]) -> Cow<'a, [Probe]> {
        // A batch is mostly all inside or all outside, which counting finds without branching.
        match probes.iter().filter(|probe| self.contains(probe.key)).count() {
            0 => Cow::default(),
            count if count == probes.len() => probes.into(),
            count => {
                let mut selected = Vec::with_capacity(count);
                selected.extend(probes.iter().filter(|probe| self.contains(probe.key)));
                selected.into()
            }
        }
    }

    /// Like `select`, for probes that are sorted by time. Returns the timed and the untimed ones.
    pub fn select_sorted<'a>(&self, probes: &'a [Probe]) -> [&'a [Probe]; 2] {
        let count_before = |unix_ms| probes.partition_point(|probe| probe.key.unix_ms < unix_ms);
        let timed = count_before(self.first_ms)..count_before(self.last_ms.saturating_add(1));
        let untimed = if self.has_untimed { &probes[count_before(NO_TIME)..] } else { &[] };
        [probes.get(timed).unwrap_or_default(), untimed]
    }

    pub fn overlaps(&self, other: Self) -> bool {
        self.first_ms.max(other.first_ms) <= self.last_ms.min(other.last_ms)
            || self.has_untimed && other.has_untimed
    }
}

/// Returns the accounts of `shard` that `record` can change, each with whether it does.
/// Unlike [`Record::get_postings`], it has no branch on the unpredictable kind.
#[inline]
pub fn get_changed_accounts(record: &Record, shard: ShardId) -> [(AccountId, bool); 3] {
    let is_debit = record.kind.has_debit_posting();
    [
        (record.from, is_debit),
        (record.to, record.kind.credits_payee()),
        (get_asset_fee_account(get_asset(record.from), shard), is_debit & (record.fee > 0)),
    ]
}

/// Differs by `segment`, so a quiet account cannot collide with a busy one in all of them.
#[inline]
pub fn hash_account(account: AccountId, segment: u64) -> u64 {
    mix_bits(mix_bits(account) ^ segment) >> (u64::BITS - ACCOUNT_HASH_BITS)
}

/// A bijection, so no value of one input can cancel the others.
#[inline]
pub fn mix_bits(value: u64) -> u64 {
    (value ^ value >> 32).wrapping_mul(0x9E37_79B9_7F4A_7C15)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_changed_accounts_are_those_of_the_postings() {
        for kind in (0..).map_while(RecordKind::from_code) {
            for record in [0, 1].map(|fee| Record { fee, ..Record::new(kind, 3, 4) }) {
                let changed = get_changed_accounts(&record, 7)
                    .map(|(account, is_changed)| is_changed.then_some(account));
                let expected = record.get_postings(7).map(|posting| Some(posting?.account));
                assert_eq!(changed, expected, "{record:?}");
            }
        }
    }
}
