//! Indexes over a record, shared by the checks.

use std::collections::{BTreeMap, HashMap, HashSet};

use crate::record::{
    AccountId, Amount, Call, Event, EventKind, Micros, Operation, Record, ShardIndex, TransferKey,
    compute_shard,
};

pub struct History<'a> {
    pub record: &'a Record,
    /// Every state that each account has had, in apply order.
    pub states: BTreeMap<AccountId, Vec<AccountState>>,
    /// The accounts whose creation a rewind can have lost.
    pub uncertain_accounts: HashSet<AccountId>,
    /// The sends and cancels of each key.
    writes: HashMap<TransferKey, Vec<&'a Operation>>,
    /// The first event of each kind and key.
    events: HashMap<(EventKind, TransferKey), LocatedEvent<'a>>,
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
    pub frozen: bool,
    /// The number of balance changes so far.
    pub entry_count: usize,
}

impl<'a> History<'a> {
    pub fn new(record: &'a Record) -> Self {
        let mut writes: HashMap<_, Vec<_>> = HashMap::new();
        let mut uncertain_accounts = HashSet::new();
        for operation in &record.operations {
            let key = match operation.call {
                Call::Send { transfer, .. } => transfer.key(),
                Call::Cancel { key, .. } => key,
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

        let mut events = HashMap::new();
        let mut states: BTreeMap<_, _> =
            record.accounts.iter().map(|&id| (id, vec![AccountState::default()])).collect();
        for located in list_run_events(record) {
            events.entry((located.event.kind, located.event.key())).or_insert(located);
            if let Some(states) = states.get_mut(&located.event.account()) {
                states.push(states[states.len() - 1].apply_event(located));
            }
        }
        Self { record, states, uncertain_accounts, writes, events }
    }

    pub fn get_shard(&self, account: AccountId) -> ShardIndex {
        compute_shard(account, self.record.events.len())
    }

    pub fn get_writes(&self, key: TransferKey) -> &[&'a Operation] {
        self.writes.get(&key).map_or(&[], Vec::as_slice)
    }

    pub fn find_event(&self, kind: EventKind, key: TransferKey) -> Option<LocatedEvent<'a>> {
        self.events.get(&(kind, key)).copied()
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

    /// The start of the earliest attempt that can have produced `event`.
    pub fn find_cause_time(&self, event: &Event) -> Option<Micros> {
        let is_cause = |call: &Call| match (call, event.kind) {
            (Call::Send { transfer, outcome }, EventKind::Debit | EventKind::Credit) => {
                outcome.may_move_money()
                    && (transfer.to, transfer.amount) == (event.to, event.amount)
            }
            (_, kind) => kind == EventKind::Rejected,
        };
        let writes = self.get_writes(event.key()).iter();
        writes.filter(|write| is_cause(&write.call)).map(|write| write.start).min()
    }
}

impl AccountState {
    fn apply_event(self, LocatedEvent { index, event, .. }: LocatedEvent) -> Self {
        Self {
            position: index + 1,
            balance: self.balance + event.balance_change(),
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
            EventKind::PairResumed | EventKind::Recovered => false,
            _ => is_own(event.account()),
        }
    })
}
