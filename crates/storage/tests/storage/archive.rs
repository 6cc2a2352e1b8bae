use std::io;
use std::ops::Range;
use std::sync::Arc;

use bursa_memory_storage::{MemoryObjectStore, StoreFault};
use bursa_protocol::{Event, Record, RecordKind, Stamp, TransferId};
use bursa_storage::{
    Archive, CopyReport, Disk, HistoryView, ObjectStore, StorageError, copy_object,
    get_segment_name, parse_object_name,
};
use bytes::Bytes;
use proptest::prelude::{ProptestConfig, prop, proptest};
use rand::Rng;

use crate::history_model::{HistoryModel, SHARD};

pub struct ArchivedModel {
    pub model: HistoryModel,
    pub store: MemoryObjectStore,
}

impl ArchivedModel {
    pub fn new(seed: u64, segment_length: usize) -> Self {
        let model = HistoryModel::new(seed, segment_length, 0);
        Archive::new(Arc::new(model.store.clone()), 7).write_marker().unwrap();
        Self { store: model.store.clone(), model }
    }

    /// Has segments of 10 events, all of them archived and still local.
    pub fn with_segments(seed: u64, segment_count: usize) -> Self {
        let mut archived = Self::new(seed, 10);
        archived.model.append(10 * segment_count);
        archived.upload_all();
        archived
    }

    /// The view has an empty cache.
    pub fn get_view(&self) -> HistoryView {
        let archive = Archive::new(Arc::new(self.store.clone()), 7);
        self.model.history.get_view().with_archive(Arc::new(archive))
    }

    pub fn upload_all(&mut self) {
        self.model.write_segments().unwrap();
        while let Some(update) = self.get_view().upload_next(u64::MAX).unwrap() {
            self.model.history.apply_manifest_update(&update);
        }
    }

    pub fn evict_segments(&mut self, end: u64) {
        let first_local = self.model.history.get_manifest().get_first_local();
        self.model.history.release_local_segments(end);
        for number in first_local..self.model.history.get_manifest().get_first_local() {
            self.model.disk.remove_file(&get_segment_name(SHARD, number)).unwrap();
        }
    }

    pub fn list_objects(&self) -> Vec<String> {
        [self.store.list("manifests").unwrap(), self.store.list("segments").unwrap()].concat()
    }

    fn flip_bit(&self, name: &str, offset: usize) {
        self.store.edit_objects(|objects| {
            let mut bytes = objects[name].to_vec();
            bytes[offset] ^= 1;
            objects.insert(name.into(), bytes.into());
        });
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(40))]

    #[test]
    fn every_answer_matches_the_model_wherever_the_segments_are(
        seed: u64,
        segment_length in prop::sample::select(vec![1, 5, 40]),
    ) {
        let mut archived = ArchivedModel::new(seed, segment_length);
        let (mut old_view, mut updates) = (archived.get_view(), Vec::new());
        for _ in 0..300 {
            let (view, model) = (archived.get_view(), &mut archived.model);
            let count = model.random.random_range(0..20);
            match model.random.random_range(0..16) {
                0..3 => model.append(count * segment_length + count % 3),
                3..5 => model.write_segments().unwrap(),
                5..10 => {
                    updates.extend(view.upload_next(u64::MAX).unwrap());
                    // An earlier leader's proposal can be committed again.
                    for update in updates.iter().rev().take(count % 4 + 1) {
                        model.history.apply_manifest_update(update);
                    }
                }
                10 => archived.evict_segments(view.get_segment_count().saturating_sub(count as u64)),
                11 => model.restore(&model.encode_snapshot()).unwrap(),
                12 => {
                    // Its files may be gone, and it may not know that they are archived.
                    let result = model.check_queries(&std::mem::replace(&mut old_view, view));
                    assert!(result.as_ref().err().is_none_or(StorageError::is_damage), "{result:?}");
                }
                _ => model.check_queries(&view).unwrap(),
            }
        }
    }
}

