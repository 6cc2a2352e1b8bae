//! Runs seeded operations on a history and on a plain list of its events.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bursa_memory_storage::{MemoryDisk, MemoryObjectStore};
use bursa_protocol::{
    AccountId, Details, Event, ISSUER_ACCOUNT, LegPosition, Record, RecordKind, ShardId, Stamp,
    Transfer, TransferId, get_fee_account, get_shard,
};
use bursa_storage::{
    Archive, History, HistoryCache, HistoryOptions, HistoryView, IdRole, StorageError,
};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

pub const SHARD: ShardId = 3;
pub const SHARD_COUNT: u32 = 6;

pub struct HistoryModel {
    pub disk: MemoryDisk,
    /// The archive that lookups read through to.
    pub store: MemoryObjectStore,
    pub cache: Arc<HistoryCache>,
    pub history: History,
    pub events: Vec<Event>,
    /// The share of ids that are random or have a wrong time.
    pub unordered_ratio: f64,
    /// The share of records with details.
    pub detailed_ratio: f64,
    pub random: SmallRng,
    first_pinned_event: Option<u64>,
    pub stamp: Stamp,
    now: Duration,
    sequences: HashMap<(RecordKind, ShardId), u64>,
}

impl HistoryModel {
    pub fn new(seed: u64, segment_length: usize, cache_bytes: usize) -> Self {
        Self::with_cache(seed, segment_length, Arc::new(HistoryCache::new(cache_bytes)))
    }

    pub fn with_cache(seed: u64, segment_length: usize, cache: Arc<HistoryCache>) -> Self {
        let disk = MemoryDisk::new();
        let options = HistoryOptions { segment_length };
        let history =
            History::open(Arc::new(disk.clone()), cache.clone(), SHARD, SHARD_COUNT, options, None);
        Self {
            disk,
            store: MemoryObjectStore::default(),
            cache,
            history: history.unwrap(),
            events: Vec::new(),
            unordered_ratio: 0.2,
            detailed_ratio: 0.0,
            first_pinned_event: None,
            now: Duration::ZERO,
            sequences: HashMap::new(),
            random: SmallRng::seed_from_u64(seed),
            stamp: Stamp { height: 0, unix_ms: 1_800_000_000_000 },
        }
    }

    pub fn append(&mut self, count: usize) {
        self.stamp.height += self.random.random_range(0..2);
        self.stamp.unix_ms += self.random.random_range(0..2) * 40;
        let first = self.events.len();
        for index in first as u64..(first + count) as u64 {
            let mut record = self.create_record();
            let details = self.create_details(&mut record);
            self.events.push(Event { index, stamp: self.stamp, record, details });
        }
        let records = self.events[first..].iter().copied().collect();
        self.history.append(self.stamp, &records);
    }

    pub fn write_segments(&mut self) -> Result<(), StorageError> {
        while let Some(writer) = self.history.take_segment_writer() {
            let result = writer.write();
            self.history.complete_segment(result.as_ref().ok().cloned());
            self.history.trim_memory_index(self.now, self.first_pinned_event);
            result?;
        }
        Ok(())
    }

    pub fn advance_time(&mut self, duration: Duration) {
        self.now += duration;
        self.stamp.unix_ms += duration.as_millis() as u64;
        self.history.trim_memory_index(self.now, self.first_pinned_event);
    }

    /// Lets segments or the whole window expire, or makes the stamps jump either way.
    pub fn move_clocks(&mut self) {
        match self.random.random_range(0..4) {
            0 => self.stamp.unix_ms -= self.random.random_range(0..30_000),
            1 => self.stamp.unix_ms += self.random.random_range(0..30_000),
            2 => self.advance_time(Duration::from_secs(2)),
            _ => self.advance_time(Duration::from_secs(700)),
        }
    }

    pub fn encode_snapshot(&self) -> Vec<u8> {
        let mut snapshot = Vec::new();
        self.history.get_view().encode_snapshot(&mut snapshot);
        snapshot
    }

