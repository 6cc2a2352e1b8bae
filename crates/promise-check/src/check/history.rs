//! Indexes over a record, shared by the checks.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::drafts::{DraftHistory, index_drafts};
use crate::record::{
    AccountId, AccountStatus, Amount, Call, DraftIndex, Event, EventKind, HoldAction, Leg, Micros,
    Operation, Record, ShardIndex, StatementEntry, TransferKey, compute_shard, is_issuer,
};

pub struct History<'a> {
    pub record: &'a Record,
    /// Every state that each account has had, in apply order.
    pub states: BTreeMap<AccountId, Vec<AccountState>>,
    /// The accounts whose creation a rewind can have lost.
    pub uncertain_accounts: HashSet<AccountId>,
    pub drafts: HashMap<DraftIndex, DraftHistory<'a>>,
    /// The sends, cancels and hold operations of each key.
    writes: HashMap<TransferKey, Vec<&'a Operation>>,
    /// For each account, the start of the first request to close it, and its `sweep_to`.
    close_requests: HashMap<AccountId, (Micros, AccountId)>,
    /// The first event of each kind, key, leg index and position among the payments of that leg.
    events: HashMap<(EventKind, TransferKey, u8, u8), LocatedEvent<'a>>,
}

#[derive(Clone, Copy, Debug)]
pub struct LocatedEvent<'a> {
    pub shard: ShardIndex,
    pub index: usize,
    pub event: &'a Event,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct AccountState {
    /// The length of the shortest prefix of the shard's log that produces this state.
    pub position: usize,
    pub balance: Amount,
    pub held: Amount,
    pub debt: Amount,
    pub frozen: bool,
    pub status: AccountStatus,
    /// The number of balance changes so far.
    pub entry_count: usize,
}

impl<'a> History<'a> {
    pub fn new(record: &'a Record) -> Self {
        let mut writes: HashMap<_, Vec<_>> = HashMap::new();
        let (mut uncertain_accounts, mut close_requests) = (HashSet::new(), HashMap::new());
        for operation in &record.operations {
            let key = match operation.call {
                Call::Send { transfer, .. } => transfer.key(),
                Call::SendPayment { ref payment, .. } => payment.key,
                Call::CreateHold { hold, .. } => hold.key(),
                Call::Cancel { key, .. } | Call::EndHold { key, .. } => key,
                Call::CloseAccount { account, sweep_to, .. } => {
                    let request = (operation.start, sweep_to);
                    let first = close_requests.entry(account).or_insert(request);
                    *first = request.min(*first);
                    continue;
                }
                Call::CreateAccount { account, .. } => {
                    let shard = compute_shard(account, record.events.len());
                    if record.rewind.as_ref().is_some_and(|r| r.may_lose(operation, shard)) {
                        uncertain_accounts.insert(account);
                    }
                    continue;
                }
                _ => continue,
            };
            writes.entry(key).or_default().push(operation);
        }

        let mut events = HashMap::<_, LocatedEvent>::new();
        let mut states: BTreeMap<_, _> =
            record.accounts.iter().map(|&id| (id, vec![AccountState::default()])).collect();
        for located in list_run_events(record) {
            let event = located.event;
            let mut keys =
                (0..=u8::MAX).map(|part| (event.kind, event.key(), event.leg_index, part));
            if let Some(key) =
                keys.find(|key| events.get(key).is_none_or(|it| !it.event.is_partial))
            {
                events.entry(key).or_insert(located);
            }
            if let Some(states) = states.get_mut(&event.account()) {
                states.push(states[states.len() - 1].apply_event(located));
            }
        }
        let drafts = index_drafts(record);
        Self { record, states, uncertain_accounts, drafts, writes, close_requests, events }
    }

    pub fn get_shard(&self, account: AccountId) -> ShardIndex {
        compute_shard(account, self.record.events.len())
    }

    pub fn get_writes(&self, key: TransferKey) -> &[&'a Operation] {
        self.writes.get(&key).map_or(&[], Vec::as_slice)
    }

