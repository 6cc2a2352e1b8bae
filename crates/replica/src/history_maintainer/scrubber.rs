//! Reads a replica's snapshot, segments and id index in the background, to find damage while another
//! copy is still intact.

use std::ops::Range;
use std::time::Duration;

use bursa_storage::{Disk, IdScrubJob, IdScrubPosition, Segment, StorageError, verify_file};
use rand::Rng;

use super::output::{MaintenanceOutcome, MaintenanceOutput};
use super::replica_view::ReplicaView;
use crate::JobClass;
use crate::context::NodeContext;
use crate::snapshot_name::get_snapshot_name;

/// A job ends after the segment that reaches either limit.
const JOB_BYTES_MAX: usize = 1 << 20;
pub const JOB_SEGMENTS_MAX: usize = 64;

/// What a node asks a replica to scrub.
#[derive(Clone, Copy)]
pub enum ScrubTarget {
    Disk,
    Archive,
}

#[derive(Default)]
pub struct DiskScrubber {
    cursor: ScrubCursor,
    /// Present until the pass has read the id index, which follows the segments.
    id_position: Option<IdScrubPosition>,
}

/// The segments that the current pass has yet to read.
#[derive(Default)]
pub struct ScrubCursor {
    remaining: [Range<u64>; 2],
    next_pass: Duration,
}

#[derive(Default)]
pub struct ScrubOutcome {
    pub byte_count: usize,
    pub snapshot_error: Option<StorageError>,
    pub segment_errors: Vec<StorageError>,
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

impl DiskScrubber {
    /// Skips the files that await repair. Their read error could arrive after the repair, and would
    /// then mark an intact file as damaged.
    pub fn start_scrub(
        &mut self,
        is_segment_damaged: impl Fn(u64) -> bool,
        replica: &mut ReplicaView,
        context: &NodeContext,
        output: &mut MaintenanceOutput,
    ) {
        let Some(machine) = replica.machine.as_ref().filter(|_| replica.is_active) else { return };
        let Some(permit) = context.limits.disk_scrubs.try_acquire() else { return };
        let manifest = machine.history.get_manifest();
        let numbers = manifest.get_first_local()..manifest.get_segment_count();
        let is_new_pass =
            self.id_position.is_none() && self.cursor.start_pass(numbers, replica.rng, context);
        if is_new_pass {
            self.id_position = Some(IdScrubPosition::default());
        }
        let Some(mut id_position) = self.id_position else { return };
        let (view, mut segments, mut byte_count) = (machine.history.get_view(), Vec::new(), 0);
        while byte_count < JOB_BYTES_MAX
            && segments.len() < JOB_SEGMENTS_MAX
            && let Some(number) = self.cursor.take_number()
        {
            let segment = view.find_local_segment(number).filter(|_| !is_segment_damaged(number));
            byte_count += segment.as_ref().map_or(0, Segment::get_payload_bytes);
            segments.extend(segment);
        }
        let mut id_jobs = Vec::new();
        while byte_count < JOB_BYTES_MAX
            && self.cursor.is_finished()
            && let Some(job) = machine.history.plan_id_scrub(id_position)
        {
            (id_position, byte_count) = (job.get_end(), byte_count + job.get_size_bytes());
            id_jobs.push(job);
        }
        let is_finished =
            self.cursor.is_finished() && machine.history.plan_id_scrub(id_position).is_none();
        self.id_position = (!is_finished).then_some(id_position);
        if is_finished {
            output.add_count(|counters| &mut counters.scrub_passes, 1);
        }
        let snapshot =
            (is_new_pass && !replica.is_snapshot_damaged).then(|| get_snapshot_name(replica.shard));
        let disk = context.store.disk.clone();
        output.run_job(JobClass::Background, move || {
            let _permit = permit;
            MaintenanceOutcome::DiskScrub(scrub_files(&*disk, snapshot, &segments, id_jobs))
        });
    }
}

fn scrub_files(
    disk: &dyn Disk,
    snapshot: Option<String>,
    segments: &[Segment],
    id_jobs: Vec<IdScrubJob>,
) -> ScrubOutcome {
    let mut outcome = ScrubOutcome::default();
    match snapshot.map(|name| verify_file(disk, &name)).transpose() {
        Ok(byte_count) => outcome.byte_count = byte_count.unwrap_or(0),
        Err(error) => outcome.snapshot_error = Some(error),
    }
    for segment in segments {
        outcome.byte_count += segment.get_payload_bytes();
        outcome.segment_errors.extend(segment.read_payload(disk).err());
    }
    for job in id_jobs {
        outcome.byte_count += job.get_size_bytes();
        outcome.segment_errors.extend(job.run(disk).err());
    }
    outcome
}
