//! Payrolls over HTTP, and their guards against the command line.

mod isolation;
mod outcomes;

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bursa_protocol::{AccountId, Amount};

use super::*;
use crate::payroll_batches::{
    JANUARY, JANUARY_BALANCES, JANUARY_RETYPED, get_balances, recover_without_release,
    rewind_shard, run_payroll, start_cluster, start_upgraded_cluster,
};
use crate::support::TestDirectory;

const PATH: &str = "/v1/accounts/0/payrolls";

const EXECUTE_AT: &str = "2099-01-01T00:00:00.000Z";

/// What `start_cluster` gives account 0.
const FUNDS: Amount = 100_000_000;

/// Converts the lines of a file, whose amounts are whole major units.
fn parse_rows(text: &str) -> Vec<Value> {
    let parse_row = |line: &str| {
        let cells = Vec::from_iter(line.split(','));
        create_row(cells[0], cells[1].parse().unwrap(), 100 * cells[2].parse::<u64>().unwrap())
    };
    text.lines().map(parse_row).collect()
}

fn create_row(reference: &str, account: AccountId, amount: Amount) -> Value {
    json!({"reference": reference, "account": account, "amount": amount})
}

fn create_rows(payees: impl Iterator<Item = AccountId>) -> Vec<Value> {
    payees.map(|payee| create_row(&format!("E{payee}"), payee, payee)).collect()
}

fn create_terms(rows: &[Value]) -> Value {
    let total: u64 = rows.iter().map(|row| row["amount"].as_u64().unwrap()).sum();
    json!({"row_count": rows.len(), "expected_total": total.to_string()})
}

fn format_time_after(delay: Duration) -> String {
    let time = (SystemTime::now() + delay).duration_since(UNIX_EPOCH).unwrap();
    bursa_client::format_time(time.as_millis() as u64)
}

fn get_held(cluster: &TestCluster) -> Amount {
    cluster.block_on(cluster.client.get_account(0)).unwrap().unwrap().held
}

impl Api {
    /// Opens the draft `name`, and uploads `rows` in pages of 700, the last one first.
    fn upload_draft(&self, name: &str, terms: Value, rows: &[Value]) {
        self.fetch_json(&format!("PUT {PATH}/{name}"), terms);
        for (page, rows) in rows.chunks(700).enumerate().rev() {
            self.fetch_json(&format!("PUT {PATH}/{name}/rows/{page}"), json!({"rows": rows}));
        }
    }

    fn upload_rows(&self, name: &str, rows: &[Value]) {
        self.upload_draft(name, create_terms(rows), rows);
    }

    /// Commits `rows` for [`EXECUTE_AT`].
    fn schedule_rows(&self, name: &str, rows: &[Value], query: &str) {
        let mut terms = create_terms(rows);
        terms["execute_at"] = EXECUTE_AT.into();
        self.upload_draft(name, terms, rows);
        assert_eq!(self.commit_draft(name, query)["state"], "scheduled");
    }

    fn get_payroll(&self, name: &str) -> Value {
        self.get_json(&format!("{PATH}/{name}"))
    }

    fn cancel_payroll(&self, name: &str) -> Value {
        self.fetch_json(&format!("POST {PATH}/{name}/cancel"), Value::Null)
    }

    #[track_caller]
    fn commit_draft(&self, name: &str, query: &str) -> Value {
        self.fetch_json(&format!("POST {PATH}/{name}/commit?{query}"), Value::Null)
    }

    #[track_caller]
    fn assert_commit_refused(&self, name: &str, cause: &str) {
        let response = self.send_request(&format!("POST {PATH}/{name}/commit"), &Value::Null);
        assert_eq!(response.status(), 409, "{}", response.body());
        assert_eq!(response.headers()["content-type"], "application/problem+json");
        assert!(response.body().contains(cause), "no {cause:?} in {}", response.body());
    }

    fn wait_for_completion(&self, name: &str) -> Value {
        let get_payroll = || self.send_request(&format!("GET {PATH}/{name}"), &Value::Null);
        wait_until("the payroll is complete", || get_payroll().body().contains("\"complete\""));
        self.get_json(&format!("{PATH}/{name}"))
    }

