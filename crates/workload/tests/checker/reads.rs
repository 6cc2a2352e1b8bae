//! The check of reads, and the limits of an interactive run.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::*;
use bursa_workload::ReadKind::{Balance, Statement, Status};
use bursa_workload::*;

use crate::assert_violation;
use crate::model::{Model, SHARD_COUNT, WORKLOAD};

const TOP_FIELDS: &str = "credit_deadline_ms = 250\nprefill_transfers = 90\nwarmup_blocks = 10";
const READ_FIELDS: &str = r#"
request_size = 1
reads_per_transfer = { balance = 1.0, status = 1.0, statement = 0.5 }

[[read_stream]]
name = "storm"
kind = "status"
start_block = 0
end_block = 80
reads_per_block = 5
accounts = { shards = [0] }
judged = false
"#;

const SHARDS: [ShardId; 3] = [0, 1, 2];
const SECOND: Duration = Duration::from_secs(1);

struct Run {
    model: Model,
    plan: ReadPlan,
    usage: Usage,
}

/// An answer, and its delay from the scheduled send.
type Reply = Option<(ReadAnswer, Duration)>;

impl Run {
    /// Every transfer is executed within 10 ms, but is confirmed only outside `silence`.
    fn new(silence: std::ops::Range<Duration>) -> Self {
        let mut model = Model::with_workload(&format!("{TOP_FIELDS}{WORKLOAD}{READ_FIELDS}"));
        let prefill = Arc::new(Plan::for_prefill(model.plan.get_workload(), 0).unwrap());
        for (shard, index) in
            SHARDS.into_iter().flat_map(|it| (0..30).map(move |index| (it, index)))
        {
            model.execute(prefill.get_stream_transfer(shard, 0, index));
        }
        model.run_load(|model, transfer| {
            Some(model.execute(transfer)).filter(|_| !silence.contains(&model.now))
        });
        let plan = ReadPlan::new(model.plan.clone(), Some(prefill), &SHARDS).unwrap();
        Self { model, plan, usage: Usage::default() }
    }

    fn confirmed() -> Self {
        Self::new(Duration::ZERO..Duration::ZERO)
    }

    fn list_reads(&self) -> Vec<Read> {
        (0..self.plan.get_feeds().len()).flat_map(|feed| self.plan.list_reads(feed)).collect()
    }

    fn list_events(&self, account: AccountId, time: Duration) -> impl Iterator<Item = &Event> {
        let events = self.model.events[get_shard(account, SHARD_COUNT) as usize].iter();
        events.take_while(move |event| u128::from(event.stamp.unix_ms) <= time.as_millis())
    }

    /// Oldest first.
    fn list_lines(&self, account: AccountId, time: Duration) -> Vec<Line> {
        let (mut lines, mut balance) = (Vec::new(), self.model.config.initial_balance);
        for Event { stamp: Stamp { height, unix_ms }, record, .. } in
            self.list_events(account, time).copied()
        {
            let Record { id, from, to, amount, fee, .. } = record;
            if [from, to].contains(&account) {
                let is_credit = to == account;
                balance = if is_credit { balance + amount } else { balance - amount - fee };
                lines.push(Line { is_credit, height, unix_ms, id, from, to, amount, fee, balance });
            }
        }
        lines
    }

    fn find_record(&self, read: &Read, time: Duration) -> Option<Record> {
        let mut records = self.list_events(read.account, time).map(|event| event.record);
        records.find(|record| record.id == read.transfer_id)
    }

    /// Returns what a correct node answers at `time`.
    fn get_answer(&self, read: &Read, time: Duration) -> ReadAnswer {
        let lines = self.list_lines(read.account, time);
        match read.kind {
            Balance => ReadAnswer::from_balance(self.get_balance(&lines)),
            Statement => self.create_page(&lines, STATEMENT_LINE_COUNT),
            Status => self.find_record(read, time).map_or(ReadAnswer::NOT_FOUND, |record| {
                let sequence = (record.kind == RecordKind::Debit).then_some(record.sequence);
                let result =
                    TransferResult::Credited { fee: record.fee, sequence, replayed: false };
                ReadAnswer::from_status(result).unwrap()
            }),
        }
    }

    fn get_balance(&self, lines: &[Line]) -> Amount {
        lines.last().map_or(self.model.config.initial_balance, |line| line.balance)
    }

