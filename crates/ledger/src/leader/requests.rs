//! Transfer requests that still have results to report.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bursa_protocol::{
    AccountId, BATCH_LENGTH_MAX, FundsBound, HoldAction, Response, RowBounds, ShardId,
    TransferDetails, TransferResult, TransferUpdates, UnknownReason, Wait,
};

use super::RequestId;
use crate::TokenKey;
use crate::early_credits::{CreditState, EarlyCredits};
use crate::ledger::Ledger;
use crate::pair::{push_with_prefetch, trim_capacity};
use crate::payroll::claims::BatchTag;
use crate::sparse_table::SparseTable;
use crate::transactions::TransactionWatchers;

/// Beyond this many transfers that await their credit, further ones are left at `Saved`.
const WATCHER_COUNT_MAX: usize = 1 << 22;

/// A request that awaits more credits gets no response for each destination's feedback.
const EARLY_UNCREDITED_COUNT_MAX: usize = 16;

const UNCERTAIN_RESULT: TransferResult = TransferResult::Unknown { reason: UnknownReason::Timeout };

/// Collects results while an entry is built.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct OpenRequests {
    /// Indexed by `serial - first_serial`. Deadlines ascend.
    requests: VecDeque<Option<Box<OpenRequest>>>,
    first_serial: u64,
    updated_serials: Vec<u64>,
    /// Indexed by destination.
    watchers: SparseTable<Watchers>,
    watcher_count: usize,
    /// The open requests that pay rows of a payroll batch, by serial.
    batch_tags: BTreeMap<u64, Arc<BatchTag>>,
    /// Of the requests with details and with undecided transfers, by serial.
    details: BTreeMap<u64, Vec<TransferDetails>>,
    /// Of the resends with undecided rows, by serial.
    bounds: BTreeMap<u64, Vec<RowBounds>>,
    transaction_watchers: TransactionWatchers,
    /// The open requests whose rows are of holds, by serial, each with its token.
    hold_actions: BTreeMap<u64, (HoldAction, Option<TokenKey>)>,
    pub early_credits: EarlyCredits,
    /// The `Saved` results of resends whose credit is uncertain. Each is watched, and not reported.
    withheld_results: BTreeMap<Slot, TransferResult>,
}

/// One transfer of one open request. One word, so that a watcher is passed in registers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Slot(u64);

impl Slot {
    #[inline]
    pub fn new(serial: u64, index: usize) -> Self {
        Self(serial * BATCH_LENGTH_MAX as u64 + index as u64)
    }

    #[inline]
    pub fn get_serial(self) -> u64 {
        self.0 / BATCH_LENGTH_MAX as u64
    }

    #[inline]
    fn get_index(self) -> u32 {
        (self.0 % BATCH_LENGTH_MAX as u64) as u32
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct OpenRequest {
    id: RequestId,
    wait: Wait,
    deadline_height: u64,
    /// No undecided transfer's id is settled before this event.
    first_event: u64,
    undecided_count: usize,
    uncredited_count: usize,
    updates: TransferUpdates,
    is_updated: bool,
    /// The first response is sent even if it is empty, because it returns the sender's flow-control
    /// permits. Transfers that only wait for their destination then block no others.
    has_response: bool,
}

impl std::hash::Hash for OpenRequest {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        (self.id, self.undecided_count, self.uncredited_count, &self.updates.results).hash(state);
    }
}

/// The transfers that await a credit from one destination, with their sequences.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Watchers {
    queue: VecDeque<(u64, Slot)>,
    /// Resent transfers, which do not come in the order of their sequences.
    replayed: BTreeSet<(u64, Slot)>,
}

impl OpenRequests {
    pub fn new(ledger: &Ledger) -> Self {
        Self {
            early_credits: EarlyCredits::new(ledger),
            withheld_results: BTreeMap::new(),
            requests: VecDeque::new(),
            first_serial: 0,
            updated_serials: Vec::new(),
            watchers: SparseTable::default(),
            watcher_count: 0,
            batch_tags: BTreeMap::new(),
            hold_actions: BTreeMap::new(),
            details: BTreeMap::new(),
            bounds: BTreeMap::new(),
            transaction_watchers: TransactionWatchers::default(),
        }
    }

