//! The self-contained directory from which one node runs.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use bursa_protocol::{ClusterMap, NodeId, NodeInfo, VersionRange};
use bursa_storage::{Disk, OsDisk, RuntimeStore};
use serde::{Deserialize, Serialize};

use super::certificates::Credentials;
use super::host::get_loopback_address;
use super::runtime_file::RuntimeFile;
use super::settings::{SETTINGS_FILE, Settings};
use super::*;

const MAP_FILE: &str = "cluster.json";
pub(super) const CERTIFICATE_FILE: &str = "node.pem";
pub(super) const KEY_FILE: &str = "node.key";
const DIRECTORY_MODE: u32 = 0o700;

pub struct NodeDirectory {
    pub settings: Settings,
    /// The map when the directory was created. The state directory holds later ones.
    pub initial_map: Arc<ClusterMap>,
    pub credentials: Credentials,
    path: PathBuf,
    /// Replaces `state` in `path`, which may then be read-only.
    state_directory: Option<PathBuf>,
}

#[derive(Serialize, Deserialize)]
struct MapFile {
    format: u32,
    map: Arc<ClusterMap>,
}

pub fn get_state_directory(node_directory: &Path) -> PathBuf {
    node_directory.join("state")
}

impl NodeDirectory {
    /// Writes a new directory, without state.
    pub(super) fn create(
        path: PathBuf,
        node: NodeId,
        map: &Arc<ClusterMap>,
        credentials: Credentials,
        client_tls: bool,
    ) -> anyhow::Result<Self> {
        let host = &map.nodes[node as usize].host;
        let settings = Settings {
            format: FORMAT,
            node,
            listen_address: get_listen_address(host),
            client_tls,
            log_format: LogFormat::default(),
            runtime_directory: None,
            trust_rebooted_disks: false,
            tuning: Tuning::default(),
        };
        let map_file = MapFile { format: FORMAT, map: Arc::clone(map) };
        create_directory(&path)?;
        for (name, text, mode) in [
            (CA_CERTIFICATE_FILE, &credentials.ca_certificate_pem, PUBLIC_MODE),
            (CERTIFICATE_FILE, &credentials.certificate_pem, PUBLIC_MODE),
            (KEY_FILE, &credentials.key_pem, SECRET_MODE),
            (MAP_FILE, &serde_json::to_string(&map_file)?, SECRET_MODE),
            (SETTINGS_FILE, &toml::to_string(&settings)?, PUBLIC_MODE),
        ] {
            create_file(&path.join(name), text, mode)?;
        }
        sync_directory(&path)?;
        Ok(Self { settings, initial_map: map_file.map, credentials, path, state_directory: None })
    }

    pub fn load(path: &Path) -> anyhow::Result<Self> {
        ensure!(
            !get_client_config_path(path).exists() || path.join(SETTINGS_FILE).exists(),
            "{} is a cluster's directory; pass one node's, such as {}",
            path.display(),
            get_node_directory(path, 0).display()
        );
        let settings = Settings::load(path)?;
        let map_path = path.join(MAP_FILE);
        let initial_map = parse_map(&read_text(&map_path)?, settings.node)
            .with_context(|| format!("{} is invalid", map_path.display()))?;
        let credentials = Credentials::load(path)?;
        Ok(Self { settings, initial_map, credentials, path: path.into(), state_directory: None })
    }

    /// Creates `state_directory` if only its parent exists.
    pub fn with_state_directory(self, state_directory: Option<&Path>) -> anyhow::Result<Self> {
        state_directory.filter(|path| !path.exists()).map(create_directory).transpose()?;
        Ok(Self { state_directory: state_directory.map(Into::into), ..self })
    }

    pub fn get_state_path(&self) -> PathBuf {
        self.state_directory.clone().unwrap_or_else(|| get_state_directory(&self.path))
    }

    /// Returns the directory that identifies the node on its machine.
    fn get_writable_path(&self) -> &Path {
        self.state_directory.as_ref().unwrap_or(&self.path)
    }

