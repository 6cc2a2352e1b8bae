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
    /// Clients' reads of single records.
    Lookup(ReadFlow),
    /// Clients' reads of many records. They must delay nothing else.
    Scan(ReadFlow),
    /// Can block for as long as the object store's timeouts.
    Archive,
}

/// Whose share of the threads a job takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ReadFlow {
    /// That of the connection of this request.
    Request(RequestId),
    /// That of the token whose digest has this prefix.
    Token(u64),
}
