//! Pays the transfers that a restore or a recovery has lost.
//!
//! A rejection settles an id for ever, and a transfer that was paid the first time can fail the
//! second: its funds may come from another lost transfer, and its accounts may be gone. So a transfer
//! is sent only while the ledger would accept it. No other client may debit its payers meanwhile.

mod limits;
mod payments;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bursa_client::{Client, ClientError, PayrollClient};
use bursa_protocol::{
    Account, AccountId, AccountStatus, Amount, Capture, DetailedTransfer, HoldAction, RejectReason,
    RetryReason, StatementPage, Transfer, TransferId, TransferResult, Wait, expand_legs,
    is_recovery_account, is_system_account,
};
use futures::{StreamExt, TryStreamExt, future, stream};
use tokio::time::{Instant, sleep, sleep_until};

use self::payments::{get_required_balances, list_unpaid_payments};

/// Transfers or accounts per call, so that the client's timeout does not limit their number.
const CALL_LENGTH_MAX: usize = 1 << 15;
const CONCURRENT_LOOKUPS_MAX: usize = 256;
const IN_FLIGHT_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResendOutcome {
    Sent(TransferResult),
    /// It was not sent, because it is a payroll row that is paid, perhaps under another id.
    Replayed,
    /// The ledger would have rejected it for this reason. Its id is still unused.
    Withheld(RejectReason),
    /// It was not sent, because its id is unused, and it may be a payroll row that has another one.
    Unidentified,
    /// It was not sent, because an earlier transfer of its payer has no final result, or the
    /// payer's shard was recovered again.
    Postponed,
}

/// How a transfer with a payroll id is resent.
#[derive(Clone, Copy)]
pub enum RowPlan<'a> {
    /// As a row of this batch.
    Pay(&'a PayrollClient),
    /// Only replayed. Otherwise it is [`ResendOutcome::Unidentified`].
    Replay,
    /// Not at all.
    Report(ResendOutcome),
}

/// The index of a transfer, and the `max_fee` to send it with.
type Attempt = (usize, Amount);

/// A transfer whose id the ledger has.
struct SettledId {
    index: usize,
    may_be_capture: bool,
    may_lack_legs: bool,
}

struct Resender<'a> {
    client: &'a Client,
    transfers: &'a [DetailedTransfer],
    row_plans: &'a BTreeMap<usize, RowPlan<'a>>,
    /// The index of the original of each refund whose original is being resent too.
    originals: BTreeMap<usize, usize>,
    /// By index, the unpaid payments of each transaction of which a recovery has restored the others.
    missing_legs: BTreeMap<usize, Vec<Transfer>>,
    outcomes: Vec<ResendOutcome>,
    /// By payer, the indexes of its unsent transfers, in order.
    queues: BTreeMap<AccountId, VecDeque<usize>>,
    /// By payer and index of a withheld transfer, the total that is reserved up to and including it.
    reserved_totals: BTreeMap<(AccountId, usize), Amount>,
    /// Since when every attempt has been refused.
    stalled_since: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum PayerOrder {
    /// Cannot spend funds on a transfer that was first paid from later ones.
    Strict,
    /// Passes over what is unfunded, since a client's log may misorder its concurrent transfers.
    Relaxed,
}

/// Returns one outcome per transfer. The ids must be distinct per payer. If each payer's transfers
/// are in their original order, and none that funded them is missing, all are paid,
/// unless a restored debit has left them to fund each other.
///
/// `row_plans` is by index. A transfer without one is sent as an ordinary transfer.
pub async fn resend_transfers(
    client: &Client,
    transfers: &[DetailedTransfer],
    row_plans: &BTreeMap<usize, RowPlan<'_>>,
) -> Result<Vec<ResendOutcome>, ClientError> {
    let outcomes = vec![ResendOutcome::Withheld(RejectReason::InsufficientFunds); transfers.len()];
    let mut resender = Resender {
        client,
        transfers,
        row_plans,
        outcomes,
        originals: BTreeMap::new(),
        missing_legs: BTreeMap::new(),
        queues: BTreeMap::new(),
        reserved_totals: BTreeMap::new(),
        stalled_since: None,
    };
    for (index, DetailedTransfer { transfer, .. }) in transfers.iter().enumerate() {
        match row_plans.get(&index) {
            Some(&RowPlan::Report(outcome)) => resender.outcomes[index] = outcome,
            _ => resender.queues.entry(transfer.from).or_default().push_back(index),
        }
    }
    resender.replay_settled().await?;
    resender.withhold_unidentified();
    resender.withhold_invalid().await?;
    resender.withhold_over_limit().await?;
    resender.find_originals().await?;
    resender.reserve_withheld_funds();
    resender.pay_funded().await?;
    // A recovery may have restored only some legs of a capture.
    resender.send_captures(Vec::from_iter(resender.missing_legs.keys().copied())).await?;
    Ok(resender.outcomes)
}

