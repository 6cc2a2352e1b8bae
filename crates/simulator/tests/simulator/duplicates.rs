//! A paused machine that resumes after a copy or an image has run in its place.

use std::time::Duration;

use bursa_memory_storage::MemoryDisk;
use bursa_protocol::{NodeId, Role, Transfer};
use bursa_simulator::{Harness, Stop, SuspendedMachine};

use crate::scenario::{Scenario, TIMEOUT, create_options};
use crate::verification::{assert_no_leader, start_nodes, stop_nodes};

/// Changes the duplicate's disk, which starts as an image of the original's.
type PrepareDisk = fn(&MemoryDisk);

const IMAGE: PrepareDisk = |_| {};
const FILE_COPY: PrepareDisk = |disk| disk.copy_image(disk.get_image());
const IMAGE_WITHOUT_INODES: PrepareDisk = |disk| disk.set_failing_prefix(Some("node"));

/// Returns the original.
fn start_duplicate(
    scenario: &mut Scenario,
    node: NodeId,
    prepare: PrepareDisk,
) -> SuspendedMachine {
    let image = scenario.cluster.get_disk(node).get_image();
    let original = scenario.cluster.duplicate_machine(node, image);
    prepare(scenario.cluster.get_disk(node));
    scenario.cluster.start_node(node);
    original
}

fn wait_until_verified(scenario: &mut Scenario) {
    scenario.wait_until(|it| {
        it.find_unverified_node().is_none() && it.cluster.find_leader(0).is_some()
    });
}

/// The duplicate and `current` commit without `lagging`. Then `current` stops, and the original resumes.
/// Returns `[duplicated, current, lagging]`, of which the first has `index` in the placement.
fn resume_original(index: usize, prepare: PrepareDisk) -> (Scenario, [NodeId; 3], Vec<Transfer>) {
    let mut scenario = Scenario::new(1, 3);
    let mut nodes = scenario.get_replica_nodes(0);
    nodes.rotate_left(index);
    let [duplicated, current, lagging] = nodes;
    let mut original = start_duplicate(&mut scenario, duplicated, prepare);
    wait_until_verified(&mut scenario);
    scenario.cluster.stop_node(lagging, Stop::Kill);
    let transfers = scenario.settle_new_transfers(0, 1, 8);
    scenario.cluster.stop_node(current, Stop::Kill);
    scenario.cluster.swap_duplicate(&mut original);
    scenario.cluster.get_disk(duplicated).set_failing_prefix(None);
    (scenario, nodes, transfers)
}

#[test]
fn a_resumed_original_does_not_vote_even_after_a_restart() {
    for prepare in [IMAGE, FILE_COPY, IMAGE_WITHOUT_INODES] {
        for (index, is_restarted) in (0..3).flat_map(|index| [(index, false), (index, true)]) {
            let (mut scenario, [duplicated, current, lagging], transfers) =
                resume_original(index, prepare);
            if is_restarted {
                scenario.cluster.stop_node(duplicated, Stop::Kill);
            }
            start_nodes(&mut scenario, &[duplicated, lagging]);
            assert_no_leader(&mut scenario, 0);
            scenario.cluster.start_node(current);
            scenario.assert_replayed(&transfers);
            scenario.assert_convergence();
            // The shard then needs the original's vote.
            scenario.cluster.stop_node(current, Stop::Kill);
            scenario.assert_replayed(&transfers);
        }
    }
}

/// No voter can therefore have missed the duplicate, however slowly it starts.
#[test]
fn a_duplicate_does_not_serve_before_every_other_voter_has_registered_it() {
    for prepare in [IMAGE, FILE_COPY] {
        let mut scenario = Scenario::new(1, 3);
        let transfers = scenario.settle_new_transfers(0, 1, 8);
        scenario.cluster.stop_node(2, Stop::Kill);
        let mut original = start_duplicate(&mut scenario, 0, prepare);
        assert_no_leader(&mut scenario, 0);
        scenario.cluster.swap_duplicate(&mut original);
        scenario.assert_replayed(&transfers);
    }
}

#[test]
fn two_machines_that_alternate_lose_nothing() {
    for prepare in [IMAGE, FILE_COPY] {
        let mut scenario = Scenario::new(1, 3);
        let mut other = start_duplicate(&mut scenario, 0, prepare);
        let mut transfers = Vec::new();
        for lagging in [1, 2].repeat(3) {
            scenario.advance(Duration::from_secs(2));
            scenario.wait_until(Harness::is_healthy);
            scenario.cluster.set_isolated(lagging, true);
            transfers.extend(scenario.settle_new_transfers(0, 1, 8));
            scenario.cluster.set_isolated(3 - lagging, true);
            scenario.cluster.network.set_blocked(0, lagging, false);
            scenario.cluster.network.set_blocked(lagging, 0, false);
            scenario.cluster.swap_duplicate(&mut other);
            assert_no_leader(&mut scenario, 0);
            scenario.cluster.network.clear_faults();
        }
        scenario.assert_replayed(&transfers);
        scenario.assert_convergence();
    }
}

/// The peers then have incarnations that the original has never seen.
#[test]
fn an_original_is_verified_again_after_all_its_peers_have_rebooted() {
    let mut scenario = Scenario::new(1, 3);
    let mut original = start_duplicate(&mut scenario, 0, IMAGE);
    let transfers = scenario.settle_new_transfers(0, 1, 8);
    // The original does not know the new id of this replica either.
    stop_nodes(&mut scenario, &[2], Stop::Kill);
    scenario.cluster.get_disk(2).wipe();
    start_nodes(&mut scenario, &[2]);
    scenario.assert_convergence();
    stop_nodes(&mut scenario, &[1, 2], Stop::Reboot);
    start_nodes(&mut scenario, &[1, 2]);
    wait_until_verified(&mut scenario);
    scenario.cluster.swap_duplicate(&mut original);
    scenario.assert_replayed(&transfers);
    scenario.assert_convergence();
}

