//! The history of one replica, judged by itself. After a rewind a shard has several at once.

use std::collections::{BTreeMap, BTreeSet};

use bursa_protocol::{
    AccountId, Amount, Event, HoldState, LedgerConfig, Record, RecordKind, ShardId, TransferId,
    get_asset, get_asset_fee_account, get_shard,
};

use super::TransferKey;
use super::assets::list_system_accounts;
use super::model::{get_captured_funds, get_key};
use crate::violation::{Verdict, require, violate};

/// A transfer's payer, id, payee and amount.
pub type Payment = (AccountId, TransferId, AccountId, Amount);

pub fn get_payment(record: &Record) -> Payment {
    (record.from, record.id, record.to, record.amount)
}

pub struct Timeline {
    shard: ShardId,
    shard_count: u32,
    pub events: Vec<Event>,
    pub balances: BTreeMap<AccountId, Amount>,
    /// Each with the index of its paid leg.
    settled: BTreeSet<(TransferKey, Option<u8>)>,
    /// The amounts of the open holds.
    holds: BTreeMap<TransferKey, Amount>,
    /// The shortfalls that are not repaid.
    debts: BTreeMap<AccountId, Amount>,
    /// For each account that has been closed, what the recovery account holds until a sweep.
    late_credits: BTreeMap<AccountId, Amount>,
    /// The cross-shard payments of which this shard has its half.
    pub halves: BTreeSet<Payment>,
    /// By source and destination.
    receipt_counts: BTreeMap<[ShardId; 2], u64>,
}

impl Timeline {
    pub fn new(config: &LedgerConfig, shard: ShardId) -> Self {
        let accounts =
            (0..config.account_count).chain(list_system_accounts(shard, config.shard_count));
        let own_accounts = accounts.filter(|&id| get_shard(id, config.shard_count) == shard);
        Self {
            shard,
            shard_count: config.shard_count,
            events: Vec::new(),
            balances: own_accounts.map(|id| (id, config.get_genesis_balance(id))).collect(),
            settled: BTreeSet::new(),
            holds: BTreeMap::new(),
            debts: BTreeMap::new(),
            late_credits: BTreeMap::new(),
            halves: BTreeSet::new(),
            receipt_counts: BTreeMap::new(),
        }
    }

    /// `was_credited` says that some replica had credited the event's payment before.
    pub fn append_event(&mut self, event: Event, was_credited: bool) -> Verdict {
        let record = event.record;
        let is_restored = record.kind == RecordKind::Debit && was_credited;
        let continues_hold = self.track_hold(&record)?;
        if record.kind.settles_id() && !continues_hold {
            // A debit that its payee has is restored even if the id was used again meanwhile.
            let leg = event.details.leg.filter(|_| !record.is_rejection()).map(|leg| leg.index);
            let is_first = match event.details.is_partial {
                true => !self.settled.contains(&(get_key(&event), leg)),
                false => self.settled.insert((get_key(&event), leg)),
            };
            require!(is_first || is_restored, "P1", "{record:?} settles an id for the second time");
        }
        if let RecordKind::Debit | RecordKind::Credit = record.kind {
            let is_new =
                self.halves.insert(get_payment(&record)) || self.has_other_first_payer(&event);
            require!(is_new, "P1", "{record:?} is repeated");
            let pair = [record.from, record.to].map(|id| get_shard(id, self.shard_count));
            let count = self.receipt_counts.entry(pair).or_default();
            require!(record.sequence == *count, "P2", "{record:?} must have sequence {count}");
            *count += 1;
        }
        self.apply_record(&record)?;
        let is_captured = get_captured_funds(&self.events, &record) > 0;
        self.track_debt(&record, is_restored || continues_hold || is_captured)?;
        if let Some(Event { record: shortfall, .. }) =
            self.events.last().filter(|last| last.record.kind == RecordKind::Shortfall)
            && !self.late_credits.contains_key(&shortfall.to)
        {
            let is_exact = (record.from, record.id) == (shortfall.to, shortfall.id)
                && self.balances.get(&record.from) == Some(&self.get_held(record.from));
            require!(is_restored && is_exact, "P3", "{record:?} does not justify {shortfall:?}");
        }
        self.events.push(event);
        Ok(())
    }

