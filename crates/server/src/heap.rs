//! Faults working memory in before it is needed.
//!
//! On a virtual machine the first touch of a page can cost 4 s per GiB. Paying that under load
//! stalled the first seconds of a burst (journal/page-faults.md).

use std::hint::black_box;
use std::thread;

use bursa_protocol::{Amount, ClusterMap, NodeId};

const CHUNK_BYTES: u64 = 4 << 20;
const THREAD_COUNT_MAX: usize = 8;

/// What a busy replica holds besides its balances: unwritten history, log entries and id tables.
const WORKING_BYTES_PER_REPLICA: u64 = 26 << 20;

/// A replica with few accounts is unlikely to be busy, so it gets less.
const WORKING_BYTES_PER_ACCOUNT: u64 = 48;

/// What a busy node holds however few its replicas are: caches, and a hot leader's open requests.
const SHARED_BYTES_MAX: u64 = 512 << 20;

/// Any account of the cluster can send to a hot shard, so all of them count.
const SHARED_BYTES_PER_ACCOUNT: u64 = 16;

const TOTAL_BYTES_MAX: u64 = 1 << 30;

pub fn estimate_working_bytes(map: &ClusterMap, node: NodeId) -> u64 {
    let account_count = map.ledger.account_count / u64::from(map.ledger.shard_count);
    let replica_bytes = account_count * size_of::<Amount>() as u64
        + WORKING_BYTES_PER_REPLICA.min(account_count * WORKING_BYTES_PER_ACCOUNT);
    let shared_bytes = SHARED_BYTES_MAX.min(map.ledger.account_count * SHARED_BYTES_PER_ACCOUNT);
    TOTAL_BYTES_MAX.min(shared_bytes + replica_bytes * map.get_assigned_shards(node).count() as u64)
}

/// Touches and frees `total_bytes`. The allocator keeps the pages for later use.
pub fn prefault_heap(total_bytes: u64, core_count: usize) {
    let thread_count = core_count.min(THREAD_COUNT_MAX);
    let touch_chunks = || -> Vec<_> {
        let chunk_count = total_bytes / CHUNK_BYTES / thread_count as u64;
        (0..chunk_count).map(|_| black_box(vec![1_u8; CHUNK_BYTES as usize])).collect()
    };
    thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(touch_chunks)).collect();
        // Nothing is freed before all threads finish, or they would touch the same pages.
        let chunks: Vec<_> = threads.into_iter().map(|thread| thread.join()).collect();
        drop(chunks);
    });
}
