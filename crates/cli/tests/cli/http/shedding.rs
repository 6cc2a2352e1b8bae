//! What a shard's leader sheds by itself. The binary protocol bypasses the gateway, which sheds too.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use bursa_client::create_transfer_id;
use bursa_protocol::wire::{self, RequestFrame, ResponseFrame};
use bursa_protocol::{LedgerOperation, Operation, Request, RequestError, Response, Transfer, Wait};
use serde_json::Value;

use super::Api;
use crate::support::{TIMEOUT, TestCluster, TestDirectory, wait_until};

const BATCH_LENGTH: u64 = 7;

/// Sends a batch to shard 0 with a timeout of 0, which even an empty queue cannot meet.
fn send_shed_batch(api: &Api) {
    let stream = TcpStream::connect(api.endpoint.trim_start_matches("http://")).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let (mut writer, mut reader) = (&stream, BufReader::new(&stream));
    let (path, protocol, token) = (wire::UPGRADE_PATH, wire::UPGRADE_PROTOCOL, &api.token);
    let head = format!(
        "GET {path} HTTP/1.1\r\nHost: bursa\r\nAuthorization: Bearer {token}\r\n\
         Connection: upgrade\r\nUpgrade: {protocol}\r\n\r\n"
    );
    writer.write_all(head.as_bytes()).unwrap();
    let lines = reader.by_ref().lines().map(Result::unwrap);
    let head_lines = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
    assert!(head_lines[0].starts_with("HTTP/1.1 101"), "{head_lines:?}");

    let create_transfer =
        |_| Transfer { id: create_transfer_id(), from: 0, to: 2, amount: 1, max_fee: 0 };
    let transfers = (0..BATCH_LENGTH).map(create_transfer).collect();
    let operation = Operation::Ledger(LedgerOperation::Transfer { transfers, wait: Wait::Saved });
    let (request, mut frame) = (Request::Shard { shard: 0, operation }, Vec::new());
    wire::encode_frame(&RequestFrame { tag: 1, timeout_ms: 0, request }, &mut frame);
    writer.write_all(&frame).unwrap();

    let mut length = [0; 4];
    reader.read_exact(&mut length).unwrap();
    let mut payload = vec![0; u32::from_le_bytes(length) as usize];
    reader.read_exact(&mut payload).unwrap();
    let ResponseFrame { response, .. } = wire::decode_value(&payload).unwrap();
    assert!(matches!(response, Response::Failed(RequestError::Shed { .. })), "{response:?}");
}

#[test]
fn transfers_that_only_the_leader_sheds_appear_in_the_status_and_the_metrics() {
    let directory = TestDirectory::init_cluster(1, "--shards 2 --accounts 4 --initial-balance 100");
    let cluster = TestCluster::launch(directory);
    let api = Api::new(&cluster, 0);
    let get_by_shard =
        |status: Value, field: &str| [0, 1].map(|it| status["shards"][it][field].clone());
    assert_eq!(get_by_shard(api.get_json("/v1/status"), "shedding"), [false, false]);

    // `shedding` lasts for seconds, and the status is cached, so each poll sheds another batch.
    let mut shed_count = 0;
    wait_until("only shard 0 is shedding", || {
        send_shed_batch(&api);
        shed_count += BATCH_LENGTH;
        get_by_shard(api.get_json("/v1/status"), "shedding") == [true, false]
    });
    assert_eq!(get_by_shard(cluster.run_json("status", 0), "shed_count"), [shed_count, 0]);

    let counts = [("shard", 0, shed_count), ("shard", 1, 0), ("gateway", 0, 0), ("gateway", 1, 0)];
    let expected = counts.map(|(source, shard, count)| {
        format!("bursa_{source}_shed_transfers_total{{shard=\"{shard}\"}} {count}")
    });
    wait_until(&format!("the counters of shed transfers are {expected:?}"), || {
        let metrics = api.send_request("GET /metrics", &Value::Null).into_body();
        let counters = metrics.lines().filter(|line| line.contains("_shed_transfers_total{"));
        counters.map(|line| line.trim_end_matches(".0")).eq(&expected)
    });
    assert_eq!(cluster.get_balance(0), 100);
}
