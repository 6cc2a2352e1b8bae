//! Payments: sending, cancelling and looking them up.

use super::{RequestCost, TRANSFER_STATUS_BYTES};
use crate::bounded::decode_batch;
use crate::*;

define_operations! {
    ledger {
        /// Every payer must belong to the shard. Answered with one or more updates.
        Transfer {
            #[serde(with = "column_list")]
            transfers: Vec<crate::Transfer>,
            wait: Wait,
        } = 0 {
            is_write: true,
            response: TransferUpdates = Response::Transfers(updates) => updates,
            authorize: |token| token.authorize_transfers(transfers),
            cost: RequestCost::for_transfers(transfers.len(), 0),
        }

        /// Like `Transfer`, with one element of `details` per transfer. Each leg of a split counts
        /// as a transfer against `BATCH_LENGTH_MAX`.
        DetailedTransfer {
            #[serde(with = "column_list")]
            transfers: Vec<crate::Transfer>,
            #[serde(deserialize_with = "decode_batch")]
            details: Vec<TransferDetails>,
            wait: Wait,
        } = 1 {
            is_write: true,
            response: TransferUpdates = Response::Transfers(updates) => updates,
            authorize: |token| authorize_details(token, transfers, details),
            cost: estimate_details_cost(transfers, details),
        }

        /// Like `DetailedTransfer`, or with an `action` like `Hold`, with any details. Each source
        /// of a transaction counts as a transfer against `BATCH_LENGTH_MAX`.
        Movements {
            action: Option<HoldAction>,
            #[serde(with = "column_list")]
            transfers: Vec<crate::Transfer>,
            #[serde(with = "detailed_transfer::extended_encoding")]
            details: Vec<TransferDetails>,
            wait: Wait,
        } = 64 {
            since: 8,
            is_write: true,
            response: TransferUpdates = Response::Transfers(updates) => updates,
            authorize: |token| {
                action.map_or(Ok(()), |_| token.require_scope(Scope::Transfer))?;
                authorize_details(token, transfers, details)
            },
            cost: estimate_details_cost(transfers, details),
        }

        /// Like `Movements` with `Wait::Credited`, for transfers that were confirmed and then lost.
        /// No rejection is recorded, so one that is not `replayed` holds only for this attempt.
        Resend {
            kind: Box<ResendKind>,
            #[serde(with = "column_list")]
            transfers: Vec<crate::Transfer>,
            #[serde(with = "detailed_transfer::extended_encoding")]
            details: Vec<TransferDetails>,
            #[serde(deserialize_with = "decode_batch")]
            bounds: Vec<RowBounds>,
        } = 90 {
            since: 9,
            is_write: true,
            response: TransferUpdates = Response::Transfers(updates) => updates,
            authorize: |token| token.require_scope(Scope::Admin),
            cost: {
                let mut cost = estimate_details_cost(transfers, details);
                let get_bytes = |it: &RowBounds| size_of_val(it) + size_of_val(&it.0[..]);
                cost.request_bytes += bounds.iter().map(get_bytes).sum::<usize>();
                cost
            },
        }

        /// Fails, and settles nothing, if the id is unused and either the payer does not exist or
        /// the disk is full.
        Cancel { from: AccountId, id: TransferId } = 2 {
            is_write: true,
            response: TransferResult = Response::Cancelled(result) => result,
            authorize: |token| match *from {
                // An unused id has no payee yet, so it may belong to a mint to any account.
                from if is_issuer_account(from) => token.require_whole_cluster(Scope::Mint),
                from if is_system_account(from) => token.require_scope(Scope::Admin),
                from => token.require_account(Scope::Transfer, from),
            },
            cost: RequestCost::for_item(),
        }

        GetQuote { destination: ShardId } = 11 {
            is_write: false,
            response: Quote = Response::Quote(quote) => quote,
            authorize: |token| token.require_payee_lookup(),
            cost: RequestCost::for_item(),
        }

        /// Answered with `Response::Payroll`, or like `Transfer` if it pays rows.
        Payroll(request: Box<PayrollRequest>) = 14 {
            // No client reads a chunk until its batch is opened with it.
            is_write: true if request.is_write()
                && !matches!(request.action, PayrollAction::StoreChunk { .. }),
            response: Response = response => response,
            authorize: |token| authorize_payroll(token, request),
            cost: estimate_payroll_cost(request).with_write_priority(request.is_write()),
        }

        /// Finds a payment to `payee`, of any shard, in the shard's outbox or its open holds.
        FindPendingPayment { payee: AccountId, id: TransferId } = 20 {
            is_write: false,
            response: Option<Record> = Response::PendingPayment(record) => record,
            authorize: |token| token.require_account(Scope::Read, *payee),
            cost: RequestCost::for_list(64, 0, 0),
        }
    }

    history {
        GetTransfer { from: AccountId, id: TransferId } = 21 {
            is_write: false,
            response: Option<TransferStatus> = Response::TransferStatus(status) => status,
            authorize: |token| authorize_lookup(token, *from),
            cost: RequestCost::for_page(1, 0),
        }

        /// Answered in request order.
        GetTransfers {
            from: AccountId,
            #[serde(deserialize_with = "decode_batch")]
            ids: Vec<TransferId>,
        } = 22 {
            is_write: false,
            response: Vec<Option<TransferStatus>> = Response::TransferStatuses(found) => found,
            authorize: |token| authorize_lookup(token, *from),
            cost: RequestCost::for_list(ids.len(), 16, TRANSFER_STATUS_BYTES),
        }

        /// Answered with the status of each record of a paid transaction, and otherwise none. One is
        /// absent for each leg that a recovery has lost in whole or in part.
        GetLegs { from: AccountId, id: TransferId } = 23 {
            is_write: false,
            response: Vec<Option<TransferStatus>> = Response::TransferStatuses(legs) => legs,
            authorize: |token| token.require_account(Scope::Read, *from),
            cost: RequestCost::for_page(SOURCE_COUNT_MAX as u32, TRANSFER_STATUS_BYTES),
        }

        /// Also finds what `GetTransfer` does not: a transaction that has `account` as a later payer,
        /// and a payroll that has yet to pay the id.
        FindIdOwner { account: AccountId, id: TransferId } = 97 {
            since: 9,
            is_write: false,
            response: Option<IdOwner> = Response::IdOwner(owner) => owner,
            authorize: |token| token.require_account(Scope::Read, *account),
            cost: RequestCost::for_page(1, PAYROLL_NAME_BYTES_MAX),
        }
    }
}

