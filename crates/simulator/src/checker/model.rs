//! An independent model of the ledger, built from the events that replicas apply.

mod details;
mod holds;
mod settings;

use std::collections::BTreeMap;

use bursa_ledger::Limits;
use bursa_protocol::{
    Account, AccountId, AccountStatus, Amount, AssetId, Details, Event, FIRST_ASSET,
    LATER_ASSET_STRIDE, LedgerConfig, Record, RecordKind, RejectReason, SUPPLY_MAX, ShardId,
    Transfer, TransferId, get_asset, get_asset_fee_account, get_later_account, get_shard,
    have_same_asset, is_system_account,
};

pub use self::details::select_legs;
use self::holds::HoldEvents;
pub use self::holds::get_captured_funds;
use self::settings::SettingsTrace;
use super::assets::{ASSET_COUNT, get_fee_ceiling, list_system_accounts};
use super::timeline::{Payment, get_payment};
use crate::violation::{Verdict, require, violate};

/// The scope of a transfer id.
pub type TransferKey = (AccountId, TransferId);

pub fn get_key(Event { record, details, .. }: &Event) -> TransferKey {
    (details.get_id_owner(record.from), record.id)
}

/// The one history of each shard, and the state after every prefix of it. A prefix is named by
/// its length, which is called a version.
pub struct Model {
    pub config: LedgerConfig,
    /// By payer and batch, the most that a payroll run may reserve. No event shows a reservation.
    pub reservation_bounds: BTreeMap<(AccountId, u32), Amount>,
    pub settings: SettingsTrace,
    shards: Vec<ShardModel>,
    /// The index of the event that settled each key, on the payer's shard.
    settled: BTreeMap<TransferKey, usize>,
    /// The index of each debit that a recovery restored although its key had another payment.
    restored_payments: BTreeMap<Payment, usize>,
    /// By closed account, the revived payments that the recovery account holds until their sweep.
    late_credits: BTreeMap<AccountId, Amount>,
    holds: BTreeMap<TransferKey, HoldEvents>,
    pairs: BTreeMap<(ShardId, ShardId), Pair>,
    /// Of the receipts in flight that have any, by source, destination and sequence.
    receipt_details: BTreeMap<(ShardId, ShardId, u64), Details>,
}

#[derive(Default)]
struct ShardModel {
    events: Vec<Event>,
    /// Each account's states, with the version at which each begins.
    accounts: BTreeMap<AccountId, Vec<(usize, AccountState)>>,
    /// The ordinary accounts of the first asset, in order of creation.
    ordinary_accounts: Vec<AccountId>,
    /// An asset is absent after a recovery, until an account has shown where its ids continue.
    next_accounts: BTreeMap<AssetId, AccountId>,
    /// The blocks from this height on hold no replayed credit.
    first_regular_height: u64,
    /// How many of `events` the latest recovery has left.
    imported_count: usize,
    /// Receipts credited at the height of the last event.
    block_credit_count: u64,
    /// Incoming receipts that are saved and not credited yet.
    in_flight_count: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AccountState {
    pub balance: Amount,
    pub held: Amount,
    pub debt: Amount,
    pub frozen: bool,
    pub status: AccountStatus,
}

impl AccountState {
    pub const fn from_account(
        &Account { balance, held, debt, frozen, status, .. }: &Account,
    ) -> Self {
        Self { balance, held, debt, frozen, status }
    }

