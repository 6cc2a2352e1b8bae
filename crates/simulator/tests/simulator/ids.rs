//! Requests whose ids only the disk can decide. The scenario's ids have no time, so all do.

use std::time::Duration;

use bursa_memory_storage::StoreFault;
use bursa_protocol::{
    DetailedTransfer, HistoryQuery, HoldAction, LedgerOperation, NodeId, Operation, RejectReason,
    Request, RequestError, Response, Transfer, TransferId, TransferResult, UnknownReason, Wait,
};
use bursa_simulator::{Stop, create_detailed_operation, create_transfer_operation};
use bursa_storage::{
    Disk, HistoryOptions, get_segment_name, parse_id_index_name, parse_segment_name,
};

use crate::scenario::{INITIAL_BALANCE, Scenario, create_options};

const SLOW_READ: Duration = Duration::from_millis(1500);

/// Returns one shard without a cache, its leader, and settled transfers that fill many segments.
fn create_aged_scenario() -> (Scenario, NodeId, Vec<Transfer>) {
    let mut options = create_options(1, 3);
    options.node.history_cache_bytes = 0;
    let mut scenario = Scenario::with_options(options);
    let settled = scenario.settle_new_transfers(0, 1, 400);
    scenario.advance(Duration::from_secs(1));
    let [leader, ..] = scenario.get_replica_nodes(0);
    (scenario, leader, settled)
}

fn create_ordered_transfer(scenario: &mut Scenario) -> Transfer {
    let transfer = scenario.create_transfer(0, 1, 1);
    let unix_ms = scenario.checker.model.get_settling_event((0, TransferId::from_u64_pair(1, 0)));
    let unix_ms = unix_ms.unwrap().stamp.unix_ms + scenario.get_time().as_millis() as u64;
    let id = TransferId::from_u64_pair(unix_ms << 16 | 0x7000, transfer.id.as_u64_pair().0);
    Transfer { id, ..transfer }
}

fn wait_for_results(scenario: &mut Scenario, call: u64) -> Vec<TransferResult> {
    scenario.wait_for_call(call).unwrap().get_results().into_iter().map(Option::unwrap).collect()
}

fn is_credited(result: &TransferResult, is_replayed: bool) -> bool {
    matches!(*result, TransferResult::Credited { replayed, .. } if replayed == is_replayed)
}

#[test]
fn a_slow_disk_delays_only_the_requests_that_need_it() {
    let (mut scenario, leader, settled) = create_aged_scenario();
    let term = scenario.get_replica(leader, 0).term;
    scenario.cluster.set_read_delay(leader, SLOW_READ);
    let (start, slow_call) =
        (scenario.get_time(), scenario.send_transfers(&settled[..8], Wait::Saved));
    for _ in 0..10 {
        let transfer = create_ordered_transfer(&mut scenario);
        assert!(is_credited(&scenario.submit_transfers(&[transfer])[0], false));
    }
    assert!(scenario.get_time() - start < SLOW_READ / 4);

    assert!(
        wait_for_results(&mut scenario, slow_call).iter().all(|result| is_credited(result, true))
    );
    assert!(scenario.get_time() - start >= SLOW_READ);
    assert_eq!(scenario.get_replica(leader, 0).term, term);
}

#[test]
fn a_resend_of_8000_transfers_is_answered_in_one_call_despite_short_segments() {
    let (mut scenario, leader, _) = create_aged_scenario();
    let transfers = scenario.create_transfers(0, 1, 8000);
    for batch in transfers.chunks(200) {
        scenario.settle_transfers(batch);
    }
    scenario.advance(Duration::from_secs(2));
    scenario.cluster.set_read_delay(leader, Duration::from_millis(30));
    let call = scenario.send_transfers(&transfers, Wait::Credited);
    let call = scenario.wait_for_call(call).unwrap();
    assert!(call.is_settled(), "the call has {} responses", call.responses.len());
}

#[test]
fn the_transfers_of_a_prefetched_request_stay_in_order() {
    let (mut scenario, ..) = create_aged_scenario();
    let funding = scenario.create_transfer(3, 2, INITIAL_BALANCE);
    let spending =
        Transfer { from: 2, amount: 2 * INITIAL_BALANCE, ..create_ordered_transfer(&mut scenario) };
    let results = scenario.submit_transfers(&[funding, spending]);
    assert!(results.iter().all(|result| is_credited(result, false)), "{results:?}");
}

