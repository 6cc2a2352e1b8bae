//! How a list is split into batches, and when each is sent. Time is virtual.

#[allow(dead_code)]
mod mock;

use std::sync::Arc;
use std::time::Duration;

use bursa_client::protocol::*;
use mock::{MockCluster, create_credited, create_transfer, create_updates};
use parking_lot::Mutex;
use tokio::time::Instant;

#[tokio::test(start_paused = true)]
async fn a_split_takes_only_the_room_of_its_own_legs() {
    let (lengths, (cluster, client)) = (Arc::new(Mutex::new(Vec::new())), MockCluster::start());
    let recorded_lengths = Arc::clone(&lengths);
    cluster.lock_state().shard_handler = Some(Box::new(move |_, _, operation| {
        let Operation::Ledger(
            LedgerOperation::Transfer { transfers, .. }
            | LedgerOperation::DetailedTransfer { transfers, .. },
        ) = operation
        else {
            return (Duration::ZERO, Response::Blocks(Vec::new()));
        };
        recorded_lengths.lock().push(transfers.len());
        let results = (0..transfers.len() as u32).map(|index| (index, create_credited(0)));
        (Duration::ZERO, create_updates(results, &[], true))
    }));
    let legs = vec![Leg { to: 1, amount: 1 }; LEG_COUNT_MAX];
    let mut transfers = vec![DetailedTransfer::from_legs(TransferId::max(), 0, legs, 0).unwrap()];
    transfers.resize_with(BATCH_LENGTH_MAX, || create_transfer(0, 1).into());
    client.transfer_detailed(transfers, Wait::Saved).await.unwrap();
    assert_eq!(*lengths.lock(), [BATCH_LENGTH_MAX - 15, 15]);
}

#[tokio::test(start_paused = true)]
async fn the_next_batch_follows_a_response_without_results() {
    let (cluster, client) = MockCluster::start();
    cluster.lock_state().scripts.push_back(vec![create_updates([], &[], false)]);
    let transfers = Vec::from_iter((0..=BATCH_LENGTH_MAX).map(|_| create_transfer(0, 1)));
    let start = Instant::now();
    tokio::spawn(async move { client.transfer(transfers, Wait::Saved).await });
    while cluster.lock_state().attempts.len() < 2 {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    assert_eq!(cluster.lock_state().attempts[1].1.len(), 1);
    assert!(start.elapsed() < Duration::from_millis(10), "{:?}", start.elapsed());
}
