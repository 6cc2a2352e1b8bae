//! Only an operator with a key rewinds a shard, and nothing that was committed is deleted.

use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::process::Stdio;
use std::thread::JoinHandle;
use std::time::SystemTime;

use bursa_client::{Client, ClientConfig, ClientError};
use bursa_protocol::{Request, RequestError};
use bursa_server::find_free_base_port;
use serde_json::Value;

use super::*;

const ALL_NODES: [NodeId; 3] = [0, 1, 2];

fn wait_for_status_note(cluster: &TestCluster, note: &str) {
    wait_until(note, || cluster.run_command("status").stdout.contains(note));
}

/// Returns the leader of shard 1, followed by its followers.
fn order_by_leadership(cluster: &TestCluster, mut nodes: [NodeId; 3]) -> [NodeId; 3] {
    let leader = cluster.get_leader(1);
    nodes.sort_by_key(|&node| node != leader);
    nodes
}

fn list_ids(transfers: &[Transfer]) -> Value {
    json!(Vec::from_iter(transfers.iter().map(|transfer| transfer.id)))
}

#[test]
fn files_from_before_a_membership_change_do_not_fork_the_ledger() {
    for should_drain in [true, false] {
        let (mut cluster, _) = start_cluster(3);
        settle_new_transfer(&cluster, 1, 0, 1);
        stop_nodes(&mut cluster, &ALL_NODES);
        ALL_NODES.into_iter().for_each(|node| copy_state(&cluster, node));
        start_nodes(&mut cluster, &ALL_NODES);
        for node in 3..6 {
            assert_eq!(cluster.add_node(), node);
        }
        let drained_nodes = if should_drain { &ALL_NODES[..] } else { &ALL_NODES[..2] };
        for node in drained_nodes {
            // It refuses while the new nodes are taking over replicas.
            let command = format!("cluster drain-node {node} --timeout 60s");
            wait_until("the node is drained", || cluster.run_command(&command).code == 0);
        }
        wait_until_healthy(&cluster);
        let transfers = [
            settle_new_transfer(&cluster, 1, 3, BALANCE - 11),
            settle_new_transfer(&cluster, 1, 0, 10),
        ]
        .concat();

        // At first the copies reach only each other.
        (3..6).for_each(|node| cluster.nodes.pause_node(node).unwrap());
        restore_copies(&mut cluster, &ALL_NODES);
        wait_for_status_note(&cluster, "run on copied files");
        let refusal = cluster.run_command("cluster resume-shard --all").assert_code(1);
        refusal.assert_contains("waiting for node 5").assert_contains("not reached: node 5");
        for node in ALL_NODES {
            assert_eq!(get_role(&cluster, node, 1), Some(Role::Recovering));
        }

        (3..6).for_each(|node| cluster.nodes.resume_node(node).unwrap());
        wait_until("the copies know their place", || {
            let status = |&node| cluster.block_on(cluster.client.get_node_status(node));
            drained_nodes.iter().map(status).all(|it| it.is_ok_and(|it| it.replicas.is_empty()))
        });
        wait_until_healthy(&cluster);
        assert_replayed(&cluster, &transfers);
        assert_eq!(cluster.get_balance(1), 0);
        assert_eq!(cluster.run_json("cluster recovery-report", 0)["recovered"], json!([]));
        assert_eq!(cluster.run_json("cluster retained list", 0)["retained"], json!([]));
    }
}

#[test]
fn a_recovery_is_refused_while_a_follower_has_a_leader_that_the_command_cannot_reach() {
    let (mut cluster, nodes) = start_cluster(6);
    let [leader, follower, lagging] = order_by_leadership(&cluster, nodes);
    cluster.nodes.kill_node(lagging).unwrap();
    let transfers = create_transfers(1, 3, 1, 50);
    settle_transfers(&cluster, &transfers);
    cluster.nodes.pause_node(leader).unwrap();
    cluster.nodes.start_node(lagging).unwrap();

    // The follower either still has its leader, or may elect another, or has done so.
    let command = "cluster recover-shard 1 --accept-data-loss --timeout 200ms";
    let refusal = cluster.run_command(command).assert_code(1);
    let refusal = refusal.assert_contains(&format!("shard 1 on node {follower}: "));
    refusal.assert_contains(&format!("not reached: node {leader}"));
    cluster.nodes.resume_node(leader).unwrap();
    wait_until_healthy(&cluster);
    assert_replayed(&cluster, &transfers);
    assert_eq!(cluster.run_json("cluster recovery-report", 0)["recovered"], json!([]));
}

