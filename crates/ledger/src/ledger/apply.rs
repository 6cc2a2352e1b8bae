//! Applies a log entry. The leader has made every decision; this code checks the invariants.

#[cfg(test)]
mod tests;

use std::cell::Cell;
use std::iter;
use std::ops::Range;

use bursa_protocol::*;
use prefetch_index::prefetch_index;

use super::Ledger;
use crate::entry::{AccountUpdate, Header, NO_DIGEST, PairUpdate, decode_entry};
use crate::pair::{Incoming, Outgoing, Window};
use crate::payroll::{Cutoffs, PayrollBatches};
use crate::receipt::{Position, fold_checksum};
use crate::stream::create_resume_record;

/// This many records and their balances fit in the L1 cache.
const BATCH_LENGTH: usize = 128;

thread_local! {
    /// Stays in the CPU cache, unlike the memory that the allocator would return for each entry.
    static RECORD_BUFFER: Cell<RecordBatch> = Cell::default();
}

/// The entry is inconsistent with the state. The ledger may be partly updated and must be dropped.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("ledger invariant violated: {0}")]
pub struct InvariantViolation(pub String);

pub(crate) type Result<T = ()> = std::result::Result<T, InvariantViolation>;

macro_rules! ensure {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(create_violation(format_args!($($message)+)));
        }
    };
}
pub(crate) use ensure;

#[cold]
pub(crate) fn create_violation(message: std::fmt::Arguments) -> InvariantViolation {
    InvariantViolation(message.to_string())
}

impl Ledger {
    /// Applies `entry`, and passes its records to `emit`, in order and a few at a time.
    pub fn apply(&mut self, entry: &[u8], emit: &mut dyn FnMut(Stamp, &RecordBatch)) -> Result {
        let (header, encoded) =
            decode_entry(entry).map_err(|error| InvariantViolation(error.to_string()))?;
        let (digest, expected) = (self.progress.digest, header.previous_digest);
        let is_expected = expected == digest || expected == NO_DIGEST;
        ensure!(is_expected, "state digest {digest:#x}, but the leader's is {expected:#x}");
        self.progress.digest = fold_checksum(digest, crc32fast::hash(entry).into());
        let stamp = Stamp { height: self.get_height(), unix_ms: header.unix_ms };
        self.progress.stamp = stamp;
        let mut emit = |records: &RecordBatch| emit(stamp, records);

        if header.audit_epoch > self.audit.epoch {
            self.enter_audit_epoch(header.audit_epoch);
        }
        self.prefetch_pairs(&header);
        for &(peer, update) in &header.height_updates {
            ensure!(self.is_peer(peer), "{update:?} for shard {peer}, which is not a peer");
            self.apply_height_update(peer, update);
        }
        for &(peer, update) in &header.pair_updates {
            self.apply_pair_update(peer, update, &mut emit)?;
        }
        let mut records = RECORD_BUFFER.take();
        let mut debit_counts = PayrollBatches::count_batch_debits(&header.account_updates);
        let hold_tokens = header.hold_tokens.iter();
        let mut hold_tokens =
            hold_tokens.flat_map(|&(token, length)| iter::repeat_n(token, length));
        for indexes in split_into_batches(encoded.transfers.length) {
            encoded.unpack_transfers(indexes, &mut records);
            self.apply_transfers(&mut records)?;
            if !header.hold_tokens.is_empty() {
                self.holds.assign_tokens(&records, &mut hold_tokens);
            }
            self.count_limited_payments(&records);
            PayrollBatches::track_debits(
                &mut self.payroll,
                &records,
                &mut debit_counts,
                stamp.unix_ms,
            );
            emit(&records);
        }
        self.apply_receipts(&header, &encoded, &mut records, &mut emit)?;
        RECORD_BUFFER.set(records);
        for update in &header.account_updates {
            let mut records = RecordBatch::default();
            self.apply_account_update(update, &mut records)?;
            if let AccountUpdate::Recovery(_) = update {
                self.charge_replays(&records, encoded.format_version)?;
                self.track_restored_debits(&records, encoded.format_version);
                self.count_limited_payments(&records);
                self.add_debts(&records, encoded.format_version);
            }
            emit(&records);
        }
        PayrollBatches::track_time(&mut self.payroll, stamp, self.config.block_interval_ms.into());
        self.advance_block(&header);
        self.apply_settings(&header)?;
        if let Some(version) = header.cluster_version {
            let active = self.cluster_version;
            ensure!(
                version > active,
                "a barrier to cluster version {version}, at version {active}"
            );
            self.cluster_version = version;
            self.accounts.later.has_system_accounts = true;
        }
        Ok(())
    }

