//! The changes to the cluster map that no recovery reverts: revocations, added and removed nodes, the
//! archive's stores, the assets, the settings and the cluster version. Each only grows, or has a version
//! that does, so two maps merge by union.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::wire::encode_value;
use crate::{ArchiveConfig, ClusterMap, NodeState, Scope, TOKEN_COUNT_MAX, TokenInfo};

/// Orders any two maps. A merge that changes a map raises its revision.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MapRevision {
    pub version: u64,
    permanent_change_count: usize,
    /// Two histories can give one version to different maps.
    checksum: u32,
}

impl ClusterMap {
    /// Encodes the whole map, so cache the result.
    pub fn get_revision(&self) -> MapRevision {
        let permanent_change_count = self.tokens.iter().filter(|token| token.is_revoked).count()
            + self.nodes.len()
            + self.nodes.iter().filter(|node| node.state.has_removal()).count()
            + self.archive.as_ref().map_or(0, ArchiveConfig::get_store_count)
            + self.get_asset_list().later_assets.len()
            + usize::from(self.cluster_version.0)
            + usize::from(self.target_cluster_version.0);
        let permanent_change_count =
            permanent_change_count.saturating_add(self.sum_setting_versions() as usize);
        let mut encoded = Vec::new();
        encode_value(self, &mut encoded);
        let checksum = crc32fast::hash(&encoded);
        MapRevision { version: self.version, permanent_change_count, checksum }
    }

    /// Whether `other` is of a history that this map continues after a recovery. A drill starts a
    /// history of its own.
    pub fn may_have_lost_changes_of(&self, other: &Self) -> bool {
        self.recovered_version > 0
            && (other.recovered_version == self.recovered_version
                || other.recovered_version <= self.previous_recovered_version)
    }

    /// Whether `other` may be of a recovery that this map's own recovery did not continue. It may also
    /// be that of a drill from before that recovery, whereas a later drill continues this history.
    fn may_have_replaced_recovery_of(&self, other: &Self) -> bool {
        self.recovered_version > 0 && other.previous_recovered_version != self.recovered_version
    }

    /// Returns this map with the changes of `other` that a recovery may have lost, if it lacks any.
    /// What may be a drill's map can only take access away, by a revocation or a removal.
    pub fn merge_lost_changes(&self, other: &Self) -> Option<Self> {
        if self.may_have_lost_changes_of(other) {
            return self.merge_permanent_changes(other);
        }
        let mut map = self.may_have_replaced_recovery_of(other).then(|| self.clone())?;
        map.merge_revocations(other);
        map.merge_removals(other);
        (map != *self).then_some(map)
    }

    /// Returns this map with the permanent changes of `other`, if it lacks any.
    pub fn merge_permanent_changes(&self, other: &Self) -> Option<Self> {
        let mut map = self.clone();
        map.merge_revocations(other);
        map.merge_assets(other);
        map.merge_settings(other);
        map.merge_removals(other);
        map.nodes.extend(other.nodes.iter().skip(self.nodes.len()).cloned());
        map.archive = match (&self.archive, &other.archive) {
            (Some(own), Some(other)) => Some(own.merge_stores(other)),
            (own, other) => own.clone().or_else(|| other.clone()),
        };
        map.cluster_version = self.cluster_version.max(other.cluster_version);
        map.target_cluster_version = self.target_cluster_version.max(other.target_cluster_version);
        (map != *self).then_some(map)
    }

    fn merge_removals(&mut self, other: &Self) {
        for (node, other_node) in self.nodes.iter_mut().zip(&other.nodes) {
            if other_node.state.has_removal() && !node.state.has_removal() {
                node.state = NodeState::Removing;
            }
        }
    }

    /// Takes no valid token, not even the successor of the last admin token: `other` may be a drill's.
    fn merge_revocations(&mut self, other: &Self) {
        let mut missing_digests = other.get_revoked_digests();
        for token in &mut self.tokens {
            token.is_revoked |= missing_digests.remove(&token.digest);
        }
        // A later recovery can continue from a map in which these tokens are valid.
        let create_token = |digest| TokenInfo {
            is_revoked: true,
            ..TokenInfo::new(String::new(), Scope::Read, digest)
        };
        let free_count = TOKEN_COUNT_MAX.saturating_sub(self.tokens.len());
        self.tokens.extend(missing_digests.into_iter().take(free_count).map(create_token));
    }

