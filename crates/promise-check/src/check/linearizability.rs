//! Checks that replies are linearizable per shard.
//!
//! The event log gives the order of writes, so no search is needed. A *position* is the length of
//! a prefix of that log, and each reply is true at some set of positions. Replies are visited in
//! order of completion, and each takes its lowest position that is not below that of any reply that
//! ended before it began. That choice constrains later replies least, so if it fails, all others do.

use super::history::{AccountState, History, list_run_events};
use super::holds::get_reported_state;
use super::{Promise, Report, require};
use crate::record::{
    Account, AccountId, AccountStatus, Call, DraftIndex, EventKind, HoldState, Micros, Operation,
    Outcome, PayrollProgress, PayrollState, ShardIndex, ShardStatus, TransferKey,
};

/// What one reply says about one shard.
struct Observation<'a> {
    operation: &'a Operation,
    condition: Condition,
    promise: Promise,
}

#[derive(Clone, Copy, Debug)]
enum Condition {
    AtLeast(usize),
    AtMost(usize),
    Between(usize, usize),
    Account(AccountId, AccountCondition),
    Never,
}

#[derive(Clone, Copy, Debug)]
enum AccountCondition {
    Equals(Account),
    Status(AccountStatus),
    Frozen(bool),
    EntryCount(usize),
}

pub fn check_linearizability(history: &History, report: &mut Report) {
    let mut collector = Collector::new(history);
    for operation in &history.record.operations {
        check_page_contents(history, operation, report);
        collector.add_operation(operation);
    }
    let earliest_times = compute_earliest_times(history);
    for (observations, earliest_times) in collector.observations.into_iter().zip(earliest_times) {
        check_shard(history, observations, &earliest_times, report);
    }
    check_heights(history, report);
}

fn check_shard(
    history: &History,
    mut observations: Vec<Observation>,
    earliest_times: &[Micros],
    report: &mut Report,
) {
    observations.sort_by_key(|observation| observation.operation.end);
    let mut frontier = Frontier::default();
    for Observation { operation, condition, promise } in observations {
        let (lowest, witness) = frontier.get_maximum_before(operation.start);
        let position = find_position(history, condition, lowest).filter(|&position| {
            earliest_times.get(position).is_some_and(|&earliest| earliest <= operation.end)
        });
        match position {
            Some(position) => frontier.add_value(position, operation),
            None => report.add_violation(
                promise,
                format_args!(
                    "{:.400} needs {condition:?}, which held at no time during the call; \
                     position {lowest} was shown earlier by {:.400}",
                    format!("{operation:?}"),
                    format!("{witness:?}"),
                ),
            ),
        }
    }
}

/// The lowest position from `lowest` on at which `condition` holds.
fn find_position(history: &History, condition: Condition, lowest: usize) -> Option<usize> {
    match condition {
        Condition::AtLeast(position) => Some(position.max(lowest)),
        Condition::AtMost(position) => (lowest <= position).then_some(lowest),
        Condition::Between(first, last) => (lowest <= last).then_some(first.max(lowest)),
        Condition::Never => None,
        Condition::Account(account, condition) => {
            let states = &history.states[&account];
            let current = states.partition_point(|state| state.position <= lowest) - 1;
            let state = states[current..].iter().find(|state| condition.matches_state(state))?;
            Some(state.position.max(lowest))
        }
    }
}

impl AccountCondition {
    fn matches_state(self, state: &AccountState) -> bool {
        match self {
            Self::Equals(Account { balance, held, available, frozen, status, .. }) => {
                (state.balance, state.held, state.get_available(), state.frozen, state.status)
                    == (balance, held, available, frozen, status)
            }
            Self::Status(status) => state.status == status,
            Self::Frozen(frozen) => state.frozen == frozen,
            Self::EntryCount(count) => state.entry_count == count,
        }
    }
}

/// For each shard and position, the time by which all of the prefix had been requested.
fn compute_earliest_times(history: &History) -> Vec<Vec<Micros>> {
    let mut times: Vec<_> =
        history.record.events.iter().map(|log| vec![0; log.len() + 1]).collect();
    for located in list_run_events(history.record) {
        times[located.shard][located.index + 1] =
            history.find_cause_time(located.event).unwrap_or(0);
    }
    for shard_times in &mut times {
        for position in 1..shard_times.len() {
            shard_times[position] = shard_times[position].max(shard_times[position - 1]);
        }
    }
    times
}

/// Pages that were read under load must equal the final log.
fn check_page_contents(history: &History, operation: &Operation, report: &mut Report) {
    let (node_index, end) = (operation.node_index, operation.end);
    match &operation.call {
        Call::ReadEvents { shard, offset, events } => {
            let log = &history.record.events[*shard];
            let difference = (*offset..).zip(events).find(|&(i, event)| log.get(i) != Some(event));
            let evidence = format_args!("node {node_index} at {end} served {difference:?}");
            require!(report, Reads, difference.is_none(), "{evidence}, not in shard {shard}'s log");
        }
        Call::ReadStatement { account, entries } => {
            let mut expected = history.list_statement_entries(*account, 0);
            let difference = entries.iter().find(|&entry| expected.next().as_ref() != Some(entry));
            let evidence = format_args!("node {node_index} at {end} served {difference:?}");
            require!(report, Reads, difference.is_none(), "{evidence} for account {account}");
        }
        _ => {}
    }
}

