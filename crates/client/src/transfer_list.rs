//! Sends a list of any length as batches of one shard each.

use std::collections::BTreeMap;
use std::time::Duration;

use bursa_client_core::CallUpdates;
use bursa_protocol::{
    BATCH_LENGTH_MAX, ClusterVersion, Operation, ShardId, Transfer, TransferResult, UnknownReason,
    Wait,
};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use crate::attempts::is_known_to_all_nodes;
use crate::call_driver::{OperationFactory, run_observed_call};
use crate::{Client, ClientError, Submission, TransferOutcomes};

/// A shard's next batch is sent at the first response to the previous one, or after this long.
const FIRST_RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Batch {
    transfers: Vec<Transfer>,
    /// The index in the list of each transfer.
    list_indexes: Vec<u32>,
    record_count: usize,
}

struct ListCall<'a> {
    client: &'a Client,
    wait: Wait,
    deadline: Instant,
    create_operation: OperationFactory<'a>,
    outcomes: Mutex<TransferOutcomes>,
}

/// `get_record_count` and `create_operation` get indexes into `transfers`. Fails with a refusal only
/// if every batch was refused. Otherwise the transfers of the refused batches are `Unknown`, as `Refused`.
pub async fn run_list(
    client: &Client,
    transfers: Vec<Transfer>,
    get_record_count: impl Fn(usize) -> usize,
    wait: Wait,
    create_operation: OperationFactory<'_>,
) -> Result<TransferOutcomes, ClientError> {
    // Otherwise the batches that need no later version would be paid beside the refused ones.
    if transfers.len() > 1 && client.get_map().target_cluster_version < ClusterVersion::LATEST {
        let indexes = Vec::from_iter(0..transfers.len() as u32);
        let operation = Operation::Ledger(create_operation(transfers.clone(), &indexes, wait));
        if !is_known_to_all_nodes(&operation, &client.router) {
            client.clone().check_version(&operation).await?;
        }
    }
    let results = vec![TransferResult::Unknown { reason: UnknownReason::Timeout }; transfers.len()];
    let outcomes = Mutex::new(TransferOutcomes { results, retry_after_ms: 0 });
    let call =
        ListCall { client, wait, deadline: client.get_deadline(), create_operation, outcomes };
    // A gateway's callers do not know each other's transfers.
    let own_transfers = if client.caller.is_none() { &transfers[..] } else { &[] };
    let own_ids = Vec::from_iter(own_transfers.iter().map(|it| (it.from, it.id)));
    let mut runs = Vec::new();
    for (shard, batches) in split_list(client, transfers, get_record_count) {
        let mut turn = None;
        let mut batches = batches.into_iter().peekable();
        while let Some(batch) = batches.next() {
            let (sender, next_turn) = batches.peek().map(|_| oneshot::channel()).unzip();
            runs.push(call.run_batch(
                shard,
                batch,
                std::mem::replace(&mut turn, next_turn),
                sender,
            ));
        }
    }
    let results = join_all(runs).await;
    if !own_ids.is_empty() {
        client.cancel_cache.record_results(&own_ids, &call.outcomes.lock().results);
    }
    let has_outcome = results.iter().any(Result::is_ok);
    let mut errors = results.into_iter().filter_map(Result::err);
    match errors.find(|error| !has_outcome || !matches!(error, ClientError::Request(_))) {
        Some(error) => Err(error),
        None => Ok(call.outcomes.into_inner()),
    }
}

fn split_list(
    client: &Client,
    transfers: Vec<Transfer>,
    get_record_count: impl Fn(usize) -> usize,
) -> BTreeMap<ShardId, Vec<Batch>> {
    let mut batches_by_shard = BTreeMap::<ShardId, Vec<Batch>>::new();
    for (index, transfer) in (0..).zip(transfers) {
        let batches = batches_by_shard.entry(client.get_shard(transfer.from)).or_default();
        let record_count = get_record_count(index as usize);
        if batches.last().is_none_or(|batch| batch.record_count + record_count > BATCH_LENGTH_MAX) {
            batches.push(Batch::default());
        }
        let batch = batches.last_mut().expect("the shard has a batch with room");
        batch.transfers.push(transfer);
        batch.list_indexes.push(index);
        batch.record_count += record_count;
    }
    batches_by_shard
}

impl ListCall<'_> {
    /// Starts once the sender of `turn` is dropped. Drops `next_turn` for the shard's next batch.
    async fn run_batch(
        &self,
        shard: ShardId,
        Batch { transfers, list_indexes, .. }: Batch,
        turn: Option<oneshot::Receiver<()>>,
        next_turn: Option<oneshot::Sender<()>>,
    ) -> Result<(), ClientError> {
        if let Some(turn) = turn {
            let _ = turn.await;
        }
        let has_next_batch = next_turn.is_some();
        let next_turn = Mutex::new(next_turn);
        let release_turn = || drop(next_turn.lock().take());
        let get_list_index = |index: u32| list_indexes[index as usize];
        let create_operation = |transfers, indexes: &[u32], wait| {
            let indexes = Vec::from_iter(indexes.iter().copied().map(get_list_index));
            (self.create_operation)(transfers, &indexes, wait)
        };
        let on_updates = |CallUpdates { updates, .. }| {
            release_turn();
            let TransferOutcomes { results, retry_after_ms } = &mut *self.outcomes.lock();
            *retry_after_ms = updates.retry_after_ms.max(*retry_after_ms);
            for (index, result) in updates.results {
                results[get_list_index(index) as usize] = result;
                self.report_early_result(get_list_index(index), result);
            }
            for index in updates.credited {
                let result = &mut results[get_list_index(index) as usize];
                *result = result.into_credited();
                self.report_early_result(get_list_index(index), *result);
            }
        };
        let submission = Submission { shard, transfers, wait: self.wait, resend_count: 0 };
        let mut call = std::pin::pin!(run_observed_call(
            self.client,
            submission,
            &create_operation,
            self.deadline,
            on_updates,
            &release_turn
        ));
        let result = if has_next_batch
            && let Ok(result) = timeout(FIRST_RESPONSE_TIMEOUT, &mut call).await
        {
            result
        } else {
            release_turn();
            call.await
        };
        if result.is_err() {
            let results = &mut self.outcomes.lock().results;
            let refused = TransferResult::Unknown { reason: UnknownReason::Refused };
            list_indexes.iter().for_each(|&index| results[index as usize] = refused);
        }
        result
    }

    fn report_early_result(&self, index: u32, result: TransferResult) {
        let Some(sender) = &self.client.early_results else { return };
        match (result, self.wait) {
            (TransferResult::Unknown { .. }, _)
            | (TransferResult::Saved { .. }, Wait::Credited) => {}
            // The caller may have left.
            _ => drop(sender.send((index, result))),
        }
    }
}