    pub const fn get_available(self) -> Amount {
        self.balance.saturating_sub(self.held).saturating_sub(self.debt)
    }
}

#[derive(Default)]
pub struct Pair {
    /// Indexed by sequence.
    pub debits: Vec<Record>,
    pub credited_count: u64,
}

impl Model {
    pub fn new(config: LedgerConfig) -> Self {
        let mut shards: Vec<_> = (0..config.shard_count).map(|_| ShardModel::default()).collect();
        let system_accounts = (0..config.shard_count)
            .flat_map(|shard| list_system_accounts(shard, config.shard_count));
        for account in (0..config.account_count).chain(system_accounts) {
            let shard = &mut shards[get_shard(account, config.shard_count) as usize];
            let state =
                AccountState { balance: config.get_genesis_balance(account), ..Default::default() };
            shard.accounts.insert(account, vec![(0, state)]);
            shard.ordinary_accounts.extend((account < config.account_count).then_some(account));
        }
        for (index, shard) in (0..).zip(&mut shards) {
            let count = shard.ordinary_accounts.len() as u64;
            let first_account = count * u64::from(config.shard_count) + u64::from(index);
            shard.next_accounts.insert(FIRST_ASSET, first_account);
            for asset in 1..ASSET_COUNT {
                let first_account = get_later_account(asset, 0, index, config.shard_count);
                shard.next_accounts.insert(asset, first_account);
            }
        }
        let (settled, restored_payments, holds, pairs) = Default::default();
        Self {
            config,
            reservation_bounds: BTreeMap::new(),
            settings: SettingsTrace::new(&config),
            shards,
            settled,
            restored_payments,
            late_credits: BTreeMap::new(),
            holds,
            pairs,
            receipt_details: BTreeMap::new(),
        }
    }

    pub fn get_shard(&self, account: AccountId) -> ShardId {
        get_shard(account, self.config.shard_count)
    }

    pub fn get_events(&self, shard: ShardId) -> &[Event] {
        &self.shards[shard as usize].events
    }

    pub fn get_version(&self, shard: ShardId) -> usize {
        self.get_events(shard).len()
    }

    /// Returns every account that `shard` has now, system accounts included.
    pub fn get_accounts(&self, shard: ShardId) -> impl Iterator<Item = AccountId> {
        self.shards[shard as usize].accounts.keys().copied()
    }

    /// Returns the first asset's ordinary accounts of `shard`, in order of creation.
    pub fn get_ordinary_accounts(&self, shard: ShardId) -> &[AccountId] {
        &self.shards[shard as usize].ordinary_accounts
    }

    /// Returns what the recovery account has paid on `shard` by `version`, less the repayments, in
    /// the first asset.
    pub fn get_shortfall_at(&self, shard: ShardId, version: usize) -> i128 {
        let events = &self.get_events(shard)[..version];
        let records = events.iter().map(|event| event.record);
        let records = records.filter(|record| record.get_asset() == FIRST_ASSET);
        records.map(|record| record.get_recovery_adjustment()).sum()
    }

    pub fn get_first_regular_height(&self, shard: ShardId) -> u64 {
        self.shards[shard as usize].first_regular_height
    }

    /// Returns the state of `account` at `version` of its shard, if it existed.
    pub fn get_account_at(&self, account: AccountId, version: usize) -> Option<AccountState> {
        let states = self.shards[self.get_shard(account) as usize].accounts.get(&account)?;
        states[..states.partition_point(|&(first, _)| first <= version)].last().map(|last| last.1)
    }

    pub fn get_account(&self, account: AccountId) -> Option<AccountState> {
        self.get_account_at(account, usize::MAX)
    }

    /// Returns the time of the latest event of any shard.
    pub fn get_latest_unix_ms(&self) -> u64 {
        let events = self.shards.iter().filter_map(|shard| shard.events.last());
        events.map(|event| event.stamp.unix_ms).max().unwrap_or(0)
    }

    pub fn allow_reservation(&mut self, payer: AccountId, batch: u32, amount: Amount) {
        let bound = self.reservation_bounds.entry((payer, batch)).or_default();
        *bound = amount.max(*bound);
    }

    pub fn get_reservation_bound(&self, payer: AccountId) -> Amount {
        self.reservation_bounds.range((payer, 0)..=(payer, u32::MAX)).map(|(_, bound)| bound).sum()
    }