    fn create_page(&self, lines: &[Line], length: usize) -> ReadAnswer {
        let (older, page) = lines.split_at(lines.len().saturating_sub(length));
        ReadAnswer::from_page(
            self.get_balance(older),
            self.get_balance(lines),
            page.iter().rev().copied(),
        )
        .unwrap()
    }

    fn reply_correctly(&self, read: &Read) -> Reply {
        Some((self.get_answer(read, read.scheduled), Duration::from_millis(1)))
    }

    fn check(mut self, reply: impl Fn(&Self, &Read) -> Reply) -> Report {
        let mut read_logs = vec![ReadLog::default(); SHARDS.len()];
        for read in self.list_reads() {
            if let Some((answer, delay)) = reply(&self, &read) {
                let log = &mut read_logs[self.plan.get_shard(&read) as usize];
                log.record_answer(read.id, read.scheduled, read.scheduled + delay, answer);
            }
        }
        let sources = std::mem::take(&mut self.model.sources).into_iter().zip(read_logs);
        let logs: BTreeMap<_, _> = sources
            .map(|(source, log)| (source.get_shard(), ShardLog::new(&self.plan, source, log)))
            .collect();
        let (model, mut reads) = (&self.model, ReadTallies::default());
        let checks = SHARDS.map(|shard| {
            let mut checker = InteractiveChecker::new(&self.plan, &logs, &model.operations, shard);
            model.events[shard as usize].chunks(37).for_each(|page| checker.check_events(page));
            let (check, tallies) = checker.finish(&model.states[shard as usize], &model.windows);
            reads.merge(&tallies);
            (check, SourceTally::new(&logs[&shard].source, &model.windows))
        });
        for feed in 0..self.plan.get_feeds().len() {
            reads.merge(&ReadTallies::count_offers(&self.plan, feed, &model.windows));
        }
        let mut tally = Tally::new(&model.plan, None, checks.into());
        (tally.reads, tally.usage) = (reads, self.usage);
        tally.into_report()
    }

    /// Replaces one answer after 4 s, the first that `corrupt` changes, and requires one violation.
    #[track_caller]
    fn assert_detected(
        self,
        kind: ReadKind,
        evidence: &str,
        corrupt: impl Fn(&Self, &Read) -> Option<ReadAnswer>,
    ) {
        let is_corrupted = Cell::new(false);
        let report = self.check(|run, read| {
            let (answer, delay) = run.reply_correctly(read)?;
            let is_candidate =
                read.kind == kind && read.scheduled > 4 * SECOND && !is_corrupted.get();
            let wrong =
                is_candidate.then(|| corrupt(run, read)).flatten().filter(|it| *it != answer);
            is_corrupted.set(is_corrupted.get() || wrong.is_some());
            Some((wrong.unwrap_or(answer), delay))
        });
        assert_violation(&report, Promise::P1, evidence);
        assert_eq!(
            (report.violation_count, report.sustained),
            (1, false),
            "{:#?}",
            report.violations
        );
    }
}

#[test]
fn correct_reads_pass_and_are_counted() {
    let report = Run::confirmed().check(Run::reply_correctly);
    assert_eq!((&report.violations, report.sustained), (&vec![], true));
    let reads = &report.streams["retail"].reads;
    let counts =
        [Balance, Status, Statement].map(|kind| (reads[&kind].offered, reads[&kind].answered));
    assert_eq!(counts, [(2400, 2400), (2400, 2400), (1200, 1200)]);
    assert_eq!((report.read_streams["storm"].answered, report.checked_reads), (400, 6400));
}

#[test]
fn a_run_that_misses_the_return_of_a_node_is_not_sustained() {
    let mut run = Run::confirmed();
    run.usage.missed_returns = 1;
    let report = run.check(Run::reply_correctly);
    assert_eq!((report.violation_count, report.missed_returns, report.sustained), (0, 1, false));
    assert!(report.to_string().contains("1 restarted nodes were not ready"), "{report}");
}

