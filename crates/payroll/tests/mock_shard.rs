//! Payroll against a mock shard, whose clock and refusals a test controls. Time is virtual.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, UNIX_EPOCH};

use bursa_client::{Client, Connection, Connector, DEFAULT_TIMEOUT, create_transfer_id};
use bursa_payroll::{
    Draft, DraftError, DraftRow, FileOptions, MemoryLimit, Overrides, Payee, PaymentOptions,
    Payroll, encode_page, read_rows,
};
use bursa_protocol::wire::{RequestFrame, ResponseFrame};
use bursa_protocol::*;
use futures::future::BoxFuture;
use tokio::sync::mpsc;
use tokio::time::Instant;

const DAY_MS: u64 = PAYROLL_REPEAT_INTERVAL_MS;

/// The real time, which is also that of the last payment of the recorded batch.
const NOW_UNIX_MS: u64 = 20_000 * DAY_MS;

const SILENT_PAYEE: AccountId = 999_999;

/// Has a completed batch `jan`, no row of a file and no external id. It starts no run.
#[derive(Clone)]
struct MockShard {
    unix_ms: u64,
    recent_since_unix_ms: u64,
    /// Whether it answers the upload of a run's payments.
    stores_payments: bool,
    /// Until then, the start of a run gets no response. Afterwards it is shed.
    silent_until: Instant,
    /// The external ids that were looked up.
    resolved_ids: Arc<Mutex<Vec<String>>>,
    /// The payer's statement.
    debits: Vec<Event>,
    /// The only page of the draft of the batch.
    draft_page: Option<DraftPage>,
    /// The length of each lookup of transfers.
    lookup_lengths: Arc<Mutex<Vec<usize>>>,
    /// Changes the answer to a listing of the batches.
    update_page: Arc<dyn Fn(&mut PayrollPage) + Send + Sync>,
}

impl MockShard {
    fn new() -> Self {
        let recent_since_unix_ms = NOW_UNIX_MS - DAY_MS;
        Self {
            unix_ms: NOW_UNIX_MS,
            recent_since_unix_ms,
            stores_payments: true,
            silent_until: Instant::now(),
            resolved_ids: Arc::default(),
            debits: Vec::new(),
            draft_page: None,
            lookup_lengths: Arc::default(),
            update_page: Arc::new(|_| {}),
        }
    }

    async fn load_payroll(self, text: &str) -> Payroll {
        let client = Client::with_connector(create_map(), Arc::new(self));
        let file = read_rows(text.as_bytes(), &FileOptions::new(client.get_currency())).unwrap();
        let now = UNIX_EPOCH + Duration::from_millis(NOW_UNIX_MS);
        Payroll::load(client, create_account(0), "jan", file, now).await.unwrap()
    }

