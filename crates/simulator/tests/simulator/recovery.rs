//! Nodes that return with empty, old or damaged disks.

use std::collections::BTreeSet;
use std::time::Duration;

use bursa_memory_storage::{CopyMode, DiskImage, MemoryDisk};
use bursa_protocol::{
    HistoryQuery, LogCondition, NodeId, Operation, Response, Role, Transfer, TransferResult, Wait,
};
use bursa_simulator::{ClusterOptions, Loss, Stop, create_transfer_operation};
use bursa_storage::{BLOCK_BYTES, Disk, OpenMode, parse_segment_name, read_file};

use crate::membership::update_map;
use crate::rewinds::assert_recovery;
use crate::scenario::{INITIAL_BALANCE, Scenario, create_options, is_committed};

/// A transfer is committed on A and B only. A and B are stopped, and C runs.
struct MinorityCommit {
    scenario: Scenario,
    a: NodeId,
    b: NodeId,
    transfer: Transfer,
    /// B's disk before the transfer.
    old_image: DiskImage,
}

impl MinorityCommit {
    fn new() -> Self {
        let mut options = create_options(1, 3);
        // No snapshot may make the last WAL record obsolete.
        options.node.wal_bytes_max = u64::MAX / 2;
        let mut scenario = Scenario::with_options(options);
        let [a, b, c] = scenario.get_replica_nodes(0);
        scenario.settle_new_transfers(0, 1, 40);
        let old_image = scenario.cluster.get_disk(b).get_image();
        // C persists how far B's disk has come since the image.
        scenario.advance(Duration::from_secs(1));

        scenario.cluster.set_isolated(c, true);
        let transfer = scenario.settle_new_transfers(0, 2, 1)[0];
        scenario.cluster.stop_node(a, Stop::PowerLoss);
        scenario.cluster.stop_node(b, Stop::Kill);
        scenario.cluster.set_isolated(c, false);
        Self { scenario, a, b, transfer, old_image }
    }

    fn get_disk_of_b(&self) -> &MemoryDisk {
        self.scenario.cluster.get_disk(self.b)
    }

    /// `distance` is the number of nonzero bytes that follow the inverted one.
    fn invert_wal_byte_of_b(&self, mut distance: usize) {
        let disk = self.get_disk_of_b();
        // The files are numbered in log order, since none has been reused.
        let files = disk.list_files().unwrap().into_iter().filter(|file| file.starts_with("wal-0"));
        let is_damaged = files.rev().any(|file| {
            let mut is_damaged = false;
            let invert_byte = |bytes: &mut [u8]| {
                let mut candidates =
                    Vec::from_iter(bytes.iter_mut().rev().filter(|byte| **byte != 0));
                match candidates.get_mut(distance) {
                    Some(byte) => (**byte, is_damaged) = (!**byte, true),
                    None => distance -= candidates.len(),
                }
            };
            disk.corrupt_file(&file, invert_byte).unwrap();
            is_damaged
        });
        assert!(is_damaged);
    }

    /// Erases what B's WAL got after `old_image`, which includes the transfer.
    fn erase_last_appends_of_b(&self) {
        let is_data_file = |file: &str| file.starts_with("wal-0");
        self.get_disk_of_b().copy_files(&self.old_image, CopyMode::REPLACE_ALL, is_data_file);
    }

    #[track_caller]
    fn assert_no_election_until_a_returns(mut self) {
        self.scenario.cluster.start_node(self.b);
        assert_no_election(&mut self.scenario);
        self.scenario.cluster.start_node(self.a);
        self.assert_intact();
        self.scenario.assert_convergence();
    }

    #[track_caller]
    fn assert_intact(&mut self) {
        assert_eq!(self.scenario.get_balance(2), INITIAL_BALANCE + 1);
        self.scenario.assert_replayed(&[self.transfer]);
    }
}

#[track_caller]
fn assert_no_election(scenario: &mut Scenario) {
    for _ in 0..300 {
        scenario.advance(Duration::from_millis(100));
        assert_eq!(scenario.cluster.find_leader(0), None);
    }
    assert!(scenario.plan_recovery(0, &[0, 1, 2]).is_some(), "recovery is refused");
}

/// Also erases the start of the WAL, from which the state could be rebuilt.
fn erase_snapshot(disk: &MemoryDisk) {
    disk.lose_file("snapshot-0");
    disk.corrupt_file("wal-000000", |bytes| bytes[..BLOCK_BYTES].fill(0)).unwrap();
}

#[test]
fn a_wiped_replica_does_not_elect() {
    let commit = MinorityCommit::new();
    commit.get_disk_of_b().wipe();
    commit.assert_no_election_until_a_returns();
}

#[test]
fn a_replica_with_old_files_does_not_elect() {
    let commit = MinorityCommit::new();
    commit.get_disk_of_b().copy_image(commit.old_image.clone());
    commit.assert_no_election_until_a_returns();
}

