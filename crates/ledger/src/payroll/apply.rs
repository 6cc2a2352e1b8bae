//! Applies the updates of payroll batches, and tracks the debits with payroll ids.

use std::collections::BTreeMap;
use std::sync::Arc;

use bursa_protocol::*;
use serde::{Deserialize, Serialize};

use super::former_payers::find_expired_payers;
use super::runs::RunUpdate;
use super::{BatchKey, BatchRecord, Cutoffs, PayeeSet, PayrollBatches};
use crate::TokenKey;
use crate::entry::AccountUpdate;
use crate::ledger::Ledger;
use crate::ledger::apply::{self, create_violation, ensure};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BatchUpdate {
    Open(PayrollOpening),
    RestoreClaims {
        payees: Vec<AccountId>,
        payment_count: Option<u64>,
    },
    Pay(BatchDebits),
    Complete {
        digest: ContentDigest,
    },
    StoreChunk {
        digest: ContentDigest,
        index: u32,
        rows: EncodedRows,
    },
    /// Makes the stored chunks of a file part of the batch's rows.
    AcceptRows {
        digest: ContentDigest,
    },
    /// Only in logs of format 3. Like the next variant, with only the payees.
    AddRestoredDebits {
        payees: Vec<AccountId>,
    },
    /// Has the key and the amount of each resent row. Only the payer of the batch's key is used.
    AddResentDebits {
        debits: Vec<(DebitKey, Amount)>,
    },
    /// Makes those of `debits` that are still restored debits payments of the batch.
    ClaimRestoredDebits {
        debits: Vec<DebitKey>,
    },
    /// Applies to the whole shard.
    Release {
        recovery_count: u32,
    },
    Run(RunUpdate),
    /// Charges the memory of the payer of the batch's key to a token. Needs [`TokenKey::FIRST_VERSION`].
    SetPayerToken(TokenKey),
}

/// The debits of one batch in one entry.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BatchDebits {
    pub count: u64,
    pub total: u128,
    /// The payees that the batch had not paid before.
    pub claimed: PayeeSet,
}

impl Ledger {
    pub(crate) fn apply_batch_update(
        &mut self,
        key: &BatchKey,
        update: &BatchUpdate,
    ) -> apply::Result {
        let (unix_ms, digest) = (self.get_stamp().unix_ms, self.get_digest());
        let batches = Arc::make_mut(&mut self.payroll);
        let result = match update {
            BatchUpdate::Run(update) => batches.apply_run_update(key, update, unix_ms, digest),
            _ => batches.apply_update(key, update, unix_ms),
        };
        result.map_err(|cause| create_violation(format_args!("batch {key:?} {cause}")))?;
        // The release follows the resend, and is the last step of a recovery.
        if let BatchUpdate::Release { .. } = update {
            self.closures.paused.clear();
        }
        if let BatchUpdate::Run(RunUpdate::Start { has_reservation: true, .. }) = update {
            let (reserved, balance) =
                (self.payroll.runs.get_reserved(key.0), self.accounts.get_balance(key.0));
            ensure!(Some(reserved) <= balance, "batch {key:?} reserves {reserved} of {balance:?}");
        }
        Ok(())
    }

    pub(crate) fn expire_payroll(&mut self, cutoffs: Cutoffs) {
        let version = self.get_cluster_version();
        let payers = Vec::from_iter(find_expired_payers(self, cutoffs));
        let batches = Arc::make_mut(&mut self.payroll);
        payers.iter().for_each(|payer| _ = batches.restored_debits.remove(payer));
        batches.expire_state(cutoffs, version);
    }
}

impl PayrollBatches {
    pub fn track_time(batches: &mut Arc<Self>, stamp: Stamp, block_interval_ms: u64) {
        if batches.timeline.needs_sample(stamp.height, block_interval_ms) {
            Arc::make_mut(batches).timeline.add_sample(stamp, block_interval_ms);
        }
    }

    /// Returns by payer how many rows its batches pay in the entry with `updates`.
    pub fn count_batch_debits(updates: &[AccountUpdate]) -> BTreeMap<AccountId, u64> {
        let mut counts = BTreeMap::new();
        for update in updates {
            if let AccountUpdate::PayrollBatch(key, update) = update
                && let BatchUpdate::Pay(debits) = &**update
            {
                *counts.entry(key.0).or_default() += debits.count;
            }
        }
        counts
    }

    /// Notes the payroll debits in `records` whose payer has never stored rows, and those beyond
    /// the entry's `batch_debit_counts`, from which it subtracts the others.
    pub fn track_debits(
        batches: &mut Arc<Self>,
        records: &RecordBatch,
        batch_debit_counts: &mut BTreeMap<AccountId, u64>,
        unix_ms: u64,
    ) {
        let mut previous_payer = None;
        for (index, (&id_high, &id_low)) in records.id_high.iter().zip(&records.id_low).enumerate()
        {
            if is_payroll_id(TransferId::from_u64_pair(id_high, id_low))
                && matches!(records.kind[index], RecordKind::Local | RecordKind::Debit)
            {
                let payer = records.from[index];
                if previous_payer.replace(payer) != Some(payer)
                    && batches.rows.get_first_unix_ms(payer).is_none()
                {
                    Arc::make_mut(batches).unrecorded_debits.add_debit(payer, unix_ms);
                }
                match batch_debit_counts.get_mut(&payer) {
                    Some(count @ 1..) => *count -= 1,
                    _ => Arc::make_mut(batches).batchless_debits.add_debit(payer, unix_ms),
                }
            }
        }
    }

