use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{Record, Transfer};
use bursa_storage::{History, HistoryCache, HistoryOptions};
use rand::seq::IndexedRandom;
use tempfile::TempDir;

use crate::traffic::{BATCH_LENGTH, BUSY_ACCOUNT, HOT_ACCOUNT, Traffic, get_transfer};
use crate::{Timer, create_disk};

const PAGE_LENGTH: usize = 1000;

pub struct Shard {
    directory: TempDir,
    pub cache: Arc<HistoryCache>,
    history: History,
    pub traffic: Traffic,
    /// One settling record of each batch.
    samples: Vec<Record>,
    pub append_timer: Timer,
    pub write_timer: Timer,
    pub index_timer: Timer,
}

/// The two parts of a leader's check of ids.
#[derive(Default)]
pub struct IdTimers {
    pub thread: Timer,
    pub jobs: Timer,
}

impl Shard {
    pub fn new(traffic: Traffic, cache_bytes: usize) -> Self {
        let ((directory, disk), cache) = (create_disk(), Arc::new(HistoryCache::new(cache_bytes)));
        let history =
            History::open(disk, cache.clone(), 0, 64, HistoryOptions::default(), None).unwrap();
        let (samples, append_timer, write_timer, index_timer) = Default::default();
        Self { directory, cache, history, traffic, samples, append_timer, write_timer, index_timer }
    }

    /// With `id_timer`, checks the ids of each batch first, as a leader does.
    pub fn append_batches(&mut self, batch_count: usize, mut id_timer: Option<&mut IdTimers>) {
        for _ in 0..batch_count {
            let records = self.traffic.create_batch();
            if let Some(timer) = &mut id_timer {
                assert_eq!(self.count_settled(&records, timer), 0);
            }
            self.append_records(&records);
        }
    }

    pub fn append_records(&mut self, records: &[Record]) {
        let batch = records.iter().copied().collect();
        self.append_timer.measure(|| self.history.append(self.traffic.stamp, &batch));
        self.samples.extend(records.iter().find(|record| record.kind.settles_id()));
        if let Some(writer) = self.history.take_segment_writer() {
            let segment = self.write_timer.measure(|| writer.write()).unwrap();
            self.history.complete_segment(Some(segment));
            self.history.trim_memory_index(Duration::from_millis(self.traffic.stamp.unix_ms), None);
            while let Some(job) = self.history.take_id_index_job(u64::MAX) {
                let outcome = self.index_timer.measure(|| job.run());
                self.history.complete_id_index_job(outcome).unwrap();
            }
        }
    }

    pub fn count_settled(&mut self, records: &[Record], timers: &mut IdTimers) -> usize {
        let transfers: Vec<Transfer> = records.iter().map(get_transfer).collect();
        let mut found = Vec::new();
        let ids: Vec<_> = records.iter().map(|record| (record.from, record.id)).collect();
        let (mut first_event, indexes) =
            timers.thread.measure(|| self.history.find_unresolved_ids(ids.iter().copied()));
        if !indexes.is_empty() {
            let unresolved: Vec<_> = indexes.iter().map(|&index| ids[index]).collect();
            let searcher = timers.thread.measure(|| self.history.plan_search(&unresolved));
            let matches = timers.jobs.measure(|| searcher.find_ids());
            assert!(matches.failures.is_empty());
            found.extend(matches.events.iter().map(|(index, event)| (*index, event.into())));
            if indexes.len() == ids.len() {
                first_event = searcher.get_end_event();
            }
        }
        timers.thread.measure(|| self.history.find_settled(&transfers, first_event, &mut found));
        found.len()
    }

    fn print_write_cost(&self) {
        let files = std::fs::read_dir(&self.directory).unwrap();
        let bytes: u64 = files.map(|file| file.unwrap().metadata().unwrap().len()).sum();
        let count = self.history.get_event_count() as f64;
        let best_cpu_time = self.write_timer.cpu_samples.iter().min().unwrap();
        println!(
            "  per record: append {:.1} ns, segment write {:.1} ns of CPU (best {:.1}), {:.1} bytes",
            self.append_timer.get_total().as_nanos() as f64 / count,
            self.write_timer.get_cpu_total().as_nanos() as f64 / count,
            best_cpu_time.as_nanos() as f64 / HistoryOptions::default().segment_length as f64,
            bytes as f64 / count,
        );
    }

    #[cfg(target_os = "linux")]
    fn evict_page_cache(&self) {
        for file in std::fs::read_dir(&self.directory).unwrap() {
            let file = std::fs::File::open(file.unwrap().path()).unwrap();
            rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        }
    }

