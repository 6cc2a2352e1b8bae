//! Real nodes lose their processes, disks and connections while transfers run.

use std::time::Duration;

use crate::load::{Load, SHARD_COUNT, start_cluster, start_load};
use crate::support::{TestCluster, TestDirectory, wait_until};
use bursa_client::create_transfer_id;
use bursa_protocol::{
    AccountId, NodeId, NodeStatus, Role, ShardId, Transfer, TransferResult, Wait, get_replica_node,
};
use bursa_server::{Tuning, write_tuning};

fn get_status(cluster: &TestCluster, node: NodeId) -> NodeStatus {
    cluster.block_on(cluster.client.get_node_status(node)).unwrap()
}

fn count_leaderships(cluster: &TestCluster, node: NodeId) -> usize {
    get_status(cluster, node).replicas.iter().filter(|replica| replica.role == Role::Leader).count()
}

/// Forces snapshots, log truncation and snapshot catch-up with little data.
fn create_small_log_tuning() -> Tuning {
    Tuning { log_cache_mib: Some(0), wal_max_mib: Some(1), ..Tuning::default() }
}

#[test]
fn killing_every_node_loses_and_repeats_nothing() {
    let mut cluster = start_cluster(3, &create_small_log_tuning());
    // The short timeout leaves some outcomes unknown.
    let load = Load::start(&cluster, Duration::from_millis(200));
    for _ in 0..3 {
        (0..3).for_each(|node| cluster.nodes.pause_node(node).unwrap());
        (0..3).for_each(|node| cluster.nodes.kill_node(node).unwrap());
        std::thread::sleep(Duration::from_millis(300));
        (0..3).for_each(|node| cluster.nodes.start_node(node).unwrap());
        load.wait_for_progress();
        cluster.wait_until_ready();
        load.wait_for_progress();
    }
    load.stop().assert_settled_once(&cluster);
}

#[test]
fn a_leader_that_caught_up_from_a_snapshot_knows_every_id() {
    for is_wiped in [false, true] {
        let mut cluster = start_cluster(3, &create_small_log_tuning());
        let load = start_load(&cluster);
        match is_wiped {
            true => cluster.nodes.wipe_node(0).unwrap(),
            false => cluster.nodes.kill_node(0).unwrap(),
        }
        // Longer than a leader keeps its log for a silent follower.
        std::thread::sleep(Duration::from_secs(2));
        load.wait_for_progress();
        cluster.nodes.start_node(0).unwrap();
        cluster.wait_until_ready();
        assert!(get_status(&cluster, 0).counters.snapshots_installed >= SHARD_COUNT.into());
        let outcomes = load.stop();

        (0..3).for_each(|node| cluster.nodes.kill_node(node).unwrap());
        (0..3).for_each(|node| cluster.nodes.start_node(node).unwrap());
        cluster.wait_until_ready();
        wait_until("node 0 leads shards", || count_leaderships(&cluster, 0) >= 2);
        outcomes.assert_settled_once(&cluster);
    }
}

#[test]
fn every_disk_can_be_wiped_in_turn() {
    let mut cluster = start_cluster(3, &Tuning::default());
    let load = start_load(&cluster);
    for node in 0..3 {
        cluster.nodes.wipe_node(node).unwrap();
        cluster.nodes.start_node(node).unwrap();
        cluster.wait_until_ready();
        load.wait_for_progress();
    }
    load.stop().assert_settled_once(&cluster);
}

#[test]
fn a_partitioned_or_paused_node_is_replaced_as_leader_and_rejoins() {
    let mut cluster = start_cluster(3, &Tuning::default());
    let load = start_load(&cluster);
    cluster.nodes.partition_node(0).unwrap();
    wait_until("node 0 steps down", || count_leaderships(&cluster, 0) == 0);
    assert!(!get_status(&cluster, 0).ready);
    load.wait_for_progress();
    cluster.nodes.heal_node(0).unwrap();
    cluster.wait_until_ready();

    cluster.nodes.pause_node(1).unwrap();
    load.wait_for_progress();
    cluster.nodes.resume_node(1).unwrap();
    cluster.wait_until_ready();
    load.stop().assert_settled_once(&cluster);
}

