//! The payroll batches of a shard's payers, and the payees that recent batches have claimed.
//!
//! A batch's record is small and stays for ever. Its claims grow with its payees, so they expire.
//! A batch without all its claims pays nobody until a client restores them from the history.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

use bursa_protocol::*;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

/// How many of the files that a batch was opened with still count as its content.
const DIGEST_COUNT_MAX: usize = 16;

/// The payer and the batch's name.
pub type BatchKey = (AccountId, String);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PayrollBatches {
    records: BTreeMap<BatchKey, BatchRecord>,
    claims: BTreeMap<BatchKey, Claims>,
    /// By payer.
    restored_debits: BTreeMap<AccountId, RestoredDebits>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BatchRecord {
    pub batch: PayrollBatch,
    normalized_name: String,
    /// Oldest first.
    digests: Vec<ContentDigest>,
    /// When the batch last paid a row, or was opened to pay one.
    active_unix_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Claims {
    payees: PayeeSet,
    used_unix_ms: u64,
}

/// The payroll debits that a recovery has restored. A receipt does not name its batch, so each
/// counts for every batch of the payer, until one of them restores its claim on the payee.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct RestoredDebits {
    counts_by_payee: BTreeMap<AccountId, u64>,
    first_unix_ms: u64,
    last_unix_ms: u64,
}

/// Account ids are dense, so a payee takes between one bit and a few bytes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PayeeSet(pub RoaringTreemap);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BatchUpdate {
    Open(PayrollOpening),
    RestoreClaims { payees: Vec<AccountId>, payment_count: Option<u64> },
    Pay(BatchDebits),
    Complete { digest: ContentDigest },
}

/// The debits of one batch in one entry.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BatchDebits {
    pub count: u64,
    pub total: u128,
    /// The payees that the batch had not paid before.
    pub claimed: PayeeSet,
}

impl PayrollBatches {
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
        debits.is_some_and(|debits| debits.counts_by_payee.contains_key(&payee))
    }

    pub fn add_restored_debit(&mut self, payer: AccountId, payee: AccountId, unix_ms: u64) {
        let create_debits = || RestoredDebits { first_unix_ms: unix_ms, ..Default::default() };
        let debits = self.restored_debits.entry(payer).or_insert_with(create_debits);
        *debits.counts_by_payee.entry(payee).or_default() += 1;
        debits.last_unix_ms = unix_ms;
    }

    /// Fails if `update` contradicts the state.
    pub fn apply_update(
        &mut self,
        key: &BatchKey,
        update: &BatchUpdate,
        unix_ms: u64,
    ) -> Result<(), &'static str> {
        if let BatchUpdate::Open(opening) = update {
            let record = self.records.entry(key.clone());
            record.or_insert_with(|| BatchRecord::new(&key.1, unix_ms)).open(opening, unix_ms);
            self.claims.entry(key.clone()).or_default();
        }
        let (Some(record), Some(claims)) = (self.records.get_mut(key), self.claims.get_mut(key))
        else {
            return Err("is not open");
        };
        claims.used_unix_ms = unix_ms;
        let batch = &mut record.batch;
        match update {
            BatchUpdate::Open(_) => {}
            BatchUpdate::RestoreClaims { payees, payment_count } => {
                // A restored debit has the time of its recovery, so an older batch owns none.
                let mut restored = (self.restored_debits.get_mut(&key.0))
                    .filter(|debits| debits.first_unix_ms <= batch.paid.last_unix_ms);
                for &payee in payees {
                    if claims.payees.0.insert(payee)
                        && let Some(debits) = &mut restored
                    {
                        debits.remove_debit(payee);
                    }
                }
                self.restored_debits.retain(|_, debits| !debits.counts_by_payee.is_empty());
                batch.has_all_claims |= *payment_count == Some(batch.paid.count);
            }
            BatchUpdate::Pay(debits) => {
                if !claims.payees.0.is_disjoint(&debits.claimed.0) {
                    return Err("claims a payee twice");
                }
                claims.payees.0 |= &debits.claimed.0;
                batch.paid.add_payments(debits.count, debits.total, unix_ms);
                record.active_unix_ms = unix_ms;
            }
            BatchUpdate::Complete { digest } => {
                batch.is_complete |= *digest == batch.content.digest
            }
        }
        Ok(())
    }

    pub fn has_expired_claims(&self, unix_ms: u64) -> bool {
        self.claims.values().any(|claims| is_expired(claims.used_unix_ms, unix_ms))
            || self.restored_debits.values().any(|debits| is_expired(debits.last_unix_ms, unix_ms))
    }

    pub fn expire_claims(&mut self, unix_ms: u64) {
        self.restored_debits.retain(|_, debits| !is_expired(debits.last_unix_ms, unix_ms));
        for (key, _) in
            self.claims.extract_if(.., |_, claims| is_expired(claims.used_unix_ms, unix_ms))
        {
            self.records.entry(key).and_modify(|record| record.batch.has_all_claims = false);
        }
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
        self.digests.retain(|digest| *digest != opening.content.digest);
        self.digests.push(opening.content.digest);
        self.digests.drain(..self.digests.len().saturating_sub(DIGEST_COUNT_MAX));
    }

    pub fn has_similar_name(&self, opening: &PayrollOpening) -> bool {
        self.normalized_name == opening.normalized_name
    }

    /// Whether the batch has had the content of `opening`, and was active within the last day.
    pub fn has_recent_content(&self, opening: &PayrollOpening, unix_ms: u64) -> bool {
        unix_ms.saturating_sub(self.active_unix_ms) < PAYROLL_REPEAT_INTERVAL_MS
            && self.digests.contains(&opening.content.digest)
    }
}

impl RestoredDebits {
    fn remove_debit(&mut self, payee: AccountId) {
        match self.counts_by_payee.get_mut(&payee) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(self.counts_by_payee.remove(&payee)),
        }
    }
}

fn is_expired(used_unix_ms: u64, unix_ms: u64) -> bool {
    unix_ms.saturating_sub(used_unix_ms) > PAYROLL_CLAIM_RETENTION_MS
}

impl Eq for PayeeSet {}

impl Hash for PayeeSet {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.iter().for_each(|payee| payee.hash(state));
    }
}
