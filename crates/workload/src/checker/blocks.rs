//! Checks each block against the quota, and the shard's block summaries against its events.

use std::collections::BTreeMap;

use bursa_protocol::{Event, LedgerConfig, RecordKind, ShardId};

use super::{Baseline, FinalState};
use crate::violation::{Promise, Violations};

pub struct Blocks {
    shard: ShardId,
    receipt_quota: u64,
    /// Summaries below this height may count events before the baseline.
    first_complete_height: u64,
    pub event_count: u64,
    /// The blocks that have events, in order.
    blocks: Vec<Block>,
}

struct Block {
    height: u64,
    credit_count: u64,
    last_unix_ms: u64,
}

impl Blocks {
    pub fn new(config: &LedgerConfig, shard: ShardId, baseline: &Baseline) -> Self {
        Self {
            shard,
            receipt_quota: config.receipt_quota,
            first_complete_height: if baseline.event_count == 0 { 0 } else { baseline.height + 2 },
            event_count: 0,
            blocks: Vec::new(),
        }
    }

    pub fn record_event(&mut self, event: &Event, violations: &mut Violations) {
        self.event_count += 1;
        let (height, last_unix_ms) = (event.stamp.height, event.stamp.unix_ms);
        let credit_count = u64::from(event.record.kind == RecordKind::Credit);
        match self.blocks.last_mut() {
            Some(block) if block.height == height => {
                block.credit_count += credit_count;
                block.last_unix_ms = last_unix_ms;
            }
            Some(block) if block.height > height => violations.add(
                Promise::P4,
                format_args!("{event:?} follows height {} on shard {}", block.height, self.shard),
            ),
            _ => self.blocks.push(Block { height, credit_count, last_unix_ms }),
        }
    }

    /// Returns the shard's timeline; see [`super::ShardCheck`].
    pub fn finish(&self, state: &FinalState, violations: &mut Violations) -> Vec<(u64, u64)> {
        let (shard, quota) = (self.shard, self.receipt_quota);
        for Block { height, credit_count, .. } in &self.blocks {
            if *credit_count > quota {
                violations.add(
                    Promise::P4,
                    format_args!(
                        "block {height} of shard {shard} has {credit_count} credits, above the \
                         quota of {quota}"
                    ),
                );
            }
        }
        self.check_summaries(state, violations);

        let from_events = self.blocks.iter().map(|block| (block.height, block.last_unix_ms));
        let from_seals = state.blocks.iter().map(|block| (block.height, block.sealed_unix_ms));
        let times: BTreeMap<_, _> = from_events.chain(from_seals).collect();
        let mut latest_ms = 0;
        let make_monotonic = |(height, unix_ms): (u64, u64)| {
            latest_ms = unix_ms.max(latest_ms);
            (latest_ms, height)
        };
        times.into_iter().map(make_monotonic).collect()
    }

    fn check_summaries(&self, state: &FinalState, violations: &mut Violations) {
        let (shard, bound) = (self.shard, state.summary.delay_bound_blocks);
        for summary in state.blocks.iter().filter(|it| it.height >= self.first_complete_height) {
            let found = self.blocks.binary_search_by_key(&summary.height, |block| block.height);
            let credit_count = found.map_or(0, |index| self.blocks[index].credit_count);
            if summary.credited != credit_count {
                violations.add(
                    Promise::P4,
                    format_args!("shard {shard} has {credit_count} credit events in {summary:?}"),
                );
            }
            if summary.max_delay_blocks > bound {
                violations.add(
                    Promise::P4,
                    format_args!("shard {shard} exceeds its bound of {bound} blocks: {summary:?}"),
                );
            }
        }
    }
}
