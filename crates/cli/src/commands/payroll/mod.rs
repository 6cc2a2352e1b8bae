//! `bursa payroll`: its arguments, and the steps of each action.

mod batches;
mod confirmation;
mod interrupts;
mod report;
mod results_file;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Context as _;
use bursa_payroll::{
    ColumnHeader, DecimalSeparator, FileOptions, Overrides, PaymentOptions, Payroll, Problem,
    RowState, cancel_file_run, read_unconfirmed_rows,
};
use bursa_protocol::get_asset;
use clap::builder::{
    BoolishValueParser, NonEmptyStringValueParser, PossibleValuesParser, TypedValueParser,
};
use indicatif::{ProgressBar, ProgressStyle};
use tokio::runtime::{Builder, Runtime};

use self::confirmation::Confirmation;
use self::interrupts::{Interrupts, print_notice};
use self::report::{print_check, print_run, print_status};
use self::results_file::ResultsFile;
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
    /// Stop a batch that is scheduled or paying. Its paid rows stay paid
    Cancel(BatchArguments),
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
    /// Stop unless the amounts sum to this, in major units. Without it, a run needs a total row or
    /// a confirmation on the terminal
    #[arg(long, value_name = "AMOUNT")]
    expected_total: Option<String>,
    /// Skip the row on this line, such as a title that names an account. May be repeated
    #[arg(long = "skip-line", value_name = "LINE", value_delimiter = ',')]
    skipped_lines: Vec<u64>,
    /// How to read an amount such as 1,234
    #[arg(long, value_name = "SEPARATOR", value_parser = create_separator_parser())]
    decimal_separator: Option<DecimalSeparator>,
    /// The worksheet to read, if a workbook has several
    #[arg(long, value_name = "NAME")]
    sheet: Option<String>,
    /// Accept an amount that could be joined with the next cell, as in 100,40, and long ids that
    /// end with 0
    #[arg(long)]
    trust_columns: bool,
    /// Write the result of every row to this CSV file
    #[arg(long, value_name = "FILE")]
    results: Option<PathBuf>,
}

#[derive(clap::Args)]
struct CheckOptions {
    /// Accept a file without --expected-total or a total row, although it may be cut off
    #[arg(long, env = "BURSA_WITHOUT_TOTAL", value_parser = BoolishValueParser::new())]
    without_total: bool,
    /// Treat rejected rows as pending, under new ids. Implies --pay-pending
    #[arg(long)]
    retry_rejected: bool,
    /// Pay pending rows after a recovery or a restore, which may have lost their rejections
    #[arg(long)]
    pay_pending: bool,
    /// Accept a name that differs from an earlier batch's only in case, punctuation or zeros
    #[arg(long)]
    allow_similar_name: bool,
    /// Accept the payees and amounts that another batch had within the last day
    #[arg(long)]
    allow_same_content: bool,
    /// Accept more than one payment to a payee in this batch
    #[arg(long)]
    allow_repeated_payee: bool,
    /// Add or change rows of a batch that has been inactive for over a day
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
    /// Leave the unpaid rows for a later run once none has settled for this long
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_duration)]
    stall_timeout: Duration,
}