    /// Overlaps the cache misses on the pairs that `header` names, which dominate a small entry.
    fn prefetch_pairs(&self, header: &Header) {
        let prefetch_incoming = |source| {
            if let Some(pair) = self.incoming.get_used(source) {
                prefetch_index(std::slice::from_ref(pair), 0);
            }
        };
        header.credit_runs.iter().for_each(|run| prefetch_incoming(run.source));
        for &(peer, update) in &header.pair_updates {
            match (update, self.outgoing.get_used(peer)) {
                (PairUpdate::Outgoing { acknowledged, .. }, Some(pair)) => {
                    pair.prefetch_acknowledgement(acknowledged);
                }
                _ => prefetch_incoming(peer),
            }
        }
    }

    fn apply_pair_update(
        &mut self,
        peer: ShardId,
        update: PairUpdate,
        mut emit: impl FnMut(&RecordBatch),
    ) -> Result {
        ensure!(self.is_peer(peer), "{update:?} for shard {peer}, which is not a peer");
        // A mutable borrow makes an end take memory, so each update borrows only its own.
        let (outgoing, incoming, index) = (&mut self.outgoing, &mut self.incoming, peer as usize);
        if let PairUpdate::Outgoing { acknowledged, .. }
        | PairUpdate::ResumeOutgoing { acknowledged } = update
        {
            let outgoing = &mut outgoing[index];
            let span = outgoing.acknowledged.sequence..=outgoing.get_next_send();
            ensure!(span.contains(&acknowledged), "{update:?} for shard {peer}, outbox {span:?}");
            outgoing.acknowledge(acknowledged);
        }
        match update {
            PairUpdate::Outgoing { window, .. } => outgoing[index].window.merge(window),
            PairUpdate::Incoming(window) => incoming[index].window.merge(window),
            PairUpdate::PeerAccountCount(count) => outgoing[index].account_count = count,
            PairUpdate::PeerAssetAccounts { asset, start, end } => {
                ensure!(start < end, "{update:?} for shard {peer} is empty");
                self.assets.peer_accounts.insert_range(peer, asset, start..end);
            }
            PairUpdate::HaltOutgoing { resume_count, halt } => {
                self.record_peer_resume_count(peer, resume_count);
                let outgoing = &mut self.outgoing[peer as usize];
                (outgoing.resume_count, outgoing.halt) = (resume_count, Some(halt));
            }
            PairUpdate::HaltIncoming { resume_count } => {
                (incoming[index].resume_count, incoming[index].is_halted) = (resume_count, true);
                self.drop_backlog(peer);
            }
            PairUpdate::ResumeOutgoing { acknowledged } => {
                let outgoing = &mut outgoing[index];
                ensure!(outgoing.halt.take().is_some(), "the pair to shard {peer} is not halted");
                outgoing.resume_count += 1;
                emit(&create_resume_record((self.shard, peer), acknowledged, 0).into());
            }
            PairUpdate::ResumeIncoming { resume_count, credited, window, account_count } => {
                ensure!(incoming[index].is_halted, "the pair from shard {peer} is not halted");
                ensure!(account_count <= ACCOUNTS_PER_SHARD_MAX, "{account_count} accounts");
                self.resume_incoming(peer, resume_count, credited, window);
                emit(&create_resume_record((peer, self.shard), credited.sequence, 0).into());
                // The source may hold receipts for accounts that this shard lost in a rewind.
                while self.accounts.get_count() < account_count {
                    emit(&self.create_account(None).into());
                }
            }
            PairUpdate::UncertainCredits { end } => {
                ensure!(end <= outgoing[index].get_next_send(), "{update:?} for shard {peer}");
                self.uncertain_ends.insert(peer, end);
            }
            // Applied with the entry's receipts.
            PairUpdate::Enqueue { .. } => {}
        }
        Ok(())
    }

