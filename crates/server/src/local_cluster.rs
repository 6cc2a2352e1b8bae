//! Runs the nodes of a data directory as child processes, and injects faults into them.

use std::fs::{self, File};
use std::io::Write;
use std::net::TcpStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bursa_client::{Client, ClientConfig};
use bursa_protocol::{NodeId, ProcessUsage};
use bursa_storage::BLOCK_BYTES;
use futures::future::try_join_all;
use rustix::process::{Pid, Signal, kill_process};

use crate::setup::{
    NodeDirectory, get_client_config_path, get_node_directory, get_state_directory, lock_directory,
};
use crate::supervisor::{HEAL_COMMAND, PARTITION_COMMAND, SUPERVISED_VARIABLE};
use crate::usage::{measure_directory, measure_process};

const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(25);
const READINESS_PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const LISTENER_POLL_INTERVAL: Duration = Duration::from_millis(2);
const LOG_TAIL_LINES: usize = 15;

/// Dropping it kills the nodes. They also exit if this process dies.
pub struct LocalCluster {
    executable: PathBuf,
    data_directory: PathBuf,
    config: ClientConfig,
    nodes: Vec<LocalNode>,
    spawner: Spawner,
}

/// Starts the command of a node.
type Spawner = Box<dyn Fn(NodeId, &mut Command) -> anyhow::Result<Child> + Send + Sync>;

#[derive(Default)]
struct LocalNode {
    child: Option<Child>,
    /// The CPU time and peak memory of the node's earlier processes.
    past_usage: ProcessUsage,
}

/// Sums over all nodes, killed processes included.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClusterUsage {
    pub cpu_seconds: f64,
    pub written_bytes: u64,
    pub peak_rss_bytes: u64,
    pub disk_bytes: u64,
}

impl LocalCluster {
    /// Starts `executable node` for the directory of each node that was not removed. Node K logs
    /// to `node-K.log`.
    pub fn start(executable: &Path, data_directory: &Path) -> anyhow::Result<Self> {
        Self::start_with(executable, data_directory, Box::new(|_, command| Ok(command.spawn()?)))
    }

    /// Like [`Self::start`], but `spawner` starts every process, also at a restart.
    pub fn start_with(
        executable: &Path,
        data_directory: &Path,
        spawner: Spawner,
    ) -> anyhow::Result<Self> {
        let config = ClientConfig::load(get_client_config_path(data_directory))?;
        let mut nodes: Vec<_> = (0..config.endpoints.len() as NodeId).collect();
        nodes.retain(|node| !config.removed_nodes.contains(node));
        nodes.retain(|&node| get_node_directory(data_directory, node).exists());
        // A node that runs already would answer the readiness probe in place of the new process.
        for &node in &nodes {
            lock_directory(&get_node_directory(data_directory, node))?.unlock()?;
        }
        let mut cluster = Self {
            executable: executable.into(),
            data_directory: data_directory.into(),
            config,
            nodes: Vec::new(),
            spawner,
        };
        for node in nodes {
            cluster.spawn_node(node)?;
        }
        ensure!(!cluster.nodes.is_empty(), "{} has no node directory", data_directory.display());
        Ok(cluster)
    }

    pub fn get_client_config(&self) -> &ClientConfig {
        &self.config
    }

    pub fn get_node_count(&self) -> usize {
        self.nodes.len()
    }

    pub fn get_running_node_count(&self) -> usize {
        self.nodes.iter().filter(|local| local.child.is_some()).count()
    }

    pub fn list_stopped_nodes(&self) -> Vec<NodeId> {
        let nodes = (0..).zip(&self.nodes);
        nodes.filter_map(|(id, node)| node.child.is_none().then_some(id)).collect()
    }

    pub fn get_log_path(&self, node: NodeId) -> PathBuf {
        get_node_directory(&self.data_directory, node).with_extension("log")
    }

    /// Waits until every running member is ready, and returns a client.
    pub async fn wait_until_ready(&mut self, timeout: Duration) -> anyhow::Result<Client> {
        let deadline = Instant::now() + timeout;
        let mut client = None;
        loop {
            self.check_nodes()?;
            match self.probe_readiness(&mut client).await {
                Ok(client) => return Ok(client),
                Err(error) if Instant::now() >= deadline => {
                    return Err(error.context(format!("the cluster is not ready in {timeout:?}")));
                }
                Err(_) => tokio::time::sleep(READINESS_POLL_INTERVAL).await,
            }
        }
    }

