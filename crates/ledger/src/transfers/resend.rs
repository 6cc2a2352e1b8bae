//! The rows of `Resend`, which keep the order of their list although they are decided in parallel.
//!
//! A credit that comes early harms no row. So a list that was paid once in its order is paid again
//! if no row spends what an earlier row of the same payer needs. See journal/resend-order.md.

use bursa_protocol::*;
use hashbrown::HashMap;

use super::decide::decide_transfer;
use crate::builder::{EntryBuilder, Role, TransferContext};
use crate::holds::decide::deduplicate_holds;
use crate::leader::operations::check_range;
use crate::leader::request_queue::TransferRequest;
use crate::leader::requests::Slot;
use crate::leader::sender::Sender;

/// Checks what `Resend` adds to `Movements`.
pub fn validate_resend(
    kind: &ResendKind,
    transfers: &[Transfer],
    details: &[TransferDetails],
    bounds: &[RowBounds],
) -> Result<(), String> {
    check_range("the length of bounds", bounds.len(), transfers.len()..=transfers.len())?;
    if !bounds.iter().all(|RowBounds(bounds)| bounds.is_sorted_by(|left, right| left.0 < right.0)) {
        return Err("the payers in the bounds of a row must ascend".into());
    }
    let ResendKind::PayrollRows { payer, batch_name, .. } = kind else { return Ok(()) };
    check_range("the byte length of batch_name", batch_name.len(), 1..=PAYROLL_NAME_BYTES_MAX)?;
    let has_only_rows = transfers.iter().all(|row| row.from == *payer)
        && details.iter().all(|details| *details == TransferDetails::default());
    match has_only_rows {
        true => Ok(()),
        false => Err(format!("every payroll row must be from payer {payer}, and have no details")),
    }
}

/// Like [`super::decide::decide_request`], for a resend.
#[inline(never)]
pub fn decide_resend(
    builder: &mut EntryBuilder,
    sender: &mut Sender,
    serial: u64,
    request @ TransferRequest { transfers, prefetched, hold_action, .. }: &TransferRequest,
) {
    let mut order =
        RowOrder { request, serial, paid_totals: HashMap::new(), counted_result_count: 0 };
    let get_slot = |index| Slot::new(serial, index);
    let mut decide = |builder: &mut EntryBuilder, _, context: &TransferContext| match order
        .is_admitted(builder, context)
    {
        true => decide_with_loans(builder, context, |it| decide_transfer(it, sender, context)),
        false => builder.reject(context, RejectReason::InsufficientFunds),
    };
    match *hold_action {
        Some(action) => {
            deduplicate_holds(builder, action, transfers, prefetched, &get_slot, &mut decide)
        }
        None => builder.deduplicate(transfers, prefetched, get_slot, decide),
    }
}

/// The order within one request, while its rows are decided for the first time.
struct RowOrder<'a> {
    request: &'a TransferRequest,
    serial: u64,
    /// By payer, the total of the rows that are paid, among the first `counted_result_count` results.
    paid_totals: HashMap<AccountId, Amount>,
    counted_result_count: usize,
}

impl RowOrder<'_> {
    /// Whether the row's payers can fund it besides their earlier rows. A row that then has to wait
    /// needs no second check, because the later ones leave it its funds.
    fn is_admitted(&mut self, builder: &mut EntryBuilder, context: &TransferContext) -> bool {
        self.count_results(builder);
        let reserves = builder.requests.get_bounds(context.attempt.slot).iter();
        let reserves = reserves.filter_map(|&(payer, bound)| {
            let FundsBound::Reserve(amount) = bound else { return None };
            let reserve = amount.saturating_sub(*self.paid_totals.get(&payer).unwrap_or(&0));
            let required = get_required_amount(builder, context, payer);
            (reserve > 0 && required > 0).then(|| (payer, reserve.saturating_add(required)))
        });
        Vec::from_iter(reserves).into_iter().all(|(payer, total)| {
            builder.create_savepoint().get_funded_amount(payer, total) == total
        })
    }

    fn count_results(&mut self, builder: &EntryBuilder) {
        let results = builder.requests.get_results(self.serial);
        for &(index, result) in &results[self.counted_result_count..] {
            if matches!(result, TransferResult::Saved { .. } | TransferResult::Credited { .. }) {
                let details = get_row_details(builder, Slot::new(self.serial, index as usize));
                for payment in list_payments(&self.request.transfers[index as usize], details) {
                    let total = self.paid_totals.entry(payment.from).or_default();
                    *total = total.saturating_add(payment.amount);
                }
            }
        }
        self.counted_result_count = results.len();
    }
}

/// Calls `decide` with the loans that the row of `context` may have.
#[inline(never)]
pub fn decide_with_loans<'a>(
    builder: &mut EntryBuilder<'a>,
    context: &TransferContext,
    decide: impl FnOnce(&mut EntryBuilder<'a>),
) {
    let mut loans = Vec::new();
    for index in 0..builder.requests.get_bounds(context.attempt.slot).len() {
        if let (payer, FundsBound::Borrow(amount_max)) =
            builder.requests.get_bounds(context.attempt.slot)[index]
            && builder.ledger.has_recovered()
            && !is_system_account(payer)
            && let required @ 1.. = get_required_amount(builder, context, payer)
            && let amount @ 1.. = builder.get_missing_amount(payer, required).min(amount_max)
        {
            loans.push((payer, amount));
        }
    }
    builder.lend_during(context.attempt.transfer.id, &loans, decide);
}

/// Returns the most that the row takes from the available balance of `payer`.
fn get_required_amount(
    builder: &EntryBuilder,
    context: &TransferContext,
    payer: AccountId,
) -> Amount {
    let is_held = matches!(
        context.role,
        Role::Capture { .. } | Role::Transaction { paid_records: [], hold_ending: Some(_) }
    );
    let is_known = builder.get_shard(payer) == builder.ledger.shard
        && builder.ledger.accounts.get_balance(payer).is_some();
    if is_held || !is_known {
        return 0;
    }
    let details = get_row_details(builder, context.attempt.slot);
    let payments = list_payments(&context.attempt.transfer, details).filter(|it| it.from == payer);
    let paid = context.get_paid_records().iter().filter(|it| it.record.from == payer);
    let total = payments.map(|it| it.amount).fold(0, Amount::saturating_add);
    paid.map(|it| it.record.amount).fold(total, Amount::saturating_sub)
}

fn get_row_details<'a>(builder: &'a EntryBuilder, slot: Slot) -> &'a TransferDetails {
    builder.requests.get_details(slot).expect("each row of a resend has details")
}