    pub fn restore(&mut self, snapshot: &[u8]) -> Result<(), StorageError> {
        let (disk, options) = (Arc::new(self.disk.clone()), HistoryOptions::default());
        self.history =
            History::open(disk, self.cache.clone(), SHARD, SHARD_COUNT, options, Some(snapshot))?;
        self.events.truncate(self.history.get_event_count() as usize);
        Ok(())
    }

    /// Runs up to `count` jobs of the id index, and returns how many there were.
    pub fn run_index_jobs(&mut self, count: usize) -> Result<usize, StorageError> {
        for run_count in 0..count {
            let Some(job) = self.history.take_id_index_job(u64::MAX) else { return Ok(run_count) };
            self.history.complete_id_index_job(job.run())?;
        }
        Ok(count)
    }

    /// Checks new ids, old ids, and old ids of another payer.
    pub fn check_settled(&mut self, count: usize) -> Result<(), StorageError> {
        let transfers: Vec<Transfer> = (0..count).map(|_| self.create_transfer()).collect();
        self.check_transfers(&transfers, |_| Ok(()))
    }

    /// Checks ids of which some are settled, and reach the disk, between a prefetch and its use.
    pub fn check_late_use(&mut self, append_count: usize) -> Result<(), StorageError> {
        let transfers: Vec<Transfer> = (0..20).map(|_| self.create_transfer()).collect();
        self.check_transfers(&transfers, |model| {
            for &Transfer { id, from, .. } in &transfers[..10] {
                model.append_record(from, id);
                model.append(append_count / 3);
                model.write_segments()?;
                model.run_index_jobs(2)?;
                if model.random.random_ratio(1, 5) {
                    model.move_clocks();
                }
            }
            Ok(())
        })
    }

    pub fn append_record(&mut self, from: AccountId, id: TransferId) {
        self.append_kind(RecordKind::Local, from, id);
    }

    pub fn append_kind(&mut self, kind: RecordKind, from: AccountId, id: TransferId) -> Event {
        let record = Record { kind, id, from, to: 0, amount: 1, fee: 0, sequence: 0 };
        let (index, details) = (self.events.len() as u64, Details::NONE);
        let event = Event { index, stamp: self.stamp, record, details };
        self.events.push(event);
        self.history.append(self.stamp, &record.into());
        event
    }

    /// Checks `transfers` as a leader does, with `wait` between the prefetch and its use. Every
    /// id that no error concerns must have the right answer.
    pub fn check_transfers(
        &mut self,
        transfers: &[Transfer],
        wait: impl FnOnce(&mut Self) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let ids: Vec<_> = transfers.iter().map(|transfer| (transfer.from, transfer.id)).collect();
        let (mut first_event, indexes) = self.history.find_unresolved_ids(ids.iter().copied());
        let searcher =
            self.history.plan_search(&Vec::from_iter(indexes.iter().map(|&index| ids[index])));
        let matches = searcher.find_ids();
        if indexes.len() == ids.len() {
            first_event = searcher.get_end_event();
        }
        self.first_pinned_event = Some(first_event);
        wait(self)?;
        let mut recent = Vec::new();
        self.history.find_settled(transfers, first_event, &mut recent);
        self.first_pinned_event = None;

        let older = matches.events.into_iter().map(|(index, event)| (indexes[index], event.record));
        let failed = matches.failures.iter().flat_map(|(_, positions)| positions);
        let failed: Vec<_> = failed.map(|&position| indexes[position]).collect();
        let found: Vec<(usize, Record)> =
            older.chain(recent.into_iter().map(|(index, it)| (index, it.record))).collect();
        for (index, transfer) in transfers.iter().enumerate() {
            if !failed.contains(&index) {
                let expected = find_event(&self.events, transfer).map(|event| event.record);
                let records = found.iter().filter(|found| found.0 == index).map(|found| found.1);
                assert_eq!(records.min_by_key(Record::is_rejection), expected, "{transfer:?}");
            }
        }
        matches.failures.into_iter().next().map_or(Ok(()), |(error, _)| Err(error))
    }