    fn handle_request(&self, request: Request) -> Option<Response> {
        let (Request::Shard { shard, operation } | Request::Forwarded { shard, operation, .. }) =
            request
        else {
            return Some(Response::ClusterMap(create_map()));
        };
        if shard > 0 {
            return None;
        }
        match operation {
            Operation::History(HistoryQuery::GetTransfers { ids, .. }) => {
                self.lookup_lengths.lock().unwrap().push(ids.len());
                Some(Response::TransferStatuses(vec![None; ids.len()]))
            }
            Operation::Ledger(LedgerOperation::ResolveExternalIds { external_ids }) => {
                self.resolved_ids.lock().unwrap().extend(external_ids.iter().cloned());
                Some(Response::ResolvedExternalIds(vec![None; external_ids.len()]))
            }
            Operation::Ledger(LedgerOperation::GetAccounts { accounts }) => Some(
                Response::Accounts(accounts.into_iter().map(create_account).map(Some).collect()),
            ),
            // It stands for a shard that is down.
            Operation::Ledger(LedgerOperation::ResolveAccounts { accounts })
                if accounts == [SILENT_PAYEE] =>
            {
                None
            }
            Operation::Ledger(LedgerOperation::ResolveAccounts { accounts }) => {
                Some(Response::AccountStatuses(vec![None; accounts.len()]))
            }
            Operation::Ledger(LedgerOperation::GetLimits { accounts }) => {
                Some(Response::Limits(vec![None; accounts.len()]))
            }
            Operation::GetShardStatus => Some(Response::ShardStatus(Box::new(ShardStatus {
                shard: 0,
                leader: 0,
                term: 1,
                event_count: 0,
                summary: ShardSummary::default(),
                members: Vec::new(),
                pairs: Vec::new(),
            }))),
            Operation::History(HistoryQuery::GetAnchoredStatement { .. }) => {
                let next_cursor = StatementCursor { event_index: 0, balance: 0 };
                let events = self.debits.clone();
                let page = Some(StatementPage { opening_balance: 0, events, next_cursor });
                let statement = AnchoredStatement { start_stamp: None, page, end_stamp: None };
                Some(Response::AnchoredStatement(statement.into()))
            }
            Operation::Ledger(LedgerOperation::GetIdPaddings) => {
                Some(Response::IdPaddings(Vec::from_iter(IdPadding::from_external_id("  bob "))))
            }
            Operation::Ledger(LedgerOperation::Payroll(request)) => match request.action {
                PayrollAction::List { .. } => {
                    let mut page = self.create_page();
                    (self.update_page)(&mut page);
                    Some(Response::Payroll(PayrollResponse::Page(page)))
                }
                PayrollAction::Check { .. } => {
                    let review = PayrollReview { needs_comparison: true, ..Default::default() };
                    Some(Response::Payroll(PayrollResponse::Review(review.into())))
                }
                _ => None,
            },
            Operation::Ledger(LedgerOperation::PayrollRun(request)) => match request.action {
                RunAction::Start(_) => (Instant::now() >= self.silent_until)
                    .then_some(Response::Failed(RequestError::Shed { retry_after_ms: 100 })),
                RunAction::StorePayments { .. } if !self.stores_payments => None,
                RunAction::ReadDraftPages { .. } => {
                    let pages = vec![(0, self.draft_page.clone()?)];
                    let response =
                        PayrollResponse::DraftPages { version: 1, pages, next_index: None };
                    Some(Response::Payroll(response))
                }
                _ => Some(Response::Payroll(PayrollResponse::Status(self.create_status().into()))),
            },
            _ => Some(Response::Blocks(Vec::new())),
        }
    }

    fn create_status(&self) -> PayrollStatus {
        let draft = self.draft_page.as_ref().map(|&DraftPage { total, .. }| DraftSummary {
            terms: DraftTerms {
                row_count: total.row_count,
                expected_total: total.amount as Amount,
                ..Default::default()
            },
            stage: DraftStage::Open,
            version: 1,
            uploaded: total,
            revision: 1,
            change_revision: 1,
            commit_revision: 0,
        });
        PayrollStatus { draft, ..Default::default() }
    }

    /// Returns a draft with `row_count` rows, whose calls may take `limit`.
    fn create_draft(
        mut self,
        row_count: u64,
        reference_bytes: usize,
        limit: &MemoryLimit,
    ) -> Draft {
        let rows = (1..=row_count).map(|payee| DraftRow {
            reference: format!("{:x<reference_bytes$}", format!("E{payee}-")).into(),
            payee: Payee::Account(payee),
            amount: 1,
        });
        self.draft_page = Some(encode_page(&Vec::from_iter(rows)).unwrap());
        let client = Client::with_connector(create_map(), Arc::new(self));
        Draft::new(&client, 0, "jan").with_memory_limit(limit.clone())
    }

