//! Nodes that are slow, silent or far away, under a steady load.

use std::time::Duration;

use bursa_protocol::{HealthVerdict, NodeFault, NodeId, ShardId, Wait};
use bursa_simulator::{ClusterOptions, Harness, SlowLink, Stop, create_transfer_operation};

use crate::membership::update_map;
use crate::scenario::{Scenario, create_options, is_credited};

const SHARD_COUNT: ShardId = 6;
const CREDIT_DEADLINE: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug)]
enum Slowdown {
    Disk,
    LinkDelay,
    PacketLoss,
    Cpu,
    Isolation,
}

impl Slowdown {
    fn set_active(self, scenario: &mut Scenario, node: NodeId, is_active: bool) {
        let (cluster, factor) = (&mut scenario.cluster, u32::from(is_active));
        match self {
            Self::Disk => cluster.set_append_delay(node, Duration::from_millis(200) * factor),
            Self::LinkDelay => {
                let link = SlowLink { delay: Duration::from_millis(25) * factor, loss: 0.0 };
                cluster.network.slow_links.insert(node, link);
            }
            Self::PacketLoss => {
                let link = SlowLink { delay: Duration::ZERO, loss: 0.2 * f64::from(factor) };
                cluster.network.slow_links.insert(node, link);
            }
            Self::Cpu => cluster.set_cpu_percent(node, 100 - 90 * factor),
            Self::Isolation => cluster.set_isolated(node, is_active),
        }
    }

    fn get_fault(self) -> NodeFault {
        match self {
            Self::Disk => NodeFault::SlowDisk,
            Self::LinkDelay | Self::PacketLoss => NodeFault::SlowNetwork,
            Self::Cpu => NodeFault::SlowCpu,
            Self::Isolation => NodeFault::Isolated,
        }
    }
}

fn create_cluster_options(node_count: u32, seed: u64) -> ClusterOptions {
    let mut options = ClusterOptions { seed, ..create_options(SHARD_COUNT, node_count) };
    options.node.log_cache_bytes = 16 << 20;
    options.node.history.segment_length = 1 << 16;
    options
}

fn create_scenario(node_count: u32, seed: u64) -> Scenario {
    let mut scenario = Scenario::with_options(create_cluster_options(node_count, seed));
    scenario.advance(Duration::from_secs(6));
    run_load(&mut scenario, Duration::from_secs(1));
    scenario
}

/// Each shard pays the next one, once per `CREDIT_DEADLINE`. Returns how many credits took longer.
fn run_load(scenario: &mut Scenario, duration: Duration) -> usize {
    let (end, mut late_count) = (scenario.get_time() + duration, 0);
    while scenario.get_time() < end {
        let send_transfer = |shard: ShardId| {
            let transfer = scenario.create_transfer(shard.into(), u64::from(shard) + 1, 1);
            let operation = create_transfer_operation(vec![transfer], Wait::Saved);
            let leader = scenario.cluster.find_leader(shard).unwrap_or(0);
            scenario.send_to_node(leader, shard, operation);
            transfer
        };
        let transfers = Vec::from_iter((0..SHARD_COUNT).map(send_transfer));
        scenario.advance(CREDIT_DEADLINE);
        late_count += transfers.iter().filter(|transfer| !is_credited(scenario, transfer)).count();
    }
    late_count
}

fn list_leaders(harness: &Harness) -> Vec<Option<NodeId>> {
    (0..SHARD_COUNT).map(|shard| harness.cluster.find_leader(shard)).collect()
}

fn count_elections(harness: &Harness) -> u64 {
    harness.get_node_statuses().iter().flatten().map(|it| it.counters.elections_won).sum()
}

/// Returns the nodes that report a fault or are not ready.
fn list_unhealthy_nodes(harness: &Harness) -> Vec<(NodeId, Option<NodeFault>, bool)> {
    let statuses = harness.get_node_statuses().into_iter().flatten();
    let nodes = statuses.map(|status| (status.node, status.health.fault, status.ready));
    nodes.filter(|&(_, fault, is_ready)| fault.is_some() || !is_ready).collect()
}

