//! Finds the sources that ask for more than their fair share of a destination's quota.
//!
//! Only those cause congestion, so only those are told the base fee. The fair share is the max-min
//! level: what each of them gets once every smaller demand is met in full.

use super::fair_share::divide_fairly;

/// The fixed-point scale of rates, which can be far below one receipt per block.
const RATE_SCALE: u64 = 256;

/// The funded attempts per block that one source reports, admitted or not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct SourceDemand {
    /// These three are in fixed point. A report can slip into the next block, so one is not enough.
    open_block: u64,
    last_block: u64,
    average: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FairShare(u64);

impl SourceDemand {
    pub fn add_offers(&mut self, count: u64) {
        self.open_block = self.open_block.saturating_add(count.saturating_mul(RATE_SCALE));
    }

    /// The offers of the open block have accumulated over `report_blocks` block intervals.
    pub fn seal_block(&mut self, report_blocks: u64) {
        self.last_block = std::mem::take(&mut self.open_block) / report_blocks;
        self.average = self.average - self.average.div_ceil(4) + self.last_block / 4;
    }

    pub fn exceeds(&self, share: FairShare, report_blocks: u64) -> bool {
        self.get_rate().max(self.open_block / report_blocks) > share.0
    }

    /// Rises at once with a flood, and falls slowly.
    fn get_rate(&self) -> u64 {
        self.average.max(self.last_block)
    }
}

impl FairShare {
    /// For a leader that has no measurements yet, and so must charge nobody.
    pub const UNLIMITED: Self = Self(u64::MAX);

    pub fn compute<'a>(quota: u64, demands: impl Iterator<Item = &'a SourceDemand>) -> Self {
        let capacity = quota * RATE_SCALE;
        let mut shares: Vec<_> = (0..).zip(demands.map(SourceDemand::get_rate)).collect();
        let spare = capacity - divide_fairly(capacity, &mut shares, &mut 0);
        Self(spare + shares.iter().map(|&(_, share)| share).max().unwrap_or(0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_sources_that_max_min_division_cuts_exceed_their_share() {
        for (counts, expected) in [
            ([900, 10, 10, 0], [true, false, false, false]),
            ([900, 39, 20, 0], [true, false, false, false]),
            ([900, 41, 20, 0], [true, true, false, false]),
            ([30, 30, 30, 30], [true; 4]),
            ([70, 10, 10, 10], [false; 4]),
        ] {
            let demands = counts.map(|count| {
                let mut demand = SourceDemand::default();
                demand.add_offers(count);
                demand.seal_block(1);
                demand
            });
            let share = FairShare::compute(100, demands.iter());
            assert_eq!(demands.map(|demand| demand.exceeds(share, 1)), expected, "{counts:?}");
        }
    }
}
