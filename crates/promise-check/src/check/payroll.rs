//! Checks that payroll pays each row at most once, and reports truly what it paid.

use std::collections::{HashMap, HashSet};

use super::{Report, require};
use crate::record::{Call, EventKind, Record, Rejection, RowStatus};

pub fn check_payroll(record: &Record, report: &mut Report) {
    let runs: Vec<_> = (record.operations.iter())
        .filter_map(|operation| match &operation.call {
            Call::RunPayroll(run) => Some((operation.start, run)),
            _ => None,
        })
        .collect();
    let payers: HashSet<_> = runs.iter().map(|(_, run)| run.payer).collect();
    // For each payer, payee and amount of any file: the number of debits and of credits.
    let mut event_counts: HashMap<_, (usize, usize)> = (runs.iter())
        .flat_map(|(_, run)| {
            run.rows.iter().map(|row| ((run.payer, row.payee, row.amount), (0, 0)))
        })
        .collect();
    for event in record.events.iter().flatten().filter(|event| payers.contains(&event.from)) {
        match (event.kind, event_counts.get_mut(&(event.from, event.to, event.amount))) {
            (EventKind::Debit, Some((debit_count, _))) => *debit_count += 1,
            (EventKind::Credit, Some((_, credit_count))) => *credit_count += 1,
            (_, counts) if event.reason == Some(Rejection::PayeeAlreadyPaid) => {
                let is_paid = counts.is_some_and(|(debit_count, _)| *debit_count > 0);
                require!(report, Payroll, is_paid, "no earlier payment justifies {event:?}");
            }
            _ => {
                let is_payment = event.balance_change() != 0;
                require!(report, Payroll, !is_payment, "no file has the payment {event:?}");
            }
        }
    }
    for (payment, counts) in &event_counts {
        let is_at_most_once = matches!(counts, (0, 0) | (1, 1));
        require!(report, Payroll, is_at_most_once, "{payment:?} has debits and credits {counts:?}");
    }

    let mut paid_now = HashSet::new();
    for (start, run) in runs {
        // 2 is for a malformed file, and 101 for a panic.
        let is_expected = matches!(run.exit_code, None | Some(0 | 1 | 3 | 4));
        require!(report, Payroll, is_expected, "the run at {start} exited {:?}", run.exit_code);
        for row in &run.rows {
            let payment = (run.payer, row.payee, row.amount);
            let is_reported = row.status != RowStatus::Unconfirmed || run.exit_code == Some(0);
            let is_true = !is_reported || event_counts[&payment].0 > 0;
            require!(report, Payroll, is_true, "the run at {start} reported unpaid {row:?}");
            let is_first = row.status != RowStatus::PaidNow || paid_now.insert(payment);
            require!(report, Payroll, is_first, "a second run, at {start}, reported {row:?}");
        }
    }
}
