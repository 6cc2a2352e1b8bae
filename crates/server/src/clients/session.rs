//! The binary protocol on one connection: authorization, admission and replies.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bursa_api::TokenLease;
use bursa_budget::{
    ANONYMOUS_CLIENT, ConnectionMemory, Encoders, MemoryBudget, MemoryClass, Reservation,
    get_client_key,
};
use bursa_client::{Client, ClientError, Connection};
use bursa_protocol::wire::{REQUEST_FRAME_BYTES_MAX, RequestFrame, ResponseFrame};
use bursa_protocol::{
    ArchiveStep, BATCH_LENGTH_MAX, BackupStep, Caller, ClusterMap, ClusterVersion, NodeId,
    ProcessUsage, Query, Request, RequestError, Response, SMALL_PAGE_BYTES_MAX, Scope, ShardId,
    VersionRange,
};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{Semaphore, mpsc, watch};

use super::frame_header::{ShardHeader, peek_unknown_request};
use super::open_reads::OpenReads;
use super::reply_writer::write_replies;
use super::request_reader::RequestReader;
use crate::driver::{
    Flow, Inbox, QueuedRequest, REQUEST_BYTES, Reply, RequestCost, RequestPermit, Responder,
    SHED_TRANSFER_BYTES, ShardQueues, TransferPermit,
};
use crate::frames::decode_payload;
use crate::peer::is_removed;
use crate::usage::UsageMonitor;

/// The open requests and unsent replies of a token's connection. At the limit it is not read.
const OPEN_REQUESTS_MAX: usize = 1 << 16;

const RESERVATION_RETRY_DELAY: Duration = Duration::from_millis(10);

/// Nothing else slows down a client that sends invalid frames. This limits it to 16 MB/s.
const INVALID_BYTE_PAUSE: Duration = Duration::from_nanos(60);

const OVERLOADED: Response = Response::Failed(RequestError::Overloaded);

const LOCAL_QUEUE_LENGTH_MAX: usize = 1024;

/// Who is at the other end of a connection.
#[derive(Clone, Copy)]
pub enum Principal {
    /// The digest of a bearer token.
    Token([u8; 32]),
    /// A gateway. It names the caller of each request that is not the node's own.
    Node(NodeId),
}

/// What all sessions of a node share.
pub struct Sessions {
    inbox: Arc<Inbox>,
    shard_queues: ShardQueues,
    map: watch::Receiver<Arc<ClusterMap>>,
    token_lease: Arc<TokenLease>,
    usage: Arc<UsageMonitor>,
    budget: Arc<MemoryBudget>,
    encoders: Encoders,
    next_connection_id: AtomicU64,
    /// Runs delegated queries. Set later, since it connects to its own node through `Sessions`.
    gateway: OnceLock<Client>,
}

/// The request side of one connection.
struct Session {
    sessions: Arc<Sessions>,
    connection_id: u64,
    principal: Principal,
    memory: Arc<ConnectionMemory>,
    /// Absent for a gateway, where one token could take them all. The budget limits each token instead.
    request_slots: Option<Arc<Semaphore>>,
    open_reads: Mutex<OpenReads>,
    replies: mpsc::UnboundedSender<Reply>,
}

impl Sessions {
    pub fn new(
        inbox: Arc<Inbox>,
        map: watch::Receiver<Arc<ClusterMap>>,
        token_lease: Arc<TokenLease>,
        usage: Arc<UsageMonitor>,
        budget: Arc<MemoryBudget>,
        encoders: Encoders,
    ) -> Self {
        let shard_queues = ShardQueues::new(map.borrow().ledger.shard_count, &inbox.node_queue);
        Self {
            inbox,
            shard_queues,
            map,
            token_lease,
            usage,
            budget,
            encoders,
            next_connection_id: AtomicU64::new(0),
            gateway: OnceLock::new(),
        }
    }

    pub fn get_budget(&self) -> &Arc<MemoryBudget> {
        &self.budget
    }

    pub fn set_gateway(&self, gateway: &Client) {
        self.gateway.get_or_init(|| gateway.clone());
    }

    /// Serves `stream` until it closes, sends a malformed frame or stops reading.
    pub async fn serve_stream(
        self: Arc<Self>,
        principal: Principal,
        client_version: ClusterVersion,
        memory: Arc<ConnectionMemory>,
        stream: impl AsyncRead + AsyncWrite,
    ) {
        let (reader, writer) = tokio::io::split(stream);
        let (session, replies) = self.open_session(principal, memory);
        let write_replies = write_replies(writer, replies, &self.encoders, |frame| {
            self.complete_frame(principal, frame);
            frame.response.downgrade_to(client_version);
        });
        if let Err(error) = tokio::try_join!(session.read_requests(reader), write_replies) {
            tracing::debug!(%error, "binary connection ended");
        }
    }

