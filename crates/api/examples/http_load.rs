//! Closed-loop load on `POST /v1/transfers` of an otherwise idle plain-HTTP cluster, or on holds.
//!
//! Ids are unique, and account ranks are log-uniform, which approximates Zipf with exponent 1.
//! Every result is checked, and at the end every balance is compared with the paid transfers.

use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bursa_client::{Client, ClientConfig, create_transfer_id};
use bursa_protocol::{PAGE_LENGTH_MAX, Transfer};
use clap::Parser;
use futures::future::try_join_all;
use hdrhistogram::Histogram;
use rand::Rng;
use serde::Deserialize;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use uuid::Uuid;

/// The time after the load within which every saved transfer must be credited.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Parser)]
struct Arguments {
    /// The cluster's client.toml. The cluster needs funded genesis accounts.
    config: PathBuf,
    #[arg(long, default_value_t = 1000)]
    batch_length: usize,
    /// Spread evenly over the nodes.
    #[arg(long, default_value_t = 96)]
    connections: usize,
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    /// Creates each batch as holds, and then captures them. Each of the two counts as an operation.
    #[arg(long)]
    holds: bool,
}

struct Load {
    config: ClientConfig,
    batch_length: usize,
    steps: &'static [Step],
    deadline: Instant,
    /// By account.
    expected_balances: Vec<AtomicI64>,
}

/// One request for a batch.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Transfer,
    Hold,
    Capture,
}

#[derive(Deserialize)]
struct Results<'a> {
    #[serde(borrow)]
    results: Vec<TransferResult<'a>>,
}

#[derive(Deserialize)]
struct TransferResult<'a> {
    id: Uuid,
    status: &'a str,
    replayed: bool,
}

#[tokio::main(worker_threads = 6)]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let config = ClientConfig::load(&arguments.config)?;
    let client = Client::connect(&config).await?;
    let expected_balances = read_balances(&client).await?.into_iter().map(AtomicI64::new).collect();
    let start = Instant::now();
    let deadline = start + Duration::from_secs(arguments.seconds);
    let load = Arc::new(Load {
        config,
        batch_length: arguments.batch_length,
        steps: if arguments.holds { &[Step::Hold, Step::Capture] } else { &[Step::Transfer] },
        deadline,
        expected_balances,
    });

    let tasks =
        (0..arguments.connections).map(|index| tokio::spawn(run_connection(load.clone(), index)));
    let (mut done_count, mut latencies_us) = (0, Histogram::<u64>::new(2)?);
    for outcome in try_join_all(tasks).await? {
        let (count, latencies) = outcome?;
        done_count += count;
        latencies_us += latencies;
    }
    let rate = done_count as f64 / start.elapsed().as_secs_f64();

    let expected: Vec<_> =
        load.expected_balances.iter().map(|balance| balance.load(Ordering::Relaxed)).collect();
    while read_balances(&client).await? != expected {
        ensure!(deadline.elapsed() < SETTLE_TIMEOUT, "the balances differ from the paid transfers");
    }
    let refused_count = latencies_us.len() * load.batch_length as u64 - done_count;
    let [p50, p99] =
        [0.5, 0.99].map(|quantile| latencies_us.value_at_quantile(quantile) as f64 / 1e3);
    println!("{rate:.0} operations/s, p50 {p50:.1} ms, p99 {p99:.1} ms, {refused_count} refused");
    Ok(())
}

/// Returns the balances of the genesis accounts, by id.
async fn read_balances(client: &Client) -> anyhow::Result<Vec<i64>> {
    let config = client.get_map().ledger;
    ensure!(config.account_count >= 2, "the cluster needs at least 2 genesis accounts");
    let mut balances = vec![0; config.account_count as usize];
    for shard in 0..config.shard_count {
        let slots = balances.iter_mut().skip(shard as usize).step_by(config.shard_count as usize);
        let mut shard_balances = Vec::new();
        while shard_balances.len() < slots.len() {
            let first_index = shard_balances.len() as u64;
            shard_balances.extend(client.get_balances(shard, first_index, PAGE_LENGTH_MAX).await?);
        }
        slots.zip(shard_balances).for_each(|(slot, balance)| *slot = balance as i64);
    }
    Ok(balances)
}