    /// Returns each row's reason, or its status if it has none.
    fn read_outcomes(&self, name: &str, limit: usize) -> Vec<(String, String)> {
        let (mut outcomes, mut cursor) = (Vec::new(), json!("0"));
        while let Some(text) = cursor.as_str() {
            let mut page =
                self.get_json(&format!("{PATH}/{name}/rows?limit={limit}&cursor={text}"));
            outcomes.extend(page["rows"].as_array().unwrap().iter().map(|row| {
                let outcome = row.get("reason").unwrap_or(&row["status"]);
                (row["reference"].as_str().unwrap().into(), outcome.as_str().unwrap().into())
            }));
            cursor = page["next_cursor"].take();
        }
        outcomes
    }

    fn read_statuses(&self, name: &str) -> Vec<String> {
        self.read_outcomes(name, 1000).into_iter().map(|(_, outcome)| outcome).collect()
    }
}

#[test]
fn a_committed_payroll_is_paid_once_without_its_client_through_a_leader_kill() {
    // The quota stretches the run over 50 blocks or more, so that the kill lands inside it.
    let mut cluster = start_cluster("--receipt-quota 10");
    let (leader, rows) = (cluster.get_leader(0), create_rows(1..=2000));
    let api = Api::new(&cluster, leader as usize);
    api.upload_rows("jan", &rows);
    assert_eq!(api.commit_draft("jan", "")["state"], "paying");
    wait_until("a row is paid", || cluster.get_balance(0) < FUNDS);
    assert!(get_held(&cluster) > 0);
    cluster.nodes.kill_node(leader).unwrap();

    let api = Api::new(&cluster, (leader as usize + 1) % 3);
    let payroll = api.wait_for_completion("jan");
    assert_eq!((&payroll["paid_count"], &payroll["paid_total"]), (&json!(2000), &json!("2001000")));
    // A portal that has lost its state repeats every request.
    api.upload_rows("jan", &rows);
    assert_eq!(api.commit_draft("jan", ""), payroll);
    assert_eq!(get_balances::<2000>(&cluster), std::array::from_fn(|index| index as Amount + 1));
    assert_eq!((cluster.get_balance(0), get_held(&cluster)), (FUNDS - 2_001_000, 0));
    let expected = Vec::from_iter((1..=2000).map(|it| (format!("E{it}"), "credited".to_owned())));
    for limit in [333, 700, 16_384] {
        assert_eq!(api.read_outcomes("jan", limit), expected);
    }
    cluster.assert_audit(FUNDS);
}

#[test]
fn a_payroll_that_is_underfunded_mistotalled_or_fails_a_guard_pays_nobody() {
    let cluster = start_cluster("");
    let (api, rows) = (Api::new(&cluster, 0), parse_rows(JANUARY));
    api.upload_draft("jan", json!({"row_count": 4, "expected_total": 60_000}), &rows);
    api.assert_commit_refused("jan", "the pages have 3 rows, but row_count is 4");
    api.upload_draft("jan", json!({"row_count": 3, "expected_total": 60_001}), &[]);
    api.assert_commit_refused("jan", "the rows total 60000, but expected_total is 60001");
    for (last_row, cause) in [
        (create_row("E-4", 4, FUNDS - 59_999), "insufficient funds"),
        (create_row("E-4", 5000, 1), "row 4: account 5000 does not exist"),
        (create_row("E-4", 0, 1), "is the payer"),
        (
            create_row("E-4", 1, 1),
            "is also the payee of row 1; if a second payment is meant, pass allow_repeated_payee=true",
        ),
        (create_row("E-1", 4, 1), "duplicates the reference of row 1"),
        (
            json!({"reference": "E-4", "external_id": "ann", "amount": 1}),
            "no account has external_id",
        ),
    ] {
        api.upload_rows("jan", &[&rows[..], &[last_row]].concat());
        api.assert_commit_refused("jan", cause);
    }
    assert_eq!((cluster.get_balance(0), get_held(&cluster)), (FUNDS, 0));
    assert_eq!(api.get_json(&format!("{PATH}/jan"))["state"], "draft");

    // The refusals have left nothing that blocks the draft.
    let ann = cluster.block_on(cluster.client.create_accounts(vec!["ann".into()])).unwrap()[0].id;
    api.commit_draft("jan", "");
    api.wait_for_completion("jan");
    assert_eq!((get_balances(&cluster), cluster.get_balance(ann)), (JANUARY_BALANCES, 1));
}

