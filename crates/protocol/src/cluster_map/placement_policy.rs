//! The operator's settings that constrain the placement: the replica count, the leader zone and copysets.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{ClusterMap, ClusterVersion, Extension, NodeId, NodeState};

/// The first cluster version whose map has these settings.
pub const PLACEMENT_POLICY_VERSION: ClusterVersion = ClusterVersion(8);

/// The replicas of each shard, if the cluster has that many nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub enum ReplicaCount {
    #[default]
    Three = 3,
    Five = 5,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("replica_count is {0}, but must be 3 or 5")]
pub struct ReplicaCountError(String);

#[derive(Serialize, Deserialize)]
struct LeaderZone(Option<String>);

#[derive(Serialize, Deserialize)]
struct HasCopysets(bool);

impl Extension for HasCopysets {
    const TAG: u32 = 116;
}

impl Extension for ReplicaCount {
    const TAG: u32 = 114;
}

impl Extension for LeaderZone {
    const TAG: u32 = 115;
}

impl ReplicaCount {
    pub const fn get(self) -> usize {
        self as usize
    }
}

impl From<ReplicaCount> for u32 {
    fn from(count: ReplicaCount) -> Self {
        count as Self
    }
}

impl TryFrom<u32> for ReplicaCount {
    type Error = ReplicaCountError;

    fn try_from(count: u32) -> Result<Self, Self::Error> {
        match count {
            3 => Ok(Self::Three),
            5 => Ok(Self::Five),
            _ => Err(ReplicaCountError(count.to_string())),
        }
    }
}

impl FromStr for ReplicaCount {
    type Err = ReplicaCountError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse::<u32>().map_err(|_| ReplicaCountError(format!("{text:?}")))?.try_into()
    }
}

impl fmt::Display for ReplicaCount {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.get().fmt(formatter)
    }
}

impl ClusterMap {
    pub fn get_replica_count(&self) -> ReplicaCount {
        self.extensions.get().ok().flatten().unwrap_or_default()
    }

    /// Leaves the placement to the planner. Fails if the cluster has too few nodes for more replicas.
    pub fn set_replica_count(&mut self, count: ReplicaCount) -> Result<(), String> {
        let (previous, node_count) = (self.get_replica_count(), self.list_active_nodes().count());
        if count.get() > previous.get() && count.get() > node_count {
            return Err(format!(
                "replica_count is {count}, but the cluster has only {node_count} active nodes"
            ));
        }
        if count != previous {
            self.insert_setting(&count);
        }
        Ok(())
    }

    /// Returns the zone whose nodes should lead every shard.
    pub fn get_leader_zone(&self) -> Option<String> {
        self.extensions.get::<LeaderZone>().ok()??.0
    }

    /// Fails if no active node is in `zone`.
    pub fn set_leader_zone(&mut self, zone: Option<String>) -> Result<(), String> {
        if let Some(name) = &zone
            && self.list_active_nodes().all(|node| self.nodes[node as usize].zone != zone)
        {
            return Err(format!("leader_zone is {name:?}, but no active node is in that zone"));
        }
        if zone != self.get_leader_zone() {
            self.insert_setting(&LeaderZone(zone));
        }
        Ok(())
    }

    /// Whether each node shares its shards with only a few others. An upgrade leaves it off, since most
    /// replicas would move; `set-copysets` turns it on. See journal/copysets.md.
    pub fn has_copysets(&self) -> bool {
        matches!(self.extensions.get(), Ok(Some(HasCopysets(true))))
    }

    pub fn set_copysets(&mut self, is_enabled: bool) {
        if is_enabled != self.has_copysets() {
            self.insert_setting(&HasCopysets(is_enabled));
        }
    }

    pub fn list_active_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.get_members().filter(|(_, info)| info.state == NodeState::Active).map(|(node, _)| node)
    }

    /// A shard's placement may only change its length toward the replica count.
    pub(super) fn validate_placement(&self, previous: &Self) -> Result<(), String> {
        let count = self.extensions.get::<ReplicaCount>();
        let count = count.map_err(|_| "replica_count must be 3 or 5")?.unwrap_or_default().get();
        self.extensions.get::<LeaderZone>().map_err(|_| "leader_zone must be a string")?;
        if self.placement.len() != previous.placement.len() {
            return Err(format!("placement must list {} shards", previous.placement.len()));
        }
        for (shard, (nodes, previous)) in self.placement.iter().zip(&previous.placement).enumerate()
        {
            let length_min = previous.len().min(count);
            let length_max = previous.len().clamp(count, ReplicaCount::Five.get());
            let is_valid = |(index, node)| self.is_member(node) && !nodes[..index].contains(&node);
            if !(length_min..=length_max).contains(&nodes.len())
                || !nodes.iter().copied().enumerate().all(is_valid)
            {
                return Err(format!(
                    "shard {shard} is placed on nodes {nodes:?}, but needs {} distinct members",
                    previous.len()
                ));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LedgerConfig, NodeInfo};

    fn create_map(count: ReplicaCount, placed_count: NodeId) -> ClusterMap {
        let create_node = |node| NodeInfo {
            host: "127.0.0.1".into(),
            client_port: 0,
            peer_port: 0,
            zone: Some(format!("zone-{node}")),
            state: NodeState::Active,
        };
        let mut map = ClusterMap {
            nodes: (0..6).map(create_node).collect(),
            placement: vec![(0..placed_count).collect()],
            ..ClusterMap::new(Default::default(), LedgerConfig::new(1, 500))
        };
        map.set_replica_count(count).unwrap();
        map
    }

    #[test]
    fn a_placement_changes_its_length_only_toward_the_replica_count() {
        use ReplicaCount::{Five, Three};
        for (count, previous_length, expected_lengths) in
            [(Three, 3, 3..=3), (Three, 5, 3..=5), (Five, 4, 4..=5), (Five, 5, 5..=5)]
        {
            let previous = create_map(count, previous_length);
            let is_valid =
                |&length: &NodeId| create_map(count, length).validate_change(&previous).is_ok();
            assert!((0..=6).filter(is_valid).eq(expected_lengths), "{count}, {previous_length}");
        }
    }

    #[test]
    fn the_settings_need_their_cluster_version() {
        let (cluster_version, target_cluster_version) = Default::default();
        let previous = ClusterMap {
            cluster_version,
            target_cluster_version,
            ..create_map(ReplicaCount::Three, 3)
        };
        previous.validate_change(&previous).unwrap();
        let [mut first, mut second] = [previous.clone(), previous.clone()];
        first.set_replica_count(ReplicaCount::Five).unwrap();
        second.set_leader_zone(Some("zone-1".into())).unwrap();
        assert!([first, second].iter().all(|map| map.validate_change(&previous).is_err()));
    }

    #[test]
    fn the_settings_need_active_nodes() {
        let mut map = create_map(ReplicaCount::Three, 3);
        map.nodes[4..].iter_mut().for_each(|node| node.state = NodeState::Draining);
        assert!(map.set_replica_count(ReplicaCount::Five).unwrap_err().contains("only 4 active"));
        assert!(map.set_leader_zone(Some("zone-5".into())).unwrap_err().contains("zone-5"));
        assert!(map.extensions.is_empty());
    }
}
