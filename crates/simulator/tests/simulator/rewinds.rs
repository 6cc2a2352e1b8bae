//! Shards that lose committed entries. With three nodes per shard, account `k` is on shard `k`.

use std::time::Duration;

use bursa_memory_storage::{DiskImage, MemoryDisk, StoreFault};
use bursa_protocol::{
    AccountId, HistoryQuery, LedgerOperation, NodeId, Operation, RecoveryPhase, RejectReason,
    Request, Response, Role, ShardHealth, ShardId, Transfer, TransferResult, Wait,
    get_external_id_shard,
};
use bursa_simulator::{
    ClusterOptions, Harness, Loss, Stop, create_node_info, create_transfer_operation,
};

use crate::membership::update_map;
use crate::scenario::{INITIAL_BALANCE, Scenario, TIMEOUT, create_options};
use crate::verification::declare_lost_nodes;

/// Erases both `lost` replicas of `shard`, and rebuilds the shard from `survivor`.
pub fn recover_from_survivor(
    scenario: &mut Scenario,
    shard: ShardId,
    survivor: NodeId,
    lost: [NodeId; 2],
) {
    scenario.expect_loss([shard], Loss::Noticed).unwrap();
    for node in lost {
        scenario.cluster.stop_node(node, Stop::Kill);
        scenario.cluster.get_disk(node).wipe();
        scenario.cluster.start_node(node);
    }
    scenario.cluster.set_isolated(survivor, false);
    scenario.advance(Duration::from_secs(10));
    assert_eq!(scenario.cluster.find_leader(shard), None);
    assert_eq!(scenario.recover_shard(shard).unwrap(), survivor);
}

fn take_images(scenario: &mut Scenario, nodes: &[NodeId]) -> Vec<(NodeId, DiskImage)> {
    scenario.advance(Duration::from_secs(1));
    nodes.iter().map(|&node| (node, scenario.cluster.get_disk(node).get_image())).collect()
}

fn restore_images(
    scenario: &mut Scenario,
    images: &[(NodeId, DiskImage)],
    restore: fn(&MemoryDisk, DiskImage),
) {
    images.iter().for_each(|&(node, _)| scenario.cluster.stop_node(node, Stop::Reboot));
    for (node, image) in images {
        restore(scenario.cluster.get_disk(*node), image.clone());
        scenario.cluster.start_node(*node);
    }
}

pub fn recover_stopped_shards(scenario: &mut Scenario) {
    scenario.advance(Duration::from_secs(10));
    for shard in 0..scenario.cluster.get_map().ledger.shard_count {
        if scenario.needs_recovery(shard) {
            scenario.recover_shard(shard).unwrap();
        }
    }
}

fn create_account_operation(scenario: &Scenario, shard: ShardId, prefix: &str) -> Operation {
    let shard_count = scenario.cluster.get_map().ledger.shard_count;
    let keys = (0..).map(|index: u32| format!("{prefix}-{index}"));
    let external_ids = keys.filter(|key| get_external_id_shard(key, shard_count) == shard).take(1);
    Operation::Ledger(LedgerOperation::CreateAccounts { external_ids: external_ids.collect() })
}

fn create_account(scenario: &mut Scenario, shard: ShardId, prefix: &str) -> AccountId {
    let operation = create_account_operation(scenario, shard, prefix);
    match scenario.execute(shard, operation) {
        Response::AccountsCreated(accounts) => accounts[0].id,
        response => panic!("expected an account, but got {response:?}"),
    }
}

fn get_phase(scenario: &mut Scenario, shard: ShardId) -> RecoveryPhase {
    match scenario.execute(shard, Operation::GetShardStatus) {
        Response::ShardStatus(status) => status.summary.recovery.phase,
        response => panic!("expected a status, but got {response:?}"),
    }
}

#[track_caller]
pub fn assert_recovery(scenario: &mut Scenario) {
    scenario.verify_recovery(2 * TIMEOUT).unwrap();
    scenario.settle_new_transfers(0, 1, 1);
    scenario.settle_new_transfers(1, 0, 1);
    scenario.assert_convergence();
}