    /// Whether each payment that equals `event` belongs to a transaction with another first payer.
    /// Those are different transactions before cluster version 9, whose records have no digest. Only
    /// the source has that digest.
    fn has_other_first_payer(&self, event: &Event) -> bool {
        let record = &event.record;
        let uses = self.events.iter().filter(|it| it.record.id == record.id);
        let has_digest = uses.clone().any(|it| it.details.request_digest.is_some());
        let mut equal_payments = uses.filter(|it| {
            it.record.kind == record.kind && get_payment(&it.record) == get_payment(record)
        });
        !has_digest && equal_payments.all(|it| get_key(it) != get_key(event))
    }

    /// Returns whether `record` ends a hold or pays a capture, and so may reuse its id.
    fn track_hold(&mut self, record: &Record) -> Verdict<bool> {
        let key = (record.from, record.id);
        match record.kind {
            RecordKind::Hold(HoldState::Held) => _ = self.holds.insert(key, record.amount),
            RecordKind::Hold(_) => {
                let amount = self.holds.remove(&key);
                require!(amount == Some(record.amount), "holds", "{record:?} ends {amount:?}");
                return Ok(true);
            }
            _ => {}
        }
        Ok(self.events.last().is_some_and(|Event { record: last, .. }| {
            last.kind == RecordKind::Hold(HoldState::Captured) && (last.from, last.id) == key
        }))
    }

    /// A restored debit and a capture are exempt: they may leave less than the payer's debt.
    fn track_debt(&mut self, record: &Record, is_exempt: bool) -> Verdict {
        let debt = self.debts.get(&record.from).copied().unwrap_or(0);
        match record.kind {
            RecordKind::AccountClosed => _ = self.late_credits.entry(record.from).or_default(),
            RecordKind::Shortfall => {
                let mut amount = record.amount;
                if let Some(late_credits) = self.late_credits.get_mut(&record.to) {
                    amount = amount.saturating_sub(*late_credits);
                    *late_credits -= record.amount - amount;
                }
                let debt = self.debts.entry(record.to).or_default();
                *debt = debt.saturating_add(amount);
            }
            RecordKind::Repayment if debt == 0 && self.late_credits.contains_key(&record.from) => {
                *self.late_credits.entry(record.from).or_default() += record.amount;
            }
            RecordKind::Repayment => {
                require!(record.amount <= debt, "P3", "{record:?} exceeds the debt of {debt}");
                self.debts.insert(record.from, debt - record.amount);
            }
            RecordKind::Local | RecordKind::Debit if debt > 0 && !is_exempt => {
                let unheld = self.balances[&record.from].saturating_sub(self.get_held(record.from));
                require!(unheld >= debt, "P3", "{record:?} leaves {unheld} for a debt of {debt}");
            }
            _ => {}
        }
        Ok(())
    }

    fn get_held(&self, account: AccountId) -> Amount {
        let keys = (account, TransferId::nil())..=(account, TransferId::max());
        self.holds.range(keys).map(|(_, amount)| amount).sum()
    }

    fn apply_record(&mut self, record: &Record) -> Verdict {
        let Record { from, to, amount, fee, .. } = *record;
        let [amount, fee] = [amount, fee].map(i128::from);
        let debit =
            [(from, -amount - fee), (get_asset_fee_account(get_asset(from), self.shard), fee)];
        let changes = match record.kind {
            RecordKind::Local => &[debit[0], debit[1], (to, amount)][..],
            RecordKind::Debit | RecordKind::Repayment => &debit,
            RecordKind::Credit | RecordKind::Shortfall => &[(to, amount)],
            RecordKind::AccountCreated => {
                require!(
                    self.balances.insert(to, 0).is_none(),
                    "accounts",
                    "{record:?} is repeated"
                );
                &[]
            }
            _ => &[],
        };
        for &(account, change) in changes {
            let old = self.balances.get(&account);
            let Some(new) = old.and_then(|&old| Amount::try_from(i128::from(old) + change).ok())
            else {
                violate!("P3", "{record:?} changes account {account}, which has {old:?}");
            };
            self.balances.insert(account, new);
        }
        Ok(())
    }
}
