//! Finds an id among the rows that a payer's runs have yet to pay.

use bursa_protocol::{AccountId, BATCH_LENGTH_MAX, RunState, TransferId, UnpaidRow, is_payroll_id};

use super::pages::{PaymentPage, RowSet, read_transfers};
use crate::ledger::Ledger;

/// A planned search. It reads every row of the runs, so it belongs in a job.
pub struct UnpaidRowSearch {
    id: TransferId,
    runs: Vec<(UnpaidRow, Vec<PaymentPage>, RowSet)>,
}

impl Ledger {
    /// Returns `None` if no run of `payer` can have `id`.
    pub fn plan_unpaid_row_search(
        &self,
        payer: AccountId,
        id: TransferId,
    ) -> Option<UnpaidRowSearch> {
        let runs = &self.payroll.runs;
        let keys = runs.unfinished.range((payer, String::new())..);
        let keys = keys.take_while(|key| key.0 == payer && is_payroll_id(id));
        let runs = Vec::from_iter(keys.filter_map(|key| {
            let run = runs.get_run(key)?;
            let is_scheduled = run.summary.state == RunState::Scheduled;
            let row = UnpaidRow { batch_name: key.1.clone(), is_scheduled };
            Some((row, run.pages.clone(), run.pending.clone()))
        }));
        (!runs.is_empty()).then_some(UnpaidRowSearch { id, runs })
    }
}

impl UnpaidRowSearch {
    pub fn find_row(&self) -> Option<UnpaidRow> {
        let (row, ..) = self.runs.iter().find(|(_, pages, pending)| {
            let rows = Vec::from_iter(&pending.0);
            let mut transfers =
                rows.chunks(BATCH_LENGTH_MAX).flat_map(|rows| read_transfers(pages, rows, 0));
            transfers.any(|transfer| transfer.id == self.id)
        })?;
        Some(row.clone())
    }
}
