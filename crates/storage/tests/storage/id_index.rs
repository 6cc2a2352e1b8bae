//! The merged index of the ids that are not ordered.

use std::collections::{BTreeSet, HashMap};

use bursa_memory_storage::CopyMode;
use bursa_protocol::{AccountId, RecordKind, RejectReason, Transfer, TransferId};
use bursa_storage::{
    Disk, IdMatches, get_segment_name, parse_id_index_name, read_file, write_file,
};
use rand::Rng;

use crate::history_model::{HistoryModel, SHARD};

const LARGE_CACHE_BYTES: usize = 1 << 30;

fn create_random_id(model: &mut HistoryModel) -> TransferId {
    TransferId::from_u128(model.random.random::<u128>() & !(0xF << 76) | 4 << 76)
}

/// Appends `count` random ids, and keeps the index up to date.
fn append_random_ids(model: &mut HistoryModel, count: usize) {
    for _ in 0..count {
        let id = create_random_id(model);
        model.append_record(1, id);
        if model.events.len().is_multiple_of(500) {
            model.write_segments().unwrap();
            model.run_index_jobs(usize::MAX).unwrap();
        }
    }
}

fn create_indexed_model(segment_length: usize, cache_bytes: usize, count: usize) -> HistoryModel {
    let mut model = HistoryModel::new(0, segment_length, cache_bytes);
    append_random_ids(&mut model, count);
    model
}

fn get_index_files(model: &HistoryModel) -> Vec<String> {
    let mut files = model.disk.list_files().unwrap();
    files.retain(|file| parse_id_index_name(file) == Some(SHARD));
    files
}

fn get_largest_run(model: &HistoryModel) -> String {
    let image = |file: &String| {
        let file = model.disk.open_file(file, bursa_storage::OpenMode::Cached).unwrap();
        file.get_length().unwrap()
    };
    let runs = get_index_files(model).into_iter().filter(|file| !file.ends_with("manifest"));
    runs.max_by_key(image).unwrap()
}

/// Searches for the id of every written event, and checks each answer that has no error.
fn search_written_ids(model: &mut HistoryModel) -> IdMatches {
    let events = &model.events[..model.history.plan_search(&[]).get_end_event() as usize];
    assert!(!events.is_empty());
    let ids: Vec<_> = events.iter().map(|event| (event.record.from, event.record.id)).collect();
    let matches = model.history.plan_search(&ids).find_ids();
    let found: HashMap<_, _> = matches.events.iter().copied().collect();
    let failed = get_failed_indexes(&matches);
    for (index, event) in events.iter().enumerate() {
        assert_eq!(found.get(&index), (!failed.contains(&index)).then_some(event));
    }
    matches
}

fn get_failed_indexes(matches: &IdMatches) -> BTreeSet<usize> {
    matches.failures.iter().flat_map(|(_, indexes)| indexes.iter().copied()).collect()
}

/// Looks `ids` up one by one, so that they share no page.
fn measure_page_reads(model: &mut HistoryModel, ids: &[(AccountId, TransferId)]) -> f64 {
    let before = model.cache.get_status().page_reads;
    for id in ids {
        let matches = model.history.plan_search(&[*id]).find_ids();
        assert!(matches.events.is_empty() && matches.failures.is_empty());
    }
    (model.cache.get_status().page_reads - before) as f64 / ids.len() as f64
}

fn measure_random_id_reads(model: &mut HistoryModel) -> f64 {
    let ids: Vec<_> = (0..1000).map(|_| (1, create_random_id(model))).collect();
    measure_page_reads(model, &ids)
}

#[test]
fn a_new_random_id_costs_one_page_read_however_far_the_cache_is_outgrown() {
    const CACHE_BYTES: usize = 16 << 10;
    let mut model = HistoryModel::new(0, 500, CACHE_BYTES);
    for _ in 0..50 {
        append_random_ids(&mut model, 7500);
        let page_reads = measure_random_id_reads(&mut model);
        assert!(page_reads <= 1.05, "{page_reads} reads at {} ids", model.events.len());
    }
    let status = model.cache.get_status();
    assert!(
        status.disk_bytes > 100 * CACHE_BYTES as u64
            && status.cache_required_bytes > 50 * status.cache_bytes
    );
    assert!(status.disk_bytes < 7 * model.events.len() as u64, "{status:?}");
    assert!(search_written_ids(&mut model).failures.is_empty());
}