    /// Returns an in-process connection, which encodes nothing.
    pub fn connect_locally(self: Arc<Self>, principal: Principal) -> Connection {
        let (requests, mut request_receiver) = mpsc::channel(LOCAL_QUEUE_LENGTH_MAX);
        let (response_sender, responses) = mpsc::channel(LOCAL_QUEUE_LENGTH_MAX);
        let (session, mut replies) = self.open_session(principal, self.budget.add_connection());
        tokio::spawn(async move {
            while let Some(frame) = request_receiver.recv().await {
                session.submit_request(frame).await;
            }
        });
        tokio::spawn(async move {
            while let Some(mut reply) = replies.recv().await {
                self.complete_frame(principal, &mut reply.frame);
                if response_sender.send(reply.frame).await.is_err() {
                    return;
                }
            }
        });
        Connection { requests, responses }
    }

    fn open_session(
        self: &Arc<Self>,
        principal: Principal,
        memory: Arc<ConnectionMemory>,
    ) -> (Session, mpsc::UnboundedReceiver<Reply>) {
        // Clients refresh the map unasked, so its reads from this node are logged only here.
        if let Principal::Token(digest) = principal
            && let Some(token) = self.map.borrow().find_token(&digest)
            && token.scope == Scope::Admin
        {
            let action = "connect, and read the cluster map with its tokens";
            tracing::info!(token = token.name, action, "admin action");
        }
        let (replies, receiver) = mpsc::unbounded_channel();
        let session = Session {
            sessions: Arc::clone(self),
            connection_id: self.next_connection_id.fetch_add(1, Ordering::Relaxed),
            principal,
            memory,
            request_slots: matches!(principal, Principal::Token(_))
                .then(|| Arc::new(Semaphore::new(OPEN_REQUESTS_MAX))),
            open_reads: Mutex::default(),
            replies,
        };
        (session, receiver)
    }

    /// The permit of `responder` bounds the number of these tasks.
    fn spawn_query(&self, query: Query, principal: Principal, responder: Responder) {
        let Some(mut gateway) = self.gateway.get().cloned() else {
            let error = RequestError::Unavailable("the node is starting".into());
            return responder.send_last(Response::Failed(error));
        };
        // An audit raises the shard's epoch, which the shard limits by the caller's scope.
        if let (Query::Audit { .. }, Principal::Token(token_digest)) = (&query, principal) {
            let map_version = self.map.borrow().version;
            gateway = gateway.with_caller(Caller { token_digest, map_version, connection_id: 0 });
        }
        tokio::spawn(async move {
            let result = tokio::select! {
                result = gateway.run_query(query) => result,
                () = responder.wait_for_abandonment() => return,
            };
            responder.send_last(match result {
                Ok(response) => response,
                Err(ClientError::Request(error)) => Response::Failed(error),
                Err(error) => Response::Failed(RequestError::Unavailable(error.to_string())),
            });
        });
    }

    /// Adds what the core cannot know, and removes what `principal` may not see.
    fn complete_frame(&self, principal: Principal, frame: &mut ResponseFrame) {
        if let (Response::ClusterMap(map), Principal::Token(digest)) =
            (&mut frame.response, principal)
            && !map.tokens.iter().any(|token| token.digest == digest && token.scope == Scope::Admin)
        {
            Arc::make_mut(map).tokens.clear();
        }
        if let Principal::Token(digest) = principal
            && frame.response.needs_filter()
        {
            match self.map.borrow().find_token(&digest) {
                Some(token) => token.filter_response(&mut frame.response),
                None => frame.response = Response::Failed(RequestError::Unauthorized),
            }
        }
        // The status of a delegated query already has the usage of its own node.
        if let Response::NodeStatus(status) = &mut frame.response
            && status.process == ProcessUsage::default()
        {
            self.usage.complete_status(status);
            status.extensions.insert(&self.usage.core_count);
            self.shard_queues.complete_status(status);
            if let Some(gateway) = self.gateway.get() {
                status.extensions.insert(&gateway.get_shedding());
            }
        }
    }
}

impl Session {
    /// After a malformed frame it returns `Ok`, so that the open requests are still answered.
    async fn read_requests(self, reader: impl AsyncRead + Unpin) -> io::Result<()> {
        let mut reader = RequestReader::new(reader, Arc::clone(&self.memory));
        let error = loop {
            match self.read_request(&mut reader).await {
                Ok(()) => {}
                Err(error) if error.kind() == io::ErrorKind::InvalidData => break error,
                Err(error) => return Err(error),
            }
        };
        let message = format!(
            "a frame must hold one request of at most {REQUEST_FRAME_BYTES_MAX} bytes: {error}"
        );
        // The frame's tag is unknown.
        self.refuse_request(u64::MAX, RequestError::Invalid(message)).await;
        Ok(())
    }

