//! The cluster map in a shard's log. Every shard commits each change of the tokens, and the map grows with
//! the shards, so an entry holds only the difference, and a node's replicas share the result.

use std::sync::{Arc, Mutex, Weak};

use bursa_protocol::wire::{DecodeError, decode_value, encode_value};
use bursa_protocol::{ClusterMap, ClusterVersion, MapRevision, NodeId, NodeInfo, TokenInfo};
use serde::{Deserialize, Serialize};

use crate::stored_map::{decode_map, encode_map};

pub const MAP_DELTA_VERSION: ClusterVersion = ClusterVersion(9);

/// Starts an entry that holds a [`MapDelta`]. No whole map starts with it.
const DELTA_TAG: u8 = 65;

#[derive(Serialize, Deserialize)]
struct MapDelta {
    base: MapRevision,
    /// The three lists are empty.
    map: ClusterMap,
    nodes: ListDelta<NodeInfo>,
    placement: ListDelta<Vec<NodeId>>,
    tokens: ListDelta<TokenInfo>,
}

#[derive(Serialize, Deserialize)]
struct ListDelta<T> {
    length: usize,
    /// The elements that differ from those of the base, by ascending index.
    changes: Vec<(usize, T)>,
}

impl<T: Clone + PartialEq> ListDelta<T> {
    fn new(base: &[T], list: &[T]) -> Self {
        let changes = list.iter().enumerate().filter(|&(index, it)| base.get(index) != Some(it));
        Self {
            length: list.len(),
            changes: changes.map(|(index, it)| (index, it.clone())).collect(),
        }
    }

    fn apply_to(self, base: &[T]) -> Result<Vec<T>, DecodeError> {
        let mut changes = self.changes.into_iter().peekable();
        let get_element = |index| {
            let change = changes.next_if(|&(changed_index, _)| changed_index == index);
            (change.map(|(_, element)| element).or_else(|| base.get(index).cloned()))
                .ok_or_else(|| DecodeError(format!("the map delta lacks element {index}")))
        };
        (0..self.length).map(get_element).collect()
    }
}

/// `base` must be the shard's map when the entry is applied.
pub fn encode_map_delta(base: &ClusterMap, map: &ClusterMap) -> Vec<u8> {
    let delta = MapDelta {
        base: base.get_revision(),
        map: ClusterMap {
            nodes: Vec::new(),
            placement: Vec::new(),
            tokens: Vec::new(),
            archive: map.archive.clone(),
            extensions: map.extensions.clone(),
            ..*map
        },
        nodes: ListDelta::new(&base.nodes, &map.nodes),
        placement: ListDelta::new(&base.placement, &map.placement),
        tokens: ListDelta::new(&base.tokens, &map.tokens),
    };
    let mut bytes = vec![DELTA_TAG];
    encode_value(&delta, &mut bytes);
    bytes
}

fn decode_entry(bytes: &[u8], base: Option<&ClusterMap>) -> Result<Arc<ClusterMap>, DecodeError> {
    let [DELTA_TAG, bytes @ ..] = bytes else { return decode_map(bytes) };
    let delta: MapDelta = decode_value(bytes)?;
    let Some(base) = base.filter(|base| base.get_revision() == delta.base) else {
        return Err(DecodeError(format!(
            "the shard's map is not the delta's base {:?}",
            delta.base
        )));
    };
    Ok(Arc::new(ClusterMap {
        nodes: delta.nodes.apply_to(&base.nodes)?,
        placement: delta.placement.apply_to(&base.placement)?,
        tokens: delta.tokens.apply_to(&base.tokens)?,
        ..delta.map
    }))
}

/// The maps that a node's replicas hold, each with the entry that has produced it.
#[derive(Default)]
pub struct MapCache(Mutex<Vec<(Vec<u8>, Weak<ClusterMap>)>>);

impl MapCache {
    /// Returns the shard's map after `entry`. `base` is its map before.
    pub fn apply_entry(
        &self,
        entry: &[u8],
        base: Option<&ClusterMap>,
    ) -> Result<Arc<ClusterMap>, DecodeError> {
        if let Some(map) = self.find_map(entry) {
            return Ok(map);
        }
        Ok(self.insert_map(entry.to_vec(), decode_entry(entry, base)?))
    }

    /// Returns a map that equals `map`, which a snapshot has held.
    pub fn share_map(&self, map: Arc<ClusterMap>) -> Arc<ClusterMap> {
        let entry = encode_map(&map);
        self.find_map(&entry).unwrap_or_else(|| self.insert_map(entry, map))
    }

    fn find_map(&self, entry: &[u8]) -> Option<Arc<ClusterMap>> {
        let maps = self.0.lock().expect("no holder of the lock panics");
        maps.iter().filter(|(key, _)| key == entry).find_map(|(_, map)| map.upgrade())
    }

    fn insert_map(&self, entry: Vec<u8>, map: Arc<ClusterMap>) -> Arc<ClusterMap> {
        let mut maps = self.0.lock().expect("no holder of the lock panics");
        maps.retain(|(_, map)| map.strong_count() > 0);
        maps.push((entry, Arc::downgrade(&map)));
        map
    }
}

#[cfg(test)]
mod tests {
    use bursa_protocol::Scope;

    use super::*;
    use crate::test_fixtures::create_map;

    fn create_map_with_tokens(digests: impl IntoIterator<Item = u8>) -> ClusterMap {
        let create_token = |it| TokenInfo::new(format!("token-{it}"), Scope::Read, [it; 32]);
        ClusterMap { tokens: digests.into_iter().map(create_token).collect(), ..create_map() }
    }

    #[test]
    fn a_delta_restores_longer_shorter_and_changed_lists() {
        let base = create_map_with_tokens(0..4);
        for digests in [vec![0, 1, 2, 3, 4], vec![0, 9, 2], vec![1, 2, 3], vec![]] {
            let mut map = ClusterMap { version: 7, ..create_map_with_tokens(digests) };
            map.nodes.push(map.nodes[0].clone());
            map.placement[0].push(5);
            assert_eq!(*decode_entry(&encode_map_delta(&base, &map), Some(&base)).unwrap(), map);
        }
    }

    #[test]
    fn a_delta_is_refused_on_another_base() {
        let [base, other_base] = [0..4, 1..5].map(create_map_with_tokens);
        let entry = encode_map_delta(&base, &create_map_with_tokens(0..5));
        assert!(decode_entry(&entry, Some(&other_base)).is_err());
        assert!(decode_entry(&entry, None).is_err());
    }

    #[test]
    fn replicas_share_the_map_of_an_entry_or_a_snapshot() {
        let (cache, map) = (MapCache::default(), create_map_with_tokens(0..4));
        let [first, second] = [(); 2].map(|_| cache.apply_entry(&encode_map(&map), None).unwrap());
        assert!(Arc::ptr_eq(&first, &second));
        assert!(Arc::ptr_eq(&first, &cache.share_map(Arc::new(map))));
        let other = create_map_with_tokens(0..5);
        assert_eq!(*cache.apply_entry(&encode_map(&other), Some(&first)).unwrap(), other);
    }
}
