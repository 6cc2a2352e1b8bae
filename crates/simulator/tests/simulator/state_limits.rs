//! The limits on the state that clients create apply to the sum over a node's replicas.

use std::num::NonZeroU64;
use std::time::Duration;

use bursa_ledger::{Ledger, StateSize};
use bursa_protocol::*;
use bursa_simulator::{Loss, Stop};

use crate::scenario::{BLOCK_INTERVAL, Scenario, TIMEOUT, create_options};

const PAGE_BYTES: usize = 50 << 10;

/// Every node reports its free state within this time.
const REPORT_DELAY: Duration = Duration::from_millis(300);

const NODE_SIZE_MAX: StateSize = StateSize { payroll_bytes: 600 << 10, hold_count: 20 };

impl Scenario {
    /// Returns `None` if the write exceeds a memory limit.
    fn write_draft(&mut self, payer: AccountId, action: RunAction) -> Option<PayrollStatus> {
        let request = RunRequest { payer, batch_name: "1".into(), action };
        let operation = Operation::Ledger(LedgerOperation::PayrollRun(request.into()));
        let shard = get_shard(payer, 2);
        self.advance(REPORT_DELAY);
        // The checker of `execute` expects no request to exceed a limit.
        let leader = self.cluster.find_leader(shard).unwrap();
        match self.request_node(leader, Request::Shard { shard, operation }).unwrap() {
            Response::Payroll(PayrollResponse::Status(status)) => Some(*status),
            Response::Failed(RequestError::Invalid(text)) if text.contains("its limit is") => None,
            response => panic!("{response:?}"),
        }
    }

    /// Returns whether the first token of the map could open a draft of `payer`.
    fn open_draft_with_token(&mut self, payer: AccountId, batch_name: String) -> bool {
        let terms = DraftTerms { row_count: 1, expected_total: 1, execute_at_ms: None, max_fee: 0 };
        let action = RunAction::OpenDraft { terms, replaces_committed: false, revision: 0 };
        let request = RunRequest { payer, batch_name, action };
        let operation = Operation::Ledger(LedgerOperation::PayrollRun(request.into()));
        let (shard, caller) = (
            get_shard(payer, 2),
            Caller { token_digest: [0; 32], map_version: 1, connection_id: 0 },
        );
        self.advance(REPORT_DELAY);
        let leader = self.cluster.find_leader(shard).unwrap();
        match self.request_node(leader, Request::Forwarded { shard, caller, operation }).unwrap() {
            Response::Payroll(PayrollResponse::Status(_)) => true,
            Response::Failed(RequestError::Invalid(text)) if text.contains("of this token") => {
                false
            }
            response => panic!("{response:?}"),
        }
    }

    /// Returns the number of pages that were stored.
    fn fill_draft(&mut self, payer: AccountId) -> usize {
        let terms = DraftTerms { row_count: 1, expected_total: 1, execute_at_ms: None, max_fee: 0 };
        let open = RunAction::OpenDraft { terms, replaces_committed: false, revision: 0 };
        let revision = self.write_draft(payer, open).unwrap().draft.unwrap().revision;
        let total = RowTotal { row_count: 1, amount: 1 };
        let store_page = |&index: &u32| {
            let page = DraftPage { total, rows: vec![1; PAGE_BYTES].into() };
            self.write_draft(payer, RunAction::StoreDraftPage { index, page, revision }).is_some()
        };
        (0..20).take_while(store_page).count()
    }
}

fn create_scenario() -> Scenario {
    let mut options = create_options(2, 3);
    options.node.state_size_max = NODE_SIZE_MAX;
    Scenario::with_options(options)
}

#[test]
fn the_drafts_of_all_shards_of_a_node_share_its_limit() {
    let mut scenario = create_scenario();
    assert_eq!([0, 1, 2, 3].map(|payer| scenario.fill_draft(payer)), [5, 5, 1, 0]);
    scenario.write_draft(0, RunAction::Cancel { run_id: None }).unwrap();
    assert_eq!(scenario.fill_draft(5), 5);
}

