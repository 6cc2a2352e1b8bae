//! The rows' results as text and JSON.

use bursa_payroll::{Entry, Payroll, Problem, RowState, SkippedRow, Summary, Tally};
use bursa_protocol::{AccountId, TransferId};
use serde::{Serialize, Serializer};
use serde_json::{Value, json};

use crate::context::Context;
use crate::exit::Exit;
use crate::input_file::create_problem_json;
use crate::table::format_table;

/// Text output lists at most this many payments. `--results` and `--json` list all.
const LISTED_ROW_COUNT_MAX: usize = 50;

#[derive(Serialize)]
struct Report<'a> {
    #[serde(flatten)]
    summary: Value,
    #[serde(skip_serializing_if = "Option::is_none")]
    results: Option<ListReport<'a, Entry, RowReport<'a>>>,
    skipped: ListReport<'a, SkippedRow, SkippedRowReport<'a>>,
}

/// Converts one item at a time, since a file may have ten million.
struct ListReport<'a, T, R>(&'a [T], fn(&'a T) -> R);

impl<T, R: Serialize> Serialize for ListReport<'_, T, R> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter().map(self.1))
    }
}

#[derive(Serialize)]
struct SkippedRowReport<'a> {
    line: u64,
    reason: &'static str,
    text: &'a str,
}

#[derive(Serialize)]
struct RowReport<'a> {
    line: u64,
    reference: &'a str,
    account: Option<AccountId>,
    amount: String,
    status: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    fee: Option<String>,
    replayed: bool,
    id: TransferId,
}

pub fn print_check(context: &Context, payroll: &Payroll) -> anyhow::Result<()> {
    let summary = payroll.get_summary();
    let mut report = Report {
        summary: create_summary_json(&summary, true),
        results: None,
        skipped: ListReport(payroll.get_skipped_rows(), create_skipped_row_report),
    };
    report.summary["problems"] = json!([]);
    Ok(context.print_result(&report, || {
        format_skipped_rows(payroll) + &format_summary(context, &summary) + "no problems"
    })?)
}

pub fn print_status(context: &Context, payroll: &Payroll) -> anyhow::Result<Exit> {
    print_results(context, payroll, None, |_| String::new())
}

/// Also says which rows this run paid.
pub fn print_run(context: &Context, payroll: &Payroll) -> anyhow::Result<Exit> {
    print_results(context, payroll, payroll.check_replay_age(), |summary| {
        let dates = match &summary.paid_before_dates {
            Some([first, last]) if first == last => format!(" on {first}"),
            Some([first, last]) => format!(" from {first} to {last}"),
            None => String::new(),
        };
        let (now_count, before_count) = (summary.paid_now.row_count, summary.paid_before.row_count);
        format!("\n{now_count} paid now, {before_count} already paid{dates}\n")
    })
}

fn print_results(
    context: &Context,
    payroll: &Payroll,
    problem: Option<Problem>,
    format_footer: impl Fn(&Summary) -> String,
) -> anyhow::Result<Exit> {
    let entries = payroll.get_entries();
    let exit =
        entries.iter().map(get_row_exit).fold(Exit::from_check(problem.is_none()), Exit::max);
    let summary = payroll.get_summary();
    let mut report = Report {
        summary: create_summary_json(&summary, exit == Exit::Done),
        results: Some(ListReport(entries, create_row_report)),
        skipped: ListReport(payroll.get_skipped_rows(), create_skipped_row_report),
    };
    report.summary["problems"] = problem.iter().map(create_problem_json).collect();
    context.print_result(&report, || {
        let problem = problem.map(|problem| problem.message).unwrap_or_default();
        [
            format_rows(context, entries),
            format_skipped_rows(payroll),
            format_summary(context, &summary),
            format_footer(&summary),
            problem,
        ]
        .concat()
    })?;
    Ok(exit)
}

fn get_row_exit(entry: &Entry) -> Exit {
    match &entry.state {
        RowState::Sent(result) => Exit::from_result(result),
        RowState::Pending | RowState::Conflict { .. } => Exit::Failed,
    }
}

fn create_row_report(entry: &Entry) -> RowReport<'_> {
    let result = entry.get_result();
    RowReport {
        line: entry.row.line,
        reference: &entry.row.reference,
        account: entry.account,
        amount: entry.row.amount.to_string(),
        status: result.status,
        reason: result.reason,
        fee: result.fee.map(|fee| fee.to_string()),
        replayed: result.replayed,
        id: entry.id,
    }
}

fn create_skipped_row_report(row: &SkippedRow) -> SkippedRowReport<'_> {
    SkippedRowReport { line: row.line, reason: row.reason.get_name(), text: &row.text }
}

fn create_summary_json(summary: &Summary, is_ok: bool) -> Value {
    let create_tally =
        |tally: &Tally| json!({"rows": tally.row_count, "amount": tally.amount.to_string()});
    let statuses = summary.by_status.iter().map(|(&status, tally)| (status, create_tally(tally)));
    json!({
        "ok": is_ok,
        "total": create_tally(&summary.total),
        "paid": create_tally(&summary.paid),
        "paid_now": create_tally(&summary.paid_now),
        "paid_before": create_tally(&summary.paid_before),
        "paid_before_date": summary.paid_before_dates.as_ref().map(|[_, last]| last),
        "replayed": summary.paid_before == summary.total,
        "fees": summary.fees.to_string(),
        "statuses": Value::from_iter(statuses),
    })
}

/// Lists every row of a short file, and the first unpaid rows of a long one.
fn format_rows(context: &Context, entries: &[Entry]) -> String {
    let is_short = entries.len() <= LISTED_ROW_COUNT_MAX;
    let mut listed = entries.iter().filter(|entry| is_short || get_row_exit(entry) != Exit::Done);
    let format_row = |entry: &Entry| {
        let result = entry.get_result();
        [
            entry.row.line.to_string(),
            entry.row.reference.to_string(),
            entry.account.map_or("-".into(), |account| account.to_string()),
            context.format_amount(entry.row.amount),
            result.status.into(),
            result.reason.unwrap_or_default().into(),
        ]
    };
    let rows: Vec<_> = listed.by_ref().take(LISTED_ROW_COUNT_MAX).map(format_row).collect();
    if rows.is_empty() {
        return String::new();
    }
    let table = format_table(["line", "reference", "account", "amount", "status", "reason"], rows);
    match listed.count() {
        0 => table + "\n",
        count => format!("{table}({count} more unpaid rows; use --results to list all)\n\n"),
    }
}

fn format_skipped_rows(payroll: &Payroll) -> String {
    let skipped_rows = payroll.get_skipped_rows();
    if skipped_rows.is_empty() {
        return String::new();
    }
    let rows = skipped_rows
        .iter()
        .map(|row| [row.line.to_string(), row.reason.get_name().into(), row.text.to_string()]);
    format_table(["line", "skipped", "text"], rows) + "\n"
}

fn format_summary(context: &Context, summary: &Summary) -> String {
    let tallies = summary.by_status.iter().chain([(&"total", &summary.total)]);
    let rows = tallies.map(|(&name, tally)| {
        [name.into(), tally.row_count.to_string(), context.format_amount(tally.amount)]
    });
    let fees = ["fees".into(), String::new(), context.format_amount(summary.fees)];
    format_table(["status", "rows", "amount"], rows.chain([fees]))
}