#[track_caller]
fn assert_nothing_moves(scenario: &mut Scenario, duration_seconds: u32, label: &str) {
    let election_count = count_elections(scenario);
    for second in 0..duration_seconds {
        run_load(scenario, Duration::from_secs(1));
        assert_eq!(list_unhealthy_nodes(scenario), [], "{label}, second {second}");
        assert_eq!(count_elections(scenario), election_count, "{label}, second {second}");
    }
}

fn assert_leaderships_move_once_and_return_once(slowdown: Slowdown) {
    for (node_count, seed) in [3, 6].into_iter().flat_map(|it| (0..3).map(move |seed| (it, seed))) {
        let label = format!("{slowdown:?} on one of {node_count} nodes, seed {seed}");
        let mut scenario = create_scenario(node_count, seed);
        let (leaders, election_count) = (list_leaders(&scenario), count_elections(&scenario));
        let slow_node = leaders[seed as usize].unwrap();
        let moved_count = leaders.iter().filter(|&&it| it == Some(slow_node)).count() as u64;

        slowdown.set_active(&mut scenario, slow_node, true);
        run_load(&mut scenario, Duration::from_secs(3));
        for second in 3..23 {
            let label = format!("{label}, second {second}");
            let expected = [(slow_node, Some(slowdown.get_fault()), false)];
            assert_eq!(list_unhealthy_nodes(&scenario), expected, "{label}");
            assert_eq!(run_load(&mut scenario, Duration::from_secs(1)), 0, "{label}");
            assert!(!list_leaders(&scenario).contains(&Some(slow_node)), "{label}");
        }
        assert_eq!(scenario.get_health().verdict, HealthVerdict::Degraded, "{label}");
        assert_eq!(count_elections(&scenario) - election_count, moved_count, "{label}");

        slowdown.set_active(&mut scenario, slow_node, false);
        run_load(&mut scenario, Duration::from_secs(15));
        assert_eq!(list_leaders(&scenario), leaders, "{label}");
        assert_eq!(count_elections(&scenario) - election_count, 2 * moved_count, "{label}");
        assert_nothing_moves(&mut scenario, 5, &label);
        scenario.assert_convergence();
    }
}

#[test]
fn the_leaderships_of_a_slow_disk_move_once_and_return_once() {
    assert_leaderships_move_once_and_return_once(Slowdown::Disk);
}

#[test]
fn the_leaderships_behind_a_delayed_link_move_once_and_return_once() {
    assert_leaderships_move_once_and_return_once(Slowdown::LinkDelay);
}

#[test]
fn the_leaderships_behind_a_lossy_link_move_once_and_return_once() {
    assert_leaderships_move_once_and_return_once(Slowdown::PacketLoss);
}

#[test]
fn the_leaderships_of_a_throttled_cpu_move_once_and_return_once() {
    assert_leaderships_move_once_and_return_once(Slowdown::Cpu);
}

#[test]
fn the_leaderships_of_an_isolated_node_move_once_and_return_once() {
    assert_leaderships_move_once_and_return_once(Slowdown::Isolation);
}

#[test]
fn nothing_moves_while_all_nodes_or_most_of_them_are_slow() {
    for slowdown in [Slowdown::Disk, Slowdown::LinkDelay, Slowdown::Cpu] {
        for (node_count, slow_count) in [(3, 3), (3, 2), (6, 6), (6, 5)] {
            let mut scenario = create_scenario(node_count, 0);
            (0..slow_count).for_each(|node| slowdown.set_active(&mut scenario, node, true));
            let label = format!("{slowdown:?} on {slow_count} of {node_count} nodes");
            assert_nothing_moves(&mut scenario, 30, &label);
        }
    }
}

#[test]
fn nothing_moves_in_ten_minutes_without_a_fault() {
    assert_nothing_moves(&mut create_scenario(3, 0), 600, "no fault");
}

#[test]
fn a_core_that_is_late_because_of_its_own_work_is_no_fault() {
    let mut scenario = create_scenario(3, 0);
    scenario.cluster.set_cpu_percent(0, 30);
    scenario.cluster.report_load(0, 100);
    assert_nothing_moves(&mut scenario, 30, "a busy core");
}

