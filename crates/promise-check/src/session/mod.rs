//! One client's calls to the API, each recorded with its start, end and reply.

mod assets;
mod credits;
mod month_end;
mod payroll;
mod wallet;

use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, bail};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use uuid::Uuid;

use crate::http::{ApiRequest, HttpClient, MissingVersion, RequestError, add_version, has_field};
use crate::record::{
    Account, AccountId, Audit, Call, Event, Micros, Operation, Outcome, Rejection, ShardIndex,
    ShardStatus, StatementEntry, Transfer, TransferKey, compute_shard, is_issuer,
};
pub use month_end::{FeedCursor, format_time};

/// How long a cluster with all the nodes that it needs may fail a request. Only a hang exceeds it.
pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
/// Above the 10 s for which a node retries internally.
pub const DEFAULT_REQUEST_TIMEOUT: Duration = Duration::from_secs(12);
const MAX_VERSION_ATTEMPT_COUNT: usize = 5;
const PAGE_LIMIT: usize = 4096;
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

pub struct Session<'a> {
    pub http: &'a HttpClient,
    /// The node that receives the next call.
    pub node_index: usize,
    pub request_timeout: Duration,
    pub operations: Vec<Operation>,
    pub malformed_replies: Vec<String>,
    started_at: Instant,
}

/// How far a reader has come in a shard's event log.
#[derive(Default)]
pub struct EventCursor {
    offset: usize,
    token: String,
}

impl EventCursor {
    /// For a cursor whose offset in the log is unknown.
    pub fn from_token(token: String) -> Self {
        Self { offset: 0, token }
    }
}

#[derive(Deserialize)]
pub struct ClusterSettings {
    pub shard_count: usize,
    pub block_interval_ms: u64,
    pub receipt_quota: usize,
    pub currency_decimals: u32,
    /// The nodes of each shard.
    pub placement: Vec<Vec<usize>>,
}

#[derive(Deserialize)]
struct CreatedAccount {
    id: AccountId,
}

#[derive(Serialize)]
struct TransferBatch<'a> {
    transfers: &'a [Transfer],
}

#[derive(Deserialize)]
pub struct TransferResults {
    pub results: Vec<TransferResult>,
}

#[derive(Deserialize)]
pub struct TransferResult {
    id: Uuid,
    #[serde(flatten)]
    outcome: Outcome,
    #[serde(flatten)]
    details: ResultDetails,
}

#[derive(Deserialize)]
struct ResultDetails {
    reason: Option<String>,
}

impl TransferResult {
    pub fn get_outcome(&self) -> Outcome {
        match (self.outcome, self.details.reason.as_deref()) {
            (Outcome::Unknown, Some("overloaded")) => Outcome::Overloaded,
            (outcome, _) => outcome,
        }
    }
}

#[derive(Deserialize)]
struct Page<T> {
    #[serde(alias = "events", alias = "lines")]
    entries: Vec<T>,
    next_cursor: String,
}

impl<'a> Session<'a> {
    pub fn new(http: &'a HttpClient) -> Self {
        let started_at = Instant::now();
        Self {
            http,
            node_index: 0,
            request_timeout: DEFAULT_REQUEST_TIMEOUT,
            operations: Vec::new(),
            malformed_replies: Vec::new(),
            started_at,
        }
    }

    /// An empty session on the same clock, for another thread.
    pub fn fork(&self) -> Self {
        Self { started_at: self.started_at, ..Self::new(self.http) }
    }

    pub fn merge(&mut self, other: Self) {
        self.operations.extend(other.operations);
        self.malformed_replies.extend(other.malformed_replies);
    }

    pub fn log_message(&self, message: &str) {
        eprintln!("{:8.3} s  {message}", self.started_at.elapsed().as_secs_f64());
    }

    pub fn record_fault(&mut self, name: String, nodes: &[usize]) {
        self.log_message(&format!("{name}, on nodes in the order {nodes:?}"));
        self.record_calls(self.get_time(), [Call::InjectFault { name }]);
    }

