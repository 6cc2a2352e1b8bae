//! Decides the requests about payroll batches, other than their payments.

use std::cell::Cell;

use bursa_protocol::*;

use crate::Quota;
use crate::entry::{AccountUpdate, Header};
use crate::injected_bugs::{InjectedBug, is_injected};
use crate::leader::operations::check_range;
use crate::ledger::Ledger;
use crate::payroll::former_payers::{check_former_payers, find_expired_payers};
use crate::payroll::state::NameFingerprint;
use crate::payroll::{
    BatchKey, BatchRecord, BatchUpdate, Cutoffs, MemoryReservation, PayeeSet, get_chunk_bytes,
};

/// Claims and rows are checked for expiry once in this many blocks.
const EXPIRY_INTERVAL_BLOCKS: u64 = 64;

/// Bounds the time of one update of a batch's claims. It holds over 100 million dense account ids.
const BATCH_CLAIM_BYTES_MAX: u64 = 16 << 20;

/// A write puts its batch's name into the entry. This many bytes of it weigh as much as a transfer.
const NAME_BYTES_PER_WEIGHT: usize = 32;

/// The most names that one review compares in full. More can differ from its own only in zeros and
/// punctuation, and the next such one counts as similar.
const COMPARED_NAMES_MAX: usize = 256;

/// An entry plans no further request that scans its payer's batches after this much work. A unit is
/// one visited record, or one byte of a name that is compared or copied.
const ENTRY_SCAN_WORK_MAX: u64 = 1 << 16;

/// Returns the request's weight against the request queue limits. The caller checks the payer's shard.
pub fn validate_request(request: &PayrollRequest) -> Result<usize, String> {
    let check_name =
        |field, name: &str, min| check_range(field, name.len(), min..=PAYROLL_NAME_BYTES_MAX);
    let needs_name = !matches!(request.action, PayrollAction::List { .. } | PayrollAction::Release);
    check_name("the byte length of the batch name", &request.batch_name, needs_name.into())?;
    let weight = match &request.action {
        PayrollAction::List { limit } => {
            check_range("limit", *limit as usize, 1..=PAYROLL_PAGE_LENGTH_MAX as usize)
        }
        PayrollAction::Check { opening, .. } | PayrollAction::Open { opening, .. } => {
            check_name("the byte length of normalized_name", &opening.normalized_name, 0)
                .map(|_| 256)
        }
        PayrollAction::StoreChunk { rows, .. } => {
            check_range("the byte length of rows", rows.len(), 1..=PAYROLL_CHUNK_BYTES_MAX)
                .map(|length| 256 + length / 32)
        }
        PayrollAction::CheckMemory { chunk_count, row_bytes, .. } => {
            let bytes_max = *chunk_count as usize * PAYROLL_CHUNK_BYTES_MAX;
            check_range("row_bytes", *row_bytes as usize, 0..=bytes_max).map(|_| 256)
        }
        PayrollAction::ReadChunks { first_key, .. } => {
            check_name("the byte length of first_key", &first_key.batch_name, 0).map(|_| 256)
        }
        PayrollAction::Pay { transfers, .. } | PayrollAction::Resend { transfers, .. }
            if transfers.iter().any(|row| row.from != request.payer) =>
        {
            Err(format!("every transfer must be from the batch's payer, {}", request.payer))
        }
        PayrollAction::Release if !is_system_account(request.payer) => {
            Err(format!("payer is {}, but must be the shard's fee account", request.payer))
        }
        _ => check_range("the batch length", request.get_length(), 0..=BATCH_LENGTH_MAX),
    }?;
    Ok(weight.max(request.batch_name.len() / NAME_BYTES_PER_WEIGHT))
}

/// Whether `request` must wait for the next entry, so that no history can make one entry slow.
pub fn must_defer(reserved: &MemoryReservation, request: &PayrollRequest) -> bool {
    use PayrollAction::*;
    matches!(request.action, List { .. } | Check { .. } | Open { .. } | ReadChunks { .. })
        && reserved.scan_work >= ENTRY_SCAN_WORK_MAX
}