#[test]
fn a_recovery_waits_for_a_slow_node_until_its_timeout() {
    let (mut cluster, [slow_node, ..]) = start_cluster(3);
    cluster.nodes.pause_node(slow_node).unwrap();
    let mut command = cluster.directory.create_command("cluster recover-shard 1 --timeout 120s");
    let thread = std::thread::spawn(move || command.output().unwrap());
    // Longer than the discovery of the map and two connection attempts together.
    std::thread::sleep(Duration::from_secs(14));
    cluster.nodes.resume_node(slow_node).unwrap();
    let refusal = crate::support::CommandOutput::from(thread.join().unwrap()).assert_code(1);
    refusal.assert_contains(&format!("shard 1 on node {slow_node}: "));
}

/// Starts `command`, and returns once it has reported its wait for `node`. The thread returns the
/// exit code and the rest of standard error.
fn spawn_waiting_command(
    cluster: &TestCluster,
    command: &str,
    node: NodeId,
) -> JoinHandle<(Option<i32>, String)> {
    let mut command = cluster.directory.create_command(command);
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
    let expected_prefix = format!("waiting for node {node}, for up to");
    let is_waiting = lines.any(|line| line.starts_with(&expected_prefix));
    let thread = std::thread::spawn(move || {
        let text = Vec::from_iter(lines).join("\n");
        (child.wait().unwrap().code(), text)
    });
    assert!(is_waiting, "the command did not wait for node {node}");
    thread
}

#[test]
fn a_recovery_waits_for_the_newest_replica_while_its_port_refuses_connections() {
    let (mut cluster, [newest, erased, lagging]) = start_cluster(6);
    cluster.nodes.kill_node(lagging).unwrap();
    let transfers = settle_new_transfer(&cluster, 1, 3, 7);
    cluster.nodes.kill_node(newest).unwrap();
    cluster.nodes.wipe_node(erased).unwrap();
    start_candidate(&mut cluster, lagging);

    let command =
        format!("cluster recover-shard 1 --accept-data-loss --timeout 10m --lost-nodes {erased}");
    let thread = spawn_waiting_command(&cluster, &command, newest);
    cluster.nodes.start_node(newest).unwrap();
    // The two replicas are a majority.
    let (code, text) = thread.join().unwrap();
    assert!(code == Some(1) && text.contains(&format!("shard 1 on node {newest}: ")), "{text}");
    assert_replayed(&cluster, &transfers);
}

#[test]
fn a_recovery_waits_for_a_node_that_fails_immediately_and_if_no_node_answers() {
    let (mut cluster, _) = start_cluster(3);
    let info = cluster.client.get_map().nodes[0].clone();
    let command = "cluster recover-shard 1 --timeout 10m";
    for stopped_nodes in [&[0][..], &ALL_NODES] {
        stop_nodes(&mut cluster, stopped_nodes);
        let listener = TcpListener::bind((info.host.as_str(), info.peer_port)).unwrap();
        listener.set_nonblocking(true).unwrap();
        let thread = std::thread::scope(|scope| {
            let starter = scope.spawn(|| spawn_waiting_command(&cluster, command, 0));
            wait_until("the command waits", || {
                listener.incoming().map_while(Result::ok).for_each(drop);
                starter.is_finished()
            });
            starter.join().unwrap()
        });
        drop(listener);
        assert!(!thread.is_finished());
        start_nodes(&mut cluster, stopped_nodes);
        let (code, text) = thread.join().unwrap();
        assert!(code == Some(1) && text.contains("shard 1 on node 0: "), "{text}");
    }
    stop_nodes(&mut cluster, &ALL_NODES);
    cluster.run_command(&cluster.append_lost_nodes(command)).assert_code(4);
}

