//! `healthy` and `/readyz` on real nodes.

mod support;

use std::time::{Duration, Instant};

use bursa_client::create_transfer_id;
use bursa_protocol::{ClusterHealth, NodeId, Transfer, TransferResult, Wait};
use support::{TIMEOUT, TestCluster};

const FLAGS: &str = "--shards 64 --accounts 128 --initial-balance 1000 --block-interval-ms 100";

/// Polls without a pause, and so returns sooner than `bursa status --wait` would.
fn wait_until_healthy(cluster: &TestCluster) {
    let deadline = Instant::now() + TIMEOUT;
    let client = cluster.client.with_timeout(Duration::from_millis(500));
    loop {
        let statuses = cluster.block_on(client.get_node_statuses());
        let statuses = statuses.iter().flat_map(|(_, status)| status);
        let health = ClusterHealth::new(&client.get_map(), statuses);
        if health.is_healthy() {
            return;
        }
        assert!(Instant::now() < deadline, "{health:?}");
    }
}

fn erase_in_turn(erase_count: u64) {
    let mut cluster = TestCluster::start(FLAGS);
    let transfer = Transfer { id: create_transfer_id(), from: 0, to: 1, amount: 7, max_fee: 0 };
    let settle_transfer = |cluster: &TestCluster| {
        cluster.block_on(cluster.client.transfer(vec![transfer], Wait::Credited)).unwrap()[0]
    };
    settle_transfer(&cluster);
    for node in (0..erase_count).map(|index| (index % 3) as NodeId) {
        wait_until_healthy(&cluster);
        cluster.nodes.wipe_node(node).unwrap();
        cluster.nodes.start_node(node).unwrap();
    }
    cluster.run_command("status --wait 60s").assert_code(0).assert_contains("healthy");
    let result = settle_transfer(&cluster);
    assert!(matches!(result, TransferResult::Credited { replayed: true, .. }), "{result:?}");
    cluster.assert_audit(128_000);
}

#[test]
fn each_node_may_be_erased_as_soon_as_the_cluster_is_healthy() {
    erase_in_turn(12);
}

#[test]
#[ignore = "takes several minutes"]
fn two_hundred_erases_cost_no_leader() {
    erase_in_turn(200);
}

#[test]
fn nodes_stay_ready_but_the_cluster_is_degraded_while_another_node_is_down() {
    let mut cluster = TestCluster::start(FLAGS);
    wait_until_healthy(&cluster);
    cluster.nodes.kill_node(0).unwrap();
    let agent = ureq::Agent::new_with_config(ureq::Agent::config_builder().proxy(None).build());
    let end = Instant::now() + Duration::from_secs(4);
    while Instant::now() < end {
        for endpoint in &cluster.nodes.get_client_config().endpoints[1..] {
            agent.get(format!("{}/readyz", endpoint.trim_end_matches('/'))).call().unwrap();
        }
    }
    let status = cluster.run_json("status", 0);
    assert_eq!([&status["health"], &status["shards"][0]["health"]], ["degraded"; 2]);
}
