//! Reads without a log entry, on any replica, and `credited` after two commits. Each fault script
//! also runs with a bug, which the checker must detect.

use std::time::Duration;

use bursa_ledger::{InjectedBug, set_injected_bug};
use bursa_protocol::ops::{accounts, transfers};
use bursa_protocol::{
    AccountId, NodeCounters, NodeId, Operation, RequestError, Response, ShardId, Transfer,
    TransferResult, Wait,
};
use bursa_simulator::{Stop, Verdict, create_transfer_operation};

use crate::membership::update_map;
use crate::scenario::{BLOCK_INTERVAL, INITIAL_BALANCE, Scenario, is_committed};

const READ_TIMEOUT: Duration = Duration::from_secs(4);

fn create_balance_read(account: AccountId) -> Operation {
    accounts::GetAccounts { accounts: vec![account] }.into()
}

fn create_status_read(&Transfer { from, id, .. }: &Transfer) -> Operation {
    transfers::GetTransfer { from, id }.into()
}

/// Sends a batch of one read of shard 0 to `node`.
fn read_at_node(scenario: &mut Scenario, node: NodeId, operation: Operation) -> Verdict<Response> {
    let id = scenario.send_reads(node, vec![(0, operation)]);
    let deadline = scenario.get_time() + READ_TIMEOUT;
    loop {
        if let Some(response) = scenario.get_read_responses(id).remove(0) {
            return Ok(response);
        }
        assert!(scenario.get_time() < deadline, "node {node} has not answered");
        scenario.run_for(Duration::from_micros(100))?;
    }
}

#[track_caller]
fn assert_redirected(response: &Response) {
    assert!(matches!(response, Response::Failed(RequestError::NotLeader { .. })), "{response:?}");
}

#[track_caller]
fn get_result(response: Response) -> TransferResult {
    match response {
        Response::TransferStatus(Some(status)) => status.result,
        response => panic!("expected a status, got {response:?}"),
    }
}

#[track_caller]
fn assert_passes_only_without(bug: InjectedBug, promise: &str, script: fn() -> Verdict) {
    assert_eq!(script(), Ok(()));
    set_injected_bug(Some(bug));
    assert_eq!(script().map_err(|violation| violation.promise), Err(promise), "with {bug:?}");
    set_injected_bug(None);
}

fn get_counters(scenario: &Scenario, node: NodeId) -> NodeCounters {
    scenario.cluster.get_node_status(node).expect("the node runs").counters
}

/// Returns just after a seal of shard 0, so that none follows for most of a block.
fn wait_for_seal(scenario: &mut Scenario) {
    let leader = scenario.get_replica_nodes(0)[0];
    let get_height = |harness: &bursa_simulator::Harness| {
        Some(harness.cluster.get_node(leader)?.get_ledger(0)?.get_height())
    };
    let height = get_height(scenario);
    scenario.step_until(|harness| get_height(harness) > height);
}

#[test]
fn one_round_trip_and_no_entry_serve_a_batch_of_all_shards_on_any_node() {
    let mut scenario = Scenario::new(12, 3);
    scenario.advance(Duration::from_secs(2));
    for node in 0..3 {
        wait_for_seal(&mut scenario);
        scenario.advance(BLOCK_INTERVAL / 4);
        let before = [0, 1, 2].map(|node| get_counters(&scenario, node));
        let reads = (0..12).map(|shard: ShardId| (shard, create_balance_read(shard.into())));
        let id = scenario.send_reads(node, reads.collect());
        // Two round trips, the client's and the node's, of at most 0.6 ms each, and three polls.
        scenario.advance(Duration::from_micros(1400));
        for response in scenario.get_read_responses(id) {
            assert!(matches!(response, Some(Response::Accounts(_))), "{response:?}");
        }
        for (peer, before) in (0..).zip(before) {
            let after = get_counters(&scenario, peer);
            assert_eq!(after.entries_proposed, before.entries_proposed);
            assert_eq!(after.read_rounds - before.read_rounds, u64::from(peer == node));
            assert_eq!(after.packets_sent - before.packets_sent, 1 + u64::from(peer == node));
        }
    }
}