    /// Fails if `update` contradicts the state.
    pub fn apply_update(
        &mut self,
        key: &BatchKey,
        update: &BatchUpdate,
        unix_ms: u64,
    ) -> Result<(), &'static str> {
        match update {
            BatchUpdate::StoreChunk { digest, index, rows } => {
                let bytes = self.rows.store_chunk(key, *digest, *index, rows, unix_ms);
                self.usage.add_bytes(key.0, bytes);
                Ok(())
            }
            BatchUpdate::AcceptRows { digest } => self.rows.accept_file(key, *digest, unix_ms),
            BatchUpdate::AddRestoredDebits { payees } => {
                payees.iter().for_each(|&payee| self.add_unidentified_debit(key.0, payee, unix_ms));
                Ok(())
            }
            BatchUpdate::AddResentDebits { debits } => {
                for &(debit_key, amount) in debits {
                    self.add_restored_debit(key.0, debit_key, amount, unix_ms);
                }
                Ok(())
            }
            BatchUpdate::SetPayerToken(token) => {
                self.usage.set_token(key.0, *token);
                Ok(())
            }
            BatchUpdate::Release { recovery_count } => {
                self.released_recovery_count = *recovery_count;
                Ok(())
            }
            _ => {
                self.usage.remove_bytes(key.0, self.get_batch_bytes(key));
                self.update_batch(key, update, unix_ms)?;
                self.usage.add_bytes(key.0, self.get_batch_bytes(key));
                Ok(())
            }
        }
    }

    fn update_batch(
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
            BatchUpdate::Open(_)
            | BatchUpdate::StoreChunk { .. }
            | BatchUpdate::AcceptRows { .. }
            | BatchUpdate::AddRestoredDebits { .. }
            | BatchUpdate::AddResentDebits { .. }
            | BatchUpdate::Release { .. }
            | BatchUpdate::SetPayerToken(_)
            | BatchUpdate::Run(_) => {}
            BatchUpdate::ClaimRestoredDebits { debits } => {
                let Some(restored) = self.restored_debits.get_mut(&key.0) else { return Ok(()) };
                for debit_key in debits {
                    if let Some(debit) = restored.debits.remove(debit_key) {
                        claims.payees.0.insert(debit_key.payee);
                        batch.paid.add_payments(1, debit.amount.into(), debit.unix_ms);
                        record.active_unix_ms = record.active_unix_ms.max(debit.unix_ms);
                    }
                }
                self.restored_debits.retain(|_, debits| !debits.is_empty());
            }
            BatchUpdate::RestoreClaims { payees, payment_count } => {
                // A restored debit has the time of its recovery, so an older batch owns none.
                let mut restored = (self.restored_debits.get_mut(&key.0))
                    .filter(|debits| debits.first_unix_ms <= batch.paid.last_unix_ms);
                for payments in payees.chunk_by(|left, right| left == right) {
                    if claims.payees.0.insert(payments[0])
                        && let Some(debits) = &mut restored
                    {
                        payments.iter().for_each(|&payee| debits.remove_unidentified_debit(payee));
                    }
                }
                self.restored_debits.retain(|_, debits| !debits.is_empty());
                batch.has_all_claims |= *payment_count == Some(batch.paid.count);
            }
            BatchUpdate::Pay(debits) => {
                if !claims.payees.0.is_disjoint(&debits.claimed.0) {
                    return Err("claims a payee twice");
                }
                claims.payees.0 |= &debits.claimed.0;
                batch.paid.add_payments(debits.count, debits.total, unix_ms);
                record.active_unix_ms = unix_ms;
                self.usage.add_payments(key.0, debits.total);
            }
            BatchUpdate::Complete { digest } => record.complete(*digest),
        }
        Ok(())
    }

    pub fn expire_state(&mut self, cutoffs: Cutoffs, version: ClusterVersion) {
        let Cutoffs { rows_unix_ms, claims_unix_ms } = cutoffs;
        self.expire_runs(cutoffs, version);
        for (key, claims) in
            self.claims.extract_if(.., |_, claims| claims.used_unix_ms < claims_unix_ms)
        {
            self.usage.remove_bytes(key.0, claims.get_bytes(&key));
            self.records.entry(key).and_modify(|record| record.batch.has_all_claims = false);
        }
        for file in
            Vec::from_iter(self.rows.find_expired_files(&self.records, rows_unix_ms).cloned())
        {
            self.usage.remove_bytes(file.0.0, self.rows.remove_file(&file));
        }
    }
}
