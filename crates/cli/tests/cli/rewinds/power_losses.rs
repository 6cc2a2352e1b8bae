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
