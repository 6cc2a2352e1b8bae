//! What a gateway's requests hold while they wait for a shard, and after their caller has left. Time is
//! virtual.

#[allow(dead_code, reason = "each test binary uses a subset")]
mod mock;

use std::sync::Arc;
use std::time::Duration;

use bursa_budget::{MemoryBudget, MemoryClass};
use bursa_client::protocol::*;
use bursa_client::{Client, ClientError, DEFAULT_TIMEOUT};
use futures::future::join_all;
use mock::{MockCluster, create_credited, create_transfer, create_updates};
use tokio::time::{Instant, sleep};

const MIB: usize = 1 << 20;
const TOKEN: [u8; 32] = [2; 32];
const STALLED_SHARD: ShardId = 1;

#[derive(Clone, Copy, Debug)]
enum Fault {
    NoLeader,
    Silence,
    /// The leader answers probes, but holds the transfers.
    CongestedDestination,
}

fn start_gateway(fault: Fault) -> (Client, Arc<MemoryBudget>) {
    let (cluster, client) = MockCluster::start();
    cluster.lock_state().shard_handler = Some(Box::new(move |_, shard, operation| {
        let (response, is_transfer) = match operation {
            Operation::Ledger(LedgerOperation::Transfer { .. }) => {
                (create_updates([(0, create_credited(1))], &[], true), true)
            }
            Operation::History(_) => (Response::Statement(None), false),
            _ => (Response::Blocks(Vec::new()), false),
        };
        match fault {
            _ if shard != STALLED_SHARD => (Duration::ZERO, response),
            Fault::NoLeader => {
                (Duration::ZERO, Response::Failed(RequestError::NotLeader { leader: None }))
            }
            Fault::CongestedDestination if !is_transfer => (Duration::ZERO, response),
            Fault::Silence | Fault::CongestedDestination => (2 * DEFAULT_TIMEOUT, response),
        }
    }));
    let budget = MemoryBudget::new(192 * MIB);
    let caller = Caller { token_digest: TOKEN, map_version: 1, connection_id: 0 };
    (client.with_budget(Arc::clone(&budget)).with_caller(caller), budget)
}

/// Starts 25 requests per second for 20 s, each of which reserves 1 MiB of `class`. Asserts that none is
/// refused, and that the stalled shard's share of them waits for the whole timeout.
async fn assert_requests_find_memory(
    fault: Fault,
    class: MemoryClass,
    send_request: impl AsyncFn(Client),
) {
    let (client, budget) = start_gateway(fault);
    let run_request = async |index: u32| {
        sleep(index * Duration::from_millis(40)).await;
        let (connection, start) = (budget.add_connection(), Instant::now());
        connection.set_client(&TOKEN);
        let reservation = connection.try_reserve(class, MIB);
        assert!(reservation.is_some(), "{fault:?}: request {index} is refused");
        send_request(client.with_held_memory(class, MIB)).await;
        start.elapsed()
    };
    let durations = join_all((0..500).map(run_request)).await;
    assert!(durations[0] >= DEFAULT_TIMEOUT, "{fault:?}: the first took {:?}", durations[0]);
}

#[tokio::test(start_paused = true)]
async fn batches_with_a_row_of_a_stalled_shard_leave_memory_for_the_later_ones() {
    for fault in [Fault::NoLeader, Fault::Silence, Fault::CongestedDestination] {
        let send_batch = async |client: Client| {
            let rows = [0, STALLED_SHARD].map(|payer| create_transfer(payer.into(), 1));
            let results = client.transfer(rows.into(), Wait::Credited).await.unwrap();
            assert_eq!(results[0], create_credited(1));
            assert!(matches!(results[1], TransferResult::Unknown { .. }), "{results:?}");
        };
        assert_requests_find_memory(fault, MemoryClass::Request, send_batch).await;
    }
}

#[tokio::test(start_paused = true)]
async fn statements_of_a_stalled_shard_leave_memory_for_the_later_ones() {
    for fault in [Fault::NoLeader, Fault::Silence] {
        let read_page = async |client: Client| {
            let result = client.get_statement(STALLED_SHARD.into(), None, 1000).await;
            assert!(matches!(result, Err(ClientError::Timeout { .. })), "{result:?}");
        };
        assert_requests_find_memory(fault, MemoryClass::Page, read_page).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_token_with_many_payers_does_not_take_the_gateway_s_whole_queue() {
    const LATENCY: Duration = Duration::from_millis(900);
    let (cluster, client) = MockCluster::start();
    cluster.lock_state().shard_handler = Some(Box::new(|_, _, operation| match operation {
        Operation::Ledger(LedgerOperation::Transfer { transfers, .. }) => {
            let results = (0..transfers.len() as u32).map(|index| (index, create_credited(1)));
            (LATENCY, create_updates(results, &[], true))
        }
        _ => (Duration::ZERO, Response::Blocks(Vec::new())),
    }));
    let send_batch = async |token: u8, first_index: u64, length: u64| {
        let caller = Caller { token_digest: [token; 32], map_version: 1, connection_id: 0 };
        let client = client.with_caller(caller).with_overload_timeout(Duration::from_millis(150));
        let payers =
            (first_index..first_index + length).map(|index| index * u64::from(mock::SHARD_COUNT));
        let rows = payers.map(|payer| create_transfer(payer, 1)).collect();
        client.transfer(rows, Wait::Credited).await.unwrap()
    };
    let flood = join_all((1..25).map(|index| send_batch(2, index << 14, 1 << 14)));
    let light_batch = async {
        sleep(Duration::from_millis(10)).await;
        send_batch(4, 0, 100).await
    };
    let (flood_results, results) = tokio::join!(flood, light_batch);
    assert!(flood_results.iter().flatten().any(|it| matches!(it, TransferResult::Unknown { .. })));
    assert!(results.iter().all(|&it| it == create_credited(1)), "{:?}", results[0]);
}
