//! Issues certificates in an existing cluster: for a new node, or with other names.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use bursa_client::ClientConfig;
use bursa_protocol::{ClusterMap, NodeInfo, NodeState};
use rcgen::KeyPair;

use super::certificates::{Authority, Verifiers, generate_key};
use super::host::{format_endpoint, get_machine_name};
use super::node_directory::{CERTIFICATE_FILE, KEY_FILE};
use super::*;

/// Holds a new node's directory until it is complete.
const STAGING_DIRECTORY: &str = ".incomplete-node";

/// Excludes the other commands that change a data directory. A map that is read while it is held has
/// every node that they have added.
pub struct DirectoryLock {
    pub(super) path: PathBuf,
    _file: File,
}

impl DirectoryLock {
    /// Waits for the command that holds it.
    pub fn acquire(data_directory: &Path) -> anyhow::Result<Self> {
        let _file = lock_config_directory(&get_client_config_path(data_directory))?;
        Ok(Self { path: data_directory.into(), _file })
    }
}

/// Writes the directories of new nodes into a data directory that holds the CA key.
pub struct NodeProvisioner {
    data_directory: PathBuf,
    authority: Authority,
    config: ClientConfig,
    _lock: DirectoryLock,
}

/// The verified certificates of all members, which are yet to be written.
pub struct ReissuedCertificates {
    provisioner: NodeProvisioner,
    certificate_pems: Vec<(PathBuf, String)>,
}

impl NodeProvisioner {
    /// Waits for other commands that change the directory, and excludes them until it is dropped.
    pub fn open(data_directory: &Path) -> anyhow::Result<Self> {
        let _lock = DirectoryLock::acquire(data_directory)?;
        rotation::require_no_rotation(data_directory)?;
        Ok(Self {
            _lock,
            data_directory: data_directory.into(),
            authority: load_authority(data_directory)?,
            config: read_client_config(&get_client_config_path(data_directory))?,
        })
    }

    /// Returns why clients refuse every certificate of the CA, as after the expiry of its chain.
    pub fn find_chain_error(&self) -> Option<anyhow::Error> {
        self.authority.check_chain().err()
    }

    /// Despite a chain error it serves peers, since a rotation needs every dead node replaced first.
    pub fn issue_credentials(&self, node: NodeId, host: &str) -> anyhow::Result<Credentials> {
        let verifiers = match self.find_chain_error() {
            None => Verifiers::PeersAndClients,
            Some(_) => Verifiers::Peers,
        };
        self.authority.issue_certificate(node, host, &generate_key()?, verifiers)
    }

    /// Returns the map entry for a node on `host`. Without a `client_port` it takes the ports
    /// after the host's other nodes, or else those of node 0.
    pub fn plan_node(
        map: &ClusterMap,
        host: &Host,
        client_port: Option<u16>,
    ) -> anyhow::Result<NodeInfo> {
        host.check_reachability(&map.nodes[0].host)?;
        let is_on_host =
            |info: &NodeInfo| get_machine_name(&info.host) == get_machine_name(&host.name);
        let used_ports = map.nodes.iter().filter(|info| is_on_host(info));
        let next_port = used_ports.map(|info| usize::from(info.peer_port) + 1).max();
        let default_port = next_port.unwrap_or(map.nodes[0].client_port.into());
        let info = host.create_node_info(client_port.map_or(default_port, usize::from))?;
        for (node, other) in map.get_members().filter(|(_, other)| is_on_host(other)) {
            ensure!(
                *other == info || other.client_port.abs_diff(info.client_port) > 1,
                "node {node} already uses ports {} and {} on {}",
                other.client_port,
                other.peer_port,
                other.host
            );
        }
        Ok(info)
    }

