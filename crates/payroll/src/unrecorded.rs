//! Batches without stored rows. Version 0.1.0 left only their debits and version 0.2.0 also a
//! record, so they are found by probing row ids and by reading the payer's statement.

use std::collections::BTreeSet;
use std::ops::Range;
use std::pin::pin;

use bursa_client::ClientError;
use bursa_protocol::{
    AccountId, Amount, DetailedRecord, Event, PAYROLL_REPEAT_INTERVAL_MS, PayrollBatch, Record,
};
use foldhash::{HashMap, HashSet};
use futures::TryStreamExt;
use regex::Captures;

use crate::guards::REPEATED_PAYEE_ADVICE;
use crate::normalize::{are_similar_names, normalize_appearance};
use crate::reference::derive_transfer_id;
use crate::repeats::is_repeat;
use crate::rows::count_matches;
use crate::spreadsheet::compile_pattern;
use crate::{Payroll, Problem};

/// How many rows are probed under each spelling of the batch's name.
const PROBED_ROW_COUNT: usize = 16;

/// A debit names no batch, so a longer pause between two debits is taken for the end of one.
const BATCH_GAP_MS: u64 = 200;

/// A debit, with the lists and the counts that are derived from it.
const DEBIT_BYTES: u64 = 256;

const NAME_SEPARATORS: [char; 5] = ['-', '_', ' ', '/', '.'];

struct Debit {
    to: AccountId,
    amount: Amount,
    unix_ms: u64,
}

