use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, ensure};
use bursa_payroll::{
    DecimalSeparator, Entry, FileOptions, PaymentOptions, Payroll, Problem, RowState, Summary,
    Tally, read_rows,
};
use bursa_protocol::{AccountId, TransferId};
use clap::builder::{NonEmptyStringValueParser, PossibleValuesParser, TypedValueParser};
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;
use serde_json::{Value, json};

use crate::account_argument::{AccountArgument, create_not_found};
use crate::context::{ClientOptions, Context, parse_duration};
use crate::exit::Exit;
use crate::input_file::{print_problems, read_input_file};
use crate::table::format_table;

/// Text output lists at most this many rows. `--results` and `--json` list all.
const LISTED_ROW_COUNT_MAX: usize = 50;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List every problem that would stop a run. Moves no money
    Check {
        #[command(flatten)]
        source: Source,
        /// Count rejected rows as pending, as `run --retry-rejected` does
        #[arg(long)]
        retry_rejected: bool,
    },
    /// Check the file, then pay the rows that are pending. Safe to repeat
    Run {
        #[command(flatten)]
        source: Source,
        #[command(flatten)]
        options: RunOptions,
        #[command(flatten)]
        output: Output,
    },
    /// Show the result of each row. Moves no money
    Status {
        #[command(flatten)]
        source: Source,
        #[command(flatten)]
        output: Output,
    },
}

#[derive(clap::Args)]
struct Source {
    /// A CSV or .xlsx file with the columns reference, account (or external_id) and amount
    file: PathBuf,
    /// The payer: an account id or @EXTERNAL_ID
    #[arg(long, value_name = "ACCOUNT")]
    from: AccountArgument,
    /// The payout's name. A reference is paid at most once per payer and batch
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    batch: String,
    /// Stop unless the file has this many rows
    #[arg(long, value_name = "COUNT")]
    expected_rows: Option<usize>,
    /// Stop unless the amounts sum to this, in major units
    #[arg(long, value_name = "AMOUNT")]
    expected_total: Option<String>,
    /// How to read an amount such as 1,234
    #[arg(long, value_name = "SEPARATOR", value_parser = create_separator_parser())]
    decimal_separator: Option<DecimalSeparator>,
    /// The worksheet to read, if a workbook has several
    #[arg(long, value_name = "NAME")]
    sheet: Option<String>,
    /// Accept an amount that could be joined with the next cell, as in 100,40
    #[arg(long)]
    trust_columns: bool,
}

#[derive(clap::Args)]
struct RunOptions {
    /// The highest congestion fee for each row, in major units
    #[arg(long, value_name = "AMOUNT", default_value = "0")]
    max_fee: String,
    /// Send rejected rows again, under new ids
    #[arg(long)]
    retry_rejected: bool,
    /// Pay what can be paid, even if a payee is unknown or the funds do not cover every row
    #[arg(long)]
    allow_partial: bool,
    /// Leave a destination's rows for a later run once it accepts none for this long
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_duration)]
    stall_timeout: Duration,
}

#[derive(clap::Args)]
struct Output {
    /// Write the result of every row to this CSV file
    #[arg(long, value_name = "FILE")]
    results: Option<PathBuf>,
}

#[derive(Serialize)]
struct Report<'a> {
    #[serde(flatten)]
    summary: Value,
    results: Vec<RowReport<'a>>,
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
    id: TransferId,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let context = arguments.client.connect().await?;
    let (Action::Check { source, .. } | Action::Run { source, .. } | Action::Status { source, .. }) =
        &arguments.action;
    let mut payroll = match source.load_payroll(&context).await? {
        Ok(payroll) => payroll,
        Err(problems) => {
            print_problems(&context, &problems)?;
            let is_check = matches!(arguments.action, Action::Check { .. });
            return Ok(if is_check { Exit::Failed } else { Exit::BadInput });
        }
    };
    match &arguments.action {
        Action::Check { retry_rejected, .. } => {
            check_payroll(&context, &mut payroll, *retry_rejected).await
        }
        Action::Run { options, output, .. } => {
            run_payroll(&context, &mut payroll, options, output, &source.file).await
        }
        Action::Status { output, .. } => {
            report_results(&context, &payroll, output.create_file(&source.file)?)
        }
    }
}

impl Source {
    async fn load_payroll(
        &self,
        context: &Context,
    ) -> anyhow::Result<Result<Payroll, Vec<Problem>>> {
        let parse_total = |text| context.parse_amount("--expected-total", text);
        let options = FileOptions {
            currency: context.currency,
            sheet_name: self.sheet.as_deref(),
            trusts_columns: self.trust_columns,
            decimal_separator: self.decimal_separator,
            expected_row_count: self.expected_rows,
            expected_total: self.expected_total.as_deref().map(parse_total).transpose()?,
        };
        let rows = match read_rows(&read_input_file(&self.file)?, &options) {
            Ok(rows) => rows,
            Err(problems) => return Ok(Err(problems)),
        };
        let from = self.from.resolve_id(&context.client).await?;
        let payer =
            context.client.get_account(from).await?.ok_or_else(|| create_not_found(from))?;
        Ok(Ok(Payroll::load(context.client.clone(), payer, self.batch.clone(), rows).await?))
    }
}

