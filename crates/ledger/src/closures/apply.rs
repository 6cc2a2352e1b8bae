//! Applies the steps of account closures, and reads their state.

use bursa_protocol::*;

use crate::closures::{ClosedAccount, ClosureStep, Closures};
use crate::injected_bugs::{InjectedBug, is_injected};
use crate::ledger::Ledger;
use crate::ledger::apply::{Result, create_violation, ensure};

impl Ledger {
    /// Appends the record of `step`, if it has one, to `records`.
    pub(crate) fn apply_closure_step(
        &mut self,
        step: &ClosureStep,
        records: &mut RecordBatch,
    ) -> Result {
        match *step {
            ClosureStep::Begin(request @ CloseRequest { account, sweep_to, .. }) => {
                ensure!(self.accounts.get_balance(account).is_some(), "{step:?} has no account");
                self.closures.begin(request);
                records.push(Record::new(RecordKind::AccountClosing, account, sweep_to));
            }
            ClosureStep::Sweep { account, amount, receipt } => {
                let has_closure = self.closures.add_sweep(account, amount, receipt).is_some();
                ensure!(has_closure, "{step:?} is for an open account");
            }
            ClosureStep::Confirm { count } => {
                let range = self.closures.confirmed_count..=self.closures.get_log_end().count;
                ensure!(range.contains(&count), "{step:?} is not in {range:?}");
                self.closures.confirmed_count = count;
            }
            ClosureStep::Complete { account } => {
                let is_closing = self.closures.unfinished.remove(&account).is_some();
                ensure!(is_closing, "{step:?} is for an account that is not closing");
                self.closures.paused.remove(&account);
                let ClosedAccount { log_index, sweep_to, .. } = *self.get_closed_account(account);
                ensure!(log_index < self.closures.confirmed_count, "{step:?} is not confirmed");
                records.push(Record::new(RecordKind::AccountClosed, account, sweep_to));
            }
            ClosureStep::Copy { peer, ref accounts, position } => {
                let is_foreign = |&id: &AccountId| get_shard(id, self.config.shard_count) != peer;
                let is_valid = self.is_peer(peer) && !accounts.iter().any(is_foreign);
                ensure!(is_valid, "the closures of shard {peer} name other accounts");
                if self.get_cluster_version() >= Closures::REMOVAL_VERSION {
                    self.closures.track_replaced(
                        (peer, self.config.shard_count),
                        accounts,
                        position,
                    );
                }
                let is_ignored = is_injected(InjectedBug::ClosureIgnoredBySource);
                self.closures.copy_log(peer, if is_ignored { &[] } else { accounts }, position);
            }
            ClosureStep::Resume { account } => _ = self.closures.paused.remove(&account),
        }
        Ok(())
    }

    /// Stops every sweep of the unfinished closures until an admin resumes it.
    pub(crate) fn pause_closures(&mut self) {
        if self.get_cluster_version() >= Closures::PAUSE_VERSION {
            self.closures.paused = self.closures.unfinished.keys().copied().collect();
        }
    }

    pub(crate) fn list_paused_closures(&self) -> PausedClosures {
        let accounts = self.closures.paused.iter();
        PausedClosures {
            recovery_count: self.get_last_recovery().map_or(0, |it| it.recovery_count),
            closures: accounts.map(|&it| (it, self.get_closed_account(it).sweep_to)).collect(),
        }
    }

    /// # Panics
    /// If `account` is open.
    pub(crate) fn get_closed_account(&self, account: AccountId) -> &ClosedAccount {
        self.closures.get_account(account).expect("the account is closing or closed")
    }

    /// Whether `account` is among the first `confirmed_count` of the log, its holds have ended, and
    /// all of its money has reached the sweep target.
    pub(crate) fn can_complete_closure(&self, account: AccountId, confirmed_count: u64) -> bool {
        let Some(state) = self.closures.unfinished.get(&account) else { return false };
        let is_credited = |(peer, sequence): (ShardId, u64)| {
            sequence < self.outgoing[peer as usize].acknowledged.sequence
        };
        self.get_closed_account(account).log_index < confirmed_count
            && self.get_total_balance(account) == 0
            && state.last_receipt.is_none_or(is_credited)
    }

    /// Returns the balance with the held funds.
    pub(crate) fn get_total_balance(&self, account: AccountId) -> Amount {
        self.accounts.get_balance(account).unwrap_or(0) + self.holds.get_total(account).amount
    }

    /// Returns each account whose closure is complete, with its balance.
    pub(crate) fn get_closed_balances(&self) -> impl Iterator<Item = (AccountId, Amount)> {
        let accounts = self.closures.read_log(0);
        let closed = accounts.filter(|account| !self.closures.unfinished.contains_key(account));
        closed.map(|account| (account, self.get_total_balance(account)))
    }

    /// `account` must be closing or closed.
    pub(crate) fn find_sweep_blocker(&self, account: AccountId) -> Option<SweepBlocker> {
        let is_by_admin = self.closures.may_sweep_frozen(account);
        let limits = self.spending_limits.get(account).map(|it| it.limits).unwrap_or_default();
        if self.accounts.is_frozen(account) && !is_by_admin {
            Some(SweepBlocker::AccountFrozen)
        } else if limits != DebitLimits::default()
            && !is_by_admin
            && self.get_cluster_version() >= CLOSING_RULES_VERSION
        {
            Some(SweepBlocker::AccountLimited)
        } else if self.closures.is_closed(self.get_closed_account(account).sweep_to) {
            Some(SweepBlocker::SweepTargetClosed)
        } else {
            self.closures.paused.contains(&account).then_some(SweepBlocker::AwaitingResend)
        }
    }

    /// Whether the ordinary `account` of any shard exists, as far as this shard has committed.
    /// Another shard's account must be of the first asset.
    pub(crate) fn is_known_account(&self, account: AccountId) -> bool {
        let (index, shard) = split_account(account, self.config.shard_count);
        if shard == self.shard {
            return self.accounts.get_balance(account).is_some();
        }
        index < self.outgoing[shard as usize].account_count
            && !self.is_skipped_account(shard, index)
    }
}
