//! Faults working memory in before it is needed.
//!
//! On a virtual machine the first touch of a page can cost 4 s per GiB. Paying that under load
//! stalled the first seconds of a burst (journal/page-faults.md).

use std::hint::black_box;
use std::sync::mpsc;
use std::{io, thread};

use bursa_budget::lower_thread_priority;
use bursa_protocol::{Amount, ClusterMap, NodeId};

use crate::process::spawn_thread;

const CHUNK_BYTES: u64 = 4 << 20;
const THREAD_COUNT_MAX: usize = 8;

/// What a busy replica holds besides its balances: unwritten history, log entries and id tables.
const WORKING_BYTES_PER_REPLICA: u64 = 26 << 20;

/// A replica with few accounts is unlikely to be busy, so it gets less.
const WORKING_BYTES_PER_ACCOUNT: u64 = 48;

/// What a busy node holds however few its replicas are: caches, a hot leader's open requests, and
/// the receipts that a surge queues.
const SHARED_BYTES_MAX: u64 = 2 << 30;

/// Any account of the cluster can send to a hot shard, so all of them count.
const SHARED_BYTES_PER_ACCOUNT: u64 = 48;

/// The most that is touched, as a fraction of the node's memory.
const MEMORY_DIVISOR: u64 = 4;

pub fn estimate_working_bytes(map: &ClusterMap, node: NodeId, memory_bytes: u64) -> u64 {
    let account_count = map.ledger.account_count / u64::from(map.ledger.shard_count);
    let replica_bytes = account_count * size_of::<Amount>() as u64
        + WORKING_BYTES_PER_REPLICA.min(account_count * WORKING_BYTES_PER_ACCOUNT);
    let shared_bytes = SHARED_BYTES_MAX.min(map.ledger.account_count * SHARED_BYTES_PER_ACCOUNT);
    let replica_count = map.get_assigned_shards(node).count() as u64;
    (shared_bytes + replica_bytes * replica_count).min(memory_bytes / MEMORY_DIVISOR)
}

/// Touches and frees `total_bytes`, of which the allocator keeps the pages for later use. It returns
/// after `startup_bytes_max`, and a thread continues with the rest.
pub fn prefault_heap(
    total_bytes: u64,
    startup_bytes_max: u64,
    core_count: usize,
) -> io::Result<()> {
    let startup_bytes = total_bytes.min(startup_bytes_max);
    let thread_count = core_count.min(THREAD_COUNT_MAX);
    let touch_chunks = || {
        let mut chunks = allocate_chunks(startup_bytes / thread_count as u64);
        chunks.iter_mut().for_each(touch_chunk);
        chunks
    };
    // Nothing is freed before all chunks are allocated, or two would share their pages.
    let startup_chunks: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(touch_chunks)).collect();
        threads.into_iter().map(|thread| thread.join()).collect()
    });
    let (sender, allocation) = mpsc::channel::<()>();
    spawn_thread("prefault", move || {
        let chunks = allocate_chunks(total_bytes - startup_bytes);
        drop(sender);
        // The node already serves, possibly on a full machine.
        lower_thread_priority();
        chunks.into_iter().for_each(|mut chunk| touch_chunk(&mut chunk));
    })?;
    // The thread signals by dropping the sender.
    let _ = allocation.recv();
    drop(startup_chunks);
    Ok(())
}

fn allocate_chunks(total_bytes: u64) -> Vec<Vec<u8>> {
    (0..total_bytes / CHUNK_BYTES).map(|_| Vec::with_capacity(CHUNK_BYTES as usize)).collect()
}

fn touch_chunk(chunk: &mut Vec<u8>) {
    chunk.resize(chunk.capacity(), 1);
    black_box(chunk);
}
