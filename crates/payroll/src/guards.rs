//! The checks against paying the wrong person or paying twice, and the batch's record.
//!
//! They name lines and stop a run before it starts. The payer's shard repeats those that
//! concurrent runs could pass together, or has the client repeat them.

use bursa_client::{ClientError, format_time};
use bursa_protocol::{
    AccountId, Amount, PAYROLL_REPEAT_INTERVAL_MS, PayrollBatch, PayrollOpening, PayrollReview,
    RunState,
};
use foldhash::{HashMap, HashSet};
use rayon::slice::ParallelSliceMut;

use crate::lookalikes::{could_have_lookalike, find_lookalikes};
use crate::normalize::normalize_batch_name;
use crate::payees::find_skipped_payees;
use crate::problem::truncate_cell;
use crate::results::format_date;
use crate::{Entry, Payee, Payroll, Problem, Row, RowState};

pub(crate) const REPEATED_PAYEE_ADVICE: &str =
    "if a second payment is meant, pass --allow-repeated-payee";

/// The guards that the payer has overridden.
#[derive(Clone, Copy, Debug, Default)]
pub struct Overrides {
    pub allows_similar_name: bool,
    pub allows_same_content: bool,
    pub allows_repeated_payee: bool,
    /// Gives another file to a batch that has been inactive for over a day.
    pub reopens_batch: bool,
    /// Pays pending rows although no admin has released payroll since a recovery or a restore.
    pub pays_pending: bool,
    /// Treats the rejected rows as pending, under their next ids.
    pub retries_rejected: bool,
    /// Pays what can be paid, despite [`Payroll::find_problems`].
    pub allows_partial: bool,
}

impl Payroll {
    /// Returns the reasons to pay none of the rows.
    pub async fn find_refusals(
        &mut self,
        overrides: Overrides,
    ) -> Result<Vec<Problem>, ClientError> {
        if overrides.retries_rejected {
            self.reset_rejected_rows();
        }
        if let Some(problem) = self.check_batch_age().filter(|_| !overrides.reopens_batch) {
            return Ok(vec![problem]);
        }
        // A skipped row has no result, so a run that went on would report the file as paid.
        let mut problems =
            find_skipped_payees(&self.client, self.payer.id, &self.skipped_payees).await?;
        if self.get_pending_entries().next().is_none() {
            return Ok(problems);
        }
        problems.extend(self.check_schedule());
        problems.extend(self.check_release().filter(|_| !overrides.pays_pending));
        let opening = self.create_opening(overrides);
        let review = self.batch_client.check_batch(opening, self.has_retried_rows()).await?;
        self.has_stored_rows = review.has_rows;
        problems.extend(self.find_conflicts(&review).await?);
        if review.similar_batch.is_none() && !overrides.allows_similar_name {
            problems.extend(self.probe_similar_names().await?);
        }
        problems.extend(self.find_ambiguous_payees().await?);
        if !overrides.allows_repeated_payee {
            let mut repeats = self.find_repeated_payees();
            repeats.extend(self.find_claimed_payees().await?);
            repeats.extend(self.find_unrecorded_payees().await?);
            repeats.sort_by_key(|problem| problem.line);
            repeats.dedup_by_key(|problem| problem.line);
            problems.extend(repeats);
        }
        problems.sort_by_key(|problem| problem.line);
        Ok(problems)
    }

