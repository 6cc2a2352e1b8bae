//! Nodes that return with empty, old or damaged disks.

use std::time::Duration;

use bursa_protocol::{
    HistoryQuery, NodeId, Operation, Response, Role, Transfer, TransferResult, Wait,
};
use bursa_simulator::Stop;
use bursa_storage::{Disk, DiskImage, MemoryDisk, parse_segment_name, read_file};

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
        scenario.pay(0, 1, 40);
        let old_image = scenario.cluster.get_disk(b).get_image();
        // C persists how far B's disk has come since the image.
        scenario.advance(Duration::from_secs(1));

        scenario.cluster.set_isolated(c, true);
        let transfer = scenario.pay(0, 2, 1)[0];
        scenario.cluster.stop_node(a, Stop::PowerLoss);
        scenario.cluster.stop_node(b, Stop::Kill);
        scenario.cluster.set_isolated(c, false);
        Self { scenario, a, b, transfer, old_image }
    }

    fn get_disk_of_b(&self) -> &MemoryDisk {
        self.scenario.cluster.get_disk(self.b)
    }

    #[track_caller]
    fn assert_no_election_until_a_returns(mut self) {
        self.scenario.cluster.start_node(self.b);
        for _ in 0..300 {
            self.scenario.advance(Duration::from_millis(100));
            assert_eq!(self.scenario.cluster.find_leader(0), None);
        }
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

#[test]
fn a_replica_with_a_damaged_last_record_does_not_elect() {
    let commit = MinorityCommit::new();
    let disk = commit.get_disk_of_b();
    // The files are numbered in log order, since none has been reused.
    let files = disk.list_files().unwrap().into_iter().filter(|file| file.starts_with("wal-0"));
    let is_damaged = files.rev().any(|file| {
        let mut is_damaged = false;
        let damage_last_byte = |bytes: &mut [u8]| {
            if let Some(byte) = bytes.iter_mut().rfind(|byte| **byte != 0) {
                *byte ^= 1;
                is_damaged = true;
            }
        };
        disk.corrupt_file(&file, damage_last_byte).unwrap();
        is_damaged
    });
    assert!(is_damaged);
    commit.assert_no_election_until_a_returns();
}

#[test]
fn a_replica_with_a_damaged_snapshot_does_not_elect() {
    let commit = MinorityCommit::new();
    commit.get_disk_of_b().flip_bit("snapshot-0", 1).unwrap();
    commit.assert_no_election_until_a_returns();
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
    let transfers = scenario.pay(0, 1, 400);
    let [leader, ..] = scenario.get_replica_nodes(0);
    scenario.cluster.stop_node(leader, Stop::Kill);
    scenario.cluster.get_disk(leader).wipe();
    scenario.cluster.start_node(leader);
    // The rebuild runs under load.
    scenario.pay(0, 3, 200);
    scenario.wait_until(|harness| harness.cluster.find_leader(0) == Some(leader));

    assert!(scenario.cluster.get_node_status(leader).unwrap().counters.snapshots_installed > 0);
    scenario.assert_replayed(&transfers);
    assert_eq!(scenario.get_balance(1), INITIAL_BALANCE + 400);
    scenario.assert_convergence();
}

#[test]
fn ids_survive_snapshots_and_a_power_loss_of_all_nodes() {
    let mut scenario = Scenario::new(2, 3);
    let transfers = scenario.pay(0, 1, 400);
    for node in scenario.cluster.get_node_ids() {
        assert!(scenario.cluster.get_node_status(node).unwrap().counters.snapshots_written > 0);
        scenario.cluster.stop_node(node, Stop::PowerLoss);
    }
    // Any two replicas suffice.
    scenario.cluster.start_node(1);
    scenario.cluster.start_node(2);
    scenario.assert_replayed(&transfers);
    assert_eq!(scenario.get_balance(0), INITIAL_BALANCE - 400);
}

#[test]
fn a_damaged_snapshot_costs_only_its_own_shard() {
    let mut scenario = Scenario::new(2, 3);
    scenario.pay(0, 1, 100);
    scenario.cluster.stop_node(2, Stop::Kill);
    scenario.cluster.get_disk(2).flip_bit("snapshot-1", 1).unwrap();
    scenario.cluster.start_node(2);
    assert_eq!(scenario.get_replica(2, 0).role, Role::Follower);
    assert_eq!(scenario.get_replica(2, 1).role, Role::Recovering);
    scenario.assert_convergence();
}

#[test]
fn a_damaged_segment_is_repaired_from_a_peer() {
    let mut options = create_options(1, 3);
    options.node.history_cache_bytes = 0;
    let mut scenario = Scenario::with_options(options);
    scenario.pay(0, 1, 200);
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
        scenario.cluster.start_node(b);
        scenario.cluster.start_node(c);
        scenario.assert_replayed(&[transfer]);
    }
}
