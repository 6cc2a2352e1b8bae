//! Version 7 ids that are late, resent or have an odd time.

use std::time::Duration;

use bursa_protocol::{AccountId, Transfer, TransferId};
use bursa_storage::Disk;
use rand::Rng;

use crate::history_model::HistoryModel;

const LARGE_CACHE_BYTES: usize = 1 << 30;
const SEGMENT_LENGTH: usize = 1000;
const IDS_PER_SECOND: usize = 200;
const YEAR_MS: i64 = 365 * 24 * 3_600_000;

type Id = (AccountId, TransferId);

fn create_id(model: &mut HistoryModel, shift_ms: i64) -> Id {
    let unix_ms = model.stamp.unix_ms.strict_add_signed(shift_ms);
    (1, TransferId::from_u64_pair(unix_ms << 16 | 0x7000, model.random.random()))
}

fn settle_id(model: &mut HistoryModel, shift_ms: i64) -> Id {
    let (from, id) = create_id(model, shift_ms);
    model.append_record(from, id);
    (from, id)
}

/// Follows a leader whose ids are up to 5 s late, and never looks one up.
fn run_follower(model: &mut HistoryModel, second_count: usize) {
    for _ in 0..second_count {
        for _ in 0..IDS_PER_SECOND {
            let shift_ms = model.random.random_range(-5000..0);
            settle_id(model, shift_ms);
        }
        model.write_segments().unwrap();
        model.run_index_jobs(usize::MAX).unwrap();
        model.advance_time(Duration::from_secs(1));
    }
}

fn create_follower(cache_bytes: usize, second_count: usize) -> HistoryModel {
    let mut model = HistoryModel::new(0, SEGMENT_LENGTH, cache_bytes);
    run_follower(&mut model, second_count);
    model
}

/// Returns how many of 1,000 new ids, which are late by `lateness_s`, need a job.
fn count_unresolved(model: &mut HistoryModel, lateness_s: std::ops::Range<i64>) -> usize {
    let ids = Vec::from_iter((0..1000).map(|_| {
        let lateness_ms = model.random.random_range(lateness_s.start * 1000..lateness_s.end * 1000);
        create_id(model, -lateness_ms)
    }));
    model.history.find_unresolved_ids(ids.into_iter()).1.len()
}

fn check_ids(model: &mut HistoryModel, ids: impl IntoIterator<Item = Id>) {
    let create_transfer = |(from, id)| Transfer { id, from, to: 0, amount: 1, max_fee: 0 };
    let transfers = Vec::from_iter(ids.into_iter().map(create_transfer));
    model.check_transfers(&transfers, |_| Ok(())).unwrap();
}

fn sample_settled_ids(model: &HistoryModel) -> Vec<Id> {
    model.events.iter().step_by(997).map(|event| (event.record.from, event.record.id)).collect()
}

#[test]
fn a_follower_decides_new_ids_of_the_last_ten_minutes_without_any_file() {
    let mut model = create_follower(LARGE_CACHE_BYTES, 700);
    model.disk.list_files().unwrap().iter().for_each(|file| model.disk.remove_file(file).unwrap());
    assert_eq!(count_unresolved(&mut model, 0..600), 0);
    assert_eq!(count_unresolved(&mut model, 640..700), 1000);
}

#[test]
fn a_resent_batch_reads_its_blocks_and_no_index_page() {
    let model = create_follower(LARGE_CACHE_BYTES, 300);
    // Ten blocks of 16 events.
    let events = &model.events[5000..5160];
    let ids = Vec::from_iter(events.iter().map(|event| (event.record.from, event.record.id)));
    let matches = model.history.plan_search(&ids).find_ids();
    assert_eq!(matches.events, Vec::from_iter(events.iter().copied().enumerate()));
    assert_eq!(model.cache.get_status().page_reads, 10);
}

#[test]
fn the_window_stops_growing_after_its_retention() {
    let mut model = create_follower(LARGE_CACHE_BYTES, 700);
    let used_bytes = model.cache.get_status().cache_used_bytes;
    run_follower(&mut model, 700);
    assert!(model.cache.get_status().cache_used_bytes < used_bytes + used_bytes / 20);
    let ids = sample_settled_ids(&model);
    check_ids(&mut model, ids);
}

#[test]
fn a_small_cache_shortens_the_window_and_only_older_ids_need_a_job() {
    const CACHE_BYTES: usize = 1 << 20;
    let mut model = create_follower(CACHE_BYTES, 300);
    let used_bytes = model.cache.get_status().cache_used_bytes as usize;
    assert!((CACHE_BYTES / 5..=CACHE_BYTES / 4).contains(&used_bytes), "{used_bytes} bytes");
    assert_eq!(count_unresolved(&mut model, 0..20), 0);
    let ids = [0, -200_000, -1000].map(|shift_ms| create_id(&mut model, shift_ms));
    assert_eq!(model.history.find_unresolved_ids(ids.into_iter()).1, [1]);
    let ids = sample_settled_ids(&model);
    check_ids(&mut model, ids);
}

#[test]
fn a_history_that_becomes_busy_gains_cache_from_one_that_has_filled_it() {
    let mut first = create_follower(1 << 20, 300);
    let mut second = HistoryModel::with_cache(1, SEGMENT_LENGTH, first.cache.clone());
    for _ in 0..200 {
        run_follower(&mut first, 1);
        run_follower(&mut second, 1);
    }
    assert_eq!([&mut first, &mut second].map(|model| count_unresolved(model, 0..15)), [0, 0]);
}

#[test]
fn ids_with_odd_times_stay_settled_and_send_no_other_id_to_a_job() {
    let mut model = create_follower(LARGE_CACHE_BYTES, 10);
    let shifts_ms = [-50 * YEAR_MS, 9_000, 20_000, 100_000, 100 * YEAR_MS, 1000 * YEAR_MS];
    let odd_ids = shifts_ms.map(|shift_ms| settle_id(&mut model, shift_ms));
    for round in 0..16 {
        if round == 12 {
            model.restore(&model.encode_snapshot()).unwrap();
        }
        run_follower(&mut model, 60);
        // One may be a false positive.
        assert!(count_unresolved(&mut model, 0..30) <= 1, "in round {round}");
        check_ids(&mut model, odd_ids);
    }
}

#[test]
fn an_idle_history_keeps_the_unwritten_ids_that_leave_the_window() {
    let mut model = create_follower(LARGE_CACHE_BYTES, 7);
    model.advance_time(Duration::from_secs(3600));
    assert_eq!(model.cache.get_status().cache_used_bytes, 0);
    let ids = Vec::from_iter(model.events.iter().map(|event| (1, event.record.id)));
    check_ids(&mut model, ids);
}
