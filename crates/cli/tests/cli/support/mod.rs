//! Runs the `bursa` executable against real node processes in a temporary directory.

mod bulk_load;
pub mod fixtures;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use bursa_client::Client;
use bursa_protocol::{AccountId, Amount, NodeId, Role, ShardId};
use bursa_server::{LocalCluster, find_free_base_port, get_node_directory};
use serde_json::Value;
use tempfile::TempDir;
use tokio::runtime::Runtime;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_bursa");

/// Bounds every wait for something that must happen. Generous, because tests share the machine.
pub const TIMEOUT: Duration = Duration::from_secs(60);

const POLL_INTERVAL: Duration = Duration::from_millis(20);

const LOG_TAIL_LINES: usize = 30;

/// Fields drop in order, so the nodes stop before their directory is removed.
pub struct TestCluster {
    pub nodes: LocalCluster,
    /// Has the admin token and a timeout of `TIMEOUT`. Drive it with `block_on`.
    pub client: Client,
    runtime: Runtime,
    pub directory: TestDirectory,
}

/// The working directory of commands. The cluster is in its `bursa-data`, the default location.
pub struct TestDirectory(TempDir);

#[derive(Debug)]
pub struct CommandOutput {
    pub code: i32,
    pub stdout: String,
    pub stderr: String,
}

impl TestCluster {
    /// Starts 3 nodes. `init_flags` are further flags of `bursa init`.
    pub fn start(init_flags: &str) -> Self {
        Self::launch(TestDirectory::init_cluster(3, init_flags))
    }

    /// Starts every node of an initialized directory, and waits until all are ready.
    pub fn launch(directory: TestDirectory) -> Self {
        Self::launch_executable(directory, Path::new(EXECUTABLE))
    }

    pub fn launch_executable(directory: TestDirectory, executable: &Path) -> Self {
        Self::launch_with(directory, |it| LocalCluster::start(executable, &it.get_data_directory()))
    }

    pub fn launch_with(
        directory: TestDirectory,
        start_nodes: impl FnOnce(&TestDirectory) -> anyhow::Result<LocalCluster>,
    ) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build()
            .unwrap();
        let (nodes, client) = runtime.block_on(async {
            let mut nodes = start_nodes(&directory).unwrap();
            let client = nodes.wait_until_ready(TIMEOUT).await.unwrap();
            (nodes, client.with_timeout(TIMEOUT))
        });
        Self { nodes, client, runtime, directory }
    }

    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.runtime.block_on(future)
    }

    /// Loads `ca.pem` again.
    pub fn reconnect_client(&mut self) {
        let client = self.block_on(Client::connect(self.nodes.get_client_config())).unwrap();
        self.client = client.with_timeout(TIMEOUT);
    }

    pub fn wait_until_ready(&mut self) {
        self.runtime.block_on(self.nodes.wait_until_ready(TIMEOUT)).unwrap();
    }

    pub fn run_command(&self, arguments: &str) -> CommandOutput {
        self.directory.run_command(arguments)
    }

    /// Runs a client command with `--json`, and requires the exit code `code`.
    #[track_caller]
    pub fn run_json(&self, arguments: &str, code: i32) -> Value {
        let output = self.run_command(&format!("{arguments} --json")).assert_code(code);
        serde_json::from_str(&output.stdout).unwrap_or_else(|error| panic!("{error}: {output:?}"))
    }

    /// Returns `command` with the stopped nodes as `--lost-nodes`, so that it does not wait for them.
    pub fn append_lost_nodes(&self, command: &str) -> String {
        let nodes = self.nodes.list_stopped_nodes().into_iter();
        nodes.fold(command.into(), |command, node| format!("{command} --lost-nodes {node}"))
    }

    /// Adds a node on reserved ports, since another test may hold the default ones, and starts it.
    pub fn add_node(&mut self) -> NodeId {
        let port = find_free_base_port(1).unwrap();
        let added = self.run_json(&format!("cluster add-node --port {port}"), 0);
        let node = added["node"].as_u64().unwrap() as NodeId;
        self.nodes.start_node(node).unwrap();
        node
    }

    pub fn get_balance(&self, account: AccountId) -> Amount {
        self.block_on(self.client.get_account(account)).unwrap().unwrap().balance
    }

    /// Whether `node` has `segment_count` archived segments, and no segment file. The status stops
    /// counting a file before its deletion, and until then the node repairs the archive from it.
    pub fn has_evicted(&self, node: NodeId, segment_count: u64) -> bool {
        let history = self.block_on(self.client.get_node_status(node)).unwrap().history;
        let directory = get_node_directory(&self.directory.get_data_directory(), node);
        let mut files = std::fs::read_dir(directory.join("state")).unwrap().flatten();
        (history.archived_segment_count, history.local_bytes) == (segment_count, 0)
            && !files.any(|file| file.file_name().to_string_lossy().starts_with("segment-"))
    }

    #[track_caller]
    pub fn wait_for_eviction(&self, segment_count: u64) {
        wait_until("3 nodes have evicted every segment", || {
            (0..3).all(|node| self.has_evicted(node, segment_count))
        });
    }

    pub fn get_leader(&self, shard: ShardId) -> NodeId {
        self.block_on(self.client.get_shard_status(shard)).unwrap().leader
    }

    /// Returns the preferred leader of three nodes' only shard, which stays so until the next heavy load.
    /// Slow commits under load make the controller prefer another node. A new one has seen no load.
    pub fn replace_controller(&mut self) -> NodeId {
        let leader = self.get_leader(0);
        // A restart would rebuild evicted segments from the log.
        self.nodes.pause_node(leader).unwrap();
        wait_until("another node leads", || {
            (0..3).filter(|&node| node != leader).any(|node| {
                let status = self.block_on(self.client.get_node_status(node)).unwrap();
                status.replicas[0].role == Role::Leader
            })
        });
        self.nodes.resume_node(leader).unwrap();
        self.wait_until_ready();
        self.block_on(self.client.fetch_map()).unwrap().get_replica_nodes(0)[0]
    }

    #[track_caller]
    pub fn assert_audit(&self, supply: Amount) {
        let audit = self.run_json("audit", 0);
        assert_eq!(audit["ok"], true, "{audit}");
        assert_eq!(audit["supply"], supply.to_string(), "{audit}");
    }
}

