//! Bad input to `init`, `node` and a node's ports.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use crate::support::{EXECUTABLE, TIMEOUT, TestCluster, TestDirectory, wait_until};
use bursa_client::{Client, ClientConfig, ClientError, Revocation, create_transfer_id};
use bursa_protocol::wire::{self, RequestFrame, ResponseFrame};
use bursa_protocol::{
    Event, HistoryQuery, LedgerOperation, Operation, RecordKind, Request, RequestError, Response,
    Scope, Transfer, Wait,
};
use rustix::process::{Pid, Signal, kill_process};

const FLAGS: &str = "--shards 2 --accounts 4 --initial-balance 1000";
const RUN_NODE: &str = "node --data-dir bursa-data/node-0";

fn start_single_node() -> TestCluster {
    TestCluster::launch(TestDirectory::init_cluster(1, FLAGS))
}

fn connect_to_port(port: u16) -> TcpStream {
    let stream = TcpStream::connect(("127.0.0.1", port)).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream
}

/// Returns the connection and the response head.
fn request_upgrade(cluster: &TestCluster, token: &str, protocol: &str) -> (TcpStream, String) {
    let mut stream = connect_to_port(cluster.client.get_map().nodes[0].client_port);
    let headers = format!("Upgrade: {protocol}\r\nAuthorization: Bearer {token}\r\n");
    write!(stream, "GET /v1/binary HTTP/1.1\r\nConnection: upgrade\r\n{headers}\r\n").unwrap();
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        let mut byte = [0];
        stream.read_exact(&mut byte).unwrap();
        head.extend(byte);
    }
    (stream, String::from_utf8(head).unwrap())
}

fn open_binary_connection(cluster: &TestCluster) -> TcpStream {
    let token = &cluster.nodes.get_client_config().token;
    let (stream, head) = request_upgrade(cluster, token, wire::UPGRADE_PROTOCOL);
    assert!(head.starts_with("HTTP/1.1 101"), "{head}");
    stream
}

fn encode_request(request: Request) -> Vec<u8> {
    let mut frame = Vec::new();
    wire::encode_frame(&RequestFrame::without_timeout(7, request), &mut frame);
    frame
}

fn read_response(stream: &mut TcpStream) -> Response {
    let mut payload = Vec::new();
    loop {
        let mut length = [0; 4];
        stream.read_exact(&mut length).unwrap();
        let mut frame = vec![0; u32::from_le_bytes(length) as usize];
        stream.read_exact(&mut frame).unwrap();
        let (fragment, is_last) = wire::decode_fragment(&frame).unwrap_or((&frame, true));
        payload.extend_from_slice(fragment);
        if is_last {
            break;
        }
    }
    wire::decode_value::<ResponseFrame>(&payload).unwrap().response
}

fn create_transfer(from: u64) -> Transfer {
    Transfer { id: create_transfer_id(), from, to: 1, amount: 1, max_fee: 0 }
}

fn assert_unchanged(cluster: &mut TestCluster) {
    cluster.nodes.check_nodes().unwrap();
    assert_eq!([0, 1, 2, 3].map(|account| cluster.get_balance(account)), [1000; 4]);
}

#[test]
fn init_protects_secrets_and_refuses_an_existing_cluster() {
    let directory = TestDirectory::init_cluster(2, FLAGS);
    for file in ["ca.key", "client.toml", "node-0/node.key", "node-1/cluster.json", "node-1/state"]
    {
        let metadata = fs::metadata(directory.get_data_directory().join(file)).unwrap();
        assert_eq!(metadata.permissions().mode() & 0o077, 0, "{file}");
    }
    let config = directory.read_file("bursa-data/client.toml");
    assert!(config.contains("http://127.0.0.1:") && !config.contains("ca_file"));
    assert!(directory.read_file("bursa-data/node-0/node.toml").contains("\"127.0.0.1\""));
    directory.run_command("init").assert_code(2).assert_contains("already holds a cluster");
    assert_eq!(directory.read_file("bursa-data/client.toml"), config);
}

#[test]
fn init_with_remote_hosts_requires_tls() {
    let directory = TestDirectory::create();
    directory.run_command("init --hosts a.test/east,b.test/west,a.test/east").assert_code(0);
    let config = ClientConfig::load(directory.get_data_directory().join("client.toml")).unwrap();
    let expected = ["https://a.test:7400", "https://b.test:7400", "https://a.test:7402"];
    assert_eq!(config.endpoints, expected);
    assert!(config.ca_file.unwrap().exists());
    let settings = directory.read_file("bursa-data/node-1/node.toml");
    assert!(settings.contains("\"0.0.0.0\"") && settings.contains("client_tls = true"));
}

