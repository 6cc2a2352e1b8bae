//! Payroll against a mock shard, whose clock and refusals a test controls. Time is virtual.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, UNIX_EPOCH};

use bursa_backup::{ResendOutcome, resend_transfers};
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

/// Has a completed batch `jan`, no row of a file and no external id. It sheds every payment.
#[derive(Clone)]
struct MockShard {
    unix_ms: u64,
    recent_since_unix_ms: u64,
    /// Until then, payments get no response.
    silent_until: Instant,
    /// The external ids that were looked up.
    resolved_ids: Arc<Mutex<Vec<String>>>,
    /// The payer's statement.
    debits: Vec<Event>,
    /// Answers the lookup of the given number of ids.
    get_statuses: fn(usize) -> Vec<Option<TransferStatus>>,
    /// Changes the answer to a listing of the batches.
    update_page: Arc<dyn Fn(&mut PayrollPage) + Send + Sync>,
}

impl MockShard {
    fn new() -> Self {
        let recent_since_unix_ms = NOW_UNIX_MS - DAY_MS;
        Self {
            unix_ms: NOW_UNIX_MS,
            recent_since_unix_ms,
            silent_until: Instant::now(),
            resolved_ids: Arc::default(),
            debits: Vec::new(),
            get_statuses: |id_count| vec![None; id_count],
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
        let Request::Shard { operation, .. } = request else {
            return Some(Response::ClusterMap(create_map()));
        };
        match operation {
            Operation::History(HistoryQuery::GetTransfers { ids, .. }) => {
                Some(Response::TransferStatuses((self.get_statuses)(ids.len())))
            }
            Operation::Ledger(LedgerOperation::ResolveExternalIds { external_ids }) => {
                self.resolved_ids.lock().unwrap().extend(external_ids.iter().cloned());
                Some(Response::ResolvedExternalIds(vec![None; external_ids.len()]))
            }
            Operation::Ledger(LedgerOperation::GetAccounts { accounts }) => Some(
                Response::Accounts(accounts.into_iter().map(create_account).map(Some).collect()),
            ),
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
                PayrollAction::Check(_) => {
                    let review = PayrollReview { needs_comparison: true, ..Default::default() };
                    Some(Response::Payroll(PayrollResponse::Review(review.into())))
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

const CUT_UNIX_MS: u64 = NOW_UNIX_MS - 10 * DAY_MS;

fn create_rewind(reopened_unix_ms: u64) -> Rewind {
    let last_entry = Stamp { height: 1, unix_ms: CUT_UNIX_MS };
    Rewind { point: HistoryPoint { last_entry, event_count: 1 }, reopened_unix_ms }
}

fn create_row_id(index: u64) -> TransferId {
    TransferId::from_u64_pair(0x8000, (1 << 63) + index)
}

fn create_debit(id: TransferId, to: AccountId, amount: Amount) -> Event {
    let record = Record { id, amount, ..Record::new(RecordKind::Local, 0, to) };
    let stamp = Stamp { height: 2, unix_ms: NOW_UNIX_MS };
    Event { index: 1, stamp, record, details: Details::NONE }
}

/// An opening would replace the retry's digest, so that the retry could not complete the batch.
#[tokio::test(start_paused = true)]
async fn a_rerun_does_not_open_its_batch_for_rows_that_a_concurrent_retry_has_paid() {
    let get_statuses = |id_count| {
        let create_status = |payee, result| {
            Some(TransferStatus { event: create_debit(create_row_id(payee), payee, 100), result })
        };
        let paid = TransferResult::Credited { fee: 0, sequence: None, replayed: true };
        let rejected =
            TransferResult::Rejected { reason: RejectReason::InsufficientFunds, replayed: true };
        // The second lookup is that of the rejected row's next id.
        if id_count == 2 {
            vec![create_status(1, paid), create_status(2, rejected)]
        } else {
            vec![None]
        }
    };
    let listing_count = AtomicU64::new(0);
    let update_page = Arc::new(move |page: &mut PayrollPage| {
        page.batches[0].is_complete = false;
        page.batches[0].paid.count = listing_count.fetch_add(1, Ordering::Relaxed).min(1);
    });
    let shard = MockShard { get_statuses, update_page, ..MockShard::new() };
    let mut payroll = shard.load_payroll("reference,account,amount\na,1,1.00\nb,2,1.00\n").await;
    let opening = payroll.open_batch(Overrides::default()).await;
    assert!(opening.expect("the mock shard sheds every write").is_empty());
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
async fn a_batch_from_before_the_upgrade_predates_a_rewind_without_a_reopening_time() {
    let upgrade_unix_ms = CUT_UNIX_MS + DAY_MS;
    for (reopened_unix_ms, recorded_unix_ms, refusal_count) in [
        (CUT_UNIX_MS, upgrade_unix_ms, 1),
        (CUT_UNIX_MS, upgrade_unix_ms + 1, 0),
        (CUT_UNIX_MS + 1, upgrade_unix_ms, 0),
    ] {
        let refusals =
            find_refusals(vec![create_debit(create_transfer_id(), 1, 110)], move |page| {
                page.batches = vec![PayrollBatch {
                    name: "jan".into(),
                    recorded_unix_ms,
                    ..Default::default()
                }];
                page.rewinds = vec![create_rewind(reopened_unix_ms)];
                page.unrecorded_until_unix_ms = Some(upgrade_unix_ms);
            });
        assert_eq!(refusals.await.len(), refusal_count, "{reopened_unix_ms}, {recorded_unix_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_batch_is_checked_for_replaced_rows_until_the_rewind_expires() {
    for (guarded_since_unix_ms, refusal_count) in [(CUT_UNIX_MS + 1, 1), (CUT_UNIX_MS + 2, 0)] {
        let refusals =
            find_refusals(vec![create_debit(create_transfer_id(), 1, 100)], move |page| {
                page.batches.clear();
                page.rewinds = vec![create_rewind(CUT_UNIX_MS + 1)];
                page.guarded_since_unix_ms = guarded_since_unix_ms;
            });
        assert_eq!(refusals.await.len(), refusal_count, "{guarded_since_unix_ms}");
    }
}

/// The shard reports the time of the cut as `reopened_unix_ms`, and 0 as `guarded_since_unix_ms`.
#[tokio::test(start_paused = true)]
async fn a_batch_without_a_trace_is_guarded_if_the_cut_of_0_2_0_is_old_or_unknown() {
    let unknown_point = HistoryPoint { last_entry: Stamp::default(), event_count: 0 };
    for point in [create_rewind(CUT_UNIX_MS).point, unknown_point] {
        let refusals =
            find_refusals(vec![create_debit(create_transfer_id(), 1, 100)], move |page| {
                page.batches.clear();
                page.rewinds = vec![Rewind { point, reopened_unix_ms: point.last_entry.unix_ms }];
                page.guarded_since_unix_ms = 0;
            });
        assert_eq!(refusals.await.len(), 1, "{point:?}");
    }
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

/// Resends a row of 1.00 to account 1, whose payer has the payroll debit `debit`.
async fn resend_row(
    debit: Event,
    update_page: impl Fn(&mut PayrollPage) + Send + Sync + 'static,
) -> Vec<ResendOutcome> {
    let update_page = Arc::new(update_page);
    let shard = MockShard { debits: vec![debit], update_page, ..MockShard::new() };
    let client = Client::with_connector(create_map(), Arc::new(shard));
    let transfer = Transfer { id: create_row_id(1), from: 0, to: 1, amount: 100, max_fee: 0 };
    resend_transfers(&client, &[transfer.into()], &Default::default()).await.unwrap()
}

/// A second rewind has lost the batch of the rerun, and has restored its debit over 7 days ago.
#[tokio::test(start_paused = true)]
async fn resend_withholds_a_row_whose_rerun_has_left_only_an_expired_restored_debit() {
    let outcomes = resend_row(create_debit(create_row_id(0), 1, 100), |page| {
        page.batches.clear();
        page.rewinds = vec![create_rewind(CUT_UNIX_MS + 1), create_rewind(CUT_UNIX_MS + 2)];
        page.may_have_batchless_debits = true;
    });
    assert_eq!(outcomes.await, [ResendOutcome::Withheld(RejectReason::PayeeAlreadyPaid)]);
}

/// The listed id stands for one that was paid in a history of which the shard has no record.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the row is sent again")]
async fn known_issue_resend_pays_a_row_that_another_id_paid_over_a_day_before_the_cut() {
    let is_withheld = async |paid_unix_ms| {
        let stamp = Stamp { height: 0, unix_ms: paid_unix_ms };
        let debit = Event { index: 0, stamp, ..create_debit(create_row_id(0), 1, 100) };
        let outcomes = resend_row(debit, move |page| {
            page.batches[0].paid.last_unix_ms = paid_unix_ms;
            page.rewinds = vec![create_rewind(NOW_UNIX_MS)];
        });
        outcomes.await == [ResendOutcome::Withheld(RejectReason::PayeeAlreadyPaid)]
    };
    assert!(is_withheld(CUT_UNIX_MS - DAY_MS).await);
    assert!(is_withheld(CUT_UNIX_MS - DAY_MS - 1).await, "the row is sent again");
}
