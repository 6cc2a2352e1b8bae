//! Changes to the cluster map that the survivor of the map's shard has missed.

use std::time::Duration;

use bursa_protocol::{
    ArchiveConfig, ArchiveStep, BackupProgress, BackupRequest, BackupStep, CLUSTER_MAP_SHARD,
    ClusterMap, HealthVerdict, LedgerOperation, NodeId, NodeInfo, NodeState, ObjectCheck,
    Operation, RecoveryPhase, Request, RequestError, Response, Scope, StoreRole, TokenInfo,
    Transfer, UploadTarget,
};
use bursa_simulator::{Call, Harness, Loss, RecoveredClone, Stop, create_archive_config};
use bursa_storage::Disk;

use crate::membership::update_map;
use crate::rewinds::assert_recovery;
use crate::scenario::{Scenario, TIMEOUT, create_options};

const MOVED_URL: &str = "memory:moved";

/// Stops the replica that will survive, and commits `change` without it.
pub fn update_map_without_survivor(scenario: &mut Scenario, change: impl FnOnce(&mut ClusterMap)) {
    scenario.advance(Duration::from_secs(1));
    let [.., survivor] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    scenario.cluster.stop_node(survivor, Stop::Kill);
    update_map(scenario, change);
    scenario.advance(Duration::from_secs(1));
}

/// Recovers the map's shard while only `survivor` runs. Its `lost` replicas are wiped and stay down.
fn recover_map_shard_alone(scenario: &mut Scenario, survivor: NodeId, lost: [NodeId; 2]) {
    scenario.expect_loss([CLUSTER_MAP_SHARD], Loss::Noticed).unwrap();
    scenario.cluster.get_node_ids().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    lost.iter().for_each(|&node| scenario.cluster.get_disk(node).wipe());
    scenario.cluster.start_node(survivor);
    scenario.advance(Duration::from_secs(10));
    scenario.recover_shard_from(CLUSTER_MAP_SHARD, survivor).unwrap();
}

/// Like `recover_map_shard_alone`, but then starts the `lost` replicas.
pub fn recover_map_shard(scenario: &mut Scenario, survivor: NodeId, lost: [NodeId; 2]) {
    recover_map_shard_alone(scenario, survivor, lost);
    lost.iter().for_each(|&node| scenario.cluster.start_node(node));
    scenario.advance(Duration::from_secs(5));
}

pub fn start_nodes(scenario: &mut Scenario, nodes: impl IntoIterator<Item = NodeId>) {
    nodes.into_iter().for_each(|node| scenario.cluster.start_node(node));
    scenario.advance(Duration::from_secs(10));
}

pub fn list_maps(harness: &Harness) -> Vec<&ClusterMap> {
    let nodes = harness.cluster.get_node_ids().filter_map(|node| harness.cluster.get_node(node));
    nodes.map(|node| &**node.get_map()).collect()
}

/// A node without replicas exchanges maps only with random peers, which can take many seconds.
#[track_caller]
pub fn wait_for_maps(scenario: &mut Scenario, condition: impl Fn(&ClusterMap) -> bool) {
    let find_other_map = |harness: &Harness| {
        list_maps(harness).into_iter().find(|map| !condition(map)).map(|map| format!("{map:?}"))
    };
    scenario.wait_until_resolved("liveness", 6 * TIMEOUT, find_other_map).unwrap();
}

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

/// Has `node` retire the store of the first URL, or revert that.
fn update_marker(scenario: &mut Scenario, node: NodeId, next_url: Option<&str>) -> Response {
    let step = ArchiveStep::UpdateMarker { next_url: next_url.map(String::from) };
    let request =
        Request::ProbeArchive { config: create_archive_config(0), nonce: Default::default(), step };
    scenario.request_node(node, request).unwrap()
}

fn move_archive(map: &mut ClusterMap) {
    map.archive = Some(ArchiveConfig { url: MOVED_URL.into(), ..create_archive_config(0) });
}