    /// Records the batch on the payer's shard, with the payments that it has made so far. Returns
    /// the reasons why the shard refused it.
    pub async fn open_batch(&mut self, overrides: Overrides) -> Result<Vec<Problem>, ClientError> {
        let has_failed = |entry: &Entry| entry.state != RowState::Pending && !entry.is_paid();
        let has_failed_rows = self.entries.iter().any(has_failed);
        let opening = self.create_opening(overrides);
        // A file that pays nothing replaces the recorded one only if it finishes or extends it.
        let is_unchanged = |batch: &PayrollBatch| match batch.content == self.content {
            true => batch.is_complete || has_failed_rows,
            false => {
                opening.paid.count
                    < batch.paid.count + u64::from(batch.is_complete || has_failed_rows)
            }
        };
        if !opening.has_pending_rows && self.batch.iter().any(is_unchanged) {
            return Ok(Vec::new());
        }
        let is_recent =
            opening.has_pending_rows || opening.paid.last_unix_ms >= self.recent_since_unix_ms;
        let chunks = if is_recent { &self.chunks[..] } else { &[] };
        if !self.has_stored_rows {
            self.batch_client.store_chunks(self.content.digest, chunks).await?;
        }
        let chunk_count = chunks.len() as u32;
        // The shard opens the batch only if no other was opened since the comparison, and its own
        // record is still the one that was read.
        while let Some(review) = self.send_opening(opening.clone(), chunk_count).await? {
            self.batch_version = review.replaced_version.unwrap_or(self.batch_version);
            let problems = self.find_conflicts(&review).await?;
            if !problems.is_empty() {
                return Ok(problems);
            }
        }
        self.is_open = true;
        let payments = self.entries.iter().filter_map(Entry::get_earlier_payment);
        self.restore_claims(payments, opening.paid.count).await?;
        Ok(Vec::new())
    }

    pub(crate) async fn send_opening(
        &self,
        opening: PayrollOpening,
        chunk_count: u32,
    ) -> Result<Option<PayrollReview>, ClientError> {
        let revision = self.compared_revision.unwrap_or(u64::MAX);
        let (is_retry, version) = (self.has_retried_rows(), self.batch_version);
        self.batch_client.open_batch(opening, is_retry, chunk_count, revision, version).await
    }

    /// Gives the open batch the payees of `payments`, unless it has all its claims.
    pub(crate) async fn restore_claims(
        &self,
        payments: impl Iterator<Item = (AccountId, Amount, u64)>,
        payment_count: u64,
    ) -> Result<(), ClientError> {
        let mut payees = Vec::from_iter(payments.map(|(payee, ..)| payee));
        if !payees.is_empty() {
            let page = self.batch_client.get_batch().await?;
            if !page.batches.iter().all(|batch| batch.has_all_claims) {
                payees.par_sort_unstable();
                self.batch_client.restore_claims(&payees, payment_count).await?;
            }
        }
        Ok(())
    }

    /// Records that the batch is complete, if this run opened it and every row is paid.
    pub async fn complete_batch(&self) -> Result<(), ClientError> {
        if self.is_open && self.entries.iter().all(Entry::is_paid) {
            self.batch_client.complete_batch(self.content.digest).await?;
        }
        Ok(())
    }

    /// Reports a file whose rows were all paid over a day ago, so that reusing last month's batch
    /// name does not pass for this month's payout.
    pub fn check_replay_age(&self) -> Option<Problem> {
        let paid = self.get_earlier_payments();
        let is_replay =
            paid.count == self.content.row_count && self.entries.iter().all(Entry::is_paid);
        (is_replay && self.is_over_a_day_ago(paid.last_unix_ms)).then(|| {
            Problem::for_file(format!(
                "batch {:?} was completed on {}, so this run pays nobody; for a new payout, \
                 choose a new --batch name",
                self.batch_client.get_batch_name(),
                format_date(paid.last_unix_ms)
            ))
        })
    }

    /// Paying the rows now would override the time that their payer has chosen.
    fn check_schedule(&self) -> Option<Problem> {
        let run = self.latest_run.as_ref().filter(|run| run.state == RunState::Scheduled)?;
        Some(Problem::for_file(format!(
            "batch {:?} is scheduled for {}; wait for it, or cancel it first",
            self.batch_client.get_batch_name(),
            format_time(run.start.execute_at_ms?)
        )))
    }

    fn check_batch_age(&self) -> Option<Problem> {
        let PayrollBatch { name, is_complete, .. } = self.batch.as_ref()?;
        let is_changed =
            (*is_complete || !self.is_recorded_file) && !self.entries.iter().all(Entry::is_paid);
        (is_changed && self.is_over_a_day_ago(self.active_unix_ms)).then(|| {
            Problem::for_file(format!(
                "batch {name:?} was {} on {} with another file; for a new payout, choose a new \
                 --batch name, or to add or change rows of that batch, pass --reopen",
                if *is_complete { "completed" } else { "last active" },
                format_date(self.active_unix_ms)
            ))
        })
    }