    /// Returns the serial of the new request, which stops waiting for credits at `deadline_height`.
    pub fn open(
        &mut self,
        id: RequestId,
        wait: Wait,
        length: usize,
        deadline_height: u64,
        first_event: u64,
    ) -> u64 {
        assert!(length <= BATCH_LENGTH_MAX, "a request has {length} transfers");
        let serial = self.first_serial + self.requests.len() as u64;
        self.requests.push_back(Some(Box::new(OpenRequest {
            id,
            wait,
            deadline_height,
            first_event,
            undecided_count: length,
            uncredited_count: 0,
            updates: TransferUpdates { results: Vec::with_capacity(length), ..Default::default() },
            is_updated: true,
            has_response: false,
        })));
        self.updated_serials.push(serial);
        serial
    }

    /// Returns the first event that may have settled the id of one of the undecided `slots`.
    pub fn get_first_event(&self, slots: impl Iterator<Item = Slot>) -> u64 {
        let get_request =
            |slot: Slot| self.requests[(slot.get_serial() - self.first_serial) as usize].as_ref();
        slots.filter_map(get_request).map(|request| request.first_event).min().unwrap_or(u64::MAX)
    }

    /// Returns the same for all undecided transfers.
    pub fn get_first_pinned_event(&self) -> Option<u64> {
        let undecided =
            self.requests.iter().flatten().filter(|request| request.undecided_count > 0);
        undecided.map(|request| request.first_event).min()
    }

    /// Returns a serial below which no request has an undecided transfer.
    pub fn get_first_undecided_serial(&self) -> u64 {
        let is_decided = |request: &&Option<Box<OpenRequest>>| {
            request.as_ref().is_none_or(|request| request.undecided_count == 0)
        };
        self.first_serial + self.requests.iter().take_while(is_decided).count() as u64
    }

    /// `details` is empty, or has one element per transfer.
    pub fn set_details(&mut self, serial: u64, details: Vec<TransferDetails>) {
        if !details.is_empty() {
            self.details.insert(serial, details);
        }
    }

    #[inline]
    pub fn has_details(&self) -> bool {
        !self.details.is_empty()
    }

    pub fn get_details(&self, slot: Slot) -> Option<&TransferDetails> {
        Some(&self.details.get(&slot.get_serial())?[slot.get_index() as usize])
    }

    /// Makes `serial` a resend. `bounds` has one element per row.
    pub fn set_bounds(&mut self, serial: u64, bounds: Vec<RowBounds>) {
        self.bounds.insert(serial, bounds);
    }

    #[inline]
    pub fn is_resend(&self, slot: Slot) -> bool {
        self.bounds.contains_key(&slot.get_serial())
    }

    /// `slot` must be an undecided row of a resend.
    pub fn get_bounds(&self, slot: Slot) -> &[(AccountId, FundsBound)] {
        &self.bounds[&slot.get_serial()][slot.get_index() as usize].0
    }

    /// Returns the results of the open request `serial` that no response has taken yet.
    pub fn get_results(&self, serial: u64) -> &[(u32, TransferResult)] {
        let request = self.requests[(serial - self.first_serial) as usize].as_ref();
        &request.expect("the request is open").updates.results
    }

    pub fn set_batch_tag(&mut self, serial: u64, tag: Arc<BatchTag>) {
        self.batch_tags.insert(serial, tag);
    }

    pub fn has_batch_tags(&self) -> bool {
        !self.batch_tags.is_empty()
    }

    pub fn get_batch_tag(&self, slot: Slot) -> Option<Arc<BatchTag>> {
        self.batch_tags.get(&slot.get_serial()).cloned()
    }

    /// Removes the results of `serial` that no response has taken yet.
    pub fn take_results(&mut self, serial: u64) -> Vec<(u32, TransferResult)> {
        let index = serial.checked_sub(self.first_serial);
        let request = index.and_then(|index| self.requests.get_mut(index as usize)?.as_mut());
        request.map(|request| std::mem::take(&mut request.updates.results)).unwrap_or_default()
    }

    pub fn set_hold_action(&mut self, serial: u64, action: HoldAction, token: Option<TokenKey>) {
        self.hold_actions.insert(serial, (action, token));
    }

    pub fn get_hold_token(&self, slot: Slot) -> Option<TokenKey> {
        self.hold_actions.get(&slot.get_serial())?.1
    }

