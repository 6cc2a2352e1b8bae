//! Checks that a shard's reads are linearizable.
//!
//! The history gives the order of the writes, so each answer must be that of some prefix of it. The
//! prefix must hold every event that was confirmed before the read was sent, and the prefix of every
//! read that had been answered by then. It must hold no transfer that was scheduled after the answer.
//! Taking the shortest such prefix for each read, in order of their sends, constrains the later reads
//! least, so the check is exact.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::fmt::{self, Display};

use bursa_protocol::{AccountId, Amount, Event, LedgerConfig, Record, RecordKind, TransferResult};

use crate::operation_log::TransferKey;
use crate::outcome::get_time;
use crate::read_log::{DIGEST_BASE, ReadRecord};
use crate::violation::{Promise, Violations};
use crate::*;

const NEVER: u32 = u32::MAX;

/// A wrong answer is compared with this many older states, to tell whether it is stale.
const STALE_SEARCH_LENGTH: usize = 10_000;

pub struct ReadChecker<'a> {
    plan: &'a ReadPlan,
    config: &'a LedgerConfig,
    /// In order of their sends.
    records: Vec<ReadRecord>,
    /// Indexed by `id / shard_count`.
    lines: Vec<Vec<LineState>>,
    /// Only the ids whose status was read.
    statuses: HashMap<TransferKey, Option<StatusState>>,
    /// The events before the run.
    earlier_count: u64,
    /// For each event of the run. `check_reads` makes both ascending.
    confirmed_ticks: Vec<u32>,
    scheduled_ticks: Vec<u32>,
}

/// What clients knew of an event of the run.
#[derive(Clone, Copy, Default)]
pub struct EventTimes {
    pub scheduled_tick: u32,
    pub confirmed_tick: Option<u32>,
    /// When they learned that the event's transfer is credited.
    pub credited_tick: Option<u32>,
}

/// An account after one of its lines.
#[derive(Clone, Copy)]
struct LineState {
    /// The length of the shortest prefix that has the line.
    prefix: u64,
    balance: Amount,
    /// Of all lines so far.
    digest: u64,
}

#[derive(Clone, Copy)]
struct StatusState {
    prefix: u64,
    /// The answers before and after the credit.
    answers: [Option<ReadAnswer>; 2],
    credited_tick: u32,
}

/// The lengths of the prefixes that a read may show.
#[derive(Clone, Copy)]
struct Bounds {
    min: u64,
    max: u64,
}

struct Match {
    prefix: u64,
    is_short_page: bool,
}

enum Mismatch {
    /// The answer was right only before the event with this index.
    Stale(u64),
    Regressed,
    Wrong,
}

impl<'a> ReadChecker<'a> {
    pub fn new(
        plan: &'a ReadPlan,
        log: &ReadLog,
        config: &'a LedgerConfig,
        account_count: usize,
    ) -> Self {
        let mut records: Vec<_> = log.list_records().copied().collect();
        records.sort_unstable_by_key(|record| record.start_tick);
        let is_status = |id: &ReadId| plan.get_feeds()[id.feed as usize].kind == ReadKind::Status;
        let reads = records.iter().map(|it| it.id).filter(is_status).map(|id| plan.get_read(id));
        Self {
            plan,
            config,
            statuses: reads.map(|read| ((read.account, read.transfer_id), None)).collect(),
            records,
            lines: vec![Vec::new(); account_count],
            earlier_count: 0,
            confirmed_ticks: Vec::new(),
            scheduled_ticks: Vec::new(),
        }
    }

