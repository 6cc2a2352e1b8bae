//! The fixed seeds that every change must pass.

use bursa_simulator::{
    DataLossScenario, Focus, SeedOverrides, get_fault_names, run_seed, run_seed_with, run_seeds,
};

/// What the fixed seeds must reach, besides every fault of the first phase.
const EXPECTED_COUNTERS: &[&str] = &[
    "checks/audits",
    "checks/cancelled payroll runs",
    "checks/complete payroll batches",
    "checks/complete payroll runs",
    "checks/events",
    "checks/events in a recovery",
    "checks/linearizable reads",
    "checks/payroll rows",
    "checks/payroll rows after a recovery",
    "checks/reads of the past",
    "checks/recovery reports",
    "checks/responses",
    "checks/retained histories",
    "checks/retried payroll rows",
    "checks/scheduled payroll runs",
    "checks/statements of a replica",
    "faults/block-level rollback of a shard",
    "faults/files from before a membership change",
    "faults/link that stays broken",
    "faults/interrupted recovery command",
    "faults/loss of a recovered history",
    "faults/loss of two nodes",
    "faults/old files on a majority",
    "faults/recovered clone",
    "faults/recovery command beside a majority",
    "faults/recovery command during a fault",
    "faults/return of two lost nodes",
    "faults/two nodes that stay down",
    "faults/wrong clock in a recovery",
    "network/duplicated packets",
    "network/lost packets",
    "network/reordered packets",
    "paths/audits with money in flight",
    "paths/blocks with a backlog",
    "paths/completed closures",
    "paths/crashes at a write",
    "paths/credits to a closing account",
    "paths/damage: bit in metadata",
    "paths/damage: block",
    "paths/damage: byte",
    "paths/damage: missing file",
    "paths/damage: truncated file",
    "paths/elections won",
    "paths/exits of an old binary",
    "paths/exits on an I/O error",
    "paths/faults after a fence",
    "paths/finalized upgrades",
    "paths/freeze version conflict",
    "paths/holds captured",
    "paths/holds created",
    "paths/holds expired",
    "paths/holds voided",
    "paths/id index bytes merged",
    "paths/id pages read",
    "paths/ids prefetched",
    "paths/leader handovers",
    "paths/lossless recoveries",
    "paths/log entries repaired",
    "paths/objects repaired",
    "paths/overloaded",
    "paths/pages repaired",
    "paths/segments evicted",
    "paths/recoveries",
    "paths/refused closures",
    "paths/repeated losses",
    "paths/rollbacks of a binary",
    "paths/shortfalls",
    "paths/snapshots installed",
    "paths/snapshots written",
    "paths/statement index bytes",
    "paths/sweeps",
    "results/changed capture refused",
    "results/changed hold refused",
    "results/changed transaction refused",
    "results/credited",
    "results/refund paid",
    "results/rejected: account_closed",
    "results/rejected: account_frozen",
    "results/rejected: cancelled",
    "results/rejected: hold_captured",
    "results/rejected: hold_expired",
    "results/rejected: hold_voided",
    "results/rejected: id_conflict",
    "results/rejected: insufficient_funds",
    "results/rejected: invalid_amount",
    "results/rejected: payroll",
    "results/rejected: refund_exceeds_original",
    "results/rejected: same_account",
    "results/rejected: unknown_account",
    "results/rejected: unknown_original",
    "results/replayed",
    "results/retry_later: congested",
    "results/retry_later: destination_unavailable",
    "results/retry_later: disk_full",
    "results/retry_later: fee_too_low",
    "results/saved",
    "results/saved with a fee",
    "results/split paid",
    "results/split paid with a fee",
    "results/transaction paid",
    "results/transaction paid with a fee",
    "results/posting paid by several sources",
    "results/capture with legs paid",
];

#[test]
fn fixed_seeds_keep_every_promise() {
    let report = run_seeds(0..1200, |_| {});
    assert_eq!(report.failures, []);
    let unreached: Vec<_> = EXPECTED_COUNTERS
        .iter()
        .copied()
        .chain(get_fault_names())
        .filter(|name| report.counters.get(name) == 0)
        .collect();
    assert!(unreached.is_empty(), "no seed reached {unreached:?}");
}

/// It needs over three nodes and an unchanged map, so the fixed seeds would reach it only by chance.
#[test]
fn a_redeployed_first_state_keeps_every_promise() {
    let mut redeployment_count = 0;
    for seed in 0..80 {
        let focus = Some(Focus::DataLoss(DataLossScenario::RedeployFirstState));
        let report = run_seed_with(seed, SeedOverrides { focus, ..Default::default() });
        assert_eq!(report.violation, None, "seed {seed}");
        redeployment_count += report.counters.get("faults/redeployed first state");
    }
    assert!(redeployment_count >= 3, "only {redeployment_count} seeds redeployed a first state");
}

#[test]
fn each_scenario_with_two_histories_keeps_every_promise() {
    use DataLossScenario::*;
    let scenarios = [
        RecoverClone,
        RecoverDuringFaults,
        PresumeTwoNodesLost,
        ReturnBothLostNodes,
        LoseRecoveredHistory,
    ];
    let run_scenario = |(seed, scenario)| {
        let focus = Some(Focus::DataLoss(scenario));
        let report = run_seed_with(seed, SeedOverrides { focus, ..Default::default() });
        Some((seed, report.violation?))
    };
    let failures =
        Vec::from_iter((0..50).zip(scenarios.into_iter().cycle()).filter_map(run_scenario));
    assert_eq!(failures, []);
}

#[test]
fn a_seed_replays_exactly() {
    let reports: Vec<_> = (1000..1030).map(run_seed).collect();
    // Another thread has other hash keys and thread-local state.
    let replay = std::thread::spawn(|| (1000..1030).map(run_seed).collect::<Vec<_>>());
    assert_eq!(replay.join().unwrap(), reports);
    assert!(reports.is_sorted_by(|earlier, later| earlier.history_digest != later.history_digest));
}
