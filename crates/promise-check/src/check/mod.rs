//! Checks a record against each promise. Nothing here performs I/O.

mod accounts;
mod assets;
mod closures;
mod coverage;
mod delay;
mod drafts;
mod history;
mod holds;
mod linearizability;
mod month_end;
mod outcomes;
mod payments;
mod payroll;
mod receipts;
mod recovery;
mod resend;
mod rewind;
mod save_delay;
mod supply;
#[cfg(test)]
mod tests;
mod tokens;
mod transactions;

use std::collections::BTreeMap;
use std::fmt;

use crate::record::{Call, Record};
pub(crate) use coverage::{END_OF_EVENTS_CASE, MissingCases};
use history::History;

/// Bounds the report, since one lost log entry can contradict millions of later replies.
const MAX_EXAMPLES_PER_PROMISE: usize = 5;

pub fn check_record(record: &Record) -> Report {
    let mut report = Report::default();
    let masked_record = rewind::mask_lost_replies(record);
    let history = History::new(&masked_record);
    rewind::check_rewind(record, &history, &mut report);
    recovery::check_recovery(record, &history, &mut report);
    resend::check_resend(&history, &mut report);
    accounts::check_accounts(&history, &mut report);
    tokens::check_tokens(record, &mut report);
    payroll::check_payroll(record, &mut report);
    drafts::check_drafts(record, &history.drafts, &mut report);
    receipts::check_receipts(&history, &mut report);
    delay::check_credit_delay(&history, &mut report);
    save_delay::check_save_delay(&history, &mut report);
    outcomes::check_outcomes(&history, &mut report);
    holds::check_holds(&history, &mut report);
    payments::check_payments(&history, &mut report);
    assets::check_assets(&history, &mut report);
    transactions::check_transactions(&history, &mut report);
    closures::check_closures(&history, &mut report);
    month_end::check_month_end(&history, &mut report);
    supply::check_supply(&history, &mut report);
    linearizability::check_linearizability(&history, &mut report);
    for reply in &record.malformed_replies {
        report.add_violation(Promise::Api, format_args!("{reply}"));
    }
    for operation in &record.operations {
        match &operation.call {
            Call::InjectFault { name } => *report.faults.entry(name.clone()).or_default() += 1,
            Call::SendDelayedCopy { before, after, .. } => {
                require!(
                    report,
                    Api,
                    before == after,
                    "a delayed copy had an effect: {operation:?}"
                );
            }
            Call::ProbeReadiness { is_ready } => {
                require!(report, Health, *is_ready, "/readyz was not 200: {operation:?}");
            }
            _ => {}
        }
    }
    report.operation_count = record.operations.len();
    report.event_count = history::list_run_events(record).count();
    report.coverage = coverage::count_cases(record);
    report
}

/// The promises of docs/guarantees.md, and the conformance of replies to docs/concepts.md.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5,
    Idempotence,
    Finality,
    Cancel,
    Holds,
    Refunds,
    Splits,
    Transactions,
    References,
    Closure,
    Assets,
    Limits,
    Refusal,
    Reads,
    Feed,
    PastTimes,
    Export,
    Audit,
    Isolation,
    Revocation,
    Scopes,
    Payroll,
    Recovery,
    Retention,
    Resend,
    Health,
    Api,
}

#[derive(Debug, Default)]
pub struct Report {
    pub violations: BTreeMap<Promise, Violations>,
    /// How often each case occurred. Every required case has an entry, even with count 0.
    pub coverage: BTreeMap<&'static str, usize>,
    pub faults: BTreeMap<String, usize>,
    pub operation_count: usize,
    /// Of the accounts that the record's own clients have created.
    pub event_count: usize,
}

#[derive(Debug, Default)]
pub struct Violations {
    pub count: usize,
    pub examples: Vec<String>,
}

impl Report {
    /// True if no promise was violated and every required case occurred.
    pub fn is_success(&self) -> bool {
        self.violations.is_empty() && self.coverage.values().all(|&count| count > 0)
    }

    /// Adds the counts and violations of another run.
    pub fn merge(&mut self, other: Self) {
        for (promise, Violations { count, examples }) in other.violations {
            let violations = self.violations.entry(promise).or_default();
            violations.count += count;
            violations.examples.extend(examples);
        }
        for (case, count) in other.coverage {
            *self.coverage.entry(case).or_default() += count;
        }
        for (name, count) in other.faults {
            *self.faults.entry(name).or_default() += count;
        }
        self.operation_count += other.operation_count;
        self.event_count += other.event_count;
    }

    fn add_violation(&mut self, promise: Promise, evidence: fmt::Arguments) {
        let violations = self.violations.entry(promise).or_default();
        violations.count += 1;
        if violations.examples.len() < MAX_EXAMPLES_PER_PROMISE {
            violations.examples.push(evidence.to_string());
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for (case, &count) in &self.coverage {
            let note = if count == 0 { "  NOT EXERCISED" } else { "" };
            writeln!(formatter, "{count:>10}  {case}{note}")?;
        }
        for (name, count) in &self.faults {
            writeln!(formatter, "{count:>10}  fault: {name}")?;
        }
        let fault_count: usize = self.faults.values().sum();
        let Self { operation_count, event_count, .. } = self;
        writeln!(
            formatter,
            "{operation_count:>10}  operations, {event_count} events, {fault_count} faults"
        )?;
        for (promise, violations) in &self.violations {
            writeln!(formatter, "{promise:?}: {} violations", violations.count)?;
            for example in &violations.examples {
                writeln!(formatter, "  - {example}")?;
            }
        }
        write!(formatter, "{}", if self.is_success() { "PASS" } else { "FAIL" })
    }
}

/// Adds a violation of the promise, with formatted evidence, unless the condition holds.
macro_rules! require {
    ($report:expr, $promise:ident, $condition:expr, $($evidence:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            $report.add_violation($crate::check::Promise::$promise, format_args!($($evidence)+));
        }
    };
}
use require;