    /// Whether `account` is the account `id` at `version`. Its `held` may include funded reservations.
    pub fn is_account_at(&self, id: AccountId, account: Option<&Account>, version: usize) -> bool {
        match (account, self.get_account_at(id, version)) {
            (Some(account), Some(state)) => {
                let reserved = account.held.checked_sub(state.held);
                reserved.is_some_and(|it| {
                    it <= self.get_reservation_bound(id).min(state.get_available())
                }) && account.id == id
                    && state
                        == AccountState { held: state.held, ..AccountState::from_account(account) }
            }
            (account, state) => account.is_none() && state.is_none(),
        }
    }

    pub fn get_settling_event(&self, key: TransferKey) -> Option<&Event> {
        Some(&self.get_events(self.get_shard(key.0))[*self.settled.get(&key)?])
    }

    /// Returns the event that must answer `transfer`: its own payment, if it has moved money.
    pub fn get_answering_event(&self, transfer: &Transfer) -> Option<&Event> {
        let Transfer { from, id, to, amount, .. } = *transfer;
        match self.restored_payments.get(&(from, id, to, amount)) {
            Some(&index) => Some(&self.get_events(self.get_shard(from))[index]),
            None => self.get_settling_event((from, id)),
        }
    }

    pub fn get_pair(&self, source: ShardId, destination: ShardId) -> Option<&Pair> {
        self.pairs.get(&(source, destination))
    }

    /// Returns each pair that has carried a receipt, as ((source, destination), pair).
    pub fn get_pairs(&self) -> impl Iterator<Item = (&(ShardId, ShardId), &Pair)> {
        self.pairs.iter()
    }

    /// Whether the money of a settling `record` has reached its payee.
    pub fn is_credited(&self, record: &Record) -> bool {
        let pair = self.get_pair(self.get_shard(record.from), self.get_shard(record.to));
        match record.kind {
            RecordKind::Debit => pair.is_some_and(|pair| record.sequence < pair.credited_count),
            kind => kind == RecordKind::Local,
        }
    }

    /// Checks that the ledger's rules allow `event` as the next of `shard`, and applies it.
    /// `is_judged` says that the caller has checked the reason, if it is a rejection.
    pub fn append_event(&mut self, shard: ShardId, event: Event, is_judged: bool) -> Verdict {
        self.check_block(shard, &event)?;
        let record = event.record;
        let continues_hold = self.check_hold_rules(shard, &event)?;
        let continues_split = self.check_detail_rules(shard, &event)?;
        if record.kind.settles_id() && !continues_hold && !continues_split {
            let index = self.get_version(shard);
            require!(self.get_shard(record.from) == shard, "P1", "{record:?} is on shard {shard}");
            let earlier = self.settled.insert(get_key(&event), index);
            require!(earlier.is_none(), "P1", "{record:?} settles an id for the second time");
        }
        self.track_hold(shard, event)?;
        match record.kind {
            RecordKind::Hold(_) | RecordKind::IdReserved => {}
            RecordKind::Local | RecordKind::Debit => self.apply_debit(shard, &event)?,
            RecordKind::Credit => self.apply_credit(shard, &record)?,
            RecordKind::Rejected(_) if is_judged => {}
            RecordKind::Rejected(reason) => match self.judge_detailed_rejection(&event, reason) {
                Some(is_justified) => {
                    require!(is_justified, "rejection", "{event:?} is not justified")
                }
                None => self.check_rejection(&record, reason)?,
            },
            RecordKind::AccountCreated => self.create_account(shard, record.to)?,
            RecordKind::Frozen | RecordKind::Unfrozen => self.set_frozen(shard, &record)?,
            RecordKind::AccountClosing | RecordKind::AccountClosed => {
                self.set_status(shard, &record)?
            }
            RecordKind::Repayment => self.apply_repayment(shard, &record)?,
            RecordKind::Shortfall if self.late_credits.get(&record.to) == Some(&record.amount) => {
                self.late_credits.remove(&record.to);
                self.update_account(shard, record.to, |state| state.balance += record.amount)?
            }
            RecordKind::PairResumed | RecordKind::Shortfall | RecordKind::Recovered => {
                violate!("recovery", "shard {shard} has {event:?}, but has lost nothing")
            }
        }
        self.shards[shard as usize].events.push(event);
        Ok(())
    }