#[test]
fn init_with_bad_options_writes_nothing() {
    let directory = TestDirectory::create();
    for (flags, message) in [
        ("--shards 0", "shard_count is 0"),
        ("--base-port 65532", "outside 1 to 65534"),
        ("--hosts a.test:7400", "without a port"),
        ("--hosts a.test,127.0.0.1", "only one is on loopback"),
    ] {
        directory.run_command(&format!("init {flags}")).assert_code(2).assert_contains(message);
        assert!(!directory.get_data_directory().exists());
    }
}

#[test]
fn a_bad_node_directory_is_named_in_the_error() {
    let directory = TestDirectory::init_cluster(2, FLAGS);
    directory.run_command("node --data-dir missing").assert_code(2).assert_contains("node.toml");
    directory.run_command("node --data-dir bursa-data").assert_code(2).assert_contains("node-0");
    let [key, other_key] =
        [0, 1].map(|node| directory.read_file(&format!("bursa-data/node-{node}/node.key")));
    for (file, old, new, message) in [
        ("node.toml", "format = 1", "format = 2", "format is 2"),
        ("node.toml", "[tuning]", "[tuning]\npolicy = \"none\"", "unknown field `policy`"),
        ("node.toml", "[tuning]", "[tuning]\nwal_max_mib = 0", "tuning.wal_max_mib is 0"),
        ("node.toml", "127.0.0.1", "0.0.0.0", "client_tls must be true"),
        ("node.toml", "node = 0", "node = 9", "no node 9"),
        ("node.toml", "node = 0", "node = 1", "not the certificate of node 1"),
        ("cluster.json", "\"shard_count\":2", "\"shard_count\":3", "each of the 3 shards"),
        ("node.pem", "CERTIFICATE", "TEXT", "node.pem is malformed"),
        ("node.key", &key, &other_key, "does not match"),
    ] {
        let path = format!("bursa-data/node-0/{file}");
        let original = directory.read_file(&path);
        directory.write_file(&path, original.replace(old, new));
        directory.run_command(RUN_NODE).assert_code(2).assert_contains(message);
        directory.write_file(&path, original);
    }
}

#[test]
fn files_of_another_cluster_or_node_are_refused() {
    let (directory, other) =
        (TestDirectory::init_cluster(2, FLAGS), TestDirectory::init_cluster(2, FLAGS));
    let node_path = directory.get_data_directory().join("node-0");
    let other_path = other.get_data_directory().join("node-0");
    for (source, names, message) in [
        (&other_path, &["cluster.json"][..], "ca.pem is not the CA of cluster"),
        (&other_path, &["ca.pem", "node.pem", "node.key"], "ca.pem is not the CA of cluster"),
        (&other_path, &["node.pem", "node.key"], "ca.pem did not issue node.pem"),
        (&other_path, &["state"], "the state directory belongs to cluster"),
        (&other_path, &["state/node"], "the state directory belongs to cluster"),
        (&other_path, &["state/cluster-map"], "the state directory belongs to cluster"),
        (&node_path.with_file_name("node-1"), &["state/node"], "belongs to node 1, not 0"),
    ] {
        let swap_files = || {
            for name in names {
                let temporary_path = node_path.with_file_name("swapped");
                fs::rename(node_path.join(name), &temporary_path).unwrap();
                fs::rename(source.join(name), node_path.join(name)).unwrap();
                fs::rename(temporary_path, source.join(name)).unwrap();
            }
        };
        swap_files();
        directory.run_command(RUN_NODE).assert_code(2).assert_contains(message);
        swap_files();
    }
}

#[test]
fn a_second_process_or_a_port_in_use_is_refused() {
    let mut cluster = start_single_node();
    cluster.run_command(RUN_NODE).assert_code(2).assert_contains("in use by another process");
    assert_unchanged(&mut cluster);

    cluster.nodes.kill_node(0).unwrap();
    let info = cluster.client.get_map().nodes[0].clone();
    for port in [info.client_port, info.peer_port] {
        let _listener = TcpListener::bind(("127.0.0.1", port)).unwrap();
        let message = format!("cannot listen on 127.0.0.1:{port}");
        cluster.run_command(RUN_NODE).assert_code(2).assert_contains(&message);
    }
}

#[test]
fn a_node_logs_json_on_request() {
    let directory = TestDirectory::init_cluster(1, FLAGS);
    let path = "bursa-data/node-0/node.toml";
    directory.write_file(path, directory.read_file(path).replace("\"text\"", "\"json\""));
    let mut node = directory.create_command(RUN_NODE).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = serde_json::Deserializer::from_reader(node.stderr.take().unwrap()).into_iter();
    let line: Option<Result<serde_json::Value, _>> = lines.next();
    node.kill().unwrap();
    node.wait().unwrap();
    assert_eq!(line.unwrap().unwrap()["message"], "node started");
}

