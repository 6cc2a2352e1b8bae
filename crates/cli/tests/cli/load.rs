//! Background transfers for tests that inject faults, and the check of their outcome.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use bursa_client::{Client, create_transfer_id};
use bursa_protocol::{Amount, Transfer, TransferResult, Wait};
use bursa_server::{Tuning, write_tuning};
use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::support::{TIMEOUT, TestCluster, TestDirectory, wait_until};

pub const SHARD_COUNT: u32 = 8;
const ACCOUNT_COUNT: u64 = 256;
const INITIAL_BALANCE: Amount = 1_000_000_000;

const SENDER_COUNT: u64 = 4;
const BATCH_LENGTH: usize = 64;
const BATCH_DELAY: Duration = Duration::from_millis(5);

/// Saved transfers that count as progress.
const PROGRESS_COUNT: usize = 4_000;

pub struct Load {
    progress: Arc<Progress>,
    thread: Option<JoinHandle<Outcomes>>,
}

#[derive(Default)]
struct Progress {
    saved_count: AtomicUsize,
    longest_latency_us: AtomicU64,
    is_stopped: AtomicBool,
}

/// Every transfer that was sent, with what its sender was told.
pub struct Outcomes(Vec<(Transfer, TransferResult)>);

/// Returns the flags of `bursa init` for the accounts that [`Load`] uses.
pub fn create_init_flags() -> String {
    format!("--shards {SHARD_COUNT} --accounts {ACCOUNT_COUNT} --initial-balance {INITIAL_BALANCE}")
}

pub fn start_cluster(node_count: usize, tuning: &Tuning) -> TestCluster {
    let directory = TestDirectory::init_cluster(node_count, &create_init_flags());
    write_tuning(&directory.get_data_directory(), tuning).unwrap();
    TestCluster::launch(directory)
}

impl Load {
    /// Returns once transfers are being saved. A sender gives a batch up after `timeout`.
    pub fn start(cluster: &TestCluster, timeout: Duration) -> Self {
        let progress = Arc::<Progress>::default();
        let (config, shared) = (cluster.nodes.get_client_config().clone(), Arc::clone(&progress));
        let run_senders = async move {
            let client = Client::connect(&config).await.unwrap().with_timeout(timeout);
            let senders = (0..SENDER_COUNT).map(|seed| send_transfers(&client, seed, &shared));
            Outcomes(join_all(senders).await.concat())
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let thread = std::thread::spawn(move || runtime.block_on(run_senders));
        let load = Self { progress, thread: Some(thread) };
        load.wait_for_progress();
        load
    }

    #[track_caller]
    pub fn wait_for_progress(&self) {
        let get_count = || self.progress.saved_count.load(Ordering::Relaxed);
        let expected_count = get_count() + PROGRESS_COUNT;
        wait_until("more transfers are saved", || get_count() >= expected_count);
    }

    /// Returns the longest time that a batch has taken since the last call. Each spans all shards.
    pub fn take_longest_latency(&self) -> Duration {
        Duration::from_micros(self.progress.longest_latency_us.swap(0, Ordering::Relaxed))
    }

    pub fn stop(mut self) -> Outcomes {
        let thread = self.thread.take().unwrap();
        drop(self);
        thread.join().unwrap()
    }

    /// Stops, and requires that every transfer succeeded and moved its money once.
    pub fn assert_no_failure(self, cluster: &TestCluster) {
        self.stop_without_failure().assert_settled_once(cluster);
    }

    pub fn stop_without_failure(self) -> Outcomes {
        self.wait_for_progress();
        let outcomes = self.stop();
        let failures: Vec<_> = outcomes.0.iter().filter(|(_, result)| !is_saved(result)).collect();
        assert!(failures.is_empty(), "{} failed, such as {:?}", failures.len(), failures[0]);
        outcomes
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.progress.is_stopped.store(true, Ordering::Relaxed);
    }
}

async fn send_transfers(
    client: &Client,
    seed: u64,
    progress: &Progress,
) -> Vec<(Transfer, TransferResult)> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let wait = if seed.is_multiple_of(2) { Wait::Saved } else { Wait::Credited };
    let mut outcomes = Vec::new();
    while !progress.is_stopped.load(Ordering::Relaxed) {
        let transfers: Vec<_> = (0..BATCH_LENGTH).map(|_| draw_transfer(&mut rng)).collect();
        let sent_at = Instant::now();
        let results = client.transfer(transfers.clone(), wait).await.unwrap();
        let latency_us = sent_at.elapsed().as_micros() as u64;
        progress.longest_latency_us.fetch_max(latency_us, Ordering::Relaxed);
        let saved_count = results.iter().filter(|result| is_saved(result)).count();
        progress.saved_count.fetch_add(saved_count, Ordering::Relaxed);
        outcomes.extend(transfers.into_iter().zip(results));
        tokio::time::sleep(BATCH_DELAY).await;
    }
    outcomes
}

