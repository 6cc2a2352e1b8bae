//! Matches the history and the results of transactions, and of holds with memos or legs, against what
//! clients sent. No other operation may send their ids.
//!
//! It draws each posting from its sources by itself, on the model's balances.

mod changed_resends;

use std::collections::{BTreeMap, BTreeSet};

use bursa_ledger::RequestId;
use bursa_protocol::{
    AccountId, AccountStatus, Amount, DetailedTransfer, Event, HoldAction, HoldState,
    LedgerOperation, Leg, LegPosition, Memo, Operation, Record, RecordKind, RejectReason, Transfer,
    TransferId, TransferResult, UnknownReason, expand_legs,
};

use super::{Checker, OpenRequest, TransferKey};
use crate::violation::{Verdict, require};

#[derive(Default)]
pub struct TransactionChecker {
    attempts: BTreeMap<TransferKey, Vec<Attempt>>,
    ids: BTreeSet<TransferId>,
    answers: changed_resends::Answers,
}

struct Attempt {
    request: RequestId,
    action: Option<HoldAction>,
    sent: DetailedTransfer,
    is_refused: bool,
}

impl TransactionChecker {
    pub fn has_id(&self, id: TransferId) -> bool {
        self.ids.contains(&id)
    }

    /// Returns every account that an attempt with `key` names.
    pub fn get_accounts(&self, key: TransferKey) -> impl Iterator<Item = AccountId> {
        let attempts = self.attempts.get(&key).into_iter().flatten();
        attempts.flat_map(|attempt| list_sources(&attempt.sent)).flat_map(|it| [it.from, it.to])
    }

    /// The load gives each hold one memo.
    fn get_hold_memo(&self, key: TransferKey) -> Memo {
        let mut attempts = self.attempts[&key].iter();
        let creation = attempts.find(|attempt| attempt.action == Some(HoldAction::Create));
        creation.map(|attempt| attempt.sent.details.get_memo()).unwrap_or_default()
    }
}

impl Checker {
    /// Each request has one row.
    pub(super) fn record_transaction(&mut self, request: RequestId, operation: &LedgerOperation) {
        let (action, sent) = get_row(operation);
        if let Some(action) = action {
            self.holds.record_attempts(request, action, &[sent.transfer]);
        }
        self.transactions.ids.insert(sent.transfer.id);
        let attempts = self.transactions.attempts.entry((sent.transfer.from, sent.transfer.id));
        attempts.or_default().push(Attempt { request, action, sent, is_refused: false });
    }

    /// Checks the settling `event` against the attempts, and if it `is_next` in the model against the
    /// state before it. Returns false if its id is another's.
    pub(super) fn check_transaction_event(&self, event: &Event, is_next: bool) -> Verdict<bool> {
        let Event { record, details, .. } = event;
        let key = (details.get_id_owner(record.from), record.id);
        let Some(attempts) = self.transactions.attempts.get(&key) else { return Ok(false) };
        let hold_memo = self.transactions.get_hold_memo(key);
        let has_memo = |attempt: &&Attempt| {
            attempt.sent.details.get_memo().with_defaults(hold_memo) == details.get_memo()
        };
        let mut attempts = attempts.iter().filter(has_memo).filter(|attempt| !attempt.is_refused);
        let is_justified = match (record.kind, details.leg) {
            (RecordKind::Rejected(RejectReason::Cancelled), _) => {
                return self.check_origin(record).map(|()| true);
            }
            (_, Some(_)) if !is_next => {
                attempts.flat_map(|it| list_sources(&it.sent)).any(|source| {
                    (source.from, source.to) == (record.from, record.to)
                        && (record.is_rejection() || record.amount <= source.amount)
                })
            }
            (RecordKind::Rejected(reason), Some(_)) => attempts.any(|it| {
                it.action.is_none() && self.justifies_rejection(&it.sent, record, reason)
            }),
            (_, Some(_)) => attempts.any(|it| self.is_next_payment(it, event)),
            (RecordKind::Local | RecordKind::Debit, None) => {
                self.check_origin(record)?;
                attempts.any(|it| it.action == Some(HoldAction::Capture))
                    && details.is_capture != details.get_memo().is_empty()
            }
            _ => {
                self.check_origin(record)?;
                details.get_memo() == hold_memo
            }
        };
        require!(
            is_justified,
            "transactions",
            "no attempt that was not refused justifies {event:?}"
        );
        Ok(true)
    }