    /// Repeats `attempt`, each time on the next node, until it returns a value.
    pub fn retry_until<T>(
        &mut self,
        goal: &str,
        mut attempt: impl FnMut(&mut Self) -> Option<T>,
    ) -> Result<T> {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        loop {
            if let Some(value) = attempt(self) {
                return Ok(value);
            }
            if Instant::now() > deadline {
                let reply = self.malformed_replies.last();
                bail!("not within {RECOVERY_TIMEOUT:?}: {goal} (last malformed reply: {reply:?})");
            }
            self.node_index = (self.node_index + 1) % self.http.node_count();
            thread::sleep(RETRY_INTERVAL);
        }
    }

    pub fn read_settings(&mut self) -> Option<ClusterSettings> {
        self.request("/v1/cluster", None)
    }

    pub fn create_account(&mut self, external_id: Uuid) -> Option<AccountId> {
        self.create_account_with(external_id, json!({}))
    }

    pub fn probe_readiness(&mut self) {
        let (start, is_ready) = (self.get_time(), self.http.is_ready(self.node_index));
        self.record_calls(start, [Call::ProbeReadiness { is_ready }]);
    }

    pub fn send_transfers(&mut self, transfers: &[Transfer], wait: &str) -> Vec<Outcome> {
        let body = serde_json::to_string(&TransferBatch { transfers }).expect("keys are strings");
        let (start, path) = (self.get_time(), format!("/v1/transfers?wait={wait}"));
        let outcomes = self.request_batch(&path, &body, transfers.iter().map(|t| t.id));
        let calls = transfers.iter().zip(&outcomes);
        self.record_calls(
            start,
            calls.map(|(&transfer, &outcome)| Call::Send { transfer, outcome }),
        );
        outcomes
    }

    pub fn cancel_transfer(&mut self, key: TransferKey) -> Outcome {
        self.send_cancel(key, "", false)
    }

    /// Unlike [`Self::cancel_transfer`], it gets an outcome while another shard is down.
    pub fn cancel_as_payer(&mut self, key: TransferKey) -> Outcome {
        self.send_cancel(key, "?as_payer=true", false)
    }

    /// A rewind can lose the payer. The 404 is then checked like a lookup that finds no transfer.
    pub fn cancel_with_losable_payer(&mut self, key: TransferKey) {
        self.send_cancel(key, "", true);
    }

    fn send_cancel(&mut self, key: TransferKey, query: &str, may_lack_payer: bool) -> Outcome {
        let start = self.get_time();
        let path = format!("/v1/accounts/{}/transfers/{}/cancel{query}", key.account, key.id);
        let outcome = match self.send_request(ApiRequest::new(&path, Some(""))) {
            // The workload reuses ids across payers. The account's own id is cancelled too.
            Err(RequestError::Conflict(_)) => {
                self.record_calls(start, [Call::RefuseCancel { key }]);
                Outcome::Rejected { reason: Rejection::Cancelled }
            }
            Err(RequestError::NotFound) if may_lack_payer => {
                self.record_calls(start, [Call::Lookup { key, outcome: None }]);
                return Outcome::Unknown;
            }
            reply => reply
                .inspect_err(|error| self.record_error(&path, error))
                .unwrap_or(Outcome::Unknown),
        };
        self.record_calls(start, [Call::Cancel { key, outcome }]);
        outcome
    }

    /// Sends a transfer from or to the issuer.
    pub fn change_supply(&mut self, transfer: Transfer, wait: &str) -> Outcome {
        let Transfer { id, from, to, amount, max_fee } = transfer;
        let (action, field, account) =
            if is_issuer(from) { ("mint", "to", to) } else { ("burn", "from", from) };
        let body =
            json!({ "id": id, field: account, "amount": amount, "max_fee": max_fee }).to_string();
        let (start, path) = (self.get_time(), format!("/v1/{action}?wait={wait}"));
        let outcome = self.request(&path, Some(&body)).unwrap_or(Outcome::Unknown);
        self.record_calls(start, [Call::Send { transfer, outcome }]);
        outcome
    }

