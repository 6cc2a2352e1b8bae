//! The options, connection and output format that all client commands share.

use std::io::{self, BufWriter, Write};
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::anyhow;
pub use bursa_client::format_time;
use bursa_client::{Client, ClientConfig, Currency, WriteLog, format_account_amount};
use bursa_protocol::{AccountId, Amount};
use serde::Serialize;

use crate::account_argument::{AccountArgument, create_not_found};

/// What the command has sent, which decides the exit code of a later error.
pub static WRITE_LOG: LazyLock<Arc<WriteLog>> = LazyLock::new(Arc::default);

#[derive(clap::Args)]
#[command(next_help_heading = "Client options")]
pub struct ClientOptions {
    /// The client configuration that `init` wrote
    #[arg(long, global = true, value_name = "FILE", env = "BURSA_CONFIG")]
    #[arg(default_value = "bursa-data/client.toml")]
    pub config: PathBuf,
    /// Print JSON, with amounts as strings of minor units
    #[arg(long, global = true)]
    pub json: bool,
    /// How long to wait for a shard, resends included (seconds, or a duration such as 500ms)
    #[arg(long, global = true, value_name = "DURATION", default_value = "10s")]
    #[arg(value_parser = parse_duration)]
    pub timeout: Duration,
}

#[derive(Clone)]
pub struct Context {
    pub client: Client,
    /// Of the first asset, until an account or an asset is selected.
    pub currency: Currency,
    pub is_json: bool,
}

impl ClientOptions {
    pub async fn connect(&self) -> anyhow::Result<Context> {
        self.connect_within(self.timeout).await
    }

    /// Retries an unreachable cluster for `timeout` instead of `--timeout`.
    pub async fn connect_within(&self, timeout: Duration) -> anyhow::Result<Context> {
        let client = Client::connect_within(&ClientConfig::load(&self.config)?, timeout).await?;
        let currency = client.get_currency();
        let client = client.with_timeout(self.timeout).with_write_log(Arc::clone(&WRITE_LOG));
        Ok(Context { client, currency, is_json: self.json })
    }
}

impl Context {
    /// Resolves `account`, and reads and prints amounts in its asset from now on.
    pub async fn select_account(&mut self, account: &AccountArgument) -> anyhow::Result<AccountId> {
        let id = account.resolve_id(&self.client).await?;
        let assets = self.client.load_assets([id]).await?;
        self.currency = Currency::for_account(&assets, id).ok_or_else(|| create_not_found(id))?;
        Ok(id)
    }

    /// Formats `amount` in the asset of `account`, for a list that may have several.
    pub fn format_account_amount(&self, account: AccountId, amount: impl Into<u128>) -> String {
        format_account_amount(&self.client.get_assets(), account, amount)
    }

    /// Prints `json` with `--json`, and otherwise the output of `format_text`.
    pub fn print_result(
        &self,
        json: &impl Serialize,
        format_text: impl FnOnce() -> String,
    ) -> io::Result<()> {
        print_result(self.is_json, json, format_text)
    }

    /// Parses the value of `flag`, which is in major units.
    pub fn parse_amount(&self, flag: &str, text: &str) -> anyhow::Result<Amount> {
        self.currency.parse_amount(text).map_err(|error| anyhow!("{flag} {text:?} {error}"))
    }

    pub fn format_amount(&self, amount: impl Into<u128>) -> String {
        self.currency.format_amount(amount)
    }
}

/// [`Context::print_result`] for a command that needs no cluster.
pub fn print_result(
    is_json: bool,
    json: &impl Serialize,
    format_text: impl FnOnce() -> String,
) -> io::Result<()> {
    if !is_json {
        return print_line(format_text().trim_end());
    }
    let mut stdout = BufWriter::new(io::stdout().lock());
    serde_json::to_writer(&mut stdout, json)?;
    writeln!(stdout)?;
    stdout.flush()
}

/// Unlike `println!`, returns an error if standard output is closed.
pub fn print_line(text: &str) -> io::Result<()> {
    writeln!(io::stdout(), "{text}")
}

/// Parses a positive number of seconds, or a duration with a unit.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    let duration = match text.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds).map_err(|error| error.to_string()),
        Err(_) => humantime::parse_duration(text).map_err(|error| error.to_string()),
    }?;
    if duration.is_zero() { Err("the duration must be positive".into()) } else { Ok(duration) }
}