    /// Whether `event` pays the first leg of `attempt` that is not paid in full, from the first source
    /// that can, and with all that it can.
    fn is_next_payment(&self, attempt: &Attempt, &Event { record, details, .. }: &Event) -> bool {
        let DetailedTransfer { transfer, details: sent } = &attempt.sent;
        let paid = self.model.get_payments((transfer.from, transfer.id));
        let sum_paid = |index, payer: Option<AccountId>| -> Amount {
            let own = paid.iter().filter(|it| it.details.leg.is_some_and(|leg| leg.index == index));
            own.filter(|it| payer.is_none_or(|payer| payer == it.record.from))
                .map(|it| it.record.amount)
                .sum()
        };
        let is_expected = sent.list_sources(transfer.from).find_map(|(index, source)| {
            let Leg { to, amount } = sent.legs[usize::from(index)];
            let unpaid = amount.saturating_sub(sum_paid(index, None));
            let allowed = source
                .max
                .map_or(unpaid, |max| max.saturating_sub(sum_paid(index, Some(source.account))));
            let reserved_max = self.model.get_reservation_bound(source.account);
            let [amount_min, amount_max] = [reserved_max, 0].map(|reserved| {
                let funds = self.get_available(source.account).saturating_sub(reserved);
                // The model checks a capture against its hold.
                unpaid.min(allowed).min(if attempt.action.is_some() { unpaid } else { funds })
            });
            let leg = LegPosition { index, count: sent.legs.len() as u8 };
            let is_match = (amount_min.max(1)..=amount_max).contains(&record.amount)
                && (source.account, to, Some(leg), record.amount < unpaid)
                    == (record.from, record.to, details.leg, details.is_partial);
            (is_match || amount_min > 0).then_some(is_match)
        });
        let new_fees = paid.iter().filter(|it| !self.model.is_imported(it)).map(|it| it.record.fee);
        is_expected == Some(true)
            && details.is_capture == attempt.action.is_some()
            && record.fee + new_fees.sum::<Amount>() <= transfer.max_fee
    }

    fn get_available(&self, account: AccountId) -> Amount {
        self.model.get_account(account).map_or(0, |state| state.get_available())
    }

    fn justifies_rejection(
        &self,
        sent: &DetailedTransfer,
        record: &Record,
        reason: RejectReason,
    ) -> bool {
        let (shard, mut sources) = (self.model.get_shard(record.from), list_sources(sent));
        let get_payer = |source: Transfer| self.model.get_account(source.from);
        (record.to, record.amount) == (sent.transfer.to, sent.transfer.amount)
            && match reason {
                RejectReason::InvalidAmount => sources.any(|it| it.amount == 0),
                RejectReason::SameAccount => sources.any(|it| it.from == it.to),
                RejectReason::PayersNotColocated => {
                    sources.any(|it| self.model.get_shard(it.from) != shard)
                }
                RejectReason::AccountFrozen => sources.filter_map(get_payer).any(|it| it.frozen),
                RejectReason::AccountClosed => sources.any(|it| {
                    self.may_be_refused(shard, it.to)
                        || get_payer(it).is_some_and(|it| it.status != AccountStatus::Open)
                }),
                RejectReason::InsufficientFunds => !self.is_funded(sent),
                _ => false,
            }
    }

    fn is_funded(&self, DetailedTransfer { transfer, details }: &DetailedTransfer) -> bool {
        let mut changes = BTreeMap::<AccountId, i128>::new();
        let mut unpaid_legs = details.legs.clone();
        for (index, source) in details.list_sources(transfer.from) {
            let Leg { to, amount: unpaid } = &mut unpaid_legs[usize::from(index)];
            let mut state = self.model.get_account(source.account).unwrap_or_default();
            state.balance =
                (i128::from(state.balance) + changes.get(&source.account).unwrap_or(&0)) as Amount;
            state.held += self.model.get_reservation_bound(source.account);
            let amount = state.get_available().min(*unpaid).min(source.max.unwrap_or(Amount::MAX));
            *changes.entry(source.account).or_default() -= i128::from(amount);
            *changes.entry(*to).or_default() += i128::from(amount);
            *unpaid -= amount;
        }
        unpaid_legs.iter().all(|leg| leg.amount == 0)
    }

