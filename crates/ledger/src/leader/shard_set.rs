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

    pub fn contains(&self, shard: ShardId) -> bool {
        let word = self.words.get((shard / u64::BITS) as usize);
        word.is_some_and(|word| word >> (shard % u64::BITS) & 1 == 1)
    }

    pub fn retain(&mut self, mut should_keep: impl FnMut(ShardId) -> bool) {
        for (index, word) in (0..).zip(&mut self.words) {
            for bit in list_bits(*word).filter(|bit| !should_keep(index * u64::BITS + bit)) {
                *word &= !(1 << bit);
            }
        }
        while self.words.pop_if(|word| *word == 0).is_some() {}
    }

    pub fn iter(&self) -> impl Iterator<Item = ShardId> {
        let words = (0..).zip(&self.words);
        words.flat_map(|(index, &word)| list_bits(word).map(move |bit| index * u64::BITS + bit))
    }

    /// Empties the set and returns its members.
    pub fn take(&mut self) -> Vec<ShardId> {
        let members = self.iter().collect();
        self.words.clear();
        members
    }
}

fn list_bits(word: u64) -> impl Iterator<Item = u32> {
    let remainders = std::iter::successors(Some(word), |word| Some(word & word.wrapping_sub(1)));
    remainders.take_while(|&word| word != 0).map(u64::trailing_zeros)
}

impl Extend<ShardId> for ShardSet {
    fn extend<I: IntoIterator<Item = ShardId>>(&mut self, shards: I) {
        shards.into_iter().for_each(|shard| self.insert(shard));
    }
}
