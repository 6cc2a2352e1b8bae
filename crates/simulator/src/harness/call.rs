//! An operation and what its client heard.

use bursa_protocol::{
    DetailedTransfer, LedgerOperation, Operation, RequestError, Response, ShardId, Transfer,
    TransferResult, Wait,
};

/// One operation sent to one node.
#[derive(Clone, Debug)]
pub struct Call {
    pub id: u64,
    pub shard: ShardId,
    pub operation: Operation,
    /// In order of arrival. After a timeout, none of them `is_last()`.
    pub responses: Vec<Response>,
}

impl Call {
    /// Whether the call ended without an error that a resend could overcome.
    pub fn is_answered(&self) -> bool {
        self.responses.last().is_some_and(|response| match response {
            Response::Failed(error) => {
                matches!(
                    error,
                    RequestError::Invalid(_)
                        | RequestError::NotFirstPayer { .. }
                        | RequestError::VersionConflict
                        | RequestError::FreezeVersionConflict(_)
                )
            }
            response => response.is_last(),
        })
    }

    /// Returns the latest result of each transfer that has one, in request order.
    pub fn get_results(&self) -> Vec<Option<TransferResult>> {
        let Operation::Ledger(operation) = &self.operation else { return Vec::new() };
        let transfers = operation.get_transfers().unwrap_or_default();
        let mut results = vec![None; transfers.len()];
        for response in &self.responses {
            let Response::Transfers(updates) = response else { continue };
            updates
                .results
                .iter()
                .for_each(|&(index, result)| results[index as usize] = Some(result));
            for &index in &updates.credited {
                if let Some(TransferResult::Saved { fee, sequence, replayed }) =
                    results[index as usize]
                {
                    results[index as usize] =
                        Some(TransferResult::Credited { fee, sequence: Some(sequence), replayed });
                }
            }
        }
        results
    }

    /// Whether every transfer of the call is credited or rejected.
    pub fn is_settled(&self) -> bool {
        let is_final = |result| {
            matches!(
                result,
                Some(TransferResult::Credited { .. } | TransferResult::Rejected { .. })
            )
        };
        self.get_results().into_iter().all(is_final)
    }
}

pub fn create_transfer_operation(transfers: Vec<Transfer>, wait: Wait) -> Operation {
    Operation::Ledger(LedgerOperation::Transfer { transfers, wait })
}

pub fn create_detailed_operation(batch: Vec<DetailedTransfer>, wait: Wait) -> Operation {
    let has_seizure = batch.iter().any(|it| it.details.is_seizure);
    let (transfers, details) = batch.into_iter().map(|it| (it.transfer, it.details)).unzip();
    Operation::Ledger(match has_seizure {
        true => LedgerOperation::Movements { action: None, transfers, details, wait },
        false => LedgerOperation::DetailedTransfer { transfers, details, wait },
    })
}