#[test]
fn a_replica_that_lags_in_its_writes_follows_the_manifest() {
    let mut leader = ArchivedModel::new(0, 10);
    let mut follower = ArchivedModel { store: leader.store.clone(), ..ArchivedModel::new(0, 10) };
    follower.model.store = leader.store.clone();
    leader.model.append(400);
    follower.model.append(400);
    leader.model.write_segments().unwrap();
    while let Some(update) = leader.get_view().upload_next(u64::MAX).unwrap() {
        leader.model.history.apply_manifest_update(&update);
        follower.model.history.apply_manifest_update(&update);
    }
    while let Some(writer) = follower.model.history.take_segment_writer() {
        follower.model.history.complete_segment(Some(writer.write().unwrap()));
        follower.evict_segments(u64::MAX);
        follower.model.restore(&follower.model.encode_snapshot()).unwrap();
        let view = follower.get_view();
        (0..5).for_each(|_| follower.model.check_queries(&view).unwrap());
    }
    leader.evict_segments(u64::MAX);
    assert_eq!(follower.model.encode_snapshot(), leader.model.encode_snapshot());
}

#[test]
fn a_copy_has_every_archived_segment_however_far_the_writes_lag() {
    for written_count in [0, 10, 32, 39] {
        let (mut leader, mut follower) = (ArchivedModel::new(0, 10), ArchivedModel::new(0, 10));
        follower.store = leader.store.clone();
        leader.model.append(405);
        follower.model.append(405);
        leader.model.write_segments().unwrap();
        while let Some(update) = leader.get_view().upload_next(u64::MAX).unwrap() {
            leader.model.history.apply_manifest_update(&update);
            follower.model.history.apply_manifest_update(&update);
        }
        for _ in 0..written_count {
            let writer = follower.model.history.take_segment_writer().unwrap();
            follower.model.history.complete_segment(Some(writer.write().unwrap()));
        }
        // The follower has each segment in a file or in memory, whatever the archive has lost.
        let (copy, segments) =
            (MemoryObjectStore::default(), leader.store.list("segments").unwrap());
        leader.store.edit_objects(|objects| objects.retain(|name, _| !segments.contains(name)));
        follower.get_view().copy_objects(&copy).unwrap();
        assert_eq!(copy.list("segments").unwrap(), segments);
        assert_eq!(follower.get_view().copy_objects(&copy).unwrap(), CopyReport::default());

        let view = follower.get_view().with_archive(Arc::new(Archive::for_backup(Arc::new(copy))));
        let mut snapshot = Vec::new();
        view.download_segments().unwrap().encode_snapshot(&mut snapshot);
        follower.model.restore(&snapshot).unwrap();
        let events = follower.model.history.get_view().get_events(0, 1000).unwrap();
        assert_eq!(events, leader.model.events, "written_count {written_count}");
    }
}

#[test]
fn a_lost_manifest_node_is_rebuilt_from_unwritten_segments() {
    for is_written in [true, false] {
        let (mut leader, mut follower) = (ArchivedModel::new(0, 10), ArchivedModel::new(0, 10));
        follower.store = leader.store.clone();
        leader.model.append(405);
        follower.model.append(405);
        leader.model.write_segments().unwrap();
        if is_written {
            follower.model.write_segments().unwrap();
        }
        while let Some(update) = leader.get_view().upload_next(u64::MAX).unwrap() {
            leader.model.history.apply_manifest_update(&update);
            follower.model.history.apply_manifest_update(&update);
        }
        let lost_names = leader.list_objects();
        leader.store.edit_objects(|objects| objects.retain(|name, _| !lost_names.contains(name)));
        follower.get_view().copy_objects(&follower.store).unwrap();
        assert_eq!(follower.list_objects(), lost_names, "is_written is {is_written}");
    }
}

