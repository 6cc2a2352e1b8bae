//! Reads runs in hash order, to write them as one run or to build the filter of one.
//!
//! The work is divided into steps, so that a large merge delays no other job, and can be dropped.

use std::ops::Range;
use std::sync::Arc;

use bursa_protocol::wire::encode_value;

use crate::StorageError;
use crate::checksum::compute_checksum;
use crate::history::ids::filter::Filter;
use crate::history::ids::run::{Run, RunFile, RunScanner, RunShape, RunWriter};
use crate::history::key::ID_HASH_BITS;
use crate::history::{HistoryCache, HistoryView};

/// A slice has about half as many entries as a segment has events, and so is sorted in the CPU's
/// cache. A step of this many slices takes about 20 ms.
const SLICES_PER_STEP: u64 = 32;

pub struct Merge {
    pub inputs: Vec<Run>,
    output: Output,
    scanners: Vec<RunScanner>,
    next_slice: u64,
}

enum Output {
    /// Opened by the first step. Without `cache`, the run gets no filter.
    PlannedRun {
        serial: u64,
        file: Arc<RunFile>,
        cache: Option<Arc<HistoryCache>>,
    },
    Run(RunWriter),
    Filter(Filter),
}

pub enum Progress {
    Unfinished(Box<Merge>),
    /// `output` replaces `inputs`.
    Finished {
        inputs: Vec<Run>,
        output: Run,
    },
    Failed(StorageError),
}

impl Merge {
    pub fn into_run(
        inputs: Vec<Run>,
        (serial, file): (u64, Arc<RunFile>),
        filter_cache: Option<Arc<HistoryCache>>,
    ) -> Self {
        let output = Output::PlannedRun { serial, file, cache: filter_cache };
        Self { inputs, output, scanners: Vec::new(), next_slice: 0 }
    }

    pub fn into_filter(run: Run, filter: Filter) -> Self {
        Self {
            inputs: vec![run],
            output: Output::Filter(filter),
            scanners: Vec::new(),
            next_slice: 0,
        }
    }

    pub fn get_entry_count(&self) -> u64 {
        self.inputs.iter().map(|run| run.info.entry_count).sum()
    }

    pub fn run_step(mut self: Box<Self>, view: &HistoryView) -> Progress {
        let progress = match self.advance(view) {
            Ok(false) => Ok(Progress::Unfinished(self)),
            Ok(true) => self.finish(),
            Err(error) => Err(error),
        };
        progress.unwrap_or_else(Progress::Failed)
    }

    /// Returns whether the inputs are exhausted.
    fn advance(&mut self, view: &HistoryView) -> Result<bool, StorageError> {
        let entry_count = self.get_entry_count();
        if let Output::PlannedRun { serial, file, cache } = &self.output {
            let mut inputs = Vec::new();
            self.inputs.iter().for_each(|run| encode_value(&run.info, &mut inputs));
            let (segments, fingerprint) =
                (get_segments(&self.inputs), compute_checksum(&[&inputs]));
            let shape = RunShape::new(*serial, &segments, entry_count, fingerprint);
            let filter = cache.as_ref().and_then(|cache| Filter::reserve(cache, entry_count));
            self.output = Output::Run(RunWriter::create(&*view.disk, file.clone(), shape, filter)?);
        }
        for run in &self.inputs[self.scanners.len()..] {
            self.scanners.push(RunScanner::open(&*view.disk, run)?);
        }
        let slice_count = (2 * entry_count).div_ceil(view.layout.segment_length as u64).max(1);
        let mut entries = Vec::new();
        for _ in 0..SLICES_PER_STEP.min(slice_count - self.next_slice) {
            self.next_slice += 1;
            let hash_end = (u128::from(self.next_slice) << ID_HASH_BITS) / u128::from(slice_count);
            self.copy_slice(hash_end as u64, &mut entries)?;
        }
        Ok(self.next_slice == slice_count)
    }

    fn copy_slice(&mut self, hash_end: u64, entries: &mut Vec<u64>) -> Result<(), StorageError> {
        match &mut self.output {
            Output::PlannedRun { .. } => unreachable!("the first step opens the run"),
            Output::Filter(filter) => {
                self.scanners[0].scan_until(hash_end, |hash, _| filter.insert(hash))
            }
            Output::Run(writer) => {
                let shape = writer.shape;
                entries.clear();
                // The smallest first, so that the entries of the largest are moved once.
                for scanner in self.scanners.iter_mut().rev() {
                    scanner.scan_until(hash_end, |hash, segment| {
                        entries.push(shape.create_entry(hash, segment));
                    })?;
                }
                // The stable sort merges the sorted parts that it finds.
                entries.sort();
                Ok(writer.append(entries)?)
            }
        }
    }

    fn finish(self) -> Result<Progress, StorageError> {
        let Self { inputs, output, .. } = self;
        let output = match output {
            Output::PlannedRun { .. } => unreachable!("the first step opens the run"),
            Output::Filter(filter) => Run { filter: Some(Arc::new(filter)), ..inputs[0].clone() },
            Output::Run(writer) => {
                let id_range = inputs.iter().map(|run| run.info.id_range).collect();
                writer.finish(get_segments(&inputs), id_range)?
            }
        };
        Ok(Progress::Finished { inputs, output })
    }
}

/// Returns the smallest range that has the segments of all `runs`.
pub fn get_segments(runs: &[Run]) -> Range<u64> {
    let ranges = runs.iter().map(|run| run.info.segments.clone());
    ranges.reduce(|all, next| all.start.min(next.start)..all.end.max(next.end)).unwrap_or(0..0)
}
