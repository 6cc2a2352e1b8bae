//! Archived segments whose loss was accepted.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bursa_memory_storage::MemoryObjectStore;
use bursa_protocol::{IdIndexState, TransferId};
use bursa_storage::{Archive, Disk, ManifestUpdate, ObjectStore, copy_object};

use crate::archive::ArchivedModel;
use crate::history_model::SHARD;

/// Deletes the objects whose names have one of `patterns`, and returns a store that has them.
fn remove_objects(archived: &ArchivedModel, patterns: &[&str]) -> MemoryObjectStore {
    let (removed, mut names) = (MemoryObjectStore::default(), archived.list_objects());
    names.retain(|name| patterns.iter().any(|pattern| name.contains(pattern)));
    names.iter().for_each(|name| _ = copy_object(&archived.store, &removed, name).unwrap());
    archived.store.edit_objects(|objects| objects.retain(|name, _| !names.contains(name)));
    removed
}

/// Returns the lost segments, once they have passed through a snapshot.
fn record_loss(archived: &mut ArchivedModel, accepts_loss: bool) -> Vec<Range<u64>> {
    let ranges = archived.get_view().find_lost_segments(&archived.store, accepts_loss).unwrap();
    let model = &mut archived.model;
    model.history.apply_manifest_update(&ManifestUpdate::SetLostSegments(ranges));
    model.restore(&model.encode_snapshot()).unwrap();
    model.history.get_manifest().get_lost_segments().to_vec()
}

#[test]
fn copies_and_checks_tolerate_only_the_accepted_loss() {
    let mut archived = ArchivedModel::with_segments(0, 40);
    archived.evict_segments(u64::MAX);
    remove_objects(&archived, &["/00000002-", "/00000003-", "/00000016-", "/00000038-"]);
    let copy = MemoryObjectStore::default();
    assert!(archived.get_view().copy_objects(&copy).unwrap_err().is_object_damage());
    assert!(archived.get_view().find_lost_segments(&archived.store, false).is_err());
    assert_eq!(record_loss(&mut archived, true), [2..4, 16..32, 38..39]);

    let view = archived.get_view();
    view.copy_objects(&copy).unwrap();
    let backup_view = view.with_archive(Arc::new(Archive::for_backup(Arc::new(copy))));
    assert_eq!(backup_view.verify_copy(&mut Default::default()).unwrap(), [""; 0]);
    let new_archive = MemoryObjectStore::default();
    backup_view.download_unarchived_segments(&new_archive).unwrap();
    assert_eq!(new_archive.list("segments").unwrap().len(), 40 - 19);
    (0..40).for_each(|number| _ = view.verify_archived(number).unwrap());
    assert_eq!(view.get_events(40, 120).unwrap(), archived.model.events[40..160]);
    assert!(view.get_events(19, 2).unwrap_err().is_object_damage());
    assert!(view.get_account_events(3, 0..u64::MAX, usize::MAX).unwrap_err().is_object_damage());

    remove_objects(&archived, &["/00000004-"]);
    assert!(view.verify_archived(4).unwrap_err().is_object_damage());
    assert!(view.copy_objects(&MemoryObjectStore::default()).unwrap_err().is_object_damage());
}

#[test]
fn a_lost_node_blocks_no_eviction_and_returns_with_its_missing_segment() {
    let mut archived = ArchivedModel::with_segments(0, 20);
    archived.evict_segments(1);
    let first_segment = remove_objects(&archived, &[&format!("segments/{SHARD:04}/00000000-")]);
    remove_objects(&archived, &["/"]);
    assert_eq!(record_loss(&mut archived, true), Vec::from_iter(Some(0..16)));

    remove_objects(&archived, &["/"]);
    (0..20).for_each(|number| _ = archived.get_view().verify_archived(number).unwrap());
    archived.evict_segments(u64::MAX);
    copy_object(&first_segment, &archived.store, &first_segment.list("segments").unwrap()[0])
        .unwrap();
    assert_eq!(record_loss(&mut archived, false), []);
    assert_eq!(archived.get_view().get_events(0, 200).unwrap(), archived.model.events);
}

#[test]
fn a_rebuilt_id_index_decides_no_id_that_a_lost_segment_may_have() {
    let mut archived = ArchivedModel::new(0, 100);
    let get_id = |number: u64| TransferId::from_u64_pair(number << 16, 0);
    (0..4000).for_each(|number| archived.model.append_record(1, get_id(number)));
    archived.upload_all();
    archived.evict_segments(u64::MAX);
    remove_objects(&archived, &["/00000002-", "/00000016-"]);
    assert_eq!(record_loss(&mut archived, true), [2..3, 16..32]);
    assert_eq!(archived.model.disk.list_files().unwrap(), [""; 0]);

    let archive = Arc::new(Archive::new(Arc::new(archived.store.clone()), 7));
    let history = &mut archived.model.history;
    let mut error_counts = [0; 3];
    for error_count in &mut error_counts {
        history.retry_id_index_jobs();
        while let Some(job) = history.take_id_index_job(u64::MAX) {
            let outcome = job.with_archive(archive.clone()).run();
            *error_count += usize::from(history.complete_id_index_job(outcome).is_err());
        }
    }
    assert_eq!((error_counts[2], history.get_id_index_state()), (0, IdIndexState::Lost));
    let find_id =
        |number| history.plan_lookup(1, vec![get_id(number)]).with_archive(archive.clone()).run();
    for number in [150, 350, 3250] {
        assert_eq!(find_id(number).unwrap()[0].unwrap().index, number);
    }
    for number in [250, 1650, 3150] {
        assert!(find_id(number).unwrap_err().is_object_damage());
    }
}

#[test]
fn a_time_outside_the_lost_segments_is_found() {
    let mut archived = ArchivedModel::new(0, 256);
    for _ in 0..8 {
        archived.model.advance_time(Duration::from_secs(1));
        archived.model.append(256);
    }
    archived.upload_all();
    archived.evict_segments(u64::MAX);
    remove_objects(&archived, &["/00000003-", "/00000004-"]);
    record_loss(&mut archived, true);
    let (view, events) = (archived.get_view(), &archived.model.events);
    let count_events =
        |segment: usize| view.count_events_before(events[256 * segment].stamp.unix_ms);
    for segment in [1, 2, 6, 7] {
        assert_eq!(count_events(segment).unwrap(), 256 * segment as u64);
    }
    assert!(count_events(4).unwrap_err().is_object_damage());
}

#[test]
fn a_store_that_lacks_the_last_evicted_segment_fails_its_check_until_the_loss_is_accepted() {
    let mut archived = ArchivedModel::with_segments(0, 5);
    archived.evict_segments(3);
    remove_objects(&archived, &["/00000002-"]);
    assert!(archived.get_view().check_evicted_history().unwrap_err().is_object_damage());
    record_loss(&mut archived, true);
    archived.get_view().check_evicted_history().unwrap();
}
