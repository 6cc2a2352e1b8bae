use EventKind::{Credit, Debit};

use super::*;

pub(super) fn build_payment(id: u128, from: AccountId, legs: &[(AccountId, Amount)]) -> Payment {
    let key = TransferKey { account: from, id: Uuid::from_u128(id) };
    let legs = legs.iter().map(|&(to, amount)| Leg { to, amount }).collect();
    Payment {
        key,
        legs,
        max_fee: 3,
        reference: None,
        refund_of: None,
        code: None,
        sources: Vec::new(),
        is_seizure: false,
    }
}

fn build_split() -> Payment {
    Payment { reference: Some("=1".into()), ..build_payment(10, ALICE, &[(CAROL, 20), (BOB, 30)]) }
}

/// Of the split's leg to CAROL.
fn build_refund(id: u128, amount: Amount) -> Payment {
    Payment {
        refund_of: Some(build_split().key.id),
        ..build_payment(id, CAROL, &[(ALICE, amount)])
    }
}

fn build_leg(kind: EventKind, payment: &Payment, leg_index: u8) -> Event {
    let Payment { key, reference, refund_of, .. } = payment.clone();
    let Leg { to, amount } = payment.legs[usize::from(leg_index)];
    let transfer = build_transfer(key.id.as_u128(), key.account, to, amount);
    let event = build_event(kind, transfer, (to == BOB).then_some(0));
    Event { reference, refund_of, leg_index, ..event }
}

fn build_call(payment: Payment, outcome: Outcome) -> Call {
    Call::SendPayment { payment: payment.into(), outcome }
}

/// A split, a refund of 15 of its 20 to CAROL, and the rejection of a refund of 6 more.
fn build_payment_record() -> Record {
    let (split, refund, excess) = (build_split(), build_refund(11, 15), build_refund(12, 6));
    let reason = Rejection::RefundExceedsOriginal;
    let source_log = vec![
        build_leg(Debit, &split, 0),
        build_leg(Credit, &split, 0),
        build_leg(Debit, &split, 1),
        build_leg(Debit, &refund, 0),
        build_leg(Credit, &refund, 0),
        Event { reason: Some(reason), ..build_leg(EventKind::Rejected, &excess, 0) },
    ];
    let logs = [source_log, vec![build_leg(Credit, &split, 1)]];
    let calls = [
        build_call(split, Outcome::Credited(build_acceptance(0, Some(0), false))),
        build_call(refund, Outcome::Credited(build_acceptance(0, None, false))),
        build_call(excess, Outcome::Rejected { reason }),
    ];
    build_funded_record(logs, calls)
}

#[track_caller]
fn assert_payment_violation(promise: Promise, evidence: &str, falsify: impl FnOnce(&mut Record)) {
    assert_violation_in(build_payment_record(), promise, evidence, falsify);
}

#[test]
fn detects_a_split_that_is_saved_in_part() {
    assert_payment_violation(Promise::Splits, "not all legs", |r| _ = r.events[0].remove(4));
    assert_payment_violation(Promise::Splits, "not saved at once", |r| r.events[0].swap(4, 5));
    assert_payment_violation(Promise::P1, "never credited", |r| r.events[1].clear());
    assert_payment_violation(Promise::P5, "fee above max_fee", |record| {
        (record.events[0][2].fee, record.events[0][4].fee) = (2, 2);
    });
}

#[test]
fn detects_a_split_that_is_reported_credited_before_its_last_leg() {
    assert_payment_violation(Promise::Reads, "held at no time", |record| {
        append_call(record, build_balance_read(BOB, 0, 1));
    });
}