    /// `times` is absent for an event before the run, which is complete by then.
    pub fn record_event(&mut self, event: &Event, times: Option<EventTimes>) {
        match times {
            Some(times) => {
                self.confirmed_ticks.push(times.confirmed_tick.unwrap_or(NEVER));
                self.scheduled_ticks.push(times.scheduled_tick);
            }
            None => self.earlier_count += 1,
        }
        let prefix = self.earlier_count + self.confirmed_ticks.len() as u64;
        let Record { kind, id, from, fee, sequence, .. } = event.record;
        if matches!(kind, RecordKind::Local | RecordKind::Debit) {
            self.add_line(event, prefix, false);
        }
        if matches!(kind, RecordKind::Local | RecordKind::Credit) {
            self.add_line(event, prefix, true);
        }
        let replayed = false;
        let results = match kind {
            RecordKind::Local => [TransferResult::Credited { fee, sequence: None, replayed }; 2],
            RecordKind::Rejected(reason) => [TransferResult::Rejected { reason, replayed }; 2],
            RecordKind::Debit => [
                TransferResult::Saved { fee, sequence, replayed },
                TransferResult::Credited { fee, sequence: Some(sequence), replayed },
            ],
            _ => return,
        };
        if let Some(state) = self.statuses.get_mut(&(from, id)) {
            let credited_tick = times.map_or(0, |times| times.credited_tick.unwrap_or(NEVER));
            let answers = results.map(ReadAnswer::from_status);
            state.get_or_insert(StatusState { prefix, answers, credited_tick });
        }
    }

    pub fn check_reads(
        mut self,
        windows: &[FaultWindow],
        violations: &mut Violations,
    ) -> ReadTallies {
        // An event is committed once any later one is, and not before any earlier one was sent.
        accumulate_ticks(self.confirmed_ticks.iter_mut().rev(), u32::min);
        accumulate_ticks(self.scheduled_ticks.iter_mut(), u32::max);
        let count_events = |ticks: &[u32], tick: u32| {
            self.earlier_count + ticks.partition_point(|&other| other <= tick) as u64
        };
        let mut tallies = ReadTallies::default();
        let (mut open_reads, mut observed_prefix) = (BinaryHeap::new(), 0);
        for record in &self.records {
            while let Some(&Reverse((end_tick, prefix))) = open_reads.peek()
                && end_tick <= record.start_tick
            {
                open_reads.pop();
                observed_prefix = observed_prefix.max(prefix);
            }
            let bounds = Bounds {
                min: count_events(&self.confirmed_ticks, record.start_tick).max(observed_prefix),
                max: count_events(&self.scheduled_ticks, record.end_tick),
            };
            let read = self.plan.get_read(record.id);
            let verdict = match read.kind {
                ReadKind::Status => self.match_status(&read, record, bounds),
                _ => self.match_lines(&read, record.answer, bounds),
            };
            let is_short_page = verdict.as_ref().is_ok_and(|it| it.is_short_page);
            let end = get_time(record.end_tick);
            tallies.record_answer(self.plan, windows, &read, end, is_short_page);
            match verdict {
                Ok(Match { prefix, .. }) => open_reads.push(Reverse((record.end_tick, prefix))),
                Err(mismatch) => {
                    violations
                        .add(Promise::P1, Evidence { read, record: *record, bounds, mismatch });
                }
            }
        }
        tallies
    }

    fn match_status(
        &self,
        read: &Read,
        record: &ReadRecord,
        bounds: Bounds,
    ) -> Result<Match, Mismatch> {
        let state = self.statuses[&(read.account, read.transfer_id)];
        let answer = Some(record.answer);
        let prefix = match state {
            Some(state) if record.answer == ReadAnswer::NOT_FOUND && state.prefix <= bounds.min => {
                return Err(Mismatch::Stale(state.prefix - 1));
            }
            _ if record.answer == ReadAnswer::NOT_FOUND => bounds.min,
            Some(state) if state.answers.contains(&answer) && state.prefix <= bounds.max => {
                if answer != state.answers[1] && state.credited_tick <= record.start_tick {
                    return Err(Mismatch::Regressed);
                }
                state.prefix.max(bounds.min)
            }
            _ => return Err(Mismatch::Wrong),
        };
        Ok(Match { prefix, is_short_page: false })
    }

