//! A drill on images of all disks saves a transfer, and one of its nodes then takes a live address.

use std::time::Duration;

use bursa_protocol::{Amount, NodeId, RecoveryPhase, Role, Wait};
use bursa_simulator::{Cluster, Stop};

use crate::scenario::{INITIAL_BALANCE, Scenario, is_committed, is_credited};
use crate::verification::{start_nodes, stop_nodes};

const ALL_NODES: [NodeId; 6] = [0, 1, 2, 3, 4, 5];

/// The checker has seen no transfer of the drill.
fn run_without_checker(cluster: &mut Cluster, end_time: Duration) {
    while cluster.step(end_time).is_some() {}
}

/// Returns the live cluster 10 s after the drill's follower of shard 0 has replaced its original.
fn move_drill_node(stop: Option<Stop>) -> Scenario {
    // Both have the same seed, and so the same disks.
    let [mut live, mut drill] = [(); 2].map(|()| Scenario::new(2, 6));
    stop_nodes(&mut drill, &ALL_NODES, Stop::Reboot);
    start_nodes(&mut drill, &ALL_NODES);
    drill.settle_new_transfers(0, 2, 1);
    drill.settle_new_transfers(1, 3, 1);
    drill.cluster.network.drops_pair_messages = true;
    let transfer = drill.create_transfer(0, 1, 500);
    drill.send_transfers(&[transfer], Wait::Saved);
    drill.wait_until(|it| is_committed(it, &transfer));
    drill.advance(Duration::from_millis(300));

    let is_follower = |&node: &NodeId| {
        drill.get_replica(node, 0).role == Role::Follower
            && live.cluster.find_leader(1) != Some(node)
    };
    let node = live.get_replica_nodes(0).into_iter().find(is_follower).unwrap();
    live.cluster.stop_node(node, Stop::Kill);
    drill.cluster.set_paused(node, true);
    let time = drill.get_time() + Duration::from_secs(1);
    [&mut live, &mut drill].into_iter().for_each(|it| run_without_checker(&mut it.cluster, time));
    live.cluster.swap_machine(&mut drill.cluster, node);
    live.cluster.set_paused(node, false);
    if let Some(stop) = stop {
        live.cluster.stop_node(node, stop);
        // It therefore stays unverified.
        let mut others = live.get_replica_nodes(0).into_iter().filter(|&other| other != node);
        live.cluster.stop_node(others.next_back().unwrap(), Stop::Kill);
        live.cluster.start_node(node);
    }
    run_without_checker(&mut live.cluster, time + Duration::from_secs(10));
    live
}

fn get_payee_balance(scenario: &Scenario) -> Amount {
    let leader = scenario.cluster.get_node(scenario.cluster.find_leader(1).unwrap()).unwrap();
    leader.get_ledger(1).unwrap().get_account(1).unwrap().balance
}

#[test]
fn a_drill_node_that_reboots_at_a_live_address_delivers_no_receipt() {
    assert_eq!(get_payee_balance(&move_drill_node(Some(Stop::Reboot))), INITIAL_BALANCE);
}

/// No destination can tell it from the last survivor of the live shard.
#[test]
#[should_panic(expected = "the drill's receipt was credited")]
fn known_issue_a_running_drill_node_that_takes_a_live_address_delivers_its_receipts() {
    let balance = get_payee_balance(&move_drill_node(None));
    assert_eq!(balance, INITIAL_BALANCE, "the drill's receipt was credited");
}

#[test]
fn the_credit_of_a_drills_receipt_stops_its_source_shard() {
    let harness = move_drill_node(None);
    let leader = harness.cluster.get_node(harness.cluster.find_leader(0).unwrap()).unwrap();
    let phase = leader.get_ledger(0).unwrap().get_recovery_phase();
    assert_eq!(phase, RecoveryPhase::Rewound { witness: 1 });
}

#[test]
fn a_verified_replica_delivers_no_receipt_before_a_new_commit() {
    let mut scenario = Scenario::new(2, 6);
    let nodes @ [first, second, survivor] = scenario.get_replica_nodes(0);
    scenario.cluster.network.drops_pair_messages = true;
    let transfer = scenario.create_transfer(0, 1, 500);
    scenario.send_transfers(&[transfer], Wait::Saved);
    scenario.advance(Duration::from_secs(1));
    stop_nodes(&mut scenario, &nodes, Stop::Reboot);
    start_nodes(&mut scenario, &nodes);
    scenario.step_until(|it| it.cluster.get_node(survivor).unwrap().is_verified());
    stop_nodes(&mut scenario, &[first, second], Stop::Kill);
    scenario.cluster.network.drops_pair_messages = false;
    scenario.advance(Duration::from_secs(5));
    assert!(scenario.cluster.find_leader(1).is_some() && !is_credited(&scenario, &transfer));

    start_nodes(&mut scenario, &[first, second]);
    scenario.wait_until(|it| is_credited(it, &transfer));
    scenario.assert_convergence();
}
