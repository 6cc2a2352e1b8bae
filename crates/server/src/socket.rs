//! TCP listeners and socket options.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Context;
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tokio::net::{TcpListener, TcpStream};

/// Holds a connection attempt from every node of a large cluster.
const LISTEN_BACKLOG: i32 = 4096;

/// An idle connection is probed after this long, which frees those whose other end is gone.
const KEEPALIVE_TIME: Duration = Duration::from_secs(90);

/// Accepting fails while the process is out of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// rustls reads at most one record per call, so a buffer below it saves system calls.
pub const READ_BUFFER_BYTES: usize = 64 << 10;

/// Must be called within the runtime that will poll the listener.
pub fn bind_listener(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let bind = || {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        socket.listen(LISTEN_BACKLOG)?;
        TcpListener::from_std(socket.into())
    };
    bind().with_context(|| format!("cannot listen on {address}"))
}

pub async fn accept_connection(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(connection) => return connection,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// Registers `stream` with the current runtime, so that its events wake no other thread.
pub fn adopt_stream(stream: TcpStream) -> io::Result<TcpStream> {
    TcpStream::from_std(stream.into_std()?)
}

/// Makes the kernel close the connection once sent data is unacknowledged for `silence_timeout`.
/// That detects a silent peer at no cost in packets, long before TCP would give up.
pub fn configure_stream(stream: &TcpStream, silence_timeout: Duration) -> io::Result<()> {
    let socket = SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_TIME).with_interval(silence_timeout);
    socket.set_tcp_keepalive(&keepalive)?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(silence_timeout))?;
    Ok(())
}

/// Makes Linux acknowledge every second packet, until the stream pauses. It otherwise acknowledges each
/// one of a stream that has no replies, and a packet costs the same whatever it holds.
pub fn delay_acknowledgements(stream: &TcpStream) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    SockRef::from(stream).set_tcp_quickack(false)?;
    Ok(())
}

/// Also limits the unsent data in the kernel, which is megabytes for a client that stops reading.
pub fn configure_client_stream(stream: &TcpStream, silence_timeout: Duration) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    SockRef::from(stream).set_tcp_notsent_lowat(128 << 10)?;
    configure_stream(stream, silence_timeout)
}