    pub(crate) fn validate_permanent_changes(&self, previous: &Self) -> Result<(), String> {
        self.validate_assets(previous)?;
        let revoked_digests = previous.get_revoked_digests();
        if let Some(token) = self.get_valid_tokens().find(|it| revoked_digests.contains(&it.digest))
        {
            return Err(format!("token {:?} was revoked, which cannot be undone", token.name));
        }
        for (node, (info, previous)) in self.nodes.iter().zip(&previous.nodes).enumerate() {
            if previous.state.has_removal()
                && ![previous.state, NodeState::Removed].contains(&info.state)
            {
                return Err(format!("node {node} was removed, which cannot be undone"));
            }
        }
        // A merge can revoke the last one, and the placement must still be able to change.
        if previous.has_admin_token() && !self.has_admin_token() {
            return Err("at least one admin token must remain".into());
        }
        Ok(())
    }

    pub fn has_admin_token(&self) -> bool {
        self.get_valid_tokens().any(|token| token.scope == Scope::Admin)
    }

    /// Reduces the revoked tokens named `name` to their digests, which frees the name. They move to
    /// the end, so that [`Self::add_token`] drops the digests in the order of their revocation.
    pub fn clear_revoked_name(&mut self, name: &str) {
        let revoked = self.tokens.extract_if(.., |it| it.is_revoked && it.name == name);
        for mut token in Vec::from_iter(revoked) {
            (token.name, token.accounts) = Default::default();
            self.tokens.push(token);
        }
    }

    /// Adds `token`, if necessary in place of the oldest digest of a revoked one.
    pub fn add_token(&mut self, token: TokenInfo) {
        let oldest_index = self.tokens.iter().position(|it| it.is_revoked && it.name.is_empty());
        if let Some(index) = oldest_index.filter(|_| self.tokens.len() >= TOKEN_COUNT_MAX) {
            self.tokens.remove(index);
        }
        self.tokens.push(token);
    }

    fn get_revoked_digests(&self) -> BTreeSet<[u8; 32]> {
        self.tokens.iter().filter(|token| token.is_revoked).map(|token| token.digest).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClusterVersion, LedgerConfig, NodeInfo};

    /// Each admin token is a digest's byte, and whether it is revoked.
    fn create_map(version: u64, tokens: &[(u8, bool)]) -> ClusterMap {
        let create_token = |&(byte, is_revoked): &(u8, bool)| TokenInfo {
            is_revoked,
            ..TokenInfo::new(byte.to_string(), Scope::Admin, [byte; 32])
        };
        ClusterMap {
            version,
            tokens: tokens.iter().map(create_token).collect(),
            ..ClusterMap::new(uuid::Uuid::nil(), LedgerConfig::new(1, 500))
        }
    }

    fn create_map_with_nodes(states: &[NodeState]) -> ClusterMap {
        let create_node = |&state| NodeInfo {
            host: "host".into(),
            client_port: 1,
            peer_port: 2,
            zone: None,
            state,
        };
        ClusterMap { nodes: states.iter().map(create_node).collect(), ..create_map(1, &[]) }
    }

    #[test]
    fn a_recovered_map_takes_every_revocation_and_no_valid_token_of_a_lost_one() {
        let recovered = create_map(900, &[(1, false), (2, false)]);
        let lost = create_map(7, &[(1, false), (2, true), (3, false), (4, true)]);
        let merged = recovered.merge_permanent_changes(&lost).unwrap();
        assert_eq!(Vec::from_iter(merged.get_valid_tokens()), [&recovered.tokens[0]]);
        assert_eq!(merged.get_revoked_digests(), lost.get_revoked_digests());
        assert!(merged.get_revision() > recovered.get_revision());
        assert_eq!(merged.merge_permanent_changes(&lost), None);
    }

    #[test]
    fn a_merge_keeps_added_nodes_and_drains_removed_ones() {
        use NodeState::*;
        let recovered = create_map_with_nodes(&[Active, Draining, Active, Removed, Active]);
        let lost =
            create_map_with_nodes(&[Removed, Removed, Removing, Active, Draining, Active, Removed]);
        let expected = [Removing, Removing, Removing, Removed, Active, Active, Removed];
        let merged = recovered.merge_permanent_changes(&lost).unwrap();
        assert_eq!(merged, create_map_with_nodes(&expected));
        assert_eq!(merged.merge_permanent_changes(&lost), None);
    }