    /// Checks a lookup that runs after the history has moved on.
    pub fn check_lookup(&mut self) -> Result<(), StorageError> {
        let from = self.choose_account();
        let transfers: Vec<Transfer> =
            (0..40).map(|_| Transfer { from, ..self.create_transfer() }).collect();
        let expected: Vec<_> =
            transfers.iter().map(|transfer| find_event(&self.events, transfer)).collect();
        let lookup =
            self.history.plan_lookup(from, transfers.iter().map(|transfer| transfer.id).collect());
        self.append(20);
        self.write_segments()?;
        assert_eq!(lookup.run()?, expected);
        Ok(())
    }

    /// Looks up one id, and checks each other kind of query on `view`, which may be older than the
    /// history.
    pub fn check_queries(&mut self, view: &HistoryView) -> Result<(), StorageError> {
        let (transfer, account) = (self.create_transfer(), self.choose_account());
        let archive = Arc::new(Archive::new(Arc::new(self.store.clone()), 0));
        let lookup = self.history.plan_lookup(transfer.from, vec![transfer.id]);
        let found = lookup.with_archive(archive.clone()).run()?;
        assert_eq!(found, [find_event(&self.events, &transfer)]);
        if let Some(events) = self.history.find_in_memory(transfer.from, transfer.id) {
            assert_eq!(events.first(), found[0].as_ref());
        }
        if self.detailed_ratio > 0.0 {
            self.check_refunds(archive)?;
        }

        let events = &self.events[..view.get_event_count() as usize];
        let first = self.random.random_range(0..events.len() + 2);
        let limit = *[0, 1, 7, 300, usize::MAX].choose(&mut self.random).unwrap();
        let tail = events.iter().copied().skip(first);
        assert_eq!(view.get_events(first as u64, limit)?, Vec::from_iter(tail.clone().take(limit)));
        let statement = tail.filter(|event| is_balance_changed(&event.record, account)).take(limit);
        assert_eq!(
            view.get_account_events(account, first as u64..u64::MAX, limit)?,
            Vec::from_iter(statement)
        );
        let mut earlier: Vec<_> = events.iter().copied().take(first).collect();
        earlier.retain(|event| is_balance_changed(&event.record, account));
        assert_eq!(
            view.get_last_account_events(account, 0..first as u64, limit)?,
            earlier[earlier.len().saturating_sub(limit)..]
        );
        Ok(())
    }

    /// Looks up the refunds of transfers that have some, and of others.
    fn check_refunds(&mut self, archive: Arc<Archive>) -> Result<(), StorageError> {
        let ids: Vec<_> = (0..20).map(|_| self.choose_original()).collect();
        let find_refunds = |&(payer, id): &(AccountId, TransferId)| {
            let is_refund = |Event { record, details, .. }: &Event| {
                matches!(record.kind, RecordKind::Local | RecordKind::Debit)
                    && (record.to, details.refund_of) == (payer, Some(id))
            };
            Vec::from_iter(self.events.iter().copied().filter(is_refund))
        };
        let lookup = self.history.plan_role_lookup(IdRole::Refunded, &ids).with_archive(archive);
        let mut events = Vec::new();
        let (unread_ids, errors) = lookup.visit_events(|event| events.push(*event));
        assert_eq!(unread_ids.is_empty(), errors.is_empty());
        errors.into_iter().next().map_or(Ok(()), Err)?;
        let mut expected = Vec::from_iter(ids.iter().flat_map(find_refunds));
        events.sort_by_key(|event| event.index);
        expected.sort_by_key(|event| event.index);
        expected.dedup();
        assert_eq!(events, expected);
        Ok(())
    }

    /// Returns a transfer of this shard or of another, which may have been refunded.
    fn choose_original(&mut self) -> (AccountId, TransferId) {
        match self.events.choose(&mut self.random).copied() {
            Some(Event { record, details: Details { refund_of: Some(id), .. }, .. }) => {
                (record.to, id)
            }
            Some(Event { record, .. }) if self.random.random() => (record.from, record.id),
            _ => (self.choose_account(), self.create_id()),
        }
    }

