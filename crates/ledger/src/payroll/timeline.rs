//! Which payroll state is old enough to expire.
//!
//! An entry's time comes from one leader's wall clock, which may be wrong by any amount. Blocks are
//! sealed by the monotonic clock, so their count is a lower bound on the elapsed time. State expires
//! only when both agree.

use std::collections::VecDeque;

use bursa_protocol::{PAYROLL_CLAIM_RETENTION_MS, PAYROLL_REPEAT_INTERVAL_MS, Stamp};
use serde::{Deserialize, Serialize};

/// State expires up to this much later than it could.
const SAMPLE_INTERVAL_MS: u64 = 10 * 60 * 1000;

/// The stamps of some entries, oldest first. They cover the claim retention time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Timeline {
    samples: VecDeque<Stamp>,
}

/// State that was last used before its cutoff has expired.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Cutoffs {
    /// For a batch's rows, which later batches are compared with.
    pub rows_unix_ms: u64,
    /// For claims and restored debits.
    pub claims_unix_ms: u64,
}

impl Cutoffs {
    /// Returns the cutoffs by the wall clock alone.
    pub const fn from_clock(unix_ms: u64) -> Self {
        Self {
            rows_unix_ms: unix_ms.saturating_sub(PAYROLL_REPEAT_INTERVAL_MS - 1),
            claims_unix_ms: unix_ms.saturating_sub(PAYROLL_CLAIM_RETENTION_MS),
        }
    }
}

impl Timeline {
    pub fn needs_sample(&self, height: u64, block_interval_ms: u64) -> bool {
        let last = self.samples.back();
        last.is_none_or(|last| get_age_ms(last, height, block_interval_ms) >= SAMPLE_INTERVAL_MS)
    }

    pub fn add_sample(&mut self, stamp: Stamp, block_interval_ms: u64) {
        self.samples.push_back(stamp);
        while self.samples.get(1).is_some_and(|next| {
            get_age_ms(next, stamp.height, block_interval_ms) > PAYROLL_CLAIM_RETENTION_MS
        }) {
            self.samples.pop_front();
        }
    }

    pub fn get_cutoffs(&self, now: Stamp, block_interval_ms: u64) -> Cutoffs {
        let get_age_ms = |sample: &Stamp| get_age_ms(sample, now.height, block_interval_ms);
        // Entry times never decrease, so whatever has an earlier time than a sample precedes it.
        let get_cutoff = |duration_ms: u64| {
            let old_count = self.samples.partition_point(|sample| get_age_ms(sample) > duration_ms);
            // Before the first sample, as after an upgrade, only the wall clock is known.
            self.samples.get(old_count.saturating_sub(1)).map_or(0, |sample| {
                sample.unix_ms.saturating_sub(duration_ms.saturating_sub(get_age_ms(sample)))
            })
        };
        let clock = Cutoffs::from_clock(now.unix_ms);
        Cutoffs {
            rows_unix_ms: clock.rows_unix_ms.min(get_cutoff(PAYROLL_REPEAT_INTERVAL_MS)),
            claims_unix_ms: clock.claims_unix_ms.min(get_cutoff(PAYROLL_CLAIM_RETENTION_MS)),
        }
    }
}

fn get_age_ms(sample: &Stamp, height: u64, block_interval_ms: u64) -> u64 {
    height.saturating_sub(sample.height).saturating_mul(block_interval_ms)
}
