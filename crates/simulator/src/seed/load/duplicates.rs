//! Delivers a second copy of some requests late, as TCP does after a partition.

use std::time::Duration;

use bursa_protocol::{LedgerOperation, Operation};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::seed::pick;

pub struct Duplicates {
    /// Apart from the load's, so that the copies change no other draw.
    rng: StdRng,
}

impl Duplicates {
    pub fn new(seed: u64) -> Self {
        Self { rng: StdRng::seed_from_u64(seed.rotate_left(32)) }
    }

    /// Returns how much later than `operation` a copy of it arrives, if one does.
    pub fn draw_delay(&mut self, operation: &Operation) -> Option<Duration> {
        use LedgerOperation::{CloseAccount, SetFrozen};
        // Only a precondition protects these, and they are a small part of the load.
        let probability = match operation {
            Operation::Ledger(SetFrozen { .. } | CloseAccount { .. }) => 0.6,
            _ => 0.02,
        };
        let delay_max = Duration::from_millis(pick(&mut self.rng, &[10, 1_000, 8_000]));
        let delay = self.rng.random_range(Duration::ZERO..delay_max);
        self.rng.random_bool(probability).then_some(delay)
    }
}
