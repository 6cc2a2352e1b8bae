mod later_history;

use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context as _, ensure};
use bursa_backup::{AccountIdReserver, BackupStore, LaterHistory, Manifest, restore_shards};
use bursa_client::Currency;
use bursa_protocol::{Audit, Time, TokenInfo};
use bursa_server::{
    ADMIN_TOKEN_NAME, InitOptions, get_client_config_path, get_node_directory, holds_cluster,
    init_cluster_with,
};
use serde_json::json;

pub use self::later_history::get_kind_name;
use self::later_history::{ArchiveReport, PendingExport, export_events};
use super::init::NodeArguments;
use crate::context::{format_time, print_result};
use crate::exit::Exit;

#[derive(clap::Args)]
pub struct Arguments {
    /// The store that `backup create` wrote to
    url: String,
    /// The backup to restore. Required if the store has several clusters' backups [default: the newest]
    #[arg(long, value_name = "ID")]
    backup: Option<String>,
    /// Keep these tokens of the backup valid. Name only those that were not revoked after the cut
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    keep_tokens: Vec<String>,
    /// Where to look for history after the cut [default: the archive that the backup names, or --archive]
    #[arg(long, value_name = "URL")]
    old_archive: Option<String>,
    /// Write the events that the old archive holds after the cut to this new CSV file
    #[arg(long, value_name = "FILE")]
    export: Option<PathBuf>,
    /// Export although a store or a segment is unreadable, a segment may be another cluster's, or a
    /// shard was recovered after the cut
    #[arg(long, requires = "export")]
    allow_incomplete: bool,
    /// Write nothing to the backup's store, as for a drill. The cluster may then issue the account ids
    /// of another restore
    #[arg(long)]
    without_reservation: bool,
    /// Only report and export, and write no cluster
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    nodes: NodeArguments,
    /// Print JSON, with amounts as strings of minor units
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let Arguments { url, backup, keep_tokens, export, nodes, .. } = &arguments;
    let store = BackupStore::open(url)?;
    let manifest = match backup {
        Some(id) => store.read_manifest(id)?,
        None => store.find_newest_manifest()?,
    };
    let (kept_tokens, dropped_tokens) = partition_tokens(&manifest, keep_tokens)?;
    let options = InitOptions {
        data_directory: nodes.data_directory.clone(),
        hosts: nodes.get_hosts()?,
        base_port: nodes.base_port,
        replica_count: nodes.replica_count,
        ledger: manifest.ledger,
        currency_decimals: manifest.currency_decimals,
        assets: manifest.assets.clone(),
        tls: nodes.tls,
        tls_names: nodes.get_tls_names()?,
        archive: nodes.get_archive(),
    };

    ensure!(
        manifest.lost_segments.is_empty() || options.archive.is_some() || arguments.dry_run,
        "backup {} lacks the lost {}. Only an archive can have a gap, so pass --archive URL",
        manifest.id,
        manifest.lost_segments
    );
    if let Some(archive) = options.archive.as_ref().filter(|_| !arguments.dry_run) {
        ensure!(
            !BackupStore::open(&archive.url)?.is_origin_of(&manifest)?,
            "--archive {} holds backup {}, which would then be no second copy. Choose another \
             store. If version 0.2.0 also archived to this one, pass it as --old-archive. If the \
             backup was only copied to it, delete its object markers/{}",
            archive.url,
            manifest.id,
            manifest.cluster_id.simple()
        );
    }

    // This comes first, since the new cluster may write to the same archive.
    let archive_url =
        (arguments.old_archive.as_ref().or(manifest.archive_url.as_ref())).or(options
            .archive
            .as_ref()
            .map(|archive| &archive.url)
            .filter(|_| manifest.may_omit_archive()));
    if let Some(url) = archive_url {
        // An invalid URL may hold a password, so no message may repeat it.
        url.parse::<bursa_archive::StoreLocation>()?;
    }
    let later_history = archive_url.map(|url| (url, LaterHistory::find(&store, &manifest, url)));
    let archive_report =
        later_history.as_ref().map(|(url, history)| ArchiveReport::new(url, history));
    let export = export.as_deref().map(|path| {
        let (url, history) = later_history
            .context("the backup names no archive, so --export needs --old-archive URL")?;
        let history = history.with_context(|| {
            format!(
                "cannot export from the archive {url} (if it has moved, pass its latest URL as \
                 --old-archive)"
            )
        })?;
        ensure!(
            history.problems.is_empty() || arguments.allow_incomplete,
            "--export may differ from the cluster's history, so nothing was changed: {}. Pass \
             --allow-incomplete to export anyway",
            history.problems.join("; ")
        );
        PendingExport::create(path, export_events(&history, &manifest.get_assets(), path)?)
    });
    let export = export.transpose()?;
    let persist_export = || export.map_or(Ok(()), PendingExport::persist);