#[test]
fn a_recovery_exits_as_unavailable_after_its_wait_if_every_node_stays_down() {
    let (mut cluster, _) = start_cluster(3);
    stop_nodes(&mut cluster, &ALL_NODES);
    for (flags, awaited_nodes) in [("", &ALL_NODES[..]), ("--lost-nodes 0,2", &[1])] {
        let command = format!("cluster recover-shard 1 --accept-data-loss --timeout 1s {flags}");
        let output = cluster.run_command(&command).assert_code(4);
        for node in ALL_NODES {
            let is_awaited = output.stderr.contains(&format!("waiting for node {node}, "));
            assert_eq!(is_awaited, awaited_nodes.contains(&node), "{output:?}");
        }
    }
}

#[test]
fn a_recovery_is_refused_if_a_node_stops_during_its_wait() {
    let (mut cluster, _) = start_cluster(3);
    cluster.nodes.kill_node(0).unwrap();
    let thread = spawn_waiting_command(&cluster, "cluster recover-shard 1 --timeout 30s", 0);
    cluster.nodes.kill_node(1).unwrap();
    let (code, text) = thread.join().unwrap();
    assert!(code == Some(1) && text.contains("node 1 answered at first"), "{text}");
}

/// Like a node in a crash loop, node 1 answers every discovery and no survey: it listens on the
/// port in `client.toml`, which differs from that in the cluster map.
#[test]
fn a_node_that_answers_only_the_discovery_causes_a_refusal_unless_it_is_listed_as_lost() {
    let (mut cluster, _) = start_cluster(3);
    // The map of the node's directory is outdated from here on.
    cluster.run_json("token create reader --scope read", 0);
    wait_until("node 0 has a newer map", || {
        cluster.block_on(cluster.client.get_node_status(0)).unwrap().map_version > 1
    });
    stop_nodes(&mut cluster, &[1, 2]);
    let old_port = cluster.client.get_map().nodes[1].client_port;
    let new_port = find_free_base_port(1).unwrap();
    let (map_path, config_path) = ("bursa-data/node-1/cluster.json", "bursa-data/client.toml");
    let mut map_file: Value = serde_json::from_str(&cluster.directory.read_file(map_path)).unwrap();
    map_file["map"]["nodes"][1]["peer_port"] = json!(new_port + 1);
    cluster.directory.write_file(map_path, map_file.to_string());
    let config = cluster.directory.read_file(config_path);
    let config = config.replace(&format!(":{old_port}\""), &format!(":{new_port}\""));
    cluster.directory.write_file(config_path, config);
    cluster.nodes.wipe_node(1).unwrap();
    cluster.nodes.start_node(1).unwrap();
    wait_until("node 0 campaigns", || {
        (0..2).all(|shard| get_role(&cluster, 0, shard) == Some(Role::Candidate))
    });

    let command = "cluster recover-shard --all --accept-data-loss --lost-nodes 2";
    cluster.run_command(command).assert_code(1).assert_contains("node 1 answered at first");
    let command = format!("{command},1 --timeout 60s");
    cluster.run_command(&command).assert_code(0).assert_contains("not reached: node 1");
}

/// Node 2 misses the addition of node 3 and, if `should_remove`, its own removal. Every shard is
/// then recovered from it.
fn start_cluster_with_reverted_map(should_remove: bool) -> TestCluster {
    let mut cluster = TestCluster::start(&format!("{} --tls", get_init_flags()));
    cluster.nodes.kill_node(2).unwrap();
    assert_eq!(cluster.add_node(), 3);
    if should_remove {
        wait_until("node 2 is removed", || cluster.run_command("cluster remove-node 2").code == 0);
    }
    stop_nodes(&mut cluster, &[0, 1, 3]);
    (0..2).for_each(|node| cluster.nodes.wipe_node(node).unwrap());
    start_nodes(&mut cluster, &[2]);
    let command =
        &cluster.append_lost_nodes("cluster recover-shard --all --accept-data-loss --timeout 60s");
    wait_until("the shards are recovered", || cluster.run_command(command).code == 0);
    start_nodes(&mut cluster, &[0, 1]);
    cluster
}

