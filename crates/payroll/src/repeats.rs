//! The guard against paying another batch's rows again.

use bursa_client::ClientError;
use bursa_protocol::{PayrollReview, RowChunk};
use rayon::slice::ParallelSliceMut;

use crate::rows::{Payment, count_matches, decode_batch};
use crate::unrecorded::UnrecordedBatch;
use crate::{Payroll, Problem};

impl Payroll {
    /// Compares the pending rows with the payer's other recent batches, up to the revision of
    /// `review`. A later call compares only those that were opened since.
    pub(crate) async fn find_repeated_batches(
        &mut self,
        review: &PayrollReview,
    ) -> Result<Vec<Problem>, ClientError> {
        if !review.needs_comparison {
            return Ok(Vec::new());
        }
        if let Some(batch) = &review.identical_batch {
            let count = self.get_pending_entries().count();
            return Ok(vec![self.describe_repeat(Some(&batch.name), count, count)]);
        }
        let chunks = match self.compared_revision.unwrap_or(0) {
            revision if revision == review.revision => Vec::new(),
            revision => self.batch_client.read_chunks(revision).await?,
        };
        let unrecorded_batches = match self.compared_revision {
            None => self.read_unrecorded_batches().await?,
            Some(_) => Vec::new(),
        };
        let repeats = self.compare_batches(&chunks, &unrecorded_batches)?;
        if repeats.is_empty() {
            self.compared_revision = Some(review.revision);
        }
        Ok(repeats)
    }

    /// Reports each batch that the pending rows repeat.
    fn compare_batches(
        &self,
        chunks: &[RowChunk],
        unrecorded_batches: &[UnrecordedBatch],
    ) -> Result<Vec<Problem>, ClientError> {
        let mut pending = Vec::new();
        if !(chunks.is_empty() && unrecorded_batches.is_empty()) {
            let entries = self.get_pending_entries();
            pending.extend(entries.map(|(account, entry)| (account, entry.row.amount)));
            pending.par_sort_unstable();
        }
        let mut repeats = Vec::new();
        for chunks in chunks.chunk_by(|left, right| left.key.batch_name == right.key.batch_name) {
            let name = Some(&chunks[0].key.batch_name[..]);
            repeats.extend(count_repeats(&pending, &decode_batch(chunks)?).map(|it| (name, it)));
        }
        // These overlap each other and the adopted batches, so one match is enough.
        if repeats.is_empty() {
            repeats.extend(unrecorded_batches.iter().find_map(|(name, payments)| {
                Some((name.as_deref(), count_repeats(&pending, payments)?))
            }));
        }
        let describe = |(name, count)| self.describe_repeat(name, count, pending.len());
        Ok(repeats.into_iter().map(describe).collect())
    }

    fn describe_repeat(&self, other: Option<&str>, count: usize, pending_count: usize) -> Problem {
        let other = other.map_or("an unrecorded batch".into(), |name| format!("batch {name:?}"));
        Problem::for_file(format!(
            "{count} of the {pending_count} pending rows of batch {:?} have the same payees and \
             amounts as {other}, which was active within a day; to resume or extend that batch, \
             use its exact name and references, or if this is another payout, pass \
             --allow-same-content",
            self.batch_client.get_batch_name(),
        ))
    }
}

/// Returns the number of matching rows, if it is at least half of the shorter list.
fn count_repeats(pending: &[Payment], other: &[Payment]) -> Option<usize> {
    let count = count_matches(pending, other);
    (count > 0 && 2 * count >= pending.len().min(other.len())).then_some(count)
}
