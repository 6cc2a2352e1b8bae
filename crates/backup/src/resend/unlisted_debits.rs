//! Finds the debits since the loss that are no row of the list, such as a closure's restored sweep.

use std::collections::HashSet;

use bursa_client::{Client, ClientError};
use bursa_protocol::{
    AccountId, Amount, Event, Period, RecordKind, StatementOrder, TransferId, is_system_account,
};
use futures::{StreamExt, TryStreamExt, stream};

use super::{CONCURRENT_CALLS_MAX, PayerTotals, Row, add_amount};

const PAGE_LENGTH: u32 = 4096;

/// Adds to `totals` each of `payers` that it lacks, and whose loan an unpaid row could repay.
pub(super) async fn fetch_missing_totals(
    client: &Client,
    rows: &[Row<'_>],
    payers: &HashSet<AccountId>,
    totals: &mut PayerTotals,
) -> Result<(), ClientError> {
    let is_missing =
        |id| payers.contains(&id) && !totals.contains_key(&id) && !is_system_account(id);
    let (mut credits, mut listed_debits) = (PayerTotals::new(), HashSet::new());
    for row in rows {
        for payment in row.list_payments() {
            if row.is_unpaid() && is_missing(payment.to) {
                add_amount(&mut credits, payment.to, payment.amount);
            }
            if is_missing(payment.from) {
                listed_debits.insert((payment.from, row.listed.transfer.id));
            }
        }
    }
    let listed_debits = &listed_debits;
    let lookups = credits.into_iter().map(|(payer, loan_max)| async move {
        Ok::<_, ClientError>((payer, fetch_total(client, payer, listed_debits, loan_max).await?))
    });
    let lookups = stream::iter(lookups).buffer_unordered(CONCURRENT_CALLS_MAX);
    totals.extend(lookups.try_collect::<Vec<_>>().await?);
    Ok(())
}

/// Reads the statement of `payer` backward, until the loss or until the total reaches `loan_max`.
async fn fetch_total(
    client: &Client,
    payer: AccountId,
    listed_debits: &HashSet<(AccountId, TransferId)>,
    loan_max: Amount,
) -> Result<Amount, ClientError> {
    let recovery = client.get_shard_status(client.get_shard(payer)).await?.summary.recovery;
    // The list may also be of an earlier loss, whose start the shard no longer reports.
    let last_intact_entry = recovery.last_intact_entry.filter(|_| recovery.recovery_count == 1);
    let first_index = last_intact_entry.map_or(0, |_| recovery.intact_event_count);
    let period = Period { from_unix_ms: last_intact_entry.map(|it| it.unix_ms), ..Period::ALL };
    let is_unlisted_debit = |Event { index, record, .. }: &&Event| {
        *index >= first_index
            && matches!(record.kind, RecordKind::Local | RecordKind::Debit)
            && record.from == payer
            && !listed_debits.contains(&(payer, record.id))
    };
    let (mut total, mut cursor, order) = (0, String::new(), StatementOrder::NewestFirst);
    while recovery.recovery_count > 0
        && total < loan_max
        && let Some(page) =
            client.get_ordered_statement_page(payer, period, order, &cursor, PAGE_LENGTH).await?
        && !page.content.events.is_empty()
    {
        let debits = page.content.events.iter().filter(is_unlisted_debit);
        total = debits.map(|event| event.record.amount).fold(total, Amount::saturating_add);
        cursor = page.next_cursor;
    }
    Ok(total)
}