#[test]
fn a_deposed_leader_that_resumes_answers_no_read() {
    assert_passes_only_without(InjectedBug::ReadWithoutQuorum, "linearizability", || {
        let mut scenario = Scenario::new(1, 3);
        let leader = scenario.get_replica_nodes(0)[0];
        scenario.cluster.set_isolated(leader, true);
        scenario.cluster.set_paused(leader, true);
        scenario.settle_new_transfers(0, 1, 1);
        scenario.cluster.set_paused(leader, false);
        assert_redirected(&read_at_node(&mut scenario, leader, create_balance_read(1))?);
        Ok(())
    });
}

#[test]
fn a_follower_that_misses_entries_redirects_reads_until_it_has_them() {
    assert_passes_only_without(InjectedBug::ReadIndexNotAwaited, "linearizability", || {
        let mut scenario = Scenario::new(1, 3);
        let follower = scenario.get_replica_nodes(0)[1];
        scenario.cluster.network.control_only_receiver = Some(follower);
        scenario.settle_new_transfers(0, 1, 1);
        assert_redirected(&read_at_node(&mut scenario, follower, create_balance_read(1))?);
        scenario.cluster.network.control_only_receiver = None;
        scenario.advance(Duration::from_secs(1));
        let response = read_at_node(&mut scenario, follower, create_balance_read(1))?;
        let Response::Accounts(accounts) = response else { panic!("{response:?}") };
        assert_eq!(accounts[0].as_ref().unwrap().balance, INITIAL_BALANCE + 1);
        Ok(())
    });
}

#[test]
fn an_unverified_replica_neither_answers_nor_confirms_a_read() {
    let mut scenario = Scenario::new(1, 3);
    let [leader, rebooted, stopped] = scenario.get_replica_nodes(0);
    scenario.cluster.stop_node(stopped, Stop::Kill);
    scenario.cluster.stop_node(rebooted, Stop::Reboot);
    scenario.cluster.start_node(rebooted);
    for node in [leader, rebooted] {
        assert_redirected(&read_at_node(&mut scenario, node, create_balance_read(1)).unwrap());
    }
}

#[test]
fn every_replica_refuses_a_revoked_token() {
    let mut scenario = Scenario::new(1, 3);
    update_map(&mut scenario, |map| {
        map.tokens[0].is_revoked = true;
        map.tokens.push(bursa_protocol::TokenInfo::new(
            "next".into(),
            map.tokens[0].scope,
            [1; 32],
        ));
    });
    // The followers have not heard of the commit yet, and learn of it through the read index.
    let ids = [0, 1, 2].map(|node| scenario.send_reads(node, vec![(0, create_balance_read(1))]));
    scenario.advance(Duration::from_millis(20));
    for id in ids {
        let expected = Some(Response::Failed(RequestError::Unauthorized));
        assert_eq!(scenario.get_read_responses(id), [expected]);
    }
}

/// Returns a transfer that its client knows as credited, while shard 0 can commit nothing more.
fn report_credit_without_acknowledgement(scenario: &mut Scenario) -> Transfer {
    let leader = scenario.get_replica_nodes(0)[0];
    scenario.advance(Duration::from_secs(1));
    wait_for_seal(scenario);
    scenario.advance(BLOCK_INTERVAL / 4);
    let transfer = scenario.create_transfer(0, 1, 5);
    let operation = create_transfer_operation(vec![transfer], Wait::Credited);
    let call = scenario.send_to_node(leader, 0, operation);
    scenario.step_until(|harness| is_committed(harness, &transfer));
    scenario.cluster.set_disk_stalled(leader, true);
    assert!(scenario.wait_for_call(call).unwrap().is_settled());
    let ledger = scenario.cluster.get_node(leader).unwrap().get_ledger(0).unwrap();
    assert_eq!(ledger.get_summary().outbox_receipts, 1, "the acknowledgement is not committed");
    transfer
}

