//! Max-min fair division: of the quota and the window grants among shards, and of a window among
//! payers.

use std::hash::Hash;

use bursa_protocol::ShardId;
use hashbrown::HashMap;

/// Returns a round-robin sort key for each of `keys`: its occurrence number, then its total count.
pub fn assign_turns<K: Hash + Eq>(
    keys: impl ExactSizeIterator<Item = K>,
) -> impl Iterator<Item = (u32, u32)> {
    let (mut key_indexes, mut counts) = (HashMap::with_capacity(keys.len()), vec![]);
    let take_turn = |key| {
        let key_index = *key_indexes.entry(key).or_insert_with(|| {
            counts.push(0_u32);
            counts.len() - 1
        });
        counts[key_index] += 1;
        (counts[key_index], key_index)
    };
    let turns: Vec<_> = keys.map(take_turn).collect();
    turns.into_iter().map(move |(turn, key_index)| (turn, counts[key_index]))
}

/// Lowers `demands`, which are in shard order, to what round-robin from `cursor` gives each when
/// `capacity` units are handed out one at a time. Returns their sum.
pub fn divide_fairly(capacity: u64, demands: &mut [(ShardId, u64)], cursor: &mut ShardId) -> u64 {
    let total = demands.iter().fold(0_u64, |total, &(_, demand)| total.saturating_add(demand));
    if total <= capacity {
        return total;
    }

    let mut sorted: Vec<u64> = demands.iter().map(|&(_, demand)| demand).collect();
    sorted.sort_unstable();
    let (mut remaining, mut unmet_count) = (capacity, sorted.len() as u64);
    for demand in sorted {
        if demand > remaining / unmet_count {
            break;
        }
        remaining -= demand;
        unmet_count -= 1;
    }
    let (level, mut spare) = (remaining / unmet_count, remaining % unmet_count);

    let start = demands.partition_point(|&(shard, _)| shard < *cursor);
    let (before, after) = demands.split_at_mut(start);
    for (shard, demand) in after.iter_mut().chain(before).filter(|(_, demand)| *demand > level) {
        *demand = level;
        if spare > 0 {
            spare -= 1;
            *demand += 1;
            *cursor = *shard + 1;
        }
    }
    capacity
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn division_equals_round_robin(
            demands in prop::collection::vec(0..20_u64, 1..10),
            capacity in 0..100_u64,
            cursor in 0..10_u32,
        ) {
            let mut expected = vec![0; demands.len()];
            let start = if (cursor as usize) < demands.len() { cursor as usize } else { 0 };
            let mut remaining = capacity;
            for index in (0..demands.len()).cycle().skip(start).take(20 * demands.len()) {
                if remaining > 0 && expected[index] < demands[index] {
                    expected[index] += 1;
                    remaining -= 1;
                }
            }

            let mut shares: Vec<_> = (0..).zip(demands).collect();
            let total = divide_fairly(capacity, &mut shares, &mut { cursor });
            prop_assert_eq!(total, capacity - remaining);
            prop_assert_eq!(shares, (0..).zip(expected).collect::<Vec<_>>());
        }
    }
}