/// Returns a cluster whose recovered map has the archive's URL from before a move.
fn revert_archive_move() -> Scenario {
    let mut options = create_options(2, 6);
    options.local_history_mib = Some(0);
    let mut scenario = Scenario::with_options(options);
    let [leader, follower, survivor] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    update_map_without_survivor(&mut scenario, move_archive);
    let response = update_marker(&mut scenario, leader, Some(MOVED_URL));
    assert_eq!(response, Response::ArchiveProbed { error: None });
    recover_map_shard(&mut scenario, survivor, [leader, follower]);
    start_nodes(&mut scenario, 0..6);
    assert_recovery(&mut scenario);
    scenario
}

#[test]
fn a_retired_store_gets_no_uploads_until_the_operator_chooses_a_store() {
    for is_move_repeated in [true, false] {
        let mut scenario = revert_archive_move();
        let transfers = scenario.settle_new_transfers(1, 3, 330);
        scenario.advance(Duration::from_secs(20));
        let nodes = scenario.get_replica_nodes(1);
        for node in nodes {
            let history = scenario.cluster.get_node_status(node).unwrap().history;
            assert_eq!(history.archived_segment_count, 0);
            assert!(history.archive_error.is_some_and(|error| error.contains(MOVED_URL)));
        }
        assert_eq!(scenario.get_health().verdict, HealthVerdict::Degraded);
        let response = update_marker(&mut scenario, nodes[0], Some(MOVED_URL));
        assert!(matches!(response, Response::Failed(RequestError::Invalid(_))), "{response:?}");

        // Every URL of the simulator names the same store.
        match is_move_repeated {
            true => update_map(&mut scenario, move_archive),
            false => drop(update_marker(&mut scenario, nodes[0], None)),
        }
        scenario.wait_until(|harness| {
            let get_history = |node| harness.cluster.get_node_status(node).unwrap().history;
            let histories = nodes.map(get_history);
            histories.iter().all(|it| it.archived_segment_count > 0 && it.archive_error.is_none())
        });
        scenario.assert_replayed(&transfers);
    }
}

#[test]
#[should_panic(expected = "the recovery reverted the archive's URL")]
fn known_issue_a_recovery_reverts_a_move_of_the_archive() {
    let scenario = revert_archive_move();
    let archive = scenario.cluster.get_map().archive.as_ref().unwrap();
    assert_eq!(archive.url, MOVED_URL, "the recovery reverted the archive's URL");
}

