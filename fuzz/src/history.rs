//! A small history with written segments, unwritten events and both kinds of ids.

use std::sync::Arc;

use bursa_memory_storage::MemoryDisk;
use bursa_protocol::{Record, RecordKind, Stamp, TransferId};
use bursa_storage::{History, HistoryCache, HistoryOptions, StorageError};

const EVENT_COUNT: u64 = 50;

pub fn open_history(
    disk: &MemoryDisk,
    cache_bytes: usize,
    snapshot: Option<&[u8]>,
) -> Result<History, StorageError> {
    let (disk, cache) = (Arc::new(disk.clone()), Arc::new(HistoryCache::new(cache_bytes)));
    History::open(disk, cache, 0, 4, HistoryOptions { segment_length: 20 }, snapshot)
}

/// Returns the disk and the snapshot.
pub fn create_history() -> (MemoryDisk, Vec<u8>) {
    let disk = MemoryDisk::new();
    let mut history = open_history(&disk, 0, None).unwrap();
    for index in 0..EVENT_COUNT {
        history
            .append(Stamp { height: index / 7, unix_ms: index / 3 }, &create_record(index).into());
    }
    write_segments(&mut history);
    let mut snapshot = Vec::new();
    history.get_view().encode_snapshot(&mut snapshot);
    (disk, snapshot)
}

/// Runs every operation. Queries may report damage, but nothing else may fail.
pub fn check_operations(history: &mut History) {
    let records: Vec<Record> = (0..EVENT_COUNT).map(create_record).collect();
    let ids: Vec<TransferId> = records.iter().map(|record| record.id).collect();
    let view = history.get_view();
    let errors = [
        view.get_events(0, 1000).err(),
        view.get_account_events(1, 3..u64::MAX, 1000).err(),
        history.plan_lookup(1, ids.clone()).run().err(),
        run_id_index_jobs(history).err(),
        history.plan_lookup(1, ids).run().err(),
    ];
    errors.iter().flatten().for_each(|error| assert!(error.is_damage(), "{error}"));
    history.append(Stamp::default(), &records.iter().copied().collect());
    write_segments(history);
}

pub fn run_id_index_jobs(history: &mut History) -> Result<(), StorageError> {
    while let Some(job) = history.take_id_index_job(u64::MAX) {
        history.complete_id_index_job(job.run())?;
    }
    Ok(())
}

pub fn write_segments(history: &mut History) {
    while let Some(writer) = history.take_segment_writer() {
        history.complete_segment(Some(writer.write().unwrap()));
    }
}

pub fn create_record(index: u64) -> Record {
    let version = if index.is_multiple_of(2) { 0x7000 } else { 0x4000 };
    Record {
        kind: RecordKind::from_code(index % 11).unwrap(),
        id: TransferId::from_u64_pair(index << 16 | version, index),
        from: index % 3,
        to: index % 5,
        amount: index,
        fee: index % 2,
        sequence: index,
    }
}