    /// Applies a history that the recovery checker has judged, and that ends at `height`.
    pub fn import_history(&mut self, shard: ShardId, events: &[Event], height: u64) -> Verdict {
        for &event @ Event { record, .. } in events {
            let previous = self.get_settling_event(get_key(&event));
            if record.kind.settles_id() && previous.is_none_or(|event| event.record.is_rejection())
            {
                self.settled.insert(get_key(&event), event.index as usize);
            } else if record.kind == RecordKind::Debit {
                self.restored_payments.insert(get_payment(&record), event.index as usize);
            }
            self.track_hold(shard, event)?;
            let pair = (self.get_shard(record.from), self.get_shard(record.to));
            match record.kind {
                RecordKind::Debit => self.pairs.entry(pair).or_default().debits.push(record),
                RecordKind::Credit => self.pairs.entry(pair).or_default().credited_count += 1,
                RecordKind::Shortfall => {
                    let late_credits = self.late_credits.entry(record.to).or_default();
                    let debt = record.amount.saturating_sub(*late_credits);
                    *late_credits -= record.amount - debt;
                    self.update_account(shard, record.to, |state| {
                        state.debt = state.debt.saturating_add(debt)
                    })?
                }
                RecordKind::Repayment
                    if self
                        .get_account(record.from)
                        .is_some_and(|it| (it.status, it.debt) == (AccountStatus::Closed, 0)) =>
                {
                    *self.late_credits.entry(record.from).or_default() += record.amount
                }
                RecordKind::Repayment => {
                    self.update_account(shard, record.from, |state| state.debt -= record.amount)?
                }
                RecordKind::AccountCreated => self.insert_account(shard, record.to),
                RecordKind::AccountClosing | RecordKind::AccountClosed => {
                    self.set_status(shard, &record)?
                }
                RecordKind::Recovered => self.shards[shard as usize].next_accounts.clear(),
                RecordKind::Frozen | RecordKind::Unfrozen => self.set_frozen(shard, &record)?,
                RecordKind::Local
                | RecordKind::Hold(_)
                | RecordKind::Rejected(_)
                | RecordKind::IdReserved
                | RecordKind::PairResumed => {}
            }
            for posting in record.get_postings(shard).into_iter().flatten() {
                self.update_account(shard, posting.account, |state| {
                    state.balance = posting.apply_to(state.balance);
                })?;
            }
            self.shards[shard as usize].events.push(event);
        }
        self.shards[shard as usize].first_regular_height = height + 1;
        self.shards[shard as usize].imported_count = events.len();
        Ok(())
    }

    fn apply_repayment(&mut self, shard: ShardId, record: &Record) -> Verdict {
        let (payer, amount) = (self.get_account(record.from), record.amount);
        let is_owed = payer.is_some_and(|it| {
            (1..=it.debt.min(it.balance.saturating_sub(it.held))).contains(&amount)
        });
        require!(is_owed, "P3", "{record:?} debits {payer:?}");
        self.update_account(shard, record.from, |state| {
            (state.balance, state.debt) = (state.balance - amount, state.debt - amount);
        })
    }

    fn set_frozen(&mut self, shard: ShardId, record: &Record) -> Verdict {
        let frozen = record.kind == RecordKind::Frozen;
        self.update_account(shard, record.from, |state| state.frozen = frozen)
    }