/// The token must be allowed to debit every source, also one that will pay nothing.
fn authorize_details(
    token: &TokenInfo,
    transfers: &[crate::Transfer],
    details: &[TransferDetails],
) -> Result<(), RequestError> {
    if details.iter().any(|details| details.is_seizure) {
        return token.require_scope(Scope::Admin);
    }
    token.authorize_transfers(transfers)?;
    token.authorize_transfers(&Vec::from_iter(expand_legs(transfers.iter().zip(details))))
}

/// Only the shard checks that every transfer has its details.
fn estimate_details_cost(
    transfers: &[crate::Transfer],
    details: &[TransferDetails],
) -> RequestCost {
    let record_count = details.iter().map(TransferDetails::get_record_count).sum();
    RequestCost::for_transfers(transfers.len().max(record_count), size_of::<TransferDetails>())
}

fn authorize_lookup(token: &TokenInfo, payer: AccountId) -> Result<(), RequestError> {
    match token.scope {
        Scope::Mint if is_issuer_account(payer) => token.require_whole_cluster(Scope::Mint),
        _ => token.require_account(Scope::Read, payer),
    }
}

fn authorize_payroll(token: &TokenInfo, request: &PayrollRequest) -> Result<(), RequestError> {
    let scope = super::payroll::get_payroll_scope(request.payer, request.is_write());
    token.require_account(scope, request.payer)?;
    match &request.action {
        PayrollAction::Pay { transfers, .. } | PayrollAction::Resend { transfers, .. } => {
            token.authorize_transfers(transfers)
        }
        _ => Ok(()),
    }
}

fn estimate_payroll_cost(request: &PayrollRequest) -> RequestCost {
    use PayrollAction::*;
    match &request.action {
        Pay { transfers, .. } | Resend { transfers, .. } => {
            RequestCost::for_transfers(transfers.len(), 0)
        }
        List { limit } => {
            RequestCost::for_page(PAYROLL_PAGE_LENGTH_MAX.min(*limit), 2 * PAYROLL_NAME_BYTES_MAX)
        }
        StoreChunk { rows, .. } => {
            RequestCost { request_bytes: 2 * rows.len(), ..RequestCost::for_list(256, 0, 0) }
        }
        FindRestoredDebits { debits } | ClaimRestoredDebits { debits } => RequestCost::for_list(
            debits.len().max(256),
            size_of::<DebitKey>(),
            size_of::<DebitKey>(),
        ),
        ReadChunks { .. } => {
            RequestCost::for_page(256, (PAYROLL_READ_BYTES_MAX + PAYROLL_CHUNK_BYTES_MAX) / 256)
        }
        _ => RequestCost::for_list(request.get_length().max(256), 8, 8),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ops::Operation as _;

    #[test]
    fn transfers_are_charged_also_if_their_details_are_missing() {
        let transfer =
            crate::Transfer { id: TransferId::nil(), from: 0, to: 1, amount: 1, max_fee: 0 };
        let transfers = vec![transfer; BATCH_LENGTH_MAX];
        let decoded_bytes = size_of_val(&transfers[..]);
        let operation =
            super::DetailedTransfer { transfers, details: Vec::new(), wait: Wait::Saved };
        assert!(operation.estimate_cost().request_bytes >= decoded_bytes);
    }
}
