//! Checks P4 from each replica's backlogs, without the delays that the shard reports itself.

use std::collections::BTreeMap;

use bursa_ledger::{Ledger, Limits};
use bursa_protocol::{PairStatus, ShardId};

use crate::violation::{Verdict, require};

/// The receipts that one replica has shown as waiting, for as long as its state is continuous.
#[derive(Default)]
pub struct BacklogTrace {
    height: u64,
    /// By source and by the end of its backlog, the height at which that end was first seen.
    arrivals: BTreeMap<(ShardId, u64), u64>,
}

impl BacklogTrace {
    /// A waiting receipt leaves the backlog only by its credit, which is due within the bound less
    /// the block of its transit, whoever leads meanwhile.
    pub fn check_ledger(&mut self, shard: ShardId, ledger: &Ledger, limits: &Limits) -> Verdict {
        let height = ledger.get_height();
        if height < std::mem::replace(&mut self.height, height) {
            // Only a recovery lowers the height.
            self.arrivals.clear();
        }
        for pair in ledger.get_pairs() {
            let PairStatus { peer, next_expected, backlog, halted, .. } = pair;
            let credited_end = if halted { u64::MAX } else { next_expected };
            self.arrivals.extract_if((peer, 0)..=(peer, credited_end), |_, _| true).for_each(drop);
            if backlog > 0 {
                self.arrivals.entry((peer, next_expected + backlog)).or_insert(height);
            }
            for (&(_, end), &arrival_height) in self.arrivals.range((peer, 0)..(peer + 1, 0)) {
                require!(
                    end <= next_expected + backlog,
                    "P4",
                    "shard {shard} had the receipts below {end}, but now has {pair:?}"
                );
                require!(
                    height - arrival_height < limits.delay_bound_blocks - 1,
                    "P4",
                    "the receipts below {end} reached shard {shard} at height {arrival_height}, \
                     but at height {height} it has {pair:?}"
                );
            }
        }
        Ok(())
    }
}
