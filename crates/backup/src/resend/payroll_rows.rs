//! A payroll row takes its next id after each rejection. Once a rewind has lost the rejections, a
//! run pays the row under an earlier id than the listed one, so an unused id does not prove it unpaid.

use std::collections::{BTreeMap, BTreeSet};

use bursa_client::{Client, ClientError};
use bursa_protocol::{
    AccountId, Amount, DetailedRecord, DetailedTransfer, Event, PAYROLL_REPEAT_INTERVAL_MS,
    PayrollBatch, RejectReason, Transfer, TransferResult, Wait, is_payroll_id,
};
use futures::{StreamExt, TryStreamExt, stream};

use super::{Attempt, CONCURRENT_LOOKUPS_MAX, ResendOutcome, Resender};

/// What one payer's batches may have paid.
#[derive(Default)]
struct BatchActivity {
    paid_row_count: u64,
    /// Since the first rewind.
    payees: BTreeSet<AccountId>,
    /// In the day before it. A run would refuse to repeat them too.
    earlier_payments: BTreeSet<(AccountId, Amount)>,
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
            let payment = (to, transfers[index].transfer.amount);
            activities[&from].as_ref().is_some_and(|it| {
                it.payees.contains(&to)
                    || it.earlier_payments.contains(&payment)
                    || counts[&parties] > 1
                    || aliased.contains(&parties)
            })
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
    // A list may have a row that any rewind has lost, however long ago.
    let Some(rewind_point) = page.rewinds.iter().map(|it| it.point).min_by_key(|it| it.event_count)
    else {
        return Ok(None);
    };
    // A rewind that the shard has not listed by itself repeats the next one, and began earlier.
    let is_start_known = page.rewinds.get(1) != page.rewinds.first();
    let rewind_point = is_start_known.then_some(rewind_point);
    let (event_index, rewind_unix_ms) =
        rewind_point.map_or((0, 0), |point| (point.event_count, point.last_entry.unix_ms));
    // Read before the statement, so that a debit which the statement lacks changes the count.
    let batches = client.list_payroll_batches(payer).await?;
    let paid_row_count = batches.iter().map(|it| it.paid.count).fold(0, u64::wrapping_add);
    let mut activity = BatchActivity { paid_row_count, ..Default::default() };
    let start_unix_ms = rewind_unix_ms.saturating_sub(PAYROLL_REPEAT_INTERVAL_MS);
    let has_paid = |batch: &PayrollBatch| batch.paid.last_unix_ms >= start_unix_ms;
    // A restored or resent debit may be a rerun's, whose batch another rewind has lost.
    // `has_restored_debits` would miss it once it has expired.
    if batches.iter().any(has_paid) || page.may_have_batchless_debits {
        let mut cursor = client.seek_statement(payer, start_unix_ms).await?;
        cursor.event_index = cursor.event_index.min(event_index);
        let add_debit = |event: Event| {
            if !DetailedRecord::from(&event).is_payroll_debit() {
                return;
            }
            if event.index >= event_index {
                activity.payees.insert(event.record.to);
            } else {
                activity.earlier_payments.insert((event.record.to, event.record.amount));
            }
        };
        client.visit_debits(payer, cursor, u64::MAX, add_debit).await?;
    }
    Ok(Some(activity))
}
