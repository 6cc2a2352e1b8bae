//! Sends one shard's transfers through the real `ClientCore`, as `bursa bench` does.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bursa_client_core::{
    Attempt, AttemptEnd, Call, CallOptions, CallUpdates, ClientCore, Contradiction, FlowPolicy,
    TicketId, Verdict,
};
use bursa_protocol::{BATCH_LENGTH_MAX, RequestError, Response, Transfer, UnknownReason, Wait};
use bursa_workload::{Batch, SendFilter, Shedder, Source};

use crate::client::RESEND_DELAY;

/// Every time counts from the start of the load.
pub struct Sender {
    pub source: Source,
    core: ClientCore,
    call_timeout: Duration,
    calls: BTreeMap<CallId, OpenCall>,
    next_call: CallId,
    attempts: BTreeMap<TicketId, (CallId, Attempt)>,
    /// Calls that have deferred transfers, by due time.
    deferred_calls: BTreeSet<(Duration, CallId)>,
    /// Attempts that need another request, in order of due time.
    redirected: VecDeque<(Duration, TicketId)>,
}

type CallId = u64;

struct OpenCall {
    call: Call,
    batch: Batch,
    deadline: Duration,
    attempt_count: usize,
}

pub struct TransferRequest {
    pub ticket: TicketId,
    pub transfers: Vec<Transfer>,
    pub timeout: Duration,
}

impl Sender {
    pub fn new(source: Source, policy: FlowPolicy, call_timeout: Duration) -> Self {
        Self {
            source,
            core: ClientCore::new(policy),
            call_timeout,
            calls: BTreeMap::new(),
            next_call: 0,
            attempts: BTreeMap::new(),
            deferred_calls: BTreeSet::new(),
            redirected: VecDeque::new(),
        }
    }

    pub fn get_next_due(&self) -> Option<Duration> {
        let deferred = self.deferred_calls.first().map(|first| first.0);
        let redirected = self.redirected.front().map(|first| first.0);
        [self.source.get_next_due(), deferred, redirected].into_iter().flatten().min()
    }

    /// Offers the core what is due at `now`.
    pub fn offer_due_transfers(&mut self, now: Duration) {
        while let Some((batch, transfers)) = self.take_batch(now) {
            let (resend_count, deadline) = (batch.get_resend_count(), now + self.call_timeout);
            let options = CallOptions {
                wait: Wait::Credited,
                resend_count,
                deadline,
                overload_deadline: now,
            };
            let call = self.core.open_call(transfers, options);
            self.calls.insert(self.next_call, OpenCall { call, batch, deadline, attempt_count: 0 });
            self.advance_call(self.next_call, now);
            self.next_call += 1;
        }
        while let Some(&(_, id)) = self.deferred_calls.first().filter(|first| first.0 <= now) {
            self.deferred_calls.pop_first();
            self.advance_call(id, now);
        }
    }

    /// Returns the next request to send. Call it until `None` after any other call.
    pub fn poll_request(&mut self, now: Duration) -> Option<TransferRequest> {
        loop {
            let redirected = self.redirected.pop_front_if(|first| first.0 <= now);
            let redirected = redirected.map(|(_, ticket)| (ticket, Verdict::Send));
            let (ticket, verdict) = redirected.or_else(|| self.core.poll_ticket(now))?;
            let (id, attempt) = self.attempts.get_mut(&ticket).expect("a ticket has an attempt");
            let OpenCall { call, deadline, .. } = &self.calls[id];
            let end = match (verdict, deadline.checked_sub(now)) {
                (Verdict::Expired, _) => AttemptEnd::Expired,
                (Verdict::Send, None) => AttemptEnd::TimedOut(UnknownReason::NoLeader),
                (Verdict::Send, Some(timeout)) => {
                    let transfers = call.create_request(attempt);
                    return Some(TransferRequest { ticket, transfers, timeout });
                }
            };
            self.finish_attempt(ticket, end, now);
        }
    }

    pub fn record_response(
        &mut self,
        ticket: TicketId,
        response: Response,
        now: Duration,
    ) -> Result<(), Contradiction> {
        self.core.record_response(ticket, &response, now);
        let (id, attempt) = self.attempts.get_mut(&ticket).expect("a request has an attempt");
        let (id, is_last) = (*id, response.is_last());
        let call = &mut self.calls.get_mut(&id).expect("an attempt keeps its call").call;
        let end = match response {
            Response::Transfers(updates) => {
                call.record_updates(attempt, updates, now)?;
                AttemptEnd::Answered
            }
            Response::Failed(RequestError::Shed { retry_after_ms }) => {
                AttemptEnd::Shed { retry_after_ms }
            }
            Response::Failed(RequestError::Overloaded) => AttemptEnd::Shed { retry_after_ms: 0 },
            _ => {
                let is_dropped =
                    matches!(response, Response::Failed(RequestError::NotLeader { .. }));
                call.record_redirect(attempt, !is_dropped);
                self.redirected.push_back((now + RESEND_DELAY, ticket));
                return Ok(());
            }
        };
        match is_last {
            true => self.finish_attempt(ticket, end, now),
            false => self.advance_call(id, now),
        }
        Ok(())
    }

    pub fn finish_attempt(&mut self, ticket: TicketId, end: AttemptEnd, now: Duration) {
        self.core.release_ticket(ticket);
        let (id, attempt) = self.attempts.remove(&ticket).expect("an attempt ends once");
        let open = self.calls.get_mut(&id).expect("an attempt keeps its call");
        open.attempt_count -= 1;
        open.call.finish_attempt(attempt, end, now);
        self.advance_call(id, now);
    }

    fn take_batch(&mut self, now: Duration) -> Option<(Batch, Vec<Transfer>)> {
        let admission = self.core.copy_admission();
        let mut filter =
            admission.map(|mut it| move |payer, is_resend| it.try_admit(payer, is_resend));
        let filter = filter.as_mut().map(|filter| filter as SendFilter<'_>);
        self.source.take_filtered_batch(now, BATCH_LENGTH_MAX, filter)
    }

    /// Starts an attempt if one is due, logs the call's updates, and closes it after the last.
    fn advance_call(&mut self, id: CallId, now: Duration) {
        let Some(open) = self.calls.get_mut(&id) else { return };
        if let Some(attempt) = open.call.start_attempt(&mut self.core, now) {
            open.attempt_count += 1;
            self.attempts.insert(attempt.ticket, (id, attempt));
        }
        while let Some(CallUpdates { updates, is_shed_by_client }) = open.call.poll_updates() {
            let shedder = if is_shed_by_client { Shedder::Client } else { Shedder::Node };
            self.source.record_updates_from(shedder, &mut open.batch, &updates, now);
        }
        if let Some(due) = open.call.get_next_due() {
            self.deferred_calls.insert((due, id));
        } else if open.attempt_count == 0 {
            let OpenCall { call, batch, .. } = self.calls.remove(&id).expect("it was just found");
            self.core.close_call(call.get_length());
            self.source.finish_batch(batch, now);
        }
    }
}
