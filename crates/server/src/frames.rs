//! Reads and writes the length-prefixed frames of `bursa_protocol::wire`.

use std::future::poll_fn;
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

/// A receiver that takes longer than the write timeout for one chunk is dropped.
const CHUNK_BYTES: usize = 1 << 20;
pub const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

pub struct FrameReader<R>(FramedRead<R, LengthDelimitedCodec>);

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub fn new(reader: R, frame_bytes_max: usize) -> Self {
        let mut codec = LengthDelimitedCodec::builder();
        Self(codec.little_endian().max_frame_length(frame_bytes_max).new_read(reader))
    }

    /// Returns the next value and its encoded size. The end of the stream is an error.
    ///
    /// Calls `on_partial_frame` whenever it has received a part of the frame and must wait for more.
    pub async fn read_frame<T: DeserializeOwned>(
        &mut self,
        mut on_partial_frame: impl FnMut(),
    ) -> io::Result<(T, usize)> {
        let mut reported_bytes = 0;
        let frame = poll_fn(|context| {
            let poll = self.0.poll_next_unpin(context);
            if poll.is_pending() && self.0.read_buffer().len() > reported_bytes {
                reported_bytes = self.0.read_buffer().len();
                on_partial_frame();
            }
            poll
        });
        let payload = frame.await.ok_or(io::ErrorKind::UnexpectedEof)??;
        Ok((decode_payload(&payload)?, payload.len()))
    }
}

pub fn decode_payload<T: DeserializeOwned>(payload: &[u8]) -> io::Result<T> {
    wire::decode_value(payload).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

pub struct FrameWriter<W> {
    writer: W,
    write_timeout: Duration,
    buffer: Vec<u8>,
}

impl<W: AsyncWrite + Unpin> FrameWriter<W> {
    pub fn new(writer: W, write_timeout: Duration) -> Self {
        Self { writer, write_timeout, buffer: Vec::new() }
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
        write_buffer(&mut self.writer, &self.buffer, self.write_timeout).await?;
        if self.buffer.capacity() > RETAINED_BYTES_MAX {
            self.buffer = Vec::new();
        }
        Ok(())
    }
}

pub async fn write_buffer(
    writer: &mut (impl AsyncWrite + Unpin),
    buffer: &[u8],
    write_timeout: Duration,
) -> io::Result<()> {
    for chunk in buffer.chunks(CHUNK_BYTES) {
        timeout(write_timeout, writer.write_all(chunk)).await??;
    }
    timeout(write_timeout, writer.flush()).await?
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn only_new_bytes_of_an_incomplete_frame_are_reported() {
        let (mut writer, reader) = tokio::io::duplex(1 << 20);
        let mut reader = FrameReader::new(reader, 1 << 20);
        let mut frame = Vec::new();
        wire::encode_frame(&vec![7_u8; 1000], &mut frame);
        let report_count = std::cell::Cell::new(0);
        let count_report = || report_count.set(report_count.get() + 1);

        writer.write_all(&frame).await.unwrap();
        reader.read_frame::<Vec<u8>>(count_report).await.unwrap();
        let mut read = std::pin::pin!(reader.read_frame::<Vec<u8>>(count_report));
        for (range, expected_count) in [(0..0, 0), (0..100, 1), (100..100, 1), (100..200, 2)] {
            writer.write_all(&frame[range]).await.unwrap();
            assert!(read.as_mut().now_or_never().is_none());
            assert_eq!(report_count.get(), expected_count);
        }
        writer.write_all(&frame[200..]).await.unwrap();
        assert_eq!(read.await.unwrap().0, [7; 1000]);
    }
}
