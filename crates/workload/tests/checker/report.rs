//! The figures of the report, and the merging of tallies.

use std::ops::Range;
use std::time::Duration;

use bursa_protocol::{BlockSummary, RecordKind, TransferResult, UnknownReason};
use bursa_workload::{Fault, FaultAction, FaultTarget, FaultWindow, Promise, Report, Tally};

use crate::model::{Model, SHARD_COUNT};
use crate::{REFUSED, assert_violation, get_record, run_model};

const SHED: TransferResult = TransferResult::Unknown { reason: UnknownReason::Overloaded };

/// Shard 1 answers nothing, as a source or a destination, during `outage_ms`.
fn run_with_outage(outage_ms: Range<u128>) -> Model {
    let mut model = Model::new();
    model.run_load(|model, transfer| {
        let is_affected = [transfer.from, transfer.to].iter().any(|account| account % 3 == 1);
        let is_down = is_affected && outage_ms.contains(&model.now.as_millis());
        (!is_down).then(|| model.execute(transfer))
    });
    // The backlog of the outage is credited at once.
    let config = bursa_protocol::LedgerConfig { receipt_quota: 1000, ..model.config };
    model.operations = bursa_workload::OperationLog::new(config);
    model
}

fn add_fault_window(model: &mut Model) {
    let target = FaultTarget::LeaderOfShard(1);
    let fault = Fault {
        at_block: 10,
        action: FaultAction::Kill,
        target,
        duration_blocks: 1,
        slowdown: Default::default(),
    };
    let start = Duration::from_secs(1);
    model.windows.push(FaultWindow { fault, node: 2, start, shards: [1].into() });
}

fn merge_shards(model: &Model, prepare: impl Fn(usize, &mut Tally)) -> Report {
    let mut total = model.create_tally([]);
    for shard in 0..SHARD_COUNT as usize {
        let mut tally = model.create_tally([shard]);
        prepare(shard, &mut tally);
        total.merge(&tally).unwrap();
    }
    total.into_report()
}

#[test]
fn report_counts_unique_transfers_and_refusals_are_misses() {
    let mut model = Model::new();
    model.run_load(|model, it| Some(if it.max_fee == 0 { REFUSED } else { model.execute(it) }));
    let report = model.create_report();
    let stream = &report.streams["retail"];
    assert_eq!((stream.offered, stream.credited + stream.refused), (2400, 2400));
    assert!((400..560).contains(&stream.refused));
    assert_eq!(stream.on_time_fraction, stream.credited as f64 / 2400.0);
    assert_eq!(stream.fees, model.states.iter().map(|it| it.summary.fee_balance).sum::<u64>());
    assert!((4.0..6.0).contains(&stream.latency_ms.p50) && stream.latency_ms.max <= 10.0);
    assert!(report.violations.is_empty() && !report.sustained);
}

#[test]
fn fault_window_is_judged_by_the_recovery_limits() {
    let mut model = run_with_outage(1010..3000);
    assert!(model.create_report().streams["retail"].on_time_fraction < 0.92);
    add_fault_window(&mut model);
    let report = model.create_report();
    assert_eq!(report.streams["retail"].on_time_fraction, 1.0);
    assert!((1950..2050).contains(&report.faults[0].resume_ms.unwrap()), "{:?}", report.faults);
    assert!(report.sustained);

    let mut model = run_with_outage(1010..4500);
    add_fault_window(&mut model);
    let report = model.create_report();
    assert!(report.violations.is_empty() && !report.faults[0].within_limits && !report.sustained);
}

#[test]
fn blocks_are_assigned_to_nominal_blocks() {
    let mut model = Model::new();
    let create_block = |(height, sealed_unix_ms, base_fee)| BlockSummary {
        height,
        sealed_unix_ms,
        base_fee,
        ..Default::default()
    };
    model.states[1].blocks = [(1, 103, 5), (2, 198, 6), (3, 404, 0)].map(create_block).into();
    assert_eq!(model.create_report().shards[1].base_fee[..5], [5, 6, 6, 0, 0]);
}

