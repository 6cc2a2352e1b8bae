//! Carries a gateway's connection through a third node, while the direct link is blocked.
//!
//! After the handshake the gateway names the target as a little-endian `u32`. The relay opens a
//! gateway connection to it, confirms that with one byte, and then copies bytes in both directions.

use std::io;
use std::time::Duration;

use bursa_protocol::{NodeId, NodeInfo};
use futures::FutureExt;
use futures::future::select_ok;
use rand::seq::IteratorRandom;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::time::{Instant, sleep_until, timeout};

use super::handshake::{IncomingStream, OutgoingStream};
use super::{Network, Purpose, is_removed};

/// The time that the direct link has to itself.
const DETOUR_DELAY: Duration = Duration::from_secs(1);

const RELAY_COUNT: usize = 2;

/// The gateway then tries the direct link again.
const TUNNEL_LIFETIME: Duration = Duration::from_secs(60);

impl Network {
    /// Opens a gateway connection to `target`, through a random member if `info` does not answer.
    pub async fn dial_gateway(
        &self,
        target: NodeId,
        info: &NodeInfo,
    ) -> io::Result<OutgoingStream> {
        use io::ErrorKind::{HostUnreachable, NetworkUnreachable, TimedOut};
        let detour_time = Instant::now() + DETOUR_DELAY;
        let dial_directly = || self.dialer.dial_peer(target, info, Purpose::Gateway).boxed();
        let mut direct = dial_directly();
        tokio::select! {
            result = &mut direct => match result {
                Err(error) if matches!(error.kind(), TimedOut | HostUnreachable | NetworkUnreachable) => {
                    sleep_until(detour_time).await;
                    direct = dial_directly();
                }
                // A process that is down or refuses this node does so on every path.
                result => return result,
            },
            () = sleep_until(detour_time) => {}
        }
        let map = self.map.borrow().clone();
        let relays =
            map.get_members().filter(|&(node, _)| node != target && node != self.dialer.node);
        let relays = relays.choose_multiple(&mut rand::rng(), RELAY_COUNT);
        let tunnels =
            relays.into_iter().map(|(relay, info)| self.open_tunnel(relay, info, target).boxed());
        Ok(select_ok(tunnels.chain([direct])).await?.0)
    }

    async fn open_tunnel(
        &self,
        relay: NodeId,
        relay_info: &NodeInfo,
        target: NodeId,
    ) -> io::Result<OutgoingStream> {
        let mut stream = self.dialer.dial_peer(relay, relay_info, Purpose::Tunnel).await?;
        stream.write_u32_le(target).await?;
        stream.flush().await?;
        stream.read_u8().await?;
        Ok(stream)
    }

    pub(super) async fn serve_tunnel(
        &self,
        peer: NodeId,
        mut stream: IncomingStream,
    ) -> io::Result<()> {
        let relay_bytes = async {
            let target = stream.read_u32_le().await?;
            let map = self.map.borrow().clone();
            let info = map.get_members().find(|&(node, _)| node == target);
            let (_, info) = info.ok_or(io::ErrorKind::NotFound)?;
            let mut target_stream = self.dialer.dial_peer(target, info, Purpose::Gateway).await?;
            stream.write_u8(0).await?;
            stream.flush().await?;
            copy_bidirectional(&mut stream, &mut target_stream).await.map(drop)
        };
        // The target sees only this node, so it cannot refuse a removed gateway itself.
        let mut map = self.map.clone();
        tokio::select! {
            result = timeout(TUNNEL_LIFETIME, relay_bytes) => result.unwrap_or(Ok(())),
            _ = map.wait_for(|map| is_removed(map, peer)).map(drop) => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use bursa_protocol::{ClusterMap, LedgerConfig, NodeState};
    use tokio::net::TcpListener;
    use tokio::runtime::Handle;
    use tokio::sync::watch;

    use super::*;
    use crate::driver::Inbox;
    use crate::setup::{Host, InitOptions, NodeDirectory, get_node_directory, init_cluster};
    use crate::tls::Tls;

    #[tokio::test]
    async fn a_gateway_reaches_a_node_through_another_until_it_is_removed() {
        let directory = tempfile::tempdir().unwrap();
        let options = InitOptions {
            data_directory: directory.path().join("cluster"),
            hosts: vec![Host::loopback(); 3],
            base_port: 7400,
            ledger: LedgerConfig::new(1, 500),
            currency_decimals: 2,
            tls: false,
            tls_names: Default::default(),
            archive: None,
        };
        init_cluster(&options).unwrap();
        let load_node =
            |node| NodeDirectory::load(&get_node_directory(&options.data_directory, node)).unwrap();
        let mut map = ClusterMap::clone(&load_node(0).initial_map);
        let mut listeners = Vec::new();
        for info in &mut map.nodes {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            info.peer_port = listener.local_addr().unwrap().port();
            listeners.push(listener);
        }
        // Nothing accepts on node 0's port, so it stands for a blocked link to node 2.
        let blocked_info = map.nodes[0].clone();
        let (map_sender, map) = watch::channel(Arc::new(map));
        let [gateway, relay, target] = [0, 1, 2].map(|node| {
            let tls = Tls::new(node, &load_node(node).credentials).unwrap();
            let inbox = Arc::new(Inbox::new());
            Network::new(node, tls, map.clone(), inbox, Arc::default(), Handle::current())
        });

        let serve_relay = async {
            let socket = listeners[1].accept().await.unwrap().0;
            let (peer, _, purpose, stream) = relay.accept_peer(socket).await.unwrap();
            assert_eq!(purpose, Purpose::Tunnel);
            relay.serve_tunnel(peer, stream).await.unwrap();
        };
        let serve_target = async {
            let socket = listeners[2].accept().await.unwrap().0;
            let (_, _, purpose, mut stream) = target.accept_peer(socket).await.unwrap();
            assert_eq!(purpose, Purpose::Gateway);
            let request = stream.read_u8().await.unwrap();
            stream.write_u8(request + 1).await.unwrap();
            stream.flush().await.unwrap();
            stream
        };
        let use_gateway = async {
            let mut stream = gateway.dial_gateway(2, &blocked_info).await.unwrap();
            stream.write_u8(7).await.unwrap();
            stream.flush().await.unwrap();
            assert_eq!(stream.read_u8().await.unwrap(), 8);
            map_sender.send_modify(|map| Arc::make_mut(map).nodes[0].state = NodeState::Removed);
            timeout(TUNNEL_LIFETIME / 2, stream.read_u8()).await.unwrap().unwrap_err();
        };
        tokio::join!(serve_relay, serve_target, use_gateway);
    }
}
