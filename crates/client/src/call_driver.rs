//! Runs the attempts of one [`Call`] over the client's connections.

use bursa_budget::{ANONYMOUS_CLIENT, get_client_key};
use bursa_client_core::{
    Attempt, AttemptEnd, Call, CallOptions, CallUpdates, Contradiction, Verdict,
};
use bursa_protocol::{
    LedgerOperation, Operation, RequestError, Response, ShardId, Transfer, TransferResult,
    UnknownReason, Wait,
};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::attempts::{Attempts, RequestEnd};
use crate::error::match_response;
use crate::flow::{Flow, TicketGuard};
use crate::{Client, ClientError, Submission, TransferOutcomes, WriteLog};

/// Wraps the transfers of one request, given with their indexes in the call.
pub type OperationFactory<'a> = &'a (dyn Fn(Vec<Transfer>, &[u32], Wait) -> LedgerOperation + Sync);

struct CallDriver<'a, OnUpdates> {
    client: &'a Client,
    flow: &'a Flow,
    shard: ShardId,
    wait: Wait,
    deadline: Instant,
    create_operation: OperationFactory<'a>,
    on_empty_response: &'a (dyn Fn() + Sync),
    /// Only this task locks it, but its attempts run concurrently.
    state: Mutex<(Call, OnUpdates)>,
    /// Signals that the call has deferred transfers.
    deferral: Notify,
    write_log: WriteLog,
}

/// Returns once every transfer of `submission` has had its last update. Fails with a refusal only
/// if no attempt can have saved anything.
pub async fn run_call(
    client: &Client,
    submission: Submission,
    create_operation: OperationFactory<'_>,
    deadline: Instant,
    on_updates: impl FnMut(CallUpdates),
) -> Result<(), ClientError> {
    run_observed_call(client, submission, create_operation, deadline, on_updates, &|| {}).await
}

/// Like [`run_call`]. A leader's response without results shows that it has taken the transfers,
/// and that all of them wait for their destinations.
pub async fn run_observed_call(
    client: &Client,
    Submission { shard, transfers, wait, resend_count }: Submission,
    create_operation: OperationFactory<'_>,
    deadline: Instant,
    on_updates: impl FnMut(CallUpdates),
    on_empty_response: &(dyn Fn() + Sync),
) -> Result<(), ClientError> {
    let flow = client.get_flow(shard)?;
    let _open_request = client.replica_reader.as_ref().map(|reader| reader.pacer.open_request());
    let options = create_options(client, flow, wait, resend_count, deadline);
    let token = client.caller.map_or(ANONYMOUS_CLIENT, |it| get_client_key(&it.token_digest));
    let (call, guard) = flow.open_call(token, transfers, options);
    let (state, deferral) = (Mutex::new((call, on_updates)), Notify::new());
    let write_log = WriteLog::default();
    let driver = CallDriver {
        client,
        flow,
        shard,
        wait,
        deadline,
        create_operation,
        on_empty_response,
        state,
        deferral,
        write_log,
    };
    if guard.is_light { driver.run_in_sequence().await } else { driver.run().await }
}

/// Like [`run_call`] for one transfer, which bypasses the client's window. For a gateway, whose edge
/// has admitted the transfer, and whose threads would share the window's lock.
pub async fn run_single_call(
    client: &Client,
    transfers: Vec<Transfer>,
    wait: Wait,
    create_operation: OperationFactory<'_>,
) -> Result<TransferOutcomes, ClientError> {
    let (shard, deadline) = (client.get_shard(transfers[0].from), client.get_deadline());
    let flow = client.get_flow(shard)?;
    let _open_request = client.replica_reader.as_ref().map(|reader| reader.pacer.open_request());
    let options = create_options(client, flow, wait, 0, deadline);
    let (mut result, mut retry_after_ms) =
        (TransferResult::Unknown { reason: UnknownReason::Timeout }, 0);
    let on_updates = |CallUpdates { updates, .. }| {
        retry_after_ms = updates.retry_after_ms.max(retry_after_ms);
        result = updates.results.last().map_or(result, |&(_, result)| result);
        if !updates.credited.is_empty() {
            result = result.into_credited();
        }
    };
    CallDriver {
        client,
        flow,
        shard,
        wait,
        deadline,
        create_operation,
        on_empty_response: &|| {},
        state: Mutex::new((Call::new(transfers, options), on_updates)),
        deferral: Notify::new(),
        write_log: WriteLog::default(),
    }
    .run_in_sequence()
    .await?;
    Ok(TransferOutcomes { results: vec![result], retry_after_ms })
}

fn create_options(
    client: &Client,
    flow: &Flow,
    wait: Wait,
    resend_count: usize,
    deadline: Instant,
) -> CallOptions {
    let overload_deadline = flow.get_time() + client.overload_timeout;
    CallOptions { wait, resend_count, deadline: flow.convert_to_time(deadline), overload_deadline }
}

