//! Files and disk images that are restored while the replica that could tell is absent.

use std::time::Duration;

use bursa_protocol::{NodeId, Role, ShardHealth, Transfer};
use bursa_simulator::{Harness, Loss, Stop};
use bursa_storage::{CopyMode, DiskImage, MemoryDisk};

use crate::scenario::{INITIAL_BALANCE, Scenario, TIMEOUT, create_options};

const IN_PLACE: CopyMode =
    CopyMode { is_in_place: true, skips_unchanged: true, deletes_others: true };

/// A has restarted from `restore`, and C with it. Only B, which is down, has seen A commit.
struct UnseenCommit {
    scenario: Scenario,
    nodes: [NodeId; 3],
    transfers: Vec<Transfer>,
}

impl UnseenCommit {
    fn new(
        transfer_count: usize,
        stop: Stop,
        restore: impl FnOnce(&MemoryDisk, DiskImage),
    ) -> Self {
        let mut scenario = Scenario::new(1, 3);
        let nodes @ [a, b, c] = scenario.get_replica_nodes(0);
        scenario.pay(0, 1, 40);
        scenario.cluster.stop_node(c, Stop::Kill);
        let image = scenario.cluster.get_disk(a).get_image();
        let transfers = scenario.pay(0, 2, transfer_count);
        if transfer_count > 1 {
            // B learns of the commits, and A's node file passes the image.
            scenario.advance(Duration::from_secs(1));
        }
        scenario.cluster.stop_node(a, stop);
        scenario.cluster.stop_node(b, Stop::Kill);
        restore(scenario.cluster.get_disk(a), image);
        scenario.cluster.start_node(a);
        scenario.cluster.start_node(c);
        Self { scenario, nodes, transfers }
    }

    /// Requires that A and C elect no leader without the transfers.
    #[track_caller]
    fn assert_nothing_is_lost(mut self) {
        self.scenario.advance(Duration::from_secs(5));
        self.scenario.cluster.start_node(self.nodes[1]);
        self.scenario.assert_replayed(&self.transfers);
        self.scenario.assert_convergence();
    }
}

#[test]
fn no_tool_restores_files_unnoticed() {
    for mode in CopyMode::list_all() {
        for (transfer_count, stop) in [(1, Stop::Kill), (100, Stop::Kill), (100, Stop::PowerLoss)] {
            let commit = UnseenCommit::new(transfer_count, stop, |disk, image| {
                disk.copy_files(&image, mode, |_| true)
            });
            assert_eq!(commit.scenario.get_replica(commit.nodes[0], 0).role, Role::Recovering);
            commit.assert_nothing_is_lost();
        }
    }
}

#[test]
fn no_subset_of_files_is_restored_at_a_loss() {
    let prefixes = ["wal-bounds", "wal-0", "marker-", "node", "snapshot-"];
    for subset in 1..1 << prefixes.len() {
        let is_selected = |file: &str| {
            (0..)
                .zip(prefixes)
                .any(|(bit, prefix)| subset >> bit & 1 == 1 && file.starts_with(prefix))
        };
        for transfer_count in [1, 400] {
            let restore = |disk: &MemoryDisk, image| disk.copy_files(&image, IN_PLACE, is_selected);
            UnseenCommit::new(transfer_count, Stop::Kill, restore).assert_nothing_is_lost();
        }
    }
}

/// Nothing on A's disk reveals an image, so A and C go on without the transfers.
#[test]
fn a_peer_that_returns_with_lost_commits_stops_the_shard_until_it_is_recovered() {
    // The more that A and C commit, the less of B's history is left in their logs.
    for later_count in [0, 8, 1_000] {
        let UnseenCommit { mut scenario, nodes: [_, b, _], transfers } =
            UnseenCommit::new(100, Stop::Kill, |disk, image| disk.restore_image(image));
        scenario.expect_loss([0], Loss::Unnoticed).unwrap();
        assert_eq!(scenario.get_balance(2), INITIAL_BALANCE);
        scenario.pay(0, 3, later_count);
        scenario.cluster.start_node(b);
        let is_diverged =
            |harness: &Harness| harness.get_health().shards == [ShardHealth::Diverged];
        assert!(scenario.wait_until(is_diverged) < Duration::from_secs(3));

        for node in scenario.cluster.get_node_ids() {
            scenario.cluster.stop_node(node, Stop::PowerLoss);
            scenario.cluster.start_node(node);
        }
        scenario.advance(Duration::from_secs(10));
        assert!(is_diverged(&scenario));
        assert_eq!(scenario.get_replica(b, 0).event_count, 140);

        scenario.recover_shard_from(0, b).unwrap();
        scenario.verify_recovery(TIMEOUT).unwrap();
        scenario.assert_replayed(&transfers);
    }
}