    /// Appends each node that has a directory or an endpoint but no entry to `map`, as a removed one. A
    /// recovery of shard 0 has lost its addition, and its certificate must not pass for a new node's.
    pub fn append_lost_nodes(&self, map: &mut ClusterMap) -> anyhow::Result<()> {
        loop {
            let path = get_node_directory(&self.data_directory, map.nodes.len() as NodeId);
            // Without a recovery, a further endpoint is the operator's, such as a load balancer.
            let endpoint =
                self.config.endpoints.get(map.nodes.len()).filter(|_| map.recovered_version > 0);
            let info = match endpoint.and_then(|url| parse_endpoint(url).ok()) {
                _ if path.exists() => NodeDirectory::load(&path)?.get_node_info().clone(),
                Some(info) => info,
                None => return Ok(()),
            };
            map.nodes.push(NodeInfo { state: NodeState::Removed, ..info });
        }
    }

    /// Fails if an addition of `node` has completed.
    pub fn require_no_directory(&self, node: NodeId) -> anyhow::Result<()> {
        let path = get_node_directory(&self.data_directory, node);
        ensure!(
            !path.exists(),
            "node {node} is already added, and has the directory {}. If that is incomplete, delete \
             it and repeat the command",
            path.display()
        );
        Ok(())
    }

    /// Writes the directory of `node`, without state, and updates the endpoints in `client.toml`.
    /// The directory appears last and whole, so a call that fails can be repeated.
    pub fn write_node(mut self, map: &Arc<ClusterMap>, node: NodeId) -> anyhow::Result<PathBuf> {
        let client_tls = self.config.ca_file.is_some();
        let path = get_node_directory(&self.data_directory, node);
        let staging_directory = self.data_directory.join(STAGING_DIRECTORY);
        if staging_directory.exists() {
            fs::remove_dir_all(&staging_directory)
                .with_context(|| format!("cannot remove {}", staging_directory.display()))?;
        }
        let credentials = self.issue_credentials(node, &map.nodes[node as usize].host)?;
        NodeDirectory::create(staging_directory.clone(), node, map, credentials, client_tls)?;

        let new_nodes = map.nodes.iter().skip(self.config.endpoints.len());
        self.config.endpoints.extend(new_nodes.map(|info| format_endpoint(info, client_tls)));
        // The file may still describe nodes whose addition a recovery of shard 0 has reverted.
        self.config.endpoints.truncate(map.nodes.len());
        self.config.endpoints[node as usize] =
            format_endpoint(&map.nodes[node as usize], client_tls);
        self.config.removed_nodes.retain(|&it| it != node);
        self.config.removed_nodes.extend((0..node).filter(|&it| !map.is_member(it)));
        self.config.removed_nodes.sort_unstable();
        self.config.removed_nodes.dedup();
        let config_path = get_client_config_path(&self.data_directory);
        replace_file(&config_path, &toml::to_string(&self.config)?, SECRET_MODE)?;
        sync_directory(&self.data_directory)?;
        fs::rename(&staging_directory, &path)
            .with_context(|| format!("cannot create {}", path.display()))?;
        sync_directory(&self.data_directory).map(|()| path)
    }

    /// Issues a certificate with `tls_names` for the present key of each member.
    pub fn reissue_certificates(
        mut self,
        map: &ClusterMap,
        tls_names: TlsNames,
    ) -> anyhow::Result<ReissuedCertificates> {
        ensure!(self.config.ca_file.is_some(), "the cluster serves its clients without TLS");
        for endpoint in self.config.endpoints.iter().filter_map(|url| parse_endpoint(url).ok()) {
            let name = endpoint.host.to_ascii_lowercase();
            let is_host = |info: &NodeInfo| {
                info.host.eq_ignore_ascii_case(&name) || get_machine_name(&info.host) == name
            };
            ensure!(
                !self.authority.tls_names.get_names().contains(&name)
                    || tls_names.get_names().contains(&name)
                    || map.nodes.iter().any(is_host),
                "an endpoint in client.toml has the name {name}; keep it, or change the endpoint first"
            );
        }
        self.authority.tls_names = tls_names;
        let mut certificate_pems = Vec::new();
        for (node, info) in map.get_members() {
            let directory = get_node_directory(&self.data_directory, node);
            let key = KeyPair::from_pem(&read_text(&directory.join(KEY_FILE))?)
                .with_context(|| format!("the key of node {node} is malformed"))?;
            let credentials = self.authority.issue_certificate(
                node,
                &info.host,
                &key,
                Verifiers::PeersAndClients,
            )?;
            certificate_pems.push((directory, credentials.certificate_pem));
        }
        Ok(ReissuedCertificates { provisioner: self, certificate_pems })
    }
}

