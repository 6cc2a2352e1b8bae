//! No interface's cancel reports "never paid" for an id that the named account received.

use std::time::Duration;

use crate::support::{TestCluster, TestDirectory, wait_until};
use bursa_client::{ClientError, create_transfer_id};
use bursa_protocol::{AccountId, Hold, Transfer, TransferId, TransferResult, Wait};
use serde_json::{Value, json};

fn cancel_over_http(cluster: &TestCluster, account: &str, id: TransferId) -> (u16, Value) {
    send_post(cluster, &format!("/v1/accounts/{account}/transfers/{id}/cancel"))
}

fn send_post(cluster: &TestCluster, path: &str) -> (u16, Value) {
    send_post_with_token(cluster, &cluster.nodes.get_client_config().token, path)
}

fn send_post_with_token(cluster: &TestCluster, token: &str, path: &str) -> (u16, Value) {
    let config = cluster.nodes.get_client_config();
    let url = format!("{}{path}", config.endpoints[0]);
    let request = ureq::post(url).config().http_status_as_error(false).proxy(None).build();
    let request = request.header("Authorization", format!("Bearer {token}"));
    let mut response = request.send_empty().unwrap();
    (response.status().as_u16(), response.body_mut().read_json().unwrap())
}

fn create_transfer(from: AccountId, to: AccountId) -> Transfer {
    Transfer { id: create_transfer_id(), from, to, amount: 1, max_fee: 0 }
}

#[track_caller]
fn assert_not_payer(cluster: &TestCluster, transfer: Transfer) {
    let result = cluster.block_on(cluster.client.cancel(transfer.to, transfer.id));
    let is_refused =
        matches!(result, Err(ClientError::NotPayer(record)) if record.from == transfer.from);
    assert!(is_refused, "{result:?}");
}

#[test]
fn cancel_that_names_the_payee_reports_the_payer() {
    let cluster = TestCluster::start("--shards 4 --accounts 8 --initial-balance 1000");
    let [mint, burn, remote, local, unused] = [(); 5].map(|()| create_transfer_id());
    let output = cluster.run_command(&format!("mint --to 1 --amount 5 --id {mint}"));
    output.assert_code(0).assert_contains(&format!("bursa cancel issuer {mint}"));
    cluster.run_json(&format!("burn --from 3 --amount 5 --id {burn}"), 0);
    cluster.run_json(&format!("transfer --from 2 --to 1 --amount 5 --id {remote}"), 0);
    cluster.run_json(&format!("transfer --from 5 --to 1 --amount 5 --id {local}"), 0);

    for (payee, id, payer) in
        [("1", mint, "issuer"), ("issuer", burn, "3"), ("1", remote, "2"), ("1", local, "5")]
    {
        let (status, problem) = cancel_over_http(&cluster, payee, id);
        let detail = problem["detail"].as_str().unwrap_or_default();
        assert!(
            status == 409 && detail.ends_with(&format!("payer is account {payer}")),
            "{problem}"
        );
        assert_eq!(cancel_over_http(&cluster, payer, id).1["status"], "credited");
        let advice = format!("cancel {payer} {id}");
        cluster
            .run_command(&format!("cancel {payee} {id}"))
            .assert_code(1)
            .assert_contains(&advice);
        assert_eq!(cluster.run_json(&advice, 1)["status"], "credited");
    }
    let result = cluster.run_json(&format!("cancel 1 {remote}"), 1);
    assert_eq!(result["incoming_transfer"], json!({"from": 2, "amount": "500"}));
    assert_eq!(cluster.run_json(&format!("cancel 1 {unused}"), 0)["reason"], "cancelled");
    assert_eq!(cancel_over_http(&cluster, "1", create_transfer_id()).1["reason"], "cancelled");
    assert_eq!(cluster.run_json(&format!("cancel 6 {mint}"), 0)["reason"], "cancelled");
}

/// Returns a cluster in which account 0 has paid account 1 a payroll row, and the row's id.
fn pay_funding_row() -> (TestCluster, &'static str) {
    let cluster = TestCluster::start("--shards 2 --accounts 4 --initial-balance 1000");
    cluster.directory.write_file("funding.csv", "reference,account,amount\nE1,1,5.00\n");
    cluster.run_command("payroll run funding.csv --from 0 --batch 2027-01").assert_code(0);
    (cluster, "04b0ef4a-329c-827d-8718-419200b7aca4")
}

#[test]
fn cancel_of_a_payroll_id_that_two_payers_share_names_as_payer_and_cancels_the_row() {
    let (cluster, id) = pay_funding_row();
    cluster.run_command(&format!("cancel 1 {id}")).assert_code(1).assert_contains("--as-payer");
    let result = cluster.run_json(&format!("cancel 1 {id} --as-payer"), 0);
    assert_eq!((&result["reason"], &result["replayed"]), (&json!("cancelled"), &json!(true)));
}