/// Returns the number of successful operations and the requests' latencies in microseconds.
async fn run_connection(load: Arc<Load>, index: usize) -> anyhow::Result<(u64, Histogram<u64>)> {
    let endpoint = &load.config.endpoints[index % load.config.endpoints.len()];
    let address = endpoint.strip_prefix("http://").context("the endpoints must be plain HTTP")?;
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    let mut stream = BufReader::new(stream);
    let (mut done_count, mut latencies_us) = (0, Histogram::new(2)?);
    let mut buffer = Vec::new();
    while Instant::now() < load.deadline {
        let transfers = create_transfers(&load);
        for &step in load.steps {
            encode_request(&load.config.token, step, &transfers, &mut buffer)?;
            let start = Instant::now();
            stream.write_all(&buffer).await?;
            read_response(&mut stream, &mut buffer).await?;
            latencies_us += start.elapsed().as_micros() as u64;
            done_count += check_results(&load, step, &transfers, &buffer)?;
        }
    }
    Ok((done_count, latencies_us))
}

fn create_transfers(load: &Load) -> Vec<Transfer> {
    let account_count = load.expected_balances.len() as u64;
    let mut rng = rand::rng();
    let mut draw_account = || (account_count as f64).powf(rng.random()) as u64 - 1;
    let first_id = create_transfer_id().as_u128();
    let create_transfer = |offset| {
        let (from, to) = (draw_account(), draw_account());
        let to = if to == from { to + 1 } else { to };
        Transfer {
            id: Uuid::from_u128(first_id + offset),
            from,
            to,
            amount: 1 + to % 100,
            max_fee: 0,
        }
    };
    (0..load.batch_length as u128).map(create_transfer).collect()
}

fn encode_request(
    token: &str,
    step: Step,
    transfers: &[Transfer],
    request: &mut Vec<u8>,
) -> anyhow::Result<()> {
    let mut body = Vec::with_capacity(100 * transfers.len() + 16);
    let (path, mut separator) = match step {
        Step::Transfer => ("/v1/transfers", r#"{"transfers":["#),
        Step::Hold => ("/v1/holds", r#"{"holds":["#),
        Step::Capture => ("/v1/holds/capture", r#"{"captures":["#),
    };
    for Transfer { id, from, to, amount, .. } in transfers {
        write!(body, r#"{separator}{{"id":"{id}","from":{from},"amount":"{amount}""#)?;
        match step {
            Step::Transfer => write!(body, r#","to":{to}}}"#)?,
            Step::Hold => write!(body, r#","to":{to},"expires_in_ms":60000}}"#)?,
            Step::Capture => body.push(b'}'),
        }
        separator = ",";
    }
    body.extend(b"]}");
    request.clear();
    write!(request, "POST {path} HTTP/1.1\r\nHost: bursa\r\nAuthorization: Bearer {token}\r\n")?;
    write!(request, "Content-Type: application/json\r\nContent-Length: {}\r\n\r\n", body.len())?;
    request.append(&mut body);
    Ok(())
}

async fn read_response(
    stream: &mut BufReader<TcpStream>,
    body: &mut Vec<u8>,
) -> anyhow::Result<()> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        ensure!(stream.read_line(&mut head).await? > 0, "the node closed the connection");
    }
    ensure!(head.starts_with("HTTP/1.1 200"), "unexpected response: {head}");
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
    body.resize(length.context("the response has no content-length")?.parse()?, 0);
    stream.read_exact(body).await?;
    Ok(())
}

/// Applies the paid transfers to the expected balances, and returns how many succeeded.
fn check_results(
    load: &Load,
    step: Step,
    transfers: &[Transfer],
    body: &[u8],
) -> anyhow::Result<u64> {
    let Results { results } = serde_json::from_str(str::from_utf8(body)?)?;
    ensure!(
        results.len() == transfers.len(),
        "{} results for {} transfers",
        results.len(),
        transfers.len()
    );
    let mut done_count = 0;
    for (&Transfer { id, from, to, amount, .. }, result) in transfers.iter().zip(results) {
        ensure!(result.id == id && !result.replayed, "wrong result for transfer {id}");
        if step == Step::Hold {
            ensure!(result.status == "held", "{id} is {}", result.status);
            done_count += 1;
        } else if result.status != "retry_later" {
            ensure!(matches!(result.status, "saved" | "credited"), "{id} is {}", result.status);
            load.expected_balances[from as usize].fetch_sub(amount as i64, Ordering::Relaxed);
            load.expected_balances[to as usize].fetch_add(amount as i64, Ordering::Relaxed);
            done_count += 1;
        }
    }
    Ok(done_count)
}