/// Kills the leader of shard 0, and returns the next one.
fn replace_leader(scenario: &mut Scenario) -> NodeId {
    let leader = scenario.get_replica_nodes(0)[0];
    scenario.cluster.stop_node(leader, Stop::Kill);
    scenario.cluster.set_disk_stalled(leader, false);
    scenario.step_until(|harness| harness.cluster.find_leader(0).is_some());
    scenario.get_replica_nodes(0)[0]
}

#[test]
fn a_follower_never_says_saved_after_its_leader_has_said_credited() {
    assert_passes_only_without(InjectedBug::EarlyCreditIgnoredByFollower, "P1", || {
        let mut scenario = Scenario::new(2, 6);
        let transfer = report_credit_without_acknowledgement(&mut scenario);
        let [leader, follower, _] = scenario.get_replica_nodes(0);
        assert_redirected(&read_at_node(&mut scenario, follower, create_status_read(&transfer))?);
        let response = read_at_node(&mut scenario, leader, create_status_read(&transfer))?;
        assert!(matches!(get_result(response), TransferResult::Credited { .. }));
        Ok(())
    });
}

fn lose_leader_and_destination_after_credit() -> Verdict {
    let mut scenario = Scenario::new(2, 6);
    let transfer = report_credit_without_acknowledgement(&mut scenario);
    scenario.cluster.network.drops_pair_messages = true;
    // The second new leader knows of the doubt only from the log.
    for _ in 0..2 {
        let former_leader = scenario.get_replica_nodes(0)[0];
        let leader = replace_leader(&mut scenario);
        let response = read_at_node(&mut scenario, leader, create_status_read(&transfer))?;
        assert!(matches!(response, Response::Failed(RequestError::Unavailable(_))), "{response:?}");

        let resend = create_transfer_operation(vec![transfer], Wait::Saved);
        let call = scenario.send_to_node(leader, 0, resend);
        assert_eq!(scenario.wait_for_call(call)?.get_results(), [None], "the result is withheld");
        let cancel = transfers::Cancel { from: transfer.from, id: transfer.id };
        let call = scenario.send_to_node(leader, 0, cancel.into());
        assert_eq!(scenario.wait_for_call(call)?.responses, [], "the result is withheld");

        scenario.cluster.start_node(former_leader);
        scenario.run_for(Duration::from_secs(2))?;
    }
    let leader = scenario.get_replica_nodes(0)[0];
    let call =
        scenario.send_to_node(leader, 0, create_transfer_operation(vec![transfer], Wait::Saved));
    scenario.run_for(BLOCK_INTERVAL)?;
    scenario.cluster.network.drops_pair_messages = false;
    let results = scenario.wait_for_call(call)?.get_results();
    assert!(matches!(results[..], [Some(TransferResult::Credited { replayed: true, .. })]));
    scenario.assert_convergence();
    Ok(())
}

#[test]
fn a_new_leader_never_says_saved_after_its_predecessor_has_said_credited() {
    for bug in [InjectedBug::InheritedCreditIgnored, InjectedBug::UncertainCreditNotLogged] {
        assert_passes_only_without(bug, "P1", lose_leader_and_destination_after_credit);
    }
}

#[test]
fn a_transfer_of_an_earlier_block_stays_saved_on_every_replica_while_its_destination_is_down() {
    let mut scenario = Scenario::new(2, 6);
    scenario.advance(Duration::from_secs(1));
    scenario.cluster.network.drops_pair_messages = true;
    let transfer = scenario.create_transfer(0, 1, 5);
    assert!(matches!(scenario.submit_transfers(&[transfer])[0], TransferResult::Saved { .. }));
    scenario.advance(2 * BLOCK_INTERVAL);
    let [_, survivors @ ..] = scenario.get_replica_nodes(0);
    replace_leader(&mut scenario);
    scenario.advance(BLOCK_INTERVAL);
    for node in survivors {
        let response = read_at_node(&mut scenario, node, create_status_read(&transfer)).unwrap();
        assert!(matches!(get_result(response), TransferResult::Saved { .. }));
    }
    let result = scenario.submit_transfers(&[transfer])[0];
    assert!(matches!(result, TransferResult::Saved { replayed: true, .. }), "{result:?}");
}
