//! The retry policy of one request to a shard.

use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{
    Caller, NodeId, Operation, Request, RequestError, Response, ShardId, UnknownReason,
};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::backoff::Backoff;
use crate::pool::create_closed_error;
use crate::router::{Router, STALL_INTERVAL};
use crate::window::WindowPermit;
use crate::{Client, ClientError};

/// This many changes of leader are followed with no delay. More suggest a loop of stale hints.
const IMMEDIATE_REDIRECTS_MAX: u32 = 2;

const RETRY_DELAY_MAX: Duration = Duration::from_millis(250);

pub struct Attempts<'a> {
    router: &'a Arc<Router>,
    caller: Option<Caller>,
    shard: ShardId,
    leader: watch::Receiver<Option<NodeId>>,
    deadline: Instant,
    backoff: Backoff,
    needs_backoff: bool,
    redirect_count: u32,
    /// What to report if the deadline passes now.
    unknown_reason: UnknownReason,
    /// Held across resends until a leader accepts the transfers, so that later ones do not overtake.
    permit: Option<WindowPermit<'a>>,
}

/// How an attempt ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum AttemptEnd {
    /// The leader sent its last response.
    Answered,
    /// The request was not sent, or the node has dropped it.
    Refused,
    /// The request was sent and not answered, so it may still reach a leader later.
    Abandoned,
}

impl<'a> Attempts<'a> {
    pub fn new(client: &'a Client, shard: ShardId, deadline: Instant) -> Result<Self, ClientError> {
        let router = &client.router;
        let shard_count = router.get_shard_count();
        if shard >= shard_count {
            return Err(ClientError::from_invalid_argument(format!(
                "shard is {shard}, but must be below {shard_count}"
            )));
        }
        Ok(Self {
            router,
            caller: client.caller,
            shard,
            leader: router.subscribe_to_leader(shard),
            deadline,
            backoff: Backoff::new(RETRY_DELAY_MAX),
            needs_backoff: false,
            redirect_count: 0,
            unknown_reason: UnknownReason::Timeout,
            permit: None,
        })
    }

    pub fn set_unknown_reason(&mut self, reason: UnknownReason) {
        self.unknown_reason = reason;
    }

    /// Sends `operation` to the leader once, and passes each successful response to
    /// `on_response`. An error means that no further attempt should be made.
    pub async fn run_attempt(
        &mut self,
        operation: Operation,
        mut on_response: impl FnMut(Response) -> Result<(), ClientError>,
    ) -> Result<AttemptEnd, ClientError> {
        if std::mem::replace(&mut self.needs_backoff, true) {
            sleep_until(self.deadline.min(Instant::now() + self.backoff.take_delay())).await;
        }
        if let Operation::Ledger(operation) = &operation
            && let Some(transfers) = operation.get_transfers()
        {
            self.wait_for_window(transfers.len()).await?;
        }
        let node = self.wait_for_leader().await?;

        let (router, shard, caller) = (self.router, self.shard, self.caller);
        let mut is_sent = false;
        let mut permit = self.permit.take();
        let exchange = async {
            let request = match caller {
                Some(caller) => Request::Forwarded { shard, caller, operation },
                None => Request::Shard { shard, operation },
            };
            let mut responses = router.pool.send_request(node, request).await?;
            is_sent = true;
            loop {
                let response = match responses.receive_response().await {
                    None => return Err(create_closed_error(node)),
                    Some(Response::Failed(error)) => return Err(error.into()),
                    Some(response) => response,
                };
                if let Some(permit) = permit.take() {
                    permit.grow_window();
                }
                if response.is_last() {
                    return on_response(response);
                }
                on_response(response)?;
            }
        };
        let result = tokio::select! {
            biased;
            result = exchange => result,
            result = self.wait_for_replacement(node) => result.and(Err(create_closed_error(node))),
        };
        self.permit = permit;
        match result {
            Ok(()) => Ok(AttemptEnd::Answered),
            Err(error) => self.handle_failure(node, error, is_sent),
        }
    }

    fn handle_failure(
        &mut self,
        node: NodeId,
        error: ClientError,
        is_sent: bool,
    ) -> Result<AttemptEnd, ClientError> {
        match error {
            ClientError::NodeUnreachable { .. } => {
                self.redirect_request(node, None);
                if is_sent {
                    return Ok(AttemptEnd::Abandoned);
                }
            }
            ClientError::Request(RequestError::NotLeader { leader }) => {
                self.redirect_request(node, leader);
            }
            ClientError::Request(RequestError::Unavailable(_)) => self.redirect_request(node, None),
            ClientError::Request(RequestError::Overloaded) => {
                self.unknown_reason = UnknownReason::Overloaded;
                self.permit = self.permit.take().and_then(WindowPermit::shrink_window);
            }
            error => return Err(error),
        }
        Ok(AttemptEnd::Refused)
    }

    fn redirect_request(&mut self, failed: NodeId, hint: Option<NodeId>) {
        self.redirect_count += 1;
        self.needs_backoff = self.redirect_count > IMMEDIATE_REDIRECTS_MAX;
        self.unknown_reason = UnknownReason::NoLeader;
        self.router.report_failure(self.shard, failed, hint.filter(|_| !self.needs_backoff));
    }

    /// Waits for at most half of the remaining time. Under sustained overload, every batch would
    /// otherwise be sent just before its deadline, and none would be answered in time.
    async fn wait_for_window(&mut self, transfer_count: usize) -> Result<(), ClientError> {
        if self.permit.is_none() {
            let wait_max = self.deadline.saturating_duration_since(Instant::now()) / 2;
            let permit = self.router.get_window(self.shard).acquire(transfer_count);
            self.permit = Some(timeout(wait_max, permit).await.map_err(|_| {
                let has_leader = self.leader.borrow().is_some();
                self.unknown_reason =
                    if has_leader { UnknownReason::Overloaded } else { UnknownReason::NoLeader };
                self.create_timeout_error()
            })?);
        }
        Ok(())
    }

    async fn wait_for_leader(&mut self) -> Result<NodeId, ClientError> {
        while Instant::now() < self.deadline {
            if let Some(node) = *self.leader.borrow_and_update() {
                return Ok(node);
            }
            self.unknown_reason = UnknownReason::NoLeader;
            self.router.start_search(self.shard);
            // The wait is bounded because a search that had lost its subscribers may be ending.
            let _ = timeout_at(self.get_next_check(), self.leader.changed()).await;
        }
        Err(self.create_timeout_error())
    }

    /// Returns once a node other than `node` is the leader, or fails at the deadline.
    async fn wait_for_replacement(&mut self, node: NodeId) -> Result<(), ClientError> {
        loop {
            let next_check = self.get_next_check();
            let replacement = self.leader.wait_for(|leader| leader.is_some_and(|id| id != node));
            if timeout_at(next_check, replacement).await.is_ok() {
                return Ok(());
            }
            if next_check == self.deadline {
                return Err(self.create_timeout_error());
            }
            self.unknown_reason = UnknownReason::Timeout;
            self.router.start_search(self.shard);
        }
    }

    fn get_next_check(&self) -> Instant {
        self.deadline.min(Instant::now() + STALL_INTERVAL)
    }

    fn create_timeout_error(&self) -> ClientError {
        ClientError::Timeout { shard: self.shard, reason: self.unknown_reason }
    }
}
