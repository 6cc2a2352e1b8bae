//! Node processes on this machine.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Signal, kill_process};

use super::state::StateDirectory;
use crate::cli::{Cli, run_to_success};

/// Short blocks and a small quota let a few clients congest a shard.
const INIT_ARGUMENTS: [&str; 7] =
    ["init", "--shards", "6", "--block-interval-ms", "100", "--receipt-quota", "128"];
const PORTS_PER_NODE: usize = 2;

pub struct LocalCluster {
    pub cli: Cli,
    /// Holds the cluster's data directory, the logs, and any copies, archive and backups.
    pub directory: PathBuf,
    base_port: u16,
    _port_reservations: Vec<UdpSocket>,
    /// `None` while a node is down on purpose.
    processes: Vec<Option<Child>>,
    /// The nodes that do not run the executable of `cli`.
    binaries: BTreeMap<usize, PathBuf>,
}

impl LocalCluster {
    /// `tuning` holds lines for each node's `[tuning]` table, which ends its `node.toml`.
    pub fn start(
        bursa: &Path,
        directory: &Path,
        node_count: usize,
        init_flags: &[&str],
        tuning: &str,
    ) -> Result<Self> {
        let config_file = directory.join("cluster/client.toml");
        let (base_port, _port_reservations) = reserve_ports(node_count * PORTS_PER_NODE)?;
        let mut cluster = Self {
            cli: Cli { executable: bursa.into(), config_file },
            directory: directory.into(),
            base_port,
            _port_reservations,
            processes: Vec::new(),
            binaries: BTreeMap::new(),
        };
        cluster.write_directories(&[&INIT_ARGUMENTS, init_flags].concat(), node_count)?;
        for node in cluster.list_nodes() {
            let path = cluster.get_node_directory(node).join("node.toml");
            fs::write(&path, fs::read_to_string(&path)? + tuning)?;
        }
        cluster.start_nodes(&cluster.list_nodes())?;
        Ok(cluster)
    }

    /// Returns the URL of the directory `name`, for an archive or backups.
    pub fn create_store(&self, name: &str) -> Result<String> {
        let directory = self.directory.join(name);
        fs::create_dir_all(&directory)?;
        Ok(format!("file://{}", directory.display()))
    }

    /// Deletes every file of a stopped cluster, and writes a new one with `bursa restore`.
    pub fn restore_backup(&mut self, arguments: &[&str], node_count: usize) -> Result<()> {
        fs::remove_dir_all(self.directory.join("cluster"))?;
        self.write_directories(&[&["restore"], arguments].concat(), node_count)
    }

    fn write_directories(&mut self, arguments: &[&str], node_count: usize) -> Result<()> {
        let mut command = self.cli.build_command(arguments);
        command.arg("--data-dir").arg(self.directory.join("cluster"));
        command.args(["--nodes", &node_count.to_string()]);
        run_to_success(command.args(["--base-port", &self.base_port.to_string()]))?;
        self.processes = (0..node_count).map(|_| None).collect();
        Ok(())
    }

    pub fn list_nodes(&self) -> Vec<usize> {
        (0..self.processes.len()).collect()
    }

    /// Returns the flags that keep a recovery command from waiting for the nodes that are down.
    pub fn format_lost_node_flags(&self) -> Vec<String> {
        let nodes = self.list_nodes().into_iter().filter(|&node| self.processes[node].is_none());
        nodes.map(|node| format!("--lost-nodes={node}")).collect()
    }

    pub fn get_state(&self, node: usize) -> StateDirectory {
        StateDirectory {
            path: self.get_node_directory(node).join("state"),
            copy_path: self.directory.join(format!("copy-{node}")),
        }
    }

    pub fn read_log(&self, node: usize) -> Result<String> {
        Ok(std::fs::read_to_string(self.get_log_path(node))?)
    }