#[test]
fn a_complete_survivor_keeps_everything() {
    let mut scenario = Scenario::new(2, 6);
    let transfers = scenario.settle_new_transfers(0, 1, 100);
    let [leader, follower, other_follower] = scenario.get_replica_nodes(0);
    recover_from_survivor(&mut scenario, 0, leader, [follower, other_follower]);
    scenario.assert_replayed(&transfers);
    assert_recovery(&mut scenario);
}

#[test]
fn a_lagging_survivor_gets_its_debits_and_credits_back_from_its_peers() {
    let mut scenario = Scenario::new(3, 9);
    scenario.settle_new_transfers(0, 1, 10);
    let [leader, follower, survivor] = scenario.get_replica_nodes(0);
    scenario.cluster.set_isolated(survivor, true);
    // These reach back over several of the peers' segments.
    let debits = scenario.settle_new_transfers(0, 1, 100);
    let credits = scenario.settle_new_transfers(2, 0, 70);
    recover_from_survivor(&mut scenario, 0, survivor, [leader, follower]);
    scenario.assert_replayed(&debits);
    scenario.assert_replayed(&credits);
    let balances = [0, 1, 2].map(|account| scenario.get_balance(account));
    assert_eq!(balances, [INITIAL_BALANCE - 40, INITIAL_BALANCE + 110, INITIAL_BALANCE - 70]);
    assert_recovery(&mut scenario);
}

#[test]
fn a_payment_to_a_lost_account_reaches_no_other_customer() {
    let mut scenario = Scenario::new(2, 6);
    let [leader, follower, survivor] = scenario.get_replica_nodes(1);
    scenario.cluster.set_isolated(survivor, true);
    let lost = create_account(&mut scenario, 1, "first");
    scenario.settle_new_transfers(0, lost, 1);
    scenario.cluster.network.drops_pair_messages = true;
    let transfer = scenario.create_transfer(0, lost, 9);
    assert!(matches!(scenario.submit_transfers(&[transfer])[..], [TransferResult::Saved { .. }]));
    recover_from_survivor(&mut scenario, 1, survivor, [leader, follower]);
    scenario.cluster.network.drops_pair_messages = false;
    let second = create_account(&mut scenario, 1, "second");
    assert_eq!([lost, second].map(|account| scenario.get_balance(account)), [10, 0]);
    assert_recovery(&mut scenario);
}

#[test]
fn the_uncommitted_entry_of_a_cut_off_leader_takes_no_other_customers_account_id() {
    let mut scenario = Scenario::new(2, 6);
    let [survivor, follower, other_follower] = scenario.get_replica_nodes(1);
    // No entry is in flight just after an answer.
    scenario.get_balance(1);
    scenario.cluster.set_isolated(survivor, true);
    let operation = create_account_operation(&scenario, 1, "unanswered");
    scenario.send_to_node(survivor, 1, operation);
    scenario.advance(Duration::from_secs(3));
    let lost = create_account(&mut scenario, 1, "first");
    scenario.settle_new_transfers(0, lost, 1);
    recover_from_survivor(&mut scenario, 1, survivor, [follower, other_follower]);
    assert_ne!(create_account(&mut scenario, 1, "unanswered"), lost);
    assert_eq!(scenario.get_balance(lost), 1);
    assert_recovery(&mut scenario);
}

#[test]
fn every_restore_of_all_nodes_from_one_copy_issues_other_account_ids() {
    let mut scenario = Scenario::new(2, 3);
    scenario.settle_new_transfers(0, 1, 5);
    let images = take_images(&mut scenario, &[0, 1, 2]);
    let mut ids = vec![create_account(&mut scenario, 1, "first")];
    for prefix in ["second", "third"] {
        scenario.expect_loss([0, 1], Loss::Noticed).unwrap();
        restore_images(&mut scenario, &images, MemoryDisk::copy_image);
        recover_stopped_shards(&mut scenario);
        ids.push(create_account(&mut scenario, 1, prefix));
    }
    assert!(ids.is_sorted_by(|earlier, later| earlier < later), "{ids:?}");
    assert_recovery(&mut scenario);
}

