//! What `resend` refuses, and how it reports that.

mod support;

use bursa_client::create_transfer_id;
use support::TestCluster;

const INIT_FLAGS: &str = "--shards 2 --accounts 8 --initial-balance 100";

#[test]
fn a_missing_permission_after_a_payment_exits_as_unknown() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let endpoints = &cluster.nodes.get_client_config().endpoints;
    // The burn is sent once the first row has funded it. The unfunded row causes an audit.
    for (name, flags, first_row, second_row) in [
        ("shop", "transfer", "0,2,1", "2,issuer,2"),
        ("employer", "transfer --account 4 --account 6", "4,6,1", "6,4,900"),
    ] {
        let created = cluster.run_json(&format!("token create {name} --scope {flags}"), 0);
        let config = format!("endpoints = {endpoints:?}\ntoken = {}\n", created["token"]);
        cluster.directory.write_file(name, config);
        let [first_id, second_id] = [create_transfer_id(), create_transfer_id()];
        let text = format!("id,from,to,amount\n{first_id},{first_row}\n{second_id},{second_row}\n");
        cluster.directory.write_file("sent.csv", text);
        let output = cluster.run_command(&format!("resend sent.csv --config {name}"));
        output.assert_code(4).assert_contains("may have taken effect").assert_contains("token");
    }
    cluster.run_command("burn --from 2 --amount 1 --config shop").assert_code(2);
}

#[test]
fn a_system_account_that_cannot_be_paid_leaves_the_id_unused() {
    let (cluster, id) = (TestCluster::start(INIT_FLAGS), create_transfer_id());
    let write_rows = |rows: String| {
        let text = format!("id,from,to,amount,leg_index,leg_count\n{rows}\n");
        cluster.directory.write_file("sent.csv", text);
    };
    for payee in ["issuer", "fees:1"] {
        write_rows(format!("{id},0,2,1,0,2\n{id},0,{payee},1,1,2"));
        cluster.run_command("resend sent.csv").assert_code(2).assert_contains("system account");
    }
    let split = format!("{id},0,2,0.1,0,2\n{id},0,recovery,0.1,1,2");
    for rows in [split, format!("{id},0,recovery,1,,")] {
        write_rows(rows);
        let unpaid = &cluster.run_json("resend sent.csv", 1)["unpaid"][0];
        assert_eq!([&unpaid["status"], &unpaid["reason"]], ["withheld", "unknown_account"]);
    }
    write_rows(format!("{id},0,2,1,,"));
    assert_eq!(cluster.run_json("resend sent.csv", 0)["paid_count"], 1);
}
