//! Archives a growing history, and times reads of it with nothing left on the local disk.
//!
//! Usage: `cargo bench -p bursa-archive -- URL SEGMENT_LENGTH SEGMENT_COUNT`

#[allow(dead_code, reason = "the storage benchmark uses the rest")]
#[path = "../../storage/benches/storage/traffic.rs"]
mod traffic;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bursa_memory_storage::MemoryDisk;
use bursa_protocol::{AccountId, Record, RecordKind};
use bursa_storage::{Archive, History, HistoryCache, HistoryOptions};
use rustix::time::{ClockId, clock_gettime};

use self::traffic::Traffic;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// These accounts get one credit each time the history has grown by a half.
const QUIET_ACCOUNTS: [AccountId; 9] = [1, 2, 3, 4, 5, 6, 7, 8, 9];

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).filter(|text| text != "--bench").collect();
    let [url, segment_length, segment_count] = &arguments[..] else {
        println!("expected URL SEGMENT_LENGTH SEGMENT_COUNT");
        return Ok(());
    };
    let archive = Arc::new(Archive::new(bursa_archive::open_store(url)?, 0));
    archive.write_marker()?;
    let (disk, cache) = (Arc::new(MemoryDisk::new()), Arc::new(HistoryCache::new(0)));
    let options = HistoryOptions { segment_length: segment_length.parse()? };
    let mut history = History::open(disk.clone(), cache, 0, 64, options, None)?;
    let (mut traffic, mut samples) = (Traffic::new(0.0, 0.25), Vec::new());
    let (mut next_credit, mut upload_time) = (1, Duration::ZERO);

    for count in 1..=segment_count.parse::<u64>()? {
        while history.get_unwritten_count() < options.segment_length as u64 {
            let mut records = traffic.create_batch();
            if count >= next_credit {
                next_credit = count + count.div_ceil(2);
                let kind = RecordKind::Local;
                let payment = Record { kind, sequence: 0, ..records[0] };
                records.splice(..1, QUIET_ACCOUNTS.map(|to| Record { to, ..payment }));
                samples.push(payment);
            }
            history.append(traffic.stamp, &records.into_iter().collect());
        }
        let writer = history.take_segment_writer().expect("a segment is full");
        history.complete_segment(Some(writer.write()?));
        // One less than a power of two has the most roots in the manifest.
        let is_measured = count >= 15 && (count + 1).is_power_of_two();
        if is_measured || count % 16 == 0 {
            let start = get_cpu_time();
            while let Some(update) =
                history.get_view().with_archive(archive.clone()).upload_next(u64::MAX)?
            {
                history.apply_manifest_update(&update);
            }
            upload_time += get_cpu_time() - start;
            history.release_local_segments(count);
            disk.wipe();
        }
        if is_measured {
            let view = history.get_view().with_archive(archive.clone());
            let statements = measure_ms(&QUIET_ACCOUNTS, |&account| {
                assert_eq!(
                    view.get_account_events(account, 0..u64::MAX, 100).unwrap().len(),
                    samples.len()
                );
            });
            let plan_lookup = |record: &Record| {
                history.plan_lookup(record.from, vec![record.id]).with_archive(archive.clone())
            };
            let lookups = measure_ms(&Vec::from_iter(samples.iter().map(plan_lookup)), |lookup| {
                assert!(lookup.clone().run().unwrap()[0].is_some());
            });
            println!(
                "{count} segments: statement of {} lines {statements}, id {lookups}, upload {} ns of CPU per event",
                samples.len(),
                upload_time.as_nanos() / u128::from(history.get_event_count()),
            );
        }
    }
    Ok(())
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}

fn measure_ms<T>(inputs: &[T], run: impl Fn(&T)) -> String {
    let time_input = |input| {
        let start = Instant::now();
        run(input);
        start.elapsed().as_secs_f64() * 1e3
    };
    let mut times: Vec<_> = inputs.iter().map(time_input).collect();
    times.sort_by(f64::total_cmp);
    format!("{:.1} ms (worst {:.1})", times[times.len() / 2], times[times.len() - 1])
}
