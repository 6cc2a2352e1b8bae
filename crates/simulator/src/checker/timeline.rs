//! The history of one replica, judged by itself. After a rewind a shard has several at once.

use std::collections::{BTreeMap, BTreeSet};

use bursa_protocol::{
    AccountId, Amount, Event, ISSUER_ACCOUNT, LedgerConfig, Record, RecordKind, ShardId,
    TransferId, get_fee_account, get_shard,
};

use super::TransferKey;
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
    settled: BTreeSet<TransferKey>,
    /// The cross-shard payments of which this shard has its half.
    pub halves: BTreeSet<Payment>,
    /// By source and destination.
    receipt_counts: BTreeMap<[ShardId; 2], u64>,
}

impl Timeline {
    pub fn new(config: &LedgerConfig, shard: ShardId) -> Self {
        let accounts = (0..config.account_count).chain([get_fee_account(shard), ISSUER_ACCOUNT]);
        let own_accounts = accounts.filter(|&id| get_shard(id, config.shard_count) == shard);
        Self {
            shard,
            shard_count: config.shard_count,
            events: Vec::new(),
            balances: own_accounts.map(|id| (id, config.get_genesis_balance(id))).collect(),
            settled: BTreeSet::new(),
            halves: BTreeSet::new(),
            receipt_counts: BTreeMap::new(),
        }
    }

    /// `was_credited` says that some replica had credited the event's payment before.
    pub fn append_event(&mut self, event: Event, was_credited: bool) -> Verdict {
        let record = event.record;
        let is_restored = record.kind == RecordKind::Debit && was_credited;
        if record.kind.settles_id() {
            // A debit that its payee has is restored even if the id was used again meanwhile.
            let is_first = self.settled.insert((record.from, record.id));
            require!(is_first || is_restored, "P1", "{record:?} settles an id for the second time");
        }
        if let RecordKind::Debit | RecordKind::Credit = record.kind {
            require!(self.halves.insert(get_payment(&record)), "P1", "{record:?} is repeated");
            let pair = [record.from, record.to].map(|id| get_shard(id, self.shard_count));
            let count = self.receipt_counts.entry(pair).or_default();
            require!(record.sequence == *count, "P2", "{record:?} must have sequence {count}");
            *count += 1;
        }
        self.apply_record(&record)?;
        if let Some(Event { record: shortfall, .. }) =
            self.events.last().filter(|last| last.record.kind == RecordKind::Shortfall)
        {
            let is_exact = (record.from, record.id) == (shortfall.to, shortfall.id)
                && self.balances.get(&record.from) == Some(&0);
            require!(is_restored && is_exact, "P3", "{record:?} does not justify {shortfall:?}");
        }
        self.events.push(event);
        Ok(())
    }

    fn apply_record(&mut self, record: &Record) -> Verdict {
        let Record { from, to, amount, fee, .. } = *record;
        let [amount, fee] = [amount, fee].map(i128::from);
        let debit = [(from, -amount - fee), (get_fee_account(self.shard), fee)];
        let changes = match record.kind {
            RecordKind::Local => &[debit[0], debit[1], (to, amount)][..],
            RecordKind::Debit => &debit,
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
