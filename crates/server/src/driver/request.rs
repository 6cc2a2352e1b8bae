//! A client request on its way through the core thread.

use bursa_budget::Reservation;
use bursa_protocol::wire::{REQUEST_FRAME_BYTES_MAX, ResponseFrame};
use bursa_protocol::{
    Amount, BATCH_LENGTH_MAX, Event, HistoryQuery, LEG_COUNT_MAX, LedgerOperation, Operation,
    PAGE_LENGTH_MAX, PAYROLL_CHUNK_BYTES_MAX, PAYROLL_NAME_BYTES_MAX, PAYROLL_PAGE_LENGTH_MAX,
    PAYROLL_READ_BYTES_MAX, PayrollAction, Request, Response, SHARD_COUNT_MAX, ShardId,
    TransferDetails, TransferResult, TransferUpdates,
};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use super::admission::TransferPermit;

/// The memory of an open request, besides its items.
pub const REQUEST_BYTES: usize = 1024;

/// The memory of a transfer until its result is sent, and until its credit is reported.
const UNDECIDED_TRANSFER_BYTES: usize = 76;
const UNCREDITED_TRANSFER_BYTES: usize = 20;
pub const SHED_TRANSFER_BYTES: usize = size_of::<(u32, TransferResult)>();

/// These include an external id of the greatest length.
const EXTERNAL_ID_BYTES: usize = 160;
const ACCOUNT_BYTES: usize = 192;

const TRANSFER_STATUS_BYTES: usize = 256;

pub struct QueuedRequest {
    pub request: Request,
    pub cost: RequestCost,
    pub responder: Responder,
}

/// The requests of one connection to one shard, which is the unit of fairness.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Flow {
    pub connection_id: u64,
    /// The client's connection to the gateway, for a forwarded request.
    pub origin_id: u64,
    pub shard: ShardId,
}

/// Estimates of what a request takes, known before it runs.
#[derive(Clone, Copy, Debug)]
pub struct RequestCost {
    pub is_write: bool,
    /// Time on the core thread, in units of about one transfer.
    pub work: u32,
    /// Memory for the decoded request, and for the responses of a write.
    pub request_bytes: usize,
    /// The most memory for the response of a read.
    pub page_bytes: usize,
}

/// Returns responses to the connection of one request.
pub struct Responder {
    pub tag: u64,
    pub flow: Flow,
    /// Bounded by the permits.
    pub replies: mpsc::UnboundedSender<Reply>,
    pub permit: RequestPermit,
    pub transfer_permit: Option<TransferPermit>,
}

/// A request's share of the node's memory, and of its connection's open requests.
pub struct RequestPermit {
    pub reservation: Reservation,
    pub _slot: Option<OwnedSemaphorePermit>,
}

pub struct Reply {
    pub frame: ResponseFrame,
    /// Held until the frame is written, so a client that does not read cannot send more requests.
    pub permit: RequestPermit,
}

impl Responder {
    /// The reservation must include the memory of `updates`.
    pub fn send_shed_updates(&mut self, updates: TransferUpdates) {
        let size_bytes = updates.results.len() * SHED_TRANSFER_BYTES;
        self.send_part(Response::Transfers(updates), size_bytes);
    }

    pub fn send_update(&mut self, mut response: Response) {
        let size_bytes = self.record_response(&mut response);
        self.send_part(response, size_bytes);
    }

    /// Returns the memory that the request no longer needs once `response` is sent. A few transfers
    /// to a congested shard keep it open for long, and must not hold that of the others.
    fn record_response(&mut self, response: &mut Response) -> usize {
        let (Response::Transfers(updates), Some(permit)) = (response, &mut self.transfer_permit)
        else {
            return 0;
        };
        permit.record_updates(updates);
        let is_final = |(_, result): &&(_, _)| !matches!(result, TransferResult::Saved { .. });
        let final_count = updates.results.iter().filter(is_final).count() + updates.credited.len();
        updates.results.len() * UNDECIDED_TRANSFER_BYTES + final_count * UNCREDITED_TRANSFER_BYTES
    }

    fn send_part(&mut self, response: Response, size_bytes: usize) {
        let permit = RequestPermit {
            reservation: self.permit.reservation.split_off(size_bytes),
            _slot: None,
        };
        // The connection may have closed.
        let _ =
            self.replies.send(Reply { frame: ResponseFrame { tag: self.tag, response }, permit });
    }