#[test]
fn a_recovery_from_a_removed_node_makes_the_client_accept_its_certificate() {
    let cluster = start_cluster_with_reverted_map(true);
    assert!(!cluster.directory.read_file("bursa-data/client.toml").contains("removed_nodes"));
    cluster.run_json("status --wait 60s", 0);
    cluster.run_json("audit --timeout 60s", 0);
}

#[test]
fn add_node_removes_the_node_of_a_reverted_addition_and_issues_a_new_id() {
    let mut cluster = start_cluster_with_reverted_map(false);
    cluster.run_json("status --wait 60s", 0);
    cluster.directory.write_file("bursa-data/node-3/sentinel", "");
    let data_directory = cluster.directory.get_data_directory();
    assert_eq!(cluster.block_on(cluster.client.fetch_map()).unwrap().nodes.len(), 3);

    assert_eq!(cluster.add_node(), 4);
    cluster.run_json("status --wait 60s", 0);
    let map = cluster.block_on(cluster.client.fetch_map()).unwrap();
    assert_eq!([3, 4].map(|node| map.is_member(node)), [false, true]);
    let config = ClientConfig::load(data_directory.join("client.toml")).unwrap();
    assert_eq!(config.endpoints[4..], [format!("https://127.0.0.1:{}", map.nodes[4].client_port)]);
    assert_eq!(config.removed_nodes, [3]);
    assert!(data_directory.join("node-3/sentinel").exists());
}

#[test]
fn add_node_does_not_reuse_the_id_of_a_reverted_addition_whose_directory_is_gone() {
    let mut cluster = start_cluster_with_reverted_map(false);
    cluster.run_json("status --wait 60s", 0);
    std::fs::remove_dir_all(cluster.directory.get_data_directory().join("node-3")).unwrap();
    assert_eq!(cluster.add_node(), 4);
    assert!(!cluster.block_on(cluster.client.fetch_map()).unwrap().is_member(3));
}