#[test]
fn a_leader_keeps_to_what_its_fullest_reachable_follower_has_free() {
    let mut scenario = Scenario::new(2, 3);
    let leaders = [0, 1].map(|shard| scenario.get_replica_nodes(shard)[0]);
    let follower = (0..3).find(|node| !leaders.contains(node)).unwrap();
    scenario.cluster.stop_node(follower, Stop::Kill);
    scenario.cluster.get_node_options_mut().state_size_max = NODE_SIZE_MAX;
    scenario.cluster.start_node(follower);
    scenario.assert_convergence();
    assert_eq!([0, 1, 2, 3].map(|payer| scenario.fill_draft(payer)), [5, 5, 1, 0]);

    scenario.cluster.stop_node(follower, Stop::Kill);
    scenario.advance(20 * BLOCK_INTERVAL);
    assert_eq!(scenario.fill_draft(4), 20);
    // Its replicas apply what was accepted, although that exceeds its limit.
    scenario.cluster.start_node(follower);
    scenario.assert_convergence();
}

#[test]
fn a_token_leaves_a_quarter_of_a_follower_free_although_it_uses_all_its_shards() {
    let mut scenario = Scenario::new(2, 3);
    let leaders = [0, 1].map(|shard| scenario.get_replica_nodes(shard)[0]);
    let follower = (0..3).find(|node| !leaders.contains(node)).unwrap();
    scenario.cluster.stop_node(follower, Stop::Kill);
    // A draft with a name of 512 bytes takes 2 KiB.
    let size_max = StateSize { payroll_bytes: 32 << 10, ..StateSize::MAX };
    scenario.cluster.get_node_options_mut().state_size_max = size_max;
    scenario.cluster.start_node(follower);
    scenario.assert_convergence();
    let open_draft =
        |&index: &u64| scenario.open_draft_with_token(index % 2, format!("{index:512}"));
    assert_eq!((0..16).take_while(open_draft).count(), 12);
    // A request without that token still opens one.
    assert_eq!(scenario.fill_draft(2), 0);
}

#[test]
fn the_holds_of_all_shards_of_a_node_share_its_limit() {
    let mut scenario = create_scenario();
    let held_counts = [0, 1, 2].map(|payer| {
        let rows = Vec::from_iter((0..15).map(|_| scenario.create_transfer(payer, 7, 1)));
        let rows = rows.into_iter().map(|row| Transfer { max_fee: 600_000, ..row }).collect();
        let create = LedgerOperation::Hold { action: HoldAction::Create, rows, wait: Wait::Saved };
        let shard = get_shard(payer, 2);
        scenario.advance(REPORT_DELAY);
        scenario.execute(shard, Operation::Ledger(create));
        let read = LedgerOperation::GetAccounts { accounts: vec![payer] };
        match scenario.execute(shard, Operation::Ledger(read)) {
            Response::Accounts(accounts) => accounts[0].as_ref().unwrap().held,
            response => panic!("{response:?}"),
        }
    });
    assert_eq!(held_counts, [15, 5, 0]);
}

const SPILL_FILE: &str = "tmp-ledger-0";

impl Scenario {
    fn has_spill_file(&self, node: NodeId) -> bool {
        self.cluster.get_disk(node).get_image().list_files().any(|name| name == SPILL_FILE)
    }

    /// Returns the ledger of shard 0 as soon as `node` has it in memory.
    fn wait_for_ledger(&mut self, node: NodeId) -> Ledger {
        self.step_until(|it| it.cluster.get_node(node).unwrap().get_ledger(0).is_some());
        self.cluster.get_node(node).unwrap().get_ledger(0).unwrap().clone()
    }

    fn get_install_count(&self, node: NodeId) -> u64 {
        self.cluster.get_node_status(node).unwrap().counters.snapshots_installed
    }
}

/// Returns shard 0's leader and followers, of which the last needs a snapshot.
fn create_lagging_follower() -> (Scenario, [NodeId; 3]) {
    let mut scenario = create_scenario();
    assert_eq!(scenario.fill_draft(0), 5);
    let nodes @ [.., follower] = scenario.get_replica_nodes(0);
    scenario.advance(2 * BLOCK_INTERVAL);
    scenario.cluster.set_isolated(follower, true);
    scenario.advance(20 * BLOCK_INTERVAL);
    (0..40).for_each(|_| _ = scenario.settle_new_transfers(0, 2, 20));
    scenario.advance(Duration::from_secs(10));
    scenario.cluster.set_link_bandwidth(NonZeroU64::new(200_000));
    scenario.cluster.set_isolated(follower, false);
    (scenario, nodes)
}