#[test]
fn reads_follow_their_transfers_and_a_tenth_name_the_payee_or_a_prefilled_id() {
    let run = Run::confirmed();
    let rows: Vec<_> = run.model.sources.iter().flat_map(Source::get_rows).collect();
    let rows: BTreeMap<_, _> = rows.iter().map(|row| (row.transfer.id, row)).collect();
    let (mut payee_count, mut prefilled_count) = (0, 0);
    let is_of_transfer =
        |it: &Read| run.plan.get_feeds()[it.id.feed as usize].origin == ReadOrigin::Stream(0);
    for read in run.list_reads().into_iter().filter(is_of_transfer) {
        let Some(row) = rows.get(&read.transfer_id) else {
            assert!(read.kind == Status && run.find_record(&read, Duration::ZERO).is_some());
            prefilled_count += 1;
            continue;
        };
        let delay_ms = if read.kind == Balance { 0 } else { 300 };
        assert_eq!(read.scheduled, row.scheduled + Duration::from_millis(delay_ms));
        if read.account != row.transfer.from {
            assert_eq!((read.kind, read.account), (Balance, row.transfer.to));
            payee_count += 1;
        }
    }
    assert!((190..290).contains(&payee_count) && (190..290).contains(&prefilled_count));
}

#[test]
fn parts_send_each_read_once_from_the_shard_that_checks_it() {
    let run = Run::confirmed();
    let get_key = |read: Read| (read.scheduled, read.kind, read.account);
    let mut expected: Vec<_> =
        run.list_reads().into_iter().filter(|it| it.kind != Status).map(get_key).collect();
    let mut actual = Vec::new();
    for shards in [&[1][..], &[0, 2]] {
        let plan = ReadPlan::new(run.model.plan.clone(), None, shards).unwrap();
        for read in (0..plan.get_feeds().len()).flat_map(|feed| plan.list_reads(feed)) {
            assert!(shards.contains(&plan.get_shard(&read)));
            actual.extend((read.kind != Status).then(|| get_key(read)));
        }
    }
    expected.sort_unstable();
    actual.sort_unstable();
    assert_eq!(actual, expected);
}

#[test]
fn one_read_that_lacks_one_confirmed_transfer_is_a_violation() {
    for is_credit in [false, true] {
        let drop_last_line = |run: &Run, read: &Read| {
            let mut lines = run.list_lines(read.account, read.scheduled);
            lines.pop().filter(|line| line.is_credit == is_credit).map(|_| lines)
        };
        Run::confirmed().assert_detected(Balance, "stale balance", |run, read| {
            Some(ReadAnswer::from_balance(run.get_balance(&drop_last_line(run, read)?)))
        });
        Run::confirmed().assert_detected(Statement, "stale statement", |run, read| {
            Some(run.create_page(&drop_last_line(run, read)?, STATEMENT_LINE_COUNT))
        });
    }
    for is_prefilled in [false, true] {
        let is_selected = |run: &Run, read: &Read| {
            run.find_record(read, Duration::ZERO).is_some() == is_prefilled
        };
        Run::confirmed().assert_detected(Status, "stale status", |run, read| {
            is_selected(run, read).then_some(ReadAnswer::NOT_FOUND)
        });
        Run::confirmed().assert_detected(
            Status,
            "follows the report of its credit",
            |run, read| {
                let Record { kind, fee, sequence, .. } = run.find_record(read, read.scheduled)?;
                let saved = ReadAnswer::from_status(TransferResult::Saved {
                    fee,
                    sequence,
                    replayed: false,
                });
                saved.filter(|_| kind == RecordKind::Debit && is_selected(run, read))
            },
        );
    }
}

#[test]
fn a_read_must_not_lack_what_an_earlier_read_has_shown() {
    let create_run = || Run::new(Duration::ZERO..9 * SECOND);
    // No transfer is confirmed yet, so all reads may lag together.
    let report = create_run().check(|run, read| {
        Some((
            run.get_answer(read, read.scheduled.saturating_sub(SECOND)),
            Duration::from_millis(1),
        ))
    });
    assert_eq!(report.violations, []);
    for kind in [Balance, Status, Statement] {
        create_run().assert_detected(kind, &format!("stale {kind}"), |run, read| {
            Some(run.get_answer(read, read.scheduled - SECOND))
        });
    }
}

