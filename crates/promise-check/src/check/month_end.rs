//! Checks the feed, past times and exports against the final logs.

use super::history::{AccountState, History};
use super::{Report, require};
use crate::record::{
    AccountId, Amount, Call, EventKind, Export, Operation, PeriodStatement, Record, UnixMs,
};

pub fn check_month_end(history: &History, report: &mut Report) {
    let record = history.record;
    for log in &record.events {
        let pair = log.windows(2).find(|pair| pair[0].unix_ms > pair[1].unix_ms);
        require!(report, PastTimes, pair.is_none(), "time went back: {pair:?}");
    }
    check_feed(record, report);
    for operation in &record.operations {
        match operation.call {
            Call::ReadPastBalance { account, as_of, balance } => {
                let expected = get_balance_before(history, account, as_of + 1);
                require!(report, PastTimes, balance == expected, "{operation:?}, not {expected}");
            }
            Call::ReadPeriod(ref statement) => check_period(history, statement, report),
            Call::Export(ref export) => check_export(history, export, report),
            _ => {}
        }
    }
}

/// A reader counts the events that it got of each shard, so a lost or repeated one shifts the rest.
fn check_feed(record: &Record, report: &mut Report) {
    let record_indexes: Vec<Vec<_>> = (record.events.iter())
        .map(|log| {
            let counts = log.iter().scan(0, |count, event| {
                // The halves of a local transfer share an index.
                *count += usize::from(event.kind != EventKind::Credit || event.sequence.is_some());
                Some(count.saturating_sub(1))
            });
            counts.collect()
        })
        .collect();
    for Operation { end, node_index, call, .. } in &record.operations {
        let evidence = format_args!("node {node_index} at {end}");
        match call {
            Call::ReadFeed { shard, offset, events, indexes } => {
                let log = &record.events[*shard];
                let difference = (*offset..).zip(events).find(|&(i, e)| log.get(i) != Some(e));
                let is_same = difference.is_none();
                require!(
                    report,
                    Feed,
                    is_same,
                    "{evidence} served {difference:?} of shard {shard}"
                );
                let expected = record_indexes[*shard].get(*offset..offset + events.len());
                let is_indexed = !is_same || expected == Some(indexes);
                require!(
                    report,
                    Feed,
                    is_indexed,
                    "{evidence}: wrong `index` from offset {offset}"
                );
            }
            Call::RefuseFeedCursor => {
                require!(report, Feed, record.rewind.is_some(), "{evidence} refused its cursor");
            }
            _ => {}
        }
    }
}

fn check_period(history: &History, statement: &PeriodStatement, report: &mut Report) {
    let PeriodStatement { account, period, opening_balance, ref entries } = *statement;
    let [first, last] = [period.from, period.to].map(|t| get_state_before(history, account, t));
    let expected = history.list_statement_entries(account, first.position);
    let is_same = opening_balance == first.balance
        && expected.take(last.entry_count - first.entry_count).eq(entries.iter().cloned());
    require!(report, PastTimes, is_same, "not the lines from {first:?} to {last:?}: {statement:?}");
}

fn check_export(history: &History, export: &Export, report: &mut Report) {
    let Export { period, event_count, ref balances, in_flight, total } = *export;
    let sum = in_flight + balances.iter().map(|(_, balance)| balance).sum::<Amount>();
    require!(report, Export, sum == total, "the rows of {period:?} sum to {sum}, not {total}");
    let events = history.record.events.iter().flatten();
    let expected = events.filter(|event| period.contains_time(event.unix_ms)).count();
    let is_complete = event_count == expected;
    require!(report, Export, is_complete, "{period:?} has {expected} events, not {event_count}");
    let customer_balances = balances.iter().filter_map(|&(id, balance)| Some((id?, balance)));
    for (account, balance) in customer_balances.filter(|(id, _)| history.states.contains_key(id)) {
        let expected = get_balance_before(history, account, period.to);
        let evidence = format_args!("account {account} had {expected} after {period:?}");
        require!(report, Export, balance == expected, "{evidence}, not {balance}");
    }
}

fn get_balance_before(history: &History, account: AccountId, time: UnixMs) -> Amount {
    get_state_before(history, account, time).balance
}

fn get_state_before(history: &History, account: AccountId, time: UnixMs) -> AccountState {
    let log = &history.record.events[history.get_shard(account)];
    history.get_state(account, log.partition_point(|event| event.unix_ms < time))
}