#[test]
fn a_malformed_frame_closes_only_its_connection() {
    let mut cluster = start_single_node();
    let mut trailing_byte = encode_request(Request::GetNodeStatus);
    trailing_byte[0] += 1;
    trailing_byte.push(0);
    for frame in [&[2, 0, 0, 0, 1, 99][..], &[0; 4], &[0xFF; 4], &trailing_byte] {
        let mut stream = open_binary_connection(&cluster);
        stream.write_all(frame).unwrap();
        let response = read_response(&mut stream);
        assert!(matches!(response, Response::Failed(RequestError::Invalid(_))), "{response:?}");
        assert_eq!(stream.read(&mut [0]).unwrap(), 0);
    }

    let mut stream = connect_to_port(cluster.client.get_map().nodes[0].peer_port);
    stream.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    stream.read_to_end(&mut Vec::new()).unwrap();
    assert_unchanged(&mut cluster);
}

#[test]
fn a_client_without_a_version_header_gets_the_events_of_version_8() {
    let cluster = start_single_node();
    // The second page is large, so it is sent in fragments.
    for transfer_count in [0, 2000] {
        let transfers = Vec::from_iter((0..transfer_count).map(|_| create_transfer(3)));
        cluster.block_on(cluster.client.transfer(transfers, Wait::Saved)).unwrap();
        // Account 3 pays nothing, so its id is reserved.
        cluster.run_command("transaction --posting 1,3 2 1").assert_code(0);
        let stored = cluster.block_on(cluster.client.get_events(1, 0, 4096)).unwrap();
        assert!(stored.len() > transfer_count);
        assert!(stored.iter().any(|event| event.details.request_digest.is_some()));
        assert!(stored.iter().any(|event| event.record.kind == RecordKind::IdReserved));

        let mut stream = open_binary_connection(&cluster);
        let operation = Operation::History(HistoryQuery::GetEvents { first_index: 0, limit: 4096 });
        stream.write_all(&encode_request(Request::Shard { shard: 1, operation })).unwrap();
        let Response::Events(events) = read_response(&mut stream) else { panic!("no events") };
        let get_position = |event: &Event| (event.index, event.get_checksum());
        assert!(events.iter().map(get_position).eq(stored.iter().map(get_position)));
        assert!(events.iter().all(|event| event.details.request_digest.is_none()));
        assert!(events.iter().all(|event| event.record.kind != RecordKind::IdReserved));
    }
}

#[test]
fn a_later_client_connects_and_its_unknown_requests_get_errors() {
    let mut cluster = start_single_node();
    let token = &cluster.nodes.get_client_config().token;
    let offer = format!("bursa/99, {}", wire::UPGRADE_PROTOCOL);
    let (mut stream, head) = request_upgrade(&cluster, token, &offer);
    assert!(head.starts_with("HTTP/1.1 101") && head.contains(wire::UPGRADE_PROTOCOL), "{head}");
    let (unknown_request, unknown_operation) =
        ([3, 0, 0, 0, 1, 99, 99], [5, 0, 0, 0, 1, 99, 0, 0, 127]);
    for frame in [&unknown_request[..], &unknown_operation] {
        stream.write_all(frame).unwrap();
        let response = read_response(&mut stream);
        let Response::Failed(RequestError::Invalid(message)) = response else {
            panic!("{response:?}")
        };
        assert!(message.contains("supports cluster version 7"), "{message}");
    }
    stream.write_all(&encode_request(Request::GetNodeStatus)).unwrap();
    assert!(matches!(read_response(&mut stream), Response::NodeStatus(_)));
    assert_unchanged(&mut cluster);
}

#[test]
fn an_invalid_request_leaves_the_connection_open() {
    let mut cluster = start_single_node();
    let mut stream = open_binary_connection(&cluster);
    let create_batch =
        |transfers| Operation::Ledger(LedgerOperation::Transfer { transfers, wait: Wait::Saved });
    for (shard, operation) in [
        (2, Operation::GetShardStatus),
        (0, create_batch(vec![create_transfer(3)])),
        (0, create_batch(vec![create_transfer(0); 20_000])),
        (0, Operation::Ledger(LedgerOperation::GetQuote { destination: u32::MAX })),
        (0, Operation::Ledger(LedgerOperation::ResumePair { peer: 0 })),
        (1, Operation::GetClusterMap),
        (0, Operation::History(HistoryQuery::GetEvents { first_index: 0, limit: u32::MAX })),
    ] {
        stream.write_all(&encode_request(Request::Shard { shard, operation })).unwrap();
        let response = read_response(&mut stream);
        assert!(matches!(response, Response::Failed(RequestError::Invalid(_))), "{response:?}");
    }
    assert_unchanged(&mut cluster);
}

