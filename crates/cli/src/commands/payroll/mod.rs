//! `bursa payroll`: its arguments, and the steps of each action.

mod batches;
mod report;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::{Context as _, ensure};
use bursa_payroll::{
    ColumnHeader, DecimalSeparator, FileOptions, Overrides, PaymentOptions, Payroll, Problem,
    RowState, read_rows,
};
use clap::builder::{NonEmptyStringValueParser, PossibleValuesParser, TypedValueParser};
use indicatif::{ProgressBar, ProgressStyle};
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};

use self::report::{print_check, print_run, print_status};
use crate::account_argument::{AccountArgument, create_not_found};
use crate::context::{ClientOptions, Context, parse_duration};
use crate::exit::Exit;
use crate::input_file::{print_problems, read_input_file};

/// A file up to this size is processed in less time than a thread per core takes to start.
const SINGLE_THREAD_FILE_BYTES_MAX: u64 = 64 << 10;

const RESUME_ADVICE: &str = "repeat the same command to pay the rest; no row is paid twice";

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
        #[command(flatten)]
        checks: CheckOptions,
    },
    /// Check the file, then pay the rows that are pending. Safe to repeat
    Run {
        #[command(flatten)]
        source: Source,
        #[command(flatten)]
        checks: CheckOptions,
        #[command(flatten)]
        options: RunOptions,
    },
    /// Show the result of each row. Moves no money
    Status {
        #[command(flatten)]
        source: Source,
    },
    /// List a payer's batches, oldest first
    List {
        /// The payer: an account id or @EXTERNAL_ID
        #[arg(long, value_name = "ACCOUNT")]
        from: AccountArgument,
    },
    /// Show what the ledger has recorded about a batch
    Show(BatchArguments),
}

#[derive(clap::Args)]
struct BatchArguments {
    /// The payer: an account id or @EXTERNAL_ID
    #[arg(long, value_name = "ACCOUNT")]
    from: AccountArgument,
    /// The payout's name. A reference and a payee are each paid at most once per payer and batch
    #[arg(long = "batch", value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    name: String,
}

#[derive(clap::Args)]
struct Source {
    /// A CSV or .xlsx file with the columns reference, account (or external_id) and amount
    file: PathBuf,
    #[command(flatten)]
    batch: BatchArguments,
    /// Read a column under another header, as in amount="Net Pay". May be repeated
    #[arg(long = "column", value_name = "COLUMN=HEADER")]
    column_headers: Vec<ColumnHeader>,
    /// Stop unless the file has this many rows to pay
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
    /// Write the result of every row to this CSV file
    #[arg(long, value_name = "FILE")]
    results: Option<PathBuf>,
}

#[derive(clap::Args)]
struct CheckOptions {
    /// Treat rejected rows as pending, under new ids
    #[arg(long)]
    retry_rejected: bool,
    /// Accept a name that differs from an earlier batch's only in case, punctuation or zeros
    #[arg(long)]
    allow_similar_name: bool,
    /// Accept the payees and amounts that another batch had within the last day
    #[arg(long)]
    allow_same_content: bool,
    /// Accept more than one payment to a payee in this batch
    #[arg(long)]
    allow_repeated_payee: bool,
    /// Add rows to a batch that was completed over a day ago
    #[arg(long)]
    reopen: bool,
}

#[derive(clap::Args)]
struct RunOptions {
    /// The highest congestion fee for each row, in major units
    #[arg(long, value_name = "AMOUNT", default_value = "0")]
    max_fee: String,
    /// Pay what can be paid, even if a payee is unknown or the funds do not cover every row
    #[arg(long)]
    allow_partial: bool,
    /// Leave a destination's rows for a later run once it accepts none for this long
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_duration)]
    stall_timeout: Duration,
}

