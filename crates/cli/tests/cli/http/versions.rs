//! A write without an id needs its version, so that a delayed copy of it changes nothing.

use super::*;

const PAYROLL_PATH: &str = "/v1/accounts/0/payrolls/jan";

fn create_page(amount: u64) -> Value {
    json!({"rows": [{"reference": "a", "account": 1, "amount": amount}]})
}

impl Api {
    fn write_payroll(&self, method: &str, suffix: &str, body: Value) -> Value {
        self.fetch_json(&format!("{method} {PAYROLL_PATH}{suffix}"), body)
    }

    fn wait_for_payroll_state(&self, state: &str) -> Value {
        wait_until(state, || self.get_json(PAYROLL_PATH)["state"] == state);
        self.get_json(PAYROLL_PATH)
    }
}

#[test]
fn a_write_without_its_version_gets_428_with_the_current_one_and_changes_nothing() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let api = Api::new(&cluster, 0);
    let terms = json!({"row_count": 1, "expected_total": 10});
    api.fetch_json("POST /v1/accounts/1/freeze", Value::Null);
    api.fetch_json("POST /v1/tokens", json!({"name": "shop", "scope": "read"}));
    api.write_payroll("PUT", "", terms.clone());
    api.write_payroll("PUT", "/rows/0", create_page(10));

    let limits = json!({"debit_limits": [{"period": "day", "amount": 5}]});
    let token = json!({"name": "other", "scope": "read"});
    for (method, path, suffix, body, field) in [
        ("POST", "/v1/accounts/1", "/unfreeze", Value::Null, "freeze_version"),
        ("POST", "/v1/accounts/2", "/freeze", Value::Null, "freeze_version"),
        ("POST", "/v1/accounts/2", "/close", json!({"sweep_to": 3}), "freeze_version"),
        ("PUT", "/v1/accounts/2/limits", "", limits, "version"),
        ("POST", "/v1/tokens", "", token, "map_version"),
        ("DELETE", "/v1/tokens", "/shop", Value::Null, "map_version"),
        ("PUT", PAYROLL_PATH, "", terms, "revision"),
        ("PUT", PAYROLL_PATH, "/rows/0", create_page(20), "revision"),
        ("POST", PAYROLL_PATH, "/commit", Value::Null, "revision"),
        ("POST", PAYROLL_PATH, "/cancel", Value::Null, "revision"),
    ] {
        let read_state = || {
            let state = api.get_json(path);
            // The cluster changes its map by itself, and an account's height advances.
            let version = state[field].as_u64().unwrap();
            (version, ["frozen", "status", "debit_limits", "tokens"].map(|key| state[key].clone()))
        };
        let (route, before) = (format!("{method} {path}{suffix}"), read_state());
        let (response, after) = (api.send_once(&route, &body), read_state());
        assert_eq!(response.status(), 428, "{route}: {}", response.body());
        let problem: Value = serde_json::from_str(response.body()).unwrap();
        assert_eq!(problem["field"], field, "{route}");
        let version = problem["current_version"].as_u64().unwrap();
        assert!((before.0..=after.0).contains(&version), "{route}: {problem}");
        assert!(field == "map_version" || before.0 == after.0, "{route} advanced {field}");
        assert_eq!(before.1, after.1, "{route}");
    }
}

#[test]
fn a_delayed_cancel_does_not_stop_a_later_run() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let api = Api::new(&cluster, 0);
    let schedule_payroll = || {
        let terms =
            json!({"row_count": 1, "expected_total": 10, "execute_at": "2099-01-01T00:00:00Z"});
        api.write_payroll("PUT", "?replace=true", terms);
        api.write_payroll("PUT", "/rows/0", create_page(10));
        api.write_payroll("POST", "/commit", Value::Null)
    };
    let revision = schedule_payroll()["revision"].clone();
    let cancel = format!("POST {PAYROLL_PATH}/cancel?revision={revision}");
    let cancelled = api.fetch_json(&cancel, Value::Null);
    assert_eq!(cancelled["state"], "cancelled");
    assert!(cancelled["revision"].as_u64() > revision.as_u64());
    assert_eq!(api.fetch_json(&cancel, Value::Null), cancelled);

    let scheduled = schedule_payroll();
    api.assert_problem(&cancel, Value::Null, 409, Some("revision"));
    assert_eq!(api.get_json(PAYROLL_PATH), scheduled);
}

#[test]
fn a_delayed_commit_or_replacement_does_not_follow_the_cancel_of_a_complete_payroll() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let api = Api::new(&cluster, 0);
    api.write_payroll("PUT", "", json!({"row_count": 1, "expected_total": 1001}));
    let uploaded = api.write_payroll("PUT", "/rows/0", create_page(1001));
    let assert_replacement_refused = |payroll: &Value| {
        let route = format!("PUT {PAYROLL_PATH}?replace=true&revision={}", payroll["revision"]);
        let terms = json!({"row_count": 1, "expected_total": 7});
        api.assert_problem(&route, terms, 409, Some("revision"));
    };
    api.write_payroll("POST", "/commit?allow_partial=true", Value::Null);
    let complete = api.wait_for_payroll_state("complete");
    assert_eq!(complete["rejected_count"], 1);
    assert_replacement_refused(&uploaded);

    let cancelled = api.write_payroll("POST", "/cancel", Value::Null);
    cluster.run_json("mint --to 0 --amount 1", 0);
    let delayed_commit = format!("/commit?retry_rejected=true&revision={}", complete["revision"]);
    assert_eq!(api.write_payroll("POST", &delayed_commit, Value::Null), cancelled);
    assert_replacement_refused(&complete);
    assert_eq!(cluster.get_balance(1), 1000);

    api.write_payroll("POST", "/commit?retry_rejected=true", Value::Null);
    assert_eq!(api.wait_for_payroll_state("complete")["paid_count"], 1);
}
