//! Opens outgoing TCP connections, so that a slow nameserver delays only a process's first one to
//! each host, and fails none. See journal/dialing.md.

mod resolver;

use std::io;
use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::{self, FuturesUnordered};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::resolver::{Resolver, query_system};

/// How long an address may stay silent before the host's next one is tried as well (RFC 8305).
const ADDRESS_STAGGER: Duration = Duration::from_millis(250);

const CONCURRENT_PREFETCHES_MAX: usize = 32;

static RESOLVER: LazyLock<Resolver> = LazyLock::new(|| Resolver::new(Box::new(query_system)));

/// Connects to the first address of `host` that accepts. `connect_timeout` is per address, and
/// excludes the lookup. The error kind is `ConnectionRefused` if any address has refused.
pub async fn dial_host(host: &str, port: u16, connect_timeout: Duration) -> io::Result<TcpStream> {
    let mut addresses = resolve_host(host).await?;
    addresses.iter_mut().for_each(|address| address.set_port(port));
    connect_to_any(addresses, connect_timeout).await
}

/// Returns the addresses of `host`, with port 0. They are those of an earlier lookup if the
/// nameservers are slow or down.
pub async fn resolve_host(host: &str) -> io::Result<Vec<SocketAddr>> {
    RESOLVER.resolve_host(host).await
}

/// Waits for a lookup of `host`, for a dial that must not use earlier addresses.
pub async fn refresh_host(host: &str) -> io::Result<()> {
    RESOLVER.refresh_host(host).await
}

/// Starts the first lookup of `host`, and returns at once.
pub fn start_first_lookup(host: &str) {
    RESOLVER.start_first_lookup(host);
}

/// Returns at once unless the first lookup of `host` is running.
pub async fn wait_for_first_lookup(host: &str) {
    RESOLVER.wait_for_first_lookup(host).await;
}

/// Looks up `hosts` in advance, so that a failover waits for no nameserver.
pub async fn prefetch_hosts(hosts: Vec<String>) {
    let prefetch_host = |host: String| async move {
        start_first_lookup(&host);
        wait_for_first_lookup(&host).await;
    };
    stream::iter(hosts).for_each_concurrent(CONCURRENT_PREFETCHES_MAX, prefetch_host).await;
}

/// Limits `exchange`, which begins by dialing `host`, to `duration` from the end of the host's
/// first lookup. Later lookups delay no dial for long.
pub async fn limit_exchange<T>(
    host: &str,
    duration: Duration,
    exchange: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    RESOLVER.limit_exchange(host, duration, exchange).await
}

async fn connect_to_any(
    addresses: Vec<SocketAddr>,
    connect_timeout: Duration,
) -> io::Result<TcpStream> {
    let (mut addresses, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
    let mut failure = io::Error::from(io::ErrorKind::AddrNotAvailable);
    let connect =
        |address| async move { timeout(connect_timeout, TcpStream::connect(address)).await? };
    loop {
        attempts.extend(addresses.next().map(connect));
        match timeout(ADDRESS_STAGGER, attempts.next()).await {
            Ok(Some(Ok(socket))) => return Ok(socket),
            Ok(Some(Err(error))) if failure.kind() != io::ErrorKind::ConnectionRefused => {
                failure = error;
            }
            Ok(None) => return Err(failure),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[tokio::test]
    async fn a_dial_passes_silent_and_refusing_addresses() {
        let [silent, refusing] = [(); 2].map(|()| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            socket
        });
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses = [silent.local_addr(), refusing.local_addr(), listener.local_addr()];
        let addresses = addresses.map(Result::unwrap);
        // Linux drops the SYN for a listener whose backlog is full.
        let _silent = silent.listen(0).unwrap();
        let _queued = TcpStream::connect(addresses[0]).await.unwrap();

        let socket = connect_to_any(addresses.into(), Duration::from_secs(3600)).await.unwrap();
        assert_eq!(socket.peer_addr().unwrap(), addresses[2]);
        let error = connect_to_any(addresses[..2].into(), Duration::from_secs(1)).await;
        assert_eq!(error.unwrap_err().kind(), io::ErrorKind::ConnectionRefused);
    }
}
