//! Creates a cluster.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use bursa_client::{ClientConfig, generate_token, get_token_digest};
use bursa_protocol::{
    ArchiveConfig, AssetList, ClusterMap, LedgerConfig, NODE_COUNT_MAX, NodeInfo, ReplicaCount,
    Scope, Settings, TokenInfo, validate_asset_code,
};
use bursa_storage::{Archive, Disk};
use rayon::prelude::*;

use super::certificates::Authority;
use super::first_start::{mark_state_unused, write_bootstrap_permit};
use super::host::{format_endpoint, get_machine_name, is_loopback};
use super::*;

/// More digits leave no room for a major unit below the supply cap.
const CURRENCY_DECIMALS_MAX: u8 = 18;

/// Node directories written at once. The work is mostly waiting for fsync.
const WRITER_THREADS_MAX: usize = 32;

/// A cluster is written here and then moved into its data directory, so that an interruption leaves
/// nothing that a node could start from, or that would block the next attempt.
const STAGING_DIRECTORY: &str = ".incomplete";

/// The name of the staging directory while its entries are moved, which the next attempt finishes.
const COMPLETE_DIRECTORY: &str = ".complete";

/// The token that a new cluster's `client.toml` holds.
pub const ADMIN_TOKEN_NAME: &str = "admin";

/// Opens the state directory of a node of the new cluster.
pub type OpenNodeDisk<'a> = &'a (dyn Fn(NodeId) -> anyhow::Result<Arc<dyn Disk>> + Sync);

#[derive(Clone, Debug)]
pub struct InitOptions {
    pub data_directory: PathBuf,
    /// One per node.
    pub hosts: Vec<Host>,
    /// The nodes of each host take consecutive pairs of ports from here.
    pub base_port: u16,
    pub replica_count: ReplicaCount,
    pub ledger: LedgerConfig,
    pub currency_decimals: u8,
    pub assets: AssetList,
    /// Serves clients over TLS even on loopback.
    pub tls: bool,
    /// Any name implies `tls`.
    pub tls_names: TlsNames,
    pub archive: Option<ArchiveConfig>,
}

/// Whether `data_directory` holds any part of a cluster.
pub fn holds_cluster(data_directory: &Path) -> bool {
    let is_cluster_file = |name: &str| {
        [CA_KEY_FILE, CA_CERTIFICATE_FILE, "client.toml", "node.toml"].contains(&name)
            || name.strip_prefix("node-").is_some_and(|index| index.parse::<NodeId>().is_ok())
    };
    let mut entries = fs::read_dir(data_directory).into_iter().flatten().flatten();
    entries.any(|entry| entry.file_name().to_str().is_some_and(is_cluster_file))
}

/// Writes the CA, the client configuration and one directory per node, or else nothing.
pub fn init_cluster(options: &InitOptions) -> anyhow::Result<()> {
    init_cluster_with(options, &[], None, |_, _| Ok(()))
}