#[test]
fn a_quiet_account_costs_reads_by_its_lines_and_not_by_the_age_of_the_history() {
    const QUIET_ACCOUNT: u64 = 777;
    let count_reads = |segment_count: usize| {
        let (mut archived, mut expected) = (ArchivedModel::new(0, 10), Vec::new());
        for _ in 0..3 {
            let (id, kind, stamp) = (TransferId::nil(), RecordKind::Local, Stamp::default());
            let record =
                Record { kind, id, from: 1, to: QUIET_ACCOUNT, amount: 1, fee: 0, sequence: 0 };
            expected.push(Event {
                index: archived.model.history.get_event_count(),
                stamp,
                record,
                details: Default::default(),
            });
            archived.model.history.append(stamp, &record.into());
            archived.model.append(10 * segment_count / 3);
        }
        archived.upload_all();
        archived.evict_segments(u64::MAX);
        let request_count = archived.store.get_request_count();
        assert_eq!(
            archived.get_view().get_account_events(QUIET_ACCOUNT, 0..u64::MAX, 100).unwrap(),
            expected
        );
        archived.store.get_request_count() - request_count
    };
    // Per line, a header and a page on each level, and two reads each for the index and the block.
    assert!(count_reads(256) <= 3 * (2 * 2 + 4));
    assert!(count_reads(4096) <= 3 * (2 * 3 + 4));
}

#[test]
fn the_newest_lines_of_a_statement_cost_the_same_at_any_age() {
    const ACCOUNT: u64 = 3;
    let count_reads = |segment_count| {
        let mut archived = ArchivedModel::with_segments(0, segment_count);
        archived.evict_segments(u64::MAX);
        let view = archived.get_view();
        let lines = view.get_account_events(ACCOUNT, 0..u64::MAX, usize::MAX).unwrap();
        let mut read_count_max = 0;
        for end in [lines.len(), lines.len() / 2, 3] {
            let request_count = archived.store.get_request_count();
            let page = view.get_last_account_events(ACCOUNT, 0..lines[end - 1].index + 1, 3);
            assert_eq!(page.unwrap(), lines[end - 3..end]);
            read_count_max = read_count_max.max(archived.store.get_request_count() - request_count);
        }
        assert_eq!(view.get_last_account_events(ACCOUNT, 0..u64::MAX, usize::MAX).unwrap(), lines);
        read_count_max
    };
    let read_counts = [64, 4096].map(count_reads);
    assert!(read_counts[1] <= 2 * read_counts[0], "{read_counts:?}");
}

#[test]
fn without_the_archive_only_the_reads_of_evicted_segments_fail() {
    let mut archived = ArchivedModel::with_segments(0, 40);
    archived.evict_segments(20);
    archived.store.set_fault(Some(StoreFault::Down));
    let (view, events) = (archived.get_view(), &archived.model.events);
    assert_eq!(view.get_events(200, 1000).unwrap(), events[200..]);
    let local_lines = view.get_account_events(3, 200..u64::MAX, 1000).unwrap();
    assert_eq!(
        view.get_last_account_events(3, 0..u64::MAX, local_lines.len()).unwrap(),
        local_lines
    );
    assert!(matches!(view.get_events(199, 1), Err(StorageError::StoreUnavailable(_))));
    assert!(archived.model.history.get_view().get_events(199, 1).unwrap_err().is_archived());
}

#[test]
fn a_store_without_the_marker_gets_no_upload_and_confirms_none() {
    let mut archived = ArchivedModel::with_segments(0, 1);
    archived.model.append(10);
    archived.model.write_segments().unwrap();
    archived.store.edit_objects(|objects| objects.retain(|name, _| !name.starts_with("markers/")));
    assert!(matches!(
        archived.get_view().upload_next(u64::MAX),
        Err(StorageError::StoreUnavailable(_))
    ));
    assert!(archived.get_view().verify_archived(0).is_err());
    assert_eq!(archived.list_objects().len(), 1);
}

#[test]
fn two_histories_of_one_shard_share_a_store() {
    let mut first = ArchivedModel::with_segments(0, 16);
    let mut second = ArchivedModel { store: first.store.clone(), ..ArchivedModel::new(1, 10) };
    second.model.append(160);
    second.upload_all();
    assert_eq!(first.list_objects().len(), 2 * 17);
    for archived in [&mut first, &mut second] {
        archived.evict_segments(u64::MAX);
        assert_eq!(archived.get_view().get_events(0, 1000).unwrap(), archived.model.events);
    }
}

