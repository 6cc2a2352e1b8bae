//! What a payroll and its rows are reported as must agree with what they pay later.

use super::*;

impl Api {
    fn create_account(&self, body: Value) -> AccountId {
        self.fetch_json("POST /v1/accounts", body)["id"].as_u64().unwrap()
    }

    fn create_commit_route(&self, name: &str) -> String {
        format!("POST {PATH}/{name}/commit?revision={}", self.get_payroll(name)["revision"])
    }
}

#[test]
fn a_row_that_is_rejected_for_its_external_id_is_not_paid_by_a_later_draft() {
    let cluster = start_cluster("");
    let api = Api::new(&cluster, 0);
    let mut rows = vec![json!({"reference": "a", "external_id": "ann", "amount": 7})];
    api.upload_rows("jan", &rows);
    api.commit_draft("jan", "allow_partial=true");
    assert_eq!(api.wait_for_completion("jan")["rejected_count"], 1);
    let ann = api.create_account(json!({"external_id": "ann"}));

    rows.push(create_row("b", 1, 5));
    api.fetch_json(&format!("PUT {PATH}/jan?replace=true"), create_terms(&rows));
    api.upload_rows("jan", &rows);
    api.commit_draft("jan", "");
    assert_eq!(api.wait_for_completion("jan")["rejected_count"], 1);
    assert_eq!(api.read_statuses("jan"), ["unknown_external_id", "credited"]);
    assert_eq!(cluster.get_balance(ann), 0);
}

#[test]
fn a_row_that_a_file_leaves_pending_is_not_counted_as_rejected() {
    let cluster = start_cluster("");
    let api = Api::new(&cluster, 0);
    cluster
        .directory
        .write_file("pay.csv", "reference,account,external_id,amount\na,1,,1\nb,,ann,2\n");
    let run_file =
        || cluster.run_command("payroll run pay.csv --from 0 --batch jan --allow-partial");
    let get_counts = || {
        let payroll = api.get_payroll("jan");
        json!(["state", "row_count", "paid_count", "rejected_count"].map(|key| &payroll[key]))
    };
    run_file().assert_code(1);
    assert_eq!(get_counts(), json!(["cancelled", 2, 1, 0]));
    assert_eq!(cluster.run_json("payroll show --from 0 --batch jan", 0)["status"], "incomplete");
    api.create_account(json!({"external_id": "ann"}));
    run_file().assert_code(0);
    assert_eq!(get_counts(), json!(["complete", 2, 2, 0]));
}

#[test]
fn a_delayed_copy_of_a_refused_commit_pays_nobody_after_a_top_up() {
    let cluster = start_cluster("");
    let api = Api::new(&cluster, 0);
    api.upload_rows("jan", &[create_row("a", 1, FUNDS + 100)]);
    let delayed_commit = api.create_commit_route("jan");
    // A resend gets the answer that its caller may have lost.
    for _ in 0..2 {
        let response = api.send_once(&delayed_commit, &Value::Null);
        assert!(response.body().contains("insufficient funds"), "{}", response.body());
    }
    cluster.run_json("mint --to 0 --amount 1", 0);
    api.assert_problem(&delayed_commit, Value::Null, 409, Some("revision"));
    assert_eq!((&api.get_payroll("jan")["state"], get_held(&cluster)), (&json!("draft"), 0));

    api.commit_draft("jan", "");
    assert_eq!(api.wait_for_completion("jan")["paid_count"], 1);
}

#[test]
fn a_delayed_copy_of_a_refused_retry_keeps_the_row_rejected() {
    let cluster = start_cluster("");
    let api = Api::new(&cluster, 0);
    api.upload_rows("jan", &[create_row("a", 1, FUNDS + 100)]);
    api.commit_draft("jan", "allow_partial=true");
    api.wait_for_completion("jan");
    let delayed_commit = api.create_commit_route("jan") + "&retry_rejected=true";
    for _ in 0..2 {
        assert_eq!(api.send_once(&delayed_commit, &Value::Null).status(), 409);
    }
    cluster.run_json("mint --to 0 --amount 1", 0);
    let payroll = api.fetch_json(&delayed_commit, Value::Null);
    assert_eq!((&payroll["state"], &payroll["rejected_count"]), (&json!("complete"), &json!(1)));
    assert_eq!(cluster.get_balance(1), 0);
}

#[test]
fn a_freeze_delays_the_rows_of_a_payroll_without_a_reservation() {
    let cluster = start_cluster("");
    let api = Api::new(&cluster, 0);
    cluster.run_json("account freeze 0", 0);
    api.upload_rows("jan", &create_rows(1..=4));
    assert_eq!(api.commit_draft("jan", "allow_partial=true")["reserved"], "0");
    wait_until("a row has been attempted", || {
        let payroll = api.get_payroll("jan");
        payroll["reason"] == "account_frozen" || payroll["state"] == "complete"
    });
    cluster.run_json("account unfreeze 0", 0);
    assert_eq!(api.wait_for_completion("jan")["paid_count"], 4);
}

