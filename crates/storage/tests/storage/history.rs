use std::sync::Arc;

use bursa_protocol::{Record, RecordKind, Stamp, Transfer, TransferId};
use bursa_storage::{
    Disk, History, HistoryCache, HistoryOptions, OsDisk, StorageError, get_segment_name,
    parse_segment_name, read_file, write_file,
};
use proptest::prelude::{ProptestConfig, any, prop, proptest};
use rand::Rng;

use crate::history_model::{HistoryModel, SHARD, SHARD_COUNT};

const CACHE_BYTES: usize = 1 << 30;

fn create_written_model(seed: u64, segment_length: usize, event_count: usize) -> HistoryModel {
    let mut model = HistoryModel::new(seed, segment_length, CACHE_BYTES);
    while model.events.len() < event_count {
        model.append(10);
    }
    model.write_segments().unwrap();
    model
}

fn get_damaged_file(error: StorageError) -> String {
    match error {
        StorageError::Damaged { file, .. } => file,
        error => panic!("expected damage, got: {error}"),
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(200))]

    #[test]
    fn every_answer_matches_the_model(
        seed: u64,
        segment_length in prop::sample::select(vec![1, 5, 16, 17, 100, 700, 10_000]),
        cache_bytes in prop::sample::select(vec![0, 2000, 30_000, CACHE_BYTES]),
        unordered_ratio in prop::sample::select(vec![0.0, 0.01, 0.5, 1.0]),
        detailed_ratio in prop::sample::select(vec![0.0, 0.0, 0.02, 1.0]),
    ) {
        let mut model = HistoryModel::new(seed, segment_length, cache_bytes);
        (model.unordered_ratio, model.detailed_ratio) = (unordered_ratio, detailed_ratio);
        let mut old_view = model.history.get_view();
        for _ in 0..if segment_length > 1000 { 30 } else { 150 } {
            let count = model.random.random_range(0..segment_length + 5);
            match model.random.random_range(0..27) {
                0..5 => model.append(count),
                5..8 => model.write_segments().unwrap(),
                8..14 => model.check_settled(count.min(80)).unwrap(),
                14..17 => model.check_queries(&model.history.get_view()).unwrap(),
                17 => {
                    model.check_queries(&old_view).unwrap();
                    old_view = model.history.get_view();
                }
                18 => model.restore(&model.encode_snapshot()).unwrap(),
                20 => model.check_lookup().unwrap(),
                19 => model.check_late_use(count.min(700)).unwrap(),
                21..26 => drop(model.run_index_jobs(count % 30).unwrap()),
                _ => model.move_clocks(),
            }
            assert!(model.cache.get_status().cache_used_bytes <= cache_bytes as u64);
            assert_eq!(model.history.get_event_count(), model.events.len() as u64);
        }
        drop((model.history, old_view));
        assert_eq!(model.cache.get_status().cache_used_bytes, 0);
    }

    #[test]
    fn a_changed_snapshot_is_refused_or_usable(
        changes in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4),
    ) {
        let mut model = create_written_model(0, 20, 70);
        let mut snapshot = model.encode_snapshot();
        changes.iter().for_each(|(index, byte)| *index.get_mut(&mut snapshot) = *byte);
        match model.restore(&snapshot).and_then(|()| model.history.get_view().get_events(0, 1000)) {
            Ok(events) => assert_eq!(events.len() as u64, model.history.get_event_count()),
            Err(error) => assert!(!matches!(error, StorageError::Io(_)), "{error}"),
        }
    }
}

#[test]
fn random_ids_are_found_in_thousands_of_segments() {
    let mut model = HistoryModel::new(0, 2, CACHE_BYTES);
    model.unordered_ratio = 1.0;
    for _ in 0..60 {
        model.append(200);
        model.write_segments().unwrap();
        model.run_index_jobs(usize::MAX).unwrap();
        model.check_settled(100).unwrap();
    }
}

#[test]
fn replicas_write_identical_segments_whatever_their_batches_and_restarts() {
    let leader = create_written_model(1, 100, 1000);
    let mut follower = HistoryModel::new(2, 100, 0);
    for event in &leader.events {
        follower.history.append(event.stamp, &event.record.into());
        if event.index % 37 == 0 {
            follower.restore(&follower.encode_snapshot()).unwrap();
        }
    }
    follower.write_segments().unwrap();
    assert_eq!(follower.encode_snapshot(), leader.encode_snapshot());
    let files = leader.history.get_view().get_segment_files();
    assert_eq!(files.len(), 10);
    for file in files {
        assert_eq!(parse_segment_name(&file), Some(SHARD));
        assert_eq!(
            read_file(&follower.disk, &file).unwrap(),
            read_file(&leader.disk, &file).unwrap()
        );
    }
}

