//! Nodes whose hosts withhold the CPU at random times.

use std::collections::BTreeSet;
use std::time::Duration;

use bursa_protocol::{NodeFault, NodeId};
use bursa_simulator::ClusterOptions;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::scenario::{Scenario, create_options};

const NODE_COUNT: u32 = 6;
const STEP: Duration = Duration::from_millis(5);

struct StalledCluster {
    scenario: Scenario,
    random: SmallRng,
}

impl StalledCluster {
    fn new(seed: u64) -> Self {
        let options = ClusterOptions { seed, ..create_options(NODE_COUNT, NODE_COUNT) };
        let mut scenario = Scenario::with_options(options);
        scenario.advance(Duration::from_secs(7));
        Self { scenario, random: SmallRng::seed_from_u64(seed) }
    }

    /// Pauses each node for its entry of `percents` of the time, in stalls of 5 to 100 ms. Returns
    /// each set of nodes with `slow_cpu` that it has seen.
    fn run_stalls(&mut self, percents: [u32; 6], seconds: u32) -> BTreeSet<Vec<NodeId>> {
        let (mut states, mut slow_sets) = ([(true, 0); 6], BTreeSet::new());
        for step in 0..seconds * 200 {
            for ((node, (is_paused, end_step)), percent) in (0..).zip(&mut states).zip(percents) {
                if step >= *end_step && percent > 0 {
                    *is_paused = !*is_paused;
                    let share = if *is_paused { percent } else { 100 - percent };
                    *end_step = step + self.random.random_range(1..=20) * share / percent;
                    self.scenario.cluster.set_paused(node, *is_paused);
                }
            }
            self.scenario.advance(STEP);
            if step % 20 == 0 {
                let is_slow = |&node: &NodeId| {
                    let status = self.scenario.cluster.get_node_status(node).unwrap();
                    status.health.fault == Some(NodeFault::SlowCpu)
                };
                slow_sets.insert((0..NODE_COUNT).filter(is_slow).collect());
            }
        }
        (0..NODE_COUNT).for_each(|node| self.scenario.cluster.set_paused(node, false));
        slow_sets
    }

    fn list_leaders(&self) -> Vec<Option<NodeId>> {
        (0..NODE_COUNT).map(|shard| self.scenario.cluster.find_leader(shard)).collect()
    }
}

#[test]
fn a_node_that_stalls_five_times_as_often_as_its_peers_leads_nothing_until_that_ends() {
    for seed in 0..4 {
        let mut cluster = StalledCluster::new(seed);
        let (leaders, percents) = (cluster.list_leaders(), [10, 10, 50, 10, 10, 10]);
        assert!(leaders.contains(&Some(2)));
        cluster.run_stalls(percents, 8);
        assert_eq!(cluster.run_stalls(percents, 60), [vec![2]].into(), "seed {seed}");
        assert!(!cluster.list_leaders().contains(&Some(2)), "seed {seed}");
        cluster.run_stalls([0; 6], 15);
        assert_eq!(cluster.list_leaders(), leaders, "seed {seed}");
    }
}

#[test]
fn nodes_that_stall_equally_often_have_no_fault() {
    for (seed, percent) in (0..4).flat_map(|seed| [10, 25, 50].map(|percent| (seed, percent))) {
        let slow_sets = StalledCluster::new(seed).run_stalls([percent; 6], 60);
        assert_eq!(slow_sets, [vec![]].into(), "seed {seed}, {percent}% of the time");
    }
}