/// Restores the files of all three nodes, and cuts off the one that recovers the shard.
fn isolate_restored_leader(scenario: &mut Scenario) -> NodeId {
    scenario.settle_new_transfers(0, 1, 5);
    let images = take_images(scenario, &[0, 1, 2]);
    scenario.expect_loss([0], Loss::Noticed).unwrap();
    restore_images(scenario, &images, MemoryDisk::copy_image);
    scenario.advance(Duration::from_secs(5));
    let leader = scenario.plan_recovery(0, &[0, 1, 2]).unwrap().node;
    scenario.cluster.set_isolated(leader, true);
    scenario.recover_shard(0).unwrap();
    scenario.wait_until(|harness| harness.cluster.find_leader(0) == Some(leader));
    leader
}

#[track_caller]
fn assert_closed_until_reconnected(scenario: &mut Scenario, leader: NodeId) {
    let transfers = scenario.create_transfers(0, 1, 1);
    let call = scenario.send_to_node(leader, 0, create_transfer_operation(transfers, Wait::Saved));
    assert!(!scenario.wait_for_call(call).unwrap().is_answered());
    scenario.cluster.set_isolated(leader, false);
    assert_recovery(scenario);
}

#[test]
fn a_restored_shard_saves_nothing_on_a_single_disk() {
    let mut scenario = Scenario::new(1, 3);
    let leader = isolate_restored_leader(&mut scenario);
    assert_closed_until_reconnected(&mut scenario, leader);
}

#[test]
fn a_restored_shard_saves_nothing_on_a_single_disk_after_a_restart() {
    for stop in [Stop::Kill, Stop::PowerLoss] {
        let mut scenario = Scenario::new(1, 3);
        let leader = isolate_restored_leader(&mut scenario);
        scenario.advance(Duration::from_secs(1));
        scenario.cluster.stop_node(leader, stop);
        scenario.cluster.start_node(leader);
        scenario.advance(Duration::from_secs(5));
        if stop == Stop::PowerLoss {
            // Its disk may be an image from before the other nodes joined.
            assert_eq!(scenario.get_replica(leader, 0).role, Role::Recovering);
            let lost_nodes = (0..3).filter(|&node| node != leader).collect();
            scenario
                .request_node(leader, Request::VerifyWithoutNodes { shard: 0, lost_nodes })
                .unwrap();
            scenario.advance(Duration::from_secs(5));
        }
        assert_eq!(scenario.get_replica(leader, 0).role, Role::Leader);
        assert_closed_until_reconnected(&mut scenario, leader);
    }
}

/// A restarted shard waits 5 s for a silent peer. With this round trip limit it then still saves
/// transfers to that peer.
fn create_long_timeout_options() -> ClusterOptions {
    let mut options = create_options(2, 6);
    options.ledger.round_trip_limit_blocks = 64;
    options
}

/// Rolls shard 0 back while it cannot reach shard 1, which the operator then declares lost.
fn restore_images_without_witness(scenario: &mut Scenario, images: &[(NodeId, DiskImage)]) {
    scenario.cluster.network.drops_pair_messages = true;
    restore_images(scenario, images, MemoryDisk::restore_image);
    scenario.wait_until(|harness| harness.get_health().shards[0] == ShardHealth::Refusing);
    let witness_nodes = scenario.cluster.get_map().get_replica_nodes(1).to_vec();
    declare_lost_nodes(scenario, 0, &witness_nodes);
}

