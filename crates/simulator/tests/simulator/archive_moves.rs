//! The archive's setting and its moves, across a recovery of the map's shard. Every URL of the
//! simulator names the same store.

use std::time::Duration;

use bursa_protocol::{
    ArchiveConfig, ArchiveStep, BackupProgress, BackupRequest, BackupStep, CLUSTER_MAP_SHARD,
    ClusterMap, HealthVerdict, LedgerOperation, NodeId, ObjectCheck, Operation, RecoveryPhase,
    Request, Response, StoreRole, Transfer, UploadTarget,
};
use bursa_simulator::{Call, Harness, create_archive_config};
use bursa_storage::Disk;

use crate::membership::update_map;
use crate::recovered_map::{
    list_maps, recover_map_shard, start_nodes, update_map_without_survivor, wait_for_maps,
};
use crate::rewinds::assert_recovery;
use crate::scenario::{Scenario, TIMEOUT, create_options};

const MOVED_URL: &str = "memory:moved";

/// Returns a cluster whose recovered map has no archive, and the transfers that shard 1 has evicted.
/// The nodes of shard 1 are down.
fn revert_first_archive() -> (Scenario, Vec<Transfer>) {
    let mut scenario = Scenario::new(2, 6);
    // Shard 1 logs this map, and no later one with the same tokens.
    update_map(&mut scenario, |_| {});
    let [leader, follower, survivor] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    update_map_without_survivor(&mut scenario, |map| map.archive = Some(create_archive_config(0)));
    let transfers = scenario.settle_new_transfers(1, 3, 330);
    let nodes = scenario.get_replica_nodes(1);
    scenario.wait_until(|harness| {
        let get_history = |node| harness.cluster.get_node_status(node).unwrap().history;
        nodes.map(get_history).iter().all(|it| it.archived_segment_count > 0 && it.local_bytes == 0)
    });
    recover_map_shard(&mut scenario, survivor, [leader, follower]);
    assert!(list_maps(&scenario).iter().all(|map| map.archive.is_none()));
    (scenario, transfers)
}

#[test]
fn a_returning_node_restores_the_archive_of_a_recovered_map() {
    let (mut scenario, transfers) = revert_first_archive();
    start_nodes(&mut scenario, 0..6);
    assert!(list_maps(&scenario).iter().all(|map| map.archive == Some(create_archive_config(0))));
    scenario.assert_replayed(&transfers);
    assert_recovery(&mut scenario);
}

#[test]
fn archived_segments_without_an_archive_make_the_cluster_degraded() {
    let (mut scenario, transfers) = revert_first_archive();
    for &node in scenario.cluster.get_map().clone().get_replica_nodes(1) {
        scenario.cluster.get_disk(node).remove_file("cluster-map").unwrap();
    }
    start_nodes(&mut scenario, 0..6);
    for node in scenario.get_replica_nodes(1) {
        let error = scenario.cluster.get_node_status(node).unwrap().history.archive_error;
        assert!(error.is_some_and(|error| error.contains("the cluster map has no archive")));
    }
    assert_eq!(scenario.cluster.get_map().archive, None);
    assert_eq!(scenario.get_health().verdict, HealthVerdict::Degraded);

    update_map(&mut scenario, |map| map.archive = Some(create_archive_config(0)));
    scenario.wait_until(Harness::is_healthy);
    scenario.assert_replayed(&transfers);
}

fn create_archived_scenario(shard_count: u32, node_count: NodeId) -> Scenario {
    let mut options = create_options(shard_count, node_count);
    options.local_history_mib = Some(0);
    Scenario::with_options(options)
}

fn create_moved_config() -> ArchiveConfig {
    create_archive_config(0).with_move_to(MOVED_URL, 1)
}

fn move_archive(map: &mut ClusterMap) {
    map.archive = Some(create_moved_config());
}

fn create_record_request(config: ArchiveConfig) -> Request {
    let step = ArchiveStep::WriteMoves { is_complete: false };
    Request::ProbeArchive { config, nonce: Default::default(), step }
}

#[track_caller]
fn write_records(scenario: &mut Scenario, node: NodeId, config: ArchiveConfig) {
    let response = scenario.request_node(node, create_record_request(config)).unwrap();
    assert_eq!(response, Response::ArchiveProbed { error: None });
}

/// Requires that new transfers of the last shard are archived, and can be read back.
#[track_caller]
fn assert_uploads(scenario: &mut Scenario) {
    let shard = scenario.cluster.get_map().ledger.shard_count - 1;
    let transfers = scenario.settle_new_transfers(1, 3, 330);
    let nodes = scenario.get_replica_nodes(shard);
    scenario.wait_until(|harness| {
        let histories = nodes.map(|node| harness.cluster.get_node_status(node).unwrap().history);
        histories.iter().all(|it| it.archived_segment_count > 0 && it.archive_error.is_none())
    });
    scenario.assert_replayed(&transfers);
}