    pub fn set_frozen(&mut self, account: AccountId, frozen: bool) -> bool {
        let (start, action) = (self.get_time(), if frozen { "freeze" } else { "unfreeze" });
        let path = format!("/v1/accounts/{account}/{action}");
        let confirmed = self.request::<Value>(&path, Some("")).is_some();
        self.record_calls(start, [Call::SetFrozen { account, frozen, confirmed }]);
        confirmed
    }

    pub fn look_up_transfer(&mut self, key: TransferKey) -> Option<()> {
        let start = self.get_time();
        let path = format!("/v1/accounts/{}/transfers/{}", key.account, key.id);
        let outcome = self.request_optional(ApiRequest::new(&path, None))?;
        self.record_calls(start, [Call::Lookup { key, outcome }]);
        Some(())
    }

    pub fn read_account(&mut self, account: AccountId) -> Option<Account> {
        let start = self.get_time();
        let account = self.request(&format!("/v1/accounts/{account}"), None)?;
        self.record_calls(start, [Call::ReadAccount(account)]);
        Some(account)
    }

    pub fn read_statement(&mut self, account: AccountId, shard_count: usize) -> Option<()> {
        let (start, path) = (self.get_time(), format!("/v1/accounts/{account}/statement"));
        let (mut entries, mut token) = (Vec::new(), String::new());
        loop {
            let page: Page<StatementEntry> =
                self.request_page(compute_shard(account, shard_count), &path, &token).ok()?;
            if page.entries.is_empty() {
                self.record_calls(start, [Call::ReadStatement { account, entries }]);
                return Some(());
            }
            entries.extend(page.entries);
            token = page.next_cursor;
        }
    }

    /// Reads one page and advances `cursor`. A refused cursor returns to the start of the log.
    pub fn read_events(
        &mut self,
        shard: ShardIndex,
        cursor: &mut EventCursor,
    ) -> Option<Vec<Event>> {
        let (start, path) = (self.get_time(), format!("/v1/shards/{shard}/events"));
        let page = self.request_page(shard, &path, &cursor.token);
        if let Err(RequestError::InvalidCursor) = page {
            *cursor = EventCursor::default();
        }
        let page: Page<Event> = page.ok()?;
        let (offset, events) = (cursor.offset, page.entries.clone());
        self.record_calls(start, [Call::ReadEvents { shard, offset, events }]);
        *cursor = EventCursor { offset: offset + page.entries.len(), token: page.next_cursor };
        Some(page.entries)
    }

    pub fn read_shard(&mut self, shard: ShardIndex) -> Option<ShardStatus> {
        let start = self.get_time();
        let status: ShardStatus = self.request(&format!("/v1/shards/{shard}"), None)?;
        self.record_calls(start, [Call::ReadShard { shard, status: status.clone() }]);
        Some(status)
    }

    pub fn read_audit(&mut self) -> Option<Audit> {
        let start = self.get_time();
        let audit = self.request("/v1/audit", None)?;
        self.record_calls(start, [Call::ReadAudit(audit)]);
        Some(audit)
    }

    /// Returns one outcome for each of `ids`, which are those in `body`.
    fn request_batch(
        &mut self,
        path: &str,
        body: &str,
        ids: impl ExactSizeIterator<Item = Uuid>,
    ) -> Vec<Outcome> {
        let id_count = ids.len();
        if let Some(TransferResults { results }) = self.request(path, Some(body)) {
            if results.iter().map(|result| result.id).eq(ids) {
                return results.iter().map(TransferResult::get_outcome).collect();
            }
            self.malformed_replies.push(format!("{path}: result ids differ from the request"));
        }
        vec![Outcome::Unknown; id_count]
    }