#[test]
fn a_recovery_needs_a_key_and_rewinds_no_revocation_and_deletes_no_commit() {
    let (mut cluster, _) = start_cluster(3);
    let token = cluster.run_json("token create leaked --scope admin", 0)["token"].clone();
    let mut config =
        ClientConfig::load(cluster.directory.get_data_directory().join("client.toml")).unwrap();
    config.token = token.as_str().unwrap().into();
    cluster.directory.write_file("leaked.toml", toml::to_string(&config).unwrap());
    settle_new_transfer(&cluster, 1, 3, 1);
    // Without a leader, node 2 will know only the tokens of the map that it has stored.
    let map_path = cluster.directory.get_data_directory().join("node-2/state/cluster-map");
    wait_until("node 2 has stored the token and has the payment", || {
        let status = cluster.block_on(cluster.client.get_node_status(2)).unwrap();
        let map_bytes = std::fs::read(&map_path).unwrap_or_default();
        String::from_utf8_lossy(&map_bytes).contains("leaked")
            && status.replicas[1].event_count == 1
    });
    // A recovery from a leader keeps the payment once a later entry has stored its commit index.
    let get_applied_index =
        || cluster.block_on(cluster.client.get_node_status(2)).unwrap().replicas[1].applied_index;
    let expected_index = get_applied_index() + 4;
    wait_until("node 2 has applied further entries", || get_applied_index() >= expected_index);
    cluster.nodes.kill_node(2).unwrap();
    cluster.run_command("token revoke leaked --timeout 2").assert_code(4);
    let lost_transfers = create_transfers(1, 3, 7, 3);
    settle_transfers(&cluster, &lost_transfers);
    (0..2).for_each(|node| cluster.nodes.pause_node(node).unwrap());
    start_candidate(&mut cluster, 2);

    let command = "cluster recover-shard --all --accept-data-loss --config leaked.toml";
    cluster.run_command(command).assert_code(2).assert_contains("ca.key");
    let token_client = cluster.block_on(Client::connect(&config)).unwrap();
    for request in [
        Request::FenceShard { shard: 1, fence: Default::default() },
        Request::RecoverShard { shard: 1, plan: Box::default() },
    ] {
        let result = cluster.block_on(token_client.request_node(2, request));
        assert_eq!(result, Err(ClientError::Request(RequestError::Unauthorized)));
    }
    let recovery = cluster.run_command(&format!("{command} --data-dir bursa-data/node-2"));
    recovery
        .assert_code(0)
        .assert_contains("not reached: node 0")
        .assert_contains("not reached: node 1");

    (0..2).for_each(|node| cluster.nodes.resume_node(node).unwrap());
    wait_until("every replica has stopped", || {
        let is_stopped = |node, shard| get_role(&cluster, node, shard) == Some(Role::Diverged);
        ALL_NODES.into_iter().all(|node| is_stopped(node, 0) && is_stopped(node, 1))
    });
    cluster.run_json("cluster recover-shard --all --accept-data-loss --node 2 --timeout 60s", 0);
    wait_until_healthy(&cluster);
    cluster
        .run_command("mint --to 1 --amount 1 --config leaked.toml")
        .assert_code(2)
        .assert_contains("revoked");
    assert_eq!(cluster.run_json("token list", 0)["tokens"].as_array().unwrap().len(), 1);

    // The retained histories outlast a restart, and go only when the operator deletes them.
    stop_nodes(&mut cluster, &ALL_NODES);
    start_nodes(&mut cluster, &ALL_NODES);
    wait_until_healthy(&cluster);
    cluster.run_command("status").assert_contains("bursa cluster retained show");
    let histories = cluster.run_json("cluster retained list", 0)["retained"].clone();
    let ids =
        Vec::from_iter(histories.as_array().unwrap().iter().map(|it| it["id"].as_str().unwrap()));
    assert_eq!(ids.len(), 2, "{histories}");
    settle_transfers(&cluster, &lost_transfers[..1]);
    for id in ids {
        let shown = cluster.run_json(&format!("cluster retained show {id}"), 0);
        let get_column = |name: &str| {
            json!(Vec::from_iter(shown["transfers"].as_array().unwrap().iter().map(|it| &it[name])))
        };
        assert_eq!(get_column("id"), list_ids(&lost_transfers));
        assert_eq!(get_column("status"), json!(["paid", "missing", "missing"]));
        let text = cluster.run_command(&format!("cluster retained show {id}"));
        text.assert_contains("REFUND_OF  LEG_INDEX  LEG_COUNT  REFERENCE");
        cluster.run_command(&format!("cluster retained delete {id}")).assert_code(1);
        cluster.run_json(&format!("cluster retained delete {id} --accept-data-loss"), 0);
    }
    assert_eq!(cluster.run_json("cluster retained list", 0)["retained"], json!([]));
}

