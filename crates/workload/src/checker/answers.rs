//! Matches the records that settle a transfer id with the requests and answers for that id.

use std::collections::BTreeSet;

use bursa_protocol::{Event, Record, RecordKind, RejectReason, Transfer};

use crate::operation_log::{ShardOperations, Submission, Terms, TransferKey};
use crate::violation::{Promise, Violations};
use crate::{Source, Status};

const CANCELLED: RecordKind = RecordKind::Rejected(RejectReason::Cancelled);

pub struct Answers<'a> {
    source: &'a Source,
    operations: &'a ShardOperations,
    /// Per stream and index: the planned transfer has a record.
    is_recorded: Vec<Vec<bool>>,
    recorded_operations: BTreeSet<TransferKey>,
}

impl<'a> Answers<'a> {
    pub fn new(source: &'a Source, operations: &'a ShardOperations) -> Self {
        let plan = source.get_plan();
        let is_recorded = (0..plan.get_workload().streams.len())
            .map(|stream| vec![false; plan.get_stream_length(source.get_shard(), stream) as usize]);
        let recorded_operations = BTreeSet::new();
        Self { source, operations, is_recorded: is_recorded.collect(), recorded_operations }
    }

    /// Checks a record that settles its id. Returns the terms of the transfer that caused it.
    pub fn check_record(&mut self, event: &Event, violations: &mut Violations) -> Option<Terms> {
        let record = &event.record;
        let key = (record.from, record.id);
        let mut is_repeated = false;
        let planned = self.source.find_transfer(key.0, key.1).map(|(position, sent, outcome)| {
            let flags = &mut self.is_recorded[position.get_stream()];
            is_repeated = std::mem::replace(&mut flags[position.get_index() as usize], true);
            let Transfer { to, amount, max_fee, .. } = sent;
            let terms = Terms { to, amount, max_fee, is_payee_confirmed: true };
            Submission { terms: Some(terms), outcome }
        });
        let unplanned = self.operations.submissions.get(&key).map_or(&[][..], |submissions| {
            is_repeated |= !self.recorded_operations.insert(key);
            submissions
        });
        if is_repeated {
            violations.add(Promise::P1, format_args!("{event:?} repeats a settled id"));
        }

        let submissions = planned.iter().chain(unplanned);
        for submission in submissions.clone() {
            if !is_answer_consistent(submission, record) {
                let evidence = format_args!("{event:?} contradicts the answer in {submission:?}");
                violations.add(Promise::P1, evidence);
            }
        }
        check_cause(
            event,
            submissions.filter(|submission| is_cause(submission, record)),
            violations,
        )
    }

    /// Reports every id that a client was told is settled, but that has no record.
    pub fn check_missing_records(&self, violations: &mut Violations) {
        for (position, &is_recorded) in
            self.source.get_positions().zip(self.is_recorded.iter().flatten())
        {
            if !is_recorded
                && let Some(outcome) = self.source.get_outcome(position)
                && outcome.get_status().is_settled()
            {
                let sent = self.source.get_plan().get_transfer(self.source.get_shard(), position);
                violations.add(Promise::P1, format_args!("{sent:?} is {outcome:?}, but is lost"));
            }
        }
        for (key, submissions) in &self.operations.submissions {
            if !self.recorded_operations.contains(key)
                && let Some(submission) =
                    submissions.iter().find(|sent| sent.outcome.get_status().is_settled())
            {
                violations.add(Promise::P1, format_args!("{key:?} in {submission:?} is lost"));
            }
        }
    }
}

/// Checks that one of `causes` was not refused and covers the fee, and returns its terms.
fn check_cause<'a>(
    event: &Event,
    causes: impl Iterator<Item = &'a Submission> + Clone,
    violations: &mut Violations,
) -> Option<Terms> {
    let accepted = causes.clone().filter(|cause| !cause.outcome.is_every_send_refused());
    let Some(cause) = accepted.max_by_key(|cause| cause.terms.map(|terms| terms.max_fee)) else {
        match causes.count() {
            0 => violations.add(Promise::P1, format_args!("no client sent {event:?}")),
            _ => violations.add(Promise::P5, format_args!("every send of {event:?} was refused")),
        }
        return None;
    };
    let max_fee = cause.terms.map_or(0, |terms| terms.max_fee);
    if event.record.fee > max_fee {
        violations.add(Promise::P5, format_args!("{event:?} pays more than max_fee {max_fee}"));
    }
    cause.terms
}

fn is_cause(submission: &Submission, record: &Record) -> bool {
    match submission.terms {
        None => record.kind == CANCELLED,
        Some(terms) => record.kind != CANCELLED && has_same_terms(terms, record),
    }
}

fn has_same_terms(terms: Terms, record: &Record) -> bool {
    (terms.to, terms.amount) == (record.to, record.amount)
}

fn is_answer_consistent(submission: &Submission, record: &Record) -> bool {
    let outcome = &submission.outcome;
    let status = outcome.get_status();
    if !status.is_settled() {
        return true;
    }
    if record.kind != CANCELLED
        && submission.terms.is_some_and(|sent| !has_same_terms(sent, record))
    {
        return status == Status::Rejected(RejectReason::IdConflict);
    }
    let told = (outcome.get_fee(), outcome.get_sequence());
    match (record.kind, status) {
        (RecordKind::Local, Status::Credited) => told == (record.fee, None),
        (RecordKind::Debit, Status::Saved | Status::Credited) => {
            told == (record.fee, Some(record.sequence))
        }
        (RecordKind::Rejected(recorded), Status::Rejected(reason)) => recorded == reason,
        _ => false,
    }
}
