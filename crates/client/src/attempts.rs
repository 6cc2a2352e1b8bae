//! The retry policy of one request to a shard.

use std::sync::Arc;
use std::time::Duration;

use bursa_budget::{StallCharge, get_client_key};
use bursa_protocol::{
    Caller, ClusterVersion, NodeId, Operation, Request, RequestError, Response, ShardId,
    UnknownReason,
};
use futures::future::BoxFuture;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::backoff::Backoff;
use crate::pool::create_closed_error;
use crate::router::{Router, STALL_INTERVAL};
use crate::{Client, ClientError, WriteLog};

/// This many changes of leader are followed with no delay. More suggest a loop of stale hints.
const IMMEDIATE_REDIRECTS_MAX: u32 = 2;

const RETRY_DELAY_MAX: Duration = Duration::from_millis(250);

/// A refusal that is older at the deadline is not reported, since the shard has had another fault.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(3);

/// A leader answers the transfers that it admits much sooner, unless they wait for a destination.
const STALLED_TRANSFER_AGE: Duration = Duration::from_secs(2);

pub struct Attempts<'a> {
    client: &'a Client,
    router: &'a Arc<Router>,
    caller: Option<Caller>,
    /// That of the call and that of the client. Only writes are recorded.
    write_logs: [Option<&'a WriteLog>; 2],
    shard: ShardId,
    leader: watch::Receiver<Option<NodeId>>,
    deadline: Instant,
    backoff: Backoff,
    needs_backoff: bool,
    /// The least delay before the next request.
    retry_after: Duration,
    redirect_count: u32,
    /// What to report if the deadline passes now.
    unknown_reason: UnknownReason,
    /// The time and the text of the latest `RequestError::Unavailable`.
    refusal: Option<(Instant, String)>,
    /// The start of the first attempt.
    started_at: Option<Instant>,
    has_transfers: bool,
    stall_charge: Option<StallCharge>,
    /// The node of the open request, and the time of that request.
    open_request: Option<(NodeId, Instant)>,
    /// How long a healthy leader may hold the request. It is not probed meanwhile.
    pub hold_time: Duration,
}

/// How one request to one node ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RequestEnd {
    /// The leader sent its last response.
    Answered,
    /// The node is overloaded, and has saved nothing. Zero stands for no hint.
    Shed { retry_after_ms: u32 },
    /// The request was not sent, or the node has dropped it since it does not lead.
    Redirected,
    /// The request was sent and not answered, so it may still reach a leader later.
    Abandoned,
}

impl<'a> Attempts<'a> {
    pub fn new(
        client: &'a Client,
        shard: ShardId,
        deadline: Instant,
        write_log: &'a WriteLog,
    ) -> Result<Self, ClientError> {
        let router = &client.router;
        client.validate_shard(shard)?;
        Ok(Self {
            client,
            router,
            caller: client.caller,
            write_logs: [Some(write_log), client.write_log.as_deref()],
            shard,
            leader: router.subscribe_to_leader(shard),
            deadline,
            backoff: Backoff::new(RETRY_DELAY_MAX),
            needs_backoff: false,
            retry_after: Duration::ZERO,
            redirect_count: 0,
            unknown_reason: UnknownReason::Timeout,
            refusal: None,
            started_at: None,
            has_transfers: false,
            stall_charge: None,
            open_request: None,
            hold_time: Duration::ZERO,
        })
    }