#[test]
fn a_batch_that_one_interface_has_paid_pays_nobody_through_the_other() {
    let cluster = start_cluster("");
    let api = Api::new(&cluster, 0);
    api.upload_rows("jan", &parse_rows(JANUARY));
    api.commit_draft("jan", "");
    run_payroll(&cluster, "run", "jan", JANUARY)
        .assert_code(0)
        .assert_contains("0 paid now, 3 already");
    for (name, rows) in [("jan", JANUARY_RETYPED), ("JAN", JANUARY), ("salaries", JANUARY)] {
        run_payroll(&cluster, "run", name, rows).assert_code(1);
    }

    let february = "E-1,1,7\nE-2,2,8\n";
    run_payroll(&cluster, "run", "feb", february).assert_code(0);
    assert_eq!(api.get_json(&format!("{PATH}/feb"))["state"], "complete");
    for (name, rows, cause) in [
        ("feb", "e-1,1,7\nE-2,2,8\n", "has already paid account 1"),
        ("feb", "E-1,1,9\nE-2,2,8\n", "already paid with other values"),
        ("FEB", february, "allow_similar_name=true"),
        ("bonus", february, "allow_same_content=true"),
    ] {
        api.upload_rows(name, &parse_rows(rows));
        api.assert_commit_refused(name, cause);
    }
    api.upload_rows("feb", &parse_rows(february));
    let payroll = api.commit_draft("feb", "");
    assert_eq!(
        (&payroll["state"], &payroll["already_paid_count"]),
        (&json!("complete"), &json!(2))
    );
    assert_eq!(get_balances(&cluster), [10_700, 20_800, 30_000, 0]);
}

#[test]
fn concurrent_commits_and_runs_with_funds_for_one_all_succeed() {
    let cluster = start_cluster("--receipt-quota 100");
    let text = String::from_iter((1..=2000).map(|payee| format!("E{payee},{payee},500\n")));
    cluster.directory.write_file("pay.csv", format!("reference,account,amount\n{text}"));
    let apis = [0, 1, 2].map(|node| Api::new(&cluster, node));
    apis[0].upload_rows("jan", &parse_rows(&text));
    let directory = &cluster.directory;
    std::thread::scope(|scope| {
        let commits = apis.each_ref().map(|api| scope.spawn(|| api.commit_draft("jan", "")));
        commits.into_iter().for_each(|commit| drop(commit.join().unwrap()));
        for _ in 0..2 {
            scope.spawn(|| {
                directory.run_command("payroll run pay.csv --from 0 --batch jan").assert_code(0)
            });
        }
    });
    assert_eq!((get_balances(&cluster), cluster.get_balance(0)), ([50_000; 2000], 0));
}

#[test]
fn a_rerun_waits_for_the_credits_of_rows_that_the_shard_has_just_debited() {
    // The quota keeps the last debits uncredited for several blocks.
    let cluster = start_cluster("--receipt-quota 2");
    let text = String::from_iter((0..30).map(|index| format!("E{index},{},1\n", 4 * index + 1)));
    let api = Api::new(&cluster, 0);
    api.upload_rows("jan", &parse_rows(&text));
    api.commit_draft("jan", "");
    wait_until("every row is debited", || get_held(&cluster) == 0);
    let report = run_payroll(&cluster, "run --json", "jan", &text).assert_code(0).stdout;
    let report: Value = serde_json::from_str(&report).unwrap();
    assert_eq!(report["statuses"]["credited"]["rows"], 30, "{report}");
    assert_eq!(get_balances::<120>(&cluster).iter().sum::<Amount>(), 3000);
}

#[test]
fn a_batch_of_version_0_1_0_guards_against_a_commit() {
    let cluster = start_upgraded_cluster("complete");
    let api = Api::new(&cluster, 0);
    for (name, rows, cause) in [
        ("2027-1", JANUARY, "same name as batch"),
        ("salaries", JANUARY, "same payees and amounts as an unrecorded batch"),
        ("2027-01", JANUARY_RETYPED, "may have already paid account 1"),
    ] {
        api.upload_rows(name, &parse_rows(rows));
        api.assert_commit_refused(name, cause);
    }
    api.upload_rows("2027-01", &parse_rows(JANUARY));
    assert_eq!(api.commit_draft("2027-01", "")["already_paid_count"], 3);
    assert_eq!(get_balances(&cluster), [10_001, 20_001, 30_000, 0]);
}

