//! Simulates a network partition for a supervised node, without root or a proxy.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, MaybeDone, maybe_done};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// Beyond this, the sockets of a long partition are closed instead of held.
const HELD_SOCKET_COUNT_MAX: usize = 512;

/// After a longer gap, packets are acknowledged at once. A delay would save nothing, and would lengthen
/// the sender's estimate of the round trip.
const DELAYED_ACKNOWLEDGEMENT_GAP_MAX: Duration = Duration::from_millis(20);

/// While active, no peer socket reads, writes or closes, so peers observe only silence.
#[derive(Default)]
pub struct Partition {
    is_active: AtomicBool,
    held: Mutex<Held>,
}

#[derive(Default)]
struct Held {
    wakers: Vec<Waker>,
    sockets: Vec<TcpStream>,
}

impl Partition {
    pub fn start(&self) {
        self.is_active.store(true, Ordering::Relaxed);
    }

    pub fn end_partition(&self) {
        self.is_active.store(false, Ordering::Relaxed);
        let held = std::mem::take(&mut *self.held.lock());
        held.wakers.into_iter().for_each(Waker::wake);
    }

    fn is_active(&self) -> bool {
        self.is_active.load(Ordering::Relaxed)
    }

    fn poll_healed(&self, context: &Context) -> Poll<()> {
        if self.is_active() {
            let mut held = self.held.lock();
            // `heal` may have taken the wakers before the lock was acquired.
            if self.is_active() {
                if !held.wakers.iter().any(|waker| waker.will_wake(context.waker())) {
                    held.wakers.push(context.waker().clone());
                }
                return Poll::Pending;
            }
        }
        Poll::Ready(())
    }
}

/// A TCP stream that obeys a [`Partition`].
pub struct PeerSocket {
    /// Taken when dropped.
    socket: Option<TcpStream>,
    partition: Arc<Partition>,
    abort_signals: Vec<MaybeDone<BoxFuture<'static, ()>>>,
    last_read: Option<Instant>,
}

impl PeerSocket {
    pub fn new(socket: TcpStream, partition: &Arc<Partition>) -> Self {
        let partition = Arc::clone(partition);
        Self { socket: Some(socket), partition, abort_signals: Vec::new(), last_read: None }
    }

    /// See [`crate::socket::adopt_stream`]. After an error the socket must be dropped.
    pub fn move_to_current_runtime(&mut self) -> io::Result<()> {
        self.socket = self.socket.take().map(crate::socket::adopt_stream).transpose()?;
        Ok(())
    }

    /// Makes each read fail once `signal` has completed.
    pub fn add_abort_signal(&mut self, signal: BoxFuture<'static, ()>) {
        self.abort_signals.push(maybe_done(signal));
    }

    fn poll_socket(self: Pin<&mut Self>, context: &Context) -> Poll<Pin<&mut TcpStream>> {
        ready!(self.partition.poll_healed(context));
        Poll::Ready(Pin::new(self.get_mut().socket.as_mut().expect("it is not dropped")))
    }
}

impl Drop for PeerSocket {
    fn drop(&mut self) {
        let mut held = self.partition.held.lock();
        if self.partition.is_active() && held.sockets.len() < HELD_SOCKET_COUNT_MAX {
            held.sockets.extend(self.socket.take());
        }
    }
}

impl AsyncRead for PeerSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.abort_signals.iter_mut().any(|signal| signal.poll_unpin(context).is_ready()) {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        let last_read = self.last_read;
        let mut socket = ready!(self.as_mut().poll_socket(context));
        ready!(socket.as_mut().poll_read(context, buffer))?;
        let now = Instant::now();
        if last_read.is_some_and(|time| now - time <= DELAYED_ACKNOWLEDGEMENT_GAP_MAX) {
            crate::socket::delay_acknowledgements(&socket)?;
        }
        self.last_read = Some(now);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for PeerSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_socket(context)).poll_write(context, buffer)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffers: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_socket(context)).poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_socket(context)).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_socket(context)).poll_shutdown(context)
    }
}