#[test]
fn a_rolled_back_shard_stops_at_first_contact_and_pays_everything_after_its_recovery() {
    let mut scenario = Scenario::with_options(create_long_timeout_options());
    let nodes = scenario.get_replica_nodes(0);
    let images = take_images(&mut scenario, &nodes);
    let mut transfers = scenario.settle_new_transfers(0, 1, 5);
    scenario.expect_loss([0], Loss::Unnoticed).unwrap();
    restore_images_without_witness(&mut scenario, &images);
    transfers.extend(scenario.create_transfers(0, 1, 20));
    let results = scenario.submit_transfers(&transfers[3..]);
    assert!(results.iter().all(|result| matches!(result, TransferResult::Saved { .. })));
    // The leader that saved them is not the one that learns of the rewind.
    let [leader, ..] = scenario.get_replica_nodes(0);
    scenario.cluster.stop_node(leader, Stop::Kill);
    scenario.advance(Duration::from_secs(2));
    scenario.cluster.start_node(leader);
    scenario.cluster.network.drops_pair_messages = false;
    scenario.advance(Duration::from_secs(10));
    let phases = [0, 1].map(|shard| get_phase(&mut scenario, shard));
    assert_eq!(phases, [RecoveryPhase::Rewound { witness: 1 }, RecoveryPhase::Open]);

    scenario.recover_shard(0).unwrap();
    scenario.assert_replayed(&transfers);
    let balances = [0, 1].map(|account| scenario.get_balance(account));
    assert_eq!(balances, [INITIAL_BALANCE - 25, INITIAL_BALANCE + 25]);
    assert_recovery(&mut scenario);
}

#[test]
fn a_restored_debit_outranks_the_cancel_that_a_rolled_back_shard_accepted() {
    // The two records are in one block, and then in segments that are far apart.
    for later_count in [1, 300] {
        let mut scenario = Scenario::new(2, 6);
        let nodes = scenario.get_replica_nodes(0);
        let images = take_images(&mut scenario, &nodes);
        let transfers = scenario.settle_new_transfers(0, 1, 1);
        scenario.expect_loss([0], Loss::Unnoticed).unwrap();
        restore_images_without_witness(&mut scenario, &images);
        let cancel = |scenario: &mut Scenario| {
            let operation = LedgerOperation::Cancel { from: 0, id: transfers[0].id };
            match scenario.execute(0, Operation::Ledger(operation)) {
                Response::Cancelled(result) => result,
                response => panic!("expected the result of a cancel, but got {response:?}"),
            }
        };
        assert!(matches!(cancel(&mut scenario), TransferResult::Rejected { .. }));
        let local_transfers = scenario.create_transfers(0, 2, later_count);
        scenario.settle_transfers(&local_transfers);
        scenario.cluster.network.drops_pair_messages = false;

        assert_recovery(&mut scenario);
        scenario.assert_replayed(&transfers);
        assert!(matches!(cancel(&mut scenario), TransferResult::Credited { .. }));
        let query = HistoryQuery::GetTransfer { from: 0, id: transfers[0].id };
        let response = scenario.execute(0, Operation::History(query));
        assert!(
            matches!(response, Response::TransferStatus(Some(status))
                if matches!(status.result, TransferResult::Credited { .. })),
            "{response:?}"
        );
    }
}

/// Makes a rolled-back shard 0 pay the id of a lost debit to account 3, and then `later_count` other
/// transfers, before it recovers. Returns both transfers of that id, in the order of its history.
fn reuse_id_across_rewind(scenario: &mut Scenario, later_count: usize) -> [Transfer; 2] {
    let nodes = scenario.get_replica_nodes(0);
    let images = take_images(scenario, &nodes);
    let restored = scenario.settle_new_transfers(0, 1, 1)[0];
    scenario.expect_loss([0], Loss::Unnoticed).unwrap();
    restore_images_without_witness(scenario, &images);
    let first = Transfer { to: 3, ..restored };
    assert!(matches!(scenario.submit_transfers(&[first])[..], [TransferResult::Saved { .. }]));
    scenario.settle_new_transfers(0, 2, later_count);
    scenario.cluster.network.drops_pair_messages = false;
    assert_recovery(scenario);
    [first, restored]
}

/// The checker compares the answers with the first payment of the id.
fn look_up_and_cancel(scenario: &mut Scenario, transfer: Transfer) -> [Response; 2] {
    let Transfer { from, id, .. } = transfer;
    [
        Operation::History(HistoryQuery::GetTransfer { from, id }),
        Operation::Ledger(LedgerOperation::Cancel { from, id }),
    ]
    .map(|operation| {
        let [leader, ..] = scenario.get_replica_nodes(0);
        let call = scenario.send_to_node(leader, 0, operation);
        scenario.wait_for_call(call).unwrap().responses.pop().unwrap()
    })
}

