//! The records of a hot shard, one of 64 with 40 million accounts in all.

use bursa_protocol::{AccountId, Record, RecordKind, Stamp, Transfer, TransferId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub const BATCH_LENGTH: usize = 1024;

/// Gets a third of the credits.
pub const HOT_ACCOUNT: AccountId = 0;

/// Gets one credit in 20,000, so each of its events is in another block.
pub const BUSY_ACCOUNT: AccountId = 64;

pub struct Traffic {
    pub stamp: Stamp,
    pub random: SmallRng,
    pub batch_interval_ms: u64,
    random_id_ratio: f64,
    credit_ratio: f64,
    /// Of each peer, for credits and for debits.
    last_sequences: [[u64; 64]; 2],
}

impl Traffic {
    pub fn new(random_id_ratio: f64, credit_ratio: f64) -> Self {
        let stamp = Stamp { height: 0, unix_ms: 1_800_000_000_000 };
        Self {
            stamp,
            random: SmallRng::seed_from_u64(1),
            batch_interval_ms: 5,
            random_id_ratio,
            credit_ratio,
            last_sequences: [[0; 64]; 2],
        }
    }

    /// Returns one interval of traffic, whose ids were created up to 50 ms earlier.
    pub fn create_batch(&mut self) -> Vec<Record> {
        self.stamp.unix_ms += self.batch_interval_ms;
        self.stamp.height = self.stamp.unix_ms / 500;
        (0..BATCH_LENGTH).map(|_| self.create_record()).collect()
    }

    pub fn choose_local_account(&mut self) -> AccountId {
        self.random.random_range(2..625_000) * 64
    }

    fn create_record(&mut self) -> Record {
        let (mut from, mut to) = (self.choose_local_account(), self.choose_local_account());
        match self.random.random_range(0..20_000) {
            0 => to = BUSY_ACCOUNT,
            1..6667 => to = HOT_ACCOUNT,
            _ => {}
        }
        let (mut kind, mut sequence) = (RecordKind::Local, 0);
        if self.random.random_bool(self.credit_ratio) {
            from += self.random.random_range(1..64);
            (kind, sequence) = (RecordKind::Credit, self.take_sequence(0, from));
        } else if self.random.random_bool(0.35) {
            to += self.random.random_range(1..64);
            (kind, sequence) = (RecordKind::Debit, self.take_sequence(1, to));
        }
        let amount = self.random.random_range(1..100_000);
        Record { kind, id: self.create_id(), from, to, amount, fee: 0, sequence }
    }

    fn take_sequence(&mut self, direction: usize, counterparty: AccountId) -> u64 {
        let last = &mut self.last_sequences[direction][counterparty as usize % 64];
        *last += 1;
        *last
    }

    fn create_id(&mut self) -> TransferId {
        let [high, low]: [u64; 2] = self.random.random();
        let unix_ms = self.stamp.unix_ms - self.random.random_range(0..50);
        let high = match self.random.random_bool(self.random_id_ratio) {
            true => high & !0xF000 | 0x4000,
            false => unix_ms << 16 | 0x7000 | high & 0xFFF,
        };
        TransferId::from_u64_pair(high, low >> 2 | 1 << 63)
    }
}

pub fn get_transfer(record: &Record) -> Transfer {
    Transfer { id: record.id, from: record.from, to: record.to, amount: record.amount, max_fee: 0 }
}
