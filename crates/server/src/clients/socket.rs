//! A client's socket, which reports its activity and cannot monopolize its thread.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::pin::{Pin, pin};
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bursa_api::BODY_TIMEOUT;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

use super::read_pause::ReadPause;
use crate::connection_table::ConnectionSlot;

/// The thread's other connections get a turn after this many bytes.
const TURN_BYTES: usize = 128 << 10;

/// rustls reads 4 KiB at a time. This holds one of its records.
const READ_AHEAD_BYTES: usize = 17 << 10;

/// Fields drop in order, so the slot is free only once the descriptor is.
pub struct ClientSocket {
    stream: TcpStream,
    slot: ConnectionSlot,
    turn_bytes: usize,
    pause: ReadPause,
    /// Present while reads fill their buffers, with the unread range. So small requests are not copied.
    read_ahead: Option<(Box<[u8]>, Range<usize>)>,
    /// Whether closing the socket resets the connection, also if the process is killed.
    resets_on_close: bool,
    /// Present while a shutdown discards input.
    linger_timeout: Option<Pin<Box<Sleep>>>,
}

impl ClientSocket {
    pub fn new(stream: TcpStream, slot: ConnectionSlot) -> Self {
        Self {
            stream,
            slot,
            turn_bytes: 0,
            pause: ReadPause::default(),
            read_ahead: None,
            resets_on_close: false,
            linger_timeout: None,
        }
    }

    /// Fails if the client has closed the connection and no bytes are unread. It asks the kernel,
    /// since the runtime may not have polled a new socket yet.
    pub fn check_open(&self) -> io::Result<()> {
        match self.peek_input() {
            Ok(0) => Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => Err(error),
            _ => Ok(()),
        }
    }

    fn peek_input(&self) -> io::Result<usize> {
        SockRef::from(&self.stream).peek(&mut [MaybeUninit::uninit()])
    }

    /// Ends at the client's close or an error.
    fn poll_discard_input(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        let mut bytes = [MaybeUninit::uninit(); 16 << 10];
        loop {
            let mut buffer = ReadBuf::uninit(&mut bytes);
            let result = ready!(self.as_mut().poll_read(context, &mut buffer));
            if result.is_err() || buffer.filled().is_empty() {
                return Poll::Ready(());
            }
        }
    }

    fn poll_turn(&mut self, context: &mut Context) -> Poll<()> {
        if self.turn_bytes < TURN_BYTES {
            return Poll::Ready(());
        }
        self.turn_bytes = 0;
        // Unlike a plain wake-up, this lets the runtime poll the other sockets first.
        pin!(tokio::task::yield_now()).poll(context)
    }

    fn set_reset_on_close(&mut self, is_enabled: bool) -> io::Result<()> {
        if std::mem::replace(&mut self.resets_on_close, is_enabled) == is_enabled {
            return Ok(());
        }
        SockRef::from(&self.stream).set_linger(is_enabled.then_some(Duration::ZERO))
    }

    fn record_bytes(&mut self, length: usize) {
        self.turn_bytes += length;
        self.slot.record_activity(length);
    }
}

impl AsyncRead for ClientSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        ready!(self.poll_turn(context));
        let (start, Self { stream, read_ahead, pause, slot, .. }) =
            (buffer.filled().len(), &mut *self);
        ready!(pause.poll_end(context, &slot.connection.has_shed_read));
        pause.is_input_exhausted = true;
        if let Some((bytes, unread)) = read_ahead {
            if Range::is_empty(unread) {
                let mut ahead = ReadBuf::new(bytes);
                ready!(Pin::new(stream).poll_read(context, &mut ahead))?;
                *unread = 0..ahead.filled().len();
            }
            let length = unread.len().min(buffer.remaining());
            buffer.put_slice(&bytes[unread.start..][..length]);
            unread.start += length;
            read_ahead
                .take_if(|(bytes, unread)| Range::is_empty(unread) && unread.end < bytes.len());
        } else {
            ready!(Pin::new(stream).poll_read(context, buffer))?;
            if buffer.remaining() == 0 && buffer.filled().len() - start < READ_AHEAD_BYTES {
                *read_ahead = Some((vec![0; READ_AHEAD_BYTES].into(), 0..0));
            }
        }
        pause.is_input_exhausted = read_ahead.is_none() && buffer.remaining() > 0;
        self.record_bytes(buffer.filled().len() - start);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ClientSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_turn(context));
        let is_enabled = self.slot.connection.resets_unless_shut_down.load(Ordering::Relaxed);
        self.set_reset_on_close(is_enabled)?;
        let memory = self.slot.connection.get_memory();
        // On a fast link, one call would otherwise write a whole page.
        let mut total_bytes = 0;
        let count = slices.iter().take_while(|slice| {
            total_bytes += slice.len();
            total_bytes <= TURN_BYTES
        });
        let result = match (count.count(), slices) {
            (0, [first, ..]) => {
                Pin::new(&mut self.stream).poll_write(context, &first[..TURN_BYTES])
            }
            // `send` skips the file system layers that `writev` passes.
            (1, [first, ..]) => Pin::new(&mut self.stream).poll_write(context, first),
            (count, _) => Pin::new(&mut self.stream).poll_write_vectored(context, &slices[..count]),
        };
        let Poll::Ready(length) = result? else {
            memory.download.start_waiting();
            return Poll::Pending;
        };
        memory.download.record_progress(length);
        self.record_bytes(length);
        Poll::Ready(Ok(length))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// Writers flush once they have nothing left to send.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.slot.connection.get_memory().download.stop_waiting();
        Pin::new(&mut self.stream).poll_flush(context)
    }

    /// A close with unread input is a reset, which hides the response from a client that is still
    /// sending. So this waits for such a client to close first.
    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        if self.linger_timeout.is_none() {
            self.set_reset_on_close(false)?;
            ready!(Pin::new(&mut self.stream).poll_shutdown(context))?;
            // A head that is too long has no body yet.
            let has_input = self.peek_input().is_ok_and(|length| length > 0);
            if !has_input && !self.slot.connection.has_unread_body.load(Ordering::Relaxed) {
                return Poll::Ready(Ok(()));
            }
        }
        let timeout = self.linger_timeout.get_or_insert_with(|| Box::pin(sleep(BODY_TIMEOUT)));
        if timeout.as_mut().poll(context).is_pending() {
            ready!(self.poll_discard_input(context));
        }
        Poll::Ready(Ok(()))
    }
}
