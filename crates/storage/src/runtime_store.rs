//! Memory that outlives a process, and that neither a reboot keeps nor a disk image restores.
//!
//! Its first block is the WAL's runtime record. A slot per shard follows, with the last commit that
//! the node has acted on as its leader.

use std::fmt::Debug;
use std::io;

use bursa_protocol::{LogPosition, ShardId};
use zerocopy::IntoBytes;
use zerocopy::little_endian::U64;

use crate::BLOCK_BYTES;
use crate::checksum::Checksummed;

/// Divides a block, so that no slot spans two.
const COMMIT_SLOT_BYTES: usize = 32;

pub trait RuntimeStore: Send + Sync + Debug {
    /// Fills `buffer` with what was written since the machine started, and elsewhere with zeros.
    fn read_at(&self, offset: usize, buffer: &mut [u8]) -> io::Result<()>;
    /// Is atomic if the process is killed. The range must lie within one block.
    fn write_at(&self, offset: usize, bytes: &[u8]) -> io::Result<()>;
}

impl dyn RuntimeStore {
    pub fn get_size_bytes(shard_count: u32) -> usize {
        BLOCK_BYTES + shard_count as usize * COMMIT_SLOT_BYTES
    }

    pub fn read_commit(&self, shard: ShardId) -> io::Result<Option<LogPosition>> {
        let mut slot = [0; COMMIT_SLOT_BYTES];
        self.read_at(Self::get_size_bytes(shard), &mut slot)?;
        let to_position =
            |[term, index]: [U64; 2]| LogPosition { term: term.get(), index: index.get() };
        Ok(Checksummed::decode(&slot).map(to_position))
    }

    pub fn write_commit(&self, shard: ShardId, commit: LogPosition) -> io::Result<()> {
        let slot = Checksummed::new([commit.term, commit.index].map(U64::new));
        self.write_at(Self::get_size_bytes(shard), slot.as_bytes())
    }
}
