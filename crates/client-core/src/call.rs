//! One batch of transfers, with resends that never change what was already reported.

use std::collections::VecDeque;
use std::time::Duration;

use bursa_protocol::{Transfer, TransferResult, TransferUpdates, UnknownReason, Wait};

use crate::admission::Reservation;
use crate::{ClientCore, TicketId};

/// The hint for transfers that the client sheds, or that a node sheds without one.
const RETRY_AFTER_MS: u32 = 100;

/// The delay before a resend doubles between these, unless the hint is longer.
const BACKOFF_MIN: Duration = Duration::from_millis(4);
const BACKOFF_MAX: Duration = Duration::from_millis(250);

/// A resend this close to the deadline would only turn a known outcome into a doubtful one.
const RESEND_TIME_MIN: Duration = Duration::from_millis(50);

/// Replaces the index of a transfer that has left its attempt for a later one.
const DETACHED: u32 = u32::MAX;

/// What the caller has been told about each transfer, over all attempts.
///
/// A transfer is reported as `Unknown` with `Overloaded` only if every attempt of this call was
/// shed, so that the call has saved nothing and never will.
#[derive(Debug)]
pub struct Call {
    transfers: Vec<Transfer>,
    options: CallOptions,
    stages: Vec<Stage>,
    /// The number of stages other than `Done`.
    open_count: usize,
    /// The transfers that wait for `next_due`, in no attempt.
    deferred: Vec<u32>,
    next_due: Duration,
    backoff: Duration,
    output: VecDeque<CallUpdates>,
}

#[derive(Clone, Copy, Debug)]
pub struct CallOptions {
    pub wait: Wait,
    /// How many of the transfers an earlier call has sent. They must be the last ones.
    pub resend_count: usize,
    pub deadline: Duration,
    /// A shed transfer is resent only before this, and is otherwise reported.
    pub overload_deadline: Duration,
}

/// What is new to the caller, with indexes into the call's transfers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CallUpdates {
    pub updates: TransferUpdates,
    /// The client has shed the `Overloaded` results itself.
    pub is_shed_by_client: bool,
}

/// Some of a call's transfers, which are sent to one node after another until a leader answers.
#[derive(Debug)]
pub struct Attempt {
    pub ticket: TicketId,
    /// Maps an index in the request to an index in the call.
    indexes: Vec<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AttemptEnd {
    /// The leader sent its last response.
    Answered,
    /// The ticket got no room in the window.
    Expired,
    /// The node shed the whole request.
    Shed { retry_after_ms: u32 },
    /// The deadline passed.
    TimedOut(UnknownReason),
}

/// Says how a node's response breaks the protocol.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Contradiction(pub String);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Unsent,
    /// Sent before, but no attempt of this call has saved anything.
    Unsaved,
    /// Every earlier attempt either is in the log or can never reach it.
    MaybeSaved,
    /// An earlier attempt may still be saved in the future.
    InDoubt,
    /// Reported as `Saved`, and waiting for the credit.
    Saved,
    Done,
}

/// Why transfers have left their attempt without an outcome.
#[derive(Clone, Copy)]
enum Deferral {
    ShedByClient,
    ShedByNode { retry_after_ms: u32 },
    Unanswered(UnknownReason),
}

impl Call {
    /// For [`Self::start_unlimited_attempt`]. Other calls come from [`ClientCore::open_call`].
    pub fn new(transfers: Vec<Transfer>, options: CallOptions) -> Self {
        let mut stages = vec![Stage::Unsent; transfers.len().saturating_sub(options.resend_count)];
        stages.resize(transfers.len(), Stage::Unsaved);
        let mut call = Self {
            deferred: (0..transfers.len() as u32).collect(),
            open_count: transfers.len(),
            transfers,
            options,
            stages,
            next_due: Duration::ZERO,
            backoff: BACKOFF_MIN,
            output: VecDeque::new(),
        };
        if call.is_done() {
            let updates = TransferUpdates { is_last: true, ..TransferUpdates::default() };
            call.output.push_back(CallUpdates { updates, is_shed_by_client: false });
        }
        call
    }

    pub fn get_length(&self) -> usize {
        self.transfers.len()
    }

    pub fn is_done(&self) -> bool {
        self.open_count == 0
    }

    /// Returns when [`Self::start_attempt`] has work.
    pub fn get_next_due(&self) -> Option<Duration> {
        (!self.deferred.is_empty()).then_some(self.next_due)
    }

    /// Each index appears once in `results` and at most once in `credited`.
    pub fn poll_updates(&mut self) -> Option<CallUpdates> {
        self.output.pop_front()
    }

