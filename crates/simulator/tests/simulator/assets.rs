//! Runs with several assets and with spending limits.

use bursa_simulator::{
    Counters, DataLossScenario, Focus, SeedOverrides, SeedReport, run_seed_with,
};
use rayon::prelude::*;

const EXPECTED_COUNTERS: &[&str] = &[
    "checks/auctions priced by a bid",
    "checks/monthly limits exceeded",
    "checks/seizures from limited accounts",
    "checks/spending limits",
    "paths/auctions won in several assets",
    "paths/audits with a later asset in flight",
    "paths/holds captured",
    "paths/recoveries",
    "paths/shortfalls",
    "results/rejected: asset_mismatch",
    "results/rejected: limit_exceeded",
    "results/seizure paid",
];

fn run_seed_with_assets(seed: u64, focus: Option<Focus>) -> SeedReport {
    run_seed_with(seed, SeedOverrides { has_assets: true, focus, ..Default::default() })
}

#[test]
fn each_asset_is_conserved_and_each_limit_is_exact_through_faults() {
    // About one seed in 300 has a shortfall, and one in 15 with this scenario.
    let focus = Some(Focus::DataLoss(DataLossScenario::LoseRecoveredHistory));
    let run_one_seed = |seed| run_seed_with_assets(seed, focus.filter(|_| seed >= 240));
    let reports: Vec<_> = (0..400).into_par_iter().map(run_one_seed).collect();
    let (mut counters, mut failures) = (Counters::default(), Vec::new());
    for report in reports {
        counters.merge(&report.counters);
        failures.extend(report.violation.map(|violation| (report.seed, violation)));
    }
    assert_eq!(failures, []);
    let unreached = Vec::from_iter(EXPECTED_COUNTERS.iter().filter(|it| counters.get(it) == 0));
    assert!(unreached.is_empty(), "no seed reached {unreached:?}");
}
