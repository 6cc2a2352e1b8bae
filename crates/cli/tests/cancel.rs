//! `bursa cancel` does not report "never paid" for an id that the named account received.

mod support;

use bursa_client::create_transfer_id;
use serde_json::json;
use support::TestCluster;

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
    assert_eq!(cluster.run_json(&format!("cancel 6 {mint}"), 0)["reason"], "cancelled");
}

#[test]
fn limited_tokens_cancel_without_reading_other_accounts() {
    let cluster = TestCluster::start("--shards 4 --accounts 8 --initial-balance 1000");
    let [mint, unused] = [(); 2].map(|()| create_transfer_id());
    cluster.run_json(&format!("mint --to 1 --amount 5 --id {mint}"), 0);
    let config = cluster.nodes.get_client_config();
    for (name, flags) in [("employer", "transfer --account 1"), ("minter", "mint")] {
        let created = cluster.run_json(&format!("token create {name} --scope {flags}"), 0);
        let text = format!("endpoints = {:?}\ntoken = {}\n", config.endpoints, created["token"]);
        cluster.directory.write_file(name, text);
    }
    cluster.run_json(&format!("cancel 1 {unused} --config employer"), 0);
    cluster.run_json(&format!("cancel 1 {mint} --config employer"), 1);
    cluster.run_json(&format!("cancel issuer {unused} --config minter"), 0);
}