#[test]
fn a_scheduled_payroll_keeps_its_reservation_and_is_paid_after_a_restart_of_all_nodes() {
    let mut cluster = start_cluster("");
    let (api, rows) = (Api::new(&cluster, 0), parse_rows(JANUARY));
    let later_rows = [create_row("a", 4, FUNDS - 60_000)];
    let execute_at = format_time_after(Duration::from_secs(8));
    for (name, rows, time) in
        [("jan", &rows[..], &execute_at[..]), ("later", &later_rows, "2099-01-01T00:00:00Z")]
    {
        let mut terms = create_terms(rows);
        terms["execute_at"] = time.into();
        api.upload_draft(name, terms, rows);
        api.commit_draft(name, "");
    }
    assert_eq!(
        api.submit_transfers(&[create_transfer(0, 5, 1)])[0]["reason"],
        "insufficient_funds"
    );
    run_payroll(&cluster, "run", "later", "a,4,999400\n")
        .assert_code(1)
        .assert_contains("is scheduled for 2099");
    cluster.assert_audit(FUNDS);
    (0..3).for_each(|node| cluster.nodes.kill_node(node).unwrap());
    (0..3).for_each(|node| cluster.nodes.start_node(node).unwrap());
    cluster.wait_until_ready();

    let api = Api::new(&cluster, 0);
    api.wait_for_completion("jan");
    let batch = cluster.run_json("payroll show --from 0 --batch jan", 0);
    assert!(batch["first_paid_at"].as_str() >= Some(&execute_at), "{batch} before {execute_at}");
    assert_eq!((get_balances(&cluster), get_held(&cluster)), (JANUARY_BALANCES, FUNDS - 60_000));
    assert_eq!(cluster.run_json("payroll cancel --from 0 --batch later", 0)["state"], "cancelled");
    assert_eq!(get_held(&cluster), 0);
}

#[test]
fn a_cancel_stops_the_unpaid_rows_until_the_draft_is_replaced() {
    let cluster = start_cluster("--receipt-quota 10");
    let (api, rows) = (Api::new(&cluster, 0), create_rows(1..=1200));
    api.upload_rows("jan", &rows);
    api.fetch_json(&format!("POST {PATH}/jan/cancel"), Value::Null);
    api.assert_commit_refused("jan", "was cancelled");
    api.upload_rows("jan", &rows);
    api.commit_draft("jan", "");
    api.assert_problem(
        &format!("PUT {PATH}/jan/rows/0"),
        json!({"rows": rows[..1]}),
        409,
        Some("batch"),
    );
    api.assert_problem(
        &format!("PUT {PATH}/jan?replace=true"),
        create_terms(&rows),
        409,
        Some("batch"),
    );
    let payroll = api.fetch_json(&format!("POST {PATH}/jan/cancel"), Value::Null);
    assert_eq!((&payroll["state"], &payroll["reason"]), (&json!("cancelled"), &json!("request")));

    // Repeating the requests does not undo the cancel.
    api.upload_rows("jan", &rows);
    api.assert_commit_refused("jan", "replace=true");
    let cancelled_count = api.read_statuses("jan").iter().filter(|it| *it == "cancelled").count();
    assert!(cancelled_count > 0 && payroll["cancelled_count"] == cancelled_count, "{payroll}");
    assert_eq!(payroll["paid_total"], (FUNDS - cluster.get_balance(0)).to_string());
    assert_eq!(get_held(&cluster), 0);

    api.fetch_json(&format!("PUT {PATH}/jan?replace=true"), create_terms(&rows));
    api.upload_rows("jan", &rows);
    assert_eq!(api.commit_draft("jan", "")["already_paid_count"], payroll["paid_count"]);
    api.wait_for_completion("jan");
    assert_eq!(get_balances::<1200>(&cluster), std::array::from_fn(|index| index as Amount + 1));
}

#[test]
fn a_partial_payroll_reports_each_row_and_retries_only_on_request() {
    let cluster = start_cluster("");
    let api = Api::new(&cluster, 0);
    let ann = json!({"reference": "c", "external_id": "ann", "amount": 1});
    api.upload_rows("jan", &[create_row("a", 1, 5), create_row("b", 2, 2 * FUNDS), ann]);
    api.commit_draft("jan", "allow_partial=true");
    assert_eq!(api.wait_for_completion("jan")["rejected_count"], 2);
    assert_eq!(api.read_statuses("jan"), ["credited", "insufficient_funds", "unknown_external_id"]);

    cluster.run_json("mint --to 0 --amount 2000000", 0);
    cluster.block_on(cluster.client.create_accounts(vec!["ann".into()])).unwrap();
    assert_eq!(api.commit_draft("jan", "")["paid_count"], 1);
    assert_eq!(api.read_statuses("jan"), ["credited", "insufficient_funds", "unknown_external_id"]);
    api.commit_draft("jan", "retry_rejected=true");
    assert_eq!(api.wait_for_completion("jan")["paid_count"], 3);
    assert_eq!(api.read_statuses("jan"), ["credited"; 3]);
    assert_eq!(get_balances(&cluster), [5, 2 * FUNDS]);
}

