//! Carries a gateway's connection through a third node, while the direct link is blocked.
//!
//! After the handshake the gateway names the target as a little-endian `u32`. The relay opens a
//! gateway connection to it, confirms that with one byte, and then copies bytes in both directions.

use std::io;
use std::time::Duration;

use bursa_protocol::{NodeId, NodeInfo};
use futures::future::{BoxFuture, ready, select_ok};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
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
    /// Opens a gateway connection to `target`, through a random member if the link to `info` is blocked.
    pub async fn dial_gateway(
        &self,
        target: NodeId,
        info: &NodeInfo,
    ) -> io::Result<OutgoingStream> {
        use io::ErrorKind::{ConnectionRefused, HostUnreachable, NetworkUnreachable, TimedOut};
        let detour_time = Instant::now() + DETOUR_DELAY;
        let dial_directly = || self.dial_peer(target, info, Purpose::Gateway).boxed();
        let mut direct = dial_directly();
        tokio::select! {
            result = &mut direct => match result {
                Err(error) if matches!(error.kind(), TimedOut | HostUnreachable | NetworkUnreachable) => {
                    sleep_until(detour_time).await;
                    direct = dial_directly();
                }
                Err(error) if error.kind() == ConnectionRefused => {
                    return self.dial_after_refusal(target).await.ok_or(error);
                }
                // A process that refuses this node does so on every path.
                result => {
                    self.next_detours.lock().remove(&target);
                    return result;
                }
            },
            () = sleep_until(detour_time) => {}
        }
        Ok(select_ok(self.open_tunnels(target).chain([direct])).await?.0)
    }

    /// Both a firewall and a machine without the process refuse connections. A failover depends on that
    /// error being prompt, so only one dial per [`DETOUR_DELAY`] asks relays, until one of them succeeds.
    async fn dial_after_refusal(&self, target: NodeId) -> Option<OutgoingStream> {
        let now = Instant::now();
        {
            let mut next_detours = self.next_detours.lock();
            let next_detour = next_detours.entry(target).or_insert(now + DETOUR_DELAY);
            if now < *next_detour {
                return None;
            }
            *next_detour = now + DETOUR_DELAY;
        }
        let tunnels = FuturesUnordered::from_iter(self.open_tunnels(target));
        let stream = tunnels.filter_map(|result| ready(result.ok())).next().await?;
        self.next_detours.lock().insert(target, now);
        Some(stream)
    }

    fn open_tunnels(
        &self,
        target: NodeId,
    ) -> impl Iterator<Item = BoxFuture<'_, io::Result<OutgoingStream>>> {
        let map = self.map.borrow().clone();
        let relays =
            map.get_members().filter(|&(node, _)| node != target && node != self.dialer.node);
        let relays = relays.map(|(node, info)| (node, info.clone()));
        let relays = relays.choose_multiple(&mut rand::rng(), RELAY_COUNT).into_iter();
        relays.map(move |(relay, info)| {
            async move { self.open_tunnel(relay, &info, target).await }.boxed()
        })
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
    use tokio::net::{TcpListener, TcpSocket};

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
    async fn a_gateway_reports_a_refusal_at_first_and_then_reaches_the_node_through_another() {
        let (cluster, [gateway_listener, relay_listener, target_listener]) =
            TestCluster::create().await;
        let [gateway, relay, target] = [0, 1, 2].map(|node| cluster.create_network(node));
        serve_handshakes(&gateway, gateway_listener);
        serve_handshakes(&target, target_listener);
        tokio::spawn(async move {
            loop {
                let (socket, relay) = (relay_listener.accept().await.unwrap().0, relay.clone());
                tokio::spawn(async move {
                    if let Ok((peer, _, Purpose::Tunnel, stream)) = relay.accept_peer(socket).await
                    {
                        drop(relay.serve_tunnel(peer, stream).await);
                    }
                });
            }
        });
        // A port that is bound without listening refuses connections, as a firewall can.
        let rejecting_socket = TcpSocket::new_v4().unwrap();
        rejecting_socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let peer_port = rejecting_socket.local_addr().unwrap().port();
        let rejected_info = NodeInfo { peer_port, ..cluster.map.borrow().nodes[2].clone() };

        let error = gateway.dial_gateway(2, &rejected_info).await.map(drop).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
        tokio::time::sleep(DETOUR_DELAY).await;
        for _ in 0..2 {
            gateway.dial_gateway(2, &rejected_info).await.unwrap();
        }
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
