//! The statement index, compared with a plain scan of a list of events.

use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;

use bursa_protocol::{AccountId, Details, Event, LegPosition, Record, RecordBatch, RecordKind};
use bursa_storage::{
    Archive, Disk, HistoryView, IdRole, OpenMode, StatementBacklog, StatementIndexJob,
    StorageError, get_segment_name, parse_statement_index_name,
};
use proptest::prelude::{ProptestConfig, prop, proptest};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::history_model::{HistoryModel, SHARD, is_balance_changed};

const CACHE_BYTES: usize = 1 << 30;

/// The rows that a run keeps of an account, with the short segments of these tests.
const ROW_COUNT_MAX: usize = 2;

struct IndexedModel {
    model: HistoryModel,
    /// No segment that it has on the local disk was evicted since.
    snapshot: Vec<u8>,
    /// The file of some run, finished or not, was lost.
    has_lost_run: bool,
}

impl IndexedModel {
    fn new(seed: u64, segment_length: usize, cache_bytes: usize) -> Self {
        let model = HistoryModel::new(seed, segment_length, cache_bytes);
        Archive::new(Arc::new(model.store.clone()), 7).write_marker().unwrap();
        Self { snapshot: model.encode_snapshot(), has_lost_run: false, model }
    }

    /// Has segments of 100 events, each of which was indexed by itself.
    fn with_segments(seed: u64, segment_count: usize) -> Self {
        let mut indexed = Self::new(seed, 100, CACHE_BYTES);
        indexed.add_segments(segment_count);
        indexed
    }

    fn add_segments(&mut self, segment_count: usize) {
        for _ in 0..segment_count {
            self.model.append(100);
            self.model.write_segments().unwrap();
            self.run_all_jobs();
        }
    }

    fn get_view(&self) -> HistoryView {
        let archive = Archive::new(Arc::new(self.model.store.clone()), 7);
        self.model.history.get_view().with_archive(Arc::new(archive))
    }

    fn take_job(&mut self) -> Option<StatementIndexJob> {
        self.model.history.take_statement_index_job(Some(u64::MAX))
    }

    /// Returns how many jobs there were, up to `count`.
    fn run_jobs(&mut self, count: usize) -> Result<usize, StorageError> {
        for run_count in 0..count {
            let Some(job) = self.take_job() else { return Ok(run_count) };
            self.model.history.complete_statement_index_job(job.run())?;
        }
        Ok(count)
    }

    /// Only the damage of a run may fail a job, and the index must overcome it.
    fn run_all_jobs(&mut self) {
        let mut failure_count = 0;
        // Unlike Linux, the in-memory disk fails the writes to an open file that was lost.
        let may_lack_file = self.has_lost_run && self.model.history.is_building_statement_index();
        while let Err(error) = self.run_jobs(usize::MAX) {
            failure_count += 1;
            let is_missing =
                matches!(&error, StorageError::Io(it) if it.kind() == ErrorKind::NotFound);
            if may_lack_file && is_missing && failure_count == 1 {
                continue;
            }
            let is_run = |file| parse_statement_index_name(file).is_some();
            assert!(
                matches!(&error, StorageError::Damaged { file, .. } if is_run(file)),
                "{error}"
            );
            assert!(failure_count < 20, "{error}");
        }
        assert_eq!(self.model.history.get_statement_backlog(), StatementBacklog::Empty);
        assert_eq!(self.model.cache.get_statement_totals().unindexed_segment_count, 0);
    }

    fn evict_segments(&mut self, end: u64) {
        while let Some(update) = self.get_view().upload_next(u64::MAX).unwrap() {
            self.model.history.apply_manifest_update(&update);
        }
        let first_local = self.model.history.get_manifest().get_first_local();
        self.model.history.release_local_segments(end);
        for number in first_local..self.model.history.get_manifest().get_first_local() {
            self.model.disk.remove_file(&get_segment_name(SHARD, number)).unwrap();
        }
        self.snapshot = self.model.encode_snapshot();
    }