/// Adds the request's write to `header`, and returns the answer to send once that is applied.
/// Reads see the state before the entry.
pub fn plan_request(
    ledger: &Ledger,
    header: &mut Header,
    reserved: &mut MemoryReservation,
    request: PayrollRequest,
) -> Result<PayrollResponse, String> {
    if request.is_write() && request.expected_recovery != ledger.get_last_recovery() {
        return Err(format!(
            "shard {} was recovered or restored during the command; repeat it",
            ledger.shard
        ));
    }
    let (batches, key) = (&ledger.payroll, (request.payer, request.batch_name));
    let is_open = batches.get_claims(&key).is_some();
    let cutoff_unix_ms = get_cutoffs(ledger, header).rows_unix_ms;
    let reserve_bytes = |reserved: &mut MemoryReservation, bytes| {
        reserve_memory(ledger, reserved, key.0, (Quota::Payroll, bytes))
    };
    if let PayrollAction::Check { opening, .. } | PayrollAction::Open { opening, .. } =
        &request.action
    {
        check_former_payers(ledger, &key, opening, &mut reserved.scan_work)?;
    }
    let updates = match request.action {
        PayrollAction::Pay { .. } | PayrollAction::Resend { .. } => {
            unreachable!("payments go with the transfers")
        }
        PayrollAction::List { limit } => {
            let records = batches.get_records(key.0, &key.1).take(limit as usize);
            let all_records = batches.get_records(key.0, "").inspect(|_| reserved.scan_work += 1);
            let times = all_records.map(|record| record.batch.recorded_unix_ms);
            let record = batches.get_record(&key);
            return Ok(PayrollResponse::Page(PayrollPage {
                batches: records.map(|record| record.batch.clone()).collect(),
                first_recorded_unix_ms: times.min(),
                unrecorded_until_unix_ms: batches.get_unrecorded_until(key.0),
                has_restored_debits: batches.has_restored_debits(key.0),
                last_recovery: ledger.get_last_recovery(),
                needs_release: needs_release(ledger),
                may_have_batchless_debits: batches.may_have_batchless_debits(key.0),
                unix_ms: header.unix_ms,
                recent_since_unix_ms: cutoff_unix_ms,
                batch_version: record.map_or(0, BatchRecord::get_version),
                batch_digests: record.map_or(Vec::new(), |record| record.get_digests().into()),
                batch_active_unix_ms: record.map_or(0, BatchRecord::get_active_unix_ms),
            }));
        }
        PayrollAction::FindClaims { includes_restored_debits, mut payees } => {
            let claims = batches.get_claims(&key);
            payees.retain(|&payee| {
                claims.is_some_and(|claims| claims.contains(payee))
                    || includes_restored_debits && batches.has_restored_debit(key.0, payee)
            });
            return Ok(PayrollResponse::Claims(payees));
        }
        PayrollAction::FindRestoredDebits { mut debits } => {
            debits.retain(|debit| batches.is_restored_debit(key.0, debit));
            return Ok(PayrollResponse::RestoredDebits(debits));
        }
        PayrollAction::ReadChunks { compared_revision, first_key } => {
            let work = Cell::from_mut(&mut reserved.scan_work);
            let is_selected = |other: &BatchKey, revision| {
                work.update(|work| work + other.1.len() as u64);
                revision > compared_revision
                    && *other != key
                    && batches.get_record(other).is_some_and(|it| it.is_recent(cutoff_unix_ms))
            };
            let (chunks, next_key) = batches.get_rows().read_chunks(key.0, first_key, is_selected);
            return Ok(PayrollResponse::Chunks { chunks, next_key });
        }
        PayrollAction::Check { opening, is_retry } => {
            let review = review_opening(ledger, header, reserved, &key, &opening, is_retry);
            return Ok(PayrollResponse::Review(review.into()));
        }
        PayrollAction::CheckMemory { digest, chunk_count, row_bytes } => {
            let bytes = batches.get_rows().get_missing_bytes(&key, digest, chunk_count, row_bytes);
            if bytes > 0 {
                // Opening adds a normalized name and a digest to the record.
                let record_bytes = BatchRecord::new(&key.1, header.unix_ms).get_bytes()
                    + (PAYROLL_NAME_BYTES_MAX + size_of::<ContentDigest>()) as u64;
                reserve_bytes(&mut reserved.clone(), bytes + record_bytes)?;
            }
            Vec::new()
        }
        PayrollAction::StoreChunk { digest, index, rows } => {
            if !batches.get_rows().has_chunk(&key, digest, index) {
                reserve_bytes(reserved, get_chunk_bytes(&key, &rows))?;
            }
            vec![BatchUpdate::StoreChunk { digest, index, rows }]
        }
        PayrollAction::Open {
            opening,
            is_retry,
            chunk_count,
            compared_revision,
            batch_version,
        } => {
            let review = review_opening(ledger, header, reserved, &key, &opening, is_retry);
            if review.replaced_version.is_some_and(|version| version != batch_version)
                || review.similar_batch.is_some()
                || review.identical_batch.is_some()
                || review.needs_comparison && review.revision != compared_revision
            {
                return Ok(PayrollResponse::Review(review.into()));
            }
            let digest = opening.content.digest;
            let stored_count = batches.get_rows().get_chunk_count(&key, digest);
            if chunk_count > 0 && stored_count != chunk_count as usize {
                return Err(format!("chunk_count is {chunk_count}, but {stored_count} are stored"));
            }
            // A batch that is open can always be resumed.
            if !(is_open && review.has_rows) {
                let mut record = BatchRecord::new(&key.1, header.unix_ms);
                record.open(&opening, header.unix_ms);
                reserve_bytes(reserved, record.get_bytes())?;
            }
            let acceptance = (chunk_count > 0).then_some(BatchUpdate::AcceptRows { digest });
            [BatchUpdate::Open(opening)].into_iter().chain(acceptance).collect()
        }
        PayrollAction::RestoreClaims { .. }
        | PayrollAction::ClaimRestoredDebits { .. }
        | PayrollAction::Complete { .. }
            if !is_open =>
        {
            return Err(format!("batch {:?} is not open", key.1));
        }
        PayrollAction::RestoreClaims { .. }
            if batches.get_record(&key).is_some_and(|record| record.batch.has_all_claims) =>
        {
            Vec::new()
        }
        PayrollAction::RestoreClaims { payees, payment_count } => {
            let bytes = PayeeSet(payees.iter().collect()).get_bytes();
            if batches.get_claim_bytes(&key) + bytes > BATCH_CLAIM_BYTES_MAX {
                let name = &key.1;
                return Err(format!(
                    "the payees of batch {name:?} would take over {BATCH_CLAIM_BYTES_MAX} bytes"
                ));
            }
            reserve_bytes(reserved, bytes)?;
            vec![BatchUpdate::RestoreClaims { payees, payment_count }]
        }
        // Each claim frees more memory than it takes.
        PayrollAction::ClaimRestoredDebits { debits } => {
            vec![BatchUpdate::ClaimRestoredDebits { debits }]
        }
        PayrollAction::Complete { .. } if is_injected(InjectedBug::CompletionOfAnyFile) => {
            let digest = batches.get_record(&key).map(|record| record.batch.content.digest);
            Vec::from_iter(digest.map(|digest| BatchUpdate::Complete { digest }))
        }
        PayrollAction::Complete { digest } => vec![BatchUpdate::Complete { digest }],
        PayrollAction::Release => {
            vec![BatchUpdate::Release { recovery_count: get_recovery_count(ledger) }]
        }
    };
    let create_update = |update| AccountUpdate::PayrollBatch(key.clone(), Box::new(update));
    header.account_updates.extend(updates.into_iter().map(create_update));
    Ok(PayrollResponse::Done)
}