/// A shard's height never decreases, even while no event is added.
fn check_heights(history: &History, report: &mut Report) {
    let mut reads: Vec<_> = (history.record.operations.iter())
        .filter_map(|operation| match operation.call {
            Call::ReadShard { shard, ref status } => Some((operation, shard, status.height)),
            Call::ReadAccount(account) => {
                Some((operation, history.get_shard(account.id), account.height))
            }
            _ => None,
        })
        .collect();
    reads.sort_by_key(|(operation, ..)| operation.end);
    let mut frontiers: Vec<_> = history.record.events.iter().map(|_| Frontier::default()).collect();
    for (operation, shard, height) in reads {
        let (lowest, witness) = frontiers[shard].get_maximum_before(operation.start);
        require!(report, Reads, height >= lowest, "height fell: {operation:?} after {witness:?}");
        frontiers[shard].add_value(height, operation);
    }
}

/// The running maximum of values that are added in order of their operations' completion.
#[derive(Default)]
struct Frontier<'a, T>(Vec<(T, &'a Operation)>);

impl<'a, T: Copy + Default + Ord> Frontier<'a, T> {
    fn add_value(&mut self, value: T, operation: &'a Operation) {
        if self.0.last().is_none_or(|&(maximum, _)| value > maximum) {
            self.0.push((value, operation));
        }
    }

    fn get_maximum_before(&self, time: Micros) -> (T, Option<&'a Operation>) {
        let count = self.0.partition_point(|(_, operation)| operation.end < time);
        self.0[..count].last().map_or((T::default(), None), |&(value, op)| (value, Some(op)))
    }
}

/// Translates replies into observations, by shard.
struct Collector<'a> {
    history: &'a History<'a>,
    observations: Vec<Vec<Observation<'a>>>,
    /// The indexes of the events that advance a pair counter.
    receipt_indexes: Vec<Vec<usize>>,
}

impl<'a> Collector<'a> {
    fn new(history: &'a History<'a>) -> Self {
        let logs = &history.record.events;
        let receipt_indexes = (logs.iter())
            .map(|log| (0..log.len()).filter(|&index| log[index].sequence.is_some()).collect())
            .collect();
        Self { history, observations: logs.iter().map(|_| Vec::new()).collect(), receipt_indexes }
    }

    fn add_operation(&mut self, operation: &'a Operation) {
        if let Some((key, outcome)) = operation.call.get_outcome() {
            self.add_outcome(operation, key, outcome);
            if operation.call.is_first_acceptance() {
                self.add_absence(operation, key, Promise::Idempotence);
            }
        }
        if let Some((key, state)) = get_reported_state(&operation.call) {
            self.add_hold_state(operation, key, state);
        }
        if let Some((account, closure)) = operation.call.get_closure() {
            self.add_closure(operation, account, closure.status);
        }
        match operation.call {
            Call::Lookup { key, outcome: None } => self.add_absence(operation, key, Promise::Reads),
            Call::SetFrozen { account, frozen, confirmed: true } => {
                self.add_account_read(operation, account, AccountCondition::Frozen(frozen));
            }
            Call::ReadAccount(account) => {
                self.add_account_read(operation, account.id, AccountCondition::Equals(account));
            }
            Call::ReadStatement { account, ref entries } => {
                self.add_account_read(
                    operation,
                    account,
                    AccountCondition::EntryCount(entries.len()),
                );
            }
            Call::ReadEvents { shard, offset, ref events } => {
                self.add_read(operation, shard, build_page_condition(offset, events.len()));
            }
            Call::ReadFeed { shard, offset, ref events, .. } => {
                let condition = build_page_condition(offset, events.len());
                self.add_observation(operation, shard, condition, Promise::Feed);
            }
            Call::ReadShard { shard, ref status } => self.add_counters(operation, shard, status),
            Call::ReadPayroll { index, progress } => self.add_payroll(operation, index, progress),
            _ => {}
        }
    }

    fn add_outcome(&mut self, operation: &'a Operation, key: TransferKey, outcome: Outcome) {
        let history = self.history;
        let (last_debit, debits) =
            (history.find_last_debit(key), history.list_legs(EventKind::Debit, key));
        let (decision, credit_limit) = match outcome {
            Outcome::Credited(_) => (last_debit, usize::MAX),
            Outcome::Saved(_) => (last_debit, 0),
            // A conflict needs only the id's first use: not a hold's capture, or a split's resend.
            Outcome::Rejected { .. } => {
                let first_use = (history.find_event(EventKind::HoldCreated, key))
                    .or(debits.min_by_key(|debit| debit.index));
                (first_use.or(history.find_event(EventKind::Rejected, key)), 0)
            }
            Outcome::RetryLater { .. } => {
                return self.add_absence(operation, key, Promise::Refusal);
            }
            _ => return,
        };
        // A credit that a recovery has replayed is later in the log than it was then.
        let rewind = history.record.rewind.as_ref();
        let credits = (history.list_legs(EventKind::Credit, key).take(credit_limit))
            .filter(|credit| !rewind.is_some_and(|r| r.overlaps(operation, credit.shard)));
        for event in decision.into_iter().chain(credits) {
            self.add_read(operation, event.shard, Condition::AtLeast(event.index + 1));
        }
    }