    /// Of a split, returns the first leg.
    pub fn find_event(&self, kind: EventKind, key: TransferKey) -> Option<LocatedEvent<'a>> {
        self.events.get(&(kind, key, 0, 0)).copied()
    }

    /// The event of `kind` with the key and the leg index of `event`, and if it has sources its payer.
    pub fn find_counterpart(&self, kind: EventKind, event: &Event) -> Option<LocatedEvent<'a>> {
        let get_part = |event: &Event| (event.from, event.is_partial.then_some(event.amount));
        self.list_parts(kind, event.key(), event.leg_index)
            .find(|it| get_part(it.event) == get_part(event))
    }

    /// Whether no earlier event with the same kind and key has completed its leg.
    pub fn is_first_event(&self, LocatedEvent { shard, index, event }: LocatedEvent) -> bool {
        let mut parts = self.list_parts(event.kind, event.key(), event.leg_index);
        parts.any(|part| (part.shard, part.index) == (shard, index))
    }

    /// The debits or the credits of one leg, of which each source has one.
    pub fn list_parts(
        &self,
        kind: EventKind,
        key: TransferKey,
        leg_index: u8,
    ) -> impl Iterator<Item = LocatedEvent<'a>> {
        (0..=u8::MAX).map_while(move |part| self.events.get(&(kind, key, leg_index, part)).copied())
    }

    /// The debits or the credits of `key`, of which only a split or a transaction has several.
    pub fn list_legs(
        &self,
        kind: EventKind,
        key: TransferKey,
    ) -> impl Iterator<Item = LocatedEvent<'a>> {
        let indexes = (0..=u8::MAX)
            .take_while(move |&index| self.events.contains_key(&(kind, key, index, 0)));
        indexes.flat_map(move |index| self.list_parts(kind, key, index))
    }

    /// The debit of `key` that is last in the log. A resend pays the legs that a recovery has lost.
    pub fn find_last_debit(&self, key: TransferKey) -> Option<LocatedEvent<'a>> {
        self.list_legs(EventKind::Debit, key).max_by_key(|debit| debit.index)
    }

    pub fn compute_total_fee(&self, key: TransferKey) -> Amount {
        self.list_legs(EventKind::Debit, key).map(|debit| debit.event.fee).sum()
    }

    /// The first event that ends the hold `key`.
    pub fn find_hold_ending(&self, key: TransferKey) -> Option<LocatedEvent<'a>> {
        let kinds = [EventKind::HoldCaptured, EventKind::HoldVoided, EventKind::HoldExpired];
        kinds.into_iter().filter_map(|kind| self.find_event(kind, key)).min_by_key(|e| e.index)
    }

    /// The first payment of a capture that a recovery has restored without the creation of its hold.
    pub fn find_restored_capture(&self, key: TransferKey) -> Option<LocatedEvent<'a>> {
        let is_lost = self.find_event(EventKind::HoldCreated, key).is_none();
        let first = self.list_legs(EventKind::Debit, key).min_by_key(|debit| debit.index);
        first.filter(|debit| is_lost && self.may_be_restored(debit.event))
    }

    /// The state of `account` after the first `position` events of its shard.
    pub fn get_state(&self, account: AccountId, position: usize) -> AccountState {
        let Some(states) = self.states.get(&account) else { return AccountState::default() };
        states[states.partition_point(|state| state.position <= position) - 1]
    }

    /// The state that `located` found its account in.
    pub fn get_state_before(&self, located: LocatedEvent) -> AccountState {
        self.get_state(located.event.account(), located.index)
    }

    /// The lines of `account` that follow the first `position` events of its shard.
    pub fn list_statement_entries(
        &self,
        account: AccountId,
        position: usize,
    ) -> impl Iterator<Item = StatementEntry> {
        let (log, states) = (&self.record.events[self.get_shard(account)], &self.states[&account]);
        let states = &states[states.partition_point(|state| state.position <= position) - 1..];
        states.windows(2).filter(|w| w[0].balance != w[1].balance).filter_map(|window| {
            let (Event { id, reference, .. }, balance) =
                (log.get(window[1].position - 1)?, window[1].balance);
            Some(StatementEntry { id: *id, reference: reference.clone(), balance })
        })
    }

    /// Whether the closure of `account` began at any time.
    pub fn is_closing(&self, account: AccountId) -> bool {
        self.get_state(account, usize::MAX).status != AccountStatus::Open
    }

    /// Whether no client sent the payment `event`, and it goes to its payer's `sweep_to`.
    pub fn is_sweep(&self, event: &Event) -> bool {
        self.close_requests.get(&event.from).is_some_and(|&(_, sweep_to)| sweep_to == event.to)
            && self.get_writes(event.key()).is_empty()
    }

    /// The debits that swept `account`.
    pub fn list_sweeps(&self, account: AccountId) -> impl Iterator<Item = &'a Event> {
        let log = &self.record.events[self.get_shard(account)];
        let events = self.states[&account][1..].iter().filter_map(|s| log.get(s.position - 1));
        events.filter(|event| event.kind == EventKind::Debit && self.is_sweep(event))
    }

    /// The debit or the stored rejection of `key`.
    pub fn find_decision(&self, key: TransferKey) -> Option<LocatedEvent<'a>> {
        self.find_event(EventKind::Debit, key).or(self.find_event(EventKind::Rejected, key))
    }

    /// Whether a recovery can have copied `debit` from the destination's history.
    pub fn may_be_restored(&self, debit: &Event) -> bool {
        self.record.rewind.as_ref().is_some_and(|rewind| {
            let mut writes = self.get_writes(debit.key()).iter();
            writes.any(|write| rewind.may_lose(write, self.get_shard(debit.from)))
        })
    }

    /// The payee and the amount of the hold `key`. If a recovery has lost its creation, those of each attempt.
    pub fn list_possible_holds(&self, key: TransferKey) -> Vec<Leg> {
        let attempts = self.get_writes(key).iter().filter_map(|write| match write.call {
            Call::CreateHold { hold, .. } => Some(hold.get_leg()),
            _ => None,
        });
        match self.find_event(EventKind::HoldCreated, key) {
            Some(created) => vec![created.event.get_leg()],
            None => attempts.collect(),
        }
    }

    /// The start of the earliest attempt that can have produced `event`.
    pub fn find_cause_time(&self, event: &Event) -> Option<Micros> {
        use EventKind::*;
        if self.is_sweep(event) {
            return self.close_requests.get(&event.from).map(|&(start, _)| start);
        }
        let is_cause = |call: &Call| match (call, event.kind) {
            (Call::Send { transfer, outcome }, Debit | Credit) => {
                outcome.may_move_money()
                    && (transfer.to, transfer.amount) == (event.to, event.amount)
            }
            (Call::SendPayment { payment, outcome }, Debit | Credit) => {
                outcome.may_move_money() && payment.has_leg(event)
            }
            (Call::CreateHold { hold, outcome }, HoldCreated) => {
                outcome.may_move_money() && hold.get_leg() == event.get_leg()
            }
            (&Call::EndHold { action, outcome, .. }, kind) if kind != Rejected => {
                match (action, kind) {
                    (HoldAction::Capture { payment, .. }, Debit | Credit) => {
                        let has_leg = |held| {
                            payment.list_legs(held).get(usize::from(event.leg_index))
                                == Some(&event.get_leg())
                        };
                        outcome.may_move_money()
                            && self.list_possible_holds(event.key()).into_iter().any(has_leg)
                    }
                    (HoldAction::Capture { .. }, HoldCaptured) | (HoldAction::Void, HoldVoided) => {
                        outcome.may_move_money()
                    }
                    (HoldAction::Cancel, HoldVoided) => outcome.may_add_event(),
                    _ => false,
                }
            }
            (_, kind) => kind == Rejected,
        };
        let writes = self.get_writes(event.key()).iter();
        writes.filter(|write| is_cause(&write.call)).map(|write| write.start).min()
    }
}

