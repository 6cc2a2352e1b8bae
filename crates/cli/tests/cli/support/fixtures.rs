//! Unpacks the data directories that earlier versions wrote.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use bursa_server::{Authority, LocalCluster};
use serde_json::Value;

use super::{EXECUTABLE, TestCluster, TestDirectory, wait_until};

/// Never regenerate a fixture: a failure here means that existing data no longer opens.
const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");

pub fn extract_files(name: &str, destination: &Path) {
    let mut command = Command::new("tar");
    command.args(["-xzf", &format!("{FIXTURES}/{name}.tar.gz"), "-C"]).arg(destination);
    assert!(command.status().unwrap().success());
}

/// A fixture has no credentials, so it gets a new CA, and the token and ports of a new cluster. `destination` is
/// relative to the data directory.
pub fn unpack_fixture(name: &str, node_count: usize, destination: &str) -> TestDirectory {
    let directory = TestDirectory::init_cluster(node_count, "");
    let read_map = |node| {
        let bytes = fs::read(get_node_path(&directory, node, "cluster.json")).unwrap();
        serde_json::from_slice::<Value>(&bytes).unwrap()
    };
    let new_map = read_map(0);
    for node in 0..node_count {
        fs::remove_dir_all(get_node_path(&directory, node, "state")).unwrap();
    }
    extract_files(name, &directory.get_data_directory().join(destination));
    let cluster_id = read_map(0)["map"]["cluster_id"].as_str().unwrap().parse().unwrap();
    let authority = Authority::generate(cluster_id, Default::default()).unwrap();
    directory.write_file("bursa-data/ca.key", authority.get_key_pem());
    directory.write_file("bursa-data/ca.pem", &authority.certificate_pem);
    for node in 0..node_count {
        let credentials = authority.issue_credentials(node as u32, "127.0.0.1").unwrap();
        for (name, text) in [
            ("ca.pem", credentials.ca_certificate_pem),
            ("node.pem", credentials.certificate_pem),
            ("node.key", credentials.key_pem),
        ] {
            fs::write(get_node_path(&directory, node, name), text).unwrap();
        }
        let mut map = read_map(node);
        let ports = (0..node_count).flat_map(|node| {
            ["client_port", "peer_port"].map(|port| format!("/map/nodes/{node}/{port}"))
        });
        for field in ports.chain(["/map/tokens/0/digest".into()]) {
            *map.pointer_mut(&field).unwrap() = new_map.pointer(&field).unwrap().clone();
        }
        fs::write(get_node_path(&directory, node, "cluster.json"), map.to_string()).unwrap();
    }
    directory
}

/// Unpacked files are a copy, which waits for the operator.
pub fn launch_copy(directory: TestDirectory) -> TestCluster {
    let nodes = LocalCluster::start(EXECUTABLE.as_ref(), &directory.get_data_directory()).unwrap();
    let command = "cluster resume-shard --all --timeout 60s";
    wait_until("the shards are resumed", || directory.run_command(command).code == 0);
    drop(nodes);
    TestCluster::launch(directory)
}

pub fn get_node_path(directory: &TestDirectory, node: usize, name: &str) -> PathBuf {
    directory.get_data_directory().join(format!("node-{node}")).join(name)
}
