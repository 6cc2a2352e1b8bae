//! Measures what waiting consumers of the event feed cost three local nodes, and how late their
//! events are. Each consumer checks that it misses and repeats no event.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::ensure;
use bursa_client::{Client, LATEST_FEED_CURSOR, create_transfer_id};
use bursa_protocol::{Scope, Transfer, Wait};
use bursa_server::{LocalCluster, find_free_base_port};
use clap::Parser;
use serde::Deserialize;

const ACCOUNT_COUNT: u64 = 100_000;
const WARM_UP_DURATION: Duration = Duration::from_secs(3);

#[derive(Parser)]
struct Arguments {
    /// The `bursa` executable
    executable: PathBuf,
    #[arg(long, default_value_t = 1000)]
    consumers: usize,
    /// The number of tokens that the consumers use in turn
    #[arg(long, default_value_t = 1)]
    tokens: usize,
    /// Transfers per second
    #[arg(long, default_value_t = 100)]
    rate: u32,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
}

#[derive(Deserialize)]
struct Page {
    events: Vec<Event>,
    next_cursor: String,
}

#[derive(Deserialize)]
struct Event {
    shard: u32,
    index: u64,
    unix_ms: u64,
}

#[derive(Default)]
struct Phase {
    is_measuring: AtomicBool,
    has_ended: AtomicBool,
}

/// What one consumer received during the measurement.
#[derive(Default)]
struct Tally {
    page_count: usize,
    /// From the time in each event to its arrival.
    delays_ms: Vec<u64>,
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    rlimit::increase_nofile_limit(u64::MAX)?;
    let directory = tempfile::tempdir()?;
    let data_directory = directory.path().join("cluster");
    let mut init = Command::new(&arguments.executable);
    init.args(["init", "--nodes", "3", "--shards", "64", "--initial-balance", "1000000"]);
    init.args(["--accounts", &ACCOUNT_COUNT.to_string()]);
    init.args(["--base-port", &find_free_base_port(3)?.to_string(), "--data-dir"]);
    ensure!(init.arg(&data_directory).output()?.status.success(), "init failed");
    let mut cluster = LocalCluster::start(&arguments.executable, &data_directory)?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let client = runtime.block_on(cluster.wait_until_ready(Duration::from_secs(60)))?;
    let create_token =
        |index| runtime.block_on(client.create_token(&format!("feed-{index}"), Scope::Read));
    let tokens = (0..arguments.tokens).map(create_token).collect::<Result<Vec<_>, _>>()?;
    let start = runtime.block_on(client.get_feed_page(LATEST_FEED_CURSOR, 1, Duration::ZERO))?;
    runtime.spawn(send_transfers(client, arguments.rate));

    let (endpoints, phase) = (&cluster.get_client_config().endpoints, Phase::default());
    let measure_cores = || {
        thread::sleep(WARM_UP_DURATION);
        let (cpu_seconds, started_at) = (cluster.get_usage().cpu_seconds, Instant::now());
        phase.is_measuring.store(true, Ordering::Relaxed);
        thread::sleep(Duration::from_secs(arguments.seconds));
        phase.is_measuring.store(false, Ordering::Relaxed);
        (cluster.get_usage().cpu_seconds - cpu_seconds) / started_at.elapsed().as_secs_f64()
    };
    let baseline_cores = measure_cores();
    let (cores, tallies) = thread::scope(|scope| {
        let targets = endpoints.iter().cycle().zip(tokens.iter().cycle());
        let consumers =
            Vec::from_iter(targets.take(arguments.consumers).map(|(endpoint, token)| {
                scope.spawn(|| consume_feed(endpoint, token, start.next_cursor.clone(), &phase))
            }));
        let cores = measure_cores();
        phase.has_ended.store(true, Ordering::Relaxed);
        let tallies = consumers.into_iter().map(|it| it.join().expect("a consumer panicked"));
        anyhow::Ok((cores, tallies.collect::<anyhow::Result<Vec<_>>>()?))
    })?;

    let page_count: usize = tallies.iter().map(|tally| tally.page_count).sum();
    let mut delays_ms = Vec::from_iter(tallies.into_iter().flat_map(|tally| tally.delays_ms));
    ensure!(!delays_ms.is_empty(), "no consumer received an event");
    delays_ms.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| delays_ms[delays_ms.len() * percent / 100]);
    println!(
        "{baseline_cores:.2} cores without consumers and {cores:.2} with them; {} pages/s; events \
         arrive after {p50} ms (p50) and {p99} ms (p99)",
        page_count as u64 / arguments.seconds
    );
    Ok(())
}

async fn send_transfers(client: Client, rate: u32) {
    let mut interval = tokio::time::interval(Duration::from_secs(1) / rate);
    loop {
        interval.tick().await;
        let [from, to] = [(); 2].map(|()| rand::random_range(0..ACCOUNT_COUNT));
        let transfer = Transfer { id: create_transfer_id(), from, to, amount: 1, max_fee: 0 };
        let client = client.clone();
        tokio::spawn(async move { client.transfer(vec![transfer], Wait::Saved).await });
    }
}

fn consume_feed(
    endpoint: &str,
    token: &str,
    mut cursor: String,
    phase: &Phase,
) -> anyhow::Result<Tally> {
    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    let (mut tally, mut last_indexes) = (Tally::default(), BTreeMap::new());
    while !phase.has_ended.load(Ordering::Relaxed) {
        let request = agent.get(format!("{endpoint}/v1/events?wait_ms=5000&cursor={cursor}"));
        let mut response = request.header("Authorization", format!("Bearer {token}")).call()?;
        let page: Page = serde_json::from_slice(&response.body_mut().read_to_vec()?)?;
        let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        // The halves of a local transfer share an index, and no page splits them.
        for record in page.events.chunk_by(|a, b| (a.shard, a.index) == (b.shard, b.index)) {
            let Event { shard, index, .. } = record[0];
            let last_index = last_indexes.insert(shard, index);
            ensure!(
                last_index.is_none_or(|last| index == last + 1),
                "{index} follows {last_index:?}"
            );
        }
        if phase.is_measuring.load(Ordering::Relaxed) {
            tally.page_count += 1;
            tally.delays_ms.extend(page.events.iter().map(|it| now_ms.saturating_sub(it.unix_ms)));
        }
        cursor = page.next_cursor;
    }
    Ok(tally)
}