    /// Finds how many of the account's lines a balance or a page shows.
    fn match_lines(
        &self,
        read: &Read,
        answer: ReadAnswer,
        bounds: Bounds,
    ) -> Result<Match, Mismatch> {
        let lines = &self.lines[self.get_account_index(read.account)];
        let get_state = |count: usize| self.get_state(lines, count);
        let page_length = answer.get_line_count();
        let factor = DIGEST_BASE.wrapping_pow(page_length as u32);
        let is_match = |&count: &usize| match read.kind {
            // Only an account without lines may have an empty page.
            ReadKind::Statement if page_length > count || (page_length == 0 && count > 0) => false,
            ReadKind::Statement => {
                let (first, last) = (get_state(count - page_length), get_state(count));
                let digest = last.digest.wrapping_sub(first.digest.wrapping_mul(factor));
                answer
                    == ReadAnswer::from_digest([first.balance, last.balance], digest, page_length)
            }
            _ => answer == ReadAnswer::from_balance(get_state(count).balance),
        };
        let [count_min, count_max] =
            [bounds.min, bounds.max].map(|prefix| lines.partition_point(|it| it.prefix <= prefix));
        if let Some(count) = (count_min..=count_max).find(is_match) {
            let is_short_page =
                read.kind == ReadKind::Statement && page_length < count.min(STATEMENT_LINE_COUNT);
            return Ok(Match { prefix: get_state(count).prefix.max(bounds.min), is_short_page });
        }
        let stale_count = (0..count_min).rev().take(STALE_SEARCH_LENGTH).find(is_match);
        Err(stale_count.map_or(Mismatch::Wrong, |count| Mismatch::Stale(lines[count].prefix - 1)))
    }

    fn add_line(&mut self, event: &Event, prefix: u64, is_credit: bool) {
        let Record { id, from, to, amount, fee, .. } = event.record;
        let index = self.get_account_index(if is_credit { to } else { from });
        // No read names a system account.
        let Some(lines) = self.lines.get(index) else { return };
        let last = self.get_state(lines, lines.len());
        let (fee, balance) = match is_credit {
            true => (0, last.balance.wrapping_add(amount)),
            false => (fee, last.balance.wrapping_sub(amount).wrapping_sub(fee)),
        };
        let (height, unix_ms) = (event.stamp.height, event.stamp.unix_ms);
        let line = Line { is_credit, height, unix_ms, id, from, to, amount, fee, balance };
        self.lines[index].push(LineState {
            prefix,
            balance,
            digest: line.extend_digest(last.digest),
        });
    }

    /// Returns the account after the first `count` of its `lines`.
    fn get_state(&self, lines: &[LineState], count: usize) -> LineState {
        let genesis = LineState { prefix: 0, balance: self.config.initial_balance, digest: 0 };
        count.checked_sub(1).map_or(genesis, |index| lines[index])
    }

    fn get_account_index(&self, account: AccountId) -> usize {
        (account / u64::from(self.config.shard_count)) as usize
    }
}

struct Evidence {
    read: Read,
    record: ReadRecord,
    bounds: Bounds,
    mismatch: Mismatch,
}

impl Display for Evidence {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { read: Read { kind, account, transfer_id, .. }, record, bounds, mismatch } = self;
        let adjective = if matches!(mismatch, Mismatch::Wrong) { "wrong" } else { "stale" };
        let [start, end] = [record.start_tick, record.end_tick].map(get_time);
        write!(
            formatter,
            "{adjective} {kind} of account {account}, read from {start:?} to {end:?}: "
        )?;
        let answer = record.answer;
        match kind {
            ReadKind::Balance => write!(formatter, "{}", answer.0),
            ReadKind::Status => write!(formatter, "{} for {transfer_id}", answer.get_status_name()),
            ReadKind::Statement => write!(formatter, "a page of {} lines", answer.get_line_count()),
        }?;
        let Bounds { min, max } = bounds;
        match mismatch {
            Mismatch::Stale(index) => write!(
                formatter,
                " lacks event {index} of the shard, whose first {min} events were confirmed or read"
            ),
            Mismatch::Regressed => write!(formatter, " follows the report of its credit"),
            Mismatch::Wrong => {
                write!(formatter, " matches no prefix of {min} to {max} of the shard's events")
            }
        }
    }
}

/// Replaces each tick by the combination of it and all before it.
fn accumulate_ticks<'a>(ticks: impl Iterator<Item = &'a mut u32>, combine: fn(u32, u32) -> u32) {
    let mut previous = None;
    for tick in ticks {
        *tick = previous.map_or(*tick, |previous| combine(previous, *tick));
        previous = Some(*tick);
    }
}
