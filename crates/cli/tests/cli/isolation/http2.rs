//! HTTP/2 with prior knowledge, and its limits. The interactive benchmark's tests cover ALPN.

use std::future::poll_fn;
use std::time::Duration;

use bursa_client::create_transfer_id;
use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use h2::client::{Builder, ResponseFuture, SendRequest};
use h2::{Reason, SendStream};
use serde_json::{Value, json};
use tokio::task::JoinHandle;
use tokio::time::timeout;
use ureq::http::{Request, request};

use super::heavy_clients::{FULL_PAGE_PATH, INIT_FLAGS, Target};
use super::{
    PEAK_MEMORY_BYTES_MAX, assert_bystander_is_served, create_target, start_node_with_history,
};
use crate::support::{TIMEOUT, TestCluster, TestDirectory, wait_until};

struct Http2Connection {
    target: Target,
    sender: SendRequest<Bytes>,
    /// Ends with the connection.
    driver: JoinHandle<Result<(), h2::Error>>,
}

impl Http2Connection {
    async fn open(target: &Target, builder: &Builder) -> Self {
        let socket = tokio::net::TcpStream::connect(&target.address).await.unwrap();
        socket.set_nodelay(true).unwrap();
        let (sender, driver) = builder.handshake(socket).await.unwrap();
        Self { target: target.clone(), sender, driver: tokio::spawn(driver) }
    }

    fn create_head(&self, method: &str, path: &str) -> request::Builder {
        Request::builder()
            .method(method)
            .uri(format!("http://{}{path}", self.target.address))
            .header("authorization", format!("Bearer {}", self.target.token))
    }

    /// The stream of a `GET` is ended.
    async fn send_head(
        &self,
        head: request::Builder,
    ) -> Result<(ResponseFuture, SendStream<Bytes>), h2::Error> {
        let head = head.body(()).unwrap();
        let is_ended = head.method() == "GET";
        self.sender.clone().ready().await?.send_request(head, is_ended)
    }

    async fn send_get(&self, path: &str) -> ResponseFuture {
        self.send_head(self.create_head("GET", path)).await.unwrap().0
    }

    async fn get_json(&self, path: &str) -> Value {
        read_json(self.send_get(path).await).await
    }

    /// Returns the status of the transfer.
    async fn send_transfer(&self, from: u64, to: u64) -> Value {
        let head = self.create_head("POST", "/v1/transfers?wait=credited");
        let (response, mut stream) = self.send_head(head).await.unwrap();
        let transfer = json!({"id": create_transfer_id(), "from": from, "to": to, "amount": 1});
        stream.send_data(json!({"transfers": [transfer]}).to_string().into(), true).unwrap();
        read_json(response).await["results"][0]["status"].take()
    }

    /// Returns the path of a request that waits for the next event.
    async fn create_long_poll(&self, wait_ms: u32) -> String {
        let page = self.get_json("/v1/events?cursor=latest").await;
        format!("/v1/events?wait_ms={wait_ms}&cursor={}", page["next_cursor"].as_str().unwrap())
    }
}

async fn read_response(response: ResponseFuture) -> (u16, String) {
    let (head, mut stream) = timeout(TIMEOUT, response).await.unwrap().unwrap().into_parts();
    let mut body = Vec::new();
    while let Some(chunk) = stream.data().await.transpose().unwrap() {
        stream.flow_control().release_capacity(chunk.len()).unwrap();
        body.extend_from_slice(&chunk);
    }
    (head.status.as_u16(), String::from_utf8(body).unwrap())
}

async fn read_json(response: ResponseFuture) -> Value {
    let (status, body) = read_response(response).await;
    assert_eq!(status, 200, "{body}");
    serde_json::from_str(&body).unwrap()
}

fn start_node() -> (TestCluster, Target) {
    let cluster = TestCluster::launch(TestDirectory::init_cluster(1, INIT_FLAGS));
    let target = create_target(cluster.nodes.get_client_config());
    (cluster, target)
}

#[test]
fn a_long_poll_and_an_unread_export_block_no_other_stream() {
    let (cluster, target) = start_node_with_history();
    cluster.block_on(async {
        let mut builder = Builder::new();
        builder.initial_connection_window_size(1 << 20);
        let connection = Http2Connection::open(&target, &builder).await;
        let export = connection.send_get("/v1/accounts/0/statement.csv").await;
        let poll = connection.send_get(&connection.create_long_poll(60_000).await).await;
        assert_eq!(connection.sender.current_max_send_streams(), 256);

        // More than the stream limit, so some wait in the client.
        let statuses = join_all((0..300).map(|_| connection.send_transfer(1, 3))).await;
        assert_eq!(statuses, vec![json!("credited"); 300]);
        assert_eq!(connection.get_json("/v1/accounts/3").await["balance"], "1000000300");
        assert_eq!(read_json(poll).await["events"][0]["from"], 1);
        let (status, csv) = read_response(export).await;
        assert_eq!((status, csv.lines().count()), (200, 1 + 70_000));
    });
}

