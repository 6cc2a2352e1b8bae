//! The payroll batches of a shard's payers, with the payees and rows of the recent ones.
//!
//! A batch's record is small and stays for ever. Its claims and rows grow with its payees, so they
//! expire. A batch without all its claims pays nobody until a client restores them from the history.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

use bursa_protocol::wire::{DecodeError, RopeBuilder, StreamInput, encode_value, take_value};
use bursa_protocol::*;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use super::restored::{RestoredDebit, RestoredDebits};
use super::rows::StoredRows;
use super::runs::PayrollRuns;
use super::timeline::Timeline;
use super::unrecorded::UnrecordedDebits;
use super::{Cutoffs, MemoryUsage};
use crate::TokenKey;
use crate::receipt::fold_checksum;

/// How many of the files that a batch was opened with still count as its content.
const DIGEST_COUNT_MAX: usize = 16;

/// The payer and the batch's name.
pub type BatchKey = (AccountId, String);

type Format2State = (
    BTreeMap<BatchKey, BatchRecord>,
    BTreeMap<BatchKey, Claims>,
    BTreeMap<AccountId, RestoredDebits>,
);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PayrollBatches {
    pub(super) records: BTreeMap<BatchKey, BatchRecord>,
    pub(super) claims: BTreeMap<BatchKey, Claims>,
    /// By payer.
    pub(super) restored_debits: BTreeMap<AccountId, RestoredDebits>,
    pub(super) rows: StoredRows,
    pub(super) unrecorded_debits: UnrecordedDebits,
    pub(super) usage: MemoryUsage,
    /// Snapshots have this and the next fields from format 6 on.
    #[serde(skip)]
    pub(super) timeline: Timeline,
    /// Debits with payroll ids that were restored, resent, or sent as plain transfers.
    /// Their rows' earlier ids may have lost their rejections.
    #[serde(skip)]
    pub(super) batchless_debits: UnrecordedDebits,
    /// Where each rewind began, and when the shard reopened after it.
    #[serde(skip)]
    rewinds: Vec<(HistoryPoint, u64)>,
    /// The shard's `recovery_count` when an admin last released payroll. From format 7 on.
    #[serde(skip)]
    pub(super) released_recovery_count: u32,
    /// Has its own section of a snapshot.
    #[serde(skip)]
    pub runs: PayrollRuns,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BatchRecord {
    pub batch: PayrollBatch,
    normalized_name: String,
    /// Oldest first.
    digests: Vec<ContentDigest>,
    /// When the batch last paid a row, or was opened to pay one.
    pub(super) active_unix_ms: u64,
    /// Derived from the names.
    #[serde(skip)]
    pub(super) name_fingerprint: NameFingerprint,
}

/// Rules out most pairs of names as not similar, at a cost that does not depend on their length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct NameFingerprint([u32; 2]);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Claims {
    pub(super) payees: PayeeSet,
    pub(super) used_unix_ms: u64,
}

/// Account ids are dense, so a payee takes between one bit and a few bytes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PayeeSet(pub RoaringTreemap);

impl PayrollBatches {
    pub fn encode(&self, builder: &mut RopeBuilder) {
        builder.encode_value(self, self.rows.iter_chunks());
        let output = &mut builder.buffer;
        encode_value(&(&self.timeline, &self.batchless_debits), output);
        encode_value(&(self.released_recovery_count, &self.rewinds), output);
        self.restored_debits.values().for_each(|restored| encode_value(&restored.debits, output));
    }

    /// Reads its part of a ledger snapshot of format `version`. Those before 3 do not say which
    /// payers have debits without stored rows, so all may, up to `last_debit_unix_ms`.
    pub fn decode(
        input: &mut StreamInput,
        version: u8,
        last_debit_unix_ms: Option<u64>,
    ) -> Result<Self, DecodeError> {
        let mut batches = match version {
            1 => Self::from_format_2(Default::default(), last_debit_unix_ms),
            2 => Self::from_format_2(take_value(input)?, last_debit_unix_ms),
            _ => take_value(input)?,
        };
        for record in batches.records.values_mut() {
            record.name_fingerprint = NameFingerprint::new(record.get_name());
        }
        if version >= 6 {
            (batches.timeline, batches.batchless_debits) = take_value(input)?;
            match version {
                // By payer, a count of restored debits that is no longer used.
                6 => _ = take_value::<BTreeMap<AccountId, u64>>(input)?,
                _ => batches.released_recovery_count = take_value(input)?,
            }
            batches.rewinds = take_value(input)?;
            for restored in batches.restored_debits.values_mut() {
                restored.debits = take_value(input)?;
            }
        } else {
            for (&payer, debits) in &batches.restored_debits {
                batches.batchless_debits.add_debit(payer, debits.last_unix_ms);
            }
        }
        Ok(batches)
    }

    pub fn decode_payer_tokens(&mut self, input: &mut StreamInput) -> Result<(), DecodeError> {
        let tokens: BTreeMap<AccountId, TokenKey> = take_value(input)?;
        tokens.into_iter().for_each(|(payer, token)| self.usage.set_token(payer, token));
        Ok(())
    }