#[test]
fn a_row_may_give_an_account_of_a_group_with_its_external_id() {
    let cluster = start_cluster("");
    let api = Api::new(&cluster, 0);
    let [ann, _] = ["ann", "cash"]
        .map(|group| api.create_account(json!({"external_id": "cash", "group": group})));
    let create_row = |external_id| {
        [json!({"reference": "a", "account": ann, "external_id": external_id, "amount": 7})]
    };
    api.upload_rows("jan", &create_row("bonus"));
    api.assert_commit_refused("jan", "does not have external_id");

    let token =
        cluster.client.create_account_token("portal", bursa_protocol::Scope::Transfer, vec![0]);
    let portal = api.with_token(&cluster.block_on(token).unwrap());
    api.upload_rows("jan", &create_row("cash"));
    portal.assert_commit_refused("jan", "cannot check another group");
    api.commit_draft("jan", "");
    api.wait_for_completion("jan");
    assert_eq!(portal.read_statuses("jan"), ["credited"]);
    assert_eq!(cluster.get_balance(ann), 7);
}

#[test]
fn a_revocation_stops_the_payrolls_of_its_token_until_another_commits_them() {
    // The quota stretches the run over 100 blocks or more, so that the revocation lands inside it.
    let cluster = start_cluster("--receipt-quota 2");
    let api = Api::new(&cluster, 0);
    let token = cluster.run_json("token create leaked --scope transfer", 0)["token"].take();
    let leaked = api.with_token(token.as_str().unwrap());
    api.schedule_rows("other", &[create_row("a", 2000, 1)], "");
    leaked.schedule_rows("later", &[create_row("a", 2000, 2)], "");
    leaked.upload_rows("jan", &create_rows(1..=800));
    leaked.commit_draft("jan", "");

    let expected = json!([
        {"payer": 0, "name": "jan", "execute_at": null},
        {"payer": 0, "name": "later", "execute_at": EXECUTE_AT},
    ]);
    assert_eq!(cluster.run_json("token revoke leaked", 0)["cancelled_batches"], expected);
    let payroll = api.get_payroll("jan");
    assert_eq!([&payroll["state"], &payroll["reason"]], ["cancelled", "token_revoked"]);
    assert_eq!(payroll["paid_total"], (FUNDS - cluster.get_balance(0)).to_string());
    assert_eq!((&api.get_payroll("other")["state"], get_held(&cluster)), (&json!("scheduled"), 1));

    assert_eq!(api.commit_draft("later", "")["state"], "scheduled");
    assert_eq!(api.commit_draft("jan", "")["already_paid_count"], payroll["paid_count"]);
}

#[test]
fn the_counts_of_a_file_are_a_lower_bound_until_it_has_claimed_its_restored_debits() {
    let flags = "--shards 2 --accounts 400 --block-interval-ms 100 --receipt-quota 1";
    let mut cluster = TestCluster::launch(TestDirectory::init_cluster(6, flags));
    cluster.run_json("mint --to 0 --amount 1000000", 0);
    // The quota stretches the run over 200 blocks, so that the recovery lands inside it.
    let rows: String = (1..400).step_by(2).map(|payee| format!("E{payee},{payee},1\n")).collect();
    cluster.directory.write_file("pay.csv", format!("reference,account,amount\n{rows}"));
    let mut run = cluster
        .directory
        .create_command("payroll run pay.csv --from 0 --batch jan")
        .spawn()
        .unwrap();
    wait_until("the run has started", || get_held(&cluster) > 0);
    run.kill().unwrap();
    run.wait().unwrap();
    rewind_shard(&mut cluster, |cluster| {
        let balance = cluster.get_balance(0);
        wait_until("more rows are credited", || {
            get_balances::<399>(cluster).iter().sum::<Amount>() > FUNDS - balance
        });
    });

    let api = Api::new(&cluster, cluster.get_leader(1) as usize);
    let read_flags = || {
        let batch = cluster.run_json("payroll show --from 0 --batch jan", 0);
        [batch, api.get_payroll("jan")].map(|mut json| json["may_omit_payments"].take())
    };
    assert_eq!(read_flags(), [true; 2]);
    cluster.run_command("payroll list --from 0").assert_contains("at least");
    run_payroll(&cluster, "run --pay-pending", "jan", &rows).assert_code(0);
    assert_eq!(read_flags(), [false; 2]);
    assert_eq!(api.get_payroll("jan")["paid_count"], 200);
}