    /// Refuses excess transfers before decoding them, so that a refusal costs only the read.
    async fn read_request(
        &self,
        reader: &mut RequestReader<impl AsyncRead + Unpin>,
    ) -> io::Result<()> {
        let payload = reader.read_payload().await?;
        let header = ShardHeader::peek(&payload.bytes);
        if let Some(ShardHeader { tag, timeout, shard, caller, transfer_count: Some(count) }) =
            header
            && let flow = self.get_flow(shard, caller.as_ref())
            && let Err(error) = self.sessions.shard_queues.check_header(flow, count, timeout)
        {
            self.refuse_request(tag, error).await;
            return Ok(());
        }
        let tag = match decode_payload(&payload.bytes) {
            Ok(frame) => {
                self.submit_request(frame).await;
                return Ok(());
            }
            Err(error) => header
                .map(|it| it.tag)
                .or_else(|| peek_unknown_request(&payload.bytes))
                .ok_or(error)?,
        };
        let message = format!(
            "the request is malformed, has a list of more than {BATCH_LENGTH_MAX} items, or is \
             unknown to this node, whose binary supports cluster version {}",
            VersionRange::SUPPORTED
        );
        self.refuse_request(tag, RequestError::Invalid(message)).await;
        let pause = INVALID_BYTE_PAUSE * payload.bytes.len() as u32;
        drop(payload);
        tokio::time::sleep(pause).await;
        Ok(())
    }

    async fn submit_request(&self, RequestFrame { tag, timeout_ms, request }: RequestFrame) {
        if matches!(request, Request::CancelRead) {
            return self.open_reads.lock().cancel_read(tag);
        }
        let mut request = match self.authorize_request(request) {
            Ok(request) => request,
            Err(error) => return self.refuse_request(tag, error).await,
        };
        let memory = self.get_request_memory();
        let (shard, caller) = match &request {
            Request::Shard { shard, .. } => (*shard, None),
            Request::Forwarded { shard, caller, .. } => (*shard, Some(caller)),
            // The small reads of several tokens count as the gateway's own.
            Request::Reads(batch) if batch.callers.len() == 1 => (0, batch.callers.first()),
            _ => (0, None),
        };
        caller.inspect(|caller| memory.set_client(&caller.token_digest));
        let flow = self.get_flow(shard, caller);
        let timeout = Duration::from_millis(timeout_ms.into());
        let (transfer_permit, shed) =
            match self.sessions.shard_queues.admit_request(flow, &mut request, timeout) {
                Ok(admitted) => admitted,
                Err(error) => {
                    drop(request);
                    return self.refuse_request(tag, error).await;
                }
            };
        let cost = RequestCost::estimate(&request);
        let shed_bytes = shed.as_ref().map_or(0, |shed| shed.results.len() * SHED_TRANSFER_BYTES);
        let is_large = cost.page_bytes > SMALL_PAGE_BYTES_MAX;
        let request_bytes =
            cost.request_bytes + shed_bytes + if is_large { 0 } else { cost.page_bytes };
        // Decoded columns are larger than their frame, so they never wait without a reservation.
        let class =
            if transfer_permit.is_some() { MemoryClass::Transfer } else { MemoryClass::Request };
        let Some(reservation) = memory.try_reserve(class, REQUEST_BYTES + request_bytes) else {
            drop((request, shed));
            let error =
                transfer_permit.map_or(RequestError::Overloaded, TransferPermit::shed_request);
            return self.refuse_request(tag, error).await;
        };
        let responder = self.create_responder(tag, flow, reservation).await;
        let read_deadline = request.is_replica_read().then(|| Instant::now() + timeout);
        let cancellation =
            (is_large && request.is_cancellable()).then(|| self.open_reads.lock().add_read(tag));
        let mut responder = Responder { transfer_permit, read_deadline, cancellation, ..responder };
        if let Some(updates) = shed {
            responder.send_shed_updates(updates);
        }
        if let Request::Delegate(query) = request {
            let Some(reservation) = memory.try_reserve(MemoryClass::Page, cost.page_bytes) else {
                return responder.send_last(OVERLOADED);
            };
            responder.permit.reservation.merge(reservation);
            return self.sessions.spawn_query(query, self.principal, responder);
        }
        let mut request = QueuedRequest { request, cost, responder };
        if !is_large {
            return self.sessions.inbox.push_request(request);
        }
        if let Some(reservation) = memory.try_reserve(MemoryClass::Page, cost.page_bytes) {
            request.responder.permit.reservation.merge(reservation);
            return self.sessions.inbox.push_request(request);
        }
        // The connection's other requests do not wait with this one.
        let sessions = Arc::clone(&self.sessions);
        tokio::spawn(async move {
            let reservation = tokio::select! {
                reservation = memory.reserve(MemoryClass::Page, cost.page_bytes) => reservation,
                () = request.responder.wait_for_abandonment() => None,
            };
            let Some(reservation) = reservation else {
                return request.responder.send_last(OVERLOADED);
            };
            request.responder.permit.reservation.merge(reservation);
            sessions.inbox.push_request(request);
        });
    }

