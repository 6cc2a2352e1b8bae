//! Submitting transfers with memos, refunds, splits and transactions.

use bursa_protocol::{
    AccountId, DetailedTransfer, HoldAction, LedgerOperation, TransferId, TransferResult,
    TransferStatus, Wait, ops, validate_details,
};

use crate::transfer_list::run_list;
use crate::{Client, ClientError, TransferOutcomes};

impl Client {
    /// Like [`Self::transfer`], for transfers that may have a memo, `refund_of` or legs. A
    /// transaction, from [`DetailedTransfer::from_postings`], has one result, which is `Credited` once every leg is.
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
        self.submit_detailed_rows(None, transfers, wait).await
    }

    /// Like [`Self::submit_detailed_transfers`], or with an `action` like [`Self::submit_hold_rows`].
    pub async fn submit_detailed_rows(
        &self,
        action: Option<HoldAction>,
        transfers: Vec<DetailedTransfer>,
        wait: Wait,
    ) -> Result<TransferOutcomes, ClientError> {
        for DetailedTransfer { transfer, details } in &transfers {
            validate_details(action, transfer, details)
                .map_err(ClientError::from_invalid_argument)?;
        }
        let create_operation = |batch, indexes: &[u32], wait| {
            let get_details = |&index: &u32| transfers[index as usize].details.clone();
            LedgerOperation::from_rows(
                action,
                batch,
                indexes.iter().map(get_details).collect(),
                wait,
            )
        };
        let get_record_count = |index: usize| transfers[index].details.get_record_count();
        let list = transfers.iter().map(|it| it.transfer).collect();
        run_list(self, list, get_record_count, wait, &create_operation).await
    }

    /// Returns each record of a paid transaction, split or capture with legs, with its own result, and
    /// nothing for any other id. `None` follows the records of each leg that a recovery has not
    /// restored in full.
    pub async fn get_legs(
        &self,
        from: AccountId,
        id: TransferId,
    ) -> Result<Vec<Option<TransferStatus>>, ClientError> {
        self.call(self.get_shard(from), ops::transfers::GetLegs { from, id }).await
    }
}
