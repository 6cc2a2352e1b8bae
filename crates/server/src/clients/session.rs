//! The binary protocol on one connection: authorization, admission and replies.

use std::io;
use std::sync::Arc;

use bursa_client::Connection;
use bursa_protocol::wire::{REQUEST_FRAME_BYTES_MAX, RequestFrame, ResponseFrame};
use bursa_protocol::{ClusterMap, NodeId, Request, RequestError, Response};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{Semaphore, mpsc, watch};

use crate::driver::{Inbox, QueuedRequest, Reply, RequestCost, Responder};
use crate::frames::{FrameReader, FrameWriter};
use crate::peer::is_removed;
use crate::usage::UsageMonitor;

/// Memory for one connection's open requests and unsent replies. At the limit it is not read.
const CONNECTION_BYTES_MAX: usize = 128 << 20;

/// Memory for the open reads of all connections. At the limit, a read gets `Overloaded`.
const READ_BYTES_MAX: usize = 512 << 20;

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
}

/// The request side of one connection.
struct Session {
    sessions: Arc<Sessions>,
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
        Self { inbox, map, usage, read_budget: Arc::new(Semaphore::new(READ_BYTES_MAX)) }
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
        (Session { sessions: Arc::clone(self), principal, budget, replies }, receiver)
    }

    /// Adds what the core cannot know, and releases the request's permits.
    fn finish_reply(&self, mut reply: Reply) -> ResponseFrame {
        if let Response::NodeStatus(status) = &mut reply.frame.response {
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
            match reader.read_frame().await {
                Ok((frame, _)) => self.submit_request(frame).await,
                Err(error) if error.kind() == io::ErrorKind::InvalidData => break error,
                Err(error) => return Err(error),
            }
        };
        let message = format!(
            "a frame must hold one request of at most {REQUEST_FRAME_BYTES_MAX} bytes: {error}"
        );
        // The frame's tag is unknown.
        let responder = self.create_responder(u64::MAX);
        responder.send_last(Response::Failed(RequestError::Invalid(message)));
        Ok(())
    }

    async fn submit_request(&self, RequestFrame { tag, request }: RequestFrame) {
        let cost = RequestCost::estimate(&request);
        let mut responder = self.create_responder(tag);
        responder.permits[0] = Arc::clone(&self.budget).acquire_many_owned(cost.bytes).await.ok();
        let admission = self.authorize_request(&request).and_then(|()| {
            if !cost.is_write {
                let budget = Arc::clone(&self.sessions.read_budget);
                let permit = budget.try_acquire_many_owned(cost.bytes);
                responder.permits[1] = Some(permit.map_err(|_| RequestError::Overloaded)?);
            }
            Ok(())
        });
        match admission {
            Ok(()) => self.sessions.inbox.push_request(QueuedRequest { request, cost, responder }),
            Err(error) => responder.send_last(Response::Failed(error)),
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

    fn create_responder(&self, tag: u64) -> Responder {
        Responder { tag, replies: self.replies.clone(), permits: Default::default() }
    }
}
