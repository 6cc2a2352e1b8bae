//! Damaged segments, the scrubber and the archive.

use std::time::Duration;

use bursa_memory_storage::StoreFault;
use bursa_protocol::{
    DetailedTransfer, HistoryQuery, NodeCounters, NodeId, Operation, Response, Role, ShardHealth,
    Transfer, TransferId, TransferResult, Wait,
};
use bursa_simulator::{Call, ClusterOptions, Harness, Stop, create_detailed_operation};
use bursa_storage::{
    Disk, ObjectStore, get_segment_name, parse_id_index_name, parse_segment_name,
    parse_statement_index_name, write_file,
};

use crate::membership::update_map;
use crate::scenario::{Scenario, TIMEOUT, create_options, is_committed};

/// Returns a shard of three nodes with 10 segments of two blocks each.
fn create_scenario(adjust: impl FnOnce(&mut ClusterOptions)) -> (Scenario, Vec<Transfer>) {
    let mut options = create_options(1, 3);
    options.node.history_cache_bytes = 0;
    options.node.scrub.pass_interval = Duration::from_secs(1);
    adjust(&mut options);
    let mut scenario = Scenario::with_options(options);
    let transfers = scenario.settle_new_transfers(0, 1, 330);
    scenario.advance(Duration::from_secs(2));
    (scenario, transfers)
}

fn create_archived_scenario() -> (Scenario, Vec<Transfer>) {
    let (mut scenario, transfers) = create_scenario(|options| options.local_history_mib = Some(0));
    scenario.wait_until(|harness| count_segment_files(harness) == 0);
    (scenario, transfers)
}

fn count_segment_files(harness: &Harness) -> usize {
    let files = (0..3).flat_map(|node| harness.cluster.get_disk(node).list_files().unwrap());
    files.filter(|file| parse_segment_name(file).is_some()).count()
}

fn get_counters(harness: &Harness, node: NodeId) -> NodeCounters {
    harness.cluster.get_node_status(node).unwrap().counters
}

/// Flips a bit, in the given block of the first segment of each node.
fn flip_blocks(scenario: &mut Scenario, blocks: &[(NodeId, usize)]) {
    let segment = scenario.cluster.get_history(1, 0).unwrap().find_local_segment(0).unwrap();
    let pages = segment.locate_pages(&segment.read_payload(scenario.cluster.get_disk(1)).unwrap());
    let file = segment.info.get_file_name();
    for &(node, block) in blocks {
        let flip = |bytes: &mut [u8]| bytes[pages[block][0].start] ^= 1;
        scenario.cluster.get_disk(node).corrupt_file(&file, flip).unwrap();
        scenario.checker.record_damaged_file(node, file.clone());
    }
}

fn wipe_node(scenario: &mut Scenario, node: NodeId) {
    scenario.cluster.stop_node(node, Stop::Kill);
    scenario.cluster.get_disk(node).wipe();
    scenario.cluster.start_node(node);
}

#[test]
fn a_wiped_node_is_rebuilt_although_no_peer_has_an_intact_file() {
    let (mut scenario, transfers) =
        create_scenario(|options| options.node.scrub.disk_bytes_per_second = 0);
    flip_blocks(&mut scenario, &[(0, 0), (1, 1)]);
    wipe_node(&mut scenario, 2);
    scenario.wait_until(Harness::is_healthy);
    let history = scenario.cluster.get_history(2, 0).unwrap();
    assert_eq!(history.get_events(0, 1000).unwrap().len(), transfers.len());
    scenario.assert_replayed(&transfers);
}

#[test]
fn a_moved_replica_hands_over_the_last_copy_of_a_page() {
    let (mut scenario, transfers) = create_scenario(|options| {
        options.node_count = 4;
        options.node.scrub.disk_bytes_per_second = 0;
    });
    assert_eq!(scenario.cluster.get_map().placement, [[3, 1, 2]]);
    flip_blocks(&mut scenario, &[(3, 0), (1, 0)]);
    // The first request for the page is lost.
    scenario.cluster.network.set_blocked(0, 2, true);
    update_map(&mut scenario, |map| map.placement[0][2] = 0);
    scenario.advance(Duration::from_secs(2));
    scenario.cluster.network.clear_faults();
    scenario.wait_until(|harness| harness.find_lagging_replica().is_none() && harness.is_healthy());
    scenario.assert_replayed(&transfers);
}

