//! A client that delivers a copy of each write without an id after a later write was confirmed.

use serde::de::IgnoredAny;
use serde_json::{Value, json};
use ureq::http::Method;

use super::{Client, HOT_INDEX, generate_id};
use crate::http::{ApiRequest, add_version};
use crate::record::Call;

/// The fields of an account, its limits or a payroll that only a write changes.
const STATE_FIELDS: [&str; 6] =
    ["frozen", "freeze_version", "status", "debit_limits", "version", "revision"];

#[derive(Clone)]
struct Write {
    method: Method,
    /// Follows the path of the resource.
    suffix: String,
    body: String,
}

/// `held` is sent after `earlier`, and arrives after `later`.
struct Scenario {
    name: &'static str,
    earlier: Vec<Write>,
    held: Write,
    later: Vec<Write>,
}

impl Write {
    fn new(method: Method, suffix: &str, body: Value) -> Self {
        let body = if body.is_null() { String::new() } else { body.to_string() };
        Self { method, suffix: suffix.into(), body }
    }

    fn create_request<'a>(&'a self, path: &'a str) -> ApiRequest<'a> {
        ApiRequest { method: self.method.clone(), ..ApiRequest::new(path, Some(&self.body)) }
    }
}

impl Scenario {
    fn new(name: &'static str, earlier: &[&Write], held: &Write, later: &[&Write]) -> Self {
        let clone_all = |writes: &[&Write]| writes.iter().copied().cloned().collect();
        Self { name, earlier: clone_all(earlier), held: held.clone(), later: clone_all(later) }
    }
}

impl Client<'_, '_> {
    /// Each scenario has a new account without funds, or a new token, which no other client writes.
    pub(super) fn send_delayed_copies(&mut self) {
        let other = self.workload.accounts[self.draw_shard()][HOT_INDEX];
        let post = |suffix| Write::new(Method::POST, suffix, Value::Null);
        let (freeze, unfreeze) = (post("/freeze"), post("/unfreeze"));
        let close = Write::new(Method::POST, "/close?wait=closing", json!({ "sweep_to": other }));
        let [high_limit, low_limit] = [900, 10].map(|amount| {
            let limits = json!({ "debit_limits": [{ "period": "day", "amount": amount }] });
            Write::new(Method::PUT, "", limits)
        });
        let [terms, other_terms] = [1, 2].map(|total| {
            Write::new(Method::PUT, "", json!({ "row_count": 1, "expected_total": total }))
        });
        let [page, other_page] = ["a", "b"].map(|reference| {
            let rows = json!([{ "reference": reference, "account": other, "amount": 1 }]);
            Write::new(Method::PUT, "/rows/0", json!({ "rows": rows }))
        });
        let (commit, cancel) = (post("/commit?allow_partial=true"), post("/cancel"));
        let (account, limits) = (("", "freeze_version"), ("/limits", "version"));
        let payroll = ("/payrolls/delayed", "revision");
        let account_scenarios = [
            (account, Scenario::new("freeze", &[], &freeze, &[&freeze, &unfreeze])),
            (account, Scenario::new("unfreeze", &[&freeze], &unfreeze, &[&unfreeze, &freeze])),
            (account, Scenario::new("close", &[], &close, &[&freeze])),
            (limits, Scenario::new("limits", &[], &high_limit, &[&high_limit, &low_limit])),
            (payroll, Scenario::new("terms", &[&terms], &terms, &[&terms, &other_terms])),
            (payroll, Scenario::new("page", &[&terms], &page, &[&page, &other_page])),
            (payroll, Scenario::new("commit", &[&terms, &page], &commit, &[&other_page])),
            (payroll, Scenario::new("cancel", &[&terms], &cancel, &[&cancel, &terms])),
        ];
        let index = self.delayed_copy_count % (account_scenarios.len() + 2);
        self.delayed_copy_count += 1;
        let Some(((suffix, parameter), scenario)) = account_scenarios.get(index) else {
            return self.send_delayed_token_write(index == account_scenarios.len());
        };
        let Some(account) = self.session.create_account(generate_id()) else { return };
        let get_state = |reply: Value| json!(STATE_FIELDS.map(|field| &reply[field]));
        self.run_scenario(
            &format!("/v1/accounts/{account}{suffix}"),
            parameter,
            scenario,
            get_state,
        );
    }

    fn send_delayed_token_write(&mut self, is_creation: bool) {
        let name = generate_id().to_string();
        let create = Write::new(Method::POST, "", json!({ "name": name, "scope": "read" }));
        let revoke = Write::new(Method::DELETE, &format!("/{name}"), Value::Null);
        let scenario = match is_creation {
            true => Scenario::new("create token", &[], &create, &[&create, &revoke]),
            false => Scenario::new("revoke token", &[&create], &revoke, &[&revoke, &create]),
        };
        self.run_scenario("/v1/tokens", "map_version", &scenario, |reply| {
            let mut tokens = reply["tokens"].as_array().into_iter().flatten();
            json!({ "is_listed": tokens.any(|token| token["name"] == name) })
        });
        let path = format!("/v1/tokens{}", revoke.suffix);
        self.session.request_optional::<()>(revoke.create_request(&path));
    }

    /// Delivers the held write without its version, and with the one from the time of its sending.
    fn run_scenario(
        &mut self,
        path: &str,
        parameter: &str,
        Scenario { name, earlier, held, later }: &Scenario,
        get_state: impl Fn(Value) -> Value,
    ) -> Option<()> {
        let start = self.session.get_time();
        self.confirm_writes(path, earlier)?;
        let version = self.session.request::<Value>(path, None)?[parameter].as_u64()?;
        self.confirm_writes(path, later)?;
        let before = get_state(self.session.request(path, None)?).to_string().into();
        let held_path = format!("{path}{}", held.suffix);
        for path in [&add_version(&held_path, parameter, version), &held_path] {
            self.select_random_node();
            _ = self.session.send_once::<IgnoredAny>(held.create_request(path));
        }
        let after = get_state(self.session.request(path, None)?).to_string().into();
        let call = Call::SendDelayedCopy { write: (*name).into(), before, after };
        self.session.record_calls(start, [call]);
        Some(())
    }

    fn confirm_writes(&mut self, path: &str, writes: &[Write]) -> Option<()> {
        writes.iter().try_for_each(|write| {
            let path = format!("{path}{}", write.suffix);
            let reply = self.session.send_request::<IgnoredAny>(write.create_request(&path));
            reply.inspect_err(|error| self.session.record_error(&path, error)).ok().map(drop)
        })
    }
}