    fn set_status(&mut self, shard: ShardId, record: &Record) -> Verdict {
        let is_closed = record.kind == RecordKind::AccountClosed;
        let status = if is_closed { AccountStatus::Closed } else { AccountStatus::Closing };
        self.update_account(shard, record.from, |state| state.status = status)
    }

    fn check_block(&mut self, shard: ShardId, event: &Event) -> Verdict {
        let state = &mut self.shards[shard as usize];
        let last_height = state.events.last().map_or(0, |last| last.stamp.height);
        let is_next = event.index == state.events.len() as u64 && event.stamp.height >= last_height;
        require!(is_next, "history", "{event:?} is out of order on shard {shard}");
        if event.stamp.height > last_height {
            state.block_credit_count = 0;
        }
        state.block_credit_count += u64::from(event.record.kind == RecordKind::Credit);
        let quota = self.settings.get_quota_max(shard, event.stamp.height);
        require!(state.block_credit_count <= quota, "quota", "{event:?} exceeds quota {quota}");
        Ok(())
    }

    fn apply_debit(&mut self, shard: ShardId, event: &Event) -> Verdict {
        let (record, height) = (&event.record, event.stamp.height);
        let destination = self.get_shard(record.to);
        let is_local = destination == shard;
        let is_valid = record.from != record.to
            && (1..=SUPPLY_MAX).contains(&record.amount)
            && have_same_asset(record.from, record.to)
            && is_local == (record.kind == RecordKind::Local)
            && self.get_account(record.to).is_some();
        require!(is_valid, "P1", "{record:?} is not a valid transfer");
        let ceiling = get_fee_ceiling(self.settings.get_fee_max(shard, height), record.from);
        let fee_limit = if is_local { 0 } else { ceiling };
        require!(record.fee <= fee_limit, "P5", "the fee of {record:?} exceeds {fee_limit}");

        let (payer, cost) = (self.get_account(record.from), record.amount + record.fee);
        let captured = get_captured_funds(
            &self.get_events(shard)[self.shards[shard as usize].imported_count..],
            record,
        );
        // The rules of closures say when a frozen account may be swept.
        let can_pay = payer.is_some_and(|payer| {
            // A capture spends its hold, which an earlier event has released, despite a debt.
            let unheld = payer.balance.saturating_sub(payer.held);
            let funds = unheld.saturating_sub(captured).saturating_sub(payer.debt) + captured;
            (!payer.frozen || event.details.is_seizure || payer.status == AccountStatus::Closing)
                && funds.min(unheld) >= cost
        });
        require!(can_pay, "P3", "{record:?} debits {payer:?}");
        self.update_account(shard, record.from, |state| state.balance -= cost)?;
        let fee_account = get_asset_fee_account(get_asset(record.from), shard);
        self.update_account(shard, fee_account, |state| state.balance += record.fee)?;
        if is_local {
            return self.update_account(shard, record.to, |state| state.balance += record.amount);
        }
        let debits = &mut self.pairs.entry((shard, destination)).or_default().debits;
        let expected = debits.len() as u64;
        require!(record.sequence == expected, "P2", "{record:?} must have sequence {expected}");
        debits.push(*record);

        // With more in flight, the destination could not credit them all within its bound.
        let in_flight_count = &mut self.shards[destination as usize].in_flight_count;
        *in_flight_count += 1;
        let receipt_quota = self.settings.get_latest_quota(destination);
        let budget = Limits::new(&LedgerConfig { receipt_quota, ..self.config }).window_budget;
        require!(*in_flight_count <= budget, "P4", "{record:?} exceeds the window budget {budget}");
        Ok(())
    }

    fn apply_credit(&mut self, shard: ShardId, record: &Record) -> Verdict {
        let pair = self.pairs.entry((self.get_shard(record.from), shard)).or_default();
        let expected = pair.credited_count;
        require!(record.sequence == expected, "P2", "{record:?} must have sequence {expected}");
        let debit = pair.debits.get(expected as usize);
        let expected = debit.map(|&debit| Record { kind: RecordKind::Credit, fee: 0, ..debit });
        require!(expected == Some(*record), "P1", "{record:?} does not match its debit {debit:?}");
        pair.credited_count += 1;
        self.shards[shard as usize].in_flight_count -= 1;
        self.update_account(shard, record.to, |state| state.balance += record.amount)
    }

