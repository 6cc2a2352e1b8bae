//! A set of shards, which lets per-entry work follow the active pairs.

use bursa_protocol::ShardId;

/// A bit set that iterates in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ShardSet {
    /// Never ends with a zero word.
    words: Vec<u64>,
}

impl ShardSet {
    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    #[inline]
    pub fn insert(&mut self, shard: ShardId) {
        let index = (shard / u64::BITS) as usize;
        if index >= self.words.len() {
            self.words.resize(index + 1, 0);
        }
        self.words[index] |= 1 << (shard % u64::BITS);
    }

    pub fn iter(&self) -> impl Iterator<Item = ShardId> {
        (0..).zip(&self.words).flat_map(|(index, &word)| {
            let remainders =
                std::iter::successors(Some(word), |word| Some(word & word.wrapping_sub(1)));
            remainders
                .take_while(|&word| word != 0)
                .map(move |word| index * u64::BITS + word.trailing_zeros())
        })
    }

    /// Empties the set and returns its members.
    pub fn take(&mut self) -> Vec<ShardId> {
        let members = self.iter().collect();
        self.words.clear();
        members
    }
}

impl Extend<ShardId> for ShardSet {
    fn extend<I: IntoIterator<Item = ShardId>>(&mut self, shards: I) {
        shards.into_iter().for_each(|shard| self.insert(shard));
    }
}