#[test]
fn a_damaged_object_is_uploaded_again_while_its_source_is_local() {
    let archived = ArchivedModel::with_segments(0, 16);
    let objects = archived.store.edit_objects(|objects| objects.clone());
    for name in archived.list_objects() {
        archived.flip_bit(&name, 3);
        let number = parse_object_name(&name).unwrap();
        assert_eq!(archived.get_view().verify_archived(number).unwrap().1, [name]);
        assert_eq!(archived.store.edit_objects(|objects| objects.clone()), objects);
    }
}

#[test]
fn damage_to_any_byte_of_the_archive_gives_no_wrong_answer_and_a_backup_repairs_it() {
    let mut archived = ArchivedModel::with_segments(0, 16);
    let backup = MemoryObjectStore::default();
    archived.get_view().copy_objects(&backup).unwrap();
    archived.evict_segments(u64::MAX);
    for name in &archived.list_objects()[..2] {
        for offset in 0..archived.store.get(name).unwrap().len() {
            archived.flip_bit(name, offset);
            let view = archived.get_view();
            let scrub_result = view.verify_archived(parse_object_name(name).unwrap());
            // A node's account index is rebuilt from its children.
            assert!(scrub_result.as_ref().map_or(true, |(_, repaired)| repaired.contains(name)));
            copy_object(&backup, &archived.store, name).unwrap();

            archived.flip_bit(name, offset);
            if let Err(error) = archived.model.check_queries(&archived.get_view()) {
                assert!(
                    matches!(&error, StorageError::DamagedObject { object, .. } if object == name)
                );
            }
            copy_object(&backup, &archived.store, name).unwrap();
        }
    }
    assert_eq!(archived.get_view().get_events(0, 1000).unwrap(), archived.model.events);
}

#[test]
fn a_copy_is_incremental_and_restores_the_history_without_the_archive() {
    let mut archived = ArchivedModel::with_segments(0, 35);
    archived.evict_segments(20);
    let backup = MemoryObjectStore::default();
    assert_eq!(archived.get_view().copy_objects(&backup).unwrap().object_count, 35 + 2);
    archived.model.append(25);
    archived.model.write_segments().unwrap();
    assert_eq!(archived.get_view().copy_objects(&backup).unwrap().object_count, 2);
    assert_eq!(archived.get_view().copy_objects(&backup).unwrap(), CopyReport::default());

    archived.model.disk.wipe();
    let view = archived.get_view().with_archive(Arc::new(Archive::new(Arc::new(backup), 0)));
    let restored = view.download_segments().unwrap();
    assert_eq!(restored.get_events(0, 1000).unwrap(), archived.model.events);
}

#[test]
fn a_replica_without_segments_builds_its_id_index_and_then_needs_the_archive_only_for_resends() {
    const SEGMENT_COUNT: u64 = 64;
    let mut archived = ArchivedModel::new(0, 100);
    let get_id = |number| TransferId::from_u64_pair(number << 16, 0);
    (0..100 * SEGMENT_COUNT).for_each(|number| archived.model.append_record(1, get_id(number)));
    archived.upload_all();
    archived.evict_segments(SEGMENT_COUNT);

    let archive = Arc::new(Archive::new(Arc::new(archived.store.clone()), 7));
    let (history, request_count) =
        (&mut archived.model.history, archived.store.get_request_count());
    assert!(history.is_id_index_behind());
    while let Some(job) = history.take_id_index_job(u64::MAX) {
        let job = if job.needs_archive() { job.with_archive(archive.clone()) } else { job };
        history.complete_id_index_job(job.run()).unwrap();
    }
    // Two ranges of each segment, and the nodes of the manifest.
    assert!(archived.store.get_request_count() - request_count <= 2 * SEGMENT_COUNT + 16);
    assert!(!history.is_id_index_behind());

    let searcher = history.plan_search(&[(1, get_id(1 << 20)), (1, get_id(250))]);
    let matches = searcher.find_ids();
    assert!(matches.events.is_empty());
    assert!(
        matches!(&matches.failures[..], [(StorageError::Archived, indexes)] if indexes == &[1])
    );
    let matches = searcher.with_archive(archive).find_ids();
    assert_eq!(matches.events, [(1, archived.model.events[250])]);
}