/// ALICE pays CAROL 20. BOB then gets 30: those 20 from CAROL, and the rest from ALICE.
fn build_transaction_record() -> Record {
    let sources = [&[ALICE][..], &[CAROL, ALICE]]
        .map(|payers| Vec::from_iter(payers.iter().map(|&account| Source { account, max: None })));
    let transaction = Payment { sources: sources.into(), ..build_split() };
    let build_part = |kind, from, amount, sequence| Event {
        from,
        amount,
        sequence: Some(sequence),
        first_payer: (from != ALICE).then_some(ALICE),
        is_partial: from != ALICE,
        ..build_leg(kind, &transaction, 1)
    };
    let build_parts = |kind| vec![build_part(kind, CAROL, 20, 0), build_part(kind, ALICE, 10, 1)];
    let local_leg = [Debit, Credit].map(|kind| build_leg(kind, &transaction, 0));
    let logs = [[local_leg.into(), build_parts(Debit)].concat(), build_parts(Credit)];
    let outcome = Outcome::Credited(build_acceptance(0, Some(0), false));
    build_funded_record(logs, [build_call(transaction.clone(), outcome)])
}

#[test]
fn detects_a_half_applied_transaction() {
    let assert_detected = |evidence, falsify: fn(&mut Record)| {
        assert_violation_in(build_transaction_record(), Promise::Transactions, evidence, falsify);
    };
    // It lacks its first posting, its second one, or the second source of that.
    assert_detected("not all legs", |r| _ = r.events[0].drain(2..4));
    assert_detected("not all legs", |r| {
        r.events[0].truncate(4);
        r.events[1].clear();
    });
    assert_detected("not all legs", |r| _ = (r.events[0].pop(), r.events[1].pop()));
}

#[test]
fn detects_a_source_that_is_passed_over() {
    assert_violation_in(
        build_transaction_record(),
        Promise::Transactions,
        "an earlier source",
        |record| {
            for (shard, index) in [(0, 4), (1, 0)] {
                (record.events[shard][index].amount, record.events[shard][index + 1].amount) =
                    (19, 11);
            }
        },
    );
}

#[test]
fn detects_lost_and_altered_references() {
    let promise = Promise::References;
    assert_payment_violation(promise, "not the details", |r| r.events[1][0].reference = None);
    assert_payment_violation(promise, "not the details", |r| r.events[0][6].refund_of = None);
    assert_violation(promise, "not the details", |r| r.events[1][0].reference = Some("a".into()));
    let entry = StatementEntry { id: build_split().key.id, reference: None, balance: 30 };
    assert_payment_violation(Promise::Reads, "for account 1", |record| {
        append_call(record, Call::ReadStatement { account: BOB, entries: vec![entry] });
    });
}

#[test]
fn detects_refunds_above_the_original() {
    assert_payment_violation(Promise::Refunds, "15 of 20 were refunded", |record| {
        record.events[0][7] = build_leg(Debit, &build_refund(12, 6), 0);
    });
    assert_payment_violation(Promise::Refunds, "0 of 0 were refunded", |record| {
        record.events[0][5].refund_of = Some(MINT.id);
    });
}

#[test]
fn detects_a_refund_that_is_rejected_without_cause() {
    assert_payment_violation(Promise::Refunds, "15 of 20", |r| r.events[0][7].amount = 5);
    assert_payment_violation(Promise::Refunds, "15 of 20", |record| {
        record.events[0][7].reason = Some(Rejection::UnknownOriginal);
    });
}

#[test]
fn detects_wrong_replies_to_a_resent_split() {
    let assert_reply_violates = |promise, evidence, payment, outcome| {
        assert_payment_violation(promise, evidence, |record| {
            append_call(record, build_call(payment, outcome));
        });
    };
    let build_outcome = |replayed| Outcome::Credited(build_acceptance(0, Some(0), replayed));
    let changed = Payment { reference: None, ..build_split() };
    assert_reply_violates(Promise::Idempotence, "not what was paid", changed, build_outcome(true));
    let promise = Promise::Idempotence;
    assert_reply_violates(promise, "not `replayed`", build_split(), build_outcome(false));
    let conflict = Outcome::Rejected { reason: Rejection::IdConflict };
    assert_reply_violates(Promise::Finality, "rejected, but paid", build_split(), conflict);
    assert_reply_violates(Promise::Api, "no first use", build_refund(12, 6), conflict);
}