#[test]
fn merged_parts_give_the_report_of_the_whole() {
    let mut model = run_with_outage(1010..3000);
    add_fault_window(&mut model);
    let expected = model.create_report();
    // Delays are joined only within a part.
    let save_to_credit_blocks = expected.save_to_credit_blocks;
    assert_eq!(Report { save_to_credit_blocks, ..merge_shards(&model, |_, _| {}) }, expected);
}

#[test]
fn merge_detects_a_receipt_that_differs_between_parts() {
    for compact_count in 0..=3 {
        let compact = |shard, tally: &mut Tally| {
            assert_eq!(tally.get_violations(), []);
            if shard < compact_count {
                tally.compact();
            }
        };
        let mut model = run_model();
        assert_eq!(merge_shards(&model, compact).violations, []);
        get_record(&mut model, RecordKind::Credit).id = crate::ID;
        assert_violation(&merge_shards(&model, compact), Promise::P1, "differ from the debits");
    }
}

#[test]
fn repeated_and_missing_shards_are_refused() {
    let model = run_model();
    let mut tally = model.create_tally([0, 1]);
    assert_eq!(tally.merge(&model.create_tally([1])), Err("shard 1 is covered twice".into()));
    assert_eq!(tally.get_missing_shards(), [2]);
    assert_violation(&tally.into_report(), Promise::P1, "shard 2 was not checked");
}

#[test]
fn shed_and_unsent_transfers_are_counted_apart() {
    let mut model = Model::new();
    let [lag_max, now] = [1, 2].map(Duration::from_secs);
    for source in &mut model.sources {
        source.skip_overdue_transfers(now, lag_max);
        assert!(source.take_filtered_batch(now, 1000, Some(&mut |_, _| false)).is_none());
    }
    model.now = now;
    model.run_load(|model, it| Some(if it.max_fee == 0 { SHED } else { model.execute(it) }));
    let report = model.create_report();
    assert_eq!(report.violations, []);
    let stream = &report.streams["retail"];
    assert!((297..=303).contains(&stream.unsent) && (297..=303).contains(&stream.client_shed));
    assert!((300..420).contains(&stream.node_shed));
    assert_eq!(stream.refused, stream.client_shed + stream.node_shed);
    assert_eq!(
        (stream.unknown, stream.credited),
        (stream.unsent, 2400 - stream.unsent - stream.refused)
    );
    assert_eq!(stream.answered_fraction, (2400 - stream.unsent) as f64 / 2400.0);

    let windows = Vec::from_iter(stream.windows.iter().map(|window| window.counts));
    assert_eq!((windows.len(), windows[0].answered, windows[1].on_time), (8, 0, 0));
    assert_eq!(windows.iter().map(|counts| counts.on_time).sum::<u64>(), stream.credited);
    assert!(stream.windows[2].latency_ms.max <= 10.0 && stream.windows[2].latency_ms.p50 > 0.0);
    let goodput = report.shards.iter().flat_map(|shard| &shard.goodput[20..]).sum::<u64>();
    // The last answers arrive after the last block.
    assert!((stream.credited - 6..=stream.credited).contains(&goodput));
}

#[test]
fn a_shed_transfer_that_landed_is_a_violation() {
    let mut model = Model::new();
    model.run_load(|model, transfer| {
        let result = model.execute(transfer);
        Some(if transfer.max_fee == 0 { SHED } else { result })
    });
    assert_violation(&model.create_report(), Promise::P5, "was refused");
}

#[test]
fn a_late_refusal_is_not_answered_in_time() {
    let mut model = Model::new();
    model.now = Duration::from_secs(6);
    model.run_load(|_, _| Some(REFUSED));
    // Those of the first 4 s of 8 are answered more than 2 s late.
    assert!((0.49..0.51).contains(&model.create_report().streams["retail"].answered_fraction));
}