    /// Queues the due transfers that `core` has room for, and sheds the others.
    pub fn start_attempt(&mut self, core: &mut ClientCore, now: Duration) -> Option<Attempt> {
        self.get_next_due().filter(|&due| due <= now)?;
        let mut indexes = std::mem::take(&mut self.deferred);
        let (mut reservation, mut shed) = (Reservation::default(), Vec::new());
        let admission = core.get_admission_mut();
        indexes.retain(|&index| {
            let payer = self.transfers[index as usize].from;
            let is_resend = self.stages[index as usize] != Stage::Unsent;
            let is_admitted = admission.try_reserve(payer, is_resend, &mut reservation);
            if !is_admitted {
                shed.push(index);
            }
            is_admitted
        });
        self.defer_transfers(shed, Deferral::ShedByClient, now);
        (!indexes.is_empty())
            .then(|| Attempt { ticket: core.queue_ticket(reservation, now), indexes })
    }

    /// Returns an attempt with all deferred transfers, which only the node may shed. The caller has
    /// waited for [`Self::get_next_due`].
    pub fn start_unlimited_attempt(&mut self) -> Attempt {
        Attempt { ticket: TicketId::NONE, indexes: std::mem::take(&mut self.deferred) }
    }

    /// Returns the transfers for the next request of `attempt`.
    pub fn create_request(&self, attempt: &mut Attempt) -> Vec<Transfer> {
        attempt.indexes.retain(|&index| self.is_open(index));
        attempt.indexes.iter().map(|&index| self.transfers[index as usize]).collect()
    }

    /// Records that the last request found no leader. If `is_abandoned`, it had no last response,
    /// so it may still reach one.
    pub fn record_redirect(&mut self, attempt: &Attempt, is_abandoned: bool) {
        let stage = if is_abandoned { Stage::InDoubt } else { Stage::MaybeSaved };
        for &index in attempt.indexes.iter().filter(|&&index| index != DETACHED) {
            self.raise_stage(index, stage);
        }
    }

    pub fn record_updates(
        &mut self,
        attempt: &mut Attempt,
        mut updates: TransferUpdates,
        now: Duration,
    ) -> Result<(), Contradiction> {
        let (mut replayed_credits, mut shed, mut unanswered) = (Vec::new(), Vec::new(), Vec::new());
        let mut unknown_reason = UnknownReason::Timeout;
        // The results are rewritten in place into what is new to the caller.
        let mut kept_count = 0;
        for position in 0..updates.results.len() {
            let (request_index, result) = updates.results[position];
            let index = attempt.get_index(request_index)?;
            match (self.stages[index as usize], result) {
                (Stage::Done, _) => return Err(self.create_contradiction(index, result)),
                // `Incomplete` lasts until the payer has funds, so a resend within this call is futile.
                (stage, TransferResult::Unknown { reason })
                    if reason != UnknownReason::Incomplete || stage == Stage::Saved =>
                {
                    attempt.indexes[request_index as usize] = DETACHED;
                    if reason == UnknownReason::Overloaded {
                        shed.push(index);
                    } else {
                        unknown_reason = reason;
                        unanswered.push(index);
                    }
                }
                (Stage::Saved, TransferResult::Saved { .. }) => {}
                (Stage::Saved, TransferResult::Credited { .. }) => replayed_credits.push(index),
                (Stage::Saved, _) => return Err(self.create_contradiction(index, result)),
                _ => {
                    updates.results[kept_count] = (index, self.accept_first_result(index, result));
                    kept_count += 1;
                }
            }
        }
        updates.results.truncate(kept_count);

        for index in &mut updates.credited {
            *index = attempt.get_index(*index)?;
        }
        updates.credited.append(&mut replayed_credits);
        for &index in &updates.credited {
            if self.stages[index as usize] != Stage::Saved {
                let result = TransferResult::Credited { fee: 0, sequence: None, replayed: false };
                return Err(self.create_contradiction(index, result));
            }
            self.finish_transfer(index);
        }
        let retry_after_ms = std::mem::take(&mut updates.retry_after_ms);
        if !updates.results.is_empty() || !updates.credited.is_empty() {
            self.push_updates(updates, false);
        }
        self.defer_transfers(shed, Deferral::ShedByNode { retry_after_ms }, now);
        self.defer_transfers(unanswered, Deferral::Unanswered(unknown_reason), now);
        Ok(())
    }

    pub fn finish_attempt(&mut self, attempt: Attempt, end: AttemptEnd, now: Duration) {
        let mut indexes = attempt.indexes;
        indexes.retain(|&index| self.is_open(index));
        let deferral = match end {
            AttemptEnd::Answered => Deferral::Unanswered(UnknownReason::Timeout),
            AttemptEnd::Expired => Deferral::ShedByClient,
            AttemptEnd::Shed { retry_after_ms } => Deferral::ShedByNode { retry_after_ms },
            AttemptEnd::TimedOut(reason) => Deferral::Unanswered(reason),
        };
        self.defer_transfers(indexes, deferral, now);
    }

    /// Moves the deadline to the past, so that no further attempt is scheduled.
    pub fn stop_resending(&mut self) {
        self.options.deadline = Duration::ZERO;
    }

