//! Keeps the client of a long-running command usable through a CA rotation and a move to other nodes.
//!
//! A failed read cannot trigger this: open connections outlive their CA, a busy shard hides a silent
//! one, and a relay reads nothing while its receiver is down. See journal/certificate-checks.md.

use std::convert::Infallible;
use std::path::Path;
use std::time::Duration;

use anyhow::{bail, ensure};
use bursa_client::{Client, ClientConfig, ClientError};
use bursa_protocol::{ClusterMap, NodeId};
use bursa_server::format_endpoint;
use tokio::sync::watch;

const PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// How rustls starts the message of every failed verification.
const CERTIFICATE_ERROR: &str = "invalid peer certificate";

/// Runs `work` with a client that is replaced whenever the file at `config_path` or its `ca_file`
/// changes. Fails once that `ca_file` verifies no node.
pub async fn run_with_reloads<T>(
    config_path: &Path,
    client: Client,
    work: impl AsyncFnOnce(ReloadedClient) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let (sender, receiver) = watch::channel(client);
    tokio::select! {
        result = work(ReloadedClient(receiver)) => result,
        Err(error) = run_probes(config_path, &sender) => Err(error),
    }
}

pub struct ReloadedClient(watch::Receiver<Client>);

impl ReloadedClient {
    pub fn get_current(&self) -> Client {
        self.0.borrow().clone()
    }

    /// Starts `read` again whenever the client is replaced.
    pub async fn run_read<F: Future>(&self, read: impl Fn(Client) -> F) -> F::Output {
        let mut clients = self.0.clone();
        loop {
            let client = clients.borrow_and_update().clone();
            tokio::select! {
                output = read(client) => return output,
                Ok(()) = clients.changed() => {}
            }
        }
    }
}

#[derive(PartialEq)]
struct ClientFiles {
    config: ClientConfig,
    ca_pem: Option<Vec<u8>>,
}

impl ClientFiles {
    fn load(config_path: &Path) -> Result<Self, ClientError> {
        let config = ClientConfig::load(config_path)?;
        // `Client::connect` reports an unreadable file.
        let ca_pem = config.ca_file.as_ref().and_then(|path| std::fs::read(path).ok());
        Ok(Self { config, ca_pem })
    }
}

/// Each probe opens a new connection with the files as they are then, and brings the latest map.
async fn run_probes(
    config_path: &Path,
    clients: &watch::Sender<Client>,
) -> anyhow::Result<Infallible> {
    let (mut files_in_use, mut has_warned) = (None, false);
    loop {
        tokio::time::sleep(PROBE_INTERVAL).await;
        let client = clients.borrow().clone();
        let (map, path) = (client.get_map(), config_path.display());
        let result = async {
            let files = ClientFiles::load(config_path)?;
            Ok((connect_to_cluster(&files.config, &map).await, files))
        };
        let error = match result.await {
            Ok((Ok(probe), files)) => {
                let cluster_id = probe.get_map().cluster_id;
                ensure!(
                    cluster_id == map.cluster_id,
                    "{path} now leads to cluster {cluster_id} instead of {}",
                    map.cluster_id
                );
                client.set_map(probe.get_map());
                if files_in_use.as_ref() != Some(&files) {
                    clients.send_replace(probe.with_timeout(client.get_timeout()));
                }
                (files_in_use, has_warned) = (Some(files), false);
                continue;
            }
            // A rotation may have rewritten the files during the probe.
            Ok((Err(error), files))
                if is_certificate_error(&error)
                    && ClientFiles::load(config_path).is_ok_and(|it| it == files) =>
            {
                bail!("the ca_file of {path} verifies no node; copy the cluster's ca.pem: {error}")
            }
            Ok((Err(error), _)) | Err(error) => error,
        };
        if !std::mem::replace(&mut has_warned, true) {
            eprintln!("warning: cannot open a new connection with {path}; retrying: {error}");
        }
    }
}

/// Falls back to the members of `map`, since the endpoints may all have been removed.
async fn connect_to_cluster(
    config: &ClientConfig,
    map: &ClusterMap,
) -> Result<Client, ClientError> {
    if let Ok(client) = Client::connect_within(config, Duration::ZERO).await {
        return Ok(client);
    }
    let (mut config, has_tls) = (config.clone(), config.ca_file.is_some());
    config.endpoints = map.get_members().map(|(_, info)| format_endpoint(info, has_tls)).collect();
    config.removed_nodes.extend((0..map.nodes.len() as NodeId).filter(|&it| !map.is_member(it)));
    Client::connect_within(&config, Duration::ZERO).await
}

fn is_certificate_error(error: &ClientError) -> bool {
    matches!(error, ClientError::ClusterUnreachable(cause) if cause.contains(CERTIFICATE_ERROR))
}
