//! Weighted fair queuing of ids: backlogged senders share the lookups equally, and a small request
//! goes ahead of large ones however many senders those have.

use std::collections::{BTreeMap, BTreeSet};

use bursa_protocol::AccountId;

/// A request is queued in slices of this length, so that a large one blocks nobody.
const SLICE_LENGTH: usize = 256;

/// Tags count fractions of an id.
const TAGS_PER_ID: u64 = 1 << 16;

#[derive(Default)]
pub struct LookupQueue {
    slices: BTreeMap<Key, Slice>,
    keys_by_serial: BTreeSet<(u64, Key)>,
    /// Those that have a slice queued.
    senders: BTreeMap<AccountId, Sender>,
    /// What a sender that was always backlogged would have been served, as a tag.
    virtual_time: u64,
    next_sequence: u64,
    length: usize,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    finish_tag: u64,
    sequence: u64,
}

#[derive(Default)]
struct Sender {
    last_tag: u64,
    slice_count: usize,
}

struct Slice {
    sender: AccountId,
    serial: u64,
    start_tag: u64,
    indexes: Vec<u32>,
}

impl LookupQueue {
    /// Returns the number of queued ids.
    pub fn get_length(&self) -> usize {
        self.length
    }

    pub fn push(&mut self, sender: AccountId, serial: u64, indexes: Vec<u32>) {
        self.length += indexes.len();
        for indexes in indexes.chunks(SLICE_LENGTH) {
            let Sender { last_tag, slice_count } = self.senders.entry(sender).or_default();
            *slice_count += 1;
            let start_tag = self.virtual_time.max(*last_tag);
            *last_tag = start_tag + indexes.len() as u64 * TAGS_PER_ID;
            let key = Key { finish_tag: *last_tag, sequence: self.next_sequence };
            self.next_sequence += 1;
            self.slices.insert(key, Slice { sender, serial, start_tag, indexes: indexes.to_vec() });
            self.keys_by_serial.insert((serial, key));
        }
    }

    /// Removes up to `count` ids, and passes them to `visit` with their serials.
    pub fn pop(&mut self, mut count: usize, mut visit: impl FnMut(u64, &[u32])) {
        while count > 0
            && let Some(mut first) = self.slices.first_entry()
        {
            let (key, slice) = (*first.key(), first.get_mut());
            let taken_count = count.min(slice.indexes.len());
            let share = taken_count as u64 * TAGS_PER_ID / self.senders.len() as u64;
            self.virtual_time = slice.start_tag.max(self.virtual_time + share);
            visit(slice.serial, slice.indexes.drain(..taken_count).as_slice());
            count -= taken_count;
            self.length -= taken_count;
            if slice.indexes.is_empty() {
                self.remove_slice(key);
            }
        }
    }

    /// Returns the serial whose ids would be served last.
    pub fn get_last_serial(&self) -> Option<u64> {
        self.slices.last_key_value().map(|(_, slice)| slice.serial)
    }

    pub fn remove(&mut self, serial: u64) {
        let keys =
            self.keys_by_serial.range((serial, Key::default())..(serial + 1, Key::default()));
        for (_, key) in keys.rev().copied().collect::<Vec<_>>() {
            self.remove_slice(key);
        }
    }

    fn remove_slice(&mut self, key: Key) {
        let slice = self.slices.remove(&key).expect("the key is queued");
        self.keys_by_serial.remove(&(slice.serial, key));
        self.length -= slice.indexes.len();
        let sender = self.senders.get_mut(&slice.sender).expect("the sender has a slice");
        sender.slice_count -= 1;
        if sender.slice_count == 0 {
            self.senders.remove(&slice.sender);
        } else if sender.last_tag == key.finish_tag {
            sender.last_tag = slice.start_tag;
        }
        if self.slices.is_empty() {
            self.virtual_time = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn push_request(queue: &mut LookupQueue, sender: AccountId, serial: u64, length: u32) {
        queue.push(sender, serial, (0..length).collect());
    }

    /// Returns how many ids of each serial were served.
    fn pop_ids(queue: &mut LookupQueue, count: usize) -> BTreeMap<u64, usize> {
        let mut counts = BTreeMap::new();
        queue.pop(count, |serial, indexes| *counts.entry(serial).or_default() += indexes.len());
        counts
    }

    #[test]
    fn a_small_request_overtakes_the_backlog_of_many_senders() {
        let mut queue = LookupQueue::default();
        (0..100).for_each(|sender| push_request(&mut queue, sender, sender, 1024));
        pop_ids(&mut queue, 150 * SLICE_LENGTH);
        push_request(&mut queue, 500, 500, 3);
        assert_eq!(pop_ids(&mut queue, 3), [(500, 3)].into());
    }

    #[test]
    fn a_stream_of_small_requests_does_not_starve_a_large_one() {
        let mut queue = LookupQueue::default();
        push_request(&mut queue, 0, 0, 1024);
        let mut served_count = 0;
        for serial in 1..400 {
            push_request(&mut queue, serial, serial, 10);
            served_count += pop_ids(&mut queue, 10).get(&0).unwrap_or(&0);
        }
        assert!(served_count >= SLICE_LENGTH, "{served_count} ids were served");
    }

    #[test]
    fn backlogged_senders_get_equal_shares_whatever_their_request_count() {
        let mut queue = LookupQueue::default();
        (0..50).for_each(|serial| push_request(&mut queue, 1, serial, 1024));
        push_request(&mut queue, 2, 50, 4096);
        let counts = pop_ids(&mut queue, 4096);
        assert_eq!(counts, [(0, 1024), (1, 1024), (50, 2048)].into());
    }

    #[test]
    fn the_last_request_of_the_heaviest_sender_is_displaced_first() {
        let mut queue = LookupQueue::default();
        (0..3).for_each(|serial| push_request(&mut queue, 1, serial, 1000));
        push_request(&mut queue, 2, 3, 1500);
        for expected in [2, 1, 3, 0] {
            assert_eq!(queue.get_last_serial(), Some(expected));
            queue.remove(expected);
        }
        assert_eq!((queue.get_length(), queue.senders.len()), (0, 0));
    }
}
