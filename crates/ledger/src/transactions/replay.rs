//! Compares a resent transaction with the records of its id.
//!
//! A resend is the same transaction if its records are a way to pay it, and have its digest. Only
//! the first applies if the records or the resend have no digest.

use bursa_protocol::*;

use crate::builder::{Attempt, EntryBuilder, PrefetchedId};

/// What the records of a transaction's id say of it.
pub enum ResendState {
    Answered,
    /// A recovery has restored only these, so the resend pays the rest.
    Incomplete {
        paid_records: Vec<DetailedRecord>,
    },
    /// No leg is paid with these fields.
    Unmatched,
}

/// Answers a transaction whose legs are all paid among `found`. Only a capture has
/// `is_captured_with`, which tests the memo of a payment, and only its id may have a hold.
pub fn match_transaction(
    builder: &mut EntryBuilder,
    attempt: &Attempt,
    found: &[PrefetchedId],
    is_captured_with: Option<&dyn Fn(Memo) -> bool>,
) -> ResendState {
    let details = builder.requests.get_details(attempt.slot).expect("a transaction has details");
    if is_captured_with.is_none() && found.iter().any(PrefetchedId::is_hold) {
        return ResendState::Unmatched;
    }
    let digest = builder.compute_payment_digest(attempt.slot, details);
    let mut unpaid_amounts = Vec::from_iter(details.legs.iter().map(|leg| leg.amount));
    let mut sources = Vec::from_iter(details.list_sources(attempt.transfer.from));
    let (mut paid_records, mut has_other_payment, mut is_unreadable) = (Vec::new(), false, false);
    // The leg of the previous payment, if that is partial and is not of this transaction.
    let mut foreign_leg = None;
    for (position, candidate) in found.iter().enumerate() {
        let PrefetchedId::Settled(settled @ DetailedRecord { record, .. }) = candidate else {
            is_unreadable = true;
            continue;
        };
        if !record.kind.debits_payer() || found[..position].contains(candidate) {
            continue;
        }
        let partial_leg = settled.details.leg.filter(|_| settled.details.is_partial);
        // The rest of another transaction's leg can have the amount of this one's whole leg.
        let is_foreign = std::mem::replace(&mut foreign_leg, partial_leg)
            .is_some_and(|leg| settled.details.leg == Some(leg));
        let memo = settled.details.get_memo();
        let is_same = is_captured_with.map_or(memo == details.get_memo(), |is_same| is_same(memo))
            && settled.details.request_digest.zip(digest).is_none_or(|(left, right)| left == right);
        let leg = (settled.details.leg)
            .filter(|leg| is_same && !is_foreign && usize::from(leg.count) == details.legs.len());
        let source = sources.iter_mut().find(|(index, source)| {
            leg.is_some_and(|leg| leg.index == *index)
                && (source.account, details.legs[usize::from(*index)].to)
                    == (record.from, record.to)
        });
        let Some((index, PostingSource { max, .. })) = source else {
            has_other_payment = true;
            continue;
        };
        let (index, amount) = (usize::from(*index), record.amount);
        let is_part = max.is_none_or(|max| amount <= max)
            && match settled.details.is_partial {
                true => amount < unpaid_amounts[index],
                false => amount == unpaid_amounts[index],
            };
        if is_part {
            (unpaid_amounts[index], *max) =
                (unpaid_amounts[index] - amount, max.map(|it| it - amount));
            paid_records.push(*settled);
            foreign_leg = None;
        } else {
            // A shard that did not know of its rewind may have paid a whole leg a second time.
            let is_repeated = unpaid_amounts[index] == 0 && amount <= details.legs[index].amount;
            has_other_payment |= !is_repeated;
            foreign_leg = foreign_leg.filter(|_| !is_repeated);
        }
    }
    let has_invalid_leg = details.legs.iter().any(|leg| leg.amount == 0);
    if paid_records.is_empty() || has_invalid_leg {
        ResendState::Unmatched
    } else if unpaid_amounts.iter().all(|&amount| amount == 0) {
        paid_records.sort_by_key(|it| it.details.leg.map(|leg| leg.index));
        report_transaction(builder, attempt, paid_records.iter().map(|it| it.record), true);
        ResendState::Answered
    } else if has_other_payment {
        ResendState::Unmatched
    } else if is_unreadable || !builder.ledger.has_recovered() {
        builder.report_unknown(attempt);
        ResendState::Answered
    } else {
        ResendState::Incomplete { paid_records }
    }
}

/// Reports the current result of a transaction whose legs `records` pay, in their order.
pub(super) fn report_transaction(
    builder: &mut EntryBuilder,
    attempt: &Attempt,
    records: impl Iterator<Item = Record>,
    replayed: bool,
) {
    let mut receipts = Vec::new();
    let get_result = |record: Record| {
        let result = builder.ledger.get_result(&record, false);
        if matches!(result, TransferResult::Saved { .. }) {
            receipts.push((builder.get_shard(record.to), record.sequence));
        }
        result
    };
    let result = combine_results(records.map(get_result), replayed);
    builder.requests.report_transaction_result(attempt.slot, result, &receipts);
}