    fn request_page<T: DeserializeOwned>(
        &mut self,
        shard: ShardIndex,
        path: &str,
        token: &str,
    ) -> Result<Page<T>, RequestError> {
        let (start, path) = (self.get_time(), format!("{path}?limit={PAGE_LIMIT}&cursor={token}"));
        let reply = self.send_request(ApiRequest::new(&path, None));
        match &reply {
            Err(RequestError::InvalidCursor) => {
                self.record_calls(start, [Call::RefuseCursor { shard }]);
            }
            Err(error) => self.record_error(&path, error),
            Ok(_) => {}
        }
        reply
    }

    /// Returns `None` if there is no usable reply.
    pub fn request<T: DeserializeOwned>(&mut self, path: &str, body: Option<&str>) -> Option<T> {
        let reply = self.send_request(ApiRequest::new(path, body));
        reply.inspect_err(|error| self.record_error(path, error)).ok()
    }

    /// Like `request`, for a route that may answer 404.
    pub fn request_optional<T: DeserializeOwned>(
        &mut self,
        request: ApiRequest,
    ) -> Option<Option<T>> {
        let path = request.path;
        match self.send_request(request) {
            Err(RequestError::NotFound) => Some(None),
            reply => reply.inspect_err(|error| self.record_error(path, error)).ok().map(Some),
        }
    }

    /// A write that needs a version gets the current one, and again if another write precedes it.
    pub fn send_request<T: DeserializeOwned>(
        &self,
        request: ApiRequest,
    ) -> Result<T, RequestError> {
        for _ in 0..MAX_VERSION_ATTEMPT_COUNT {
            let MissingVersion { field, current_version } = match self.send_once(request.clone()) {
                Err(RequestError::MissingVersion(missing)) => missing,
                reply => return reply,
            };
            let path = add_version(request.path, &field, current_version);
            match self.send_once(ApiRequest { path: &path, ..request.clone() }) {
                Err(RequestError::Conflict(problem)) if has_field(&problem, &field) => {}
                reply => return reply,
            }
        }
        Err(RequestError::Unavailable)
    }

    pub fn send_once<T: DeserializeOwned>(&self, request: ApiRequest) -> Result<T, RequestError> {
        self.http.send_request(self.node_index, request, self.request_timeout)
    }

    /// Any request may be unavailable. Every other `error` counts as a malformed reply.
    pub fn record_error(&mut self, path: &str, error: &RequestError) {
        let description = match error {
            RequestError::Unavailable => return,
            RequestError::Malformed(description) => description.clone(),
            _ => format!("{path}: {error:?} from node {}", self.node_index),
        };
        self.malformed_replies.push(format!("at {}: {description}", self.get_time()));
    }

    /// Converts a past time of this machine's wall clock.
    pub fn convert_time(&self, time: SystemTime) -> Micros {
        // This order of the two clock reads can only make the result earlier.
        let now = self.get_time();
        now.saturating_sub(time.elapsed().unwrap_or_default().as_micros() as Micros)
    }

    pub fn get_time(&self) -> Micros {
        self.started_at.elapsed().as_micros() as Micros
    }

    pub fn record_calls(&mut self, start: Micros, calls: impl IntoIterator<Item = Call>) {
        let (end, node_index) = (self.get_time(), self.node_index);
        let operations = calls.into_iter().map(|call| Operation { start, end, node_index, call });
        let first_index = self.operations.len();
        self.operations.extend(operations);
        self.confirm_credits(first_index);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_reason_overloaded_marks_an_attempt_as_shed() {
        let parse_outcome = |reason| {
            let result = json!({ "id": Uuid::nil(), "status": "unknown", "reason": reason });
            serde_json::from_value::<TransferResult>(result).unwrap().get_outcome()
        };
        assert_eq!(parse_outcome("overloaded"), Outcome::Overloaded);
        assert_eq!(parse_outcome("timeout"), Outcome::Unknown);
    }
}
