//! What a leader reports about congestion.

use bursa_protocol::ShardLoad;

use super::Leader;
use crate::ledger::Ledger;

impl Leader {
    pub fn get_load(&self, ledger: &Ledger) -> ShardLoad {
        let block_count = ShardLoad::PEAK_WINDOW_MS.div_ceil(self.config.block_interval_ms);
        let recent_blocks = ledger.progress.sealed_blocks.iter().rev().take(block_count as usize);
        let get_fee = |peer| Some((peer, self.sender.get_congestion_fee(ledger, peer)?));
        ShardLoad {
            backlog_peak: recent_blocks
                .fold(ledger.progress.open_block.backlog, |peak, block| peak.max(block.backlog)),
            congestion_fees: ledger.get_peers().filter_map(get_fee).collect(),
        }
    }
}
