//! Window that a congested pair keeps out of its auctions, for splits with more legs than it is
//! granted per block.
//!
//! The reserve belongs to the pair and outlives a refused split, so that a retry can use it. A full
//! one takes no further grants, so a split that is never saved costs the transfers its legs only once.

use crate::ledger::Ledger;

#[derive(Clone, Copy, Debug, Default)]
pub struct SplitReserve {
    /// The legs of the widest split that has lately needed it, or 0.
    pub capacity: u64,
    /// The part of the pair's remaining window that is reserved.
    window: u64,
    expiry_height: u64,
    /// The last block at whose seal the pair had unreserved window.
    grant_height: u64,
    /// Whether it gets the next odd unit, so that single grants alternate with the auction.
    is_rounded_up: bool,
}

impl SplitReserve {
    /// Notes that a split with `leg_count` legs does not fit in the unreserved window.
    pub fn request_capacity(&mut self, leg_count: u64, expiry_height: u64) {
        if leg_count >= self.capacity {
            (self.capacity, self.expiry_height) = (leg_count, expiry_height);
        }
    }

    /// Takes half of the unreserved part of `remaining_window`, at the seal of `ledger`'s open block.
    ///
    /// Reserves can exhaust the destination's window budget, which stops its grants. So a reserve
    /// is released when two grants in a row are missing.
    pub fn fill_window(&mut self, ledger: &Ledger, remaining_window: u64) {
        let (height, free_window) =
            (ledger.get_height(), remaining_window.saturating_sub(self.window));
        // Round-robin reaches every source within this many blocks.
        let grant_interval_blocks =
            u64::from(ledger.config.shard_count - 1).div_ceil(ledger.limits.quota);
        if height > self.expiry_height {
            *self = Self::default();
        } else if free_window > 0 {
            let share = (free_window + u64::from(self.is_rounded_up)) / 2;
            self.is_rounded_up ^= free_window % 2 == 1;
            (self.window, self.grant_height) = ((self.window + share).min(self.capacity), height);
        } else if height >= self.grant_height + 2 * grant_interval_blocks {
            self.window = 0;
        }
        self.window = self.window.min(remaining_window);
    }

    pub fn get_window(&self) -> u64 {
        self.window
    }

    /// Returns what a split with `leg_count` legs may take. Narrower splits than the widest would
    /// keep the reserve from filling.
    pub fn get_usable_window(&self, leg_count: u64) -> u64 {
        if leg_count >= self.capacity || self.window == self.capacity { self.window } else { 0 }
    }

    /// Follows the save of a split with `leg_count` legs.
    pub fn consume_window(&mut self, leg_count: u64) {
        self.window -= self.get_usable_window(leg_count).min(leg_count);
        if leg_count >= self.capacity {
            *self = Self::default();
        }
    }
}