    async fn probe_readiness(&self, client: &mut Option<Client>) -> anyhow::Result<Client> {
        let client = match client {
            Some(client) => client,
            None => {
                // A port of a node that failed to start may belong to a silent program.
                let connection = Client::connect_within(&self.config, Duration::ZERO);
                client.insert(tokio::time::timeout(READINESS_PROBE_TIMEOUT, connection).await??)
            }
        };
        let probe = &client.with_timeout(READINESS_PROBE_TIMEOUT);
        let map = probe.fetch_map().await?;
        let running = (0..).zip(&self.nodes).filter(|(_, local)| local.child.is_some());
        let members = running.map(|(node, _)| node).filter(|&node| map.is_member(node));
        try_join_all(members.map(|node| async move {
            ensure!(probe.get_node_status(node).await?.ready, "node {node} is not ready");
            Ok(())
        }))
        .await?;
        Ok(client.clone())
    }

    /// Fails, with the end of its log, if a node has exited by itself.
    pub fn check_nodes(&mut self) -> anyhow::Result<()> {
        for (node, local) in (0..).zip(&mut self.nodes) {
            if let Some(child) = &mut local.child
                && let Some(status) = child.try_wait()?
            {
                local.child = None;
                let log = fs::read_to_string(self.get_log_path(node)).unwrap_or_default();
                let lines: Vec<_> = log.lines().collect();
                let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n");
                bail!("node {node} exited ({status}). Its log ends with:\n{tail}");
            }
        }
        Ok(())
    }

    /// Like [`Self::spawn_node`], but returns once the node listens for clients or has exited. A
    /// command fails at once if no node listens.
    pub fn start_node(&mut self, node: NodeId) -> anyhow::Result<()> {
        self.spawn_node(node)?;
        let directory = NodeDirectory::load(&get_node_directory(&self.data_directory, node));
        let info = directory.as_ref().map(NodeDirectory::get_node_info);
        let is_listening =
            || info.is_ok_and(|it| TcpStream::connect((it.host.as_str(), it.client_port)).is_ok());
        while !is_listening() && self.get_child(node)?.try_wait()?.is_none() {
            std::thread::sleep(LISTENER_POLL_INTERVAL);
        }
        Ok(())
    }

    /// Starts a node that is not running, including one that was added since [`Self::start`].
    pub fn spawn_node(&mut self, node: NodeId) -> anyhow::Result<()> {
        ensure!(self.get_child(node).is_err(), "node {node} is already running");
        let log_path = self.get_log_path(node);
        let log = File::options().create(true).append(true).open(&log_path);
        let log = log.with_context(|| format!("cannot open {}", log_path.display()))?;
        let mut command = Command::new(&self.executable);
        command
            .args(["node", "--data-dir"])
            .arg(get_node_directory(&self.data_directory, node))
            .env(SUPERVISED_VARIABLE, "1")
            .stdin(Stdio::piped())
            .stdout(log.try_clone()?)
            .stderr(log)
            // Keeps Ctrl-C from the node, and makes the kernel end it if it is orphaned while paused.
            .process_group(0);
        let child = (self.spawner)(node, &mut command)
            .with_context(|| format!("cannot run {}", self.executable.display()))?;
        self.nodes.resize_with(self.nodes.len().max(node as usize + 1), LocalNode::default);
        self.nodes[node as usize].child = Some(child);
        Ok(())
    }

    /// Sends SIGKILL, and waits for the process to end.
    pub fn kill_node(&mut self, node: NodeId) -> anyhow::Result<()> {
        self.end_process(node, Signal::KILL)
    }

    /// Sends SIGTERM, and waits for the node to hand its leaderships over and exit.
    pub fn stop_node(&mut self, node: NodeId) -> anyhow::Result<()> {
        self.resume_node(node)?;
        self.end_process(node, Signal::TERM)
    }

    /// Kills the node if it is running, and erases its state.
    pub fn wipe_node(&mut self, node: NodeId) -> anyhow::Result<()> {
        if self.get_child(node).is_ok() {
            self.kill_node(node)?;
        }
        let path = get_state_directory(&get_node_directory(&self.data_directory, node));
        fs::remove_dir_all(&path).with_context(|| format!("cannot remove {}", path.display()))
    }

