//! The classes of blocking work, which a driver schedules separately.

use bursa_ledger::RequestId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum JobClass {
    /// Both steps of an append, or one of them. On the commit path. At most one is outstanding.
    Wal {
        sync_count: u32,
    },
    /// A large step of one shard, which blocks on nothing. At most one per shard is outstanding.
    Shard,
    Background,
    Read,
    /// A read of a segment for a peer.
    Bulk,
    /// A search for the ids of transfers, which wait for it.
    Prefetch,
    /// A read of many records for this request. It must not delay the other reads.
    Scan(RequestId),
    /// Can block for as long as the object store's timeouts.
    Archive,
}
