//! Clients that never give a transfer up, as HTTP clients may. They have no `ClientCore`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bursa_gateway::{Backlog, BatchEnd, BatchGate, LoadShedder, RequestClass};
use bursa_ledger::RequestId;
use bursa_protocol::{LedgerConfig, Request, Response, Transfer, TransferId, TransferResult, Wait};
use bursa_simulator::{Cluster, ClusterOptions, Step, create_transfer_operation};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::overload::SLOW_CPU;

const BATCH_LENGTH: u64 = 1000;

/// The gateway resends a shed batch for this long before it answers.
const GATEWAY_DELAY: Duration = Duration::from_millis(150);
const CLIENT_TIMEOUT: Duration = Duration::from_secs(1);

/// The shedder gets the delay of the leader's CPU this often.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
const TOKEN: u64 = 1;

fn create_request(batch: u64) -> Request {
    let create_transfer = |index| {
        let id = TransferId::from_u64_pair(batch * BATCH_LENGTH + index + 1, 0);
        Transfer { id, from: 0, to: 1, amount: 1, max_fee: 0 }
    };
    let transfers = (0..BATCH_LENGTH).map(create_transfer).collect();
    Request::Shard { shard: 0, operation: create_transfer_operation(transfers, Wait::Saved) }
}

/// One request of a client.
struct Attempt {
    batch: u64,
    deadline: Duration,
    /// The client's wait before its next attempt.
    delay: Duration,
    settled_count: usize,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Send {
        batch: u64,
    },
    /// The client of a request gets its answer, or abandons it.
    End(RequestId),
    Sample,
}

/// Offers 25 batches per second to a shard that serves about 45, and for 2 s another 125. Returns the
/// number of batches that are unsettled 30 s later. A client waits for up to `delay_max` before
/// each resend. With `has_gate`, the batches pass a gateway that shares the leader's CPU.
fn count_unsettled_batches(delay_max: Duration, has_gate: bool) -> usize {
    let ledger =
        LedgerConfig { account_count: 2, initial_balance: 1 << 40, ..LedgerConfig::new(1, 500) };
    let mut cluster =
        Cluster::new(ClusterOptions { costs: SLOW_CPU, ..ClusterOptions::new(ledger, 3, 1) });
    let start = Duration::from_secs(2);
    while cluster.step(start).is_some() {}
    let leader = cluster.find_leader(0).expect("the shard has a leader");

    let steady_times = (0..34 * 25).map(|index| Duration::from_millis(40 * index));
    let surge_times = (0..2 * 125).map(|index| Duration::from_millis(2000 + 8 * index));
    let times = steady_times.chain(surge_times).zip(0..);
    let mut timers: BTreeSet<_> =
        times.map(|(time, batch)| (start + time, Timer::Send { batch })).collect();
    let mut unsettled_count = timers.len();
    timers.insert((start, Timer::Sample));
    let (mut gate, mut shedder) = (BatchGate::<Attempt>::default(), LoadShedder::default());
    let (mut rng, mut attempts) = (StdRng::seed_from_u64(1), BTreeMap::<_, Attempt>::new());
    while let Some(&(due, _)) = timers.first()
        && due < start + Duration::from_secs(34)
    {
        let step = cluster.step(due);
        let now = cluster.get_time();
        match step {
            Some(Step::Response(id, response)) => {
                let Some(attempt) = attempts.get_mut(&id) else { continue };
                if let Response::Transfers(updates) = &response {
                    let results = updates.results.iter();
                    attempt.settled_count += results
                        .filter(|it| matches!(it.1, TransferResult::Credited { .. }))
                        .count();
                }
                if response.is_last() {
                    let is_settled = attempt.settled_count == BATCH_LENGTH as usize;
                    let delay = if is_settled { Duration::ZERO } else { GATEWAY_DELAY };
                    timers.insert((now + delay, Timer::End(id)));
                }
            }
            Some(_) => {}
            None => match timers.pop_first().expect("a timer is due").1 {
                Timer::Send { batch } => {
                    let (deadline, delay) =
                        (now + CLIENT_TIMEOUT, rng.random_range(Duration::ZERO..=delay_max));
                    timers.insert((deadline + delay, Timer::Send { batch }));
                    let attempt = Attempt { batch, deadline, delay, settled_count: 0 };
                    gate.push_waiter(attempt, |it| it.deadline <= now, now);
                }
                Timer::End(id) => {
                    let Some(attempt) = attempts.remove(&id) else { continue };
                    let Attempt { batch, deadline, delay, settled_count } = attempt;
                    let mut end = BatchEnd::Abandoned;
                    if now < deadline {
                        timers.remove(&(deadline + delay, Timer::Send { batch }));
                        let shed_count = BATCH_LENGTH as usize - settled_count;
                        end = BatchEnd::from_shed_count(shed_count, BATCH_LENGTH as usize);
                        if shed_count == 0 {
                            unsettled_count -= 1;
                        } else {
                            timers.insert((now + delay, Timer::Send { batch }));
                        }
                    }
                    let end = if has_gate { end } else { BatchEnd::Answered };
                    gate.close_batch(end, shedder.has_standing_queue(TOKEN), now);
                }
                Timer::Sample => {
                    let backlog =
                        Backlog { delay: cluster.get_cpu_delay(leader), is_crowded: false };
                    shedder
                        .admit_request(RequestClass::LargeBatch, TOKEN, backlog, now - start)
                        .unwrap();
                    timers.insert((now + SAMPLE_INTERVAL, Timer::Sample));
                }
            },
        }
        while let Some(attempt) = gate.grant_turn() {
            if attempt.deadline <= now {
                gate.return_turn();
                continue;
            }
            let id = cluster.send_request(leader, create_request(attempt.batch));
            timers.insert((attempt.deadline, Timer::End(id)));
            attempts.insert(id, attempt);
        }
    }
    unsettled_count
}

#[test]
fn a_surge_ends_if_clients_back_off() {
    for has_gate in [false, true] {
        let count = count_unsettled_batches(Duration::from_secs(5), has_gate);
        assert!(count < 25, "{count} batches are unsettled with has_gate = {has_gate}");
    }
}

#[test]
fn a_surge_ends_if_clients_resend_without_waiting() {
    let count = count_unsettled_batches(Duration::ZERO, true);
    assert!(count < 25, "the resends keep the shard overloaded: {count} batches are unsettled");
}

/// The binary protocol has no `BatchGate`.
#[test]
#[should_panic(expected = "the resends keep the shard overloaded")]
fn known_issue_a_surge_lasts_if_binary_clients_resend_without_waiting() {
    let count = count_unsettled_batches(Duration::ZERO, false);
    assert!(count < 25, "the resends keep the shard overloaded: {count} batches are unsettled");
}