#[test]
fn each_payment_of_an_id_that_was_reused_across_a_rewind_is_replayed() {
    // The two payments are in one block, in segments that are far apart, and in the archive.
    for (later_count, local_history_mib) in [(0, None), (300, None), (300, Some(0))] {
        let mut options = create_long_timeout_options();
        options.local_history_mib = local_history_mib;
        let mut scenario = Scenario::with_options(options);
        let transfers = reuse_id_across_rewind(&mut scenario, later_count);
        for _ in 0..2 {
            scenario.assert_replayed(&transfers);
            let results = scenario.submit_transfers(&[Transfer { amount: 9, ..transfers[0] }]);
            let reason = RejectReason::IdConflict;
            assert_eq!(results, [TransferResult::Rejected { reason, replayed: false }]);
            let responses = look_up_and_cancel(&mut scenario, transfers[0]);
            assert!(
                matches!(responses, [Response::TransferStatus(Some(_)), Response::Cancelled(_)]),
                "{responses:?}"
            );
            scenario.settle_new_transfers(0, 2, 300);
        }
        assert_eq!(scenario.get_balance(3), INITIAL_BALANCE + 1);
    }
}

#[test]
fn a_restored_debit_does_not_answer_for_an_unreadable_payment_of_its_id() {
    let mut options = create_long_timeout_options();
    (options.local_history_mib, options.node.history_cache_bytes) = (Some(0), 0);
    let mut scenario = Scenario::with_options(options);
    let [first, restored] = reuse_id_across_rewind(&mut scenario, 300);
    scenario.advance(Duration::from_secs(10));
    scenario.cluster.store.set_fault(Some(StoreFault::Down));
    // The restored debit is in a written segment, which cannot be archived.
    scenario.settle_new_transfers(0, 2, 300);

    scenario.assert_replayed(&[restored]);
    let results = scenario.submit_transfers(&[first]);
    assert!(matches!(results[..], [TransferResult::Unknown { .. }]), "{results:?}");
    let responses = look_up_and_cancel(&mut scenario, first);
    assert!(matches!(responses, [Response::Failed(_), Response::Failed(_)]), "{responses:?}");

    scenario.cluster.store.set_fault(None);
    scenario.assert_replayed(&[first, restored]);
}

#[test]
fn peers_find_the_leader_of_a_restored_shard_whose_term_is_lower() {
    for restore in [MemoryDisk::copy_image, MemoryDisk::restore_image] {
        let mut scenario = Scenario::new(2, 6);
        scenario.settle_new_transfers(0, 1, 5);
        let nodes = scenario.get_replica_nodes(1);
        let images = take_images(&mut scenario, &nodes);
        for _ in 0..5 {
            scenario.cluster.stop_node(nodes[0], Stop::Kill);
            scenario.advance(Duration::from_secs(2));
            scenario.cluster.start_node(nodes[0]);
            scenario.advance(Duration::from_secs(6));
        }
        scenario.expect_loss([1], Loss::Unnoticed).unwrap();
        restore_images(&mut scenario, &images, restore);
        recover_stopped_shards(&mut scenario);
        scenario.settle_new_transfers(0, 1, 1);
        // Shard 0 has witnessed the later terms, so it has found and stopped the images too.
        assert_eq!(scenario.cluster.counters.get("paths/recoveries"), 1);
        scenario.wait_until(Harness::is_healthy);

        scenario.cluster.stop_node(nodes[0], Stop::Kill);
        scenario.advance(Duration::from_secs(3));
        scenario.settle_new_transfers(0, 1, 7);
        assert_eq!(scenario.get_balance(1), INITIAL_BALANCE + 13);
        scenario.cluster.start_node(nodes[0]);
        assert_recovery(&mut scenario);
    }
}

