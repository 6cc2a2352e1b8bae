//! What a run does after a recovery or a restore of the payer's shard, which restores debits
//! without their batches, and loses rejections.

use bursa_client::ClientError;
use bursa_protocol::{
    AccountId, Amount, DebitKey, DetailedRecord, Event, PAYROLL_REPEAT_INTERVAL_MS, PayrollOpening,
    PayrollPayments, Rewind, StatementCursor,
};
use foldhash::{HashMap, HashSet};

use crate::guards::REPEATED_PAYEE_ADVICE;
use crate::payroll::compute_content;
use crate::{Entry, Overrides, Payroll, Problem};

impl Payroll {
    /// Claims the rows that a recovery or `resend` has restored, which releases their payees for the
    /// payer's other batches. It precedes the guards, since two batches may each be refused for the
    /// other's debits.
    pub async fn claim_restored_debits(&mut self) -> Result<(), ClientError> {
        // Read again, so that `open_batch` never counts a debit that a later claim adds once more.
        if self.get_earlier_payments().count == 0
            || !self.batch_client.get_batch().await?.has_restored_debits
        {
            return Ok(());
        }
        let get_key =
            |entry: &Entry| Some(DebitKey { payee: entry.get_earlier_payment()?.0, id: entry.id });
        let keys = Vec::from_iter(self.entries.iter().filter_map(get_key));
        let restored = self.batch_client.find_restored_debits(&keys).await?;
        let restored_ids = HashSet::from_iter(restored.iter().map(|key| key.id));
        // Formats before 6 have restored debits without their ids, and those are claimed by payee.
        let others = self.entries.iter().filter(|entry| !restored_ids.contains(&entry.id));
        let others = Vec::from_iter(others.filter_map(Entry::get_earlier_payment));
        let paid = self.sum_batch_payments(&others).await?;
        if restored.is_empty() && self.batch.as_ref().is_some_and(|it| paid.count <= it.paid.count)
        {
            return Ok(());
        }
        // The stored rows guard the released payees against other batches. The pending rows have
        // passed no guard, so they must not become the batch's content.
        let payments = self.entries.iter().filter_map(Entry::get_earlier_payment);
        let (content, chunks) =
            compute_content(payments.map(|(payee, amount, _)| (payee, amount)).collect());
        // `complete_batch` names the file's own digest.
        let content = if self.entries.iter().all(Entry::is_paid) { self.content } else { content };
        self.batch_client.store_chunks(content.digest, &chunks).await?;
        // The paid rows prove the name.
        let overrides = Overrides { allows_similar_name: true, ..Overrides::default() };
        let opening = PayrollOpening {
            content,
            paid,
            has_pending_rows: false,
            ..self.create_opening(overrides)
        };
        // Only a concurrent run's opening refuses this one.
        while let Some(review) = self.send_opening(opening.clone(), chunks.len() as u32).await? {
            self.batch_version = review.replaced_version.unwrap_or(self.batch_version);
        }
        self.is_open = true;
        self.restore_claims(others.into_iter(), paid.count).await?;
        self.batch_client.claim_restored_debits(&restored).await
    }

    /// Sums the payments of the batch's record and `payments`. A record that has all its claims
    /// lacks every payment to another payee.
    async fn sum_batch_payments(
        &self,
        payments: &[(AccountId, Amount, u64)],
    ) -> Result<PayrollPayments, ClientError> {
        let mut file_payments = PayrollPayments::default();
        for &(_, amount, unix_ms) in payments {
            file_payments.add_payments(1, amount.into(), unix_ms);
        }
        let Some(batch) = self.batch.as_ref().filter(|batch| batch.has_all_claims) else {
            return Ok(file_payments);
        };
        let payees = Vec::from_iter(payments.iter().map(|&(payee, ..)| payee));
        let claimed = HashSet::from_iter(self.batch_client.find_claims(&payees, false).await?);
        let mut paid = batch.paid;
        for &(_, amount, unix_ms) in payments.iter().filter(|it| !claimed.contains(&it.0)) {
            paid.add_payments(1, amount.into(), unix_ms);
        }
        Ok(if paid.count > file_payments.count { paid } else { file_payments })
    }

