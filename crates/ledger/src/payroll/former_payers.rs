//! Stops a payroll from an account that may have been created in place of one that lost its key.
//!
//! Row ids and batches are scoped to the payer, so no other guard sees what the former account has paid.

use bursa_protocol::{AccountId, ClusterVersion, PayrollOpening, get_asset};

use super::{BatchKey, Cutoffs};
use crate::ledger::Ledger;

/// From it on, restored debits do not expire while their payer lacks its key.
const DEBIT_RETENTION_VERSION: ClusterVersion = ClusterVersion(9);

/// Returns the payers whose restored debits have expired. Row ids then still stop a rerun from the
/// payer itself, but not from an account that has replaced it.
pub(super) fn find_expired_payers(
    ledger: &Ledger,
    cutoffs: Cutoffs,
) -> impl Iterator<Item = AccountId> {
    let keeps_debits = ledger.get_cluster_version() >= DEBIT_RETENTION_VERSION;
    ledger.payroll.restored_debits.iter().filter_map(move |(&payer, debits)| {
        let is_old = debits.last_unix_ms < cutoffs.claims_unix_ms;
        (is_old && !(keeps_debits && ledger.has_lost_key(payer))).then_some(payer)
    })
}

/// Fails if an earlier account without its key may have paid rows of `opening`: it has restored
/// debits, which name no batch, or a batch with the same name and content.
pub(super) fn check_former_payers(
    ledger: &Ledger,
    &(payer, ref name): &BatchKey,
    opening: &PayrollOpening,
    scan_work: &mut u64,
) -> Result<(), String> {
    let batches = &ledger.payroll;
    if !opening.has_pending_rows
        || ledger.get_last_recovery().is_none()
        || ledger.accounts.get_key(payer).is_none()
    {
        return Ok(());
    }
    // Within an asset, a new id is above every former one.
    let mut may_be_former = |id: AccountId| {
        *scan_work += 1;
        get_asset(id) == get_asset(payer) && ledger.has_lost_key(id)
    };
    let has_same_batch = |id| {
        let record = batches.get_record(&(id, name.clone()));
        record.is_some_and(|record| record.batch.content == opening.content)
    };
    let find_previous_payer = |&id: &AccountId| {
        batches.records.range(..(id, String::new())).next_back().map(|(key, _)| key.0)
    };
    let mut restored_payers = batches.restored_debits.range(..payer).map(|(&id, _)| id);
    let former_payer = restored_payers.find(|&id| may_be_former(id)).or_else(|| {
        let mut batch_payers = std::iter::successors(Some(payer), find_previous_payer);
        batch_payers.find(|&id| may_be_former(id) && has_same_batch(id))
    });
    let Some(former_payer) = former_payer else { return Ok(()) };
    Err(format!(
        "account {former_payer} has lost its external id in a recovery, and may have paid rows of \
         batch {name:?}; if account {payer} was created in its place, run the batches from before the \
         recovery from account {former_payer}; otherwise have an admin give that account its external \
         id with `bursa resend --accounts`"
    ))
}