impl Arguments {
    /// Returns the runtime, and sizes it and the global Rayon pool for the file.
    pub fn start_threads(&self) -> anyhow::Result<Runtime> {
        let is_small = match &self.action {
            Action::List { .. } | Action::Show(_) | Action::Cancel(_) => true,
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
    let client = &arguments.client;
    let (source, confirmation, checks) = match &arguments.action {
        Action::List { from } => {
            return batches::list_batches(&mut client.connect().await?, from).await;
        }
        Action::Show(batch) => {
            return batches::show_batch(&mut client.connect().await?, &batch.from, &batch.name)
                .await;
        }
        Action::Cancel(batch) => {
            return batches::cancel_batch(&mut client.connect().await?, &batch.from, &batch.name)
                .await;
        }
        Action::Run { source, checks, options } => {
            return run_payroll(client, source, checks, options).await;
        }
        Action::Check { source, checks } => (source, Confirmation::Refused, Some(checks)),
        Action::Status { source } => (source, Confirmation::NotRequired, None),
    };
    let bytes = read_input_file(&source.file)?;
    let (context, payroll) = source.load_payroll(client, bytes, confirmation, checks).await?;
    match (payroll, &arguments.action) {
        (Err(problems), Action::Check { .. }) => refuse_run(&context, problems),
        (Err(problems), _) => Ok(print_problems(&context, &problems).map(|()| Exit::BadInput)?),
        (Ok(mut payroll), Action::Check { checks, .. }) => {
            check_payroll(&context, &mut payroll, source, checks).await
        }
        (Ok(payroll), _) => {
            write_results(&payroll, source.prepare_results_file()?)?;
            print_status(&context, &payroll)
        }
    }
}

impl Source {
    async fn load_payroll(
        &self,
        client: &ClientOptions,
        bytes: Vec<u8>,
        confirmation: Confirmation,
        checks: Option<&CheckOptions>,
    ) -> anyhow::Result<(Context, Result<Payroll, Vec<Problem>>)> {
        let mut context = client.connect().await?;
        let from = context.select_account(&self.batch.from).await?;
        let parse_total = |text| context.parse_amount("--expected-total", text);
        // `select_account` has loaded the payer's asset.
        let assets = context.client.get_assets();
        let options = FileOptions {
            currency: context.currency,
            asset_code: &assets[usize::from(get_asset(from))].code,
            assets: &assets,
            requires_total: checks.is_some_and(|checks| !checks.without_total),
            allows_repeated_payee: checks.is_some_and(|checks| checks.allow_repeated_payee),
            sheet_name: self.sheet.as_deref(),
            column_headers: &self.column_headers,
            trusts_columns: self.trust_columns,
            decimal_separator: self.decimal_separator,
            expected_row_count: self.expected_rows,
            expected_total: self.expected_total.as_deref().map(parse_total).transpose()?,
            skipped_lines: &self.skipped_lines,
        };
        let file = match read_unconfirmed_rows(&bytes, &options) {
            Ok((file, Some(problem)))
                if !confirmation.confirm_file(&context, &file, &problem).await? =>
            {
                return Ok((context, Err(vec![problem])));
            }
            Ok((file, _)) => file,
            Err(problems) => return Ok((context, Err(problems))),
        };
        drop(bytes);
        if let Some(problem) = confirmation.confirm_last_payee(&context, from, &file).await? {
            return Ok((context, Err(vec![problem])));
        }
        let payer =
            context.client.get_account(from).await?.ok_or_else(|| create_not_found(from))?;
        let (client, name) = (context.client.clone(), &self.batch.name);
        let payroll = Payroll::load(client, payer, name, file, SystemTime::now()).await?;
        Ok((context, Ok(payroll)))
    }

    fn prepare_results_file(&self) -> anyhow::Result<Option<ResultsFile>> {
        self.results.as_ref().map(|path| ResultsFile::prepare(path, &self.file)).transpose()
    }
}

impl CheckOptions {
    fn get_overrides(&self) -> Overrides {
        Overrides {
            allows_similar_name: self.allow_similar_name,
            allows_same_content: self.allow_same_content,
            allows_repeated_payee: self.allow_repeated_payee,
            reopens_batch: self.reopen,
            pays_pending: self.pay_pending || self.retry_rejected,
            retries_rejected: self.retry_rejected,
            allows_partial: false,
        }
    }
}

async fn check_payroll(
    context: &Context,
    payroll: &mut Payroll,
    source: &Source,
    checks: &CheckOptions,
) -> anyhow::Result<Exit> {
    let results_file = source.prepare_results_file()?;
    let find_problems = async {
        let mut problems = payroll.find_refusals(checks.get_overrides()).await?;
        problems.extend(payroll.check_replay_age());
        problems.extend(payroll.find_problems().await?);
        problems.extend(payroll.check_spending_limit().await?);
        require_payee_shards(payroll).map(|()| problems)
    };
    let problems = match find_problems.await {
        Ok(problems) => write_results(payroll, results_file).map(|()| problems)?,
        Err(error) => return Err(write_results_after_error(payroll, results_file, error)),
    };
    if !problems.is_empty() {
        return refuse_run(context, problems);
    }
    print_check(context, payroll)?;
    Ok(Exit::Done)
}

async fn run_payroll(
    client: &ClientOptions,
    source: &Source,
    checks: &CheckOptions,
    options: &RunOptions,
) -> anyhow::Result<Exit> {
    // A read of a pipe blocks, so a signal must still end the process.
    let bytes = read_input_file(&source.file)?;
    let results_file = source.prepare_results_file()?;
    let mut interrupts = Interrupts::install_handlers()?;
    let announce_stop =
        || print_notice("Stopping once the rows are looked up. Interrupt again to stop at once.");
    let loading = source.load_payroll(client, bytes, Confirmation::Interactive, Some(checks));
    let (context, mut payroll) =
        match interrupts.run_until_second_signal(loading, announce_stop).await {
            Some(Ok((context, Ok(payroll)))) => (context, payroll),
            Some(Ok((context, Err(problems)))) if !interrupts.is_stopping() => {
                return Ok(print_problems(&context, &problems).map(|()| Exit::BadInput)?);
            }
            Some(Err(error)) if !interrupts.is_stopping() => return Err(error),
            _ => {
                print_notice("The run was interrupted before it had any results.");
                let cancel = cancel_earlier_run(client, &source.batch);
                interrupts.run_cancel(cancel).await;
                return Ok(Exit::Interrupted);
            }
        };
    let payment_options = PaymentOptions {
        max_fee: context.parse_amount("--max-fee", &options.max_fee)?,
        stall_timeout: options.stall_timeout,
        overrides: Overrides { allows_partial: options.allow_partial, ..checks.get_overrides() },
    };
    let opening = open_batch(&context, &mut payroll, payment_options.overrides);
    let outcome = match interrupts.run_until_signal(opening).await {
        Some(Err(error)) => return Err(write_results_after_error(&payroll, results_file, error)),
        Some(Ok(Opening::Refused(exit))) => {
            return write_results(&payroll, results_file).map(|()| exit);
        }
        Some(Ok(Opening::Conflicting(conflicts))) => {
            write_results(&payroll, results_file)?;
            return refuse_run(&context, conflicts);
        }
        Some(Ok(Opening::Open)) => {
            match pay_rows(&mut payroll, payment_options, &mut interrupts).await {
                Ok(Some(problem)) => {
                    write_results(&payroll, results_file)?;
                    return refuse_run(&context, vec![problem]);
                }
                outcome => outcome.map(drop),
            }
        }
        None => {
            interrupts.run_cancel(async { Ok(payroll.stop_payments().await?) }).await;
            Ok(())
        }
    };
    let written = write_results(&payroll, results_file);
    let exit = print_run(&context, &payroll);
    if interrupts.is_stopping() {
        // The signal may have ended the reader of the output too, which must not hide its exit code.
        for error in [written.err(), outcome.err()].into_iter().flatten() {
            print_notice(&format!("error: {error:#}"));
        }
        print_notice(&format!("The run was interrupted; {RESUME_ADVICE}."));
        return Ok(Exit::Interrupted);
    }
    outcome.with_context(|| format!("the run stopped; {RESUME_ADVICE}"))?;
    if let Some(Err(error)) = interrupts.run_until_signal(payroll.complete_batch()).await {
        print_notice(&format!(
            "Every row is paid, but the batch stays listed as incomplete until you repeat the command: {error}"
        ));
    }
    written.and(if interrupts.is_stopping() { Ok(Exit::Interrupted) } else { exit })
}

/// A command that was killed may have left a paying run.
async fn cancel_earlier_run(client: &ClientOptions, batch: &BatchArguments) -> anyhow::Result<()> {
    let mut context = client.connect().await?;
    let payer = context.select_account(&batch.from).await?;
    Ok(cancel_file_run(&context.client.create_payroll_client(payer, &batch.name)).await?)
}

enum Opening {
    Open,
    /// The check has failed, and its problems are printed.
    Refused(Exit),
    /// The payer's shard has refused the batch because of a concurrent run.
    Conflicting(Vec<Problem>),
}

async fn open_batch(
    context: &Context,
    payroll: &mut Payroll,
    overrides: Overrides,
) -> anyhow::Result<Opening> {
    payroll.check_version()?;
    payroll.claim_restored_debits().await?;
    let mut problems = payroll.find_refusals(overrides).await?;
    // A row that was paid with other values suggests that all references have shifted.
    let is_conflict = |state| matches!(state, RowState::Conflict { .. });
    let is_partial_safe =
        problems.is_empty() && !payroll.get_entries().iter().any(|entry| is_conflict(entry.state));
    if !overrides.allows_partial {
        problems.extend(payroll.find_problems().await?);
    }
    for (shard, error) in payroll.get_unavailable_shards() {
        print_notice(&format!("The payees on shard {shard} are not checked: {error}"));
    }
    if !problems.is_empty() {
        let exit = refuse_run(context, problems)?;
        if is_partial_safe {
            print_notice("To pay the other rows anyway, pass --allow-partial.");
        }
        return Ok(Opening::Refused(exit));
    }
    let conflicts = payroll.open_batch(overrides).await?;
    Ok(if conflicts.is_empty() { Opening::Open } else { Opening::Conflicting(conflicts) })
}

/// The first signal cancels the shard's run and reads its results, and the second leaves them
/// unknown. Returns the reason why the shard has refused the run, if it has.
async fn pay_rows(
    payroll: &mut Payroll,
    options: PaymentOptions,
    interrupts: &mut Interrupts,
) -> anyhow::Result<Option<Problem>> {
    let style =
        ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} rows, {eta} left")?;
    let row_count = payroll.get_pending_entries().count() as u64;
    let progress = ProgressBar::new(row_count).with_style(style);
    let announce_stop = || {
        progress.finish_and_clear();
        print_notice("Stopping after the rows in flight. Interrupt again to stop at once.");
    };
    let is_stopping = Arc::clone(&interrupts.is_stopping);
    let show_progress =
        |pending_count| progress.set_position(row_count.saturating_sub(pending_count));
    let payments = payroll.pay_rows(options, &is_stopping, show_progress);
    let outcome = interrupts.run_until_second_signal(payments, announce_stop).await;
    progress.finish_and_clear();
    Ok(outcome.unwrap_or(Ok(None))?)
}

/// Unlike a run, a check has no use for a part of the rows.
fn require_payee_shards(payroll: &Payroll) -> anyhow::Result<()> {
    payroll
        .get_unavailable_shards()
        .values()
        .next()
        .map_or(Ok(()), |error| Err(error.clone().into()))
}

fn refuse_run(context: &Context, mut problems: Vec<Problem>) -> anyhow::Result<Exit> {
    problems.sort_by_key(|problem| problem.line);
    print_problems(context, &problems)?;
    Ok(Exit::Failed)
}

fn write_results(payroll: &Payroll, file: Option<ResultsFile>) -> anyhow::Result<()> {
    file.map_or(Ok(()), |file| file.write_results(payroll))
}

/// Replaces the results of an earlier run, which could pass for this one's. Returns `error`, which
/// determines the exit code.
fn write_results_after_error(
    payroll: &Payroll,
    file: Option<ResultsFile>,
    error: anyhow::Error,
) -> anyhow::Error {
    if let Err(write_error) = write_results(payroll, file) {
        print_notice(&format!("error: {write_error:#}"));
    }
    error
}

fn create_separator_parser() -> impl TypedValueParser<Value = DecimalSeparator> {
    PossibleValuesParser::new(["point", "comma"])
        .map(|name| if name == "point" { DecimalSeparator::Point } else { DecimalSeparator::Comma })
}