    /// Returns the action of the first of `slots`, and how many slots in a row have it.
    pub fn get_action_run(
        &self,
        slots: impl ExactSizeIterator<Item = Slot>,
    ) -> (Option<HoldAction>, usize) {
        if self.hold_actions.is_empty() {
            return (None, slots.len());
        }
        let mut actions =
            slots.map(|slot| self.hold_actions.get(&slot.get_serial()).map(|it| it.0));
        let first = actions.next().flatten();
        (first, 1 + actions.take_while(|&action| action == first).count())
    }

    /// Returns the request, and includes it in the next responses.
    #[inline(always)]
    fn get_for_update(&mut self, serial: u64) -> &mut OpenRequest {
        let request = self.requests[(serial - self.first_serial) as usize].as_mut();
        let request = request.expect("a request stays open while a slot refers to it");
        if !std::mem::replace(&mut request.is_updated, true) {
            self.updated_serials.push(serial);
        }
        request
    }

    #[inline(always)]
    pub fn report_result(&mut self, slot: Slot, result: TransferResult, destination: ShardId) {
        if let TransferResult::Saved { sequence, replayed: true, .. } = result
            && self.early_credits.get_state(destination, sequence) != CreditState::Pending
        {
            return self.report_transaction_result(slot, result, &[(destination, sequence)]);
        }
        let can_watch = self.watcher_count < WATCHER_COUNT_MAX;
        let request = self.get_for_update(slot.get_serial());
        request.updates.results.push((slot.get_index(), result));
        request.undecided_count -= 1;
        if let TransferResult::Saved { sequence, replayed, .. } = result
            && request.wait == Wait::Credited
            && can_watch
        {
            request.uncredited_count += 1;
            let watchers = self.watchers.get_or_insert_with(destination, Watchers::default);
            if replayed {
                watchers.replayed.insert((sequence, slot));
            } else {
                push_with_prefetch(&mut watchers.queue, (sequence, slot));
            }
            self.watcher_count += 1;
        }
    }

    /// `receipts` has the destination and the sequence of each leg that is not acknowledged yet.
    pub fn report_transaction_result(
        &mut self,
        slot: Slot,
        result: TransferResult,
        receipts: &[(ShardId, u64)],
    ) {
        let get_state =
            |&(destination, sequence): &_| self.early_credits.get_state(destination, sequence);
        let state = receipts.iter().map(get_state).max();
        let uncredited = receipts.iter().filter(|it| get_state(it) != CreditState::Credited);
        let uncredited = Vec::from_iter(uncredited.copied());
        let can_watch = self.transaction_watchers.get_length() < WATCHER_COUNT_MAX;
        let is_uncertain = state == Some(CreditState::Uncertain);
        let result = match state {
            Some(CreditState::Credited) => Some(result.into_credited()),
            Some(CreditState::Uncertain) if can_watch => {
                self.withheld_results.insert(slot, result);
                None
            }
            Some(CreditState::Uncertain) => Some(UNCERTAIN_RESULT),
            Some(CreditState::Pending) | None => Some(result),
        };
        let request = self.get_for_update(slot.get_serial());
        request.updates.results.extend(result.map(|result| (slot.get_index(), result)));
        request.undecided_count -= 1;
        if !uncredited.is_empty() && (request.wait == Wait::Credited || is_uncertain) && can_watch {
            request.uncredited_count += 1;
            self.transaction_watchers.add_transaction(slot, &uncredited);
        }
    }

    /// Reports the credit of every watched transfer to `destination` below `acknowledged`.
    pub fn report_transfer_credits(&mut self, destination: ShardId, acknowledged: u64) {
        let Watchers { mut queue, mut replayed } =
            std::mem::take(self.watchers.get_or_insert_with(destination, Watchers::default));
        let count = queue.iter().take_while(|&&(sequence, _)| sequence < acknowledged).count();
        let (front, back) = queue.as_slices();
        let front = &front[..count.min(front.len())];
        self.report_watchers(front);
        self.report_watchers(&back[..count - front.len()]);
        queue.drain(..count);
        for watcher in replayed.extract_if(..(acknowledged, Slot::new(0, 0)), |_| true) {
            self.report_watchers(&[watcher]);
        }
        trim_capacity(&mut queue);
        self.watchers[destination as usize] = Watchers { queue, replayed };
    }

