//! A client that runs `bursa payroll` several times at once for each payout.

use std::fmt::Write;
use std::process::{Child, Stdio};
use std::time::Duration;
use std::{fs, thread};

use anyhow::Result;
use rand::Rng;
use rand::rngs::StdRng;
use serde::Deserialize;
use tempfile::TempDir;

use super::{HIGH_MAX_FEE, LARGE_BALANCE, generate_id};
use crate::cli::{Cli, format_amount};
use crate::record::{
    AccountId, Amount, Call, ISSUER, Micros, PayrollRow, PayrollRun, RowStatus, Transfer,
};
use crate::session::Session;

pub(super) const PAYEE_COUNT: usize = 40;
const MAX_KILL_DELAY_MS: u64 = 80;

/// These are not among the accounts of the record, since no client chooses their transfers' ids.
pub struct PayrollAccounts {
    pub payer: AccountId,
    pub payees: Vec<AccountId>,
}

pub struct Payroll {
    cli: Cli,
    directory: TempDir,
    currency_decimals: u32,
    accounts: PayrollAccounts,
}

struct RunningCommand {
    start: Micros,
    process: Child,
}

#[derive(Default, Deserialize)]
struct CommandOutput {
    results: Vec<RowResult>,
}

#[derive(Deserialize)]
struct RowResult {
    account: AccountId,
    status: String,
    #[serde(default)]
    replayed: bool,
}

impl PayrollAccounts {
    /// Creates and funds the accounts. The calls of `session` must stay out of the record.
    pub fn create(mut session: Session) -> Result<Self> {
        let mut create_account = || {
            let external_id = generate_id();
            session.retry_until("a payroll account", |s| s.create_account(external_id))
        };
        let payer = create_account()?;
        let payees = (0..PAYEE_COUNT).map(|_| create_account()).collect::<Result<_>>()?;
        let (id, amount) = (generate_id(), LARGE_BALANCE);
        let mint = Transfer { id, from: ISSUER, to: payer, amount, max_fee: HIGH_MAX_FEE };
        session.retry_until("a mint", |s| s.change_supply(mint, "saved").acceptance())?;
        Ok(Self { payer, payees })
    }
}

impl Payroll {
    pub fn create(cli: Cli, currency_decimals: u32, accounts: PayrollAccounts) -> Result<Self> {
        Ok(Self { cli, directory: TempDir::new()?, currency_decimals, accounts })
    }

    /// Races a run with one that is killed and one that a guard must stop, then repeats it.
    pub fn run_batch(&self, session: &mut Session, rng: &mut StdRng, batch: usize) -> Result<()> {
        let name = format!("salaries {batch}");
        let (rival_name, rival_prefix) = match rng.random_range(0..4) {
            0 => (name.clone(), "E"),
            1 => (name.clone(), "renumbered-"),
            2 => (format!("SALARIES-0{batch}"), "E"),
            _ => (format!("bonus {batch}"), "B"),
        };
        let (file, rival_file) =
            (self.write_file(batch, "E")?, self.write_file(batch, rival_prefix)?);
        let mut killed = self.start_command(session, &file, &name)?;
        let rival = self.start_command(session, &rival_file, &rival_name)?;
        let original = self.start_command(session, &file, &name)?;
        thread::sleep(Duration::from_millis(rng.random_range(0..MAX_KILL_DELAY_MS)));
        killed.process.kill()?;
        for command in [killed, rival, original] {
            self.record_command(session, command, batch)?;
        }
        let rerun = self.start_command(session, &file, &name)?;
        self.record_command(session, rerun, batch)
    }

    /// No two rows of any batches have the same amount.
    fn list_payments(&self, batch: usize) -> impl Iterator<Item = (AccountId, Amount)> {
        self.accounts.payees.iter().copied().zip((batch * PAYEE_COUNT + 1) as Amount..)
    }

    fn write_file(&self, batch: usize, reference_prefix: &str) -> Result<String> {
        let mut text = String::from("reference,account,amount\n");
        for (index, (payee, amount)) in self.list_payments(batch).enumerate() {
            let amount = format_amount(amount, self.currency_decimals);
            writeln!(text, "{reference_prefix}{index},{payee},{amount}")?;
        }
        let total = self.list_payments(batch).map(|(_, amount)| amount).sum();
        writeln!(text, "Total,,{}", format_amount(total, self.currency_decimals))?;
        let path = self.directory.path().join(format!("{reference_prefix}.csv"));
        fs::write(&path, text)?;
        Ok(path.display().to_string())
    }

    fn start_command(&self, session: &Session, file: &str, name: &str) -> Result<RunningCommand> {
        let start = session.get_time();
        let mut command = self.cli.build_command(&["payroll", "run", file, "--batch", name]);
        command.args(["--from", &self.accounts.payer.to_string(), "--json"]);
        command.args(["--timeout", "2s", "--stall-timeout", "2s"]);
        let process = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        Ok(RunningCommand { start, process })
    }

    fn record_command(
        &self,
        session: &mut Session,
        RunningCommand { start, process }: RunningCommand,
        batch: usize,
    ) -> Result<()> {
        let output = process.wait_with_output()?;
        // A run that was refused or killed lists no rows.
        let CommandOutput { results } = serde_json::from_slice(&output.stdout).unwrap_or_default();
        let build_row = |(payee, amount)| {
            let status = match results.iter().find(|result| result.account == payee) {
                Some(result) if matches!(&*result.status, "saved" | "credited") => {
                    if result.replayed { RowStatus::PaidBefore } else { RowStatus::PaidNow }
                }
                _ => RowStatus::Unconfirmed,
            };
            PayrollRow { payee, amount, status }
        };
        let rows = self.list_payments(batch).map(build_row).collect();
        let run = PayrollRun { payer: self.accounts.payer, rows, exit_code: output.status.code() };
        session.record_calls(start, [Call::RunPayroll(run)]);
        Ok(())
    }
}