#[test]
fn a_replica_on_a_rolled_back_device_does_not_elect() {
    let commit = MinorityCommit::new();
    commit.get_disk_of_b().restore_image(commit.old_image.clone());
    commit.assert_no_election_until_a_returns();
}

/// A replica may vote despite a damaged record that it can do without.
#[test]
fn no_damaged_byte_of_the_last_records_loses_a_commit() {
    let mut leaderless_count = 0;
    for distance in (0..400).step_by(10) {
        let mut commit = MinorityCommit::new();
        commit.invert_wal_byte_of_b(distance);
        commit.scenario.cluster.start_node(commit.b);
        commit.scenario.advance(Duration::from_secs(30));
        match commit.scenario.cluster.find_leader(0) {
            Some(_) => commit.assert_intact(),
            None => leaderless_count += 1,
        }
        commit.scenario.cluster.start_node(commit.a);
        commit.assert_intact();
        commit.scenario.assert_convergence();
    }
    assert!(leaderless_count > 0, "no damage was in the transfer's entry");
}

#[test]
fn a_replica_that_lost_its_last_appends_does_not_elect() {
    let commit = MinorityCommit::new();
    commit.erase_last_appends_of_b();
    commit.assert_no_election_until_a_returns();
}

#[test]
fn a_replica_that_does_not_know_its_last_record_does_not_elect() {
    let commit = MinorityCommit::new();
    commit.erase_last_appends_of_b();
    commit.get_disk_of_b().lose_file("wal-bounds");
    commit.assert_no_election_until_a_returns();
}

#[test]
fn a_replica_with_a_damaged_snapshot_and_last_record_does_not_elect() {
    let commit = MinorityCommit::new();
    commit.erase_last_appends_of_b();
    erase_snapshot(commit.get_disk_of_b());
    commit.assert_no_election_until_a_returns();
}

#[test]
fn a_replica_without_a_snapshot_passes_its_entries_on_and_then_votes() {
    let mut commit = MinorityCommit::new();
    erase_snapshot(commit.get_disk_of_b());
    commit.scenario.cluster.start_node(commit.b);
    commit.assert_intact();
    commit.scenario.cluster.start_node(commit.a);
    commit.scenario.assert_convergence();
}

/// B loses the membership with its snapshot, and its placement omits C, the only possible leader.
/// Returns the stopped voters, of which the last is no longer placed, then the node that is to replace
/// it, and the transfers that it lacks.
fn stop_voters_before_replacement() -> (Scenario, [NodeId; 4], Vec<Transfer>) {
    let mut options = create_options(1, 4);
    options.node.wal_bytes_max = u64::MAX / 2;
    let mut scenario = Scenario::with_options(options);
    let [a, b, c] = scenario.get_replica_nodes(0);
    let spare = scenario.cluster.get_node_ids().find(|node| ![a, b, c].contains(node)).unwrap();
    scenario.settle_new_transfers(0, 1, 40);
    scenario.cluster.stop_node(c, Stop::Kill);
    scenario.cluster.stop_node(spare, Stop::Kill);
    update_map(&mut scenario, |map| map.placement[0] = vec![a, b, spare]);
    let transfers = scenario.settle_new_transfers(0, 2, 1);
    // B persists the new map.
    scenario.advance(Duration::from_secs(1));
    scenario.cluster.stop_node(a, Stop::Kill);
    scenario.cluster.stop_node(b, Stop::Kill);
    (scenario, [a, b, c, spare], transfers)
}

/// Only that voter still knows the membership.
#[test]
fn replicas_without_snapshots_are_verified_by_a_voter_outside_the_placement() {
    let (mut scenario, nodes @ [a, b, ..], transfers) = stop_voters_before_replacement();
    for node in [a, b] {
        scenario.cluster.stop_node(node, Stop::Reboot);
        erase_snapshot(scenario.cluster.get_disk(node));
    }
    nodes.into_iter().for_each(|node| scenario.cluster.start_node(node));
    scenario.assert_replayed(&transfers);
    scenario.assert_convergence();
}

#[test]
fn a_replica_without_a_snapshot_passes_its_entries_to_a_voter_outside_the_placement() {
    let (mut scenario, [a, b, c, spare], transfers) = stop_voters_before_replacement();
    erase_snapshot(scenario.cluster.get_disk(b));

    scenario.cluster.start_node(b);
    scenario.cluster.start_node(c);
    scenario.wait_until(|harness| harness.cluster.find_leader(0) == Some(c));
    scenario.assert_replayed(&transfers);
    scenario.cluster.start_node(a);
    scenario.cluster.start_node(spare);
    scenario.assert_convergence();
}

#[test]
fn a_replica_with_an_earlier_gap_is_repaired_by_one_that_lags() {
    let mut commit = MinorityCommit::new();
    commit.get_disk_of_b().lose_file("wal-000000");
    commit.scenario.cluster.start_node(commit.b);
    commit.assert_intact();
    commit.scenario.cluster.start_node(commit.a);
    commit.scenario.assert_convergence();
}

