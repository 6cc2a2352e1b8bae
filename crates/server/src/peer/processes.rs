//! Admits one process per node: the one that the node's host name reaches. A replaced machine and a
//! drill's copy have the node's certificate too.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{NodeId, NodeInfo};
use tokio::sync::{Mutex, watch};
use tokio::time::timeout;

use super::handshake::{
    ACCEPTED, OutgoingStream, PROCESS_REPLACED, PROCESS_UNCONFIRMED, REPLACED_ERROR_KIND,
};
use super::{Dialer, Network, Purpose};

/// Below the timeout of the handshake that waits. A slower check still counts for the next one.
const CHECK_WAIT_TIMEOUT: Duration = Duration::from_secs(3);

/// The process id of an operator's command, which listens nowhere.
pub const OPERATOR_PROCESS_ID: u64 = 0;

/// The ids of one peer's processes.
#[derive(Default)]
pub struct PeerProcesses {
    admitted_id: watch::Sender<u64>,
    /// Keeps each redial from being logged. Locked during a check, so that the lanes of one process
    /// share it, and an older result never replaces a newer one.
    refused_id: Arc<Mutex<u64>>,
}

impl PeerProcesses {
    fn is_admitted(&self, process_id: u64) -> bool {
        process_id != OPERATOR_PROCESS_ID && *self.admitted_id.borrow() == process_id
    }
}

impl Network {
    pub(super) fn get_processes(&self, peer: NodeId) -> Arc<PeerProcesses> {
        Arc::clone(self.processes.lock().entry(peer).or_default())
    }

    /// Like [`Dialer::dial_peer`], but the connection fails once another process of `peer` is admitted.
    /// A replaced machine that is paused or still runs would keep it open, and receive what its
    /// successor waits for.
    pub(super) async fn dial_peer(
        &self,
        peer: NodeId,
        info: &NodeInfo,
        purpose: Purpose,
    ) -> io::Result<OutgoingStream> {
        let mut admitted_id = self.get_processes(peer).admitted_id.subscribe();
        let (process_id, mut stream) = self.dialer.dial_process(peer, info, purpose).await?;
        stream.get_mut().0.get_mut().add_abort_signal(Box::pin(async move {
            while admitted_id.changed().await.is_ok() && *admitted_id.borrow() == process_id {}
        }));
        Ok(stream)
    }

    /// Whether a connection that was accepted from `process_id` may still deliver packets. The core
    /// takes only a map from a node that its own map does not list.
    pub(super) fn can_receive_from(
        &self,
        peer: NodeId,
        processes: &PeerProcesses,
        process_id: u64,
    ) -> bool {
        processes.is_admitted(process_id) || peer as usize >= self.map.borrow().nodes.len()
    }

    /// Whether no listed peer vouches for the map. Each may have been replaced since, and the only
    /// replica of a shard renews the lease by itself, also on an image from before the cluster grew.
    fn may_have_old_map(&self) -> bool {
        self.token_lease.check_lease().is_err()
            || self.map.borrow().placement.iter().any(|nodes| nodes.len() == 1)
    }

    /// Returns the handshake's verdict on a process that has the certificate of `peer`.
    pub(super) async fn admit_process(
        &self,
        (peer, process_id): (NodeId, u64),
        purpose: Purpose,
        address: SocketAddr,
    ) -> u8 {
        let processes = self.get_processes(peer);
        if processes.is_admitted(process_id)
            || (process_id, purpose) == (OPERATOR_PROCESS_ID, Purpose::Gateway)
        {
            return ACCEPTED;
        }
        let Some(info) = self.map.borrow().nodes.get(peer as usize).cloned() else {
            let needs_map = matches!(purpose, Purpose::Packets(_)) && self.may_have_old_map();
            return if needs_map { ACCEPTED } else { PROCESS_UNCONFIRMED };
        };
        let dialer = Dialer { process_id, ..self.dialer.clone() };
        let check = async {
            let mut refused_id = Arc::clone(&processes.refused_id).lock_owned().await;
            let task = tokio::spawn(async move {
                let Err(error) = check_identity(&dialer, peer, &info, &processes).await else {
                    return ACCEPTED;
                };
                let is_replaced = error.kind() == REPLACED_ERROR_KIND;
                match (std::mem::replace(&mut *refused_id, process_id) == process_id, is_replaced) {
                    (true, _) => {}
                    (false, true) => {
                        tracing::warn!(peer, %address, "refused a machine that was replaced; stop its node")
                    }
                    (false, false) => {
                        tracing::warn!(peer, %address, host = info.host, %error, "refused a process, since its node's host name does not answer")
                    }
                }
                if is_replaced { PROCESS_REPLACED } else { PROCESS_UNCONFIRMED }
            });
            task.await.unwrap_or(PROCESS_UNCONFIRMED)
        };
        timeout(CHECK_WAIT_TIMEOUT, check).await.unwrap_or(PROCESS_UNCONFIRMED)
    }
}

