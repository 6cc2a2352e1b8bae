//! Submitting transfers with references, refunds and splits.

use std::sync::atomic::{AtomicU32, Ordering};

use bursa_protocol::{
    AccountId, BATCH_LENGTH_MAX, DetailedTransfer, HistoryQuery, LedgerOperation, Operation,
    Response, ShardId, TransferDetails, TransferId, TransferResult, TransferStatus, Wait,
};

use crate::error::match_response;
use crate::{Client, ClientError, TransferOutcomes};

impl Client {
    /// Like [`Self::transfer`], for transfers that may have a reference, `refund_of` or legs. A
    /// split has one result, which is `Credited` once every leg is.
    pub async fn transfer_detailed(
        &self,
        transfers: Vec<DetailedTransfer>,
        wait: Wait,
    ) -> Result<Vec<TransferResult>, ClientError> {
        Ok(self.submit_detailed_transfers(transfers, wait).await?.results)
    }

    /// Like [`Self::transfer_detailed`], but also says when to resend the transfers that were shed.
    pub async fn submit_detailed_transfers(
        &self,
        transfers: Vec<DetailedTransfer>,
        wait: Wait,
    ) -> Result<TransferOutcomes, ClientError> {
        for DetailedTransfer { transfer, details } in &transfers {
            details.validate(transfer).map_err(ClientError::from_invalid_argument)?;
        }
        let (deadline, retry_after_ms) = (self.get_deadline(), &AtomicU32::new(0));
        let run_batch = |shard: ShardId, batch: Vec<DetailedTransfer>| async move {
            let mut results = Vec::with_capacity(batch.len());
            let record_count_max = batch.iter().map(|it| it.details.get_record_count()).max();
            for chunk in batch.chunks(BATCH_LENGTH_MAX / record_count_max.unwrap_or(1)) {
                let create_operation = |transfers, indexes: &[u32], wait| {
                    let get_details = |&index: &u32| chunk[index as usize].details.clone();
                    let details = Vec::from_iter(indexes.iter().map(get_details));
                    match details.iter().all(TransferDetails::is_empty) {
                        true => LedgerOperation::Transfer { transfers, wait },
                        false => LedgerOperation::DetailedTransfer { transfers, details, wait },
                    }
                };
                let transfers = chunk.iter().map(|it| it.transfer).collect();
                let call = self.run_batch(
                    shard,
                    transfers,
                    wait,
                    &create_operation,
                    deadline,
                    retry_after_ms,
                );
                results.append(&mut call.await?);
            }
            Ok(results)
        };
        let get_shard = |it: &DetailedTransfer| self.get_shard(it.transfer.from);
        let results = Self::run_by_shard(transfers, get_shard, run_batch).await?;
        Ok(TransferOutcomes { results, retry_after_ms: retry_after_ms.load(Ordering::Relaxed) })
    }

    /// Returns each leg of a paid split with its own result, and nothing for any other id. A leg is
    /// absent if a recovery has lost it.
    pub async fn get_legs(
        &self,
        from: AccountId,
        id: TransferId,
    ) -> Result<Vec<Option<TransferStatus>>, ClientError> {
        let operation = Operation::History(HistoryQuery::GetLegs { from, id });
        let response = self.execute(self.get_shard(from), operation).await?;
        match_response!(response, Response::TransferStatuses(legs) => legs)
    }
}
