//! `cluster set-archive` and `cluster repair-archive`.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context as _, bail, ensure};
use bursa_archive::{StoreLocation, open_store};
use bursa_backup::{UploadFailure, complete_archive_copy};
use bursa_protocol::{ArchiveConfig, ClusterMap, NodeId, ObjectCheck, Request, Response};
use bursa_storage::{Archive, ObjectStore, StorageError, copy_object, get_object};
use futures::future::join_all;
use serde_json::json;

use super::{Refusal, fetch_overview};
use crate::context::Context;
use crate::overview::format_mebibytes;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct SetArguments {
    /// file:///DIRECTORY, or s3://BUCKET/PREFIX?endpoint=URL&region=NAME
    url: String,
    /// The most archived history that each node keeps on its own disk [default: 4096, or the
    /// current value]
    #[arg(long, value_name = "MIB")]
    local_history_mib: Option<u64>,
}

#[derive(clap::Args)]
pub struct RepairArguments {
    /// The store of a backup, or of a copy of the archive
    #[arg(long, value_name = "URL")]
    from: String,
    /// Check every object of that store, and not only those that the nodes report as damaged
    #[arg(long)]
    all: bool,
}

pub fn create_archive_config(url: String, local_history_mib: Option<u64>) -> ArchiveConfig {
    let local_history_mib = local_history_mib.unwrap_or(ArchiveConfig::DEFAULT_LOCAL_HISTORY_MIB);
    ArchiveConfig { url, id: uuid::Uuid::new_v4(), local_history_mib }
}

pub async fn set_archive(context: &Context, arguments: SetArguments) -> anyhow::Result<()> {
    let SetArguments { url, local_history_mib } = arguments;
    url.parse::<StoreLocation>()?;
    let map = context.client.fetch_map().await?;
    let base = map.archive.clone().unwrap_or_else(|| create_archive_config(url.clone(), None));
    let local_history_mib = local_history_mib.unwrap_or(base.local_history_mib);
    let config = ArchiveConfig { url, local_history_mib, id: base.id };

    // A later URL must lead to a copy of the first store, and so has its marker already.
    let nodes: Vec<NodeId> = map.get_members().map(|(node, _)| node).collect();
    if map.archive.is_none() {
        probe_archive(context, nodes[0], &config, true).await?;
    }
    if map.archive.as_ref().is_none_or(|current| current.url != config.url) {
        let probes = nodes.iter().map(|&node| probe_archive(context, node, &config, false));
        join_all(probes).await.into_iter().collect::<anyhow::Result<()>>()?;
    }
    let copied_bytes = match map.archive.as_ref().filter(|current| current.url != config.url) {
        Some(current) => move_archive(context, current, &config).await?,
        None => commit_archive_config(context, &config).await.map(|_| 0)?,
    };
    let ArchiveConfig { url, .. } = config;
    let json =
        json!({"url": url, "local_history_mib": local_history_mib, "copied_bytes": copied_bytes});
    Ok(context.print_result(&json, || {
        let copied = match copied_bytes {
            0 => String::new(),
            _ => format!("Copied {} that the store lacked. ", format_mebibytes(copied_bytes)),
        };
        format!(
            "{copied}History is archived to {url}. Each node keeps {local_history_mib} MiB of it."
        )
    })?)
}

/// Returns the version of the map that has `config`.
async fn commit_archive_config(context: &Context, config: &ArchiveConfig) -> anyhow::Result<u64> {
    let set_config = |map: &mut ClusterMap| {
        map.archive = Some(config.clone());
        Ok(())
    };
    Ok(context.client.update_map(set_config).await?.version)
}

