//! Measures the CPU time per transfer of each step, for 64 shards on one thread.
//!
//! `cargo run --release -p bursa-ledger --example throughput -- [TRANSFERS_PER_ENTRY] [QUOTA]`

#![allow(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use std::time::{Duration, Instant};

use bursa_ledger::{IdIndex, Leader, LeaderOptions, Ledger, Output};
use bursa_protocol::*;
use rand::prelude::*;

/// The allocator of the `bursa` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHARD_COUNT: u32 = 64;
const ACCOUNTS_PER_SHARD: u64 = 625_000;
const TRANSFER_COUNT: u64 = 10_000_000;
const ENTRY_INTERVAL: Duration = Duration::from_millis(5);

/// Every id is new, so the history is left out of the measurement.
struct EmptyIndex;

impl IdIndex for EmptyIndex {
    fn find_settled(&mut self, _: &[Transfer], _first_event: u64, _: &mut Vec<(usize, Record)>) {}
}

#[derive(Default)]
struct Totals {
    build: Duration,
    apply: Duration,
    exchange: Duration,
    record_count: usize,
    entry_bytes: usize,
    message_count: usize,
}

fn main() {
    let get_argument = |index, default: u64| {
        std::env::args().nth(index).map_or(default, |text| text.parse().expect("an integer"))
    };
    let batch_length = get_argument(1, 250);
    let config = LedgerConfig {
        account_count: ACCOUNTS_PER_SHARD * u64::from(SHARD_COUNT),
        initial_balance: 1 << 32,
        receipt_quota: get_argument(2, 500_000),
        ..LedgerConfig::new(SHARD_COUNT, 500)
    };
    let mut now = Time::default();
    let create_shard = |shard| {
        let ledger = Ledger::new(config, shard);
        (Leader::new(&ledger, LeaderOptions::default(), 1, now), ledger)
    };
    let mut shards: Vec<_> = (0..SHARD_COUNT).map(create_shard).collect();
    let (mut random, mut totals) = (SmallRng::seed_from_u64(1), Totals::default());
    let round_count = TRANSFER_COUNT / batch_length / u64::from(SHARD_COUNT);
    for round in 0..round_count {
        now.monotonic += ENTRY_INTERVAL;
        for shard in 0..SHARD_COUNT {
            let draw = |_| draw_transfer(&mut random, shard, round);
            let transfers = (0..batch_length).map(draw).collect();
            run_entry(&mut shards, shard, transfers, now, &mut totals);
        }
    }

    let transfer_count = (round_count * batch_length * u64::from(SHARD_COUNT)) as f64;
    let record_count = totals.record_count as f64;
    let get_ns = |time: Duration, count| time.as_nanos() as f64 / count;
    println!(
        "per transfer: build {:.0} ns, exchange {:.0} ns, {:.2} records, {:.2} messages; \
         per record: apply {:.0} ns, {:.1} entry bytes",
        get_ns(totals.build, transfer_count),
        get_ns(totals.exchange, transfer_count),
        record_count / transfer_count,
        totals.message_count as f64 / transfer_count,
        get_ns(totals.apply, record_count),
        totals.entry_bytes as f64 / record_count,
    );
}

/// Payer and payee are uniform, which is the worst case for the CPU caches.
fn draw_transfer(random: &mut SmallRng, shard: ShardId, round: u64) -> Transfer {
    let shard_count = u64::from(SHARD_COUNT);
    Transfer {
        id: TransferId::from_u64_pair(round << 16 | random.random_range(0..4096), random.random()),
        from: random.random_range(0..ACCOUNTS_PER_SHARD) * shard_count + u64::from(shard),
        to: random.random_range(0..ACCOUNTS_PER_SHARD * shard_count),
        amount: random.random_range(1..5000),
        max_fee: random.random_range(0..100),
    }
}

fn run_entry(
    shards: &mut [(Leader, Ledger)],
    shard: ShardId,
    transfers: Vec<Transfer>,
    now: Time,
    totals: &mut Totals,
) {
    let (leader, ledger) = &mut shards[shard as usize];
    let mut output = Output::default();
    let start = Instant::now();
    leader.submit(
        0,
        LedgerOperation::Transfer { transfers, wait: Wait::Credited },
        now,
        &mut output,
    );
    let entry = leader.build_entry(ledger, &mut EmptyIndex, now);
    let built = Instant::now();
    ledger
        .apply(&entry, &mut |_, records| totals.record_count += records.get_length())
        .expect("the leader's own entry applies");
    let applied = Instant::now();
    leader.complete_entry(ledger, now, &mut output);
    totals.message_count += output.messages.len();
    for (peer, message) in output.messages {
        let (leader, ledger) = &mut shards[peer as usize];
        leader.receive(ledger, shard, message, now, &mut Output::default());
    }
    totals.build += built - start;
    totals.apply += applied - built;
    totals.exchange += applied.elapsed();
    totals.entry_bytes += entry.len();
}
