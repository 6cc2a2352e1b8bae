//! Divides a page between the shards that have unread events.

use bursa_protocol::ShardId;

/// A shard with a backlog gets at least this much of a page that has room, since a read decodes
/// whole blocks. The others get their turn on the next page.
const SHARE_LENGTH_MIN: u64 = 256;

/// `backlogs` are positive, and in turn order. Returns how many events to read of the first few.
pub fn divide_page(backlogs: &[(ShardId, u64)], limit: u32) -> Vec<(ShardId, u32)> {
    let (mut shares, mut reserved_length) = (Vec::new(), 0);
    for &(shard, backlog) in backlogs {
        if reserved_length >= u64::from(limit) {
            break;
        }
        reserved_length += backlog.min(SHARE_LENGTH_MIN);
        shares.push((shard, backlog.min(limit.into()) as u32));
    }
    // What a short backlog leaves of an equal share goes to the longer ones.
    let mut lengths: Vec<_> = shares.iter_mut().map(|(_, length)| length).collect();
    lengths.sort_by_key(|length| **length);
    let mut length_left = limit;
    for (shard_count_left, length) in (1..=lengths.len() as u32).rev().zip(lengths) {
        *length = (length_left / shard_count_left).min(*length);
        length_left -= *length;
    }
    shares
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn page_is_divided_equally_in_turn_order() {
        const HOT: u64 = 1 << 40;
        for (backlogs, limit, expected) in [
            (&[][..], 10, &[][..]),
            (&[3, 2], 10, &[3, 2]),
            (&[HOT, 1, 5], 1000, &[994, 1, 5]),
            (&[HOT, HOT, 100], 1000, &[450, 450, 100]),
            (&[HOT; 9], 1000, &[250; 4]),
            (&[HOT, 1], 10, &[10]),
            (&[1, 1, HOT, 1], 3, &[1, 1, 1]),
        ] {
            let shares = divide_page(&Vec::from_iter((7..).zip(backlogs.iter().copied())), limit);
            assert_eq!(shares, Vec::from_iter((7..).zip(expected.iter().copied())), "{backlogs:?}");
        }
    }
}
