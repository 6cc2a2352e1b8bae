//! The replicated state of a recovery, and the steps that an entry takes in it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bursa_protocol::wire::{DecodeError, StreamInput, take_value};
use bursa_protocol::*;
use serde::{Deserialize, Serialize};

use super::Ledger;
use super::apply::{Result, create_violation, ensure};
use crate::accounts::{AccountCounts, AccountSet, Gaps};
use crate::entry::{AccountUpdate, decode_entry};
use crate::injected_bugs::{InjectedBug, is_injected};
use crate::pair::{Halt, Window};
use crate::receipt::{CopiedReceipt, Position, Receipt, fold_checksum};
use crate::stream::{Side, StreamPoint, create_resume_record};

/// The most receipts and accounts that the steps of one entry copy.
pub const ENTRY_COPIES_MAX: usize = 1 << 15;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecoveryState {
    pub summary: RecoverySummary,
    details: RecoveryDetails,
    /// The account indexes that recoveries of the peers have skipped. From a restore until
    /// `FinishCopying`, the shard's own element has those that the restore has skipped.
    peer_gaps: BTreeMap<ShardId, Gaps>,
    /// The latest recovery was lossless, so the operator has not accepted a single copy.
    is_second_voter_required: bool,
}

impl RecoveryState {
    /// Format 2 had no `intact_event_count`.
    pub fn take_format_2(input: &mut StreamInput) -> std::result::Result<Self, DecodeError> {
        let mut state = Self::default();
        let summary = &mut state.summary;
        (summary.phase, summary.recovery_count, summary.last_intact_entry) = take_value(input)?;
        (summary.replayed_credit_count, summary.restored_debit_count, summary.shortfall) =
            take_value(input)?;
        (state.details, state.peer_gaps, state.is_second_voter_required) = take_value(input)?;
        Ok(state)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RecoveryStep {
    /// Enters `Rewound`, and halts every pair.
    Stop {
        witness: ShardId,
    },
    /// Enters `Copying`, and halts every pair. Only in the logs of format 2.
    Begin,
    RecreateAccounts {
        indexes: Range<u64>,
    },
    /// Only in the logs of formats 1 and 2.
    ReplayCredits {
        source: ShardId,
        receipts: Vec<Receipt>,
    },
    /// Only in the logs of formats 1 and 2.
    RestoreDebits {
        destination: ShardId,
        receipts: Vec<Receipt>,
    },
    /// Enters `Resuming`. New accounts get the indexes from `first_account_index`, which also sets
    /// the base of the freeze versions.
    FinishCopying {
        first_account_index: u64,
    },
    /// The destination has credited every receipt of the source, and no other.
    ResumeSource {
        destination: ShardId,
        resume_count: u32,
        token: u64,
        accounts: AccountSet,
    },
    /// The destination follows a source that has resumed at `credited`.
    ResumeDestination {
        source: ShardId,
        resume_count: u32,
        credited: Position,
    },
    /// Enters `Open`.
    Reopen,
    /// Adds the `receipts` that the shard, as `side` of its pair with `peer`, lacks.
    CopyReceipts {
        side: Side,
        peer: ShardId,
        receipts: Vec<CopiedReceipt>,
    },
    /// Ends open `holds`, each named by its payer and id, without a payment.
    ReleaseHolds {
        state: HoldState,
        holds: Vec<(AccountId, TransferId)>,
    },
    /// `RecreateAccounts` for a later asset.
    RecreateAssetAccounts {
        asset: AssetId,
        indexes: Range<u64>,
    },
}

impl RecoveryStep {
    /// Whether the step changes the shard's end of the pair with `peer` in which it is `side`.
    pub fn changes_pair(&self, side: Side, peer: ShardId) -> bool {
        match *self {
            Self::Stop { .. } | Self::Begin => true,
            Self::RestoreDebits { destination, .. } | Self::ResumeSource { destination, .. } => {
                (side, peer) == (Side::Source, destination)
            }
            Self::ReplayCredits { source, .. } | Self::ResumeDestination { source, .. } => {
                (side, peer) == (Side::Destination, source)
            }
            Self::CopyReceipts { side: own_side, peer: own_peer, .. } => {
                (side, peer) == (own_side, own_peer)
            }
            Self::RecreateAccounts { .. }
            | Self::RecreateAssetAccounts { .. }
            | Self::FinishCopying { .. }
            | Self::ReleaseHolds { .. }
            | Self::Reopen => false,
        }
    }
}

impl Ledger {
    /// Records that committed entries after `intact_end` may be lost, or without it any. The shard
    /// stays closed until it has reconciled with every peer. Every replica must start from the result.
    pub fn mark_recovered(&mut self, intact_end: Option<HistoryPoint>) {
        let previous = self.recovery.summary;
        let mut summary = previous;
        if !previous.phase.is_reconciling() {
            (summary, self.recovery.details) = Default::default();
        }
        // An unfinished recovery has the earlier loss, and a rewound shard ran on after its own.
        if previous.phase == RecoveryPhase::Open || intact_end.is_none() {
            summary.last_intact_entry = intact_end.map(|end| end.last_entry);
            summary.intact_event_count = intact_end.map_or(0, |end| end.event_count);
        }
        self.recovery.summary =
            RecoverySummary { recovery_count: previous.recovery_count + 1, ..summary };
        self.recovery.is_second_voter_required = false;
        self.recovery.peer_gaps.remove(&self.shard);
        let unix_ms = self.get_stamp().unix_ms;
        Arc::make_mut(&mut self.payroll).cancel_runs_for_recovery(unix_ms);
        self.pause_closures();
        if !is_injected(InjectedBug::RecoveryWithoutReconciliation) {
            self.close(RecoveryPhase::Copying);
        }
    }

    /// Returns an id above those of the shard's accounts of the first asset.
    pub fn get_account_id_end(&self) -> AccountId {
        self.accounts.get_index_end() * u64::from(self.config.shard_count)
    }

    /// Has the recovery that [`Self::mark_recovered`] began continue the account ids at `first_id`,
    /// which a restore has reserved, instead of choosing them.
    pub fn use_reserved_account_ids(&mut self, first_id: AccountId) {
        let skipped = self.accounts.get_index_end()..first_id / u64::from(self.config.shard_count);
        self.accounts.skip_to(skipped.end);
        self.recovery.peer_gaps.insert(self.shard, Gaps(vec![skipped]));
    }

    pub(crate) fn has_reserved_account_ids(&self) -> bool {
        self.recovery.peer_gaps.contains_key(&self.shard)
    }

    /// Undoes a reopening that may never have been committed. Its report then reached nobody, so the
    /// next recovery must carry it on.
    pub fn revert_reopening(&mut self) {
        if self.get_recovery_phase() == RecoveryPhase::Open {
            self.recovery.summary.phase = RecoveryPhase::Resuming;
        }
    }

    /// Makes the next entries at least `step_ms` later than the last one.
    pub fn advance_time(&mut self, step_ms: u64) {
        self.progress.stamp.unix_ms = self.progress.stamp.unix_ms.saturating_add(step_ms);
    }

    /// Takes the resume count that `destination` has reported. One above this shard's own counts a
    /// resume in a history that was lost. That history may have come from an earlier recovery, and
    /// then it may have branched from this one at any event.
    pub(super) fn record_peer_resume_count(&mut self, destination: ShardId, resume_count: u32) {
        let summary = &mut self.recovery.summary;
        if summary.phase.is_reconciling()
            && resume_count > self.outgoing[destination as usize].resume_count
            && !is_injected(InjectedBug::MissedRecoveryIgnored)
        {
            (summary.last_intact_entry, summary.intact_event_count) = (None, 0);
        }
    }

    /// Records that the recovery which [`Self::mark_recovered`] began must not open on one replica.
    pub fn require_second_voter(&mut self) {
        self.recovery.is_second_voter_required = true;
    }

    pub fn is_second_voter_required(&self) -> bool {
        self.recovery.is_second_voter_required
    }

    pub fn get_account_counts(&self) -> AccountCounts {
        self.accounts.get_counts()
    }

    /// Removes the external ids of the accounts after the first `kept_counts`, which an entry created
    /// that may never have been committed. Another leader may have given their ids to other customers.
    pub fn remove_uncertain_external_ids(&mut self, kept_counts: &AccountCounts) {
        self.recovery.details.recreated_accounts.extend(self.accounts.remove_keys(kept_counts));
    }

    /// Advances the time and the event count of `end` past `entry`, without applying it. The
    /// events of a reconciliation are left out.
    pub fn predict_end(end: HistoryPoint, entry: &[u8]) -> HistoryPoint {
        let Ok((header, records)) = decode_entry(entry) else { return end };
        let updates = header.account_updates.iter();
        let has_record = |update: &&AccountUpdate| match update {
            AccountUpdate::Recovery(_)
            | AccountUpdate::PayrollBatch(..)
            | AccountUpdate::ExpirePayrollClaims
            | AccountUpdate::ExpirePayrollState(_)
            | AccountUpdate::AddAsset { .. }
            | AccountUpdate::SetLimits { .. }
            | AccountUpdate::RejectCapture(_)
            | AccountUpdate::RestoreKey(..)
            | AccountUpdate::AdvanceFreezeVersion { .. } => false,
            AccountUpdate::Closure(step) => step.has_record(),
            AccountUpdate::Create { .. }
            | AccountUpdate::CreateMember(_)
            | AccountUpdate::SetFrozen { .. }
            | AccountUpdate::RepayDebt { .. } => true,
        };
        let update_count = updates.filter(has_record).count();
        let credit_count: usize = header.credit_runs.iter().map(|run| run.length).sum();
        let added_count = records.transfers.length + credit_count + update_count;
        HistoryPoint {
            last_entry: Stamp { unix_ms: header.unix_ms, ..end.last_entry },
            event_count: end.event_count + added_count as u64,
        }
    }

    /// Whether `entry` may confirm a change that a history with the same events can lack.
    pub fn has_change_without_event(entry: &[u8]) -> bool {
        let Ok((header, _)) = decode_entry(entry) else { return true };
        header.account_updates.iter().any(|update| match update {
            AccountUpdate::Recovery(_)
            | AccountUpdate::PayrollBatch(..)
            | AccountUpdate::SetLimits { .. }
            | AccountUpdate::RejectCapture(_)
            | AccountUpdate::RestoreKey(..)
            | AccountUpdate::AdvanceFreezeVersion { .. } => true,
            // A recovery that keeps the event can remove the external id.
            AccountUpdate::Create { external_id } => !external_id.is_empty(),
            AccountUpdate::CreateMember(_) => true,
            AccountUpdate::Closure(step) => !step.has_record(),
            AccountUpdate::SetFrozen { .. }
            | AccountUpdate::RepayDebt { .. }
            | AccountUpdate::AddAsset { .. }
            | AccountUpdate::ExpirePayrollClaims
            | AccountUpdate::ExpirePayrollState(_) => false,
        })
    }

    /// Returns the time of `entry` and its decided transfers, for an entry that cannot be applied.
    pub fn decode_transfers(entry: &[u8]) -> Option<(u64, bursa_protocol::RecordBatch)> {
        let (header, encoded) = decode_entry(entry).ok()?;
        let mut transfers = bursa_protocol::RecordBatch::default();
        encoded.unpack_transfers(0..encoded.transfers.length, &mut transfers);
        Some((header.unix_ms, transfers))
    }

    pub(crate) fn get_recovery_details(&self) -> &RecoveryDetails {
        &self.recovery.details
    }

    pub fn get_recovery_phase(&self) -> RecoveryPhase {
        self.recovery.summary.phase
    }

    /// Whether one payment of an id may be only part of its story. It may be a hold's capture, or a
    /// rewound shard may have made it, unaware of a debit that a recovery has restored.
    pub fn may_have_reused_ids(&self) -> bool {
        self.has_recovered() || self.holds.has_history()
    }

    pub(crate) fn has_recovered(&self) -> bool {
        self.recovery.summary.recovery_count > 0
    }

    /// Returns where the latest rewind began, which is the start of the history if that is unknown.
    pub(crate) fn get_rewind_point(&self) -> Option<HistoryPoint> {
        let summary = &self.recovery.summary;
        self.has_recovered().then(|| HistoryPoint {
            last_entry: summary.last_intact_entry.unwrap_or_default(),
            event_count: summary.intact_event_count,
        })
    }

    /// Returns the error for every client request, unless the shard is open.
    pub fn get_closure_error(&self) -> Option<RequestError> {
        self.get_recovery_phase().describe_closure(self.shard).map(RequestError::Unavailable)
    }

    /// Whether a recovery of `peer` has skipped the account at `index`.
    #[inline]
    pub(crate) fn is_skipped_account(&self, peer: ShardId, index: u64) -> bool {
        self.recovery.peer_gaps.get(&peer).is_some_and(|gaps| gaps.contains(index))
    }

    /// Returns the accounts of `peer` that this shard may send receipts to.
    pub(crate) fn get_peer_accounts(&self, peer: ShardId) -> AccountSet {
        let gaps = self.recovery.peer_gaps.get(&peer).cloned().unwrap_or_default();
        AccountSet { end: self.outgoing[peer as usize].account_count, gaps }
    }

    /// Returns the point after every receipt of the pair in which this shard is `side`.
    pub(crate) fn get_stream_head(&self, side: Side, peer: ShardId) -> StreamPoint {
        match side {
            Side::Source => self.outgoing[peer as usize].get_end().into(),
            Side::Destination => self.incoming[peer as usize].credited.into(),
        }
    }

    fn close(&mut self, phase: RecoveryPhase) {
        self.recovery.summary.phase = phase;
        for peer in self.get_peers().collect::<Vec<_>>() {
            self.outgoing[peer as usize].halt = Some(Halt::default());
            self.incoming[peer as usize].is_halted = true;
            self.drop_backlog(peer);
        }
    }

    /// Appends the records of `step` to `records`.
    pub(super) fn apply_recovery_step(
        &mut self,
        step: &RecoveryStep,
        records: &mut RecordBatch,
    ) -> Result {
        use RecoveryPhase::{Copying, Open, Resuming, Rewound};
        use RecoveryStep::*;
        match (step, self.get_recovery_phase()) {
            (&Stop { witness }, Open | Resuming) => self.close(Rewound { witness }),
            (Begin, Rewound { .. }) => self.mark_recovered(None),
            (RecreateAccounts { indexes }, Copying) => {
                let count = indexes.end.saturating_sub(indexes.start);
                ensure!(count <= ENTRY_COPIES_MAX as u64, "{step:?} has {count} accounts");
                for index in indexes.clone() {
                    self.check_account_index(index)?;
                    let account =
                        index * u64::from(self.config.shard_count) + u64::from(self.shard);
                    self.recreate_account(account, records)?;
                }
            }
            (&RecreateAssetAccounts { asset, ref indexes }, Copying) => {
                let count = indexes.end.saturating_sub(indexes.start);
                ensure!(count <= ENTRY_COPIES_MAX as u64, "{step:?} has {count} accounts");
                ensure!(indexes.end >> ASSET_ID_BITS == 0, "{step:?} is beyond the asset's ids");
                for index in indexes.clone() {
                    let account =
                        get_later_account(asset, index, self.shard, self.config.shard_count);
                    self.recreate_account(account, records)?;
                }
            }
            (ReplayCredits { source, receipts }, Open | Copying | Resuming) => {
                let receipts = receipts.iter().map(|receipt| (receipt, &Details::NONE));
                self.copy_receipts(Side::Destination, *source, receipts, records)?;
            }
            (RestoreDebits { destination, receipts }, Copying) => {
                let receipts = receipts.iter().map(|receipt| (receipt, &Details::NONE));
                self.copy_receipts(Side::Source, *destination, receipts, records)?;
            }
            (CopyReceipts { side: side @ Side::Destination, peer, receipts }, Open | Resuming)
            | (CopyReceipts { side, peer, receipts }, Copying) => {
                let receipts = receipts.iter().map(|copy| (&copy.receipt, copy.get_details()));
                self.copy_receipts(*side, *peer, receipts, records)?;
            }
            (&ReleaseHolds { state, ref holds }, Copying) => {
                for &(from, id) in holds {
                    let was_open = self.end_open_hold(from, id, state, records)?;
                    ensure!(was_open, "hold {id} of account {from} is not open");
                }
            }
            (&FinishCopying { first_account_index }, Copying) => {
                self.check_account_index(first_account_index)?;
                self.accounts.skip_to(first_account_index);
                self.recovery.peer_gaps.remove(&self.shard);
                self.recovery.summary.phase = Resuming;
            }
            (&ResumeSource { destination, resume_count, token, ref accounts }, Open | Resuming) => {
                self.check_halted(Side::Source, destination)?;
                self.record_peer_resume_count(destination, resume_count.saturating_sub(1));
                let window = self.get_window_after(self.get_stream_head(Side::Source, destination));
                let pair = &mut self.outgoing[destination as usize];
                pair.acknowledge(pair.get_next_send());
                (pair.resume_count, pair.halt, pair.resume_token) =
                    (resume_count, None, Some(token));
                (pair.window, pair.account_count) = (window, accounts.end);
                let sequence = pair.acknowledged.sequence;
                self.recovery.peer_gaps.insert(destination, accounts.gaps.clone());
                self.recovery.peer_gaps.retain(|_, gaps| !gaps.0.is_empty());
                self.closures.remove_replaced(destination);
                records.push(create_resume_record((self.shard, destination), sequence, 0));
            }
            (&ResumeDestination { source, resume_count, credited }, Open | Resuming) => {
                self.check_halted(Side::Destination, source)?;
                let replaced = self.incoming[source as usize].credited;
                self.resume_incoming(
                    source,
                    resume_count,
                    credited,
                    self.get_window_after(credited),
                );
                let ends = (source, self.shard);
                records.push(create_resume_record(ends, credited.sequence, replaced.checksum));
            }
            (Reopen, Resuming) => {
                ensure!(!self.has_halted_pair(), "shard {} reopens with a halted pair", self.shard);
                self.recovery.summary.phase = Open;
                if let (Some(point), stamp) = (self.get_rewind_point(), self.get_stamp()) {
                    let count = self.recovery.summary.recovery_count;
                    Arc::make_mut(&mut self.payroll).add_rewinds(count, point, stamp.unix_ms);
                }
                records.push(Record::new(RecordKind::Recovered, 0, 0));
            }
            (_, phase) => {
                return Err(create_violation(format_args!("{step:?} in phase {phase:?}")));
            }
        }
        Ok(())
    }

    /// Guards the payees of the payroll debits that a recovery step has restored as `records`.
    pub(super) fn track_restored_debits(&mut self, records: &RecordBatch, entry_version: u8) {
        // A row has no reference, unless `resend` has paid it after an earlier rewind.
        let (summary, unix_ms) = (&self.recovery.summary, self.get_stamp().unix_ms);
        let may_be_resent = summary.recovery_count > 1 || summary.last_intact_entry.is_none();
        for index in 0..records.get_length() {
            let (record, details) = (records.get_record(index), *records.details.get(index));
            if (DetailedRecord { record, details }).is_payroll_debit()
                && (details.reference.is_none() || may_be_resent)
            {
                let Record { id, from, to: payee, amount, .. } = record;
                let batches = Arc::make_mut(&mut self.payroll);
                // A replay must give the state of a replica that applied the entry before its upgrade.
                match entry_version {
                    ..=3 => batches.add_unidentified_debit(from, payee, unix_ms),
                    _ => batches.add_restored_debit(from, DebitKey { payee, id }, amount, unix_ms),
                }
            }
        }
    }

    fn copy_receipts<'a>(
        &mut self,
        side: Side,
        peer: ShardId,
        mut receipts: impl Iterator<Item = (&'a Receipt, &'a Details)>,
        records: &mut RecordBatch,
    ) -> Result {
        self.check_halted(side, peer)?;
        receipts.try_for_each(|(receipt, details)| match side {
            Side::Source => self.restore_debit(peer, receipt, details, records),
            Side::Destination => self.replay_credit(peer, receipt, details, records),
        })
    }

    fn check_halted(&self, side: Side, peer: ShardId) -> Result {
        let is_halted = self.is_peer(peer) && self.is_side_halted(side, peer);
        ensure!(is_halted, "shard {} is not a halted {side:?} of shard {peer}", self.shard);
        Ok(())
    }

    fn check_account_index(&self, index: u64) -> Result {
        let end = FIRST_ASSET_ID_END / u64::from(self.config.shard_count);
        ensure!(index < end, "account index {index} is not below {end}");
        Ok(())
    }

    /// Once the quota can change, the two ends may differ on the base window. A resumed pair then
    /// starts without any, and its destination grants it.
    fn get_window_after(&self, point: impl Into<StreamPoint>) -> Window {
        let is_quota_fixed = self.cluster_version < bursa_protocol::Settings::FIRST_VERSION;
        let base_window = if is_quota_fixed { self.limits.base_window } else { 0 };
        Window { send_limit: point.into().sequence.saturating_add(base_window), released: 0 }
    }

    /// Creates `account` of this shard without an external id, unless it exists.
    fn recreate_account(&mut self, account: AccountId, records: &mut RecordBatch) -> Result {
        if self.accounts.get_balance_mut(account).is_none() {
            ensure!(self.accounts.recreate_account(account), "no account can have id {account}");
            self.recovery.details.recreated_accounts.push(account);
            records.push(Record::new(RecordKind::AccountCreated, 0, account));
        }
        Ok(())
    }

    /// Checks that `receipt` is from the first of `shards` to the second, and that the account on
    /// this shard exists. A payer may have been lost before any peer had counted it.
    fn prepare_receipt(
        &mut self,
        receipt: &Receipt,
        shards: [ShardId; 2],
        records: &mut RecordBatch,
    ) -> Result {
        let owners = [receipt.from, receipt.to].map(|id| get_shard(id, self.config.shard_count));
        ensure!(owners == shards, "{receipt:?} is not between shards {shards:?}");
        let account = if shards[0] == self.shard { receipt.from } else { receipt.to };
        self.recreate_account(account, records)
    }

    /// The credit takes no window, since its pair is halted.
    fn replay_credit(
        &mut self,
        source: ShardId,
        receipt: &Receipt,
        details: &Details,
        records: &mut RecordBatch,
    ) -> Result {
        self.prepare_receipt(receipt, [source, self.shard], records)?;
        let position = &mut self.incoming[source as usize].credited;
        let record = receipt.to_record(RecordKind::Credit, position.sequence);
        position.advance(receipt);
        self.apply_postings(&record)?;
        self.progress.credit_count += 1;
        if self.get_recovery_phase() == RecoveryPhase::Copying {
            self.recovery.summary.replayed_credit_count += 1;
        }
        records.push_with_details(record, details);
        self.take_late_credit(&record, records)
    }

    /// The payee has the money, so the debit stands even if the payer is frozen or cannot fund it.
    /// A receipt does not carry the fee, which therefore stays with the payer.
    fn restore_debit(
        &mut self,
        destination: ShardId,
        receipt: &Receipt,
        details: &Details,
        records: &mut RecordBatch,
    ) -> Result {
        self.prepare_receipt(receipt, [self.shard, destination], records)?;
        // Under a new account id, a resend would be another transaction, and pay this debit again.
        if let Some(first_payer) = details.first_payer {
            self.recreate_account(first_payer, records)?;
        }
        let sequence = self.outgoing[destination as usize].get_next_send();
        let debit = receipt.to_record(RecordKind::Debit, sequence);
        self.track_restored_transaction(&debit, details);
        // The id of a later payer's record says nothing of that payer's holds.
        let is_capture = details.first_payer.is_none()
            && self.end_open_hold(debit.from, debit.id, HoldState::Captured, records)?;
        let sweep_to = self.closures.get_account(debit.from).map(|account| account.sweep_to);
        let is_seizure =
            details.is_seizure && self.cluster_version >= bursa_protocol::CLOSING_RULES_VERSION;
        // A closing account pays only captures, seizures and sweeps.
        if !is_capture
            && !is_seizure
            && details.first_payer.is_none()
            && sweep_to == Some(debit.to)
            && self.closures.get_status(debit.from) == AccountStatus::Closing
        {
            self.closures.add_sweep(debit.from, debit.amount, Some((destination, sequence)));
        }
        let balance = self.accounts.get_balance_mut(receipt.from).expect("it was prepared");
        let shortfall = receipt.amount.saturating_sub(*balance);
        *balance = balance.saturating_sub(receipt.amount);
        self.progress.digest = fold_checksum(self.progress.digest, *balance);
        if shortfall > 0 {
            let asset = get_asset(receipt.from);
            if asset == FIRST_ASSET {
                let summary = &mut self.recovery.summary;
                summary.shortfall = summary.shortfall.saturating_add(shortfall);
            }
            let total = self.recovery.details.shortfalls.entry(receipt.from).or_default();
            *total = total.saturating_add(shortfall);
            let from = get_recovery_account(asset);
            let payment = Receipt { from, to: receipt.from, amount: shortfall, ..*receipt };
            let record = payment.to_record(RecordKind::Shortfall, 0);
            self.add_recovery_adjustment(&record);
            records.push(record);
        }
        let pair = &mut self.outgoing[destination as usize];
        records.push_with_details(debit, details);
        pair.details.push(debit.sequence, details);
        pair.push_receipt(*receipt, self.progress.open_block.height);
        self.progress.debit_count += 1;
        self.recovery.summary.restored_debit_count += 1;
        Ok(())
    }
}