#[test]
#[should_panic(expected = "the payer's cancel of its own row exits with 1")]
fn known_issue_a_cancel_of_a_payroll_id_that_two_payers_share_needs_as_payer() {
    let (cluster, id) = pay_funding_row();
    let exit_code = cluster.run_command(&format!("cancel 1 {id}")).code;
    assert!(exit_code == 0, "the payer's cancel of its own row exits with {exit_code}");
}

#[test]
fn cancel_of_a_payroll_id_that_two_payers_share_reports_both_rows() {
    let (cluster, id) = pay_funding_row();
    cluster.directory.write_file("salary.csv", "reference,account,amount\nE1,2,6.00\n");
    assert_eq!(cluster.run_json(&format!("cancel 1 {id} --as-payer"), 0)["reason"], "cancelled");
    cluster
        .run_command(&format!("cancel 1 {id}"))
        .assert_code(1)
        .assert_contains("account 0 has paid it 5.00")
        .assert_contains("its own payroll row, that one is cancelled");
    cluster
        .run_command("payroll run salary.csv --from 1 --batch 2027-01")
        .assert_code(1)
        .assert_contains("cancelled");
}

#[test]
fn cancel_finds_an_old_credit_whatever_its_id() {
    let cluster = TestCluster::start("--shards 2 --accounts 4 --initial-balance 100000");
    let future_id = TransferId::from_u128(create_transfer_id().as_u128() + (3_600_000 << 80));
    let payments = [create_transfer_id(), future_id, TransferId::new_v4()]
        .map(|id| Transfer { id, ..create_transfer(0, 1) });
    let later = (0..10_000).map(|_| create_transfer(2, 1)).collect();
    for transfers in [payments.to_vec(), later] {
        cluster.block_on(cluster.client.transfer(transfers, Wait::Credited)).unwrap();
    }
    payments.into_iter().for_each(|transfer| assert_not_payer(&cluster, transfer));
}

#[test]
fn an_incomplete_search_is_a_503_with_the_field_as_payer() {
    let archive = TestDirectory::create();
    let cluster = TestCluster::start(&format!(
        "--shards 1 --accounts 2 --initial-balance 1000000 --archive file://{} \
         --local-history-mib 0",
        archive.get_path().display()
    ));
    // These fill one segment.
    let transfers = (0..140_000).map(|_| create_transfer(0, 1)).collect();
    cluster.block_on(cluster.client.transfer(transfers, Wait::Credited)).unwrap();
    cluster.wait_for_eviction(1);
    drop(archive);

    let path = format!("/v1/accounts/1/transfers/{}/cancel", create_transfer_id());
    let (status, problem) = send_post(&cluster, &path);
    assert_eq!((status, &problem["field"]), (503, &json!("as_payer")), "{problem}");
    let (status, result) = send_post(&cluster, &format!("{path}?as_payer=true"));
    assert_eq!((status, &result["reason"]), (200, &json!("cancelled")), "{result}");
}

#[test]
fn cancel_finds_a_transfer_that_waits_in_the_backlog_of_its_payee() {
    let cluster =
        TestCluster::start("--shards 2 --accounts 4 --initial-balance 100 --receipt-quota 5");
    let transfers = Vec::from_iter((0..10).map(|_| create_transfer(0, 1)));
    let results =
        cluster.block_on(cluster.client.transfer(transfers.clone(), Wait::Saved)).unwrap();
    let index =
        results.iter().position(|it| matches!(it, TransferResult::Saved { sequence: 9, .. }));
    assert_not_payer(&cluster, transfers[index.unwrap()]);
}

#[test]
fn cancel_that_names_the_payee_of_an_open_hold_reports_the_payer() {
    let mut cluster = TestCluster::start("--shards 2 --accounts 4 --initial-balance 100");
    let [remote, local] = [0, 3].map(|from| Hold {
        id: create_transfer_id(),
        from,
        to: 1,
        amount: 5,
        expires_in_ms: 3_600_000,
    });
    cluster.block_on(cluster.client.create_holds(vec![remote, local])).unwrap();
    (0..3).for_each(|node| cluster.nodes.stop_node(node).unwrap());
    (0..3).for_each(|node| cluster.nodes.start_node(node).unwrap());
    cluster.wait_until_ready();

    for Hold { id, from, .. } in [remote, local] {
        let advice = format!("bursa cancel {from} {id}");
        let output = cluster.run_command(&format!("cancel 1 {id}"));
        output.assert_code(1).assert_contains("open hold").assert_contains(&advice);
        assert_eq!(cancel_over_http(&cluster, "1", id).0, 409);
        assert_eq!(cancel_over_http(&cluster, "2", id).1["reason"], "cancelled");
        assert_eq!(cluster.run_json(&format!("cancel {from} {id}"), 0)["reason"], "hold_voided");
        assert_eq!(cluster.run_json(&format!("cancel 1 {id}"), 0)["reason"], "cancelled");
    }
}

