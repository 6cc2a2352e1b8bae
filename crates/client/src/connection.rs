//! A stream of frames to one node, independent of the transport.

use std::io;

use bursa_protocol::wire::{self, RESPONSE_FRAME_BYTES_MAX, RequestFrame, ResponseFrame};
use bursa_protocol::{NodeId, NodeInfo};
use futures::StreamExt;
use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio_util::codec::LengthDelimitedCodec;

/// Frames queued in each direction. A full queue makes senders wait.
const QUEUE_LENGTH_MAX: usize = 1024;

/// Queued requests are coalesced into one write until it reaches this size.
const WRITE_BYTES_TARGET: usize = 256 << 10;

/// Opens connections to nodes.
pub trait Connector: Send + Sync {
    /// An error that wraps a `RequestError` is reported to the caller as that error.
    fn connect(&self, node: NodeId, info: &NodeInfo) -> BoxFuture<'static, io::Result<Connection>>;
}

/// The connection is closed when either channel is.
pub struct Connection {
    pub requests: mpsc::Sender<RequestFrame>,
    pub responses: mpsc::Receiver<ResponseFrame>,
}

impl Connection {
    /// Frames `stream` on a new task, which ends when the stream or the connection is closed.
    pub fn from_stream(stream: impl AsyncRead + AsyncWrite + Send + 'static) -> Self {
        let (requests, request_receiver) = mpsc::channel(QUEUE_LENGTH_MAX);
        let (response_sender, responses) = mpsc::channel(QUEUE_LENGTH_MAX);
        tokio::spawn(async move {
            let (reader, writer) = tokio::io::split(stream);
            tokio::select! {
                _ = write_requests(writer, request_receiver) => {}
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
) -> io::Result<()> {
    let mut buffer = Vec::new();
    while let Some(frame) = requests.recv().await {
        buffer.clear();
        wire::encode_frame(&frame, &mut buffer);
        while buffer.len() < WRITE_BYTES_TARGET
            && let Ok(frame) = requests.try_recv()
        {
            wire::encode_frame(&frame, &mut buffer);
        }
        writer.write_all(&buffer).await?;
        writer.flush().await?;
    }
    Ok(())
}

async fn read_responses(reader: impl AsyncRead + Unpin, responses: &mpsc::Sender<ResponseFrame>) {
    let mut payloads = LengthDelimitedCodec::builder()
        .little_endian()
        .max_frame_length(RESPONSE_FRAME_BYTES_MAX)
        .new_read(reader);
    while let Some(Ok(payload)) = payloads.next().await
        && let Ok(frame) = wire::decode_value(&payload)
        && responses.send(frame).await.is_ok()
    {}
}
