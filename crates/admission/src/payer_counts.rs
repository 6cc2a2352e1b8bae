//! Counts each payer's queued transfers in constant memory.

use std::hash::BuildHasher;

use bursa_protocol::AccountId;
use foldhash::quality::FixedState;

const ROW_LENGTH: usize = 4096;

/// A count-min sketch. With two rows, a light payer passes for a heavy one only if it collides with
/// one in both.
#[derive(Clone, Debug)]
pub struct PayerCounts {
    rows: Box<[[u32; ROW_LENGTH]; 2]>,
    hasher: FixedState,
}

/// A payer's column in each row.
#[derive(Clone, Copy, Debug)]
pub struct PayerKey([u16; 2]);

impl PayerCounts {
    pub fn new(seed: u64) -> Self {
        Self { rows: Box::new([[0; ROW_LENGTH]; 2]), hasher: FixedState::with_seed(seed) }
    }

    /// Counts one more transfer of `payer`, unless it has `count_max` already.
    #[inline]
    pub fn try_increment(&mut self, payer: AccountId, count_max: u32) -> Option<PayerKey> {
        let hash = self.hasher.hash_one(payer);
        let key = PayerKey([hash as u16, (hash >> u16::BITS) as u16]);
        let [first, second] = self.get_cells(key);
        (*first.min(second) < count_max).then(|| {
            *first += 1;
            *second += 1;
            key
        })
    }

    #[inline]
    pub fn decrement(&mut self, key: PayerKey) {
        self.get_cells(key).into_iter().for_each(|cell| *cell -= 1);
    }

    #[inline]
    fn get_cells(&mut self, PayerKey(columns): PayerKey) -> [&mut u32; 2] {
        let [first, second] = &mut *self.rows;
        let [first_column, second_column] = columns.map(|column| usize::from(column) % ROW_LENGTH);
        [&mut first[first_column], &mut second[second_column]]
    }
}