    #[cfg(not(target_os = "linux"))]
    fn evict_page_cache(&self) {
        println!("  (the page cache stays warm on this platform)");
    }
}

/// Interleaves shards as a node does, so that blocks have left the cache when they are encoded.
pub fn run_segments() {
    for random_id_ratio in [0.0, 1.0] {
        let create_shard = |_| Shard::new(Traffic::new(random_id_ratio, 0.26), 0);
        let mut shards: Vec<Shard> = (0..16).map(create_shard).collect();
        for _ in 0..6 * get_batches_per_segment() {
            shards.iter_mut().for_each(|shard| shard.append_batches(1, None));
        }
        println!("segments, {random_id_ratio} random:");
        shards[8].print_write_cost();
    }
}

fn get_batches_per_segment() -> usize {
    HistoryOptions::default().segment_length / BATCH_LENGTH
}

pub fn run_ids() {
    const MEASURED_SEGMENT_COUNT: usize = 64;
    for (random_id_ratio, cache_mib) in [(0.0, 256), (0.001, 256), (1.0, 256), (1.0, 16)] {
        let mut shard = Shard::new(Traffic::new(random_id_ratio, 0.0), cache_mib << 20);
        shard.append_batches((200 - MEASURED_SEGMENT_COUNT) * get_batches_per_segment(), None);
        let batch_count = MEASURED_SEGMENT_COUNT * get_batches_per_segment();
        let mut timers = IdTimers::default();
        shard.index_timer = Timer::default();
        shard.append_batches(batch_count, Some(&mut timers));
        let id_count = (batch_count * BATCH_LENGTH) as f64;
        let get_ns = |total: Duration| total.as_nanos() as f64 / id_count;
        let status = shard.cache.get_status();
        println!("ids, {random_id_ratio} random, 200 segments, {cache_mib} MiB cache:");
        println!(
            "  per id: {:.0} ns on the shard's thread, {:.0} ns of CPU in lookups, {:.0} in merges, {:.4} page reads, {:.2} bytes",
            get_ns(timers.thread.get_total()),
            get_ns(timers.jobs.get_cpu_total()),
            get_ns(shard.index_timer.get_cpu_total()),
            status.page_reads as f64 / id_count,
            status.disk_bytes as f64 / shard.history.get_event_count() as f64,
        );
        let longest_job = shard.index_timer.samples.iter().max().copied().unwrap_or_default();
        println!("  longest index job: {longest_job:.1?}");
    }
}

pub fn run_queries() {
    for random_id_ratio in [0.0, 1.0] {
        let mut shard = Shard::new(Traffic::new(random_id_ratio, 0.5), 16 << 20);
        shard.append_batches(300 * get_batches_per_segment(), None);
        println!("queries, {random_id_ratio} random, 300 segments:");

        let view = shard.history.get_view();
        let count_events =
            |account, limit| view.get_account_events(account, 0..u64::MAX, limit).unwrap().len();
        // Only the older segments are searched, since a recent event needs no disk.
        shard.samples.truncate(shard.samples.len() - 9 * get_batches_per_segment());
        let mut random = shard.traffic.random.clone();
        let mut measure = |name: &str, query: &dyn Fn(&Record) -> usize| {
            let (mut cold, mut warm, mut event_count) = (Timer::default(), Timer::default(), 0);
            for _ in 0..20 {
                let record = *shard.samples.choose(&mut random).unwrap();
                shard.evict_page_cache();
                event_count = cold.measure(|| query(&record));
                assert!(event_count > 0 && warm.measure(|| query(&record)) == event_count);
            }
            let (cold, warm) = (cold.format_latency(), warm.format_latency());
            println!("  {name} ({event_count} events): cold {cold}; warm {warm}");
        };
        let plan_search = |record: &Record| shard.history.plan_search(&[(record.from, record.id)]);
        measure("id", &|record| plan_search(record).find_ids().events.len());
        measure("quiet account", &|record| count_events(record.from, PAGE_LENGTH));
        measure("busy account", &|_| count_events(BUSY_ACCOUNT, 100));
        measure("busy account", &|_| count_events(BUSY_ACCOUNT, PAGE_LENGTH));
        measure("hot account", &|_| count_events(HOT_ACCOUNT, PAGE_LENGTH));
        measure("events", &|record| view.get_events(record.from, PAGE_LENGTH).unwrap().len());
    }
}
