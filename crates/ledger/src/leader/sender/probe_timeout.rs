//! How long a leader of many shards waits for an answer before it probes a link again.
//!
//! Under overload, a round trip takes several blocks. A probe of each unanswered link in each block
//! would then multiply the messages, and so prolong the overload. The mean over all links ignores one
//! blocked path, which is still probed in every block. See journal/many-shard-overload.md.

use crate::limits::Limits;

#[derive(Clone, Debug, Default)]
pub struct ProbeTimeout {
    /// Of the round trips that have ended in the open block.
    total_blocks: u64,
    sample_count: u64,
    /// Beyond the first block.
    extra_blocks: u64,
}

impl ProbeTimeout {
    pub fn record_round_trip(&mut self, block_count: u64) {
        self.total_blocks += block_count;
        self.sample_count += 1;
    }

    /// The timeout becomes 1.5 mean round trips, up to twice the round trip limit. It rises and falls by
    /// one block per seal, so the late answers after an outage do not delay the next repair.
    pub fn seal_block(&mut self, limits: &Limits) {
        let target_blocks = (3 * self.total_blocks).div_ceil(2 * self.sample_count.max(1));
        let extra_blocks = (target_blocks.min(2 * limits.round_trip_blocks).saturating_sub(1))
            .clamp(self.extra_blocks.saturating_sub(1), self.extra_blocks + 1);
        *self = Self { extra_blocks, ..Self::default() };
    }

    pub fn get_blocks(&self) -> u64 {
        1 + self.extra_blocks
    }
}