impl TestDirectory {
    pub fn create() -> Self {
        Self(TempDir::new().unwrap())
    }

    /// Runs `bursa init` on free ports, in a new directory.
    pub fn init_cluster(node_count: usize, init_flags: &str) -> Self {
        let directory = Self::create();
        let port = find_free_base_port(node_count).unwrap();
        let arguments = format!("init --nodes {node_count} --base-port {port} {init_flags}");
        directory.run_command(&arguments).assert_code(0);
        directory
    }

    pub fn get_path(&self) -> &Path {
        self.0.path()
    }

    pub fn get_data_directory(&self) -> PathBuf {
        self.get_path().join("bursa-data")
    }

    pub fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) {
        std::fs::write(self.get_path().join(name), contents).unwrap();
    }

    pub fn read_file(&self, name: &str) -> String {
        std::fs::read_to_string(self.get_path().join(name)).unwrap()
    }

    /// `arguments` is split at white space.
    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command.args(arguments.split_whitespace());
        command.current_dir(self.get_path()).env_remove("BURSA_CONFIG");
        // No total may hide a defect of the reader. `payroll_files` tests the default.
        command.env("BURSA_WITHOUT_TOTAL", "1");
        command
    }

    pub fn run_command(&self, arguments: &str) -> CommandOutput {
        self.create_command(arguments).output().unwrap().into()
    }
}

/// Prints the end of each node's log when a test fails, since the directory is about to be removed.
impl Drop for TestDirectory {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            return;
        }
        for entry in std::fs::read_dir(self.get_data_directory()).into_iter().flatten().flatten() {
            let path = entry.path();
            if path.extension().is_some_and(|extension| extension == "log") {
                let log = std::fs::read_to_string(&path).unwrap_or_default();
                let lines: Vec<_> = log.lines().collect();
                let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n");
                eprintln!("The end of {}:\n{tail}", path.display());
            }
        }
    }
}

impl From<std::process::Output> for CommandOutput {
    fn from(output: std::process::Output) -> Self {
        Self {
            code: output.status.code().expect("the command was ended by a signal"),
            stdout: String::from_utf8(output.stdout).unwrap(),
            stderr: String::from_utf8(output.stderr).unwrap(),
        }
    }
}

impl CommandOutput {
    #[track_caller]
    pub fn assert_code(self, code: i32) -> Self {
        assert_eq!(self.code, code, "stdout:\n{}\nstderr:\n{}", self.stdout, self.stderr);
        self
    }

    /// Requires `text` in either stream.
    #[track_caller]
    pub fn assert_contains(self, text: &str) -> Self {
        let is_found = self.stdout.contains(text) || self.stderr.contains(text);
        assert!(is_found, "no {text:?} in stdout:\n{}\nstderr:\n{}", self.stdout, self.stderr);
        self
    }
}

/// Polls `condition` until it holds, and panics with `description` after `TIMEOUT`.
#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(POLL_INTERVAL);
    }
}
