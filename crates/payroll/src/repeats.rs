//! The guard against paying another batch's rows again.

use std::cell::LazyCell;
use std::pin::pin;

use bursa_client::ClientError;
use bursa_protocol::PayrollReview;
use futures::TryStreamExt;
use rayon::slice::ParallelSliceMut;

use crate::problem::LISTED_PROBLEMS_MAX;
use crate::rows::{BatchComparison, Payment};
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
        let repeats = self.compare_batches(review.revision).await?;
        if repeats.is_empty() {
            self.compared_revision = Some(review.revision);
        }
        Ok(repeats)
    }

    /// Reports the batches that the pending rows repeat.
    async fn compare_batches(&self, revision: u64) -> Result<Vec<Problem>, ClientError> {
        let pending = LazyCell::new(|| self.list_pending_payments());
        let (mut repeats, compared_revision) = (Vec::new(), self.compared_revision.unwrap_or(0));
        if compared_revision != revision {
            let mut chunks = pin!(self.batch_client.stream_chunks(compared_revision));
            let mut next_chunk = chunks.try_next().await?;
            while let Some(name) = next_chunk.as_ref().map(|chunk| chunk.key.batch_name.clone())
                && repeats.len() < LISTED_PROBLEMS_MAX
            {
                let mut comparison = BatchComparison::new(&pending);
                while let Some(chunk) = next_chunk.take_if(|chunk| chunk.key.batch_name == name) {
                    comparison.add_chunk(&chunk)?;
                    next_chunk = chunks.try_next().await?;
                }
                let (count, shorter_length) = comparison.into_counts();
                if is_repeat(count, shorter_length) {
                    repeats.push(self.describe_repeat(Some(&name), count, pending.len()));
                }
            }
        }
        // These overlap each other and the adopted batches, so one match is enough.
        if repeats.is_empty()
            && self.compared_revision.is_none()
            && let Some((name, count)) = self.find_unrecorded_repeat().await?
        {
            let pending_count = self.get_pending_entries().count();
            repeats.push(self.describe_repeat(name.as_deref(), count, pending_count));
        }
        Ok(repeats)
    }

    /// They ascend.
    pub(crate) fn list_pending_payments(&self) -> Vec<Payment> {
        let entries = self.get_pending_entries();
        let mut payments = Vec::from_iter(entries.map(|(account, it)| (account, it.row.amount)));
        payments.par_sort_unstable();
        payments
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

/// Whether `match_count` rows are at least half of the shorter of two lists.
pub(crate) const fn is_repeat(match_count: usize, shorter_length: usize) -> bool {
    match_count > 0 && 2 * match_count >= shorter_length
}