/// Moves the replica of node 2 to node 0 while node 2 is down, and then waits until node 2 has
/// returned and deleted its segments.
fn move_absent_replica(damaged_blocks: &[(NodeId, usize)]) -> (Scenario, Vec<Transfer>) {
    let (mut scenario, transfers) = create_scenario(|options| {
        options.node_count = 4;
        options.node.scrub.disk_bytes_per_second = 0;
    });
    flip_blocks(&mut scenario, damaged_blocks);
    scenario.cluster.stop_node(2, Stop::Kill);
    update_map(&mut scenario, |map| map.placement[0][2] = 0);
    scenario.advance(Duration::from_secs(30));
    assert_eq!(scenario.get_replica(0, 0).role, Role::Follower);
    scenario.cluster.start_node(2);
    scenario.wait_until(|harness| {
        let files = harness.cluster.get_disk(2).list_files().unwrap();
        files.iter().all(|file| parse_segment_name(file).is_none())
    });
    (scenario, transfers)
}

#[test]
fn a_replica_that_was_moved_while_down_supplies_the_last_copy_of_a_page() {
    let (mut scenario, transfers) = move_absent_replica(&[(3, 0), (1, 0)]);
    scenario.wait_until(Harness::is_healthy);
    scenario.assert_replayed(&transfers);
}

#[test]
fn a_former_member_deletes_its_files_if_it_lacks_the_page_too() {
    let (scenario, _) = move_absent_replica(&[(3, 0), (1, 0), (2, 0)]);
    assert_eq!(scenario.get_health().shards, [ShardHealth::Damaged]);
}

#[test]
fn the_scrubber_keeps_its_rate_and_finds_damage_that_nothing_reads() {
    const RATE: u64 = 2000;
    let (mut scenario, _) =
        create_scenario(|options| options.node.scrub.disk_bytes_per_second = RATE);
    flip_blocks(&mut scenario, &[(1, 0)]);
    let first_bytes = get_counters(&scenario, 1).scrubbed_bytes;
    scenario.advance(Duration::from_secs(60));
    let counters = get_counters(&scenario, 1);
    assert_eq!((counters.damaged_files_found, counters.pages_repaired), (1, 1));
    let rate = (counters.scrubbed_bytes - first_bytes) / 60;
    assert!((RATE * 3 / 4..RATE * 5 / 4).contains(&rate), "{rate}");
    scenario.assert_convergence();
}

#[test]
fn a_page_that_is_lost_everywhere_costs_no_election_and_stays_reported_after_a_restart() {
    let (mut scenario, transfers) = create_scenario(|_| {});
    let term = scenario.get_replica(0, 0).term;
    flip_blocks(&mut scenario, &[(0, 0), (1, 0), (2, 0)]);
    scenario.wait_until(|harness| harness.get_health().shards == [ShardHealth::Damaged]);
    let new_transfer = scenario.create_transfer(0, 1, 1);
    let results = scenario.submit_transfers(&[transfers[0], transfers[20], new_transfer]);
    assert!(
        matches!(
            results[..],
            [
                TransferResult::Unknown { .. },
                TransferResult::Credited { replayed: true, .. },
                TransferResult::Credited { replayed: false, .. }
            ]
        ),
        "{results:?}"
    );
    scenario.advance(Duration::from_secs(3));
    assert_eq!(scenario.get_replica(0, 0).term, term);

    for node in 0..3 {
        scenario.cluster.stop_node(node, Stop::PowerLoss);
        scenario.cluster.start_node(node);
        assert_eq!(scenario.get_replica(node, 0).damaged_file_count, 1);
    }
    scenario.settle_new_transfers(0, 1, 10);
}

