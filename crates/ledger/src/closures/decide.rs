//! The leader's part in closing accounts.
//!
//! All steps but the first go into the entries that seal a block. Those wait for the entries before
//! them anyway, and a pair exchanges a few messages per block however many accounts close.

use std::collections::BTreeMap;

use bursa_protocol::*;

use super::announcer::Announcer;
use super::copier::Copier;
use crate::builder::EntryBuilder;
use crate::closures::{ClosureStep, Closures};
use crate::entry::{AccountUpdate, Header};
use crate::leader::Output;
use crate::leader::sender::Sender;
use crate::ledger::Ledger;
use crate::message::Body;
use crate::receipt::fold_checksum;

/// The most sweeps, and the most completions, in one block.
pub const BLOCK_STEPS_MAX: usize = 8192;

/// How many closed accounts are checked for funds per block.
const SCAN_LENGTH: u64 = 4096;

/// Nothing here is stored. A new leader asks the peers again.
#[derive(Clone, Debug)]
pub struct ClosureCoordinator {
    nonce: u64,
    pub announcer: Announcer,
    pub copier: Copier,
}

impl ClosureCoordinator {
    pub fn new(nonce: u64) -> Self {
        Self { nonce, announcer: Announcer::default(), copier: Copier::default() }
    }

    /// Takes the end of the log of `peer` from a message that confirms this leadership. Any other
    /// message may be older than a closure that the shard has lost.
    pub fn observe_log_end(&mut self, ledger: &Ledger, peer: ShardId, body: &Body) {
        let (nonce, end) = match body {
            Body::Feedback(feedback) | Body::AssetFeedback(feedback, _) => {
                (feedback.confirmed.nonce, feedback.closure_log_end)
            }
            Body::StateReport(report) | Body::AssetStateReport(report, _) => {
                (report.confirmed_nonce, report.closure_log_end)
            }
            _ => return,
        };
        if nonce == self.nonce {
            self.copier.observe_log_end(ledger, peer, end);
        }
    }

    /// Returns the most records that [`Self::plan_sweeps`] adds.
    pub fn get_sweep_count_max(ledger: &Ledger) -> usize {
        let Closures { unfinished, late_credits, .. } = &ledger.closures;
        (unfinished.len() + 2 * late_credits.len()).min(BLOCK_STEPS_MAX)
    }

    /// Moves the available balance of each closing account. It must precede the transfers of a seal,
    /// since a sweep pays no fee, and so could not win an auction.
    pub fn plan_sweeps(
        &mut self,
        builder: &mut EntryBuilder,
        sender: &mut Sender,
        header: &mut Header,
    ) {
        let ledger = builder.ledger;
        // A shard that reconciles may need the balance for a debit that it restores.
        if ledger.get_recovery_phase() != RecoveryPhase::Open {
            return;
        }
        let (mut sweep_counts, mut record_count) = (BTreeMap::new(), 0);
        let late_credits = &ledger.closures.late_credits;
        let closing = ledger.closures.unfinished.keys().filter(|it| !late_credits.contains_key(it));
        for &account in late_credits.keys().chain(closing) {
            let late_amount = late_credits.get(&account).copied();
            if record_count + usize::from(late_amount.is_some()) >= BLOCK_STEPS_MAX {
                break;
            }
            let Some(amount) = late_amount.or_else(|| find_funds_to_sweep(builder, account)) else {
                continue;
            };
            let to = ledger.get_closed_account(account).sweep_to;
            let (destination, mut receipt) = (builder.get_shard(to), None);
            let is_blocked = ledger.find_sweep_blocker(account).is_some();
            if !is_blocked && destination != ledger.shard {
                let count = sweep_counts.entry(destination).or_default();
                let Some(sequence) = sender.admit_sweep(ledger, destination, *count) else {
                    self.announcer.request_sweep_window(destination);
                    continue;
                };
                receipt = Some((destination, sequence));
                *count += 1;
            }
            let id = self.create_sweep_id(ledger, account, header.unix_ms);
            // If the sweep is blocked, the account is closing again, and asks for the operator.
            if late_amount.is_some() {
                let from = get_recovery_account(get_asset(account));
                let record =
                    Record { id, amount, ..Record::new(RecordKind::Shortfall, from, account) };
                builder.post_record(record, &builder.create_key(from, id));
                record_count += 1;
            }
            if !is_blocked {
                let (kind, sequence) = receipt
                    .map_or((RecordKind::Local, 0), |(_, sequence)| (RecordKind::Debit, sequence));
                let record = Record { kind, id, from: account, to, amount, fee: 0, sequence };
                builder.post_record(record, &builder.create_key(account, id));
                let step = ClosureStep::Sweep { account, amount, receipt };
                header.account_updates.push(AccountUpdate::Closure(step));
                record_count += 1;
            }
        }
    }

