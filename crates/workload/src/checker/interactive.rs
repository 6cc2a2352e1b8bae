//! Checks an interactive run on one shard. It replays the whole history, since a statement can
//! show any of it, and derives the baseline from the events that precede the run.

use std::collections::{BTreeMap, HashMap};

use bursa_protocol::{
    AccountId, Amount, Event, ISSUER_ACCOUNT, PairStatus, Record, RecordKind, ShardId,
    get_fee_account, get_shard,
};

use super::reads::{EventTimes, ReadChecker};
use super::{Baseline, FinalState, ShardCheck, ShardChecker};
use crate::ids::Position;
use crate::operation_log::TransferKey;
use crate::outcome::TICK_US;
use crate::violation::Promise;
use crate::{FaultWindow, OperationLog, ReadKind, ReadLog, ReadPlan, ReadTallies, Source};

/// What the clients of one shard were told.
pub struct ShardLog {
    pub source: Source,
    reads: ReadLog,
    /// When a status read reported a credit, if that was before the transfer's own answer.
    early_credit_ticks: HashMap<TransferKey, u32>,
}

pub struct InteractiveChecker<'a> {
    plan: &'a ReadPlan,
    /// Of all shards of this part.
    logs: &'a BTreeMap<ShardId, ShardLog>,
    operations: &'a OperationLog,
    shard: ShardId,
    baseline: Baseline,
    prefilled_count: u64,
    /// Present from the first event of the run.
    transfers: Option<ShardChecker<'a>>,
    reads: ReadChecker<'a>,
}

impl ShardLog {
    pub fn new(plan: &ReadPlan, source: Source, reads: ReadLog) -> Self {
        let mut log =
            Self { source, reads: ReadLog::default(), early_credit_ticks: HashMap::new() };
        for record in reads.list_records().filter(|record| record.answer.is_credited()) {
            if plan.get_feeds()[record.id.feed as usize].kind != ReadKind::Status {
                continue;
            }
            let read = plan.get_read(record.id);
            let key = (read.account, read.transfer_id);
            if let Some(position) = plan.transfers.find_position(log.source.get_shard(), key.1)
                && log.get_credited_tick(key, position).is_none_or(|tick| record.end_tick < tick)
            {
                log.early_credit_ticks.insert(key, record.end_tick);
            }
        }
        Self { reads, ..log }
    }

    /// Returns when any client first learned of the credit.
    fn get_credited_tick(&self, key: TransferKey, position: Position) -> Option<u32> {
        let early_tick = self.early_credit_ticks.get(&key).copied();
        early_tick.or_else(|| self.source.get_outcome(position)?.get_credited_tick())
    }
}

impl<'a> InteractiveChecker<'a> {
    pub fn new(
        plan: &'a ReadPlan,
        logs: &'a BTreeMap<ShardId, ShardLog>,
        operations: &'a OperationLog,
        shard: ShardId,
    ) -> Self {
        let config = &operations.config;
        let pairs = (0..config.shard_count).map(|peer| PairStatus { peer, ..Default::default() });
        let baseline = Baseline { pairs: pairs.collect(), ..Baseline::genesis(config, shard) };
        let reads = ReadChecker::new(plan, &logs[&shard].reads, config, baseline.balances.len());
        Self { plan, logs, operations, shard, baseline, prefilled_count: 0, transfers: None, reads }
    }

    /// Replays the next page of the history, which starts at index 0.
    pub fn check_events(&mut self, events: &[Event]) {
        let mut earlier_count = 0;
        for event in events {
            let source = self.get_shard(event.record.from);
            let position = self.plan.transfers.find_position(source, event.record.id);
            if position.is_some() {
                self.start_run();
            }
            if self.transfers.is_some() {
                let times = position.map(|it| self.get_event_times(&event.record, source, it));
                self.reads.record_event(event, Some(times.unwrap_or_default()));
            } else {
                self.apply_earlier_event(event);
                self.reads.record_event(event, None);
                earlier_count += 1;
            }
        }
        if let Some(checker) = &mut self.transfers {
            checker.check_events(&events[earlier_count..]);
        }
    }

    /// Returns the verdict, and the tallies of the answered reads.
    pub fn finish(
        mut self,
        state: &FinalState,
        windows: &[FaultWindow],
    ) -> (ShardCheck, ReadTallies) {
        self.start_run();
        let mut check = self.transfers.expect("the run has started").finish(state);
        let (shard, actual) = (self.shard, self.prefilled_count);
        let expected = self.plan.prefill.as_ref().map_or(0, |it| it.get_transfer_count(shard));
        if actual != expected {
            check.violations.add(
                Promise::P1,
                format_args!(
                    "shard {shard} has {actual} records of {expected} prefilled transfers"
                ),
            );
        }
        let tallies = self.reads.check_reads(windows, &mut check.violations);
        (check, tallies)
    }

    fn start_run(&mut self) {
        if self.transfers.is_none() {
            let source = &self.logs[&self.shard].source;
            self.transfers =
                Some(ShardChecker::new(source, self.operations, self.baseline.clone()));
        }
    }

    fn get_event_times(&self, record: &Record, source: ShardId, position: Position) -> EventTimes {
        // Another part sent it, by another clock.
        let Some(log) = self.logs.get(&source) else { return EventTimes::default() };
        let credited_tick = log.get_credited_tick((record.from, record.id), position);
        let confirmed_tick = match record.kind {
            RecordKind::Credit => credited_tick,
            _ => log.source.get_outcome(position).and_then(|it| it.get_settled_tick()),
        };
        let scheduled_us = self.plan.transfers.get_scheduled_us(source, position);
        EventTimes {
            scheduled_tick: (scheduled_us / TICK_US) as u32,
            confirmed_tick,
            credited_tick,
        }
    }

    /// An error here, such as an overdraft, shows as a difference from the final balances.
    fn apply_earlier_event(&mut self, event: &Event) {
        let Record { kind, id, from, to, amount, fee, .. } = event.record;
        self.baseline.event_count += 1;
        self.baseline.height = event.stamp.height;
        if matches!(kind, RecordKind::Local | RecordKind::Debit) {
            self.change_balance(from, amount.wrapping_add(fee).wrapping_neg());
            self.change_balance(get_fee_account(self.shard), fee);
        }
        if matches!(kind, RecordKind::Local | RecordKind::Credit) {
            self.change_balance(to, amount);
        }
        let [source, destination] = [from, to].map(|account| self.get_shard(account) as usize);
        match kind {
            RecordKind::Debit => self.baseline.pairs[destination].next_send += 1,
            RecordKind::Credit => return self.baseline.pairs[source].next_expected += 1,
            _ => {}
        }
        let position = self.plan.prefill.as_ref().and_then(|it| it.find_position(self.shard, id));
        self.prefilled_count += u64::from(position.is_some());
    }

    fn change_balance(&mut self, account: AccountId, change: Amount) {
        let Baseline { balances, fee_balance, issuer_balance, .. } = &mut self.baseline;
        let balance = if account == ISSUER_ACCOUNT {
            Some(issuer_balance)
        } else if account == get_fee_account(self.shard) {
            Some(fee_balance)
        } else {
            balances.get_mut((account / u64::from(self.operations.config.shard_count)) as usize)
        };
        if let Some(balance) = balance {
            *balance = balance.wrapping_add(change);
        }
    }

    fn get_shard(&self, account: AccountId) -> ShardId {
        get_shard(account, self.operations.config.shard_count)
    }
}
