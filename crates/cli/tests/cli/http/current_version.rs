//! Supplies the version of an HTTP write, for tests that are about something else.

use serde_json::Value;
use ureq::http::Response;

use crate::support::wait_until;

/// Calls `send_request` with `route`. After a 428, it adds the current version to the query, and
/// starts again if another write has changed that meanwhile. `None` stands for a network error.
pub fn send_with_version(
    route: &str,
    send_request: impl Fn(&str) -> Option<Response<String>>,
) -> Option<Response<String>> {
    let get_problem = |response: &Option<Response<String>>, status: u16| {
        let response = response.as_ref().filter(|response| response.status() == status)?;
        Some(serde_json::from_str::<Value>(response.body()).unwrap())
    };
    let mut response = None;
    wait_until("the write has the current version", || {
        response = send_request(route);
        let Some(problem) = get_problem(&response, 428) else { return true };
        let (field, version) = (problem["field"].as_str().unwrap(), &problem["current_version"]);
        let separator = if route.contains('?') { '&' } else { '?' };
        response = send_request(&format!("{route}{separator}{field}={version}"));
        get_problem(&response, 409).is_none_or(|conflict| conflict["field"] != field)
    });
    response
}
