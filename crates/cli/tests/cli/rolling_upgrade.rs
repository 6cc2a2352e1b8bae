//! A rolling upgrade between two binaries. `BURSA_BASE_BINARY` names that of the commit in
//! `.ci/rolling-base`, which `.ci/build-rolling-base` builds.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use bursa_client::create_transfer_id;
use bursa_protocol::{ClusterVersion, NodeId, NodeStatus};
use bursa_server::{Tuning, find_free_base_port, get_node_directory, write_tuning};
use serde_json::{Value, json};

use crate::load::{Load, create_init_flags, start_load};
use crate::support::{CommandOutput, EXECUTABLE, TestCluster, TestDirectory, wait_until};

/// The nodes start through this symbolic link.
const LINK_NAME: &str = "bursa-link";

const NEW_VERSION: ClusterVersion = ClusterVersion::LATEST;
const OLD_VERSION: ClusterVersion = ClusterVersion(NEW_VERSION.0 - 1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Binary {
    Old,
    New,
}

/// Fields drop in order, so the load stops first.
struct Upgrade {
    load: Load,
    cluster: TestCluster,
    binaries: Vec<Binary>,
    /// By kind of step, the longest time that any batch of transfers took.
    stalls: BTreeMap<&'static str, Duration>,
}

impl Binary {
    fn get_path(self) -> PathBuf {
        match self {
            Self::Old => fs::canonicalize(std::env::var("BURSA_BASE_BINARY").unwrap()).unwrap(),
            Self::New => EXECUTABLE.into(),
        }
    }

    fn run_command(self, directory: &TestDirectory, arguments: &str) -> CommandOutput {
        let mut command = Command::new(self.get_path());
        command.args(arguments.split_whitespace()).current_dir(directory.get_path());
        command.env("BURSA_WITHOUT_TOTAL", "1").env_remove("BURSA_CONFIG").output().unwrap().into()
    }

    fn install_link(self, directory: &TestDirectory) -> PathBuf {
        let link = directory.get_path().join(LINK_NAME);
        let _ = fs::remove_file(&link);
        std::os::unix::fs::symlink(self.get_path(), &link).unwrap();
        link
    }
}

impl Upgrade {
    fn start(node_count: usize) -> Self {
        let (directory, port) = (TestDirectory::create(), find_free_base_port(node_count).unwrap());
        let arguments =
            format!("init --nodes {node_count} --base-port {port} {}", create_init_flags());
        Binary::Old.run_command(&directory, &arguments).assert_code(0);
        // Each binary then starts from snapshots that the other has written.
        let tuning = Tuning { wal_max_mib: Some(2), log_cache_mib: Some(1), ..Tuning::default() };
        write_tuning(&directory.get_data_directory(), &tuning).unwrap();
        let link = Binary::Old.install_link(&directory);
        let cluster = TestCluster::launch_executable(directory, &link);
        let (load, binaries) = (start_load(&cluster), vec![Binary::Old; node_count]);
        let mut upgrade = Self { load, cluster, binaries, stalls: BTreeMap::new() };
        upgrade.load.take_longest_latency();
        upgrade.finish_step("no step");
        upgrade
    }

    fn get_status(&self, node: NodeId) -> NodeStatus {
        self.cluster.block_on(self.cluster.client.get_node_status(node)).unwrap()
    }

    fn start_node(&mut self, node: NodeId, binary: Binary) {
        binary.install_link(&self.cluster.directory);
        self.cluster.nodes.start_node(node).unwrap();
        self.binaries[node as usize] = binary;
    }

    /// Waits as an operator does, and uses every node's gateway.
    fn finish_step(&mut self, kind: &'static str) {
        self.cluster.run_command("status --wait 60s").assert_code(0);
        self.cluster.nodes.check_nodes().unwrap();
        for (node, binary) in (0..).zip(&self.binaries) {
            let expected = if *binary == Binary::Old { OLD_VERSION } else { NEW_VERSION };
            assert_eq!(self.get_status(node).versions.supported.max, expected, "node {node}");
            self.pay_through_gateway(node);
        }
        self.load.wait_for_progress();
        let (stall, longest) = (self.load.take_longest_latency(), self.stalls.entry(kind));
        println!("{kind}: {stall:.0?}");
        longest.and_modify(|longest| *longest = stall.max(*longest)).or_insert(stall);
    }

    fn send_http_request(&self, node: NodeId, path: &str, body: Option<Value>) -> String {
        let config = self.cluster.nodes.get_client_config();
        let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
        let url = format!("{}{path}", config.endpoints[node as usize]);
        let bearer = format!("Bearer {}", config.token);
        let response = match body {
            Some(body) => agent.post(url).header("Authorization", bearer).send(body.to_string()),
            None => agent.get(url).header("Authorization", bearer).call(),
        };
        response.unwrap().body_mut().read_to_string().unwrap()
    }

    /// The two transfers cancel out, so the load's check of the balances covers them.
    fn pay_through_gateway(&self, node: NodeId) {
        for (from, to) in [(node, node + 1), (node + 1, node)] {
            let id = create_transfer_id();
            let body = json!({"transfers": [{"id": id, "from": from, "to": to, "amount": "1"}]});
            let result = self.send_http_request(node, "/v1/transfers?wait=credited", Some(body));
            assert!(result.contains("credited"), "{result}");
            let account = self.send_http_request(node, &format!("/v1/accounts/{to}"), None);
            assert!(account.contains("balance"), "{account}");
        }
    }

    /// Gives each node `binary`. The first loses its disk, so the other binary sends it snapshots.
    fn replace_binaries(&mut self, binary: Binary) {
        let node_count = self.binaries.len() as NodeId;
        for node in 0..node_count {
            self.cluster.nodes.stop_node(node).unwrap();
            if node == 0 {
                self.cluster.nodes.wipe_node(node).unwrap();
            }
            self.start_node(node, binary);
            self.finish_step(if node == 0 { "restart with an empty disk" } else { "restart" });
            if node == 0 {
                assert!(self.get_status(node).counters.snapshots_installed > 0);
                let output = self.cluster.run_command("cluster finalize-upgrade").assert_code(1);
                output.assert_contains(&format!("lack cluster version {NEW_VERSION}"));
            }
            if node == node_count / 2 - 1 {
                self.kill_and_restart(self.cluster.get_leader(0));
                self.finish_step("kill");
                self.assert_payroll_is_checked();
                self.assert_wallet_requests_are_served();
            }
        }
        self.assert_versions(OLD_VERSION);
        if binary == Binary::New {
            self.assert_wallet_requests_are_served();
        }
    }

    /// Both binaries lead some of these payers' shards.
    fn assert_payroll_is_checked(&self) {
        self.cluster.directory.write_file("check.csv", "reference,account,amount\na,9,0.01\n");
        for payer in 0..self.binaries.len() {
            let command = format!("payroll check check.csv --from {payer} --batch jan");
            self.cluster.run_command(&command).assert_code(0);
        }
    }

    /// The load's check of the balances covers these, since they leave every balance unchanged.
    fn assert_wallet_requests_are_served(&self) {
        for payer in 0..self.binaries.len() {
            let (id, other) = (create_transfer_id(), payer + 1);
            for command in [
                format!("transaction --posting {payer} {other} 0.01 --code 1"),
                format!("transfer --from {other} --to {payer} --amount 0.01 --reference order"),
                format!("hold create --from {payer} --to {other} --amount 0.01 --id {id}"),
                format!("hold void {payer} {id}"),
                format!("account create cash --group group-{id}"),
            ] {
                self.cluster.run_command(&command).assert_code(0);
            }
        }
    }

    fn assert_old_client_reads_new_records(&self) {
        let id = create_transfer_id();
        let command = format!("transaction --posting 0 1 0.01 --posting 0 1 0.01 --id {id}");
        self.cluster.run_command(&command).assert_code(0);
        self.cluster.run_command("transfer --from 1 --to 0 --amount 0.02").assert_code(0);
        let output = Binary::Old.run_command(&self.cluster.directory, &format!("trace 0 {id}"));
        output.assert_code(0).assert_contains("credited");
    }

    fn kill_and_restart(&mut self, node: NodeId) {
        self.cluster.nodes.kill_node(node).unwrap();
        self.load.wait_for_progress();
        self.start_node(node, self.binaries[node as usize]);
    }

    fn finalize_with_kill(&mut self) {
        let mut command =
            self.cluster.directory.create_command("cluster finalize-upgrade --timeout 60s");
        let command = std::thread::spawn(move || CommandOutput::from(command.output().unwrap()));
        wait_until("the target version is committed", || {
            let map = self.cluster.block_on(self.cluster.client.fetch_map()).unwrap();
            map.target_cluster_version == NEW_VERSION
        });
        self.kill_and_restart(self.cluster.get_leader(0));
        command.join().unwrap().assert_code(0);
        self.finish_step("finalization with a kill");
        self.cluster.run_command("cluster finalize-upgrade").assert_code(0);
        self.assert_versions(NEW_VERSION);
    }

    #[track_caller]
    fn assert_versions(&self, active: ClusterVersion) {
        let status = self.cluster.run_json("status", 0);
        assert_eq!(status["cluster_version"], active.0, "{status}");
        for shard in status["shards"].as_array().unwrap() {
            assert!(shard["leader"].is_null() || shard["cluster_version"] == active.0, "{status}");
        }
        let supported = self.get_status(0).versions.supported.max;
        assert_eq!(status["nodes"][0]["supported_versions"]["max"], supported.0, "{status}");
        for line in [
            format!("\nbursa_cluster_version {active}"),
            format!("\nbursa_supported_version_max {supported}"),
        ] {
            wait_until(&line, || self.send_http_request(0, "/metrics", None).contains(&line));
        }
    }
}

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let read_path = |path: PathBuf| match path.is_dir() {
        true => read_files(&path).into_iter().chain([(path, Vec::new())]).collect(),
        false => vec![(path.clone(), fs::read(path).unwrap())],
    };
    paths.flat_map(read_path).collect()
}

