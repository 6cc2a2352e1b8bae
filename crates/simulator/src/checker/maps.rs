//! Checks the cluster maps that nodes hold, without the product's merge.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bursa_protocol::{ArchiveMove, ClusterMap, NodeId, NodeState};

use crate::violation::{Verdict, require};

/// No map has this `recovered_version`.
const FOREIGN_HISTORY: u64 = u64::MAX;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum PermanentChange {
    Revocation([u8; 32]),
    Addition(NodeId),
    Removal(NodeId),
    Archive(uuid::Uuid),
    Move(ArchiveMove),
}

#[derive(Default)]
pub struct MapTrace {
    /// By version, the first verified map.
    maps: BTreeMap<u64, Arc<ClusterMap>>,
    /// For each change and each archive URL, the `recovered_version` of the maps that had it.
    histories: BTreeMap<PermanentChange, BTreeSet<u64>>,
    url_histories: BTreeMap<String, BTreeSet<u64>>,
    /// By node and boot count.
    versions: BTreeMap<(NodeId, u64), u64>,
    verified_maps: BTreeMap<(NodeId, u64), Arc<ClusterMap>>,
}

impl MapTrace {
    /// Precedes a loss, after which a node can merge any change so far.
    pub fn forget_maps(&mut self) {
        self.maps.clear();
        for histories in self.histories.values_mut().chain(self.url_histories.values_mut()) {
            histories.insert(FOREIGN_HISTORY);
        }
    }

    /// Lets nodes merge the changes of `map`, although its `recovered_version` may be the cluster's.
    pub fn add_foreign_map(&mut self, map: &ClusterMap) {
        self.record_changes(map, FOREIGN_HISTORY);
    }

    pub fn observe_version(&mut self, node: NodeId, boot_count: u64, version: u64) -> Verdict {
        let previous = self.versions.insert((node, boot_count), version).unwrap_or(0);
        require!(previous <= version, "one map", "node {node} went from {previous} to {version}");
        Ok(())
    }

    /// Requires that a process keeps its permanent changes, and that maps of one version differ only
    /// in permanent changes from another history.
    pub fn observe_verified_map(
        &mut self,
        node: NodeId,
        boot_count: u64,
        map: &Arc<ClusterMap>,
    ) -> Verdict {
        let previous = self.verified_maps.insert((node, boot_count), map.clone());
        if previous.as_ref().is_some_and(|previous| Arc::ptr_eq(previous, map)) {
            return Ok(());
        }
        let changes = list_changes(map);
        let is_kept = previous.as_ref().is_none_or(|previous| {
            list_changes(previous).is_subset(&changes)
                && previous.cluster_version <= map.cluster_version
                && previous.target_cluster_version <= map.target_cluster_version
        });
        require!(is_kept, "one map", "node {node} went from {previous:?} to {map:?}");
        let expected = self.maps.entry(map.version).or_insert_with(|| map.clone()).clone();
        let is_equal = *map == expected || self.is_merge(&expected, map);
        require!(is_equal, "one map", "node {node} has {map:?}, not {expected:?}");
        self.record_changes(map, map.recovered_version);
        Ok(())
    }

    fn record_changes(&mut self, map: &ClusterMap, history: u64) {
        for change in list_changes(map) {
            self.histories.entry(change).or_default().insert(history);
        }
        if let Some(archive) = &map.archive {
            self.url_histories.entry(archive.url.clone()).or_default().insert(history);
        }
    }

    fn is_merge(&self, first: &ClusterMap, second: &ClusterMap) -> bool {
        let is_foreign = |histories: Option<&BTreeSet<u64>>| {
            histories.is_some_and(|it| it.iter().any(|&other| other != first.recovered_version))
        };
        let (first_changes, second_changes) = (list_changes(first), list_changes(second));
        let mut changes = first_changes.symmetric_difference(&second_changes);
        let mut archives = [first, second].into_iter().filter_map(|map| map.archive.as_ref());
        changes.all(|change| is_foreign(self.histories.get(change)))
            && (first.archive == second.archive
                || archives.any(|archive| is_foreign(self.url_histories.get(&archive.url))))
            && (&first.placement, first.last_backup_unix_ms, first.recovered_version)
                == (&second.placement, second.last_backup_unix_ms, second.recovered_version)
            && (first.nodes.iter().zip(&second.nodes)).all(|(left, right)| {
                left == right || has_removal(left.state) != has_removal(right.state)
            })
            && has_tokens_of(first, second)
            && has_tokens_of(second, first)
    }
}

