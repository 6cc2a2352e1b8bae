//! The binaries of a rolling upgrade: their versions, the peer handshake, and an old one's exit.

use bursa_protocol::{ClusterVersion, NodeId, NodeVersions, UnsupportedVersion, VersionRange};

use super::{Cluster, Event, Step, Stop};

pub const OLD_BINARY: VersionRange =
    VersionRange { min: ClusterVersion::FIRST, max: ClusterVersion(ClusterVersion::LATEST.0 - 1) };

pub const NEW_BINARY: VersionRange = VersionRange::SUPPORTED;

impl Cluster {
    /// Returns the range of the node's next process.
    pub fn get_binary(&self, node: NodeId) -> VersionRange {
        self.machines[node as usize].binary.unwrap_or(self.options.node.versions)
    }

    /// Kills the node if it runs, and starts it again with a binary of that range.
    pub fn replace_binary(&mut self, node: NodeId, binary: VersionRange) {
        self.machines[node as usize].binary = Some(binary);
        if self.get_node(node).is_some() {
            self.stop_node(node, Stop::Kill);
            self.start_node(node);
        }
    }

    /// The operator gives a node that exits for its version the cluster's default binary, and starts it.
    pub(super) fn handle_version_exit(&mut self, node: NodeId, error: UnsupportedVersion) {
        self.counters.add("paths/exits of an old binary", 1);
        self.stop_node(node, Stop::Kill);
        if error.required > self.requested_version || error.supported == self.options.node.versions
        {
            return self
                .events
                .push(self.now, Event::Output(Step::Exited(node, error.to_string())));
        }
        self.machines[node as usize].binary = None;
        self.start_node(node);
    }

    /// Whether a packet passes. As on a server, only a new connection compares the versions, and the
    /// node that it refuses exits unless it is in contact with others.
    pub(super) fn run_handshake(&mut self, sender: NodeId, receiver: NodeId) -> bool {
        let (Some(own), Some(peer)) = (self.get_hello(sender), self.get_hello(receiver)) else {
            return true;
        };
        if own.supported == peer.supported {
            return true;
        }
        let connection = (receiver, self.get_boot_count(receiver));
        let process = self.machines[sender as usize].process.as_mut().expect("it has a hello");
        if own.is_compatible_with(peer) {
            process.connections.insert(connection);
        }
        if process.connections.contains(&connection) {
            return true;
        }
        if !process.node.is_in_contact() {
            process.version_refusal = own.check_peer(peer).err().or(process.version_refusal);
        }
        self.counters.add("paths/handshakes refused for their version", 1);
        false
    }

    fn get_hello(&self, node: NodeId) -> Option<NodeVersions> {
        let node = self.get_node(node)?;
        let NodeVersions { supported, fence } = node.get_versions();
        Some(NodeVersions { supported, fence: fence.max(node.get_map().target_cluster_version) })
    }
}