/// Whether the ledger has the payment that `payee` refunds. A recovery may have restored only the
/// legs to other payees.
async fn is_original_paid(
    client: &Client,
    (from, id): (AccountId, TransferId),
    payee: AccountId,
) -> Result<bool, ClientError> {
    let status = client.get_transfer(from, id).await?;
    Ok(match status.filter(|status| status.event.record.kind.debits_payer()) {
        Some(status) if status.event.details.leg.is_some() => {
            let legs = client.get_legs(from, id).await?;
            legs.iter().flatten().any(|leg| leg.event.record.to == payee)
        }
        Some(_) => true,
        None => is_paid_by_later_payer(client, (from, id), payee).await?,
    })
}

/// The id of a transaction is scoped to its first payer, so only the statement of another one has it.
async fn is_paid_by_later_payer(
    client: &Client,
    (from, id): (AccountId, TransferId),
    payee: AccountId,
) -> Result<bool, ClientError> {
    if is_recovery_account(from) {
        return Ok(false);
    }
    let pages = client.stream_statement(from, None).await?;
    let has_payment = |page: StatementPage| {
        let mut records = page.events.iter().map(|event| event.record);
        future::ready(records.any(|it| (it.from, it.id, it.to) == (from, id, payee)))
    };
    pages.try_any(has_payment).await
}