/// With two shards, other nodes know the move, and no store records it. With one, it is the reverse.
#[test]
fn a_recovery_keeps_a_move_that_a_node_or_the_former_store_knows() {
    for shard_count in [2, 1] {
        let node_count = 3 * shard_count as NodeId;
        let mut scenario = create_archived_scenario(shard_count, node_count);
        let [leader, follower, survivor] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
        update_map_without_survivor(&mut scenario, move_archive);
        if shard_count == 1 {
            write_records(&mut scenario, leader, create_moved_config());
        }
        recover_map_shard(&mut scenario, survivor, [leader, follower]);
        start_nodes(&mut scenario, 0..node_count);
        wait_for_maps(&mut scenario, |map| map.archive == Some(create_moved_config()));
        assert_recovery(&mut scenario);
        assert_uploads(&mut scenario);
    }
}

#[test]
fn the_record_of_an_unfinished_move_or_of_a_clone_stops_uploads_until_the_operator_chooses() {
    for (map_version, chosen_url) in [(1, MOVED_URL), (u64::MAX - 1, "memory:")] {
        let mut scenario = create_archived_scenario(1, 3);
        let mut config = create_archive_config(0).with_move_to(MOVED_URL, map_version);
        write_records(&mut scenario, 0, config.clone());
        scenario.settle_new_transfers(1, 3, 330);
        scenario.advance(Duration::from_secs(20));
        for node in 0..3 {
            let history = scenario.cluster.get_node_status(node).unwrap().history;
            assert_eq!(history.archived_segment_count, 0);
            assert!(history.archive_error.is_some_and(|error| error.contains(MOVED_URL)));
        }
        assert!(
            list_maps(&scenario).iter().all(|map| map.archive == Some(create_archive_config(0)))
        );
        assert_eq!(scenario.get_health().verdict, HealthVerdict::Degraded);

        if chosen_url != config.url {
            config = config.with_move_to(chosen_url, 1);
            write_records(&mut scenario, 0, config.clone());
        }
        update_map(&mut scenario, |map| map.archive = Some(config));
        assert_uploads(&mut scenario);
    }
}

#[test]
fn a_write_that_is_in_flight_during_a_later_move_changes_no_record() {
    let mut scenario = create_archived_scenario(1, 3);
    let write_delay = Duration::from_secs(5);
    scenario.cluster.archive_delay = write_delay;
    for config in [create_moved_config(), create_archive_config(0).with_move_to("memory:other", 1)]
    {
        scenario.cluster.send_request(1, create_record_request(config));
    }
    scenario.advance(Duration::from_millis(20));
    scenario.cluster.archive_delay = Duration::ZERO;

    let config = create_moved_config().with_move_to("memory:last", 2);
    write_records(&mut scenario, 0, config.clone());
    update_map(&mut scenario, |map| map.archive = Some(config));
    let list_control_objects = |scenario: &Scenario| {
        let mut objects = scenario.cluster.store.list_undamaged_objects();
        objects.retain(|(name, _)| name.starts_with("markers/") || name.starts_with("clusters/"));
        objects
    };
    let expected = list_control_objects(&scenario);
    assert_eq!(expected.len(), 3);
    scenario.advance(write_delay);
    assert_eq!(list_control_objects(&scenario), expected);
    assert_uploads(&mut scenario);
}

/// Calls `change_archive`, has shard 1 evict its receipts from the map's shard, and
/// recovers that shard. The nodes of shard 1 are down.
fn recover_after_eviction(scenario: &mut Scenario, change_archive: impl FnOnce(&mut Scenario)) {
    // Shard 1 logs this map, and no later one with the same tokens.
    update_map(scenario, |_| {});
    let [leader, follower, survivor] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    change_archive(scenario);
    scenario.settle_new_transfers(0, 1, 330);
    let nodes = scenario.get_replica_nodes(1);
    scenario.wait_until(|harness| {
        let get_history = |node| harness.cluster.get_node_status(node).unwrap().history;
        nodes.map(get_history).iter().all(|it| it.archived_segment_count > 0 && it.local_bytes == 0)
    });
    recover_map_shard(scenario, survivor, [leader, follower]);
}

