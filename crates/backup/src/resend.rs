//! Pays the transfers that a restore or a recovery has lost.
//!
//! A rejection settles an id for ever, and a transfer that was paid the first time can fail the
//! second: its funds may come from another lost transfer, and its accounts may be gone. So a transfer
//! is sent only while the ledger would accept it. No other client may debit its payers meanwhile.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bursa_client::{Client, ClientError};
use bursa_protocol::{
    Account, AccountId, AccountStatus, Amount, Capture, DetailedTransfer, RejectReason, Transfer,
    TransferResult, Wait, is_system_account,
};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, sleep_until};

/// Transfers or accounts per call, so that the client's timeout does not limit their number.
const CALL_LENGTH_MAX: usize = 1 << 15;
const CONCURRENT_LOOKUPS_MAX: usize = 256;
const IN_FLIGHT_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResendOutcome {
    Sent(TransferResult),
    /// The ledger would have rejected it for this reason. Its id is still unused.
    Withheld(RejectReason),
    /// It was not sent, because an earlier transfer of its payer has no final result.
    Postponed,
}

/// The index of a transfer, and the `max_fee` to send it with.
type Attempt = (usize, Amount);

struct Resender<'a> {
    client: &'a Client,
    transfers: &'a [DetailedTransfer],
    /// The index of the original of each refund whose original is being resent too.
    originals: BTreeMap<usize, usize>,
    outcomes: Vec<ResendOutcome>,
    /// By payer, the indexes of its unsent transfers, in order.
    queues: BTreeMap<AccountId, VecDeque<usize>>,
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
/// are in their original order, and none that funded them is missing, all are paid.
pub async fn resend_transfers(
    client: &Client,
    transfers: &[DetailedTransfer],
) -> Result<Vec<ResendOutcome>, ClientError> {
    let outcomes = vec![ResendOutcome::Withheld(RejectReason::InsufficientFunds); transfers.len()];
    let mut resender = Resender {
        client,
        transfers,
        outcomes,
        originals: BTreeMap::new(),
        queues: BTreeMap::new(),
        stalled_since: None,
    };
    for (index, DetailedTransfer { transfer, .. }) in transfers.iter().enumerate() {
        resender.queues.entry(transfer.from).or_default().push_back(index);
    }
    resender.replay_settled().await?;
    resender.withhold_invalid().await?;
    resender.find_originals().await?;
    resender.pay_funded().await?;
    Ok(resender.outcomes)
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
                    Some((index, status?.event.record.to == transfers[index].transfer.to))
                });
                Ok::<_, ClientError>(Vec::from_iter(settled))
            })
        });
        let mut settled: Vec<(usize, bool)> =
            stream::iter(lookups).buffer_unordered(CONCURRENT_LOOKUPS_MAX).try_concat().await?;
        settled.sort_unstable();
        self.retain_queued(|index| settled.binary_search_by_key(&index, |it| it.0).is_err());
        self.send_transfers(&Vec::from_iter(settled.iter().map(|&(index, _)| (index, 0)))).await?;
        let conflict =
            TransferResult::Rejected { reason: RejectReason::IdConflict, replayed: false };
        settled.retain(|&(index, has_same_payee)| {
            has_same_payee && self.outcomes[index] == ResendOutcome::Sent(conflict)
        });
        self.send_captures(&Vec::from_iter(settled.into_iter().map(|(index, _)| index))).await
    }

    /// The capture of an id that is not a hold's conflicts again.
    async fn send_captures(&mut self, indexes: &[usize]) -> Result<(), ClientError> {
        let create_capture = |&index: &usize| {
            let Transfer { id, from, amount, max_fee, .. } = self.transfers[index].transfer;
            (!is_system_account(from))
                .then_some((index, Capture { id, from, amount: Some(amount), max_fee }))
        };
        for attempts in
            Vec::from_iter(indexes.iter().filter_map(create_capture)).chunks(CALL_LENGTH_MAX)
        {
            let captures = attempts.iter().map(|&(_, capture)| capture).collect();
            let results = self.client.capture_holds(captures, Wait::Credited).await?;
            for (&(index, capture), result) in attempts.iter().zip(results) {
                self.outcomes[index] = ResendOutcome::Sent(result);
                if let TransferResult::Unknown { .. } = result {
                    self.postpone_payer(capture.from);
                }
            }
        }
        Ok(())
    }

    async fn withhold_invalid(&mut self) -> Result<(), ClientError> {
        let queued = Vec::from_iter(self.queues.values().flatten().copied());
        let payees = queued.iter().flat_map(|&index| self.get_payees(index));
        let accounts =
            self.fetch_accounts(payees.chain(self.queues.keys().copied()).collect()).await?;
        let mut withheld = BTreeSet::new();
        for index in queued {
            let ids =
                [self.transfers[index].transfer.from].into_iter().chain(self.get_payees(index));
            let reason = match ids.map(|id| accounts.get(&id)).collect::<Option<Vec<_>>>() {
                None => RejectReason::UnknownAccount,
                Some(parties) if parties.iter().any(|it| it.status != AccountStatus::Open) => {
                    RejectReason::AccountClosed
                }
                Some(parties) if parties[0].frozen => RejectReason::AccountFrozen,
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
        let indexes = queued().map(|(index, it)| ((it.transfer.from, it.transfer.id), index));
        let indexes = BTreeMap::from_iter(indexes.filter(|(id, _)| ids.contains(id)));
        let lookups =
            ids.into_iter().filter(|id| !indexes.contains_key(id)).map(|(from, id)| async move {
                let status = client.get_transfer(from, id).await?;
                let is_paid = status.is_some_and(|status| status.event.record.kind.debits_payer());
                Ok::<_, ClientError>(((from, id), is_paid))
            });
        let paid: BTreeMap<_, _> =
            stream::iter(lookups).buffer_unordered(CONCURRENT_LOOKUPS_MAX).try_collect().await?;
        let mut withheld = BTreeSet::new();
        for (index, id) in refunds {
            if let Some(&original) = indexes.get(&id) {
                self.originals.insert(index, original);
            } else if !paid[&id] {
                self.outcomes[index] = ResendOutcome::Withheld(RejectReason::UnknownOriginal);
                withheld.insert(index);
            }
        }
        self.retain_queued(|index| !withheld.contains(&index));
        Ok(())
    }

    fn get_payees(&self, index: usize) -> impl Iterator<Item = AccountId> {
        let DetailedTransfer { transfer, details } = &self.transfers[index];
        details.legs.iter().map(|leg| leg.to).chain([transfer.to])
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
            for payer in self.fetch_accounts(payers).await?.values() {
                self.take_funded(payer, order, &mut funded);
            }
            self.send_transfers(&funded).await?;
            let refused_payers = self.requeue_refused(&funded).await;
            let payees = funded.iter().flat_map(|&(index, _)| self.get_payees(index));
            payers =
                payees.chain(refused_payers).filter(|it| self.queues.contains_key(it)).collect();
            (order, has_sent) = (PayerOrder::Strict, has_sent || !funded.is_empty());
        }
        Ok(has_sent)
    }

    fn take_funded(&mut self, payer: &Account, order: PayerOrder, funded: &mut Vec<Attempt>) {
        let queue = self.queues.get_mut(&payer.id).expect("only queued payers are fetched");
        // Fees come only from what no queued transfer needs, so that they leave none unfunded.
        let amounts = queue.iter().map(|&index| self.transfers[index].transfer.amount);
        let fee_share =
            amounts.fold(payer.get_available(), Amount::saturating_sub) / queue.len() as Amount;
        let (mut balance, mut position) = (payer.get_available(), 0);
        while let Some(&index) = queue.get(position) {
            let Transfer { amount, max_fee, .. } = self.transfers[index].transfer;
            let lacks_original = self.originals.get(&index).is_some_and(|&original| {
                use TransferResult::{Credited, Saved};
                !matches!(
                    self.outcomes[original],
                    ResendOutcome::Sent(Saved { .. } | Credited { .. })
                )
            });
            match balance.checked_sub(amount).filter(|_| !lacks_original) {
                Some(remainder) => {
                    balance = remainder;
                    queue.remove(position);
                    funded.push((index, max_fee.min(fee_share)));
                }
                None if order == PayerOrder::Strict => break,
                None => position += 1,
            }
        }
        if queue.is_empty() {
            self.queues.remove(&payer.id);
        }
    }

    /// What was in flight at the cut may fund a transfer. Other clients can keep money in flight for
    /// ever, so this ends at the client's timeout.
    async fn wait_for_credits(&self) -> Result<(), ClientError> {
        let deadline = Instant::now() + self.client.get_timeout();
        while self.client.audit().await?.in_flight > 0 && Instant::now() < deadline {
            sleep(IN_FLIGHT_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// An attempt with an unknown outcome may still debit its payer, whose balance then proves
    /// nothing. So such a payer sends no more.
    async fn send_transfers(&mut self, attempts: &[Attempt]) -> Result<(), ClientError> {
        for attempts in attempts.chunks(CALL_LENGTH_MAX) {
            let create_transfer = |&(index, max_fee): &Attempt| {
                let mut detailed = self.transfers[index].clone();
                detailed.transfer.max_fee = max_fee;
                detailed
            };
            let transfers = attempts.iter().map(create_transfer).collect();
            let results = self.client.transfer_detailed(transfers, Wait::Credited).await?;
            for (&(index, _), result) in attempts.iter().zip(results) {
                self.outcomes[index] = ResendOutcome::Sent(result);
                if let TransferResult::Unknown { .. } = result {
                    self.postpone_payer(self.transfers[index].transfer.from);
                }
            }
        }
        Ok(())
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
        if refused.len() < attempts.len() {
            self.stalled_since = None;
        } else if !refused.is_empty() {
            let deadline =
                *self.stalled_since.get_or_insert_with(Instant::now) + self.client.get_timeout();
            let retry_at = Instant::now() + Duration::from_millis(delay_ms.into());
            if retry_at > deadline {
                refused
                    .iter()
                    .for_each(|&index| self.postpone_payer(self.transfers[index].transfer.from));
                return payers;
            }
            sleep_until(retry_at).await;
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
