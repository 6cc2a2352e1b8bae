//! The guards for batches that version 0.1.0 paid. The ledger has no record of those, only their
//! debits, so they are found by probing row ids and by reading the payer's statement.

use std::collections::BTreeSet;
use std::ops::Range;

use bursa_client::ClientError;
use bursa_protocol::{
    Event, PAYROLL_REPEAT_INTERVAL_MS, PayrollConflict, StatementCursor, is_payroll_id,
};
use foldhash::{HashMap, HashSet};
use futures::TryStreamExt;
use futures::future::{OptionFuture, join, try_join_all};
use regex::Captures;

use crate::guards::REPEATED_PAYEE_ADVICE;
use crate::normalize::{normalize_appearance, normalize_batch_name};
use crate::reference::derive_transfer_id;
use crate::spreadsheet::compile_pattern;
use crate::{Overrides, Payroll, Problem};

/// How many rows are probed under each spelling of the batch's name.
const PROBED_ROW_COUNT: usize = 16;

/// Each step of a search by time waits for a commit, so it reads this many positions at once.
const SEEK_PROBE_COUNT: u64 = 16;

const NAME_SEPARATORS: [char; 5] = ['-', '_', ' ', '/', '.'];

impl Payroll {
    /// Looks for the file's rows under a similar name, or under any name within the last day.
    pub(crate) async fn check_unrecorded_batches(
        &self,
        overrides: Overrides,
    ) -> Result<Vec<Problem>, ClientError> {
        if self.batch.is_some() || self.get_earlier_payments().count > 0 {
            return Ok(Vec::new());
        }
        let name = (!overrides.allows_similar_name).then(|| self.probe_similar_names());
        let content = (!overrides.allows_same_content).then(|| self.find_same_content());
        let (name, content) = join(OptionFuture::from(name), OptionFuture::from(content)).await;
        [name, content].into_iter().flatten().filter_map(Result::transpose).collect()
    }

    /// Finds the pending rows that an unrecorded run of this batch seems to have paid under
    /// another reference. Other batches of that day are assumed to have paid each payee as often
    /// as they paid every one of this batch's known payees.
    pub(crate) async fn find_unrecorded_payees(&self) -> Result<Vec<Problem>, ClientError> {
        let recorded_unix_ms = self.batch.as_ref().map_or(u64::MAX, |batch| batch.recorded_unix_ms);
        let payments = self.entries.iter().filter_map(|entry| entry.get_earlier_payment());
        let payments = Vec::from_iter(payments.filter(|&(.., unix_ms)| unix_ms < recorded_unix_ms));
        let times = || payments.iter().map(|&(.., unix_ms)| unix_ms);
        let Some((first, last)) = times().min().zip(times().max()) else { return Ok(Vec::new()) };
        let period = first.saturating_sub(PAYROLL_REPEAT_INTERVAL_MS)
            ..last.saturating_add(PAYROLL_REPEAT_INTERVAL_MS);
        // Each debit counts for its payee, and for its payee and amount.
        let create_keys = |account, amount| [(account, None), (account, Some(amount))];
        let mut counts = HashMap::<_, usize>::default();
        for Event { record, .. } in self.read_unrecorded_debits(period).await? {
            for key in create_keys(record.to, record.amount) {
                *counts.entry(key).or_default() += 1;
            }
        }
        let get_counts = |account, amount| {
            create_keys(account, amount).map(|key| counts.get(&key).copied().unwrap_or(0))
        };
        let known_counts =
            || payments.iter().map(|&(account, amount, _)| get_counts(account, amount));
        let other_batch_counts =
            [0, 1].map(|index| known_counts().map(|counts| counts[index]).min());
        let entries = self.get_pending_entries().filter(|&(account, entry)| {
            let mut pairs =
                get_counts(account, entry.row.amount).into_iter().zip(other_batch_counts);
            pairs.any(|(count, other_batch_count)| Some(count) > other_batch_count)
        });
        let problems = entries.map(|(account, entry)| {
            let message = format!(
                "batch {:?} may have already paid {}: version 0.1.0 paid it under another \
                 reference within a day of the other rows; {REPEATED_PAYEE_ADVICE}",
                self.batch_client.get_batch_name(),
                entry.describe_payee(account)
            );
            Problem::for_line(entry.row.line, message)
        });
        Ok(problems.collect())
    }

    async fn probe_similar_names(&self) -> Result<Option<Problem>, ClientError> {
        let names = list_spellings(self.batch_client.get_batch_name());
        let rows =
            self.entries.iter().step_by(self.entries.len().div_ceil(PROBED_ROW_COUNT).max(1));
        let (names, ids): (Vec<_>, Vec<_>) = (names.iter())
            .flat_map(|name| {
                rows.clone().map(move |entry| (name, derive_transfer_id(name, &entry.row.key, 0)))
            })
            .unzip();
        let statuses = self.client.get_transfers(self.payer.id, ids).await?;
        Ok(names.into_iter().zip(statuses).find_map(|(name, status)| {
            let unix_ms = status?.event.stamp.unix_ms;
            Some(self.describe_conflict(
                PayrollConflict::SimilarName,
                &format!("batch {name:?}"),
                unix_ms,
            ))
        }))
    }

