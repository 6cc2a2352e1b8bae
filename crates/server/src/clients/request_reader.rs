//! Reads request frames, and reserves their memory as the bytes arrive.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bursa_budget::{ConnectionMemory, MemoryClass, Reservation};
use bursa_protocol::wire::REQUEST_FRAME_BYTES_MAX;
use tokio::io::{AsyncRead, AsyncReadExt, BufReader};
use tokio::time::timeout;

/// Also the most that is allocated for a frame of which nothing has arrived.
const BUFFER_BYTES: usize = 16 << 10;

/// A payload's buffer grows by this factor whenever it is full.
const GROWTH_FACTOR: usize = 4;

const PAYLOAD_TIMEOUT: Duration = Duration::from_secs(30);

pub struct RequestReader<R> {
    reader: BufReader<R>,
    memory: Arc<ConnectionMemory>,
}

pub struct Payload {
    pub bytes: Vec<u8>,
    /// Absent for a small payload.
    _reservation: Option<Reservation>,
}

impl<R: AsyncRead + Unpin> RequestReader<R> {
    pub fn new(reader: R, memory: Arc<ConnectionMemory>) -> Self {
        Self { reader: BufReader::with_capacity(BUFFER_BYTES, reader), memory }
    }

    /// The error kind is `InvalidData` for an oversized frame. The end of the stream is an error.
    pub async fn read_payload(&mut self) -> io::Result<Payload> {
        let length = self.reader.read_u32_le().await? as usize;
        if length > REQUEST_FRAME_BYTES_MAX {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!("it has {length} bytes"),
            ));
        }
        if length > BUFFER_BYTES {
            return timeout(PAYLOAD_TIMEOUT, self.read_large_payload(length)).await?;
        }
        let mut bytes = vec![0; length];
        self.reader.read_exact(&mut bytes).await?;
        Ok(Payload { bytes, _reservation: None })
    }

    async fn read_large_payload(&mut self, length: usize) -> io::Result<Payload> {
        let mut reservation = self.memory.force_reserve(BUFFER_BYTES);
        let mut bytes = Vec::with_capacity(BUFFER_BYTES);
        while bytes.len() < length {
            if bytes.len() == bytes.capacity() {
                let added_bytes = length.min(GROWTH_FACTOR * bytes.len()) - bytes.len();
                self.memory.upload.stop_waiting();
                let added = self.memory.reserve(MemoryClass::Request, added_bytes).await;
                reservation.merge(added.ok_or(io::ErrorKind::OutOfMemory)?);
                bytes.reserve_exact(added_bytes);
            }
            self.memory.upload.start_waiting();
            let mut rest = (&mut self.reader).take((length - bytes.len()) as u64);
            match rest.read_buf(&mut bytes).await? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                read_bytes => self.memory.upload.record_progress(read_bytes),
            }
        }
        self.memory.upload.stop_waiting();
        Ok(Payload { bytes, _reservation: Some(reservation) })
    }
}
