//! The node's copy of the cluster map, and which other maps may change it.
//!
//! A map that was loaded at an unverified start may be that of a drill. It stays unverified, and gives
//! peers only addresses, until a verified map of at least its version replaces it. Only a leader that
//! has committed in its own term originates a verified map. Shard 0's leader supersedes any higher
//! version, so that replacement always comes, and a node's version never decreases.

use std::sync::Arc;

use bursa_protocol::{ClusterMap, MapRevision};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum MapState {
    /// The node started without state. The map of its configuration may list revoked tokens as valid.
    #[default]
    Initial,
    Unverified,
    Verified,
}

#[derive(Clone, Copy, Debug)]
pub enum MapSource {
    /// A leader on this node, or a peer whose map is verified.
    Verified,
    UnverifiedPeer,
    /// A local replica's state, which may be as old as the disk.
    Local,
}

/// What a peer needs to decide whether to send its map.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapSummary {
    state: MapState,
    revision: MapRevision,
    address_count: usize,
}

#[derive(Clone)]
pub struct NodeMap {
    map: Arc<ClusterMap>,
    revision: MapRevision,
    state: MapState,
    /// A peer's map with more nodes, which this node has not adopted. Without their addresses, it could
    /// not verify their replicas.
    address_source: Option<Arc<ClusterMap>>,
}

impl NodeMap {
    pub fn new(map: Arc<ClusterMap>, state: MapState) -> Self {
        Self { revision: map.get_revision(), map, state, address_source: None }
    }

    /// Returns the map that the node stores and sends.
    pub fn get_own(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    pub fn get_verified(&self) -> Option<&Arc<ClusterMap>> {
        (self.state == MapState::Verified).then_some(&self.map)
    }

    pub fn get_state(&self) -> MapState {
        self.state
    }

    /// Whether the cluster has added nodes that `committed` lacks, and no recovery has lost that change.
    pub fn has_nodes_missing_from(&self, committed: &ClusterMap) -> bool {
        let map = self.address_source.as_ref().unwrap_or(&self.map);
        map.nodes.len() > committed.nodes.len()
            && map.recovered_version >= committed.recovered_version
    }

    /// Returns the own map, with the further nodes of the address source.
    pub fn create_routing_map(&self) -> Arc<ClusterMap> {
        let Some(source) = &self.address_source else { return self.map.clone() };
        let mut map = ClusterMap::clone(&self.map);
        map.nodes.extend_from_slice(&source.nodes[map.nodes.len()..]);
        Arc::new(map)
    }

    pub fn get_summary(&self) -> MapSummary {
        let address_count = self.address_source.as_ref().unwrap_or(&self.map).nodes.len();
        MapSummary { state: self.state, revision: self.revision, address_count }
    }

    /// Whether this map would change that of `peer`.
    pub fn is_needed_by(&self, peer: MapSummary) -> bool {
        use MapState::*;
        let (version, peer_version) = (self.revision.version, peer.revision.version);
        let lacks_addresses = peer.address_count < self.map.nodes.len();
        match (self.state, peer.state) {
            (Initial, _) => false,
            (_, Initial) => true,
            (Unverified, _) => peer_version < version && lacks_addresses,
            // Without the address of shard 0's leader, it could not report its higher version.
            (Verified, Unverified) => peer_version <= version || lacks_addresses,
            (Verified, Verified) => peer.revision < self.revision,
        }
    }

    pub fn receive_map(&mut self, other: &Arc<ClusterMap>, source: MapSource) {
        use MapState::*;
        let own = self.map.clone();
        if other.cluster_id != own.cluster_id {
            return;
        }
        if self.is_fork_of(other) && self.state != Initial {
            // A verified fork would replace the peers' maps, and place every shard on this node alone.
            (self.state, self.address_source) = (Unverified, Some(other.clone()));
            return;
        }
        let is_fork = self.address_source.as_ref().is_some_and(|it| self.is_fork_of(it));
        // A local leader offers the fork again until its replica is abandoned.
        if is_fork
            && other.nodes.len() <= own.nodes.len()
            && other.recovered_version <= own.recovered_version
        {
            return;
        }
        match (source, self.state) {
            (MapSource::Verified, Verified) | (MapSource::Local, Initial | Unverified) => {
                self.merge_by_revision(other)
            }
            (MapSource::Verified, _) if other.version >= own.version => {
                self.state = Verified;
                // The fork may have confirmed revocations.
                let merged = match is_fork {
                    true => other.merge_permanent_changes(&own),
                    false => other.merge_lost_changes(&own),
                };
                self.set_map(other, merged);
            }
            (MapSource::Verified, _) | (MapSource::UnverifiedPeer, Initial) => {
                self.state = Unverified;
                self.merge_by_revision(other);
            }
            (MapSource::UnverifiedPeer, _) => {
                if may_have_missed_nodes(&own, other)
                    && other.nodes.len() > self.get_summary().address_count
                {
                    self.address_source = Some(other.clone());
                }
            }
            (MapSource::Local, Verified) => {
                if other.recovered_version == own.recovered_version && other.version >= own.version
                {
                    self.merge_by_revision(other);
                } else {
                    self.set_map(&own, own.merge_lost_changes(other));
                }
            }
        }
    }

    /// Whether the own map has one member, and has reached the version of `other` without its added
    /// nodes. That member then runs on an image from before the cluster grew.
    fn is_fork_of(&self, other: &ClusterMap) -> bool {
        other.version <= self.map.version
            && other.nodes.len() > self.map.nodes.len()
            && other.recovered_version >= self.map.recovered_version
            && self.map.get_members().count() == 1
    }

    /// Continues with the map of the higher revision, and the permanent changes of both.
    fn merge_by_revision(&mut self, other: &Arc<ClusterMap>) {
        let own = self.map.clone();
        if *other == own {
            return;
        }
        match other.get_revision() > self.revision {
            true => self.set_map(other, other.merge_permanent_changes(&own)),
            false => self.set_map(&own, own.merge_permanent_changes(other)),
        }
    }

    /// Continues with `merged`, or with `base` if the merge has added nothing to that.
    fn set_map(&mut self, base: &Arc<ClusterMap>, merged: Option<ClusterMap>) {
        let map = merged.map_or_else(|| base.clone(), Arc::new);
        if map != self.map {
            self.address_source.take_if(|source| !may_have_missed_nodes(&map, source));
            (self.revision, self.map) = (map.get_revision(), map);
        }
    }
}

/// Whether `other` lists further nodes that `map` may have missed, rather than superseded. A recovery
/// raises the version above that of every change that it has lost.
fn may_have_missed_nodes(map: &ClusterMap, other: &ClusterMap) -> bool {
    other.nodes.len() > map.nodes.len()
        && (other.version > map.version || map.may_have_lost_changes_of(other))
}

#[cfg(test)]
mod tests {
    use bursa_protocol::{Scope, TokenInfo};