    /// Does the same for legs, and reports each transaction that has no other leg left.
    pub fn report_transaction_credits(&mut self, destination: ShardId, acknowledged: u64) {
        for slot in self.transaction_watchers.take_credited(destination, acknowledged) {
            let withheld = self.withheld_results.remove(&slot);
            let request = self.get_for_update(slot.get_serial());
            match withheld {
                Some(result) => {
                    request.updates.results.push((slot.get_index(), result.into_credited()))
                }
                None => request.updates.credited.push(slot.get_index()),
            }
            request.uncredited_count -= 1;
        }
    }

    pub fn unload_idle_watchers(&mut self) {
        self.watchers.retain(|_, it| !it.queue.is_empty() || !it.replayed.is_empty());
    }

    fn report_watchers(&mut self, watchers: &[(u64, Slot)]) {
        self.watcher_count -= watchers.len();
        for run in watchers.chunk_by(|left, right| left.1.get_serial() == right.1.get_serial()) {
            let request = self.get_for_update(run[0].1.get_serial());
            request.updates.credited.extend(run.iter().map(|(_, slot)| slot.get_index()));
            request.uncredited_count -= run.len();
        }
    }

    /// Stops waiting for the credits of requests whose deadline has passed.
    pub fn expire(&mut self, height: u64) {
        let is_expired = |request: &Option<Box<OpenRequest>>| {
            request.as_ref().is_none_or(|request| request.deadline_height <= height)
        };
        let count = self.requests.iter().take_while(|request| is_expired(request)).count();
        if count == 0 {
            return;
        }
        let live_serial = self.first_serial + count as u64;
        for serial in self.first_serial..live_serial {
            if self.requests[(serial - self.first_serial) as usize].is_some() {
                self.get_for_update(serial).uncredited_count = 0;
            }
        }
        let live_results = self.withheld_results.split_off(&Slot::new(live_serial, 0));
        for slot in std::mem::replace(&mut self.withheld_results, live_results).into_keys() {
            let request = self.get_for_update(slot.get_serial());
            request.updates.results.push((slot.get_index(), UNCERTAIN_RESULT));
        }
        self.transaction_watchers.expire_requests(live_serial);
        self.watcher_count = 0;
        for (_, Watchers { queue, replayed }) in self.watchers.iter_mut() {
            queue.retain(|(_, slot)| slot.get_serial() >= live_serial);
            replayed.retain(|(_, slot)| slot.get_serial() >= live_serial);
            self.watcher_count += queue.len() + replayed.len();
        }
    }

    pub fn take_responses(&mut self) -> Vec<(RequestId, Response)> {
        let mut responses = Vec::with_capacity(self.updated_serials.len());
        self.take_responses_if(|_| true, &mut responses);
        responses
    }

    /// Takes credits between two entries. They must not overtake a response that an entry holds.
    pub fn take_early_responses(
        &mut self,
        has_held_response: impl Fn(RequestId) -> bool,
        responses: &mut Vec<(RequestId, Response)>,
    ) {
        let is_due = |request: &OpenRequest| {
            request.uncredited_count <= EARLY_UNCREDITED_COUNT_MAX && !has_held_response(request.id)
        };
        self.take_responses_if(is_due, responses);
    }

    fn take_responses_if(
        &mut self,
        is_due: impl Fn(&OpenRequest) -> bool,
        responses: &mut Vec<(RequestId, Response)>,
    ) {
        self.updated_serials.retain(|&serial| {
            let element = &mut self.requests[(serial - self.first_serial) as usize];
            let request = element.as_mut().expect("an updated request is open");
            if !is_due(request) {
                return true;
            }
            request.is_updated = false;
            let mut updates = std::mem::take(&mut request.updates);
            let id = request.id;
            updates.is_last = request.undecided_count == 0 && request.uncredited_count == 0;
            let has_response = std::mem::replace(&mut request.has_response, true);
            if request.undecided_count == 0 {
                self.details.remove(&serial);
                self.bounds.remove(&serial);
            }
            if updates.is_last {
                *element = None;
                self.batch_tags.remove(&serial);
                self.hold_actions.remove(&serial);
            } else if has_response && updates.results.is_empty() && updates.credited.is_empty() {
                return false;
            }
            responses.push((id, Response::Transfers(updates)));
            false
        });
        while self.requests.pop_front_if(|request| request.is_none()).is_some() {
            self.first_serial += 1;
        }
    }
}