#[test]
fn a_replica_deletes_nothing_that_it_has_not_read_back() {
    let (mut scenario, _) = create_scenario(|options| options.local_history_mib = Some(1));
    let store = scenario.cluster.store.clone();
    assert_eq!((store.list("segments").unwrap().len(), count_segment_files(&scenario)), (10, 30));

    // The uploads are committed, but the store has lost them and takes no new ones.
    store.edit_objects(|objects| objects.retain(|name, _| name.starts_with("markers/")));
    store.set_fault(Some(StoreFault::Full));
    update_map(&mut scenario, |map| map.archive.as_mut().unwrap().local_history_mib = 0);
    scenario.advance(Duration::from_secs(10));
    assert_eq!(count_segment_files(&scenario), 30);
    assert!(!scenario.is_healthy());

    store.set_fault(None);
    scenario.wait_until(|harness| count_segment_files(harness) == 0);
    scenario.assert_convergence();
}

#[test]
fn a_store_without_its_marker_is_an_outage_and_not_damage() {
    let (mut scenario, transfers) = create_archived_scenario();
    scenario.cluster.store.edit_objects(|objects| objects.clear());
    scenario.send(0, Operation::History(HistoryQuery::GetEvents { first_index: 0, limit: 10 }));
    let results = scenario.submit_transfers(&transfers[..1]);
    assert!(matches!(results[..], [TransferResult::Unknown { .. }]), "{results:?}");
    let statuses = [0, 1, 2].map(|node| scenario.cluster.get_node_status(node).unwrap());
    assert!(statuses.iter().any(|status| status.history.archive_error.is_some()));
    for node in 0..3 {
        assert_eq!(scenario.get_replica(node, 0).damaged_objects, [""; 0]);
    }
}

#[test]
fn eviction_removes_the_damage_marker_with_its_segment() {
    let (mut scenario, _) = create_scenario(|options| options.local_history_mib = Some(1));
    let marker = format!("damaged-{}", get_segment_name(0, 0));
    write_file(scenario.cluster.get_disk(0), &marker, &[]).unwrap();
    update_map(&mut scenario, |map| map.archive.as_mut().unwrap().local_history_mib = 0);
    scenario.wait_until(|harness| count_segment_files(harness) == 0);
    assert!(!scenario.cluster.get_disk(0).list_files().unwrap().contains(&marker));
}

#[test]
fn a_failing_or_slow_archive_delays_only_the_requests_that_need_it() {
    for fault in [Some(StoreFault::Down), Some(StoreFault::Full), None] {
        let (mut scenario, transfers) = create_archived_scenario();
        let start = scenario.get_time();
        scenario.settle_new_transfers(0, 1, 320);
        let usual_duration = scenario.get_time() - start;
        scenario.wait_until(|harness| count_segment_files(harness) == 0);

        scenario.cluster.store.set_fault(fault);
        scenario.cluster.archive_delay = Duration::from_secs(if fault.is_none() { 10 } else { 0 });
        for _ in 0..100 {
            let query = HistoryQuery::GetEvents { first_index: 0, limit: 10 };
            scenario.send(0, Operation::History(query));
            scenario.send_transfers(&transfers[..1], Wait::Saved);
        }
        let start = scenario.get_time();
        scenario.settle_new_transfers(0, 1, 320);
        assert!(scenario.get_time() - start < usual_duration * 3 / 2, "{fault:?}");
        if fault == Some(StoreFault::Down) {
            let results = scenario.submit_transfers(&transfers[..1]);
            assert!(matches!(results[..], [TransferResult::Unknown { .. }]), "{results:?}");
        }
        scenario.advance(Duration::from_secs(1));
        assert_eq!(count_segment_files(&scenario), 30, "{fault:?}");
        let has_error =
            |node| scenario.cluster.get_node_status(node).unwrap().history.archive_error.is_some();
        assert_eq!((0..3).any(has_error), fault.is_some());

        scenario.cluster.store.set_fault(None);
        scenario.cluster.archive_delay = Duration::ZERO;
        scenario.wait_until(|harness| count_segment_files(harness) == 0);
        scenario.assert_replayed(&transfers);
        scenario.assert_convergence();
    }
}

