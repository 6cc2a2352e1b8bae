//! A stream of frames to one node, independent of the transport.

use std::io;
use std::pin::pin;
use std::sync::Arc;

use bursa_protocol::wire::{self, RESPONSE_FRAME_BYTES_MAX, RequestFrame, ResponseFrame};
use bursa_protocol::{ClusterMap, NodeId, NodeInfo, Request, RequestError, Response};
use futures::StreamExt;
use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::Instant;
use tokio_util::codec::LengthDelimitedCodec;

use crate::Pacer;
use crate::write_queue::WriteQueue;

/// Frames queued in each direction. A full queue makes senders wait.
const QUEUE_LENGTH_MAX: usize = 1024;

/// Queued requests are coalesced into one write until it reaches this size.
const WRITE_BYTES_TARGET: usize = 256 << 10;

/// A write of this size amortizes its system call, so pacing does not apply to it.
const UNPACED_BYTES_MIN: usize = 4 << 10;

/// Opens connections to nodes.
pub trait Connector: Send + Sync {
    /// An error that wraps a `RequestError` is reported to the caller as that error.
    fn connect(&self, node: NodeId, info: &NodeInfo) -> BoxFuture<'static, io::Result<Connection>>;

    /// Fetches the map from an address that need not be a known member's, if the connector has one.
    fn fetch_endpoint_map(&self) -> BoxFuture<'_, Option<Arc<ClusterMap>>> {
        Box::pin(async { None })
    }

    /// Returns the nodes that are known to be slow or silent. Reads prefer other replicas.
    fn list_unhealthy_nodes(&self) -> Vec<NodeId> {
        Vec::new()
    }
}

/// The connection is closed when either channel is.
pub struct Connection {
    pub requests: mpsc::Sender<RequestFrame>,
    pub responses: mpsc::Receiver<ResponseFrame>,
}

impl Connection {
    /// Frames `stream` on a new task, which ends when the stream or the connection is closed.
    pub fn from_stream(stream: impl AsyncRead + AsyncWrite + Send + 'static) -> Self {
        Self::with_pacer(stream, Arc::default())
    }

    /// Like [`Self::from_stream`], but small writes wait for `pacer`. Requests then share a write,
    /// which saves CPU time at both ends.
    pub fn with_pacer(
        stream: impl AsyncRead + AsyncWrite + Send + 'static,
        pacer: Arc<Pacer>,
    ) -> Self {
        let (requests, request_receiver) = mpsc::channel(QUEUE_LENGTH_MAX);
        let (response_sender, responses) = mpsc::channel(QUEUE_LENGTH_MAX);
        tokio::spawn(async move {
            let (reader, writer) = tokio::io::split(stream);
            tokio::select! {
                _ = write_requests(writer, request_receiver, &pacer) => {}
                () = read_responses(reader, &response_sender) => {}
                () = response_sender.closed() => {}
            }
        });
        Self { requests, responses }
    }
}

async fn write_requests(
    mut writer: impl AsyncWrite + Unpin,
    mut requests: mpsc::Receiver<RequestFrame>,
    pacer: &Pacer,
) -> io::Result<()> {
    let (mut queue, mut buffer) = (WriteQueue::default(), Vec::new());
    loop {
        let mut is_due = !queue.is_empty();
        if !is_due {
            let Some(frame) = requests.recv().await else { return Ok(()) };
            is_due = is_paced(&frame);
            queue.push_frame(frame, Instant::now());
        }
        buffer.clear();
        is_due |= encode_queued_frames(&mut requests, &mut queue, &mut buffer);
        if !is_due && buffer.len() < UNPACED_BYTES_MIN {
            pacer.wait_for_flush().await;
            encode_queued_frames(&mut requests, &mut queue, &mut buffer);
        }
        let mut write = pin!(async {
            writer.write_all(&buffer).await?;
            writer.flush().await
        });
        // The time that a frame waits for a blocked socket must count against its timeout.
        loop {
            tokio::select! {
                biased;
                result = &mut write => break result?,
                Some(frame) = requests.recv(), if !queue.is_full() => {
                    queue.push_frame(frame, Instant::now());
                }
            }
        }
    }
}

/// A batch of reads has waited for the pacer already.
fn is_paced(frame: &RequestFrame) -> bool {
    matches!(frame.request, Request::Reads(_))
}

/// Returns whether it has received a frame that must not wait.
fn encode_queued_frames(
    requests: &mut mpsc::Receiver<RequestFrame>,
    queue: &mut WriteQueue,
    buffer: &mut Vec<u8>,
) -> bool {
    let (now, mut is_due) = (Instant::now(), false);
    while !queue.is_full()
        && let Ok(frame) = requests.try_recv()
    {
        is_due |= is_paced(&frame);
        queue.push_frame(frame, now);
    }
    queue.encode_frames(buffer, WRITE_BYTES_TARGET, now);
    is_due
}

