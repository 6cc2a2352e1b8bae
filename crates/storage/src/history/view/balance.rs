//! Finds a past balance: the nearest known one, plus or minus the postings between the two.

use bursa_protocol::{AccountId, Amount, Event, StatementCursor};

use super::HistoryView;
use crate::StorageError;

/// The events that a walk holds at once.
const CHUNK_LENGTH: usize = 2048;

/// A shorter walk is not worth an entry in the cache.
const CACHED_WALK_LENGTH_MIN: usize = 256;

/// One call reads about this many blocks at most, so that it does not occupy a thread for long.
const BLOCK_COUNT_MAX: usize = 4096;

/// An account's balances at both ends of a view.
#[derive(Clone, Copy, Debug)]
pub struct EndBalances {
    pub genesis: Amount,
    pub current: Amount,
}

impl HistoryView {
    /// Returns the balance of `account` before the event at `index`, which is at most the event
    /// count. `None` means that the walk was long and is unfinished; another call continues it.
    pub fn find_balance(
        &self,
        account: AccountId,
        index: u64,
        ends: EndBalances,
    ) -> Result<Option<Amount>, StorageError> {
        if index == self.event_count {
            return Ok(Some(ends.current));
        }
        let mut position = self.find_nearest_balance(account, index, ends);
        let mut block_count = 0;
        while position.event_index != index {
            if block_count >= BLOCK_COUNT_MAX {
                return Ok(None);
            }
            let events;
            (position, events) = self.walk_chunk(account, position, index)?;
            if events.len() >= CACHED_WALK_LENGTH_MIN {
                self.query_cache.insert_balance(account, position);
            }
            let get_block = |event: &Event| event.index / self.layout.block_length as u64;
            block_count += events.chunk_by(|a, b| get_block(a) == get_block(b)).count();
        }
        Ok(Some(position.balance))
    }

    /// The balance at a local `index` does not depend on the archive.
    fn find_nearest_balance(
        &self,
        account: AccountId,
        index: u64,
        ends: EndBalances,
    ) -> StatementCursor {
        let first_local = self.get_first_local_index();
        let usable_indexes = if index >= first_local { first_local } else { 0 }..=self.event_count;
        let ends = [(0, ends.genesis), (self.event_count, ends.current)]
            .map(|(event_index, balance)| StatementCursor { event_index, balance });
        (ends.into_iter())
            .chain(self.balance_samples.find_balances(account))
            .chain(self.query_cache.find_balances(account))
            .filter(|known| usable_indexes.contains(&known.event_index))
            .min_by_key(|known| known.event_index.abs_diff(index))
            .expect("the current balance is usable")
    }

    /// Moves `start` toward `target_index`. Returns the new position and the events that it passed.
    fn walk_chunk(
        &self,
        account: AccountId,
        start: StatementCursor,
        target_index: u64,
    ) -> Result<(StatementCursor, Vec<Event>), StorageError> {
        let is_forward = start.event_index < target_index;
        let events = if is_forward {
            self.get_account_events(account, start.event_index..target_index, CHUNK_LENGTH)?
        } else {
            self.get_last_account_events(account, target_index..start.event_index, CHUNK_LENGTH)?
        };
        let postings =
            events.iter().flat_map(|event| event.record.get_account_postings(self.shard, account));
        let balance = postings.fold(start.balance, |balance, posting| match is_forward {
            true => posting.apply_to(balance),
            false => posting.revert_from(balance),
        });
        let event_index = match events.get(CHUNK_LENGTH - 1) {
            Some(last) if is_forward => last.index + 1,
            Some(_) => events[0].index,
            None => target_index,
        };
        Ok((StatementCursor { event_index, balance }, events))
    }
}