    /// The amounts of the two positions differ only across a resume of format 1, which could skip or
    /// repeat receipts.
    pub(super) fn resume_incoming(
        &mut self,
        source: ShardId,
        resume_count: u32,
        credited: Position,
        window: Window,
    ) {
        let pair = &mut self.incoming[source as usize];
        let surplus = pair.credited.amount.wrapping_sub(credited.amount).cast_signed();
        self.audit.recovery_adjustment += i128::from(surplus);
        *pair = Incoming { resume_count, credited, window, ..Incoming::default() };
    }

    fn apply_account_update(
        &mut self,
        update: &AccountUpdate,
        records: &mut RecordBatch,
    ) -> Result {
        match *update {
            AccountUpdate::Create { ref external_id } => {
                records.push(self.create_named_account(external_id)?)
            }
            AccountUpdate::CreateMember(ref account) => records.push(self.create_member(account)?),
            AccountUpdate::RestoreKey(account, ref key) => self.restore_key(account, key)?,
            AccountUpdate::AddAsset { fee_ceiling } => self.assets.fee_ceilings.push(fee_ceiling),
            AccountUpdate::SetLimits { account, limits } => self.set_limits(account, limits)?,
            AccountUpdate::SetFrozen { account, is_frozen } => {
                records.push(self.set_frozen(account, is_frozen)?)
            }
            AccountUpdate::AdvanceFreezeVersion { account } => {
                self.advance_freeze_version(account)?
            }
            AccountUpdate::PayrollBatch(ref key, ref update) => {
                self.apply_batch_update(key, update)?
            }
            AccountUpdate::ExpirePayrollClaims => {
                self.expire_payroll(Cutoffs::from_clock(self.get_stamp().unix_ms))
            }
            AccountUpdate::ExpirePayrollState(cutoffs) => self.expire_payroll(cutoffs),
            AccountUpdate::RepayDebt { account, amount } => {
                records.push(self.repay_debt(account, amount)?)
            }
            AccountUpdate::RejectCapture(capture) => {
                if self.holds.find_hold(capture.from, capture.id).is_some() {
                    self.rejected_captures.insert_capture(capture);
                }
            }
            AccountUpdate::Closure(ref step) => self.apply_closure_step(step, records)?,
            AccountUpdate::Recovery(ref step) => self.apply_recovery_step(step, records)?,
        }
        Ok(())
    }

    fn advance_block(&mut self, header: &Header) {
        self.progress.credit_cursor = header.credit_cursor;
        let block = &mut self.progress.open_block;
        block.backlog = header.backlog;
        block.max_delay_blocks = block.max_delay_blocks.max(header.max_delay_blocks);
        let Some(seal) = header.seal else { return };
        block.base_fee = seal.base_fee;
        self.holds.trim_capacity();
        self.outgoing.retain_active(Outgoing::seal_block);
        self.incoming.retain_active(|pair| pair.is_halted);
        self.uncertain_ends
            .retain(|&peer, end| self.outgoing[peer as usize].acknowledged.sequence < *end);
        let sealed_block = BlockSummary { sealed_unix_ms: header.unix_ms, ..*block };
        self.progress.sealed_blocks.push_block(sealed_block);
        *block =
            BlockSummary { height: block.height + 1, credited: 0, max_delay_blocks: 0, ..*block };
    }
}

pub(super) fn split_into_batches(length: usize) -> impl Iterator<Item = Range<usize>> {
    (0..length).step_by(BATCH_LENGTH).map(move |start| start..length.min(start + BATCH_LENGTH))
}
