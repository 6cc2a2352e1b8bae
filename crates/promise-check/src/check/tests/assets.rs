use EventKind::{Credit, Debit};
use Rejection::{AssetMismatch, LimitExceeded};

use super::*;

/// Of asset 1, on shard 0.
const PAYER: AccountId = (1 << 52) + (1 << 44);
const PAYEE: AccountId = PAYER + 2;

const FUNDING: Transfer = build_transfer(20, compute_issuer(1), PAYER, 100);
const WITHIN_LIMIT: Transfer = build_transfer(21, PAYER, PAYEE, 30);
const PAST_LIMIT: Transfer = build_transfer(22, PAYER, PAYEE, 21);
const MIXED: Transfer = build_transfer(23, PAYER, ALICE, 1);

fn build_asset_record() -> Record {
    let log = vec![
        build_event(Debit, FUNDING, None),
        build_event(Credit, FUNDING, None),
        build_event(Debit, WITHIN_LIMIT, None),
        build_event(Credit, WITHIN_LIMIT, None),
        build_rejection(PAST_LIMIT, LimitExceeded),
        build_rejection(MIXED, AssetMismatch),
    ];
    let credited = Outcome::Credited(build_acceptance(0, None, false));
    let calls = [
        Call::SetLimit { account: PAYER, period: LimitPeriod::Month, amount: 50 },
        build_send(FUNDING, credited),
        build_send(WITHIN_LIMIT, credited),
        build_send(PAST_LIMIT, Outcome::Rejected { reason: LimitExceeded }),
        build_send(MIXED, Outcome::Rejected { reason: AssetMismatch }),
        Call::ReadFinalAssetAudit { asset: 1, audit: build_audit(100, 0, 0) },
    ];
    let mut record = build_funded_record([log, Vec::new()], calls);
    record.accounts.extend([PAYER, PAYEE]);
    record
}

fn set_limit(record: &mut Record, limit: Amount) {
    for operation in &mut record.operations {
        if let Call::SetLimit { amount, .. } = &mut operation.call {
            *amount = limit;
        }
    }
}

#[test]
fn detects_a_payment_past_a_limit_and_a_rejection_within_it() {
    assert_violation_in(build_asset_record(), Promise::Limits, "0 of 29", |r| set_limit(r, 29));
    assert_violation_in(build_asset_record(), Promise::Limits, "30 of 51", |r| set_limit(r, 51));
}

#[test]
fn a_limit_resets_only_with_its_period() {
    const DAY_MS: UnixMs = 24 * 3600 * 1000;
    let delay_rejection = |record: &mut Record, day_count| {
        record.events[0][6..].iter_mut().for_each(|event| event.unix_ms = day_count * DAY_MS);
    };
    let mut record = build_asset_record();
    delay_rejection(&mut record, 30);
    assert_violation_in(record.clone(), Promise::Limits, "0 of 50", |r| delay_rejection(r, 31));
    assert_violation_in(record, Promise::Limits, "0 of 50", |record| {
        record.operations[1].call =
            Call::SetLimit { account: PAYER, period: LimitPeriod::Day, amount: 50 };
    });
}

#[test]
fn only_a_requested_seizure_passes_a_limit_and_a_freeze() {
    let seized = build_transfer(24, PAYER, PAYEE, 60);
    let mut record = build_asset_record();
    record.events[0].push(build_event(EventKind::Frozen, seized, None));
    let build_half = |kind| Event { is_seizure: true, ..build_event(kind, seized, None) };
    record.events[0].extend([Debit, Credit].map(build_half));
    let payment =
        Payment { is_seizure: true, ..payments::build_payment(24, PAYER, &[(PAYEE, 60)]) };
    append_call(
        &mut record,
        Call::SendPayment { payment: payment.into(), outcome: Outcome::Unknown },
    );
    for (promise, evidence) in [
        (Promise::Limits, "30 of 50"),
        (Promise::Api, "a frozen account paid"),
        (Promise::References, "not the details sent"),
    ] {
        assert_violation_in(record.clone(), promise, evidence, |r| {
            r.events[0][9].is_seizure = false
        });
    }
}

#[test]
fn detects_money_that_changes_its_asset() {
    for evidence in ["two assets", "balances 99"] {
        assert_violation_in(build_asset_record(), Promise::Assets, evidence, |r| {
            r.events[0].extend([Debit, Credit].map(|kind| build_event(kind, MIXED, None)))
        });
    }
}