#[test]
fn a_refund_of_an_archived_transfer_needs_the_archive_and_delays_no_other() {
    let (mut scenario, transfers) = create_archived_scenario();
    let original = scenario.create_transfer(0, 1, 10);
    scenario.settle_transfers(&[original]);
    let create_refund = |original: Transfer, amount| {
        let id = TransferId::from_u64_pair(1 << 60 | 0x7000, amount);
        let refund = Transfer { id, from: 1, to: 0, amount, max_fee: 0 };
        DetailedTransfer::from(refund).with_refund_of(Some(original.id))
    };
    let settle_refunds = |scenario: &mut Scenario, refunds: &[DetailedTransfer]| {
        let operation = create_detailed_operation(refunds.to_vec(), Wait::Saved);
        let calls = scenario.execute_all(vec![(0, operation)], TIMEOUT, Call::is_settled).unwrap();
        Vec::from_iter(calls[0].get_results().into_iter().map(|it| it.unwrap().get_reason_name()))
    };
    assert_eq!(settle_refunds(&mut scenario, &[create_refund(original, 6)]), [None]);
    scenario.settle_new_transfers(0, 1, 320);
    scenario.wait_until(|harness| count_segment_files(harness) == 0);
    let recent = scenario.create_transfer(0, 1, 10);
    scenario.settle_transfers(&[recent]);
    scenario.advance(Duration::from_secs(3));

    scenario.cluster.store.set_fault(Some(StoreFault::Down));
    let refunds = [(original, 5), (original, 4), (transfers[0], 1), (recent, 10)];
    let refunds = refunds.map(|(original, amount)| create_refund(original, amount));
    scenario.send(0, create_detailed_operation(refunds.to_vec(), Wait::Saved));
    for duration in [Duration::from_millis(200), Duration::from_secs(5)] {
        scenario.advance(duration);
        let committed = refunds.each_ref().map(|it| is_committed(&scenario, &it.transfer));
        assert_eq!(committed, [false, false, false, true], "after {duration:?}");
    }
    scenario.cluster.store.set_fault(None);
    let expected = [Some("refund_exceeds_original"), None, None, None];
    assert_eq!(settle_refunds(&mut scenario, &refunds), expected);
    scenario.assert_convergence();
}

#[test]
fn a_wiped_node_fetches_no_archived_segment_and_then_serves_all_history() {
    let (mut scenario, transfers) = create_archived_scenario();
    for node in 0..3 {
        wipe_node(&mut scenario, node);
        scenario.step_until(|harness| {
            assert_eq!(count_segment_files(harness), 0);
            harness.is_healthy()
        });
    }
    scenario.assert_replayed(&transfers);
    let query = HistoryQuery::GetStatement {
        account: 1,
        period: bursa_protocol::Period::ALL,
        cursor: None,
        limit: 1000,
    };
    let response = scenario.execute(0, Operation::History(query));
    assert!(matches!(response, Response::Statement(Some(page)) if page.events.len() == 330));
}

#[test]
fn a_lagging_node_deletes_the_files_that_were_archived_while_it_was_down() {
    let (mut scenario, _) = create_archived_scenario();
    scenario.cluster.store.set_fault(Some(StoreFault::Full));
    scenario.settle_new_transfers(0, 1, 100);
    scenario.advance(Duration::from_secs(1));
    scenario.cluster.stop_node(2, Stop::Kill);
    scenario.cluster.store.set_fault(None);
    scenario.settle_new_transfers(0, 1, 2000);
    let files = scenario.cluster.get_disk(2).list_files().unwrap();
    assert!(files.contains(&get_segment_name(0, 10)), "{files:?}");
    scenario.cluster.start_node(2);
    scenario.wait_until(|harness| count_segment_files(harness) == 0 && harness.is_healthy());
    assert_eq!(get_counters(&scenario, 2).snapshots_installed, 1);
    scenario.assert_convergence();
}

