//! The cluster under test: child processes that the benchmark owns, or someone else's nodes.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use bursa_client::{Client, ClientConfig};
use bursa_protocol::LedgerConfig;
use bursa_server::{
    Host, InitOptions, LocalCluster, Tuning, find_free_base_port, init_cluster, write_tuning,
};
use tempfile::TempDir;

use crate::progress::print_status;

const STARTUP_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Cluster {
    pub client: Client,
    pub config: ClientConfig,
    /// Absent for an existing cluster.
    pub(crate) nodes: Option<LocalCluster>,
    /// Declared last, so that the nodes have stopped before it is deleted.
    _data: Option<Data>,
}

#[derive(Clone, Debug)]
pub struct LocalOptions {
    pub node_count: usize,
    /// Whether clients use TLS. Nodes always do.
    pub tls: bool,
    pub tuning: Tuning,
    /// Holds the temporary data directory.
    pub parent_directory: PathBuf,
    /// Receives a copy of the nodes' logs at the end.
    pub log_directory: Option<PathBuf>,
}

struct Data {
    directory: TempDir,
    log_directory: Option<PathBuf>,
}

impl Cluster {
    /// Starts node processes of the current executable, and waits until they are ready.
    pub async fn start(ledger: LedgerConfig, options: &LocalOptions) -> anyhow::Result<Self> {
        let data = Data::create(options)?;
        let directory = data.directory.path();
        init_cluster(&InitOptions {
            archive: None,
            data_directory: directory.into(),
            hosts: vec![Host::loopback(); options.node_count],
            base_port: find_free_base_port(options.node_count)?,
            ledger,
            currency_decimals: 2,
            tls_names: Default::default(),
            tls: options.tls,
        })?;
        write_tuning(directory, &options.tuning)?;
        let mut nodes = LocalCluster::start(&std::env::current_exe()?, directory)?;
        let client = nodes.wait_until_ready(STARTUP_TIMEOUT).await?;
        let config = nodes.get_client_config().clone();
        Ok(Self { client, config, nodes: Some(nodes), _data: Some(data) })
    }

    pub async fn connect(config_file: &Path) -> anyhow::Result<Self> {
        let config = ClientConfig::load(config_file)?;
        Ok(Self { client: Client::connect(&config).await?, config, nodes: None, _data: None })
    }
}

impl Data {
    fn create(options: &LocalOptions) -> anyhow::Result<Self> {
        let parent = &options.parent_directory;
        for directory in options.log_directory.iter().chain([parent]) {
            fs::create_dir_all(directory)
                .with_context(|| format!("cannot create {}", directory.display()))?;
        }
        let directory = TempDir::with_prefix_in("bursa-bench-", parent)?;
        Ok(Self { directory, log_directory: options.log_directory.clone() })
    }

    fn copy_logs(&self, log_directory: &Path) -> std::io::Result<()> {
        for entry in fs::read_dir(&self.directory)? {
            let entry = entry?;
            if entry.path().extension().is_some_and(|extension| extension == "log") {
                fs::copy(entry.path(), log_directory.join(entry.file_name()))?;
            }
        }
        Ok(())
    }
}

impl Drop for Data {
    fn drop(&mut self) {
        if let Some(directory) = &self.log_directory
            && let Err(error) = self.copy_logs(directory)
        {
            print_status(format_args!("Cannot copy the logs to {}: {error}", directory.display()));
        }
    }
}
