//! Submitting transfers.

use std::sync::atomic::{AtomicU32, Ordering};

use bursa_client_core::CallUpdates;
use bursa_protocol::{
    BATCH_LENGTH_MAX, LedgerOperation, ShardId, Transfer, TransferId, TransferResult,
    TransferUpdates, UnknownReason, Wait,
};
use tokio::time::Instant;

use crate::call_driver::{OperationFactory, run_call};
use crate::{Client, ClientError};

/// At most `BATCH_LENGTH_MAX` transfers whose payers belong to `shard`.
#[derive(Clone, Debug)]
pub struct Submission {
    pub shard: ShardId,
    pub transfers: Vec<Transfer>,
    pub wait: Wait,
    /// How many of the transfers an earlier call has sent. They must be the last ones. Under
    /// overload, new transfers take precedence over them.
    pub resend_count: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TransferOutcomes {
    /// One per transfer, in order.
    pub results: Vec<TransferResult>,
    /// How long to wait before resending those that are `Unknown` with `Overloaded`.
    pub retry_after_ms: u32,
}

/// Returns a new time-ordered id (UUID version 7).
pub fn create_transfer_id() -> TransferId {
    TransferId::now_v7()
}

impl Client {
    /// Submits `transfers` and returns one result for each, in order.
    ///
    /// A transfer with an unknown outcome is resent until the timeout; `RetryLater` is not. With
    /// `Wait::Credited`, a transfer whose credit outlasts the timeout is reported as `Saved`.
    /// `Unknown` with `Overloaded` means that every attempt of this call was shed, and saved nothing.
    /// After an error some transfers may have been saved, so resend them under the same ids.
    pub async fn transfer(
        &self,
        transfers: Vec<Transfer>,
        wait: Wait,
    ) -> Result<Vec<TransferResult>, ClientError> {
        Ok(self.submit_transfers(transfers, wait).await?.results)
    }

    /// Like [`Self::transfer`], but also says when to resend the transfers that were shed.
    pub async fn submit_transfers(
        &self,
        transfers: Vec<Transfer>,
        wait: Wait,
    ) -> Result<TransferOutcomes, ClientError> {
        self.collect_outcomes(transfers, wait, &create_plain_operation).await
    }

    pub(crate) async fn collect_outcomes(
        &self,
        transfers: Vec<Transfer>,
        wait: Wait,
        create_operation: OperationFactory<'_>,
    ) -> Result<TransferOutcomes, ClientError> {
        let (deadline, retry_after_ms) = (self.get_deadline(), &AtomicU32::new(0));
        let run_batch = |shard, transfers| {
            self.run_batch(shard, transfers, wait, create_operation, deadline, retry_after_ms)
        };
        let get_shard = |transfer: &Transfer| self.get_shard(transfer.from);
        let results = Self::run_by_shard(transfers, get_shard, run_batch).await?;
        Ok(TransferOutcomes { results, retry_after_ms: retry_after_ms.load(Ordering::Relaxed) })
    }

    /// Runs one call for payers of `shard`, and raises `retry_after_ms` to its longest hint.
    pub(crate) async fn run_batch(
        &self,
        shard: ShardId,
        transfers: Vec<Transfer>,
        wait: Wait,
        create_operation: OperationFactory<'_>,
        deadline: Instant,
        retry_after_ms: &AtomicU32,
    ) -> Result<Vec<TransferResult>, ClientError> {
        let mut results =
            vec![TransferResult::Unknown { reason: UnknownReason::Timeout }; transfers.len()];
        let on_updates = |CallUpdates { updates, .. }| {
            retry_after_ms.fetch_max(updates.retry_after_ms, Ordering::Relaxed);
            apply_updates(&mut results, updates);
        };
        let submission = Submission { shard, transfers, wait, resend_count: 0 };
        run_call(self, submission, create_operation, deadline, on_updates).await?;
        Ok(results)
    }

    /// The streaming form of [`Self::transfer`], for at most `BATCH_LENGTH_MAX` transfers whose
    /// payers belong to `shard`.
    ///
    /// Unless the call fails, each index appears once in `results` and at most once in `credited`,
    /// and the final update has `is_last` set.
    pub async fn stream_transfers(
        &self,
        shard: ShardId,
        transfers: Vec<Transfer>,
        wait: Wait,
        mut on_updates: impl FnMut(TransferUpdates) + Send,
    ) -> Result<(), ClientError> {
        let submission = Submission { shard, transfers, wait, resend_count: 0 };
        self.stream_submission(submission, |it| on_updates(it.updates)).await
    }

    /// Like [`Self::stream_transfers`], but tells resends from new transfers, and transfers that
    /// the client has shed from those that a node has.
    pub async fn stream_submission(
        &self,
        submission: Submission,
        on_updates: impl FnMut(CallUpdates) + Send,
    ) -> Result<(), ClientError> {
        let length = submission.transfers.len();
        if length > BATCH_LENGTH_MAX {
            return Err(ClientError::from_invalid_argument(format!(
                "transfers has {length} elements, but at most {BATCH_LENGTH_MAX} are allowed"
            )));
        }
        run_call(self, submission, &create_plain_operation, self.get_deadline(), on_updates).await
    }
}

fn create_plain_operation(transfers: Vec<Transfer>, _: &[u32], wait: Wait) -> LedgerOperation {
    LedgerOperation::Transfer { transfers, wait }
}

fn apply_updates(results: &mut [TransferResult], updates: TransferUpdates) {
    for (index, result) in updates.results {
        results[index as usize] = result;
    }
    for index in updates.credited {
        results[index as usize] = results[index as usize].into_credited();
    }
}