#[test]
fn a_pause_of_all_nodes_causes_no_election() {
    let mut scenario = create_scenario(3, 0);
    for pause_ms in [200, 300, 500, 2000, 10_000] {
        (0..3).for_each(|node| scenario.cluster.set_paused(node, true));
        scenario.advance(Duration::from_millis(pause_ms));
        for node in 0..3 {
            scenario.cluster.set_paused(node, false);
            scenario.advance(Duration::from_millis(20));
        }
        assert_nothing_moves(&mut scenario, 3, &format!("a pause of {pause_ms} ms"));
    }
}

#[test]
fn a_slow_node_is_ready_again_once_the_majority_needs_it() {
    let mut scenario = create_scenario(3, 0);
    Slowdown::Disk.set_active(&mut scenario, 0, true);
    run_load(&mut scenario, Duration::from_secs(5));
    assert_eq!(list_unhealthy_nodes(&scenario), [(0, Some(NodeFault::SlowDisk), false)]);
    scenario.cluster.stop_node(1, Stop::PowerLoss);
    run_load(&mut scenario, Duration::from_secs(2));
    assert_eq!(list_unhealthy_nodes(&scenario), [(0, Some(NodeFault::SlowDisk), true)]);
    scenario.settle_new_transfers(0, 1, 8);
}

#[test]
fn a_node_that_is_slow_only_while_it_leads_leads_ever_more_rarely() {
    let mut scenario = create_scenario(3, 0);
    let (mut was_leading, mut return_seconds) = (true, Vec::new());
    for second in 0..300 {
        let is_leading = list_leaders(&scenario).contains(&Some(0));
        return_seconds.extend((is_leading && !was_leading).then_some(second));
        Slowdown::Cpu.set_active(&mut scenario, 0, is_leading);
        was_leading = is_leading;
        scenario.advance(Duration::from_secs(1));
    }
    assert_eq!(return_seconds.len(), 4, "node 0 led again at {return_seconds:?} s");
}

#[test]
fn a_node_that_is_slow_only_while_it_is_ready_stays_unready_for_longer_after_a_relapse() {
    let mut scenario = create_scenario(3, 0);
    let (mut was_ready, mut return_seconds) = (true, Vec::new());
    for second in 0..120 {
        let is_ready = scenario.cluster.get_node_status(0).unwrap().ready;
        return_seconds.extend((is_ready && !was_ready).then_some(second));
        Slowdown::Cpu.set_active(&mut scenario, 0, is_ready);
        was_ready = is_ready;
        scenario.advance(Duration::from_secs(1));
    }
    let is_rare = return_seconds.windows(2).all(|pair| pair[1] - pair[0] > 15);
    assert!(return_seconds.len() > 2 && is_rare, "node 0 was ready again at {return_seconds:?} s");
}

/// Gives `node` a fault and a relapse, after which it is healthy but in its backoff.
fn start_backoff(scenario: &mut Scenario, node: NodeId) {
    for _ in 0..2 {
        Slowdown::Disk.set_active(scenario, node, true);
        scenario.wait_until(|harness| !list_unhealthy_nodes(harness).is_empty());
        Slowdown::Disk.set_active(scenario, node, false);
        scenario.advance(Duration::from_secs(6));
    }
    assert!(!list_leaders(scenario).contains(&Some(node)));
}