/// Adds `bytes` to the `reserved` memory of the entry, unless that exceeds the limit of `payer` or
/// the `quota` of the request's token.
pub(super) fn reserve_memory(
    ledger: &Ledger,
    reserved: &mut MemoryReservation,
    payer: AccountId,
    (quota, bytes): (Quota, u64),
) -> Result<(), String> {
    let balance = ledger.get_account(payer).map(|account| account.balance);
    let balance = balance.ok_or_else(|| format!("the payer, account {payer}, does not exist"))?;
    let usage = ledger.payroll.get_usage();
    usage.check_token_quota(reserved, payer, quota, bytes)?;
    usage.reserve_bytes(reserved, payer, balance, bytes)
}

/// Must follow the entry's other payroll updates, which rely on the claims.
pub fn plan_expiry(ledger: &Ledger, header: &mut Header) {
    let is_due =
        header.seal.is_some() && ledger.get_height().is_multiple_of(EXPIRY_INTERVAL_BLOCKS);
    if is_due
        && let cutoffs = get_cutoffs(ledger, header)
        && (ledger.payroll.has_expired_state(cutoffs, ledger.get_cluster_version())
            || find_expired_payers(ledger, cutoffs).next().is_some())
    {
        header.account_updates.push(AccountUpdate::ExpirePayrollState(cutoffs));
    }
}