/// Like [`init_cluster`], with further `tokens`, changed `settings`, and the shards that `write_shards` writes in
/// place of empty ones. Until that has returned, no node can vote.
pub fn init_cluster_with<T>(
    options: &InitOptions,
    tokens: &[TokenInfo],
    settings: Option<Settings>,
    write_shards: impl FnOnce(&ClusterMap, OpenNodeDisk) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let directory = &options.data_directory;
    let token = generate_token();
    let mut map = create_map(options, &token)?;
    map.tokens.extend(tokens.iter().filter(|token| token.name != ADMIN_TOKEN_NAME).cloned());
    if let Some(settings) = settings {
        settings.validate(map.ledger)?;
        map.set_settings(settings);
    }
    let map = Arc::new(map);
    fs::create_dir_all(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let _lock = lock_directory(directory)?;
    let complete_directory = &directory.join(COMPLETE_DIRECTORY);
    if complete_directory.exists() && holds_cluster(directory) {
        move_entries(complete_directory, directory)?;
        bail!(
            "{} already holds the cluster of an interrupted command, which is now complete",
            directory.display()
        );
    }
    ensure!(!holds_cluster(directory), "{} already holds a cluster", directory.display());

    let staging_directory = &directory.join(STAGING_DIRECTORY);
    for path in [staging_directory, complete_directory].into_iter().filter(|path| path.exists()) {
        fs::remove_dir_all(path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    fs::create_dir(staging_directory)
        .with_context(|| format!("cannot create {}", staging_directory.display()))?;
    let result = write_cluster(staging_directory, options, &map, token, write_shards)
        // Last, since the marker of a failed command would pass for another cluster's.
        .and_then(|result| {
            options.archive.iter().try_for_each(write_archive_marker).map(|()| result)
        })
        // Best effort: the error that made this necessary is the one to report.
        .inspect_err(|_| drop(fs::remove_dir_all(staging_directory)))?;
    fs::rename(staging_directory, complete_directory)
        .with_context(|| format!("cannot rename {}", staging_directory.display()))?;
    sync_directory(directory)?;
    move_entries(complete_directory, directory).map(|()| result)
}

fn write_archive_marker(ArchiveConfig { url, id, .. }: &ArchiveConfig) -> anyhow::Result<()> {
    let archive = Archive::new(bursa_archive::open_store(url)?, id.as_u128());
    archive.write_marker().with_context(|| format!("cannot write to the archive {url}"))
}

fn move_entries(source: &Path, destination: &Path) -> anyhow::Result<()> {
    let rename_entries = || {
        for entry in fs::read_dir(source)?.collect::<Result<Vec<_>, _>>()? {
            fs::rename(entry.path(), destination.join(entry.file_name()))?;
        }
        fs::remove_dir(source)
    };
    rename_entries().with_context(|| format!("cannot move {} to its parent", source.display()))?;
    sync_directory(destination)
}

fn create_map(options: &InitOptions, token: &str) -> anyhow::Result<ClusterMap> {
    let InitOptions { ledger, currency_decimals, .. } = *options;
    ledger.validate()?;
    ensure!(
        currency_decimals <= CURRENCY_DECIMALS_MAX,
        "currency_decimals is {currency_decimals}, but must be at most {CURRENCY_DECIMALS_MAX}"
    );
    if let Some(code) = &options.assets.first_code {
        validate_asset_code(code)
            .map_err(|message| anyhow::anyhow!("--asset {code:?} {message}"))?;
    }
    let nodes = create_nodes(&options.hosts, options.base_port)?;
    let digest = get_token_digest(token);
    let mut map = ClusterMap {
        currency_decimals,
        nodes,
        tokens: vec![TokenInfo::new(ADMIN_TOKEN_NAME.into(), Scope::Admin, digest)],
        archive: options.archive.clone(),
        ..ClusterMap::new(uuid::Uuid::new_v4(), ledger)
    };
    map.set_asset_list(&options.assets);
    map.set_replica_count(options.replica_count).map_err(anyhow::Error::msg)?;
    bursa_placement::initialize_placement(&mut map);
    Ok(map)
}

fn create_nodes(hosts: &[Host], base_port: u16) -> anyhow::Result<Vec<NodeInfo>> {
    ensure!(
        (1..=NODE_COUNT_MAX).contains(&hosts.len()),
        "the node count is {}, but must be from 1 to {NODE_COUNT_MAX}",
        hosts.len()
    );
    let base_port =
        if base_port == 0 { crate::find_free_base_port(hosts.len())? } else { base_port };
    let mut node_counts = foldhash::HashMap::<&str, usize>::default();
    let mut nodes = Vec::new();
    for host in hosts {
        host.check_reachability(&hosts[0].name)?;
        let node_count = node_counts.entry(get_machine_name(&host.name)).or_default();
        nodes.push(host.create_node_info(usize::from(base_port) + 2 * *node_count)?);
        *node_count += 1;
    }
    Ok(nodes)
}

fn write_cluster<T>(
    directory: &Path,
    options: &InitOptions,
    map: &Arc<ClusterMap>,
    token: String,
    write_shards: impl FnOnce(&ClusterMap, OpenNodeDisk) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let has_tls_names = !options.tls_names.get_names().is_empty();
    let client_tls = options.tls || has_tls_names || !is_loopback(&map.nodes[0].host);
    if has_tls_names {
        options.tls_names.save(directory)?;
    }
    let authority = &Authority::generate(map.cluster_id, options.tls_names.clone())?;
    create_file(&directory.join(CA_KEY_FILE), &authority.get_key_pem(), SECRET_MODE)?;
    create_file(&directory.join(CA_CERTIFICATE_FILE), &authority.certificate_pem, PUBLIC_MODE)?;
    let writers = rayon::ThreadPoolBuilder::new()
        .num_threads(map.nodes.len().min(WRITER_THREADS_MAX))
        .build()?;
    let nodes = || (0..map.nodes.len() as NodeId).into_par_iter();
    let create_directory = |node| {
        let path = get_node_directory(directory, node);
        let credentials = authority.issue_credentials(node, &map.nodes[node as usize].host)?;
        let created = NodeDirectory::create(path, node, map, credentials, client_tls)?;
        // The first call creates the state directory, so it must not race with another.
        created.open_disk().map(|_| created)
    };
    let directories =
        writers.install(|| nodes().map(create_directory).collect::<anyhow::Result<Vec<_>>>())?;
    let open_disk = |node: NodeId| directories[node as usize].open_disk();
    let result = write_shards(map, &open_disk)?;
    // A bootstrap would replace a restored ledger with an empty one.
    let has_files = |node| open_disk(node).and_then(|disk| Ok(!disk.list_files()?.is_empty()));
    let allows_bootstrap = !has_files(map.placement[0][0])?;
    if allows_bootstrap {
        write_bootstrap_permit(directory)?;
    }
    let create_state = |node| {
        bursa_replica::create_state(open_disk(node)?, node, map)
            .with_context(|| format!("cannot create the state of node {node}"))?;
        match allows_bootstrap {
            true => mark_state_unused(&directories[node as usize].get_state_path()),
            false => Ok(()),
        }
    };
    writers.install(|| nodes().try_for_each(create_state))?;

    let config = ClientConfig {
        endpoints: map.nodes.iter().map(|info| format_endpoint(info, client_tls)).collect(),
        token,
        ca_file: client_tls.then(|| CA_CERTIFICATE_FILE.into()),
        removed_nodes: Vec::new(),
    };
    create_file(&get_client_config_path(directory), &toml::to_string(&config)?, SECRET_MODE)?;
    sync_directory(directory).map(|()| result)
}