impl AccountState {
    pub fn get_available(&self) -> Amount {
        (self.balance - self.held - self.debt).max(0)
    }

    fn apply_event(self, LocatedEvent { index, event, .. }: LocatedEvent) -> Self {
        Self {
            position: index + 1,
            balance: self.balance + event.balance_change(),
            debt: self.debt + event.get_debt_change(),
            held: match event.kind {
                EventKind::HoldCreated => self.held + event.amount,
                kind if kind.get_hold_ending().is_some() => self.held - event.amount,
                _ => self.held,
            },
            status: match event.kind {
                EventKind::AccountClosing => AccountStatus::Closing,
                EventKind::AccountClosed => AccountStatus::Closed,
                _ => self.status,
            },
            frozen: match event.kind {
                EventKind::Frozen => true,
                EventKind::Unfrozen => false,
                _ => self.frozen,
            },
            entry_count: self.entry_count + usize::from(event.balance_change() != 0),
        }
    }
}

/// The events that name the run's own accounts. The logs may also hold earlier traffic.
pub fn list_run_events(record: &Record) -> impl Iterator<Item = LocatedEvent<'_>> {
    let logs = record.events.iter().enumerate();
    logs.flat_map(|(shard, log)| {
        log.iter().enumerate().map(move |(index, event)| LocatedEvent { shard, index, event })
    })
    .filter(|LocatedEvent { event, .. }| {
        let is_own = |account| record.accounts.contains(&account);
        match event.kind {
            EventKind::Debit | EventKind::Credit => is_own(event.from) || is_own(event.to),
            EventKind::Rejected if is_issuer(event.from) => is_own(event.to),
            EventKind::PairResumed | EventKind::Recovered => false,
            _ => is_own(event.account()),
        }
    })
}
