//! Checks that a payroll over HTTP pays each row at most once, and reports what it has paid.

use std::collections::HashMap;

use super::history::LocatedEvent;
use super::{Report, require};
use crate::record::{
    AccountId, Amount, Call, DraftIndex, DraftRow, DraftRowStatus, EventKind, Micros, Operation,
    PayrollDraft, PayrollProgress, PayrollState, Record, compute_total,
};

/// What the logs and the calls say about one draft.
pub struct DraftHistory<'a> {
    pub draft: &'a PayrollDraft,
    /// In the order of the payer's log.
    pub debits: Vec<LocatedEvent<'a>>,
    pub credits: Vec<LocatedEvent<'a>>,
    cancel_start: Option<Micros>,
    /// The end of the first reply that showed it as committed or cancelled.
    commit_end: Option<Micros>,
}

pub fn index_drafts(record: &Record) -> HashMap<DraftIndex, DraftHistory<'_>> {
    let (mut drafts, mut indexes) = (HashMap::new(), HashMap::new());
    for operation in &record.operations {
        if let Call::UploadDraft(draft) = &operation.call {
            indexes
                .extend(draft.rows.iter().map(|it| ((draft.payer, it.to, it.amount), draft.index)));
            let (debits, credits, cancel_start, commit_end) = Default::default();
            drafts.insert(
                draft.index,
                DraftHistory { draft, debits, credits, cancel_start, commit_end },
            );
        }
    }
    for Operation { start, end, call, .. } in &record.operations {
        let (Call::CancelPayroll { index } | Call::ReadPayroll { index, .. }) = call else {
            continue;
        };
        let Some(history) = drafts.get_mut(index) else { continue };
        let (earliest, time) = match call {
            Call::CancelPayroll { .. } => (&mut history.cancel_start, *start),
            Call::ReadPayroll { progress, .. } if progress.state != PayrollState::Draft => {
                (&mut history.commit_end, *end)
            }
            _ => continue,
        };
        *earliest = Some(earliest.map_or(time, |earliest| earliest.min(time)));
    }
    for (shard, log) in record.events.iter().enumerate() {
        for (index, event) in log.iter().enumerate() {
            let draft_index = indexes.get(&(event.from, event.to, event.amount));
            let Some(history) = draft_index.and_then(|index| drafts.get_mut(index)) else {
                continue;
            };
            match event.kind {
                EventKind::Debit => history.debits.push(LocatedEvent { shard, index, event }),
                EventKind::Credit => history.credits.push(LocatedEvent { shard, index, event }),
                _ => {}
            }
        }
    }
    drafts
}

pub fn check_drafts(
    record: &Record,
    drafts: &HashMap<DraftIndex, DraftHistory>,
    report: &mut Report,
) {
    check_debit_count(record, drafts, report);
    drafts.values().for_each(|history| check_payments(history, report));
    for operation in &record.operations {
        match &operation.call {
            Call::ReadPayroll { index, progress } => {
                check_progress(&drafts[index], operation, *progress, report);
            }
            Call::ReadPayrollRows { index, rows } => check_rows(&drafts[index], rows, report),
            // A refusal says that the commit pays nobody, which is false of a concurrent copy.
            Call::RefuseCommit { index, .. } => {
                let is_cancelled = drafts[index].cancel_start.is_some_and(|it| it <= operation.end);
                require!(report, Payroll, is_cancelled, "no cancel explains {operation:?}");
            }
            _ => {}
        }
    }
}

/// The payer of the drafts pays nothing but their rows.
fn check_debit_count(
    record: &Record,
    drafts: &HashMap<DraftIndex, DraftHistory>,
    report: &mut Report,
) {
    let Some(payer) = drafts.values().map(|history| history.draft.payer).next() else { return };
    let events = record.events.iter().flatten();
    let count = events.filter(|it| it.kind == EventKind::Debit && it.from == payer).count();
    let expected: usize = drafts.values().map(|history| history.debits.len()).sum();
    require!(
        report,
        Payroll,
        count == expected,
        "{expected} of the {count} debits of {payer} are rows"
    );
}

fn check_payments(DraftHistory { draft, debits, credits, .. }: &DraftHistory, report: &mut Report) {
    let mut counts = HashMap::<_, (usize, usize)>::new();
    debits.iter().for_each(|debit| counts.entry(debit.event.amount).or_default().0 += 1);
    credits.iter().for_each(|credit| counts.entry(credit.event.amount).or_default().1 += 1);
    for (amount, counts) in counts {
        let evidence = format_args!("the row of {amount} in draft {}", draft.index);
        require!(report, Payroll, counts == (1, 1), "{evidence} has debits and credits {counts:?}");
    }
    let early = debits.iter().find(|debit| Some(debit.event.unix_ms) < draft.execute_at);
    require!(report, Payroll, early.is_none(), "{early:?} precedes {:?}", draft.execute_at);
}

fn check_progress(
    history: &DraftHistory,
    operation: &Operation,
    progress: PayrollProgress,
    report: &mut Report,
) {
    let DraftHistory { draft, debits, cancel_start, commit_end, .. } = history;
    let PayrollProgress { state, paid_count, paid_total, rejected_count, reserved } = progress;
    let paid = debits.get(..paid_count).map(|it| it.iter().map(|debit| debit.event.amount).sum());
    let is_cancelled = cancel_start.is_some_and(|start| start <= operation.end);
    let is_state_true = match state {
        PayrollState::Draft => {
            let is_uncommitted = commit_end.is_none_or(|end| end >= operation.start);
            (paid_count, reserved) == (0, 0) && is_uncommitted
        }
        PayrollState::Scheduled | PayrollState::Paying => {
            reserved == compute_total(&draft.rows) - paid_total
        }
        PayrollState::Complete => (paid_count, reserved) == (draft.rows.len(), 0),
        PayrollState::Cancelled => is_cancelled && (paid_count, reserved) == (debits.len(), 0),
    };
    let is_true = is_state_true && paid == Some(paid_total) && rejected_count == 0;
    require!(report, Payroll, is_true, "{} rows were paid, but {operation:?}", debits.len());
}

fn check_rows(history: &DraftHistory, rows: &[DraftRow], report: &mut Report) {
    let paid = history.debits.iter().map(|debit| (debit.event.amount, debit.event.to));
    let paid = HashMap::<Amount, AccountId>::from_iter(paid);
    for row in rows {
        let is_paid = paid.get(&row.amount) == Some(&row.account);
        let is_true = match row.status {
            DraftRowStatus::Pending => true,
            DraftRowStatus::Saved | DraftRowStatus::Credited => is_paid,
            DraftRowStatus::Cancelled => !is_paid,
            DraftRowStatus::Rejected => false,
        };
        require!(report, Payroll, is_true, "draft {} reported {row:?}", history.draft.index);
    }
}