#[test]
fn the_report_of_a_paused_leader_precedes_every_lost_transfer() {
    let (mut cluster, nodes) = start_cluster(6);
    let kept_transfers = settle_new_transfer(&cluster, 1, 3, 1);
    let [leader, first, second] = order_by_leadership(&cluster, nodes);
    cluster.nodes.pause_node(leader).unwrap();
    wait_until("another node leads", || {
        [first, second].into_iter().any(|node| get_role(&cluster, node, 1) == Some(Role::Leader))
    });
    // This waits in the paused leader's socket, and may end up in an entry that never commits.
    let operation = Operation::Ledger(LedgerOperation::Transfer {
        transfers: create_transfers(1, 3, 1, 1),
        wait: Wait::Saved,
    });
    let client = cluster.client.with_timeout(Duration::from_millis(100));
    cluster
        .block_on(client.request_node(leader, Request::Shard { shard: 1, operation }))
        .unwrap_err();
    let loss_time = SystemTime::now();
    settle_transfers(&cluster, &create_transfers(1, 3, 1, 30));
    [first, second].into_iter().for_each(|node| cluster.nodes.wipe_node(node).unwrap());
    cluster.nodes.resume_node(leader).unwrap();
    wait_until("the leader has stepped down", || {
        get_role(&cluster, leader, 1) == Some(Role::Candidate)
    });

    let report = &cluster.run_json(&cluster.append_lost_nodes(RECOVER), 0)["recovered"][0];
    let intact_until = humantime::parse_rfc3339(report["intact_until"].as_str().unwrap()).unwrap();
    assert!(intact_until < loss_time, "{report}");
    assert_eq!(report["intact_event_count"], kept_transfers.len());
    let cursor = report["intact_cursor"].as_str().unwrap();
    let page = cluster.block_on(cluster.client.get_event_page(1, cursor, 1)).unwrap();
    assert_eq!(page.content[0].index, 1);
}

#[test]
fn a_rolled_back_shard_serves_nothing_before_its_running_peer_has_answered() {
    // The second image is of height 0.
    for is_started_first in [true, false] {
        let directory = TestDirectory::init_cluster(6, &get_init_flags());
        let take_images =
            |directory: &TestDirectory| (0..6).for_each(|node| take_image(directory, node));
        take_images(&directory);
        let mut cluster = TestCluster::launch(directory);
        let nodes = cluster.client.get_map().get_replica_nodes(1).to_vec();
        if is_started_first {
            settle_new_transfer(&cluster, 1, 0, 1);
            take_all_images(&mut cluster);
        }
        let paid = settle_new_transfer(&cluster, 1, 0, 5)[0];
        let other_nodes = cluster.client.get_map().get_replica_nodes(0).to_vec();
        stop_nodes(&mut cluster, &nodes);
        stop_nodes(&mut cluster, &other_nodes);
        start_nodes(&mut cluster, &other_nodes);
        wait_until("shard 0 has a leader", || {
            let status = cluster.run_command("status --json").stdout;
            serde_json::from_str::<Value>(&status)
                .is_ok_and(|it| it["shards"][0]["leader"].is_u64())
        });
        restore_images(&mut cluster, &nodes);

        let reused = Transfer { amount: 9, ..paid };
        let client = cluster.client.with_timeout(Duration::from_secs(1));
        wait_until("status shows the rewind", || {
            let results = cluster.block_on(client.transfer(vec![reused], Wait::Saved)).unwrap();
            assert!(matches!(results[..], [TransferResult::Unknown { .. }]), "{results:?}");
            cluster.run_command("status").stdout.contains("shard 0 has seen it further ahead")
        });
        let refusal = cluster.run_command("cluster resume-pair 1 --all --timeout 1s");
        assert_ne!(refusal.code, 0);
        assert_eq!(cluster.run_json("status", 1)["shards"][1]["state"], "rewound");

        cluster.run_json(&cluster.append_lost_nodes(RECOVER), 0);
        let results = cluster.block_on(cluster.client.transfer(vec![reused], Wait::Saved)).unwrap();
        let reason = RejectReason::IdConflict;
        assert_eq!(results, [TransferResult::Rejected { reason, replayed: false }]);
        assert_eq!(cluster.get_balance(1), BALANCE - 5 - u64::from(is_started_first));
    }
}