    fn create_details(&mut self, record: &mut Record) -> Details {
        if self.detailed_ratio == 0.0 || !self.random.random_bool(self.detailed_ratio) {
            return Details::NONE;
        }
        let reference = "é".repeat(self.random.random_range(0..=32)).parse().ok();
        if self.random.random() {
            let (payer, id) = self.choose_original();
            record.to = payer;
            return Details { reference, refund_of: Some(id), ..Details::NONE };
        }
        let leg = self.random.random_bool(0.5).then_some(LegPosition { index: 1, count: 2 });
        Details { reference, leg, ..Details::NONE }
    }

    fn create_transfer(&mut self) -> Transfer {
        let (mut from, mut id) = (self.choose_account(), self.create_id());
        if let Some(event) = self.events.choose(&mut self.random) {
            match self.random.random_range(0..4) {
                0..2 => (from, id) = (event.record.from, event.record.id),
                2 => id = event.record.id,
                _ => {}
            }
        }
        Transfer { id, from, to: 0, amount: 1, max_fee: 0 }
    }

    fn create_record(&mut self) -> Record {
        let code_end = if self.random.random_ratio(1, 10) { 14 } else { 3 };
        // Some keys repeat, to check which record wins.
        let (from, id) = match self.events.choose(&mut self.random) {
            Some(event) if self.random.random_ratio(1, 50) => (event.record.from, event.record.id),
            _ => (self.choose_account(), self.create_id()),
        };
        let kind = RecordKind::from_code(self.random.random_range(0..code_end)).unwrap();
        let to = self.choose_account();
        Record {
            kind,
            id,
            from,
            to,
            amount: self.random.random::<u64>() >> self.random.random_range(0..64),
            fee: self.random.random_range(0..2),
            sequence: self.take_sequence(kind, from, to),
        }
    }

    /// A few sequences jump, as after a resume, so that both block encodings occur.
    fn take_sequence(&mut self, kind: RecordKind, from: AccountId, to: AccountId) -> u64 {
        let counterparty = match kind {
            RecordKind::Debit => to,
            RecordKind::Credit => from,
            RecordKind::PairResumed => return self.random.random_range(0..100),
            _ => return 0,
        };
        let last = self.sequences.entry((kind, get_shard(counterparty, SHARD_COUNT))).or_default();
        *last += if self.random.random_ratio(1, 50) { 7 } else { 1 };
        *last
    }

    pub fn create_id(&mut self) -> TransferId {
        let mut unix_ms = self.stamp.unix_ms - self.random.random_range(0..100);
        if self.random.random_bool(self.unordered_ratio) {
            if self.random.random() {
                return TransferId::from_u128(self.random.random());
            }
            unix_ms = unix_ms + self.random.random_range(0..60_000) - 30_000;
        }
        TransferId::from_u64_pair(unix_ms << 16 | 0x7000, self.random.random())
    }

    pub fn choose_account(&mut self) -> AccountId {
        match self.random.random_range(0..20) {
            0 => ISSUER_ACCOUNT,
            1 => get_fee_account(SHARD),
            2..8 => 3,
            _ => self.random.random_range(0..200),
        }
    }
}

fn find_event(events: &[Event], transfer: &Transfer) -> Option<Event> {
    let is_match = |Event { record, .. }: &Event| {
        record.kind.settles_id() && (record.from, record.id) == (transfer.from, transfer.id)
    };
    events.iter().copied().filter(is_match).min_by_key(|event| event.record.is_rejection())
}

pub fn is_balance_changed(record: &Record, account: AccountId) -> bool {
    let is_debited = record.from == account || record.fee > 0 && account == get_fee_account(SHARD);
    match record.kind {
        RecordKind::Local => is_debited || record.to == account,
        RecordKind::Debit => is_debited,
        RecordKind::Credit => record.to == account,
        _ => false,
    }
}
