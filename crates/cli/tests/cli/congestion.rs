//! `bursa status` during a flood, on real nodes.

use crate::support::{TestCluster, wait_until};
use bursa_client::create_transfer_id;
use bursa_protocol::{Amount, Transfer, Wait};
use serde_json::Value;

/// With more than 16 shards, `status` lists only those that need attention.
const INIT_FLAGS: &str =
    "--shards 17 --accounts 17 --initial-balance 1000000000 --receipt-quota 64";

/// Offers shard 0 far more than its quota until its status satisfies `condition`.
fn flood_until(cluster: &TestCluster, max_fee: Amount, condition: impl Fn(&Value) -> bool) {
    wait_until("the flood shows in the status", || {
        let create_transfer = |index: u64| Transfer {
            id: create_transfer_id(),
            from: 1 + index % 16,
            to: 0,
            amount: 1,
            max_fee,
        };
        let transfers = (0..4000).map(create_transfer).collect();
        cluster.block_on(cluster.client.transfer(transfers, Wait::Saved)).unwrap();
        condition(&cluster.run_json("status", 0)["shards"][0])
    });
}

#[test]
fn a_flood_without_bids_is_congestion_until_it_ends() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let is_listed = || {
        let output = cluster.run_command("status").stdout;
        let mut shard_rows = output.lines().skip_while(|line| !line.contains("CONGESTION FEE"));
        shard_rows.any(|line| line.starts_with("0 ") && line.contains(" 0.00 "))
    };
    flood_until(&cluster, 0, |shard| {
        shard["congested"] == true && shard["current_fee"] == "0" && is_listed()
    });
    wait_until("the congestion ends", || {
        cluster.run_json("status", 0)["shards"][0]["congested"] == false
    });
}

#[test]
fn a_flood_with_bids_shows_the_price_and_the_backlog() {
    let cluster = TestCluster::start(INIT_FLAGS);
    flood_until(&cluster, 700, |shard| {
        let get_fee = |name: &str| shard[name].as_str().unwrap().parse::<Amount>().unwrap();
        get_fee("base_fee") < 700 && get_fee("current_fee") >= 700 && shard["backlog_peak"] != 0
    });
}
