//! Creating, freezing and reading accounts, and changes to the supply.

use bursa_protocol::*;

use crate::harness::*;

/// Returns an external id that belongs to shard 1 of 2.
fn get_external_id() -> String {
    (0..)
        .map(|index| format!("user-{index}"))
        .find(|key| get_external_id_shard(key, 2) == 1)
        .unwrap()
}

fn create_accounts(cluster: &mut Cluster, count: usize) -> Response {
    cluster.execute(
        1,
        LedgerOperation::CreateAccounts { external_ids: vec![get_external_id(); count] },
    )
}

#[test]
fn creation_is_idempotent() {
    let mut cluster = Cluster::new(2, 100);
    let [created, replayed] = [false, true].map(|replayed| CreatedAccount {
        id: 201,
        replayed,
        status: AccountStatus::Open,
    });
    assert_eq!(
        create_accounts(&mut cluster, 2),
        Response::AccountsCreated(vec![created, replayed])
    );
    cluster.start_leader(1);
    assert_eq!(create_accounts(&mut cluster, 1), Response::AccountsCreated(vec![replayed]));

    let found =
        cluster.execute(1, LedgerOperation::FindAccounts { external_ids: vec![get_external_id()] });
    let external_id = Some(get_external_id());
    let account = Account {
        id: 201,
        balance: 0,
        held: 0,
        debt: 0,
        frozen: false,
        freeze_version: 0,
        status: AccountStatus::Open,
        external_id,
        group: None,
        height: 0,
    };
    assert_eq!(found, Response::Accounts(vec![Some(account)]));
    let page = cluster.execute(1, LedgerOperation::GetBalances { first_index: 99, limit: 5 });
    assert_eq!(page, Response::Balances(vec![BALANCE, 0]));
}

#[test]
fn a_stale_account_count_never_rejects_a_new_payee() {
    let mut cluster = Cluster::new(2, 100);
    let results = cluster.execute_transfers(&[create_transfer(1, 0, 201, 5)], Wait::Credited);
    assert_eq!(get_outcomes(&results), ["unknown_account"]);
    let stale_count = cluster.network.sent.len();
    create_accounts(&mut cluster, 1);

    cluster.network.blocked.insert((1, 0));
    let request = cluster.submit_transfers(&[create_transfer(2, 0, 201, 5)], Wait::Credited);
    cluster.run_blocks(1);
    (0..stale_count).for_each(|index| cluster.deliver_message(index));
    cluster.run_blocks(1);
    cluster.network.blocked.clear();
    assert_eq!(get_outcomes(&cluster.wait_for_results(request)), ["credited"]);
}

#[test]
fn an_unverifiable_payee_is_refused_and_not_rejected() {
    let mut cluster = Cluster::new(2, 100);
    cluster.stop_leader(1, false);
    let results = cluster.execute_transfers(&[create_transfer(1, 0, 201, 5)], Wait::Saved);
    assert_eq!(get_outcomes(&results), ["destination_unavailable"]);
}

#[test]
fn freezing_blocks_debits_only() {
    let mut cluster = Cluster::new(2, 100);
    for (id, frozen, expected) in [(1, true, "account_frozen"), (2, false, "credited")] {
        let response = cluster
            .execute(0, LedgerOperation::SetFrozen { account: 0, frozen, freeze_version: id - 1 });
        assert_eq!(response, Response::Accounts(vec![cluster.get_ledger(0).get_account(0)]));
        let transfers = [create_transfer(id, 0, 1, 5), create_transfer(id, 2, 0, 5)];
        let results = cluster.execute_transfers(&transfers, Wait::Credited);
        assert_eq!(get_outcomes(&results), [expected, "credited"]);
    }
    let response = cluster
        .execute(0, LedgerOperation::SetFrozen { account: 200, frozen: true, freeze_version: 0 });
    assert_eq!(response, Response::Accounts(vec![None]));
}

#[test]
fn a_delayed_unfreeze_does_not_undo_a_later_freeze() {
    let create_operation =
        |frozen, freeze_version| LedgerOperation::SetFrozen { account: 0, frozen, freeze_version };
    // In the second case no copy of the unfreeze has arrived, so the last freeze changes no state.
    for requests in [&[true, false, true][..], &[true, true]] {
        let mut cluster = Cluster::new(2, 100);
        for (freeze_version, &frozen) in (0..).zip(requests) {
            cluster.execute(0, create_operation(frozen, freeze_version));
        }
        let conflict = Response::Failed(RequestError::FreezeVersionConflict(0));
        assert_eq!(cluster.execute(0, create_operation(false, 1)), conflict);
        let replay = cluster.execute(0, create_operation(true, 0));

        let mut snapshot = Vec::new();
        cluster.get_ledger(0).encode_snapshot(&mut snapshot);
        let ledger = bursa_ledger::Ledger::decode_snapshot(cluster.config, 0, &snapshot).unwrap();
        let account = ledger.get_account(0).unwrap();
        assert_eq!((account.frozen, account.freeze_version), (true, requests.len() as u64));
        assert_eq!(replay, Response::Accounts(vec![Some(account)]));
    }
}

#[test]
fn a_freeze_and_its_resend_in_one_entry_both_succeed() {
    let mut cluster = Cluster::new(2, 100);
    let freeze = LedgerOperation::SetFrozen { account: 0, frozen: true, freeze_version: 0 };
    let requests = [freeze.clone(), freeze].map(|it| cluster.submit(0, it));
    for request in requests {
        let response = cluster.wait_for_request(request);
        assert_eq!(response, Response::Accounts(vec![cluster.get_ledger(0).get_account(0)]));
    }
    assert!(cluster.get_ledger(0).get_account(0).unwrap().frozen);
}

#[test]
fn a_freeze_that_follows_an_unfreeze_in_one_entry_is_a_conflict() {
    let create_operation =
        |frozen, freeze_version| LedgerOperation::SetFrozen { account: 0, frozen, freeze_version };
    let mut cluster = Cluster::new(2, 100);
    cluster.execute(0, create_operation(true, 0));
    let [_, freeze] = [false, true].map(|frozen| cluster.submit(0, create_operation(frozen, 1)));
    let conflict = Response::Failed(RequestError::FreezeVersionConflict(0));
    assert_eq!(cluster.wait_for_request(freeze), conflict);
}

#[test]
fn mint_and_burn_change_the_audited_supply() {
    let mut cluster = Cluster::new(2, 100);
    let genesis_supply = cluster.run_audit(1).supply;
    let rows = [
        (create_transfer(1, ISSUER_ACCOUNT, 1, 70), "credited"),
        (create_transfer(2, 3, ISSUER_ACCOUNT, 20), "credited"),
        (create_transfer(3, ISSUER_ACCOUNT, 1, SUPPLY_MAX), "insufficient_funds"),
    ];
    for (transfer, expected) in rows {
        assert_eq!(
            get_outcomes(&cluster.execute_transfers(&[transfer], Wait::Credited)),
            [expected]
        );
    }
    let audit = cluster.run_audit(2);
    assert_eq!((audit.is_ok(), audit.supply), (true, genesis_supply + 50));
}

#[test]
fn an_audit_cannot_exhaust_the_epochs() {
    let mut cluster = Cluster::new(1, 100);
    let response = cluster.execute(0, LedgerOperation::Audit { epoch: u64::MAX });
    let Response::Audit { current_epoch, capture: None, .. } = response else {
        panic!("{response:?}")
    };
    assert!(cluster.run_audit(current_epoch + 1).is_ok());
}
