//! `set-receipt-quota` and `set-fee-ceiling` during a flood.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bursa_client::{Client, ClientConfig, create_transfer_id};
use bursa_protocol::{Amount, BlockSummary, RecordKind, Transfer, Wait};
use serde_json::Value;

use super::fetch_text;
use crate::arrival::{StopGuard, assert_delay_bound, get_events};
use crate::support::{TestCluster, TestDirectory, wait_until};

const INIT_FLAGS: &str = "--shards 8 --accounts 8 --initial-balance 1000000000 --receipt-quota 64 \
                          --block-interval-ms 200 --fee-ceiling 100";
const SUPPLY: Amount = 8_000_000_000;

/// Offers shard 0 about 560 transfers per block from shards 1 to 7, at any price.
async fn flood_first_shard(config: &ClientConfig, is_stopped: &AtomicBool) {
    let (client, mut requests) =
        (Client::connect(config).await.unwrap(), tokio::task::JoinSet::new());
    while !is_stopped.load(Ordering::Relaxed) {
        let create_transfer = |index: u64| Transfer {
            id: create_transfer_id(),
            from: 1 + index % 7,
            to: 0,
            amount: 1,
            max_fee: 9999,
        };
        let (client, transfers) = (client.clone(), (0..140).map(create_transfer).collect());
        requests.spawn(async move { client.transfer(transfers, Wait::Saved).await.unwrap() });
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    requests.join_all().await;
}

fn get_height(cluster: &TestCluster, shard: u32) -> u64 {
    cluster.block_on(cluster.client.get_shard_status(shard)).unwrap().summary.height
}

/// Requires that five of shard 0's next blocks credit exactly `quota`, and none more.
#[track_caller]
fn assert_quota_is_used(cluster: &TestCluster, quota: u64) {
    let first_height = get_height(cluster, 0);
    wait_until("the flood fills five blocks", || {
        let blocks = cluster.block_on(cluster.client.get_blocks(0, first_height)).unwrap();
        for block @ &BlockSummary { credited, backlog, .. } in &blocks {
            assert!(credited == quota || credited < quota && backlog == 0, "{block:?} at {quota}");
        }
        blocks.iter().filter(|block| block.credited == quota).count() >= 5
    });
}

/// Requires that shard 1's next fees reach `fee_ceiling`, and that none exceeds it.
#[track_caller]
fn assert_fee_ceiling_is_reached(cluster: &TestCluster, fee_ceiling: Amount) {
    let first_height = get_height(cluster, 1);
    wait_until("a transfer pays the ceiling", || {
        let debits = get_events(cluster, 1, RecordKind::Debit).into_iter();
        let fee_max =
            debits.filter(|it| it.stamp.height >= first_height).map(|it| it.record.fee).max();
        assert!(fee_max <= Some(fee_ceiling), "{fee_max:?} exceeds {fee_ceiling}");
        fee_max == Some(fee_ceiling)
    });
}

#[track_caller]
fn assert_settings(cluster: &TestCluster, receipt_quota: u64, fee_ceiling: &str) {
    wait_until("the API shows the settings", || {
        let view: Value =
            serde_json::from_str(&fetch_text(cluster, 0, "/v1/cluster", "").unwrap()).unwrap();
        view["receipt_quota"] == receipt_quota && view["fee_ceiling"] == fee_ceiling
    });
    for shard in 0..8 {
        let summary = cluster.block_on(cluster.client.get_shard_status(shard)).unwrap().summary;
        assert_eq!(summary.receipt_quota, receipt_quota, "shard {shard}");
    }
}

#[test]
fn the_quota_and_the_ceiling_change_during_a_flood_and_the_delay_bound_holds() {
    let mut cluster = TestCluster::start(INIT_FLAGS);
    let (config, is_stopped) = (cluster.nodes.get_client_config().clone(), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.unwrap().block_on(flood_first_shard(&config, &is_stopped))
        });
        let _stop_guard = StopGuard(&is_stopped);
        assert_quota_is_used(&cluster, 64);
        for quota in [32, 128, 8, 64] {
            cluster.run_json(&format!("cluster set-receipt-quota {quota} --timeout 60s"), 0);
            assert_quota_is_used(&cluster, quota);
        }
        for fee_ceiling in [7, 500] {
            cluster.run_json(&format!("cluster set-fee-ceiling {fee_ceiling} --timeout 60s"), 0);
            assert_fee_ceiling_is_reached(&cluster, fee_ceiling);
        }
    });
    let debits = Vec::from_iter((1..8).flat_map(|it| get_events(&cluster, it, RecordKind::Debit)));
    assert_delay_bound(&cluster, 0, &debits);
    cluster.assert_audit(SUPPLY);
    cluster.nodes.check_nodes().unwrap();
}

#[test]
fn changed_settings_survive_restarts_a_lost_disk_and_a_restore() {
    let mut cluster = TestCluster::start(INIT_FLAGS);
    for (command, field) in
        [("set-receipt-quota 0", "receipt_quota"), ("set-fee-ceiling 4294967296", "fee_ceiling")]
    {
        cluster.run_command(&format!("cluster {command}")).assert_code(2).assert_contains(field);
    }
    assert_settings(&cluster, 64, "100");
    // The idle sources hold 16 times the new budget.
    let result = cluster.run_json("cluster set-receipt-quota 1 --timeout 60s", 0);
    assert_eq!([&result["previous_receipt_quota"], &result["receipt_quota"]], [64, 1]);
    cluster.run_json("cluster set-fee-ceiling 5 --timeout 60s", 0);

    cluster.nodes.wipe_node(0).unwrap();
    cluster.nodes.start_node(0).unwrap();
    cluster.wait_until_ready();
    (0..3).for_each(|node| cluster.nodes.kill_node(node).unwrap());
    (0..3).for_each(|node| cluster.nodes.start_node(node).unwrap());
    cluster.wait_until_ready();
    assert_settings(&cluster, 1, "5");

    let url = format!("file://{}/backups", cluster.directory.get_path().display());
    cluster.run_command(&format!("backup create {url} --timeout 60s")).assert_code(0);
    let (directory, port) =
        (TestDirectory::create(), bursa_server::find_free_base_port(1).unwrap());
    directory.run_command(&format!("restore {url} --nodes 1 --base-port {port}")).assert_code(0);
    let restored = TestCluster::launch(directory);
    let output = restored.run_command("cluster bootstrap --timeout 60s");
    output.assert_code(1).assert_contains("lacks the file bootstrap-permit");
    let height = get_height(&restored, 1);
    wait_until("a block is sealed", || get_height(&restored, 1) > height + 1);
    assert_settings(&restored, 1, "5");
}

#[test]
fn a_node_refuses_an_edited_cluster_json_with_or_without_state() {
    let mut cluster = TestCluster::start(INIT_FLAGS);
    let path = "bursa-data/node-2/cluster.json";
    let original = cluster.directory.read_file(path);
    cluster.nodes.kill_node(2).unwrap();
    cluster
        .directory
        .write_file(path, original.replace("\"receipt_quota\":64", "\"receipt_quota\":65"));
    for _ in ["with state", "empty"] {
        let output = cluster.run_command("node --data-dir bursa-data/node-2").assert_code(2);
        output.assert_contains("cluster.json was edited").assert_contains("set-receipt-quota");
        cluster.nodes.wipe_node(2).unwrap();
    }
    cluster.directory.write_file(path, original);
    cluster.nodes.start_node(2).unwrap();
    cluster.run_command("status --wait 60s").assert_code(0);
    cluster.assert_audit(SUPPLY);
}