    /// The shard's clock alone proves nothing, since it stays ahead after one leader's was wrong.
    /// This machine's clock covers the time in which the shard was stopped and sealed no block.
    fn is_over_a_day_ago(&self, unix_ms: u64) -> bool {
        unix_ms < self.recent_since_unix_ms
            || self.local_unix_ms.saturating_sub(unix_ms) > PAYROLL_REPEAT_INTERVAL_MS
    }

    pub(crate) fn create_opening(&self, overrides: Overrides) -> PayrollOpening {
        PayrollOpening {
            normalized_name: normalize_batch_name(self.batch_client.get_batch_name()),
            content: self.content,
            paid: self.get_earlier_payments(),
            has_pending_rows: self.get_pending_entries().next().is_some(),
            allows_similar_name: overrides.allows_similar_name,
            allows_same_content: overrides.allows_same_content,
        }
    }

    async fn find_conflicts(
        &mut self,
        review: &PayrollReview,
    ) -> Result<Vec<Problem>, ClientError> {
        let mut problems = Vec::from_iter(review.similar_batch.iter().map(|other| {
            let unix_ms =
                if other.paid.count > 0 { other.paid.last_unix_ms } else { other.recorded_unix_ms };
            self.describe_similar_name(&other.name, unix_ms)
        }));
        problems.extend(self.find_repeated_batches(review).await?);
        Ok(problems)
    }

    pub(crate) fn describe_similar_name(&self, other: &str, unix_ms: u64) -> Problem {
        Problem::for_file(format!(
            "batch {:?} has nearly the same name as batch {other:?} of {}; to resume that batch, \
             use its exact name, or if this is another payout, pass --allow-similar-name",
            self.batch_client.get_batch_name(),
            format_date(unix_ms)
        ))
    }

    async fn find_ambiguous_payees(&mut self) -> Result<Vec<Problem>, ClientError> {
        let (lines, external_ids): (Vec<u64>, Vec<&str>) = (self.get_pending_entries())
            .filter_map(|(_, entry)| match &entry.row.payee {
                Payee::ExternalId(external_id) => Some((entry.row.line, &external_id[..])),
                Payee::Account(_) | Payee::Both(..) => None,
            })
            .unzip();
        let describe = |(index, other): (usize, String)| {
            let cause = format!(
                "is ambiguous: another account has {other:?}, which a spreadsheet, an editor or \
                 trimming rewrites to this; add an account column, or format the column as text and correct it"
            );
            Problem::for_cell(lines[index], "external_id", external_ids[index], cause)
        };
        let mut lookalikes = find_lookalikes(&self.client, &external_ids).await?;
        if !self.padded_lookalikes.is_empty() {
            let get_padded_id =
                |(index, line)| Some((index, self.padded_lookalikes.get(line)?.clone()));
            lookalikes.extend(lines.iter().enumerate().filter_map(get_padded_id));
        }
        let ambiguous_lines = HashSet::from_iter(lookalikes.iter().map(|&(index, _)| lines[index]));
        let problems = self.collect_problems(lookalikes.into_iter().map(describe));
        self.unambiguous_lines = lines;
        self.unambiguous_lines.retain(|line| !ambiguous_lines.contains(line));
        self.unambiguous_lines.par_sort_unstable();
        Ok(problems)
    }

    /// Whether the external id of `row` is ambiguous, or could be and was not checked.
    pub(crate) fn may_be_ambiguous(&self, row: &Row) -> bool {
        let Payee::ExternalId(id) = &row.payee else { return false };
        self.unambiguous_lines.binary_search(&row.line).is_err()
            && (self.padded_lookalikes.contains_key(&row.line) || could_have_lookalike(id))
    }