/// The lost history has a term that A wins again, so its entries have the positions of new ones.
#[test]
fn lost_commits_are_detected_in_a_term_that_is_led_twice() {
    for (log_cache_bytes, later_count) in [(1 << 20, 200), (1 << 10, 200), (1 << 20, 0)] {
        let mut options = create_options(1, 3);
        options.node.log_cache_bytes = log_cache_bytes;
        let mut scenario = Scenario::with_options(options);
        let [a, b, c] = scenario.get_replica_nodes(0);
        scenario.pay(0, 1, 8);
        scenario.advance(Duration::from_millis(20));
        [a, b, c].into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
        let image = scenario.cluster.get_disk(a).get_image();
        [a, b].into_iter().for_each(|node| scenario.cluster.start_node(node));
        scenario.pay(0, 2, 16);
        scenario.advance(Duration::from_millis(300));
        let lost_term = scenario.get_replica(a, 0).term;
        scenario.cluster.set_isolated(b, true);

        scenario.cluster.stop_node(a, Stop::Kill);
        scenario.cluster.get_disk(a).restore_image(image);
        scenario.expect_loss([0], Loss::Unnoticed).unwrap();
        [a, c].into_iter().for_each(|node| scenario.cluster.start_node(node));
        scenario.pay(0, 3, 1 + later_count);
        assert_eq!(scenario.get_replica(c, 0).term, lost_term);
        scenario.cluster.set_isolated(b, false);
        scenario.wait_until(|harness| harness.get_health().shards == [ShardHealth::Diverged]);
    }
}

#[test]
fn a_peer_that_was_replaced_while_absent_still_reports_lost_commits() {
    let mut options = create_options(1, 4);
    options.node.dead_node_timeout = Duration::from_secs(8);
    let mut scenario = Scenario::with_options(options);
    let [a, b, c] = scenario.get_replica_nodes(0);
    scenario.cluster.stop_node(c, Stop::Kill);
    let image = scenario.cluster.get_disk(a).get_image();
    scenario.pay(0, 2, 16);
    scenario.advance(Duration::from_millis(300));
    scenario.cluster.stop_node(b, Stop::Kill);
    scenario.expect_loss([0], Loss::Unnoticed).unwrap();
    restart_with(&mut scenario, a, |disk| disk.restore_image(image));
    scenario.cluster.start_node(c);
    scenario.wait_until(|harness| {
        !harness.cluster.get_map().get_replica_nodes(0).contains(&b)
            && harness.find_unhealthy_shard().is_none()
    });

    scenario.cluster.start_node(b);
    scenario.wait_until(|harness| harness.get_health().shards == [ShardHealth::Diverged]);
    assert_eq!(scenario.get_replica(b, 0).event_count, 16);
}

fn restart_with(scenario: &mut Scenario, node: NodeId, change: impl FnOnce(&MemoryDisk)) {
    scenario.cluster.stop_node(node, Stop::Kill);
    change(scenario.cluster.get_disk(node));
    scenario.cluster.start_node(node);
}

#[test]
fn the_watermarks_of_a_restored_node_do_not_disqualify_an_intact_one() {
    let mut scenario = Scenario::new(2, 3);
    let transfers = scenario.pay(0, 1, 10);
    let restart_node_1 = |scenario: &mut Scenario, count, change: &dyn Fn(&MemoryDisk)| {
        for _ in 0..count {
            restart_with(scenario, 1, change);
            scenario.wait_until(Harness::is_healthy);
        }
    };
    let image_of_1 = scenario.cluster.get_disk(1).get_image();
    restart_node_1(&mut scenario, 3, &|_| {});
    let image_of_2 = scenario.cluster.get_disk(2).get_image();
    restart_node_1(&mut scenario, 4, &MemoryDisk::wipe);
    restart_node_1(&mut scenario, 1, &|disk| disk.copy_image(image_of_1.clone()));

    restart_with(&mut scenario, 2, |disk| disk.copy_image(image_of_2));
    restart_node_1(&mut scenario, 1, &|_| {});
    scenario.assert_replayed(&transfers);
    scenario.assert_convergence();
}

/// Returns the recovery epoch, which is the high bits of the term, after `nodes` were restored from copies of this moment.
fn restore_together(scenario: &mut Scenario, nodes: &[NodeId]) -> u64 {
    for &node in nodes {
        restart_with(scenario, node, |disk| disk.copy_image(disk.get_image()));
    }
    scenario.wait_until(Harness::is_healthy);
    scenario.get_replica(0, 0).term >> 28
}

#[test]
fn only_a_restored_majority_with_a_history_starts_a_new_epoch() {
    let mut scenario = Scenario::without_waiting(create_options(1, 3));
    assert_eq!(restore_together(&mut scenario, &[0, 1, 2]), 0);
    let transfers = scenario.pay(0, 1, 100);
    assert_eq!(restore_together(&mut scenario, &[1]), 0);

    let mut last_epoch = 0;
    for nodes in [&[0, 1, 2][..], &[0, 1], &[1, 2]] {
        scenario.expect_loss([0], Loss::Noticed).unwrap();
        let epoch = restore_together(&mut scenario, nodes);
        scenario.verify_recovery(TIMEOUT).unwrap();
        assert!(epoch > last_epoch, "{nodes:?}");
        last_epoch = epoch;
        scenario.assert_replayed(&transfers);
    }
}
