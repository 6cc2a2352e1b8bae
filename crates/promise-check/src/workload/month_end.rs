//! Clients that follow the event feed, read past times, and export the ledger.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use jiff::Timestamp;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_with::{DisplayFromStr, serde_as};

use super::Client;
use crate::cli::Cli;
use crate::record::{AccountId, Amount, Call, Export, Period, UnixMs};
use crate::session::{Session, format_time};

/// Small pages make the shards take turns, and large ones let the reader catch up.
const FEED_LIMITS: [usize; 4] = [1, 7, 4096, 4096];
const FEED_WAIT_MS: u64 = 500;
const MAX_FUTURE_MS: UnixMs = 300;
/// The exit codes of a command that could not reach a shard.
const UNAVAILABLE_EXIT_CODES: [i32; 2] = [3, 4];

#[derive(Deserialize)]
struct Summary {
    to: Timestamp,
    assets: Vec<AssetSummary>,
}

#[serde_as]
#[derive(Deserialize)]
struct AssetSummary {
    #[serde_as(as = "DisplayFromStr")]
    supply: Amount,
    #[serde_as(as = "DisplayFromStr")]
    recovery_adjustment: Amount,
}

#[derive(Deserialize)]
struct BalanceRow {
    /// `None` for a fee account.
    account: Option<AccountId>,
    balance: Amount,
}

#[derive(Deserialize)]
struct ReceiptRow {
    amount: Amount,
}

impl Client<'_, '_> {
    pub(super) fn follow_feed(&mut self) {
        let limit = *FEED_LIMITS.choose(&mut self.rng).expect("not empty");
        let mut cursor = self.workload.feed_cursor.lock().expect("no client panics");
        self.session.read_feed(&mut cursor, limit, FEED_WAIT_MS);
    }

    /// The times are at or next to those of the account's lines, and so on the shard's own clock.
    pub(super) fn read_past_times(&mut self) {
        let account = self.draw_account();
        let times = self.session.read_recent_times(account).unwrap_or_default();
        let Some(&newest) = times.first() else { return };
        let mut bounds = [(); 2].map(|()| {
            times.choose(&mut self.rng).expect("not empty") + self.rng.random_range(-1..=1)
        });
        bounds.sort_unstable();
        let [from, to] = bounds;
        self.select_random_node();
        self.session.read_period(account, Period { from, to }, self.rng.random());
        self.session.read_past_balance(account, from);
        self.session.read_past_balance(account, newest + self.rng.random_range(0..MAX_FUTURE_MS));
    }

    pub(super) fn export_ledger(&mut self) {
        let account = self.draw_account();
        let times = self.session.read_recent_times(account).unwrap_or_default();
        if let (Some(cli), Some(&from)) = (&self.workload.cli, times.first())
            && let Err(error) = run_export(cli, &mut self.session, from)
        {
            self.session.malformed_replies.push(format!("bursa export: {error:#}"));
        }
    }
}

fn run_export(cli: &Cli, session: &mut Session, from: UnixMs) -> Result<()> {
    let (start, parent_directory) = (session.get_time(), tempfile::tempdir()?);
    let output_directory = parent_directory.path().join("export");
    let options = ["export", "--format", "csv", "--from", &format_time(from)];
    let output = cli.build_command(&options).arg(&output_directory).output()?;
    if !output.status.success() {
        let is_unavailable =
            output.status.code().is_some_and(|code| UNAVAILABLE_EXIT_CODES.contains(&code));
        ensure!(is_unavailable, "{}: {}", output.status, String::from_utf8_lossy(&output.stderr));
        let entry = fs::read_dir(&parent_directory)?.next();
        ensure!(entry.is_none(), "{}, but left {entry:?}", output.status);
        return Ok(());
    }
    let summary: Summary =
        serde_json::from_slice(&fs::read(output_directory.join("summary.json"))?)?;
    let balances: Vec<BalanceRow> = read_rows(&output_directory.join("balances.csv"))?;
    let receipts: Vec<ReceiptRow> = read_rows(&output_directory.join("in_flight.csv"))?;
    let export = Export {
        period: Period { from, to: summary.to.as_millisecond() },
        event_count: read_rows::<IgnoredAny>(&output_directory.join("events.csv"))?.len(),
        balances: balances.iter().map(|row| (row.account, row.balance)).collect(),
        in_flight: receipts.iter().map(|row| row.amount).sum(),
        total: summary.assets.iter().map(|asset| asset.supply + asset.recovery_adjustment).sum(),
    };
    session.record_calls(start, [Call::Export(export)]);
    Ok(())
}

fn read_rows<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    Ok(csv::Reader::from_path(path)?.deserialize().collect::<Result<_, _>>()?)
}