    pub(super) fn check_transaction_result(
        &mut self,
        request: &OpenRequest,
        result: TransferResult,
    ) -> Verdict {
        let Operation::Ledger(operation) = &request.operation else { unreachable!("it has a row") };
        let (action, sent) = get_row(operation);
        let key = (sent.transfer.from, sent.transfer.id);
        if self.check_changed_resend(request.shard, (action, &sent), result)? {
            return Ok(());
        }
        if let Some(action) = action.filter(|_| sent.details.legs.is_empty()) {
            return self.check_hold_result(request, (action, 0), &sent.transfer, result);
        }
        let memo = sent.details.get_memo().with_defaults(self.transactions.get_hold_memo(key));
        let (payments, settling) =
            (self.model.get_payments(key), self.model.get_settling_event(key).copied());
        let own_payments =
            Vec::from_iter(payments.iter().copied().filter(|it| it.details.get_memo() == memo));
        let legs: Option<Vec<_>> = super::model::select_legs(&own_payments).into_iter().collect();
        let legs = legs.filter(|legs| !legs.is_empty());
        let is_earlier = |event: &Event| (event.index as usize) < request.first_version;
        let was_paid = legs.as_ref().is_some_and(|legs| legs.iter().all(is_earlier));
        let is_restored = own_payments.iter().any(|it| self.model.is_imported(it));
        let hold = self.model.get_hold(key);
        let is_justified = match result {
            TransferResult::Unknown { reason: UnknownReason::Incomplete } => {
                is_restored && !was_paid
            }
            TransferResult::Unknown { .. } => true,
            TransferResult::RetryLater { .. } => {
                for attempt in self.transactions.attempts.get_mut(&key).expect("it was recorded") {
                    attempt.is_refused |= attempt.request == request.id;
                }
                !was_paid && !settling.is_some_and(|it| it.record.is_rejection() && is_earlier(&it))
            }
            TransferResult::Saved { replayed, fee, .. }
            | TransferResult::Credited { replayed, fee, .. } => {
                require!(
                    legs.is_some(),
                    "transactions",
                    "{sent:?} got {result:?}, but has only {payments:?}"
                );
                let legs = legs.unwrap_or_default();
                self.check_settled_result(&legs, result)?;
                let is_new = !replayed && request.results[0] == Some(result);
                for (name, is_reached) in [
                    ("results/transaction paid", action.is_none()),
                    ("results/transaction paid with a fee", action.is_none() && fee > 0),
                    (
                        "results/posting paid by several sources",
                        legs.iter().any(|it| it.details.is_partial),
                    ),
                    ("results/capture with legs paid", action.is_some()),
                    ("paths/transactions completed after a recovery", is_restored),
                ] {
                    self.counters.add(name, (is_new && is_reached).into());
                }
                replayed || !was_paid
            }
            // No transaction that has moved money is rejected, unless a rewind has left two with its id.
            TransferResult::Rejected { .. } if !own_payments.is_empty() => {
                legs.is_none() && own_payments != payments
            }
            TransferResult::Rejected { reason: RejectReason::IdConflict, .. } => {
                action.is_none() && settling.is_some_and(|it| it.details.get_memo() != memo)
            }
            TransferResult::Rejected { reason, .. } if action.is_none() => {
                settling.is_some_and(|it| {
                    it.record.kind == RecordKind::Rejected(reason)
                        && (reason == RejectReason::Cancelled || it.details.get_memo() == memo)
                })
            }
            TransferResult::Rejected { reason, .. } => match reason {
                RejectReason::UnknownHold => settling.is_some_and(|it| it.record.is_rejection()),
                RejectReason::AmountExceedsHold => {
                    hold.is_some_and(|it| it.creation.record.amount < sent.transfer.amount)
                }
                RejectReason::AccountClosed => {
                    list_sources(&sent).any(|it| self.may_be_refused(request.shard, it.to))
                }
                _ => {
                    hold.map(|it| it.get_state()).and_then(HoldState::get_reject_reason)
                        == Some(reason)
                }
            },
        };
        require!(
            is_justified,
            "transactions",
            "{sent:?} got {result:?} after {settling:?} and {payments:?}"
        );
        Ok(())
    }
}

fn get_row(operation: &LedgerOperation) -> (Option<HoldAction>, DetailedTransfer) {
    let (Some(&[transfer]), [details]) = (operation.get_transfers(), operation.get_details())
    else {
        unreachable!("{operation:?} has one row")
    };
    (operation.get_hold_action(), DetailedTransfer { transfer, details: details.clone() })
}

fn list_sources(sent: &DetailedTransfer) -> impl Iterator<Item = Transfer> {
    expand_legs([(&sent.transfer, &sent.details)])
}