#[test]
fn a_power_loss_at_every_write_keeps_the_latest_snapshot_usable() {
    for (write_count, seed) in (0..20).flat_map(|count| (0..10).map(move |seed| (count, seed))) {
        let mut model = HistoryModel::new(seed, 50, CACHE_BYTES);
        model.append(220);
        model.disk.fail_writes_after(write_count);
        model.write_segments().unwrap_err();
        let snapshot = model.encode_snapshot();
        model.disk.crash(seed);

        model.restore(&snapshot).unwrap();
        model.write_segments().unwrap();
        assert_eq!(model.history.get_unwritten_count(), 20);
        assert_eq!(model.history.get_view().get_events(0, 1000).unwrap(), model.events);
    }
}

#[test]
fn a_failed_segment_is_handed_out_again_and_a_stale_result_is_ignored() {
    let mut model = HistoryModel::new(0, 10, CACHE_BYTES);
    model.append(25);
    let stale = model.history.take_segment_writer().unwrap().write().unwrap();
    assert!(model.history.take_segment_writer().is_none());
    model.history.complete_segment(None);
    assert_eq!(model.history.get_unwritten_count(), 25);

    model.write_segments().unwrap();
    model.append(10);
    model.history.complete_segment(Some(stale));
    assert_eq!(model.history.get_unwritten_count(), 15);
}

#[test]
fn damage_to_any_byte_names_the_file_and_a_copy_repairs_it() {
    let mut model = create_written_model(0, 40, 80);
    let (view, snapshot) = (model.history.get_view(), model.encode_snapshot());
    let file = view.get_segment_files().remove(1);
    let payload = read_file(&model.disk, &file).unwrap();
    for offset in 0..payload.len() {
        let mut damaged = payload.clone();
        damaged[offset] ^= 1 << (offset % 8);
        write_file(&model.disk, &file, &damaged).unwrap();
        model.restore(&snapshot).unwrap();
        // These read every page, and the model checks each answer that comes back.
        let result = model
            .check_settled(300)
            .and_then(|()| view.get_events(0, 100))
            .and_then(|_| view.get_account_events(3, 0..u64::MAX, 100));
        assert_eq!(get_damaged_file(result.expect_err("the damage was not detected")), file);

        write_file(&model.disk, &file, &payload).unwrap();
        model.check_settled(300).unwrap();
    }
}

#[test]
fn rewriting_a_segment_removes_its_damage_marker() {
    let mut model = create_written_model(0, 1000, 1000);
    let marker = format!("damaged-{}", get_segment_name(SHARD, 1));
    write_file(&model.disk, &marker, &[]).unwrap();
    model.append(1000);
    model.write_segments().unwrap();
    assert!(!model.disk.list_files().unwrap().contains(&marker));
}

#[test]
fn a_missing_truncated_or_foreign_segment_is_damage() {
    let mut model = create_written_model(0, 1000, 1000);
    let view = model.history.get_view();
    let file = view.get_segment_files().remove(0);
    let foreign = read_file(&create_written_model(1, 1000, 1000).disk, &file).unwrap();
    let truncated = read_file(&model.disk, &file).unwrap()[..5000].to_vec();
    for payload in [foreign, truncated] {
        write_file(&model.disk, &file, &payload).unwrap();
        assert_eq!(get_damaged_file(view.get_events(0, 1000).unwrap_err()), file);
    }
    model.disk.remove_file(&file).unwrap();
    assert_eq!(get_damaged_file(view.get_events(0, 1).unwrap_err()), file);
    model.restore(&model.encode_snapshot()).unwrap();
    let missing = model.history.take_damaged_segments();
    assert_eq!(Vec::from_iter(missing.iter().map(|segment| segment.info.get_file_name())), [file]);
}

/// With the files removed, any read of a segment would fail.
#[test]
fn new_ids_are_checked_without_reading_segments() {
    for unordered_ratio in [0.0, 0.01, 1.0] {
        let mut model = HistoryModel::new(0, 1000, CACHE_BYTES);
        model.unordered_ratio = unordered_ratio;
        for _ in 0..200 {
            model.append(100);
            model.write_segments().unwrap();
            model.run_index_jobs(usize::MAX).unwrap();
            model.check_settled(0).unwrap();
        }
        model.check_settled(2000).unwrap();
        for file in model.history.get_view().get_segment_files() {
            model.disk.remove_file(&file).unwrap();
        }
        // Time-ordered ids need no file of the id index either.
        if unordered_ratio == 0.0 {
            model.disk.wipe();
        }

        let get_new_transfer =
            |record: Record| Transfer { id: record.id, from: 1000, to: 0, amount: 1, max_fee: 0 };
        let transfers: Vec<Transfer> =
            model.events[19_500..].iter().map(|event| get_new_transfer(event.record)).collect();
        model.check_transfers(&transfers, |_| Ok(())).unwrap();
    }
}