    pub fn send_last(mut self, mut response: Response) {
        self.record_response(&mut response);
        let Self { tag, replies, mut permit, transfer_permit, .. } = self;
        drop(transfer_permit);
        match (&response, measure_page(&response)) {
            (Response::Failed(_), _) => permit.reservation.resize(REQUEST_BYTES),
            (_, 0) => {}
            (_, page_bytes) => permit.reservation.resize(REQUEST_BYTES + page_bytes),
        }
        let _ = replies.send(Reply { frame: ResponseFrame { tag, response }, permit });
    }
}

/// Returns the memory of the response to a read, or 0 if that does not depend on the data.
pub fn measure_page(response: &Response) -> usize {
    match response {
        Response::Events(events) => events.capacity().max(1) * size_of::<Event>(),
        Response::Statement(Some(page)) => page.events.capacity().max(1) * size_of::<Event>(),
        Response::AnchoredStatement(statement) => {
            statement.page.as_ref().map_or(0, |page| page.events.capacity().max(1))
                * size_of::<Event>()
        }
        Response::Accounts(accounts) => accounts.len() * ACCOUNT_BYTES,
        Response::TransferStatuses(statuses) => statuses.len() * TRANSFER_STATUS_BYTES,
        Response::AccountStatuses(statuses) => size_of_val(&statuses[..]),
        Response::Balances(balances) => size_of_val(&balances[..]),
        Response::Blocks(blocks) => size_of_val(&blocks[..]),
        Response::Audit { capture: Some(capture), .. } => {
            let receipt_count: usize = capture.outboxes.iter().map(|it| it.amounts.len()).sum();
            (receipt_count + capture.next_expected.len()) * size_of::<Amount>()
        }
        _ => 0,
    }
}

impl RequestCost {
    pub fn estimate(request: &Request) -> Self {
        let Some((_, operation)) = request.get_shard_operation() else { return Self::for_status() };
        match operation {
            Operation::Ledger(operation) => Self::for_ledger(operation),
            Operation::History(
                HistoryQuery::GetTransfer { .. }
                | HistoryQuery::GetHold { .. }
                | HistoryQuery::GetEventChecksum { .. }
                | HistoryQuery::GetEventStamp { .. }
                | HistoryQuery::GetBalanceBefore { .. }
                | HistoryQuery::CountEventsBefore { .. }
                | HistoryQuery::GetFeedHead { .. },
            ) => Self::for_page(1, 0),
            Operation::History(HistoryQuery::GetLegs { .. }) => {
                Self::for_page(LEG_COUNT_MAX as u32, TRANSFER_STATUS_BYTES)
            }
            Operation::History(HistoryQuery::GetTransfers { ids, .. }) => {
                Self::for_read(ids.len(), 16, TRANSFER_STATUS_BYTES)
            }
            Operation::History(
                HistoryQuery::GetEvents { limit, .. }
                | HistoryQuery::GetStatement { limit, .. }
                | HistoryQuery::GetAnchoredStatement { limit, .. }
                | HistoryQuery::GetStatementBefore { limit, .. },
            ) => Self::for_page(*limit, size_of::<Event>()),
            Operation::History(HistoryQuery::GetAccountPage { limit, .. }) => {
                Self::for_read(*limit as usize, 0, ACCOUNT_BYTES)
            }
            Operation::GetShardStatus | Operation::GetClusterMap => Self::for_status(),
            Operation::ConfirmRevocation { .. } => Self::for_write(1, 0),
            Operation::UpdateClusterMap(_) => {
                Self { request_bytes: REQUEST_FRAME_BYTES_MAX, ..Self::for_write(256, 0) }
            }
        }
    }