impl Arguments {
    /// Returns the runtime, and sizes it and the global Rayon pool for the file.
    pub fn start_threads(&self) -> anyhow::Result<Runtime> {
        let is_small = match &self.action {
            Action::List { .. } | Action::Show(_) => true,
            Action::Check { source, .. }
            | Action::Run { source, .. }
            | Action::Status { source } => {
                let metadata = source.file.metadata();
                metadata.is_ok_and(|it| it.is_file() && it.len() <= SINGLE_THREAD_FILE_BYTES_MAX)
            }
        };
        if !is_small {
            return Ok(Runtime::new()?);
        }
        rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global()?;
        Ok(Builder::new_current_thread().enable_all().build()?)
    }
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let context = arguments.client.connect().await?;
    let source = match &arguments.action {
        Action::List { from } => return batches::list_batches(&context, from).await,
        Action::Show(batch) => {
            return batches::show_batch(&context, &batch.from, &batch.name).await;
        }
        Action::Check { source, .. } | Action::Run { source, .. } | Action::Status { source } => {
            source
        }
    };
    let mut payroll = match source.load_payroll(&context).await? {
        Ok(payroll) => payroll,
        Err(problems) => {
            print_problems(&context, &problems)?;
            let is_check = matches!(arguments.action, Action::Check { .. });
            return Ok(if is_check { Exit::Failed } else { Exit::BadInput });
        }
    };
    match &arguments.action {
        Action::Check { checks, .. } => check_payroll(&context, &mut payroll, source, checks).await,
        Action::Run { checks, options, .. } => {
            run_payroll(&context, &mut payroll, source, checks, options).await
        }
        _ => {
            write_results(&payroll, source.create_results_file()?)?;
            print_status(&context, &payroll)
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
            column_headers: &self.column_headers,
            trusts_columns: self.trust_columns,
            decimal_separator: self.decimal_separator,
            expected_row_count: self.expected_rows,
            expected_total: self.expected_total.as_deref().map(parse_total).transpose()?,
        };
        let file = match read_rows(&read_input_file(&self.file)?, &options) {
            Ok(file) => file,
            Err(problems) => return Ok(Err(problems)),
        };
        let from = self.batch.from.resolve_id(&context.client).await?;
        let payer =
            context.client.get_account(from).await?.ok_or_else(|| create_not_found(from))?;
        Ok(Ok(Payroll::load(
            context.client.clone(),
            payer,
            &self.batch.name,
            file,
            SystemTime::now(),
        )
        .await?))
    }

    fn create_results_file(&self) -> anyhow::Result<Option<File>> {
        let Some(path) = &self.results else { return Ok(None) };
        let resolve = |path: &Path| path.canonicalize().ok();
        let is_input = resolve(path).is_some_and(|path| resolve(&self.file) == Some(path));
        ensure!(!is_input, "--results {} would overwrite the payroll file", path.display());
        Ok(Some(File::create(path).with_context(|| format!("cannot create {}", path.display()))?))
    }
}

impl CheckOptions {
    fn get_overrides(&self) -> Overrides {
        Overrides {
            allows_similar_name: self.allow_similar_name,
            allows_same_content: self.allow_same_content,
            allows_repeated_payee: self.allow_repeated_payee,
            reopens_batch: self.reopen,
        }
    }

    async fn find_refusals(&self, payroll: &mut Payroll) -> anyhow::Result<Vec<Problem>> {
        if self.retry_rejected {
            payroll.reset_rejected_rows();
        }
        Ok(payroll.find_refusals(self.get_overrides()).await?)
    }
}

async fn check_payroll(
    context: &Context,
    payroll: &mut Payroll,
    source: &Source,
    checks: &CheckOptions,
) -> anyhow::Result<Exit> {
    let mut problems = checks.find_refusals(payroll).await?;
    problems.extend(payroll.check_replay_age());
    problems.extend(payroll.find_problems().await?);
    write_results(payroll, source.create_results_file()?)?;
    if !problems.is_empty() {
        return refuse_run(context, problems);
    }
    print_check(context, payroll)?;
    Ok(Exit::Done)
}

