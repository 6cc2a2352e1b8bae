//! What `resend` refuses, and how it reports that.

use std::io;
use std::sync::Arc;

use crate::support::{TIMEOUT, TestCluster};
use bursa_backup::resend_transfers;
use bursa_client::{Client, Connection, Connector, create_transfer_id};
use bursa_protocol::wire::{RequestFrame, ResponseFrame};
use bursa_protocol::{
    LedgerOperation, NodeId, NodeInfo, Operation, Request, Response, Transfer, TransferResult, Wait,
};
use futures::future::BoxFuture;
use tokio::sync::mpsc;

const INIT_FLAGS: &str = "--shards 2 --accounts 8 --initial-balance 100";

#[test]
fn a_missing_permission_after_a_payment_exits_as_unknown() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let endpoints = &cluster.nodes.get_client_config().endpoints;
    // The burn is sent once the first row has funded it. The unfunded row causes an audit.
    for (name, flags, first_row, second_row) in [
        ("shop", "transfer", "0,2,1", "2,issuer,2"),
        ("employer", "transfer --account 4 --account 6", "4,6,1", "6,4,900"),
    ] {
        let created = cluster.run_json(&format!("token create {name} --scope {flags}"), 0);
        let config = format!("endpoints = {endpoints:?}\ntoken = {}\n", created["token"]);
        cluster.directory.write_file(name, config);
        let [first_id, second_id] = [create_transfer_id(), create_transfer_id()];
        let text = format!("id,from,to,amount\n{first_id},{first_row}\n{second_id},{second_row}\n");
        cluster.directory.write_file("sent.csv", text);
        let output = cluster.run_command(&format!("resend sent.csv --config {name}"));
        output.assert_code(4).assert_contains("may have taken effect").assert_contains("token");
    }
    cluster.run_command("burn --from 2 --amount 1 --config shop").assert_code(2);
}

#[test]
fn a_system_account_that_cannot_be_paid_leaves_the_id_unused() {
    let (cluster, id) = (TestCluster::start(INIT_FLAGS), create_transfer_id());
    let write_rows = |rows: String| {
        let text = format!("id,from,to,amount,leg_index,leg_count\n{rows}\n");
        cluster.directory.write_file("sent.csv", text);
    };
    for payee in ["issuer", "fees:1"] {
        write_rows(format!("{id},0,2,1,0,2\n{id},0,{payee},1,1,2"));
        cluster.run_command("resend sent.csv").assert_code(2).assert_contains("system account");
    }
    let split = format!("{id},0,2,0.1,0,2\n{id},0,recovery,0.1,1,2");
    for rows in [split, format!("{id},0,recovery,1,,")] {
        write_rows(rows);
        let unpaid = &cluster.run_json("resend sent.csv", 1)["unpaid"][0];
        assert_eq!([&unpaid["status"], &unpaid["reason"]], ["withheld", "unknown_account"]);
    }
    write_rows(format!("{id},0,2,1,,"));
    assert_eq!(cluster.run_json("resend sent.csv", 0)["paid_count"], 1);
}

#[test]
fn a_misspelled_optional_column_is_refused() {
    let (cluster, id) = (TestCluster::start(INIT_FLAGS), create_transfer_id());
    let write_file = |columns: &str, cells: &str| {
        let text = format!("id,from,to,amount,{columns}\n{id},0,2,1,{cells}\n");
        cluster.directory.write_file("sent.csv", text);
    };
    for column in ["Refund_of", "refundOf", " reference", "Reference", "Kind", "leg-index"] {
        write_file(column, &create_transfer_id().to_string());
        cluster.run_command("resend sent.csv").assert_code(2).assert_contains("rename it");
    }
    write_file("note,reference,Reference", "a,b,c");
    assert_eq!(cluster.run_json("resend sent.csv", 0)["paid_count"], 1);
}

/// Forwards each request, and pays `debit` before any transfer.
#[derive(Clone)]
struct DebitingProxy {
    client: Client,
    debit: Transfer,
}

impl DebitingProxy {
    async fn forward_request(&self, request: Request) -> Response {
        let Request::Shard { shard, operation, .. } = request else {
            return Response::ClusterMap(self.client.get_map());
        };
        if matches!(operation, Operation::Ledger(LedgerOperation::Transfer { .. })) {
            self.client.transfer(vec![self.debit], Wait::Credited).await.unwrap();
        }
        self.client.execute(shard, operation).await.unwrap()
    }
}

impl Connector for DebitingProxy {
    fn connect(&self, _: NodeId, _: &NodeInfo) -> BoxFuture<'static, io::Result<Connection>> {
        let (requests, mut request_receiver) = mpsc::channel(64);
        let (response_sender, responses) = mpsc::channel(64);
        let proxy = self.clone();
        tokio::spawn(async move {
            while let Some(RequestFrame { tag, request, .. }) = request_receiver.recv().await {
                let response = proxy.forward_request(request).await;
                _ = response_sender.send(ResponseFrame { tag, response }).await;
            }
        });
        Box::pin(async { Ok(Connection { requests, responses }) })
    }
}

#[test]
#[should_panic(expected = "the rejection has settled the id")]
fn known_issue_a_concurrent_debit_gets_a_resent_transfer_rejected() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let [lost, debit] = [2, 4].map(|to| Transfer {
        id: create_transfer_id(),
        from: 0,
        to,
        amount: 100,
        max_fee: 0,
    });
    let proxy = DebitingProxy { client: cluster.client.clone(), debit };
    let status = cluster.block_on(async {
        let client = Client::with_connector(cluster.client.get_map(), Arc::new(proxy));
        resend_transfers(&client.with_timeout(TIMEOUT), &[lost.into()], &Default::default())
            .await
            .unwrap();
        cluster.client.get_transfer(0, lost.id).await.unwrap()
    });
    let is_rejected = status.is_some_and(|it| matches!(it.result, TransferResult::Rejected { .. }));
    assert!(!is_rejected, "the rejection has settled the id");
}