#[test]
fn a_segment_is_not_uploaded_while_new_ids_are_in_its_range() {
    let mut archived = ArchivedModel::new(0, 10);
    let now_ms = archived.model.stamp.unix_ms;
    for (number, lead_ms) in (0..30).zip([0; 15].into_iter().chain([9000]).chain([0; 14])) {
        let id = TransferId::from_u64_pair((now_ms + lead_ms - 1) << 16 | 0x7000, number);
        archived.model.append_record(1, id);
    }
    archived.model.write_segments().unwrap();
    let mut upload_at = |now_ms| {
        while let Some(update) = archived.get_view().upload_next(now_ms).unwrap() {
            archived.model.history.apply_manifest_update(&update);
        }
        archived.model.history.get_manifest().get_archived_count()
    };
    assert_eq!([now_ms, now_ms + 8999, now_ms + 9000].map(&mut upload_at), [1, 1, 3]);
}

#[test]
fn a_damaged_or_missing_manifest_node_is_rebuilt_from_its_children() {
    for evicted_count in [0, 100, u64::MAX] {
        let mut archived = ArchivedModel::with_segments(0, 256);
        archived.evict_segments(evicted_count);
        let objects = archived.store.edit_objects(|objects| objects.clone());
        let names = archived.store.list("manifests").unwrap();
        let (first_leaf, root) = (&names[0], &names[1]);
        assert!(root.contains("00000000-00000255"), "{root}");
        for damaged_names in [&[first_leaf][..], &[root], &[first_leaf, root]] {
            for is_missing in [false, true] {
                for &name in damaged_names {
                    match is_missing {
                        true => drop(archived.store.edit_objects(|objects| objects.remove(name))),
                        false => archived.flip_bit(name, objects[name].len() - 100),
                    }
                }
                archived.get_view().verify_archived(3).unwrap();
                assert!(archived.store.edit_objects(|actual| *actual == objects));
            }
        }
    }
}

#[test]
fn a_backup_derives_a_manifest_node_that_the_archive_has_lost() {
    let (mut archived, backup) =
        (ArchivedModel::with_segments(0, 17), MemoryObjectStore::default());
    archived.evict_segments(u64::MAX);
    let names = archived.store.list("manifests").unwrap();
    archived.store.edit_objects(|objects| objects.remove(&names[0]));
    archived.get_view().copy_objects(&backup).unwrap();
    assert_eq!(backup.list("manifests").unwrap(), names);
}

#[test]
fn a_manifest_node_is_rebuilt_among_the_segments_of_another_history() {
    let first = ArchivedModel::with_segments(0, 16);
    let mut second = ArchivedModel { store: first.store.clone(), ..ArchivedModel::new(1, 10) };
    second.model.stamp.unix_ms = first.model.stamp.unix_ms + 1;
    second.model.append(160);
    second.upload_all();
    first.store.edit_objects(|objects| objects.retain(|name, _| !name.starts_with("manifests/")));
    for mut archived in [first, second] {
        archived.evict_segments(u64::MAX);
        archived.get_view().verify_archived(0).unwrap();
        assert_eq!(archived.get_view().get_events(0, 1000).unwrap(), archived.model.events);
    }
}