/// A recovery loses rejections, so any pending row may be one that was withdrawn or replaced.
pub fn needs_release(ledger: &Ledger) -> bool {
    get_recovery_count(ledger) != ledger.payroll.get_released_recovery_count()
        && !is_injected(InjectedBug::ReleaseNotRequired)
}

fn get_recovery_count(ledger: &Ledger) -> u32 {
    ledger.get_last_recovery().map_or(0, |recovery| recovery.recovery_count)
}

pub(super) fn get_cutoffs(ledger: &Ledger, header: &Header) -> Cutoffs {
    let now = Stamp { height: ledger.get_height(), unix_ms: header.unix_ms };
    ledger.payroll.get_cutoffs(now, ledger.config.block_interval_ms.into())
}

/// Compares `opening` with the payer's other batches, including those that `header` opens.
fn review_opening(
    ledger: &Ledger,
    header: &Header,
    reserved: &mut MemoryReservation,
    key: &BatchKey,
    opening: &PayrollOpening,
    is_retry: bool,
) -> PayrollReview {
    let (&(payer, ref name), unix_ms, rows) = (key, header.unix_ms, ledger.payroll.get_rows());
    let work = Cell::from_mut(&mut reserved.scan_work);
    let add_work = |count: usize| work.update(|work| work + count as u64);
    let (mut opened, mut revision) = (Vec::new(), rows.get_revision(payer));
    let mut current = ledger.payroll.get_record(key).cloned();
    for update in &header.account_updates {
        match update {
            AccountUpdate::PayrollBatch(key, update) if key.0 == payer => match &**update {
                BatchUpdate::Open(opening) => {
                    add_work(key.1.len() + opening.normalized_name.len());
                    opened.push_mut(BatchRecord::new(&key.1, unix_ms)).open(opening, unix_ms);
                    if key.1 == *name {
                        let create_record = || BatchRecord::new(name, unix_ms);
                        current.get_or_insert_with(create_record).open(opening, unix_ms);
                    }
                }
                BatchUpdate::Complete { digest } if key.1 == *name => {
                    current.iter_mut().for_each(|record| record.complete(*digest));
                }
                BatchUpdate::AcceptRows { .. } => revision += 1,
                _ => {}
            },
            _ => {}
        }
    }
    let own_opened = opened.iter().filter(|record| record.batch.name == *name);
    let own_records = Vec::from_iter(ledger.payroll.get_record(key).into_iter().chain(own_opened));
    let get_records =
        || ledger.payroll.get_records(payer, "").chain(&opened).inspect(|_| add_work(1));

    let cutoff_unix_ms = get_cutoffs(ledger, header).rows_unix_ms;

    // What was accepted when the batch was opened does not stop it from being resumed.
    let checks_name =
        !opening.allows_similar_name && own_records.is_empty() && opening.paid.count == 0;
    let has_rows = rows.has_file(key, opening.content.digest);
    // An earlier file without rows may have expired before another one made the batch recent.
    let is_resumed = own_records.iter().any(|record| {
        record.has_recent_content(opening, cutoff_unix_ms)
            && (record.batch.content == opening.content || has_rows)
    });
    let needs_comparison =
        !opening.allows_same_content && opening.has_pending_rows && (is_retry || !is_resumed);
    let is_identical = |other: &&BatchRecord| {
        let lacks_rows = |&digest| {
            add_work(other.batch.name.len());
            other.batch.name != *name && !rows.has_file(&(payer, other.batch.name.clone()), digest)
        };
        other.is_recent(cutoff_unix_ms) && other.find_same_payments(opening).any(lacks_rows)
    };
    let find_similar = || {
        let own_name = BatchName { name, normalized_name: &opening.normalized_name };
        let fingerprint = NameFingerprint::new(own_name);
        let candidates = get_records().filter(|it| it.name_fingerprint.may_be_similar(fingerprint));
        let (_, similar) = candidates.enumerate().find(|&(index, other)| {
            add_work(name.len() + other.get_name().normalized_name.len());
            index == COMPARED_NAMES_MAX || own_name.is_similar(other.get_name())
        })?;
        Some(similar)
    };
    let similar = checks_name.then(find_similar).flatten();
    let replaced = current.filter(|record| record.batch.content != opening.content);
    let identical = needs_comparison.then(|| get_records().find(is_identical)).flatten();
    PayrollReview {
        similar_batch: similar.map(|record| record.batch.clone()),
        identical_batch: identical.map(|record| record.batch.clone()),
        needs_comparison,
        revision,
        has_rows,
        replaced_version: replaced.map(|record| record.get_version()),
    }
}