/// The spare node leads no shard, so no timeout ever corrects its hint.
#[test]
fn a_new_replica_does_not_pass_on_a_leader_hint_from_before_a_rollback() {
    let mut scenario = Scenario::new(2, 7);
    let nodes = scenario.get_replica_nodes(1);
    let used_nodes = scenario.cluster.get_map().placement.concat();
    let spare = (0..7).find(|node| !used_nodes.contains(node)).unwrap();
    let images = take_images(&mut scenario, &nodes);
    for _ in 0..5 {
        scenario.cluster.stop_node(nodes[0], Stop::Kill);
        scenario.advance(Duration::from_secs(2));
        scenario.cluster.start_node(nodes[0]);
        scenario.advance(Duration::from_secs(6));
    }
    scenario.expect_loss([1], Loss::Unnoticed).unwrap();
    restore_images(&mut scenario, &images, MemoryDisk::restore_image);
    update_map(&mut scenario, |map| map.placement[1] = vec![nodes[0], nodes[1], spare]);
    scenario.verify_recovery(TIMEOUT).unwrap();

    scenario.cluster.stop_node(nodes[0], Stop::Kill);
    scenario.settle_new_transfers(0, 1, 1);
    let start = scenario.get_time();
    (0..5).for_each(|_| drop(scenario.settle_new_transfers(0, 1, 1)));
    let duration = scenario.get_time() - start;
    assert!(duration < Duration::from_millis(900), "a route timed out: {duration:?}");
    scenario.cluster.start_node(nodes[0]);
    scenario.assert_convergence();
}

/// Recovers shard 0 while its leader is down, and then loses that history too. Returns the former
/// leader, which is still down.
fn lose_recovered_history(scenario: &mut Scenario) -> NodeId {
    let [leader, follower, survivor] = scenario.get_replica_nodes(0);
    scenario.cluster.set_isolated(survivor, true);
    scenario.settle_new_transfers(0, 2, 20);
    // `leader` persists its commit index.
    scenario.advance(Duration::from_secs(1));
    scenario.expect_loss([0], Loss::Noticed).unwrap();
    [leader, follower].into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.cluster.set_isolated(survivor, false);
    recover_stopped_shards(scenario);
    // These transfers have event indexes that are also committed in the log of `leader`.
    scenario.settle_new_transfers(0, 2, 5);
    scenario.advance(Duration::from_secs(1));

    scenario.expect_loss([0], Loss::Noticed).unwrap();
    for node in [follower, survivor] {
        scenario.cluster.stop_node(node, Stop::Kill);
        scenario.cluster.get_disk(node).wipe();
        scenario.cluster.start_node(node);
    }
    leader
}

#[track_caller]
fn assert_no_intact_events(scenario: &mut Scenario, node: NodeId) {
    assert_recovery(scenario);
    let report = scenario.get_replica(node, 0).summary.unwrap().recovery;
    assert_eq!((report.intact_event_count, report.last_intact_entry), (0, None));
}

#[test]
fn a_recovery_from_a_replica_that_missed_an_earlier_recovery_reports_no_intact_events() {
    let mut scenario = Scenario::new(2, 6);
    let leader = lose_recovered_history(&mut scenario);
    scenario.cluster.start_node(leader);
    recover_stopped_shards(&mut scenario);
    assert_no_intact_events(&mut scenario, leader);
}

/// With one shard, no peer's ledger records the missed recovery.
#[test]
fn nodes_remember_a_missed_recovery_through_a_power_loss() {
    let mut scenario = Scenario::new(1, 5);
    let leader = lose_recovered_history(&mut scenario);
    let nodes = scenario.cluster.get_node_ids();
    nodes.clone().for_each(|node| scenario.cluster.stop_node(node, Stop::PowerLoss));
    nodes.for_each(|node| scenario.cluster.start_node(node));
    recover_stopped_shards(&mut scenario);
    assert_no_intact_events(&mut scenario, leader);
}

#[test]
fn a_peer_shard_reveals_a_missed_recovery_that_no_reached_node_knows_of() {
    let mut scenario = Scenario::new(2, 6);
    let leader = lose_recovered_history(&mut scenario);
    let nodes = scenario.cluster.get_node_ids();
    nodes.clone().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.cluster.start_node(leader);
    scenario.advance(Duration::from_secs(5));
    scenario.recover_shard_from(0, leader).unwrap();
    nodes.for_each(|node| scenario.cluster.start_node(node));
    assert_no_intact_events(&mut scenario, leader);
}

