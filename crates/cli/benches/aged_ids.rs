//! Measures random ids on real nodes whose id index is many times their 16 MiB history cache.
//!
//! `cargo bench -p bursa --bench aged_ids -- [NODES] [MULTIPLE]...` ages one shard to each multiple
//! in turn. The default is one node, at 10 and 100, which takes up to 7 GB under `target/`.
//! It needs `fio`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bursa_client::{Client, create_transfer_id};
use bursa_protocol::{
    AccountId, LedgerConfig, NodeId, NodeStatus, Transfer, TransferId, TransferResult, Wait,
};
use bursa_server::{
    Host, InitOptions, LocalCluster, Tuning, find_free_base_port, get_node_directory, init_cluster,
    write_tuning,
};
use bursa_storage::{Disk, OsDisk, parse_id_index_name};
use futures::{StreamExt, TryStreamExt, stream};

const CACHE_MIB: u64 = 16;

/// Lets ageing run at the speed of memory.
const AGEING_CACHE_MIB: u64 = 4096;

/// More than arrive between two rewrites of the largest run, so that one is part of the cost.
const FLOOD_ID_COUNT: u64 = 3 << 20;

const BATCH_LENGTH: u64 = 4096;
const BATCHES_IN_FLIGHT: usize = 8;
const PROBE_INTERVAL: Duration = Duration::from_millis(10);
const READY_TIMEOUT: Duration = Duration::from_secs(120);

const FLOOD_PAYER: AccountId = 0;
const ORDERED_PAYER: AccountId = 1;
const RANDOM_PAYER: AccountId = 2;
const PAYEE: AccountId = 3;

struct Bench {
    directory: PathBuf,
    nodes: LocalCluster,
    client: Client,
    aged_count: u64,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let numbers: Vec<u64> = std::env::args().filter_map(|text| text.parse().ok()).collect();
    let (&node_count, multiples) = numbers.split_first().unwrap_or((&1, &[10, 100]));
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let mut bench = Bench::start(directory.path(), node_count as usize).await?;
    for &multiple in multiples {
        bench.age(multiple * (CACHE_MIB << 20)).await?;
        println!("{node_count} nodes, {} ids, index {multiple} times the cache:", bench.aged_count);
        bench.restart(CACHE_MIB).await?;
        bench.wait_for_merges().await?;
        for _ in 0..3 {
            bench.measure_flood().await?;
        }
        if node_count > 1 {
            bench.measure_leader_change().await?;
        }
    }
    Ok(())
}

impl Bench {
    async fn start(directory: &Path, node_count: usize) -> anyhow::Result<Self> {
        init_cluster(&InitOptions {
            archive: None,
            data_directory: directory.into(),
            hosts: vec![Host::loopback(); node_count],
            base_port: find_free_base_port(node_count)?,
            ledger: LedgerConfig {
                account_count: PAYEE + 1,
                initial_balance: 1 << 40,
                ..LedgerConfig::new(1, 500)
            },
            replica_count: Default::default(),
            currency_decimals: 2,
            assets: Default::default(),
            tls_names: Default::default(),
            tls: false,
        })?;
        let mut nodes = LocalCluster::start(env!("CARGO_BIN_EXE_bursa").as_ref(), directory)?;
        let client = nodes.wait_until_ready(READY_TIMEOUT).await?;
        Ok(Self { directory: directory.into(), nodes, client, aged_count: 0 })
    }

    async fn restart(&mut self, cache_mib: u64) -> anyhow::Result<()> {
        let tuning = Tuning { history_cache_mib: Some(cache_mib), ..Tuning::default() };
        write_tuning(&self.directory, &tuning)?;
        for node in 0..self.nodes.get_node_count() as NodeId {
            self.nodes.kill_node(node)?;
            self.nodes.start_node(node)?;
        }
        self.client = self.nodes.wait_until_ready(READY_TIMEOUT).await?;
        Ok(())
    }

