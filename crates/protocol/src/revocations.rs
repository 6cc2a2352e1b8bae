//! Keeps a recovery of the cluster map's shard from reverting a permanent change: the revocation of a
//! token, the first archive, or a move of it.
//!
//! The map lists the digest of a revoked token for good, and a node carries the permanent changes that
//! it knows of into every map that it adopts. Maps of one version can therefore differ, in these alone.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{ArchiveConfig, ClusterMap, Scope, TOKEN_COUNT_MAX, TokenInfo};

/// Of two maps, the one with the higher revision is passed on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MapRevision {
    pub version: u64,
    pub permanent_change_count: usize,
}

impl ClusterMap {
    pub fn get_revision(&self) -> MapRevision {
        let revocation_count = self.tokens.iter().filter(|token| token.is_revoked).count();
        let permanent_change_count =
            revocation_count + self.archive.as_ref().map_or(0, ArchiveConfig::get_store_count);
        MapRevision { version: self.version, permanent_change_count }
    }

    /// Returns this map with the permanent changes of `other`, if it lacks any.
    ///
    /// The removal of a node is not merged: even a node without assigned shards can hold the only
    /// replica of a recovered shard.
    pub fn merge_permanent_changes(&self, other: &Self) -> Option<Self> {
        let mut merged = self.merge_revocations(other);
        let archive = match (&self.archive, &other.archive) {
            (Some(own), Some(other)) => Some(own.merge_stores(other)),
            (own, other) => own.clone().or_else(|| other.clone()),
        };
        if archive != self.archive {
            merged.get_or_insert_with(|| self.clone()).archive = archive;
        }
        merged
    }

    /// Returns this map with the revocations of `other`, if it lists one of those tokens as valid.
    fn merge_revocations(&self, other: &Self) -> Option<Self> {
        let revoked_digests = other.get_revoked_digests();
        self.get_valid_tokens().find(|token| revoked_digests.contains(&token.digest))?;
        let mut map = self.clone();
        for token in &mut map.tokens {
            token.is_revoked |= revoked_digests.contains(&token.digest);
        }
        // The admin token that replaced a revoked one may be as new as the revocation.
        let is_admin = |token: &&TokenInfo| token.scope == Scope::Admin;
        if !map.get_valid_tokens().any(|token| is_admin(&token)) {
            let revoked_digests = map.get_revoked_digests();
            let admins = other.get_valid_tokens().filter(is_admin);
            map.tokens.extend(admins.filter(|it| !revoked_digests.contains(&it.digest)).cloned());
        }
        Some(map)
    }

    /// Returns this map without the token changes from `base` to `changed`, from which it descends.
    /// Later changes stay. Returns `None` if the result is invalid, as without an admin token.
    pub fn revert_token_changes(&self, base: &Self, changed: &Self) -> Option<Self> {
        let mut map = self.clone();
        map.tokens.retain(|token| base.tokens.contains(token) || !changed.tokens.contains(token));
        for token in base.tokens.iter().filter(|token| !changed.tokens.contains(token)) {
            let is_conflict = |other: &TokenInfo| {
                other.digest == token.digest || other.name == token.name && !token.name.is_empty()
            };
            if !map.tokens.iter().any(is_conflict) {
                map.add_token(token.clone());
            }
        }
        map.validate_tokens().is_ok().then_some(map)
    }

    /// Reduces the revoked tokens named `name` to their digests, which frees the name.
    pub fn clear_revoked_name(&mut self, name: &str) {
        for token in self.tokens.iter_mut().filter(|it| it.is_revoked && it.name == name) {
            (token.name, token.accounts) = Default::default();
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
    use crate::LedgerConfig;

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

    #[test]
    fn reverting_token_changes_keeps_later_changes_and_an_admin_token() {
        let base = create_map(7, &[(1, false), (2, false), (3, false)]);
        let changed = create_map(900, &[(1, false), (2, true), (4, false)]);
        let later = create_map(901, &[(1, true), (2, true), (4, false), (5, false)]);
        let expected = create_map(901, &[(1, true), (5, false), (2, false), (3, false)]);
        assert_eq!(later.revert_token_changes(&base, &changed), Some(expected));

        let base = create_map(7, &[(1, false)]);
        let changed = create_map(900, &[(1, false), (4, false)]);
        let later = create_map(901, &[(1, true), (4, false)]);
        assert_eq!(later.revert_token_changes(&base, &changed), None);
    }

    #[test]
    fn a_recovered_map_takes_only_the_revocations_of_a_lost_one() {
        let recovered = create_map(900, &[(1, false), (2, false)]);
        let lost = create_map(7, &[(1, false), (2, true), (3, false), (4, true)]);
        let merged = recovered.merge_revocations(&lost).unwrap();
        assert_eq!(merged, create_map(900, &[(1, false), (2, true)]));
        assert!(merged.get_revision() > recovered.get_revision());
        assert_eq!(merged.merge_revocations(&lost), None);
    }

    #[test]
    fn an_older_map_does_not_replace_the_archive() {
        let [older, newer] = [7, 8].map(|version| {
            let (url, id) = (format!("file:///{version}"), uuid::Uuid::nil());
            let archive = Some(ArchiveConfig::new(url, id, 0));
            ClusterMap { archive, ..create_map(version, &[]) }
        });
        assert_eq!(newer.merge_permanent_changes(&older), None);
    }

    #[test]
    fn the_successor_of_the_last_admin_token_comes_with_its_revocation() {
        let lost = create_map(7, &[(1, true), (2, false)]);
        let merged = create_map(900, &[(1, false)]).merge_revocations(&lost);
        assert_eq!(merged, Some(create_map(900, &[(1, true), (2, false)])));
    }

    #[test]
    fn digests_of_revoked_tokens_make_room_for_a_new_token() {
        let mut map = create_map(1, &vec![(1, true); TOKEN_COUNT_MAX]);
        map.clear_revoked_name("1");
        map.add_token(TokenInfo::new("1".into(), Scope::Admin, [2; 32]));
        assert_eq!(map.validate_tokens(), Ok(()));
    }
}
