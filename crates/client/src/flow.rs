//! Shares one shard's [`ClientCore`] between the tasks that send to it.

use std::time::Duration;

use bursa_client_core::{
    Admission, Attempt, Call, CallOptions, ClientCore, FlowPolicy, QUEUE_TIMEOUT, TicketId, Verdict,
};
use bursa_protocol::{AdmissionStatus, Response, Transfer};
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

pub struct Flow {
    origin: Instant,
    state: Mutex<FlowState>,
}

struct FlowState {
    core: ClientCore,
    waiters: HashMap<TicketId, oneshot::Sender<Verdict>>,
    /// The transfers of the open calls, by token. Has no zero.
    open_counts: HashMap<u64, usize>,
}

/// Closes a call when it is dropped.
pub struct CallGuard<'a> {
    flow: &'a Flow,
    token: u64,
    transfer_count: usize,
    /// Another token has more than twice as many transfers open. It could fill the window and its queue,
    /// which know only payers, so the call should bypass them. The leader's queue is shared by token.
    pub is_light: bool,
}

/// Releases an attempt's ticket when it is dropped.
pub struct TicketGuard<'a> {
    flow: &'a Flow,
    id: TicketId,
    verdict: oneshot::Receiver<Verdict>,
}

impl Flow {
    pub fn new(policy: FlowPolicy) -> Self {
        let core = ClientCore::new(policy);
        let state = Mutex::new(FlowState {
            core,
            waiters: HashMap::default(),
            open_counts: HashMap::default(),
        });
        Self { origin: Instant::now(), state }
    }

    pub fn get_time(&self) -> Duration {
        self.origin.elapsed()
    }

    pub fn convert_to_time(&self, instant: Instant) -> Duration {
        instant.saturating_duration_since(self.origin)
    }

    pub fn convert_to_instant(&self, time: Duration) -> Instant {
        self.origin + time
    }

    pub fn copy_admission(&self) -> Option<Admission> {
        self.state.lock().core.copy_admission()
    }

    pub fn record_shed(&self, transfer_count: usize) {
        self.state.lock().core.statistics.record_shed(transfer_count, self.get_time());
    }

    pub fn get_status(&self) -> AdmissionStatus {
        self.state.lock().core.statistics.get_status(self.get_time())
    }

    pub fn open_call(
        &self,
        token: u64,
        transfers: Vec<Transfer>,
        options: CallOptions,
    ) -> (Call, CallGuard<'_>) {
        let (mut state, transfer_count) = (self.state.lock(), transfers.len());
        let token_count = state.open_counts.get(&token).unwrap_or(&0) + transfer_count;
        let is_light = state.open_counts.values().any(|&count| count > 2 * token_count);
        state.set_open_count(token, token_count);
        let guard = CallGuard { flow: self, token, transfer_count, is_light };
        (state.core.open_call(transfers, options), guard)
    }

    pub fn start_attempt(&self, call: &mut Call) -> Option<(Attempt, TicketGuard<'_>)> {
        call.get_next_due()?;
        self.update_state(|state, now| {
            let attempt = call.start_attempt(&mut state.core, now)?;
            let ((sender, verdict), id) = (oneshot::channel(), attempt.ticket);
            state.waiters.insert(id, sender);
            Some((attempt, TicketGuard { flow: self, id, verdict }))
        })
    }

    /// Runs `update`, and then wakes the attempts that have a verdict.
    fn update_state<T>(&self, update: impl FnOnce(&mut FlowState, Duration) -> T) -> T {
        let mut state = self.state.lock();
        let now = self.get_time();
        let output = update(&mut state, now);
        while let Some((id, verdict)) = state.core.poll_ticket(now) {
            let waiter = state.waiters.remove(&id).expect("a queued ticket has a waiter");
            // The receiver outlives its entry in `waiters`.
            let _ = waiter.send(verdict);
        }
        output
    }
}

impl FlowState {
    fn set_open_count(&mut self, token: u64, count: usize) {
        match count {
            0 => self.open_counts.remove(&token),
            _ => self.open_counts.insert(token, count),
        };
    }
}

impl TicketGuard<'_> {
    pub async fn wait_for_verdict(&mut self) -> Verdict {
        loop {
            match timeout(QUEUE_TIMEOUT, &mut self.verdict).await {
                Ok(verdict) => return verdict.expect("a waiter is removed only with a verdict"),
                // A silent shard causes no other update that would expire the ticket.
                Err(_) => self.flow.update_state(|_, _| {}),
            }
        }
    }

    pub fn record_response(&self, response: &Response) {
        self.flow.update_state(|state, now| state.core.record_response(self.id, response, now));
    }
}

impl Drop for TicketGuard<'_> {
    fn drop(&mut self) {
        self.flow.update_state(|state, _| {
            state.waiters.remove(&self.id);
            state.core.release_ticket(self.id);
        });
    }
}

impl Drop for CallGuard<'_> {
    fn drop(&mut self) {
        let mut state = self.flow.state.lock();
        let token_count = state.open_counts.get(&self.token).unwrap_or(&0) - self.transfer_count;
        state.set_open_count(self.token, token_count);
        state.core.close_call(self.transfer_count);
    }
}