    fn from_format_2(
        (records, claims, restored_debits): Format2State,
        last_debit_unix_ms: Option<u64>,
    ) -> Self {
        let unrecorded_debits = UnrecordedDebits::for_every_payer(last_debit_unix_ms);
        let mut batches =
            Self { records, claims, restored_debits, unrecorded_debits, ..Self::default() };
        for key in batches.records.keys() {
            let bytes = batches.get_batch_bytes(key);
            batches.usage.add_bytes(key.0, bytes);
        }
        batches
    }

    pub fn get_cutoffs(&self, now: Stamp, block_interval_ms: u64) -> Cutoffs {
        self.timeline.get_cutoffs(now, block_interval_ms)
    }

    pub const fn get_rows(&self) -> &StoredRows {
        &self.rows
    }

    pub const fn get_usage(&self) -> &MemoryUsage {
        &self.usage
    }

    pub fn get_record(&self, key: &BatchKey) -> Option<&BatchRecord> {
        self.records.get(key)
    }

    /// Returns the payer's batches by name, from `first_name` on.
    pub fn get_records(
        &self,
        payer: AccountId,
        first_name: &str,
    ) -> impl Iterator<Item = &BatchRecord> + use<'_> {
        let records = self.records.range((payer, first_name.to_owned())..);
        records.take_while(move |(key, _)| key.0 == payer).map(|(_, record)| record)
    }

    /// Returns `None` unless the batch was opened within the retention time.
    pub fn get_claims(&self, key: &BatchKey) -> Option<&RoaringTreemap> {
        self.claims.get(key).map(|claims| &claims.payees.0)
    }

    /// Whether any batch of `payer` may have paid a payee that it has not claimed.
    pub fn has_restored_debits(&self, payer: AccountId) -> bool {
        self.restored_debits.contains_key(&payer)
    }

    pub fn has_restored_debit(&self, payer: AccountId, payee: AccountId) -> bool {
        let debits = self.restored_debits.get(&payer);
        debits.is_some_and(|debits| debits.has_payee(payee))
    }

    /// Whether the debit with `key` was restored with its id, and no batch has claimed it.
    pub fn is_restored_debit(&self, payer: AccountId, key: &DebitKey) -> bool {
        self.restored_debits.get(&payer).is_some_and(|restored| restored.debits.contains_key(key))
    }

    pub fn add_restored_debit(
        &mut self,
        payer: AccountId,
        key: DebitKey,
        amount: Amount,
        unix_ms: u64,
    ) {
        let restored = self.track_restored_debit(payer, unix_ms);
        restored.debits.insert(key, RestoredDebit { amount, unix_ms });
    }

    /// Adds a restored debit without its id, for an entry of a format before 4.
    pub fn add_unidentified_debit(&mut self, payer: AccountId, payee: AccountId, unix_ms: u64) {
        self.track_restored_debit(payer, unix_ms).add_unidentified_debit(payee);
    }

    fn track_restored_debit(&mut self, payer: AccountId, unix_ms: u64) -> &mut RestoredDebits {
        self.unrecorded_debits.add_debit(payer, unix_ms);
        self.batchless_debits.add_debit(payer, unix_ms);
        let restored = self.restored_debits.entry(payer).or_insert(RestoredDebits::new(unix_ms));
        restored.last_unix_ms = unix_ms;
        restored
    }

    pub const fn get_released_recovery_count(&self) -> u32 {
        self.released_recovery_count
    }

    /// Adds a rewind for each of the `recovery_count` recoveries that has none. One that is
    /// unfinished in this history may have reopened the shard in a history that was lost.
    pub fn add_rewinds(&mut self, recovery_count: u32, point: HistoryPoint, reopened_unix_ms: u64) {
        let length = (recovery_count as usize).max(self.rewinds.len() + 1);
        self.rewinds.resize(length, (point, reopened_unix_ms));
    }

    /// Returns when the shard reopened after its latest rewind.
    pub fn get_reopened_unix_ms(&self) -> Option<u64> {
        self.rewinds.last().map(|&(_, reopened_unix_ms)| reopened_unix_ms)
    }

    pub fn may_have_batchless_debits(&self, payer: AccountId) -> bool {
        self.batchless_debits.get_last_unix_ms(payer).is_some()
    }

    /// Returns an upper bound on the time of the payer's payroll debits that lack stored rows.
    pub fn get_unrecorded_until(&self, payer: AccountId) -> Option<u64> {
        let last_unix_ms = self.unrecorded_debits.get_last_unix_ms(payer)?;
        Some(last_unix_ms.min(self.rows.get_first_unix_ms(payer).unwrap_or(u64::MAX)))
    }

    /// Returns the memory that the batch's claims take.
    pub fn get_claim_bytes(&self, key: &BatchKey) -> u64 {
        self.claims.get(key).map_or(0, |claims| claims.get_bytes(key))
    }

    pub(super) fn get_batch_bytes(&self, key: &BatchKey) -> u64 {
        self.records.get(key).map_or(0, BatchRecord::get_bytes) + self.get_claim_bytes(key)
    }

    pub fn has_expired_state(&self, cutoffs: Cutoffs, version: ClusterVersion) -> bool {
        let Cutoffs { rows_unix_ms, claims_unix_ms } = cutoffs;
        self.claims.values().any(|claims| claims.used_unix_ms < claims_unix_ms)
            || self.rows.find_expired_files(&self.records, rows_unix_ms).next().is_some()
            || self.runs.find_expired(cutoffs, version).next().is_some()
    }
}

