//! Turns the legs of a transaction into payments, all under its id and in one entry.

use bursa_protocol::*;

use super::replay::report_transaction;
use crate::builder::{Attempt, EntryBuilder, Role, Savepoint, TransferContext};
use crate::injected_bugs::{InjectedBug, is_injected};

/// What one source pays of a leg.
#[derive(Clone, Copy, Debug)]
pub struct Payment {
    /// Until [`post_payments`], its amount is all that the leg lacks.
    pub transfer: Transfer,
    pub destination: ShardId,
    leg_index: u8,
    amount_max: Amount,
    /// The part that the payer is known to have paid in a lost history. It has passed the payer's
    /// spending limits there, so they count it again, but do not refuse it.
    confirmed_amount: Amount,
    is_partial: bool,
    /// The least that the payer has left after any of its payments, so a fee up to this leaves
    /// each of them funded.
    pub spare_balance: Amount,
    /// Set by admission, for a cross-shard payment.
    pub fee: Amount,
    pub sequence: u64,
}

impl Payment {
    fn get_details(&self, context: &TransferContext) -> Details {
        let (details, first_payer) =
            (*context.details.expect("a transaction has details"), context.attempt.transfer.from);
        Details {
            leg: details.leg.map(|leg| LegPosition { index: self.leg_index, ..leg }),
            first_payer: (self.transfer.from != first_payer).then_some(first_payer),
            is_partial: self.is_partial,
            // Restored payments have the digest of the original request.
            request_digest: (context.get_paid_records().first())
                .map_or(details.request_digest, |paid| paid.details.request_digest),
            ..details
        }
    }
}

/// Returns one element for each source of each leg that is not paid in full.
pub fn list_unpaid_sources(builder: &EntryBuilder, context: &TransferContext) -> Vec<Payment> {
    let Attempt { transfer, slot } = context.attempt;
    let details = builder.requests.get_details(slot).expect("a transaction has details");
    let mut payments = Vec::with_capacity(details.get_record_count());
    for (leg_index, PostingSource { account: from, max }) in details.list_sources(transfer.from) {
        let Leg { to, mut amount } = details.legs[usize::from(leg_index)];
        let mut amount_max = max.unwrap_or(Amount::MAX);
        let is_of_leg =
            |it: &&DetailedRecord| it.details.leg.is_some_and(|it| it.index == leg_index);
        let paid = context.get_paid_records().iter().filter(is_of_leg);
        for DetailedRecord { record, .. } in paid.clone() {
            amount -= record.amount;
            amount_max -= if record.from == from { record.amount } else { 0 };
        }
        if amount > 0 || paid.count() == 0 {
            payments.push(Payment {
                transfer: Transfer { from, to, amount, ..transfer },
                destination: builder.get_shard(to),
                leg_index,
                amount_max,
                confirmed_amount: 0,
                is_partial: false,
                spare_balance: 0,
                fee: 0,
                sequence: 0,
            });
        }
    }
    set_confirmed_amounts(builder, context, &mut payments);
    payments
}

/// Sets `confirmed_amount` in the unpaid `sources` of a transaction that a recovery has restored in part.
fn set_confirmed_amounts(
    builder: &EntryBuilder,
    context: &TransferContext,
    sources: &mut [Payment],
) {
    let Some(paid) = context.get_paid_records().first() else { return };
    if builder.requests.is_resend(context.attempt.slot) {
        // An admin lists the payments themselves.
        sources.iter_mut().for_each(|source| source.confirmed_amount = source.transfer.amount);
    } else if paid.details.request_digest.is_some()
        && paid.details.request_digest == context.details.and_then(|it| it.request_digest)
    {
        // The digest has the request, but not which source paid. A client could shift a leg to a
        // limited source by emptying another, so only what the others cannot have paid is confirmed.
        for leg_sources in sources.chunk_by_mut(|left, right| left.leg_index == right.leg_index) {
            for index in 0..leg_sources.len() {
                let others = leg_sources[..index].iter().chain(&leg_sources[index + 1..]);
                leg_sources[index].confirmed_amount = others
                    .map(|other| other.amount_max)
                    .fold(leg_sources[index].transfer.amount, Amount::saturating_sub);
            }
        }
    }
}

/// Makes the checks that precede the lookup of the payees, also of the sources that will pay
/// nothing. Returns the reason with the highest precedence.
pub fn validate_sources(
    builder: &EntryBuilder,
    context: &TransferContext,
    sources: &[Payment],
) -> Result<(), RejectReason> {
    let (ledger, summary) = (builder.ledger, &context.attempt.transfer);
    let payers = sources.iter().map(|source| source.transfer.from);
    let has_one_payer = payers.clone().all(|payer| payer == summary.from);
    if payers.clone().any(|payer| builder.get_shard(payer) != ledger.shard) {
        return Err(RejectReason::PayersNotColocated);
    }
    // An earlier cluster version may have accepted these payers.
    let was_confirmed =
        builder.requests.is_resend(context.attempt.slot) || !context.get_paid_records().is_empty();
    // The total of several payers may be in several assets, and so has no limit.
    let transfers = sources.iter().map(|it| &it.transfer).chain(has_one_payer.then_some(summary));
    match transfers.filter_map(|transfer| builder.rules.validate(transfer).err()).min() {
        Some(reason) => Err(reason),
        None if has_one_payer || was_confirmed || ledger.are_payers_colocated(payers) => Ok(()),
        None => Err(RejectReason::PayersNotColocated),
    }
}