    /// Ends the call early. Saved transfers stay so, and those without a result become `Unknown`.
    pub fn abandon_transfers(&mut self) {
        let indexes = (0..self.transfers.len() as u32).filter(|&index| self.is_open(index));
        let indexes = Vec::from_iter(indexes);
        indexes.iter().for_each(|&index| self.raise_stage(index, Stage::InDoubt));
        self.deferred.clear();
        self.report_unknown(indexes, Deferral::Unanswered(UnknownReason::Refused), 0);
    }

    /// Schedules another attempt for `indexes`, or reports them if there is no time for one.
    fn defer_transfers(&mut self, mut indexes: Vec<u32>, deferral: Deferral, now: Duration) {
        let Some(&first_index) = indexes.first() else { return };
        let (stage, retry_after_ms) = match deferral {
            Deferral::ShedByClient => (Stage::Unsent, RETRY_AFTER_MS),
            Deferral::ShedByNode { retry_after_ms: 0 } => (Stage::Unsaved, RETRY_AFTER_MS),
            Deferral::ShedByNode { retry_after_ms } => (Stage::Unsaved, retry_after_ms),
            Deferral::Unanswered(_) => (Stage::InDoubt, 0),
        };
        indexes.iter().for_each(|&index| self.raise_stage(index, stage));

        // The id's random bits keep clients from resending in step.
        let jitter = f64::from(self.transfers[first_index as usize].id.as_u128() as u8) / 1024.0;
        let delay = self.backoff.max(Duration::from_millis(retry_after_ms.into()));
        let due = now + delay.mul_f64(1.0 + jitter);
        let is_shed = !matches!(deferral, Deferral::Unanswered(_));
        if due + RESEND_TIME_MIN > self.options.deadline
            || is_shed && due > self.options.overload_deadline
        {
            return self.report_unknown(indexes, deferral, retry_after_ms);
        }
        self.backoff = BACKOFF_MAX.min(2 * self.backoff);
        self.next_due = self.next_due.max(due);
        self.deferred.append(&mut indexes);
    }

    fn report_unknown(&mut self, indexes: Vec<u32>, deferral: Deferral, retry_after_ms: u32) {
        let mut results = Vec::with_capacity(indexes.len());
        for index in indexes {
            let reason = match (self.stages[index as usize], deferral) {
                (Stage::Saved, _) => None,
                (Stage::Unsent | Stage::Unsaved, _) => Some(UnknownReason::Overloaded),
                (
                    _,
                    Deferral::Unanswered(
                        reason @ (UnknownReason::NoLeader
                        | UnknownReason::Refused
                        | UnknownReason::ShardUnavailable),
                    ),
                ) => Some(reason),
                _ => Some(UnknownReason::Timeout),
            };
            results.extend(reason.map(|reason| (index, TransferResult::Unknown { reason })));
            self.finish_transfer(index);
        }
        let updates = TransferUpdates { results, retry_after_ms, ..TransferUpdates::default() };
        self.push_updates(updates, matches!(deferral, Deferral::ShedByClient));
    }

    fn accept_first_result(&mut self, index: u32, result: TransferResult) -> TransferResult {
        let stage = &mut self.stages[index as usize];
        let reported = match result {
            TransferResult::Saved { .. } if self.options.wait == Wait::Credited => {
                *stage = Stage::Saved;
                return result;
            }
            // The refusal covers only this attempt, and the caller would take it to cover all.
            TransferResult::RetryLater { .. } if *stage == Stage::InDoubt => {
                TransferResult::Unknown { reason: UnknownReason::Timeout }
            }
            _ => result,
        };
        self.finish_transfer(index);
        reported
    }

    fn push_updates(&mut self, updates: TransferUpdates, is_shed_by_client: bool) {
        let updates = TransferUpdates { is_last: self.is_done(), ..updates };
        self.output.push_back(CallUpdates { updates, is_shed_by_client });
    }

    fn is_open(&self, index: u32) -> bool {
        index != DETACHED && self.stages[index as usize] != Stage::Done
    }

    fn raise_stage(&mut self, index: u32, stage: Stage) {
        self.stages[index as usize] = self.stages[index as usize].max(stage);
    }

    fn finish_transfer(&mut self, index: u32) {
        self.stages[index as usize] = Stage::Done;
        self.open_count -= 1;
    }

    #[cold]
    fn create_contradiction(&self, index: u32, result: TransferResult) -> Contradiction {
        let (Transfer { id, from, .. }, status) =
            (self.transfers[index as usize], result.get_status_name());
        Contradiction(format!(
            "status {status} of transfer {id} from account {from} contradicts earlier responses"
        ))
    }
}

impl Attempt {
    /// Returns the index in the call of each transfer that [`Call::create_request`] just returned.
    pub fn get_indexes(&self) -> &[u32] {
        &self.indexes
    }

    fn get_index(&self, request_index: u32) -> Result<u32, Contradiction> {
        let index = self.indexes.get(request_index as usize).filter(|&&index| index != DETACHED);
        index.copied().ok_or_else(|| {
            Contradiction(format!("result index {request_index} is out of range or repeated"))
        })
    }
}