/// Two disks are then faulty. The logs look alike whether or not the wiped voter had the only copy.
#[test]
fn a_resumed_original_and_a_wiped_voter_wait_for_the_operator() {
    for wiped_index in [1, 2] {
        let (mut scenario, nodes, _) = resume_original(0, FILE_COPY);
        scenario.cluster.get_disk(nodes[wiped_index]).wipe();
        start_nodes(&mut scenario, &nodes);
        assert_no_leader(&mut scenario, 0);
        assert!(scenario.plan_recovery(0, &nodes).is_some_and(|it| !it.plan.is_lossless));
    }
}

/// The third voter has every commit.
#[test]
#[should_panic(expected = "the shard has no leader, although no commit is lost")]
fn known_issue_a_resumed_original_and_a_wiped_voter_stop_their_shard() {
    let (mut scenario, nodes @ [_, _, lagging], _) = resume_original(0, FILE_COPY);
    scenario.cluster.get_disk(lagging).wipe();
    start_nodes(&mut scenario, &nodes);
    scenario.advance(TIMEOUT);
    let leader = scenario.cluster.find_leader(0);
    assert!(leader.is_some(), "the shard has no leader, although no commit is lost");
}

#[test]
fn two_resumed_originals_do_not_serve_with_a_voter_that_has_seen_their_duplicates() {
    let mut scenario = Scenario::new(1, 3);
    let mut originals = [0, 1].map(|node| {
        let original = start_duplicate(&mut scenario, node, FILE_COPY);
        wait_until_verified(&mut scenario);
        original
    });
    scenario.cluster.set_isolated(2, true);
    scenario.settle_new_transfers(0, 1, 8);
    scenario.cluster.set_isolated(2, false);
    // The two would serve until either hears of node 2.
    scenario.cluster.network.set_blocked(0, 1, true);
    scenario.cluster.network.set_blocked(1, 0, true);
    originals.iter_mut().for_each(|original| scenario.cluster.swap_duplicate(original));
    scenario.advance(Duration::from_secs(3));
    scenario.cluster.network.clear_faults();
    assert_no_leader(&mut scenario, 0);
}

/// The leader's next heartbeat announces a commit that only the duplicate has acknowledged.
#[test]
fn a_resumed_original_of_two_voters_catches_up() {
    for gap in [0, 200, 3000].map(Duration::from_millis) {
        let mut scenario = Scenario::new(1, 2);
        let follower = 1 - scenario.cluster.find_leader(0).unwrap();
        let mut original = start_duplicate(&mut scenario, follower, IMAGE);
        let transfers = scenario.settle_new_transfers(0, 1, 1);
        scenario.cluster.stop_node(follower, Stop::Kill);
        scenario.advance(gap);
        scenario.cluster.swap_duplicate(&mut original);
        scenario.assert_replayed(&transfers);
        scenario.assert_convergence();
    }
}

/// The follower's original hears from the leader's duplicate, and `gap` later from its original.
#[test]
fn two_resumed_originals_do_not_serve_once_either_has_heard_from_a_duplicate() {
    for gap in [150, 200, 250, 300].map(Duration::from_millis) {
        let mut scenario = Scenario::new(1, 2);
        let mut originals = [0, 1].map(|node| start_duplicate(&mut scenario, node, IMAGE));
        scenario.settle_new_transfers(0, 1, 1);
        let leader = scenario.cluster.find_leader(0).unwrap();
        scenario.cluster.network.control_only_sender = Some(leader);
        scenario.cluster.swap_duplicate(&mut originals[1 - leader as usize]);
        scenario.advance(gap);
        scenario.cluster.swap_duplicate(&mut originals[leader as usize]);
        scenario.cluster.network.clear_faults();
        assert_no_leader(&mut scenario, 0);
    }
}

/// The drill has rebooted images of all nodes, so that its incarnations exceed the live ones.
#[test]
fn a_node_from_a_drill_on_disk_images_costs_the_live_voters_no_vote() {
    for stop in [Stop::Kill, Stop::Reboot] {
        let [mut scenario, mut drill] =
            [(); 2].map(|()| Scenario::with_options(create_options(1, 3)));
        stop_nodes(&mut drill, &[0, 1, 2], Stop::Reboot);
        start_nodes(&mut drill, &[0, 1, 2]);
        drill.wait_until(Harness::is_healthy);
        drill.cluster.stop_node(2, stop);
        scenario.cluster.stop_node(2, Stop::Kill);
        scenario.advance(drill.get_time() - scenario.get_time());

        let get_live_roles = |scenario: &Scenario| {
            [0, 1].map(|node| scenario.get_replica(node, 0)).map(|it| (it.role, it.term))
        };
        let roles = get_live_roles(&scenario);

        // The checker would refuse the drill's entries, so the cluster runs without it.
        let cluster = &mut scenario.cluster;
        cluster.swap_machine(&mut drill.cluster, 2);
        cluster.start_node(2);
        let limit = cluster.get_time() + Duration::from_secs(20);
        while cluster.step(limit).is_some() {}
        assert_eq!(get_live_roles(&scenario), roles, "after {stop:?}");
        assert!(roles.iter().any(|&(role, _)| role == Role::Leader));
        assert_eq!(scenario.get_replica(2, 0).leader, None);
    }
}
