//! The events of one of 64 shards on an interactive payday.

use bursa_protocol::{AccountId, Record, RecordKind, Stamp, TransferId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub const SHARD_COUNT: u32 = 64;

/// The first account, which on a hot shard has half of the events.
pub const BUSIEST_ACCOUNT: AccountId = 0;

const HOT_ACCOUNT_COUNT: u64 = 1000;

pub struct Traffic {
    pub stamp: Stamp,
    pub random: SmallRng,
    account_count: u64,
    is_hot: bool,
    /// Of each peer, for credits and for debits.
    last_sequences: [[u64; SHARD_COUNT as usize]; 2],
}

impl Traffic {
    pub fn new(account_count: u64, is_hot: bool) -> Self {
        let stamp = Stamp { height: 0, unix_ms: 1_800_000_000_000 };
        let last_sequences = [[0; SHARD_COUNT as usize]; 2];
        Self { stamp, random: SmallRng::seed_from_u64(1), account_count, is_hot, last_sequences }
    }

    /// Returns the records of one log entry.
    pub fn create_entry(&mut self, length: usize) -> Vec<Record> {
        self.stamp.unix_ms += 5;
        self.stamp.height = (self.stamp.unix_ms - 1_800_000_000_000) / 500;
        (0..length).map(|_| self.create_record()).collect()
    }

    /// A third of the customers are drawn by Zipf's law, and the others uniformly.
    pub fn choose_customer(&mut self) -> AccountId {
        match self.random.random_ratio(1, 3) {
            true => self.choose_zipf_account(self.account_count),
            false => self.random.random_range(0..self.account_count) * u64::from(SHARD_COUNT),
        }
    }

    /// Inverts the integral of `rank^-0.9`.
    fn choose_zipf_account(&mut self, account_count: u64) -> AccountId {
        let area = ((account_count + 1) as f64).powf(0.1) - 1.0;
        let rank = (1.0 + self.random.random::<f64>() * area).powi(10) as u64;
        (rank - 1).min(account_count - 1) * u64::from(SHARD_COUNT)
    }

    fn create_record(&mut self) -> Record {
        let (customer, peer) = (self.choose_customer(), self.random.random_range(1..64));
        let remote = self.choose_customer() + peer;
        let (kind, from, to) = match self.random.random_range(0..100) {
            0..46 if self.is_hot => (RecordKind::Credit, remote, BUSIEST_ACCOUNT),
            46..92 if self.is_hot => {
                (RecordKind::Credit, remote, self.choose_zipf_account(HOT_ACCOUNT_COUNT))
            }
            share if share % 8 == 0 => (RecordKind::Local, customer, remote - peer),
            share if share % 2 == 0 => (RecordKind::Debit, customer, remote),
            _ => (RecordKind::Credit, remote, customer),
        };
        let mut sequence = 0;
        if kind != RecordKind::Local {
            let last = &mut self.last_sequences[usize::from(kind == RecordKind::Debit)];
            last[peer as usize] += 1;
            sequence = last[peer as usize];
        }
        let [high, low]: [u64; 2] = self.random.random();
        let unix_ms = self.stamp.unix_ms - self.random.random_range(0..50);
        let id =
            TransferId::from_u64_pair(unix_ms << 16 | 0x7000 | high & 0xFFF, low >> 2 | 1 << 63);
        Record { kind, id, from, to, amount: self.random.random_range(1..5000), fee: 0, sequence }
    }
}
