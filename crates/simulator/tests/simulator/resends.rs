//! Clients that never give a transfer up, as HTTP clients may. They have no `ClientCore`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bursa_protocol::{LedgerConfig, Request, Response, Transfer, TransferId, TransferResult, Wait};
use bursa_simulator::{Cluster, ClusterOptions, Step, create_transfer_operation};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::overload::SLOW_CPU;

const BATCH_LENGTH: u64 = 1000;

/// The gateway resends a shed batch for this long before it answers.
const GATEWAY_DELAY: Duration = Duration::from_millis(150);
const CLIENT_TIMEOUT: Duration = Duration::from_secs(1);

fn create_request(batch: u64) -> Request {
    let create_transfer = |index| {
        let id = TransferId::from_u64_pair(batch * BATCH_LENGTH + index + 1, 0);
        Transfer { id, from: 0, to: 1, amount: 1, max_fee: 0 }
    };
    let transfers = (0..BATCH_LENGTH).map(create_transfer).collect();
    Request::Shard { shard: 0, operation: create_transfer_operation(transfers, Wait::Saved) }
}

/// Offers 25 batches per second to a shard that serves about 45, and for 2 s another 125. Returns the
/// number of batches that are unsettled 30 s later. A client waits for up to `delay_max` before
/// each resend.
fn count_unsettled_batches(delay_max: Duration) -> usize {
    let ledger =
        LedgerConfig { account_count: 2, initial_balance: 1 << 40, ..LedgerConfig::new(1, 500) };
    let mut cluster =
        Cluster::new(ClusterOptions { costs: SLOW_CPU, ..ClusterOptions::new(ledger, 3, 1) });
    let start = Duration::from_secs(2);
    while cluster.step(start).is_some() {}
    let leader = cluster.find_leader(0).expect("the shard has a leader");

    let steady_times = (0..34 * 25).map(|index| Duration::from_millis(40 * index));
    let surge_times = (0..2 * 125).map(|index| Duration::from_millis(2000 + 8 * index));
    let mut due_batches: BTreeSet<_> =
        steady_times.chain(surge_times).map(|time| start + time).zip(0..).collect();
    let mut rng = StdRng::seed_from_u64(1);
    // The batch, deadline, delay before a resend, and settled transfers of each request.
    let mut requests = BTreeMap::new();
    while let Some(&(due, batch)) = due_batches.first()
        && due < start + Duration::from_secs(34)
    {
        match cluster.step(due) {
            None => {
                due_batches.pop_first();
                let delay = rng.random_range(Duration::ZERO..=delay_max);
                let id = cluster.send_request(leader, create_request(batch));
                requests.insert(id, (batch, due + CLIENT_TIMEOUT, delay, 0));
                due_batches.insert((due + CLIENT_TIMEOUT + delay, batch));
            }
            Some(Step::Response(id, response)) => {
                let (batch, deadline, delay, settled_count) =
                    requests.get_mut(&id).expect("it was sent");
                if let Response::Transfers(updates) = &response {
                    let results = updates.results.iter();
                    *settled_count += results
                        .filter(|it| matches!(it.1, TransferResult::Credited { .. }))
                        .count();
                }
                if response.is_last()
                    && cluster.get_time() < *deadline
                    && due_batches.remove(&(*deadline + *delay, *batch))
                    && *settled_count < BATCH_LENGTH as usize
                {
                    due_batches.insert((cluster.get_time() + GATEWAY_DELAY + *delay, *batch));
                }
            }
            Some(_) => {}
        }
    }
    due_batches.len()
}

#[test]
fn a_surge_ends_if_clients_back_off() {
    let count = count_unsettled_batches(Duration::from_secs(5));
    assert!(count < 25, "{count} batches are unsettled");
}

#[test]
#[should_panic(expected = "the resends keep the shard overloaded")]
fn known_issue_a_surge_lasts_if_clients_resend_without_waiting() {
    let count = count_unsettled_batches(Duration::ZERO);
    assert!(count < 25, "the resends keep the shard overloaded: {count} batches are unsettled");
}