#[test]
fn filters_that_fit_spare_nearly_every_read_also_after_a_restart() {
    let mut model = create_indexed_model(500, LARGE_CACHE_BYTES, 63_500);
    assert!(measure_random_id_reads(&mut model) < 0.03);
    assert!(get_index_files(&model).len() <= 8, "{:?}", get_index_files(&model));

    let (files, write_count) = (get_index_files(&model), model.disk.get_write_count());
    model.restore(&model.encode_snapshot()).unwrap();
    model.run_index_jobs(usize::MAX).unwrap();
    assert_eq!((get_index_files(&model), model.disk.get_write_count()), (files, write_count));
    assert!(measure_random_id_reads(&mut model) < 0.03);
    assert!(search_written_ids(&mut model).failures.is_empty());
}

/// One in 16 of them has version 7, with a time anywhere in 8,900 years.
#[test]
fn ids_of_random_bytes_do_not_send_ordered_ids_to_the_disk() {
    let mut model = HistoryModel::new(0, 1000, 16 << 10);
    for _ in 0..100_000 {
        let id = TransferId::from_u128(model.random.random());
        model.append_record(1, id);
        model.write_segments().unwrap();
        model.run_index_jobs(usize::MAX).unwrap();
    }
    assert!(measure_random_id_reads(&mut model) > 0.9);
    model.unordered_ratio = 0.0;
    let ordered: Vec<_> = (0..100).map(|_| (1, model.create_id())).collect();
    assert_eq!(model.history.find_unresolved_ids(ordered.into_iter()).1, []);
    assert!(search_written_ids(&mut model).failures.is_empty());
}

#[test]
fn a_history_without_an_index_answers_while_it_builds_one() {
    let mut model = create_indexed_model(100, LARGE_CACHE_BYTES, 5000);
    get_index_files(&model).iter().for_each(|file| model.disk.remove_file(file).unwrap());
    model.restore(&model.encode_snapshot()).unwrap();
    while {
        assert!(search_written_ids(&mut model).failures.is_empty());
        model.run_index_jobs(1).unwrap() > 0
    } {}
    assert!(measure_random_id_reads(&mut model) < 0.03);
}

#[test]
fn a_power_loss_at_every_write_of_the_index_loses_no_id() {
    for write_count in 0..90 {
        let mut model = create_indexed_model(100, 4096, 1000);
        model.unordered_ratio = 1.0;
        model.append(3000);
        model.write_segments().unwrap();
        model.disk.fail_writes_after(write_count);
        let is_finished = model.run_index_jobs(usize::MAX).is_ok();
        assert!(!is_finished || write_count > 20);
        model.disk.crash(write_count);

        model.restore(&model.encode_snapshot()).unwrap();
        for job_count in [1, usize::MAX] {
            model.run_index_jobs(job_count).unwrap();
            model.check_settled(200).unwrap();
        }
        let runs = get_index_files(&model).len() - 1;
        assert!(runs <= 6, "{runs} runs are left after {write_count} writes");
    }
}

#[test]
fn an_index_that_is_ahead_of_its_history_keeps_only_what_they_share() {
    for is_rewritten_first in [false, true] {
        let mut model = create_indexed_model(100, LARGE_CACHE_BYTES, 2000);
        let snapshot = model.encode_snapshot();
        append_random_ids(&mut model, 1500);
        let get_transfer = |event: &bursa_protocol::Event| Transfer {
            id: event.record.id,
            from: event.record.from,
            to: 0,
            amount: 1,
            max_fee: 0,
        };
        let lost: Vec<_> = model.events[2000..2300].iter().map(get_transfer).collect();
        let largest_run = get_largest_run(&model);
        model.restore(&snapshot).unwrap();
        if is_rewritten_first {
            for _ in 0..2000 {
                let id = create_random_id(&mut model);
                model.append_record(1, id);
            }
            model.write_segments().unwrap();
        }
        model.run_index_jobs(1).unwrap();
        assert!(get_index_files(&model).contains(&largest_run));
        append_random_ids(&mut model, 2000);
        assert!(search_written_ids(&mut model).failures.is_empty());
        model.check_transfers(&lost, |_| Ok(())).unwrap();
    }
}

