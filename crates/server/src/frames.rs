//! Reads and writes the length-prefixed frames of `bursa_protocol::wire`.

use std::io;
use std::time::Duration;

use bursa_protocol::wire;
use futures::StreamExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};

/// Queued frames are coalesced into one write until it reaches this size.
pub const WRITE_BYTES_TARGET: usize = 256 << 10;

/// A buffer that one large frame grew beyond this is freed.
const RETAINED_BYTES_MAX: usize = 8 << 20;

/// A receiver that takes longer than `WRITE_TIMEOUT` for one chunk is dropped.
const CHUNK_BYTES: usize = 1 << 20;
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

pub struct FrameReader<R>(FramedRead<R, LengthDelimitedCodec>);

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub fn new(reader: R, frame_bytes_max: usize) -> Self {
        let mut codec = LengthDelimitedCodec::builder();
        Self(codec.little_endian().max_frame_length(frame_bytes_max).new_read(reader))
    }

    /// Returns the next value and its encoded size. The end of the stream is an error.
    pub async fn read_frame<T: DeserializeOwned>(&mut self) -> io::Result<(T, usize)> {
        let payload = self.0.next().await.ok_or(io::ErrorKind::UnexpectedEof)??;
        Ok((decode_payload(&payload)?, payload.len()))
    }
}

pub fn decode_payload<T: DeserializeOwned>(payload: &[u8]) -> io::Result<T> {
    wire::decode_value(payload).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

pub struct FrameWriter<W> {
    writer: W,
    buffer: Vec<u8>,
}

impl<W: AsyncWrite + Unpin> FrameWriter<W> {
    pub fn new(writer: W) -> Self {
        Self { writer, buffer: Vec::new() }
    }

    /// Writes `first`, together with the frames that `take_next` has ready.
    pub async fn write_frames<T: Serialize>(
        &mut self,
        first: T,
        mut take_next: impl FnMut() -> Option<T>,
    ) -> io::Result<()> {
        self.buffer.clear();
        wire::encode_frame(&first, &mut self.buffer);
        drop(first);
        while self.buffer.len() < WRITE_BYTES_TARGET
            && let Some(frame) = take_next()
        {
            wire::encode_frame(&frame, &mut self.buffer);
        }
        write_buffer(&mut self.writer, &self.buffer).await?;
        if self.buffer.capacity() > RETAINED_BYTES_MAX {
            self.buffer = Vec::new();
        }
        Ok(())
    }
}

pub async fn write_buffer(writer: &mut (impl AsyncWrite + Unpin), buffer: &[u8]) -> io::Result<()> {
    for chunk in buffer.chunks(CHUNK_BYTES) {
        timeout(WRITE_TIMEOUT, writer.write_all(chunk)).await??;
    }
    timeout(WRITE_TIMEOUT, writer.flush()).await?
}
