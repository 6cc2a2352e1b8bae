//! A client request on its way through the core thread.

use std::cell::Cell;

use bursa_protocol::wire::ResponseFrame;
use bursa_protocol::{
    BATCH_LENGTH_MAX, HistoryQuery, LedgerOperation, Operation, PAGE_LENGTH_MAX, Request, Response,
};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use super::inbox::TransferPermit;

pub struct QueuedRequest {
    pub request: Request,
    pub cost: RequestCost,
    pub responder: Responder,
}

/// Estimates of what a request takes, known before it runs.
#[derive(Clone, Copy, Debug)]
pub struct RequestCost {
    pub is_write: bool,
    /// Time on the core thread, in units of about one transfer.
    pub work: u32,
    /// Memory for the request and all its responses.
    pub bytes: u32,
}

/// Returns responses to the connection of one request.
pub struct Responder {
    pub tag: u64,
    /// Bounded by `permits`.
    pub replies: mpsc::UnboundedSender<Reply>,
    pub permits: Permits,
    /// Released by the first response, which follows the entry that covered the request.
    pub transfer_permit: Cell<Option<TransferPermit>>,
}

/// The request's share of its connection's memory budget and, for a read, of the node's.
pub type Permits = [Option<OwnedSemaphorePermit>; 2];

pub struct Reply {
    pub frame: ResponseFrame,
    /// On the last reply, so that a client that does not read cannot send more requests.
    pub _permits: Permits,
}

impl Responder {
    pub fn new(tag: u64, replies: mpsc::UnboundedSender<Reply>) -> Self {
        Self { tag, replies, permits: Permits::default(), transfer_permit: Cell::new(None) }
    }

    pub fn send_update(&self, response: Response) {
        self.send_reply(response, Permits::default());
    }

    pub fn send_last(mut self, response: Response) {
        let permits = std::mem::take(&mut self.permits);
        self.send_reply(response, permits);
    }

    fn send_reply(&self, response: Response, permits: Permits) {
        self.transfer_permit.set(None);
        let frame = ResponseFrame { tag: self.tag, response };
        // The connection may have closed.
        let _ = self.replies.send(Reply { frame, _permits: permits });
    }
}

impl RequestCost {
    pub fn estimate(request: &Request) -> Self {
        let Request::Shard { operation, .. } = request else { return Self::for_status() };
        match operation {
            Operation::Ledger(operation) => Self::for_ledger(operation),
            Operation::History(HistoryQuery::GetTransfer { .. }) => Self::for_page(1, 0),
            Operation::History(HistoryQuery::GetTransfers { ids, .. }) => {
                Self::for_batch(false, ids.len(), 160)
            }
            Operation::History(
                HistoryQuery::GetEvents { limit, .. } | HistoryQuery::GetStatement { limit, .. },
            ) => Self::for_page(*limit, 96),
            Operation::GetShardStatus | Operation::GetClusterMap => Self::for_status(),
            Operation::UpdateClusterMap(_) => Self { is_write: true, ..Self::for_status() },
        }
    }

    fn for_ledger(operation: &LedgerOperation) -> Self {
        use LedgerOperation::*;
        match operation {
            Transfer { transfers, .. } => Self::for_batch(true, transfers.len(), 48),
            CreateAccounts { external_ids } => Self::for_batch(true, external_ids.len(), 256),
            Cancel { .. } | SetFrozen { .. } | ResumePair { .. } => Self::for_batch(true, 1, 0),
            GetAccounts { accounts } => Self::for_batch(false, accounts.len(), 192),
            FindAccounts { external_ids } => Self::for_batch(false, external_ids.len(), 256),
            GetQuote { .. } => Self::for_batch(false, 1, 0),
            GetBalances { limit, .. } => {
                Self::for_batch(false, PAGE_LENGTH_MAX.min(*limit) as usize / 64, 8 * 64)
            }
            GetBlocks { .. } => Self::for_page(1024, 48),
            Audit { .. } => Self::for_status(),
        }
    }

    fn for_batch(is_write: bool, length: usize, item_bytes: u32) -> Self {
        let length = length.min(BATCH_LENGTH_MAX) as u32;
        Self { is_write, work: 8 + length, bytes: 1024 + length * item_bytes }
    }

    /// The work on the core thread does not depend on `limit`.
    fn for_page(limit: u32, item_bytes: u32) -> Self {
        Self { is_write: false, work: 32, bytes: 1024 + limit.min(PAGE_LENGTH_MAX) * item_bytes }
    }

    fn for_status() -> Self {
        Self { is_write: false, work: 256, bytes: 64 << 10 }
    }
}
