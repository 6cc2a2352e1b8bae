//! The records of a split: one per leg, all under the split's id and in one entry.

use bursa_protocol::*;

use crate::builder::{
    Attempt, EntryBuilder, Funds, PrefetchedId, PrefetchedIds, Savepoint, TransferContext,
};
use crate::injected_bugs::{InjectedBug, is_injected};

/// A leg that has no record yet.
#[derive(Clone, Copy, Debug)]
pub struct UnpaidLeg {
    pub transfer: Transfer,
    pub destination: ShardId,
    details: Details,
    /// Set by admission, for a cross-shard leg.
    pub fee: Amount,
    pub sequence: u64,
}

/// What the records of a split's id say of it.
pub enum SplitState {
    Answered,
    /// A recovery has restored only these legs, so the resend pays the others.
    Incomplete {
        paid_legs: Vec<DetailedRecord>,
    },
    /// No leg is paid with these fields.
    Unmatched,
}

/// Like [`EntryBuilder::deduplicate_waiting`]. Each split brings the legs that were paid when it
/// arrived, since the id index may not reach back to them.
pub fn deduplicate_splits<'a>(
    builder: &mut EntryBuilder<'a>,
    splits: &[(Attempt, &[DetailedRecord])],
    decide: impl FnMut(&mut EntryBuilder<'a>, usize, &TransferContext),
) {
    let first_event =
        builder.requests.get_first_event(splits.iter().map(|(attempt, _)| attempt.slot));
    let found = splits.iter().enumerate().flat_map(|(index, (_, paid_legs))| {
        paid_legs.iter().map(move |&leg| (index, PrefetchedId::Settled(leg)))
    });
    let prefetched = PrefetchedIds { first_event, found: found.collect() };
    let transfers = Vec::from_iter(splits.iter().map(|(attempt, _)| attempt.transfer));
    builder.deduplicate(&transfers, &prefetched, |index| splits[index].0.slot, decide);
}

pub fn get_unpaid_legs(builder: &EntryBuilder, context: &TransferContext) -> Vec<UnpaidLeg> {
    let TransferContext { attempt, details, .. } = *context;
    let details = *details.expect("a split has details");
    let legs = (0..).zip(builder.requests.get_legs(attempt.slot));
    legs.filter(|&(index, _)| {
        !context.get_paid_legs().iter().any(|paid| get_leg_index(paid) == Some(index))
    })
    .map(|(index, &Leg { to, amount })| UnpaidLeg {
        transfer: Transfer { to, amount, ..attempt.transfer },
        destination: builder.get_shard(to),
        details: Details { leg: details.leg.map(|leg| LegPosition { index, ..leg }), ..details },
        fee: 0,
        sequence: 0,
    })
    .collect()
}

/// Posts the valid `legs` without fees, and returns what the payer has left after all of them. If
/// any fails, returns the reason with the highest precedence.
pub fn post_legs<'a, 'b>(
    builder: &'a mut EntryBuilder<'b>,
    context: &TransferContext,
    mut legs: &[UnpaidLeg],
) -> Result<(Savepoint<'a, 'b>, Funds), RejectReason> {
    if let Some((last, first_legs @ [_, ..])) = legs.split_last()
        && last.destination == builder.ledger.shard
        && is_injected(InjectedBug::PartialSplit)
    {
        legs = first_legs;
    }
    let mut savepoint = builder.create_savepoint();
    let results = legs.iter().map(|leg| {
        savepoint.post_payment(Attempt { transfer: leg.transfer, ..context.attempt }, &leg.details)
    });
    let result = results.min_by_key(|result| match result {
        Err(reason) => (None, Some(*reason)),
        Ok(funds) => (Some(funds.remaining_balance), None),
    });
    let funds = result.expect("a leg is unpaid")?;
    Ok((savepoint, funds))
}

/// Keeps the `legs` of [`post_legs`], with the fees and sequences that admission has given them.
pub fn commit_legs(mut savepoint: Savepoint, legs: &[UnpaidLeg], shard: ShardId) {
    for (index, leg) in legs.iter().enumerate().filter(|(_, leg)| leg.destination != shard) {
        savepoint.set_receipt(index, leg.sequence, leg.fee);
    }
    savepoint.commit();
}

/// Answers a split whose remaining `legs` are committed.
pub fn report_paid_split(
    builder: &mut EntryBuilder,
    context: &TransferContext,
    legs: &[UnpaidLeg],
) {
    let create_record = |&UnpaidLeg { transfer, destination, details, fee, sequence }| {
        let is_local = destination == builder.ledger.shard;
        let kind = if is_local { RecordKind::Local } else { RecordKind::Debit };
        let Transfer { id, from, to, amount, .. } = transfer;
        DetailedRecord { record: Record { kind, id, from, to, amount, fee, sequence }, details }
    };
    let records = context.get_paid_legs().iter().copied().chain(legs.iter().map(create_record));
    let records = Vec::from_iter(records);
    report_split(builder, &context.attempt, &records, false);
}

/// Answers a split whose legs are all among `found`.
pub fn match_split(
    builder: &mut EntryBuilder,
    attempt: &Attempt,
    found: &[PrefetchedId],
) -> SplitState {
    let details = builder.requests.get_details(attempt.slot).expect("a split has details");
    let (mut paid, mut has_other_payment, mut is_unreadable) = (Vec::new(), false, false);
    for found in found {
        let PrefetchedId::Settled(settled @ DetailedRecord { record, .. }) = found else {
            is_unreadable = true;
            continue;
        };
        let is_leg = get_leg_index(settled).map(usize::from).is_some_and(|index| {
            details.legs.get(index) == Some(&Leg { to: record.to, amount: record.amount })
                && settled.details == details.get_record_details(index)
        });
        if !is_leg {
            has_other_payment |= !record.is_rejection();
        } else if !paid.iter().any(|other| get_leg_index(other) == get_leg_index(settled)) {
            paid.push(*settled);
        }
    }
    if paid.len() == details.legs.len() {
        report_split(builder, attempt, &paid, true);
        SplitState::Answered
    } else if paid.is_empty() || has_other_payment {
        SplitState::Unmatched
    } else if is_unreadable || !builder.ledger.has_recovered() {
        builder.report_unknown(attempt);
        SplitState::Answered
    } else {
        SplitState::Incomplete { paid_legs: paid }
    }
}

fn report_split(
    builder: &mut EntryBuilder,
    attempt: &Attempt,
    legs: &[DetailedRecord],
    replayed: bool,
) {
    let is_uncredited = |record: &&Record| {
        matches!(builder.ledger.get_result(record, false), TransferResult::Saved { .. })
    };
    let uncredited = legs.iter().map(|leg| &leg.record).filter(is_uncredited);
    let receipts = Vec::from_iter(uncredited.map(|it| (builder.get_shard(it.to), it.sequence)));
    let result = builder.ledger.get_combined_result(legs, replayed);
    builder.requests.report_split_result(attempt.slot, result, &receipts);
}

/// Returns the position of a paid leg.
fn get_leg_index(settled: &DetailedRecord) -> Option<u8> {
    settled.details.leg.filter(|_| !settled.record.is_rejection()).map(|leg| leg.index)
}