#[test]
fn a_new_transfer_does_not_wait_for_an_archived_id_of_the_same_request() {
    let (mut scenario, transfers) = create_archived_scenario();
    scenario.cluster.archive_delay = Duration::from_secs(1);
    let new_transfer = scenario.create_transfer(0, 1, 1);
    scenario.send_transfers(&[transfers[0], new_transfer], Wait::Saved);
    scenario.advance(Duration::from_millis(500));
    assert!(is_committed(&scenario, &new_transfer));
    scenario.assert_replayed(&transfers[..1]);
}

#[test]
#[should_panic(expected = "the new transfer is not committed after 200 ms")]
fn known_issue_an_archived_id_delays_a_new_transfer_of_the_same_request() {
    let (mut scenario, transfers) = create_archived_scenario();
    scenario.cluster.archive_delay = Duration::from_secs(1);
    let [control, delayed] = [(); 2].map(|()| scenario.create_transfer(0, 1, 1));
    scenario.send_transfers(&[control], Wait::Saved);
    scenario.advance(Duration::from_millis(200));
    assert!(is_committed(&scenario, &control));

    scenario.send_transfers(&[transfers[0], delayed], Wait::Saved);
    scenario.advance(Duration::from_millis(200));
    assert!(is_committed(&scenario, &delayed), "the new transfer is not committed after 200 ms");
}

#[test]
fn the_scrubber_finds_a_damaged_run_of_the_id_index() {
    let (mut scenario, _) = create_scenario(|_| {});
    let list_runs = |harness: &Harness| {
        let mut files = harness.cluster.get_disk(1).list_files().unwrap();
        files.retain(|file| parse_id_index_name(file).is_some() && !file.ends_with("manifest"));
        files
    };
    let run = list_runs(&scenario).remove(0);
    scenario.advance(Duration::from_secs(5));
    scenario.cluster.get_disk(1).corrupt_file(&run, |bytes| bytes[10] ^= 1).unwrap();
    scenario.wait_until(|harness| !list_runs(harness).contains(&run));
    scenario.assert_convergence();
}

fn list_statement_runs(harness: &Harness, node: NodeId) -> Vec<String> {
    let mut files = harness.cluster.get_disk(node).list_files().unwrap();
    files.retain(|file| parse_statement_index_name(file).is_some());
    files
}

fn count_unindexed_segments(harness: &Harness) -> u64 {
    let statuses = harness.get_node_statuses().into_iter().flatten();
    statuses.map(|status| status.history.unindexed_segment_count).sum()
}

/// Returns the ids of the two newest lines of `account`, as `node` has them without the archive.
fn read_newest_ids(harness: &Harness, node: NodeId, account: u64) -> Vec<TransferId> {
    let history = harness.cluster.get_node(node).unwrap().get_history(0).unwrap();
    let events = history.get_last_account_events(account, 0..u64::MAX, 2).unwrap();
    events.iter().map(|event| event.record.id).collect()
}

#[test]
fn every_replica_has_the_newest_lines_of_evicted_history_also_after_a_power_loss() {
    let (mut scenario, transfers) = create_archived_scenario();
    scenario.settle_new_transfers(2, 3, 330);
    scenario.wait_until(|harness| count_segment_files(harness) == 0);
    for node in 0..3 {
        scenario.cluster.stop_node(node, Stop::PowerLoss);
        scenario.cluster.start_node(node);
        scenario
            .wait_until(|harness| harness.is_healthy() && count_unindexed_segments(harness) == 0);
        assert_eq!(read_newest_ids(&scenario, node, 1), [transfers[328].id, transfers[329].id]);
    }
    scenario.assert_convergence();
}

/// Node 2 would otherwise keep a full segment of shard 0 in memory for 667 ms.
#[test]
fn a_full_segment_is_written_before_a_snapshot_that_would_contain_it() {
    let mut options = create_options(1, 3);
    options.node.snapshot_interval = Duration::from_millis(100);
    let segment_length = options.node.history.segment_length;
    let mut scenario = Scenario::with_options(options);
    scenario.settle_new_transfers(0, 1, segment_length);
    let get_history = |harness: &Harness| harness.cluster.get_history(2, 0).unwrap();
    scenario.step_until(|harness| get_history(harness).get_event_count() > 0);
    let (start, start_count) = (scenario.get_time(), get_counters(&scenario, 2).snapshots_written);
    // The first may have started before the segment was full.
    scenario.step_until(|harness| get_counters(harness, 2).snapshots_written >= start_count + 2);
    assert!(scenario.get_time() < start + Duration::from_millis(600));
    assert_eq!(get_history(&scenario).get_segment_count(), 1);
}