/// Admits `dialer.process_id` in place of any other, if the address in `info` answers with it.
async fn check_identity(
    dialer: &Dialer,
    peer: NodeId,
    info: &NodeInfo,
    processes: &PeerProcesses,
) -> io::Result<()> {
    if !processes.is_admitted(dialer.process_id) {
        // An earlier address may be that of the machine that the process replaces.
        bursa_dial::refresh_host(&info.host).await?;
        dialer.dial_peer(peer, info, Purpose::IdentityCheck).await?;
        processes.admitted_id.send_replace(dialer.process_id);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::ErrorKind;

    use bursa_replica::Lane;
    use futures::FutureExt;
    use tokio::io::AsyncReadExt;

    use super::*;
    use crate::peer::test_network::{TestCluster, serve_handshakes};

    const PURPOSES: [Purpose; 3] =
        [Purpose::Packets(Lane::Control), Purpose::Gateway, Purpose::Tunnel];

    async fn dial_node_0(
        cluster: &TestCluster,
        dialer: &Dialer,
        purpose: Purpose,
    ) -> Result<(), ErrorKind> {
        let info = cluster.map.borrow().nodes[0].clone();
        dialer.dial_peer(0, &info, purpose).await.map(drop).map_err(|error| error.kind())
    }

    #[tokio::test]
    async fn only_the_process_at_the_address_of_its_node_is_admitted() {
        let (cluster, [listener_0, listener_1, _]) = TestCluster::create().await;
        let [acceptor, original, copy] = [0, 1, 1].map(|node| cluster.create_network(node));
        serve_handshakes(&acceptor, listener_0);
        let server = serve_handshakes(&original, Arc::clone(&listener_1));
        let is_admitted =
            |network: &Network| acceptor.get_processes(1).is_admitted(network.dialer.process_id);
        for purpose in PURPOSES {
            assert_eq!(
                dial_node_0(&cluster, &copy.dialer, purpose).await,
                Err(REPLACED_ERROR_KIND)
            );
            assert_eq!(dial_node_0(&cluster, &original.dialer, purpose).await, Ok(()));
        }
        assert_eq!([&original, &copy].map(|it| is_admitted(it)), [true, false]);

        server.abort();
        server.await.unwrap_err();
        serve_handshakes(&copy, listener_1);
        for purpose in PURPOSES {
            assert_eq!(dial_node_0(&cluster, &copy.dialer, purpose).await, Ok(()));
            assert_eq!(
                dial_node_0(&cluster, &original.dialer, purpose).await,
                Err(REPLACED_ERROR_KIND)
            );
        }
        assert_eq!([&original, &copy].map(|it| is_admitted(it)), [false, true]);
    }

    #[tokio::test]
    async fn a_connection_to_a_process_fails_once_its_successor_is_admitted() {
        let (cluster, [listener_0, listener_1, _]) = TestCluster::create().await;
        let [network, original, copy] = [0, 1, 1].map(|node| cluster.create_network(node));
        serve_handshakes(&network, listener_0);
        let info = cluster.map.borrow().nodes[1].clone();
        let mut streams = Vec::new();
        for process in [&original, &copy] {
            let accept_stream =
                async { process.accept_peer(listener_1.accept().await.unwrap().0).await.unwrap() };
            let (dialed, accepted) =
                tokio::join!(network.dial_peer(1, &info, Purpose::Gateway), accept_stream);
            streams.push((dialed.unwrap(), accepted));
            let server = serve_handshakes(process, Arc::clone(&listener_1));
            assert_eq!(dial_node_0(&cluster, &process.dialer, PURPOSES[0]).await, Ok(()));
            server.abort();
            server.await.unwrap_err();
        }
        let get_read_error = |(stream, _): &mut (OutgoingStream, _)| {
            Some(stream.read_u8().now_or_never()?.unwrap_err().kind())
        };
        let errors = Vec::from_iter(streams.iter_mut().map(get_read_error));
        assert_eq!(errors, [Some(ErrorKind::ConnectionAborted), None]);
    }

    #[tokio::test]
    async fn the_only_node_of_a_map_hears_an_unlisted_node_despite_its_lease() {
        let (cluster, [listener_0, _, _]) = TestCluster::create().await;
        let [acceptor, added] = [0, 2].map(|node| cluster.create_network(node));
        serve_handshakes(&acceptor, listener_0);
        cluster.map.send_modify(|map| {
            let map = Arc::make_mut(map);
            map.nodes.truncate(1);
            map.placement = vec![vec![0]];
        });
        acceptor.token_lease.renew_lease();
        assert_eq!(dial_node_0(&cluster, &added.dialer, PURPOSES[0]).await, Ok(()));
    }

    #[tokio::test]
    async fn a_process_is_refused_while_its_address_is_closed_or_silent() {
        let (cluster, [listener_0, closed_listener, _silent_listener]) =
            TestCluster::create().await;
        drop(closed_listener);
        serve_handshakes(&cluster.create_network(0), listener_0);
        for (node, purposes) in [(1, &PURPOSES[..]), (2, &PURPOSES[..1])] {
            let dialer = &cluster.create_network(node).dialer;
            for &purpose in purposes {
                assert_eq!(
                    dial_node_0(&cluster, dialer, purpose).await,
                    Err(ErrorKind::HostUnreachable)
                );
            }
        }
    }

    #[tokio::test]
    async fn an_operator_needs_no_address_and_sends_no_packets() {
        let (cluster, [listener_0, listener_1, _]) = TestCluster::create().await;
        let network = cluster.create_network(1);
        serve_handshakes(&cluster.create_network(0), listener_0);
        serve_handshakes(&network, listener_1);
        let dialer = Dialer { process_id: OPERATOR_PROCESS_ID, ..network.dialer.clone() };
        assert_eq!(dial_node_0(&cluster, &dialer, Purpose::Gateway).await, Ok(()));
        assert_eq!(dial_node_0(&cluster, &dialer, PURPOSES[0]).await, Err(REPLACED_ERROR_KIND));
    }

    #[tokio::test]
    async fn an_unlisted_node_is_heard_only_without_contact_and_until_it_is_listed() {
        let (cluster, [listener_0, _, _]) = TestCluster::create().await;
        let [acceptor, added] = [0, 2].map(|node| cluster.create_network(node));
        serve_handshakes(&acceptor, listener_0);
        let full_map = cluster.map.borrow().clone();
        cluster.map.send_modify(|map| Arc::make_mut(map).nodes.truncate(2));
        let can_receive =
            || acceptor.can_receive_from(2, &acceptor.get_processes(2), added.dialer.process_id);

        let refusal = Err(ErrorKind::HostUnreachable);
        assert_eq!(dial_node_0(&cluster, &added.dialer, Purpose::Gateway).await, refusal);
        assert_eq!(dial_node_0(&cluster, &added.dialer, PURPOSES[0]).await, Ok(()));
        assert!(can_receive());
        acceptor.token_lease.renew_lease();
        assert_eq!(dial_node_0(&cluster, &added.dialer, PURPOSES[0]).await, refusal);
        cluster.map.send_replace(full_map);
        assert!(!can_receive());
    }
}
