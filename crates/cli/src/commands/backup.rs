use bursa_backup::{
    BackupStore, Manifest, UploadFailure, create_backup, is_outage, record_backup, verify_backups,
};
use bursa_protocol::ObjectCheck;
use serde_json::{Value, json};
use tokio::task::block_in_place;

use crate::context::{ClientOptions, format_time, print_result};
use crate::exit::Exit;
use crate::overview::format_mebibytes;
use crate::table::format_table;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Back the running cluster up at one consistent cut. Checks the history that the store has,
    /// and copies only what is missing or damaged
    Create {
        /// file:///DIRECTORY or s3://BUCKET/PREFIX, which this machine and all nodes must share
        url: String,
        /// Take the segments that the store lists as intact, without reading them
        #[arg(long)]
        quick: bool,
        /// Read and repair every segment in the store, which is the default
        #[arg(long, conflicts_with = "quick")]
        full: bool,
    },
    /// List the backups in a store, oldest first, and exit with 2 if it has none. Needs no cluster
    List {
        /// The store of the backups
        url: String,
    },
    /// Read every object of the backups, and exit with 1 if one is damaged or missing
    Verify {
        /// The store of the backups
        url: String,
        /// Verify only this backup
        #[arg(long, value_name = "ID")]
        backup: Option<String>,
    },
}

pub async fn run(Arguments { action, client }: Arguments) -> anyhow::Result<Exit> {
    let result = match action {
        Action::Create { url, quick, full: _ } => {
            create(&client, &url, if quick { ObjectCheck::Presence } else { ObjectCheck::Digest })
                .await
        }
        Action::List { url } => block_in_place(|| list(&url, client.json)),
        Action::Verify { url, backup } => {
            block_in_place(|| verify(&url, backup.as_deref(), client.json))
        }
    };
    match result {
        Err(error) if is_outage(&error) => {
            eprintln!("error: {error:#}");
            Ok(Exit::RetryLater)
        }
        result => result,
    }
}

async fn create(options: &ClientOptions, url: &str, check: ObjectCheck) -> anyhow::Result<Exit> {
    let store = BackupStore::open(url)?;
    let context = options.connect().await?;
    let manifest = match create_backup(&context.client, &store, check).await {
        Err(error) if error.is::<UploadFailure>() => {
            eprintln!("error: no backup was made: {error}");
            return Ok(Exit::RetryLater);
        }
        result => result?,
    };
    if let Err(error) = record_backup(&context.client, &manifest).await {
        eprintln!("warning: the backup is complete, but the cluster has not recorded it: {error}");
    }
    if !manifest.lost_segments.is_empty() {
        eprintln!("warning: the backup lacks the lost {}", manifest.lost_segments);
    }
    context.print_result(&create_json(&manifest), || {
        format!(
            "Created backup {} with {} events up to {}. It added {} to the store.",
            manifest.id,
            manifest.get_event_count(),
            format_time(manifest.cut_unix_ms),
            format_mebibytes(manifest.get_written_bytes())
        )
    })?;
    Ok(Exit::Done)
}

fn list(url: &str, is_json: bool) -> anyhow::Result<Exit> {
    let store = BackupStore::open(url)?;
    let (mut manifests, mut exit) = (Vec::new(), Exit::Done);
    for id in store.list_ids()? {
        match store.read_manifest(&id) {
            Ok(manifest) => manifests.push(manifest),
            Err(error) if is_outage(&error) => return Err(error),
            Err(error) => {
                eprintln!("error: {error:#}");
                exit = Exit::Failed;
            }
        }
    }
    let json = json!({"backups": Vec::from_iter(manifests.iter().map(create_json))});
    print_result(is_json, &json, || {
        let rows = manifests.iter().map(|manifest| {
            [
                manifest.id.clone(),
                format_time(manifest.cut_unix_ms),
                manifest.get_event_count().to_string(),
                format_mebibytes(manifest.get_written_bytes()),
                manifest.cluster_id.to_string(),
            ]
        });
        format_table(["backup", "time", "events", "added", "cluster"], rows)
    })?;
    Ok(exit)
}

fn verify(url: &str, id: Option<&str>, is_json: bool) -> anyhow::Result<Exit> {
    let store = BackupStore::open(url)?;
    let ids = match id {
        Some(id) => store.require_id(id).map(|()| vec![id.into()])?,
        None => store.list_ids()?,
    };
    let results = verify_backups(&store, ids)?;
    let is_ok = results.iter().all(|result| result.problems.is_empty());
    print_result(is_json, &json!({"ok": is_ok, "backups": results}), || {
        let lines = results.iter().map(|result| match result.problems.is_empty() {
            true => format!("{}: ok\n", result.id),
            false => {
                format!("{}: cannot be restored\n  {}\n", result.id, result.problems.join("\n  "))
            }
        });
        lines.collect()
    })?;
    Ok(Exit::from_check(is_ok))
}

pub fn create_json(manifest: &Manifest) -> Value {
    json!({
        "id": manifest.id,
        "lost_segments": manifest.lost_segments,
        "time": format_time(manifest.cut_unix_ms),
        "cluster_id": manifest.cluster_id,
        "shard_count": manifest.ledger.shard_count,
        "event_count": manifest.get_event_count(),
        "written_bytes": manifest.get_written_bytes(),
    })
}