/// Without the other shard's backlog, node 0 would write that segment after 1.24 s.
#[test]
fn a_slow_disk_writes_the_longest_backlog_of_segments_first() {
    let options = create_options(2, 3);
    let segment_length = options.node.history.segment_length;
    let mut scenario = Scenario::with_options(options);
    scenario.cluster.set_disk_delay(0, Duration::from_millis(300));
    for (payer, segment_count) in [(0, 30), (1, 1)] {
        let transfers = scenario.create_transfers(payer, payer + 2, segment_count * segment_length);
        scenario.send_transfers(&transfers, Wait::Credited);
    }
    let count_segments = |harness: &Harness, shard| {
        harness.cluster.get_history(0, shard).map_or(0, |history| history.get_segment_count())
    };
    scenario.step_until(|harness| count_segments(harness, 1) == 1);
    let written_count = count_segments(&scenario, 0);
    assert!(written_count >= 27, "shard 0 has written only {written_count} of 30 segments");
    scenario.wait_until(|harness| count_segments(harness, 0) == 30);
}

#[test]
fn the_statement_index_waits_out_a_flood_unless_statements_are_read() {
    let (mut scenario, _) = create_scenario(|_| {});
    scenario.wait_until(|harness| count_unindexed_segments(harness) == 0);
    scenario.settle_new_transfers(2, 3, 32 * 11);
    let runs = [0, 1].map(|node| list_statement_runs(&scenario, node));
    scenario.settle_new_transfers(2, 3, 32 * 5);
    assert_eq!([0, 1].map(|node| list_statement_runs(&scenario, node)), runs);

    (0..4).for_each(|_| drop(read_newest_ids(&scenario, 0, 1)));
    scenario.settle_new_transfers(2, 3, 32 * 10);
    assert_ne!(list_statement_runs(&scenario, 0), runs[0]);
    assert_eq!(list_statement_runs(&scenario, 1), runs[1]);
    scenario.wait_until(|harness| count_unindexed_segments(harness) == 0);
    scenario.assert_convergence();
}

#[test]
fn a_read_finds_a_damaged_run_of_the_statement_index_and_the_replica_rebuilds_it() {
    let (mut scenario, transfers) = create_scenario(|_| {});
    scenario.settle_new_transfers(2, 3, 70);
    scenario.wait_until(|harness| count_unindexed_segments(harness) == 0);
    scenario.advance(Duration::from_secs(1));
    let runs = list_statement_runs(&scenario, 1);
    for run in &runs {
        scenario.cluster.get_disk(1).corrupt_file(run, |bytes| bytes[10] ^= 1).unwrap();
    }
    assert_eq!(read_newest_ids(&scenario, 1, 1), [transfers[328].id, transfers[329].id]);
    scenario.wait_until(|harness| {
        let rebuilt = list_statement_runs(harness, 1);
        !rebuilt.is_empty() && rebuilt.iter().all(|run| !runs.contains(run))
    });
    scenario.assert_convergence();
}

#[test]
fn a_full_disk_loses_its_statement_index_until_it_has_space() {
    let (mut scenario, _) = create_scenario(|_| {});
    scenario.wait_until(|harness| count_unindexed_segments(harness) == 0);
    assert!(!list_statement_runs(&scenario, 1).is_empty());
    let disk = scenario.cluster.get_disk(1).clone();
    disk.set_capacity(Some(disk.get_used_bytes()));
    scenario.wait_until(|harness| list_statement_runs(harness, 1).is_empty());
    disk.set_capacity(None);
    scenario.wait_until(|harness| count_unindexed_segments(harness) == 0);
    scenario.assert_convergence();
}

