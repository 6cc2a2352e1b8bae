//! Creating, ending and reading holds. Each call is batched and resent like [`Client::transfer`].

use bursa_protocol::{
    AccountId, Capture, DetailedHold, HOLD_PAGE_LENGTH_MAX, Hold, HoldAction, HoldResult,
    HoldStatus, LedgerOperation, Memo, RequestError, ShardId, Transfer, TransferId, TransferResult,
    TransferUpdates, Wait, create_void_row, ops, validate_hold_rows,
};

use crate::call_driver::run_call;
use crate::{Client, ClientError, Submission, TransferOutcomes};

impl Client {
    /// Reserves funds. Returns one result for each hold, in order: `Held` if it was created.
    pub async fn create_holds(&self, holds: Vec<Hold>) -> Result<Vec<HoldResult>, ClientError> {
        let rows = holds.into_iter().map(Hold::to_row).collect();
        self.collect_hold_results(HoldAction::Create, rows).await
    }

    /// Pays holds and releases their rest. Returns the result of each payment, in order. A capture
    /// that is refused or rejected leaves its hold as it was.
    pub async fn capture_holds(
        &self,
        captures: Vec<Capture>,
        wait: Wait,
    ) -> Result<Vec<TransferResult>, ClientError> {
        let rows = captures.into_iter().map(Capture::to_row).collect();
        Ok(self.submit_hold_rows(HoldAction::Capture, rows, wait).await?.results)
    }

    /// Releases the holds of these payers and ids. Returns one result for each, in order.
    pub async fn void_holds(
        &self,
        holds: Vec<(AccountId, TransferId)>,
    ) -> Result<Vec<HoldResult>, ClientError> {
        let rows = holds.into_iter().map(|(from, id)| create_void_row(from, id)).collect();
        self.collect_hold_results(HoldAction::Void, rows).await
    }

    async fn collect_hold_results(
        &self,
        action: HoldAction,
        rows: Vec<Transfer>,
    ) -> Result<Vec<HoldResult>, ClientError> {
        let results = self.submit_hold_rows(action, rows, Wait::Saved).await?.results;
        Ok(results.into_iter().map(|result| HoldResult::from_row_result(action, result)).collect())
    }

    /// The form of the three calls above that also says when to resend the rows that were shed.
    /// [`HoldResult::from_row_result`] reads its results.
    pub async fn submit_hold_rows(
        &self,
        action: HoldAction,
        rows: Vec<Transfer>,
        wait: Wait,
    ) -> Result<TransferOutcomes, ClientError> {
        // Each shard checks this too, but only for its part of the batch.
        validate_hold_rows(action, &rows).map_err(ClientError::from_invalid_argument)?;
        let create_operation = |rows, _: &[u32], wait| LedgerOperation::Hold { action, rows, wait };
        self.collect_outcomes(rows, wait, &create_operation).await
    }

    /// Like [`Self::stream_transfers`], for the rows of holds.
    pub async fn stream_hold_rows(
        &self,
        action: HoldAction,
        shard: ShardId,
        rows: Vec<Transfer>,
        wait: Wait,
        mut on_updates: impl FnMut(TransferUpdates) + Send,
    ) -> Result<(), ClientError> {
        let submission = Submission { shard, transfers: rows, wait, resend_count: 0 };
        let create_operation = |rows, _: &[u32], wait| LedgerOperation::Hold { action, rows, wait };
        let deadline = self.get_deadline();
        run_call(self, submission, &create_operation, deadline, |it| on_updates(it.updates)).await
    }

    /// Returns `None` if the payer has no hold with this id yet.
    pub async fn get_hold(
        &self,
        from: AccountId,
        id: TransferId,
    ) -> Result<Option<HoldStatus>, ClientError> {
        self.call(self.get_shard(from), ops::holds::GetHold { from, id }).await
    }

    /// Like [`Self::get_hold`], with the hold's memo. A token for the hold's payee may read it too.
    pub async fn get_detailed_hold(
        &self,
        from: AccountId,
        id: TransferId,
    ) -> Result<Option<DetailedHold>, ClientError> {
        match self.call(self.get_shard(from), ops::holds::GetDetailedHold { from, id }).await {
            Err(ClientError::Request(RequestError::VersionInactive { .. })) => {}
            result => return result,
        }
        // The shard's holds have no memo before version 8.
        let status = self.get_hold(from, id).await?;
        Ok(status.map(|status| DetailedHold { id, from, status, memo: Memo::default() }))
    }

    /// Returns up to `limit` open holds of the payer `from`, by ascending id from `first_id` on, and
    /// the `first_id` of the next page unless this is the last.
    pub async fn list_holds(
        &self,
        from: AccountId,
        first_id: TransferId,
        limit: u32,
    ) -> Result<(Vec<DetailedHold>, Option<TransferId>), ClientError> {
        if !(1..=HOLD_PAGE_LENGTH_MAX).contains(&limit) {
            return Err(ClientError::from_invalid_argument(format!(
                "limit is {limit}, but must be from 1 to {HOLD_PAGE_LENGTH_MAX}"
            )));
        }
        let query = ops::holds::ListHolds { from, first_id, limit: limit + 1 };
        let mut holds = self.call(self.get_shard(from), query).await?;
        let next = (holds.len() > limit as usize).then(|| holds.pop()).flatten();
        Ok((holds, next.map(|hold| hold.id)))
    }
}
