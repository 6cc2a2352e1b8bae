//! A shortfall is a debt: it blocks the payer's funds, and seals repay it.

use bursa_ledger::Ledger;
use bursa_protocol::*;

use crate::harness::*;

const DEBT: Amount = 70;

pub fn execute_transfers(cluster: &mut Cluster, transfers: &[Transfer]) -> Vec<&'static str> {
    get_outcomes(&cluster.execute_transfers(transfers, Wait::Credited))
}

pub fn execute_hold_row(
    cluster: &mut Cluster,
    action: HoldAction,
    row: Transfer,
) -> TransferResult {
    let operation = LedgerOperation::Hold { action, rows: vec![row], wait: Wait::Credited };
    let request = cluster.submit(0, operation);
    cluster.wait_for_results(request)[0]
}

/// Recovers shard 0 from its state before `run_lost_work`.
pub fn lose_work(cluster: &mut Cluster, run_lost_work: impl FnOnce(&mut Cluster)) {
    cluster.run_blocks(2);
    let backup = cluster.shards[0].clone();
    run_lost_work(cluster);
    cluster.shards[0] = backup;
    cluster.recover_shard(0);
    cluster.run_blocks(12);
    cluster.assert_reconciled();
}

/// Account 0 has spent a lost local credit on a restored debit.
fn create_indebted_cluster() -> Cluster {
    let mut cluster = Cluster::new(2, 100);
    lose_work(&mut cluster, |cluster| {
        execute_transfers(cluster, &[create_transfer(1, 2, 0, DEBT)]);
        execute_transfers(cluster, &[create_transfer(2, 0, 1, BALANCE + DEBT)]);
    });
    assert_state(&mut cluster, 0, DEBT);
    cluster
}

/// Checks account 0 after the next seals. It is the only debtor.
#[track_caller]
pub fn assert_state(cluster: &mut Cluster, expected_balance: Amount, expected_debt: Amount) {
    cluster.run_blocks(2);
    let account = cluster.get_ledger(0).get_account(0).unwrap();
    assert_eq!((account.balance, account.debt), (expected_balance, expected_debt));
    let audit = cluster.run_audit(cluster.get_ledger(0).get_audit_epoch() + 1);
    assert_eq!((audit.is_ok(), audit.recovery_adjustment), (true, expected_debt.into()));
}

#[test]
fn resending_the_lost_credit_repays_the_debt() {
    let mut cluster = create_indebted_cluster();
    assert_eq!(execute_transfers(&mut cluster, &[create_transfer(1, 2, 0, DEBT)]), ["credited"]);
    assert_state(&mut cluster, 0, 0);
    assert_eq!([1, 2].map(|id| cluster.get_balance(id)), [2 * BALANCE + DEBT, BALANCE - DEBT]);
    let records = cluster.shards[0].history.records.iter();
    let repayments = records.filter(|record| record.kind == RecordKind::Repayment);
    let repayments = Vec::from_iter(repayments.map(|it| (it.from, it.to, it.amount)));
    assert_eq!(repayments, [(0, RECOVERY_ACCOUNT, DEBT)]);
}

#[test]
fn a_debtor_can_spend_only_what_exceeds_its_debt_even_before_the_next_seal() {
    for payee in [4, 1] {
        let mut cluster = create_indebted_cluster();
        let transfers = [
            create_transfer(3, 2, 0, DEBT + 5),
            create_transfer(4, 0, payee, 6),
            create_transfer(5, 0, payee, 5),
        ];
        let outcomes = execute_transfers(&mut cluster, &transfers);
        assert_eq!(outcomes, ["credited", "insufficient_funds", "credited"]);
        assert_state(&mut cluster, 0, 0);
    }
}

#[test]
fn a_debt_is_repaid_in_parts_from_any_shard_and_while_the_account_is_frozen() {
    let mut cluster = create_indebted_cluster();
    let freeze_version = cluster.get_ledger(0).get_account(0).unwrap().freeze_version;
    cluster.execute(0, LedgerOperation::SetFrozen { account: 0, frozen: true, freeze_version });
    execute_transfers(&mut cluster, &[create_transfer(3, 1, 0, 30)]);
    assert_state(&mut cluster, 0, DEBT - 30);
    execute_transfers(&mut cluster, &[create_transfer(4, 2, 0, DEBT)]);
    assert_state(&mut cluster, 30, 0);
}

#[test]
fn a_snapshot_keeps_a_debt() {
    let cluster = create_indebted_cluster();
    let mut snapshot = Vec::new();
    cluster.get_ledger(0).encode_snapshot(&mut snapshot);
    let ledger = Ledger::decode_snapshot(cluster.config, 0, &snapshot).unwrap();
    assert_eq!(ledger.get_account(0).unwrap().debt, DEBT);
}

#[test]
fn a_reopened_hold_repays_the_debt_when_it_is_voided_and_can_still_be_captured() {
    let (void, capture) = (create_transfer(1, 0, 0, 0), create_transfer(1, 0, 0, DEBT - 10));
    for (action, row, expected_debt) in
        [(HoldAction::Void, void, 0), (HoldAction::Capture, capture, DEBT - 10)]
    {
        let mut cluster = Cluster::new(2, 100);
        let hold = Transfer { max_fee: 3_600_000, ..create_transfer(1, 0, 1, DEBT) };
        execute_hold_row(&mut cluster, HoldAction::Create, hold);
        lose_work(&mut cluster, |cluster| {
            execute_hold_row(cluster, HoldAction::Void, void);
            execute_transfers(cluster, &[create_transfer(2, 0, 1, BALANCE)]);
        });
        assert_state(&mut cluster, DEBT, DEBT);
        execute_hold_row(&mut cluster, action, row);
        assert_state(&mut cluster, 0, expected_debt);
    }
}

#[test]
fn a_closure_sweeps_only_what_exceeds_the_debt() {
    let mut cluster = create_indebted_cluster();
    let freeze_version = cluster.get_ledger(0).get_account(0).unwrap().freeze_version;
    let request = CloseRequest { account: 0, sweep_to: 4, may_sweep_frozen: false };
    // Both reach the ledger before the next seal.
    cluster.submit_transfers(&[create_transfer(3, 2, 0, DEBT + 5)], Wait::Credited);
    cluster.execute(0, LedgerOperation::CloseAccount { request, freeze_version });
    cluster.run_blocks(8);
    assert_state(&mut cluster, 0, 0);
    assert_eq!(cluster.get_balance(4), BALANCE + 5);
    assert_eq!(cluster.get_ledger(0).get_account(0).unwrap().status, AccountStatus::Closed);
}
