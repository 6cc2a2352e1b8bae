//! The cluster map of a client and of its clones on other threads.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bursa_protocol::{Asset, ClusterMap};
use parking_lot::{Mutex, RwLock};

pub struct MapCache {
    shared: Arc<SharedMap>,
    /// A thread's own copy, with its generation. Every request takes several references to the map,
    /// and a shared count would move between the cores each time.
    copy: Option<Mutex<(u64, DecodedMap)>>,
}

struct SharedMap {
    map: RwLock<DecodedMap>,
    /// Counts the changes of `map`.
    generation: AtomicU64,
}

struct DecodedMap {
    map: Arc<ClusterMap>,
    assets: Arc<[Asset]>,
}

impl From<Arc<ClusterMap>> for DecodedMap {
    fn from(map: Arc<ClusterMap>) -> Self {
        Self { assets: map.get_assets().into(), map }
    }
}

impl MapCache {
    pub fn new(map: Arc<ClusterMap>) -> Self {
        Self {
            shared: Arc::new(SharedMap { map: RwLock::new(map.into()), generation: 0.into() }),
            copy: None,
        }
    }

    pub fn for_thread(&self) -> Self {
        Self { shared: Arc::clone(&self.shared), copy: Some(self.shared.copy_map().into()) }
    }

    pub fn get_map(&self) -> Arc<ClusterMap> {
        self.read(|cached| Arc::clone(&cached.map))
    }

    pub fn get_assets(&self) -> Arc<[Asset]> {
        self.read(|cached| Arc::clone(&cached.assets))
    }

    fn read<T>(&self, select: impl FnOnce(&DecodedMap) -> T) -> T {
        let Some(copy) = &self.copy else { return select(&self.shared.map.read()) };
        let mut copy = copy.lock();
        if copy.0 != self.shared.generation.load(Ordering::Acquire) {
            *copy = self.shared.copy_map();
        }
        select(&copy.1)
    }

    /// Ignores a map that is older than the cached one or belongs to another cluster.
    pub fn set_map(&self, map: Arc<ClusterMap>) {
        let mut cached = self.shared.map.write();
        let current = &cached.map;
        if map.cluster_id == current.cluster_id && map.version >= current.version && map != *current
        {
            *cached = map.into();
            self.shared.generation.fetch_add(1, Ordering::Release);
        }
    }
}

impl SharedMap {
    fn copy_map(&self) -> (u64, DecodedMap) {
        let map = self.map.read();
        (self.generation.load(Ordering::Acquire), Arc::new(ClusterMap::clone(&map.map)).into())
    }
}