/// The open transfers allow the thread to delay its polls, and the upload needs many of them.
#[test]
fn a_paced_connection_completes_a_large_upload_and_its_open_transfers() {
    let mut cluster = TestCluster::launch(TestDirectory::init_cluster(3, INIT_FLAGS));
    let target = create_target(cluster.nodes.get_client_config());
    let connection = cluster.block_on(Http2Connection::open(&target, &Builder::new()));
    assert_eq!(cluster.block_on(connection.send_transfer(1, 3)), "credited");
    [1, 2].into_iter().for_each(|node| cluster.nodes.pause_node(node).unwrap());
    let mut transfers = Box::pin(join_all((0..255).map(|_| connection.send_transfer(1, 3))));
    let (status, problem) = cluster.block_on(async {
        let upload = async {
            let head = connection.create_head("POST", "/v1/transfers");
            let (response, mut stream) = connection.send_head(head).await.unwrap();
            stream.send_data(format!("{}{{}}", " ".repeat(2 << 20)).into(), true).unwrap();
            read_response(response).await
        };
        tokio::select! {
            biased;
            statuses = &mut transfers => panic!("transfers ended without a quorum: {statuses:?}"),
            response = upload => response,
        }
    });
    assert!(status == 400 && problem.contains("transfers"), "{status}: {problem}");
    [1, 2].into_iter().for_each(|node| cluster.nodes.resume_node(node).unwrap());
    assert_eq!(cluster.block_on(transfers), vec![json!("credited"); 255]);
}

#[test]
fn a_body_that_ends_with_an_empty_frame_is_no_body() {
    let (cluster, target) = start_node();
    let id = create_transfer_id();
    cluster.run_json(&format!("hold create --from 1 --to 2 --amount 1 --id {id}"), 0);
    cluster.block_on(async {
        let connection = Http2Connection::open(&target, &Builder::new()).await;
        let capture_path = format!("/v1/accounts/1/holds/{id}/capture?wait=credited");
        for (method, path, text) in [("POST", &*capture_path, "credited"), ("GET", "/healthz", "")]
        {
            let head = connection.create_head(method, path).body(()).unwrap();
            let mut sender = connection.sender.clone().ready().await.unwrap();
            let (response, mut stream) = sender.send_request(head, false).unwrap();
            // The node starts streams in order, so it sees this one before its end.
            connection.get_json("/v1/accounts/1").await;
            stream.send_data(Bytes::new(), true).unwrap();
            let (status, body) = read_response(response).await;
            assert!(status == 200 && body.contains(text), "{path}: {status} {body}");
        }
    });
}

#[test]
fn an_oversized_head_or_body_fails_only_its_stream() {
    let (cluster, target) = start_node();
    cluster.block_on(async {
        let connection = Http2Connection::open(&target, &Builder::new()).await;
        let head = connection.create_head("GET", "/v1/accounts/1");
        let response = connection.send_head(head.header("padding", "a".repeat(33 << 10))).await;
        assert_eq!(read_response(response.unwrap().0).await.0, 431);

        let create_head = || connection.create_head("POST", "/v1/transfers");
        let declared = connection.send_head(create_head().header("content-length", 5 << 20)).await;
        let (response, _stream) = declared.unwrap();
        assert_eq!(response.await.unwrap().status(), 413);
        let (response, mut stream) = connection.send_head(create_head()).await.unwrap();
        stream.send_data(vec![b' '; 5 << 20].into(), true).unwrap();
        assert_eq!(response.await.unwrap().status(), 413);
        assert_eq!(connection.send_transfer(1, 2).await, "credited");
    });
}

