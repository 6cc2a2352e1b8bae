//! `rotate-ca` under load.

use std::fs;
use std::process::{Child, Stdio};

use bursa_server::{Host, LocalCluster, NodeProvisioner, find_free_base_port, get_node_directory};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, GeneralSubtree, IsCa, Issuer, KeyPair,
    NameConstraints, date_time_ymd,
};

use super::fetch_text;
use crate::load::{create_init_flags, start_load};
use crate::support::{CommandOutput, TestCluster, TestDirectory, wait_until};

const ROTATE: &str = "cluster rotate-ca --timeout 60s";
const TLS_FILES: [&str; 3] = ["node.pem", "ca.pem", "node.key"];
const COMPANY_FLAGS: &str = "--ca-certificate company.pem --ca-key company.key";

fn start_cluster() -> TestCluster {
    TestCluster::start(&format!("{} --tls", create_init_flags()))
}

fn list_trusted_nodes(cluster: &TestCluster, ca_pem: &str) -> Vec<usize> {
    (0..3).filter(|&node| fetch_text(cluster, node, "/healthz", ca_pem).is_ok()).collect()
}

/// A restart makes the node open and accept new peer connections.
fn restart_node(cluster: &mut TestCluster, node: u32) {
    cluster.nodes.stop_node(node).unwrap();
    cluster.nodes.start_node(node).unwrap();
    cluster.run_command("status --wait 60s").assert_code(0);
}

#[test]
fn the_ca_is_replaced_under_load_without_a_failed_request() {
    let mut cluster = start_cluster();
    let read_file =
        |cluster: &TestCluster, name| cluster.directory.read_file(&format!("bursa-data/{name}"));
    let [old_ca, old_key] = ["ca.pem", "node-0/node.key"].map(|name| read_file(&cluster, name));
    let old_directory = cluster.directory.get_path().join("old-node");
    fs::create_dir(&old_directory).unwrap();
    for name in TLS_FILES.iter().chain(&["node.toml", "cluster.json"]) {
        let directory = get_node_directory(&cluster.directory.get_data_directory(), 0);
        fs::copy(directory.join(name), old_directory.join(name)).unwrap();
    }

    let old_load = start_load(&cluster);
    for _ in 0..2 {
        cluster.run_command(ROTATE).assert_code(3).assert_contains("--clients-updated");
        assert_eq!(list_trusted_nodes(&cluster, &old_ca), [0, 1, 2]);
    }
    cluster.run_command("cluster add-node").assert_code(2).assert_contains("rotate-ca");
    cluster.run_command("cluster retained list --data-dir old-node").assert_code(0);
    old_load.wait_for_progress();
    let mut outcomes = old_load.stop_without_failure();

    let (load, both_cas) = (start_load(&cluster), read_file(&cluster, "ca.pem"));
    let mut command = cluster.directory.create_command(&format!("{ROTATE} --clients-updated"));
    let mut rotation = command.spawn().unwrap();
    wait_until("the rotation ends", || {
        assert_eq!(list_trusted_nodes(&cluster, &both_cas), [0, 1, 2]);
        rotation.try_wait().unwrap().is_some()
    });
    assert!(rotation.wait().unwrap().success());
    assert_eq!(list_trusted_nodes(&cluster, &old_ca), [0; 0]);
    assert_eq!(list_trusted_nodes(&cluster, &read_file(&cluster, "ca.pem")), [0, 1, 2]);
    assert!(!read_file(&cluster, "node-0/node.key").contains(old_key.trim()));
    let output = cluster.run_command("cluster retained list --data-dir old-node");
    assert_ne!(output.code, 0, "the old key still works: {output:?}");

    (0..3).for_each(|node| restart_node(&mut cluster, node));
    cluster.add_node();
    cluster.run_command("status --wait 60s").assert_code(0);
    outcomes.append(load.stop_without_failure());
    cluster.reconnect_client();
    outcomes.assert_settled_once(&cluster);
}

