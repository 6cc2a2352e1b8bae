//! Checks the runs that shards pay: their counts are true, and a reserved row is never unfunded.

use std::collections::BTreeMap;

use bursa_ledger::{Ledger, RequestId};
use bursa_protocol::{
    AccountId, Amount, Event, LedgerOperation, Operation, RecordKind, RejectReason, RunAction,
    RunState, RunSummary, ShardId, Transfer,
};

use super::{Checker, OpenRequest, RowId};
use crate::violation::{Verdict, require};

impl Checker {
    /// Takes the rows of a run for attempts once its start is sent, since none may be paid earlier.
    pub(in crate::checker) fn record_run_request(&mut self, id: RequestId, operation: &Operation) {
        let Operation::Ledger(LedgerOperation::PayrollRun(request)) = operation else { return };
        let number = request.batch_name.parse().expect("a batch's name is its number");
        let batch = self.payroll.batches.entry(number).or_default();
        batch.payer = request.payer;
        match &request.action {
            RunAction::StorePayments { run_id, transfers, .. } => {
                batch.run_rows.insert(*run_id, transfers.clone());
            }
            RunAction::Start(start) => {
                let rows = batch.run_rows[&start.id].clone();
                batch.allows_repeated_payee |= start.allows_repeated_payee;
                for row in &rows {
                    *batch.sent_ids.entry(row.id).or_default() |= start.pays_pending;
                    batch.unreserved_ids.extend(start.allows_partial.then_some(row.id));
                }
                let total = rows.iter().map(|row| row.amount).sum();
                self.model.allow_reservation(request.payer, number, total);
                self.record_attempts(id, &rows);
            }
            _ => {}
        }
    }

    /// Checks that each payer's `held` in `ledger` is exactly its holds and the pending rows of its
    /// runs. The model has only a bound, since no event shows a reservation.
    pub(in crate::checker) fn check_reservations(
        &self,
        shard: ShardId,
        ledger: &Ledger,
        version: usize,
    ) -> Verdict {
        let mut sums = BTreeMap::<AccountId, Amount>::new();
        for (number, batch) in &self.payroll.batches {
            if batch.run_rows.is_empty() || self.model.get_shard(batch.payer) != shard {
                continue;
            }
            let sum = sums.entry(batch.payer).or_default();
            let run = ledger.get_payroll_status(&(batch.payer, number.to_string())).run;
            let Some(run) = run.filter(RunSummary::is_unfinished) else { continue };
            let is_reserved = run.has_reservation || run.start.allows_partial;
            require!(is_reserved, "payroll", "{run:?} has no reservation");
            *sum += if run.has_reservation { run.pending.amount as Amount } else { 0 };
        }
        for (payer, sum) in sums {
            let held = ledger.get_account(payer).map(|account| account.held);
            let expected = self.model.get_account_at(payer, version).map(|state| state.held + sum);
            require!(held == expected, "payroll", "{payer} holds {held:?}, not {expected:?}");
        }
        Ok(())
    }

    pub(super) fn check_reserved_row(&self, row: RowId, Event { record, .. }: &Event) -> Verdict {
        use RejectReason::{AccountFrozen, InsufficientFunds};
        let is_unfunded =
            matches!(record.kind, RecordKind::Rejected(InsufficientFunds | AccountFrozen));
        let may_be_unreserved =
            || self.payroll.batches[&row.batch].unreserved_ids.contains(&record.id);
        require!(!is_unfunded || may_be_unreserved(), "payroll", "{record:?} was reserved");
        Ok(())
    }

    pub(super) fn check_run(
        &mut self,
        request: &OpenRequest,
        number: u32,
        run: &RunSummary,
    ) -> Verdict {
        let has_recovered = self.find_last_recovery(request.shard).is_some();
        let batch = self.payroll.batches.get_mut(&number).expect("its request was recorded");
        let rows = &batch.run_rows[&run.start.id];
        let get_debit = |row: &Transfer| {
            let event = self.model.get_settling_event((row.from, row.id))?;
            event.record.kind.debits_payer().then_some(event.record)
        };
        let debits = Vec::from_iter(rows.iter().filter_map(get_debit));
        let totals = [run.pending, run.paid, run.rejected];
        let is_complete = run.state == RunState::Complete;
        let is_true = totals.iter().map(|it| it.row_count).sum::<u64>() == rows.len() as u64
            && totals.iter().map(|it| it.amount).sum::<u128>()
                == rows.iter().map(|it| u128::from(it.amount)).sum()
            && is_complete == (run.pending.row_count == 0)
            && run.paid.row_count <= debits.len() as u64;
        require!(is_true, "payroll", "{run:?} has the rows {rows:?} and the debits {debits:?}");
        let is_all_credited = run.is_credited && run.paid.row_count == rows.len() as u64;
        let is_true = !is_all_credited || debits.iter().all(|it| self.model.is_credited(it));
        require!(is_true, "payroll", "{run:?} is credited, but not all of {debits:?} are");
        if !run.is_unfinished() && !has_recovered {
            let ending = (run.state, run.paid);
            let first = *batch.run_endings.entry(run.start.id).or_insert(ending);
            require!(first == ending, "payroll", "{run:?} had ended as {first:?}");
        }
        self.counters.add("checks/complete payroll runs", is_complete.into());
        self.counters.add(
            "checks/cancelled payroll runs",
            matches!(run.state, RunState::Cancelled(_)).into(),
        );
        self.counters
            .add("checks/scheduled payroll runs", (run.state == RunState::Scheduled).into());
        Ok(())
    }
}