fn send_transfer(
    cluster: &TestCluster,
    from: AccountId,
    to: AccountId,
    amount: u64,
) -> TransferResult {
    let transfer = Transfer { id: create_transfer_id(), from, to, amount, max_fee: 0 };
    cluster.block_on(cluster.client.transfer(vec![transfer], Wait::Credited)).unwrap()[0]
}

#[track_caller]
fn assert_credited(cluster: &TestCluster, from: AccountId, to: AccountId, amount: u64) {
    let result = send_transfer(cluster, from, to, amount);
    assert!(matches!(result, TransferResult::Credited { .. }), "{result:?}");
}

/// Leaves `shard` of two with one replica, which missed a debit of 100 and a credit of 30.
/// Returns the lost nodes. Account K is on shard K, and the shards share no node.
fn lose_majority(shard: ShardId) -> (TestCluster, [NodeId; 2]) {
    let flags = "--shards 2 --accounts 2 --initial-balance 1000";
    let mut cluster = TestCluster::launch(TestDirectory::init_cluster(6, flags));
    let (account, other_account) = (u64::from(shard), u64::from(1 - shard));
    let &[first, second, survivor] = cluster.client.get_map().get_replica_nodes(shard) else {
        panic!("a shard has three replicas");
    };
    assert_credited(&cluster, account, other_account, 1);
    assert_credited(&cluster, other_account, account, 1);
    wait_until("the survivor has both transfers", || {
        get_status(&cluster, survivor).replicas[0].event_count == 2
    });
    let command = format!("cluster recover-shard {shard} --accept-data-loss");
    cluster.run_command(&command).assert_code(1).assert_contains("leads shard");

    cluster.nodes.kill_node(survivor).unwrap();
    assert_credited(&cluster, account, other_account, 100);
    assert_credited(&cluster, other_account, account, 30);
    let lost_nodes = [first, second];
    lost_nodes.iter().for_each(|&node| cluster.nodes.wipe_node(node).unwrap());
    cluster.nodes.start_node(survivor).unwrap();
    wait_until("the survivor has started", || {
        let status = cluster.block_on(cluster.client.get_node_status(survivor));
        status.is_ok_and(|status| status.replicas[0].role == Role::Candidate)
    });
    (cluster, lost_nodes)
}

fn recover_and_resume(cluster: &TestCluster, shard: ShardId, target: &str) {
    let command = format!("cluster recover-shard {target}");
    cluster.run_command(&command).assert_code(1).assert_contains("--accept-data-loss");
    let report = cluster.run_json(&format!("{command} --accept-data-loss"), 0);
    assert_eq!(report["recovered"][0]["shard"], shard);
    assert_eq!(report["recovered"][0]["event_count"], 2);

    let (account, other_account) = (u64::from(shard), u64::from(1 - shard));
    assert_eq!([cluster.get_balance(account), cluster.get_balance(other_account)], [930, 1070]);
    cluster.run_json(&format!("cluster resume-pair {shard} --all"), 0);
    assert_credited(cluster, account, other_account, 5);
    assert_credited(cluster, other_account, account, 2);
    assert_eq!([cluster.get_balance(account), cluster.get_balance(other_account)], [927, 1073]);
    let audit = cluster.block_on(cluster.client.audit()).unwrap();
    assert!(audit.is_ok() && audit.recovery_adjustment == 0, "{audit:?}");
}

fn wait_for_three_voters(cluster: &TestCluster, shard: ShardId) {
    wait_until("the shard has three voters", || {
        let status = cluster.block_on(cluster.client.get_shard_status(shard)).unwrap();
        status.members.iter().filter(|member| member.voter && member.caught_up).count() == 3
    });
}

