//! The cluster under test: child processes that the benchmark owns, or someone else's nodes.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use bursa_client::{Client, ClientConfig};
use bursa_protocol::{LedgerConfig, NodeId, ReplicaCount};
use bursa_server::{LocalCluster, Tuning, find_free_base_port, write_tuning};
use futures::future::join_all;
use tempfile::TempDir;
use tokio::process::Command;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep, timeout};

use crate::http_client::HttpClient;
use crate::progress::{print_duration, print_status};
use crate::throttles::Throttles;

const STARTUP_TIMEOUT: Duration = Duration::from_secs(120);
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Duration = Duration::from_millis(25);

pub struct Cluster {
    pub config: ClientConfig,
    /// Absent for an existing cluster.
    pub(crate) nodes: Option<LocalCluster>,
    pub(crate) throttles: Arc<Throttles>,
    /// Whether the local nodes run another executable, which may be of another version.
    has_other_executable: bool,
    /// Declared last, so that the nodes have stopped before it is deleted.
    _data: Option<Data>,
}

#[derive(Clone, Debug)]
pub struct LocalOptions {
    pub node_count: usize,
    pub replica_count: ReplicaCount,
    /// Whether clients use TLS. Nodes always do.
    pub tls: bool,
    pub tuning: Option<Tuning>,
    /// Runs `init` and the nodes. Absent for the current executable.
    pub executable: Option<PathBuf>,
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
    /// Starts node processes, and waits until they are ready.
    pub async fn start(ledger: LedgerConfig, options: &LocalOptions) -> anyhow::Result<Self> {
        Self::start_with(ledger, options, Throttles::default()).await
    }

    /// Like [`Self::start`], for a workload whose faults slow a node.
    pub async fn start_with(
        ledger: LedgerConfig,
        options: &LocalOptions,
        throttles: Throttles,
    ) -> anyhow::Result<Self> {
        let throttles = Arc::new(throttles);
        let data = Data::create(options)?;
        let directory = data.directory.path();
        let executable = options.executable.clone().map_or_else(std::env::current_exe, Ok)?;
        run_init(&executable, directory, ledger, options, throttles.list_hosts()).await?;
        if let Some(tuning) = &options.tuning {
            write_tuning(directory, tuning)?;
        }
        let spawner = Arc::clone(&throttles);
        let nodes = LocalCluster::start_with(
            &executable,
            directory,
            Box::new(move |node, command| spawner.spawn_node(node, command)),
        )?;
        let config = nodes.get_client_config().clone();
        let has_other_executable =
            fs::canonicalize(&executable).ok() != std::env::current_exe().ok();
        let mut cluster =
            Self { config, nodes: Some(nodes), throttles, has_other_executable, _data: Some(data) };
        cluster.wait_until_ready().await?;
        Ok(cluster)
    }

    pub fn load(config_file: &Path) -> anyhow::Result<Self> {
        Ok(Self {
            config: ClientConfig::load(config_file)?,
            nodes: None,
            throttles: Arc::default(),
            has_other_executable: false,
            _data: None,
        })
    }

    /// Returns a client of the binary protocol, which only nodes of this version speak.
    pub async fn connect(&self) -> anyhow::Result<Client> {
        Ok(Client::connect(&self.config).await?)
    }

    /// Like [`Self::connect`], but absent for nodes that may not speak this version's protocol.
    pub(crate) async fn try_connect(&self) -> Option<Client> {
        if self.has_other_executable {
            return None;
        }
        timeout(CONNECT_TIMEOUT, Client::connect_within(&self.config, Duration::ZERO))
            .await
            .ok()?
            .ok()
    }

    /// Stops all nodes of a local cluster, so that they lose their caches, and starts them again.
    pub async fn restart_nodes(&mut self) -> anyhow::Result<()> {
        let Some(nodes) = &mut self.nodes else { return Ok(()) };
        print_status("Restarting the nodes");
        let (ids, start) = (0..nodes.get_node_count() as NodeId, Instant::now());
        block_in_place(|| ids.clone().try_for_each(|node| nodes.stop_node(node)))?;
        ids.into_iter().try_for_each(|node| nodes.spawn_node(node))?;
        self.wait_until_ready().await?;
        print_duration("The restart", start);
        Ok(())
    }

    async fn wait_until_ready(&mut self) -> anyhow::Result<()> {
        let Some(nodes) = &mut self.nodes else { return Ok(()) };
        let (client, deadline) =
            (HttpClient::new(&self.config, None)?, Instant::now() + STARTUP_TIMEOUT);
        loop {
            nodes.check_nodes()?;
            let ids = 0..nodes.get_node_count() as NodeId;
            let probes =
                join_all(ids.map(|node| client.probe_readiness(node, PROBE_TIMEOUT))).await;
            let Some(node) = probes.iter().position(|is_ready| !is_ready) else { return Ok(()) };
            ensure!(Instant::now() < deadline, "node {node} is not ready in {STARTUP_TIMEOUT:?}");
            sleep(PROBE_INTERVAL).await;
        }
    }
}

/// Runs `init` of `executable`, since another version reads only its own files.
async fn run_init(
    executable: &Path,
    directory: &Path,
    ledger: LedgerConfig,
    options: &LocalOptions,
    hosts: Option<Vec<String>>,
) -> anyhow::Result<()> {
    let flags = [
        ("--nodes", options.node_count as u64),
        ("--base-port", find_free_base_port(options.node_count)?.into()),
        ("--shards", ledger.shard_count.into()),
        ("--accounts", ledger.account_count),
        ("--initial-balance", ledger.initial_balance),
        ("--block-interval-ms", ledger.block_interval_ms.into()),
        ("--receipt-quota", ledger.receipt_quota),
        ("--round-trip-limit-blocks", ledger.round_trip_limit_blocks.into()),
        ("--fee-ceiling", ledger.fee_ceiling),
    ];
    let mut command = Command::new(executable);
    command.args(["init", "--data-dir"]).arg(directory).args(options.tls.then_some("--tls"));
    command.args(flags.map(|(flag, value)| format!("{flag}={value}"))).kill_on_drop(true);
    // Earlier versions lack the flag.
    let replica_count = Some(options.replica_count).filter(|&it| it != ReplicaCount::default());
    command.args(replica_count.map(|count| format!("--replica-count={count}")));
    command.args(hosts.map(|hosts| format!("--hosts={}", hosts.join(","))));
    let output =
        command.output().await.with_context(|| format!("cannot run {}", executable.display()))?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "{} init failed: {}",
        executable.display(),
        message.trim_end()
    );
    Ok(())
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