    /// Restores the snapshot, and returns the events after it.
    fn rewind(&mut self) -> Vec<Event> {
        let mut events = self.model.events.clone();
        self.model.restore(&self.snapshot).unwrap();
        // A history that diverges has other stamps.
        self.model.stamp.unix_ms += 1;
        events.split_off(self.model.events.len())
    }

    fn replay_events(&mut self, events: &[Event]) {
        for event in events {
            self.model.history.append(event.stamp, &RecordBatch::from_iter([*event]));
            self.model.events.push(*event);
        }
    }

    fn list_runs(&self) -> Vec<String> {
        let mut files = self.model.disk.list_files().unwrap();
        files.retain(|file| parse_statement_index_name(file) == Some(SHARD));
        files
    }

    fn get_index_bytes(&self) -> u64 {
        let open_run = |name: &String| self.model.disk.open_file(name, OpenMode::Cached);
        self.list_runs().iter().map(|name| open_run(name).unwrap().get_length().unwrap()).sum()
    }

    fn damage_run(&mut self) {
        let Some(name) = self.list_runs().choose(&mut self.model.random).cloned() else { return };
        let HistoryModel { disk, random, .. } = &mut self.model;
        match random.random_range(0..4) {
            0 => {
                disk.lose_file(&name);
                self.has_lost_run = true;
            }
            1 => disk.truncate_file(&name, random.random_range(0..5000)).unwrap(),
            _ => disk.flip_bit(&name, random.random()).unwrap(),
        }
    }

    fn scan_events(&self, account: AccountId, indexes: Range<u64>) -> Vec<Event> {
        let is_match = |event: &&Event| {
            indexes.contains(&event.index) && is_balance_changed(&event.record, account)
        };
        self.model.events.iter().filter(is_match).copied().collect()
    }

    /// Pages through a random range of an account in both directions.
    fn check_pages(&mut self, view: &HistoryView) {
        let (account, event_count) = (self.model.choose_account(), view.get_event_count());
        let random = &mut self.model.random;
        let limit = *[1, 2, 3, 20, 1000].choose(random).unwrap();
        let [start, end] = [0, u64::MAX].map(|open_index| match random.random() {
            true => open_index,
            false => random.random_range(0..event_count + 2),
        });
        let expected = self.scan_events(account, start..end.min(event_count));
        let mut cursor = start;
        for expected in expected.chunks(limit).chain([&[][..]]).take(12) {
            assert_eq!(view.get_account_events(account, cursor..end, limit).unwrap(), expected);
            cursor = expected.last().map_or(cursor, |last| last.index + 1);
        }
        let mut cursor = end;
        for expected in expected.rchunks(limit).chain([&[][..]]).take(12) {
            let page = view.get_last_account_events(account, start..cursor, limit).unwrap();
            assert_eq!(page, expected);
            cursor = expected.first().map_or(cursor, |first| first.index);
        }
    }

    /// The view has no archive, so the test fails if it needs an evicted segment.
    fn check_newest_pages(&self) {
        let view = self.model.history.get_view();
        for account in 0..200 {
            let events = self.scan_events(account, 0..u64::MAX);
            let page = view.get_last_account_events(account, 0..u64::MAX, ROW_COUNT_MAX).unwrap();
            assert_eq!(page, events[events.len().saturating_sub(ROW_COUNT_MAX)..]);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(120))]