#[test]
fn each_step_waits_for_the_nodes_whose_files_are_copied_in_any_order() {
    let directory = TestDirectory::init_cluster(3, &create_init_flags());
    let (source, target) =
        (directory.get_data_directory().join("node-2"), directory.get_path().join("remote"));
    fs::rename(&source, &target).unwrap();
    fs::create_dir(&source).unwrap();
    for name in TLS_FILES.iter().chain(&["node.toml", "cluster.json"]) {
        fs::copy(target.join(name), source.join(name)).unwrap();
    }
    let mut cluster = TestCluster::launch_with(directory, |directory| {
        let remote_command = "node --data-dir remote";
        let (executable, path) = (crate::support::EXECUTABLE, directory.get_path().to_owned());
        let spawn_node = move |node, command: &mut std::process::Command| match node {
            2 => Ok(std::process::Command::new(executable)
                .args(remote_command.split(' '))
                .current_dir(&path)
                .spawn()?),
            _ => Ok(command.spawn()?),
        };
        LocalCluster::start_with(
            executable.as_ref(),
            &directory.get_data_directory(),
            Box::new(spawn_node),
        )
    });
    let load = start_load(&cluster);
    for step in ["trust_both", "switch_certificates", "trust_new"] {
        wait_until("only node 2 lacks the step's files", || {
            let result = cluster.run_json("cluster rotate-ca --timeout 2s", 3);
            result["step"] == step && result["pending_nodes"] == serde_json::json!([2])
        });
        for name in TLS_FILES {
            fs::copy(source.join(name), target.join(name)).unwrap();
            restart_node(&mut cluster, 2);
        }
    }
    cluster.run_command(ROTATE).assert_code(0);
    load.assert_no_failure(&cluster);
}

#[test]
fn a_rotation_ends_after_a_node_is_removed_and_its_directory_deleted() {
    let mut cluster = start_cluster();
    cluster.add_node();
    cluster.run_command("status --wait 60s").assert_code(0);
    cluster.run_command(ROTATE).assert_code(3).assert_contains("--clients-updated");
    cluster.nodes.kill_node(3).unwrap();
    cluster.run_command("cluster remove-node 3 --timeout 60s").assert_code(0);
    fs::remove_dir_all(get_node_directory(&cluster.directory.get_data_directory(), 3)).unwrap();
    cluster.run_command(&format!("{ROTATE} --clients-updated")).assert_code(0);
    let ca_pem = cluster.directory.read_file("bursa-data/ca.pem");
    assert_eq!(list_trusted_nodes(&cluster, &ca_pem), [0, 1, 2]);
}

struct CompanyCa {
    issuer: Issuer<'static, KeyPair>,
    chain_pem: String,
}

impl CompanyCa {
    fn create(name: &str, is_ca: IsCa, last_year: i32, parent: Option<&Self>) -> Self {
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name.push(DnType::CommonName, name);
        (parameters.is_ca, parameters.not_after) = (is_ca, date_time_ymd(last_year, 1, 1));
        Self::from_parameters(parameters, parent)
    }

    fn from_parameters(parameters: CertificateParams, parent: Option<&Self>) -> Self {
        let key = KeyPair::generate().unwrap();
        let chain_pem = match parent {
            None => parameters.self_signed(&key).unwrap().pem(),
            Some(it) => parameters.signed_by(&key, &it.issuer).unwrap().pem() + &it.chain_pem,
        };
        Self { issuer: Issuer::new(parameters, key), chain_pem }
    }

    fn write_files(&self, directory: &TestDirectory) {
        directory.write_file("company.pem", &self.chain_pem);
        directory.write_file("company.key", self.issuer.key().serialize_pem());
    }
}