#[test]
fn a_recovery_keeps_the_report_of_one_whose_reopening_was_not_committed() {
    let mut scenario = Scenario::new(2, 6);
    scenario.settle_new_transfers(0, 2, 5);
    let [leader, follower, survivor] = scenario.get_replica_nodes(0);
    scenario.advance(Duration::from_secs(1));
    scenario.cluster.set_isolated(survivor, true);
    scenario.settle_new_transfers(0, 2, 5);
    scenario.cluster.network.drops_pair_messages = true;
    recover_from_survivor(&mut scenario, 0, survivor, [leader, follower]);
    scenario.advance(Duration::from_secs(5));
    let get_report = |harness: &Harness| {
        let replicas = harness.get_replicas(0);
        let (_, replica) = replicas.iter().find(|(_, it)| it.role == Role::Leader)?;
        replica.summary.filter(|it| it.halted_pair_count == 0).map(|it| it.recovery)
    };
    scenario.cluster.network.drops_pair_messages = false;
    scenario.step_until(|harness| get_report(harness).is_some());
    assert_eq!(get_report(&scenario).unwrap().phase, RecoveryPhase::Resuming);
    let [leader, ..] = scenario.get_replica_nodes(0);
    scenario.cluster.drop_packets_in_flight(leader);
    scenario.cluster.set_isolated(leader, true);
    scenario.advance(Duration::from_secs(3));

    scenario.expect_loss([0], Loss::Unnoticed).unwrap();
    let command = scenario.plan_recovery(0, &[leader]).unwrap();
    scenario.run_recovery_command(&command).unwrap();
    scenario.advance(Duration::from_secs(1));
    // The other two are a majority of the earlier epoch, so the operator gives them up.
    for node in scenario.cluster.get_map().get_replica_nodes(0).to_vec() {
        if node != leader {
            scenario.cluster.stop_node(node, Stop::Kill);
            scenario.cluster.recover_node(node);
        }
    }
    scenario.cluster.set_isolated(leader, false);
    assert_recovery(&mut scenario);
    let report = scenario.get_replica(leader, 0).summary.unwrap().recovery;
    assert_eq!((report.recovery_count, report.intact_event_count), (2, 5));
}

#[test]
fn a_dead_peer_delays_a_restarted_shard_but_not_a_later_election() {
    let mut scenario = Scenario::new(2, 6);
    let [nodes, peer_nodes] = [0, 1].map(|shard| scenario.get_replica_nodes(shard));
    nodes.iter().chain(&peer_nodes).for_each(|&node| scenario.cluster.stop_node(node, Stop::Kill));
    nodes.into_iter().for_each(|node| scenario.cluster.start_node(node));
    let measure_payment = |scenario: &mut Scenario| {
        let start = scenario.get_time();
        scenario.settle_new_transfers(0, 2, 1);
        (scenario.get_time() - start).as_secs()
    };
    assert!((5..7).contains(&measure_payment(&mut scenario)));
    let [leader, ..] = scenario.get_replica_nodes(0);
    scenario.cluster.stop_node(leader, Stop::Kill);
    assert_eq!(measure_payment(&mut scenario), 0);
}

/// The restored nodes have no address for the new one, so they cannot ask it for its map.
#[test]
fn a_node_that_was_added_after_the_images_gives_its_map_to_the_rolled_back_nodes() {
    let mut scenario = Scenario::new(3, 5);
    let images = take_images(&mut scenario, &[0, 1, 2, 3, 4]);
    update_map(&mut scenario, |map| map.nodes.push(create_node_info(5)));
    scenario.wait_until(|harness| harness.cluster.get_map().get_assigned_shards(5).count() > 0);
    scenario.assert_convergence();
    scenario.expect_loss(0..3, Loss::Unnoticed).unwrap();
    restore_images(&mut scenario, &images, MemoryDisk::restore_image);
    assert_recovery(&mut scenario);
    update_map(&mut scenario, |_| {});
    scenario.assert_convergence();
}