    #[test]
    fn a_recovery_that_was_not_continued_supplies_only_its_revocations_and_removals() {
        use NodeState::*;
        let create_history = |previous_recovered_version, recovered_version, is_changed| {
            let states = if is_changed { &[Active, Removed, Active][..] } else { &[Active; 2] };
            ClusterMap {
                previous_recovered_version,
                recovered_version,
                nodes: create_map_with_nodes(states).nodes,
                ..create_map(900, &[(1, false), (2, is_changed)])
            }
        };
        let recovered = create_history(0, 50, false);
        for lost_version in [20, 100] {
            let lost = create_history(0, lost_version, true);
            let nodes = create_map_with_nodes(&[Active, Removing]).nodes;
            let expected = ClusterMap { nodes, tokens: lost.tokens.clone(), ..recovered.clone() };
            assert_eq!(recovered.merge_lost_changes(&lost), Some(expected));
        }
        let later_drill = create_history(50, 100, true);
        assert_eq!(recovered.merge_lost_changes(&later_drill), None);
    }

    #[test]
    fn a_merge_never_lowers_the_cluster_version() {
        let older = ClusterMap { cluster_version: ClusterVersion(8), ..create_map(7, &[]) };
        let newer = ClusterMap { cluster_version: ClusterVersion(7), ..create_map(900, &[]) };
        let merged = newer.merge_permanent_changes(&older).unwrap();
        assert_eq!((merged.version, merged.cluster_version), (900, ClusterVersion(8)));
        assert!(merged.get_revision() > newer.get_revision());
        assert_eq!(older.merge_permanent_changes(&newer), None);
    }

    #[test]
    fn no_update_reverts_a_revocation_or_a_removal() {
        use NodeState::*;
        let previous = create_map(1, &[(1, false), (2, true)]);
        assert!(create_map(2, &[(1, false), (2, false)]).validate_change(&previous).is_err());
        for (from, to, is_valid) in [
            (Removed, Active, false),
            (Removed, Removing, false),
            (Removing, Draining, false),
            (Removing, Removing, true),
            (Removing, Removed, true),
        ] {
            let [previous, next] = [from, to].map(|state| create_map_with_nodes(&[state]));
            assert_eq!(next.validate_change(&previous).is_ok(), is_valid, "{from:?} to {to:?}");
        }
    }

    #[test]
    fn different_maps_of_one_version_have_different_revisions() {
        let [first, second] = [1, 2].map(|byte| create_map(7, &[(byte, false)]).get_revision());
        assert_ne!(first, second);
    }

    #[test]
    fn the_revocation_of_the_last_admin_token_comes_without_its_successor() {
        let lost = create_map(7, &[(1, true), (2, false)]);
        let merged = create_map(900, &[(1, false)]).merge_permanent_changes(&lost);
        assert_eq!(merged, Some(create_map(900, &[(1, true)])));
    }

    #[test]
    fn digests_of_revoked_tokens_make_room_for_a_new_token() {
        let mut map = create_map(1, &vec![(1, true); TOKEN_COUNT_MAX]);
        map.clear_revoked_name("1");
        map.add_token(TokenInfo::new("1".into(), Scope::Admin, [2; 32]));
        assert_eq!(map.validate_tokens(), Ok(()));
    }

    /// Revokes the oldest token of a full map, creates and revokes `later_count` others, and merges that
    /// history into the map from before it. Returns whether the oldest token is then revoked.
    fn is_revocation_merged(later_count: usize) -> bool {
        let digests = vec![(2, true); TOKEN_COUNT_MAX - 1];
        let mut recovered = create_map(900, &[&[(1, false)][..], &digests].concat());
        recovered.clear_revoked_name("2");
        let mut lost = recovered.clone();
        lost.tokens[0].is_revoked = true;
        lost.clear_revoked_name("1");
        for token in create_map(7, &vec![(3, true); later_count]).tokens {
            lost.add_token(TokenInfo { name: String::new(), ..token });
        }
        recovered.merge_permanent_changes(&lost).is_some_and(|map| map.tokens[0].is_revoked)
    }

    #[test]
    fn a_full_map_keeps_the_latest_revocation_of_its_oldest_token() {
        assert!(is_revocation_merged(TOKEN_COUNT_MAX - 1));
    }

    #[test]
    #[should_panic(expected = "the revoked token is valid again")]
    fn known_issue_a_merge_misses_a_revocation_that_later_ones_have_displaced() {
        assert!(is_revocation_merged(TOKEN_COUNT_MAX), "the revoked token is valid again");
    }
}
