//! The load threads against mock nodes that speak both versions of HTTP over TLS.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bursa_client::{ClientConfig, create_crypto_provider};
use bursa_workload::HttpVersion::{self, Http1, Http2};
use bursa_workload::{
    Fault, FaultAction, FaultTarget, FaultWindow, Plan, PlanOptions, ReadPlan, Source, Status,
    Workload,
};
use bytes::Bytes;
use http::{Response, StatusCode};
use http_body_util::{BodyExt, Full};
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rustls::pki_types::PrivateKeyDer;
use serde_json::{Value, json};
use tempfile::NamedTempFile;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::endpoint::Endpoint;
use super::generator::{Generator, GeneratorOptions};
use super::pool::{NodeShare, Pool};
use super::readiness::Readiness;
use super::worker::WorkerLog;
use crate::Part;
use crate::clock::{Clock, get_unix_time};
use crate::http_client::HttpClient;

const TIMEOUT: Duration = Duration::from_secs(60);

/// 100 single transfers with 200 reads, and 2 requests of 1,000, which exceed HTTP/2's first window.
const WORKLOAD: &str = r#"
seed = 1
shard_count = 1
account_count = 100
initial_balance = 1
block_interval_ms = 100
connection_count = 8

[[stream]]
name = "single"
start_block = 0
end_block = 2
transfers_per_block = 50
source = { shards = "all" }
destination = { shards = "all" }
amount = { min = 1, max = 1 }
max_fee = { min = 0, max = 0 }
request_size = 1
reads_per_transfer = { balance = 1.0, status = 1.0 }

[[stream]]
name = "batch"
start_block = 0
end_block = 2
transfers_per_block = 1000
source = { shards = "all" }
destination = { shards = "all" }
amount = { min = 1, max = 1 }
max_fee = { min = 0, max = 0 }
request_size = 1000
"#;
const REQUEST_COUNT: u64 = 302;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Behavior {
    Answer,
    AnswerWithoutHttp2,
    AnswerOtherAccount,
    Hang,
    Disconnect,
    NotReady,
}

struct MockNode {
    behavior: Mutex<Behavior>,
    /// By the client's port, without probes.
    request_counts: Mutex<BTreeMap<u16, u64>>,
}

struct MockCluster {
    nodes: Vec<Arc<MockNode>>,
    config: ClientConfig,
    _ca_file: NamedTempFile,
}

impl MockNode {
    async fn serve_socket(
        self: Arc<Self>,
        socket: TcpStream,
        tls: TlsAcceptor,
    ) -> anyhow::Result<()> {
        socket.set_nodelay(true)?;
        let (port, disconnect) = (socket.peer_addr()?.port(), Arc::new(Notify::new()));
        let socket = tls.accept(socket).await?;
        let serve = async {
            if socket.get_ref().1.alpn_protocol() != Some(b"h2") {
                let service = service_fn(async |request: http::Request<hyper::body::Incoming>| {
                    let (head, body) = request.into_parts();
                    let body = body.collect().await.map(|it| it.to_bytes()).unwrap_or_default();
                    Ok::<_, Infallible>(
                        self.respond(port, &head, &body, &disconnect).await.map(Full::new),
                    )
                });
                let builder = hyper::server::conn::http1::Builder::new();
                return Ok(builder.serve_connection(TokioIo::new(socket), service).await?);
            }
            // Fewer streams than the load needs at once, so that the limit must be respected.
            let mut connection =
                h2::server::Builder::new().max_concurrent_streams(8).handshake(socket).await?;
            while let Some((request, mut responder)) = connection.accept().await.transpose()? {
                let (node, disconnect) = (Arc::clone(&self), Arc::clone(&disconnect));
                tokio::spawn(async move {
                    let ((head, mut stream), mut body) = (request.into_parts(), Vec::new());
                    while let Some(chunk) = stream.data().await.transpose()? {
                        stream.flow_control().release_capacity(chunk.len())?;
                        body.extend(chunk);
                    }
                    let (head, body) =
                        node.respond(port, &head, &body, &disconnect).await.into_parts();
                    responder
                        .send_response(Response::from_parts(head, ()), false)?
                        .send_data(body, true)
                });
            }
            Ok(())
        };
        tokio::select! {
            result = serve => result,
            () = disconnect.notified() => Ok(()),
        }
    }

