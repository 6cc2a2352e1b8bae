//! The cut of a backup, taken while receipts are in flight and leaders fail.

use std::sync::Arc;
use std::time::Duration;

use bursa_memory_storage::{MemoryDisk, MemoryObjectStore, StoreFault};
use bursa_protocol::{
    Audit, BackupProgress, BackupRequest, BackupStep, Event, LedgerOperation, NodeId, ObjectCheck,
    Operation, Request, Response, ShardId, UploadTarget, Wait,
};
use bursa_replica::Checkpoint;
use bursa_simulator::Stop;
use bursa_storage::{Archive, HistoryView};
use uuid::Uuid;

use crate::scenario::{Scenario, TIMEOUT, create_options};

const SHARD_COUNT: u32 = 3;
const AUDIT_EPOCH: u64 = 100;

/// Has archived segments, folded manifests and unarchived events on shards 0 and 1.
fn create_scenario() -> (Scenario, Arc<Archive>) {
    let mut options = create_options(SHARD_COUNT, 9);
    options.local_history_mib = Some(0);
    let mut scenario = Scenario::with_options(options);
    scenario.settle_new_transfers(0, 1, 700);
    scenario.advance(Duration::from_secs(2));
    let store = Arc::new(scenario.cluster.store.without_faults());
    let backup = Archive::new(store, scenario.cluster.get_map().cluster_id.as_u128());
    backup.write_marker().unwrap();
    (scenario, Arc::new(backup))
}

fn run_step(
    scenario: &mut Scenario,
    backup: u128,
    (shard, node): (ShardId, NodeId),
    step: BackupStep,
) -> Response {
    let request =
        Box::new(BackupRequest { backup: Uuid::from_u128(backup), audit_epoch: AUDIT_EPOCH, step });
    scenario.request_node(node, Request::Backup { shard, request }).unwrap()
}

/// Arms the last follower of each shard.
fn arm_replicas(scenario: &mut Scenario) -> Vec<(ShardId, NodeId)> {
    let replicas =
        Vec::from_iter((0..SHARD_COUNT).map(|shard| (shard, scenario.get_replica_nodes(shard)[2])));
    for &replica in &replicas {
        assert_eq!(
            run_step(scenario, 1, replica, BackupStep::Arm),
            Response::Backup(BackupProgress::Pending)
        );
    }
    replicas
}

fn raise_audit_epoch(scenario: &mut Scenario, shard: ShardId) {
    scenario.execute(shard, Operation::Ledger(LedgerOperation::Audit { epoch: AUDIT_EPOCH }));
}

fn create_upload_step() -> BackupStep {
    let target = UploadTarget::Backup { url: "memory:".into() };
    BackupStep::Upload { target, check: ObjectCheck::Digest }
}

fn upload(scenario: &mut Scenario, replica: (ShardId, NodeId)) -> Result<String, String> {
    let deadline = scenario.get_time() + TIMEOUT;
    while scenario.get_time() < deadline {
        match run_step(scenario, 1, replica, create_upload_step()) {
            Response::Backup(BackupProgress::Pending) => {}
            Response::Backup(BackupProgress::Done(backup)) => return Ok(backup.checkpoint),
            Response::Backup(BackupProgress::Failed(reason)) => return Err(reason),
            response => panic!("expected progress, but got {response:?}"),
        }
    }
    panic!("the upload of {replica:?} is still pending");
}

fn download(scenario: &Scenario, backup: &Arc<Archive>, shard: ShardId, name: &str) -> Checkpoint {
    let config = scenario.cluster.get_map().ledger;
    Checkpoint::download(backup, name, (config, shard), Arc::new(MemoryDisk::default())).unwrap()
}

fn read_events(history: &HistoryView) -> Vec<Event> {
    history.get_events(0, 1 << 20).unwrap()
}

