//! The requests that wait for an entry. Transfers have their own limit, so reads cannot displace
//! them.

use std::collections::VecDeque;
use std::sync::Arc;

use bursa_protocol::{
    HoldAction, LedgerOperation, PayrollAction, PayrollRequest, RequestError, ResendKind,
    RowBounds, Transfer, TransferDetails, Wait,
};

use super::RequestId;
use crate::TokenKey;
use crate::builder::PrefetchedIds;
use crate::payroll::claims::BatchTag;

#[derive(Clone, Debug, Default)]
pub struct RequestQueue {
    pub batches: VecDeque<TransferRequest>,
    pub transfer_count: usize,
    pub operations: Vec<(RequestId, Option<TokenKey>, LedgerOperation, PrefetchedIds)>,
    operation_weight: usize,
}

#[derive(Clone, Debug)]
pub struct TransferRequest {
    pub id: RequestId,
    pub token: Option<TokenKey>,
    pub transfers: Vec<Transfer>,
    /// Empty, or one per transfer.
    pub details: Vec<TransferDetails>,
    /// Its part of `RequestQueue::transfer_count`, in which each source of a leg counts.
    weight: usize,
    pub wait: Wait,
    pub prefetched: PrefetchedIds,
    pub tag: Option<Arc<BatchTag>>,
    /// Present if `transfers` are the rows of holds.
    pub hold_action: Option<HoldAction>,
    /// Present if `transfers` are the rows of a resend.
    pub bounds: Option<Vec<RowBounds>>,
}

/// A request beyond its limit fails with `Overloaded`, unless it is the only one of its kind.
#[derive(Clone, Copy)]
pub struct RequestQueueLimits {
    pub transfer_count: usize,
    pub operation_weight: usize,
}

impl RequestQueue {
    pub fn is_empty(&self) -> bool {
        self.transfer_count + self.operation_weight == 0
    }

    pub fn push_request(
        &mut self,
        id: RequestId,
        token: Option<TokenKey>,
        operation: LedgerOperation,
        prefetched: PrefetchedIds,
        weight: usize,
        limits: RequestQueueLimits,
    ) -> Result<(), RequestError> {
        let reserve = |used: &mut usize, limit| {
            if *used > 0 && *used + weight > limit {
                return Err(RequestError::Overloaded);
            }
            *used += weight;
            Ok(())
        };
        let mut details = Vec::new();
        let (mut hold_action, mut bounds) = (None, None);
        let (transfers, wait, tag) = match operation {
            LedgerOperation::Hold { action, rows, wait } => {
                hold_action = Some(action);
                (rows, wait, None)
            }
            LedgerOperation::Movements { action, transfers, details: own_details, wait } => {
                (hold_action, details) = (action, own_details);
                (transfers, wait, None)
            }
            LedgerOperation::Resend {
                kind,
                transfers,
                details: own_details,
                bounds: own_bounds,
            } => {
                (hold_action, details, bounds) =
                    (kind.get_hold_action(), own_details, Some(own_bounds));
                let wait = Wait::Credited;
                match *kind {
                    ResendKind::PayrollRows { payer, batch_name, expected_recovery } => {
                        let action = PayrollAction::Resend { transfers, wait };
                        let request =
                            PayrollRequest { payer, batch_name, action, expected_recovery };
                        let (transfers, wait, tag) = BatchTag::split_payment(request);
                        (transfers, wait, Some(tag))
                    }
                    ResendKind::Transfers | ResendKind::Captures => (transfers, wait, None),
                }
            }
            LedgerOperation::Transfer { transfers, wait } => (transfers, wait, None),
            LedgerOperation::DetailedTransfer { transfers, details: own_details, wait } => {
                details = own_details;
                (transfers, wait, None)
            }
            LedgerOperation::Payroll(payroll)
                if matches!(
                    payroll.action,
                    PayrollAction::Pay { .. } | PayrollAction::Resend { .. }
                ) =>
            {
                let (transfers, wait, tag) = BatchTag::split_payment(*payroll);
                (transfers, wait, Some(tag))
            }
            operation => {
                reserve(&mut self.operation_weight, limits.operation_weight)?;
                self.operations.push((id, token, operation, prefetched));
                return Ok(());
            }
        };
        reserve(&mut self.transfer_count, limits.transfer_count)?;
        self.batches.push_back(TransferRequest {
            id,
            token,
            transfers,
            details,
            weight,
            wait,
            prefetched,
            tag,
            hold_action,
            bounds,
        });
        Ok(())
    }

    /// Takes every operation, and the oldest batches up to about `transfer_count` transfers.
    pub fn take_prefix(&mut self, transfer_count: usize) -> Self {
        let mut prefix =
            Self { operations: std::mem::take(&mut self.operations), ..Self::default() };
        self.operation_weight = 0;
        while prefix.transfer_count < transfer_count
            && let Some(batch) = self.batches.pop_front()
        {
            prefix.transfer_count += batch.weight;
            prefix.batches.push_back(batch);
        }
        self.transfer_count -= prefix.transfer_count;
        prefix
    }

    /// Returns the first event that the id index may still be asked to search.
    pub fn get_first_pinned_event(&self) -> Option<u64> {
        let batches = self.batches.iter().map(|batch| &batch.prefetched);
        let operations = self.operations.iter().map(|(.., prefetched)| prefetched);
        batches.chain(operations).map(|prefetched| prefetched.first_event).min()
    }
}
