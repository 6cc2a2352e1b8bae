//! The id keys of a run of records, as columns that vector instructions compute.
//!
//! Baseline x86-64 has no 64-bit vector multiplication or comparison, so the instruction set is
//! chosen at run time.

use std::ops::Range;

use bursa_protocol::{AccountId, RecordBatch, TransferId};
use multiversion::multiversion;

use super::key::{IdKey, IdRange, get_refunded_ids, get_transaction_ids};
use super::memory_key::MemoryKeyHasher;
use super::selector::IdRole;

/// Both columns have the same length.
#[derive(Default)]
pub struct KeyColumns {
    pub hashes: Vec<u64>,
    times: Vec<u64>,
}

impl KeyColumns {
    /// Replaces the keys with those that the records at `indexes` settle or refund, and returns
    /// their range.
    pub fn load_keys(&mut self, records: &RecordBatch, indexes: Range<usize>) -> IdRange {
        self.load_keys_with(records, indexes, compute_keys, |_, from, id| IdKey::new(from, id))
    }

    /// Like [`Self::load_keys`], with the hash of the memory index.
    pub fn load_memory_keys(
        &mut self,
        hasher: &MemoryKeyHasher,
        records: &RecordBatch,
        indexes: Range<usize>,
    ) -> IdRange {
        let compute =
            |[from, id_high, id_low]: [&[u64]; 3], hashes: &mut [u64], times: &mut [u64]| {
                for (index, (hash, time)) in hashes.iter_mut().zip(times).enumerate() {
                    let id = TransferId::from_u64_pair(id_high[index], id_low[index]);
                    IdKey { hash: *hash, unix_ms: *time } =
                        hasher.create_key(IdRole::Settled, from[index], id);
                }
            };
        self.load_keys_with(records, indexes, compute, |role, from, id| {
            hasher.create_key(role, from, id)
        })
    }

    fn load_keys_with(
        &mut self,
        records: &RecordBatch,
        indexes: Range<usize>,
        compute_keys: impl Fn([&[u64]; 3], &mut [u64], &mut [u64]),
        create_key: impl Fn(IdRole, AccountId, TransferId) -> IdKey,
    ) -> IdRange {
        let kinds = &records.kind[indexes.clone()];
        let key_count = kinds.iter().filter(|kind| kind.settles_id()).count();
        if key_count > 0 {
            self.hashes.resize(kinds.len(), 0);
            self.times.resize(kinds.len(), 0);
            let columns = [&records.from, &records.id_high, &records.id_low];
            let columns = columns.map(|column| &column[indexes.clone()]);
            compute_keys(columns, &mut self.hashes, &mut self.times);
        }
        if (1..kinds.len()).contains(&key_count) {
            // Kinds are unpredictable, so this moves every key and advances only past those to keep.
            let (hashes, times, mut end) = (&mut self.hashes[..], &mut self.times[..], 0);
            for (index, kind) in kinds.iter().enumerate() {
                (hashes[end], times[end]) = (hashes[index], times[index]);
                end += usize::from(kind.settles_id());
            }
        }
        self.hashes.truncate(key_count);
        self.times.truncate(key_count);
        let refunded = (IdRole::Refunded, get_refunded_ids(records, indexes.clone()));
        for (role, ids) in [refunded, (IdRole::Settled, get_transaction_ids(records, indexes))] {
            for (from, id) in ids {
                let key = create_key(role, from, id);
                self.hashes.push(key.hash);
                self.times.push(key.unix_ms);
            }
        }
        compute_range(&self.times)
    }

    pub fn iter(&self) -> impl Iterator<Item = IdKey> {
        self.hashes.iter().zip(&self.times).map(|(&hash, &unix_ms)| IdKey { hash, unix_ms })
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
fn compute_keys([from, id_high, id_low]: [&[u64]; 3], hashes: &mut [u64], times: &mut [u64]) {
    let ids = from.iter().zip(id_high).zip(id_low);
    for (((&from, &high), &low), (hash, time)) in ids.zip(hashes.iter_mut().zip(times)) {
        IdKey { hash: *hash, unix_ms: *time } = IdKey::from_halves(from, high, low);
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
fn compute_range(times: &[u64]) -> IdRange {
    let mut range = IdRange::default();
    for &unix_ms in times {
        range.insert(IdKey { hash: 0, unix_ms });
    }
    range
}
