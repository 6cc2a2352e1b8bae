//! Measures each receipt's delay from the stamps of its debit and credit, which does not rely on
//! the destination's own record of when the receipt arrived.

use std::collections::BTreeMap;
use std::ops::Range;

use super::ShardCheck;
use super::pairs::Run;
use crate::histogram::Histogram;
use crate::violation::{Promise, Violations};

/// The published bound counts from a receipt's arrival, which leaves no event. This is the latest
/// arrival that the checker accepts. It needs synchronized clocks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HandoverLimit {
    /// From the debit's stamp to the arrival.
    pub duration_ms: u64,
    /// Ascending intervals of `unix_ms` in which a fault may hold receipts back.
    pub outages: Vec<Range<u64>>,
    /// If present, a source that misses a block after a debit is allowed that much longer. The bound
    /// counts from a debit's commit, which follows its stamp, and precedes the source's later seals.
    pub block_interval_ms: Option<u64>,
}

/// The delays from debit to credit, in destination blocks.
#[derive(Default)]
pub(crate) struct Delays {
    pub blocks: Histogram,
    /// Receipts that are within the bound only because of the allowance for a fault or a stall.
    pub excused_count: u64,
}

impl HandoverLimit {
    fn get_latest_arrival_ms(&self, source: &ShardCheck, debit_ms: u64) -> u64 {
        let extend = |arrival_ms, outage: &Range<u64>| {
            if outage.start <= arrival_ms { outage.end.max(arrival_ms) } else { arrival_ms }
        };
        let arrival_ms = debit_ms.saturating_add(self.duration_ms);
        let stall_ms = self
            .block_interval_ms
            .and_then(|interval_ms| find_stall_ms(source, debit_ms, interval_ms));
        self.outages.iter().fold(arrival_ms.saturating_add(stall_ms.unwrap_or(0)), extend)
    }
}

/// Returns by how much the shard sealed the block after that of `unix_ms` late, if by over a block.
/// A leader builds no entry until its last seal is committed, so that block follows the commit.
fn find_stall_ms(check: &ShardCheck, unix_ms: u64, block_interval_ms: u64) -> Option<u64> {
    let index = check.timeline.partition_point(|&(open_ms, _)| open_ms < unix_ms);
    let [(_, height), (next_ms, next_height)] = *check.timeline[index..].first_chunk()?;
    let expected_ms = unix_ms + (next_height - height + 1) * block_interval_ms;
    next_ms.checked_sub(expected_ms).filter(|&stall_ms| stall_ms > block_interval_ms)
}

/// Covers the pairs that have both ends in `checks`.
pub(crate) fn check_delays(
    checks: &[ShardCheck],
    limit: Option<&HandoverLimit>,
    violations: &mut Violations,
) -> Delays {
    let checks: BTreeMap<_, _> = checks.iter().map(|check| (check.shard as usize, check)).collect();
    let mut delays = Delays::default();
    for (&source, source_check) in &checks {
        for (&destination, check) in &checks {
            let (debits, credits) = (&source_check.sent[destination], &check.credited[source]);
            join_runs(&debits.runs, &credits.runs, |debit, credit, receipt_count| {
                delays
                    .blocks
                    .record(count_blocks(check, debit.time, credit.time).max(1), receipt_count);
                let Some(limit) = limit else { return };
                let arrival_ms = limit.get_latest_arrival_ms(source_check, debit.time);
                let delay = count_blocks(check, arrival_ms, credit.time);
                if delay > check.delay_bound_blocks {
                    violations.add(
                        Promise::P4,
                        format_args!(
                            "{receipt_count} receipts from shard {source} were credited at height \
                             {} of shard {destination}, {delay} blocks after their latest arrival; \
                             the bound is {}",
                            credit.time, check.delay_bound_blocks
                        ),
                    );
                } else {
                    let arrival_ms = debit.time.saturating_add(limit.duration_ms);
                    if count_blocks(check, arrival_ms, credit.time) > check.delay_bound_blocks {
                        delays.excused_count += receipt_count;
                    }
                }
            });
        }
    }
    delays
}

/// Counts the shard's blocks from the one that was open at `unix_ms` through `height`.
fn count_blocks(check: &ShardCheck, unix_ms: u64, height: u64) -> u64 {
    let index = check.timeline.partition_point(|&(open_ms, _)| open_ms < unix_ms);
    check.timeline.get(index).map_or(0, |&(_, first)| (height + 1).saturating_sub(first))
}

/// Calls `visit` with each overlap of a debit run and a credit run, and its length.
fn join_runs(debits: &[Run], credits: &[Run], mut visit: impl FnMut(&Run, &Run, u64)) {
    let (mut debits, mut credits) = (debits.iter().peekable(), credits.iter().peekable());
    while let (Some(&debit), Some(&credit)) = (debits.peek(), credits.peek()) {
        let get_start = |run: &Run| run.end_sequence.saturating_sub(run.receipt_count);
        let start = get_start(debit).max(get_start(credit));
        let end = debit.end_sequence.min(credit.end_sequence);
        if start < end {
            visit(debit, credit, end - start);
        }
        debits.next_if(|run| run.end_sequence == end);
        credits.next_if(|run| run.end_sequence == end);
    }
}
