//! Decides which runs describe a history. No file lists them: each run has the digests of its last
//! segments, and of the segment before its first.
//!
//! Two histories that agree on a segment agree on all earlier ones, since they differ in stamps from
//! where they diverged.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use super::Limits;
use super::run::Run;
use crate::history::HistoryView;

/// The part of a run that is valid for a history. It is shorter than the run while a restarted
/// replica replays its log, and after a rewind.
#[derive(Clone)]
pub struct RunPrefix {
    pub run: Arc<Run>,
    pub end_segment: u64,
}

impl RunPrefix {
    pub fn get_segments(&self) -> Range<u64> {
        self.run.span.segments.start..self.end_segment
    }

    pub fn is_whole(&self) -> bool {
        self.end_segment == self.run.span.segments.end
    }

    /// Returns the digests of the last segments.
    pub fn get_digests(&self) -> &[u32] {
        let span = &self.run.span;
        &span.digests[..span.digests.len() - (span.segments.end - self.end_segment) as usize]
    }
}

/// Returns the first segment that a rebuild reads.
pub fn get_rebuild_start(view: &HistoryView) -> u64 {
    let segment_count_max = Limits::new(view.layout).rebuilt_segment_count_max;
    view.segments.get_first_local().max(view.get_segment_count().saturating_sub(segment_count_max))
}

/// Returns consecutive runs of `view`, oldest first, that reach furthest. They start no later than
/// a rebuild would, and the segments after them are local.
pub fn select_chain(runs: &[Arc<Run>], view: &HistoryView) -> Vec<RunPrefix> {
    let (intact, rebuild_start) =
        (runs.iter().filter(|run| !run.is_damaged()), get_rebuild_start(view));
    let mut heads = Vec::from_iter(intact.clone().filter_map(|run| verify_run(run, view)));
    heads.retain(|head| head.end_segment >= rebuild_start);
    heads.sort_by_key(|head| {
        let segments = &head.run.span.segments;
        (Reverse(head.end_segment), Reverse(segments.end), segments.start)
    });
    let find_previous = |next: &RunPrefix| {
        let (start, digest) = (next.run.span.segments.start, next.run.span.previous_digest?);
        let is_previous = |run: &&Arc<Run>| {
            run.span.segments.end == start && run.span.digests.last() == Some(&digest)
        };
        let run = intact.clone().filter(is_previous).min_by_key(|run| run.span.segments.start)?;
        Some(RunPrefix { run: run.clone(), end_segment: start })
    };
    let create_chain = |head| {
        let mut chain = Vec::from_iter(std::iter::successors(Some(head), find_previous));
        chain.reverse();
        chain
    };
    let mut chains = heads.into_iter().map(create_chain);
    chains.find(|chain| chain[0].get_segments().start <= rebuild_start).unwrap_or_default()
}

/// Whether `run` has segments that `view` has yet to write, and may agree on.
pub fn is_ahead(run: &Arc<Run>, view: &HistoryView) -> bool {
    let (segments, segment_count) = (&run.span.segments, view.get_segment_count());
    !run.is_damaged()
        && segments.end > segment_count
        && (segments.start >= segment_count
            || verify_run(run, view).is_some_and(|prefix| prefix.end_segment == segment_count))
}

/// Returns the prefix of `run` that the digests in memory prove to be `view`'s.
fn verify_run(run: &Arc<Run>, view: &HistoryView) -> Option<RunPrefix> {
    let first_segment = run.span.segments.end - run.span.digests.len() as u64;
    let known = (first_segment..).zip(&run.span.digests).filter_map(|(number, &digest)| {
        Some((number, view.segments.find_digest(number)? == digest))
    });
    let (last_segment, _) = known.take_while(|&(_, is_equal)| is_equal).last()?;
    Some(RunPrefix { run: run.clone(), end_segment: last_segment + 1 })
}
