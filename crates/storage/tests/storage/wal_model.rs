//! Runs seeded operations on a WAL and on a model of what it promised.

use std::sync::Arc;

use bursa_storage::{MemoryDisk, StorageError, Wal, WalOptions, WalRecord, WalRecovery};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub const OPTIONS: WalOptions = WalOptions { file_bytes: 16 << 10 };

#[derive(Clone)]
pub struct WalModel {
    pub disk: MemoryDisk,
    /// Every record that was acknowledged or recovered.
    pub records: Vec<(u64, WalRecord)>,
    pub released: u64,
    /// The records of a failed append, which may or may not be recovered.
    in_doubt: Vec<(u64, WalRecord)>,
    random: SmallRng,
}

impl WalModel {
    pub fn create(seed: u64) -> (Self, Wal) {
        let disk = MemoryDisk::new();
        let wal = Wal::create(Arc::new(disk.clone()), OPTIONS).unwrap();
        let random = SmallRng::seed_from_u64(seed);
        (Self { disk, records: Vec::new(), released: 0, in_doubt: Vec::new(), random }, wal)
    }

    /// Returns a model with its own copy of the disk.
    pub fn fork(&self) -> Self {
        let disk = MemoryDisk::new();
        disk.restore_image(self.disk.get_image());
        Self { disk, ..self.clone() }
    }

    /// Runs `step_count` appends and releases, up to the first error.
    pub fn run(&mut self, wal: &mut Wal, step_count: usize) -> Result<(), StorageError> {
        for _ in 0..step_count {
            if self.random.random_ratio(1, 5) {
                let position = self.random.random_range(self.released..=wal.get_position());
                self.released = if self.random.random() { position } else { wal.get_position() };
                wal.release(self.released)?;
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
        Wal::open(Arc::new(self.disk.clone()), OPTIONS)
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