#[test]
fn a_recovered_shard_takes_its_wiped_nodes_back() {
    let (mut cluster, lost_nodes) = lose_majority(1);
    lost_nodes.iter().for_each(|&node| cluster.nodes.start_node(node).unwrap());
    recover_and_resume(&cluster, 1, "1");
    wait_for_three_voters(&cluster, 1);
}

#[test]
fn a_former_replica_is_no_part_of_an_intact_majority() {
    let directory =
        TestDirectory::init_cluster(4, "--shards 1 --accounts 2 --initial-balance 1000");
    let tuning = Tuning { dead_node_timeout_ms: Some(4000), ..Tuning::default() };
    write_tuning(&directory.get_data_directory(), &tuning).unwrap();
    let mut cluster = TestCluster::launch(directory);
    wait_for_three_voters(&cluster, 0);
    let map = cluster.block_on(cluster.client.fetch_map()).unwrap();
    let &[first, second, former] = map.get_replica_nodes(0) else {
        panic!("a shard has three replicas");
    };
    let successor = (0..4).find(|node| !map.get_replica_nodes(0).contains(node)).unwrap();
    cluster.nodes.kill_node(former).unwrap();
    wait_until("the successor has replaced the former voter", || {
        let replicas = get_status(&cluster, successor).replicas;
        replicas.iter().flat_map(|it| &it.voter_ids).any(|&id| get_replica_node(id) == successor)
    });
    [first, second].into_iter().for_each(|node| cluster.nodes.wipe_node(node).unwrap());
    cluster.nodes.start_node(former).unwrap();
    wait_until("both replicas report their logs", || {
        cluster.run_command("cluster recover-shard 0").stderr.matches("log index").count() == 2
    });
    wait_until("status reports the loss", || {
        cluster.run_command("status").stdout.contains("No majority")
    });
    let command = "cluster recover-shard --all --accept-data-loss --timeout 60s";
    cluster.run_json(&cluster.append_lost_nodes(command), 0);
    assert_credited(&cluster, 0, 1, 5);
}

#[test]
fn resume_pair_also_covers_a_direction_that_has_not_halted_yet() {
    let (cluster, _) = lose_majority(1);
    cluster.run_json("cluster recover-shard 1 --accept-data-loss", 0);
    cluster.run_json("cluster resume-pair 1 0", 0);
    assert_credited(&cluster, 0, 1, 2);
    assert_credited(&cluster, 1, 0, 5);
}

#[test]
fn the_shard_of_the_cluster_map_can_be_recovered_and_its_lost_nodes_removed() {
    let (cluster, lost_nodes) = lose_majority(0);
    recover_and_resume(&cluster, 0, "--all");
    for node in lost_nodes {
        cluster.run_json(&format!("cluster remove-node {node}"), 0);
    }
    wait_for_three_voters(&cluster, 0);
}

#[test]
fn a_recovery_of_all_shards_right_after_a_loss_includes_those_that_still_name_a_leader() {
    let mut cluster = TestCluster::launch(TestDirectory::init_cluster(5, "--shards 8"));
    (0..8).for_each(|shard| wait_for_three_voters(&cluster, shard));
    let map = cluster.block_on(cluster.client.fetch_map()).unwrap();
    // A surviving leader takes an election timeout to step down.
    let leader = cluster.get_leader(1);
    let mut lost_nodes = map.get_replica_nodes(1).to_vec();
    lost_nodes.retain(|&node| node != leader);
    let is_stopped =
        |&shard: &ShardId| lost_nodes.iter().all(|it| map.get_replica_nodes(shard).contains(it));
    let expected_shards = Vec::from_iter((0..8).filter(is_stopped).map(u64::from));

    lost_nodes.iter().for_each(|&node| cluster.nodes.kill_node(node).unwrap());
    let command = "cluster recover-shard --all --accept-data-loss --timeout 60s";
    let report = cluster.run_json(&cluster.append_lost_nodes(command), 0);
    let items = report["recovered"].as_array().unwrap().iter();
    assert_eq!(Vec::from_iter(items.map(|it| it["shard"].as_u64().unwrap())), expected_shards);
}
