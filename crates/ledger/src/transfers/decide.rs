//! The path of every transfer with an unused id, from its checks to its record, and cancels.

use bursa_protocol::*;

use super::resend::decide_resend;
use crate::builder::{EntryBuilder, Funds, PrefetchedId, PrefetchedIds, Role, TransferContext};
use crate::holds::decide::{cancel_hold, deduplicate_holds, release_captured_hold, reserve_funds};
use crate::injected_bugs::{InjectedBug, is_injected};
use crate::leader::request_queue::TransferRequest;
use crate::leader::requests::Slot;
use crate::leader::sender::Sender;
use crate::refunds::decide::admit_refund;

/// The records that settle an id, the decisive one first, and whether they already existed.
pub type CancelResult = Result<(Vec<DetailedRecord>, bool), RequestError>;

/// Decides each transfer of the open request `serial`, or makes it wait.
pub fn decide_request(
    builder: &mut EntryBuilder,
    sender: &mut Sender,
    serial: u64,
    request @ TransferRequest { transfers, prefetched, hold_action, .. }: &TransferRequest,
) {
    let get_slot = |index| Slot::new(serial, index);
    if builder.requests.is_resend(get_slot(0)) {
        return decide_resend(builder, sender, serial, request);
    }
    if let Some(action) = *hold_action {
        let decide = &mut |builder: &mut EntryBuilder, _, context: &TransferContext| {
            decide_transfer(builder, sender, context)
        };
        return deduplicate_holds(builder, action, transfers, prefetched, &get_slot, decide);
    }
    builder.deduplicate(
        transfers,
        prefetched,
        get_slot,
        #[inline(always)]
        |builder, _, context| decide_transfer(builder, sender, context),
    );
}

#[inline(always)]
pub(super) fn decide_transfer(
    builder: &mut EntryBuilder,
    sender: &mut Sender,
    context: &TransferContext,
) {
    if builder.is_disk_full {
        builder.refuse(&context.attempt, RetryReason::DiskFull, 0);
    } else if matches!(context.role, Role::Transaction { .. }) {
        sender.offer_transaction(builder, context);
    } else if let Err(reason) = builder.rules.validate(&context.attempt.transfer) {
        builder.reject(context, reason);
    } else if context.details.is_none() || admit_refund(builder, context) {
        route_transfer(builder, sender, context, 0);
    }
}

/// Decides a valid transfer, or makes it wait for its destination.
#[inline(always)]
pub fn route_transfer(
    builder: &mut EntryBuilder,
    sender: &mut Sender,
    context: &TransferContext,
    refund_wait_blocks: u32,
) {
    match builder.get_shard(context.attempt.transfer.to) {
        destination if destination == builder.ledger.shard => decide_local(builder, context),
        destination => sender.offer_attempt(builder, destination, context, refund_wait_blocks),
    }
}

#[inline]
pub fn decide_local(builder: &mut EntryBuilder, context: &TransferContext) {
    let payee = builder.ledger.accounts.get_balance(context.attempt.transfer.to);
    match payee.ok_or(RejectReason::UnknownAccount).and_then(|_| builder.check_funds(context)) {
        Ok(funds) if matches!(context.role, Role::Reservation) => {
            reserve_funds(builder, context, funds)
        }
        Ok(funds) => {
            pay_transfer(builder, context, RecordKind::Local, 0, 0, funds);
            let result = TransferResult::Credited { fee: 0, sequence: None, replayed: false };
            builder.report_unsaved(&context.attempt, result);
        }
        Err(reason) => builder.reject(context, reason),
    }
}

/// Debits a cross-shard transfer.
#[inline(always)]
pub fn save_transfer(
    builder: &mut EntryBuilder,
    context: &TransferContext,
    destination: ShardId,
    sequence: u64,
    fee: Amount,
    funds: Funds,
) {
    let (transfer, remaining_balance) = (&context.attempt.transfer, funds.remaining_balance);
    assert!(fee <= transfer.max_fee.min(remaining_balance), "fee {fee} for {transfer:?}");
    let is_overcharged =
        is_injected(InjectedBug::FeeAboveMax) && transfer.max_fee < remaining_balance;
    let fee = if is_overcharged { transfer.max_fee + 1 } else { fee };
    pay_transfer(builder, context, RecordKind::Debit, fee, sequence, funds);
    let result = TransferResult::Saved { fee, sequence, replayed: false };
    builder.requests.report_result(context.attempt.slot, result, destination);
}

/// Posts the payment, and what its role adds to it.
#[inline(always)]
fn pay_transfer(
    builder: &mut EntryBuilder,
    context: &TransferContext,
    kind: RecordKind,
    fee: Amount,
    sequence: u64,
    funds: Funds,
) {
    let transfer = &context.attempt.transfer;
    match context.role {
        Role::Capture { .. } => release_captured_hold(builder, context, funds),
        Role::PayrollRow(claim) => builder.add_payroll_debit(claim, transfer),
        Role::Payment | Role::Transaction { .. } | Role::Reservation => {}
    }
    if let Some(original) = context.get_original() {
        builder.refunds.add_refund(&original, transfer.amount);
    }
    builder.post_payment(context, kind, fee, sequence, funds);
}

/// A rejection is final only because it is stored: a payer that does not exist may be created
/// later. So a cancel that may not store one fails.
pub fn cancel_transfer(
    builder: &mut EntryBuilder,
    from: AccountId,
    id: TransferId,
    prefetched: &PrefetchedIds,
) -> CancelResult {
    let transfer = Transfer { id, from, to: 0, amount: 0, max_fee: 0 };
    if let Some(result) = cancel_hold(builder, transfer, prefetched) {
        return result;
    }
    let key = builder.create_key(from, id);
    let applied = builder.find_applied(&[transfer], prefetched);
    let mut found = Vec::from_iter(builder.chain_decided(&key, &applied));
    found.sort_by_key(|found| found.get_rank(&transfer, &Details::NONE));
    let records = collect_records(id, found)?;
    if !records.is_empty() {
        Ok((records, true))
    } else if let Some(first_payer) = (builder.find_first_payer(&key, &applied))
        .or_else(|| builder.ledger.find_restored_first_payer(from, id))
    {
        let error = RequestError::NotFirstPayer { account: from, first_payer, id };
        // Nodes and clients of an earlier version cannot decode that variant.
        match builder.has_request_digests() {
            true => Err(error),
            false => Err(RequestError::Invalid(error.to_string())),
        }
    } else if builder.ledger.accounts.get_balance(from).is_none() {
        Err(RequestError::UnknownAccount(from))
    } else if builder.is_disk_full {
        Err(RequestError::DiskFull)
    } else {
        let record = create_cancel_record(from, id);
        builder.post_record(record, &key);
        Ok((vec![record.into()], false))
    }
}

/// Fails if a part of what was `found` for `id` is unreadable.
pub fn collect_records(
    id: TransferId,
    found: impl IntoIterator<Item = PrefetchedId>,
) -> Result<Vec<DetailedRecord>, RequestError> {
    let get_record = |found| match found {
        PrefetchedId::Settled(settled) => Ok(settled),
        PrefetchedId::Unreadable => Err(RequestError::Unavailable(format!(
            "the history that may hold transfer {id} is unreadable"
        ))),
    };
    found.into_iter().map(get_record).collect()
}

pub fn create_cancel_record(from: AccountId, id: TransferId) -> Record {
    Record { id, ..Record::new(RecordKind::Rejected(RejectReason::Cancelled), from, 0) }
}