impl<OnUpdates: FnMut(CallUpdates)> CallDriver<'_, OnUpdates> {
    async fn run_in_sequence(&self) -> Result<(), ClientError> {
        while let Some(due) = self.update_call(|call| call.get_next_due()) {
            if !due.is_zero() {
                sleep_until(self.flow.convert_to_instant(due)).await;
            }
            let mut attempt = self.update_call(Call::start_unlimited_attempt);
            match self.send_to_leader(&mut attempt, None).await {
                Ok(end) => self.finish_attempt(attempt, end),
                Err(_) if self.update_call(|call| call.is_done()) => break,
                Err(error) => return self.end_after_error(error),
            }
        }
        Ok(())
    }

    async fn run(&self) -> Result<(), ClientError> {
        let mut attempts = FuturesUnordered::new();
        loop {
            let (started, next_due) =
                self.update_call(|call| (self.flow.start_attempt(call), call.get_next_due()));
            attempts.extend(started.map(|(attempt, ticket)| self.run_attempt(attempt, ticket)));
            if attempts.is_empty() && next_due.is_none() {
                return Ok(());
            }
            let wait_until_due = async {
                match next_due {
                    Some(due) => sleep_until(self.flow.convert_to_instant(due)).await,
                    None => self.deferral.notified().await,
                }
            };
            let result = tokio::select! {
                biased;
                Some(result) = attempts.next() => result,
                () = wait_until_due => continue,
            };
            if let Err(error) = result
                && !self.update_call(|call| call.is_done())
            {
                return self.end_after_error(error);
            }
        }
    }

    fn end_after_error(&self, error: ClientError) -> Result<(), ClientError> {
        match self.write_log.qualify_error(error) {
            ClientError::OutcomeUnknown(_) => {
                self.update_call(Call::abandon_transfers);
                Ok(())
            }
            error => Err(error),
        }
    }

    async fn run_attempt(
        &self,
        mut attempt: Attempt,
        mut ticket: TicketGuard<'_>,
    ) -> Result<(), ClientError> {
        let end = match timeout_at(self.deadline, ticket.wait_for_verdict()).await {
            Ok(Verdict::Send) => self.send_to_leader(&mut attempt, Some(&ticket)).await?,
            Ok(Verdict::Expired) | Err(_) => AttemptEnd::Expired,
        };
        self.finish_attempt(attempt, end);
        Ok(())
    }

    fn finish_attempt(&self, attempt: Attempt, end: AttemptEnd) {
        self.update_call(|call| call.finish_attempt(attempt, end, self.flow.get_time()));
    }

    async fn send_to_leader(
        &self,
        attempt: &mut Attempt,
        ticket: Option<&TicketGuard<'_>>,
    ) -> Result<AttemptEnd, ClientError> {
        let mut requests = Attempts::new(self.client, self.shard, self.deadline, &self.write_log)?;
        loop {
            let transfers = self.update_call(|call| call.create_request(attempt));
            if transfers.is_empty() {
                return Ok(AttemptEnd::Answered);
            }
            let operation = Operation::Ledger((self.create_operation)(
                transfers,
                attempt.get_indexes(),
                self.wait,
            ));
            let on_response = |response| {
                ticket.inspect(|ticket| ticket.record_response(&response));
                self.record_response(attempt, response)
            };
            let is_abandoned = match requests.run_attempt(operation, on_response).await {
                Ok(RequestEnd::Answered) => return Ok(AttemptEnd::Answered),
                Ok(RequestEnd::Shed { retry_after_ms }) => {
                    let response = Response::Failed(RequestError::Shed { retry_after_ms });
                    ticket.inspect(|ticket| ticket.record_response(&response));
                    return Ok(AttemptEnd::Shed { retry_after_ms });
                }
                Ok(end) => end == RequestEnd::Abandoned,
                Err(ClientError::Timeout { reason, .. }) => {
                    // A gateway can give a stalled shard up before the deadline.
                    self.update_call(Call::stop_resending);
                    return Ok(AttemptEnd::TimedOut(reason));
                }
                Err(error) => return Err(error),
            };
            self.update_call(|call| call.record_redirect(attempt, is_abandoned));
        }
    }

    fn record_response(
        &self,
        attempt: &mut Attempt,
        response: Response,
    ) -> Result<(), ClientError> {
        let updates = match_response!(response, Response::Transfers(updates) => updates)?;
        if updates.results.is_empty() {
            (self.on_empty_response)();
        }
        self.update_call(|call| {
            let result = call.record_updates(attempt, updates, self.flow.get_time());
            if call.get_next_due().is_some() {
                self.deferral.notify_one();
            }
            result.map_err(|Contradiction(evidence)| ClientError::Protocol(evidence))
        })
    }

    /// Runs `update`, and passes what it yields on to the caller.
    fn update_call<T>(&self, update: impl FnOnce(&mut Call) -> T) -> T {
        let (call, on_updates) = &mut *self.state.lock();
        let output = update(call);
        while let Some(updates) = call.poll_updates() {
            if updates.is_shed_by_client {
                self.flow.record_shed(updates.updates.results.len());
            }
            on_updates(updates);
        }
        output
    }
}