#[test]
#[should_panic(expected = "the delayed write reactivated the retired store")]
fn known_issue_a_marker_write_that_is_in_flight_during_a_move_reactivates_the_retired_store() {
    let mut options = create_options(1, 3);
    options.local_history_mib = Some(0);
    let mut scenario = Scenario::with_options(options);
    let [leader, follower, _] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    let is_retired = |harness: &Harness| {
        harness.cluster.store.list_undamaged_objects().iter().any(|(name, contents)| {
            name.starts_with("markers/") && String::from_utf8_lossy(contents).contains(MOVED_URL)
        })
    };
    let write_delay = Duration::from_secs(5);
    scenario.cluster.archive_delay = write_delay;
    let step = ArchiveStep::UpdateMarker { next_url: None };
    let request =
        Request::ProbeArchive { config: create_archive_config(0), nonce: Default::default(), step };
    scenario.cluster.send_request(follower, request);
    scenario.advance(Duration::from_millis(20));
    scenario.cluster.archive_delay = Duration::ZERO;

    update_map(&mut scenario, move_archive);
    let response = update_marker(&mut scenario, leader, Some(MOVED_URL));
    assert_eq!(response, Response::ArchiveProbed { error: None });
    assert!(is_retired(&scenario), "the move did not retire the store");
    scenario.advance(write_delay);
    assert!(is_retired(&scenario), "the delayed write reactivated the retired store");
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

/// Returns a cluster whose recovered map names a retired store that lacks the lost receipts.
fn revert_archive_move_after_eviction() -> Scenario {
    let mut options = create_options(2, 6);
    options.local_history_mib = Some(0);
    options.node.scrub.pass_interval = Duration::from_secs(1);
    let mut scenario = Scenario::with_options(options);
    let [leader, ..] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    recover_after_eviction(&mut scenario, |scenario| {
        update_map_without_survivor(scenario, move_archive);
        let response = update_marker(scenario, leader, Some(MOVED_URL));
        assert_eq!(response, Response::ArchiveProbed { error: None });
    });
    // Every URL of the simulator names the same store, so hide the uploads since the move.
    let store = &scenario.cluster.store;
    let objects = store.list_undamaged_objects().into_iter();
    for (name, _) in objects.filter(|(name, _)| !name.starts_with("markers/")) {
        store.damage_object(&name, None);
    }
    start_nodes(&mut scenario, 0..6);
    assert!(list_maps(&scenario).iter().all(|map| map.archive == Some(create_archive_config(0))));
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
    let mut scenario = revert_archive_move_after_eviction();
    assert!(!check_store_without_cut(&mut scenario), "the store lacks the evicted segments");
    scenario.cluster.store.restore_objects();
    assert_audit_is_answered(&mut scenario);
    update_map(&mut scenario, move_archive);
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

#[test]
fn a_removed_node_stays_a_member_if_the_map_shard_is_recovered_from_it() {
    for state in [NodeState::Active, NodeState::Draining] {
        let mut scenario = Scenario::new(1, 5);
        scenario.advance(Duration::from_secs(1));
        let replicas @ [leader, follower, survivor] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
        let other_nodes = Vec::from_iter((0..5).filter(|node| !replicas.contains(node)));
        let [replacement, witness] = other_nodes.try_into().unwrap();
        // `survivor` is unassigned, but stays a voter while `replacement` is down.
        scenario.cluster.stop_node(replacement, Stop::Kill);
        update_map(&mut scenario, |map| {
            map.placement[0] = vec![leader, follower, replacement];
            map.nodes[survivor as usize].state = state;
        });
        scenario.advance(Duration::from_secs(1));
        let survivor_map = scenario.cluster.get_map().clone();
        scenario.cluster.stop_node(survivor, Stop::Kill);
        update_map(&mut scenario, |map| map.nodes[survivor as usize].state = NodeState::Removed);
        scenario.wait_until(|harness| list_maps(harness).iter().all(|it| !it.is_member(survivor)));
        scenario.advance(Duration::from_secs(1));

        // The command reads the map from `survivor`, the only running node.
        scenario.cluster.rewind_map(survivor_map);
        recover_map_shard_alone(&mut scenario, survivor, [leader, follower]);
        start_nodes(&mut scenario, [witness]);
        let is_member = scenario.cluster.get_node(survivor).unwrap().get_map().is_member(survivor);
        assert!(is_member, "the only replica's node was removed in state {state:?}");
        start_nodes(&mut scenario, [leader, follower, replacement]);
        assert_recovery(&mut scenario);
    }
}

#[test]
#[should_panic(expected = "the recovery reverted the removal")]
fn known_issue_a_recovery_reverts_the_removal_of_an_unassigned_node() {
    let mut scenario = Scenario::new(1, 5);
    let replicas @ [leader, follower, survivor] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    let other_nodes = Vec::from_iter((0..5).filter(|node| !replicas.contains(node)));
    let [removed_node, witness] = other_nodes.try_into().unwrap();
    scenario.cluster.stop_node(removed_node, Stop::Kill);
    update_map_without_survivor(&mut scenario, |map| {
        map.nodes[removed_node as usize].state = NodeState::Removed
    });
    recover_map_shard(&mut scenario, survivor, [leader, follower]);
    assert!(list_maps(&scenario).iter().all(|map| map.is_member(removed_node)));
    start_nodes(&mut scenario, [witness]);
    assert_recovery(&mut scenario);
    let is_removed = list_maps(&scenario).iter().all(|map| !map.is_member(removed_node));
    assert!(is_removed, "the recovery reverted the removal of node {removed_node}");
}

#[test]
#[should_panic(expected = "the recovery reverted the removal")]
fn known_issue_a_recovery_reverts_the_removal_of_a_node_that_it_assigns_a_shard() {
    let mut scenario = Scenario::new(2, 6);
    let [leader, follower, survivor] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    let [witness, other_witness, removed_node] = scenario.get_replica_nodes(1);
    scenario.cluster.stop_node(removed_node, Stop::Kill);
    update_map_without_survivor(&mut scenario, |map| {
        map.placement[1][2] = leader;
        map.nodes[removed_node as usize].state = NodeState::Removed;
    });
    recover_map_shard(&mut scenario, survivor, [leader, follower]);
    start_nodes(&mut scenario, [witness, other_witness]);
    let is_member = scenario.cluster.get_map().is_member(removed_node);
    assert!(!is_member, "the recovery reverted the removal of node {removed_node}");
}

/// No command lists the retained histories of a removed node.
#[test]
fn a_reverted_removal_does_not_hide_a_retained_history() {
    let mut scenario = Scenario::new(1, 5);
    scenario.advance(Duration::from_secs(1));
    let replicas @ [leader, removed_node, survivor] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    let other_nodes = Vec::from_iter((0..5).filter(|node| !replicas.contains(node)));
    let [replacement, witness] = other_nodes.try_into().unwrap();
    scenario.cluster.stop_node(survivor, Stop::Kill);
    scenario.settle_new_transfers(0, 1, 100);
    scenario.advance(Duration::from_secs(1));
    // `removed_node` commits its own removal, and is then stopped.
    scenario.cluster.stop_node(replacement, Stop::Kill);
    update_map(&mut scenario, |map| {
        map.placement[0] = vec![leader, replacement, survivor];
        map.nodes[removed_node as usize].state = NodeState::Removed;
    });
    scenario.advance(Duration::from_millis(300));
    scenario.expect_loss([0], Loss::Noticed).unwrap();
    scenario.cluster.get_node_ids().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.cluster.get_disk(leader).wipe();
    start_nodes(&mut scenario, [survivor]);
    scenario.recover_shard_from(CLUSTER_MAP_SHARD, survivor).unwrap();
    start_nodes(&mut scenario, [leader, replacement, removed_node]);
    let status = scenario.cluster.get_node_status(removed_node).unwrap();
    assert_eq!(status.history.retained_histories.len(), 1);
    start_nodes(&mut scenario, [witness]);
    scenario.advance(Duration::from_secs(60));
    let is_member = scenario.cluster.get_node(survivor).unwrap().get_map().is_member(removed_node);
    assert!(is_member, "node {removed_node} was removed with a retained history");
}

#[test]
fn a_reverted_removal_does_not_apply_to_a_new_node_with_the_same_id() {
    let mut scenario = Scenario::new(1, 5);
    let replicas @ [leader, follower, survivor] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    let witness = (0..5).find(|node| !replicas.contains(node)).unwrap();
    let info = NodeInfo { host: "new".into(), ..scenario.cluster.get_map().nodes[0].clone() };
    let removed = NodeInfo { state: NodeState::Removed, ..info.clone() };
    update_map_without_survivor(&mut scenario, |map| map.nodes.push(removed));
    recover_map_shard(&mut scenario, survivor, [leader, follower]);
    update_map(&mut scenario, |map| map.nodes.push(info));
    start_nodes(&mut scenario, [witness]);
    scenario.advance(Duration::from_secs(60));
    assert!(
        scenario.cluster.get_map().is_member(5),
        "a node that was added after the recovery was removed"
    );
}

#[test]
fn a_merged_change_survives_the_late_refusal_of_a_drills_map() {
    for is_merged_before_drill in [true, false] {
        let mut scenario = Scenario::new(2, 8);
        let [leader, follower, survivor] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
        let other_nodes = scenario.get_replica_nodes(1);
        let map = scenario.cluster.get_map();
        let spare_nodes = (0..8).filter(|&node| map.get_assigned_shards(node).next().is_none());
        let [witness, spare] = Vec::from_iter(spare_nodes).try_into().unwrap();
        scenario.advance(Duration::from_secs(1));

        // Only `witness` keeps the archive.
        let uninformed_nodes = [&other_nodes[..], &[spare]].concat();
        uninformed_nodes.iter().for_each(|&node| scenario.cluster.stop_node(node, Stop::Kill));
        let archive = Some(create_archive_config(1));
        update_map_without_survivor(&mut scenario, |map| map.archive = archive.clone());
        let expected_tokens = scenario.cluster.get_map().tokens.clone();
        recover_map_shard(&mut scenario, survivor, [leader, follower]);
        start_nodes(&mut scenario, uninformed_nodes);
        assert!(list_maps(&scenario).iter().all(|map| map.archive.is_none()));
        start_nodes(&mut scenario, is_merged_before_drill.then_some(witness));
        wait_for_maps(&mut scenario, |map| (map.archive == archive) == is_merged_before_drill);
        // The leader commits the merged map meanwhile.
        scenario.advance(Duration::from_secs(2));

        // A clone without replicas is not recognized, so its map is adopted while `follower` is down.
        scenario.cluster.stop_node(follower, Stop::Kill);
        let clone = scenario.cluster.recover_clone_with_map(spare, |map| {
            map.tokens.push(TokenInfo::new("drill".into(), Scope::Admin, [2; 32]))
        });
        replace_after_drill(&mut scenario, clone);
        scenario.advance(Duration::from_secs(25));
        start_nodes(&mut scenario, [witness, follower]);
        for map in list_maps(&scenario) {
            assert!(map.archive == archive && map.tokens.len() > expected_tokens.len(), "{map:?}");
        }

        // The refusal of another clone ends the drill's map.
        let clone = scenario.cluster.recover_clone(other_nodes[0]);
        replace_after_drill(&mut scenario, clone);
        scenario.advance(Duration::from_secs(10));
        for map in list_maps(&scenario) {
            assert_eq!((&map.archive, &map.tokens), (&archive, &expected_tokens));
        }
    }
}

/// A node keeps the revocations from before its map's epoch only in memory.
#[test]
#[should_panic(expected = "the revoked token is valid; has_restarts is true")]
fn known_issue_a_late_refusal_drops_a_merged_revocation_after_every_node_has_restarted() {
    for has_restarts in [false, true] {
        let mut scenario = Scenario::new(2, 8);
        update_map(&mut scenario, |map| map.tokens.push(create_admin_token(1)));
        let [leader, follower, survivor] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
        let other_nodes = scenario.get_replica_nodes(1);
        let map = scenario.cluster.get_map();
        let spare_nodes = (0..8).filter(|&node| map.get_assigned_shards(node).next().is_none());
        let [witness, spare] = Vec::from_iter(spare_nodes).try_into().unwrap();
        let is_valid = |map: &ClusterMap, byte| map.find_token(&[byte; 32]).is_some();
        wait_for_maps(&mut scenario, |map| is_valid(map, 1));

        // Only `witness` keeps the revocation.
        let uninformed_nodes = [&other_nodes[..], &[spare]].concat();
        uninformed_nodes.iter().for_each(|&node| scenario.cluster.stop_node(node, Stop::Kill));
        update_map_without_survivor(&mut scenario, |map| map.tokens[1].is_revoked = true);
        wait_for_maps(&mut scenario, |map| !is_valid(map, 1));
        recover_map_shard(&mut scenario, survivor, [leader, follower]);
        start_nodes(&mut scenario, uninformed_nodes);

        scenario.cluster.stop_node(follower, Stop::Kill);
        let add_token = |map: &mut ClusterMap| map.tokens.push(create_admin_token(9));
        let clone = scenario.cluster.recover_clone_with_map(spare, add_token);
        replace_after_drill(&mut scenario, clone);
        scenario.advance(Duration::from_secs(25));
        start_nodes(&mut scenario, [witness, follower]);
        wait_for_maps(&mut scenario, |map| is_valid(map, 9) && !is_valid(map, 1));
        for node in scenario.cluster.get_node_ids().filter(|_| has_restarts) {
            scenario.cluster.stop_node(node, Stop::Kill);
            start_nodes(&mut scenario, [node]);
        }

        let clone = scenario.cluster.recover_clone(other_nodes[0]);
        replace_after_drill(&mut scenario, clone);
        wait_for_maps(&mut scenario, |map| !is_valid(map, 9));
        scenario.advance(TIMEOUT);
        let is_revoked = list_maps(&scenario).iter().all(|map| !is_valid(map, 1));
        assert!(is_revoked, "the revoked token is valid; has_restarts is {has_restarts}");
    }
}

/// Has the cluster adopt the map of a drill, which adds admin token 9 and revokes the tokens `revoked_names`.
fn adopt_drill_map(scenario: &mut Scenario, revoked_names: &[&str]) {
    scenario.advance(Duration::from_secs(2));
    let map = scenario.cluster.get_map();
    let spare = (0..7).find(|&node| map.get_assigned_shards(node).next().is_none()).unwrap();
    let [.., follower] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    scenario.cluster.stop_node(follower, Stop::Kill);
    let clone = scenario.cluster.recover_clone_with_map(spare, |map| {
        map.tokens.iter_mut().for_each(|it| it.is_revoked |= revoked_names.contains(&&*it.name));
        map.tokens.push(create_admin_token(9));
    });
    replace_after_drill(scenario, clone);
    scenario.advance(Duration::from_secs(25));
    start_nodes(scenario, [follower]);
    assert!(list_maps(scenario).iter().all(|map| map.find_token(&[9; 32]).is_some()));
}

fn create_admin_token(byte: u8) -> TokenInfo {
    TokenInfo::new(format!("token-{byte}"), Scope::Admin, [byte; 32])
}

/// Has another clone refused, and requires the valid tokens whose digests repeat `expected_bytes`.
#[track_caller]
fn assert_tokens_after_refusal(scenario: &mut Scenario, expected_bytes: &[u8]) {
    let [node, ..] = scenario.get_replica_nodes(1);
    let clone = scenario.cluster.recover_clone(node);
    replace_after_drill(scenario, clone);
    scenario.advance(Duration::from_secs(10));
    for map in list_maps(scenario) {
        let bytes = Vec::from_iter((0..10).filter(|&byte| map.find_token(&[byte; 32]).is_some()));
        assert_eq!(bytes, expected_bytes, "the valid tokens differ after the refusal");
    }
}

#[test]
fn a_late_refusal_drops_the_drills_token_from_a_map_that_had_never_changed() {
    for is_changed_later in [false, true] {
        let mut scenario = Scenario::new(2, 7);
        adopt_drill_map(&mut scenario, &[]);
        if is_changed_later {
            update_map(&mut scenario, |_| {});
        }
        assert_tokens_after_refusal(&mut scenario, &[0]);
    }
}

#[test]
fn a_late_refusal_reverts_the_drills_token_changes_and_keeps_later_ones() {
    let mut scenario = Scenario::new(2, 7);
    update_map(&mut scenario, |map| map.tokens.extend([1, 2].map(create_admin_token)));
    adopt_drill_map(&mut scenario, &["token-1"]);
    update_map(&mut scenario, |map| map.tokens[2].is_revoked = true);
    update_map(&mut scenario, |map| map.tokens.push(create_admin_token(3)));
    assert_tokens_after_refusal(&mut scenario, &[0, 1, 3]);
}

/// A snapshot does not hold the map from before the adoption.
#[test]
#[should_panic(expected = "the valid tokens differ after the refusal")]
fn known_issue_a_late_refusal_keeps_the_drills_token_after_a_map_change_and_a_rebuild() {
    let mut scenario = Scenario::new(2, 7);
    adopt_drill_map(&mut scenario, &[]);
    update_map(&mut scenario, |_| {});
    for node in scenario.get_replica_nodes(CLUSTER_MAP_SHARD) {
        scenario.cluster.stop_node(node, Stop::Kill);
        scenario.cluster.recover_node(node);
        scenario.assert_convergence();
    }
    assert_tokens_after_refusal(&mut scenario, &[0]);
}

pub fn replace_after_drill(scenario: &mut Scenario, clone: RecoveredClone) {
    let drill_duration = clone.end_time - scenario.get_time();
    scenario.advance(drill_duration);
    scenario.replace_with_clone(clone);
}
