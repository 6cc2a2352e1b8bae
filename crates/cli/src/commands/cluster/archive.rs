//! `cluster set-archive` and `cluster repair-archive`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context as _, anyhow, bail, ensure};
use bursa_archive::{StoreLocation, open_store};
use bursa_backup::{LostSegments, UploadFailure, complete_archive_copy, record_lost_segments};
use bursa_protocol::{
    ArchiveConfig, ArchiveMove, ArchiveStep, BackupProgress, ClusterMap, DAMAGED_OBJECT_COUNT_MAX,
    LOST_SEGMENTS_VERSION, NodeId, ObjectCheck, Request, Response, StoreRole,
};
use bursa_storage::{Archive, ObjectStore, StorageError, copy_object, get_object, list_objects};
use futures::future::join_all;
use serde_json::json;
use tokio::task::block_in_place;
use uuid::Uuid;

use super::{Refusal, fetch_overview};
use crate::context::Context;
use crate::exit::UnfinishedArchiveMove;
use crate::overview::format_mebibytes;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// One node may lack the former store, and each attempt on a silent store takes a timeout.
const FORMER_STORE_ATTEMPT_COUNT: usize = 2;

const INCOMPLETE_REPLACEMENT: &str = "The store has no marker, so the nodes do not use it. If the real \
    archive is only unmounted, mount it. Otherwise repeat this with a later backup, or with --accept-data-loss.";

const UNRECORDED_LOSS: &str = "Backups fail until the shards have recorded the loss. Run `bursa cluster \
    finalize-upgrade`, and repeat this command.";

const SHARED_SOURCE_ADVICE: &str =
    "Other clusters may have used --from, so the nodes read it themselves, and each must reach it.";

#[derive(clap::Args)]
pub struct SetArguments {
    /// file:///DIRECTORY, or s3://BUCKET/PREFIX?endpoint=URL&region=NAME
    url: String,
    /// The most archived history that each node keeps on its own disk [default: 4096, or the
    /// current value]
    #[arg(long, value_name = "MIB")]
    local_history_mib: Option<u64>,
    /// Move although the former store cannot record that. The stores of the cluster's backups
    /// record it instead
    #[arg(long)]
    old_store_lost: bool,
}

#[derive(clap::Args)]
pub struct RepairArguments {
    /// The store of a backup, or of a copy of the archive
    #[arg(long, value_name = "URL")]
    from: String,
    /// Check every object of the cluster's history, and not only those that the nodes report as damaged.
    /// This also refills an archive whose store was replaced. If other clusters have used --from, the
    /// nodes must reach it
    #[arg(long)]
    all: bool,
    /// Use the store even if a part of the history is in neither it nor --from. Backups and the
    /// cluster's health then ignore that part, and requests that need it still fail. On a restored or
    /// new replica, these can include all payrolls and all new ids that are not of version 7
    #[arg(long, requires = "all")]
    accept_data_loss: bool,
}

pub fn create_archive_config(url: String, local_history_mib: Option<u64>) -> ArchiveConfig {
    let local_history_mib = local_history_mib.unwrap_or(ArchiveConfig::DEFAULT_LOCAL_HISTORY_MIB);
    ArchiveConfig::new(url, Uuid::new_v4(), local_history_mib)
}

