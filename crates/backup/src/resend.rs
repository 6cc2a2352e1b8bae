//! Pays the transfers that a restore or a recovery has lost.
//!
//! The ledger decides each attempt, and records no failure. An attempt only tells it what the payer's
//! earlier rows still need, so any rows can be sent at once, and again. See journal/resend-order.md.

mod fees;
mod loans;
mod unlisted_debits;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::Duration;

use bursa_client::{Client, ClientError};
use bursa_protocol::{
    AccountId, Amount, Capture, DetailedTransfer, FundsBound, RejectReason, ResendKind, RowBounds,
    Transfer, TransferResult, TransferStatus, is_system_account, list_payments,
};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, sleep_until};

use self::fees::FeeBudget;

/// Transfers or accounts per call, so that the client's timeout does not limit their number.
const CALL_LENGTH_MAX: usize = 1 << 15;
const CONCURRENT_CALLS_MAX: usize = 256;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResendOutcome {
    Sent(TransferResult),
    /// It was not sent, because it is paid: a split of which the list lacks a leg, or a payroll row,
    /// perhaps under another id.
    Replayed,
    /// It was not sent, because the list lacks one of its legs.
    MissingLeg,
    /// The ledger cannot pay it now, for this reason. Its id is still unused.
    Withheld(RejectReason),
    /// A payer cannot fund both this transfer and its earlier ones that are unpaid.
    HeldBack,
    /// It was not sent, because its id is unused, and it may be a payroll row that has another one.
    Unidentified,
    /// It was not sent, because it is a payroll row, and another batch may have replaced it.
    PaidByOtherBatch,
    /// It was not sent, because an earlier transfer of its payer has no final result, or the
    /// payer's shard was recovered again.
    Postponed,
}

/// How a transfer with a payroll id or with a missing leg is resent.
#[derive(Clone, Copy)]
pub enum RowPlan<'a> {
    /// As a row of this batch.
    Pay(&'a ResendKind),
    /// Only replayed. Otherwise it is [`ResendOutcome::Unidentified`].
    Replay,
    /// Not at all.
    Report(ResendOutcome),
}

struct Row<'a> {
    listed: &'a DetailedTransfer,
    outcome: ResendOutcome,
    /// Absent if it is not to be sent.
    kind: Option<&'a ResendKind>,
    /// The round of its last attempt. Zero if it is due whatever its payers have received.
    attempt_round: u32,
}

/// The index of a row, and its bounds.
type Attempt = (usize, RowBounds);

type PayerTotals = HashMap<AccountId, Amount>;

struct Resender<'a> {
    client: &'a Client,
    rows: Vec<Row<'a>>,
    round: u32,
    /// By account, the last round that has settled one of its rows.
    change_rounds: HashMap<AccountId, u32>,
    postponed_payers: HashSet<AccountId>,
    fee_budget: FeeBudget,
    /// Money may be on its way to a payer: from before the loss, or from a row that is only saved.
    may_have_late_credits: bool,
    /// Since when the ledger has only refused attempts.
    stalled_since: Option<Instant>,
}

/// Returns one outcome per transfer. The ids must be distinct per payer. If each payer's transfers
/// are in their original order, and none that funded them is missing, all are paid.
///
/// `row_plans` is by index. A transfer without one is sent as an ordinary transfer.
pub async fn resend_transfers(
    client: &Client,
    transfers: &[DetailedTransfer],
    row_plans: &BTreeMap<usize, RowPlan<'_>>,
) -> Result<Vec<ResendOutcome>, ClientError> {
    let create_row = |(index, listed)| {
        let (outcome, kind) = match row_plans.get(&index) {
            None => (ResendOutcome::Postponed, Some(&ResendKind::Transfers)),
            Some(&RowPlan::Pay(kind)) => (ResendOutcome::Postponed, Some(kind)),
            Some(RowPlan::Replay) => (ResendOutcome::Unidentified, None),
            Some(&RowPlan::Report(outcome)) => (outcome, None),
        };
        Row { listed, outcome, kind, attempt_round: 0 }
    };
    let rows = Vec::from_iter(transfers.iter().enumerate().map(create_row));
    let mut resender = Resender {
        client,
        fee_budget: FeeBudget::new(rows.iter().filter(|row| row.is_unpaid())),
        rows,
        round: 0,
        change_rounds: HashMap::new(),
        postponed_payers: HashSet::new(),
        may_have_late_credits: true,
        stalled_since: None,
    };
    resender.identify_settled_rows().await?;
    let borrowers = resender.pay_rows().await?;
    loans::wait_for_repayments(client, borrowers).await?;
    Ok(resender.rows.iter().map(|row| row.outcome).collect())
}