impl Payroll {
    /// Compares the pending rows with the batches that may have paid the last day's debits without
    /// stored rows: each record with the debits of its period, then all debits together, then split at
    /// their pauses. Returns the first that they repeat, with its name if it has a record, and the
    /// number of matches.
    pub(crate) async fn find_unrecorded_repeat(
        &self,
    ) -> Result<Option<(Option<String>, usize)>, ClientError> {
        // This run resumes such a batch, which `find_unrecorded_payees` guards.
        if self.batch.is_none() && self.get_earlier_payments().count > 0 {
            return Ok(None);
        }
        let start_unix_ms = self.recent_since_unix_ms;
        let debits = self.read_unrecorded_debits(start_unix_ms..u64::MAX).await?;
        if debits.is_empty() {
            return Ok(None);
        }
        let pending = self.list_pending_payments();
        let count_repeats = |debits: &mut dyn Iterator<Item = &Debit>| {
            let mut payments = Vec::from_iter(debits.map(|debit| (debit.to, debit.amount)));
            payments.sort_unstable();
            let count = count_matches(&pending, &payments);
            is_repeat(count, pending.len().min(payments.len())).then_some(count)
        };
        let mut records = pin!(self.client.stream_payroll_batches(self.payer.id));
        while let Some(PayrollBatch { name, paid, .. }) = records.try_next().await? {
            let period = paid.first_unix_ms..=paid.last_unix_ms;
            let mut own = debits.iter().filter(|debit| period.contains(&debit.unix_ms));
            if name != self.batch_client.get_batch_name()
                && *period.end() >= start_unix_ms
                && let Some(count) = count_repeats(&mut own)
            {
                return Ok(Some((Some(name), count)));
            }
        }
        let parts =
            debits.chunk_by(|left, right| left.unix_ms.abs_diff(right.unix_ms) <= BATCH_GAP_MS);
        let mut parts = [&debits[..]].into_iter().chain(parts.filter(|it| it.len() < debits.len()));
        Ok(parts.find_map(|part| Some((None, count_repeats(&mut part.iter())?))))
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
            ..(last.saturating_add(PAYROLL_REPEAT_INTERVAL_MS))
                .min(self.first_recorded_unix_ms.unwrap_or(u64::MAX));
        // Each debit counts for its payee, and for its payee and amount.
        let create_keys = |account, amount| [(account, None), (account, Some(amount))];
        let mut counts = HashMap::<_, usize>::default();
        let mut debits = self.read_unrecorded_debits(period).await?;
        self.remove_claimed_debits(&mut debits).await?;
        for Debit { to, amount, .. } in debits {
            for key in create_keys(to, amount) {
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
        Ok(self.collect_problems(problems))
    }

    /// Removes the debits that another batch has adopted since.
    async fn remove_claimed_debits(&self, debits: &mut Vec<Debit>) -> Result<(), ClientError> {
        if debits.is_empty() {
            return Ok(());
        }
        let mut batches = pin!(self.client.stream_payroll_batches(self.payer.id));
        while let Some(PayrollBatch { name, paid, .. }) = batches.try_next().await? {
            if name == self.batch_client.get_batch_name() {
                continue;
            }
            let period = paid.first_unix_ms..=paid.last_unix_ms;
            let is_in_period = |debit: &Debit| period.contains(&debit.unix_ms);
            let payees = debits.iter().filter(|it| is_in_period(it)).map(|it| it.to);
            let batch_client = self.client.create_payroll_client(self.payer.id, &name);
            let claimed =
                HashSet::from_iter(batch_client.find_claims(&Vec::from_iter(payees), true).await?);
            debits.retain(|debit| !(is_in_period(debit) && claimed.contains(&debit.to)));
        }
        Ok(())
    }

    /// Looks for the rows of a new batch under other spellings of its name.
    pub(crate) async fn probe_similar_names(&self) -> Result<Option<Problem>, ClientError> {
        if self.unrecorded_until_unix_ms.is_none()
            || self.batch.is_some()
            || self.get_earlier_payments().count > 0
        {
            return Ok(None);
        }
        let names = list_spellings(self.batch_client.get_batch_name());
        let rows =
            self.entries.iter().step_by(self.entries.len().div_ceil(PROBED_ROW_COUNT).max(1));
        let (names, ids): (Vec<_>, Vec<_>) = (names.iter())
            .flat_map(|name| {
                rows.clone()
                    .map(move |entry| (name, derive_transfer_id(name, &entry.row.get_key(), 0)))
            })
            .unzip();
        let statuses = self.client.get_transfers(self.payer.id, ids).await?;
        Ok(names.into_iter().zip(statuses).find_map(|(name, status)| {
            Some(self.describe_similar_name(name, status?.event.stamp.unix_ms))
        }))
    }

    /// Returns the payroll debits in `period` that may lack stored rows, and are not this file's.
    async fn read_unrecorded_debits(&self, period: Range<u64>) -> Result<Vec<Debit>, ClientError> {
        let end_unix_ms = self.unrecorded_until_unix_ms.map_or(0, |last| last.saturating_add(1));
        let period = period.start..period.end.min(end_unix_ms);
        let mut debits = Vec::new();
        if period.is_empty() {
            return Ok(debits);
        }
        let cursor = self.client.seek_statement(self.payer.id, period.start).await?;
        let (mut own_ids, mut bytes) = (None, 0);
        let add_debit = |event: Event| {
            let (Record { id, to, amount, .. }, unix_ms) = (event.record, event.stamp.unix_ms);
            let is_row = DetailedRecord::from(&event).is_payroll_debit()
                && event.details.reference.is_none();
            let list_own_ids = || HashSet::from_iter(self.entries.iter().map(|entry| entry.id));
            if is_row
                && period.contains(&unix_ms)
                && !own_ids.get_or_insert_with(list_own_ids).contains(&id)
            {
                // Beyond the limit they are only counted, so that the next attempt has room for all.
                bytes += DEBIT_BYTES;
                let has_room = bytes <= self.memory.get_free_bytes();
                debits.extend(has_room.then_some(Debit { to, amount, unix_ms }));
            }
        };
        self.client.visit_debits(self.payer.id, cursor, period.end, add_debit).await?;
        self.memory.charge_bytes(bytes)?;
        Ok(debits)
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
    add_spellings(&|name| vec![name.replace(NAME_SEPARATORS, "")]);
    add_spellings(&|name| {
        let (initial, rest) = name.split_at(name.ceil_char_boundary(1));
        vec![
            name.to_lowercase(),
            name.to_uppercase(),
            initial.to_uppercase() + &rest.to_lowercase(),
        ]
    });
    add_spellings(&|name| vec![format!("{name} "), format!(" {name}"), format!("{name}\r")]);
    spellings.retain(|other| other != name && are_similar_names(other, name));
    spellings
}
