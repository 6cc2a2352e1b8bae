//! Reads a replica's snapshot and segments in the background, to find damage while another copy is
//! still intact.

use std::ops::Range;
use std::time::Duration;

use bursa_storage::{Disk, Segment, StorageError, read_file};
use rand::Rng;

use super::{ShardExecutor, ShardOutcome};
use crate::JobClass;
use crate::context::NodeContext;
use crate::snapshot::get_snapshot_name;

/// A job ends after the segment that reaches either limit.
const JOB_BYTES_MAX: usize = 1 << 20;
pub const JOB_SEGMENTS_MAX: usize = 64;

/// What a node asks a replica to scrub.
#[derive(Clone, Copy)]
pub enum ScrubTarget {
    Disk,
    Archive,
}

/// The segments that the current pass has yet to read.
#[derive(Default)]
pub struct ScrubCursor {
    remaining: [Range<u64>; 2],
    next_pass: Duration,
}

#[derive(Default)]
pub struct ScrubOutcome {
    byte_count: usize,
    snapshot_error: Option<StorageError>,
    segment_errors: Vec<StorageError>,
}

impl ScrubCursor {
    pub fn is_finished(&self) -> bool {
        self.remaining.iter().all(Range::is_empty)
    }

    /// Starts a pass over `numbers` if one is due, and returns whether it did. A pass starts at a
    /// random segment, so that frequent restarts or elections neglect none.
    pub fn start_pass(
        &mut self,
        numbers: Range<u64>,
        rng: &mut impl Rng,
        context: &NodeContext,
    ) -> bool {
        let is_due = self.is_finished() && context.get_time() >= self.next_pass;
        if is_due {
            let first = rng.random_range(numbers.start..=numbers.end);
            self.remaining = [first..numbers.end, numbers.start..first];
            self.next_pass = context.get_time() + context.options.scrub.pass_interval;
        }
        is_due
    }

    pub fn take_number(&mut self) -> Option<u64> {
        self.remaining.iter_mut().find_map(Range::next)
    }
}

impl ShardExecutor {
    /// Starts a job, unless the replica has nothing to scrub or another one has a job running.
    pub(super) fn start_disk_scrub(&mut self, context: &NodeContext) {
        let Some(machine) = self.machine.as_ref().filter(|_| self.state.is_active()) else {
            return;
        };
        let Some(permit) = context.limits.disk_scrubs.try_acquire() else { return };
        let manifest = machine.history.get_manifest();
        let numbers = manifest.get_first_local()..manifest.get_segment_count();
        let is_new_pass = self.scrub_cursor.start_pass(numbers, &mut self.rng, context);
        if !is_new_pass && self.scrub_cursor.is_finished() {
            return;
        }
        let (view, mut segments, mut byte_count) = (machine.history.get_view(), Vec::new(), 0);
        while byte_count < JOB_BYTES_MAX
            && segments.len() < JOB_SEGMENTS_MAX
            && let Some(number) = self.scrub_cursor.take_number()
        {
            let segment = view.find_local_segment(number);
            byte_count += segment.as_ref().map_or(0, Segment::get_payload_bytes);
            segments.extend(segment);
        }
        if self.scrub_cursor.is_finished() {
            self.output.count(|counters| counters.scrub_passes += 1);
        }
        let snapshot = is_new_pass.then(|| get_snapshot_name(self.shard));
        let disk = context.store.disk.clone();
        self.output.run_job(JobClass::Background, move || {
            let _permit = permit;
            ShardOutcome::Scrub(scrub_files(&*disk, snapshot, &segments))
        });
    }

    pub(super) fn complete_disk_scrub(&mut self, outcome: ScrubOutcome, context: &NodeContext) {
        self.output.add_count(|counters| &mut counters.scrubbed_bytes, outcome.byte_count as u64);
        for error in &outcome.segment_errors {
            self.record_read_error(error, context);
        }
        let Some(error) = outcome.snapshot_error else { return };
        if !error.is_damage() && !error.is_not_found() {
            self.record_read_error(&error, context);
        } else if self.machine.is_some() && self.state.is_active() {
            tracing::error!(shard = self.shard, %error, "the snapshot needs repair");
            self.output.count(|counters| counters.damaged_files_found += 1);
            // The state in memory is intact, so a checkpoint repairs the file.
            self.files.is_snapshot_damaged = true;
            self.request_checkpoint(context);
        }
    }
}

fn scrub_files(disk: &dyn Disk, snapshot: Option<String>, segments: &[Segment]) -> ScrubOutcome {
    let mut outcome = ScrubOutcome::default();
    match snapshot.map(|name| read_file(disk, &name)).transpose() {
        Ok(payload) => outcome.byte_count = payload.map_or(0, |payload| payload.len()),
        Err(error) => outcome.snapshot_error = Some(error),
    }
    for segment in segments {
        outcome.byte_count += segment.get_payload_bytes();
        outcome.segment_errors.extend(segment.read_payload(disk).err());
    }
    outcome
}