/// Stops `leader`, and delays the election by isolating `voter`, whose log must be in `condition`.
#[track_caller]
fn assert_recovery_refused_during_election(
    scenario: &mut Scenario,
    [leader, voter]: [NodeId; 2],
    condition: LogCondition,
) {
    scenario.cluster.stop_node(leader, Stop::PowerLoss);
    scenario.cluster.set_isolated(voter, true);
    scenario.advance(Duration::from_secs(10));
    assert_eq!(scenario.get_replica(voter, 0).log_end.map(|end| end.condition), Some(condition));
    assert_eq!(scenario.plan_recovery(0, &[0, 1, 2]), None);
    scenario.cluster.network.clear_faults();
    scenario.settle_new_transfers(0, 1, 1);
}

#[test]
fn a_compared_copy_completes_a_majority_that_needs_no_recovery() {
    let mut scenario = Scenario::new(1, 3);
    let [leader, voter, _] = scenario.get_replica_nodes(0);
    scenario.cluster.stop_node(voter, Stop::Reboot);
    scenario.settle_new_transfers(0, 1, 8);
    let disk = scenario.cluster.get_disk(voter);
    disk.copy_image(disk.get_image());
    scenario.cluster.network.control_only_receiver = Some(voter);
    scenario.cluster.start_node(voter);
    scenario.wait_until(|harness| {
        harness.get_replicas(0).iter().any(|(node, it)| (*node, it.role) == (voter, Role::Follower))
    });
    scenario.advance(Duration::from_millis(500));
    assert_recovery_refused_during_election(&mut scenario, [leader, voter], LogCondition::Copied);
}

#[test]
fn a_replica_with_a_log_gap_completes_a_majority_that_needs_no_recovery() {
    let mut options = create_options(1, 3);
    options.node.wal_bytes_max = u64::MAX / 2;
    let mut scenario = Scenario::with_options(options);
    let [leader, voter, _] = scenario.get_replica_nodes(0);
    scenario.settle_new_transfers(0, 1, 40);
    scenario.advance(Duration::from_secs(1));
    scenario.cluster.stop_node(voter, Stop::Kill);
    scenario.settle_new_transfers(0, 1, 1);
    scenario.cluster.get_disk(voter).lose_file("wal-000000");
    scenario.cluster.start_node(voter);
    let nodes = [leader, voter];
    assert_recovery_refused_during_election(&mut scenario, nodes, LogCondition::Incomplete);
}

/// Each start with a gap enters a new term, which deposes a leader and ends a pre-vote.
#[test]
fn repeated_restarts_of_a_replica_with_a_log_gap_delay_no_election() {
    for (restarts_leader, outage_max_ms) in [(false, 100), (true, 2000)] {
        let mut options = create_options(1, 3);
        (options.node.wal_bytes_max, options.node.log_cache_bytes) = (u64::MAX / 2, 8192);
        let mut scenario = Scenario::with_options(options);
        let [leader, _, voter] = scenario.get_replica_nodes(0);
        let transfers = scenario.settle_new_transfers(0, 1, 40);
        scenario.advance(Duration::from_secs(1));
        scenario.cluster.stop_node(voter, Stop::Kill);
        scenario.settle_new_transfers(0, 1, 400);
        scenario.advance(Duration::from_secs(10));
        scenario.cluster.get_disk(voter).lose_file("wal-000000");
        // No snapshot arrives, so every start finds the same gap.
        scenario.cluster.network.control_only_receiver = Some(voter);
        let mut last_leader_time = scenario.get_time();
        for restart_index in 0..40 {
            scenario.cluster.stop_node(voter, Stop::Kill);
            scenario.cluster.start_node(voter);
            if restarts_leader && restart_index == 0 {
                scenario.cluster.stop_node(leader, Stop::Kill);
            } else if restarts_leader && restart_index == 2 {
                scenario.cluster.start_node(leader);
            }
            for _ in 0..25 {
                scenario.advance(Duration::from_millis(10));
                if scenario.cluster.find_leader(0).is_some() {
                    last_leader_time = scenario.get_time();
                }
                let outage_ms = (scenario.get_time() - last_leader_time).as_millis();
                assert!(outage_ms <= outage_max_ms, "no leader for {outage_ms} ms");
            }
        }
        scenario.cluster.network.clear_faults();
        scenario.assert_replayed(&transfers);
        scenario.assert_convergence();
    }
}