    /// Finds the pending rows whose payee another row of the file pays or has paid.
    fn find_repeated_payees(&self) -> Vec<Problem> {
        // Sorting the accounts is much faster than hashing the entries, and rules out most files.
        let earlier = self.entries.iter().filter_map(|entry| Some(entry.get_earlier_payment()?.0));
        let mut accounts =
            Vec::from_iter(earlier.chain(self.get_pending_entries().map(|(account, _)| account)));
        accounts.par_sort_unstable();
        let repeated = HashSet::from_iter(
            accounts.array_windows().filter_map(|[left, right]| (left == right).then_some(*left)),
        );
        if repeated.is_empty() {
            return Vec::new();
        }
        let payments =
            self.entries.iter().filter_map(|entry| Some((entry.get_earlier_payment()?.0, entry)));
        let is_repeated = |(account, _): &(AccountId, &Entry)| repeated.contains(account);
        let mut first_entries = HashMap::from_iter(payments.filter(is_repeated));
        let entries = self.get_pending_entries().filter(is_repeated);
        self.collect_problems(entries.filter_map(|(account, entry)| {
            let first = *first_entries.entry(account).or_insert(entry);
            if first.state != RowState::Pending {
                let detail = format!(", under reference {:?}", truncate_cell(&first.row.reference));
                return Some(self.describe_paid_payee(entry, account, &detail));
            }
            (first.row.line != entry.row.line).then(|| {
                let (payee, line) = (entry.describe_payee(account), first.row.line);
                let message =
                    format!("{payee} is also the payee of line {line}; {REPEATED_PAYEE_ADVICE}");
                Problem::for_line(entry.row.line, message)
            })
        }))
    }

    /// Finds the pending rows whose payee the batch has paid from another file.
    async fn find_claimed_payees(&mut self) -> Result<Vec<Problem>, ClientError> {
        let found_count = self.get_earlier_payments().count;
        let batch = self.batch.as_ref().filter(|batch| batch.paid.count > found_count);
        if batch.is_none() && !self.has_restored_debits {
            return Ok(Vec::new());
        }
        if let Some(batch) = batch.filter(|batch| !batch.has_all_claims) {
            return Ok(vec![Problem::for_file(format!(
                "batch {:?} no longer lists its payees, and the file has only {found_count} of \
                 its {} paid rows; add the other rows, or choose a new --batch name",
                batch.name, batch.paid.count
            ))]);
        }
        let payees = Vec::from_iter(self.get_pending_entries().map(|(account, _)| account));
        let claimed = HashSet::from_iter(self.batch_client.find_claims(&payees, true).await?);
        // A concurrent run may have paid these very rows since they were looked up.
        let is_claimed = |entry: &Entry| {
            entry.state == RowState::Pending
                && entry.account.is_some_and(|account| claimed.contains(&account))
        };
        self.load_states(is_claimed).await?;
        let entries = self.get_pending_entries().filter(|(_, entry)| is_claimed(entry));
        Ok(self.collect_problems(entries.map(|(account, entry)| match self.has_restored_debits {
            true => self.describe_restored_payee(entry, account),
            false => self.describe_paid_payee(entry, account, ", under another reference"),
        })))
    }

    fn describe_restored_payee(&self, entry: &Entry, account: AccountId) -> Problem {
        let (name, payee) = (self.batch_client.get_batch_name(), entry.describe_payee(account));
        let message = format!(
            "batch {name:?} may have already paid {payee}: a recovery or a resend has \
             restored payments without their batch names; first run the files that paid them \
             again, or {REPEATED_PAYEE_ADVICE}"
        );
        Problem::for_line(entry.row.line, message)
    }

    fn describe_paid_payee(&self, entry: &Entry, account: AccountId, detail: &str) -> Problem {
        let (name, payee) = (self.batch_client.get_batch_name(), entry.describe_payee(account));
        let message =
            format!("batch {name:?} has already paid {payee}{detail}; {REPEATED_PAYEE_ADVICE}");
        Problem::for_line(entry.row.line, message)
    }
}
