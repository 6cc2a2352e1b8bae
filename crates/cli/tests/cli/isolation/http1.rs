//! The node serves plain HTTP/1.1 requests itself, and others with hyper. A client must not notice.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use bursa_client::create_transfer_id;
use serde_json::{Value, json};

use super::heavy_clients::Target;
use super::start_node_with_history;
use crate::support::TIMEOUT;

struct RawConnection(BufReader<TcpStream>);

#[derive(Debug, PartialEq)]
struct RawResponse {
    /// The status line and the sorted headers, with only the name of `date`.
    head: Vec<String>,
    body: Value,
}

impl RawConnection {
    fn open(target: &Target) -> Self {
        let socket = TcpStream::connect(&target.address).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket.set_nodelay(true).unwrap();
        Self(BufReader::new(socket))
    }

    fn send_text(&mut self, text: &str) -> &mut Self {
        self.0.get_mut().write_all(text.as_bytes()).unwrap();
        self
    }

    fn read_response(&mut self) -> RawResponse {
        let lines = (&mut self.0).lines().map(Result::unwrap).take_while(|line| !line.is_empty());
        let remove_date =
            |line: String| if line.starts_with("date: ") { "date".into() } else { line };
        let mut head = Vec::from_iter(lines.map(remove_date));
        head[1..].sort();
        let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")).unwrap();
        let mut body = vec![0; length.parse().unwrap()];
        self.0.read_exact(&mut body).unwrap();
        RawResponse { head, body: serde_json::from_slice(&body).unwrap() }
    }
}

fn format_request(target: &Target, line: &str, headers: &str, body: &str) -> String {
    let token = &target.token;
    format!("{line} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n{headers}\r\n{body}")
}

fn format_get(target: &Target, path: &str) -> String {
    format_request(target, &format!("GET {path}"), "", "")
}

fn format_post(target: &Target, body: &str) -> String {
    let length = format!("Content-Length: {}\r\n", body.len());
    format_request(target, "POST /v1/transfers?wait=credited", &length, body)
}

fn create_batch(length: usize) -> String {
    let create = |_| json!({"id": create_transfer_id(), "from": 1, "to": 3, "amount": 1});
    json!({"transfers": Vec::from_iter((0..length).map(create))}).to_string()
}

#[test]
fn a_response_is_the_same_after_a_connection_has_moved_to_hyper() {
    let (_cluster, target) = start_node_with_history();
    let (mut plain, mut moved) = (RawConnection::open(&target), RawConnection::open(&target));
    moved.send_text(&format_get(&target, "/v1/cluster")).read_response();
    let batch = format_post(&target, &create_batch(5000));
    plain.send_text(&batch).read_response();
    let requests = [
        (batch, "200 OK"),
        (format_post(&target, "{}"), "400 Bad Request"),
        (format_get(&target, "/v1/accounts/3"), "200 OK"),
        (format_get(&target, "/v1/accounts/0/statement?limit=20000"), "200 OK"),
        (
            format_get(&target, &format!("/v1/accounts/1/transfers/{}", create_transfer_id())),
            "404 Not Found",
        ),
    ];
    for (request, expected_status) in requests {
        let response = plain.send_text(&request).read_response();
        assert_eq!(response.head[0], format!("HTTP/1.1 {expected_status}"));
        assert!(response == moved.send_text(&request).read_response(), "{:?}", response.head);
    }
}

#[test]
fn pipelined_requests_are_answered_in_order_across_the_move() {
    let (_cluster, target) = start_node_with_history();
    let (get, batch) = (format_get(&target, "/v1/accounts/3"), create_batch(1));
    let chunks = format!("{:x}\r\n{batch}\r\n0\r\n\r\n", batch.len());
    let line = "POST /v1/transfers?wait=credited";
    let chunked = format_request(&target, line, "Transfer-Encoding: chunked\r\n", &chunks);
    let text = [&*get, &format_post(&target, &create_batch(2)), &get, &chunked, &get].concat();
    let mut connection = RawConnection::open(&target);
    connection.send_text(&text);
    let responses = [(); 5].map(|()| connection.read_response().body["balance"].take());
    assert_eq!(json!(responses), json!(["1000000000", null, "1000000002", null, "1000000003"]));
}

#[test]
fn ambiguous_lengths_and_a_truncated_body_move_nothing() {
    let (_cluster, target) = start_node_with_history();
    let batch = create_batch(1);
    let (length, line) = (batch.len(), "POST /v1/transfers");
    let ambiguous_headers = [
        format!("Content-Length: {length}\r\nContent-Length: 0\r\n"),
        format!("Content-Length: +{length}\r\n"),
        format!("Content-Length : {length}\r\n"),
    ];
    for headers in ambiguous_headers {
        let mut connection = RawConnection::open(&target);
        connection.send_text(&format_request(&target, line, &headers, &batch));
        let status_line = connection.0.lines().next().unwrap().unwrap();
        assert_eq!(status_line, "HTTP/1.1 400 Bad Request", "{headers}");
    }
    let mut connection = RawConnection::open(&target);
    let headers = format!("Content-Length: {}\r\n", length + 1);
    connection.send_text(&format_request(&target, line, &headers, &batch));
    connection.0.get_ref().shutdown(std::net::Shutdown::Write).unwrap();
    connection.0.read_to_end(&mut Vec::new()).unwrap();

    // The id is still unused.
    let response =
        RawConnection::open(&target).send_text(&format_post(&target, &batch)).read_response();
    assert_eq!(response.body["results"][0]["replayed"], false);
}