#[test]
fn a_payroll_that_a_recovery_has_lost_waits_for_the_release_and_pays_no_row_twice() {
    let rows = parse_rows(JANUARY);
    let pay_january = |cluster: &TestCluster| {
        let api = Api::new(cluster, cluster.get_leader(1) as usize);
        api.upload_rows("jan", &rows);
        api.commit_draft("jan", "");
        api.wait_for_completion("jan");
    };
    let cluster = recover_without_release(10_000, pay_january);
    // Shard 1 has restored the debits of accounts 1 and 3. The payment to account 2 is lost.
    let api = Api::new(&cluster, cluster.get_leader(1) as usize);
    api.upload_rows("jan", &rows);
    api.assert_commit_refused("jan", "release-payroll");
    assert_eq!(get_balances(&cluster), [10_000, 0, 30_000, 0]);
    cluster.run_command("cluster release-payroll").assert_code(0);
    pay_january(&cluster);
    assert_eq!(get_balances(&cluster), JANUARY_BALANCES);
}

#[test]
fn a_recovery_reports_the_payrolls_that_it_cancels_and_counts_their_restored_debits() {
    let flags = "--shards 2 --accounts 400 --block-interval-ms 100 --receipt-quota 1";
    let mut cluster = TestCluster::launch(TestDirectory::init_cluster(6, flags));
    cluster.run_json("mint --to 0 --amount 1000000", 0);
    let api = Api::new(&cluster, cluster.get_leader(1) as usize);
    api.schedule_rows("later", &[create_row("a", 2, 5)], "");
    // The quota stretches the run over 200 blocks, so that the recovery lands inside it.
    let rows = Vec::from_iter((1..400).step_by(2).map(|it| create_row(&format!("E{it}"), it, 1)));
    api.upload_rows("jan", &rows);
    api.commit_draft("jan", "");
    rewind_shard(&mut cluster, |cluster| {
        let balance = cluster.get_balance(0);
        wait_until("more rows are credited", || {
            get_balances::<399>(cluster).iter().sum::<Amount>() > FUNDS - balance
        });
    });

    let api = Api::new(&cluster, cluster.get_leader(1) as usize);
    let (payroll, paid_count) = (api.get_payroll("jan"), FUNDS - cluster.get_balance(0));
    assert_eq!([&payroll["state"], &payroll["reason"]], ["cancelled", "recovery"]);
    assert_eq!(
        [&payroll["paid_count"], &payroll["cancelled_count"]],
        [paid_count, 200 - paid_count]
    );
    let batch = cluster.run_json("payroll show --from 0 --batch later", 0);
    assert_eq!(batch["latest_run"]["reason"], "recovery");
    let later = json!({"payer": 0, "name": "later", "execute_at": EXECUTE_AT});
    let release = || cluster.run_json("cluster release-payroll", 0)["cancelled_batches"].take();
    assert_eq!(release(), json!([{"payer": 0, "name": "jan", "execute_at": null}, later]));
    assert_eq!(api.commit_draft("jan", "")["already_paid_count"], paid_count);
    assert_eq!(release(), json!([later]));
}

#[test]
fn a_file_that_pays_part_of_a_cancelled_payroll_does_not_complete_it() {
    let cluster = start_cluster("");
    let api = Api::new(&cluster, 0);
    api.schedule_rows("jan", &parse_rows(JANUARY), "");
    cluster.run_command("payroll list --from 0").assert_contains("scheduled for 2099");
    api.cancel_payroll("jan");
    run_payroll(&cluster, "run", "jan", "E-1,1,100\n").assert_code(0);
    let payroll = api.get_payroll("jan");
    assert_eq!(payroll["state"], "cancelled");
    assert_eq!(["row_count", "paid_count", "cancelled_count"].map(|it| &payroll[it]), [3, 1, 2]);
    assert_eq!(api.read_statuses("jan"), ["credited", "cancelled", "cancelled"]);
    run_payroll(&cluster, "run", "jan", JANUARY).assert_code(0);
    assert_eq!(api.wait_for_completion("jan")["paid_count"], 3);
}