/// Returns a cluster whose moved archive lacks the lost receipts.
fn recover_with_incomplete_store() -> Scenario {
    let mut options = create_options(2, 6);
    options.local_history_mib = Some(0);
    options.node.scrub.pass_interval = Duration::from_secs(1);
    let mut scenario = Scenario::with_options(options);
    recover_after_eviction(&mut scenario, |it| update_map_without_survivor(it, move_archive));
    let store = &scenario.cluster.store;
    let objects = store.list_undamaged_objects().into_iter();
    for (name, _) in objects.filter(|(name, _)| !name.starts_with("markers/")) {
        store.damage_object(&name, None);
    }
    start_nodes(&mut scenario, 0..6);
    assert!(list_maps(&scenario).iter().all(|map| map.archive == Some(create_moved_config())));
    scenario
}

fn set_archive(map: &mut ClusterMap) {
    map.archive = Some(create_archive_config(0));
}

fn get_map_shard_phase(scenario: &Scenario) -> RecoveryPhase {
    let [leader, ..] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    scenario.get_replica(leader, CLUSTER_MAP_SHARD).summary.unwrap().recovery.phase
}

#[track_caller]
fn assert_audit_is_answered(scenario: &mut Scenario) {
    scenario.advance(3 * TIMEOUT);
    let audit = Operation::Ledger(LedgerOperation::Audit { epoch: 1 });
    scenario.execute_all(vec![(CLUSTER_MAP_SHARD, audit)], TIMEOUT, Call::is_answered).unwrap();
}

/// Runs the steps with which `set-archive` checks the store while a shard is closed. Returns whether
/// it is complete.
fn check_store_without_cut(scenario: &mut Scenario) -> bool {
    scenario.advance(3 * TIMEOUT);
    assert_ne!(get_map_shard_phase(scenario), RecoveryPhase::Open);
    let (nonce, source) = (Default::default(), create_archive_config(0));
    let step = ArchiveStep::Probe { role: StoreRole::Replacement, is_first: true };
    let probe = Request::ProbeArchive { config: source.clone(), nonce, step };
    assert_eq!(scenario.request_node(0, probe).unwrap(), Response::ArchiveProbed { error: None });
    let target = UploadTarget::Archive { url: MOVED_URL.into(), nonce, source };
    let upload = BackupStep::Upload { target, check: ObjectCheck::Digest };
    let backup = uuid::Uuid::from_u128(scenario.get_time().as_nanos());
    (0..2).all(|shard| {
        let [leader, follower, _] = scenario.get_replica_nodes(shard);
        let mut run_step = |node, step| {
            let request = BackupRequest { backup, audit_epoch: BackupRequest::NO_CUT_EPOCH, step };
            let request = Request::Backup { shard, request: Box::new(request) };
            match scenario.request_node(node, request).unwrap() {
                Response::Backup(progress) => progress,
                response => panic!("expected progress, but got {response:?}"),
            }
        };
        // A follower may not know of every archived segment.
        assert!(matches!(run_step(follower, BackupStep::Arm), BackupProgress::Failed(_)));
        assert_eq!(run_step(leader, BackupStep::Arm), BackupProgress::Pending);
        let mut results = (0..10_000).map(|_| run_step(leader, upload.clone()));
        let result = results.find(|it| *it != BackupProgress::Pending).expect("the upload ends");
        matches!(result, BackupProgress::HistoryCopied { .. })
    })
}

#[test]
fn a_closed_map_shard_refuses_an_incomplete_store_and_opens_once_it_has_the_objects() {
    let mut scenario = recover_with_incomplete_store();
    assert!(!check_store_without_cut(&mut scenario), "the store lacks the evicted segments");
    scenario.cluster.store.restore_objects();
    assert_audit_is_answered(&mut scenario);
    assert_recovery(&mut scenario);
}

#[test]
fn a_closed_map_shard_can_check_and_set_a_lost_first_archive() {
    let mut scenario = Scenario::new(2, 6);
    recover_after_eviction(&mut scenario, |it| update_map_without_survivor(it, set_archive));
    for &node in scenario.cluster.get_map().clone().get_replica_nodes(1) {
        scenario.cluster.get_disk(node).remove_file("cluster-map").unwrap();
    }
    start_nodes(&mut scenario, 0..6);
    assert!(list_maps(&scenario).iter().all(|map| map.archive.is_none()));
    assert!(check_store_without_cut(&mut scenario));
    update_map(&mut scenario, set_archive);
    assert_recovery(&mut scenario);
}

#[test]
fn the_map_shard_reads_archived_receipts_once_a_returning_node_restores_the_archive() {
    let mut scenario = Scenario::new(2, 6);
    recover_after_eviction(&mut scenario, |it| update_map_without_survivor(it, set_archive));
    start_nodes(&mut scenario, 0..6);
    assert_audit_is_answered(&mut scenario);
    assert_recovery(&mut scenario);
}