#[test]
fn an_answer_that_no_earlier_state_gives_is_a_violation() {
    for kind in [Balance, Statement] {
        Run::confirmed().assert_detected(kind, &format!("wrong {kind}"), |run, read| {
            Some(run.get_answer(read, read.scheduled + SECOND))
        });
    }
    Run::confirmed().assert_detected(Status, "wrong status", |_, _| {
        ReadAnswer::from_status(TransferResult::Credited {
            fee: 99,
            sequence: None,
            replayed: false,
        })
    });
    let corruptions: [fn(&mut Vec<Line>, usize); 5] = [
        |lines, index| lines[index].amount += 1,
        |lines, index| lines[index].unix_ms += 1,
        |lines, index| lines.swap(index, index + 1),
        |lines, index| _ = lines.remove(index),
        |lines, index| lines[index].id = TransferId::nil(),
    ];
    for corrupt in corruptions {
        Run::confirmed().assert_detected(Statement, "wrong statement", |run, read| {
            let mut lines = run.list_lines(read.account, read.scheduled);
            let index = lines.len() - 10;
            corrupt(&mut lines, index);
            Some(run.create_page(&lines, STATEMENT_LINE_COUNT))
        });
    }
    Run::confirmed().assert_detected(Statement, "a page of 0 lines", |run, read| {
        Some(run.create_page(&run.list_lines(read.account, read.scheduled), 0))
    });
}

#[test]
fn a_short_page_is_correct_but_late() {
    let report = Run::confirmed().check(|run, read| match read.kind {
        Statement => Some((
            run.create_page(&run.list_lines(read.account, read.scheduled), 1),
            Duration::ZERO,
        )),
        _ => run.reply_correctly(read),
    });
    let pages = &report.streams["retail"].reads[&Statement];
    assert!(
        report.violations.is_empty() && pages.short_pages > 1100 && pages.on_time_fraction == 0.0
    );
}

#[test]
fn a_lost_prefilled_transfer_is_a_violation() {
    let mut run = Run::confirmed();
    let index =
        run.model.events[0].iter().position(|it| it.record.kind == RecordKind::Local).unwrap();
    run.model.events[0][index].record.id = TransferId::nil();
    assert_violation(
        &run.check(Run::reply_correctly),
        Promise::P1,
        "has 29 records of 30 prefilled",
    );
}

#[test]
fn sustained_needs_99_percent_within_the_deadline_and_999_per_mille_within_1_s() {
    // 2,100 balance reads follow the warm-up.
    for (late_count, delay_ms, is_sustained) in [
        (15, Some(101), true),
        (30, Some(99), true),
        (30, Some(101), false),
        (2, None, true),
        (3, None, false),
        (3, Some(1001), false),
    ] {
        let remaining = Cell::new(late_count);
        let report = Run::confirmed().check(|run, read| {
            let is_storm =
                run.plan.get_feeds()[read.id.feed as usize].origin == ReadOrigin::ReadStream(0);
            let (answer, delay) =
                run.reply_correctly(read).filter(|_| !is_storm && read.scheduled >= SECOND)?;
            if read.kind != Balance || remaining.get() == 0 {
                return Some((answer, delay));
            }
            remaining.set(remaining.get() - 1);
            Some((answer, Duration::from_millis(delay_ms?)))
        });
        assert_eq!(report.violations, []);
        assert_eq!(report.sustained, is_sustained, "{late_count} reads of {delay_ms:?} ms");
    }
}

#[test]
fn only_faults_other_than_a_kill_or_a_restart_get_3_s_whose_requests_finish_within_5_s() {
    use FaultAction::{Kill, Pause, Reboot, Restart};
    for (action, silence_ms, read_delay, is_sustained) in [
        (Kill, 1000, 0, false),
        (Restart, 1000, 0, false),
        (Pause, 2900, 4, true),
        (Reboot, 2900, 4, true),
        (Pause, 3500, 0, false),
        (Pause, 1000, 6, false),
    ] {
        let start = 2 * SECOND;
        let mut run =
            Run::new(start + Duration::from_millis(30)..start + Duration::from_millis(silence_ms));
        let fault = Fault {
            at_block: 20,
            action,
            target: FaultTarget::Node(0),
            duration_blocks: 1,
            slowdown: Default::default(),
        };
        run.model.windows.push(FaultWindow { fault, node: 0, start, shards: SHARDS.into() });
        let report = run.check(|run, read| {
            let (answer, delay) = run.reply_correctly(read)?;
            let is_delayed = (start..start + SECOND).contains(&read.scheduled);
            Some((answer, delay + SECOND * read_delay * u32::from(is_delayed)))
        });
        assert_eq!(report.violations, []);
        assert_eq!(
            report.sustained, is_sustained,
            "{action} with {silence_ms} ms and {read_delay} s"
        );
    }
}
