//! Measures the CPU time per transfer of each step, for 64 shards on one thread.
//!
//! `cargo run --release -p bursa-ledger --example throughput -- [TRANSFERS_PER_ENTRY] [QUOTA] [CLOSED]`
//!
//! `CLOSED` is how many accounts per million are closed first.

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
    fn find_settled(
        &mut self,
        _: &[Transfer],
        _first_event: u64,
        _: &mut Vec<(usize, bursa_protocol::DetailedRecord)>,
    ) {
    }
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
    let closed_per_million = get_argument(3, 0);
    let is_closed = |account: AccountId| {
        SmallRng::seed_from_u64(account).random_range(0..1_000_000) < closed_per_million
    };
    close_accounts(&mut shards, &mut now, is_closed);
    let (mut random, mut totals) = (SmallRng::seed_from_u64(1), Totals::default());
    let round_count = TRANSFER_COUNT / batch_length / u64::from(SHARD_COUNT);
    for round in 0..round_count {
        now.monotonic += ENTRY_INTERVAL;
        for shard in 0..SHARD_COUNT {
            let transfers = std::iter::repeat_with(|| draw_transfer(&mut random, shard, round));
            let transfers = transfers.filter(|it| !is_closed(it.from) && !is_closed(it.to));
            let transfers = transfers.take(batch_length as usize).collect();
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

/// Closes the accounts at 2,000 per shard and block, and prints what that costs.
fn close_accounts(
    shards: &mut [(Leader, Ledger)],
    now: &mut Time,
    is_closed: impl Fn(AccountId) -> bool,
) {
    let (open, closed): (Vec<_>, Vec<_>) =
        (0..ACCOUNTS_PER_SHARD * u64::from(SHARD_COUNT)).partition(|&id| !is_closed(id));
    let (start, mut totals) = (Instant::now(), Totals::default());
    // The empty blocks at the end let the last closures complete.
    for accounts in closed.chunks(2000 * SHARD_COUNT as usize).chain([&[][..]; 6]) {
        for &account in accounts {
            let sweep_to = open[account as usize % open.len()];
            let request = CloseRequest { account, sweep_to, may_sweep_frozen: false };
            let (leader, _) = &mut shards[get_shard(account, SHARD_COUNT) as usize];
            let operation = LedgerOperation::CloseAccount { request, freeze_version: 0 };
            leader.submit(0, operation, &mut Output::default());
        }
        for _ in 0..4 {
            now.monotonic += Duration::from_millis(125);
            (0..SHARD_COUNT)
                .for_each(|shard| run_entry(shards, shard, Vec::new(), *now, &mut totals));
        }
    }
    let elapsed = start.elapsed();
    for &account in &closed {
        let (_, ledger) = &shards[get_shard(account, SHARD_COUNT) as usize];
        assert_eq!(ledger.get_account(account).map(|it| it.status), Some(AccountStatus::Closed));
    }
    let mut snapshot = Vec::new();
    shards[0].1.encode_snapshot(&mut snapshot);
    println!(
        "closed {} accounts in {elapsed:.1?}; a snapshot has {} bytes",
        closed.len(),
        snapshot.len()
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
    leader.submit(0, LedgerOperation::Transfer { transfers, wait: Wait::Credited }, &mut output);
    let entry = leader.build_entry(ledger, &mut EmptyIndex, now);
    let built = Instant::now();
    ledger
        .apply(&entry, &mut |_, records| totals.record_count += records.get_length())
        .expect("the leader's own entry applies");
    let applied = Instant::now();
    leader.complete_entry(ledger, &mut output);
    totals.message_count += output.messages.len();
    for (peer, message) in output.messages {
        let (leader, ledger) = &mut shards[peer as usize];
        let mut answers = Output::default();
        leader.receive(ledger, shard, message, &mut answers);
        for (_, answer) in answers.messages {
            let (leader, ledger) = &mut shards[shard as usize];
            leader.receive(ledger, peer, answer, &mut Output::default());
        }
    }
    totals.build += built - start;
    totals.apply += applied - built;
    totals.exchange += applied.elapsed();
    totals.entry_bytes += entry.len();
}