    /// Finds the pending rows whose rejection a rewind may have lost, and that another transfer
    /// seems to have replaced.
    ///
    /// A batch that has no trace from before the rewind may well be a new one. So only an ordinary
    /// transfer of the row's amount counts against it, and only within the claim retention time.
    pub(crate) async fn find_replaced_rows(&self) -> Result<Vec<Problem>, ClientError> {
        let paid = self.get_earlier_payments();
        let first_unix_ms = (self.batch.iter().map(|batch| batch.recorded_unix_ms))
            .chain((paid.count > 0).then_some(paid.first_unix_ms))
            .min();
        let is_interruption = |rewind: &&Rewind| {
            first_unix_ms.is_some_and(|first| first <= self.get_reopening_bound(rewind))
        };
        let is_recent = |rewind: &&Rewind| rewind.reopened_unix_ms >= self.guarded_since_unix_ms;
        let Some(rewind) = self.rewinds.iter().find(|it| is_interruption(it) || is_recent(it))
        else {
            return Ok(Vec::new());
        };
        // The first rewind that the batch predates. It can be later than `rewind`.
        let interruption = self.rewinds.iter().find(is_interruption);
        let mut pending = HashMap::<_, Vec<_>>::default();
        for (account, entry) in self.get_pending_entries() {
            pending.entry(account).or_default().push(entry);
        }
        let own_ids = HashSet::from_iter(self.entries.iter().map(|entry| entry.id));
        let mut problems = Vec::new();
        let check_debit = |event: Event| {
            let is_ordinary = !DetailedRecord::from(&event).is_payroll_debit();
            let is_after_interruption =
                interruption.is_some_and(|it| event.index >= it.point.event_count);
            let Some(entries) = pending.get_mut(&event.record.to) else { return };
            let is_replaced = |entry: &mut &Entry| {
                let has_same_amount = entry.row.amount == event.record.amount;
                !own_ids.contains(&event.record.id)
                    && match is_after_interruption {
                        true => is_ordinary || has_same_amount,
                        false => is_ordinary && has_same_amount,
                    }
            };
            let replaced = entries.extract_if(.., is_replaced);
            problems.extend(replaced.map(|entry| self.describe_replacement(entry, &event)));
        };
        let cursor = self.seek_rewind(rewind).await?;
        self.client.visit_debits(self.payer.id, cursor, u64::MAX, check_debit).await?;
        Ok(problems)
    }

    /// Returns an upper bound on the time of the payer's debits that `rewind` has restored.
    fn get_reopening_bound(&self, rewind: &Rewind) -> u64 {
        // Version 0.2.0 stored no `reopened_unix_ms`, so the shard reports the time of the cut. It
        // stored no rows either, so `unrecorded_until_unix_ms` covers the debits that it restored.
        let is_reopening_unknown = rewind.reopened_unix_ms == rewind.point.last_entry.unix_ms;
        let unrecorded_unix_ms = self.unrecorded_until_unix_ms.filter(|_| is_reopening_unknown);
        rewind.reopened_unix_ms.max(unrecorded_unix_ms.unwrap_or(0))
    }

    /// Returns a cursor before the debits that were restored, resent or made after `rewind`.
    async fn seek_rewind(&self, rewind: &Rewind) -> Result<StatementCursor, ClientError> {
        match rewind.point.event_count {
            // The point is unknown, but a restored debit has the time of its recovery.
            0 => {
                let unix_ms = rewind.reopened_unix_ms.saturating_sub(PAYROLL_REPEAT_INTERVAL_MS);
                self.client.seek_statement(self.payer.id, unix_ms).await
            }
            event_index => Ok(StatementCursor { event_index, balance: 0 }),
        }
    }

    fn describe_replacement(&self, entry: &Entry, Event { record, .. }: &Event) -> Problem {
        let message = format!(
            "a recovery or a restore may have lost the rejection of this row, and transfer {} has \
             since paid {} to {}; if that replaced the row, run `bursa cancel {} {}`, or \
             {REPEATED_PAYEE_ADVICE}",
            record.id,
            self.client.get_currency().format_amount(record.amount),
            entry.describe_payee(record.to),
            self.payer.id,
            entry.id
        );
        Problem::for_line(entry.row.line, message)
    }
}