#[test]
#[should_panic(expected = "the manifest node of an interleaved history is not rebuilt")]
fn known_issue_a_manifest_node_is_not_rebuilt_if_two_histories_interleave_in_it() {
    let mut first = ArchivedModel::new(0, 10);
    let mut second = ArchivedModel { store: first.store.clone(), ..ArchivedModel::new(1, 10) };
    let start_ms = first.model.stamp.unix_ms;
    for (parity, archived) in [(0, &mut first), (1, &mut second)] {
        // Each history has the later one of every second pair of segments.
        for number in 0..16 {
            archived.model.stamp.unix_ms = start_ms + 1000 * (2 * number + (number + parity) % 2);
            archived.model.append(10);
        }
        archived.upload_all();
    }
    first.evict_segments(u64::MAX);
    first.store.edit_objects(|objects| objects.retain(|name, _| !name.starts_with("manifests/")));
    let result = first.get_view().verify_archived(0);
    assert!(
        result.is_ok(),
        "the manifest node of an interleaved history is not rebuilt: {result:?}"
    );
}

#[test]
fn a_damaged_evicted_segment_blocks_no_upload_and_hides_no_statement_line() {
    let mut archived = ArchivedModel::with_segments(0, 2);
    archived.evict_segments(u64::MAX);
    let name = archived.list_objects().remove(1);
    archived.flip_bit(&name, 3);
    archived.model.append(10 * 256);
    archived.upload_all();
    assert_eq!(archived.model.history.get_manifest().get_archived_count(), 258);
    let read_statements = |archived: &ArchivedModel| {
        let view = archived.get_view();
        Vec::from_iter((0..40).map(|it| view.get_account_events(it, 0..u64::MAX, usize::MAX).ok()))
    };
    archived.evict_segments(u64::MAX);
    let statements_before_repair = read_statements(&archived);

    archived.flip_bit(&name, 3);
    let expected_view = archived.get_view().download_segments().unwrap();
    let statements = statements_before_repair.into_iter().zip(read_statements(&archived));
    for (account, (before_repair, after_repair)) in (0..).zip(statements) {
        let expected = expected_view.get_account_events(account, 0..u64::MAX, usize::MAX).ok();
        assert!(before_repair.is_none() || before_repair == expected, "account {account}");
        assert_eq!(after_repair, expected);
    }

    // The nodes that were built around the damage can be rebuilt too.
    let objects = archived.store.edit_objects(|objects| objects.clone());
    for name in &archived.list_objects()[..2] {
        archived.store.edit_objects(|objects| objects.remove(name));
        archived.get_view().verify_archived(0).unwrap();
        assert!(archived.store.edit_objects(|actual| *actual == objects));
    }
}

#[test]
fn an_object_and_a_file_with_different_damaged_pages_repair_the_object() {
    let mut archived = ArchivedModel::new(0, 1024);
    archived.model.append(1024);
    archived.upload_all();
    let (view, name) = (archived.get_view(), archived.list_objects().remove(0));
    let segment = view.find_local_segment(0).unwrap();
    let pages = segment.locate_pages(&archived.store.get(&name).unwrap());
    let flip = |bytes: &mut [u8]| bytes[pages[1][0].start] ^= 1;
    archived.model.disk.corrupt_file(&segment.info.get_file_name(), flip).unwrap();
    archived.flip_bit(&name, 3);
    assert_eq!(view.verify_archived(0).unwrap().1, [name]);
}

#[test]
fn a_page_of_archived_lines_takes_a_bounded_number_of_reads_and_skips_none() {
    const ACCOUNT: u64 = 3;
    let mut archived = ArchivedModel::with_segments(0, 4096);
    archived.evict_segments(u64::MAX);
    let view = archived.get_view();
    let expected = view.get_account_events(ACCOUNT, 0..u64::MAX, usize::MAX).unwrap();
    for is_descending in [false, true] {
        let (mut indexes, mut lines, mut may_have_more) = (0..u64::MAX, Vec::new(), true);
        while may_have_more {
            let (request_count, page) = (archived.store.get_request_count(), indexes.clone());
            let events;
            (events, may_have_more) = match is_descending {
                false => view.get_account_page(ACCOUNT, page, usize::MAX).unwrap(),
                true => view.get_last_account_page(ACCOUNT, page, usize::MAX).unwrap(),
            };
            let read_count = archived.store.get_request_count() - request_count;
            assert!(read_count <= 5000, "{read_count} reads for {} lines", events.len());
            match (is_descending, &events[..]) {
                (false, [.., last]) => indexes.start = last.index + 1,
                (true, [first, ..]) => indexes.end = first.index,
                _ => {}
            }
            lines.extend(events);
        }
        lines.sort_by_key(|event| event.index);
        assert_eq!(lines, expected);
    }
}

