//! Divides the process's file descriptors, so that no port can take those that the disk needs.

use rustix::process::{Resource, getrlimit};

/// Each connection has buffers of up to 128 KiB, which no budget covers.
const CLIENT_CONNECTION_COUNT_MAX: usize = 8192;

/// Enough for a connection attempt from every node of a large cluster.
const PEER_HANDSHAKE_COUNT_MAX: usize = 1024;

const CONNECTION_COUNT_MIN: usize = 8;

/// Per peer and direction, besides one gateway connection per client thread. The few peers that are
/// catching up have more, which come out of the share of the files.
const PACKET_LANE_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConnectionLimits {
    pub client_count: usize,
    pub peer_handshake_count: usize,
}

impl ConnectionLimits {
    pub fn for_process(node_count: usize, client_thread_count: usize) -> Self {
        let limit = getrlimit(Resource::Nofile).current.and_then(|limit| limit.try_into().ok());
        let peer_count = node_count * 2 * (PACKET_LANE_COUNT + client_thread_count);
        Self::new(limit.unwrap_or(usize::MAX), peer_count)
    }

    /// Of what the peers leave, clients get a half, handshakes an eighth and files the rest.
    fn new(descriptor_count: usize, peer_count: usize) -> Self {
        let free_count = descriptor_count - peer_count.min(descriptor_count / 2);
        Self {
            client_count: (free_count / 2).clamp(CONNECTION_COUNT_MIN, CLIENT_CONNECTION_COUNT_MAX),
            peer_handshake_count: (free_count / 8)
                .clamp(CONNECTION_COUNT_MIN, PEER_HANDSHAKE_COUNT_MAX),
        }
    }
}