    /// Sends `operation` to the leader once, and passes each successful response to
    /// `on_response`. An error means that no further attempt should be made.
    pub async fn run_attempt(
        &mut self,
        operation: Operation,
        mut on_response: impl FnMut(Response) -> Result<(), ClientError>,
    ) -> Result<RequestEnd, ClientError> {
        if std::mem::replace(&mut self.needs_backoff, true) {
            let delay = self.backoff.take_delay().max(std::mem::take(&mut self.retry_after));
            sleep_until(self.deadline.min(Instant::now() + delay)).await;
        }
        if !is_known_to_all_nodes(&operation, self.router) {
            self.client.with_deadline(self.deadline).check_version(&operation).await?;
        }
        self.has_transfers =
            matches!(&operation, Operation::Ledger(it) if it.get_transfers().is_some());
        let node = self.wait_for_leader().await?;
        self.open_request = Some((node, Instant::now()));

        let Self { router, shard, caller, deadline, write_logs, .. } = *self;
        let is_write = operation.is_write();
        let write_logs = write_logs.into_iter().flatten().filter(|_| is_write);
        let mut is_sent = false;
        let exchange = async {
            let request = match caller {
                Some(caller) => Request::Forwarded { shard, caller, operation },
                None => Request::Shard { shard, operation },
            };
            let mut responses = router.pool.send_request(node, request, Some(deadline)).await?;
            is_sent = true;
            write_logs.clone().for_each(WriteLog::record_request);
            let mut has_response = false;
            loop {
                let response = match responses.receive_response().await {
                    None => return Err(create_closed_error(node)),
                    Some(Response::Failed(error)) => {
                        if !has_response {
                            write_logs.for_each(|log| log.record_refusal(&error));
                        }
                        return Err(error.into());
                    }
                    Some(response) => response,
                };
                has_response = true;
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
        if !matches!(result, Err(ClientError::Timeout { .. })) {
            self.open_request = None;
        }
        match result {
            Ok(()) => Ok(RequestEnd::Answered),
            Err(error) => self.handle_failure(node, error, is_sent),
        }
    }

    fn handle_failure(
        &mut self,
        node: NodeId,
        error: ClientError,
        is_sent: bool,
    ) -> Result<RequestEnd, ClientError> {
        match error {
            ClientError::NodeUnreachable { .. } => {
                self.redirect_request(node, None);
                if is_sent {
                    return Ok(RequestEnd::Abandoned);
                }
            }
            ClientError::Request(RequestError::NotLeader { leader }) => {
                self.redirect_request(node, leader);
            }
            ClientError::Request(RequestError::Unavailable(text)) => {
                self.refusal = Some((Instant::now(), text));
                self.redirect_request(node, None);
            }
            ClientError::Request(RequestError::Overloaded) => return Ok(self.record_shed(0)),
            ClientError::Request(RequestError::Shed { retry_after_ms }) => {
                return Ok(self.record_shed(retry_after_ms));
            }
            error => return Err(error),
        }
        Ok(RequestEnd::Redirected)
    }

    fn record_shed(&mut self, retry_after_ms: u32) -> RequestEnd {
        self.unknown_reason = UnknownReason::Overloaded;
        self.retry_after = Duration::from_millis(retry_after_ms.into());
        RequestEnd::Shed { retry_after_ms }
    }

    fn redirect_request(&mut self, failed: NodeId, hint: Option<NodeId>) {
        self.redirect_count += 1;
        self.needs_backoff = self.redirect_count > IMMEDIATE_REDIRECTS_MAX;
        self.unknown_reason = UnknownReason::NoLeader;
        self.router.report_failure(self.shard, failed, hint.filter(|_| !self.needs_backoff));
    }

    async fn wait_for_leader(&mut self) -> Result<NodeId, ClientError> {
        while self.may_wait(Instant::now()) {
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
        let mut hold_time = self.hold_time;
        loop {
            let next_check =
                self.deadline.min(self.get_next_check() + std::mem::take(&mut hold_time));
            let replacement = self.leader.wait_for(|leader| leader.is_some_and(|id| id != node));
            if timeout_at(next_check, replacement).await.is_ok() {
                return Ok(());
            }
            if !self.may_wait(next_check) {
                return Err(self.create_timeout_error());
            }
            self.unknown_reason = UnknownReason::Timeout;
            self.router.start_search(self.shard);
        }
    }

    /// Returns false at the deadline, or if the shard is stalled and has no room in the gateway's budget.
    /// Each request first waits for one check, since the shard's search needs a subscriber.
    fn may_wait(&mut self, now: Instant) -> bool {
        let age = now - *self.started_at.get_or_insert(now);
        if age >= STALL_INTERVAL
            && self.stall_charge.is_none()
            && let (Some(budget), Some(caller)) = (&self.client.budget, &self.caller)
            // Otherwise no other shard could use the memory.
            && self.router.get_shard_count() > 1
            && (self.router.is_stalled(self.shard) || self.has_transfers && age >= STALLED_TRANSFER_AGE)
        {
            let token = get_client_key(&caller.token_digest);
            self.stall_charge = budget.charge_stall(token, self.shard, self.client.held_memory);
            return self.stall_charge.is_some() && now < self.deadline;
        }
        now < self.deadline
    }

    fn get_next_check(&self) -> Instant {
        self.deadline.min(Instant::now() + STALL_INTERVAL)
    }

    fn create_timeout_error(&self) -> ClientError {
        let refusal = self.refusal.clone().filter(|(time, _)| time.elapsed() <= REFUSAL_LIFETIME);
        let refusal = refusal.map(|(_, text)| text);
        let reason = match self.unknown_reason {
            UnknownReason::NoLeader if refusal.is_some() => UnknownReason::ShardUnavailable,
            reason => reason,
        };
        ClientError::Timeout { shard: self.shard, reason, refusal }
    }
}

impl Drop for Attempts<'_> {
    /// A call that is dropped or times out before its first check must still have a silent leader
    /// verified, or calls with short deadlines would never leave it.
    fn drop(&mut self) {
        if let Some((node, sent_at)) = self.open_request
            && sent_at.elapsed() >= self.hold_time
            && self.router.pool.get_last_response_time(node) <= Some(sent_at)
            && Handle::try_current().is_ok()
        {
            self.router.start_search(self.shard);
        }
    }
}

impl Client {
    /// Refuses `operation` while a node may have an older binary, which would call it malformed.
    pub(crate) fn check_version(
        self,
        operation: &Operation,
    ) -> BoxFuture<'static, Result<(), ClientError>> {
        let required = operation.get_required_version();
        Box::pin(async move {
            // A gateway's node has stored the target before any shard activates it.
            let map = if self.caller.is_some() { self.get_map() } else { self.fetch_map().await? };
            if required > map.target_cluster_version {
                required.require_active(map.cluster_version)?;
            }
            Ok(())
        })
    }
}

/// Whether the cached map shows that every node can decode `operation`.
pub fn is_known_to_all_nodes(operation: &Operation, router: &Router) -> bool {
    let required = operation.get_required_version();
    required == ClusterVersion::FIRST || required <= router.pool.get_map().target_cluster_version
}
