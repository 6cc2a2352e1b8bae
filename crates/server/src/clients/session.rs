//! The binary protocol on one connection: authorization, admission and replies.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bursa_client::{Client, ClientError, Connection};
use bursa_protocol::wire::{REQUEST_FRAME_BYTES_MAX, RequestFrame, ResponseFrame, take_value};
use bursa_protocol::{
    ClusterMap, NodeId, ProcessUsage, Query, Request, RequestError, Response, ShardId,
};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{Semaphore, mpsc, watch};

use crate::driver::{Inbox, QueuedRequest, Reply, RequestCost, Responder};
use crate::frames::{FrameReader, FrameWriter, decode_payload};
use crate::peer::is_removed;
use crate::usage::UsageMonitor;

/// Memory for one connection's open requests and unsent replies. At the limit it is not read.
const CONNECTION_BYTES_MAX: usize = 128 << 20;

/// Memory for the open reads of all connections. At the limit, a read gets `Overloaded`.
const READ_BYTES_MAX: usize = 512 << 20;

/// What an unsent refusal takes of `CONNECTION_BYTES_MAX`.
const REFUSAL_BYTES: u32 = 1024;

const LOCAL_QUEUE_LENGTH_MAX: usize = 1024;

/// Who is at the other end of a connection.
#[derive(Clone, Copy)]
pub enum Principal {
    /// The digest of a bearer token.
    Token([u8; 32]),
    /// A gateway, which has checked its own client's token.
    Node(NodeId),
}

/// What all sessions of a node share.
pub struct Sessions {
    inbox: Arc<Inbox>,
    map: watch::Receiver<Arc<ClusterMap>>,
    usage: Arc<UsageMonitor>,
    read_budget: Arc<Semaphore>,
    next_connection_id: AtomicU64,
    /// Runs delegated queries. Set later, since it connects to its own node through `Sessions`.
    gateway: OnceLock<Client>,
}

/// The request side of one connection.
struct Session {
    sessions: Arc<Sessions>,
    connection_id: u64,
    principal: Principal,
    budget: Arc<Semaphore>,
    replies: mpsc::UnboundedSender<Reply>,
}

impl Sessions {
    pub fn new(
        inbox: Arc<Inbox>,
        map: watch::Receiver<Arc<ClusterMap>>,
        usage: Arc<UsageMonitor>,
    ) -> Self {
        let read_budget = Arc::new(Semaphore::new(READ_BYTES_MAX));
        Self {
            inbox,
            map,
            usage,
            read_budget,
            next_connection_id: AtomicU64::new(0),
            gateway: OnceLock::new(),
        }
    }

    pub fn set_gateway(&self, gateway: &Client) {
        self.gateway.get_or_init(|| gateway.clone());
    }

    /// Serves `stream` until it closes, sends a malformed frame or stops reading.
    pub async fn serve_stream(
        self: Arc<Self>,
        principal: Principal,
        stream: impl AsyncRead + AsyncWrite,
    ) {
        let (reader, writer) = tokio::io::split(stream);
        let (session, mut replies) = self.open_session(principal);
        let write_replies = async {
            let mut writer = FrameWriter::new(writer);
            while let Some(reply) = replies.recv().await {
                let take_next = || Some(self.finish_reply(replies.try_recv().ok()?));
                writer.write_frames(self.finish_reply(reply), take_next).await?;
            }
            Ok(())
        };
        if let Err(error) = tokio::try_join!(session.read_requests(reader), write_replies) {
            tracing::debug!(%error, "binary connection ended");
        }
    }

    /// Returns an in-process connection, which encodes nothing.
    pub fn connect_locally(self: Arc<Self>, principal: Principal) -> Connection {
        let (requests, mut request_receiver) = mpsc::channel(LOCAL_QUEUE_LENGTH_MAX);
        let (response_sender, responses) = mpsc::channel(LOCAL_QUEUE_LENGTH_MAX);
        let (session, mut replies) = self.open_session(principal);
        tokio::spawn(async move {
            while let Some(frame) = request_receiver.recv().await {
                session.submit_request(frame).await;
            }
        });
        tokio::spawn(async move {
            while let Some(reply) = replies.recv().await
                && response_sender.send(self.finish_reply(reply)).await.is_ok()
            {}
        });
        Connection { requests, responses }
    }

    fn open_session(
        self: &Arc<Self>,
        principal: Principal,
    ) -> (Session, mpsc::UnboundedReceiver<Reply>) {
        let (replies, receiver) = mpsc::unbounded_channel();
        let budget = Arc::new(Semaphore::new(CONNECTION_BYTES_MAX));
        let connection_id = self.next_connection_id.fetch_add(1, Ordering::Relaxed);
        (
            Session { sessions: Arc::clone(self), connection_id, principal, budget, replies },
            receiver,
        )
    }

    /// The permits of `responder` bound the number of these tasks.
    fn spawn_query(&self, query: Query, responder: Responder) {
        let Some(gateway) = self.gateway.get().cloned() else {
            let error = RequestError::Unavailable("the node is starting".into());
            return responder.send_last(Response::Failed(error));
        };
        tokio::spawn(async move {
            responder.send_last(match gateway.run_query(query).await {
                Ok(response) => response,
                Err(ClientError::Request(error)) => Response::Failed(error),
                Err(error) => Response::Failed(RequestError::Unavailable(error.to_string())),
            });
        });
    }

