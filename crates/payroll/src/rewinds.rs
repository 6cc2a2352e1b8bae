//! What a run does after a recovery or a restore of the payer's shard, which restores debits
//! without their batches, and loses rejections.

use bursa_client::ClientError;
use bursa_protocol::{AccountId, Amount, DebitKey, PayrollOpening, PayrollPayments};
use foldhash::HashSet;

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

    /// The ledger cannot tell a row that was never sent from one whose rejection is lost.
    pub(crate) fn check_release(&self) -> Option<Problem> {
        let payer = self.payer.id;
        self.needs_release.then(|| {
            Problem::for_file(format!(
                "a recovery or a restore of shard {} may have lost the rejection of any pending \
                 row; cancel each row that must stay unpaid with `bursa cancel {payer} ID \
                 --as-payer` (`payroll status --results FILE` lists the ids), and then pass \
                 --pay-pending, or have an admin run `bursa cluster release-payroll`",
                self.client.get_shard(payer)
            ))
        })
    }
}