    let audit = if arguments.dry_run {
        persist_export().map(|()| None)
    } else {
        // The export precedes the directories, since a repetition only completes their renames.
        init_cluster_with(&options, &kept_tokens, manifest.settings, |map, open_disk| {
            let unix_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
            let now = Time { unix_ms, ..Time::default() };
            let reserver =
                (!arguments.without_reservation).then(|| AccountIdReserver::new(&store, now));
            let audit = restore_shards(&store, &manifest, map, reserver.as_ref(), open_disk)?;
            persist_export().map(|()| Some(audit))
        })
    };
    let audit = audit.inspect_err(|_| {
        if !arguments.dry_run && holds_cluster(&options.data_directory) {
            eprintln!("note: an interrupted restore prints its report if repeated with --dry-run");
        }
    })?;
    let report = Report {
        export_path: arguments.export.as_deref(),
        manifest: &manifest,
        restored: audit.map(|audit| (&options, audit)),
        kept_tokens,
        dropped_tokens,
        archive: archive_report,
    };
    print_result(arguments.json, &report.create_json(), || report.format_text())?;
    Ok(Exit::Done)
}

/// Returns the tokens that `names` keeps, and the others. A backup cannot know which tokens were
/// revoked after its cut, so only the operator may revive one.
fn partition_tokens(
    manifest: &Manifest,
    names: &[String],
) -> anyhow::Result<(Vec<TokenInfo>, Vec<TokenInfo>)> {
    let tokens = || manifest.tokens.iter().filter(|token| token.name != ADMIN_TOKEN_NAME);
    for name in names {
        ensure!(
            tokens().any(|token| token.name == *name),
            "--keep-tokens names {name:?}, but backup {} can keep only {:?}",
            manifest.id,
            list_names(tokens())
        );
    }
    Ok(tokens().cloned().partition(|token| names.contains(&token.name)))
}

fn list_names<'a>(tokens: impl IntoIterator<Item = &'a TokenInfo>) -> Vec<&'a str> {
    tokens.into_iter().map(|token| token.name.as_str()).collect()
}

struct Report<'a> {
    manifest: &'a Manifest,
    /// Absent in a dry run.
    restored: Option<(&'a InitOptions, Audit)>,
    kept_tokens: Vec<TokenInfo>,
    dropped_tokens: Vec<TokenInfo>,
    archive: Option<ArchiveReport>,
    export_path: Option<&'a Path>,
}

impl Report<'_> {
    fn create_json(&self) -> serde_json::Value {
        let mut json = super::backup::create_json(self.manifest);
        if let Some((options, audit)) = &self.restored {
            json["supply"] = json!(audit.supply.to_string());
            json["in_flight"] = json!(audit.in_flight.to_string());
            json["node_count"] = json!(options.hosts.len());
        }
        json["valid_tokens"] = json!(list_names(&self.kept_tokens));
        json["dropped_tokens"] = json!(list_names(&self.dropped_tokens));
        json["old_archive"] = json!(self.archive);
        json
    }

    fn format_text(&self) -> String {
        let currency = Currency { decimals: self.manifest.currency_decimals };
        let Manifest { id, cluster_id, cut_unix_ms, .. } = self.manifest;
        let mut lines = vec![format!(
            "Backup {id} of cluster {cluster_id} has the ledger as of {}, with {} events.",
            format_time(*cut_unix_ms),
            self.manifest.get_event_count()
        )];
        if !self.manifest.lost_segments.is_empty() {
            lines.push(format!("It lacks the lost {}.", self.manifest.lost_segments));
        }
        lines.extend(self.archive.as_ref().map(ArchiveReport::format_text));
        lines.extend(self.export_path.map(|path| format!("Exported them to {}", path.display())));
        if !self.kept_tokens.is_empty() {
            lines.push(format!("These tokens stay valid: {:?}", list_names(&self.kept_tokens)));
        }
        if !self.dropped_tokens.is_empty() {
            let names = list_names(&self.dropped_tokens);
            lines.push(format!("These tokens are dropped, so create them again: {names:?}"));
        }
        if let later_count @ 1.. = self.manifest.assets.later_assets.len() {
            lines.push(format!(
                "It has {later_count} assets besides the first, whose totals `bursa audit` shows."
            ));
        }
        lines.push(match &self.restored {
            None => "No cluster was written.".into(),
            Some((InitOptions { data_directory, hosts, replica_count, .. }, audit)) => format!(
                "Restored it onto {} nodes, with a replica count of {replica_count}. The supply is {}, of which {} is in flight and will be credited.\n\
                 The new admin token is in {}\n\
                 Delete removed_nodes from your clients' configuration, since node ids start again.\n\
                 Start each node as in: bursa node --data-dir {}\n\
                 Before any client connects, pay what came after the cut with `bursa resend`.\n\
                 Then repeat the lost cancels, and run `bursa cluster release-payroll`.\n\
                 Every scheduled or paying payroll is cancelled, and that command lists them.",
                hosts.len(),
                currency.format_signed_amount(audit.supply),
                currency.format_amount(audit.in_flight),
                get_client_config_path(data_directory).display(),
                get_node_directory(data_directory, 0).display()
            ),
        });
        lines.join("\n")
    }
}
