//! Payroll against a mock shard, whose clock and refusals a test controls. Time is virtual.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, UNIX_EPOCH};

use bursa_client::{Client, Connection, Connector, DEFAULT_TIMEOUT, create_transfer_id};
use bursa_payroll::{FileOptions, Overrides, PaymentOptions, Payroll, read_rows};
use bursa_protocol::wire::{RequestFrame, ResponseFrame};
use bursa_protocol::*;
use futures::future::BoxFuture;
use tokio::sync::mpsc;
use tokio::time::Instant;

const DAY_MS: u64 = PAYROLL_REPEAT_INTERVAL_MS;

/// The real time, which is also that of the last payment of the recorded batch.
const NOW_UNIX_MS: u64 = 20_000 * DAY_MS;

/// Has a completed batch `jan`, no transfer and no external id. It sheds every payment.
#[derive(Clone)]
struct MockShard {
    unix_ms: u64,
    recent_since_unix_ms: u64,
    /// Until then, payments get no response.
    silent_until: Instant,
    /// The external ids that were looked up.
    resolved_ids: Arc<Mutex<Vec<String>>>,
}

impl MockShard {
    fn new() -> Self {
        let recent_since_unix_ms = NOW_UNIX_MS - DAY_MS;
        Self {
            unix_ms: NOW_UNIX_MS,
            recent_since_unix_ms,
            silent_until: Instant::now(),
            resolved_ids: Arc::default(),
        }
    }

    async fn load_payroll(self, text: &str) -> Payroll {
        let client = Client::with_connector(create_map(), Arc::new(self));
        let file = read_rows(text.as_bytes(), &FileOptions::new(client.get_currency())).unwrap();
        let payer = Account {
            id: 0,
            balance: 1000,
            held: 0,
            frozen: false,
            freeze_version: 0,
            status: AccountStatus::Open,
            external_id: None,
            height: 0,
        };
        let now = UNIX_EPOCH + Duration::from_millis(NOW_UNIX_MS);
        Payroll::load(client, payer, "jan", file, now).await.unwrap()
    }

    fn handle_request(&self, request: Request) -> Option<Response> {
        let Request::Shard { operation, .. } = request else {
            return Some(Response::ClusterMap(create_map()));
        };
        match operation {
            Operation::History(HistoryQuery::GetTransfers { ids, .. }) => {
                Some(Response::TransferStatuses(vec![None; ids.len()]))
            }
            Operation::Ledger(LedgerOperation::ResolveExternalIds { external_ids }) => {
                self.resolved_ids.lock().unwrap().extend(external_ids.iter().cloned());
                Some(Response::ResolvedExternalIds(vec![None; external_ids.len()]))
            }
            Operation::Ledger(LedgerOperation::GetIdPaddings) => {
                Some(Response::IdPaddings(Vec::from_iter(IdPadding::from_external_id("  bob "))))
            }
            Operation::Ledger(LedgerOperation::Payroll(request)) => match request.action {
                PayrollAction::List { .. } => {
                    Some(Response::Payroll(PayrollResponse::Page(self.create_page())))
                }
                _ => (Instant::now() >= self.silent_until)
                    .then_some(Response::Failed(RequestError::Shed { retry_after_ms: 100 })),
            },
            _ => Some(Response::Blocks(Vec::new())),
        }
    }

    fn create_page(&self) -> PayrollPage {
        let mut batch =
            PayrollBatch { name: "jan".into(), is_complete: true, ..Default::default() };
        batch.paid.add_payments(1, 100, NOW_UNIX_MS);
        PayrollPage {
            batches: vec![batch],
            first_recorded_unix_ms: Some(NOW_UNIX_MS),
            unrecorded_until_unix_ms: None,
            has_restored_debits: false,
            restored_count: 0,
            rewinds: Vec::new(),
            guarded_since_unix_ms: 0,
            may_have_batchless_debits: false,
            unix_ms: self.unix_ms,
            recent_since_unix_ms: self.recent_since_unix_ms,
            batch_version: 1,
        }
    }
}

impl Connector for MockShard {
    fn connect(&self, _: NodeId, _: &NodeInfo) -> BoxFuture<'static, io::Result<Connection>> {
        let (requests, mut request_receiver) = mpsc::channel(64);
        let (response_sender, responses) = mpsc::channel(64);
        let shard = self.clone();
        tokio::spawn(async move {
            while let Some(RequestFrame { tag, request, .. }) = request_receiver.recv().await {
                if let Some(response) = shard.handle_request(request) {
                    _ = response_sender.send(ResponseFrame { tag, response }).await;
                }
            }
        });
        Box::pin(async { Ok(Connection { requests, responses }) })
    }
}

fn create_map() -> Arc<ClusterMap> {
    let node = NodeInfo {
        host: "127.0.0.1".into(),
        client_port: 0,
        peer_port: 0,
        zone: None,
        state: NodeState::Active,
    };
    Arc::new(ClusterMap {
        cluster_id: create_transfer_id(),
        version: 1,
        ledger: LedgerConfig::new(1, 500),
        currency_decimals: 2,
        nodes: vec![node],
        placement: vec![vec![0]],
        tokens: Vec::new(),
        archive: None,
        last_backup_unix_ms: None,
    })
}

#[tokio::test(start_paused = true)]
async fn a_row_is_reported_as_overloaded_only_if_every_attempt_was_shed() {
    for (silence, reason) in [(Duration::ZERO, "overloaded"), (DEFAULT_TIMEOUT, "timeout")] {
        let shard = MockShard { silent_until: Instant::now() + silence, ..MockShard::new() };
        let mut payroll = shard.load_payroll("reference,account,amount\na,1,1.00\n").await;
        let stall_timeout = 3 * DEFAULT_TIMEOUT;
        let options = PaymentOptions { max_fee: 0, stall_timeout, allows_repeated_payee: false };
        payroll.pay_rows(options, &false.into(), |_| {}).await.unwrap();
        let result = payroll.get_entries()[0].get_result();
        assert_eq!((result.status, result.reason), ("unknown", Some(reason)));
    }
}

#[tokio::test(start_paused = true)]
async fn the_clock_of_a_shard_ages_a_batch_only_if_its_block_count_agrees() {
    for (recent_since_unix_ms, refusal_count) in [(NOW_UNIX_MS - DAY_MS, 0), (NOW_UNIX_MS + 1, 1)] {
        let unix_ms = NOW_UNIX_MS + 2 * DAY_MS;
        let shard = MockShard { unix_ms, recent_since_unix_ms, ..MockShard::new() };
        let mut payroll = shard.load_payroll("reference,external_id,amount\na,ann,1.00\n").await;
        let refusals = payroll.find_refusals(Overrides::default()).await.unwrap();
        assert_eq!(refusals.len(), refusal_count, "{refusals:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_centered_external_id_is_looked_up_only_with_the_paddings_that_accounts_have() {
    let shard = MockShard::new();
    let text = format!("reference,external_id,amount\na,{:^50},1.00\n", "ann");
    shard.clone().load_payroll(&text).await;
    assert_eq!(*shard.resolved_ids.lock().unwrap(), ["ann", "  ann "]);
}
