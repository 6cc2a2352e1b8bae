//! Reports and exports the history that the old cluster archived after the backup's cut.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::Path;

use anyhow::{Context as _, ensure};
use bursa_backup::{LaterHistory, LaterSummary};
use bursa_client::format_account_amount;
use bursa_payroll::spreadsheet::{create_csv_writer, format_csv_cell};
use bursa_protocol::{Asset, Event, RecordKind, format_account, is_payroll_id};
use serde::Serialize;
use tempfile::NamedTempFile;

use crate::context::format_time;

#[derive(Serialize)]
pub struct ArchiveReport {
    url: String,
    /// Why the archive could not be read. That does not stop a restore.
    error: Option<String>,
    /// Absent after an error.
    later_event_count: Option<u64>,
    /// Where the archive has moved to. The counts include that store, if it can be read.
    next_url: Option<String>,
    /// Why the counts may be inexact.
    problems: Vec<String>,
    shards: Vec<LaterSummary>,
}

impl ArchiveReport {
    pub fn new(url: &str, history: &anyhow::Result<LaterHistory>) -> Self {
        let shards = history.as_ref().map(LaterHistory::list_summaries).unwrap_or_default();
        let event_count = shards.iter().map(|shard| shard.event_count).sum();
        Self {
            url: url.into(),
            error: history.as_ref().err().map(|error| format!("{error:#}")),
            later_event_count: history.is_ok().then_some(event_count),
            next_url: history.as_ref().ok().and_then(|history| history.next_url.clone()),
            problems: history.as_ref().map(|history| history.problems.clone()).unwrap_or_default(),
            shards,
        }
    }

    pub fn format_text(&self) -> String {
        let Self { url, error, later_event_count, next_url, problems, shards } = self;
        if let Some(error) = error {
            return format!("The archive {url} may hold later events, but cannot be read: {error}");
        }
        let event_count = later_event_count.unwrap_or_default();
        let mut text = format!("The archive {url} holds {event_count} events after the cut.");
        if let Some(unix_ms) = shards.iter().filter_map(|shard| shard.last_unix_ms).max() {
            let shard_count = shards.iter().filter(|shard| shard.event_count > 0).count();
            text += &format!(
                " They are of {shard_count} shards, and the last is from {}. A restore leaves them \
                 out, and --export FILE lists them.",
                format_time(unix_ms)
            );
        }
        if let Some(next_url) = next_url {
            text += &format!(" It has moved to {next_url}.");
        }
        for problem in problems {
            text += &format!("\nThe count may be inexact: {problem}.");
        }
        text
    }
}

/// Writes the events to a private temporary file beside `path`, in the form that `resend` reads.
pub fn export_events(
    history: &LaterHistory,
    assets: &[Asset],
    path: &Path,
) -> anyhow::Result<NamedTempFile> {
    let directory =
        path.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new("."));
    let file = NamedTempFile::new_in(directory)
        .with_context(|| format!("cannot create --export {}", path.display()))?;
    let mut writer = create_csv_writer(file.as_file());
    writer.write_record([
        "shard",
        "event",
        "time",
        "kind",
        "id",
        "from",
        "to",
        "amount",
        "fee",
        "reason",
        "code",
        "first_payer",
        "is_partial",
        "is_capture",
        "is_seizure",
        "refund_of",
        "leg_index",
        "leg_count",
        "reference",
        "is_payroll",
    ])?;
    history.visit_events(|shard, Event { index, stamp, record, details }| {
        let (time, kind) = (format_time(stamp.unix_ms), get_kind_name(record.kind));
        let [from, to] = [record.from, record.to].map(format_account);
        let [amount, fee] =
            [record.amount, record.fee].map(|it| format_account_amount(assets, record.from, it));
        let reason = match record.kind {
            RecordKind::Rejected(reason) => reason.get_name(),
            _ => "",
        };
        let (leg, leg_count) = details.leg.map(|leg| (leg.index, leg.count)).unzip();
        let reference =
            details.reference.as_ref().map(|reference| format_csv_cell(reference.as_str()));
        // Unlike `is_payroll_debit`, this covers credits, which `resend` pays too.
        let is_payroll = is_payroll_id(record.id)
            .then_some(!details.is_non_payroll && details.refund_of.is_none() && leg.is_none());
        let fields = (shard, index, time, kind, record.id, from, to, amount, fee, reason);
        let flags = [details.is_partial, details.is_capture, details.is_seizure]
            .map(|is_set| is_set.then_some(true));
        let fields = (fields, details.code, details.first_payer, flags);
        Ok(writer.serialize((fields, details.refund_of, leg, leg_count, reference, is_payroll))?)
    })?;
    writer.into_inner().map_err(|error| error.into_error())?.sync_all()?;
    Ok(file)
}

/// An export that is not yet under its final name.
pub struct PendingExport<'a> {
    path: &'a Path,
    /// Absent if an interrupted command has written the same export to `path`.
    file: Option<NamedTempFile>,
}

impl<'a> PendingExport<'a> {
    /// Fails if `path` exists and differs from `file`.
    pub fn create(path: &'a Path, file: NamedTempFile) -> anyhow::Result<Self> {
        if !path.exists() {
            return Ok(Self { path, file: Some(file) });
        }
        let is_same = path.is_file()
            && compare_files(path, file.path())
                .with_context(|| format!("cannot read --export {}", path.display()))?;
        ensure!(is_same, "--export {} already exists, with other contents", path.display());
        Ok(Self { path, file: None })
    }

    pub fn persist(self) -> anyhow::Result<()> {
        let Some(file) = self.file else { return Ok(()) };
        let result = file.persist_noclobber(self.path).map(drop);
        result.with_context(|| format!("cannot create --export {}", self.path.display()))
    }
}

/// Returns whether the files have the same contents.
fn compare_files(first_path: &Path, second_path: &Path) -> io::Result<bool> {
    let mut first = BufReader::new(File::open(first_path)?);
    let mut second = BufReader::new(File::open(second_path)?);
    loop {
        let (first_bytes, second_bytes) = (first.fill_buf()?, second.fill_buf()?);
        let length = first_bytes.len().min(second_bytes.len());
        if length == 0 || first_bytes[..length] != second_bytes[..length] {
            return Ok(first_bytes.is_empty() && second_bytes.is_empty());
        }
        first.consume(length);
        second.consume(length);
    }
}

/// Returns the value of an export's column `kind`.
pub fn get_kind_name(kind: RecordKind) -> &'static str {
    match kind {
        RecordKind::Local | RecordKind::Debit => "transfer",
        RecordKind::Credit => "credit",
        RecordKind::AccountCreated => "account_created",
        RecordKind::Frozen => "frozen",
        RecordKind::Unfrozen => "unfrozen",
        RecordKind::AccountClosing => "account_closing",
        RecordKind::AccountClosed => "account_closed",
        RecordKind::PairResumed => "pair_resumed",
        RecordKind::Rejected(_) => "rejected",
        RecordKind::Shortfall => "shortfall",
        RecordKind::Repayment => "repayment",
        RecordKind::IdReserved => "id_reserved",
        RecordKind::Recovered => "recovered",
        RecordKind::Hold(state) => state.get_event_name(),
    }
}
