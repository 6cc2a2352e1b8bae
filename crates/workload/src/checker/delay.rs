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
}

impl HandoverLimit {
    fn get_latest_arrival_ms(&self, debit_ms: u64) -> u64 {
        let extend = |arrival_ms, outage: &Range<u64>| {
            if outage.start <= arrival_ms { outage.end.max(arrival_ms) } else { arrival_ms }
        };
        self.outages.iter().fold(debit_ms.saturating_add(self.duration_ms), extend)
    }
}

/// Returns the delays from debit to credit in destination blocks, over the pairs that have both
/// ends in `checks`.
pub(crate) fn check_delays(
    checks: &[ShardCheck],
    limit: Option<&HandoverLimit>,
    violations: &mut Violations,
) -> Histogram {
    let checks: BTreeMap<_, _> = checks.iter().map(|check| (check.shard as usize, check)).collect();
    let mut delays = Histogram::default();
    for (&source, source_check) in &checks {
        for (&destination, check) in &checks {
            let (debits, credits) = (&source_check.sent[destination], &check.credited[source]);
            join_runs(&debits.runs, &credits.runs, |debit, credit, receipt_count| {
                delays.record(count_blocks(check, debit.time, credit.time).max(1), receipt_count);
                let Some(limit) = limit else { return };
                let delay =
                    count_blocks(check, limit.get_latest_arrival_ms(debit.time), credit.time);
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
