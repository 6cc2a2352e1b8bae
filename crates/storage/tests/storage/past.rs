//! Positions of times, and past balances.

use std::sync::Arc;

use bursa_memory_storage::{MemoryDisk, MemoryObjectStore, StoreFault};
use bursa_protocol::{AccountId, Amount, Record, RecordKind, Stamp};
use bursa_storage::{Archive, EndBalances, History, HistoryCache, HistoryOptions, HistoryView};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const ACCOUNT_COUNT: usize = 8;
const GENESIS_BALANCE: Amount = 1 << 40;
const ENTRY_LENGTH: u64 = 5;
const OPTIONS: HistoryOptions = HistoryOptions { segment_length: 1000 };

/// A history of local transfers. Account 0 pays all of them, and account `n` gets one in `2^n`.
struct Ledger {
    history: History,
    disk: MemoryDisk,
    store: MemoryObjectStore,
    /// By entry: the balances before it. The last element has the current ones.
    balances: Vec<[Amount; ACCOUNT_COUNT]>,
    /// Earlier formats have no samples.
    has_samples: bool,
}

impl Ledger {
    fn new(has_samples: bool, times: impl Iterator<Item = u64>) -> Self {
        let (disk, balances) = (MemoryDisk::new(), vec![[GENESIS_BALANCE; ACCOUNT_COUNT]]);
        let history = open_history(&disk, None);
        let mut ledger = Self { history, disk, store: Default::default(), balances, has_samples };
        Archive::new(Arc::new(ledger.store.clone()), 7).write_marker().unwrap();
        ledger.append_entries(times);
        ledger
    }

    fn append_entries(&mut self, times: impl Iterator<Item = u64>) {
        let mut rng = SmallRng::seed_from_u64(self.history.get_event_count());
        for unix_ms in times {
            let mut balances = *self.balances.last().unwrap();
            for _ in 0..ENTRY_LENGTH {
                let to = 1 + (rng.random::<u64>() | 1 << (ACCOUNT_COUNT - 2)).trailing_zeros();
                let amount = rng.random_range(1..1000);
                balances[0] -= amount;
                balances[to as usize] += amount;
                let record = Record { amount, ..Record::new(RecordKind::Local, 0, to.into()) };
                self.history.append(Stamp { height: 0, unix_ms }, &record.into());
            }
            if self.has_samples {
                self.history.sample_balances(|account| Some(balances[account as usize]));
            }
            self.balances.push(balances);
        }
        while let Some(writer) = self.history.take_segment_writer() {
            self.history.complete_segment(Some(writer.write().unwrap()));
        }
    }

    /// Reads the segments below `end` from the archive, and restarts, which empties every cache.
    fn archive_segments(&mut self, end: u64) {
        while let Some(update) = self.get_view().upload_next(u64::MAX).unwrap() {
            self.history.apply_manifest_update(&update);
        }
        self.history.release_local_segments(end);
        let mut snapshot = Vec::new();
        self.history.get_view().encode_snapshot(&mut snapshot);
        self.history = open_history(&self.disk, Some(&snapshot));
    }

    fn get_view(&self) -> HistoryView {
        self.history
            .get_view()
            .with_archive(Arc::new(Archive::new(Arc::new(self.store.clone()), 7)))
    }

    /// Checks the balance before `entry`, and returns how many calls it took.
    fn check_balance(&self, account: AccountId, entry: usize) -> usize {
        let current = self.balances.last().unwrap()[account as usize];
        let (view, ends) = (self.get_view(), EndBalances { genesis: GENESIS_BALANCE, current });
        let find_balance =
            || view.find_balance(account, entry as u64 * ENTRY_LENGTH, ends).unwrap();
        let mut results = (1..).map(|call_count| Some((call_count, find_balance()?)));
        let (call_count, balance) = results.find_map(|result| result).unwrap();
        assert_eq!(balance, self.balances[entry][account as usize], "{account} at {entry}");
        call_count
    }
}

fn open_history(disk: &MemoryDisk, snapshot: Option<&[u8]>) -> History {
    let cache = Arc::new(HistoryCache::new(0));
    History::open(Arc::new(disk.clone()), cache, 0, 1, OPTIONS, snapshot).unwrap()
}

#[test]
fn each_time_and_balance_is_found_in_memory_on_disk_and_in_the_archive() {
    for (has_samples, entry_count) in [(true, 0), (true, 30), (true, 4321), (false, 4321)] {
        // Two entries share each time, and odd times have none.
        let mut ledger = Ledger::new(has_samples, (0..entry_count).map(|entry| entry / 2 * 2));
        ledger.archive_segments(18);
        for unix_ms in (0..entry_count + 3).step_by(7) {
            let entry = unix_ms.next_multiple_of(2).min(entry_count);
            let count = ledger.get_view().count_events_before(unix_ms).unwrap();
            assert_eq!(count, entry * ENTRY_LENGTH, "at {unix_ms} of {entry_count}");
            ledger.check_balance(unix_ms % ACCOUNT_COUNT as u64, entry as usize);
        }
    }
}

#[test]
fn a_local_time_and_its_balances_need_no_archive() {
    let mut ledger = Ledger::new(false, 0..8000);
    ledger.archive_segments(3);
    ledger.store.set_fault(Some(StoreFault::Down));
    assert_eq!(ledger.get_view().count_events_before(601).unwrap(), 601 * ENTRY_LENGTH);
    ledger.check_balance(0, 601);
    assert!(ledger.get_view().count_events_before(599).is_err());
}

#[test]
fn an_archived_balance_costs_the_same_at_any_age() {
    let count_reads = |entry_count: u64| {
        let mut ledger = Ledger::new(true, 0..entry_count);
        ledger.archive_segments(u64::MAX);
        let request_count = ledger.store.get_request_count();
        for account in 0..ACCOUNT_COUNT as u64 {
            for entry in (1..8).map(|eighth| eighth * entry_count / 8) {
                assert_eq!(ledger.check_balance(account, entry as usize), 1);
            }
        }
        ledger.store.get_request_count() - request_count
    };
    let read_counts = [4000, 64_000].map(count_reads);
    assert!(read_counts[1] <= 2 * read_counts[0], "{read_counts:?}");
}

#[test]
fn a_long_search_without_samples_takes_several_calls_once() {
    let ledger = Ledger::new(false, 0..40_000);
    assert_eq!([20_000, 20_100].map(|entry| ledger.check_balance(0, entry)), [2, 1]);
}

#[test]
fn times_that_go_back_still_give_ascending_positions_that_never_change() {
    let mut rng = SmallRng::seed_from_u64(0);
    let mut ledger = Ledger::new(false, (0..3000).map(|entry| entry + rng.random_range(0..400)));
    let find_positions = |ledger: &mut Ledger| {
        ledger.archive_segments(0);
        let view = ledger.get_view();
        Vec::from_iter((0..3400).map(|unix_ms| view.count_events_before(unix_ms).unwrap()))
    };
    let positions = find_positions(&mut ledger);
    assert!(positions.is_sorted());
    ledger.append_entries(3400..9000);
    assert_eq!(find_positions(&mut ledger), positions);
}
