//! Submitting transfers with references, refunds and splits.

use bursa_protocol::{
    AccountId, DetailedTransfer, LedgerOperation, TransferDetails, TransferId, TransferResult,
    TransferStatus, Wait, ops,
};

use crate::transfer_list::run_list;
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
        let create_operation = |batch, indexes: &[u32], wait| {
            let get_details = |&index: &u32| transfers[index as usize].details.clone();
            let details = Vec::from_iter(indexes.iter().map(get_details));
            match details.iter().all(TransferDetails::is_empty) {
                true => LedgerOperation::Transfer { transfers: batch, wait },
                false => LedgerOperation::DetailedTransfer { transfers: batch, details, wait },
            }
        };
        let get_record_count = |index: usize| transfers[index].details.get_record_count();
        let list = transfers.iter().map(|it| it.transfer).collect();
        run_list(self, list, get_record_count, wait, &create_operation).await
    }

    /// Returns each leg of a paid split with its own result, and nothing for any other id. A leg is
    /// absent if a recovery has lost it.
    pub async fn get_legs(
        &self,
        from: AccountId,
        id: TransferId,
    ) -> Result<Vec<Option<TransferStatus>>, ClientError> {
        self.call(self.get_shard(from), ops::transfers::GetLegs { from, id }).await
    }
}
