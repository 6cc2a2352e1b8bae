//! A payroll row takes its next id after each rejection. Once a rewind has lost the rejections, a
//! run pays the row under an earlier id than the listed one, so an unused id does not prove it unpaid.

use std::collections::{BTreeMap, BTreeSet};

use bursa_client::{Client, ClientError};
use bursa_protocol::{
    AccountId, DetailedRecord, DetailedTransfer, Event, RejectReason, StatementCursor, Transfer,
    TransferResult, Wait, is_payroll_id,
};
use futures::{StreamExt, TryStreamExt, stream};

use super::{Attempt, CONCURRENT_LOOKUPS_MAX, ResendOutcome, Resender};

/// What one payer's batches may have paid.
#[derive(Default)]
struct BatchActivity {
    paid_row_count: u64,
    /// Of every payroll debit. An id shows neither its batch nor its time, and the list may come
    /// from a history that diverged from this one at any point, so no debit is too old.
    payees: BTreeSet<AccountId>,
}

/// A row has no reference, but a list that is made from a results file may give it one.
fn is_payroll_row(DetailedTransfer { transfer, details }: &DetailedTransfer) -> bool {
    is_payroll_id(transfer.id) && details.refund_of.is_none() && details.legs.is_empty()
}

impl Resender<'_> {
    /// Withholds the payroll rows that a run may have paid under other ids.
    pub(super) async fn withhold_repeated_rows(&mut self) -> Result<(), ClientError> {
        let (client, transfers) = (self.client, self.transfers);
        let queued = self.queues.values().flatten().copied();
        let mut indexes = BTreeSet::from_iter(queued.filter(|&it| is_payroll_row(&transfers[it])));
        let payers = BTreeSet::from_iter(indexes.iter().map(|&it| transfers[it].transfer.from));
        let lookups = payers.into_iter().map(|payer| async move {
            Ok::<_, ClientError>((payer, read_activity(client, payer).await?))
        });
        let activities: BTreeMap<_, _> =
            stream::iter(lookups).buffer_unordered(CONCURRENT_LOOKUPS_MAX).try_collect().await?;
        // A rewind can lose the record of an earlier one, and each may have lost a payment of the
        // same row. Its amount may have been corrected in between.
        let get_parties = |index: usize| {
            let Transfer { from, to, .. } = transfers[index].transfer;
            (from, to)
        };
        let mut counts = BTreeMap::<_, usize>::new();
        indexes.iter().for_each(|&index| *counts.entry(get_parties(index)).or_default() += 1);
        let mut aliased = BTreeSet::new();
        for (&payer, activity) in &activities {
            let Some(activity) = activity else { continue };
            let listed = counts.range((payer, 0)..=(payer, AccountId::MAX));
            let payees = listed.map(|(&(_, payee), _)| payee).collect();
            let found = self.find_aliased_payees(&payees, &activity.payees).await?;
            aliased.extend(found.into_iter().map(|payee| (payer, payee)));
        }
        indexes.retain(|&index| {
            let parties @ (from, to) = get_parties(index);
            let activity = activities[&from].as_ref();
            activity.is_some_and(|it| it.payees.contains(&to) || counts[&parties] > 1)
                || aliased.contains(&parties)
        });
        for &index in &indexes {
            self.outcomes[index] = ResendOutcome::Withheld(RejectReason::PayeeAlreadyPaid);
        }
        self.retain_queued(|index| !indexes.contains(&index));
        self.paid_row_counts = (activities.into_iter())
            .filter_map(|(payer, activity)| Some((payer, activity?.paid_row_count)))
            .collect();
        Ok(())
    }

    /// Sends the payroll rows of each payer in a request of their own, beside the other transfers.
    /// The attempts are funded together, so their order does not matter.
    pub(super) async fn submit_attempts(
        &self,
        attempts: &[Attempt],
    ) -> Result<Vec<(usize, TransferResult)>, ClientError> {
        let mut groups = BTreeMap::<_, (Vec<usize>, Vec<DetailedTransfer>)>::new();
        for &(index, max_fee) in attempts {
            let mut detailed = self.transfers[index].clone();
            detailed.transfer.max_fee = max_fee;
            let precondition = self.paid_row_counts.get_key_value(&detailed.transfer.from);
            let group = groups.entry(precondition.filter(|_| is_payroll_row(&detailed)));
            group.or_default().extend([(index, detailed)]);
        }
        let client = self.client;
        let calls = groups.into_iter().map(|(precondition, (indexes, transfers))| async move {
            let results = match precondition {
                Some((&payer, &count)) => {
                    client.resend_payroll_rows(payer, &transfers, count).await?.results
                }
                None => client.transfer_detailed(transfers, Wait::Credited).await?,
            };
            Ok(Vec::from_iter(indexes.into_iter().zip(results)))
        });
        stream::iter(calls).buffer_unordered(CONCURRENT_LOOKUPS_MAX).try_concat().await
    }
}

/// Returns `None` if the shard of `payer` was never rewound, and so has lost no row.
async fn read_activity(
    client: &Client,
    payer: AccountId,
) -> Result<Option<BatchActivity>, ClientError> {
    let page = client.create_payroll_client(payer, "").get_batch().await?;
    if page.rewinds.is_empty() {
        return Ok(None);
    }
    // Read before the statement, so that a debit which the statement lacks changes the count.
    let batches = client.list_payroll_batches(payer).await?;
    let paid_row_count = batches.iter().map(|it| it.paid.count).fold(0, u64::wrapping_add);
    let mut activity = BatchActivity { paid_row_count, ..Default::default() };
    // A restored or resent debit has no batch, and neither has one that version 0.1.0 made.
    if paid_row_count > 0
        || page.may_have_batchless_debits
        || page.unrecorded_until_unix_ms.is_some()
    {
        let add_debit = |event: Event| {
            let is_row = DetailedRecord::from(&event).is_payroll_debit();
            activity.payees.extend(is_row.then_some(event.record.to));
        };
        let cursor = StatementCursor { event_index: 0, balance: 0 };
        client.visit_debits(payer, cursor, u64::MAX, add_debit).await?;
    }
    Ok(Some(activity))
}