#[test]
fn a_company_ca_signs_the_cluster_s_and_its_other_certificates_admit_no_peer() {
    let mut cluster = start_cluster();
    let (any_depth, no_depth) =
        (IsCa::Ca(BasicConstraints::Unconstrained), IsCa::Ca(BasicConstraints::Constrained(0)));
    let root = CompanyCa::create("Example Root", any_depth, 3000, None);
    let old_ca = cluster.directory.read_file("bursa-data/ca.pem");
    for (name, is_ca, last_year, message) in [
        ("Example Web", no_depth, 3000, "may not sign another CA"),
        ("Example Server", IsCa::ExplicitNoCa, 3000, "is not a CA"),
        ("Example Old", any_depth, 2001, "clients would refuse"),
    ] {
        CompanyCa::create(name, is_ca, last_year, Some(&root)).write_files(&cluster.directory);
        cluster
            .run_command(&format!("{ROTATE} {COMPANY_FLAGS}"))
            .assert_code(2)
            .assert_contains(message);
    }
    let one_level = IsCa::Ca(BasicConstraints::Constrained(1));
    let limited_root = CompanyCa::create("Example Limited", one_level, 3000, None);
    CompanyCa::create("Example Issuer", any_depth, 3000, Some(&limited_root))
        .write_files(&cluster.directory);
    let output = cluster.run_command(&format!("{ROTATE} {COMPANY_FLAGS}")).assert_code(2);
    output.assert_contains("must be at least 2");
    cluster.directory.write_file("company.pem", &root.chain_pem);
    cluster
        .run_command(&format!("{ROTATE} {COMPANY_FLAGS}"))
        .assert_code(2)
        .assert_contains("belongs to none");
    assert_eq!(cluster.directory.read_file("bursa-data/ca.pem"), old_ca);

    let assert_expiry_year = |cluster: &TestCluster, year| {
        let seconds = date_time_ymd(year, 1, 1).unix_timestamp();
        let line = format!("\nbursa_certificate_expiry_timestamp_seconds {seconds}");
        wait_until(&line, || {
            fetch_text(cluster, 1, "/metrics", &root.chain_pem).unwrap().contains(&line)
        });
    };
    CompanyCa::create("Example Services", any_depth, 2900, Some(&root))
        .write_files(&cluster.directory);
    cluster.run_command(&format!("{ROTATE} {COMPANY_FLAGS}")).assert_code(3);
    let load = start_load(&cluster);
    cluster.run_command(&format!("{ROTATE} {COMPANY_FLAGS} --clients-updated")).assert_code(0);
    assert_expiry_year(&cluster, 2900);
    assert_ne!(
        cluster.directory.read_file("bursa-data/ca.key"),
        cluster.directory.read_file("company.key")
    );

    // Clients trust the root by now, so a renewal waits for none.
    let name = format!("Bursa cluster {}", cluster.client.get_map().cluster_id);
    CompanyCa::create(&name, no_depth, 2950, Some(&root)).write_files(&cluster.directory);
    cluster.run_command(&format!("{ROTATE} {COMPANY_FLAGS}")).assert_code(0);
    assert_expiry_year(&cluster, 2950);
    restart_node(&mut cluster, 0);
    cluster.reconnect_client();
    load.assert_no_failure(&cluster);

    // The operator's certificate is now signed by the company's root itself.
    root.write_files(&cluster.directory);
    cluster.directory.write_file("bursa-data/ca.key", cluster.directory.read_file("company.key"));
    assert_ne!(cluster.run_command("cluster retained list").code, 0);
}

#[test]
fn unusable_files_leave_the_running_node_s_certificate_in_use() {
    let cluster = start_cluster();
    let ca_pem = cluster.directory.read_file("bursa-data/ca.pem");
    for (text, message) in [
        ("garbage".into(), "node.pem is malformed"),
        (
            cluster.directory.read_file("bursa-data/node-1/node.pem"),
            "not the certificate of node 0",
        ),
    ] {
        cluster.directory.write_file("bursa-data/node-0/node.pem", text);
        wait_until(message, || {
            cluster.directory.read_file("bursa-data/node-0.log").contains(message)
        });
        assert_eq!(list_trusted_nodes(&cluster, &ca_pem), [0, 1, 2]);
    }
}