/// Removes the object of the first segment from the archive, and returns its name and contents.
fn remove_first_object(scenario: &Scenario) -> (String, Vec<u8>) {
    let name = scenario.cluster.store.list("segments").unwrap().remove(0);
    let contents = scenario.cluster.store.get(&name).unwrap();
    scenario.cluster.store.damage_object(&name, None);
    (name, contents.into())
}

#[test]
fn a_follower_repairs_an_object_whose_file_the_leader_lacks() {
    let (mut scenario, transfers) = create_scenario(|options| options.local_history_mib = Some(1));
    let [leader, ..] = scenario.get_replica_nodes(0);
    wipe_node(&mut scenario, leader);
    scenario.wait_until(|it| it.is_healthy() && it.cluster.find_leader(0) == Some(leader));
    assert_eq!(count_segment_files(&scenario), 20);
    let (name, contents) = remove_first_object(&scenario);
    scenario.wait_until(|harness| harness.cluster.store.get(&name).is_ok_and(|it| it == contents));
    scenario.wait_until(Harness::is_healthy);
    scenario.assert_replayed(&transfers);
}

#[test]
fn a_moved_replica_deletes_its_segments_only_once_the_archive_has_them() {
    let (mut scenario, _) = create_scenario(|options| {
        options.node_count = 4;
        options.local_history_mib = Some(1);
        options.node.scrub.archive_bytes_per_second = 0;
    });
    let has_file = |harness: &Harness| {
        harness.cluster.get_disk(2).list_files().unwrap().contains(&get_segment_name(0, 0))
    };
    let (name, contents) = remove_first_object(&scenario);
    scenario.cluster.store.set_fault(Some(StoreFault::Full));
    update_map(&mut scenario, |map| map.placement[0][2] = 0);
    scenario.advance(Duration::from_secs(20));
    assert_eq!(scenario.get_replica(0, 0).role, Role::Follower);
    assert!(has_file(&scenario));

    scenario.cluster.store.set_fault(None);
    scenario.wait_until(|harness| !has_file(harness));
    assert_eq!(scenario.cluster.store.get(&name).unwrap(), contents);
}

#[test]
fn a_damaged_object_stays_reported_after_every_node_restarts() {
    let (mut scenario, _) = create_scenario(|options| {
        options.local_history_mib = Some(0);
        options.node.scrub.archive_bytes_per_second = 0;
    });
    scenario.wait_until(|harness| count_segment_files(harness) == 0);
    let (name, _) = remove_first_object(&scenario);
    // A later snapshot keeps the restart from writing the segment again.
    scenario.settle_new_transfers(0, 1, 4000);
    scenario.send(0, Operation::History(HistoryQuery::GetEvents { first_index: 0, limit: 1 }));
    scenario.advance(Duration::from_secs(2));
    // No read can find the damage again.
    scenario.cluster.store.set_fault(Some(StoreFault::Down));
    (0..3).for_each(|node| scenario.cluster.stop_node(node, Stop::PowerLoss));
    (0..3).for_each(|node| scenario.cluster.start_node(node));
    scenario.advance(Duration::from_secs(5));
    assert!((0..3).any(|node| scenario.get_replica(node, 0).damaged_objects == [name.clone()]));
}

#[test]
fn restarted_nodes_upload_and_evict_while_the_two_oldest_are_down() {
    let mut options = create_options(6, 6);
    options.local_history_mib = Some(0);
    let mut scenario = Scenario::with_options(options);
    let keeps_majority =
        |&shard: &u32| scenario.get_replica_nodes(shard).iter().filter(|&&it| it >= 2).count() >= 2;
    let account = (0..6).find(keeps_majority).unwrap().into();
    (0..6).for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    (2..6).for_each(|node| scenario.cluster.start_node(node));
    scenario.settle_new_transfers(account, account + 6, 330);
    scenario.advance(Duration::from_secs(20));
    let statuses =
        Vec::from_iter((2..6).map(|node| scenario.cluster.get_node_status(node).unwrap()));
    assert!(statuses.iter().any(|status| status.counters.segments_evicted > 0));
    assert!(statuses.iter().all(|status| status.history.archive_error.is_none()));
}