#[test]
fn a_prefetch_does_not_hide_what_is_settled_before_its_use() {
    let (mut scenario, leader, _) = create_aged_scenario();
    let transfers = scenario.create_transfers(0, 1, 3);
    scenario.cluster.set_read_delay(leader, SLOW_READ);
    let (start, slow_call) =
        (scenario.get_time(), scenario.send_transfers(&transfers, Wait::Saved));
    scenario.advance(Duration::from_millis(10));
    scenario.cluster.set_read_delay(leader, Duration::ZERO);

    scenario.settle_transfers(&transfers[..1]);
    let cancel = LedgerOperation::Cancel { from: 0, id: transfers[1].id };
    scenario.execute(0, Operation::Ledger(cancel));
    scenario.settle_new_transfers(0, 1, 400);
    assert!(scenario.get_time() - start < SLOW_READ);

    let results = wait_for_results(&mut scenario, slow_call);
    let cancelled = TransferResult::Rejected { reason: RejectReason::Cancelled, replayed: true };
    assert!(
        is_credited(&results[0], true)
            && results[1] == cancelled
            && is_credited(&results[2], false)
    );
    scenario.assert_convergence();
}

#[test]
fn a_page_that_no_replica_can_read_makes_only_its_transfers_unknown() {
    let (mut scenario, leader, settled) = create_aged_scenario();
    let term = scenario.get_replica(leader, 0).term;
    for node in scenario.get_replica_nodes(0) {
        let disk = scenario.cluster.get_disk(node).clone();
        let mut files = disk.list_files().unwrap().into_iter();
        let segment = files.find(|file| parse_segment_name(file).is_some()).unwrap();
        // In the first block, which has the first 16 events.
        disk.corrupt_file(&segment, |bytes| bytes[30] ^= 1).unwrap();
        scenario.checker.record_damaged_file(node, segment);
    }
    let new = scenario.create_transfer(0, 1, 1);
    let results = scenario.submit_transfers(&[settled[0], settled[20], new]);
    assert!(matches!(results[0], TransferResult::Unknown { .. }), "{results:?}");
    assert!(is_credited(&results[1], true) && is_credited(&results[2], false), "{results:?}");

    let cancel = LedgerOperation::Cancel { from: 0, id: settled[0].id };
    let call = scenario.send(0, Operation::Ledger(cancel));
    let responses = scenario.wait_for_call(call).unwrap().responses;
    assert!(
        matches!(responses[..], [Response::Failed(RequestError::Unavailable(_))]),
        "{responses:?}"
    );
    scenario.settle_new_transfers(0, 1, 100);
    assert_eq!(scenario.get_replica(leader, 0).term, term);
}

#[test]
fn a_disk_that_never_answers_makes_its_transfers_unknown_and_settles_none() {
    let (mut scenario, leader, settled) = create_aged_scenario();
    scenario.cluster.set_read_delay(leader, Duration::from_secs(3600));
    let event_count = scenario.get_replica(leader, 0).event_count;
    let transfers = vec![settled[0], scenario.create_transfer(0, 1, 1)];
    // The scenario's client would give up before the leader does.
    let operation = create_transfer_operation(transfers, Wait::Saved);
    let response = scenario.request_node(leader, Request::Shard { shard: 0, operation }).unwrap();
    let Response::Transfers(updates) = response else { panic!("the response is {response:?}") };
    let unknown = TransferResult::Unknown { reason: UnknownReason::Timeout };
    assert_eq!(updates.results, [(0, unknown), (1, unknown)]);
    assert_eq!(scenario.get_replica(leader, 0).event_count, event_count);
}