#[test]
fn a_name_outside_the_constraints_is_refused_and_changes_nothing() {
    let mut cluster = start_cluster();
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let excluded_subtrees = vec![
        GeneralSubtree::DnsName("public.test".into()),
        GeneralSubtree::IpAddress("127.0.0.9/32".parse().unwrap()),
    ];
    parameters.name_constraints =
        Some(NameConstraints { permitted_subtrees: Vec::new(), excluded_subtrees });
    CompanyCa::from_parameters(parameters, None).write_files(&cluster.directory);
    cluster.run_command(&format!("{ROTATE} {COMPANY_FLAGS} --clients-updated")).assert_code(0);
    cluster.run_command("cluster set-tls-names lb.internal.test").assert_code(0);
    cluster.reconnect_client();

    let read_state = || {
        let names = ["tls-names.txt", "client.toml", "node-0/node.pem", "node-2/node.pem"];
        let files = names.map(|name| cluster.directory.read_file(&format!("bursa-data/{name}")));
        (files, cluster.block_on(cluster.client.fetch_map()).unwrap().nodes.len())
    };
    let expected = read_state();
    for command in ["set-tls-names lb.public.test", "add-node --host 127.0.0.9"] {
        let output = cluster.run_command(&format!("cluster {command}"));
        output.assert_code(1).assert_contains("refused: clients would refuse");
        assert_eq!(read_state(), expected);
    }

    let config = cluster.directory.read_file("bursa-data/client.toml");
    let config = config.replace("endpoints = [", "endpoints = [\"https://127.0.0.8:1\", ");
    cluster.run_command("cluster set-tls-names 127.0.0.8").assert_code(0);
    cluster.directory.write_file("bursa-data/client.toml", config);
    cluster.run_command("cluster set-tls-names").assert_code(1).assert_contains("an endpoint");
}

/// Starts `command`, and returns once it holds the directory's lock or waits for it.
fn start_until_lock(cluster: &TestCluster, command: &str) -> Child {
    let mut command = cluster.directory.create_command(command);
    let child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    wait_until("the command has requested the lock", || {
        fs::read_to_string("/proc/locks").unwrap().contains(&format!(" WRITE {} ", child.id()))
    });
    child
}

fn wait_for_output(child: Child) -> CommandOutput {
    child.wait_with_output().unwrap().into()
}

#[test]
fn set_tls_names_covers_a_node_that_is_added_while_it_waits_for_the_lock() {
    let cluster = start_cluster();
    let provisioner = NodeProvisioner::open(&cluster.directory.get_data_directory()).unwrap();
    let command = start_until_lock(&cluster, "cluster set-tls-names lb.test --timeout 60s");
    let port = find_free_base_port(1).unwrap();
    let info = NodeProvisioner::plan_node(&cluster.client.get_map(), &Host::loopback(), Some(port));
    let info = info.unwrap();
    let update = cluster.client.update_map(|map| {
        map.nodes.truncate(3);
        map.nodes.push(info.clone());
        Ok(())
    });
    provisioner.write_node(&cluster.block_on(update).unwrap(), 3).unwrap();
    wait_for_output(command).assert_code(0).assert_contains("wrote 4 certificates");
}

#[test]
fn no_node_is_added_while_a_rotation_reads_the_map() {
    let mut cluster = start_cluster();
    // The rotation asks every node for its map.
    cluster.nodes.pause_node(2).unwrap();
    let rotation = start_until_lock(&cluster, ROTATE);
    let addition = start_until_lock(&cluster, "cluster add-node");
    cluster.nodes.resume_node(2).unwrap();
    wait_for_output(rotation).assert_code(3).assert_contains("--clients-updated");
    wait_for_output(addition).assert_code(2).assert_contains("rotate-ca");
    cluster.run_command(&format!("{ROTATE} --clients-updated")).assert_code(0);
}

#[test]
fn a_chain_without_its_root_admits_a_new_node_and_can_be_replaced() {
    let mut cluster = start_cluster();
    let any_depth = IsCa::Ca(BasicConstraints::Unconstrained);
    let root = CompanyCa::create("Example Root", any_depth, 3000, None);
    CompanyCa::create("Example", any_depth, 3000, Some(&root)).write_files(&cluster.directory);
    cluster.run_command(&format!("{ROTATE} {COMPANY_FLAGS} --clients-updated")).assert_code(0);
    // Version 0.4.0 could leave such a file.
    let ca_pem = cluster.directory.read_file("bursa-data/ca.pem");
    cluster
        .directory
        .write_file("bursa-data/ca.pem", ca_pem.strip_suffix(&root.chain_pem).unwrap());
    cluster.run_command("cluster set-tls-names lb.test").assert_code(1).assert_contains("root");
    cluster.add_node();
    cluster.run_command("status --wait 60s").assert_code(0);
    cluster.run_command(&format!("{ROTATE} --clients-updated")).assert_code(0);
}