    /// Returns a version 7 id with 62 bits that no client knows, so that it needs no lookup.
    fn create_sweep_id(&self, ledger: &Ledger, account: AccountId, unix_ms: u64) -> TransferId {
        let hash = [ledger.get_digest(), account].into_iter().fold(self.nonce, fold_checksum);
        TransferId::from_u64_pair(unix_ms << 16 | 0x7000, 1 << 63 | hash >> 2)
    }

    /// Adds the steps of a seal that move no money.
    pub fn plan_seal(&mut self, ledger: &Ledger, header: &mut Header) {
        let mut steps = self.copier.plan_copies(ledger);
        let (closures, count) = (&ledger.closures, self.announcer.get_confirmed_count(ledger));
        // A shard that reconciles may still have to replay credits.
        if ledger.get_recovery_phase() == RecoveryPhase::Open {
            steps.extend(
                (count > closures.confirmed_count).then_some(ClosureStep::Confirm { count }),
            );
            let accounts = closures.unfinished.keys().copied();
            let accounts = accounts.filter(|&account| ledger.can_complete_closure(account, count));
            let completions = accounts.map(|account| ClosureStep::Complete { account });
            steps.extend(completions.take(BLOCK_STEPS_MAX));
            steps.extend(find_funded_closed_accounts(ledger).map(ClosureStep::Begin));
        }
        header.account_updates.extend(steps.into_iter().map(AccountUpdate::Closure));
    }

    /// Sends the messages that follow an applied seal.
    pub fn complete_seal(&mut self, ledger: &Ledger, output: &mut Output) {
        self.announcer.send_pages(ledger, output);
        self.copier.send_reports(ledger, output);
    }

    /// Returns `None` unless `account` is closing or closed.
    pub fn get_closure(&self, ledger: &Ledger, account: AccountId) -> Option<Closure> {
        let closed_account = ledger.closures.get_account(account)?;
        let (status, balance) =
            (ledger.closures.get_status(account), ledger.get_total_balance(account));
        let is_pending = |&peer: &ShardId| {
            self.announcer.get_drained_count(ledger, peer) <= closed_account.log_index
        };
        let has_funds = status == AccountStatus::Closing && balance > 0;
        Some(Closure {
            account,
            status,
            sweep_to: closed_account.sweep_to,
            swept: closed_account.swept,
            balance,
            held: ledger.holds.get_total(account).amount,
            pending_shards: ledger.get_peers().filter(is_pending).collect(),
            blocked_by: ledger.find_sweep_blocker(account).filter(|_| has_funds),
        })
    }
}

/// Returns the available balance of the closing `account`, if it has one.
fn find_funds_to_sweep(builder: &mut EntryBuilder, account: AccountId) -> Option<Amount> {
    // An account that only waits stays out of the overlay.
    builder.ledger.accounts.get_balance(account).filter(|&balance| balance > 0)?;
    Some(builder.get_spendable_balance(account)).filter(|&balance| balance > 0)
}

/// Returns a request to sweep again for each account in this block's part of the log that is closed
/// and has funds. Only a history that was forked by a rewind can have paid it.
fn find_funded_closed_accounts(ledger: &Ledger) -> impl Iterator<Item = CloseRequest> {
    let part_count = ledger.closures.get_log_end().count.div_ceil(SCAN_LENGTH).max(1);
    let accounts = ledger.closures.read_log(ledger.get_height() % part_count * SCAN_LENGTH);
    let is_funded = |&account: &AccountId| {
        ledger.accounts.get_balance(account) > Some(0)
            && ledger.closures.get_status(account) == AccountStatus::Closed
    };
    accounts.take(SCAN_LENGTH as usize).filter(is_funded).map(|account| CloseRequest {
        account,
        sweep_to: ledger.get_closed_account(account).sweep_to,
        may_sweep_frozen: false,
    })
}