impl Resender<'_> {
    /// A settled id needs no funds, and its replay shows whether it has the same payee and amount.
    /// A payment with the id and the payee of a hold was its capture, and is sent as one.
    async fn replay_settled(&mut self) -> Result<(), ClientError> {
        let (client, transfers) = (self.client, self.transfers);
        let lookups = self.queues.iter_mut().flat_map(|(&from, queue)| {
            queue.make_contiguous().chunks(CALL_LENGTH_MAX).map(move |indexes| async move {
                let ids = indexes.iter().map(|&index| transfers[index].transfer.id).collect();
                let statuses = client.get_transfers(from, ids).await?;
                let settled = indexes.iter().zip(statuses).filter_map(|(&index, status)| {
                    let (status, DetailedTransfer { transfer, details }) =
                        (status?, &transfers[index]);
                    let may_be_capture =
                        status.event.record.to == transfer.to || !details.legs.is_empty();
                    let may_lack_legs = matches!(status.result, TransferResult::Unknown { .. });
                    Some(SettledId { index, may_be_capture, may_lack_legs })
                });
                Ok::<_, ClientError>(Vec::from_iter(settled))
            })
        });
        let mut settled: Vec<SettledId> =
            stream::iter(lookups).buffer_unordered(CONCURRENT_LOOKUPS_MAX).try_concat().await?;
        settled.sort_unstable_by_key(|it| it.index);
        self.find_missing_legs(&settled).await?;
        settled.retain(|it| !self.missing_legs.contains_key(&it.index));
        self.retain_queued(|index| settled.binary_search_by_key(&index, |it| it.index).is_err());
        self.send_transfers(&Vec::from_iter(settled.iter().map(|it| (it.index, 0)))).await?;
        self.send_captures(settled.iter().filter(|it| it.may_be_capture).map(|it| it.index)).await
    }

    /// A transaction that lacks legs needs funds for them, so it waits for its turn like an unused id.
    async fn find_missing_legs(&mut self, settled: &[SettledId]) -> Result<(), ClientError> {
        let (client, transfers) = (self.client, self.transfers);
        let lookups = settled.iter().filter(|it| it.may_lack_legs).map(|it| async move {
            let Transfer { from, id, .. } = transfers[it.index].transfer;
            let paid = client.get_legs(from, id).await?;
            let missing =
                paid.contains(&None).then(|| list_unpaid_payments(&transfers[it.index], &paid));
            Ok::<_, ClientError>((it.index, missing.unwrap_or_default()))
        });
        self.missing_legs =
            stream::iter(lookups).buffer_unordered(CONCURRENT_LOOKUPS_MAX).try_collect().await?;
        self.missing_legs.retain(|_, legs| !legs.is_empty());
        Ok(())
    }

    /// Sends those of `indexes` that have conflicted as captures. An id that is not a hold's conflicts
    /// again.
    async fn send_captures(
        &mut self,
        indexes: impl IntoIterator<Item = usize>,
    ) -> Result<(), ClientError> {
        let conflict =
            TransferResult::Rejected { reason: RejectReason::IdConflict, replayed: false };
        let create_capture = |index: usize| {
            let DetailedTransfer { transfer, details } = &self.transfers[index];
            let Transfer { id, from, amount, max_fee, .. } = *transfer;
            let may_be_capture = self.outcomes[index] == ResendOutcome::Sent(conflict)
                && !is_system_account(from)
                && details.sources.is_empty()
                && details.refund_of.is_none()
                && (details.is_empty() || details.is_capture);
            let capture = Capture { id, from, amount: Some(amount), max_fee };
            may_be_capture.then(|| {
                (index, capture.to_detailed_row(details.legs.clone()).with_memo(details.get_memo()))
            })
        };
        let mut pending = Vec::from_iter(indexes.into_iter().filter_map(create_capture));
        while !pending.is_empty() {
            let (mut refused, mut delay_ms) = (Vec::new(), u32::MAX);
            for attempts in pending.chunks(CALL_LENGTH_MAX) {
                let rows = attempts.iter().map(|(_, capture)| capture.clone()).collect();
                let call = self.client.submit_detailed_rows(
                    Some(HoldAction::Capture),
                    rows,
                    Wait::Credited,
                );
                for (&(index, ref capture), result) in attempts.iter().zip(call.await?.results) {
                    self.outcomes[index] = ResendOutcome::Sent(result);
                    match result {
                        TransferResult::Unknown { .. } => {
                            self.postpone_payer(capture.transfer.from)
                        }
                        TransferResult::RetryLater {
                            reason: RetryReason::AccountFrozen, ..
                        } => {
                            self.outcomes[index] =
                                ResendOutcome::Withheld(RejectReason::AccountFrozen);
                        }
                        TransferResult::RetryLater { retry_after_ms, .. } => {
                            refused.push((index, capture.clone()));
                            delay_ms = delay_ms.min(retry_after_ms);
                        }
                        _ => {}
                    }
                }
            }
            if !self.wait_for_retry(refused.len(), pending.len(), delay_ms).await {
                break;
            }
            pending = refused;
        }
        self.stalled_since = None;
        Ok(())
    }

    fn withhold_unidentified(&mut self) {
        let row_plans = self.row_plans;
        let is_unidentified = |index| matches!(row_plans.get(&index), Some(RowPlan::Replay));
        for &index in self.queues.values().flatten().filter(|&&index| is_unidentified(index)) {
            self.outcomes[index] = ResendOutcome::Unidentified;
        }
        self.retain_queued(|index| !is_unidentified(index));
    }

    async fn withhold_invalid(&mut self) -> Result<(), ClientError> {
        let queued = Vec::from_iter(self.queues.values().flatten().copied());
        let payments = queued.iter().flat_map(|&index| self.get_payments(index));
        let ids = payments.flat_map(|it| [it.from, it.to]).chain(self.queues.keys().copied());
        let mut accounts = self.fetch_accounts(ids.collect()).await?;
        // The client derives these accounts from an audit. The ledger rejects them as unknown.
        accounts.retain(|&id, _| !is_recovery_account(id));
        let mut withheld = BTreeSet::new();
        for index in queued {
            let payments = self.get_payments(index);
            let ids = payments.iter().flat_map(|it| [it.from, it.to]);
            let reason = match ids.map(|id| accounts.get(&id)).collect::<Option<Vec<_>>>() {
                _ if !accounts.contains_key(&self.transfers[index].transfer.from) => {
                    RejectReason::UnknownAccount
                }
                None => RejectReason::UnknownAccount,
                Some(parties) if parties.iter().any(|it| it.status != AccountStatus::Open) => {
                    RejectReason::AccountClosed
                }
                Some(_) if self.transfers[index].details.is_seizure => continue,
                Some(_) if payments.iter().any(|it| accounts[&it.from].frozen) => {
                    RejectReason::AccountFrozen
                }
                Some(_) => continue,
            };
            self.outcomes[index] = ResendOutcome::Withheld(reason);
            withheld.insert(index);
        }
        self.retain_queued(|index| !withheld.contains(&index));
        Ok(())
    }

    /// Makes each refund wait for its original, or withholds it if nothing will pay that.
    async fn find_originals(&mut self) -> Result<(), ClientError> {
        let (client, transfers) = (self.client, self.transfers);
        let queued = || self.queues.values().flatten().map(|&index| (index, &transfers[index]));
        let get_original = |it: &DetailedTransfer| Some((it.transfer.to, it.details.refund_of?));
        let refunds =
            Vec::from_iter(queued().filter_map(|(index, it)| Some((index, get_original(it)?))));
        let ids = BTreeSet::from_iter(refunds.iter().map(|&(_, id)| id));
        let indexes = queued().flat_map(|(index, it)| {
            expand_legs([(&it.transfer, &it.details)]).map(move |it| ((it.from, it.id), index))
        });
        let indexes = BTreeMap::from_iter(indexes.filter(|(id, _)| ids.contains(id)));
        let unlisted = refunds.iter().filter(|(_, id)| !indexes.contains_key(id));
        let unlisted = unlisted.map(|&(index, id)| (id, transfers[index].transfer.from));
        let lookups = BTreeSet::from_iter(unlisted).into_iter().map(|(id, payee)| async move {
            Ok::<_, ClientError>(((id, payee), is_original_paid(client, id, payee).await?))
        });
        let paid: BTreeMap<_, _> =
            stream::iter(lookups).buffer_unordered(CONCURRENT_LOOKUPS_MAX).try_collect().await?;
        let mut withheld = BTreeSet::new();
        for (index, id) in refunds {
            if let Some(&original) = indexes.get(&id) {
                self.originals.insert(index, original);
            } else if !paid[&(id, transfers[index].transfer.from)] {
                self.outcomes[index] = ResendOutcome::Withheld(RejectReason::UnknownOriginal);
                withheld.insert(index);
            }
        }
        self.retain_queued(|index| !withheld.contains(&index));
        Ok(())
    }

    /// Returns what the ledger has yet to pay of a transfer.
    fn get_payments(&self, index: usize) -> Vec<Transfer> {
        let missing = self.missing_legs.get(&index).cloned();
        missing.unwrap_or_else(|| list_unpaid_payments(&self.transfers[index], &[]))
    }

    /// A later transfer may have been funded through a withheld one. If it took that one's funds,
    /// neither the operator nor a repetition could pay the withheld one.
    fn reserve_withheld_funds(&mut self) {
        use RejectReason::{
            BatchNotOpen, LimitExceeded, PayeeAlreadyPaid, UnknownAccount, UnknownOriginal,
        };
        for (index, outcome) in self.outcomes.iter().enumerate() {
            if let ResendOutcome::Withheld(
                BatchNotOpen | LimitExceeded | PayeeAlreadyPaid | UnknownAccount | UnknownOriginal,
            )
            | ResendOutcome::Unidentified = outcome
            {
                for (payer, amount) in get_required_balances(&self.get_payments(index)) {
                    let total = self.get_reserved_amount(payer, index).saturating_add(amount);
                    self.reserved_totals.insert((payer, index), total);
                }
            }
        }
    }

    /// Returns what the withheld transfers of `payer` before `index` need.
    fn get_reserved_amount(&self, payer: AccountId, index: usize) -> Amount {
        let mut totals = self.reserved_totals.range((payer, 0)..(payer, index));
        totals.next_back().map_or(0, |(_, &total)| total)
    }

    async fn pay_funded(&mut self) -> Result<(), ClientError> {
        while !self.queues.is_empty() {
            if self.pay_chains(PayerOrder::Strict).await? {
                continue;
            }
            self.wait_for_credits().await?;
            if !self.pay_chains(PayerOrder::Strict).await?
                && !self.pay_chains(PayerOrder::Relaxed).await?
            {
                break;
            }
        }
        Ok(())
    }

    /// Sends what each payer can fund, then what that lets the payees fund, and so on. Only the first
    /// round has `order`. Returns whether anything was sent.
    async fn pay_chains(&mut self, mut order: PayerOrder) -> Result<bool, ClientError> {
        let (mut payers, mut has_sent) = (BTreeSet::from_iter(self.queues.keys().copied()), false);
        while !payers.is_empty() {
            let mut funded = Vec::new();
            let queued = payers.iter().flat_map(|payer| &self.queues[payer]);
            let sources = queued.flat_map(|&index| &self.transfers[index].details.sources);
            let ids = sources.map(|(_, source)| source.account).chain(payers.iter().copied());
            let accounts = self.fetch_accounts(ids.collect()).await?.into_iter();
            let mut balances =
                accounts.map(|(id, account)| (id, account.get_available())).collect();
            for payer in payers {
                self.take_funded(payer, order, &mut balances, &mut funded);
            }
            self.send_transfers(&funded).await?;
            let refused_payers = self.requeue_refused(&funded).await;
            let payees =
                funded.iter().flat_map(|&(index, _)| self.get_payments(index)).map(|it| it.to);
            payers =
                payees.chain(refused_payers).filter(|it| self.queues.contains_key(it)).collect();
            (order, has_sent) = (PayerOrder::Strict, has_sent || !funded.is_empty());
        }
        Ok(has_sent)
    }

    /// Subtracts what it takes from `balances`, since a transaction also spends those of other payers.
    fn take_funded(
        &mut self,
        payer: AccountId,
        order: PayerOrder,
        balances: &mut BTreeMap<AccountId, Amount>,
        funded: &mut Vec<Attempt>,
    ) {
        let Some(&available) = balances.get(&payer) else { return };
        let mut queue = self.queues.remove(&payer).expect("only queued payers are fetched");
        let get_required = |index| get_required_balances(&self.get_payments(index));
        // Fees come only from what no unpaid transfer needs, so that they leave none unfunded.
        let amounts = queue.iter().filter_map(|&index| get_required(index).remove(&payer));
        let amounts = amounts.chain([self.get_reserved_amount(payer, usize::MAX)]);
        let fee_share = amounts.fold(available, Amount::saturating_sub) / queue.len() as Amount;
        let mut position = 0;
        while let Some(&index) = queue.get(position) {
            let max_fee = self.transfers[index].transfer.max_fee;
            let lacks_original = self.originals.get(&index).is_some_and(|&original| {
                use TransferResult::{Credited, Saved};
                !matches!(
                    self.outcomes[original],
                    ResendOutcome::Sent(Saved { .. } | Credited { .. })
                )
            });
            let get_remainder = |(account, amount)| {
                let remainder = balances.get(&account)?.checked_sub(amount)?;
                (remainder >= self.get_reserved_amount(account, index))
                    .then_some((account, remainder))
            };
            let remainders: Option<Vec<_>> =
                get_required(index).into_iter().map(get_remainder).collect();
            match remainders.filter(|_| !lacks_original) {
                Some(remainders) => {
                    balances.extend(remainders);
                    queue.remove(position);
                    funded.push((index, max_fee.min(fee_share)));
                }
                None if order == PayerOrder::Strict => break,
                None => position += 1,
            }
        }
        if !queue.is_empty() {
            self.queues.insert(payer, queue);
        }
    }

    /// What was in flight at the cut may fund a transfer. Other clients can keep money in flight for
    /// ever, so this ends at the client's timeout.
    async fn wait_for_credits(&self) -> Result<(), ClientError> {
        let deadline = Instant::now() + self.client.get_timeout();
        while self.client.audit().await?.has_money_in_flight() && Instant::now() < deadline {
            sleep(IN_FLIGHT_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// An attempt with an unknown outcome may still debit its payer, whose balance then proves
    /// nothing. So such a payer sends no more.
    async fn send_transfers(&mut self, attempts: &[Attempt]) -> Result<(), ClientError> {
        for attempts in attempts.chunks(CALL_LENGTH_MAX) {
            for (index, result) in self.submit_attempts(attempts).await? {
                let is_stale = matches!(
                    result,
                    TransferResult::Rejected { reason: RejectReason::BatchNotOpen, .. }
                );
                self.outcomes[index] =
                    if is_stale { ResendOutcome::Postponed } else { ResendOutcome::Sent(result) };
                if is_stale || matches!(result, TransferResult::Unknown { .. }) {
                    self.postpone_payer(self.transfers[index].transfer.from);
                }
            }
        }
        Ok(())
    }

    /// Sends the rows of each batch in a request of their own, beside the other transfers. The
    /// attempts are funded together, so their order does not matter.
    async fn submit_attempts(
        &self,
        attempts: &[Attempt],
    ) -> Result<Vec<(usize, TransferResult)>, ClientError> {
        let mut groups = BTreeMap::new();
        for &(index, max_fee) in attempts {
            let mut detailed = self.transfers[index].clone();
            detailed.transfer.max_fee = max_fee;
            let batch_client = match self.row_plans.get(&index) {
                Some(&RowPlan::Pay(batch_client)) => Some(batch_client),
                _ => None,
            };
            let key = batch_client.map(|it| (detailed.transfer.from, it.get_batch_name()));
            let (_, group) = groups.entry(key).or_insert((batch_client, (Vec::new(), Vec::new())));
            group.extend([(index, detailed)]);
        }
        let client = self.client;
        let calls = groups.into_values().map(|(batch_client, (indexes, transfers))| async move {
            let results = match batch_client {
                Some(batch_client) => {
                    let rows = transfers.iter().map(|row| row.transfer).collect();
                    batch_client.resend_rows(rows).await?.results
                }
                None => client.transfer_detailed(transfers, Wait::Credited).await?,
            };
            Ok(Vec::from_iter(indexes.into_iter().zip(results)))
        });
        stream::iter(calls).buffer_unordered(CONCURRENT_LOOKUPS_MAX).try_concat().await
    }

    /// Returns the `attempts` that got `retry_later` to the front of their queues, where they keep
    /// their funds, and returns their payers. Gives up once nothing has passed for the timeout.
    async fn requeue_refused(&mut self, attempts: &[Attempt]) -> BTreeSet<AccountId> {
        let (mut refused, mut unknown_payers, mut delay_ms) =
            (Vec::new(), BTreeSet::new(), u32::MAX);
        for &(index, _) in attempts {
            match self.outcomes[index] {
                ResendOutcome::Sent(TransferResult::RetryLater { retry_after_ms, .. }) => {
                    refused.push(index);
                    delay_ms = delay_ms.min(retry_after_ms);
                }
                ResendOutcome::Sent(TransferResult::Unknown { .. }) => {
                    unknown_payers.insert(self.transfers[index].transfer.from);
                }
                _ => {}
            }
        }
        let mut payers = BTreeSet::new();
        if !self.wait_for_retry(refused.len(), attempts.len(), delay_ms).await {
            refused
                .iter()
                .for_each(|&index| self.postpone_payer(self.transfers[index].transfer.from));
            return payers;
        }
        for index in refused.into_iter().rev() {
            let payer = self.transfers[index].transfer.from;
            if !unknown_payers.contains(&payer) {
                self.queues.entry(payer).or_default().push_front(index);
                payers.insert(payer);
            }
        }
        payers
    }

    /// Sleeps for `delay_ms` if every attempt was refused. Returns false instead once nothing has
    /// passed for the timeout.
    async fn wait_for_retry(
        &mut self,
        refused_count: usize,
        attempt_count: usize,
        delay_ms: u32,
    ) -> bool {
        if refused_count < attempt_count {
            self.stalled_since = None;
        } else if refused_count > 0 {
            let deadline =
                *self.stalled_since.get_or_insert_with(Instant::now) + self.client.get_timeout();
            let retry_at = Instant::now() + Duration::from_millis(delay_ms.into());
            if retry_at > deadline {
                return false;
            }
            sleep_until(retry_at).await;
        }
        true
    }

    fn postpone_payer(&mut self, payer: AccountId) {
        for index in self.queues.remove(&payer).into_iter().flatten() {
            self.outcomes[index] = ResendOutcome::Postponed;
        }
    }

    /// Returns those of `ids` that exist.
    async fn fetch_accounts(
        &self,
        ids: BTreeSet<AccountId>,
    ) -> Result<BTreeMap<AccountId, Account>, ClientError> {
        let mut accounts = BTreeMap::new();
        for ids in Vec::from_iter(ids).chunks(CALL_LENGTH_MAX) {
            let found = self.client.get_accounts(ids.to_vec()).await?.into_iter().flatten();
            accounts.extend(found.map(|account| (account.id, account)));
        }
        Ok(accounts)
    }

    fn retain_queued(&mut self, is_retained: impl Fn(usize) -> bool) {
        self.queues.retain(|_, queue| {
            queue.retain(|&index| is_retained(index));
            !queue.is_empty()
        });
    }
}