    fn for_ledger(operation: &LedgerOperation) -> Self {
        use LedgerOperation::*;
        match operation {
            Transfer { transfers, .. } | Hold { rows: transfers, .. } => Self::for_write(
                transfers.len(),
                UNDECIDED_TRANSFER_BYTES + UNCREDITED_TRANSFER_BYTES,
            ),
            DetailedTransfer { transfers, details, .. } => {
                Self::for_detailed_transfers(transfers.len(), details)
            }
            CreateAccounts { external_ids } => {
                Self::for_write(external_ids.len(), 2 * EXTERNAL_ID_BYTES)
            }
            Cancel { .. } | SetFrozen { .. } | ResumePair { .. } => Self::for_write(1, 0),
            CloseAccount { .. } => Self { is_write: true, ..Self::for_page(SHARD_COUNT_MAX, 4) },
            GetClosure { .. } => Self::for_page(SHARD_COUNT_MAX, 4),
            GetAccounts { accounts } | ResolveAccounts { accounts } => {
                Self::for_read(accounts.len(), 8, ACCOUNT_BYTES)
            }
            FindAccounts { external_ids } | ResolveExternalIds { external_ids } => {
                Self::for_read(external_ids.len(), EXTERNAL_ID_BYTES, ACCOUNT_BYTES)
            }
            GetQuote { .. } | GetBlocks { first_height: u64::MAX } => Self::for_read(1, 0, 0),
            GetBalances { limit, .. } => Self::for_read(
                PAGE_LENGTH_MAX.min(*limit) as usize / 64,
                0,
                64 * size_of::<Amount>(),
            ),
            FindPendingPayment { .. } => Self::for_read(64, 0, 0),
            GetBlocks { .. } => Self::for_page(4096, 48),
            Audit { .. } | GetIdPaddings | GetRecoveryDetails => Self::for_status(),
            Payroll(request) => match request.action {
                PayrollAction::Pay { .. } | PayrollAction::Resend { .. } => Self::for_write(
                    request.get_length(),
                    UNDECIDED_TRANSFER_BYTES + UNCREDITED_TRANSFER_BYTES,
                ),
                PayrollAction::List { limit } => {
                    Self::for_page(limit.min(PAYROLL_PAGE_LENGTH_MAX), 2 * PAYROLL_NAME_BYTES_MAX)
                }
                PayrollAction::StoreChunk { ref rows, .. } => {
                    Self { request_bytes: 2 * rows.len(), ..Self::for_write(256, 0) }
                }
                PayrollAction::FindRestoredDebits { ref debits }
                | PayrollAction::ClaimRestoredDebits { ref debits } => {
                    let key_bytes = size_of::<bursa_protocol::DebitKey>();
                    let cost = Self::for_read(debits.len().max(256), key_bytes, key_bytes);
                    Self { is_write: request.is_write(), ..cost }
                }
                PayrollAction::ReadChunks { .. } => {
                    Self::for_page(256, (PAYROLL_READ_BYTES_MAX + PAYROLL_CHUNK_BYTES_MAX) / 256)
                }
                _ => Self {
                    is_write: request.is_write(),
                    ..Self::for_read(request.get_length().max(256), 8, 8)
                },
            },
        }
    }

    /// Only the shard checks that every transfer has its details.
    fn for_detailed_transfers(transfer_count: usize, details: &[TransferDetails]) -> Self {
        Self::for_write(
            transfer_count.max(details.iter().map(TransferDetails::get_record_count).sum()),
            UNDECIDED_TRANSFER_BYTES + UNCREDITED_TRANSFER_BYTES + size_of::<TransferDetails>(),
        )
    }

    fn for_write(length: usize, item_bytes: usize) -> Self {
        Self { is_write: true, ..Self::for_read(length, item_bytes, 0) }
    }

    fn for_read(length: usize, request_item_bytes: usize, response_item_bytes: usize) -> Self {
        let length = length.min(BATCH_LENGTH_MAX);
        Self {
            is_write: false,
            work: 8 + length as u32,
            request_bytes: length * request_item_bytes,
            page_bytes: length * response_item_bytes,
        }
    }

    /// The work on the core thread does not depend on `limit`.
    fn for_page(limit: u32, item_bytes: usize) -> Self {
        let page_bytes = limit.min(PAGE_LENGTH_MAX) as usize * item_bytes;
        Self { is_write: false, work: 32, request_bytes: 0, page_bytes }
    }

    fn for_status() -> Self {
        Self { is_write: false, work: 256, request_bytes: 0, page_bytes: 64 << 10 }
    }
}

#[cfg(test)]
mod tests {
    use bursa_protocol::{Transfer, TransferId, Wait};

    use super::*;

    #[test]
    fn transfers_are_charged_also_if_their_details_are_missing() {
        let transfer = Transfer { id: TransferId::nil(), from: 0, to: 1, amount: 1, max_fee: 0 };
        let transfers = vec![transfer; BATCH_LENGTH_MAX];
        let decoded_bytes = size_of_val(&transfers[..]);
        let operation =
            LedgerOperation::DetailedTransfer { transfers, details: Vec::new(), wait: Wait::Saved };
        assert!(RequestCost::for_ledger(&operation).request_bytes >= decoded_bytes);
    }
}