impl<'a> Row<'a> {
    /// Whether this or a later command may yet pay it, so that it keeps its funds.
    fn is_unpaid(&self) -> bool {
        use TransferResult::{Credited, Rejected, Saved};
        !matches!(
            self.outcome,
            ResendOutcome::Sent(Saved { .. } | Credited { .. } | Rejected { .. })
                | ResendOutcome::Replayed
                | ResendOutcome::Withheld(RejectReason::IdConflict)
        )
    }

    fn list_payments(&self) -> impl Iterator<Item = Transfer> + 'a {
        list_payments(&self.listed.transfer, &self.listed.details)
    }

    /// Returns its payers in ascending order.
    fn list_payers(&self) -> Vec<AccountId> {
        let mut payers = Vec::from_iter(self.list_payments().map(|payment| payment.from));
        payers.sort_unstable();
        payers.dedup();
        payers
    }

    fn add_debits(&self, totals: &mut PayerTotals) {
        self.list_payments().for_each(|it| add_amount(totals, it.from, it.amount));
    }

    /// Whether `status`, with which it conflicts, may be that of a hold that it has captured.
    fn may_capture(&self, status: &TransferStatus) -> bool {
        let DetailedTransfer { transfer, details } = self.listed;
        (status.event.record.to == transfer.to || !details.legs.is_empty())
            && !is_system_account(transfer.from)
            && details.sources.is_empty()
            && details.refund_of.is_none()
            && (details.is_empty() || details.is_capture)
    }

    fn create_request_row(&self, max_fee: Amount) -> DetailedTransfer {
        let DetailedTransfer {
            transfer: transfer @ Transfer { id, from, amount, .. },
            ref details,
        } = *self.listed;
        match self.kind {
            Some(ResendKind::Captures) => Capture { id, from, amount: Some(amount), max_fee }
                .to_detailed_row(details.legs.clone())
                .with_memo(details.get_memo()),
            Some(ResendKind::PayrollRows { .. }) => Transfer { max_fee, ..transfer }.into(),
            _ => DetailedTransfer {
                transfer: Transfer { max_fee, ..transfer },
                details: details.clone(),
            },
        }
    }
}

fn add_amount(totals: &mut PayerTotals, account: AccountId, amount: Amount) {
    let total = totals.entry(account).or_default();
    *total = total.saturating_add(amount);
}

