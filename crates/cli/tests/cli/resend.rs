//! What `resend` refuses, and how it reports that.

mod histories;
mod paused_closures;
mod second_losses;
mod unlisted_debits;
mod wallet;

use std::io;
use std::sync::Arc;

use crate::support::{TIMEOUT, TestCluster};
use bursa_backup::{ResendOutcome, resend_transfers};
use bursa_client::{Client, Connection, Connector, create_transfer_id};
use bursa_protocol::wire::{RequestFrame, ResponseFrame};
use bursa_protocol::{
    Hold, HoldAction, LedgerOperation, NodeId, NodeInfo, Operation, RejectReason, Request,
    Response, Transfer, Wait, create_void_row,
};
use futures::future::BoxFuture;
use tokio::sync::mpsc;

const INIT_FLAGS: &str = "--shards 2 --accounts 8 --initial-balance 100";

#[test]
fn only_an_admin_token_may_resend() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let endpoints = &cluster.nodes.get_client_config().endpoints;
    let text = format!("id,from,to,amount\n{},0,2,1\n", create_transfer_id());
    cluster.directory.write_file("sent.csv", text);
    for (name, flags) in [("shop", "transfer"), ("employer", "transfer --account 0 --account 2")] {
        let created = cluster.run_json(&format!("token create {name} --scope {flags}"), 0);
        let config = format!("endpoints = {endpoints:?}\ntoken = {}\n", created["token"]);
        cluster.directory.write_file(name, config);
        let output = cluster.run_command(&format!("resend sent.csv --config {name}"));
        output.assert_code(2).assert_contains("admin scope");
    }
    assert_eq!(cluster.get_balance(2), 100);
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

#[test]
fn a_file_that_may_be_cut_inside_its_last_cell_is_refused() {
    let (cluster, id) = (TestCluster::start(INIT_FLAGS), create_transfer_id());
    for text in [
        format!("id,from,to,amount\n{id},0,2,0.2"),
        format!("id,from,amount,to\n{id},0,0.25,2"),
        format!("id,from,to,amount,reference\n{id},0,2,0.25,order 1"),
    ] {
        cluster.directory.write_file("sent.csv", text);
        cluster.run_command("resend sent.csv").assert_code(2).assert_contains("may be cut off");
    }
    cluster.directory.write_file("sent.csv", format!("id,from,to,amount\n{id},0,2,0.25"));
    for (text, message) in [
        ("account,external_id\n1000,an", "may be cut off"),
        ("account,external_id\n1000,cash\n1002,cash\n", "former_account"),
    ] {
        cluster.directory.write_file("accounts.csv", text);
        let output = cluster.run_command("resend sent.csv --accounts accounts.csv");
        output.assert_code(2).assert_contains(message);
    }
    assert_eq!(cluster.run_json("resend sent.csv", 0)["paid_count"], 1);
    assert_eq!(cluster.get_balance(2), 125);
}

#[test]
fn a_later_row_leaves_the_funds_of_a_split_that_lacks_a_leg() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let [split, purchase] = [(); 2].map(|()| create_transfer_id());
    let rows = format!("{split},0,2,0.50,0,2\n{purchase},0,3,1,,\n");
    cluster
        .directory
        .write_file("sent.csv", format!("id,from,to,amount,leg_index,leg_count\n{rows}"));
    let report = cluster.run_json("resend sent.csv", 1);
    let reasons = [0, 1].map(|index| &report["unpaid"][index]["reason"]);
    assert_eq!(reasons, ["missing_leg", "earlier_row_unpaid"]);
}

/// Forwards each request, and pays `debit` before any resent row.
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
        if matches!(operation, Operation::Ledger(LedgerOperation::Resend { .. })) {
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
fn a_concurrent_debit_leaves_the_id_of_a_resent_transfer_unused() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let [lost, debit] = [2, 4].map(|to| Transfer {
        id: create_transfer_id(),
        from: 0,
        to,
        amount: 100,
        max_fee: 0,
    });
    let proxy = DebitingProxy { client: cluster.client.clone(), debit };
    let resend_transfer = |client: &Client| {
        cluster.block_on(resend_transfers(client, &[lost.into()], &Default::default())).unwrap()
    };
    let client = cluster.block_on(async {
        Client::with_connector(cluster.client.get_map(), Arc::new(proxy)).with_timeout(TIMEOUT)
    });
    assert_eq!(
        resend_transfer(&client),
        [ResendOutcome::Withheld(RejectReason::InsufficientFunds)]
    );
    assert_eq!(cluster.block_on(cluster.client.get_transfer(0, lost.id)).unwrap(), None);
    cluster.run_json("mint --to 0 --amount 1", 0);
    resend_transfer(&cluster.client);
    assert_eq!([0, 2, 4].map(|id| cluster.get_balance(id)), [0, 200, 200]);
}

/// The hold stands for one whose void was lost.
#[test]
fn a_later_row_leaves_the_funds_of_a_payment_that_waits_for_a_void() {
    let cluster = TestCluster::start(INIT_FLAGS);
    let [hold_id, payment, repayment, purchase] = [(); 4].map(|()| create_transfer_id());
    let submit_hold_row = |action, row| {
        let call = cluster.client.submit_hold_rows(action, vec![row], Wait::Saved);
        cluster.block_on(call).unwrap()
    };
    let hold = Hold { id: hold_id, from: 0, to: 1, amount: 50, expires_in_ms: 3_600_000 };
    submit_hold_row(HoldAction::Create, hold.to_row());
    let rows = format!("{payment},0,2,1\n{repayment},2,0,1.50\n{purchase},0,3,0.50\n");
    cluster.directory.write_file("sent.csv", format!("id,from,to,amount\n{rows}"));
    let report = cluster.run_json("resend sent.csv", 1);
    let reasons = [0, 1, 2].map(|index| &report["unpaid"][index]["reason"]);
    assert_eq!(reasons, ["insufficient_funds", "insufficient_funds", "earlier_row_unpaid"]);
    submit_hold_row(HoldAction::Void, create_void_row(0, hold_id));
    assert_eq!(cluster.run_json("resend sent.csv", 0)["paid_count"], 3);
    assert_eq!([0, 2, 3].map(|id| cluster.get_balance(id)), [100, 50, 150]);
}
