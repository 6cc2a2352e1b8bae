//! Measures each step of one payroll leader, with a real history, and of its 63 destinations.
//!
//! `cargo run --release -p bursa-ledger --example hot_leader -- [ENTRY_LENGTH] [REQUEST_LENGTH] [holds|flood|transactions]`
//!
//! With `holds`, entries of new holds alternate with entries of their captures. With `flood`,
//! each destination is offered four times its quota. With `transactions`, each has two postings.

#![allow(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bursa_ledger::{
    IdIndex, Leader, LeaderOptions, Ledger, Output, PairMessage, PrefetchedIds, get_transfer_ids,
};
use bursa_memory_storage::MemoryDisk;
use bursa_protocol::wire::{decode_value, encode_value};
use bursa_protocol::*;
use bursa_storage::{History, HistoryCache, HistoryOptions};
use rand::prelude::*;

/// The allocator of the `bursa` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHARD_COUNT: u32 = 64;
const ACCOUNTS_PER_SHARD: u64 = 625_000;
const PART_COUNT: usize = 12;
const PART_LENGTH: usize = 1_000_000;
const TRANSFER_INTERVAL: Duration = Duration::from_nanos(500);
const START_UNIX_MS: u64 = 1_800_000_000_000;

/// The times of an entry's ids overlap with those of earlier entries, as with many clients.
const REQUEST_AGE_MS_MAX: u64 = 100;

/// One transfer in 100 repeats one of this many before it.
const RESEND_DISTANCE_MAX: usize = 600_000;

struct Shard {
    leader: Leader,
    ledger: Ledger,
    history: History,
    output: Output,
}

struct RecentIds<'a>(&'a mut History);

impl IdIndex for RecentIds<'_> {
    fn find_settled(
        &mut self,
        batch: &[Transfer],
        first: u64,
        found: &mut Vec<(usize, bursa_protocol::DetailedRecord)>,
    ) {
        self.0.find_settled(batch, first, found);
    }
}

/// The time of each step in each part of the run.
#[derive(Default)]
struct Timings(BTreeMap<(&'static str, &'static str), Vec<Duration>>);