#[test]
fn tokens_are_checked_at_the_upgrade_and_on_every_request() {
    let mut cluster = start_single_node();
    let (_, head) = request_upgrade(&cluster, "wrong", wire::UPGRADE_PROTOCOL);
    assert!(head.starts_with("HTTP/1.1 401"), "{head}");
    let token = cluster.block_on(cluster.client.create_token("reader", Scope::Read)).unwrap();
    wait_until("the token is known", || {
        request_upgrade(&cluster, &token, "bursa/0").1.starts_with("HTTP/1.1 426")
    });

    let config = ClientConfig { token, ..cluster.nodes.get_client_config().clone() };
    let reader = cluster.block_on(Client::connect(&config)).unwrap();
    cluster.block_on(reader.get_account(0)).unwrap();
    let error = cluster.block_on(reader.transfer(vec![create_transfer(0)], Wait::Saved));
    let expected = RequestError::Forbidden { required: Scope::Transfer };
    assert_eq!(error, Err(ClientError::Request(expected)));

    assert_eq!(cluster.block_on(cluster.client.revoke_token("reader")), Ok(Revocation::Complete));
    let error = cluster.block_on(reader.get_node_status(0)).unwrap_err();
    assert_eq!(error, ClientError::Request(RequestError::Unauthorized));
    assert_unchanged(&mut cluster);
}

#[test]
fn a_client_that_does_not_read_is_dropped_while_others_are_served() {
    let mut cluster = start_single_node();
    let mut stream = open_binary_connection(&cluster);
    stream.set_write_timeout(Some(Duration::from_millis(100))).unwrap();
    let requests = encode_request(Request::GetNodeStatus).repeat(10_000);
    let mut offset = 0;
    wait_until("the node closes the connection", || {
        assert_eq!(cluster.get_balance(0), 1000);
        match stream.write(&requests[offset..]) {
            Ok(length) => offset = (offset + length) % requests.len(),
            Err(error) => return error.kind() != std::io::ErrorKind::WouldBlock,
        }
        false
    });
    assert_unchanged(&mut cluster);
}

#[test]
fn a_node_of_another_cluster_is_refused() {
    let mut cluster =
        TestCluster::launch(TestDirectory::init_cluster(3, &format!("{FLAGS} --tls")));
    let foreign = TestDirectory::init_cluster(3, FLAGS);
    cluster.nodes.kill_node(0).unwrap();
    for file in ["node.pem", "node.key"] {
        let path = format!("bursa-data/node-0/{file}");
        cluster.directory.write_file(&path, foreign.read_file(&path));
    }
    wait_until("node 1 refuses node 0", || {
        // The node itself would not start, but this command dials its peers with its key.
        cluster.run_command("cluster retained --data-dir bursa-data/node-0 list --timeout 1s");
        let log = fs::read_to_string(cluster.nodes.get_log_path(1)).unwrap();
        log.lines().any(|line| line.contains("peer port") && line.contains("certificate"))
    });
    assert_unchanged(&mut cluster);
}

#[test]
fn as_process_1_a_node_ends_at_sigterm_and_hands_over_once_it_serves() {
    for (node_count, flags, expected_code) in [(3, "--state-dir volume", 143), (1, "", 0)] {
        let directory = TestDirectory::init_cluster(node_count, FLAGS);
        let log = fs::File::create(directory.get_path().join("node.log")).unwrap();
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--pid", "--kill-child", EXECUTABLE]);
        command.args(RUN_NODE.split(' ').chain(flags.split_whitespace()));
        command.current_dir(directory.get_path()).stderr(log);
        command.env("BURSA_RUNTIME_DIR", directory.get_path().join("runtime"));
        let mut parent = command.spawn().unwrap();
        wait_until("the node starts", || directory.read_file("node.log").contains("node started"));
        if node_count == 1 {
            wait_until("the node serves", || directory.run_command("balance 0").code == 0);
        }
        let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", parent.id()));
        let node = Pid::from_raw(children.unwrap().trim().parse().unwrap()).unwrap();
        kill_process(node, Signal::TERM).unwrap();
        let deadline = Instant::now() + TIMEOUT;
        while parent.try_wait().unwrap().is_none() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(20));
        }
        assert_eq!(parent.kill().and_then(|()| parent.wait()).unwrap().code(), Some(expected_code));
    }
}
