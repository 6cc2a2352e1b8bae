//! Submitting the rows of a resend.

use bursa_protocol::{
    DetailedTransfer, LedgerOperation, ResendKind, RowBounds, TransferResult, Wait,
};

use crate::transfer_list::run_list;
use crate::{Client, ClientError};

impl Client {
    /// Pays lost transfers with `Wait::Credited`. See [`bursa_protocol::ops::transfers::Resend`].
    pub async fn resend_rows(
        &self,
        kind: &ResendKind,
        rows: &[(DetailedTransfer, RowBounds)],
    ) -> Result<Vec<TransferResult>, ClientError> {
        let create_operation = |transfers, indexes: &[u32], _| {
            let rows = indexes.iter().map(|&index| &rows[index as usize]);
            let (details, bounds) =
                rows.map(|(row, bounds)| (row.details.clone(), bounds.clone())).unzip();
            LedgerOperation::Resend { kind: kind.clone().into(), transfers, details, bounds }
        };
        let get_record_count = |index: usize| rows[index].0.details.get_record_count();
        let list = rows.iter().map(|(row, _)| row.transfer).collect();
        Ok(run_list(self, list, get_record_count, Wait::Credited, &create_operation).await?.results)
    }
}