    async fn respond(
        &self,
        port: u16,
        head: &http::request::Parts,
        body: &[u8],
        disconnect: &Notify,
    ) -> Response<Bytes> {
        let behavior = *self.behavior.lock();
        let (status, body) = match head.uri.path().split('/').collect::<Vec<_>>()[1..] {
            ["readyz"] if behavior == Behavior::NotReady => {
                (StatusCode::SERVICE_UNAVAILABLE, Value::Null)
            }
            ["readyz" | "healthz"] => (StatusCode::OK, Value::Null),
            ref segments => {
                assert_eq!(head.headers["authorization"], "Bearer secret");
                *self.request_counts.lock().entry(port).or_default() += 1;
                if behavior == Behavior::Disconnect {
                    disconnect.notify_one();
                }
                if matches!(behavior, Behavior::Hang | Behavior::Disconnect) {
                    std::future::pending::<()>().await;
                }
                execute_request(segments, body, behavior)
            }
        };
        Response::builder().status(status).body(body.to_string().into()).unwrap()
    }

    fn count_requests(&self) -> u64 {
        self.request_counts.lock().values().sum()
    }
}

fn execute_request(segments: &[&str], body: &[u8], behavior: Behavior) -> (StatusCode, Value) {
    match segments {
        ["v1", "transfers"] => {
            let body: Value = serde_json::from_slice(body).unwrap();
            let credit = |it: &Value| json!({"id": it["id"], "status": "credited", "fee": "0", "replayed": false});
            let results: Vec<_> =
                body["transfers"].as_array().unwrap().iter().map(credit).collect();
            (StatusCode::OK, json!({"results": results}))
        }
        ["v1", "accounts", account] => {
            let id = account.parse::<u64>().unwrap()
                + u64::from(behavior == Behavior::AnswerOtherAccount);
            (StatusCode::OK, json!({"id": id, "balance": "1", "frozen": false}))
        }
        _ => (StatusCode::NOT_FOUND, Value::Null),
    }
}

impl MockCluster {
    async fn start(behaviors: &[Behavior]) -> Self {
        let certified = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        let ca_file = NamedTempFile::new().unwrap();
        std::fs::write(&ca_file, certified.cert.pem()).unwrap();
        let (mut nodes, mut endpoints) = (Vec::new(), Vec::new());
        for &behavior in behaviors {
            let key = PrivateKeyDer::try_from(certified.signing_key.serialize_der()).unwrap();
            let mut tls =
                rustls::ServerConfig::builder_with_provider(create_crypto_provider().into())
                    .with_safe_default_protocol_versions()
                    .unwrap()
                    .with_no_client_auth()
                    .with_single_cert(vec![certified.cert.der().clone()], key)
                    .unwrap();
            tls.alpn_protocols
                .extend((behavior != Behavior::AnswerWithoutHttp2).then(|| b"h2".into()));
            tls.alpn_protocols.push(b"http/1.1".into());
            let tls = TlsAcceptor::from(Arc::new(tls));
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            endpoints.push(format!("https://{}", listener.local_addr().unwrap()));
            let node =
                Arc::new(MockNode { behavior: behavior.into(), request_counts: Mutex::default() });
            nodes.push(Arc::clone(&node));
            tokio::spawn(async move {
                while let Ok((socket, _)) = listener.accept().await {
                    tokio::spawn(Arc::clone(&node).serve_socket(socket, tls.clone()));
                }
            });
        }
        let (token, removed_nodes) = ("secret".into(), Vec::new());
        let config =
            ClientConfig { endpoints, token, ca_file: Some(ca_file.path().into()), removed_nodes };
        Self { nodes, config, _ca_file: ca_file }
    }

    fn spawn_probes(
        &self,
        readiness: &Arc<Readiness>,
        end_time: Duration,
    ) -> tokio::task::JoinSet<()> {
        let client = Arc::new(HttpClient::new(&self.config, None).unwrap());
        readiness.spawn_probes(&client, Clock::new(0), end_time)
    }