    #[test]
    fn every_page_matches_a_plain_scan_through_rewinds_damage_and_evictions(
        seed: u64,
        segment_length in prop::sample::select(vec![1, 5, 17, 100, 700]),
        cache_bytes in prop::sample::select(vec![0, 30_000, CACHE_BYTES]),
        detailed_ratio in prop::sample::select(vec![0.0, 0.02, 1.0]),
    ) {
        let mut indexed = IndexedModel::new(seed, segment_length, cache_bytes);
        indexed.model.detailed_ratio = detailed_ratio;
        let (mut old_view, mut running_job) = (indexed.get_view(), None::<StatementIndexJob>);
        let mut unreplayed = Vec::new();
        for _ in 0..250 {
            let model = &mut indexed.model;
            let count = model.random.random_range(0..2 * segment_length + 5);
            match model.random.random_range(0..60) {
                0..14 if unreplayed.is_empty() => model.append(count),
                0..14 => {
                    let rest = unreplayed.split_off(count.min(unreplayed.len()));
                    indexed.replay_events(&std::mem::replace(&mut unreplayed, rest));
                }
                14..22 => model.write_segments().unwrap(),
                22..30 => drop(indexed.run_jobs(count % 8)),
                30..34 => match running_job.take() {
                    Some(job) => drop(model.history.complete_statement_index_job(job.run())),
                    None => running_job = indexed.take_job(),
                },
                34..36 => indexed.snapshot = model.encode_snapshot(),
                action @ 36..39 => {
                    if action == 36 {
                        model.disk.fail_writes_after(count as u64 % 6);
                        drop(indexed.run_jobs(4));
                        indexed.model.disk.crash(seed);
                    }
                    (unreplayed, running_job) = (indexed.rewind(), None);
                    // The history diverges after the events that are replayed.
                    if action == 37 {
                        unreplayed.truncate(count);
                    }
                    old_view = indexed.get_view();
                }
                39 if count % 4 == 0 => model.history.discard_statement_index(),
                39 => indexed.damage_run(),
                action @ 40..42 => {
                    let end = if action == 40 { model.history.get_first_statement_input() } else { count as u64 };
                    indexed.evict_segments(end);
                    old_view = indexed.get_view();
                }
                42..46 => indexed.check_pages(&old_view),
                46 => old_view = indexed.get_view(),
                _ => indexed.check_pages(&indexed.get_view()),
            }
            assert!(indexed.model.cache.get_status().cache_used_bytes <= cache_bytes as u64);
        }
        drop(running_job.map(|job| indexed.model.history.complete_statement_index_job(job.run())));
        drop(old_view);
        indexed.replay_events(&unreplayed);
        indexed.model.write_segments().unwrap();
        indexed.run_all_jobs();
        (0..10).for_each(|_| indexed.check_pages(&indexed.get_view()));
    }
}

#[test]
fn three_runs_of_bounded_size_serve_the_newest_pages_at_any_age_without_the_archive() {
    let mut indexed = IndexedModel::with_segments(0, 1);
    let mut sizes = Vec::new();
    for _ in 0..400 {
        indexed.add_segments(1);
        indexed.evict_segments(indexed.model.history.get_first_statement_input());
        assert!(indexed.list_runs().len() <= 3);
        sizes.push(indexed.get_index_bytes());
    }
    assert_eq!(indexed.model.history.get_local_bytes(), 0);
    indexed.model.restore(&indexed.snapshot).unwrap();
    assert_eq!(indexed.run_jobs(usize::MAX).unwrap(), 1, "a restart only loads the runs");
    indexed.check_newest_pages();
    let [young, old] = [50..100, 350..400].map(|range| *sizes[range].iter().max().unwrap());
    assert!(old < young + young / 4, "{young} bytes have grown to {old}");
}

#[test]
fn a_restart_from_an_older_snapshot_keeps_the_runs_that_the_log_reaches_again() {
    let mut indexed = IndexedModel::with_segments(1, 20);
    indexed.evict_segments(15);
    indexed.add_segments(40);
    let runs = indexed.list_runs();
    for events in indexed.rewind().chunks(100) {
        indexed.run_all_jobs();
        (0..5).for_each(|_| indexed.check_pages(&indexed.get_view()));
        indexed.replay_events(events);
        indexed.model.write_segments().unwrap();
    }
    indexed.run_all_jobs();
    assert_eq!(indexed.list_runs(), runs);
    indexed.check_newest_pages();
}

