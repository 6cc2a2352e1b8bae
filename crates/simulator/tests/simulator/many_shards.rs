//! What only nodes with many shards do: unloading idle links and skipping idle ticks.

use bursa_simulator::{SeedOverrides, run_seed_with};
use rayon::prelude::*;

#[test]
fn seeds_with_sparse_state_keep_every_promise() {
    let run_seed = |seed| {
        let report = run_seed_with(seed, SeedOverrides { is_sparse: true, ..Default::default() });
        Some((seed, report.violation?))
    };
    assert_eq!((0..200).into_par_iter().filter_map(run_seed).collect::<Vec<_>>(), []);
}