    /// Makes the next start of a stopped node follow a reboot.
    pub fn erase_runtime_record(&self, node: NodeId) -> anyhow::Result<()> {
        let directory = NodeDirectory::load(&get_node_directory(&self.data_directory, node))?;
        directory.acquire_lock()?.unlock()?;
        let store = directory.open_runtime_store()?;
        Ok(store.map_or(Ok(()), |store| store.write_at(0, &[0; BLOCK_BYTES]))?)
    }

    pub fn pause_node(&mut self, node: NodeId) -> anyhow::Result<()> {
        self.send_signal(node, Signal::STOP)
    }

    pub fn resume_node(&mut self, node: NodeId) -> anyhow::Result<()> {
        self.send_signal(node, Signal::CONT)
    }

    /// Silences the node's peer connections, without closing them. Clients can still reach it.
    pub fn partition_node(&mut self, node: NodeId) -> anyhow::Result<()> {
        self.send_command(node, PARTITION_COMMAND)
    }

    pub fn heal_node(&mut self, node: NodeId) -> anyhow::Result<()> {
        self.send_command(node, HEAL_COMMAND)
    }

    pub fn get_process_id(&mut self, node: NodeId) -> anyhow::Result<u32> {
        Ok(self.get_child(node)?.id())
    }

    pub fn get_usage(&self) -> ClusterUsage {
        let mut total = ClusterUsage::default();
        for (node, local) in (0..).zip(&self.nodes) {
            let usage = local.get_usage();
            let directory = get_node_directory(&self.data_directory, node);
            total.cpu_seconds += usage.cpu_ms as f64 / 1000.0;
            total.written_bytes += usage.written_bytes;
            total.peak_rss_bytes += usage.peak_rss_bytes;
            total.disk_bytes += measure_directory(&get_state_directory(&directory));
        }
        total
    }

    /// Includes the node's earlier processes.
    pub fn get_peak_rss_bytes(&self, node: NodeId) -> u64 {
        self.nodes[node as usize].get_usage().peak_rss_bytes
    }

    fn get_child(&mut self, node: NodeId) -> anyhow::Result<&mut Child> {
        let child = self.nodes.get_mut(node as usize).and_then(|local| local.child.as_mut());
        child.with_context(|| format!("node {node} is not running"))
    }

    fn send_signal(&mut self, node: NodeId, signal: Signal) -> anyhow::Result<()> {
        Ok(kill_process(Pid::from_child(self.get_child(node)?), signal)?)
    }

    fn send_command(&mut self, node: NodeId, command: &str) -> anyhow::Result<()> {
        let stdin = self.get_child(node)?.stdin.as_mut().expect("stdin is piped");
        writeln!(stdin, "{command}").with_context(|| format!("node {node} has exited"))
    }

    fn end_process(&mut self, node: NodeId, signal: Signal) -> anyhow::Result<()> {
        self.get_child(node)?;
        let usage = self.nodes[node as usize].get_usage();
        self.send_signal(node, signal)?;
        let child = self.get_child(node)?;
        // `wait` would close the pipe, which makes the node exit at once.
        let _stdin = child.stdin.take();
        child.wait()?;
        self.nodes[node as usize] = LocalNode { child: None, past_usage: usage };
        Ok(())
    }
}

impl LocalNode {
    fn get_usage(&self) -> ProcessUsage {
        let usage = self.child.as_ref().and_then(|child| measure_process(child.id()));
        let usage = usage.unwrap_or_default();
        ProcessUsage {
            cpu_ms: usage.cpu_ms + self.past_usage.cpu_ms,
            written_bytes: usage.written_bytes + self.past_usage.written_bytes,
            peak_rss_bytes: usage.peak_rss_bytes.max(self.past_usage.peak_rss_bytes),
            ..usage
        }
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        let mut children: Vec<_> = self.nodes.drain(..).filter_map(|local| local.child).collect();
        // Both calls fail only for a process that has already ended.
        children.iter_mut().for_each(|child| drop(child.kill()));
        children.iter_mut().for_each(|child| drop(child.wait()));
    }
}