impl BatchRecord {
    pub fn new(name: &str, unix_ms: u64) -> Self {
        let batch =
            PayrollBatch { name: name.into(), recorded_unix_ms: unix_ms, ..Default::default() };
        Self { batch, ..Self::default() }
    }

    pub fn open(&mut self, opening: &PayrollOpening, unix_ms: u64) {
        let batch = &mut self.batch;
        if opening.paid.count > batch.paid.count {
            (batch.paid, batch.has_all_claims) = (opening.paid, false);
        }
        batch.has_all_claims |= batch.paid.count == 0;
        batch.is_complete &= batch.content == opening.content;
        batch.content = opening.content;
        let active_unix_ms =
            if opening.has_pending_rows { unix_ms } else { batch.paid.last_unix_ms };
        self.active_unix_ms = self.active_unix_ms.max(active_unix_ms);
        self.normalized_name.clone_from(&opening.normalized_name);
        self.name_fingerprint = NameFingerprint::new(self.get_name());
        self.digests.retain(|digest| *digest != opening.content.digest);
        self.digests.push(opening.content.digest);
        self.digests.drain(..self.digests.len().saturating_sub(DIGEST_COUNT_MAX));
    }

    pub fn complete(&mut self, digest: ContentDigest) {
        self.batch.is_complete |= digest == self.batch.content.digest;
    }

    pub fn get_name(&self) -> BatchName<'_> {
        BatchName { name: &self.batch.name, normalized_name: &self.normalized_name }
    }

    pub fn get_digests(&self) -> &[ContentDigest] {
        &self.digests
    }

    pub const fn get_active_unix_ms(&self) -> u64 {
        self.active_unix_ms
    }

    /// Changes whenever the batch gets another file, or is completed.
    pub fn get_version(&self) -> u64 {
        let checksum = crc32fast::hash(self.digests.as_flattened());
        fold_checksum(1 + u64::from(self.batch.is_complete), checksum.into())
    }

    /// `cutoff_unix_ms` is [`Cutoffs::rows_unix_ms`].
    pub fn is_recent(&self, cutoff_unix_ms: u64) -> bool {
        self.active_unix_ms >= cutoff_unix_ms
    }

    /// Whether the batch has had the content of `opening`, and is recent.
    pub fn has_recent_content(&self, opening: &PayrollOpening, cutoff_unix_ms: u64) -> bool {
        self.is_recent(cutoff_unix_ms) && self.digests.contains(&opening.content.digest)
    }

    /// Returns the digests of the files with the payees and amounts of `opening`, under any ids.
    pub fn find_same_payments(
        &self,
        opening: &PayrollOpening,
    ) -> impl Iterator<Item = &ContentDigest> {
        let prefix = &opening.content.digest[..PAYMENT_DIGEST_BYTES];
        self.digests.iter().filter(move |digest| digest.starts_with(prefix))
    }

    /// Estimates the memory that the record takes with its key.
    pub fn get_bytes(&self) -> u64 {
        let names = 2 * self.batch.name.len() + self.normalized_name.len();
        (2 * size_of::<(BatchKey, Self)>() + names + size_of_val(&self.digests[..])) as u64
    }
}

impl NameFingerprint {
    pub(super) fn new(name: BatchName) -> Self {
        Self(name.get_similarity_keys().map(|key| crc32fast::hash(key.as_bytes())))
    }

    pub(super) fn may_be_similar(self, other: Self) -> bool {
        self.0[0] == other.0[0] || self.0[1] == other.0[1]
    }
}

impl Claims {
    pub(super) fn get_bytes(&self, key: &BatchKey) -> u64 {
        (2 * size_of::<(BatchKey, Self)>() + key.1.len()) as u64 + self.payees.get_bytes()
    }
}

impl PayeeSet {
    /// Estimates the memory that the set takes. Its serialized size omits the allocations, which
    /// dominate if the payees are far apart.
    pub fn get_bytes(&self) -> u64 {
        const BITMAP_BYTES: u64 = 256;
        const CONTAINER_BYTES: u64 = 64;
        let container_counts = self.0.bitmaps().map(|(_, bitmap)| bitmap.statistics().n_containers);
        let overheads =
            container_counts.map(|count| BITMAP_BYTES + CONTAINER_BYTES * u64::from(count));
        overheads.sum::<u64>() + self.0.serialized_size() as u64
    }
}

impl Eq for PayeeSet {}

impl Hash for PayeeSet {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.iter().for_each(|payee| payee.hash(state));
    }
}