#[test]
fn readers_that_grant_no_window_are_evicted_and_take_bounded_memory() {
    let (cluster, target) = start_node_with_history();
    cluster.block_on(async {
        let mut builder = Builder::new();
        builder.initial_window_size(0);
        let (mut drivers, mut responses) = (Vec::new(), Vec::new());
        for _ in 0..12 {
            let connection = Http2Connection::open(&target, &builder).await;
            responses.extend(join_all((0..2).map(|_| connection.send_get(FULL_PAGE_PATH))).await);
            drivers.push(connection.driver);
        }
        // The pages exceed the budget, so the last are served only after an eviction.
        let eviction = timeout(TIMEOUT, futures::future::select_all(drivers)).await;
        drop(eviction.expect("no connection was evicted"));
        assert_bystander_is_served(cluster.nodes.get_client_config()).await;
        drop(responses);
        let connection = Http2Connection::open(&target, &Builder::new()).await;
        let (status, page) = read_response(connection.send_get(FULL_PAGE_PATH).await).await;
        assert_eq!((status, page.matches("\"debit\"").count()), (200, 65_536));
    });
    assert!(cluster.nodes.get_peak_rss_bytes(0) < PEAK_MEMORY_BYTES_MAX);
}

/// Each read of the dead shard reserves 608 KB, so together they exceed the budget.
#[test]
fn statements_of_a_dead_shard_leave_memory_for_those_of_the_others() {
    let directory = TestDirectory::init_cluster(5, "--shards 8 --accounts 8 --initial-balance 1");
    let mut cluster = TestCluster::launch(directory);
    let map = cluster.client.get_map();
    let dead_nodes = &map.get_replica_nodes(1)[..2];
    let is_healthy =
        |&shard: &u32| !dead_nodes.iter().all(|it| map.get_replica_nodes(shard).contains(it));
    let healthy_path =
        format!("/v1/accounts/{}/statement?reference=a", (0..8).find(is_healthy).unwrap());
    let mut config = cluster.nodes.get_client_config().clone();
    config.endpoints.swap(0, map.get_replica_nodes(1)[2] as usize);
    let target = create_target(&config);
    dead_nodes.iter().for_each(|&node| cluster.nodes.kill_node(node).unwrap());
    wait_until("the other shard has a leader", || {
        target.connect().unwrap().fetch_text("GET", &healthy_path, "").is_ok()
    });
    cluster.block_on(async {
        let first_connection = Http2Connection::open(&target, &Builder::new()).await;
        let first_response = first_connection.send_get("/v1/accounts/1/statement").await;
        // It joins the shard's share once it has waited, and before the node answers a later request.
        first_connection.get_json(&healthy_path).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        first_connection.get_json(&healthy_path).await;
        let mut responses = FuturesUnordered::new();
        for _ in 0..4 {
            let connection = Http2Connection::open(&target, &Builder::new()).await;
            for _ in 0..100 {
                responses.push(connection.send_get("/v1/accounts/1/statement").await);
            }
        }
        // The reads beyond the shard's share end before the first, which waits for its whole timeout.
        let read_healthy_shard = async {
            assert_eq!(responses.next().await.unwrap().unwrap().status(), 503);
            first_connection.get_json(&healthy_path).await;
        };
        tokio::select! {
            biased;
            response = first_response => panic!("the dead shard kept all memory: {response:?}"),
            () = read_healthy_shard => {}
        }
    });
}

/// The bodies exceed the budget, and each needs as much again for its parsing.
#[test]
fn concurrent_uploads_on_one_connection_are_all_answered_and_some_are_accepted() {
    let (cluster, target) = start_node();
    let ids = Vec::from_iter((0..16_384).map(|index| format!("{index:0120}")));
    let body = Bytes::from(json!({"external_ids": ids}).to_string());
    cluster.block_on(async {
        let connection = Http2Connection::open(&target, &Builder::new()).await;
        let upload = async |_| {
            let head = connection.create_head("POST", "/v1/accounts/lookup");
            let (response, mut stream) =
                connection.send_head(head.header("content-length", body.len())).await.unwrap();
            stream.send_data(body.clone(), true).unwrap();
            timeout(TIMEOUT, response).await.unwrap().unwrap().status().as_u16()
        };
        let statuses = join_all((0..150).map(upload)).await;
        assert!(
            statuses.contains(&200) && statuses.iter().all(|it| [200, 503].contains(it)),
            "{statuses:?}"
        );
    });
}

/// Opens 256 streams on each of many connections, none of which can end, until one is evicted.
fn assert_small_streams_are_evicted(window_bytes: u32, method: &str, path: &str) {
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let (cluster, target) = start_node();
    let target = Target { token: "invalid".into(), ..target };
    cluster.block_on(async {
        let mut builder = Builder::new();
        builder.initial_window_size(window_bytes);
        let (mut drivers, mut streams) = (Vec::new(), Vec::new());
        // At 2 KiB each, the streams exceed the budget of 192 MiB.
        for _ in 0..400 {
            let connection = Http2Connection::open(&target, &builder).await;
            for _ in 0..256 {
                streams.push(connection.send_head(connection.create_head(method, path)).await);
            }
            drivers.push(connection.driver);
        }
        let eviction = timeout(TIMEOUT, futures::future::select_all(drivers)).await;
        drop(eviction.expect("no connection was evicted"));
        let target = create_target(cluster.nodes.get_client_config());
        let connection = Http2Connection::open(&target, &Builder::new()).await;
        assert_eq!(connection.send_transfer(1, 3).await, "credited");
    });
}