impl Resender<'_> {
    /// An id that the ledger has cannot be paid again, whatever it belongs to.
    async fn identify_settled_rows(&mut self) -> Result<(), ClientError> {
        let is_unidentified =
            |&index: &usize| self.rows[index].outcome == ResendOutcome::Unidentified;
        for (index, _) in self.find_statuses((0..self.rows.len()).filter(is_unidentified)).await? {
            let row = &mut self.rows[index];
            (row.outcome, row.kind) = (ResendOutcome::Postponed, Some(&ResendKind::Transfers));
        }
        Ok(())
    }

    /// Returns the payers that may have borrowed.
    async fn pay_rows(&mut self) -> Result<BTreeSet<AccountId>, ClientError> {
        let (mut restored_legs, mut borrowers) = (None, BTreeSet::new());
        let mut unlisted_totals = PayerTotals::new();
        loop {
            while self.run_pass().await? {}
            if !self.rows.iter().any(Row::awaits_other_rows) {
                return Ok(borrowers);
            } else if std::mem::take(&mut self.may_have_late_credits) {
                self.wait_for_credits().await?;
                self.rows.iter_mut().for_each(|row| row.attempt_round = 0);
                continue;
            }
            let restored_legs = match &mut restored_legs {
                Some(legs) => legs,
                absent => absent.insert(loans::find_restored_legs(self.client, &self.rows).await?),
            };
            let (client, rows) = (self.client, &self.rows);
            let (_, payers) = loans::find_borrowers(rows);
            unlisted_debits::fetch_missing_totals(client, rows, &payers, &mut unlisted_totals)
                .await?;
            let mut attempts = loans::plan_loans(rows, restored_legs, &unlisted_totals);
            attempts.retain(|&(index, _)| self.can_send(&self.rows[index]));
            attempts.truncate(CALL_LENGTH_MAX);
            borrowers.extend(attempts.iter().flat_map(|(_, bounds)| &bounds.0).map(|it| it.0));
            if !self.run_round(attempts).await? {
                return Ok(borrowers);
            }
        }
    }

    /// Sends the list from its start, a part at a time. Returns whether anything was due.
    async fn run_pass(&mut self) -> Result<bool, ClientError> {
        let unpaid = Vec::from_iter((0..self.rows.len()).filter(|&it| self.rows[it].is_unpaid()));
        let (mut earlier_totals, first_round) = (PayerTotals::new(), self.round);
        for indexes in unpaid.chunks(CALL_LENGTH_MAX) {
            while self.run_round(self.plan_attempts(indexes, &earlier_totals)).await? {}
            let rows = indexes.iter().map(|&index| &self.rows[index]);
            rows.filter(|row| row.is_unpaid()).for_each(|row| row.add_debits(&mut earlier_totals));
        }
        Ok(self.round > first_round)
    }

    /// `earlier_totals` are of the unpaid rows before `indexes`.
    fn plan_attempts(&self, indexes: &[usize], earlier_totals: &PayerTotals) -> Vec<Attempt> {
        let (mut attempts, mut totals) = (Vec::new(), PayerTotals::new());
        for &index in indexes.iter().filter(|&&index| self.rows[index].is_unpaid()) {
            let row = &self.rows[index];
            if self.can_send(row) && self.is_due(row) {
                let bounds = row.list_payers().into_iter().filter_map(|payer| {
                    let amounts = [earlier_totals, &totals].map(|it| it.get(&payer).copied());
                    let total = amounts.into_iter().flatten().reduce(Amount::saturating_add)?;
                    Some((payer, FundsBound::Reserve(total)))
                });
                attempts.push((index, RowBounds(bounds.collect())));
            }
            row.add_debits(&mut totals);
        }
        attempts
    }

    fn can_send(&self, row: &Row) -> bool {
        row.kind.is_some() && !self.postponed_payers.contains(&row.listed.transfer.from)
    }

    /// Only another row of one of its payers can change the answer to a row.
    fn is_due(&self, row: &Row) -> bool {
        let has_changed = |payment: Transfer| {
            self.change_rounds.get(&payment.from).is_some_and(|&round| round >= row.attempt_round)
        };
        row.attempt_round == 0 || row.list_payments().any(has_changed)
    }

    /// Sends `attempts` at once. Returns whether that has settled a row, or made one due again.
    async fn run_round(&mut self, attempts: Vec<Attempt>) -> Result<bool, ClientError> {
        if attempts.is_empty() {
            return Ok(false);
        }
        self.round += 1;
        let (mut conflicts, mut refusals, mut has_settled) = (Vec::new(), Vec::new(), false);
        for (index, result, has_reserve) in self.submit_attempts(attempts).await? {
            let row = &mut self.rows[index];
            (row.outcome, row.attempt_round) = (interpret_result(result, has_reserve), self.round);
            match result {
                TransferResult::Rejected { reason: RejectReason::IdConflict, .. }
                    if row.kind == Some(&ResendKind::Transfers) =>
                {
                    conflicts.push(index)
                }
                TransferResult::RetryLater { retry_after_ms, .. } => {
                    refusals.push((index, retry_after_ms))
                }
                TransferResult::Unknown { .. }
                | TransferResult::Rejected { reason: RejectReason::BatchNotOpen, .. } => {
                    self.postponed_payers.insert(row.listed.transfer.from);
                }
                _ if row.is_unpaid() => {}
                _ => {
                    self.may_have_late_credits |= matches!(result, TransferResult::Saved { .. });
                    self.record_settlement(index);
                    has_settled = true;
                }
            }
        }
        let has_progress = has_settled || !conflicts.is_empty();
        self.convert_to_captures(conflicts).await?;
        if has_progress {
            self.stalled_since = None;
        }
        Ok(self.schedule_retries(&refusals, has_progress).await || has_progress)
    }

    /// Returns the index and the result of each attempt, and whether it had to leave a reserve.
    async fn submit_attempts(
        &self,
        attempts: Vec<Attempt>,
    ) -> Result<Vec<(usize, TransferResult, bool)>, ClientError> {
        let rows = attempts.iter().map(|&(index, _)| &self.rows[index]);
        let fee_shares = self.fee_budget.fetch_shares(self.client, rows).await?;
        let mut groups = HashMap::<_, (Vec<_>, Vec<_>)>::new();
        for (index, bounds) in attempts {
            let row = &self.rows[index];
            let request_row = row.create_request_row(fee_shares.get_max_fee(row));
            let kind = row.kind.expect("a row without a kind is not sent");
            groups.entry(kind).or_default().extend([(index, (request_row, bounds))]);
        }
        let calls = groups.into_iter().map(|(kind, (indexes, rows))| async move {
            let results = self.client.resend_rows(kind, &rows).await?;
            let is_reserve = |&(_, bound): &_| matches!(bound, FundsBound::Reserve(_));
            let reserves = rows.iter().map(|(_, bounds)| bounds.0.iter().any(is_reserve));
            let results = indexes.into_iter().zip(results).zip(reserves);
            Ok(Vec::from_iter(
                results.map(|((index, result), has_reserve)| (index, result, has_reserve)),
            ))
        });
        stream::iter(calls).buffer_unordered(CONCURRENT_CALLS_MAX).try_concat().await
    }

    fn record_settlement(&mut self, index: usize) {
        let row = &self.rows[index];
        let accounts = row.list_payments().flat_map(|payment| [payment.from, payment.to]);
        self.change_rounds.extend(accounts.map(|account| (account, self.round)));
        self.fee_budget.remove_row(row);
    }

    /// A payment under the id of a hold was its capture. Any other id conflicts as a capture too.
    async fn convert_to_captures(&mut self, conflicts: Vec<usize>) -> Result<(), ClientError> {
        for (index, status) in self.find_statuses(conflicts.iter().copied()).await? {
            let row = &mut self.rows[index];
            if row.may_capture(&status) {
                let (outcome, kind) = (ResendOutcome::Postponed, Some(&ResendKind::Captures));
                *row = Row { listed: row.listed, outcome, kind, attempt_round: 0 };
            }
        }
        for index in conflicts {
            if !self.rows[index].is_unpaid() {
                self.record_settlement(index);
            }
        }
        Ok(())
    }

    /// Makes the rows that got `retry_later` due, and returns whether it has. Postpones their payers
    /// instead once no row has passed for the timeout.
    async fn schedule_retries(&mut self, refusals: &[(usize, u32)], has_progress: bool) -> bool {
        let Some(delay_ms) = refusals.iter().map(|&(_, delay_ms)| delay_ms).min() else {
            return false;
        };
        if !has_progress {
            let deadline =
                *self.stalled_since.get_or_insert_with(Instant::now) + self.client.get_timeout();
            let retry_at = Instant::now() + Duration::from_millis(delay_ms.into());
            if retry_at > deadline {
                let rows = refusals.iter().map(|&(index, _)| &self.rows[index]);
                self.postponed_payers.extend(rows.map(|row| row.listed.transfer.from));
                return false;
            }
            sleep_until(retry_at).await;
        }
        refusals.iter().for_each(|&(index, _)| self.rows[index].attempt_round = 0);
        true
    }

    /// Other clients can keep money in flight for ever, so this ends at the client's timeout.
    async fn wait_for_credits(&self) -> Result<(), ClientError> {
        let deadline = Instant::now() + self.client.get_timeout();
        while self.client.audit().await?.has_money_in_flight() && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns the status of each row of `indexes` whose id the ledger has.
    async fn find_statuses(
        &self,
        indexes: impl Iterator<Item = usize>,
    ) -> Result<Vec<(usize, TransferStatus)>, ClientError> {
        let get_transfer = |index: usize| self.rows[index].listed.transfer;
        let mut indexes = Vec::from_iter(indexes);
        indexes.sort_by_key(|&index| get_transfer(index).from);
        let runs =
            indexes.chunk_by(|&left, &right| get_transfer(left).from == get_transfer(right).from);
        let lookups = runs.flat_map(|run| run.chunks(CALL_LENGTH_MAX)).map(|indexes| async move {
            let ids = indexes.iter().map(|&index| get_transfer(index).id).collect();
            let statuses = self.client.get_transfers(get_transfer(indexes[0]).from, ids).await?;
            let found = indexes.iter().zip(statuses);
            Ok(Vec::from_iter(found.filter_map(|(&index, status)| Some((index, status?)))))
        });
        stream::iter(lookups).buffer_unordered(CONCURRENT_CALLS_MAX).try_concat().await
    }
}

fn interpret_result(result: TransferResult, has_reserve: bool) -> ResendOutcome {
    use RejectReason::{BatchNotOpen, InsufficientFunds, PayeeAlreadyPaid};
    let TransferResult::Rejected { reason, replayed: false } = result else {
        return ResendOutcome::Sent(result);
    };
    match reason {
        BatchNotOpen => ResendOutcome::Postponed,
        InsufficientFunds if has_reserve => ResendOutcome::HeldBack,
        // The others follow from an earlier use of the id, and so are final.
        _ if reason.is_recorded() || reason == PayeeAlreadyPaid => ResendOutcome::Withheld(reason),
        _ => ResendOutcome::Sent(result),
    }
}