    async fn find_same_content(&self) -> Result<Option<Problem>, ClientError> {
        let period = self.unix_ms.saturating_sub(PAYROLL_REPEAT_INTERVAL_MS)..u64::MAX;
        let debits = self.read_unrecorded_debits(period).await?;
        let paid =
            HashSet::from_iter(debits.iter().map(|event| (event.record.to, event.record.amount)));
        let is_paid = self
            .get_pending_entries()
            .all(|(account, entry)| paid.contains(&(account, entry.row.amount)));
        Ok(debits.last().filter(|_| is_paid).map(|event| {
            self.describe_conflict(
                PayrollConflict::SameContent,
                "an unrecorded batch",
                event.stamp.unix_ms,
            )
        }))
    }

    /// Returns the payroll debits in `period` that precede the payer's first recorded batch, and
    /// are not rows of this file.
    async fn read_unrecorded_debits(&self, period: Range<u64>) -> Result<Vec<Event>, ClientError> {
        let period = period.start..period.end.min(self.first_recorded_unix_ms.unwrap_or(u64::MAX));
        let mut debits = Vec::new();
        if period.is_empty() {
            return Ok(debits);
        }
        let cursor = self.seek_statement(period.start).await?;
        let mut pages = Box::pin(self.client.stream_statement(self.payer.id, Some(cursor)).await?);
        while let Some(page) = pages.try_next().await? {
            let is_last = page.events.last().is_none_or(|event| event.stamp.unix_ms >= period.end);
            debits.extend(page.events.into_iter().filter(|Event { record, stamp, .. }| {
                record.from == self.payer.id
                    && is_payroll_id(record.id)
                    && period.contains(&stamp.unix_ms)
            }));
            if is_last {
                break;
            }
        }
        if !debits.is_empty() {
            let own_ids = HashSet::from_iter(self.entries.iter().map(|entry| entry.id));
            debits.retain(|event| !own_ids.contains(&event.record.id));
        }
        Ok(debits)
    }

    /// Returns a cursor after the payer's events that precede `unix_ms`. Its balance is not set.
    async fn seek_statement(&self, unix_ms: u64) -> Result<StatementCursor, ClientError> {
        let create_cursor = |event_index| StatementCursor { event_index, balance: 0 };
        let status = self.client.get_shard_status(self.client.get_shard(self.payer.id)).await?;
        let (mut start, mut end) = (0, status.event_count);
        while start < end {
            let probes = (start..end).step_by((end - start).div_ceil(SEEK_PROBE_COUNT) as usize);
            let read_probe =
                |probe| self.client.get_statement(self.payer.id, Some(create_cursor(probe)), 1);
            for (probe, page) in probes.clone().zip(try_join_all(probes.map(read_probe)).await?) {
                match page.and_then(|mut page| page.events.pop()) {
                    Some(event) if event.stamp.unix_ms < unix_ms => start = event.index + 1,
                    _ => {
                        end = probe;
                        break;
                    }
                }
            }
        }
        Ok(create_cursor(start))
    }
}

/// Returns the likely other spellings of `name`. An id shows nothing of its batch's name, so each
/// spelling has to be probed.
fn list_spellings(name: &str) -> BTreeSet<String> {
    let base = normalize_appearance(name).into_owned();
    let numbers = compile_pattern("0*([0-9]+)");
    let pad_numbers =
        |width| numbers.replace_all(&base, |number: &Captures| format!("{:0>width$}", &number[1]));
    let mut spellings =
        BTreeSet::from([pad_numbers(1).into(), pad_numbers(2).into(), base.clone()]);
    let mut add_spellings = |respell: &dyn Fn(&str) -> Vec<String>| {
        spellings.extend(Vec::from_iter(spellings.iter().flat_map(|name| respell(name))));
    };
    add_spellings(&|name| {
        NAME_SEPARATORS
            .map(|separator| name.replace(NAME_SEPARATORS, &separator.to_string()))
            .into()
    });
    add_spellings(&|name| {
        let (initial, rest) = name.split_at(name.ceil_char_boundary(1));
        vec![
            name.to_lowercase(),
            name.to_uppercase(),
            initial.to_uppercase() + &rest.to_lowercase(),
        ]
    });
    add_spellings(&|name| vec![format!("{name} "), format!(" {name}"), format!("{name}\r")]);
    spellings
        .retain(|other| other != name && normalize_batch_name(other) == normalize_batch_name(name));
    spellings
}