    pub fn get_node_info(&self) -> &NodeInfo {
        &self.initial_map.nodes[self.settings.node as usize]
    }

    /// Excludes other processes until the returned handle is closed. The lock is on the directory,
    /// because an operator may replace any file in it.
    pub fn acquire_lock(&self) -> anyhow::Result<File> {
        lock_directory(self.get_writable_path())
    }

    /// Precedes the use of the state. Returns whether the node has ever started with one from `init`.
    pub(crate) fn record_start(&self) -> anyhow::Result<bool> {
        super::first_start::record_start(&self.path, &self.get_state_path())
    }

    /// Returns `None` if this process can keep no runtime record.
    pub fn open_runtime_store(&self) -> anyhow::Result<Option<Arc<dyn RuntimeStore>>> {
        let variable = std::env::var_os(RUNTIME_DIRECTORY_VARIABLE).filter(|it| !it.is_empty());
        let directory = variable.map(PathBuf::from).or(self.settings.runtime_directory.clone());
        let owner = (self.initial_map.cluster_id, self.settings.node);
        let file = RuntimeFile::open(
            directory.as_deref(),
            owner,
            self.initial_map.ledger.shard_count,
            self.get_writable_path(),
        )?;
        Ok(file.map(|file| Arc::new(file) as _))
    }

    /// Opens the state directory, and creates it if it is missing. The node's directory may have
    /// been copied here just now, so it is made durable first.
    pub fn open_disk(&self) -> anyhow::Result<Arc<dyn Disk>> {
        let path = self.get_state_path();
        if !path.exists() {
            create_directory(&path)?;
        }
        let result = match &self.state_directory {
            Some(path) => sync_ancestors(path),
            None => sync_setup_files(&self.path),
        };
        result.with_context(|| format!("cannot sync {}", self.get_writable_path().display()))?;
        let disk =
            OsDisk::open(&path).with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Arc::new(disk))
    }
}

/// Syncs the files that `init` wrote, and each directory that a copy may have created to hold them.
fn sync_setup_files(node_directory: &Path) -> io::Result<()> {
    for name in [SETTINGS_FILE, MAP_FILE, CA_CERTIFICATE_FILE, CERTIFICATE_FILE, KEY_FILE] {
        File::open(node_directory.join(name))?.sync_all()?;
    }
    sync_ancestors(node_directory)
}

fn sync_ancestors(directory: &Path) -> io::Result<()> {
    let device = fs::metadata(directory)?.dev();
    for path in fs::canonicalize(directory)?.ancestors() {
        match File::open(path) {
            Ok(directory) if directory.metadata()?.dev() == device => directory.sync_all()?,
            Err(error) if error.kind() != io::ErrorKind::PermissionDenied => return Err(error),
            _ => break,
        }
    }
    Ok(())
}

fn parse_map(text: &str, node: NodeId) -> anyhow::Result<Arc<ClusterMap>> {
    let MapFile { format, map } = serde_json::from_str(text)?;
    check_format(format)?;
    VersionRange::SUPPORTED.check_floor(map.target_cluster_version)?;
    map.ledger.validate()?;
    map.validate_change(&map).map_err(anyhow::Error::msg)?;
    ensure!(
        map.placement.len() == map.ledger.shard_count as usize
            && map.placement.iter().all(|nodes| !nodes.is_empty()),
        "placement must list the nodes of each of the {} shards",
        map.ledger.shard_count
    );
    ensure!(map.is_member(node), "it has no node {node}, which {SETTINGS_FILE} names");
    Ok(map)
}

fn get_listen_address(host: &str) -> IpAddr {
    get_loopback_address(host).unwrap_or(match host.parse() {
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    })
}

fn create_directory(path: &Path) -> anyhow::Result<()> {
    DirBuilder::new()
        .mode(DIRECTORY_MODE)
        .create(path)
        .with_context(|| format!("cannot create {}", path.display()))
}