#[test]
fn nodes_in_their_backoff_take_over_from_one_that_cannot_lead() {
    let faults: [fn(&mut Scenario); 3] = [
        |scenario| Slowdown::LinkDelay.set_active(scenario, 2, true),
        |scenario| scenario.cluster.begin_shutdown(2),
        |scenario| {
            let disk = scenario.cluster.get_disk(2);
            disk.set_capacity(Some(disk.get_used_bytes()));
        },
    ];
    for (index, inject_fault) in faults.into_iter().enumerate() {
        let mut scenario = create_scenario(3, 0);
        start_backoff(&mut scenario, 0);
        // Node 0's slow syncs would otherwise still excuse those of node 1.
        for _ in 0..2 {
            Slowdown::LinkDelay.set_active(&mut scenario, 1, true);
            scenario.advance(Duration::from_secs(2));
            Slowdown::LinkDelay.set_active(&mut scenario, 1, false);
            scenario.advance(Duration::from_secs(7));
        }
        assert_eq!(list_leaders(&scenario), [Some(2); SHARD_COUNT as usize]);
        inject_fault(&mut scenario);
        scenario.advance(Duration::from_secs(3));
        let leaders = list_leaders(&scenario);
        assert!(leaders.iter().all(|it| matches!(it, Some(0 | 1))), "fault {index}: {leaders:?}");
    }
}

#[test]
fn a_stalled_leader_steps_down_although_a_follower_is_in_its_backoff() {
    let mut scenario = create_scenario(3, 0);
    start_backoff(&mut scenario, 0);
    scenario.cluster.network.control_only_sender = Some(1);
    scenario.advance(Duration::from_secs(8));
    let leaders = list_leaders(&scenario);
    assert!(leaders.iter().all(|leader| matches!(leader, Some(0 | 2))), "{leaders:?}");
}

/// Node `n` is in region `regions[n]`. The round trips between regions take 30, 50 and 70 ms.
fn create_regions(regions: &[usize]) -> Scenario {
    let mut scenario = Scenario::without_waiting(create_cluster_options(regions.len() as u32, 0));
    for (sender, sender_region) in (0..).zip(regions) {
        for (receiver, region) in (0..).zip(regions).filter(|it| it.1 != sender_region) {
            let delay = Duration::from_millis([15, 25, 35][sender_region + region - 1]);
            scenario.cluster.network.link_delays.insert((sender, receiver), delay);
        }
    }
    scenario.advance(Duration::from_secs(10));
    scenario
}

#[test]
fn distance_is_no_fault_and_hides_none() {
    for regions in [&[0, 1, 2][..], &[1, 1, 2], &[0, 0, 1, 1, 2, 2], &[1, 1, 1, 1, 1, 2]] {
        let mut scenario = create_regions(regions);
        assert_nothing_moves(&mut scenario, 30, &format!("regions {regions:?}"));
        Slowdown::LinkDelay.set_active(&mut scenario, 2, true);
        run_load(&mut scenario, Duration::from_secs(3));
        assert_eq!(list_unhealthy_nodes(&scenario), [(2, Some(NodeFault::SlowNetwork), false)]);
    }
}

#[test]
fn a_link_that_was_always_slow_is_a_fault_within_a_zone() {
    let mut scenario = create_regions(&[1, 1, 2]);
    update_map(&mut scenario, |map| map.nodes.iter_mut().for_each(|it| it.zone = Some("a".into())));
    run_load(&mut scenario, Duration::from_secs(3));
    assert_eq!(list_unhealthy_nodes(&scenario), [(2, Some(NodeFault::SlowNetwork), false)]);
}

/// Returns how long it takes until each shard of node 0 has saved a transfer on another node.
fn measure_failover(scenario: &mut Scenario, inject_fault: fn(&mut Scenario)) -> Duration {
    let shards = (0..SHARD_COUNT).filter(|&shard| scenario.cluster.find_leader(shard) == Some(0));
    let (mut shards, start) = (Vec::from_iter(shards), scenario.get_time());
    assert!(!shards.is_empty());
    let election_count = count_elections(scenario) + shards.len() as u64;
    let own_count = scenario.cluster.get_node_status(0).unwrap().counters.elections_won;
    inject_fault(scenario);
    let mut transfers = Vec::new();
    while !shards.is_empty() {
        assert!(scenario.get_time() < start + Duration::from_secs(5), "{shards:?} have no leader");
        scenario.advance(Duration::from_millis(1));
        shards.retain(|&shard| {
            let Some(leader) = scenario.cluster.find_leader(shard).filter(|&it| it != 0) else {
                return true;
            };
            let payer = u64::from(shard);
            let transfer = scenario.create_transfer(payer, payer + u64::from(SHARD_COUNT), 1);
            let operation = create_transfer_operation(vec![transfer], Wait::Saved);
            scenario.send_to_node(leader, shard, operation);
            transfers.push(transfer);
            false
        });
    }
    scenario.step_until(|harness| transfers.iter().all(|transfer| is_credited(harness, transfer)));
    let lost_count = if scenario.cluster.get_node(0).is_some() { 0 } else { own_count };
    assert_eq!(count_elections(scenario) + lost_count, election_count);
    scenario.get_time() - start
}