pub async fn set_archive(context: &Context, arguments: SetArguments) -> anyhow::Result<()> {
    let SetArguments { url, local_history_mib, old_store_lost } = arguments;
    url.parse::<StoreLocation>()?;
    let map = context.client.fetch_map().await?;
    // Concurrent or interrupted attempts write one marker, since a second would pass for another
    // cluster's. The cluster's own id marks the stores of its backups.
    let id = Uuid::from_u128(!map.cluster_id.as_u128());
    let first_config = ArchiveConfig { id, ..create_archive_config(url.clone(), None) };
    let base = map.archive.clone().unwrap_or(first_config);
    let local_history_mib = local_history_mib.unwrap_or(base.local_history_mib);
    let config = ArchiveConfig { url, local_history_mib, ..base };

    let role = match &map.archive {
        None => StoreRole::Replacement,
        Some(current) if current.url == config.url => StoreRole::Current,
        Some(_) => StoreRole::Next,
    };
    let store = ProbedStore::probe_from_members(context, &map, &config, role).await?;
    let copied_bytes = match &map.archive {
        Some(current) => move_archive(&store, current, map.version, old_store_lost).await?,
        None => set_first_archive(&store, map.version).await?,
    };
    require_current_store(context, &config.url).await?;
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

/// Refuses if a later command has moved the archive, since the operator may delete every other store.
async fn require_current_store(context: &Context, url: &str) -> anyhow::Result<()> {
    let map = context.client.fetch_map().await.context("repeat this command")?;
    let current_url = map.archive.as_ref().map_or("no store", |archive| &archive.url);
    ensure!(
        current_url == url,
        Refusal(format!("the archive has since been changed from {url} to {current_url}"))
    );
    Ok(())
}

/// Returns the version of the map that has `config`.
async fn commit_archive_config(context: &Context, config: &ArchiveConfig) -> anyhow::Result<u64> {
    let set_config = |map: &mut ClusterMap| {
        // The store of another command may have history that `config` lacks.
        if map.archive.as_ref().is_some_and(|current| !config.is_successor_of(current)) {
            return Err("another command has changed the archive; repeat this one".into());
        }
        map.archive = Some(config.clone());
        Ok(())
    };
    Ok(context.client.update_map(set_config).await?.version)
}

/// After a recovery of the map's shard, segments can be archived although the map has no archive.
/// `store` must then hold them. Returns the number of bytes copied.
async fn set_first_archive(store: &ProbedStore<'_>, map_version: u64) -> anyhow::Result<u64> {
    if !store.read_later_moves(store.config).await?.is_empty() {
        return move_archive(store, store.config, map_version, false).await;
    }
    let mut has_archived_segments = false;
    for (node, status) in store.context.client.get_node_statuses().await {
        let status = status
            .with_context(|| format!("node {node} must report its status; nothing was changed"))?;
        has_archived_segments |= status.history.archived_segment_count > 0;
    }
    let copied_bytes = match has_archived_segments {
        true => store.require_complete_history(store.config).await?,
        false => 0,
    };
    // A refused attempt must leave no marker, since its store may be a bare mount point.
    store.probe_from_node(store.nodes[0], StoreRole::First, true).await?;
    commit_archive_config(store.context, store.config).await?;
    Ok(copied_bytes)
}

/// Switches to `store` only once it holds the whole history, and then adds what went to `old` in the
/// meantime. With an unchanged URL it does the latter too, since it may repeat an interrupted move.
/// Returns the number of bytes copied.
async fn move_archive(
    store: &ProbedStore<'_>,
    old: &ArchiveConfig,
    map_version: u64,
    is_old_store_lost: bool,
) -> anyhow::Result<u64> {
    let (context, url) = (store.context, &store.config.url);
    // The map lacks a move that was interrupted, or that a recovery has reverted.
    let mut later_moves = store.read_later_moves(store.config).await?;
    if old.url != *url {
        // A failure recurs when the move is recorded there.
        later_moves.extend(store.read_later_moves(old).await.unwrap_or_default());
    }
    let local_history_mib = store.config.local_history_mib;
    let recorded = ArchiveConfig { local_history_mib, ..old.with_moves(later_moves) };
    let is_new_move = recorded.url != *url;
    let config =
        if is_new_move { recorded.with_move_to(url, map_version) } else { recorded.clone() };
    let source = ArchiveConfig { url: old.url.clone(), ..config.clone() };

    let mut copied_bytes = 0;
    if config.moves != old.moves {
        copied_bytes = store.require_complete_history(&source).await?;
    }
    // The former store comes first: of two concurrent commands, only one can create its record.
    let former_urls = BTreeSet::from([&old.url, &recorded.url]).into_iter();
    for former_url in former_urls.filter(|&it| is_new_move && it != url) {
        let Err(error) = store.write_former_records(former_url, &config).await else { continue };
        // A store that has recorded another move is not lost, and an export would follow that record.
        let former = ArchiveConfig { url: former_url.clone(), ..recorded.clone() };
        let other_moves = store.read_later_moves(&former).await.unwrap_or_default();
        if let Some(other) = other_moves.iter().rfind(|it| it.to != *url) {
            bail!(Refusal(format!(
                "another command has moved the archive to {}; repeat this one",
                other.to
            )));
        }
        if !is_old_store_lost {
            let advice = format!(
                "{former_url} must record the move, so the archive was not changed. Repeat this \
                 command, with --old-store-lost if that store is gone"
            );
            return Err(add_advice(error, advice));
        }
    }
    let advise = |error| add_advice(error, "keep any former store, and repeat this command".into());
    store.write_records(&config, false).await.map_err(advise)?;
    let finish_move = async {
        let version = commit_archive_config(context, &config).await?;
        if is_old_store_lost {
            store.write_backup_records(&config).await?;
        }
        wait_for_map_version(context, version).await?;
        let late_bytes =
            store.complete_history(&source, ObjectCheck::Presence).await?.map_err(|error| {
                Refusal(format!(
                    "{url} is the archive, but may be incomplete: {error}. If an object is missing, \
                     run `bursa cluster repair-archive --all --from URL` with a backup"
                ))
            })?;
        store.write_records(&config, true).await?;
        anyhow::Ok(copied_bytes + late_bytes)
    };
    finish_move.await.map_err(|error| match error.is::<Refusal>() && old.url != *url {
        // A refusal would say that the former store is still the archive.
        true => anyhow!("{error}").context(UnfinishedArchiveMove(url.clone())),
        false => advise(error),
    })
}

/// A refusal is printed without its causes, so it takes `advice` into its own text.
fn add_advice(error: anyhow::Error, advice: String) -> anyhow::Error {
    match error.is::<Refusal>() {
        true => Refusal(format!("{error}; {advice}")).into(),
        false => error.context(advice),
    }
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

/// A store that has the probe `nonce`, by which a node tells it from a copy.
struct ProbedStore<'a> {
    context: &'a Context,
    config: &'a ArchiveConfig,
    nonce: Uuid,
    /// Those whose retained histories it must hold.
    nodes: Vec<NodeId>,
}

impl<'a> ProbedStore<'a> {
    /// Fails unless every member reaches the same store, and can upload to it.
    async fn probe_from_members(
        context: &'a Context,
        map: &ClusterMap,
        config: &'a ArchiveConfig,
        role: StoreRole,
    ) -> anyhow::Result<Self> {
        let nodes = Vec::from_iter(map.get_members().map(|(node, _)| node));
        let store = Self { context, config, nonce: Uuid::new_v4(), nodes };
        store.probe_from_node(store.nodes[0], role, true).await?;
        let probes = store.nodes[1..].iter().map(|&node| store.probe_from_node(node, role, false));
        join_all(probes).await.into_iter().collect::<anyhow::Result<()>>()?;
        Ok(store)
    }

    async fn probe_from_node(
        &self,
        node: NodeId,
        role: StoreRole,
        is_first: bool,
    ) -> anyhow::Result<()> {
        let step = ArchiveStep::Probe { role, is_first };
        self.run_step(node, self.config, step, "must confirm the store; nothing was changed").await
    }

    /// Returns the moves that the store of `config` records, and that `config` lacks.
    async fn read_later_moves(&self, config: &ArchiveConfig) -> anyhow::Result<Vec<ArchiveMove>> {
        let (node, step) = (self.nodes[0], ArchiveStep::ReadMoves);
        let request = Request::ProbeArchive { config: config.clone(), nonce: self.nonce, step };
        let response = self.context.client.request_node(node, request).await;
        match response
            .with_context(|| format!("node {node} must read the store; nothing was changed"))?
        {
            Response::Backup(BackupProgress::MovesRead(moves)) => Ok(moves),
            Response::Backup(BackupProgress::Failed(error)) => {
                bail!(Refusal(format!("node {node} cannot use {}: {error}", config.url)))
            }
            response => bail!("node {node} answered with {response:?}"),
        }
    }

    /// Records the moves of `config`, which lead to this store.
    async fn write_records(&self, config: &ArchiveConfig, is_complete: bool) -> anyhow::Result<()> {
        if config.moves.is_empty() {
            return Ok(());
        }
        let step = ArchiveStep::WriteMoves { is_complete };
        self.run_step(self.nodes[0], config, step, "must record the move").await
    }

    /// Records the moves of `config` in the store at `url`, which then gets no more uploads.
    async fn write_former_records(&self, url: &str, config: &ArchiveConfig) -> anyhow::Result<()> {
        let (config, mut result) = (ArchiveConfig { url: url.into(), ..config.clone() }, Ok(()));
        for &node in self.nodes.iter().take(FORMER_STORE_ATTEMPT_COUNT) {
            let step = ArchiveStep::WriteMoves { is_complete: false };
            result = self.run_step(node, &config, step, "must record the move").await;
            if result.is_ok() {
                break;
            }
        }
        result
    }

    /// Records the committed moves of `config` beside the cluster's backups. They name a store that
    /// lacks the record, and whose return would hide the later history from `restore --export`.
    async fn write_backup_records(&self, config: &ArchiveConfig) -> anyhow::Result<()> {
        let map = self.context.client.fetch_map().await?;
        let urls = map.get_backup_urls();
        let advice = "`restore --export` needs --old-archive for them, so take a new backup";
        if urls.is_empty() && map.last_backup_unix_ms.is_some() {
            eprintln!("warning: the cluster does not know the store of its backups. {advice}");
        }
        // The cluster's id marks the stores of its backups.
        let config = ArchiveConfig { id: map.cluster_id, ..config.clone() };
        let writes = urls.iter().map(|url| self.write_former_records(url, &config));
        // A store of old backups may be gone, which must not block the move.
        for (url, result) in urls.iter().zip(join_all(writes).await) {
            if let Err(error) = result {
                eprintln!("warning: the backups in {url} lack the move: {error:#}. {advice}");
            }
        }
        Ok(())
    }

    /// `failure_message` follows the node's name if the request fails.
    async fn run_step(
        &self,
        node: NodeId,
        config: &ArchiveConfig,
        step: ArchiveStep,
        failure_message: &str,
    ) -> anyhow::Result<()> {
        let request = Request::ProbeArchive { config: config.clone(), nonce: self.nonce, step };
        let response = self.context.client.request_node(node, request).await;
        match response.with_context(|| format!("node {node} {failure_message}"))? {
            Response::ArchiveProbed { error: None } => Ok(()),
            Response::ArchiveProbed { error: Some(error) } => {
                bail!(Refusal(format!("node {node} cannot use {}: {error}", config.url)))
            }
            response => bail!("node {node} answered with {response:?}"),
        }
    }

    /// Returns the number of bytes copied. Refuses if an object is intact neither here, nor in
    /// `source`, nor on a node.
    async fn require_complete_history(&self, source: &ArchiveConfig) -> anyhow::Result<u64> {
        let url = &self.config.url;
        self.complete_history(source, ObjectCheck::Digest).await?.map_err(|error| {
            Refusal(format!("{url} is incomplete, so nothing was changed: {error}")).into()
        })
    }

    /// Returns the number of bytes copied, or why a node could not complete the store.
    async fn complete_history(
        &self,
        source: &ArchiveConfig,
        check: ObjectCheck,
    ) -> anyhow::Result<Result<u64, UploadFailure>> {
        let (client, destination) = (&self.context.client, (self.config, self.nonce));
        match complete_archive_copy(client, &self.nodes, source, destination, check).await {
            Ok(byte_count) => Ok(Ok(byte_count)),
            Err(error) => error.downcast().map(Err),
        }
    }
}

pub async fn repair_archive(context: &Context, arguments: RepairArguments) -> anyhow::Result<()> {
    let source = open_store(&arguments.from)?;
    let overview = fetch_overview(context).await?;
    // This process writes to the store, so no node would refuse it. Only an admin sees the tokens.
    if overview.map.tokens.is_empty() {
        let required = bursa_protocol::Scope::Admin;
        bail!(bursa_client::ClientError::Request(bursa_protocol::RequestError::Forbidden {
            required
        }));
    }
    let config = overview.map.archive.as_ref();
    let config = config.ok_or_else(|| Refusal("the cluster has no archive".into()))?;
    let archive = Archive::new(open_store(&config.url)?, config.id.as_u128());
    let replicas = || overview.nodes.iter().flat_map(|node| node.get_replicas());
    let mut names: BTreeSet<String> =
        replicas().flat_map(|replica| replica.damaged_objects.iter().cloned()).collect();
    let to_refusal = |error: StorageError| Refusal(error.to_string());
    if !arguments.all {
        block_in_place(|| archive.check_marker()).map_err(|error| {
            Refusal(format!("{error}. If the store was lost and replaced, pass --all"))
        })?;
    }
    let has_unlisted_damage =
        replicas().any(|replica| replica.damaged_objects.len() >= DAMAGED_OBJECT_COUNT_MAX);

    let (mut copied_bytes, mut lost_segments) = (0, LostSegments::default());
    let (repaired, failures) = if arguments.all || has_unlisted_damage {
        let has_marker = block_in_place(|| archive.has_marker()).map_err(to_refusal)?;
        let marker_ids = [overview.map.cluster_id, config.id];
        let own_names = block_in_place(|| list_own_history(&*source, &arguments.from, marker_ids))?;
        // Only the nodes know which objects of a shared store are theirs. They read it like a former store.
        let is_shared = own_names.is_none();
        let node_source = match is_shared {
            true => {
                ArchiveConfig { url: config.url.clone(), ..config.with_move_to(&arguments.from, 0) }
            }
            false => config.clone(),
        };
        names.extend(own_names.into_iter().flatten());
        let store = if has_marker {
            let nodes =
                overview.nodes.iter().filter(|it| it.status.is_ok()).map(|it| it.id).collect();
            let store = ProbedStore { context, config, nonce: Uuid::new_v4(), nodes };
            block_in_place(|| archive.write_shared_probe(store.nonce.as_u128()))
                .map_err(to_refusal)?;
            store
        } else {
            let role = StoreRole::Replacement;
            let store =
                ProbedStore::probe_from_members(context, &overview.map, config, role).await?;
            block_in_place(|| archive.check_shared_probe(store.nonce.as_u128()))
                .map_err(to_refusal)?;
            store
        };
        let (mut repaired, failures) =
            block_in_place(|| repair_objects(&*source, archive.get_store(), names));
        let mut result = store.complete_history(&node_source, ObjectCheck::Digest).await?;
        copied_bytes = *result.as_ref().unwrap_or(&0);
        // The nodes may have supplied an object that `source` lacks.
        let (late_names, failures) =
            block_in_place(|| repair_objects(&*source, archive.get_store(), failures.into_keys()));
        repaired.extend(late_names);
        let mut failures = Vec::from_iter(failures.into_values());
        // Every replica has had its turn, so the leader finds only what none of them has.
        let accepts_loss = result.is_err() && arguments.accept_data_loss;
        if overview.map.cluster_version < LOST_SEGMENTS_VERSION {
            failures.extend(accepts_loss.then(|| UNRECORDED_LOSS.into()));
        } else if result.is_ok() || accepts_loss {
            let destination = (config, store.nonce);
            lost_segments =
                record_lost_segments(&context.client, &node_source, destination, accepts_loss)
                    .await
                    .context("repeat this command")?;
            if accepts_loss {
                // A retained history has a manifest of its own, and may lack an object too.
                result = store.complete_history(&node_source, ObjectCheck::Presence).await?;
            }
        }
        if !lost_segments.is_empty() {
            failures.push(format!(
                "The {lost_segments} are lost. Backups omit them, and requests that need them fail."
            ));
        }
        failures.extend(result.as_ref().err().map(ToString::to_string));
        if is_shared && result.is_err() {
            failures.push(SHARED_SOURCE_ADVICE.into());
        }
        if !has_marker && (result.is_ok() || arguments.accept_data_loss) {
            block_in_place(|| archive.write_marker()).map_err(to_refusal)?;
        } else if !has_marker {
            failures.push(INCOMPLETE_REPLACEMENT.into());
        }
        // A replaced store has lost the records, and an interrupted move lacks its completion.
        if result.is_ok() {
            store.write_records(config, true).await?;
        }
        (repaired, failures)
    } else {
        let (repaired, failures) =
            block_in_place(|| repair_objects(&*source, archive.get_store(), names));
        (repaired, failures.into_values().collect())
    };
    let json = json!({
        "repaired": repaired,
        "copied_bytes": copied_bytes,
        "lost_segments": lost_segments,
        "failures": failures,
    });
    context.print_result(&json, || {
        let copied = match copied_bytes {
            0 => String::new(),
            _ => format!(" The nodes copied {} more.", format_mebibytes(copied_bytes)),
        };
        format!("Repaired {} objects.{copied}\n", repaired.len())
    })?;
    match failures.is_empty() {
        true => Ok(()),
        false => bail!(Refusal(format!("some objects stay damaged:\n{}", failures.join("\n")))),
    }
}

/// Returns the objects of `source`, or `None` unless its markers are all among `marker_ids`. In the
/// archive, another cluster's segment could pass for this one's.
fn list_own_history(
    source: &dyn ObjectStore,
    url: &str,
    marker_ids: [Uuid; 2],
) -> anyhow::Result<Option<Vec<String>>> {
    let names = [list_objects(source, "segments")?, list_objects(source, "manifests")?].concat();
    let markers = source.list("markers")?;
    // A mistyped URL is an empty store, which must not look like a success.
    ensure!(!names.is_empty() || !markers.is_empty(), "--from {url} holds no history");
    let own_markers = marker_ids.map(|id| format!("markers/{}", id.simple()));
    let is_exclusive = !markers.is_empty() && markers.iter().all(|it| own_markers.contains(it));
    Ok(is_exclusive.then_some(names))
}

/// Returns the names of the repaired objects, and by name the error of each that is still damaged.
fn repair_objects(
    source: &dyn ObjectStore,
    archive: &dyn ObjectStore,
    names: impl IntoIterator<Item = String>,
) -> (Vec<String>, BTreeMap<String, String>) {
    let (mut repaired, mut failures) = (Vec::new(), BTreeMap::new());
    for name in names {
        let message = match get_object(archive, &name) {
            Ok(_) => continue,
            Err(StorageError::DamagedObject { .. }) => match copy_object(source, archive, &name) {
                Ok(_) => {
                    repaired.push(name);
                    continue;
                }
                Err(error) => format!("copying from --from failed: {error}"),
            },
            Err(error) => format!("{name}: {error}"),
        };
        failures.insert(name, message);
    }
    (repaired, failures)
}
