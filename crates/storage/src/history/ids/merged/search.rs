//! Finds the segments that may hold unordered ids.

use std::ops::Range;
use std::sync::Arc;

use super::IdClass;
use super::run_set::Contents;
use crate::history::SegmentManifest;
use crate::history::ids::run::{Run, search_run};
use crate::history::key::{IdRange, Probe};
use crate::history::lookup::Search;
use crate::history::segment::IndexKind;

/// The ids that need a damaged page are searched segment by segment, in up to this many.
const FALLBACK_SEGMENT_COUNT_MAX: u64 = 1024;

/// More than a busy shard writes while one index job runs.
const GAP_SEGMENT_COUNT_MAX: u64 = 32;

/// A merged index at one moment, in the order of [`IdClass::ALL`]. Cheap to clone.
#[derive(Clone)]
pub struct MergedView(pub(super) [Arc<Contents>; 2]);

impl MergedView {
    /// Whether the segments below `end` may have an unordered id of `range`.
    pub fn may_contain(&self, range: IdRange, end: u64) -> bool {
        let range = range.add_normalized_times();
        self.0.iter().any(|set| {
            set.gaps.iter().any(|gap| gap.segments.start < end)
                || (set.runs.iter())
                    .any(|run| run.info.segments.start < end && run.info.id_range.overlaps(range))
        })
    }

    /// Returns the first segment from `start` on that is not indexed.
    pub fn find_first_unindexed(&self, start: u64) -> Option<u64> {
        let gaps = self.0.iter().flat_map(|set| &set.gaps).filter(|gap| gap.segments.end > start);
        gaps.map(|gap| gap.segments.start.max(start)).min()
    }

    /// Whether a lookup has to read a segment that is damaged or not local, apart from lost ones.
    pub fn has_unreadable_gap(&self, manifest: &SegmentManifest) -> bool {
        let mut gaps = self.0.iter().flat_map(|set| &set.gaps).filter(|gap| !gap.is_lost(manifest));
        gaps.any(|gap| gap.is_damaged || gap.segments.start < manifest.get_first_local())
    }

    pub fn has_lost_gap(&self, manifest: &SegmentManifest) -> bool {
        self.0.iter().flat_map(|set| &set.gaps).any(|gap| gap.is_lost(manifest))
    }

    /// Returns the first segment that is not indexed, but ignores older gaps, such as a rebuild's.
    pub fn get_newest_gap_start(&self) -> Option<u64> {
        self.0.iter().filter_map(|set| set.gaps.iter().map(|gap| gap.segments.start).max()).min()
    }

    /// Whether a lookup mostly reads the indexes of single segments.
    pub fn is_behind(&self) -> bool {
        let gaps = self.0.iter().flat_map(|set| &set.gaps).filter(|gap| gap.damaged_run.is_none());
        gaps.map(|gap| gap.segments.end - gap.segments.start).sum::<u64>() > GAP_SEGMENT_COUNT_MAX
    }

    /// Whether each id costs a page read of its own. The indexes of gaps are read once per batch.
    pub fn is_disk_bound(&self) -> bool {
        !self.is_behind() && self.0.iter().flat_map(|set| &set.runs).any(|run| run.filter.is_none())
    }

    /// Returns the `probes` that the segments below `end` may have as unordered ids, as far as
    /// memory tells. Their times are plausible.
    pub fn filter_probes(&self, probes: &[Probe], end: u64) -> Vec<Probe> {
        if self.0.iter().flat_map(|set| &set.gaps).any(|gap| gap.segments.start < end) {
            return probes.to_vec();
        }
        let mut selected = Vec::new();
        let runs = self.0.iter().flat_map(|set| &set.runs);
        for run in runs.filter(|run| run.info.segments.start < end) {
            let in_range = run.info.id_range.select(probes);
            match &run.filter {
                Some(filter) => selected.extend(filter.select(&in_range)),
                None => selected.extend(&*in_range),
            }
        }
        selected.sort_unstable_by_key(|probe| probe.index);
        selected.dedup_by_key(|probe| probe.index);
        selected
    }

    pub fn find_candidates(&self, probes: &[Probe], search: &mut Search) {
        for (class, set) in IdClass::ALL.into_iter().zip(&self.0) {
            for run in &set.runs {
                find_in_run(run, &run.info.segments, probes, search);
            }
            for gap in &set.gaps {
                if let Some(run) = &gap.damaged_run {
                    find_in_run(run, &gap.segments, probes, search);
                    continue;
                }
                let mut probes = probes.to_vec();
                probes.retain(|probe| class == IdClass::Main || probe.key.has_plausible_time());
                search.add_segments(gap.segments.clone(), IndexKind::UnorderedIds, probes);
            }
        }
    }
}

fn find_in_run(run: &Run, segments: &Range<u64>, probes: &[Probe], search: &mut Search) {
    let range = run.info.id_range;
    let is_in_range =
        |probe: &&Probe| range.contains(probe.key) | range.contains(probe.key.normalize_time());
    let mut probes: Vec<_> = probes.iter().filter(is_in_range).copied().collect();
    if let Some(filter) = &run.filter {
        probes = filter.select(&probes);
    }
    search.defer_excess(&mut probes);
    if probes.is_empty() {
        return;
    }
    let result = search_run(&*search.view.disk, run, probes);
    search.page_read_count += result.page_read_count;
    for (probes, segment) in result.matches.into_iter().filter(|found| segments.contains(&found.1))
    {
        search.add_candidates(segment, IndexKind::UnorderedIds, probes);
    }
    let mut fallback = Vec::new();
    for (error, probes) in result.failures {
        if segments.end - segments.start <= FALLBACK_SEGMENT_COUNT_MAX {
            fallback.extend(probes);
            search.record_failure(error, &[]);
        } else {
            search.record_failure(error, &probes);
        }
    }
    search.add_segments(segments.clone(), IndexKind::UnorderedIds, fallback);
}
