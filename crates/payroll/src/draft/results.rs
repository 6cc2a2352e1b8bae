//! The results of a draft's rows, from lookups of their ids.

use bursa_protocol::{
    AccountId, BATCH_LENGTH_MAX, CancelCause, DraftStage, RowTotal, RunRefusal, TransferId,
    TransferResult,
};

use super::pages::decode_page;
use super::progress::get_draft_run;
use super::{BatchProgress, BatchState, Draft, DraftError, DraftRow};
use crate::{RowResult, RowState};

/// A row's page times this, plus its offset in the page, is its cursor.
const PAGE_STRIDE: u64 = BATCH_LENGTH_MAX as u64;

/// A reference is returned as JSON, which takes up to six times its length, in a buffer that doubles.
const RESULT_TEXT_FACTOR: u64 = 12;

/// A row of a draft with its current result.
#[derive(Clone, Debug)]
pub struct DraftRowResult {
    pub row: DraftRow,
    /// Absent if the row's external id has no account.
    pub account: Option<AccountId>,
    /// Of the row's latest transfer, or of its first if none was sent.
    pub id: TransferId,
    /// Its status is `cancelled` if the row has no record and its run has ended.
    pub result: RowResult,
}

impl Draft {
    /// Returns up to `limit` rows from `cursor` on, which starts at 0, and the cursor of the next.
    pub async fn read_results(
        &self,
        cursor: u64,
        limit: usize,
    ) -> Result<(Vec<DraftRowResult>, Option<u64>), DraftError> {
        // Before the lookups, so that a row which is paid meanwhile is never reported as cancelled.
        let status = self.batch_client.get_status().await?;
        let has_payments = status.batch.as_ref().is_some_and(|batch| batch.paid.count > 0);
        let draft = match status.draft {
            None if status.batch.is_none() => return Err(RunRefusal::NoDraft.into()),
            Some(draft) if draft.stage != DraftStage::Discarded || !has_payments => draft,
            _ => return Err(DraftError::RowsUnavailable),
        };
        let (rows, next_cursor) = self.read_row_range(cursor, limit).await?;
        let text_bytes: usize = rows.iter().map(|(_, row)| row.reference.len()).sum();
        let memory = self.memory.charge_rows(rows.len() as u64)?;
        let memory = memory.charge_bytes(text_bytes as u64 * RESULT_TEXT_FACTOR)?;
        let rows = rows.into_iter().map(|(line, row)| row.into_row(line)).collect();
        let entries = self.load_payroll(rows, memory).await?.entries;

        let own_run = get_draft_run(&status);
        let has_ended = draft.stage != DraftStage::Open
            && !status.run.as_ref().is_some_and(|run| run.is_unfinished());
        // `retry_rejected` implies `pays_pending`, and such a run has yet to send the next ids.
        let may_retry = own_run.is_some_and(|run| run.is_unfinished() && run.start.pays_pending);
        let results = entries.into_iter().map(|entry| {
            let mut result = entry.get_result();
            match entry.state {
                RowState::Pending if has_ended => result.status = "cancelled",
                RowState::Sent(TransferResult::Rejected { .. }) if may_retry => {
                    (result.status, result.reason) = ("pending", None);
                }
                _ => {}
            }
            DraftRowResult { account: entry.account, id: entry.id, result, row: entry.row.into() }
        });
        Ok((results.collect(), next_cursor))
    }

    /// Returns `progress` with [`BatchProgress::may_omit_payments`]. A restored debit names no batch,
    /// so without a draft, only the batch's file can tell which rows are paid.
    pub async fn check_counts(&self, progress: BatchProgress) -> Result<BatchProgress, DraftError> {
        let may_omit_payments = progress.lacks_rows
            && match progress.state {
                BatchState::Cancelled(Some(CancelCause::Recovery)) => true,
                BatchState::Complete if progress.paid == progress.uploaded => false,
                BatchState::Complete | BatchState::Cancelled(_) => {
                    self.batch_client.get_batch().await?.has_restored_debits
                }
                BatchState::Draft | BatchState::Scheduled | BatchState::Paying => false,
            };
        Ok(BatchProgress { may_omit_payments, ..progress })
    }

    /// Returns `progress` with the counts of the rows' results. See [`BatchProgress::needs_recount`].
    pub async fn recount_rows(&self, progress: BatchProgress) -> Result<BatchProgress, DraftError> {
        let [mut paid, mut rejected, mut cancelled] = [RowTotal::default(); 3];
        let (mut fees, mut next_cursor) = (0, Some(0));
        while let Some(cursor) = next_cursor {
            let results;
            (results, next_cursor) = self.read_results(cursor, BATCH_LENGTH_MAX).await?;
            for DraftRowResult { row, result, .. } in results {
                fees += u128::from(result.fee.unwrap_or(0));
                match result.status {
                    _ if result.fee.is_some() => paid.add_row(row.amount),
                    "rejected" => rejected.add_row(row.amount),
                    _ => cancelled.add_row(row.amount),
                }
            }
        }
        let state = match progress.state {
            BatchState::Complete if cancelled.row_count > 0 => BatchState::Cancelled(None),
            state => state,
        };
        let total = [paid, rejected, cancelled].into_iter().sum();
        Ok(BatchProgress {
            state,
            expected: total,
            uploaded: total,
            paid,
            rejected,
            cancelled,
            already_paid_count: progress.already_paid_count.min(paid.row_count),
            fees,
            needs_recount: false,
            ..progress
        })
    }

    /// Returns up to `limit` rows, each with its cursor, and the cursor of the next.
    async fn read_row_range(
        &self,
        cursor: u64,
        limit: usize,
    ) -> Result<(Vec<(u64, DraftRow)>, Option<u64>), DraftError> {
        let first_index = u32::try_from(cursor / PAGE_STRIDE).unwrap_or(u32::MAX);
        let row_count = cursor % PAGE_STRIDE + limit as u64;
        let read = self.batch_client.read_draft_pages(first_index, row_count).await??;
        let mut rows = Vec::new();
        for (index, page) in &read.pages {
            let cursors = u64::from(*index) * PAGE_STRIDE..;
            rows.extend(
                cursors.zip(decode_page(page)?).filter(|(position, _)| *position >= cursor),
            );
        }
        let next_page_cursor = read.next_index.map(|index| u64::from(index) * PAGE_STRIDE);
        let next_cursor = rows.get(limit).map(|(position, _)| *position).or(next_page_cursor);
        rows.truncate(limit);
        Ok((rows, next_cursor))
    }
}