impl Timings {
    fn measure<T>(
        &mut self,
        (part, role): (usize, &'static str),
        step: &'static str,
        run: impl FnOnce() -> T,
    ) -> T {
        let start = Instant::now();
        let result = run();
        let times = self.0.entry((role, step)).or_default();
        times.resize(part + 1, Duration::ZERO);
        times[part] += start.elapsed();
        result
    }
}

fn main() {
    let get_argument = |index, default: usize| {
        std::env::args().nth(index).map_or(default, |text| text.parse().expect("an integer"))
    };
    let (entry_length, request_length) = (get_argument(1, 100_000), get_argument(2, 2000));
    let mode = std::env::args().nth(3).unwrap_or_default();
    let has_holds = mode == "holds";
    let (disk, mut open_holds) = (Arc::new(MemoryDisk::new()), VecDeque::new());
    let mut shards = create_shards(&disk, if mode == "flood" { 4_000 } else { 1_000_000 });
    let (mut random, mut timings) = (SmallRng::seed_from_u64(1), Timings::default());
    let (mut now, mut sent) = (Time::default(), VecDeque::new());
    let part_round_count = PART_LENGTH.div_ceil(entry_length);
    for round in 0..PART_COUNT * part_round_count {
        now.monotonic += TRANSFER_INTERVAL * entry_length as u32;
        now.unix_ms = START_UNIX_MS + now.monotonic.as_millis() as u64;
        for _ in 0..entry_length / request_length {
            let unix_ms = now.unix_ms - random.random_range(0..REQUEST_AGE_MS_MAX);
            let draw = |_| draw_transfer(&mut random, &mut sent, unix_ms);
            let (transfers, wait) = (Vec::from_iter((0..request_length).map(draw)), Wait::Credited);
            shards[0].submit_operation(if mode == "transactions" {
                let (transfers, details) = transfers.into_iter().map(create_transaction).unzip();
                LedgerOperation::from_rows(None, transfers, details, wait)
            } else if !has_holds {
                LedgerOperation::Transfer { transfers, wait }
            } else if round % 2 == 0 {
                let rows =
                    transfers.iter().map(|&row| Transfer { max_fee: 60_000, ..row }).collect();
                open_holds.push_back(transfers);
                LedgerOperation::Hold { action: HoldAction::Create, rows, wait }
            } else {
                let rows = open_holds.pop_front().expect("the last round has created them");
                LedgerOperation::Hold { action: HoldAction::Capture, rows, wait }
            });
        }
        for shard in 0..SHARD_COUNT {
            let key = (round / part_round_count, if shard == 0 { "leader" } else { "payees" });
            for (peer, message) in shards[shard as usize].run_entry(now, &mut timings, key) {
                let mut bytes = Vec::new();
                timings.measure(key, "send", || encode_value(&message, &mut bytes));
                let Shard { leader, ledger, output, .. } = &mut shards[peer as usize];
                timings.measure(key, "deliver", || {
                    let message = decode_value(&bytes).expect("a valid message");
                    leader.receive(ledger, shard, message, output);
                });
            }
        }
        disk.wipe();
    }
    // The fastest part is the one that other processes disturbed least. The first is a warm-up.
    for ((role, step), times) in timings.0 {
        if let Some(time) = times[1..].iter().min().filter(|time| !time.is_zero()) {
            let time = time.as_nanos() as f64 / (part_round_count * entry_length) as f64;
            println!("{role} {step}: {time:.1} ns per transfer");
        }
    }
    println!("leader: {} records", shards[0].history.get_event_count());
    println!("leader: digest {:#x}", shards[0].ledger.get_digest());
}

fn create_shards(disk: &Arc<MemoryDisk>, receipt_quota: u64) -> Vec<Shard> {
    let config = LedgerConfig {
        account_count: ACCOUNTS_PER_SHARD * u64::from(SHARD_COUNT),
        initial_balance: 100_000_000_000,
        receipt_quota,
        ..LedgerConfig::new(SHARD_COUNT, 500)
    };
    let cache = Arc::new(HistoryCache::new(1 << 30));
    let create_shard = |shard| {
        let (ledger, options) = (Ledger::new(config, shard), HistoryOptions::default());
        let history = History::open(disk.clone(), cache.clone(), shard, SHARD_COUNT, options, None);
        Shard {
            leader: Leader::new(&ledger, LeaderOptions::default(), 1, Time::default()),
            ledger,
            history: history.expect("an empty history opens"),
            output: Output::default(),
        }
    };
    (0..SHARD_COUNT).map(create_shard).collect()
}

/// Half of the transfers have one payer, and the others one of 1,000, unevenly.
fn draw_transfer(random: &mut SmallRng, sent: &mut VecDeque<Transfer>, unix_ms: u64) -> Transfer {
    if !sent.is_empty() && random.random_ratio(1, 100) {
        return sent[random.random_range(0..sent.len())];
    }
    let payer_index = if random.random() { 1 } else { 1000_f64.powf(random.random()) as u64 };
    let id_high = unix_ms << 16 | 0x7000 | random.random_range(0..4096);
    let transfer = Transfer {
        id: TransferId::from_u64_pair(id_high, 1 << 63 | random.random::<u64>() >> 2),
        from: payer_index * u64::from(SHARD_COUNT),
        to: random.random_range(0..ACCOUNTS_PER_SHARD * u64::from(SHARD_COUNT)),
        amount: random.random_range(1..5000),
        max_fee: random.random_range(0..100),
    };
    if sent.len() == RESEND_DISTANCE_MAX {
        sent.pop_front();
    }
    sent.push_back(transfer);
    transfer
}

/// Two payers each pay a payee of any shard.
fn create_transaction(
    Transfer { id, from, to, amount, max_fee }: Transfer,
) -> (Transfer, TransferDetails) {
    let (second_payer, second_payee) =
        (from + u64::from(SHARD_COUNT), to * 7 % (ACCOUNTS_PER_SHARD * u64::from(SHARD_COUNT)));
    let postings = [(from, to), (second_payer, second_payee)]
        .map(|(from, to)| TransactionPosting::new(from, to, amount));
    let transaction =
        DetailedTransfer::from_postings(id, &postings, max_fee).expect("it has postings");
    (transaction.transfer, transaction.details)
}

impl Shard {
    fn submit_operation(&mut self, operation: LedgerOperation) {
        // Every resent id is recent, so only a false positive is unresolved.
        let (first_event, _) = self.history.find_unresolved_ids(get_transfer_ids(&operation));
        let prefetched = PrefetchedIds { first_event, found: Vec::new() };
        self.leader.submit_prefetched(0, None, operation, prefetched, &mut self.output);
    }

    fn run_entry(
        &mut self,
        now: Time,
        timings: &mut Timings,
        key: (usize, &'static str),
    ) -> Vec<(ShardId, PairMessage)> {
        let Self { leader, ledger, history, output } = self;
        let build = || leader.build_entry(ledger, &mut RecentIds(history), now);
        let entry = timings.measure(key, "build", build);
        let apply = || ledger.apply(&entry, &mut |stamp, records| history.append(stamp, records));
        timings.measure(key, "apply", apply).expect("the leader's own entry applies");
        timings.measure(key, "complete", || leader.complete_entry(ledger, output));
        while let Some(writer) = history.take_segment_writer() {
            let segment = timings.measure(key, "segment", || writer.write());
            history.complete_segment(Some(segment.expect("the disk has space")));
            history.trim_memory_index(now.monotonic, leader.get_first_pinned_event());
        }
        std::mem::take(output).messages
    }
}