/// Draws each leg from its valid sources in order, and posts the payments without fees. Leaves only
/// those in `payments`. If any fails, returns the reason with the highest precedence.
pub fn post_payments<'a, 'b>(
    builder: &'a mut EntryBuilder<'b>,
    context: &TransferContext,
    payments: &mut Vec<Payment>,
) -> Result<Savepoint<'a, 'b>, RejectReason> {
    inject_bugs(builder, context, payments);
    let Role::Transaction { paid_records, hold_ending } = context.role else {
        unreachable!("{:?} has legs", context.attempt)
    };
    let new_ending = hold_ending.filter(|_| paid_records.is_empty());
    let mut spare_balance_max = Amount::MAX;
    if let Some(ending) = new_ending {
        let role = Role::Capture { held_amount: ending.record.amount };
        spare_balance_max =
            builder.check_funds(&TransferContext { role, ..*context })?.remaining_balance;
    }
    let mut savepoint = builder.create_savepoint();
    new_ending.inspect(|ending| savepoint.post_hold_ending(ending, &context.key));
    let mut failure = None;
    let mut record_failure = |reason| failure = failure.into_iter().chain([reason]).min();
    for sources in payments.chunk_by_mut(|left, right| left.leg_index == right.leg_index) {
        let (mut unpaid_amount, last_position) = (sources[0].transfer.amount, sources.len() - 1);
        for (position, payment) in sources.iter_mut().enumerate() {
            let mut amount = unpaid_amount.min(payment.amount_max);
            // The last source is debited in any case, so that the rules name the reason.
            if position < last_position {
                amount = savepoint.get_funded_amount(payment.transfer.from, amount);
            }
            unpaid_amount -= amount;
            (payment.transfer.amount, payment.is_partial) = (amount, unpaid_amount > 0);
            if amount == 0 {
                continue;
            }
            // A hold that has just ended covers its legs, whatever the payer's debt is.
            let role = hold_ending.map_or(Role::Payment, |_| Role::Capture {
                held_amount: new_ending.map_or(0, |_| amount),
            });
            let attempt = Attempt { transfer: payment.transfer, ..context.attempt };
            let details = Some(&payment.get_details(context));
            let context = TransferContext { attempt, key: context.key, details, role };
            let mut result = savepoint.post_payment(&context);
            if let Err(reason @ RejectReason::LimitExceeded) = result {
                let unconfirmed_amount = amount.saturating_sub(payment.confirmed_amount);
                if unconfirmed_amount > savepoint.get_remaining_limit(payment.transfer.from) {
                    record_failure(reason);
                }
                // Posts it in a role without limits, since they are checked last. A failure rolls it
                // back, but whether the later legs are funded depends on this one.
                let role = Role::Capture { held_amount: 0 };
                result = savepoint.post_payment(&TransferContext { role, ..context });
            }
            match result {
                Ok(funds) => payment.spare_balance = funds.remaining_balance.min(spare_balance_max),
                Err(reason) => record_failure(reason),
            }
        }
        if unpaid_amount > 0 {
            record_failure(RejectReason::InsufficientFunds);
        }
    }
    failure.map_or(Ok(()), Err)?;
    payments.retain(|payment| payment.transfer.amount > 0);
    for index in 0..payments.len() {
        let own = payments.iter().filter(|it| it.transfer.from == payments[index].transfer.from);
        payments[index].spare_balance =
            own.map(|it| it.spare_balance).fold(Amount::MAX, Amount::min);
    }
    Ok(savepoint)
}

fn inject_bugs(builder: &EntryBuilder, context: &TransferContext, payments: &mut Vec<Payment>) {
    let Some(&last @ Payment { leg_index: 1.., .. }) = payments.last() else { return };
    let bug = match last.transfer.from == context.attempt.transfer.from {
        true => InjectedBug::PartialSplit,
        false => InjectedBug::HalfAppliedTransaction,
    };
    if is_injected(bug)
        && last.destination == builder.ledger.shard
        && payments[0].leg_index < last.leg_index
    {
        payments.retain(|payment| payment.leg_index < last.leg_index);
    }
}

/// Keeps the `payments` of [`post_payments`], with the fees and sequences that admission has given them.
pub fn commit_payments(mut savepoint: Savepoint, payments: &[Payment], shard: ShardId) {
    for (index, payment) in payments.iter().enumerate().filter(|(_, it)| it.destination != shard) {
        savepoint.set_receipt(index, payment.sequence, payment.fee);
    }
    savepoint.commit();
}

/// Answers a transaction whose remaining `payments` are committed.
pub fn report_paid_transaction(
    builder: &mut EntryBuilder,
    context: &TransferContext,
    payments: &[Payment],
) {
    if let Role::Transaction { paid_records: [], hold_ending: Some(_) } = context.role {
        builder.holds.count_capture();
    }
    let shard = builder.ledger.shard;
    let create_record = |&Payment { transfer, destination, fee, sequence, .. }| {
        let kind = if destination == shard { RecordKind::Local } else { RecordKind::Debit };
        let Transfer { id, from, to, amount, .. } = transfer;
        Record { kind, id, from, to, amount, fee, sequence }
    };
    builder.reserve_unused_ids(context);
    match context.get_paid_records() {
        [] => {
            report_transaction(builder, &context.attempt, payments.iter().map(create_record), false)
        }
        paid_records => {
            let added = payments.iter().map(|it| DetailedRecord {
                record: create_record(it),
                details: it.get_details(context),
            });
            let mut records = Vec::from_iter(paid_records.iter().copied().chain(added));
            records.sort_by_key(|it| it.details.leg.map(|leg| leg.index));
            report_transaction(builder, &context.attempt, records.iter().map(|it| it.record), false)
        }
    }
}