    /// Uses counters as ids. They hash like random ones, and keep the segments small.
    async fn age(&mut self, index_bytes: u64) -> anyhow::Result<()> {
        self.restart(AGEING_CACHE_MIB).await?;
        while self.get_leader_status().await?.id_index.disk_bytes < index_bytes {
            let counter = AtomicU64::new(self.aged_count);
            let create_id = || TransferId::from_u64_pair(counter.fetch_add(1, Relaxed) << 16, 0);
            send_flood(&self.client, 1 << 20, create_id).await?;
            self.aged_count = counter.into_inner();
        }
        Ok(())
    }

    /// The runs were merged for a large cache, so the small one first rewrites them.
    async fn wait_for_merges(&self) -> anyhow::Result<()> {
        let start = Instant::now();
        loop {
            let before = self.get_leader_status().await?.id_index.page_reads;
            send_flood(&self.client, BATCH_LENGTH, create_random_id).await?;
            let page_reads = self.get_leader_status().await?.id_index.page_reads - before;
            if page_reads < BATCH_LENGTH * 11 / 10 {
                println!("  one read per id after {:.1?} on the small cache", start.elapsed());
                return Ok(());
            }
            ensure!(start.elapsed() < READY_TIMEOUT, "{page_reads} reads for {BATCH_LENGTH} ids");
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }

    async fn measure_flood(&self) -> anyhow::Result<()> {
        let before = self.get_leader_status().await?;
        let state = get_node_directory(&self.directory, before.node).join("state");
        let read_limit = measure_random_reads(&state)?;
        let is_evicting = Arc::new(AtomicBool::new(true));
        let evictor = std::thread::spawn({
            let is_evicting = is_evicting.clone();
            move || evict_index_pages(&state, &is_evicting)
        });
        let sleep = async {
            tokio::time::sleep(Duration::from_secs(10)).await;
            Ok(())
        };
        let quiet = self.probe_during(sleep).await?;
        let (before, start) = (self.get_leader_status().await?, Instant::now());
        let flood = send_flood(&self.client, FLOOD_ID_COUNT, create_random_id);
        let flooded = self.probe_during(flood).await?;
        let (seconds, after) = (start.elapsed().as_secs_f64(), self.get_leader_status().await?);
        is_evicting.store(false, Relaxed);
        evictor.join().expect("the evictor does not panic")?;

        let count = FLOOD_ID_COUNT as f64;
        let page_reads = (after.id_index.page_reads - before.id_index.page_reads) as f64;
        println!(
            "  {:.0} ids/s, {:.1} us of CPU and {:.3} page reads per id, {:.0} bytes merged per id, {:.0}% of {read_limit:.0} reads/s, {} elections",
            count / seconds,
            (after.process.cpu_ms - before.process.cpu_ms) as f64 * 1e3 / count,
            page_reads / count,
            (after.id_index.merged_bytes - before.id_index.merged_bytes) as f64 / count,
            100.0 * page_reads / seconds / read_limit,
            after.replicas[0].term - before.replicas[0].term,
        );
        for ((name, quiet), flooded) in ["version 7", "random"].iter().zip(quiet).zip(flooded) {
            println!(
                "    a payer with {name} ids: alone {}; flooded {}",
                summarize(quiet),
                summarize(flooded)
            );
        }
        Ok(())
    }

    /// Stops the leader, which hands over at once, so the longest wait bounds the time to serve.
    async fn measure_leader_change(&mut self) -> anyhow::Result<()> {
        for _ in 0..3 {
            let leader = self.get_leader_status().await?.node;
            let (config, nodes) = (self.nodes.get_client_config().clone(), &mut self.nodes);
            let stop = async {
                tokio::time::sleep(Duration::from_millis(500)).await;
                tokio::task::block_in_place(|| nodes.stop_node(leader))?;
                tokio::time::sleep(Duration::from_secs(1)).await;
                Ok(())
            };
            let longest = probe_during(&config, stop).await?.map(|all| all.into_iter().max());
            println!("  longest wait across a leader change, version 7 and random: {longest:.1?}");
            self.nodes.start_node(leader)?;
            self.nodes.wait_until_ready(READY_TIMEOUT).await?;
            tokio::time::sleep(Duration::from_secs(5)).await;
        }
        Ok(())
    }

    async fn probe_during(
        &self,
        work: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<[Vec<Duration>; 2]> {
        probe_during(self.nodes.get_client_config(), work).await
    }

    async fn get_leader_status(&self) -> anyhow::Result<NodeStatus> {
        Ok(self.client.get_node_status(self.client.get_shard_status(0).await?.leader).await?)
    }
}

fn create_random_id() -> TransferId {
    TransferId::from_u128(rand::random::<u128>() & !(0xF << 76) | 4 << 76)
}

async fn send_transfers(
    client: &Client,
    from: AccountId,
    ids: Vec<TransferId>,
) -> anyhow::Result<()> {
    let transfers =
        ids.into_iter().map(|id| Transfer { id, from, to: PAYEE, amount: 1, max_fee: 0 });
    for result in client.transfer(transfers.collect(), Wait::Saved).await? {
        // A leader change can make the client resend.
        ensure!(matches!(result, TransferResult::Credited { .. }), "the result is {result:?}");
    }
    Ok(())
}

async fn send_flood(
    client: &Client,
    count: u64,
    create_id: impl Fn() -> TransferId,
) -> anyhow::Result<()> {
    let send_batch =
        |_| send_transfers(client, FLOOD_PAYER, (0..BATCH_LENGTH).map(|_| create_id()).collect());
    stream::iter(0..count / BATCH_LENGTH)
        .map(send_batch)
        .buffer_unordered(BATCHES_IN_FLIGHT)
        .try_collect()
        .await
}

/// Returns the latencies of two light payers, with version 7 and with random ids.
async fn probe_during(
    config: &bursa_client::ClientConfig,
    work: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<[Vec<Duration>; 2]> {
    let is_running = Arc::new(AtomicBool::new(true));
    let start_payer = |from, create_id: fn() -> TransferId| {
        let (config, is_running) = (config.clone(), is_running.clone());
        tokio::spawn(async move {
            let (client, mut latencies) = (Client::connect(&config).await?, Vec::new());
            while is_running.load(Relaxed) {
                let start = Instant::now();
                send_transfers(&client, from, vec![create_id()]).await?;
                latencies.push(start.elapsed());
                tokio::time::sleep(PROBE_INTERVAL).await;
            }
            anyhow::Ok(latencies)
        })
    };
    let ordered = start_payer(ORDERED_PAYER, create_transfer_id);
    let random = start_payer(RANDOM_PAYER, create_random_id);
    work.await?;
    is_running.store(false, Relaxed);
    Ok([ordered.await??, random.await??])
}

fn summarize(mut latencies: Vec<Duration>) -> String {
    latencies.sort_unstable();
    let [median, tail] = [50, 99].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    format!("p50 {median:.1?}, p99 {tail:.1?}")
}

fn list_index_files(state: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let mut files = OsDisk::open(state)?.list_files()?;
    files.retain(|file| parse_id_index_name(file).is_some());
    Ok(files.into_iter().map(|file| state.join(file)).collect())
}

/// Without this, the kernel's page cache would hold the whole index.
fn evict_index_pages(state: &Path, is_evicting: &AtomicBool) -> anyhow::Result<()> {
    while is_evicting.load(Relaxed) {
        // A merge may have removed a file.
        #[cfg(target_os = "linux")]
        for file in list_index_files(state)?.iter().flat_map(fs::File::open) {
            rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?;
        }
        std::thread::sleep(Duration::from_millis(50));
    }
    Ok(())
}

/// Returns the direct random reads per second that `fio` gets from the largest run.
fn measure_random_reads(state: &Path) -> anyhow::Result<f64> {
    let get_length = |file: &PathBuf| fs::metadata(file).map_or(0, |metadata| metadata.len());
    let file = list_index_files(state)?.into_iter().max_by_key(get_length).context("no index")?;
    let options = "--name=limit --readonly --rw=randread --bs=4k --direct=1 --ioengine=libaio \
        --iodepth=64 --time_based --runtime=5 --output-format=json --filename";
    let output = Command::new("fio").args(options.split_whitespace()).arg(file).output();
    let report: serde_json::Value =
        serde_json::from_slice(&output.context("cannot run fio")?.stdout)?;
    report["jobs"][0]["read"]["iops"].as_f64().context("fio reported no rate")
}