#[test]
fn every_replica_rebuilds_a_lost_index_and_a_new_leader_knows_every_id() {
    let (mut scenario, leader, settled) = create_aged_scenario();
    let nodes = scenario.get_replica_nodes(0);
    for node in nodes {
        scenario.cluster.stop_node(node, Stop::Kill);
        let disk = scenario.cluster.get_disk(node);
        let mut files = disk.list_files().unwrap();
        files.retain(|file| parse_id_index_name(file).is_some());
        assert!(files.len() >= 2, "node {node} has {files:?}");
        files.iter().for_each(|file| disk.remove_file(file).unwrap());
    }
    nodes.into_iter().for_each(|node| scenario.cluster.start_node(node));
    scenario.assert_replayed(&settled);
    scenario.wait_until(|harness| {
        let statuses = harness.get_node_statuses().into_iter().flatten();
        statuses.filter(|status| status.ready && status.id_index.disk_bytes > 0).count() == 3
    });
    scenario.cluster.stop_node(leader, Stop::Kill);
    scenario.assert_replayed(&settled);
}

#[test]
fn a_large_request_of_old_ids_is_answered_in_several_passes() {
    let mut options = create_options(1, 3);
    options.node.history = HistoryOptions { segment_length: 2048 };
    let mut scenario = Scenario::with_options(options);
    let transfers = scenario.create_transfers(0, 1, 40_000);
    transfers.chunks(1000).for_each(|batch| drop(scenario.settle_transfers(batch)));
    let [leader, ..] = scenario.get_replica_nodes(0);
    let get_lookup_count =
        |scenario: &Scenario| scenario.cluster.get_node_status(leader).unwrap().id_index.lookups;

    let (resends, before) =
        (Vec::from_iter(transfers.into_iter().step_by(100)), get_lookup_count(&scenario));
    scenario.assert_replayed(&resends);
    assert!(get_lookup_count(&scenario) - before > resends.len() as u64);
}

#[test]
fn a_rebuilt_node_is_handed_no_leadership_until_it_has_its_id_index() {
    let mut options = create_options(1, 3);
    options.local_history_mib = Some(0);
    let mut scenario = Scenario::with_options(options);
    let settled = scenario.settle_new_transfers(0, 1, 2000);
    scenario.advance(Duration::from_secs(5));
    let preferred = scenario.cluster.get_map().get_replica_nodes(0)[0];
    scenario.cluster.store.set_fault(Some(StoreFault::Down));
    scenario.cluster.stop_node(preferred, Stop::Kill);
    scenario.cluster.get_disk(preferred).wipe();
    scenario.cluster.start_node(preferred);
    scenario.wait_until(|harness| harness.cluster.get_node_status(preferred).unwrap().ready);
    scenario.advance(Duration::from_secs(10));
    assert!(!scenario.is_healthy());
    assert_ne!(scenario.cluster.find_leader(0), Some(preferred));
    scenario.settle_new_transfers(0, 1, 100);

    scenario.cluster.store.set_fault(None);
    scenario.wait_until(|harness| harness.cluster.find_leader(0) == Some(preferred));
    scenario.assert_replayed(&settled[..100]);
}

/// Returns one shard that archives all history, and has settled ids that are `shift_ms` off.
fn create_archived_scenario(shift_ms: i64, second_count: usize) -> Scenario {
    let mut options = create_options(1, 3);
    options.local_history_mib = Some(0);
    let mut scenario = Scenario::with_options(options);
    scenario.settle_new_transfers(0, 1, 1);
    for _ in 0..second_count {
        assert_new_ids_commit(&mut scenario, shift_ms);
        scenario.advance(Duration::from_secs(1));
    }
    scenario
}

#[track_caller]
fn assert_new_ids_commit(scenario: &mut Scenario, shift_ms: i64) {
    let transfers = Vec::from_iter((0..32).map(|_| {
        let transfer = create_ordered_transfer(scenario);
        let (high, low) = transfer.id.as_u64_pair();
        let id = TransferId::from_u64_pair(high.wrapping_add_signed(shift_ms << 16), low);
        Transfer { id, ..transfer }
    }));
    let results = scenario.submit_transfers(&transfers);
    assert!(results.iter().all(|result| is_credited(result, false)), "{results:?}");
}