impl ReissuedCertificates {
    /// Returns the paths of the certificates.
    pub fn write_files(self) -> anyhow::Result<Vec<PathBuf>> {
        let NodeProvisioner { authority, data_directory, .. } = &self.provisioner;
        authority.tls_names.save(data_directory)?;
        sync_directory(data_directory)?;
        let write_certificate = |(directory, certificate_pem): &(PathBuf, String)| {
            let path = directory.join(CERTIFICATE_FILE);
            replace_file(&path, certificate_pem, PUBLIC_MODE)?;
            sync_directory(directory).map(|()| path)
        };
        self.certificate_pems.iter().map(write_certificate).collect()
    }
}

/// Issues a certificate for `node` that is never written to disk.
pub fn issue_operator_credentials(
    data_directory: &Path,
    node: NodeId,
) -> anyhow::Result<Credentials> {
    load_authority(data_directory)?.issue_operator_credentials(node)
}

pub(super) fn load_authority(data_directory: &Path) -> anyhow::Result<Authority> {
    let key_pem = read_text(&data_directory.join(CA_KEY_FILE))?;
    Authority::from_pem(
        read_text(&data_directory.join(CA_CERTIFICATE_FILE))?,
        &key_pem,
        TlsNames::load(data_directory)?,
    )
}

/// Lists the removed nodes of `map` in the client configuration at `config_path`.
pub fn record_removed_nodes(config_path: &Path, map: &ClusterMap) -> anyhow::Result<()> {
    let _lock = lock_config_directory(config_path)?;
    let mut config = read_client_config(config_path)?;
    // Nothing is dropped, since a concurrent removal may have recorded a newer map.
    config.removed_nodes.extend((0..map.nodes.len() as NodeId).filter(|&it| !map.is_member(it)));
    config.removed_nodes.sort_unstable();
    config.removed_nodes.dedup();
    replace_file(config_path, &toml::to_string(&config)?, SECRET_MODE)
}

/// Deletes `node` from `removed_nodes` in the client configuration at `config_path`. Returns
/// whether it was listed.
pub fn clear_node_removal(config_path: &Path, node: NodeId) -> anyhow::Result<bool> {
    // Without the lock, which an `add-node` holds while it waits for shard 0.
    if !ClientConfig::load(config_path)?.removed_nodes.contains(&node) {
        return Ok(false);
    }
    let _lock = lock_config_directory(config_path)?;
    let mut config = read_client_config(config_path)?;
    config.removed_nodes.retain(|&it| it != node);
    replace_file(config_path, &toml::to_string(&config)?, SECRET_MODE).map(|()| true)
}

/// `ClientConfig::load` would resolve `ca_file`, which must be written back unchanged.
fn read_client_config(path: &Path) -> anyhow::Result<ClientConfig> {
    ClientConfig::parse(&read_text(path)?)
        .map_err(|cause| anyhow!("cannot load {}: {cause}", path.display()))
}

/// The lock is on the directory, because every change replaces the file.
fn lock_config_directory(config_path: &Path) -> anyhow::Result<File> {
    let directory = std::path::absolute(config_path)?.with_file_name("");
    let handle = File::open(&directory).and_then(|handle| handle.lock().map(|()| handle));
    handle.with_context(|| format!("cannot lock {}", directory.display()))
}
