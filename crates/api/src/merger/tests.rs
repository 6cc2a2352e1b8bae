use std::io;

use bursa_budget::MemoryBudget;
use bursa_client::{Connection, Connector, DEFAULT_TIMEOUT, create_transfer_id};
use bursa_protocol::wire::{RequestFrame, ResponseFrame};
use bursa_protocol::*;
use futures::future::{BoxFuture, join_all};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::*;

const SHARD_COUNT: u32 = 4;
const BATCH_LENGTH: u64 = 1000;
const RESPONSE_DELAY: Duration = Duration::from_millis(50);

/// A transfer to this account is saved and never credited.
const UNREACHABLE_PAYEE: AccountId = 777;

/// Saves each transfer with its amount as the sequence, and refuses the requests for shard 4.
#[derive(Clone, Default)]
struct MockLeader {
    /// The amounts in each request.
    requests: Arc<Mutex<Vec<Vec<Amount>>>>,
}

impl MockLeader {
    fn create_client(&self) -> Client {
        let (host, state) = (String::new(), NodeState::Active);
        let map = ClusterMap {
            nodes: vec![NodeInfo { host, client_port: 0, peer_port: 0, zone: None, state }],
            placement: vec![vec![0]; SHARD_COUNT as usize + 1],
            ..ClusterMap::new(create_transfer_id(), LedgerConfig::new(SHARD_COUNT + 1, 500))
        };
        Client::with_connector(Arc::new(map), Arc::new(self.clone()))
    }

    fn create_responses(&self, request: &Request) -> Vec<Response> {
        let Some((shard, Operation::Ledger(operation))) = request.get_shard_operation() else {
            return Vec::new();
        };
        let Some(transfers) = operation.get_transfers() else {
            return vec![Response::Blocks(Vec::new())];
        };
        if shard == SHARD_COUNT {
            return vec![Response::Failed(RequestError::Unauthorized)];
        }
        self.requests.lock().push(transfers.iter().map(|transfer| transfer.amount).collect());
        let results = (0..).zip(transfers.iter().map(create_saved)).collect();
        let reachable = (0..).zip(transfers).filter(|(_, it)| it.to != UNREACHABLE_PAYEE);
        let credited = Vec::from_iter(reachable.map(|(index, _)| index));
        let is_last = credited.len() == transfers.len();
        let saves = TransferUpdates { results, ..TransferUpdates::default() };
        let credits = TransferUpdates { results: Vec::new(), credited, is_last, retry_after_ms: 0 };
        [saves, credits].map(Response::Transfers).into()
    }
}

impl Connector for MockLeader {
    fn connect(&self, _: NodeId, _: &NodeInfo) -> BoxFuture<'static, io::Result<Connection>> {
        let (requests, mut frames) = mpsc::channel::<RequestFrame>(64);
        let (sender, responses) = mpsc::channel(64);
        let leader = self.clone();
        tokio::spawn(async move {
            while let Some(RequestFrame { tag, request, .. }) = frames.recv().await {
                let (responses, sender) = (leader.create_responses(&request), sender.clone());
                tokio::spawn(async move {
                    for response in responses {
                        tokio::time::sleep(RESPONSE_DELAY).await;
                        let _ = sender.send(ResponseFrame { tag, response }).await;
                    }
                });
            }
        });
        Box::pin(async { Ok(Connection { requests, responses }) })
    }
}

fn create_saved(transfer: &Transfer) -> TransferResult {
    TransferResult::Saved { fee: 0, sequence: transfer.amount, replayed: false }
}

/// Each amount is unique, and names its batch.
fn create_batches(count: u64) -> Vec<Vec<Transfer>> {
    let create_transfer = |amount| {
        let from = amount % u64::from(SHARD_COUNT);
        Transfer { id: create_transfer_id(), from, to: 9, amount, max_fee: 0 }
    };
    let get_amounts = |batch| batch * BATCH_LENGTH..(batch + 1) * BATCH_LENGTH;
    (0..count).map(|batch| get_amounts(batch).map(create_transfer).collect()).collect()
}

/// Submits all batches at once, for `token_count` tokens in turn. Returns each one's latency too.
async fn submit_batches(
    leader: &MockLeader,
    batches: &[Vec<Transfer>],
    token_count: u8,
) -> Vec<(Result<Vec<TransferResult>, ClientError>, Duration)> {
    let (merger, client) = (Arc::<Merger>::default(), leader.create_client());
    let reservation = Arc::new(MemoryBudget::new(1).add_connection().force_reserve(0));
    let started_at = Instant::now();
    let submit_batch = async |(index, batch): (u8, &Vec<Transfer>)| {
        let (digest, batch) = ([index % token_count; 32], batch.clone());
        let results =
            merger.submit_transfers(&client, (digest, None, Wait::Credited), batch, &reservation);
        (results.await.map(|outcomes| outcomes.results), started_at.elapsed())
    };
    let outcomes = join_all((0..).zip(batches).map(&submit_batch)).await;
    assert!(merger.queues.lock().is_empty());
    outcomes
}

fn create_credits(batch: &[Transfer]) -> Vec<TransferResult> {
    batch.iter().map(|transfer| create_saved(transfer).into_credited()).collect()
}

#[tokio::test(start_paused = true)]
async fn concurrent_batches_of_one_token_share_requests_and_get_their_own_results() {
    let (leader, batches) = (MockLeader::default(), create_batches(78));
    for (batch, (results, _)) in batches.iter().zip(submit_batches(&leader, &batches, 2).await) {
        assert_eq!(results, Ok(create_credits(batch)));
    }
    // Of each token's 39 batches, 7 are sent at once and the rest in two groups of 16.
    let requests = leader.requests.lock();
    assert_eq!(requests.len(), 2 * (7 + 2) * SHARD_COUNT as usize);
    let get_token = |amount: &Amount| amount / BATCH_LENGTH % 2;
    for amounts in requests.iter() {
        assert!(amounts.iter().all(|amount| get_token(amount) == get_token(&amounts[0])));
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_or_failed_batch_does_not_affect_those_merged_with_it() {
    let mut batches = create_batches(12);
    batches[9][5].to = UNREACHABLE_PAYEE;
    batches[10][5].from = SHARD_COUNT.into();
    let outcomes = submit_batches(&MockLeader::default(), &batches, 1).await;
    for (index, (batch, (results, latency))) in batches.iter().zip(outcomes).enumerate() {
        let mut expected = create_credits(batch);
        if index == 9 {
            expected[5] = create_saved(&batch[5]);
        }
        let error = ClientError::from(RequestError::Unauthorized);
        assert_eq!(results, if index == 10 { Err(error) } else { Ok(expected) }, "batch {index}");
        let is_prompt = latency < 10 * RESPONSE_DELAY;
        assert!(if index == 9 { latency >= DEFAULT_TIMEOUT } else { is_prompt }, "batch {index}");
    }
}