    use super::*;
    use crate::test_fixtures;

    const DIGEST: [u8; 32] = [7; 32];

    fn create_map(version: u64, recovered_version: u64, is_revoked: bool) -> Arc<ClusterMap> {
        let token = TokenInfo { is_revoked, ..TokenInfo::new("shop".into(), Scope::Read, DIGEST) };
        let tokens = vec![token];
        Arc::new(ClusterMap { version, recovered_version, tokens, ..test_fixtures::create_map() })
    }

    #[test]
    fn an_unverified_map_keeps_its_revocation_only_if_a_recovery_can_have_lost_it() {
        for (own_recovered_version, recovered_version, is_kept) in [
            (0, 0, false),
            (100, 0, false),
            (100, 50, true),
            (20, 50, true),
            (0, 50, true),
            (50, 50, true),
        ] {
            let own = create_map(200, own_recovered_version, true);
            let mut map = NodeMap::new(own, MapState::Unverified);
            map.receive_map(&create_map(199, recovered_version, false), MapSource::Verified);
            assert_eq!((map.get_state(), map.get_own().version), (MapState::Unverified, 200));
            map.receive_map(&create_map(201, recovered_version, false), MapSource::Verified);
            assert_eq!(map.get_verified().unwrap().is_revoked(&DIGEST), is_kept);
        }
    }

    #[test]
    fn an_unverified_peer_supplies_only_addresses_and_only_until_its_version_is_superseded() {
        for state in [MapState::Unverified, MapState::Verified] {
            let own = create_map(1, 0, false);
            let mut other = ClusterMap::clone(&create_map(5, 0, true));
            other.nodes.push(other.nodes[0].clone());
            let peer = NodeMap::new(Arc::new(other), MapState::Unverified);
            let mut map = NodeMap::new(own.clone(), state);
            assert!(peer.is_needed_by(map.get_summary()));
            map.receive_map(peer.get_own(), MapSource::UnverifiedPeer);
            assert!(!peer.is_needed_by(map.get_summary()));
            let expected = ClusterMap { nodes: peer.get_own().nodes.clone(), ..(*own).clone() };
            assert_eq!((map.get_own(), &*map.create_routing_map()), (&own, &expected));

            let successor = create_map(6, 0, false);
            map.receive_map(&successor, MapSource::Verified);
            assert_eq!(map.create_routing_map(), successor);
        }
    }

    #[test]
    fn the_only_member_takes_the_added_nodes_of_a_lower_version_and_stays_unverified() {
        for source in [MapSource::Verified, MapSource::UnverifiedPeer] {
            let mut grown = ClusterMap::clone(&create_map(5, 0, false));
            grown.nodes = vec![grown.nodes[0].clone(); 3];
            let nodes = grown.nodes[..1].to_vec();
            let fork = Arc::new(ClusterMap { nodes, ..(*create_map(9, 0, true)).clone() });
            let mut map = NodeMap::new(fork.clone(), MapState::Verified);
            map.receive_map(&Arc::new(grown.clone()), source);
            map.receive_map(&fork, MapSource::Verified);
            assert!(map.has_nodes_missing_from(&fork), "source is {source:?}");
            assert_eq!(map.get_verified(), None);

            let successor = Arc::new(ClusterMap { version: 10, ..grown });
            map.receive_map(&successor, MapSource::Verified);
            let expected = ClusterMap { tokens: fork.tokens.clone(), ..(*successor).clone() };
            assert_eq!(map.get_verified(), Some(&Arc::new(expected)));
        }
    }

    #[test]
    fn a_local_replica_of_another_history_does_not_change_a_verified_map() {
        let own = create_map(5, 0, false);
        let mut map = NodeMap::new(own.clone(), MapState::Verified);
        for other in [create_map(101, 100, true), create_map(4, 0, true)] {
            map.receive_map(&other, MapSource::Local);
            assert_eq!(map.get_verified(), Some(&own));
        }
    }
}
