//! Submitting transfers, with resends that never change what was already reported.

use bursa_protocol::{
    AccountId, BATCH_LENGTH_MAX, LedgerOperation, Operation, Response, ShardId, Transfer,
    TransferId, TransferResult, TransferUpdates, UnknownReason, Wait,
};
use tokio::time::Instant;

use crate::attempts::{AttemptEnd, Attempts};
use crate::error::match_response;
use crate::{Client, ClientError};

/// Wraps the transfers of one attempt.
type OperationFactory<'a> = &'a (dyn Fn(Vec<Transfer>, Wait) -> LedgerOperation + Sync);

/// Returns a new time-ordered id (UUID version 7).
pub fn create_transfer_id() -> TransferId {
    TransferId::now_v7()
}

impl Client {
    /// Submits `transfers` and returns one result for each, in order.
    ///
    /// A transfer with an unknown outcome is resent until the timeout; `RetryLater` is not. With
    /// `Wait::Credited`, a transfer whose credit outlasts the timeout is reported as `Saved`.
    /// After an error some transfers may have been saved, so resend them under the same ids.
    pub async fn transfer(
        &self,
        transfers: Vec<Transfer>,
        wait: Wait,
    ) -> Result<Vec<TransferResult>, ClientError> {
        self.settle_transfers(transfers, wait, &create_plain_operation).await
    }

    pub(crate) async fn settle_transfers(
        &self,
        transfers: Vec<Transfer>,
        wait: Wait,
        create_operation: OperationFactory<'_>,
    ) -> Result<Vec<TransferResult>, ClientError> {
        let deadline = self.get_deadline();
        let run_batch = |shard, transfers: Vec<Transfer>| async move {
            let mut results =
                vec![TransferResult::Unknown { reason: UnknownReason::Timeout }; transfers.len()];
            let on_updates = |updates| apply_updates(&mut results, updates);
            self.settle_batch(
                shard,
                Batch::new(transfers, wait),
                create_operation,
                deadline,
                on_updates,
            )
            .await?;
            Ok(results)
        };
        Self::run_by_shard(transfers, |transfer| self.get_shard(transfer.from), run_batch).await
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
        on_updates: impl FnMut(TransferUpdates) + Send,
    ) -> Result<(), ClientError> {
        if transfers.len() > BATCH_LENGTH_MAX {
            return Err(ClientError::from_invalid_argument(format!(
                "transfers has {} elements, but at most {BATCH_LENGTH_MAX} are allowed",
                transfers.len()
            )));
        }
        self.settle_batch(
            shard,
            Batch::new(transfers, wait),
            &create_plain_operation,
            self.get_deadline(),
            on_updates,
        )
        .await
    }

    /// Settles an unknown outcome: returns the transfer's result if it has one, and otherwise
    /// rejects the id permanently.
    pub async fn cancel(
        &self,
        from: AccountId,
        id: TransferId,
    ) -> Result<TransferResult, ClientError> {
        let operation = LedgerOperation::Cancel { from, id };
        let response = self.execute_ledger(self.get_shard(from), operation).await?;
        match_response!(response, Response::Cancelled(result) => result)
    }

    async fn settle_batch(
        &self,
        shard: ShardId,
        mut batch: Batch,
        create_operation: OperationFactory<'_>,
        deadline: Instant,
        mut on_updates: impl FnMut(TransferUpdates),
    ) -> Result<(), ClientError> {
        let mut attempts = Attempts::new(self, shard, deadline)?;
        while batch.open_count > 0 {
            let operation = Operation::Ledger(create_operation(batch.start_attempt(), batch.wait));
            let on_response = |response| {
                let mut updates =
                    match_response!(response, Response::Transfers(updates) => updates)?;
                batch.filter_updates(&mut updates)?;
                if !updates.results.is_empty() || !updates.credited.is_empty() {
                    on_updates(updates);
                }
                Ok(())
            };
            match attempts.run_attempt(operation, on_response).await {
                Ok(AttemptEnd::Answered | AttemptEnd::Refused) => {}
                Ok(AttemptEnd::Abandoned) => batch.abandon_attempt(),
                Err(ClientError::Timeout { reason, .. }) if batch.open_count > 0 => {
                    on_updates(batch.create_timeout_updates(reason));
                    break;
                }
                Err(error) if batch.open_count > 0 => return Err(error),
                Err(_) => {}
            }
            if let Some(reason) = batch.unknown_reason.take() {
                attempts.set_unknown_reason(reason);
            }
        }
        if batch.transfers.is_empty() {
            on_updates(TransferUpdates { is_last: true, ..TransferUpdates::default() });
        }
        Ok(())
    }
}