async fn run_payroll(
    context: &Context,
    payroll: &mut Payroll,
    source: &Source,
    checks: &CheckOptions,
    options: &RunOptions,
) -> anyhow::Result<Exit> {
    let payment_options = PaymentOptions {
        max_fee: context.parse_amount("--max-fee", &options.max_fee)?,
        stall_timeout: options.stall_timeout,
        allows_repeated_payee: checks.allow_repeated_payee,
    };
    payroll.claim_restored_debits().await?;
    let mut problems = checks.find_refusals(payroll).await?;
    // A row that was paid with other values suggests that all references have shifted.
    let is_conflict = |state| matches!(state, RowState::Conflict { .. });
    let is_partial_safe =
        problems.is_empty() && !payroll.get_entries().iter().any(|entry| is_conflict(entry.state));
    if !options.allow_partial {
        problems.extend(payroll.find_problems().await?);
    }
    if !problems.is_empty() {
        let exit = refuse_run(context, problems)?;
        if is_partial_safe {
            eprintln!("To pay the other rows anyway, pass --allow-partial.");
        }
        return Ok(exit);
    }
    // Created first, so that a bad path fails before any money moves.
    let results_file = source.create_results_file()?;
    let conflicts = payroll.open_batch(checks.get_overrides()).await?;
    if !conflicts.is_empty() {
        write_results(payroll, results_file)?;
        return refuse_run(context, conflicts);
    }

    let outcome = pay_until_interrupted(payroll, payment_options).await;
    write_results(payroll, results_file)?;
    let exit = print_run(context, payroll)?;
    if outcome.with_context(|| format!("the run stopped; {RESUME_ADVICE}"))? {
        eprintln!("The run was interrupted; {RESUME_ADVICE}.");
        return Ok(Exit::Interrupted);
    }
    if let Err(error) = payroll.complete_batch().await {
        eprintln!(
            "Every row is paid, but the batch stays listed as incomplete until you repeat the command: {error}"
        );
    }
    Ok(exit)
}

/// Returns whether a signal stopped the run. The first one waits for the rows in flight, and the
/// second leaves their outcome unknown.
async fn pay_until_interrupted(
    payroll: &mut Payroll,
    options: PaymentOptions,
) -> anyhow::Result<bool> {
    let style =
        ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} rows, {eta} left")?;
    let progress = ProgressBar::new(payroll.get_pending_entries().count() as u64).with_style(style);
    let (mut interrupts, mut terminations) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let is_stopping = AtomicBool::new(false);
    let wait_for_second_signal = async {
        loop {
            tokio::select! {
                _ = interrupts.recv() => {}
                _ = terminations.recv() => {}
            }
            if is_stopping.swap(true, Ordering::Relaxed) {
                return Ok(());
            }
            progress.finish_and_clear();
            eprintln!("Stopping after the rows in flight. Interrupt again to stop at once.");
        }
    };
    let outcome = tokio::select! {
        outcome = payroll.pay_rows(options, &is_stopping, |row_count| progress.inc(row_count as u64)) => outcome,
        outcome = wait_for_second_signal => outcome,
    };
    progress.finish_and_clear();
    outcome?;
    Ok(is_stopping.into_inner())
}

fn refuse_run(context: &Context, mut problems: Vec<Problem>) -> anyhow::Result<Exit> {
    problems.sort_by_key(|problem| problem.line);
    print_problems(context, &problems)?;
    Ok(Exit::Failed)
}

fn write_results(payroll: &Payroll, file: Option<File>) -> anyhow::Result<()> {
    file.map_or(Ok(()), |file| payroll.write_results(file))
        .context("cannot write the --results file")
}

fn create_separator_parser() -> impl TypedValueParser<Value = DecimalSeparator> {
    PossibleValuesParser::new(["point", "comma"])
        .map(|name| if name == "point" { DecimalSeparator::Point } else { DecimalSeparator::Comma })
}