#[test]
fn an_archived_page_of_the_default_length_is_full() {
    let mut archived = ArchivedModel::with_segments(0, 4096);
    archived.evict_segments(u64::MAX);
    for get_page in [HistoryView::get_account_page, HistoryView::get_last_account_page] {
        let (events, _) = get_page(&archived.get_view(), 3, 0..u64::MAX, 1000).unwrap();
        assert_eq!(events.len(), 1000);
    }
}

const EXPORT_PAGE_LENGTH: usize = 16_384;

/// Requires that a first page in each order fits a request's timeout.
fn assert_page_duration(page_length: usize, store_latency_ms: u64) {
    const REQUEST_TIMEOUT_MS: u64 = 10_000;
    let mut archived = ArchivedModel::with_segments(0, 4096);
    archived.evict_segments(u64::MAX);
    for get_page in [HistoryView::get_account_page, HistoryView::get_last_account_page] {
        let round_trip_count = archived.store.get_round_trip_count();
        get_page(&archived.get_view(), 3, 0..u64::MAX, page_length).unwrap();
        let duration_ms =
            store_latency_ms * (archived.store.get_round_trip_count() - round_trip_count);
        assert!(
            duration_ms < REQUEST_TIMEOUT_MS,
            "a page of archived lines exceeds the request timeout: {duration_ms} ms"
        );
    }
}

#[test]
fn a_page_of_archived_lines_fits_its_timeout_at_a_store_latency_of_300_ms() {
    assert_page_duration(EXPORT_PAGE_LENGTH, 300);
}

#[test]
#[should_panic(expected = "a page of archived lines exceeds the request timeout")]
fn known_issue_a_page_of_archived_lines_times_out_at_a_store_latency_of_800_ms() {
    assert_page_duration(EXPORT_PAGE_LENGTH, 800);
}

#[test]
#[should_panic(expected = "a page of archived lines exceeds the request timeout")]
fn known_issue_an_archived_page_of_the_default_length_times_out_at_a_store_latency_of_300_ms() {
    assert_page_duration(1000, 300);
}

#[test]
fn damage_near_the_blocks_and_segments_of_a_page_does_not_fail_it() {
    const ACCOUNT: u64 = 3;
    let mut archived = ArchivedModel::new(0, 1024);
    archived.model.append(3 * 1024);
    archived.upload_all();
    let view = archived.get_view();
    let lines = view.get_account_events(ACCOUNT, 0..u64::MAX, usize::MAX).unwrap();
    let disk = &archived.model.disk;
    let segment = view.find_local_segment(0).unwrap();
    let pages = segment.locate_pages(&segment.read_payload(disk).unwrap());
    let flip = |bytes: &mut [u8]| bytes[pages[1][0].start] ^= 1;
    disk.corrupt_file(&segment.info.get_file_name(), flip).unwrap();
    disk.truncate_file(&get_segment_name(SHARD, 1), 0).unwrap();

    assert_eq!(view.get_events(0, 1).unwrap(), archived.model.events[..1]);
    assert_eq!(view.get_account_events(ACCOUNT, 0..u64::MAX, 1).unwrap(), lines[..1]);
    let last_line = view.get_last_account_events(ACCOUNT, 0..u64::MAX, 1).unwrap();
    assert_eq!(last_line, lines[lines.len() - 1..]);
    assert!(view.get_events(0, 1024).unwrap_err().is_damage());
    assert!(view.get_account_events(ACCOUNT, 0..1024, usize::MAX).unwrap_err().is_damage());
    assert!(view.get_last_account_events(ACCOUNT, 0..2048, 1).unwrap_err().is_damage());
}