    fn create_page(&self) -> PayrollPage {
        let mut batch =
            PayrollBatch { name: "jan".into(), is_complete: true, ..Default::default() };
        batch.paid.add_payments(1, 100, NOW_UNIX_MS);
        PayrollPage {
            batches: vec![batch],
            first_recorded_unix_ms: Some(NOW_UNIX_MS),
            unix_ms: self.unix_ms,
            recent_since_unix_ms: self.recent_since_unix_ms,
            batch_version: 1,
            batch_active_unix_ms: NOW_UNIX_MS,
            ..Default::default()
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

fn create_account(id: AccountId) -> Account {
    Account {
        id,
        balance: 1000,
        held: 0,
        debt: 0,
        frozen: false,
        freeze_version: 0,
        status: AccountStatus::Open,
        external_id: None,
        group: None,
        height: 0,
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
        nodes: vec![node],
        placement: vec![vec![0]],
        ..ClusterMap::new(create_transfer_id(), LedgerConfig::new(1, 500))
    })
}

#[tokio::test(start_paused = true)]
async fn a_row_is_reported_as_unknown_only_once_its_start_is_sent_and_as_overloaded_if_that_was_shed()
 {
    for (stores_payments, silence, expected) in [
        (false, Duration::ZERO, ("pending", None)),
        (true, Duration::ZERO, ("unknown", Some("overloaded"))),
        (true, DEFAULT_TIMEOUT, ("unknown", Some("timeout"))),
    ] {
        let silent_until = Instant::now() + silence;
        let shard = MockShard { stores_payments, silent_until, ..MockShard::new() };
        let mut payroll = shard.load_payroll("reference,account,amount\na,1,1.00\n").await;
        let (stall_timeout, overrides) = (3 * DEFAULT_TIMEOUT, Overrides::default());
        let options = PaymentOptions { max_fee: 0, stall_timeout, overrides };
        payroll.pay_rows(options, &false.into(), |_| {}).await.unwrap_err();
        let result = payroll.get_entries()[0].get_result();
        assert_eq!((result.status, result.reason), expected);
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

fn create_row_id(index: u64) -> TransferId {
    TransferId::from_u64_pair(0x8000, (1 << 63) + index)
}

fn create_debit(id: TransferId, to: AccountId, amount: Amount) -> Event {
    let record = Record { id, amount, ..Record::new(RecordKind::Local, 0, to) };
    let stamp = Stamp { height: 2, unix_ms: NOW_UNIX_MS };
    Event { index: 1, stamp, record, details: Details::NONE }
}

/// Returns the reasons to refuse a payment of 1.00 to each of the accounts 1 and 2.
async fn find_refusals(
    debits: Vec<Event>,
    update_page: impl Fn(&mut PayrollPage) + Send + Sync + 'static,
) -> Vec<String> {
    let shard = MockShard { debits, update_page: Arc::new(update_page), ..MockShard::new() };
    let mut payroll = shard.load_payroll("reference,account,amount\na,1,1.00\nb,2,1.00\n").await;
    let refusals = payroll.find_refusals(Overrides::default()).await.unwrap();
    refusals.into_iter().map(|problem| problem.message).collect()
}

#[tokio::test(start_paused = true)]
async fn an_unrecorded_batch_is_guarded_if_the_next_one_follows_without_a_pause() {
    let debits = (1..=10).map(|payee| create_debit(create_row_id(payee), payee, 100)).collect();
    let refusals = find_refusals(debits, |page| {
        page.batches.clear();
        page.unrecorded_until_unix_ms = Some(NOW_UNIX_MS);
    });
    assert!(refusals.await[0].contains("as an unrecorded batch"));
}

/// The digests that versions 0.2.0 and 0.3.0 record for the file of [`find_refusals`].
const FORMER_DIGESTS: [&str; 2] = [
    "f370e64bbcb7c6573c4ee5fa35587ac8f15fd20c79ca43cb4abcd3e945641545",
    "f370e64bbcb7c6573c4ee5fa35587ac8790ed673fc626881436c94c6a3429eda",
];

#[tokio::test(start_paused = true)]
async fn a_file_that_an_earlier_version_recorded_is_resumed_after_a_day() {
    let other_digest = "0".repeat(64);
    for (hex, refusal_count) in [(FORMER_DIGESTS[0], 0), (FORMER_DIGESTS[1], 0), (&other_digest, 1)]
    {
        let digest = std::array::from_fn(|it| u8::from_str_radix(&hex[2 * it..][..2], 16).unwrap());
        let refusals = find_refusals(Vec::new(), move |page| {
            page.batches = vec![PayrollBatch { name: "jan".into(), ..Default::default() }];
            (page.batch_digests, page.batch_active_unix_ms) =
                (vec![digest], NOW_UNIX_MS - 2 * DAY_MS);
        });
        assert_eq!(refusals.await.len(), refusal_count, "{hex}");
    }
}

fn create_limit(row_count: u64) -> MemoryLimit {
    MemoryLimit::new(MemoryLimit::get_commit_bytes(row_count, 64 * row_count + 4096))
}

#[tokio::test(start_paused = true)]
async fn long_references_are_charged_before_a_draft_is_checked() {
    for (reference_bytes, is_exceeded) in [(16, false), (3000, true)] {
        let (shard, limit) = (MockShard::new(), create_limit(1000));
        let draft = shard.clone().create_draft(1000, reference_bytes, &limit);
        let overrides = Overrides { allows_same_content: true, ..Overrides::default() };
        draft.commit(overrides).await.unwrap_err();
        assert_eq!(limit.get_required_bytes().is_some(), is_exceeded);
        assert_eq!(shard.lookup_lengths.lock().unwrap().is_empty(), is_exceeded);
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_for_later_ids_is_charged_before_it_starts() {
    let update_page = Arc::new(|page: &mut PayrollPage| page.may_have_batchless_debits = true);
    let (shard, limit) = (MockShard { update_page, ..MockShard::new() }, create_limit(8));
    shard.clone().create_draft(8, 8, &limit).read_results(0, 8).await.unwrap_err();
    assert_eq!(*shard.lookup_lengths.lock().unwrap(), [8]);

    let limit = MemoryLimit::new(limit.get_required_bytes().unwrap());
    let (results, _) = shard.create_draft(8, 8, &limit).read_results(0, 8).await.unwrap();
    assert_eq!(results.len(), 8);
}

#[tokio::test(start_paused = true)]
async fn unrecorded_debits_are_charged_and_only_the_first_problems_are_described() {
    let debits = (1..=1000).map(|index| create_debit(create_row_id(index), 5000, 7)).collect();
    let update_page = Arc::new(|page: &mut PayrollPage| {
        page.batches.clear();
        page.unrecorded_until_unix_ms = Some(NOW_UNIX_MS);
    });
    let (shard, limit) = (MockShard { debits, update_page, ..MockShard::new() }, create_limit(300));
    shard.clone().create_draft(300, 8, &limit).commit(Overrides::default()).await.unwrap_err();

    let limit = MemoryLimit::new(limit.get_required_bytes().unwrap());
    match shard.create_draft(300, 8, &limit).commit(Overrides::default()).await {
        Err(DraftError::Problems { first_problems, problem_count: 300 }) => {
            assert_eq!(first_problems.len(), 100);
            assert_eq!(first_problems[99].message, "account 100 does not exist");
        }
        result => panic!("{result:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_shard_delays_the_check_of_payees_by_under_half_of_the_timeout() {
    let text = format!("reference,account,amount\na,{SILENT_PAYEE},1.00\n");
    let (mut payroll, start) = (MockShard::new().load_payroll(&text).await, Instant::now());
    assert_eq!(payroll.find_problems().await.unwrap(), []);
    assert_eq!(payroll.get_unavailable_shards().len(), 1);
    assert!(start.elapsed() < DEFAULT_TIMEOUT / 2, "{:?} of virtual time", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_the_gateway_gives_up_early_does_not_count_as_down_sooner() {
    let (placement, ledger) = (vec![vec![0]; 2], LedgerConfig::new(2, 500));
    let map =
        Arc::new(ClusterMap { placement, ledger, version: 9, ..ClusterMap::clone(&create_map()) });
    let caller = Caller { token_digest: [2; 32], map_version: 1, connection_id: 0 };
    let (budget, memory) =
        (bursa_budget::MemoryBudget::new(16 << 20), (bursa_budget::MemoryClass::Page, 1 << 20));
    // Other requests fill the share of shard 1.
    let token = bursa_budget::get_client_key(&caller.token_digest);
    let _charges = Vec::from_iter((0..64).map_while(|_| budget.charge_stall(token, 1, memory)));
    let client = Client::with_connector(map, Arc::new(MockShard::new()))
        .with_budget(budget)
        .with_held_memory(memory.0, memory.1)
        .with_caller(caller);
    let start = Instant::now();
    client.resolve_accounts(vec![SILENT_PAYEE]).await.unwrap_err();
    assert!(start.elapsed() < Duration::from_secs(2), "{:?} of virtual time", start.elapsed());

    let text = format!("reference,account,amount\na,{SILENT_PAYEE},1.00\n");
    let file = read_rows(text.as_bytes(), &FileOptions::new(client.get_currency())).unwrap();
    let now = UNIX_EPOCH + Duration::from_millis(NOW_UNIX_MS);
    let mut payroll = Payroll::load(client, create_account(0), "jan", file, now).await.unwrap();
    let start = Instant::now();
    assert_eq!(payroll.find_problems().await.unwrap(), []);
    assert!(start.elapsed() > Duration::from_millis(3900), "{:?} of virtual time", start.elapsed());
}