#[test]
fn a_resend_to_a_recently_written_segment_is_answered_without_reading_it() {
    let mut model = HistoryModel::new(0, 1000, CACHE_BYTES);
    model.unordered_ratio = 0.0;
    model.check_settled(1).unwrap();
    model.append(3000);
    model.write_segments().unwrap();
    assert_eq!(model.history.get_unwritten_count(), 0);
    model.disk.wipe();
    model.check_settled(200).unwrap();
}

#[test]
fn a_default_segment_on_a_real_disk_takes_under_40_bytes_per_record() {
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(OsDisk::open(directory.path()).unwrap());
    let (cache, options) = (Arc::new(HistoryCache::new(0)), HistoryOptions::default());
    let mut history =
        History::open(disk.clone(), cache, SHARD, SHARD_COUNT, options, None).unwrap();
    let random = &mut HistoryModel::new(0, 1, 0).random;
    let create_record = |_| Record {
        kind: RecordKind::Local,
        id: TransferId::from_u128(random.random()),
        from: random.random_range(0..40_000_000),
        to: random.random_range(0..40_000_000),
        amount: random.random_range(1..1_000_000),
        fee: 0,
        sequence: 0,
    };
    let records: Vec<Record> = (0..options.segment_length).map(create_record).collect();
    history.append(Stamp::default(), &records.iter().copied().collect());
    let segment = history.take_segment_writer().unwrap().write().unwrap();
    assert!(read_file(&*disk, &segment.get_file_name()).unwrap().len() < 40 * records.len());
    history.complete_segment(Some(segment));

    let last = records[records.len() - 1];
    let event = history.plan_lookup(last.from, vec![last.id]).run().unwrap()[0].unwrap();
    assert_eq!((event.index + 1, event.record), (records.len() as u64, last));
}

/// Returns a version 7 id of `unix_ms` for payer 0 that has the 42-bit `hash`, by inverting the
/// hash function of the segment format.
fn create_id_with_hash(unix_ms: u64, hash: u64) -> TransferId {
    const MULTIPLIER: u64 = 0x9E37_79B9_7F4A_7C15;
    const INVERSE: u64 = 0xF1DE_83E1_9937_733D;
    let fold_bits = |value: u64| value ^ value >> 32;
    let high = unix_ms << 16 | 0x7000;
    let low =
        fold_bits((hash << 22).wrapping_mul(INVERSE)) ^ fold_bits(high).wrapping_mul(MULTIPLIER);
    TransferId::from_u64_pair(high, low)
}

#[test]
fn an_ordered_id_is_found_on_either_side_of_a_boundary_between_index_pages() {
    // The index has three pages, so no boundary is a multiple of the bits that it drops.
    const SEGMENT_LENGTH: usize = 768;
    let stamp = Stamp { height: 1, unix_ms: 1_800_000_000_000 };
    let first_hash = (1 << 42) / 3 - SEGMENT_LENGTH as u64 / 2;
    let hashes = (first_hash..).take(SEGMENT_LENGTH);
    let ids = Vec::from_iter(hashes.map(|hash| create_id_with_hash(stamp.unix_ms, hash)));
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(OsDisk::open(directory.path()).unwrap());
    let open_history = |snapshot| {
        let options = HistoryOptions { segment_length: SEGMENT_LENGTH };
        let cache = Arc::new(HistoryCache::new(0));
        History::open(disk.clone(), cache, SHARD, SHARD_COUNT, options, snapshot).unwrap()
    };
    let mut history = open_history(None);
    let create_record = |&id| Record { id, ..Record::new(RecordKind::Local, 0, 1) };
    history.append(stamp, &ids.iter().map(create_record).collect());
    let segment = history.take_segment_writer().unwrap().write().unwrap();
    history.complete_segment(Some(segment));
    let mut snapshot = Vec::new();
    history.get_view().encode_snapshot(&mut snapshot);

    let events = open_history(Some(&snapshot)).plan_lookup(0, ids).run().unwrap();
    assert_eq!(events.iter().flatten().count(), SEGMENT_LENGTH);
}