    /// Adds what the core cannot know, and releases the request's permits.
    fn finish_reply(&self, mut reply: Reply) -> ResponseFrame {
        // The status of a delegated query already has the usage of its own node.
        if let Response::NodeStatus(status) = &mut reply.frame.response
            && status.process == ProcessUsage::default()
        {
            status.process = self.usage.get_usage();
        }
        reply.frame
    }
}

impl Session {
    /// After a malformed frame it returns `Ok`, so that the open requests are still answered.
    async fn read_requests(self, reader: impl AsyncRead + Unpin) -> io::Result<()> {
        let mut reader = FrameReader::new(reader, REQUEST_FRAME_BYTES_MAX);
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
        let responder = Responder::new(u64::MAX, self.replies.clone());
        responder.send_last(Response::Failed(RequestError::Invalid(message)));
        Ok(())
    }

    /// Refuses excess transfers before decoding them, so that a refusal costs only the read.
    async fn read_request(
        &self,
        reader: &mut FrameReader<impl AsyncRead + Unpin>,
    ) -> io::Result<()> {
        let payload = reader.read_payload().await?;
        if let Some((tag, shard)) = peek_transfer_header(&payload)
            && !self.sessions.inbox.has_transfer_capacity(self.connection_id, shard)
        {
            let responder = self.create_responder(tag, REFUSAL_BYTES).await;
            responder.send_last(Response::Failed(RequestError::Overloaded));
        } else {
            self.submit_request(decode_payload(&payload)?).await;
        }
        Ok(())
    }

    async fn submit_request(&self, RequestFrame { tag, request }: RequestFrame) {
        let cost = RequestCost::estimate(&request);
        let mut responder = self.create_responder(tag, cost.bytes).await;
        let admission = self.authorize_request(&request).and_then(|()| {
            if !cost.is_write {
                let budget = Arc::clone(&self.sessions.read_budget);
                let permit = budget.try_acquire_many_owned(cost.bytes);
                responder.permits[1] = Some(permit.map_err(|_| RequestError::Overloaded)?);
            }
            Ok(())
        });
        match (admission, request) {
            (Ok(()), Request::Delegate(query)) => self.sessions.spawn_query(query, responder),
            (Ok(()), request) => self
                .sessions
                .inbox
                .push_request(self.connection_id, QueuedRequest { request, cost, responder }),
            (Err(error), _) => responder.send_last(Response::Failed(error)),
        }
    }

    /// Uses the current map, so that a revocation also applies to open connections.
    fn authorize_request(&self, request: &Request) -> Result<(), RequestError> {
        match self.principal {
            Principal::Node(node) if is_removed(&self.sessions.map.borrow(), node) => {
                Err(RequestError::Unauthorized)
            }
            Principal::Node(_) => Ok(()),
            Principal::Token(digest) => {
                let required = request.get_required_scope();
                let map = self.sessions.map.borrow();
                match map.tokens.iter().find(|token| token.digest == digest) {
                    Some(token) if token.scope >= required => Ok(()),
                    Some(_) => Err(RequestError::Forbidden { required }),
                    None => Err(RequestError::Unauthorized),
                }
            }
        }
    }

    /// Waits until the connection's memory budget has `bytes` free.
    async fn create_responder(&self, tag: u64, bytes: u32) -> Responder {
        let permit = Arc::clone(&self.budget).acquire_many_owned(bytes).await.ok();
        Responder { permits: [permit, None], ..Responder::new(tag, self.replies.clone()) }
    }
}

/// Returns the tag and the shard if `payload` starts like a `RequestFrame` of transfers.
fn peek_transfer_header(mut payload: &[u8]) -> Option<(u64, ShardId)> {
    // `Request::Shard`, `Operation::Ledger` and `LedgerOperation::Transfer` are each variant 0.
    match take_value(&mut payload).ok()? {
        (tag, 0_u32, shard, 0_u32, 0_u32) => Some((tag, shard)),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use bursa_protocol::wire::encode_value;
    use bursa_protocol::{HistoryQuery, LedgerOperation, Operation, Wait};

    use super::*;

    fn peek_operation(operation: Operation) -> Option<(u64, ShardId)> {
        let request = Request::Shard { shard: 300, operation };
        let mut payload = Vec::new();
        encode_value(&RequestFrame { tag: 1 << 40, request }, &mut payload);
        peek_transfer_header(&payload)
    }

    #[test]
    fn only_transfers_have_a_transfer_header() {
        let transfers = LedgerOperation::Transfer { transfers: Vec::new(), wait: Wait::Saved };
        assert_eq!(peek_operation(Operation::Ledger(transfers)), Some((1 << 40, 300)));
        let probe = LedgerOperation::GetBlocks { first_height: 0 };
        assert_eq!(peek_operation(Operation::Ledger(probe)), None);
        let query = HistoryQuery::GetEvents { first_index: 0, limit: 0 };
        assert_eq!(peek_operation(Operation::History(query)), None);
        assert_eq!(peek_transfer_header(&[]), None);
    }
}