#[test]
fn a_damaged_or_missing_index_file_is_rebuilt_and_changes_no_answer() {
    for case in 0..3 {
        let mut model = create_indexed_model(100, 0, 8000);
        let run = get_largest_run(&model);
        match case {
            0 => model.disk.flip_bit(&run, 0).unwrap(),
            1 => model.disk.remove_file(&run).unwrap(),
            _ => {
                model.disk.flip_bit("ids-0003-manifest", 0).unwrap();
                model.restore(&model.encode_snapshot()).unwrap();
            }
        }
        assert_eq!(get_failed_indexes(&search_written_ids(&mut model)), BTreeSet::new());
        while model.run_index_jobs(1).unwrap() > 0 {
            assert_eq!(get_failed_indexes(&search_written_ids(&mut model)), BTreeSet::new());
        }
        assert!(!get_index_files(&model).contains(&run));
        assert!(search_written_ids(&mut model).failures.is_empty());
        assert!(measure_random_id_reads(&mut model) < 1.05);
    }
}

#[test]
fn runs_of_the_same_names_and_sizes_from_other_contents_change_no_answer() {
    let mut model = create_indexed_model(100, 0, 2000);
    let mut other = HistoryModel::new(1, 100, 0);
    append_random_ids(&mut other, 2000);
    assert_eq!(get_index_files(&other), get_index_files(&model));
    let is_run = |file: &str| parse_id_index_name(file).is_some() && !file.ends_with("manifest");
    let mode = CopyMode { deletes_others: false, ..CopyMode::REPLACE_ALL };
    model.disk.copy_files(&other.disk.get_image(), mode, is_run);
    model.restore(&model.encode_snapshot()).unwrap();
    model.run_index_jobs(1).unwrap();
    assert_eq!(get_failed_indexes(&search_written_ids(&mut model)), BTreeSet::new());
}

#[test]
fn a_rejection_does_not_answer_for_a_restored_debit_that_is_unreadable() {
    let mut model = create_indexed_model(100, 0, 0);
    let id = create_random_id(&mut model);
    let kinds = [RecordKind::Rejected(RejectReason::Cancelled), RecordKind::Debit];
    let [_, debit] = kinds.map(|kind| {
        let event = model.append_kind(kind, 1, id);
        append_random_ids(&mut model, 499);
        event
    });
    let look_up = |model: &mut HistoryModel| model.history.plan_lookup(1, vec![id]).run();
    assert_eq!(look_up(&mut model).unwrap(), [Some(debit)]);

    model.disk.remove_file(&get_segment_name(SHARD, debit.index / 100)).unwrap();
    assert!(look_up(&mut model).is_err());
    let matches = model.history.plan_search(&[(1, id)]).find_ids();
    assert_eq!((get_failed_indexes(&matches), matches.events), ([0].into(), Vec::new()));
}

#[test]
fn a_hold_does_not_answer_for_a_capture_that_is_unreadable() {
    let mut model = create_indexed_model(100, 0, 0);
    let id = create_random_id(&mut model);
    let kinds = [RecordKind::Hold(bursa_protocol::HoldState::Held), RecordKind::Debit];
    let events = kinds.map(|kind| {
        append_random_ids(&mut model, 5);
        let event = model.append_kind(kind, 1, id);
        append_random_ids(&mut model, 494);
        event
    });
    let look_up = |model: &HistoryModel| model.history.plan_lookup(1, vec![id]).find_each().0;
    assert_eq!(look_up(&model), [Some(events.to_vec())]);
    model.disk.remove_file(&get_segment_name(SHARD, events[1].index / 100)).unwrap();
    assert_eq!(look_up(&model), [None]);
}

#[test]
fn a_damaged_page_of_a_large_run_fails_only_the_ids_that_need_it() {
    let mut model = create_indexed_model(10, 0, 15_000);
    model.disk.flip_bit(&get_largest_run(&model), 0).unwrap();
    let failed_count = get_failed_indexes(&search_written_ids(&mut model)).len();
    assert!((1..1500).contains(&failed_count), "{failed_count} ids failed");
    model.run_index_jobs(usize::MAX).unwrap();
    assert!(search_written_ids(&mut model).failures.is_empty());
}