#[test]
fn a_rewind_keeps_the_common_prefix_and_removes_the_abandoned_runs() {
    let mut indexed = IndexedModel::with_segments(2, 20);
    indexed.evict_segments(15);
    indexed.add_segments(40);
    indexed.rewind();
    indexed.add_segments(41);
    assert!(indexed.list_runs().len() <= 3);
    (0..200).for_each(|_| indexed.check_pages(&indexed.get_view()));
    // An account without events is ruled out for the evicted segments too.
    let view = indexed.model.history.get_view();
    assert_eq!(view.get_last_account_events(999, 0..u64::MAX, 20).unwrap(), []);
}

#[test]
fn a_damaged_run_fails_no_query_and_is_rebuilt() {
    for seed in 0..20 {
        let mut indexed = IndexedModel::with_segments(seed, 12);
        let runs = indexed.list_runs();
        let name = &runs[seed as usize % runs.len()];
        indexed.model.disk.corrupt_file(name, |bytes| bytes[30] ^= 1).unwrap();
        (0..200).for_each(|account| {
            let events = indexed.get_view().get_account_events(account, 0..u64::MAX, usize::MAX);
            assert_eq!(events.unwrap(), indexed.scan_events(account, 0..u64::MAX));
        });
        indexed.run_all_jobs();
        assert!(!indexed.list_runs().contains(name));
        indexed.evict_segments(u64::MAX);
        indexed.check_newest_pages();
    }
}

#[test]
fn a_rebuild_reads_only_the_newest_segments() {
    let mut indexed = IndexedModel::new(3, 100, CACHE_BYTES);
    indexed.model.append(100 * 200);
    indexed.model.write_segments().unwrap();
    (0..200 - 64).for_each(|number| indexed.model.disk.lose_file(&get_segment_name(SHARD, number)));
    indexed.run_all_jobs();
    assert!(!indexed.list_runs().is_empty());
}

#[test]
fn an_older_page_reads_only_the_segments_of_its_account() {
    let mut indexed = IndexedModel::with_segments(4, 0);
    let mut expected = Vec::new();
    for _ in 0..6 {
        let (kind, id) = (RecordKind::Local, indexed.model.create_id());
        expected.push(indexed.model.append_kind(kind, 999, id));
        indexed.add_segments(20);
    }
    for number in (0..120).filter(|number| number % 20 != 0) {
        indexed.model.disk.lose_file(&get_segment_name(SHARD, number));
    }
    let view = indexed.model.history.get_view();
    assert_eq!(view.get_account_events(999, 0..u64::MAX, 20).unwrap(), expected);
    assert_eq!(view.get_last_account_events(999, 0..u64::MAX, 20).unwrap(), expected);
}

#[test]
fn a_backlog_becomes_urgent_for_queries_for_an_eviction_and_by_its_length() {
    let make_urgent: [fn(&mut IndexedModel); 3] = [
        |indexed| indexed.check_newest_pages(),
        |indexed| indexed.evict_segments(indexed.model.history.get_first_statement_input()),
        |indexed| {
            indexed.model.append(100 * 32);
            indexed.model.write_segments().unwrap();
        },
    ];
    for make_urgent in make_urgent {
        let mut indexed = IndexedModel::with_segments(5, 3);
        indexed.model.append(200);
        indexed.model.write_segments().unwrap();
        assert_eq!(indexed.model.history.get_statement_backlog(), StatementBacklog::Deferrable);
        assert!(indexed.model.history.take_statement_index_job(None).is_none());
        let totals = indexed.model.cache.get_statement_totals();
        assert!(totals.unindexed_segment_count == 2 && totals.disk_bytes > 0, "{totals:?}");
        make_urgent(&mut indexed);
        assert_eq!(indexed.model.history.get_statement_backlog(), StatementBacklog::Urgent);
    }
}

