use std::sync::Arc;

use bursa_protocol::{Record, Transfer};
use bursa_storage::{History, HistoryCache, HistoryOptions};
use rand::seq::IndexedRandom;
use tempfile::TempDir;

use crate::traffic::{BATCH_LENGTH, BUSY_ACCOUNT, HOT_ACCOUNT, Traffic, get_transfer};
use crate::{Timer, create_disk};

const PAGE_LENGTH: usize = 1000;

struct Shard {
    directory: TempDir,
    cache: Arc<HistoryCache>,
    history: History,
    traffic: Traffic,
    /// One settling record of each batch.
    samples: Vec<Record>,
    append_timer: Timer,
    write_timer: Timer,
}

impl Shard {
    fn new(traffic: Traffic, cache_bytes: usize) -> Self {
        let ((directory, disk), cache) = (create_disk(), Arc::new(HistoryCache::new(cache_bytes)));
        let history =
            History::open(disk, cache.clone(), 0, 64, HistoryOptions::default(), None).unwrap();
        let (samples, append_timer, write_timer) = Default::default();
        Self { directory, cache, history, traffic, samples, append_timer, write_timer }
    }

    /// With `id_timer`, checks the ids of each batch first, as a leader does.
    fn append_batches(&mut self, batch_count: usize, mut id_timer: Option<&mut Timer>) {
        for _ in 0..batch_count {
            let records = self.traffic.create_batch();
            if let Some(timer) = &mut id_timer {
                assert_eq!(self.count_settled(&records, timer), 0);
            }
            let batch = records.iter().copied().collect();
            self.append_timer.measure(|| self.history.append(self.traffic.stamp, &batch));
            self.samples.extend(records.iter().find(|record| record.kind.settles_id()));
            if let Some(writer) = self.history.take_segment_writer() {
                let segment = self.write_timer.measure(|| writer.write()).unwrap();
                self.history.complete_segment(Some(segment));
                self.history.trim_id_tables(None);
                while let Some(job) = self.history.take_id_index_job(u64::MAX) {
                    self.history.complete_id_index_job(job.run()).unwrap();
                }
            }
        }
    }

    fn count_settled(&mut self, records: &[Record], timer: &mut Timer) -> usize {
        let transfers: Vec<Transfer> = records.iter().map(get_transfer).collect();
        let mut found = Vec::new();
        timer.measure(|| {
            let ids = transfers.iter().map(|transfer| transfer.id);
            let first_event = self.history.find_first_candidate(ids).unwrap_or_else(|| {
                let ids: Vec<_> = records.iter().map(|record| (record.from, record.id)).collect();
                let searcher = self.history.get_id_searcher();
                assert!(searcher.find_ids(&ids).events.is_empty());
                searcher.get_end_event()
            });
            self.history.find_settled(&transfers, first_event, &mut found)
        });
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
    for (random_id_ratio, cache_mb, segment_count) in
        [(0.0, 256, 200), (0.001, 256, 200), (1.0, 256, 200), (1.0, 172, 200)]
    {
        let mut shard = Shard::new(Traffic::new(random_id_ratio, 0.0), cache_mb << 20);
        let (mut growing, mut steady, mut election) = <(Timer, Timer, Timer)>::default();
        shard.append_batches((segment_count - 4) * get_batches_per_segment(), Some(&mut growing));
        shard.append_batches(4 * get_batches_per_segment(), Some(&mut steady));
        println!("ids, {random_id_ratio} random, {segment_count} segments, {cache_mb} MiB cache:");
        println!(
            "  find_settled: {:.0} ns per id at the end, using {} MiB; batches: {}",
            steady.get_total().as_nanos() as f64 / (steady.samples.len() * BATCH_LENGTH) as f64,
            shard.cache.get_status().cache_used_bytes >> 20,
            growing.format_latency(),
        );
        shard.history.release_id_tables();
        shard.evict_page_cache();
        let records = shard.traffic.create_batch();
        assert_eq!(shard.count_settled(&records, &mut election), 0);
        println!(
            "  new leader: {:.1?}; calls: {}",
            election.get_total(),
            election.format_latency()
        );
    }
}

pub fn run_queries() {
    for random_id_ratio in [0.0, 1.0] {
        let mut shard = Shard::new(Traffic::new(random_id_ratio, 0.5), 0);
        shard.append_batches(300 * get_batches_per_segment(), None);
        println!("queries, {random_id_ratio} random, 300 segments:");

        let view = shard.history.get_view();
        let count_events =
            |account, limit| view.get_account_events(account, 0, limit).unwrap().len();
        let mut measure = |name: &str, query: &dyn Fn(&Record) -> usize| {
            let (mut cold, mut warm, mut event_count) = (Timer::default(), Timer::default(), 0);
            for _ in 0..20 {
                let record = *shard.samples.choose(&mut shard.traffic.random).unwrap();
                shard.evict_page_cache();
                event_count = cold.measure(|| query(&record));
                assert!(event_count > 0 && warm.measure(|| query(&record)) == event_count);
            }
            let (cold, warm) = (cold.format_latency(), warm.format_latency());
            println!("  {name} ({event_count} events): cold {cold}; warm {warm}");
        };
        measure("id", &|record| view.find_event(record.from, record.id).unwrap().iter().count());
        measure("quiet account", &|record| count_events(record.from, PAGE_LENGTH));
        measure("busy account", &|_| count_events(BUSY_ACCOUNT, 100));
        measure("busy account", &|_| count_events(BUSY_ACCOUNT, PAGE_LENGTH));
        measure("hot account", &|_| count_events(HOT_ACCOUNT, PAGE_LENGTH));
        measure("events", &|record| view.get_events(record.from, PAGE_LENGTH).unwrap().len());
    }
}
