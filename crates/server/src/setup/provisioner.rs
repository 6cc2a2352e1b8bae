//! Adds a node to an existing cluster.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::ensure;
use bursa_client::ClientConfig;
use bursa_protocol::{ClusterMap, NodeInfo};

use super::certificates::Authority;
use super::host::{format_endpoint, get_machine_name};
use super::*;

/// Writes the directories of new nodes into a data directory that holds the CA key.
pub struct NodeProvisioner {
    data_directory: PathBuf,
    authority: Authority,
    config: ClientConfig,
}

impl NodeProvisioner {
    pub fn open(data_directory: &Path, map: &ClusterMap) -> anyhow::Result<Self> {
        let key_pem = read_text(&data_directory.join(CA_KEY_FILE))?;
        let certificate_pem = read_text(&data_directory.join(CA_CERTIFICATE_FILE))?;
        Ok(Self {
            data_directory: data_directory.into(),
            authority: Authority::from_pem(map.cluster_id, certificate_pem, &key_pem)?,
            // `ClientConfig::load` would resolve `ca_file`, which must be written back unchanged.
            config: toml::from_str(&read_text(&get_client_config_path(data_directory))?)?,
        })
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

    /// Writes the directory of `node`, without state, and updates the endpoints in `client.toml`.
    pub fn write_node(mut self, map: &Arc<ClusterMap>, node: NodeId) -> anyhow::Result<PathBuf> {
        let client_tls = self.config.ca_file.is_some();
        let path = get_node_directory(&self.data_directory, node);
        NodeDirectory::create(path.clone(), node, map, &self.authority, client_tls)?;

        let new_nodes = map.nodes.iter().skip(self.config.endpoints.len());
        self.config.endpoints.extend(new_nodes.map(|info| format_endpoint(info, client_tls)));
        let config_path = get_client_config_path(&self.data_directory);
        replace_file(&config_path, &toml::to_string(&self.config)?, SECRET_MODE)?;
        sync_directory(&self.data_directory)?;
        Ok(path)
    }
}

/// Lists the removed nodes of `map` in the client configuration at `config_path`.
pub fn record_removed_nodes(config_path: &Path, map: &ClusterMap) -> anyhow::Result<()> {
    let mut config: ClientConfig = toml::from_str(&read_text(config_path)?)?;
    config.removed_nodes =
        (0..map.nodes.len() as NodeId).filter(|&node| !map.is_member(node)).collect();
    replace_file(config_path, &toml::to_string(&config)?, SECRET_MODE)
}
