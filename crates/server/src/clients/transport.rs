//! Reads and writes a client's stream through buffers that a thread's connections share. Buffers
//! of their own would have left the cache between two requests.

use std::cell::RefCell;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

const READ_BUFFER_BYTES: usize = 32 << 10;

thread_local! {
    static READ_BUFFER: RefCell<Box<[u8]>> = RefCell::new(vec![0; READ_BUFFER_BYTES].into());
}

pub trait ClientStream: AsyncRead + AsyncWrite + Unpin + Send + 'static {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send + 'static> ClientStream for T {}

pub struct Transport<Stream> {
    pub stream: Stream,
    /// Received, but not processed yet.
    pub input: Vec<u8>,
    /// What `stream` has not taken yet.
    backlog: Vec<u8>,
    needs_flush: bool,
}

impl<Stream: ClientStream> Transport<Stream> {
    pub fn new(stream: Stream) -> Self {
        Self { stream, input: Vec::new(), backlog: Vec::new(), needs_flush: false }
    }

    /// Reads once, and passes all unprocessed input to `process`, which removes what it has used.
    /// Returns `None` at the end of the stream.
    pub fn poll_receive<T>(
        &mut self,
        context: &mut Context,
        process: impl FnOnce(&mut &[u8]) -> T,
    ) -> Poll<io::Result<Option<T>>> {
        READ_BUFFER.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(buffer);
            ready!(Pin::new(&mut self.stream).poll_read(context, &mut buffer))?;
            let mut bytes = buffer.filled();
            if bytes.is_empty() {
                return Poll::Ready(Ok(None));
            }
            if !self.input.is_empty() {
                self.input.extend_from_slice(bytes);
                return Poll::Ready(Ok(Some(self.process_input(process))));
            }
            let output = process(&mut bytes);
            self.input = bytes.to_vec();
            Poll::Ready(Ok(Some(output)))
        })
    }

    /// Like [`Self::poll_receive`], without a read.
    pub fn process_input<T>(&mut self, process: impl FnOnce(&mut &[u8]) -> T) -> T {
        let mut rest = &self.input[..];
        let output = process(&mut rest);
        if rest.len() < self.input.len() {
            self.input = rest.to_vec();
        }
        output
    }

    pub fn get_backlog_bytes(&self) -> usize {
        self.backlog.len()
    }

    /// Takes all of `bytes`, even if it returns `Pending`. It is ready once everything is flushed.
    pub fn poll_send(&mut self, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<()>> {
        let has_backlog = !self.backlog.is_empty();
        if has_backlog {
            self.backlog.extend_from_slice(bytes);
        }
        let mut rest = if has_backlog { &self.backlog } else { bytes };
        self.needs_flush |= !rest.is_empty();
        while !rest.is_empty()
            && let Poll::Ready(length) = Pin::new(&mut self.stream).poll_write(context, rest)?
        {
            if length == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            rest = &rest[length..];
        }
        if !has_backlog || rest.len() < self.backlog.len() {
            self.backlog = rest.to_vec();
        }
        if !self.backlog.is_empty() {
            return Poll::Pending;
        }
        if self.needs_flush {
            ready!(Pin::new(&mut self.stream).poll_flush(context))?;
            self.needs_flush = false;
        }
        Poll::Ready(Ok(()))
    }
}