    /// A gateway carries the requests of many clients, so each is accounted for by itself.
    fn get_request_memory(&self) -> Arc<ConnectionMemory> {
        match self.principal {
            Principal::Token(_) => Arc::clone(&self.memory),
            Principal::Node(_) => self.sessions.budget.add_connection(),
        }
    }

    fn get_flow(&self, shard: ShardId, caller: Option<&Caller>) -> Flow {
        let origin_id = caller.map_or(0, |caller| caller.connection_id);
        let token = match &self.principal {
            Principal::Token(digest) => get_client_key(digest),
            Principal::Node(_) => {
                caller.map_or(ANONYMOUS_CLIENT, |it| get_client_key(&it.token_digest))
            }
        };
        Flow { token, connection_id: self.connection_id, origin_id, shard }
    }

    /// Checks `request` against the node's current map, and names its caller for the shard.
    fn authorize_request(&self, request: Request) -> Result<Request, RequestError> {
        let map = self.sessions.map.borrow();
        let token_digest = match self.principal {
            Principal::Node(node) if is_removed(&map, node) => {
                // Its callers' tokens may be valid, and another node serves them.
                return Err(RequestError::Unavailable(format!("node {node} has been removed")));
            }
            Principal::Node(_) => return Ok(request),
            Principal::Token(digest) => digest,
        };
        // It changes nothing, and lets a client confirm the revocation of its own token.
        if let Request::Delegate(
            Query::ShardRevocation { digest, .. } | Query::NodeRevocation { digest, .. },
        ) = request
            && digest == token_digest
        {
            return Ok(request);
        }
        // The gateway may have admitted the connection by a map that the node has yet to receive.
        let token = match map.find_token(&token_digest) {
            Some(token) => token,
            None => {
                let map_version = self.sessions.gateway.get().map_or(0, |it| it.get_map().version);
                map.authenticate_caller(&Caller { token_digest, map_version, connection_id: 0 })?
            }
        };
        (token.authorize_request(&request))
            .inspect_err(|error| token.log_refusal(error, "a request of the binary protocol"))?;
        if let Some(action) = describe_admin_request(&request) {
            tracing::info!(token = token.name, action, "admin action");
        }
        match request {
            Request::Shard { shard, operation } => {
                let caller = Caller { token_digest, map_version: map.version, connection_id: 0 };
                Ok(Request::Forwarded { shard, caller, operation })
            }
            // A client needs the addresses to reach any other node.
            Request::GetClusterMap => Ok(request),
            Request::Backup { .. } | Request::ProbeArchive { .. } => {
                self.sessions.token_lease.check_lease().map(|()| request)
            }
            _ => self.sessions.token_lease.check_token(token).map(|()| request),
        }
    }

    /// Even a refusal takes memory, so this waits for it, and the connection is not read meanwhile.
    async fn refuse_request(&self, tag: u64, error: RequestError) {
        let memory = self.get_request_memory();
        let reservation = loop {
            match memory.reserve(MemoryClass::Request, REQUEST_BYTES).await {
                Some(reservation) => break reservation,
                None => tokio::time::sleep(RESERVATION_RETRY_DELAY).await,
            }
        };
        let responder = self.create_responder(tag, self.get_flow(0, None), reservation).await;
        responder.send_last(Response::Failed(error));
    }

    async fn create_responder(&self, tag: u64, flow: Flow, reservation: Reservation) -> Responder {
        let _slot = match &self.request_slots {
            Some(slots) => Arc::clone(slots).acquire_owned().await.ok(),
            None => None,
        };
        let (permit, replies) = (RequestPermit { reservation, _slot }, self.replies.clone());
        Responder {
            tag,
            flow,
            replies,
            permit,
            transfer_permit: None,
            read_deadline: None,
            cancellation: None,
        }
    }
}

/// Describes the admin requests that no shard's leader sees. An upload is polled, so it is logged
/// only through the step that precedes it.
fn describe_admin_request(request: &Request) -> Option<String> {
    match request {
        Request::ProbeArchive { config, step: ArchiveStep::Probe { .. }, .. } => {
            Some(format!("probe the store {:?}", config.url))
        }
        Request::ProbeArchive { config, step: ArchiveStep::WriteMoves { .. }, .. } => {
            Some(format!("record the archive's move {} in {:?}", config.get_sequence(), config.url))
        }
        Request::Backup { shard, request } if request.step == BackupStep::Arm => {
            Some(format!("copy shard {shard} to a store, as backup {}", request.backup))
        }
        _ => None,
    }
}
