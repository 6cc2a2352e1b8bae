//! Runs seeded operations on a WAL and on a model of what it promised.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bursa_memory_storage::{MemoryDisk, MemoryRuntimeStore};
use bursa_storage::{StorageError, Wal, WalOptions, WalRecord, WalRecovery};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub const OPTIONS: WalOptions = WalOptions { file_bytes: 16 << 10 };

#[derive(Clone)]
pub struct WalModel {
    pub disk: MemoryDisk,
    pub runtime_store: MemoryRuntimeStore,
    /// Every record that was acknowledged or recovered.
    pub records: Vec<(u64, WalRecord)>,
    pub released: u64,
    /// The records of a failed append, which may or may not be recovered.
    pub in_doubt: Vec<(u64, WalRecord)>,
    pub options: WalOptions,
    /// The source of nonces.
    pub start_count: Arc<AtomicU64>,
    pub random: SmallRng,
}

impl WalModel {
    pub fn create(seed: u64) -> (Self, Wal) {
        Self::create_with_options(seed, OPTIONS)
    }

    pub fn create_with_options(seed: u64, options: WalOptions) -> (Self, Wal) {
        let model = Self {
            disk: MemoryDisk::new(),
            runtime_store: MemoryRuntimeStore::default(),
            records: Vec::new(),
            released: 0,
            in_doubt: Vec::new(),
            options,
            start_count: Arc::default(),
            random: SmallRng::seed_from_u64(seed),
        };
        Wal::create_files(&model.disk).unwrap();
        let (wal, _) = model.open().unwrap();
        (model, wal)
    }

    /// Returns a model with its own copies of the disk and the runtime store.
    pub fn fork(&self) -> Self {
        let disk = MemoryDisk::new();
        disk.restore_image(self.disk.get_image());
        Self { disk, runtime_store: self.runtime_store.fork(), ..self.clone() }
    }

    pub fn lose_power(&self, seed: u64) {
        self.disk.crash(seed);
        self.runtime_store.clear();
    }

    /// Runs `step_count` appends, releases and syncs of the end, up to the first error.
    pub fn run(&mut self, wal: &mut Wal, step_count: usize) -> Result<(), StorageError> {
        for _ in 0..step_count {
            if self.random.random_ratio(1, 5) {
                let position = self.random.random_range(self.released..=wal.get_position());
                self.released = if self.random.random() { position } else { wal.get_position() };
                wal.release(self.released)?;
            } else if self.random.random_ratio(1, 8) {
                wal.record_end()?;
            } else {
                self.append(wal)?;
            }
        }
        Ok(())
    }

    pub fn append(&mut self, wal: &mut Wal) -> Result<(), StorageError> {
        let count = self.random.random_range(1..4);
        let records: Vec<WalRecord> = (0..count).map(|_| self.create_record()).collect();
        let position = wal.get_position();
        self.in_doubt = records.iter().map(|record| (position, record.clone())).collect();
        wal.append(&records)?;
        assert!(wal.get_position() > position);
        self.records.append(&mut self.in_doubt);
        Ok(())
    }

    pub fn open(&self) -> Result<(Wal, WalRecovery), StorageError> {
        let (disk, store) = (Arc::new(self.disk.clone()), Arc::new(self.runtime_store.clone()));
        let (mut wal, recovery) = Wal::open_with_runtime_store(disk, self.options, Some(store))?;
        wal.record_start(
            recovery.continuity,
            self.start_count.fetch_add(1, Ordering::Relaxed) + 1,
        )?;
        Ok((wal, recovery))
    }

    /// Opens the WAL, and checks that it has no damage and holds exactly the promised records.
    pub fn recover(&mut self) -> Result<Wal, StorageError> {
        let (wal, recovery) =
            self.open().inspect_err(|error| assert!(!error.is_damage(), "{error}"))?;
        assert_eq!(recovery.damage, []);
        if self.in_doubt.first().is_some_and(|(position, _)| *position < wal.get_position()) {
            self.records.append(&mut self.in_doubt);
        }
        self.in_doubt.clear();
        let required_count = self.get_required_records().len();
        assert!(recovery.records.len() >= required_count, "a required record is missing");
        assert!(self.records.ends_with(&recovery.records), "the records differ from the model");
        Ok(wal)
    }

    pub fn get_required_records(&self) -> &[(u64, WalRecord)] {
        &self.records[self.records.partition_point(|(position, _)| *position < self.released)..]
    }

    fn create_record(&mut self) -> WalRecord {
        // The largest records exceed a file.
        let length_max = [10, 1000, 3000, 20_000][self.random.random_range(0..4)];
        let mut body = vec![0; self.random.random_range(0..length_max)];
        self.random.fill(&mut body[..]);
        let header = vec![self.random.random(); self.random.random_range(0..20)];
        WalRecord { group: self.random.random_range(0..4), header, body: body.into() }
    }
}
