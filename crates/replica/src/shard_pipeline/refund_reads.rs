//! Runs the leader's reads of originals and their refunds.
//!
//! A read tries the disk first and reports what it finds there, so an original that needs the
//! archive delays no other.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use bursa_ledger::{Original, RefundRead};
use bursa_storage::{IdRole, StorageError};

use super::{PipelineContext, ShardPipeline};
use crate::JobClass;
use crate::shard_outcome::{PipelineOutcome, RefundReadOutcome, RunningSum};

/// The leader repeats its reads at each seal, and a sum of many refunds can take several blocks.
#[derive(Default)]
pub(super) struct RunningSums(Vec<Weak<BTreeSet<Original>>>);

impl RunningSums {
    /// Starts `read` on the disk, without the originals that an earlier job still sums.
    pub fn start_read(&mut self, mut read: RefundRead, context: &mut PipelineContext) {
        let mut running = None;
        if read.is_for_refunds() {
            self.0.retain(|originals| originals.strong_count() > 0);
            for originals in self.0.iter().filter_map(Weak::upgrade) {
                read.retain_originals(|original| !originals.contains(original));
            }
            let originals = Arc::new(read.get_originals().iter().copied().collect());
            self.0.push(Arc::downgrade(&originals));
            running = Some(originals);
        }
        if !read.get_originals().is_empty() {
            start_refund_read(read, ReadSource::Disk, running, context);
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ReadSource {
    Disk,
    Archive,
}

impl ShardPipeline {
    /// Returns the job's read errors.
    pub fn complete_refund_read(
        &mut self,
        RefundReadOutcome { totals, archive_read, errors, .. }: RefundReadOutcome,
        context: &mut PipelineContext,
    ) -> Vec<StorageError> {
        self.run_leader(context, |leader, ledger, output| {
            leader.complete_refund_read(ledger, totals, output);
        });
        if let Some(read) = archive_read {
            start_refund_read(read, ReadSource::Archive, None, context);
        }
        errors
    }
}

/// Drops `read` if the node runs too many reads. It is repeated after the next seal.
fn start_refund_read(
    read: RefundRead,
    source: ReadSource,
    running: RunningSum,
    context: &mut PipelineContext,
) {
    let (limits, archive) = (&context.node.limits, context.node.archive.clone());
    let (class, permits, archive) = match source {
        ReadSource::Disk => (JobClass::Read, &limits.read_jobs, None),
        ReadSource::Archive => (JobClass::Archive, &limits.refund_archive_reads, archive),
    };
    let Some(permit) = permits.try_acquire() else { return };
    let role = if read.is_for_refunds() { IdRole::Refunded } else { IdRole::Paid };
    let lookup = context.machine.history.plan_role_lookup(role, &read.get_ids());
    let mut lookup = lookup.with_reused_ids(context.machine.ledger.may_have_reused_ids());
    if let Some(archive) = archive {
        lookup = lookup.with_archive(archive);
    }
    context.output.run_job(class, move || {
        let _permit = permit;
        let mut sums = read.start_sums();
        let (unread_ids, mut errors) = lookup.visit_events(|event| sums.add_event(event));
        let (totals, unread) = sums.finish_read(&unread_ids);
        let needs_archive =
            source == ReadSource::Disk && errors.iter().any(StorageError::is_archived);
        errors.retain(|error| !error.is_archived());
        let archive_read = unread.filter(|_| needs_archive);
        PipelineOutcome::RefundRead(RefundReadOutcome {
            totals,
            archive_read,
            errors,
            _running: running,
        })
    });
}
