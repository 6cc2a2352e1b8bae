//! Checks P4: how many blocks a destination takes to credit receipts.

use std::collections::{BTreeMap, HashMap};

use super::history::History;
use super::{Report, require};
use crate::record::{Call, EventKind, ShardIndex, ShardStatus};

/// The time in which receipts must arrive once all nodes are ready. It covers one more election,
/// documented as at most 1.1 s, at each end of a pair.
const FAILOVER_ALLOWANCE_MS: u64 = 2200;

/// For each source and destination, the height of each credit, by sequence.
type CreditHeights = HashMap<(ShardIndex, ShardIndex), Vec<u64>>;

pub fn check_credit_delay(history: &History, report: &mut Report) {
    let mut credit_heights = CreditHeights::new();
    let mut block_sizes = BTreeMap::<_, usize>::new();
    for (shard, log) in history.record.events.iter().enumerate() {
        // A recovery replays credits without a quota.
        let recovery = log.iter().rfind(|event| event.kind == EventKind::Recovered);
        for event in log.iter().filter(|e| e.kind == EventKind::Credit && e.sequence.is_some()) {
            let pair = (history.get_shard(event.from), shard);
            credit_heights.entry(pair).or_default().push(event.height);
            if recovery.is_none_or(|recovery| event.height > recovery.height) {
                *block_sizes.entry((shard, event.height)).or_default() += 1;
            }
        }
    }

    let allowance_blocks = FAILOVER_ALLOWANCE_MS.div_ceil(history.record.block_interval_ms);
    let mut statuses = Vec::new();
    // A rewind halts pairs and replaces blocks, so deadlines apply only after its recovery.
    let recovered_at = history.record.rewind.as_ref().map_or(0, |rewind| rewind.recovered_at);
    for operation in history.record.operations.iter().filter(|op| op.start >= recovered_at) {
        match &operation.call {
            Call::ReadShard { shard, status } => statuses.push((*shard, status)),
            Call::ReadRecovery { sources, destinations } => {
                check_recovery(sources, destinations, allowance_blocks, &credit_heights, report);
            }
            _ => {}
        }
    }
    check_backlogs(&statuses, &credit_heights, report);

    let quota = statuses.first().map_or(usize::MAX, |(_, status)| status.receipt_quota);
    for ((shard, height), count) in block_sizes {
        let evidence = format_args!("shard {shard} credited {count} at height {height}");
        require!(report, P4, count <= quota, "{evidence}, above receipt_quota {quota}");
    }
}

/// Arrival is not observable, but a backlog had arrived by the height at which it was reported.
/// The bound holds from there, whatever happens to either shard afterwards.
fn check_backlogs(
    statuses: &[(ShardIndex, &ShardStatus)],
    credit_heights: &CreditHeights,
    report: &mut Report,
) {
    for &(shard, status) in statuses {
        let deadline = compute_deadline(status);
        for pair in &status.pairs {
            require!(report, P4, !pair.halted, "shard {shard} has halted {pair:?}");
            if pair.backlog > 0 {
                let receipt_count = pair.next_expected + pair.backlog;
                check_deadline(
                    credit_heights,
                    (pair.peer, shard),
                    receipt_count,
                    deadline,
                    "arrival",
                    report,
                );
            }
        }
    }
}

/// Whatever was saved before or during a fault is credited soon after the recovery.
fn check_recovery(
    sources: &[ShardStatus],
    destinations: &[ShardStatus],
    allowance_blocks: u64,
    credit_heights: &CreditHeights,
    report: &mut Report,
) {
    for (shard, status) in sources.iter().enumerate() {
        for pair in status.pairs.iter().filter(|pair| pair.next_send > 0) {
            let destination = &destinations[pair.peer];
            let deadline = compute_deadline(destination) + allowance_blocks;
            check_deadline(
                credit_heights,
                (shard, pair.peer),
                pair.next_send,
                deadline,
                "recovery",
                report,
            );
        }
    }
}

/// The last height for the credit of a receipt that has arrived. The block of arrival counts as 1.
fn compute_deadline(status: &ShardStatus) -> u64 {
    status.height + status.delay_bound_blocks - 1
}

/// The first `receipt_count` receipts of `pair` are credited by the height `deadline`.
fn check_deadline(
    credit_heights: &CreditHeights,
    pair: (ShardIndex, ShardIndex),
    receipt_count: usize,
    deadline: u64,
    origin: &str,
    report: &mut Report,
) {
    let sequence = receipt_count - 1;
    let height = credit_heights.get(&pair).and_then(|heights| heights.get(sequence));
    let evidence = format_args!("sequence {sequence} of pair {pair:?} has height {height:?}");
    let is_in_time = height.is_some_and(|&height| height <= deadline);
    require!(report, P4, is_in_time, "{evidence}, but was due at {deadline} after {origin}");
}