#[test]
fn a_discarded_draft_hides_no_payment_of_its_batch() {
    let cluster = start_cluster("");
    let (api, rows) = (Api::new(&cluster, 0), parse_rows(JANUARY));
    api.upload_rows("jan", &rows);
    assert_eq!(api.cancel_payroll("jan")["paid_count"], 0);
    run_payroll(&cluster, "run", "jan", JANUARY).assert_code(0);
    assert_eq!(api.get_payroll("jan")["state"], "complete");
    api.assert_problem(&format!("GET {PATH}/jan/rows"), Value::Null, 409, Some("batch"));

    api.upload_rows("jan", &rows);
    assert_eq!(api.get_json(&format!("{PATH}/jan/rows?cursor="))["rows"][2]["status"], "credited");
    assert_eq!(api.cancel_payroll("jan")["paid_count"], 3);
    api.assert_problem(&format!("GET {PATH}/jan/rows"), Value::Null, 409, Some("batch"));
}

#[test]
fn a_rejected_row_is_pending_while_its_retry_is_scheduled() {
    let cluster = start_cluster("");
    let (api, rows) = (Api::new(&cluster, 0), [create_row("a", 1, 2 * FUNDS)]);
    api.upload_rows("jan", &rows);
    api.commit_draft("jan", "allow_partial=true");
    assert_eq!(api.wait_for_completion("jan")["rejected_count"], 1);
    cluster.run_json("mint --to 0 --amount 1000000", 0);
    api.fetch_json(&format!("PUT {PATH}/jan?replace=true"), create_terms(&rows));
    api.schedule_rows("jan", &rows, "retry_rejected=true");
    assert_eq!(api.read_statuses("jan"), ["pending"]);
}

#[test]
fn a_spending_limit_refuses_a_payroll_before_its_batch_is_recorded() {
    let cluster = start_cluster("");
    let api = Api::new(&cluster, 0);
    cluster.run_json("limits set 0 --day 599.99", 0);
    api.upload_rows("jan", &parse_rows(JANUARY));
    api.assert_commit_refused("jan", "limits of account 0 leave 59999");
    for action in ["check", "run"] {
        run_payroll(&cluster, action, "jan", JANUARY)
            .assert_code(1)
            .assert_contains("limit exceeded");
    }
    assert_eq!(cluster.run_json("payroll list --from 0", 0), json!({"batches": []}));
    cluster.run_json("limits set 0 --day 600", 0);
    run_payroll(&cluster, "run", "salaries", JANUARY).assert_code(0);
    assert_eq!(get_balances(&cluster), JANUARY_BALANCES);
}

#[test]
fn bad_input_names_its_field_and_a_token_reaches_only_its_own_payrolls() {
    let cluster = start_cluster("");
    let (api, row) = (Api::new(&cluster, 0), create_row("a", 1, 5));
    let (terms, page) = (json!({"row_count": 1, "expected_total": 5}), json!({"rows": [row]}));
    let routes = [
        (format!("PUT {PATH}/jan/rows/0"), page.clone()),
        (format!("POST {PATH}/jan/commit"), Value::Null),
        (format!("POST {PATH}/jan/cancel"), Value::Null),
        (format!("GET {PATH}/jan"), Value::Null),
        (format!("GET {PATH}/jan/rows"), Value::Null),
    ];
    for (route, body) in &routes {
        api.assert_problem(route, body.clone(), 404, Some("batch"));
    }
    api.assert_problem("PUT /v1/accounts/9000/payrolls/jan", terms.clone(), 404, Some("id"));
    api.assert_problem(
        &format!("PUT {PATH}/{}", "x".repeat(1025)),
        terms.clone(),
        400,
        Some("batch"),
    );
    for (field, value) in [
        ("row_count", json!(0)),
        ("row_count", json!(2_000_001)),
        ("execute_at", json!("2027-02-01")),
    ] {
        let mut terms = terms.clone();
        terms[field] = value;
        api.assert_problem(&format!("PUT {PATH}/jan"), terms, 400, Some(field));
    }
    api.fetch_json(&format!("PUT {PATH}/jan"), terms.clone());
    api.assert_problem(&format!("PUT {PATH}/jan/rows/16384"), page.clone(), 400, Some("page"));
    for (field, value) in [
        ("amount", json!(0)),
        ("reference", json!("")),
        ("reference", json!("a ")),
        ("account", json!("issuer")),
        ("external_id", json!("")),
    ] {
        let mut page = page.clone();
        page["rows"][0][field] = value;
        api.assert_problem(&routes[0].0, page, 400, Some(&format!("rows[0].{field}")));
    }

    let create_api = |name: &str, scope: &str, account: AccountId| {
        let token = json!({"name": name, "scope": scope, "accounts": [account]});
        api.with_token(api.fetch_json("POST /v1/tokens", token)["token"].as_str().unwrap())
    };
    let (other, reader) = (create_api("other", "transfer", 1), create_api("reader", "read", 0));
    for (route, body) in routes.iter().chain([&(format!("PUT {PATH}/jan"), terms)]) {
        other.assert_problem(route, body.clone(), 403, None);
        let expected = if route.starts_with("GET") { 200 } else { 403 };
        assert_eq!(reader.send_request(route, body).status(), expected, "{route}");
    }
    let owner = create_api("owner", "transfer", 0);
    owner.upload_rows("jan", &[row]);
    owner.commit_draft("jan", "");
    owner.wait_for_completion("jan");
    assert_eq!(reader.read_statuses("jan"), ["credited"]);
}