/// Creates the token `name`, and a client configuration file of the same name. Returns the token.
fn create_token_config(cluster: &TestCluster, name: &str, scope_flags: &str) -> String {
    let endpoints = &cluster.nodes.get_client_config().endpoints;
    let created = cluster.run_json(&format!("token create {name} --scope {scope_flags}"), 0);
    let text = format!("endpoints = {endpoints:?}\ntoken = {}\n", created["token"]);
    cluster.directory.write_file(name, text);
    created["token"].as_str().unwrap().into()
}

#[test]
fn limited_tokens_cancel_without_reading_other_accounts() {
    let cluster = TestCluster::start("--shards 4 --accounts 8 --initial-balance 1000");
    let [mint, unused] = [(); 2].map(|()| create_transfer_id());
    cluster.run_json(&format!("mint --to 1 --amount 5 --id {mint}"), 0);
    create_token_config(&cluster, "employer", "transfer --account 1");
    create_token_config(&cluster, "minter", "mint");
    cluster.run_json(&format!("cancel 1 {unused} --config employer"), 0);
    cluster.run_json(&format!("cancel 1 {mint} --config employer"), 1);
    cluster.run_json(&format!("cancel issuer {unused} --config minter"), 0);
}

#[test]
fn cancel_with_a_mint_token_reports_a_burn_without_its_payer_or_amount() {
    let cluster = TestCluster::start("--shards 2 --accounts 4 --initial-balance 1000");
    let [local, remote, unused] = [(); 3].map(|()| create_transfer_id());
    let token = create_token_config(&cluster, "minter", "mint");
    let cancel_over_http = |id| {
        let path = format!("/v1/accounts/issuer/transfers/{id}/cancel");
        send_post_with_token(&cluster, &token, &path)
    };
    for (payer, id) in [(2, local), (3, remote)] {
        cluster.run_json(&format!("burn --from {payer} --amount 5 --id {id}"), 0);
        let result = cluster.run_json(&format!("cancel issuer {id} --config minter"), 1);
        assert_eq!(result, json!({"id": id, "incoming_transfer": {"from": null, "amount": null}}));
        let (status, problem) = cancel_over_http(id);
        let expected_detail = format!("id: {}", ClientError::IssuerIsPayee(id));
        assert_eq!((status, &problem["detail"]), (409, &json!(expected_detail)));
    }
    assert_eq!(cancel_over_http(unused).1["reason"], "cancelled");
}

#[test]
fn cancel_is_committed_but_incomplete_while_a_dead_shard_has_the_receipt() {
    let flags = "--shards 2 --accounts 4 --initial-balance 100";
    let mut cluster = TestCluster::launch(TestDirectory::init_cluster(6, flags));
    let placement = cluster.client.get_map().placement.clone();
    let [first, transfer] = [(); 2].map(|()| create_transfer(0, 1));
    cluster.block_on(cluster.client.transfer(vec![first], Wait::Credited)).unwrap();
    placement[1].iter().for_each(|&node| cluster.nodes.kill_node(node).unwrap());
    let results = cluster.block_on(cluster.client.transfer(vec![transfer], Wait::Saved)).unwrap();
    assert!(matches!(results[0], TransferResult::Saved { .. }), "{results:?}");
    placement[0].iter().for_each(|&node| cluster.nodes.kill_node(node).unwrap());
    placement[1].iter().for_each(|&node| cluster.nodes.start_node(node).unwrap());
    wait_until("shard 1 serves", || cluster.run_command("balance 1").code == 0);

    let client = cluster.client.with_timeout(Duration::from_secs(3));
    let result = cluster.block_on(client.cancel(transfer.to, transfer.id));
    assert!(matches!(result, Err(ClientError::PayeeCheckIncomplete { .. })), "{result:?}");
    let command = format!("cancel 1 {}", transfer.id);
    let output = cluster.run_command(&format!("{command} --timeout 3s"));
    output.assert_code(4).assert_contains("--as-payer");
    assert_eq!(cluster.run_json(&format!("{command} --as-payer"), 0)["replayed"], true);

    placement[0].iter().for_each(|&node| cluster.nodes.start_node(node).unwrap());
    cluster.wait_until_ready();
    assert_not_payer(&cluster, transfer);
}