const SILENT_FAULTS: [fn(&mut Scenario); 3] = [
    |scenario| scenario.cluster.set_paused(0, true),
    |scenario| scenario.cluster.set_isolated(0, true),
    |scenario| scenario.cluster.stop_node(0, Stop::PowerLoss),
];

/// The fault begins at every phase of the ticks and blocks.
fn assert_failover_within(limit_ms: u64, inject_fault: fn(&mut Scenario)) {
    for seed in 0..20 {
        let mut scenario = create_scenario(if seed % 2 == 0 { 3 } else { 6 }, seed);
        scenario.advance(Duration::from_millis(5 * seed));
        let duration = measure_failover(&mut scenario, inject_fault);
        assert!(duration <= Duration::from_millis(limit_ms), "seed {seed} took {duration:?}");
    }
}

#[test]
fn the_shards_of_a_killed_leader_resume_in_100_ms() {
    assert_failover_within(100, |scenario| scenario.cluster.stop_node(0, Stop::Kill));
}

#[test]
fn the_shards_of_a_silent_leader_resume_in_400_ms() {
    SILENT_FAULTS.into_iter().for_each(|inject_fault| assert_failover_within(400, inject_fault));
}

#[test]
fn a_silent_leader_in_another_region_is_replaced_in_one_election() {
    for inject_fault in SILENT_FAULTS {
        let duration = measure_failover(&mut create_regions(&[0, 1, 2]), inject_fault);
        // The timeout, the last packet's 35 ms, one rank's stagger, and five round trips of 70 ms.
        assert!(duration <= Duration::from_millis(750), "the failover took {duration:?}");
    }
}

fn has_fault(harness: &Harness, node: NodeId) -> bool {
    harness.cluster.get_node_status(node).unwrap().health.fault.is_some()
}

fn cause_cpu_relapse(scenario: &mut Scenario, node: NodeId) {
    for _ in 0..2 {
        scenario.wait_until(|harness| !has_fault(harness, node));
        scenario.advance(Duration::from_secs(5));
        scenario.cluster.set_cpu_percent(node, 10);
        scenario.wait_until(|harness| has_fault(harness, node));
        scenario.cluster.set_cpu_percent(node, 100);
    }
}

#[test]
fn a_node_that_has_recovered_from_a_relapse_of_slow_cpu_takes_over_and_serves_if_it_is_needed() {
    let mut scenario = Scenario::new(3, 3);
    cause_cpu_relapse(&mut scenario, 0);
    scenario.advance(Duration::from_secs(6));
    assert!(!scenario.cluster.get_node_status(0).unwrap().ready);
    scenario.cluster.begin_shutdown(1);
    scenario.cluster.begin_shutdown(2);
    scenario.advance(Duration::from_secs(1));
    assert_eq!([0, 1, 2].map(|shard| scenario.cluster.find_leader(shard)), [Some(0); 3]);
    scenario.cluster.stop_node(1, Stop::Kill);
    scenario.advance(Duration::from_millis(1500));
    assert!(scenario.cluster.get_node_status(0).unwrap().ready);
}

#[test]
fn single_stalls_do_not_prolong_a_relapse_of_slow_cpu() {
    let mut scenario = Scenario::new(3, 3);
    cause_cpu_relapse(&mut scenario, 0);
    for _ in 0..4 {
        scenario.advance(Duration::from_secs(10));
        scenario.cluster.set_paused(0, true);
        scenario.advance(Duration::from_millis(150));
        scenario.cluster.set_paused(0, false);
    }
    assert!(!has_fault(&scenario, 0));
}
