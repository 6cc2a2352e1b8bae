use super::rewind::{assert_rewind_violation, build_rewind_record};
use super::*;

fn build_rewind_record_with(call: Call) -> Record {
    let mut record = build_rewind_record();
    append_call(&mut record, call);
    record
}

/// `correct` passes as the last call after a rewind, and `wrong` does not.
#[track_caller]
fn assert_wrong_call_violates(promise: Promise, evidence: &str, correct: Call, wrong: Call) {
    assert_violation_in(build_rewind_record_with(correct), promise, evidence, |record| {
        *record = build_rewind_record_with(wrong);
    });
}

#[test]
fn detects_a_shard_that_answers_before_the_operator_recovers_it() {
    assert_rewind_violation(Promise::Retention, "before the operator's command", |record| {
        record.rewind.as_mut().unwrap().commanded_at = Micros::MAX;
    });
}

#[test]
fn detects_the_recovery_of_an_intact_shard() {
    let [refused, accepted] =
        [1, 0].map(|code| Call::RecoverIntactShard { shard: 1, exit_code: Some(code) });
    assert_wrong_call_violates(Promise::Retention, "not refused", refused, accepted);
}

#[test]
fn detects_a_report_whose_cursor_follows_a_loss_or_contradicts_its_count() {
    let log = build_rewind_record().events.swap_remove(0);
    let build_read = |event_count, index: usize| Call::ReadIntactCursor {
        shard: 0,
        event_count,
        events: vec![log[index].clone()],
    };
    // The mint is one event of two lines. The debit after it was restored without its fee.
    let promise = Promise::Recovery;
    assert_wrong_call_violates(promise, "but lost", build_read(1, 2), build_read(2, 3));
    assert_wrong_call_violates(promise, "a cursor at", build_read(1, 2), build_read(1, 3));
}

#[test]
fn detects_retained_histories_that_omit_or_mislabel_a_transfer() {
    let build_listing = |paid: &[Transfer], missing: &[Transfer]| Call::ListRetained {
        paid: paid.iter().map(Transfer::key).collect(),
        missing: missing.iter().map(Transfer::key).collect(),
    };
    let wrong_listings = [
        ("not retained", build_listing(&[FIRST], &[])),
        ("listed as paid", build_listing(&[FIRST, LOCAL], &[])),
        ("listed as missing", build_listing(&[], &[FIRST, LOCAL])),
    ];
    for (evidence, wrong) in wrong_listings {
        let correct = build_listing(&[FIRST], &[LOCAL]);
        assert_wrong_call_violates(Promise::Retention, evidence, correct, wrong);
    }
}

#[test]
fn detects_a_resend_that_fails_or_leaves_a_transfer_unpaid() {
    let build_resend =
        |transfer, code| Call::Resend { transfers: vec![transfer], exit_code: Some(code) };
    let wrong_resends = [
        ("exit code Some(1)", build_resend(SECOND, 1)),
        ("is unpaid", build_resend(LOCAL, 0)),
        ("is unpaid", build_resend(Transfer { to: CAROL, ..SECOND }, 0)),
    ];
    for (evidence, wrong) in wrong_resends {
        assert_wrong_call_violates(Promise::Resend, evidence, build_resend(SECOND, 0), wrong);
    }
    let record = build_rewind_record_with(build_resend(SECOND, 0));
    assert_violation_in(record, Promise::Resend, "only after the command", |record| {
        append_call(
            record,
            build_send(SECOND, Outcome::Saved(build_acceptance(0, Some(1), false))),
        );
    });
}

#[test]
fn a_replay_counts_as_lost_only_if_it_precedes_the_new_acceptance() {
    let transfer = build_transfer(20, ALICE, CAROL, 1);
    let build_reply =
        |replayed| build_send(transfer, Outcome::Credited(build_acceptance(0, None, replayed)));
    let (paid, missing) = ([FIRST.key()].into(), [LOCAL.key()].into());
    let mut record = build_rewind_record_with(Call::ListRetained { paid, missing });
    let events = [EventKind::Debit, EventKind::Credit].map(|k| build_event(k, transfer, None));
    record.events[0].extend(events);
    append_call(&mut record, build_reply(false));
    let lost_at = record.rewind.as_ref().unwrap().lost_at;
    insert_call(&mut record, lost_at - 1, 1000, build_reply(true));
    assert_violation_in(record, Promise::Retention, "not retained", |record| {
        record.operations.last_mut().unwrap().end = lost_at;
    });
}