/// Returns each block of the WAL's data files that is not empty, as its file and its index.
fn list_wal_blocks(disk: &MemoryDisk) -> BTreeSet<(String, usize)> {
    let mut blocks = BTreeSet::new();
    for name in disk.list_files().unwrap().into_iter().filter(|name| name.starts_with("wal-0")) {
        let file = disk.open_file(&name, OpenMode::Cached).unwrap();
        let mut bytes = vec![0; file.get_length().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        let used = bytes.chunks(BLOCK_BYTES).enumerate().filter(|(_, it)| *it != [0; BLOCK_BYTES]);
        blocks.extend(used.map(|(index, _)| (name.clone(), index)));
    }
    blocks
}

fn erase_wal_blocks(disk: &MemoryDisk, blocks: BTreeSet<(String, usize)>) {
    for (name, index) in blocks {
        disk.corrupt_file(&name, |bytes| bytes[index * BLOCK_BYTES..][..BLOCK_BYTES].fill(0))
            .unwrap();
    }
}

/// Kills `node`, and erases the blocks that its WAL has beside `earlier_blocks`.
fn erase_later_appends(
    scenario: &mut Scenario,
    node: NodeId,
    earlier_blocks: &BTreeSet<(String, usize)>,
) {
    scenario.cluster.stop_node(node, Stop::Kill);
    let disk = scenario.cluster.get_disk(node);
    erase_wal_blocks(disk, &list_wal_blocks(disk) - earlier_blocks);
}

fn create_options_without_snapshots() -> ClusterOptions {
    let mut options = create_options(1, 3);
    (options.node.wal_bytes_max, options.node.log_cache_bytes) = (64 << 20, 1 << 20);
    options
}

/// Each lost end is above the other replica's readable log, but they share no entry.
#[test]
fn two_leaders_that_each_lost_an_unreplicated_end_give_both_up() {
    let mut scenario = Scenario::with_options(create_options_without_snapshots());
    let nodes @ [first_leader, second_leader, follower] = scenario.get_replica_nodes(0);
    let transfers = scenario.settle_new_transfers(0, 1, 5);
    scenario.get_balance(0);
    scenario.cluster.set_isolated(first_leader, true);
    scenario.advance(Duration::from_millis(10));
    let earlier_blocks = nodes.map(|node| list_wal_blocks(scenario.cluster.get_disk(node)));
    let uncommitted = scenario.create_transfers(0, 1, 1);
    scenario.send_to_node(first_leader, 0, create_transfer_operation(uncommitted, Wait::Saved));
    scenario.cluster.network.control_only_sender = Some(second_leader);
    scenario.step_until(|harness| harness.cluster.find_leader(0) == Some(second_leader));
    scenario.advance(Duration::from_millis(10));

    erase_later_appends(&mut scenario, first_leader, &earlier_blocks[0]);
    erase_later_appends(&mut scenario, second_leader, &earlier_blocks[1]);
    scenario.cluster.stop_node(follower, Stop::Kill);
    scenario.cluster.network.clear_faults();
    nodes.into_iter().for_each(|node| scenario.cluster.start_node(node));
    scenario.assert_replayed(&transfers);
    scenario.assert_convergence();
}

/// The lost end of the second leader starts with a commit that only the first one shared.
#[test]
fn two_leaders_that_lost_a_shared_commit_elect_no_leader() {
    let mut scenario = Scenario::with_options(create_options_without_snapshots());
    let nodes @ [first_leader, second_leader, follower] = scenario.get_replica_nodes(0);
    scenario.get_balance(0);
    scenario.cluster.set_isolated(follower, true);
    scenario.advance(Duration::from_millis(10));
    let earlier_blocks = nodes.map(|node| list_wal_blocks(scenario.cluster.get_disk(node)));
    let transfer = scenario.create_transfer(0, 1, 1);
    scenario.send_transfers(&[transfer], Wait::Saved);
    scenario.step_until(|harness| is_committed(harness, &transfer));
    erase_later_appends(&mut scenario, first_leader, &earlier_blocks[0]);
    scenario.cluster.set_isolated(follower, false);
    scenario.cluster.network.control_only_sender = Some(second_leader);
    scenario.step_until(|harness| {
        harness.get_replicas(0).iter().any(|(_, replica)| replica.role == Role::Leader)
    });
    scenario.advance(Duration::from_millis(10));
    erase_later_appends(&mut scenario, second_leader, &earlier_blocks[1]);
    scenario.cluster.network.clear_faults();
    [first_leader, second_leader].into_iter().for_each(|node| scenario.cluster.start_node(node));
    assert_no_election(&mut scenario);
}

/// The rebooted replica's floor includes entries that only a damaged log has. Neither of the two has a
/// snapshot to apply them to, so the third replica must fetch them.
#[test]
fn the_only_replica_with_a_snapshot_fetches_the_log_up_to_the_floor_of_a_peer() {
    let mut options = create_options_without_snapshots();
    options.node.leader.pipelined_records_min = 1;
    let mut scenario = Scenario::with_options(options);
    let nodes @ [leader, follower, rebooted_node] = scenario.get_replica_nodes(0);
    let transfers = scenario.settle_new_transfers(0, 1, 5);
    scenario.get_balance(0);
    scenario.cluster.network.control_only_sender = Some(leader);
    let mut earlier_blocks = BTreeSet::new();
    for _ in 0..2 {
        earlier_blocks = list_wal_blocks(scenario.cluster.get_disk(leader));
        let uncommitted = scenario.create_transfers(0, 1, 1);
        scenario.send_transfers(&uncommitted, Wait::Saved);
        scenario.advance(Duration::from_millis(50));
        assert_ne!(list_wal_blocks(scenario.cluster.get_disk(leader)), earlier_blocks);
    }
    scenario.cluster.stop_node(rebooted_node, Stop::Reboot);
    scenario.cluster.stop_node(follower, Stop::Kill);
    scenario.cluster.network.clear_faults();
    erase_later_appends(&mut scenario, leader, &earlier_blocks);
    for node in [leader, rebooted_node] {
        erase_snapshot(scenario.cluster.get_disk(node));
    }
    nodes.into_iter().for_each(|node| scenario.cluster.start_node(node));
    scenario.assert_replayed(&transfers);
    scenario.assert_convergence();
}

/// The same disks result if the stale replica never had the entry, which is then uncommitted.
#[test]
fn a_lost_end_is_not_given_up_on_the_answer_of_a_stale_replica() {
    let mut scenario = Scenario::with_options(create_options_without_snapshots());
    let [leader, stale_node, follower] = scenario.get_replica_nodes(0);
    scenario.get_balance(0);
    scenario.cluster.set_isolated(follower, true);
    scenario.advance(Duration::from_millis(10));
    let earlier_blocks = list_wal_blocks(scenario.cluster.get_disk(leader));
    let old_image = scenario.cluster.get_disk(stale_node).get_image();
    let transfer = scenario.create_transfer(0, 1, 1);
    scenario.send_transfers(&[transfer], Wait::Saved);
    scenario.step_until(|harness| is_committed(harness, &transfer));
    erase_later_appends(&mut scenario, leader, &earlier_blocks);
    scenario.cluster.stop_node(stale_node, Stop::Kill);
    scenario.cluster.get_disk(stale_node).copy_image(old_image);
    scenario.cluster.set_isolated(follower, false);
    [leader, stale_node].into_iter().for_each(|node| scenario.cluster.start_node(node));
    assert_no_election(&mut scenario);
}

/// The two also lose the file that records their ends. The third replica has every entry.
#[test]
#[should_panic(expected = "the shard has no leader, although no commit is lost")]
fn known_issue_two_wals_that_lost_their_last_appends_stop_the_shard_beside_an_intact_one() {
    let mut scenario = Scenario::with_options(create_options_without_snapshots());
    let [_, followers @ ..] = scenario.get_replica_nodes(0);
    let earlier_blocks = followers.map(|node| list_wal_blocks(scenario.cluster.get_disk(node)));
    scenario.settle_new_transfers(0, 1, 5);
    for (node, earlier_blocks) in followers.into_iter().zip(&earlier_blocks) {
        erase_later_appends(&mut scenario, node, earlier_blocks);
        scenario.cluster.get_disk(node).lose_file("wal-bounds");
    }
    scenario.advance(Duration::from_secs(3));
    followers.into_iter().for_each(|node| scenario.cluster.start_node(node));
    scenario.advance(Duration::from_secs(30));
    let leader = scenario.cluster.find_leader(0);
    assert!(leader.is_some(), "the shard has no leader, although no commit is lost");
}

/// No runtime record survives, so only the synced end tells that damage from a torn write.
#[test]
fn damage_to_both_copies_of_the_last_commit_before_a_power_loss_stops_the_shard() {
    let mut scenario = Scenario::with_options(create_options_without_snapshots());
    let [leader, follower, lagging_node] = scenario.get_replica_nodes(0);
    scenario.get_balance(0);
    scenario.cluster.set_isolated(lagging_node, true);
    scenario.advance(Duration::from_millis(10));
    let holders = [leader, follower];
    let earlier_blocks = holders.map(|node| list_wal_blocks(scenario.cluster.get_disk(node)));
    let transfer = scenario.create_transfer(0, 1, 1);
    scenario.send_transfers(&[transfer], Wait::Saved);
    scenario.step_until(|harness| is_committed(harness, &transfer));
    for (node, earlier_blocks) in holders.into_iter().zip(&earlier_blocks) {
        scenario.cluster.stop_node(node, Stop::PowerLoss);
        let disk = scenario.cluster.get_disk(node);
        erase_wal_blocks(disk, &list_wal_blocks(disk) - earlier_blocks);
    }
    scenario.cluster.set_isolated(lagging_node, false);
    holders.into_iter().for_each(|node| scenario.cluster.start_node(node));
    assert_no_election(&mut scenario);
}

/// The only snapshot precedes the replacement of both followers. Its replica must apply those
/// changes before it knows whom to ask about the lost end of its log, which `append_uncommitted`
/// writes on the leader alone. Returns the restarted cluster and its confirmed transfers.
fn damage_logs_after_membership_changes(
    append_uncommitted: fn(&mut Scenario, [NodeId; 3]),
) -> (Scenario, Vec<Transfer>) {
    let mut scenario = Scenario::with_options(create_options_without_snapshots());
    let nodes @ [leader, followers @ ..] = scenario.get_replica_nodes(0);
    let disk = scenario.cluster.get_disk(leader).clone();
    let transfers = scenario.settle_new_transfers(0, 1, 5);
    for node in followers {
        scenario.cluster.stop_node(node, Stop::Kill);
        scenario.cluster.get_disk(node).wipe();
        scenario.cluster.start_node(node);
        scenario.assert_convergence();
    }
    let earlier_blocks = list_wal_blocks(&disk);
    scenario.advance(Duration::from_secs(1));
    let mut lost_blocks = &list_wal_blocks(&disk) - &earlier_blocks;
    scenario.cluster.stop_node(followers[0], Stop::Kill);
    scenario.cluster.get_disk(followers[0]).wipe();
    scenario.cluster.start_node(followers[0]);
    scenario.assert_convergence();

    scenario.get_balance(0);
    followers.into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    let earlier_blocks = list_wal_blocks(&disk);
    append_uncommitted(&mut scenario, nodes);
    scenario.advance(Duration::from_millis(50));
    nodes.into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    lost_blocks.append(&mut (&list_wal_blocks(&disk) - &earlier_blocks));
    erase_wal_blocks(&disk, lost_blocks);
    followers.into_iter().for_each(|node| erase_snapshot(scenario.cluster.get_disk(node)));
    (0..3).for_each(|node| scenario.cluster.start_node(node));
    (scenario, transfers)
}

#[test]
fn a_repaired_log_with_membership_changes_gives_up_its_uncommitted_end() {
    let (mut scenario, transfers) = damage_logs_after_membership_changes(|scenario, _| {
        let uncommitted = scenario.create_transfers(0, 1, 1);
        scenario.send_transfers(&uncommitted, Wait::Saved);
    });
    scenario.assert_replayed(&transfers);
    scenario.assert_convergence();
}

/// The isolation delays the repair, as it delays the election in `assert_recovery_refused_during_election`.
#[test]
fn a_shard_whose_replicas_have_yet_to_repair_their_logs_needs_no_recovery() {
    let (mut scenario, transfers) = damage_logs_after_membership_changes(|scenario, _| {
        let uncommitted = scenario.create_transfers(0, 1, 1);
        scenario.send_transfers(&uncommitted, Wait::Saved);
    });
    (0..3).for_each(|node| scenario.cluster.set_isolated(node, true));
    scenario.advance(Duration::from_secs(10));
    let plan = scenario.plan_recovery(0, &[0, 1, 2]);
    scenario.cluster.network.clear_faults();
    scenario.assert_replayed(&transfers);
    assert_eq!(plan, None, "the survey allows the recovery of a shard that repairs itself");
}

/// The leader wins another term, but none of its appends arrives.
fn damage_logs_that_all_lack_their_last_term() -> (Scenario, Vec<Transfer>) {
    let (mut scenario, transfers) =
        damage_logs_after_membership_changes(|scenario, [leader, follower, _]| {
            let term = scenario.get_replica(leader, 0).term;
            scenario.cluster.network.control_only_sender = Some(leader);
            scenario.wait_until(|harness| harness.cluster.find_leader(0).is_none());
            scenario.cluster.start_node(follower);
            scenario.step_until(|harness| harness.cluster.find_leader(0) == Some(leader));
            assert!(scenario.get_replica(leader, 0).term > term);
        });
    scenario.cluster.network.clear_faults();
    scenario.advance(Duration::from_secs(30));
    (scenario, transfers)
}

#[test]
#[should_panic(expected = "the shard has no leader, although no commit is lost")]
fn known_issue_damaged_logs_that_all_lack_their_last_term_elect_no_leader() {
    let (scenario, _) = damage_logs_that_all_lack_their_last_term();
    let leader = scenario.cluster.find_leader(0);
    assert!(leader.is_some(), "the shard has no leader, although no commit is lost");
}

#[test]
fn a_log_repair_that_cannot_advance_prevents_no_recovery() {
    let (mut scenario, transfers) = damage_logs_that_all_lack_their_last_term();
    scenario.expect_loss([0], Loss::Noticed).unwrap();
    for _ in 0..20 {
        scenario.advance(Duration::from_millis(70));
        assert!(scenario.plan_recovery(0, &[0, 1, 2]).is_some(), "{:?}", scenario.get_replicas(0));
    }
    assert_recovery(&mut scenario);
    scenario.assert_replayed(&transfers);
}

#[test]
fn a_replica_started_with_recover_does_not_elect() {
    let mut commit = MinorityCommit::new();
    commit.scenario.cluster.recover_node(commit.b);
    commit.assert_no_election_until_a_returns();
}

#[test]
fn a_plain_restart_elects() {
    let mut commit = MinorityCommit::new();
    commit.scenario.cluster.start_node(commit.b);
    commit.assert_intact();
    assert_eq!(commit.scenario.cluster.find_leader(0), Some(commit.b));
}

#[test]
fn a_rebuilt_leader_knows_every_old_id() {
    let mut scenario = Scenario::new(2, 3);
    let transfers = scenario.settle_new_transfers(0, 1, 400);
    let [leader, ..] = scenario.get_replica_nodes(0);
    scenario.cluster.stop_node(leader, Stop::Kill);
    scenario.cluster.get_disk(leader).wipe();
    scenario.cluster.start_node(leader);
    // The rebuild runs under load.
    scenario.settle_new_transfers(0, 3, 200);
    scenario.wait_until(|harness| harness.cluster.find_leader(0) == Some(leader));

    assert!(scenario.cluster.get_node_status(leader).unwrap().counters.snapshots_installed > 0);
    scenario.assert_replayed(&transfers);
    assert_eq!(scenario.get_balance(1), INITIAL_BALANCE + 400);
    scenario.assert_convergence();
}

#[test]
fn ids_survive_snapshots_and_a_power_loss_of_all_nodes() {
    let mut scenario = Scenario::new(2, 3);
    let transfers = scenario.settle_new_transfers(0, 1, 400);
    for node in scenario.cluster.get_node_ids() {
        assert!(scenario.cluster.get_node_status(node).unwrap().counters.snapshots_written > 0);
        scenario.cluster.stop_node(node, Stop::PowerLoss);
    }
    // Any two replicas suffice, once the third node has answered.
    scenario.cluster.get_disk(0).wipe();
    (0..3).for_each(|node| scenario.cluster.start_node(node));
    scenario.assert_replayed(&transfers);
    assert_eq!(scenario.get_balance(0), INITIAL_BALANCE - 400);
}

#[test]
fn a_damaged_snapshot_costs_only_its_own_shard() {
    let mut scenario = Scenario::new(2, 3);
    scenario.settle_new_transfers(0, 1, 100);
    // Until the WAL has dropped its start, it can replace a snapshot.
    scenario.advance(Duration::from_secs(5));
    scenario.cluster.stop_node(2, Stop::Kill);
    scenario.cluster.get_disk(2).corrupt_file("snapshot-1", |bytes| bytes.fill(3)).unwrap();
    scenario.cluster.start_node(2);
    assert_eq!(scenario.get_replica(2, 0).role, Role::Follower);
    assert_eq!(scenario.get_replica(2, 1).role, Role::Recovering);
    scenario.assert_convergence();
}

#[test]
fn a_damaged_block_in_the_snapshot_of_every_replica_loses_nothing() {
    let mut scenario = Scenario::new(1, 3);
    scenario.settle_new_transfers(0, 1, 100);
    // Until the WAL has dropped its start, it can replace a snapshot.
    scenario.advance(Duration::from_secs(5));
    let expected_balance = scenario.get_balance(1);
    (0..3).for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    for node in 0..3 {
        let erase_block = |bytes: &mut [u8]| bytes[..bursa_storage::BLOCK_BYTES].fill(0);
        scenario.cluster.get_disk(node).corrupt_file("snapshot-0", erase_block).unwrap();
        scenario.cluster.start_node(node);
        assert_eq!(scenario.get_replica(node, 0).role, Role::Follower);
    }
    scenario.assert_convergence();
    assert_eq!(scenario.get_balance(1), expected_balance);
}

#[test]
fn a_damaged_segment_is_repaired_from_a_peer() {
    let mut options = create_options(1, 3);
    options.node.history_cache_bytes = 0;
    let mut scenario = Scenario::with_options(options);
    scenario.settle_new_transfers(0, 1, 200);
    let [leader, ..] = scenario.get_replica_nodes(0);
    let disk = scenario.cluster.get_disk(leader).clone();
    let segment = disk
        .list_files()
        .unwrap()
        .into_iter()
        .find(|file| parse_segment_name(file).is_some())
        .unwrap();
    let original = read_file(&disk, &segment).unwrap();
    disk.corrupt_file(&segment, |bytes| bytes.fill(0xFF)).unwrap();

    let query = HistoryQuery::GetEvents { first_index: 0, limit: 1000 };
    let response = scenario.execute(0, Operation::History(query));
    assert!(matches!(response, Response::Events(events) if events.len() == 200));
    scenario.wait_until(|_| read_file(&disk, &segment).is_ok_and(|repaired| repaired == original));
    scenario.assert_convergence();
}

#[test]
fn a_crash_at_each_write_of_a_credit_keeps_counter_and_balance_together() {
    for write_count in 0..40 {
        let mut scenario = Scenario::new(2, 6);
        let destination_nodes = scenario.get_replica_nodes(1);
        let transfers = scenario.create_transfers(0, 1, 40);
        scenario.send_transfers(&transfers, Wait::Saved);
        scenario.step_until(|harness| is_committed(harness, &transfers[0]));
        for node in destination_nodes {
            scenario.cluster.fail_writes_after(node, write_count, Some(Stop::PowerLoss));
        }
        scenario.wait_until(|harness| {
            destination_nodes
                .iter()
                .filter(|&&node| harness.cluster.get_node(node).is_none())
                .count()
                >= 2
        });
        for node in destination_nodes {
            scenario.cluster.stop_node(node, Stop::PowerLoss);
            scenario.cluster.start_node(node);
        }
        let results = scenario.settle_transfers(&transfers);
        assert!(results.iter().all(|result| matches!(result, TransferResult::Credited { .. })));
        assert_eq!(scenario.get_balance(1), INITIAL_BALANCE + 40);
        scenario.assert_convergence();
    }
}

/// Every start appends to the WAL, so snapshots and WAL reuse go on around an entry that B holds
/// without knowing that it is committed.
#[test]
fn repeated_crashes_without_a_majority_keep_an_unapplied_entry() {
    for write_count in 0..40 {
        let mut options = create_options(1, 3);
        options.node.wal.file_bytes = 8 << 10;
        options.node.wal_bytes_max = 16 << 10;
        // A snapshot can then be durable before the append that began with it.
        options.wal_latency = Duration::from_millis(20)..=Duration::from_millis(20);
        let mut scenario = Scenario::with_options(options);
        let [a, b, c] = scenario.get_replica_nodes(0);
        scenario.cluster.stop_node(c, Stop::Kill);
        let transfer = scenario.create_transfer(0, 1, 1);
        scenario.send_transfers(&[transfer], Wait::Saved);
        scenario.step_until(|harness| is_committed(harness, &transfer));
        scenario.cluster.drop_packets_in_flight(a);
        scenario.cluster.stop_node(a, Stop::PowerLoss);

        for round in 0..30 {
            scenario.cluster.stop_node(b, Stop::PowerLoss);
            scenario.cluster.fail_writes_after(b, (write_count + 7 * round) % 40, Some(Stop::Kill));
            scenario.cluster.start_node(b);
            scenario.advance(Duration::from_millis(1500));
        }
        scenario.cluster.stop_node(b, Stop::Kill);
        scenario.cluster.get_disk(a).wipe();
        [a, b, c].into_iter().for_each(|node| scenario.cluster.start_node(node));
        scenario.assert_replayed(&[transfer]);
    }
}

/// Returns one node whose only shard has paid 40 transfers, with production limits for the WAL.
fn create_single_node(snapshot_interval: Duration) -> (Scenario, Vec<Transfer>) {
    let mut options = create_options(1, 1);
    (options.node.wal_bytes_max, options.node.snapshot_interval) =
        (u64::MAX / 2, snapshot_interval);
    options.node.scrub.pass_interval = Duration::from_secs(1);
    let mut scenario = Scenario::with_options(options);
    let transfers = scenario.settle_new_transfers(0, 1, 40);
    (scenario, transfers)
}

#[test]
fn an_idle_node_stops_depending_on_an_old_wal() {
    let (mut scenario, transfers) = create_single_node(Duration::from_secs(5));
    scenario.advance(Duration::from_secs(6));
    assert_eq!(scenario.cluster.get_node_status(0).unwrap().counters.snapshots_written, 1);
    scenario.cluster.stop_node(0, Stop::Kill);
    scenario.cluster.get_disk(0).corrupt_file("wal-000001", |bytes| bytes.fill(0)).unwrap();
    scenario.cluster.start_node(0);
    scenario.assert_replayed(&transfers);
}

#[test]
fn wal_damage_is_visible_until_a_snapshot_has_repaired_it() {
    let (mut scenario, transfers) = create_single_node(Duration::from_secs(600));
    let disk = scenario.cluster.get_disk(0).clone();
    for file in disk.list_files().unwrap().iter().filter(|file| file.starts_with("wal-")) {
        disk.corrupt_file(file, |bytes| bytes.fill(0)).unwrap();
    }
    scenario.step_until(|harness| !harness.is_healthy());
    assert_eq!(scenario.get_replica(0, 0).damaged_file_count, 1);
    scenario.wait_until(|harness| harness.is_healthy());
    scenario.cluster.stop_node(0, Stop::PowerLoss);
    scenario.cluster.start_node(0);
    scenario.assert_replayed(&transfers);
}

#[test]
fn the_entries_beyond_a_gap_outlast_the_wal_files_that_held_them() {
    let mut options = create_options(2, 1);
    options.node.wal_bytes_max = 1 << 20;
    let mut scenario = Scenario::with_options(options);
    scenario.settle_new_transfers(0, 2, 40);
    scenario.cluster.stop_node(0, Stop::Kill);
    let disk = scenario.cluster.get_disk(0).clone();
    disk.lose_file("snapshot-0");
    // The first record of the first append says that shard 0 began empty.
    disk.corrupt_file("wal-000000", |bytes| bytes[100..104].fill(0xFF)).unwrap();
    scenario.cluster.start_node(0);
    // Shard 1 turns the WAL over several times, while the harness counts the copies.
    scenario.advance(Duration::from_secs(60));
    assert!(scenario.cluster.get_node_status(0).unwrap().counters.wal_bytes > 2 << 20);
    assert!(disk.get_used_bytes() < 4 << 20);
    assert_eq!(scenario.get_replica(0, 0).role, Role::Recovering);
}
