//! A client request on its way through the core thread.

use std::sync::Arc;
use std::time::Instant;

use bursa_budget::Reservation;
use bursa_protocol::ops::{
    ACCOUNT_BYTES, RequestCost, TRANSFER_STATUS_BYTES, UNCREDITED_TRANSFER_BYTES,
    UNDECIDED_TRANSFER_BYTES,
};
use bursa_protocol::wire::ResponseFrame;
use bursa_protocol::{Amount, Event, Request, Response, ShardId, TransferResult, TransferUpdates};
use futures::future::OptionFuture;
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::sleep_until;
use tokio_util::sync::CancellationToken;

use super::admission::TransferPermit;

/// The memory of an open request, besides its items.
pub const REQUEST_BYTES: usize = 1024;

pub const SHED_TRANSFER_BYTES: usize = size_of::<(u32, TransferResult)>();

pub struct QueuedRequest {
    pub request: Request,
    pub cost: RequestCost,
    pub responder: Responder,
}

/// The requests of one connection to one shard. Tokens get equal shares, and so do the flows of each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Flow {
    /// From `get_client_key`.
    pub token: u64,
    pub connection_id: u64,
    /// The client's connection to the gateway, for a forwarded request.
    pub origin_id: u64,
    pub shard: ShardId,
}

/// Returns responses to the connection of one request.
pub struct Responder {
    pub tag: u64,
    pub flow: Flow,
    /// Bounded by the permits.
    pub replies: mpsc::UnboundedSender<Reply>,
    pub permit: RequestPermit,
    pub transfer_permit: Option<TransferPermit>,
    /// Present for a read, which is dropped once its sender has stopped waiting.
    pub read_deadline: Option<Instant>,
    /// Present for a read that its sender can cancel.
    pub cancellation: Option<Arc<CancellationToken>>,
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
    /// Whether the request is a read whose answer nobody would take.
    pub fn is_abandoned(&self, now: Instant) -> bool {
        self.read_deadline.is_some_and(|deadline| now >= deadline || self.replies.is_closed())
            || self.cancellation.as_ref().is_some_and(|it| it.is_cancelled())
    }

    /// Returns once the connection has closed, or the request is a read that [`Self::is_abandoned`].
    pub async fn wait_for_abandonment(&self) {
        let deadline = OptionFuture::from(self.read_deadline.map(|it| sleep_until(it.into())));
        let cancellation = OptionFuture::from(self.cancellation.as_ref().map(|it| it.cancelled()));
        tokio::select! {
            () = self.replies.closed() => {}
            Some(()) = deadline => {}
            Some(()) = cancellation => {}
        }
    }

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
        if let Response::Reads(_) = response {
            return measure_page(response);
        }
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
        Response::Reads(reads) => {
            let page_bytes = reads.results.iter().map(|(_, response)| measure_page(response));
            size_of_val(&reads.results[..]) + page_bytes.sum::<usize>()
        }
        Response::Events(events) => events.capacity().max(1) * size_of::<Event>(),
        Response::Statement(Some(page)) => page.events.capacity().max(1) * size_of::<Event>(),
        Response::AnchoredStatement(statement) => {
            statement.page.as_ref().map_or(0, |page| page.events.capacity().max(1))
                * size_of::<Event>()
        }
        Response::Accounts(accounts) | Response::GroupedAccounts(accounts) => {
            accounts.len() * ACCOUNT_BYTES
        }
        Response::TransferStatuses(statuses) => statuses.len() * TRANSFER_STATUS_BYTES,
        Response::AccountStatuses(statuses) => size_of_val(&statuses[..]),
        Response::Balances(balances) => size_of_val(&balances[..]),
        Response::Blocks(blocks) => size_of_val(&blocks[..]),
        Response::Audit { capture: Some(capture), .. }
        | Response::AssetAudit { capture: Some(capture), .. } => {
            let receipt_count: usize = capture.outboxes.iter().map(|it| it.amounts.len()).sum();
            (receipt_count + capture.next_expected.len()) * size_of::<Amount>()
        }
        _ => 0,
    }
}