#[test]
fn a_new_leader_decides_ids_that_are_ten_minutes_late_without_the_archive() {
    let mut scenario = create_archived_scenario(0, 610);
    scenario.cluster.store.set_fault(Some(StoreFault::Down));
    let [leader, ..] = scenario.get_replica_nodes(0);
    scenario.cluster.stop_node(leader, Stop::Kill);
    // Each of these times is that of a segment, which only the archive has.
    let stamps = [10, 300, 580].map(|second: u64| {
        let id = scenario.checker.model.get_events(0)[32 * second as usize].record.id;
        id.as_u64_pair().0 >> 16
    });
    for unix_ms in stamps {
        let transfer = scenario.create_transfer(0, 1, 1);
        let id = TransferId::from_u64_pair(unix_ms << 16 | 0x7000, u64::MAX);
        assert!(is_credited(&scenario.submit_transfers(&[Transfer { id, ..transfer }])[0], false));
    }
}

#[test]
fn refunds_that_wait_for_a_slow_archive_leave_it_to_other_reads() {
    let mut options = create_options(1, 3);
    (options.local_history_mib, options.node.history_cache_bytes) = (Some(0), 0);
    let mut scenario = Scenario::with_options(options);
    let originals = scenario.settle_new_transfers(0, 1, 900);
    scenario.advance(Duration::from_secs(10));
    scenario.cluster.archive_delay = Duration::from_secs(3);
    let refunds = Vec::from_iter(originals[..800].iter().map(|original| {
        let refund = Transfer { from: 1, to: 0, ..create_ordered_transfer(&mut scenario) };
        DetailedTransfer::from(refund).with_refund_of(Some(original.id))
    }));
    for _ in 0..20 {
        scenario.send(0, create_detailed_operation(refunds.clone(), Wait::Saved));
        scenario.advance(Duration::from_millis(100));
    }
    let leader = scenario.cluster.find_leader(0).unwrap();
    let operation = Operation::History(HistoryQuery::GetEvents { first_index: 0, limit: 10 });
    let response = scenario.request_node(leader, Request::Shard { shard: 0, operation }).unwrap();
    assert!(!matches!(response, Response::Failed(_)), "{response:?}");
}

#[test]
fn ids_from_a_fast_clock_do_not_make_new_ids_need_the_archive_after_a_restart() {
    let mut scenario = create_archived_scenario(8000, 30);
    assert!(scenario.cluster.get_node_status(0).unwrap().history.archived_segment_count > 10);
    scenario.cluster.store.set_fault(Some(StoreFault::Down));
    (0..3).for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    (0..3).for_each(|node| scenario.cluster.start_node(node));
    assert_new_ids_commit(&mut scenario, 0);
}

/// The hold's records are in the first segment, and the capture's payment starts the second.
#[test]
fn a_payment_is_not_taken_for_a_transfer_while_the_record_of_its_capture_is_unreadable() {
    // The payment is in memory, and then in a written segment.
    for later_count in [0, 300] {
        let mut options = create_options(1, 3);
        options.node.history_cache_bytes = 0;
        let mut scenario = Scenario::with_options(options);
        let transfer = scenario.create_transfer(0, 1, 5);
        let create_operation = |action, max_fee| {
            let rows = vec![Transfer { max_fee, ..transfer }];
            Operation::Ledger(LedgerOperation::Hold { action, rows, wait: Wait::Saved })
        };
        scenario.execute(0, create_operation(HoldAction::Create, 600_000));
        scenario.settle_new_transfers(0, 2, 30);
        scenario.execute(0, create_operation(HoldAction::Capture, 0));
        assert_eq!(scenario.checker.model.get_events(0)[32].record.id, transfer.id);
        scenario.settle_new_transfers(0, 2, later_count);
        scenario.advance(Duration::from_secs(30));
        let file = get_segment_name(0, 0);
        for node in scenario.cluster.get_node_ids() {
            scenario.cluster.get_disk(node).corrupt_file(&file, |bytes| bytes.fill(0)).unwrap();
            scenario.checker.record_damaged_file(node, file.clone());
        }

        let [leader, ..] = scenario.get_replica_nodes(0);
        for operation in [
            create_transfer_operation(vec![transfer], Wait::Saved),
            create_operation(HoldAction::Capture, 0),
            Operation::History(HistoryQuery::GetHold { from: 0, id: transfer.id }),
        ] {
            let call = scenario.send_to_node(leader, 0, operation);
            let call = scenario.wait_for_call(call).unwrap();
            let is_unknown =
                matches!(call.get_results()[..], [Some(TransferResult::Unknown { .. })]);
            assert!(is_unknown || !call.is_answered(), "{call:?}");
        }
    }
}