/// Only shard 0 is told of the epoch while money circles, so the others learn of it from receipts.
#[test]
fn the_checkpoints_form_a_consistent_cut() {
    let mut in_flight_total = 0;
    for round_count in 0..6 {
        let (mut scenario, backup) = create_scenario();
        let replicas = arm_replicas(&mut scenario);
        for round in 0..12 {
            for from in 0..3 {
                let transfers = scenario.create_transfers(from, (from + 1) % 3, 40);
                scenario.send_transfers(&transfers, Wait::Saved);
            }
            scenario.advance(Duration::from_millis(7));
            if round == round_count {
                let [leader, ..] = scenario.get_replica_nodes(1);
                raise_audit_epoch(&mut scenario, 0);
                scenario.cluster.stop_node(leader, Stop::Kill);
            }
        }
        scenario.advance(Duration::from_secs(2));
        (0..SHARD_COUNT).for_each(|shard| raise_audit_epoch(&mut scenario, shard));

        let mut captures = Vec::new();
        for replica @ (shard, _) in replicas {
            let name = upload(&mut scenario, replica).unwrap();
            let checkpoint = download(&scenario, &backup, shard, &name);
            let events = read_events(&checkpoint.history.download_segments().unwrap());
            let all_events = scenario.checker.model.get_events(shard);
            assert!(all_events.starts_with(&events) && events.len() < all_events.len());
            captures.push(checkpoint.ledger.capture_audit().unwrap());
        }
        let audit = Audit::from_captures(&captures);
        assert!(audit.is_ok(), "{audit:?}");
        in_flight_total += audit.in_flight;
    }
    assert!(in_flight_total > 0);
}

#[test]
fn archived_history_is_verified_and_moves_to_another_archive() {
    let (mut scenario, backup) = create_scenario();
    let replicas = arm_replicas(&mut scenario);
    raise_audit_epoch(&mut scenario, 0);
    let name = upload(&mut scenario, replicas[0]).unwrap();
    let checkpoint = download(&scenario, &backup, 0, &name);
    assert_eq!(checkpoint.history.verify_copy(&mut Default::default()).unwrap(), [""; 0]);
    let new_store = MemoryObjectStore::default();
    let history = checkpoint.history.download_unarchived_segments(&new_store).unwrap();

    for directory in ["segments/0000", "manifests/0000"] {
        let missing = backup.get_store().list(directory).unwrap().remove(0);
        scenario.cluster.store.edit_objects(|objects| objects.retain(|name, _| *name != missing));
        let problems = checkpoint.history.verify_copy(&mut Default::default()).unwrap();
        assert!(problems.iter().any(|problem| problem.contains(&missing)), "{problems:?}");
    }
    let history = history.with_archive(Arc::new(Archive::new(Arc::new(new_store), 0)));
    assert_eq!(read_events(&history), scenario.checker.model.get_events(0));
}

#[test]
fn a_replica_reports_a_lost_cut_and_a_failing_store() {
    let (mut scenario, _) = create_scenario();
    let replicas = arm_replicas(&mut scenario);
    (0..2).for_each(|shard| raise_audit_epoch(&mut scenario, shard));

    scenario.cluster.stop_node(replicas[0].1, Stop::Kill);
    scenario.cluster.start_node(replicas[0].1);
    assert!(upload(&mut scenario, replicas[0]).unwrap_err().contains("lost its state"));
    scenario.cluster.store.set_fault(Some(StoreFault::Full));
    upload(&mut scenario, replicas[1]).unwrap_err();

    // The client has gone silent.
    scenario.advance(Duration::from_secs(21));
    assert!(upload(&mut scenario, replicas[2]).unwrap_err().contains("lost its state"));
}

#[test]
fn abandoned_backups_neither_block_nor_displace_one_that_is_polled() {
    let (mut scenario, _) = create_scenario();
    let replica = arm_replicas(&mut scenario)[0];
    let pending = Response::Backup(BackupProgress::Pending);
    for abandoned_backup in 2..12 {
        scenario.advance(Duration::from_millis(100));
        assert_eq!(run_step(&mut scenario, abandoned_backup, replica, BackupStep::Arm), pending);
        assert_eq!(run_step(&mut scenario, 1, replica, create_upload_step()), pending);
    }
    raise_audit_epoch(&mut scenario, 0);
    upload(&mut scenario, replica).unwrap();
}
