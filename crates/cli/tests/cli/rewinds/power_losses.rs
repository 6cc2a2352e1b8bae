//! What the operator sees and does after every node has lost power.

use super::*;

fn power_off_nodes(cluster: &mut TestCluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| cluster.nodes.pause_node(node).unwrap());
    stop_nodes(cluster, nodes);
    nodes.iter().for_each(|&node| cluster.nodes.erase_runtime_record(node).unwrap());
}

/// The leader's disk has the last transfer, but usually not yet the record of its commit.
#[test]
fn a_recovery_keeps_or_names_every_confirmed_transfer_on_the_surviving_disk() {
    let (mut cluster, nodes) = start_cluster(3);
    wait_until_healthy(&cluster);
    let leader = cluster.block_on(cluster.client.get_shard_status(1)).unwrap().leader;
    let transfer = settle_new_transfer(&cluster, 1, 3, 700)[0];
    power_off_nodes(&mut cluster, &nodes);
    nodes.iter().filter(|&&it| it != leader).for_each(|&it| cluster.nodes.wipe_node(it).unwrap());
    cluster.nodes.start_node(leader).unwrap();

    let command = "cluster recover-shard --all --accept-data-loss --timeout 60s";
    let output = cluster.run_command(&cluster.append_lost_nodes(command)).assert_code(0);
    let statuses = cluster.block_on(cluster.client.get_transfers(1, vec![transfer.id])).unwrap();
    if statuses[0].is_none() {
        output.assert_contains(&transfer.id.to_string());
        cluster.run_command("cluster recovery-report").assert_contains("retained show");
    }
}

#[test]
fn a_rebooted_shard_waits_for_its_witness_until_the_operator_declares_that_lost() {
    let (mut cluster, nodes) = start_cluster(6);
    let transfers = settle_new_transfer(&cluster, 1, 3, 700);
    power_off_nodes(&mut cluster, &[0, 1, 2, 3, 4, 5]);
    start_nodes(&mut cluster, &nodes);
    let note = "waiting for the witness of a rebooted majority: shard 1";
    wait_until("the status names the wait", || cluster.run_command("status").stdout.contains(note));
    cluster.run_command("balance 1 --timeout 8s").assert_code(4);

    cluster.run_command("cluster resume-shard 1").assert_code(1).assert_contains(note);
    let command = cluster.append_lost_nodes("cluster resume-shard --all");
    cluster.run_command(&command).assert_code(0).assert_contains("resumed shards [1]");
    assert_replayed(&cluster, &transfers);
}
