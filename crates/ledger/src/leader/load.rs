//! What a leader reports about congestion. Each figure is a peak over the recent blocks, since a
//! poll could fall between two bursts every time.

use std::collections::{BTreeMap, VecDeque};

use bursa_protocol::{Amount, ShardId, ShardLoad};

use super::Leader;
use crate::ledger::Ledger;

/// The height, destination and price of each recent auction, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct RecentFees(VecDeque<(u64, ShardId, Amount)>);

impl RecentFees {
    pub fn record_auction(&mut self, ledger: &Ledger, destination: ShardId, fee: Amount) {
        let first_height = get_first_recent_height(ledger);
        self.0.drain(..self.0.partition_point(|&(height, ..)| height < first_height));
        self.0.push_back((ledger.get_height(), destination, fee));
    }

    fn get_peaks(&self, first_height: u64) -> Vec<(ShardId, Amount)> {
        let mut peaks = BTreeMap::new();
        for &(_, destination, fee) in self.0.iter().filter(|(height, ..)| *height >= first_height) {
            let peak = peaks.entry(destination).or_default();
            *peak = fee.max(*peak);
        }
        peaks.into_iter().collect()
    }
}

impl Leader {
    pub fn get_load(&self, ledger: &Ledger) -> ShardLoad {
        let first_height = get_first_recent_height(ledger);
        let sealed_blocks = ledger.progress.sealed_blocks.list_since(first_height);
        ShardLoad {
            backlog_peak: sealed_blocks
                .fold(ledger.progress.open_block.backlog, |peak, block| peak.max(block.backlog)),
            congestion_fees: self.sender.recent_fees.get_peaks(first_height),
            ..ShardLoad::default()
        }
    }
}

fn get_first_recent_height(ledger: &Ledger) -> u64 {
    let block_count = ShardLoad::PEAK_WINDOW_MS.div_ceil(ledger.config.block_interval_ms);
    ledger.get_height().saturating_sub(block_count.into())
}