#[test]
fn moved_copies_wait_for_one_command_and_keep_an_acknowledged_sign_up() {
    for command in ["resume-shard --all", "recover-shard --all --accept-data-loss"] {
        let (mut cluster, _) = start_cluster(3);
        let transfers = settle_new_transfer(&cluster, 1, 0, 5);
        let account = create_account(&cluster, "alice");
        stop_nodes(&mut cluster, &ALL_NODES);
        ALL_NODES.into_iter().for_each(|node| copy_state(&cluster, node));
        restore_copies(&mut cluster, &ALL_NODES[..2]);
        wait_for_status_note(&cluster, "No majority of the replicas");
        cluster
            .run_command("cluster resume-shard 1")
            .assert_code(1)
            .assert_contains("not reached: node 2");

        restore_copies(&mut cluster, &[2]);
        wait_for_status_note(&cluster, "shard 0, shard 1 run on copied files");
        cluster
            .run_command("status")
            .assert_code(1)
            .assert_contains("bursa cluster resume-shard --all");
        wait_until("the command succeeds", || {
            cluster.run_command(&format!("cluster {command} --timeout 60s")).code == 0
        });
        assert_eq!(create_account(&cluster, "alice"), account);
        assert_replayed(&cluster, &transfers);
        wait_until_healthy(&cluster);
        assert_eq!(cluster.run_json("cluster retained list", 0)["retained"], json!([]));
    }
}

#[test]
fn copies_of_what_init_wrote_start_without_an_operator() {
    let directory = TestDirectory::init_cluster(3, &get_init_flags());
    for node in ALL_NODES {
        let [state, original] =
            ["state", "original"].map(|name| get_node_path(&directory, node, name));
        fs::rename(&state, &original).unwrap();
        copy_files(&original, &state);
    }
    settle_new_transfer(&TestCluster::launch(directory), 1, 0, 5);
}

#[test]
fn a_client_ignores_the_map_of_a_removed_node_that_runs_on_restored_files() {
    let (mut cluster, _) = start_cluster(3);
    take_copies(&mut cluster, &ALL_NODES);
    for node in ALL_NODES {
        cluster.add_node();
        let command = format!("cluster drain-node {node} --timeout 60s");
        wait_until("the node is drained", || cluster.run_command(&command).code == 0);
        cluster.run_json(&format!("cluster remove-node {node}"), 0);
    }
    restore_copies(&mut cluster, &ALL_NODES);
    wait_until_healthy(&cluster);
    // Each command starts at a random endpoint. The restored nodes have the first map.
    for _ in 0..12 {
        cluster.run_json("transfer --from 1 --to 0 --amount 0.01", 0);
        let status: Value =
            serde_json::from_str(&cluster.run_command("status --json").stdout).unwrap();
        assert!(status["map_version"].as_u64().unwrap() > 1, "{status}");
    }
    // Leaderships may still be moving after the removals.
    assert_eq!(cluster.run_json("status --wait 60s", 0)["health"], "healthy");
}

#[test]
fn status_names_a_command_that_works_when_only_some_shards_were_moved() {
    let (mut cluster, nodes) = start_cluster(6);
    let transfers = settle_new_transfer(&cluster, 0, 1, 5);
    let moved_nodes = cluster.client.get_map().get_replica_nodes(0).to_vec();
    stop_nodes(&mut cluster, &[&moved_nodes, &nodes[1..]].concat());
    moved_nodes.iter().for_each(|&node| copy_state(&cluster, node));
    restore_copies(&mut cluster, &moved_nodes);
    wait_until("both shards wait", || {
        let status = cluster.run_command("status").stdout;
        status.contains("shard 0 run on copied files")
            && status.contains("shard 1 is up and intact")
    });
    assert!(!cluster.run_command("status").stdout.contains("resume-shard"));
    let command = "cluster recover-shard --all --accept-data-loss --timeout 60s";
    cluster.run_json(&cluster.append_lost_nodes(command), 0);
    assert_replayed(&cluster, &transfers);
}

#[test]
fn status_names_the_restore_when_a_shard_has_no_state_left() {
    let (mut cluster, nodes) = start_cluster(6);
    nodes.into_iter().for_each(|node| cluster.nodes.wipe_node(node).unwrap());
    start_nodes(&mut cluster, &nodes);
    wait_for_status_note(&cluster, "`bursa restore`");
}
