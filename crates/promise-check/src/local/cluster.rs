//! Node processes on this machine, and their `state/` directories.

use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpListener};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use anyhow::{Context, Result, bail, ensure};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};
use walkdir::WalkDir;

/// Short blocks and a small quota let a few clients congest a shard.
const INIT_FLAGS: [&str; 6] =
    ["--shards", "6", "--block-interval-ms", "100", "--receipt-quota", "128"];
const PORTS_PER_NODE: usize = 10;
const DAMAGED_FILE_COUNT: usize = 4;

pub struct LocalCluster {
    bursa: PathBuf,
    directory: PathBuf,
    /// `None` while a node is down on purpose.
    processes: Vec<Option<Child>>,
}

impl LocalCluster {
    pub fn start(bursa: &Path, directory: &Path, node_count: usize) -> Result<Self> {
        let processes = (0..node_count).map(|_| None).collect();
        let mut cluster = Self { bursa: bursa.into(), directory: directory.into(), processes };
        let base_port = find_free_ports(node_count * PORTS_PER_NODE)?;
        let output = Command::new(bursa)
            .arg("init")
            .arg("--data-dir")
            .arg(cluster.get_data_directory())
            .args(["--nodes", &node_count.to_string(), "--base-port", &base_port.to_string()])
            .args(INIT_FLAGS)
            .output()
            .with_context(|| format!("cannot run {}", bursa.display()))?;
        ensure!(output.status.success(), "init: {}", String::from_utf8_lossy(&output.stderr));
        cluster.start_nodes(&Vec::from_iter(0..node_count))?;
        Ok(cluster)
    }

    pub fn get_config_file(&self) -> PathBuf {
        self.get_data_directory().join("client.toml")
    }

    /// Starts those of `nodes` that are down.
    pub fn start_nodes(&mut self, nodes: &[usize]) -> Result<()> {
        for &node in nodes {
            if self.processes[node].is_none() {
                let log_path = self.directory.join(format!("node-{node}.log"));
                let log = File::options().create(true).append(true).open(log_path)?;
                let mut command = Command::new(&self.bursa);
                command.args(["node", "--data-dir"]).arg(self.get_node_directory(node));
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

    pub fn wipe_state(&self, node: usize) -> Result<()> {
        Ok(fs::remove_dir_all(self.get_state_directory(node))?)
    }

    pub fn back_up_state(&self, node: usize) -> Result<()> {
        copy_changed_files(&self.get_state_directory(node), &self.get_backup_directory())
    }

    pub fn restore_state(&self, node: usize) -> Result<()> {
        self.wipe_state(node)?;
        self.copy_back_state(node)
    }

    /// Rewrites only the files that changed since the backup, so that each keeps its inode.
    pub fn roll_back_state(&self, node: usize) -> Result<()> {
        let (state, backup) = (self.get_state_directory(node), self.get_backup_directory());
        for path in list_files(&state)? {
            if !backup.join(&path).exists() {
                fs::remove_file(state.join(path))?;
            }
        }
        self.copy_back_state(node)
    }

    fn copy_back_state(&self, node: usize) -> Result<()> {
        copy_changed_files(&self.get_backup_directory(), &self.get_state_directory(node))?;
        Ok(fs::remove_dir_all(self.get_backup_directory())?)
    }

    /// Flips one bit in each of a few files, and returns their paths and the offsets.
    pub fn damage_state(&self, node: usize, seed: u64) -> Result<Vec<(PathBuf, usize)>> {
        let mut rng = StdRng::seed_from_u64(seed);
        let directory = self.get_state_directory(node);
        let mut files = list_files(&directory)?;
        files.retain(|path| directory.join(path).metadata().is_ok_and(|file| file.len() > 0));
        ensure!(!files.is_empty(), "node {node} has no file to damage");
        let mut damage = Vec::new();
        for path in files.choose_multiple(&mut rng, DAMAGED_FILE_COUNT) {
            let bytes = fs::read(directory.join(path))?;
            // A file may be preallocated, and its last record is the hardest to tell from a torn one.
            let last_offset = bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0);
            let offset = if rng.random() { last_offset } else { rng.random_range(0..=last_offset) };
            let byte = bytes[offset] ^ (1 << rng.random_range(0..8));
            File::options()
                .write(true)
                .open(directory.join(path))?
                .write_all_at(&[byte], offset as u64)?;
            damage.push((path.clone(), offset));
        }
        Ok(damage)
    }

    fn send_signal(&self, node: usize, signal: Signal) -> Result<()> {
        let process = self.processes[node].as_ref().context("the node is down")?;
        Ok(kill_process(Pid::from_child(process), signal)?)
    }

    fn get_data_directory(&self) -> PathBuf {
        self.directory.join("cluster")
    }

    fn get_backup_directory(&self) -> PathBuf {
        self.directory.join("backup")
    }

    fn get_node_directory(&self, node: usize) -> PathBuf {
        self.get_data_directory().join(format!("node-{node}"))
    }

    fn get_state_directory(&self, node: usize) -> PathBuf {
        self.get_node_directory(node).join("state")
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

/// Returns the first of `count` free ports. They lie below the ephemeral range, so that no outgoing
/// connection takes the port of a node that is down.
fn find_free_ports(count: usize) -> Result<u16> {
    let is_free = |port: u16| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    let mut candidates = (0..100).map(|_| rand::random_range(10_000..30_000));
    candidates.find(|&base| (base..).take(count).all(is_free)).context("no free range of ports")
}

/// Returns paths relative to `directory`.
fn list_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in WalkDir::new(directory).sort_by_file_name() {
        let entry = entry?;
        if entry.file_type().is_file() {
            files.push(entry.path().strip_prefix(directory)?.into());
        }
    }
    Ok(files)
}

fn copy_changed_files(source: &Path, destination: &Path) -> Result<()> {
    for path in list_files(source)? {
        let (contents, target) = (fs::read(source.join(&path))?, destination.join(path));
        if !fs::read(&target).is_ok_and(|current| current == contents) {
            fs::create_dir_all(target.parent().context("a file has a directory")?)?;
            fs::write(target, contents)?;
        }
    }
    Ok(())
}