fn has_removal(state: NodeState) -> bool {
    matches!(state, NodeState::Removing | NodeState::Removed)
}

/// A merge adds no valid token.
fn has_tokens_of(map: &ClusterMap, other: &ClusterMap) -> bool {
    other.get_valid_tokens().all(|token| map.tokens.iter().any(|it| it.digest == token.digest))
}

fn list_changes(map: &ClusterMap) -> BTreeSet<PermanentChange> {
    use PermanentChange::*;
    let revocations = map.tokens.iter().filter(|it| it.is_revoked).map(|it| Revocation(it.digest));
    let removed = (0..).zip(&map.nodes).filter(|(_, node)| has_removal(node.state));
    let moves = map.archive.iter().flat_map(|archive| archive.moves.iter().cloned().map(Move));
    revocations
        .chain(moves)
        .chain((0..map.nodes.len() as NodeId).map(Addition))
        .chain(removed.map(|(node, _)| Removal(node)))
        .chain(map.archive.iter().map(|archive| Archive(archive.id)))
        .collect()
}

#[cfg(test)]
mod tests {
    use bursa_protocol::{LedgerConfig, Scope, TokenInfo};

    use super::*;
    use crate::{Cluster, ClusterOptions, create_archive_config, create_node_info};

    const RECOVERED_VERSION: u64 = 1 << 62;

    type Change = fn(&mut ClusterMap);

    const PERMANENT_CHANGES: [Change; 4] = [
        |map| map.tokens[1].is_revoked = true,
        |map| map.nodes.push(create_node_info(4)),
        |map| map.nodes[3].state = NodeState::Removing,
        |map| map.archive = Some(create_archive_config(0)),
    ];

    fn create_map(version: u64, change: Change) -> Arc<ClusterMap> {
        let cluster = Cluster::new(ClusterOptions::new(LedgerConfig::new(1, 100), 4, 1));
        let recovered_version = version & RECOVERED_VERSION;
        let mut map = ClusterMap { version, recovered_version, ..(**cluster.get_map()).clone() };
        map.tokens.push(TokenInfo::new("shop".into(), Scope::Read, [1; 32]));
        change(&mut map);
        Arc::new(map)
    }

    /// Each map is that of another node.
    fn find_violation<const COUNT: usize>(maps: [Arc<ClusterMap>; COUNT]) -> Option<usize> {
        let mut trace = MapTrace::default();
        (0..).zip(maps).position(|(node, map)| trace.observe_verified_map(node, 0, &map).is_err())
    }

    #[test]
    fn maps_of_one_version_may_differ_only_in_a_permanent_change_of_another_history() {
        for change in PERMANENT_CHANGES {
            for (source, version, expected) in [
                (create_map(3, change), RECOVERED_VERSION, None),
                (create_map(3, |_| {}), RECOVERED_VERSION, Some(2)),
                (create_map(3, change), 4, Some(2)),
            ] {
                let maps = [source, create_map(version, |_| {}), create_map(version, change)];
                assert_eq!(find_violation(maps), expected);
            }
        }
        let other_changes: [Change; 3] = [
            |map| map.placement[0].reverse(),
            |map| map.nodes[3].state = NodeState::Draining,
            |map| map.tokens.push(TokenInfo::new("new".into(), Scope::Admin, [2; 32])),
        ];
        for change in other_changes {
            let recovered = create_map(RECOVERED_VERSION, |_| {});
            let maps = [create_map(3, change), recovered, create_map(RECOVERED_VERSION, change)];
            assert_eq!(find_violation(maps), Some(2));
        }
    }

    #[test]
    fn a_node_may_drop_a_permanent_change_or_lower_its_version_only_in_a_restart() {
        for (boot_count, is_accepted) in [(0, false), (1, true)] {
            for change in PERMANENT_CHANGES {
                let mut trace = MapTrace::default();
                trace.observe_verified_map(0, 0, &create_map(3, change)).unwrap();
                let map = create_map(RECOVERED_VERSION, |_| {});
                assert_eq!(trace.observe_verified_map(0, boot_count, &map).is_ok(), is_accepted);
            }
            let mut trace = MapTrace::default();
            trace.observe_version(0, 0, 3).unwrap();
            assert_eq!(trace.observe_version(0, boot_count, 2).is_ok(), is_accepted);
        }
    }
}