#[test]
fn an_index_without_space_holds_up_no_eviction() {
    let mut indexed = IndexedModel::with_segments(6, 3);
    indexed.model.append(200);
    indexed.model.write_segments().unwrap();
    assert_eq!(indexed.model.history.get_first_statement_input(), 3);
    assert!(indexed.model.history.take_statement_index_job(Some(1000)).is_none());
    assert_eq!(indexed.model.history.get_first_statement_input(), u64::MAX);
    indexed.evict_segments(4);
    indexed.run_all_jobs();
    assert_eq!(indexed.list_runs().len(), 1);
    (0..100).for_each(|_| indexed.check_pages(&indexed.get_view()));
}

#[test]
fn a_lookup_finds_a_recent_debit_of_its_payer_in_the_runs_unless_the_id_may_have_other_events() {
    let mut indexed = IndexedModel::with_segments(7, 5);
    let ids = [(); 2].map(|()| indexed.model.create_id());
    let debit = indexed.model.append_kind(RecordKind::Local, 999, ids[0]);
    indexed.add_segments(5);
    indexed.evict_segments(u64::MAX);
    indexed.add_segments(10);
    indexed.model.append_kind(RecordKind::Local, 999, ids[1]);
    indexed.add_segments(2);
    indexed.rewind();
    indexed.run_all_jobs();

    let plan_lookup = |payer, id| indexed.model.history.plan_lookup(payer, vec![id]);
    assert_eq!(plan_lookup(999, ids[0]).find_all().unwrap(), [[debit]]);
    for lookup in [
        plan_lookup(999, ids[0]).with_reused_ids(true),
        plan_lookup(999, ids[0]).with_captures(true),
    ] {
        assert!(lookup.find_all().unwrap_err().is_archived());
    }
    // The payee's rows have the first id too, and the rewind has removed the second.
    let archive = Arc::new(Archive::new(Arc::new(indexed.model.store.clone()), 7));
    for lookup in [plan_lookup(debit.record.to, ids[0]), plan_lookup(999, ids[1])] {
        assert_eq!(lookup.with_archive(archive.clone()).find_all().unwrap(), [[]]);
    }
}

#[test]
fn the_lookup_of_a_refund_finds_a_posting_beside_a_transfer_with_the_same_id() {
    let mut indexed = IndexedModel::with_segments(7, 5);
    let id = indexed.model.create_id();
    let leg = Some(LegPosition { index: 0, count: 1 });
    let details = Details { leg, first_payer: Some(998), ..Details::NONE };
    let record = Record { id, amount: 1, ..Record::new(RecordKind::Local, 999, 0) };
    let (index, stamp) = (indexed.model.events.len() as u64, indexed.model.stamp);
    let posting = Event { index, stamp, record, details };
    indexed.replay_events(&[posting]);
    let transfer = indexed.model.append_kind(RecordKind::Local, 999, id);
    indexed.add_segments(5);
    indexed.evict_segments(u64::MAX);
    indexed.add_segments(10);
    indexed.rewind();
    indexed.run_all_jobs();

    let archive = Arc::new(Archive::new(Arc::new(indexed.model.store.clone()), 7));
    let lookup = indexed.model.history.plan_role_lookup(IdRole::Paid, &[(999, id)]);
    assert_eq!(lookup.with_archive(archive).find_all().unwrap(), [[posting, transfer]]);
}

#[test]
fn an_index_is_discarded_only_if_all_its_segments_are_local() {
    let mut indexed = IndexedModel::with_segments(8, 10);
    indexed.model.history.discard_statement_index();
    assert_eq!(indexed.run_jobs(1).unwrap(), 1);
    assert!(indexed.list_runs().is_empty());

    indexed.run_all_jobs();
    indexed.evict_segments(1);
    indexed.model.history.discard_statement_index();
    assert_eq!(indexed.run_jobs(1).unwrap(), 0);
    indexed.check_newest_pages();
}
