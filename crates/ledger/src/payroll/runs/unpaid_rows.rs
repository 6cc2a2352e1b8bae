//! Finds an id among the rows that a payer's runs have yet to pay.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, Mutex, MutexGuard};

use bursa_protocol::{AccountId, RunState, TransferId, UnpaidRow, is_payroll_id};

use super::pages::{PaymentPage, RowSet, find_rows};
use crate::ledger::Ledger;

type SearchedRuns = Arc<[(UnpaidRow, Vec<PaymentPage>, RowSet)]>;

/// A planned search. It reads a column of every page of the runs, so it belongs in a job.
pub struct UnpaidRowSearch {
    id: TransferId,
    runs: SearchedRuns,
}

/// By payer, the copy of its unfinished runs that all searches share until one of its batches changes.
/// It is no part of the state, so a clone is empty and all are equal.
#[derive(Default)]
pub(super) struct SearchCache(Mutex<BTreeMap<AccountId, SearchedRuns>>);

impl Ledger {
    /// Returns `None` if no run of `payer` can have `id`.
    pub fn plan_unpaid_row_search(
        &self,
        payer: AccountId,
        id: TransferId,
    ) -> Option<UnpaidRowSearch> {
        let runs = &self.payroll.runs;
        let keys = runs.unfinished.range((payer, String::new())..);
        let mut keys = keys.take_while(|key| key.0 == payer && is_payroll_id(id)).peekable();
        keys.peek()?;
        let copy_run = |key| {
            let run = runs.get_run(key)?;
            let is_scheduled = run.summary.state == RunState::Scheduled;
            let row = UnpaidRow { batch_name: key.1.clone(), is_scheduled };
            Some((row, run.pages.clone(), run.pending.clone()))
        };
        let mut cache = runs.search_cache.lock();
        let runs = cache.entry(payer).or_insert_with(|| keys.filter_map(copy_run).collect());
        Some(UnpaidRowSearch { id, runs: Arc::clone(runs) })
    }
}

impl UnpaidRowSearch {
    pub fn find_row(&self) -> Option<UnpaidRow> {
        let (row, ..) = self.runs.iter().find(|(_, pages, pending)| {
            find_rows(pages, self.id).into_iter().any(|row| pending.0.contains(row))
        })?;
        Some(row.clone())
    }

    /// Whether both searches read the same copy of the runs.
    pub fn shares_runs(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.runs, &other.runs)
    }
}

impl SearchCache {
    pub(super) fn remove_payer(&self, payer: AccountId) {
        self.lock().remove(&payer);
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<AccountId, SearchedRuns>> {
        self.0.lock().expect("no user of the cache panics")
    }
}

impl Clone for SearchCache {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl PartialEq for SearchCache {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for SearchCache {}

impl Hash for SearchCache {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl fmt::Debug for SearchCache {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SearchCache")
    }
}
