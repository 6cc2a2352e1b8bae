//! The cluster map of a client and of its clones on other threads.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bursa_protocol::ClusterMap;
use parking_lot::{Mutex, RwLock};

pub struct MapCache {
    shared: Arc<SharedMap>,
    /// A thread's own copy, with its generation. Every request takes several references to the map,
    /// and a shared count would move between the cores each time.
    copy: Option<Mutex<(u64, Arc<ClusterMap>)>>,
}

struct SharedMap {
    map: RwLock<Arc<ClusterMap>>,
    /// Counts the changes of `map`.
    generation: AtomicU64,
}

impl MapCache {
    pub fn new(map: Arc<ClusterMap>) -> Self {
        Self { shared: Arc::new(SharedMap { map: map.into(), generation: 0.into() }), copy: None }
    }

    pub fn for_thread(&self) -> Self {
        Self { shared: Arc::clone(&self.shared), copy: Some(self.shared.copy_map().into()) }
    }

    pub fn get_map(&self) -> Arc<ClusterMap> {
        let Some(copy) = &self.copy else { return Arc::clone(&self.shared.map.read()) };
        let mut copy = copy.lock();
        if copy.0 != self.shared.generation.load(Ordering::Acquire) {
            *copy = self.shared.copy_map();
        }
        Arc::clone(&copy.1)
    }

    /// Ignores a map that is older than the cached one or belongs to another cluster.
    pub fn set_map(&self, map: Arc<ClusterMap>) {
        let mut cached = self.shared.map.write();
        if map.cluster_id == cached.cluster_id && map.version >= cached.version && map != *cached {
            *cached = map;
            self.shared.generation.fetch_add(1, Ordering::Release);
        }
    }
}

impl SharedMap {
    fn copy_map(&self) -> (u64, Arc<ClusterMap>) {
        let map = self.map.read();
        (self.generation.load(Ordering::Acquire), Arc::new(ClusterMap::clone(&map)))
    }
}
