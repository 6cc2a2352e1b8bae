//! Checks P4 from the save, which also covers receipts that no status has shown.

use super::history::History;
use super::{Report, require};
use crate::record::{Call, EventKind, Micros, Operation, Outcome};

/// A source that answers no client for this long may have no replica that knows of the commit.
const MIN_SOURCE_OUTAGE: Micros = 1_000_000;

/// What clients saw of one shard.
#[derive(Clone, Default)]
struct Timeline {
    /// Each height that was read, in the order of the reads' starts.
    heights: Vec<(Micros, u64)>,
    /// The intervals in which it answered no read or write.
    outages: Vec<(Micros, Micros)>,
}

pub fn check_save_delay(history: &History, report: &mut Report) {
    let record = history.record;
    let bound = record.operations.iter().find_map(|operation| match &operation.call {
        Call::ReadShard { status, .. } => Some(status.delay_bound_blocks),
        _ => None,
    });
    let Some(bound) = bound.filter(|_| !record.has_partitions) else { return };
    let timelines = build_timelines(history);
    let recovered_at = record.rewind.as_ref().map_or(0, |rewind| rewind.recovered_at);
    for operation in record.operations.iter().filter(|op| op.start >= recovered_at) {
        let Call::Send { transfer, outcome: Outcome::Saved(_) } = operation.call else { continue };
        let Some(credit) = history.find_event(EventKind::Credit, transfer.key()) else { continue };
        // The destination was no higher at the save than at a read that began after it.
        // The block that is open at the save counts as the first.
        let heights = &timelines[credit.shard].heights;
        let later_heights = &heights[heights.partition_point(|&(t, _)| t <= operation.end)..];
        let Some(deadline) = later_heights.first().map(|(_, height)| height + bound - 1) else {
            continue;
        };
        if credit.event.height > deadline {
            let due = later_heights.iter().find(|&&(_, height)| height >= deadline);
            let due_at = due.map_or(Micros::MAX, |&(time, _)| time);
            let mut outages = timelines[history.get_shard(transfer.from)].outages.iter();
            let had_outage = outages.any(|&(start, end)| start < due_at && end > operation.end);
            require!(
                report,
                P4,
                had_outage,
                "{credit:?} was due at {deadline} after {operation:?}"
            );
        }
    }
}

fn build_timelines(history: &History) -> Vec<Timeline> {
    let mut timelines = vec![Timeline::default(); history.record.events.len()];
    let mut answer_times = vec![Vec::new(); timelines.len()];
    for Operation { start, end, call, .. } in &history.record.operations {
        let (shard, height) = match call {
            Call::ReadShard { shard, status } => (*shard, Some(status.height)),
            Call::ReadAccount(account) => (history.get_shard(account.id), Some(account.height)),
            _ => match call.get_outcome() {
                Some((key, outcome)) if outcome.is_final() => {
                    (history.get_shard(key.account), None)
                }
                _ => continue,
            },
        };
        timelines[shard].heights.extend(height.map(|height| (*start, height)));
        answer_times[shard].push(*end);
    }
    for (timeline, mut times) in timelines.iter_mut().zip(answer_times) {
        timeline.heights.sort_unstable();
        times.sort_unstable();
        let gaps = times.windows(2).map(|window| (window[0], window[1]));
        timeline.outages = gaps.filter(|(start, end)| end - start >= MIN_SOURCE_OUTAGE).collect();
    }
    timelines
}