fn create_plain_operation(transfers: Vec<Transfer>, wait: Wait) -> LedgerOperation {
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

/// What the caller has been told about each transfer of one request, over all its attempts.
struct Batch {
    transfers: Vec<Transfer>,
    wait: Wait,
    stages: Vec<Stage>,
    /// The number of stages other than `Done`.
    open_count: usize,
    /// Maps an index in the current attempt to an index in `transfers`.
    attempt_indexes: Vec<u32>,
    /// The reason of the current attempt's latest `Unknown` result.
    unknown_reason: Option<UnknownReason>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// Not reported. Every earlier attempt either is in the log or can never reach it.
    Unreported,
    /// Not reported, and an earlier attempt may still be saved in the future.
    InDoubt,
    /// Reported as `Saved`, and waiting for the credit.
    Saved,
    Done,
}

impl Batch {
    fn new(transfers: Vec<Transfer>, wait: Wait) -> Self {
        Self {
            stages: vec![Stage::Unreported; transfers.len()],
            open_count: transfers.len(),
            transfers,
            wait,
            attempt_indexes: Vec::new(),
            unknown_reason: None,
        }
    }

    /// Returns the transfers to send.
    fn start_attempt(&mut self) -> Vec<Transfer> {
        self.attempt_indexes.clear();
        self.attempt_indexes.reserve(self.open_count);
        let open = (0..).zip(&self.stages).filter(|&(_, &stage)| stage != Stage::Done);
        self.attempt_indexes.extend(open.map(|(index, _)| index));
        self.attempt_indexes.iter().map(|&index| self.transfers[index as usize]).collect()
    }

    fn abandon_attempt(&mut self) {
        for stage in self.stages.iter_mut().filter(|stage| **stage == Stage::Unreported) {
            *stage = Stage::InDoubt;
        }
    }

    /// Rewrites the updates of the current attempt in place into what is new to the caller.
    fn filter_updates(&mut self, updates: &mut TransferUpdates) -> Result<(), ClientError> {
        let mut replayed_credits = Vec::new();
        let mut kept_count = 0;
        for position in 0..updates.results.len() {
            let (attempt_index, result) = updates.results[position];
            let index = self.get_transfer_index(attempt_index)?;
            match (self.stages[index as usize], result) {
                (Stage::Unreported | Stage::InDoubt, _) => {
                    if let Some(result) = self.accept_first_result(index, result) {
                        updates.results[kept_count] = (index, result);
                        kept_count += 1;
                    }
                }
                (Stage::Saved, TransferResult::Saved { .. } | TransferResult::Unknown { .. }) => {}
                (Stage::Saved, TransferResult::Credited { .. }) => replayed_credits.push(index),
                (Stage::Saved | Stage::Done, _) => {
                    return Err(self.create_violation(index, result.get_status_name()));
                }
            }
        }
        updates.results.truncate(kept_count);

        for index in &mut updates.credited {
            *index = self.get_transfer_index(*index)?;
        }
        updates.credited.append(&mut replayed_credits);
        for &index in &updates.credited {
            if self.stages[index as usize] != Stage::Saved {
                return Err(self.create_violation(index, "credited"));
            }
            self.finish_transfer(index);
        }
        updates.is_last = self.open_count == 0;
        Ok(())
    }

    /// Returns the result to report, or `None` if the transfer must be resent.
    fn accept_first_result(
        &mut self,
        index: u32,
        result: TransferResult,
    ) -> Option<TransferResult> {
        let stage = &mut self.stages[index as usize];
        let reported = match result {
            TransferResult::Unknown { reason } => {
                // An overloaded leader refuses a transfer before it queues it.
                if reason != UnknownReason::Overloaded {
                    *stage = Stage::InDoubt;
                }
                self.unknown_reason = Some(reason);
                return None;
            }
            TransferResult::Saved { .. } if self.wait == Wait::Credited => {
                *stage = Stage::Saved;
                return Some(result);
            }
            // The refusal covers only this attempt, and the caller would take it to cover all.
            TransferResult::RetryLater { .. } if *stage == Stage::InDoubt => {
                TransferResult::Unknown { reason: UnknownReason::Timeout }
            }
            _ => result,
        };
        self.finish_transfer(index);
        Some(reported)
    }

    fn finish_transfer(&mut self, index: u32) {
        self.stages[index as usize] = Stage::Done;
        self.open_count -= 1;
    }

    fn create_timeout_updates(&self, reason: UnknownReason) -> TransferUpdates {
        let results = (0..)
            .zip(&self.stages)
            .filter(|(_, stage)| matches!(stage, Stage::Unreported | Stage::InDoubt))
            .map(|(index, _)| (index, TransferResult::Unknown { reason }));
        TransferUpdates { results: results.collect(), credited: Vec::new(), is_last: true }
    }

    fn get_transfer_index(&self, attempt_index: u32) -> Result<u32, ClientError> {
        self.attempt_indexes.get(attempt_index as usize).copied().ok_or_else(|| {
            ClientError::Protocol(format!("result index {attempt_index} is out of range"))
        })
    }

    #[cold]
    fn create_violation(&self, index: u32, status: &str) -> ClientError {
        let Transfer { id, from, .. } = self.transfers[index as usize];
        ClientError::Protocol(format!(
            "status {status} of transfer {id} from account {from} contradicts earlier responses"
        ))
    }
}
