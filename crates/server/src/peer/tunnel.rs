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
        let dial_directly = || self.dial_peer(target, info, Purpose::Gateway).boxed();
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
        let mut stream = self.dial_peer(relay, relay_info, Purpose::Tunnel).await?;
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
            let mut target_stream = self.dial_peer(target, info, Purpose::Gateway).await?;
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

    use bursa_protocol::NodeState;
    use tokio::net::TcpListener;

    use super::*;
    use crate::peer::test_network::{TestCluster, serve_handshakes};

    async fn accept_stream(
        network: &Network,
        listener: &TcpListener,
    ) -> (NodeId, Purpose, IncomingStream) {
        let socket = listener.accept().await.unwrap().0;
        let (peer, _, purpose, stream) = network.accept_peer(socket).await.unwrap();
        (peer, purpose, stream)
    }

    #[tokio::test]
    async fn a_gateway_reaches_a_node_through_another_until_it_is_removed() {
        let (cluster, [gateway_listener, relay_listener, target_listener]) =
            TestCluster::create().await;
        let [gateway, relay, target] = [0, 1, 2].map(|node| cluster.create_network(node));
        serve_handshakes(&gateway, gateway_listener);
        // Nothing accepts on this port, so it stands for a blocked link to node 2.
        let blocked_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let peer_port = blocked_listener.local_addr().unwrap().port();
        let blocked_info = NodeInfo { peer_port, ..cluster.map.borrow().nodes[2].clone() };

        let serve_relay = async {
            let (peer, purpose, stream) = accept_stream(&relay, &relay_listener).await;
            serve_handshakes(&relay, relay_listener);
            assert_eq!(purpose, Purpose::Tunnel);
            relay.serve_tunnel(peer, stream).await.unwrap();
        };
        let serve_target = async {
            let (_, purpose, mut stream) = accept_stream(&target, &target_listener).await;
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
            cluster.map.send_modify(|map| Arc::make_mut(map).nodes[0].state = NodeState::Removed);
            timeout(TUNNEL_LIFETIME / 2, stream.read_u8()).await.unwrap().unwrap_err();
        };
        tokio::join!(serve_relay, serve_target, use_gateway);
    }
}
