//! The delay bound counts from the save on real nodes, whichever leaders are killed after it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use crate::support::{TestCluster, TestDirectory, wait_until};
use bursa_client::{Client, create_transfer_id};
use bursa_protocol::{
    AccountId, Event, NodeId, RecordKind, ShardId, Transfer, TransferResult, Wait, get_shard,
};

const QUOTA: usize = 64;

fn start_cluster(node_count: usize, shard_count: u32, block_interval_ms: u32) -> TestCluster {
    let flags = format!(
        "--shards {shard_count} --accounts 64 --initial-balance 1000000 --receipt-quota {QUOTA} \
         --block-interval-ms {block_interval_ms}"
    );
    TestCluster::launch(TestDirectory::init_cluster(node_count, &flags))
}

fn create_transfers(from: AccountId, to: AccountId, count: usize) -> Vec<Transfer> {
    let create = |_| Transfer { id: create_transfer_id(), from, to, amount: 1, max_fee: 10 };
    (0..count).map(create).collect()
}

pub fn get_events(cluster: &TestCluster, shard: ShardId, kind: RecordKind) -> Vec<Event> {
    let events = cluster.block_on(cluster.client.get_events(shard, 0, 65_536)).unwrap();
    events.into_iter().filter(|event| event.record.kind == kind).collect()
}

/// Asserts that `destination` credits each of `debits` within its bound. A debit's timestamp
/// precedes its commit, and all nodes share a clock. Returns the longest delay.
pub fn assert_delay_bound(cluster: &TestCluster, destination: ShardId, debits: &[Event]) -> u64 {
    let get_credits = || get_events(cluster, destination, RecordKind::Credit);
    wait_until("every debit is credited", || get_credits().len() >= debits.len());
    let (credits, client) = (get_credits(), &cluster.client);
    let blocks = cluster.block_on(client.get_blocks(destination, 0)).unwrap();
    let status = cluster.block_on(client.get_shard_status(destination)).unwrap();
    let get_delay = |debit: &Event| {
        let credit = credits.iter().find(|credit| credit.record.id == debit.record.id).unwrap();
        let save_height =
            blocks.partition_point(|block| block.sealed_unix_ms < debit.stamp.unix_ms);
        credit.stamp.height + 1 - save_height as u64
    };
    let delay = debits.iter().map(get_delay).max().unwrap();
    assert!(delay <= status.summary.delay_bound_blocks, "{delay} blocks from save to credit");
    delay
}

/// Offers shard 0 four quotas per 500 ms from shards 1 to 7.
async fn flood_first_shard(client: Client, is_stopped: &AtomicBool) {
    let mut requests = tokio::task::JoinSet::new();
    while !is_stopped.load(Ordering::Relaxed) {
        let transfers = (1..8).flat_map(|from| create_transfers(from, 0, 4)).collect();
        let client = client.clone();
        requests.spawn(async move { client.transfer(transfers, Wait::Saved).await.unwrap() });
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    requests.join_all().await;
}

#[test]
fn the_bound_holds_while_the_leader_of_a_flooded_shard_is_killed_three_times_a_second() {
    let mut cluster = start_cluster(5, 8, 500);
    let (config, is_stopped) = (cluster.nodes.get_client_config().clone(), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.unwrap().block_on(async {
                let client = Client::connect(&config).await.unwrap();
                flood_first_shard(client, &is_stopped).await
            })
        });
        let _stop_guard = StopGuard(&is_stopped);
        for _ in 0..30 {
            let leader = cluster.get_leader(0);
            cluster.nodes.kill_node(leader).unwrap();
            cluster.nodes.start_node(leader).unwrap();
            std::thread::sleep(Duration::from_millis(300));
        }
    });
    let debits: Vec<_> =
        (1..8).flat_map(|shard| get_events(&cluster, shard, RecordKind::Debit)).collect();
    assert!(debits.len() > 4 * QUOTA, "{} debits", debits.len());
    let delay = assert_delay_bound(&cluster, 0, &debits);
    println!("{} receipts, at most {delay} blocks from save to credit", debits.len());
}

/// Ends the flood, also when the test panics.
pub struct StopGuard<'a>(pub &'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[test]
fn receipts_are_credited_after_their_source_loses_its_majority_and_their_destination_its_leader() {
    let mut cluster = start_cluster(6, 2, 500);
    let (from, to) = (0, 1);
    let (source, destination) = (get_shard(from, 2), get_shard(to, 2));
    for survivor_index in 0..3 {
        let mut source_nodes = cluster.client.get_map().get_replica_nodes(source).to_vec();
        let survivor = source_nodes.remove(survivor_index);
        let targets: Vec<NodeId> =
            source_nodes.into_iter().chain([cluster.get_leader(destination)]).collect();
        let expected_balance = cluster.get_balance(to) + 100;
        let request = cluster.client.transfer(create_transfers(from, to, 100), Wait::Saved);
        let results = cluster.block_on(request).unwrap();
        // A majority saves without the survivor, which delivers only what it knows to be committed.
        wait_until("the survivor has applied the debits", || {
            let status = cluster.block_on(cluster.client.get_node_status(survivor)).unwrap();
            let replica = status.replicas.iter().find(|replica| replica.shard == source).unwrap();
            replica.event_count >= 100 * (survivor_index as u64 + 1)
        });
        targets.iter().for_each(|&node| cluster.nodes.kill_node(node).unwrap());
        assert!(results.iter().all(|result| matches!(result, TransferResult::Saved { .. })));

        wait_until("the payee is credited", || cluster.get_balance(to) == expected_balance);
        targets.iter().for_each(|&node| cluster.nodes.start_node(node).unwrap());
        cluster.wait_until_ready();
    }
    let debits = get_events(&cluster, source, RecordKind::Debit);
    let delay = assert_delay_bound(&cluster, destination, &debits);
    println!("at most {delay} blocks from save to credit");
}