fn draw_transfer(rng: &mut SmallRng) -> Transfer {
    let from = rng.random_range(0..ACCOUNT_COUNT);
    let to = (from + rng.random_range(1..ACCOUNT_COUNT)) % ACCOUNT_COUNT;
    Transfer { id: create_transfer_id(), from, to, amount: rng.random_range(1..1000), max_fee: 0 }
}

fn is_saved(result: &TransferResult) -> bool {
    matches!(result, TransferResult::Saved { .. } | TransferResult::Credited { .. })
}

impl Outcomes {
    pub fn append(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Resends every transfer until it is credited. One that was saved must be replayed with its
    /// first sequence, and the balances must show each transfer exactly once.
    pub fn assert_settled_once(&self, cluster: &TestCluster) {
        let mut pending = self.0.clone();
        wait_until("every transfer is credited", || {
            let transfers = pending.iter().map(|&(transfer, _)| transfer).collect();
            let results = cluster.block_on(cluster.client.transfer(transfers, Wait::Credited));
            let mut results = results.unwrap().into_iter();
            pending.retain(|&(transfer, first)| {
                !check_resend(transfer, first, results.next().unwrap())
            });
            pending.is_empty()
        });

        let mut expected = vec![INITIAL_BALANCE; ACCOUNT_COUNT as usize];
        for (transfer, _) in &self.0 {
            expected[transfer.from as usize] -= transfer.amount;
            expected[transfer.to as usize] += transfer.amount;
        }
        let accounts = cluster.block_on(cluster.client.get_accounts((0..ACCOUNT_COUNT).collect()));
        let balances = accounts.unwrap().into_iter().map(|account| account.unwrap().balance);
        assert_eq!(balances.collect::<Vec<_>>(), expected);
        cluster.assert_audit(ACCOUNT_COUNT * INITIAL_BALANCE);
    }
}

/// Returns whether the transfer is credited.
fn check_resend(transfer: Transfer, first: TransferResult, resend: TransferResult) -> bool {
    use TransferResult::{Credited, Rejected, Saved, Unknown};
    let is_consistent = match (first, resend) {
        (Rejected { .. }, _) | (_, Rejected { .. }) => false,
        (_, Unknown { .. }) => true,
        (Credited { fee, sequence, .. }, _) => resend == Credited { fee, sequence, replayed: true },
        (Saved { fee, sequence, .. }, _) => {
            resend == Saved { fee, sequence, replayed: true }
                || resend == Credited { fee, sequence: Some(sequence), replayed: true }
        }
        _ => true,
    };
    assert!(is_consistent, "{transfer:?} was {first:?}, and then {resend:?}");
    matches!(resend, Credited { .. })
}

/// Starts a load whose senders outlast any failover.
pub fn start_load(cluster: &TestCluster) -> Load {
    Load::start(cluster, TIMEOUT)
}
