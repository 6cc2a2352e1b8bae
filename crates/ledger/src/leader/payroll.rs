//! Decides the requests about payroll batches, other than their payments.

use bursa_protocol::*;

use super::operations::check_range;
use crate::entry::{AccountUpdate, Header};
use crate::ledger::Ledger;
use crate::payroll::{BatchKey, BatchRecord, BatchUpdate};

/// Claims are checked for expiry once in this many blocks.
const EXPIRY_INTERVAL_BLOCKS: u64 = 64;

/// Returns the request's weight against the intake limits. The caller checks the payer's shard.
pub fn validate_request(request: &PayrollRequest) -> Result<usize, String> {
    let check_name =
        |field, name: &str, min| check_range(field, name.len(), min..=PAYROLL_NAME_BYTES_MAX);
    let is_list = matches!(request.action, PayrollAction::List { .. });
    check_name("the byte length of the batch name", &request.batch_name, usize::from(!is_list))?;
    match &request.action {
        PayrollAction::List { limit } => {
            check_range("limit", *limit as usize, 1..=PAYROLL_PAGE_LENGTH_MAX as usize)
        }
        PayrollAction::Check(opening) | PayrollAction::Open(opening) => {
            check_name("the byte length of normalized_name", &opening.normalized_name, 0)
                .map(|_| 256)
        }
        PayrollAction::Pay { transfers, .. }
            if transfers.iter().any(|row| row.from != request.payer) =>
        {
            Err(format!("every transfer must be from the batch's payer, {}", request.payer))
        }
        _ => check_range("the batch length", request.get_length(), 0..=BATCH_LENGTH_MAX),
    }
}

/// Adds the request's write to `header`, and returns the answer to send once that is applied.
/// Reads see the state before the entry.
pub fn plan_request(
    ledger: &Ledger,
    header: &mut Header,
    request: PayrollRequest,
) -> Result<PayrollResponse, String> {
    let (batches, key) = (&ledger.payroll, (request.payer, request.batch_name));
    let is_open = batches.get_claims(&key).is_some();
    let (update, response) = match request.action {
        PayrollAction::Pay { .. } => unreachable!("payments go with the transfers"),
        PayrollAction::List { limit } => {
            let records = batches.get_records(key.0, &key.1).take(limit as usize);
            let times = batches.get_records(key.0, "").map(|record| record.batch.recorded_unix_ms);
            let page = PayrollPage {
                batches: records.map(|record| record.batch.clone()).collect(),
                first_recorded_unix_ms: times.min(),
                has_restored_debits: batches.has_restored_debits(key.0),
                unix_ms: header.unix_ms,
            };
            (None, PayrollResponse::Page(page))
        }
        PayrollAction::FindClaims { mut payees } => {
            let claims = batches.get_claims(&key);
            payees.retain(|&payee| {
                claims.is_some_and(|claims| claims.contains(payee))
                    || batches.has_restored_debit(key.0, payee)
            });
            (None, PayrollResponse::Claims(payees))
        }
        PayrollAction::Check(opening) => {
            (None, PayrollResponse::Conflicts(find_conflicts(ledger, header, &key, &opening)))
        }
        PayrollAction::Open(_) if ledger.accounts.get_balance(key.0).is_none() => {
            return Err(format!("the payer, account {}, does not exist", key.0));
        }
        PayrollAction::Open(opening) => {
            let conflicts = find_conflicts(ledger, header, &key, &opening);
            (
                conflicts.is_empty().then_some(BatchUpdate::Open(opening)),
                PayrollResponse::Conflicts(conflicts),
            )
        }
        PayrollAction::RestoreClaims { .. } | PayrollAction::Complete { .. } if !is_open => {
            return Err(format!("batch {:?} is not open", key.1));
        }
        PayrollAction::RestoreClaims { payees, payment_count } => {
            (Some(BatchUpdate::RestoreClaims { payees, payment_count }), PayrollResponse::Done)
        }
        PayrollAction::Complete { digest } => {
            (Some(BatchUpdate::Complete { digest }), PayrollResponse::Done)
        }
    };
    header
        .account_updates
        .extend(update.map(|update| AccountUpdate::PayrollBatch(key, Box::new(update))));
    Ok(response)
}

/// Must follow the entry's other payroll updates, which rely on the claims.
pub fn plan_expiry(ledger: &Ledger, header: &mut Header) {
    let is_due =
        header.seal.is_some() && ledger.get_height().is_multiple_of(EXPIRY_INTERVAL_BLOCKS);
    if is_due && ledger.payroll.has_expired_claims(header.unix_ms) {
        header.account_updates.push(AccountUpdate::ExpirePayrollClaims);
    }
}

/// Compares `opening` with the payer's other batches, including those that `header` opens.
fn find_conflicts(
    ledger: &Ledger,
    header: &Header,
    key: &BatchKey,
    opening: &PayrollOpening,
) -> Vec<(PayrollConflict, PayrollBatch)> {
    let (&(payer, ref name), unix_ms) = (key, header.unix_ms);
    let mut opened = Vec::new();
    for update in &header.account_updates {
        if let AccountUpdate::PayrollBatch(key, update) = update
            && let BatchUpdate::Open(opening) = &**update
            && key.0 == payer
        {
            opened.push_mut(BatchRecord::new(&key.1, unix_ms)).open(opening, unix_ms);
        }
    }
    let get_records = || ledger.payroll.get_records(payer, "").chain(&opened);
    let own_records = Vec::from_iter(get_records().filter(|record| record.batch.name == *name));
    let get_others = || get_records().filter(|record| record.batch.name != *name);

    // What was accepted when the batch was opened does not stop it from being resumed.
    let checks_name =
        !opening.allows_similar_name && own_records.is_empty() && opening.paid.count == 0;
    let is_resumed = own_records.iter().any(|record| record.has_recent_content(opening, unix_ms));
    let checks_content = !opening.allows_same_content && opening.has_pending_rows && !is_resumed;
    let similar = get_others().find(|other| checks_name && other.has_similar_name(opening));
    let same =
        get_others().find(|other| checks_content && other.has_recent_content(opening, unix_ms));
    [(PayrollConflict::SimilarName, similar), (PayrollConflict::SameContent, same)]
        .into_iter()
        .filter_map(|(conflict, other)| Some((conflict, other?.batch.clone())))
        .collect()
}