#[test]
fn the_id_index_loads_without_the_archive_although_every_segment_is_folded_and_evicted() {
    let mut archived = ArchivedModel::new(0, 100);
    let get_id = |number: u64| TransferId::from_u64_pair(number << 16, 0);
    (0..1600).for_each(|number| archived.model.append_record(1, get_id(number)));
    archived.upload_all();
    archived.model.run_index_jobs(usize::MAX).unwrap();
    archived.evict_segments(u64::MAX);
    archived.model.restore(&archived.model.encode_snapshot()).unwrap();

    let history = &mut archived.model.history;
    while let Some(job) = history.take_id_index_job(u64::MAX) {
        assert!(!job.needs_archive());
        history.complete_id_index_job(job.run()).unwrap();
    }
    assert!(history.plan_search(&[(1, get_id(1 << 20))]).find_ids().failures.is_empty());
}

/// Every read of an object fails as on a bad sector while its contents are `UNREADABLE_CONTENTS`.
#[derive(Clone, Debug, Default)]
struct BadSectorStore(MemoryObjectStore);

const UNREADABLE_CONTENTS: &str = "a bad sector";
/// The control: such an object can be read, and fails its digest.
const CORRUPT_CONTENTS: &str = "corrupt";

impl ObjectStore for BadSectorStore {
    fn create(&self, name: &str, contents: Bytes) -> io::Result<()> {
        self.0.create(name, contents)
    }

    fn replace(&self, name: &str, contents: Bytes) -> io::Result<()> {
        self.0.replace(name, contents)
    }

    fn get(&self, name: &str) -> io::Result<Bytes> {
        let contents = Some(self.0.get(name)?).filter(|it| it != UNREADABLE_CONTENTS);
        contents.ok_or(io::ErrorKind::InvalidData.into())
    }

    fn get_ranges(&self, ranges: &[(&str, Range<u64>)]) -> Vec<io::Result<Bytes>> {
        let results = ranges.iter().zip(self.0.get_ranges(ranges));
        results.map(|((name, _), result)| self.get(name).and(result)).collect()
    }

    fn list(&self, directory: &str) -> io::Result<Vec<String>> {
        self.0.list(directory)
    }
}

/// Returns a history, a copy whose first segment has `contents`, and that segment's name.
fn create_damaged_copy(contents: &'static str) -> (ArchivedModel, BadSectorStore, String) {
    let (archived, copy) = (ArchivedModel::with_segments(0, 2), BadSectorStore::default());
    archived.get_view().copy_objects(&copy).unwrap();
    let name = copy.list("segments").unwrap().remove(0);
    copy.replace(&name, contents.into()).unwrap();
    (archived, copy, name)
}

#[test]
fn an_unreadable_object_is_repaired_from_an_intact_copy() {
    for contents in [CORRUPT_CONTENTS, UNREADABLE_CONTENTS] {
        let (archived, copy, name) = create_damaged_copy(contents);
        let result = copy_object(&archived.store, &copy, &name);
        assert!(result.is_ok(), "the repair fails for {contents}: {result:?}");
        assert_eq!(copy.get(&name).unwrap(), archived.store.get(&name).unwrap());
    }
}

#[test]
fn a_backup_replaces_an_unreadable_object() {
    for contents in [CORRUPT_CONTENTS, UNREADABLE_CONTENTS] {
        let (archived, copy, _) = create_damaged_copy(contents);
        let result = archived.get_view().copy_objects(&copy);
        assert!(result.is_ok(), "the backup fails for {contents}: {result:?}");
        assert_eq!(result.unwrap().object_count, 1);
    }
}

#[test]
fn an_unreadable_object_of_a_backup_is_reported_as_damaged() {
    for contents in [CORRUPT_CONTENTS, UNREADABLE_CONTENTS] {
        let (archived, copy, _) = create_damaged_copy(contents);
        let view = archived.get_view().with_archive(Arc::new(Archive::for_backup(Arc::new(copy))));
        let result = view.verify_copy(&mut Default::default());
        assert!(result.is_ok(), "no verdict for {contents}: {result:?}");
        assert_eq!(result.unwrap().len(), 1);
    }
}