/// Switches to the store of `new` only once it holds the whole history, and then adds what went to
/// `old` in the meantime. Returns the number of bytes copied.
async fn move_archive(
    context: &Context,
    old: &ArchiveConfig,
    new: &ArchiveConfig,
) -> anyhow::Result<u64> {
    let copy = |check| complete_archive_copy(&context.client, old, &new.url, check);
    let copied_bytes =
        copy(ObjectCheck::Digest).await.map_err(|error| match error.is::<UploadFailure>() {
            true => Refusal(format!("{} is incomplete, so nothing was changed: {error}", new.url))
                .into(),
            false => error,
        })?;
    let finish_move = async {
        wait_for_map_version(context, commit_archive_config(context, new).await?).await?;
        copy(ObjectCheck::Presence).await
    };
    let late_bytes = finish_move.await.with_context(|| {
        format!(
            "the move may be unfinished. Keep the old store, repeat this command, and then run \
             `bursa cluster repair-archive --all --from '{}'`",
            old.url
        )
    })?;
    Ok(copied_bytes + late_bytes)
}

/// Until a node has the map, it may upload to the former archive.
async fn wait_for_map_version(context: &Context, version: u64) -> anyhow::Result<()> {
    let deadline = Instant::now() + context.client.get_timeout();
    loop {
        let mut statuses = context.client.get_node_statuses().await.into_iter();
        let Some((node, _)) =
            statuses.find(|(_, status)| !status.as_ref().is_ok_and(|it| it.map_version >= version))
        else {
            return Ok(());
        };
        ensure!(Instant::now() < deadline, "node {node} has not confirmed the new store");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn probe_archive(
    context: &Context,
    node: NodeId,
    config: &ArchiveConfig,
    creates_marker: bool,
) -> anyhow::Result<()> {
    let request = Request::ProbeArchive { config: config.clone(), creates_marker };
    let response = context.client.request_node(node, request).await;
    match response
        .with_context(|| format!("node {node} must confirm the store; nothing was changed"))?
    {
        Response::ArchiveProbed { error: None } => Ok(()),
        Response::ArchiveProbed { error: Some(error) } => {
            bail!(Refusal(format!("node {node} cannot use {}: {error}", config.url)))
        }
        response => bail!("node {node} answered with {response:?}"),
    }
}

pub async fn repair_archive(context: &Context, arguments: RepairArguments) -> anyhow::Result<()> {
    let source = open_store(&arguments.from)?;
    let overview = fetch_overview(context).await?;
    let config = overview.map.archive.as_ref();
    let config = config.ok_or_else(|| Refusal("the cluster has no archive".into()))?;
    let archive = Archive::new(open_store(&config.url)?, config.id.as_u128());
    let replicas = overview.nodes.iter().flat_map(|node| node.get_replicas());
    let mut names: BTreeSet<String> =
        replicas.flat_map(|replica| replica.damaged_objects.iter().cloned()).collect();
    let (repaired, failures) = tokio::task::spawn_blocking(move || {
        archive.check_marker().map_err(|error| Refusal(error.to_string()))?;
        // A mistyped URL is an empty store, which must not look like a success.
        if arguments.all {
            let is_store =
                !source.list("markers")?.is_empty() || !source.list("segments")?.is_empty();
            ensure!(is_store, "--from {} holds no history", arguments.from);
            names.extend([source.list("segments")?, source.list("manifests")?].concat());
        }
        anyhow::Ok(repair_objects(&*source, archive.get_store(), names))
    })
    .await??;
    context.print_result(&json!({"repaired": repaired, "failures": failures}), || {
        format!("Repaired {} objects.\n", repaired.len())
    })?;
    match failures.is_empty() {
        true => Ok(()),
        false => bail!(Refusal(format!("some objects stay damaged:\n{}", failures.join("\n")))),
    }
}

/// Returns the names of the repaired objects, and an error for each one that is still damaged.
fn repair_objects(
    source: &dyn ObjectStore,
    archive: &dyn ObjectStore,
    names: BTreeSet<String>,
) -> (Vec<String>, Vec<String>) {
    let (mut repaired, mut failures) = (Vec::new(), Vec::new());
    for name in names {
        match get_object(archive, &name) {
            Ok(_) => {}
            Err(StorageError::DamagedObject { .. }) => match copy_object(source, archive, &name) {
                Ok(_) => repaired.push(name),
                Err(error) => failures.push(format!("copying from --from failed: {error}")),
            },
            Err(error) => failures.push(format!("{name}: {error}")),
        }
    }
    (repaired, failures)
}
