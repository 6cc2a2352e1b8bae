//! A client request on its way through the core thread.

use bursa_budget::Reservation;
use bursa_protocol::wire::{REQUEST_FRAME_BYTES_MAX, ResponseFrame};
use bursa_protocol::{
    Amount, BATCH_LENGTH_MAX, Event, HistoryQuery, LedgerOperation, Operation, PAGE_LENGTH_MAX,
    PAYROLL_NAME_BYTES_MAX, PAYROLL_PAGE_LENGTH_MAX, PayrollAction, Request, Response, ShardId,
};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use super::inbox::TransferPermit;

/// The memory of an open request, besides its items.
pub const REQUEST_BYTES: usize = 1024;

/// The memory of a transfer until its result is sent, and until its credit is reported.
const UNDECIDED_TRANSFER_BYTES: usize = 76;
const UNCREDITED_TRANSFER_BYTES: usize = 20;

/// These include an external id of the greatest length.
const EXTERNAL_ID_BYTES: usize = 160;
const ACCOUNT_BYTES: usize = 192;

const TRANSFER_STATUS_BYTES: usize = 160;

pub struct QueuedRequest {
    pub request: Request,
    pub cost: RequestCost,
    pub responder: Responder,
}

/// The requests of one connection to one shard, which is the unit of fairness.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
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
    /// Released by the first response, which follows the entry that covered the request.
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
    pub fn send_update(&mut self, response: Response) {
        let result_count = match &response {
            Response::Transfers(updates) => updates.results.len(),
            _ => 0,
        };
        let reservation =
            self.permit.reservation.split_off(result_count * UNDECIDED_TRANSFER_BYTES);
        self.transfer_permit = None;
        let frame = ResponseFrame { tag: self.tag, response };
        // The connection may have closed.
        let _ =
            self.replies.send(Reply { frame, permit: RequestPermit { reservation, _slot: None } });
    }

    pub fn send_last(self, response: Response) {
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
        Response::Accounts(accounts) => accounts.len() * ACCOUNT_BYTES,
        Response::TransferStatuses(statuses) => statuses.len() * TRANSFER_STATUS_BYTES,
        Response::AccountIds(ids) => size_of_val(&ids[..]),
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
                HistoryQuery::GetTransfer { .. } | HistoryQuery::GetEventChecksum { .. },
            ) => Self::for_page(1, 0),
            Operation::History(HistoryQuery::GetTransfers { ids, .. }) => {
                Self::for_read(ids.len(), 16, TRANSFER_STATUS_BYTES)
            }
            Operation::History(
                HistoryQuery::GetEvents { limit, .. } | HistoryQuery::GetStatement { limit, .. },
            ) => Self::for_page(*limit, size_of::<Event>()),
            Operation::GetShardStatus | Operation::GetClusterMap => Self::for_status(),
            Operation::CommitTokens { .. } => Self::for_write(1, 0),
            Operation::UpdateClusterMap(_) => {
                Self { request_bytes: REQUEST_FRAME_BYTES_MAX, ..Self::for_write(256, 0) }
            }
        }
    }

    fn for_ledger(operation: &LedgerOperation) -> Self {
        use LedgerOperation::*;
        match operation {
            Transfer { transfers, .. } => Self::for_write(
                transfers.len(),
                UNDECIDED_TRANSFER_BYTES + UNCREDITED_TRANSFER_BYTES,
            ),
            CreateAccounts { external_ids } => {
                Self::for_write(external_ids.len(), 2 * EXTERNAL_ID_BYTES)
            }
            Cancel { .. } | SetFrozen { .. } | ResumePair { .. } => Self::for_write(1, 0),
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
            GetBlocks { .. } => Self::for_page(4096, 48),
            Audit { .. } | GetIdPaddings | GetRecoveryDetails => Self::for_status(),
            Payroll(request) => match request.action {
                PayrollAction::Pay { .. } => Self::for_write(
                    request.get_length(),
                    UNDECIDED_TRANSFER_BYTES + UNCREDITED_TRANSFER_BYTES,
                ),
                PayrollAction::List { limit } => {
                    Self::for_page(limit.min(PAYROLL_PAGE_LENGTH_MAX), 2 * PAYROLL_NAME_BYTES_MAX)
                }
                _ => Self {
                    is_write: request.is_write(),
                    ..Self::for_read(request.get_length().max(256), 8, 8)
                },
            },
        }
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