    fn add_hold_state(
        &mut self,
        operation: &'a Operation,
        key: TransferKey,
        state: Option<HoldState>,
    ) {
        let created = self.history.find_event(EventKind::HoldCreated, key).map(|e| e.index);
        let ending = self.history.find_hold_ending(key);
        let condition = match (state, created, ending) {
            (None, ..) => Condition::AtMost(created.unwrap_or(usize::MAX)),
            (Some(HoldState::Held), Some(created), _) => {
                Condition::Between(created + 1, ending.map_or(usize::MAX, |ending| ending.index))
            }
            (_, _, Some(ending)) if ending.event.kind.get_hold_ending() == state => {
                Condition::AtLeast(ending.index + 1)
            }
            (Some(HoldState::Captured), None, None) => (self.history.find_restored_capture(key))
                .map_or(Condition::Never, |debit| Condition::AtLeast(debit.index + 1)),
            _ => Condition::Never,
        };
        let shard = self.history.get_shard(key.account);
        self.add_observation(operation, shard, condition, Promise::Holds);
    }

    /// `closed` also says that every sweep has been credited.
    fn add_closure(&mut self, operation: &'a Operation, account: AccountId, status: AccountStatus) {
        let history = self.history;
        let condition = Condition::Account(account, AccountCondition::Status(status));
        self.add_observation(operation, history.get_shard(account), condition, Promise::Closure);
        let sweeps = history.list_sweeps(account).filter(|_| status == AccountStatus::Closed);
        for credit in sweeps.filter_map(|sweep| history.find_counterpart(EventKind::Credit, sweep))
        {
            let condition = Condition::AtLeast(credit.index + 1);
            self.add_observation(operation, credit.shard, condition, Promise::Closure);
        }
    }

    /// `complete` also says that every row has been credited.
    fn add_payroll(
        &mut self,
        operation: &'a Operation,
        index: DraftIndex,
        progress: PayrollProgress,
    ) {
        let draft = &self.history.drafts[&index];
        let (paid, unpaid) = draft.debits.split_at(progress.paid_count.min(draft.debits.len()));
        let condition = Condition::Between(
            paid.last().map_or(0, |debit| debit.index + 1),
            unpaid.first().map_or(usize::MAX, |debit| debit.index),
        );
        let shard = self.history.get_shard(draft.draft.payer);
        self.add_observation(operation, shard, condition, Promise::Payroll);
        if progress.state == PayrollState::Complete {
            for credits in draft.credits.chunk_by(|left, right| left.shard == right.shard) {
                let last = credits[credits.len() - 1];
                let condition = Condition::AtLeast(last.index + 1);
                self.add_observation(operation, last.shard, condition, Promise::Payroll);
            }
        }
    }

    /// The reply says that the key had no outcome when the call began.
    fn add_absence(&mut self, operation: &'a Operation, key: TransferKey, promise: Promise) {
        let history = self.history;
        let completion = history.find_last_debit(key).filter(|d| history.may_be_restored(d.event));
        if let Some(decision) = completion.or(history.find_decision(key)) {
            self.add_observation(
                operation,
                decision.shard,
                Condition::AtMost(decision.index),
                promise,
            );
        }
    }

    /// The pair counters sum to the number of receipts that the shard has sent or credited.
    fn add_counters(&mut self, operation: &'a Operation, shard: ShardIndex, status: &ShardStatus) {
        let count: usize = status.pairs.iter().map(|p| p.next_send + p.next_expected).sum();
        let get_index = |n| self.receipt_indexes[shard].get(n).copied().unwrap_or(usize::MAX - 1);
        let first = count.checked_sub(1).map_or(0, |previous| get_index(previous) + 1);
        self.add_read(operation, shard, Condition::Between(first, get_index(count)));
    }

    fn add_account_read(
        &mut self,
        operation: &'a Operation,
        id: AccountId,
        condition: AccountCondition,
    ) {
        self.add_read(operation, self.history.get_shard(id), Condition::Account(id, condition));
    }

    fn add_read(&mut self, operation: &'a Operation, shard: ShardIndex, condition: Condition) {
        self.add_observation(operation, shard, condition, Promise::Reads);
    }

    fn add_observation(
        &mut self,
        operation: &'a Operation,
        shard: ShardIndex,
        condition: Condition,
        promise: Promise,
    ) {
        self.observations[shard].push(Observation { operation, condition, promise });
    }
}

/// An empty page says that the log ended at `offset`.
fn build_page_condition(offset: usize, event_count: usize) -> Condition {
    match event_count {
        0 => Condition::Between(offset, offset),
        _ => Condition::AtLeast(offset + event_count),
    }
}