    fn get_log_path(&self, node: usize) -> PathBuf {
        self.directory.join(format!("node-{node}.log"))
    }

    /// Takes effect at the next start of `node`.
    pub fn set_binary(&mut self, node: usize, binary: &Path) {
        self.binaries.insert(node, binary.into());
    }

    /// Starts those of `nodes` that are down.
    pub fn start_nodes(&mut self, nodes: &[usize]) -> Result<()> {
        self.start_nodes_with_flags(nodes, &[])
    }

    pub fn start_nodes_with_flags(&mut self, nodes: &[usize], flags: &[&str]) -> Result<()> {
        for &node in nodes {
            if self.processes[node].is_none() {
                let log =
                    File::options().create(true).append(true).open(self.get_log_path(node))?;
                let mut command =
                    Command::new(self.binaries.get(&node).unwrap_or(&self.cli.executable));
                command.args(["node", "--data-dir"]).arg(self.get_node_directory(node)).args(flags);
                command.env("BURSA_RUNTIME_DIR", self.get_runtime_directory(node));
                self.processes[node] = Some(command.stdout(log.try_clone()?).stderr(log).spawn()?);
            }
        }
        Ok(())
    }

    /// Sends SIGKILL to all of `nodes` before it waits for any.
    pub fn kill_nodes(&mut self, nodes: &[usize]) -> Result<()> {
        self.check_processes()?;
        nodes.iter().try_for_each(|&node| self.send_signal(node, Signal::KILL))?;
        for &node in nodes {
            self.processes[node].take().context("the node is down")?.wait()?;
        }
        Ok(())
    }

    /// Makes the next start of each of `nodes`, which must be down, follow a reboot.
    pub fn erase_runtime_directories(&self, nodes: &[usize]) -> Result<()> {
        Ok(nodes
            .iter()
            .try_for_each(|&node| fs::remove_dir_all(self.get_runtime_directory(node)))?)
    }

    fn get_runtime_directory(&self, node: usize) -> PathBuf {
        self.directory.join(format!("runtime-{node}"))
    }

    pub fn pause_node(&self, node: usize) -> Result<()> {
        self.send_signal(node, Signal::STOP)
    }

    pub fn resume_node(&self, node: usize) -> Result<()> {
        self.send_signal(node, Signal::CONT)
    }

    /// Fails if a node has exited by itself. No injected fault should need an operator.
    pub fn check_processes(&mut self) -> Result<()> {
        for (node, process) in self.processes.iter_mut().enumerate() {
            if let Some(process) = process
                && let Some(status) = process.try_wait()?
            {
                bail!("node {node} exited by itself with {status}");
            }
        }
        Ok(())
    }

    fn send_signal(&self, node: usize, signal: Signal) -> Result<()> {
        let process = self.processes[node].as_ref().context("the node is down")?;
        Ok(kill_process(Pid::from_child(process), signal)?)
    }

    fn get_node_directory(&self, node: usize) -> PathBuf {
        self.cli.config_file.with_file_name(format!("node-{node}"))
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        for process in self.processes.iter_mut().flatten() {
            // Both fail only if the process has already gone.
            _ = process.kill();
            _ = process.wait();
        }
    }
}

/// Returns the first of `count` free ports, and a UDP socket on each. As in `bursa demo`, those keep
/// other temporary clusters from taking the TCP ports of a node that is down. The ports lie below
/// the ephemeral range, so that no outgoing connection takes them either.
fn reserve_ports(count: usize) -> Result<(u16, Vec<UdpSocket>)> {
    let reserve_port = |port: u16| {
        let reservation = UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok()?;
        TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok().then_some(reservation)
    };
    let reserve_range =
        |base: u16| Some((base, (base..).take(count).map(reserve_port).collect::<Option<_>>()?));
    let mut candidates = (0..100).map(|_| 2 * rand::random_range(5_000..15_000));
    candidates.find_map(reserve_range).context("no free range of ports")
}
