//! The archive's stores, as the cluster map lists them.

use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::bounded::decode_batch;

/// Where sealed history goes. Once set, it can be moved but not removed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveConfig {
    /// The store that gets the uploads, which is the destination of the last move, if there is one.
    /// It holds no credentials.
    pub url: String,
    /// Names the marker object that identifies the store, also after a move.
    pub id: Uuid,
    /// Each node deletes its oldest archived segments beyond this size.
    pub local_history_mib: u64,
    /// Ascending, and grow-only.
    #[serde(default, deserialize_with = "decode_batch")]
    pub moves: Vec<ArchiveMove>,
}

/// Both stores keep a record of it. Two moves have one sequence only if neither could see the other's
/// record, and their URLs then order them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ArchiveMove {
    /// Starts at 1.
    pub sequence: u64,
    pub to: String,
    pub from: String,
    /// Of the map that the command read. It shows whether that map's shard was recovered since.
    pub map_version: u64,
}

impl ArchiveConfig {
    pub const DEFAULT_LOCAL_HISTORY_MIB: u64 = 4096;

    pub fn new(url: String, id: Uuid, local_history_mib: u64) -> Self {
        Self { url, id, local_history_mib, moves: Vec::new() }
    }

    /// Returns that of the last move, or 0.
    pub fn get_sequence(&self) -> u64 {
        self.moves.last().map_or(0, |last| last.sequence)
    }

    /// Grows with each merge that changes anything.
    pub fn get_store_count(&self) -> usize {
        self.moves.len() + 1
    }

    /// Returns the distinct URLs of the moves other than `url`, the most recent first.
    pub fn list_former_urls(&self) -> Vec<&str> {
        let mut urls = Vec::new();
        for url in self.moves.iter().rev().flat_map(|it| [it.to.as_str(), it.from.as_str()]) {
            if url != self.url && !urls.contains(&url) {
                urls.push(url);
            }
        }
        urls
    }

    /// Returns the union of the moves, with the id and the limit of `self`.
    pub fn merge_stores(&self, other: &Self) -> Self {
        self.with_moves(other.moves.iter().cloned())
    }

    pub fn with_moves(&self, added_moves: impl IntoIterator<Item = ArchiveMove>) -> Self {
        let mut moves = self.moves.clone();
        moves.extend(added_moves);
        moves.sort();
        moves.dedup();
        let url = moves.last().map_or(&self.url, |last| &last.to).clone();
        Self { url, moves, ..*self }
    }

    /// Adds a move from the current store to `url`.
    pub fn with_move_to(&self, url: &str, map_version: u64) -> Self {
        let sequence = self.get_sequence().saturating_add(1);
        self.with_moves([ArchiveMove {
            sequence,
            to: url.into(),
            from: self.url.clone(),
            map_version,
        }])
    }

    /// Whether this is `previous` with further moves, or with another limit.
    pub fn is_successor_of(&self, previous: &Self) -> bool {
        *self == Self { local_history_mib: self.local_history_mib, ..previous.merge_stores(self) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_config(urls: &[&str]) -> ArchiveConfig {
        let first = ArchiveConfig::new("a".into(), Uuid::nil(), 1);
        urls.iter().fold(first, |config, url| config.with_move_to(url, 1))
    }

    #[test]
    fn a_merge_is_commutative_associative_and_idempotent() {
        let configs = [&[][..], &["b"], &["c"], &["b", "a"], &["c", "d", "b"]].map(create_config);
        for first in &configs {
            assert_eq!(first.merge_stores(first), *first);
            for second in &configs {
                let merged = first.merge_stores(second);
                assert_eq!(merged, second.merge_stores(first));
                assert!(merged.is_successor_of(first));
                assert_eq!(merged == *first, merged.get_store_count() == first.get_store_count());
                for third in &configs {
                    let expected = first.merge_stores(&second.merge_stores(third));
                    assert_eq!(merged.merge_stores(third), expected);
                }
            }
        }
    }

    #[test]
    fn the_highest_sequence_names_the_store_and_the_others_stay_listed() {
        let merged = create_config(&["z"]).merge_stores(&create_config(&["b", "a"]));
        assert_eq!((merged.url.as_str(), merged.list_former_urls()), ("a", vec!["b", "z"]));
    }

    #[test]
    fn a_successor_drops_no_move_and_changes_its_url_only_with_one() {
        let previous = create_config(&["b"]);
        assert!(
            ArchiveConfig { local_history_mib: 9, ..previous.clone() }.is_successor_of(&previous)
        );
        assert!(!create_config(&[]).is_successor_of(&previous));
        assert!(!ArchiveConfig { url: "c".into(), ..previous.clone() }.is_successor_of(&previous));
        assert!(!ArchiveConfig { id: Uuid::max(), ..previous.clone() }.is_successor_of(&previous));
    }
}