#[test]
fn clients_without_a_token_that_leave_small_responses_unread_are_evicted() {
    assert_small_streams_are_evicted(0, "GET", "/v1/accounts/1");
}

#[test]
fn clients_without_a_token_that_never_end_their_refused_uploads_are_evicted() {
    assert_small_streams_are_evicted(1 << 20, "POST", "/v1/transfers");
}

#[test]
fn the_heads_of_stalled_uploads_take_bounded_memory() {
    let (cluster, target) = start_node();
    cluster.block_on(async {
        // The heads have 240 MiB.
        let (padding, mut streams) = ("0".repeat(30 << 10), Vec::new());
        for _ in 0..32 {
            let connection = Http2Connection::open(&target, &Builder::new()).await;
            for _ in 0..256 {
                let head = connection.create_head("POST", "/v1/holds").header("padding", &padding);
                streams.push(connection.send_head(head).await.unwrap());
            }
        }
        let responses = streams.iter_mut().map(|(response, _)| response);
        let mut responses = FuturesUnordered::from_iter(responses);
        let first = timeout(TIMEOUT, responses.next()).await.unwrap().unwrap();
        // An upload that no budget stops times out with 408.
        assert!(first.as_ref().map_or(true, |response| response.status() == 503), "{first:?}");
    });
}

/// A token may have 1,024 long polls, so each cancelled one must end in the node too.
#[test]
fn a_reset_stream_ends_its_request() {
    let (cluster, target) = start_node();
    cluster.block_on(async {
        let connection = Http2Connection::open(&target, &Builder::new()).await;
        let path = connection.create_long_poll(60_000).await;
        for _ in 0..12 {
            let polls = join_all((0..100).map(|_| connection.send_get(&path))).await;
            // The node starts streams in order.
            connection.get_json("/v1/accounts/1").await;
            drop(polls);
        }
        let poll = connection.send_get(&path).await;
        assert_eq!(connection.send_transfer(1, 3).await, "credited");
        assert_eq!(read_json(poll).await["events"][0]["from"], 1);
    });
}

/// Clients that time out during a stall leave a request and its reset in the socket.
#[test]
fn a_node_that_resumes_to_many_reset_streams_serves_their_connection() {
    let (mut cluster, target) = start_node();
    let connection = cluster.block_on(Http2Connection::open(&target, &Builder::new()));
    cluster.block_on(connection.get_json("/v1/accounts/1"));
    cluster.nodes.pause_node(0).unwrap();
    cluster.block_on(async {
        let head = || connection.create_head("GET", "/v1/accounts/1");
        let streams = join_all((0..200).map(|_| connection.send_head(head()))).await;
        tokio::time::sleep(Duration::from_millis(200)).await;
        streams.into_iter().for_each(|it| it.unwrap().1.send_reset(Reason::CANCEL));
        tokio::time::sleep(Duration::from_millis(200)).await;
    });
    cluster.nodes.resume_node(0).unwrap();
    assert_eq!(cluster.block_on(connection.send_transfer(1, 3)), "credited");
}

#[test]
fn a_stopping_node_refuses_new_streams_and_answers_the_open_one() {
    let (mut cluster, target) = start_node();
    let pid = cluster.nodes.get_process_id(0).unwrap();
    cluster.block_on(async {
        let mut connection = Http2Connection::open(&target, &Builder::new()).await;
        let head = connection.create_head("POST", "/v1/transfers");
        let (response, mut stream) = connection.send_head(head).await.unwrap();
        connection.get_json("/v1/accounts/1").await;
        let pid = rustix::process::Pid::from_raw(pid as i32).unwrap();
        rustix::process::kill_process(pid, rustix::process::Signal::TERM).unwrap();
        let error = loop {
            if let Err(error) = poll_fn(|context| connection.sender.poll_ready(context)).await {
                break error;
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        };
        assert_eq!((error.is_go_away(), error.reason()), (true, Some(Reason::NO_ERROR)));
        stream.send_data(r#"{"transfers": 1}"#.into(), true).unwrap();
        assert_eq!(read_response(response).await.0, 400);
    });
}
