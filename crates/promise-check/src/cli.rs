//! The `bursa` command, as an operator runs it against one cluster.

use std::path::PathBuf;
use std::process::{Command, Output};

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;

use crate::record::Amount;

#[derive(Clone)]
pub struct Cli {
    pub executable: PathBuf,
    pub config_file: PathBuf,
}

impl Cli {
    pub fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(&self.executable);
        command.args(arguments).env("BURSA_CONFIG", &self.config_file);
        command
    }

    pub fn run_command(&self, arguments: &[&str]) -> Result<Output> {
        let output = self.build_command(arguments).output();
        output.with_context(|| format!("cannot run {}", self.executable.display()))
    }

    /// Returns the standard output, or fails unless the exit code is 0.
    pub fn require_success(&self, arguments: &[&str]) -> Result<Vec<u8>> {
        run_to_success(&mut self.build_command(arguments))
    }

    /// Runs a command with `--json`, and fails unless the exit code is 0.
    pub fn read_json<T: DeserializeOwned>(&self, arguments: &[&str]) -> Result<T> {
        let output = run_to_success(self.build_command(arguments).arg("--json"))?;
        serde_json::from_slice(&output).with_context(|| format!("invalid output of {arguments:?}"))
    }
}

/// Returns the standard output, or fails unless the exit code is 0.
pub fn run_to_success(command: &mut Command) -> Result<Vec<u8>> {
    let Output { status, stdout, stderr } =
        command.output().with_context(|| format!("cannot run {command:?}"))?;
    let (output, errors) = (String::from_utf8_lossy(&stdout), String::from_utf8_lossy(&stderr));
    ensure!(status.success(), "{command:?} ended with {status}:\n{output}{errors}");
    Ok(stdout)
}

/// Formats `amount` in major units, as the command's files have it.
pub fn format_amount(amount: Amount, currency_decimals: u32) -> String {
    let (unit, width) = (Amount::pow(10, currency_decimals), currency_decimals as usize);
    match width {
        0 => amount.to_string(),
        _ => format!("{}.{:0width$}", amount / unit, amount % unit),
    }
}
