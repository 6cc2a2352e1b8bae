use super::*;

/// BOB is credited with 10 at time 10, and with 20 at time 20.
fn build_timed_record() -> Record {
    let mut record = build_record();
    record.operations.pop();
    (record.events[1][0].unix_ms, record.events[1][1].unix_ms) = (10, 20);
    record
}

#[track_caller]
fn assert_only_wrong_call_violates(promise: Promise, evidence: &str, right: Call, wrong: Call) {
    let mut record = build_timed_record();
    append_call(&mut record, right);
    assert_violation_in(record, promise, evidence, |record| append_call(record, wrong));
}

fn build_feed_page(offset: usize, log_indexes: &[usize], indexes: &[usize]) -> Call {
    let log = &build_record().events[0];
    let events = log_indexes.iter().map(|&index| log[index].clone()).collect();
    Call::ReadFeed { shard: 0, offset, events, indexes: indexes.into() }
}

#[test]
fn detects_a_feed_that_skips_repeats_or_ends_early() {
    let wrong_pages = [
        ("of shard 0", build_feed_page(3, &[4], &[3])),
        ("of shard 0", build_feed_page(3, &[2], &[1])),
        ("wrong `index`", build_feed_page(3, &[3], &[3])),
        ("held at no time", build_feed_page(3, &[], &[])),
        ("refused its cursor", Call::RefuseFeedCursor),
    ];
    for (evidence, wrong) in wrong_pages {
        let right = build_feed_page(0, &[0, 1, 2], &[0, 0, 1]);
        assert_only_wrong_call_violates(Promise::Feed, evidence, right, wrong);
    }
}

#[test]
fn detects_a_wrong_past_balance() {
    let build_read = |as_of, balance| Call::ReadPastBalance { account: BOB, as_of, balance };
    let promise = Promise::PastTimes;
    assert_only_wrong_call_violates(promise, "not 10", build_read(10, 10), build_read(10, 0));
    assert_only_wrong_call_violates(promise, "not 10", build_read(19, 10), build_read(19, 30));
    assert_violation(promise, "time went back", |record| record.events[0][3].unix_ms = 1);
}

#[test]
fn detects_a_period_with_other_lines_or_another_opening_balance() {
    let build_read = |from, to, opening_balance| {
        let entries = vec![StatementEntry { id: SECOND.id, reference: None, balance: 30 }];
        let period = Period { from, to };
        Call::ReadPeriod(PeriodStatement { account: BOB, period, opening_balance, entries })
    };
    for wrong in [build_read(11, 20, 10), build_read(10, 21, 0), build_read(20, 21, 0)] {
        let right = build_read(20, 21, 10);
        assert_only_wrong_call_violates(Promise::PastTimes, "not the lines", right, wrong);
    }
}

#[test]
fn detects_an_export_that_differs_from_the_ledger() {
    let build_export = |event_count, balance, in_flight| {
        let (period, balances) =
            (Period { from: 10, to: 20 }, vec![(Some(ALICE), 63), (Some(BOB), balance)]);
        Call::Export(Export { period, event_count, balances, in_flight, total: 93 })
    };
    let wrong_exports = [
        ("sum to 73", build_export(1, 10, 0)),
        ("has 1 events", build_export(2, 10, 20)),
        ("account 1 had 10", build_export(1, 30, 0)),
    ];
    for (evidence, wrong) in wrong_exports {
        assert_only_wrong_call_violates(Promise::Export, evidence, build_export(1, 10, 20), wrong);
    }
}