impl Output {
    fn create_file(&self, input: &Path) -> anyhow::Result<Option<File>> {
        let Some(path) = &self.results else { return Ok(None) };
        let is_input =
            path.canonicalize().is_ok_and(|path| input.canonicalize().ok() == Some(path));
        ensure!(!is_input, "--results {} would overwrite the payroll file", path.display());
        Ok(Some(File::create(path).with_context(|| format!("cannot create {}", path.display()))?))
    }
}

async fn check_payroll(
    context: &Context,
    payroll: &mut Payroll,
    retry_rejected: bool,
) -> anyhow::Result<Exit> {
    if retry_rejected {
        payroll.reset_rejected_rows();
    }
    let problems = payroll.find_problems().await?;
    if !problems.is_empty() {
        print_problems(context, &problems)?;
        return Ok(Exit::Failed);
    }
    let summary = payroll.get_summary();
    let mut json = create_summary_json(&summary, true);
    json["problems"] = json!([]);
    context.print_result(&json, || format_summary(context, &summary) + "no problems")?;
    Ok(Exit::Done)
}

async fn run_payroll(
    context: &Context,
    payroll: &mut Payroll,
    options: &RunOptions,
    output: &Output,
    input: &Path,
) -> anyhow::Result<Exit> {
    let max_fee = context.parse_amount("--max-fee", &options.max_fee)?;
    if options.retry_rejected {
        payroll.reset_rejected_rows();
    }
    let problems = if options.allow_partial { Vec::new() } else { payroll.find_problems().await? };
    if !problems.is_empty() {
        print_problems(context, &problems)?;
        eprintln!("To pay the other rows anyway, pass --allow-partial.");
        return Ok(Exit::Failed);
    }
    // Created first, so that a bad path fails before any money moves.
    let results_file = output.create_file(input)?;

    let pending = payroll.get_entries().iter().filter(|entry| entry.state == RowState::Pending);
    let style =
        ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} rows, {eta} left")?;
    let progress = ProgressBar::new(pending.count() as u64).with_style(style);
    let options = PaymentOptions { max_fee, stall_timeout: options.stall_timeout };
    let outcome = payroll.pay_rows(options, |row_count| progress.inc(row_count as u64)).await;
    progress.finish_and_clear();
    outcome.context("the run stopped; repeat the command to finish it")?;
    report_results(context, payroll, results_file)
}

fn report_results(
    context: &Context,
    payroll: &Payroll,
    file: Option<File>,
) -> anyhow::Result<Exit> {
    if let Some(file) = file {
        payroll.write_results(file).context("cannot write the --results file")?;
    }
    let entries = payroll.get_entries();
    let exit = entries.iter().map(get_row_exit).max().unwrap_or(Exit::Done);
    let summary = payroll.get_summary();
    let listed = if context.is_json { entries } else { &[] };
    let report = Report {
        summary: create_summary_json(&summary, exit == Exit::Done),
        results: listed.iter().map(create_row_report).collect(),
    };
    context.print_result(&report, || {
        format_rows(context, entries) + &format_summary(context, &summary)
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
        id: entry.id,
    }
}

fn create_summary_json(summary: &Summary, is_ok: bool) -> Value {
    let create_tally =
        |tally: &Tally| json!({"rows": tally.row_count, "amount": tally.amount.to_string()});
    let statuses = summary.by_status.iter().map(|(&status, tally)| (status, create_tally(tally)));
    json!({
        "ok": is_ok,
        "total": create_tally(&summary.total),
        "paid": create_tally(&summary.paid),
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
            entry.row.reference.clone(),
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

fn format_summary(context: &Context, summary: &Summary) -> String {
    let tallies = summary.by_status.iter().chain([(&"total", &summary.total)]);
    let rows = tallies.map(|(&name, tally)| {
        [name.into(), tally.row_count.to_string(), context.format_amount(tally.amount)]
    });
    let fees = ["fees".into(), String::new(), context.format_amount(summary.fees)];
    format_table(["status", "rows", "amount"], rows.chain([fees]))
}

fn create_separator_parser() -> impl TypedValueParser<Value = DecimalSeparator> {
    PossibleValuesParser::new(["point", "comma"])
        .map(|name| if name == "point" { DecimalSeparator::Point } else { DecimalSeparator::Comma })
}