#[track_caller]
fn assert_old_binary_exits(directory: &TestDirectory, node_directory: &Path) {
    let files = read_files(node_directory);
    let arguments = format!("node --data-dir {}", node_directory.display());
    let output = Binary::Old.run_command(directory, &arguments).assert_code(2);
    output.assert_contains(&format!(
        "cluster version {NEW_VERSION} is required, but this binary supports cluster version 7 to {OLD_VERSION}"
    ));
    assert!(read_files(node_directory) == files, "the old binary has changed {node_directory:?}");
}

fn run_rolling_upgrade(node_count: usize) {
    let mut upgrade = Upgrade::start(node_count);
    upgrade.replace_binaries(Binary::New);
    upgrade.replace_binaries(Binary::Old);
    let node_directory = get_node_directory(&upgrade.cluster.directory.get_data_directory(), 1);
    let state_directory = node_directory.join("state");
    upgrade.cluster.nodes.stop_node(1).unwrap();
    let old_files = read_files(&state_directory);
    upgrade.start_node(1, Binary::Old);
    upgrade.finish_step("restart");
    upgrade.replace_binaries(Binary::New);
    upgrade.finalize_with_kill();
    upgrade.assert_wallet_requests_are_served();
    upgrade.assert_old_client_reads_new_records();
    Binary::Old.run_command(&upgrade.cluster.directory, "status --wait 60s").assert_code(0);
    Binary::Old
        .run_command(&upgrade.cluster.directory, "token create old --scope read")
        .assert_code(0);

    // The node's disk is current, then old, and then empty.
    upgrade.cluster.nodes.stop_node(1).unwrap();
    assert_old_binary_exits(&upgrade.cluster.directory, &node_directory);
    upgrade.cluster.nodes.wipe_node(1).unwrap();
    fs::create_dir(&state_directory).unwrap();
    old_files.iter().for_each(|(path, contents)| fs::write(path, contents).unwrap());
    assert_old_binary_exits(&upgrade.cluster.directory, &node_directory);
    upgrade.cluster.nodes.wipe_node(1).unwrap();
    assert_old_binary_exits(&upgrade.cluster.directory, &node_directory);
    upgrade.start_node(1, Binary::New);
    upgrade.finish_step("restart with an empty disk");
    upgrade.assert_versions(NEW_VERSION);

    let Upgrade { load, mut cluster, stalls, .. } = upgrade;
    load.assert_no_failure(&cluster);
    stalls.iter().for_each(|(kind, stall)| println!("longest stall, {kind}: {stall:.0?}"));

    // No peer answers, so only the disk has the fence.
    (0..node_count as NodeId).for_each(|node| cluster.nodes.kill_node(node).unwrap());
    assert_old_binary_exits(&cluster.directory, &node_directory);
}

#[test]
#[ignore = "needs BURSA_BASE_BINARY"]
fn three_nodes_upgrade_roll_back_and_finalize_under_load() {
    run_rolling_upgrade(3);
}

#[test]
#[ignore = "needs BURSA_BASE_BINARY"]
fn six_nodes_upgrade_roll_back_and_finalize_under_load() {
    run_rolling_upgrade(6);
}
