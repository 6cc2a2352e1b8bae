//! `cluster set-archive` and `cluster repair-archive`.

use std::collections::BTreeSet;

use anyhow::{Context as _, bail};
use bursa_archive::{StoreLocation, open_store};
use bursa_protocol::{ArchiveConfig, ClusterMap, NodeId, Request, Response};
use bursa_storage::{Archive, ObjectStore, StorageError, copy_object, get_object};
use futures::future::join_all;
use serde_json::json;

use super::{Refusal, fetch_overview};
use crate::context::Context;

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
    let set_config = |map: &mut ClusterMap| {
        map.archive = Some(config.clone());
        Ok(())
    };
    context.client.update_map(set_config).await?;
    let ArchiveConfig { url, .. } = config;
    Ok(context.print_result(
        &json!({"url": url, "local_history_mib": local_history_mib}),
        || {
            format!(
                "History is archived to {url}. Each node keeps {local_history_mib} MiB of it.\n"
            )
        },
    )?)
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
        if arguments.all {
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
