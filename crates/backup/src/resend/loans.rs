//! Lets a row borrow the funds that a later debit has taken, because a recovery restored it first.

use std::collections::{BTreeSet, HashMap, HashSet};

use bursa_client::{Client, ClientError};
use bursa_protocol::{
    AccountId, FundsBound, Record, RejectReason, RowBounds, Transfer, TransferResult,
};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};

use super::{
    Attempt, CALL_LENGTH_MAX, CONCURRENT_CALLS_MAX, POLL_INTERVAL, PayerTotals, ResendOutcome, Row,
    add_amount,
};

/// By index, the paid records of each transaction that a recovery has restored in part.
pub type RestoredLegs = HashMap<usize, Vec<Record>>;

impl Row<'_> {
    /// Whether the payment of other rows may be all that it lacks.
    pub(super) fn awaits_other_rows(&self) -> bool {
        use RejectReason::{InsufficientFunds, RefundExceedsOriginal, UnknownOriginal};
        matches!(
            self.outcome,
            ResendOutcome::Withheld(InsufficientFunds | UnknownOriginal | RefundExceedsOriginal)
                | ResendOutcome::HeldBack
        )
    }

    /// Also if this command has paid it, since a recovery may have restored some of its legs.
    pub(super) fn is_paid(&self) -> bool {
        use TransferResult::{Credited, Saved};
        matches!(
            self.outcome,
            ResendOutcome::Sent(Saved { .. } | Credited { .. }) | ResendOutcome::Replayed
        )
    }
}

pub(super) async fn find_restored_legs(
    client: &Client,
    rows: &[Row<'_>],
) -> Result<RestoredLegs, ClientError> {
    let transactions = rows.iter().enumerate();
    let transactions =
        transactions.filter(|(_, row)| row.is_unpaid() && !row.listed.details.legs.is_empty());
    let lookups = transactions.map(|(index, row)| async move {
        let Transfer { from, id, .. } = row.listed.transfer;
        let legs = client.get_legs(from, id).await?.into_iter().flatten();
        Ok((index, legs.map(|leg| leg.event.record).collect()))
    });
    stream::iter(lookups).buffer_unordered(CONCURRENT_CALLS_MAX).try_collect().await
}

/// Returns the indexes of the unfunded rows that no earlier row can still fund, and their payers.
pub(super) fn find_borrowers(rows: &[Row]) -> (Vec<usize>, HashSet<AccountId>) {
    let (mut waiting_accounts, mut borrowers, mut payers) =
        (HashSet::new(), Vec::new(), HashSet::new());
    for (index, row) in rows.iter().enumerate().filter(|(_, row)| row.is_unpaid()) {
        if row.outcome == ResendOutcome::Withheld(RejectReason::InsufficientFunds)
            && row.list_payments().all(|payment| !waiting_accounts.contains(&payment.from))
        {
            borrowers.push(index);
            payers.extend(row.list_payers());
        }
        waiting_accounts.extend(row.list_payments().flat_map(|payment| [payment.from, payment.to]));
    }
    (borrowers, payers)
}

/// Returns an attempt with loans for each row of [`find_borrowers`].
///
/// A loan is at most the payer's later debits that are paid already, so the row was funded in the
/// list's order. `unlisted_debits` count as later than every row. A loan is also at most the later
/// credits that are unpaid, which repay it.
pub(super) fn plan_loans(
    rows: &[Row],
    restored_legs: &RestoredLegs,
    unlisted_debits: &PayerTotals,
) -> Vec<Attempt> {
    let (mut borrowers, payers) = find_borrowers(rows);
    let (mut debits, mut credits, mut attempts) =
        (unlisted_debits.clone(), PayerTotals::new(), Vec::new());
    debits.retain(|_, total| *total > 0);
    for (index, row) in rows.iter().enumerate().rev() {
        let Some(&borrower) = borrowers.last() else { break };
        if row.is_paid() {
            let own = row.list_payments().filter(|payment| payers.contains(&payment.from));
            own.for_each(|payment| add_amount(&mut debits, payment.from, payment.amount));
        } else if let Some(records) = restored_legs.get(&index) {
            records.iter().for_each(|record| add_amount(&mut debits, record.from, record.amount));
        }
        if row.awaits_other_rows() {
            row.list_payments().for_each(|it| add_amount(&mut credits, it.to, it.amount));
        }
        if index == borrower {
            borrowers.pop();
            let bounds = Vec::from_iter(row.list_payers().into_iter().filter_map(|payer| {
                Some((payer, FundsBound::Borrow(*debits.get(&payer)?.min(credits.get(&payer)?))))
            }));
            attempts.extend((!bounds.is_empty()).then_some((index, RowBounds(bounds))));
        }
    }
    attempts.reverse();
    attempts
}

/// Waits for the seals that repay what `borrowers` can, so that an audit after the command is final.
pub(super) async fn wait_for_repayments(
    client: &Client,
    borrowers: BTreeSet<AccountId>,
) -> Result<(), ClientError> {
    let deadline = Instant::now() + client.get_timeout();
    for ids in Vec::from_iter(borrowers).chunks(CALL_LENGTH_MAX) {
        while Instant::now() < deadline
            && let accounts = client.get_accounts(ids.to_vec()).await?
            && accounts.iter().flatten().any(|it| it.debt > 0 && it.balance > it.held)
        {
            sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}
