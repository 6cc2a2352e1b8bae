//! Results of searches in one history. Events never change, so no entry becomes wrong.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use bursa_protocol::{AccountId, Amount, StatementCursor};

/// A table that reaches this length starts again empty.
const TABLE_LENGTH_MAX: usize = 4096;

/// Shared by the views of a history. Only jobs lock it, so it never delays a shard's thread.
#[derive(Default)]
pub struct QueryCache(Mutex<Tables>);

#[derive(Default)]
struct Tables {
    /// By time. The statements of one month all ask for the same two.
    event_counts: BTreeMap<u64, u64>,
    /// By account and event index.
    balances: BTreeMap<(AccountId, u64), Amount>,
}

impl QueryCache {
    pub fn find_event_count(&self, unix_ms: u64) -> Option<u64> {
        self.lock_tables().event_counts.get(&unix_ms).copied()
    }

    pub fn insert_event_count(&self, unix_ms: u64, event_count: u64) {
        insert_bounded(&mut self.lock_tables().event_counts, unix_ms, event_count);
    }

    pub fn find_balances(&self, account: AccountId) -> Vec<StatementCursor> {
        let tables = self.lock_tables();
        let balances = tables.balances.range((account, 0)..=(account, u64::MAX));
        Vec::from_iter(
            balances.map(|(&(_, event_index), &balance)| StatementCursor { event_index, balance }),
        )
    }

    pub fn insert_balance(&self, account: AccountId, position: StatementCursor) {
        let key = (account, position.event_index);
        insert_bounded(&mut self.lock_tables().balances, key, position.balance);
    }

    fn lock_tables(&self) -> MutexGuard<'_, Tables> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

fn insert_bounded<K: Ord, V>(table: &mut BTreeMap<K, V>, key: K, value: V) {
    if table.len() == TABLE_LENGTH_MAX {
        table.clear();
    }
    table.insert(key, value);
}
