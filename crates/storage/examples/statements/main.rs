//! Measures the CPU time and the reads of a statement page and of a lookup by id, and what the
//! statement index costs the writes. Checks every answer.
//!
//! `cargo run --release -p bursa-storage --example statements -- [SEGMENTS] [ACCOUNTS] [hot]`
//!
//! The history is ten times as large as its cache. A cold query starts without the page cache, so
//! each of its reads goes to the device.

mod counting_disk;
mod traffic;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bursa_memory_storage::MemoryObjectStore;
use bursa_protocol::{AccountId, Event, Record};
use bursa_storage::{
    Archive, History, HistoryCache, HistoryOptions, HistoryView, OsDisk,
    parse_statement_index_name, remove_segment,
};
use rand::Rng;
use rustix::time::{ClockId, clock_gettime};
use tempfile::TempDir;

use self::counting_disk::CountingDisk;
use self::traffic::{BUSIEST_ACCOUNT, SHARD_COUNT, Traffic};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PAGE_LENGTH: usize = 20;
const ENTRY_LENGTH: usize = 32;
const SEGMENT_BYTES_PER_EVENT: usize = 26;
const COLD_QUERY_COUNT: usize = 200;

struct Shard {
    directory: TempDir,
    disk: Arc<CountingDisk>,
    store: MemoryObjectStore,
    cache: Arc<HistoryCache>,
    history: History,
    traffic: Traffic,
    event_indexes: HashMap<AccountId, Vec<u64>>,
    /// One payment of each entry that has any.
    payments: Vec<Record>,
    write_time: Duration,
}

/// Takes an account, or the position of a payment.
type Query<'a> = &'a dyn Fn(&Shard, &HistoryView, u64) -> Vec<Event>;

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let parse_count = |index: usize, default| {
        arguments.get(index).map_or(default, |text| text.parse().expect("a count is a number"))
    };
    let (segment_count, account_count) = (parse_count(0, 160), parse_count(1, 62_500) as u64);
    let is_hot = arguments.get(2).is_some_and(|argument| argument == "hot");
    let segment_length = HistoryOptions::default().segment_length;
    let event_count = segment_count * segment_length;
    let cache_bytes = event_count * SEGMENT_BYTES_PER_EVENT / 10;
    let mut shard = Shard::new(Traffic::new(account_count, is_hot), cache_bytes);
    println!(
        "{segment_count} segments, {account_count} accounts, {} MiB of cache",
        cache_bytes >> 20
    );

    let incremental_count = segment_count / 4;
    shard.append_events((segment_count - incremental_count) * segment_length + segment_length / 2);
    let write_ns = shard.write_time.as_nanos() / u128::from(shard.history.get_event_count());
    println!("append and segment write: {write_ns} ns per event");
    shard.measure_pages("without runs", 300);
    shard.measure_index("after a flood", segment_count - incremental_count, |_| {}, 1);
    let append_segment = |shard: &mut Shard| shard.append_events(segment_length);
    shard.measure_index("segment by segment", 1, append_segment, incremental_count);
    shard.measure_pages("with runs", 50_000);
    shard.measure_chain();
    shard.measure_lookups();
    shard.evict_segments();
    shard.measure_pages("with every segment archived", 2000);
}

fn get_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap()
}

