//! The feed's cursor: a position in every shard's history, as text that fits a URL.
//!
//! Like a shard's own cursor, each position has an anchor from the event before it.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bursa_protocol::columns::{Column, ColumnWriter};
use bursa_protocol::wire::{encode_value, take_value};
use bursa_protocol::{FeedHead, ShardId};

const VERSION: u8 = 1;

/// With more shards, an anchor has 16 bits instead of 32, which shortens the cursor by a third.
const WIDE_ANCHOR_SHARD_COUNT_MAX: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedCursor {
    /// Indexed by shard: the part of its history that the reader has seen.
    positions: Vec<FeedHead>,
    /// The shard that has the next turn.
    pub next_shard: ShardId,
}

impl FeedCursor {
    pub fn at_start(shard_count: u32) -> Self {
        Self { positions: vec![FeedHead::default(); shard_count as usize], next_shard: 0 }
    }

    pub fn get_event_count(&self, shard: ShardId) -> u64 {
        self.positions[shard as usize].event_count
    }

    pub fn get_position(&self, shard: ShardId) -> FeedHead {
        self.positions[shard as usize]
    }

    pub fn is_at(&self, shard: ShardId, head: FeedHead) -> bool {
        self.positions[shard as usize] == self.truncate_checksum(head)
    }

    pub fn move_to(&mut self, shard: ShardId, head: FeedHead) {
        self.positions[shard as usize] = self.truncate_checksum(head);
    }

    /// Returns every shard, starting with the one that has the next turn.
    pub fn get_turn_order(&self) -> impl Iterator<Item = ShardId> + use<> {
        (self.next_shard..self.positions.len() as ShardId).chain(0..self.next_shard)
    }

    fn truncate_checksum(&self, head: FeedHead) -> FeedHead {
        let bit_count = if self.positions.len() <= WIDE_ANCHOR_SHARD_COUNT_MAX { 32 } else { 16 };
        FeedHead { checksum: head.checksum % (1 << bit_count), ..head }
    }

    pub fn encode(&self) -> String {
        let mut bytes = Vec::new();
        encode_value(&(VERSION, self.positions.len(), self.next_shard), &mut bytes);
        let mut writer = ColumnWriter::new(&mut bytes);
        writer.write_column(self.positions.iter().map(|position| position.event_count));
        writer.write_column(self.positions.iter().map(|position| position.checksum));
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        URL_SAFE_NO_PAD.encode(bytes)
    }

    /// Returns `None` unless `text` was issued by a cluster with `shard_count` shards.
    pub fn decode(text: &str, shard_count: u32) -> Option<Self> {
        let bytes = URL_SAFE_NO_PAD.decode(text).ok()?;
        let (mut input, checksum) = bytes.split_last_chunk()?;
        if crc32fast::hash(input) != u32::from_le_bytes(*checksum) {
            return None;
        }
        let (version, length, next_shard): (u8, usize, ShardId) = take_value(&mut input).ok()?;
        if (version, length) != (VERSION, shard_count as usize) || next_shard >= shard_count {
            return None;
        }
        let event_counts = Column::take(&mut input, length).ok()?;
        let checksums = Column::take(&mut input, length).ok()?;
        let get_position = |shard| FeedHead {
            event_count: event_counts.get(shard),
            checksum: checksums.get(shard),
        };
        input
            .is_empty()
            .then(|| Self { positions: (0..length).map(get_position).collect(), next_shard })
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn create_cursor(shard_count: u32, event_count_end: u64) -> FeedCursor {
        let (mut cursor, mut rng) = (FeedCursor::at_start(shard_count), SmallRng::seed_from_u64(1));
        for shard in 0..shard_count {
            let event_count = rng.random_range(0..event_count_end);
            cursor.move_to(shard, FeedHead { event_count, checksum: rng.random() });
        }
        FeedCursor { next_shard: shard_count - 1, ..cursor }
    }

    #[test]
    fn cursor_round_trips_within_the_documented_length() {
        for (shard_count, event_count_end, length_max) in [
            (1, 1 << 40, 40),
            (64, 1 << 40, 800),
            (1024, 1 << 30, 7900),
            (1024, 1 << 40, 9600),
            (4096, 1 << 40, 38_300),
        ] {
            let cursor = create_cursor(shard_count, event_count_end);
            let text = cursor.encode();
            assert!(text.len() <= length_max, "{} bytes for {shard_count} shards", text.len());
            assert_eq!(FeedCursor::decode(&text, shard_count), Some(cursor));
        }
    }

    #[test]
    fn altered_truncated_and_foreign_cursors_are_refused() {
        let text = create_cursor(4, 1000).encode();
        assert_eq!(FeedCursor::decode(&text, 5), None);
        for index in 0..text.len() {
            let mut altered = text.clone();
            altered
                .replace_range(index..=index, if &text[index..=index] == "A" { "B" } else { "A" });
            assert_eq!(FeedCursor::decode(&altered, 4), None);
            assert_eq!(FeedCursor::decode(&text[..index], 4), None);
        }
    }
}