#[test]
fn a_delayed_request_neither_changes_nor_commits_a_later_revision_of_a_draft() {
    let cluster = start_cluster("");
    let api = Api::new(&cluster, 0);
    let get_revision = || api.get_payroll("jan")["revision"].clone();
    let create_route =
        |method, suffix| format!("{method} {PATH}/jan{suffix}?revision={}", get_revision());
    let assert_conflict =
        |route: &str, body| api.assert_problem(route, body, 409, Some("revision"));
    let [wrong_rows, rows] = [1, 2].map(|payee| json!({"rows": [create_row("a", payee, 10)]}));
    let terms = json!({"row_count": 1, "expected_total": "10"});
    let mut wrong_terms = terms.clone();
    wrong_terms["execute_at"] = EXECUTE_AT.into();

    // Each delayed request is the copy of one that was answered.
    let delayed_open = format!("PUT {PATH}/jan?revision=0");
    api.fetch_json(&delayed_open, wrong_terms.clone());
    let delayed_page = create_route("PUT", "/rows/0");
    api.fetch_json(&delayed_page, wrong_rows.clone());
    api.fetch_json(&delayed_page, wrong_rows.clone());
    let delayed_commit = create_route("POST", "/commit");
    assert_eq!(api.fetch_json(&delayed_commit, Value::Null)["state"], "scheduled");
    api.cancel_payroll("jan");

    api.fetch_json(&(create_route("PUT", "") + "&replace=true"), terms);
    assert_conflict(&delayed_page, wrong_rows.clone());
    let delayed_page = create_route("PUT", "/rows/0");
    api.fetch_json(&delayed_page, wrong_rows.clone());
    assert_conflict(&delayed_commit, Value::Null);
    api.fetch_json(&create_route("PUT", "/rows/0"), rows);
    assert_conflict(&delayed_page, wrong_rows);
    assert_conflict(&delayed_open, wrong_terms);
    assert_eq!(api.get_payroll("jan")["state"], "draft");

    let balances = [1, 2].map(|payee| cluster.get_balance(payee));
    api.fetch_json(&create_route("POST", "/commit"), Value::Null);
    api.wait_for_completion("jan");
    assert_eq!([1, 2].map(|payee| cluster.get_balance(payee)), [balances[0], balances[1] + 10]);
}

#[test]
fn a_delayed_commit_does_not_retry_the_rows_that_its_copy_has_rejected() {
    let cluster = start_cluster("");
    let api = Api::new(&cluster, 0);
    api.upload_rows("jan", &[create_row("a", 1, FUNDS + 1)]);
    let revision = api.get_payroll("jan")["revision"].clone();
    let query = format!("allow_partial=true&retry_rejected=true&revision={revision}");
    api.commit_draft("jan", &query);
    let payroll = api.wait_for_completion("jan");
    assert_eq!(payroll["rejected_count"], 1);
    cluster.run_json("mint --to 0 --amount 1", 0);
    assert_eq!(api.commit_draft("jan", &query), payroll);
}