    /// Requires that every transfer is credited and every request answered.
    async fn run_load(&self, version: HttpVersion) -> WorkerLog {
        let workload =
            Workload { http_version: Some(version), ..Workload::parse(WORKLOAD).unwrap() };
        let plan = Arc::new(Plan::new(&workload, PlanOptions::default()).unwrap());
        let reads = Arc::new(ReadPlan::new(Arc::clone(&plan), None, &[0]).unwrap());
        let client = HttpClient::new(&self.config, None).unwrap();
        let readiness = Arc::new(Readiness::new(
            self.nodes.iter().map(|it| *it.behavior.lock() != Behavior::NotReady),
        ));
        let options = GeneratorOptions {
            config: &self.config,
            part: Part::WHOLE,
            shards: &[0],
            thread_count_max: 1,
        };
        let generator =
            Generator::start(&client, &readiness, (&plan, &reads), options).await.unwrap();
        let sources = [Source::create_streams(&plan, 0)
            .into_iter()
            .map(|it| Arc::new(Mutex::new(it)))
            .collect()];
        let clock = Clock::new(get_unix_time().as_millis() as u64);
        let log = generator
            .run(&workload, &reads, &sources, (clock, 4 * TIMEOUT))
            .await
            .unwrap()
            .remove(0);
        let [sources]: [Vec<_>; 1] = sources;
        let take_source = |source| Arc::<Mutex<_>>::into_inner(source).unwrap().into_inner();
        let source = Source::merge_streams(sources.into_iter().map(take_source).collect());
        assert_eq!(
            source.get_rows().filter(|it| it.outcome.get_status() == Status::Credited).count(),
            2100
        );
        assert_eq!(log.response_count, REQUEST_COUNT);
        log
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn requests_are_spread_over_all_connections_of_the_ready_nodes() {
    for version in [Http1, Http2] {
        let cluster =
            MockCluster::start(&[Behavior::Answer, Behavior::NotReady, Behavior::Answer]).await;
        assert_eq!(cluster.run_load(version).await.contradictions, [""; 0]);
        assert_eq!(cluster.nodes[1].count_requests(), 0);
        // The 8 connections are divided as 3, 3 and 2.
        for (node, connection_count) in [(0, 3), (2, 2)] {
            assert!(
                cluster.nodes[node].request_counts.lock().len() >= connection_count,
                "{version:?}"
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_request_is_resent_elsewhere_after_a_timeout_or_a_disconnect() {
    for version in [Http1, Http2] {
        for behavior in [Behavior::Hang, Behavior::Disconnect] {
            let cluster = MockCluster::start(&[behavior, Behavior::Answer]).await;
            cluster.run_load(version).await;
            assert!(cluster.nodes[0].count_requests() > 0, "{version:?} and {behavior:?}");
            assert!(cluster.nodes[1].count_requests() >= REQUEST_COUNT);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn connections_are_replaced_when_the_only_node_returns() {
    for version in [Http1, Http2] {
        let cluster = MockCluster::start(&[Behavior::Disconnect]).await;
        let node = &cluster.nodes[0];
        let recover = async {
            wait_until(|| node.request_counts.lock().len() > 16).await;
            *node.behavior.lock() = Behavior::Answer;
        };
        tokio::join!(cluster.run_load(version), recover);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_balance_of_another_account_is_a_contradiction() {
    let log = MockCluster::start(&[Behavior::AnswerOtherAccount]).await.run_load(Http2).await;
    assert!(log.contradictions[0].contains("the id is"), "{:?}", log.contradictions);
}

#[tokio::test]
async fn a_node_without_http_2_is_named() {
    let cluster = MockCluster::start(&[Behavior::AnswerWithoutHttp2]).await;
    let endpoint = Endpoint::create_all(&cluster.config, Http2).unwrap().remove(0);
    let expected = format!(
        "cannot connect to {}/: it does not negotiate HTTP/2; pass --http-version 1.1",
        cluster.config.endpoints[0]
    );
    let error = spawn_blocking(|| Pool::check_endpoint(endpoint)).await.unwrap().unwrap_err();
    assert_eq!(format!("{error:#}"), expected);
}

#[tokio::test]
async fn probes_eject_and_readmit_a_node() {
    let cluster = MockCluster::start(&[Behavior::NotReady]).await;
    let readiness = Arc::new(Readiness::new([true]));
    let _probes = cluster.spawn_probes(&readiness, Duration::MAX);
    wait_until(|| !readiness.is_ready(0)).await;
    *cluster.nodes[0].behavior.lock() = Behavior::Answer;
    wait_until(|| readiness.is_ready(0)).await;
}

#[tokio::test]
async fn a_node_without_a_free_connection_gets_its_share_of_the_requests() {
    let cluster = MockCluster::start(&[Behavior::Answer; 2]).await;
    let endpoints = Endpoint::create_all(&cluster.config, Http1).unwrap();
    let shares = vec![NodeShare { connection_count: 1, is_preferred: true }; 2];
    let check = || {
        let mut pool = Pool::open(endpoints, shares, Readiness::new([true; 2]).into()).unwrap();
        pool.acquire_slot(0).unwrap();
        assert!(pool.acquire_slot(0).is_none());
        // The standard deviation is 50.
        let selection_count = (0..10_000).filter(|_| pool.select_node(None) == 0).count();
        assert!((4500..5500).contains(&selection_count), "{selection_count}");
        assert!((0..100).all(|_| pool.select_node(Some(1)) == 0));
    };
    spawn_blocking(check).await.unwrap();
}

#[tokio::test]
async fn the_fallback_requests_of_one_flush_go_to_one_random_node() {
    let cluster = MockCluster::start(&[Behavior::Answer; 3]).await;
    let endpoints = Endpoint::create_all(&cluster.config, Http2).unwrap();
    let shares =
        [true, false, false].map(|is_preferred| NodeShare { connection_count: 1, is_preferred });
    let check = move || {
        let readiness = Readiness::new([false, true, true]).into();
        let mut pool = Pool::open(endpoints, shares.into(), readiness).unwrap();
        let mut flush_counts = [0; 3];
        for _ in 0..10_000 {
            let node = pool.select_node(None);
            assert_eq!([None, Some(node)].map(|failed| pool.select_node(failed)), [node, 3 - node]);
            flush_counts[node] += 1;
            pool.flush_requests(&mut |_, _: Option<super::exchange::HttpResponse>| {});
        }
        // The standard deviation is 50.
        assert!((4500..5500).contains(&flush_counts[1]), "{flush_counts:?}");
    };
    spawn_blocking(check).await.unwrap();
}

#[tokio::test]
async fn a_return_is_missed_unless_the_node_is_ready_before_the_load_ends() {
    let workload = Workload::parse(WORKLOAD).unwrap();
    let count_missed_returns = |readiness: &Readiness, action, duration_blocks| {
        let fault = Fault {
            at_block: 0,
            action,
            target: FaultTarget::Node(0),
            duration_blocks,
            slowdown: Default::default(),
        };
        let window = FaultWindow { fault, node: 0, start: Duration::ZERO, shards: [].into() };
        readiness.count_missed_returns(&workload, &[window])
    };
    let cluster = MockCluster::start(&[Behavior::Answer]).await;
    let readiness = Arc::new(Readiness::new([false]));
    let probes = cluster.spawn_probes(&readiness, Duration::ZERO);
    wait_until(|| readiness.is_ready(0)).await;
    drop(probes);
    assert_eq!(count_missed_returns(&readiness, FaultAction::Kill, 1), 1);
    assert_eq!(count_missed_returns(&readiness, FaultAction::Pause, 1), 0);
    // This fault lasts until the end of the load.
    assert_eq!(count_missed_returns(&readiness, FaultAction::Kill, 2), 0);

    let _probes = cluster.spawn_probes(&readiness, Duration::MAX);
    wait_until(|| count_missed_returns(&readiness, FaultAction::Kill, 1) == 0).await;
}

async fn wait_until(condition: impl Fn() -> bool) {
    let poll = async {
        while !condition() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(TIMEOUT, poll).await.expect("the condition holds in time");
}