impl Shard {
    fn new(traffic: Traffic, cache_bytes: usize) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let disk = OsDisk::open(directory.path()).unwrap();
        let disk = Arc::new(CountingDisk { disk, counts: Arc::default() });
        let (cache, options) =
            (Arc::new(HistoryCache::new(cache_bytes)), HistoryOptions::default());
        let history = History::open(disk.clone(), cache.clone(), 0, SHARD_COUNT, options, None);
        let (history, (store, event_indexes, payments, write_time)) =
            (history.unwrap(), Default::default());
        Self {
            directory,
            disk,
            store,
            cache,
            history,
            traffic,
            event_indexes,
            payments,
            write_time,
        }
    }

    fn append_events(&mut self, event_count: usize) {
        for _ in 0..event_count / ENTRY_LENGTH / 64 {
            let mut entries = Vec::new();
            for first_index in (self.history.get_event_count()..).step_by(ENTRY_LENGTH).take(64) {
                let records = self.traffic.create_entry(ENTRY_LENGTH);
                for (index, record) in (first_index..).zip(&records) {
                    for posting in record.get_postings(0).into_iter().flatten() {
                        let indexes = self.event_indexes.entry(posting.account).or_default();
                        indexes.extend(Some(index).filter(|_| indexes.last() != Some(&index)));
                    }
                }
                self.payments.extend(records.iter().find(|record| record.kind.debits_payer()));
                entries.push((self.traffic.stamp, records.into_iter().collect()));
            }
            let start = get_cpu_time();
            entries.iter().for_each(|(stamp, records)| self.history.append(*stamp, records));
            if let Some(writer) = self.history.take_segment_writer() {
                self.history.complete_segment(Some(writer.write().unwrap()));
                self.history
                    .trim_memory_index(Duration::from_millis(self.traffic.stamp.unix_ms), None);
            }
            self.write_time += get_cpu_time() - start;
        }
    }

    fn run_index_jobs(&mut self) {
        while let Some(job) = self.history.take_statement_index_job(Some(u64::MAX)) {
            self.history.complete_statement_index_job(job.run()).unwrap();
        }
        while let Some(job) = self.history.take_id_index_job(u64::MAX) {
            self.history.complete_id_index_job(job.run()).unwrap();
        }
    }

    /// In each of `round_count` rounds, the index gains `segment_count` segments after `prepare`.
    fn measure_index(
        &mut self,
        name: &str,
        segment_count: usize,
        prepare: impl Fn(&mut Self),
        round_count: usize,
    ) {
        let (mut cpu_time, mut written_bytes) = (Duration::ZERO, 0);
        for _ in 0..round_count {
            prepare(self);
            self.disk.counts.written_bytes.store(0, Relaxed);
            let start = get_cpu_time();
            self.run_index_jobs();
            cpu_time += get_cpu_time() - start;
            written_bytes += self.disk.counts.written_bytes.load(Relaxed);
        }
        let event_count = round_count * segment_count * HistoryOptions::default().segment_length;
        let files = std::fs::read_dir(&self.directory).unwrap().map(Result::unwrap);
        let runs = files
            .filter(|it| parse_statement_index_name(it.file_name().to_str().unwrap()).is_some());
        let sizes_mib = Vec::from_iter(runs.map(|file| file.metadata().unwrap().len() >> 20));
        println!(
            "index {name}: {} ns and {} written bytes per event, runs of {sizes_mib:?} MiB",
            cpu_time.as_nanos() / event_count.max(1) as u128,
            written_bytes / event_count.max(1) as u64,
        );
    }

    fn evict_segments(&mut self) {
        let archive = Arc::new(Archive::new(Arc::new(self.store.clone()), 0));
        archive.write_marker().unwrap();
        let upload_next = |history: &History| {
            history.get_view().with_archive(archive.clone()).upload_next(u64::MAX)
        };
        while let Some(update) = upload_next(&self.history).unwrap() {
            self.history.apply_manifest_update(&update);
        }
        self.history.release_local_segments(u64::MAX);
        for number in 0..self.history.get_manifest().get_first_local() {
            remove_segment(&*self.disk, 0, number).unwrap();
        }
    }

    fn get_event_indexes(&self, account: AccountId) -> &[u64] {
        self.event_indexes.get(&account).map_or(&[], |indexes| indexes)
    }

    /// Returns the indexes of the page that skips the newest `skipped_count` events.
    fn get_page_indexes(&self, account: AccountId, skipped_count: usize) -> &[u64] {
        let indexes = self.get_event_indexes(account);
        let end = indexes.len().saturating_sub(skipped_count);
        &indexes[end.saturating_sub(PAGE_LENGTH)..end]
    }

    fn measure_pages(&mut self, title: &str, query_count: usize) {
        println!("pages {title}:");
        let customers = Vec::from_iter((0..query_count).map(|_| self.traffic.choose_customer()));
        let read_newest: Query = &|_, view, account| {
            view.get_last_account_events(account, 0..u64::MAX, PAGE_LENGTH).unwrap()
        };
        let is_newest = |account, events: &[Event]| {
            events.iter().map(|event| &event.index).eq(self.get_page_indexes(account, 0))
        };
        self.measure_queries("a customer's newest", &customers, read_newest, &is_newest);
        let busiest = vec![BUSIEST_ACCOUNT; query_count];
        self.measure_queries("the busiest account's newest", &busiest, read_newest, &is_newest);

        let read_older: Query = &|shard, view, account| {
            let end = shard.get_page_indexes(account, 100).last().map_or(0, |last| last + 1);
            view.get_last_account_events(account, 0..end, PAGE_LENGTH).unwrap()
        };
        let is_older = |account, events: &[Event]| {
            events.iter().map(|event| &event.index).eq(self.get_page_indexes(account, 100))
        };
        let mut busy_customers = customers;
        busy_customers.retain(|&account| self.get_event_indexes(account).len() >= 120);
        busy_customers.truncate(300);
        self.measure_queries("a customer's sixth", &busy_customers, read_older, &is_older);
    }

    /// A chain of each account's events would know their indexes, and read a block for each.
    fn measure_chain(&mut self) {
        let event_count = HistoryOptions::default().segment_length;
        let accounts = Vec::from_iter((0..event_count).map(|_| self.traffic.choose_customer()));
        let position = |account: AccountId| (account / u64::from(SHARD_COUNT)) as usize;
        let mut heads = vec![1; position(*accounts.iter().max().unwrap()) + 1];
        let start = get_cpu_time();
        let links = (0_u64..)
            .zip(&accounts)
            .map(|(index, &account)| std::mem::replace(&mut heads[position(account)], index));
        std::hint::black_box(Vec::from_iter(links));
        let link_ns = (get_cpu_time() - start).as_nanos() / event_count as u128;
        println!(
            "pages by known event indexes, as with a chain of {link_ns} ns per event or more:"
        );
        let customers = Vec::from_iter((0..2000).map(|_| self.traffic.choose_customer()));
        let read_blocks: Query = &|shard, view, account| {
            let indexes = shard.get_page_indexes(account, 0).iter();
            indexes.flat_map(|&index| view.get_events(index, 1).unwrap()).collect()
        };
        self.measure_queries("a customer's newest", &customers, read_blocks, &|account, events| {
            events.iter().map(|event| &event.index).eq(self.get_page_indexes(account, 0))
        });
    }

    fn measure_lookups(&mut self) {
        println!("lookups by id:");
        let find_payment: Query = &|shard, _, position| {
            let Record { from, id, .. } = shard.payments[position as usize];
            let find_stored =
                || shard.history.plan_lookup(from, vec![id]).find_all().unwrap().concat();
            shard.history.find_in_memory(from, id).unwrap_or_else(find_stored)
        };
        let count = self.payments.len() as u64;
        for (name, range) in [
            ("in memory", count - 500..count),
            ("in the newest twentieth", count - count / 20..count - count / 100),
            ("in the oldest half", 0..count / 2),
        ] {
            let random = &mut self.traffic.random;
            let positions = Vec::from_iter((0..20_000).map(|_| random.random_range(range.clone())));
            self.measure_queries(name, &positions, find_payment, &|position, events| {
                events.iter().map(|event| event.record).eq([self.payments[position as usize]])
            });
        }
        let snapshot = &mut Vec::new();
        self.history.get_view().encode_snapshot(snapshot);
        let (disk, cache, options) =
            (self.disk.clone(), self.cache.clone(), HistoryOptions::default());
        self.history = History::open(disk, cache, 0, SHARD_COUNT, options, Some(snapshot)).unwrap();
        let start = get_cpu_time();
        self.run_index_jobs();
        println!("loading the indexes after a restart: {:.1?}", get_cpu_time() - start);
    }

    /// Runs `query` on each of `keys` twice, of which the second time counts, and then cold on some.
    fn measure_queries(
        &self,
        name: &str,
        keys: &[u64],
        query: Query,
        is_correct: &dyn Fn(u64, &[Event]) -> bool,
    ) {
        let archive = Arc::new(Archive::new(Arc::new(self.store.clone()), 0));
        let run_query =
            |key| query(self, &self.history.get_view().with_archive(archive.clone()), key);
        assert!(keys.iter().all(|&key| is_correct(key, &run_query(key))), "{name}");

        let (start, round_trip_count) = (get_cpu_time(), self.store.get_round_trip_count());
        let event_count: usize = keys.iter().map(|&key| run_query(key).len()).sum();
        let count = keys.len().max(1) as f64;
        let warm_us = (get_cpu_time() - start).as_secs_f64() * 1e6 / count;
        let round_trips = (self.store.get_round_trip_count() - round_trip_count) as f64 / count;

        let (mut cold_time, mut read_counts) = (Duration::ZERO, Vec::new());
        for &key in keys.iter().take(COLD_QUERY_COUNT) {
            self.evict_page_cache();
            self.disk.counts.read_count.store(0, Relaxed);
            let start = get_cpu_time();
            run_query(key);
            cold_time += get_cpu_time() - start;
            read_counts.push(self.disk.counts.read_count.load(Relaxed));
        }
        let cold_count = read_counts.len().max(1) as f64;
        println!(
            "  {name}: {:.1} events, {warm_us:.1} µs of CPU warm and {:.0} cold, {:.1} device reads (at most {}), {round_trips:.1} round trips to the archive",
            event_count as f64 / count,
            cold_time.as_secs_f64() * 1e6 / cold_count,
            read_counts.iter().sum::<u64>() as f64 / cold_count,
            read_counts.iter().max().unwrap_or(&0),
        );
    }

    fn evict_page_cache(&self) {
        #[cfg(target_os = "linux")]
        for file in std::fs::read_dir(&self.directory).unwrap() {
            let file = std::fs::File::open(file.unwrap().path()).unwrap();
            rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        }
    }
}
