//! Submitting transfers.

use bursa_client_core::CallUpdates;
use bursa_protocol::{
    BATCH_LENGTH_MAX, LedgerOperation, ShardId, Transfer, TransferId, TransferResult,
    TransferUpdates, Wait,
};

use crate::call_driver::{OperationFactory, run_call, run_single_call};
use crate::transfer_list::run_list;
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
    /// A refusal, such as that of a revoked token, is an error only if the call has saved nothing
    /// and never will. Otherwise the known results stand, and the others are `Unknown`.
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
        if transfers.len() == 1 && self.caller.is_some() {
            return run_single_call(self, transfers, wait, &create_plain_operation).await;
        }
        Box::pin(self.collect_outcomes(transfers, wait, &create_plain_operation)).await
    }

    pub(crate) async fn collect_outcomes(
        &self,
        transfers: Vec<Transfer>,
        wait: Wait,
        create_operation: OperationFactory<'_>,
    ) -> Result<TransferOutcomes, ClientError> {
        run_list(self, transfers, |_| 1, wait, create_operation).await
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
