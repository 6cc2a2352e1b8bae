//! The limits on the state that clients create apply to the sum over a node's replicas.

use std::time::Duration;

use bursa_ledger::StateSize;
use bursa_protocol::*;
use bursa_simulator::Stop;

use crate::scenario::{BLOCK_INTERVAL, Scenario, create_options};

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
