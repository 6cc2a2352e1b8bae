//! A relay process, and a receiver on loopback that records what it accepts.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::process::{Child, Command};
use std::sync::{Arc, Mutex, MutexGuard};

use axum::Router;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use bursa_server::find_free_base_port;
use bytes::Bytes;
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::support::{TestCluster, wait_until};

pub const LOG_FILE: &str = "relay.log";

/// Killed when it is dropped.
pub struct Relay(Child);

impl Relay {
    pub fn start(cluster: &TestCluster, url: &str, flags: &str) -> Self {
        let path = cluster.directory.get_path().join(LOG_FILE);
        let log = File::options().create(true).append(true).open(path).unwrap();
        let arguments = format!("relay --webhook {url} {flags}");
        Self(cluster.directory.create_command(&arguments).stderr(log).spawn().unwrap())
    }

    pub fn spawn(mut command: Command) -> Self {
        Self(command.spawn().unwrap())
    }

    pub fn wait_for_exit_code(mut self) -> Option<i32> {
        wait_until("the relay exits", || self.0.try_wait().unwrap().is_some());
        self.0.wait().unwrap().code()
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

#[derive(Clone, Copy)]
pub enum Reply {
    Status(StatusCode),
    RetryAfterHour,
    Hang,
}

#[derive(Default)]
pub struct Recording {
    /// Used up before any request is accepted.
    pub scripted_replies: VecDeque<Reply>,
    /// The path and the `webhook-id` of every request.
    pub requests: Vec<(String, String)>,
    /// In the order of arrival, with repetitions.
    pub events: Vec<Value>,
}

pub struct Receiver {
    port: u16,
    recording: Arc<Mutex<Recording>>,
    runtime: Option<Runtime>,
}

impl Receiver {
    pub fn start() -> Self {
        let port = find_free_base_port(1).unwrap();
        let mut receiver = Self { port, recording: Arc::default(), runtime: None };
        receiver.restart();
        receiver
    }

    pub fn get_url(&self) -> String {
        format!("http://127.0.0.1:{}/hook", self.port)
    }

    /// Closes the listener and every connection, without a response.
    pub fn kill(&mut self) {
        self.runtime = None;
    }

    pub fn restart(&mut self) {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(2).enable_all().build().unwrap();
        let listener = runtime.block_on(tokio::net::TcpListener::bind(("127.0.0.1", self.port)));
        let router = Router::new().fallback(handle_request).with_state(Arc::clone(&self.recording));
        runtime.spawn(axum::serve(listener.unwrap(), router).into_future());
        self.runtime = Some(runtime);
    }

    pub fn lock_recording(&self) -> MutexGuard<'_, Recording> {
        self.recording.lock().unwrap()
    }

    #[track_caller]
    pub fn wait_for_events(&self, count: usize) {
        wait_until("the receiver has the events", || self.lock_recording().events.len() >= count);
    }

    /// Returns each event once, by shard and then in the order of its first arrival.
    pub fn get_unique_events(&self) -> Vec<Value> {
        let (mut first_copies, recording) = (BTreeMap::new(), self.lock_recording());
        let is_first_copy = |&event: &_| {
            let event: &Value = event;
            let first_copy = first_copies.insert(event["event_id"].as_str().unwrap(), event);
            first_copy.inspect(|&first| assert_eq!(first, event)).is_none()
        };
        let mut events = Vec::from_iter(recording.events.iter().filter(is_first_copy).cloned());
        events.sort_by_key(|event| event["shard"].as_u64());
        events
    }
}

async fn handle_request(
    State(recording): State<Arc<Mutex<Recording>>>,
    uri: Uri,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    let mut payload: Value = serde_json::from_slice(&body).unwrap();
    let reply = {
        let mut recording = recording.lock().unwrap();
        let id = headers["webhook-id"].to_str().unwrap();
        recording.requests.push((uri.path().into(), id.into()));
        recording.scripted_replies.pop_front().unwrap_or_else(|| {
            recording.events.append(payload["data"]["events"].as_array_mut().unwrap());
            Reply::Status(StatusCode::NO_CONTENT)
        })
    };
    match reply {
        Reply::Status(status) => (status, [("location", "/redirected")]).into_response(),
        Reply::RetryAfterHour => {
            (StatusCode::SERVICE_UNAVAILABLE, [("retry-after", "3600")]).into_response()
        }
        Reply::Hang => std::future::pending().await,
    }
}

/// Returns the whole feed, by shard.
pub fn read_feed(cluster: &TestCluster) -> Vec<Value> {
    let mut events = Vec::new();
    for shard in 0..cluster.client.get_shard_count() {
        let mut first_index = 0;
        while let page = cluster.block_on(cluster.client.get_events(shard, first_index, 16_384))
            && let [.., last] = page.as_ref().unwrap()[..]
        {
            first_index = last.index + 1;
            let views =
                page.unwrap().into_iter().flat_map(|it| bursa_api::create_feed_events(shard, it));
            events.extend(views.map(|view| serde_json::to_value(view).unwrap()));
        }
    }
    events
}
