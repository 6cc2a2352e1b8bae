//! Runs the leader's reads of originals and their refunds.
//!
//! A read tries the disk first and reports what it finds there, so an original that needs the
//! archive delays no other.

use bursa_ledger::{RefundRead, RefundTotals};
use bursa_storage::{IdRole, StorageError};

use super::{PipelineContext, PipelineOutcome, ShardPipeline};
use crate::JobClass;

pub struct RefundReadOutcome {
    totals: RefundTotals,
    /// The part of the read that is left for the archive.
    archive_read: Option<RefundRead>,
    errors: Vec<StorageError>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ReadSource {
    Disk,
    Archive,
}

impl ShardPipeline {
    /// Returns the job's read errors.
    pub fn complete_refund_read(
        &mut self,
        RefundReadOutcome { totals, archive_read, errors }: RefundReadOutcome,
        context: &mut PipelineContext,
    ) -> Vec<StorageError> {
        self.run_leader(context, |leader, ledger, output| {
            leader.complete_refund_read(ledger, totals, output);
        });
        if let Some(read) = archive_read {
            start_refund_read(read, ReadSource::Archive, context);
        }
        errors
    }
}

/// Drops `read` if the node runs too many reads. It is repeated after the next seal.
pub(super) fn start_refund_read(
    read: RefundRead,
    source: ReadSource,
    context: &mut PipelineContext,
) {
    let (limits, archive) = (&context.node.limits, context.node.archive.clone());
    let (class, permits, archive) = match source {
        ReadSource::Disk => (JobClass::Read, &limits.read_jobs, None),
        ReadSource::Archive => (JobClass::Archive, &limits.refund_archive_reads, archive),
    };
    let Some(permit) = permits.try_acquire() else { return };
    let role = if read.is_for_refunds() { IdRole::Refunded } else { IdRole::Settled };
    let lookup = context.machine.history.plan_role_lookup(role, &read.get_ids());
    let mut lookup = lookup.with_reused_ids(context.machine.ledger.may_have_reused_ids());
    if let Some(archive) = archive {
        lookup = lookup.with_archive(archive);
    }
    context.output.run_job(class, move || {
        let _permit = permit;
        let (found, mut errors) = lookup.find_each();
        let (totals, unread) = read.sum_events(found);
        let needs_archive =
            source == ReadSource::Disk && errors.iter().any(StorageError::is_archived);
        errors.retain(|error| !error.is_archived());
        let archive_read = unread.filter(|_| needs_archive);
        PipelineOutcome::RefundRead(RefundReadOutcome { totals, archive_read, errors })
    });
}