    /// Checks the reasons that the state decides. The others depend on what clients sent.
    fn check_rejection(&self, record: &Record, reason: RejectReason) -> Verdict {
        let payer = self.get_account(record.from);
        let is_justified = match reason {
            RejectReason::Cancelled
            | RejectReason::UnknownAccount
            | RejectReason::AccountClosed
            | RejectReason::LimitExceeded => true,
            RejectReason::IdConflict
            | RejectReason::UnknownOriginal
            | RejectReason::RefundExceedsOriginal
            | RejectReason::BatchNotOpen
            | RejectReason::UnknownHold
            | RejectReason::HoldCaptured
            | RejectReason::HoldVoided
            | RejectReason::HoldExpired
            | RejectReason::AmountExceedsHold
            | RejectReason::PayersNotColocated => false,
            RejectReason::PayeeAlreadyPaid => {
                let is_earlier_row = |it: &Record| {
                    matches!(it.kind, RecordKind::Local | RecordKind::Debit)
                        && (it.from, it.to) == (record.from, record.to)
                        && bursa_protocol::is_payroll_id(it.id)
                };
                let events = self.get_events(self.get_shard(record.from));
                bursa_protocol::is_payroll_id(record.id)
                    && events.iter().any(|it| is_earlier_row(&it.record))
            }
            RejectReason::AssetMismatch => !have_same_asset(record.from, record.to),
            RejectReason::InvalidAmount => !(1..=SUPPLY_MAX).contains(&record.amount),
            RejectReason::SameAccount => record.from == record.to,
            RejectReason::AccountFrozen => payer.is_some_and(|payer| payer.frozen),
            RejectReason::InsufficientFunds => payer.is_some_and(|payer| {
                payer.get_available().saturating_sub(self.get_reservation_bound(record.from))
                    < record.amount
            }),
        };
        require!(is_justified, "rejection", "{record:?} is not justified by payer {payer:?}");
        Ok(())
    }

    fn create_account(&mut self, shard: ShardId, account: AccountId) -> Verdict {
        let (state, asset) = (&self.shards[shard as usize], get_asset(account));
        let next_account = state.next_accounts.get(&asset);
        let is_next = match next_account {
            Some(&expected) => account == expected,
            None => (state.accounts.range(account..))
                .all(|(&id, _)| is_system_account(id) || get_asset(id) != asset),
        };
        require!(is_next, "accounts", "created account {account}, not {next_account:?}");
        self.insert_account(shard, account);
        Ok(())
    }

    fn insert_account(&mut self, shard: ShardId, account: AccountId) {
        let state = &mut self.shards[shard as usize];
        let asset = get_asset(account);
        state.ordinary_accounts.extend((asset == FIRST_ASSET).then_some(account));
        let stride = if asset == FIRST_ASSET { 1 } else { LATER_ASSET_STRIDE };
        state.next_accounts.insert(asset, account + stride * u64::from(self.config.shard_count));
        state.accounts.insert(account, vec![(state.events.len() + 1, AccountState::default())]);
    }

    fn update_account(
        &mut self,
        shard: ShardId,
        account: AccountId,
        update: impl FnOnce(&mut AccountState),
    ) -> Verdict {
        let ShardModel { events, accounts, .. } = &mut self.shards[shard as usize];
        let Some(states) = accounts.get_mut(&account) else {
            violate!("P3", "shard {shard} changed unknown account {account}");
        };
        let mut state = states[states.len() - 1].1;
        update(&mut state);
        states.push((events.len() + 1, state));
        Ok(())
    }
}