#[test]
fn a_damaged_segment_fails_only_the_ids_that_need_its_page_and_delays_no_other_flush() {
    let mut model = HistoryModel::new(0, 2000, 0);
    for _ in 0..8000 {
        let id = create_random_id(&mut model);
        model.append_record(1, id);
    }
    model.write_segments().unwrap();
    // A restart leaves no segment in memory.
    model.restore(&model.encode_snapshot()).unwrap();
    let file = model.history.get_view().get_segment_files().remove(1);
    let payload = read_file(&model.disk, &file).unwrap();
    let mut damaged = payload.clone();
    damaged[payload.len() * 4 / 5] ^= 1;
    write_file(&model.disk, &file, &damaged).unwrap();

    assert!(model.run_index_jobs(usize::MAX).unwrap_err().is_damage());
    model.run_index_jobs(usize::MAX).unwrap();
    let failed = get_failed_indexes(&search_written_ids(&mut model));
    assert!((1..400).contains(&failed.len()) && failed.iter().all(|index| index / 2000 == 1));

    write_file(&model.disk, &file, &payload).unwrap();
    model.history.retry_id_index_jobs();
    assert!(model.run_index_jobs(usize::MAX).unwrap() > 0);
    assert!(search_written_ids(&mut model).failures.is_empty());
    assert!(measure_random_id_reads(&mut model) < 1.05);
}

/// Equal hashes overflow their home page, which uniform ones almost never do.
#[test]
fn an_id_that_repeats_in_thousands_of_segments_overflows_into_later_pages() {
    let mut model = HistoryModel::new(0, 2, 0);
    let repeated = create_random_id(&mut model);
    for _ in 0..3000 {
        let id = create_random_id(&mut model);
        model.append_record(1, repeated);
        model.append_record(1, id);
    }
    model.write_segments().unwrap();
    model.run_index_jobs(usize::MAX).unwrap();
    let ids = model.events.iter().map(|event| event.record.id).filter(|&id| id != repeated);
    let events = model.history.plan_lookup(1, ids.chain([repeated]).collect()).run().unwrap();
    let indexes: Vec<_> = events.iter().map(|event| event.unwrap().index).collect();
    assert_eq!(indexes, Vec::from_iter((1..6000).step_by(2).chain([0])));
}

#[test]
fn a_long_batch_of_scattered_resends_defers_what_exceeds_its_page_reads() {
    let model = create_indexed_model(1000, LARGE_CACHE_BYTES, 100_000);
    let resends: Vec<_> =
        model.events.iter().step_by(800).map(|event| (1, event.record.id)).collect();
    let searcher = model.history.plan_search(&resends);
    assert_eq!(resends.len(), searcher.get_batch_length());
    let matches = searcher.find_batch();
    assert!(model.cache.get_status().page_reads < 140 && !matches.deferred.is_empty());
    let answered = matches.events.iter().map(|(index, _)| *index).chain(matches.deferred);
    assert_eq!(BTreeSet::from_iter(answered), BTreeSet::from_iter(0..resends.len()));

    let matches =
        model.history.plan_search(&resends[..searcher.get_short_batch_length()]).find_batch();
    assert_eq!(matches.events.len(), searcher.get_short_batch_length());
}

#[test]
fn a_merge_waits_for_disk_space() {
    let mut model = HistoryModel::new(0, 100, LARGE_CACHE_BYTES);
    for _ in 0..1600 {
        let id = create_random_id(&mut model);
        model.append_record(1, id);
    }
    model.write_segments().unwrap();
    while let Some(job) = model.history.take_id_index_job(0) {
        model.history.complete_id_index_job(job.run()).unwrap();
    }
    assert_eq!(get_index_files(&model).len(), 3);
    model.run_index_jobs(usize::MAX).unwrap();
    assert_eq!(get_index_files(&model).len(), 2);
}

#[test]
fn an_index_that_is_ahead_of_its_history_loads_on_a_full_disk() {
    let mut model = create_indexed_model(500, 0, 2000);
    let snapshot = model.encode_snapshot();
    append_random_ids(&mut model, 1000);
    model.restore(&snapshot).unwrap();
    model.disk.set_capacity(Some(0));
    model.run_index_jobs(1).unwrap();
    assert!(model.history.is_id_index_loaded());
    assert!(search_written_ids(&mut model).failures.is_empty());

    model.disk.set_capacity(None);
    model.run_index_jobs(usize::MAX).unwrap();
    assert!(get_index_files(&model).iter().any(|file| file.ends_with("manifest")));
}