async fn read_responses(reader: impl AsyncRead + Unpin, responses: &mpsc::Sender<ResponseFrame>) {
    let mut payloads = LengthDelimitedCodec::builder()
        .little_endian()
        .max_frame_length(RESPONSE_FRAME_BYTES_MAX)
        .new_read(reader);
    let mut fragments = Vec::new();
    let mut decoders = JoinSet::new();
    loop {
        let frame = tokio::select! {
            Some(decoded) = decoders.join_next() => match decoded {
                Ok(frame) => frame,
                Err(_) => return,
            },
            payload = payloads.next() => {
                let Some(Ok(payload)) = payload else { return };
                match wire::decode_fragment(&payload) {
                    None => decode_response(&payload),
                    Some(_) if fragments.len() > RESPONSE_FRAME_BYTES_MAX => return,
                    Some((fragment, is_last)) => {
                        fragments.extend_from_slice(fragment);
                        // Decoding a large response here would delay the small ones behind it.
                        if is_last {
                            let payload = std::mem::take(&mut fragments);
                            decoders.spawn_blocking(move || decode_response(&payload));
                        }
                        continue;
                    }
                }
            }
        };
        let Ok(frame) = frame else { return };
        if responses.send(frame).await.is_err() {
            return;
        }
    }
}

/// A response that only a later client knows fails its request, and no other. The request may have had
/// its effect.
fn decode_response(payload: &[u8]) -> Result<ResponseFrame, wire::DecodeError> {
    wire::decode_value(payload).or_else(|error| {
        let message = format!("the client may be too old for the node's response: {error}");
        let response = Response::Failed(RequestError::Unavailable(message));
        Ok(ResponseFrame { tag: wire::take_value(&mut &*payload)?, response })
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use bursa_protocol::{LedgerOperation, Operation};
    use tokio::io::{AsyncReadExt, DuplexStream, duplex};

    use super::*;

    struct Fixture {
        connection: Connection,
        node: DuplexStream,
    }

    impl Fixture {
        fn new(pacer: &Arc<Pacer>) -> Self {
            let (stream, node) = duplex(WRITE_BYTES_TARGET);
            Self { connection: Connection::with_pacer(stream, Arc::clone(pacer)), node }
        }

        /// Returns the size of the frame, which exceeds `account_count` bytes.
        async fn send_request(&self, account_count: usize) -> usize {
            let operation = LedgerOperation::GetAccounts { accounts: vec![0; account_count] };
            let request = Request::Shard { shard: 0, operation: Operation::Ledger(operation) };
            let (frame, mut bytes) = (RequestFrame::without_timeout(0, request), Vec::new());
            wire::encode_frame(&frame, &mut bytes);
            self.connection.requests.send(frame).await.unwrap();
            bytes.len()
        }

        async fn read_byte_count(&mut self) -> usize {
            self.node.read(&mut vec![0; WRITE_BYTES_TARGET]).await.unwrap()
        }
    }

    #[tokio::test]
    async fn an_unknown_response_fails_only_its_request() {
        let mut fixture = Fixture::new(&Arc::default());
        let known = ResponseFrame { tag: 6, response: Response::ShardFenced };
        let mut bytes = Vec::new();
        wire::encode_frame(&(5_u64, 1000_u32), &mut bytes);
        wire::encode_frame(&known, &mut bytes);
        fixture.node.write_all(&bytes).await.unwrap();
        let ResponseFrame { tag, response } = fixture.connection.responses.recv().await.unwrap();
        assert!(matches!((tag, response), (5, Response::Failed(RequestError::Unavailable(_)))));
        assert_eq!(fixture.connection.responses.recv().await, Some(known));
    }

    #[tokio::test(start_paused = true)]
    async fn the_requests_of_one_turn_share_a_write_and_wait_for_no_timer() {
        let (pacer, started_at) = (Arc::<Pacer>::default(), Instant::now());
        let mut fixture = Fixture::new(&pacer);
        let _open_requests = [(); 1000].map(|()| pacer.open_request());
        let first_bytes = fixture.send_request(1).await;
        // This task runs after the writer has received the first request.
        let requests = fixture.connection.requests.clone();
        let frame = RequestFrame::without_timeout(1, Request::GetClusterMap);
        let mut second_bytes = Vec::new();
        wire::encode_frame(&frame, &mut second_bytes);
        let reader = tokio::spawn(async move { fixture.read_byte_count().await });
        tokio::spawn(async move { tokio::spawn(async move { requests.send(frame).await }).await });
        assert_eq!(reader.await.unwrap(), first_bytes + second_bytes.len());
        assert_eq!(started_at.elapsed(), Duration::ZERO);
    }
}