/// Also returns the ledger that the last follower had before its spill.
fn create_fetching_follower() -> (Scenario, [NodeId; 3], Ledger) {
    let (mut scenario, nodes @ [.., follower]) = create_lagging_follower();
    let (mut ledger, deadline) =
        (scenario.wait_for_ledger(follower), scenario.get_time() + TIMEOUT);
    while !scenario.has_spill_file(follower) {
        if let Some(current) = scenario.cluster.get_node(follower).unwrap().get_ledger(0) {
            ledger.clone_from(current);
        }
        assert!(scenario.get_time() < deadline, "node {follower} has not spilled its ledger");
        scenario.advance(Duration::from_micros(100));
    }
    scenario.advance(Duration::from_millis(100));
    assert!(scenario.cluster.get_node(follower).unwrap().get_ledger(0).is_none());
    (scenario, nodes, ledger)
}

#[test]
fn a_follower_has_its_old_payrolls_on_disk_while_it_fetches_a_snapshot() {
    let (mut scenario, [.., follower], old) = create_fetching_follower();
    let new = scenario.wait_for_ledger(follower);
    assert_ne!(new.get_digest(), old.get_digest());
    assert_eq!(new.get_state_size(), old.get_state_size());
    scenario.assert_convergence();
    assert!(!scenario.has_spill_file(follower));
}

#[test]
fn a_follower_votes_and_reloads_its_ledger_if_the_leader_dies_during_the_transfer() {
    let (mut scenario, [leader, _, follower], old) = create_fetching_follower();
    scenario.cluster.stop_node(leader, Stop::Kill);
    assert!(scenario.wait_for_ledger(follower) == old);
    scenario.settle_new_transfers(0, 2, 1);
    scenario.cluster.start_node(leader);
    scenario.assert_convergence();
}

#[test]
fn a_follower_reloads_its_ledger_after_a_failed_install() {
    let (mut scenario, [.., follower], old) = create_fetching_follower();
    scenario.cluster.get_disk(follower).set_failing_prefix(Some("snapshot-0"));
    assert!(scenario.wait_for_ledger(follower) == old);
    scenario.cluster.get_disk(follower).set_failing_prefix(None);
    scenario.assert_convergence();
    assert!(!scenario.has_spill_file(follower));
}

#[test]
fn a_follower_that_cannot_spill_its_ledger_installs_the_snapshot() {
    let (mut scenario, [.., follower]) = create_lagging_follower();
    scenario.cluster.get_disk(follower).set_failing_prefix(Some(SPILL_FILE));
    scenario.assert_convergence();
    assert!(scenario.get_install_count(follower) > 0);
}

#[test]
fn a_recovery_from_a_fetching_follower_keeps_its_payrolls() {
    let (mut scenario, [leader, other, follower], old) = create_fetching_follower();
    scenario.expect_loss([0, 1], Loss::Noticed).unwrap();
    [leader, other].into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.advance(TIMEOUT);
    assert_eq!(scenario.recover_shard(0).unwrap(), follower);
    assert_eq!(scenario.wait_for_ledger(follower).get_state_size(), old.get_state_size());
}

#[test]
fn a_follower_that_has_lost_its_spilled_ledger_stops_until_its_restart() {
    let (mut scenario, [leader, _, follower], _) = create_fetching_follower();
    scenario.cluster.get_disk(follower).lose_file(SPILL_FILE);
    scenario.cluster.stop_node(leader, Stop::Kill);
    // The harness would report the stopped replica as a violation.
    let deadline = scenario.get_time() + TIMEOUT;
    let is_stopped = |node: NodeStatus| node.replicas.iter().any(|it| it.role == Role::Stopped);
    while !scenario.cluster.get_node_status(follower).is_some_and(is_stopped) {
        scenario.cluster.step(deadline).expect("the replica stops before the deadline");
    }
    scenario.cluster.stop_node(follower, Stop::Kill);
    scenario.cluster.start_node(follower);
    scenario.settle_new_transfers(0, 2, 1);
}
