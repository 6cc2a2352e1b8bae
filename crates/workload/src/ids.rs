//! Transfer ids that look random to the ledger, but decode to the transfer's position in the plan.
//! The checker therefore needs no table of ids.

use bursa_protocol::{ShardId, TransferId};
use uuid::Builder;

use crate::random::hash;

/// The most transfers of one stream from one shard.
pub const INDEX_COUNT_MAX: u64 = 1 << 40;

/// The position fills the 62 bits after the UUID's variant field, in two halves.
const HALF_BITS: u32 = 31;
const HALF_MASK: u64 = (1 << HALF_BITS) - 1;
const ROUND_COUNT: u64 = 3;

/// Identifies a transfer among those of its source shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position(u64);

impl Position {
    pub fn new(stream: usize, index: u64) -> Self {
        Self(stream as u64 * INDEX_COUNT_MAX + index)
    }

    pub fn get_stream(self) -> usize {
        (self.0 / INDEX_COUNT_MAX) as usize
    }

    pub fn get_index(self) -> u64 {
        self.0 % INDEX_COUNT_MAX
    }
}

/// A Feistel permutation of positions, with one key per run and shard.
#[derive(Clone, Copy, Debug)]
pub struct IdCodec {
    key: u64,
}

impl IdCodec {
    pub fn new(run_key: u64, shard: ShardId) -> Self {
        Self { key: hash(run_key, shard.into()) }
    }

    /// Returns a version 7 id for `unix_ms`, or a version 4 id without it.
    pub fn encode(self, position: Position, unix_ms: Option<u64>) -> TransferId {
        let (mut left, mut right) = (position.0 >> HALF_BITS, position.0 & HALF_MASK);
        for round in 0..ROUND_COUNT {
            (left, right) = (right, left ^ self.scramble(round, right));
        }
        let low = left << HALF_BITS | right;
        let noise = hash(self.key, low);
        let (high, version) = match unix_ms {
            Some(unix_ms) => (unix_ms << 16 | noise >> 48, uuid::Version::SortRand),
            None => (noise, uuid::Version::Random),
        };
        Builder::from_u128(u128::from(high) << 64 | u128::from(low))
            .with_variant(uuid::Variant::RFC4122)
            .with_version(version)
            .into_uuid()
    }

    /// Inverts `encode`. Any other id yields an arbitrary position.
    pub fn decode(self, id: TransferId) -> Position {
        let low = id.as_u64_pair().1;
        let (mut left, mut right) = (low >> HALF_BITS & HALF_MASK, low & HALF_MASK);
        for round in (0..ROUND_COUNT).rev() {
            (left, right) = (right ^ self.scramble(round, left), left);
        }
        Position(left << HALF_BITS | right)
    }

    fn scramble(self, round: u64, half: u64) -> u64 {
        hash(self.key, round << HALF_BITS | half) & HALF_MASK
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_decode_to_their_position() {
        let codec = IdCodec::new(7, 3);
        for position in [Position::new(0, 0), Position::new(255, INDEX_COUNT_MAX - 1)] {
            let (ordered, random) =
                (codec.encode(position, Some(99)), codec.encode(position, None));
            assert_eq!((ordered.get_version_num(), ordered.as_u128() >> 80), (7, 99));
            assert_eq!(random.get_version_num(), 4);
            assert_eq!([codec.decode(ordered), codec.decode(random)], [position; 2]);
        }
    }
}
