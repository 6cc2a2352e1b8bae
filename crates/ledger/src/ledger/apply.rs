//! Applies a log entry. The leader has made every decision; this code checks the invariants.

use std::sync::Arc;

use bursa_protocol::*;

use super::{Ledger, RETAINED_BLOCK_COUNT};
use crate::accounts::PRELOAD_LENGTH;
use crate::entry::{AccountUpdate, CreditRun, Header, PairUpdate, Section, decode_entry};
use crate::planted_bugs::{PlantedBug, is_planted};
use crate::receipt::{Receipt, mix};

/// The entry is inconsistent with the state. The ledger may be partly updated and must be dropped.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("ledger invariant violated: {0}")]
pub struct InvariantViolation(pub String);

type Result<T = ()> = std::result::Result<T, InvariantViolation>;

macro_rules! ensure {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(create_violation(format_args!($($message)+)));
        }
    };
}

#[cold]
fn create_violation(message: std::fmt::Arguments) -> InvariantViolation {
    InvariantViolation(message.to_string())
}

impl Ledger {
    /// Applies `entry`, and passes its records to `emit`, in order and a few at a time.
    pub fn apply(&mut self, entry: &[u8], emit: &mut dyn FnMut(Stamp, &[Record])) -> Result {
        let (header, transfers, credits) =
            decode_entry(entry).map_err(|error| InvariantViolation(error.to_string()))?;
        let (digest, expected) = (self.progress.digest, header.previous_digest);
        ensure!(digest == expected, "state digest {digest:#x}, but the leader's is {expected:#x}");
        self.progress.digest = mix(digest, crc32fast::hash(entry).into());
        let stamp = Stamp { height: self.get_height(), unix_ms: header.unix_ms };
        self.progress.stamp = stamp;
        let mut emit = |records: &[Record]| emit(stamp, records);

        if header.audit_epoch > self.audit.epoch {
            self.enter_audit_epoch(header.audit_epoch);
        }
        for &(peer, update) in &header.pair_updates {
            self.apply_pair_update(peer, update, &mut emit)?;
        }
        self.apply_transfers(transfers, &mut emit)?;
        self.apply_credits(&header.credit_runs, credits, &mut emit)?;
        for update in &header.account_updates {
            emit(&[self.apply_account_update(update)?]);
        }
        self.advance_block(&header);
        Ok(())
    }

    /// Sums the real balances and receipts, so that the audit cannot agree by construction.
    fn enter_audit_epoch(&mut self, epoch: u64) {
        let outboxes = (0..).zip(&self.outgoing).filter(|(_, pair)| !pair.outbox.is_empty());
        self.audit.capture = Arc::new(AuditCapture {
            balances: self.accounts.get_balances().iter().copied().map(u128::from).sum(),
            fees: self.accounts.fee_balance,
            supply: self.accounts.get_supply(),
            recovery_adjustment: self.audit.recovery_adjustment,
            next_expected: self.incoming.iter().map(|pair| pair.credited.sequence).collect(),
            outboxes: outboxes
                .map(|(destination, pair)| OutboxCapture {
                    destination,
                    first_sequence: pair.acknowledged.sequence,
                    amounts: pair.outbox.iter().map(|saved| saved.receipt.amount).collect(),
                })
                .collect(),
        });
        self.audit.previous_epoch = std::mem::replace(&mut self.audit.epoch, epoch);
    }

    fn apply_pair_update(
        &mut self,
        peer: ShardId,
        update: PairUpdate,
        mut emit: impl FnMut(&[Record]),
    ) -> Result {
        ensure!(self.is_peer(peer), "{update:?} for shard {peer}, which is not a peer");
        let outgoing = &mut self.outgoing[peer as usize];
        let incoming = &mut self.incoming[peer as usize];
        if let PairUpdate::Outgoing { acknowledged, .. }
        | PairUpdate::ResumeOutgoing { acknowledged } = update
        {
            let span = outgoing.acknowledged.sequence..=outgoing.get_next_send();
            ensure!(span.contains(&acknowledged), "{update:?} for shard {peer}, outbox {span:?}");
            outgoing.acknowledge(acknowledged);
        }
        match update {
            PairUpdate::Outgoing { window, .. } => outgoing.window.merge(window),
            PairUpdate::Incoming(window) => incoming.window.merge(window),
            PairUpdate::PeerAccountCount(count) => outgoing.account_count = count,
            PairUpdate::HaltOutgoing { generation, halt } => {
                (outgoing.generation, outgoing.halt) = (generation, Some(halt));
            }
            PairUpdate::HaltIncoming { generation } => {
                (incoming.generation, incoming.is_halted) = (generation, true);
            }
            PairUpdate::ResumeOutgoing { acknowledged } => {
                ensure!(outgoing.halt.take().is_some(), "the pair to shard {peer} is not halted");
                outgoing.generation += 1;
                emit(&[create_resume_record(self.shard, peer, acknowledged)]);
            }
            PairUpdate::ResumeIncoming { generation, credited, window, account_count } => {
                ensure!(incoming.is_halted, "the pair from shard {peer} is not halted");
                ensure!(account_count <= ACCOUNTS_PER_SHARD_MAX, "{account_count} accounts");
                let surplus = incoming.credited.amount.wrapping_sub(credited.amount).cast_signed();
                self.audit.recovery_adjustment += i128::from(surplus);
                *incoming =
                    crate::pair::Incoming { generation, is_halted: false, credited, window };
                emit(&[create_resume_record(peer, self.shard, credited.sequence)]);
                // The source may hold receipts for accounts that this shard lost in a rewind.
                while self.accounts.get_count() < account_count {
                    emit(&[self.create_account(None)]);
                }
            }
        }
        Ok(())
    }

    fn apply_transfers(
        &mut self,
        mut transfers: impl Section,
        mut emit: impl FnMut(&[Record]),
    ) -> Result {
        let mut records = Vec::new();
        while self.take_chunk(&mut transfers, &mut records) {
            records.iter_mut().try_for_each(|record| self.apply_transfer(record))?;
            emit(&records);
        }
        Ok(())
    }

    /// Replaces `records` with the next few of `section`, and preloads their balances. Returns
    /// whether there were any.
    #[inline]
    fn take_chunk(&self, section: &mut impl Section, records: &mut Vec<Record>) -> bool {
        records.clear();
        records.extend(section.take(PRELOAD_LENGTH).inspect(|record| {
            self.accounts.preload_balances([record.from, record.to].into_iter());
        }));
        !records.is_empty()
    }

    #[inline]
    fn apply_transfer(&mut self, record: &mut Record) -> Result {
        match record.kind {
            RecordKind::Local => {
                self.debit_payer(record)?;
                self.credit_payee(record)?;
                self.progress.local_count += 1;
            }
            RecordKind::Debit => {
                self.debit_payer(record)?;
                self.save_receipt(record)?;
                self.progress.debit_count += 1;
            }
            kind => {
                ensure!(kind.settles_id(), "{record:?} is not a transfer");
                self.progress.rejected_count += 1;
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn debit_payer(&mut self, record: &Record) -> Result {
        ensure!(!self.accounts.is_frozen(record.from), "{record:?} debits a frozen account");
        let Some(balance) = self.accounts.get_balance_mut(record.from) else {
            return Err(create_violation(format_args!("{record:?} debits an unknown account")));
        };
        let total = record.amount.saturating_add(record.fee);
        let is_funded = total <= *balance || is_planted(PlantedBug::Overdraft);
        ensure!(is_funded, "{record:?} overdraws a balance of {balance}");
        *balance = balance.saturating_sub(total);
        self.progress.digest = mix(self.progress.digest, *balance);
        self.accounts.fee_balance += record.fee;
        Ok(())
    }

    #[inline(always)]
    fn credit_payee(&mut self, record: &Record) -> Result {
        let Some(balance) = self.accounts.get_balance_mut(record.to) else {
            return Err(create_violation(format_args!("{record:?} credits an unknown account")));
        };
        ensure!(record.amount <= Amount::MAX - *balance, "{record:?} overflows {balance}");
        *balance += record.amount;
        self.progress.digest = mix(self.progress.digest, *balance);
        Ok(())
    }

    #[inline]
    fn save_receipt(&mut self, record: &mut Record) -> Result {
        let destination = get_shard(record.to, self.config.shard_count);
        let pair = &mut self.outgoing[destination as usize];
        record.sequence = pair.get_next_send();
        let is_open = destination != self.shard && pair.halt.is_none();
        ensure!(is_open, "{record:?} has no open pair to shard {destination}");
        let window = pair.window;
        ensure!(window.get_remaining(record.sequence) > 0, "{record:?} exceeds {window:?}");
        pair.push_receipt(Receipt::from_record(record), self.progress.open_block.height);
        Ok(())
    }

    fn apply_credits(
        &mut self,
        runs: &[CreditRun],
        mut credits: impl Section,
        mut emit: impl FnMut(&[Record]),
    ) -> Result {
        self.progress.credit_count += credits.len() as u64;
        self.progress.open_block.credited += credits.len() as u64;
        let (credited, quota) = (self.progress.open_block.credited, self.limits.quota);
        ensure!(credited <= quota, "{credited} credits in one block exceed the quota of {quota}");
        let run_total = runs.iter().fold(0, |total, run| run.length.saturating_add(total));
        ensure!(run_total == credits.len(), "runs of {run_total} for {} credits", credits.len());

        // Chunks span runs, because most runs are too short to hide the latency of a preload.
        let (mut records, mut start) = (Vec::new(), 0);
        for run in runs {
            ensure!(self.is_peer(run.source), "malformed {run:?}");
            let pair = &self.incoming[run.source as usize];
            let mut position = pair.credited;
            let is_next = !pair.is_halted && run.first_sequence == position.sequence;
            ensure!(is_next, "{run:?} does not continue {pair:?}");
            let mut remaining_count = run.length;
            while remaining_count > 0 {
                if start == 0 {
                    self.take_chunk(&mut credits, &mut records);
                }
                let end = records.len().min(start + remaining_count);
                for record in &mut records[start..end] {
                    record.sequence = position.sequence;
                    position.advance(&Receipt::from_record(record));
                    self.credit_payee(record)?;
                }
                remaining_count -= end - start;
                start = end;
                if end == records.len() {
                    self.plant_credit_bug(&mut records)?;
                    emit(&records);
                    start = 0;
                }
            }
            self.incoming[run.source as usize].credited = position;
        }
        Ok(())
    }

    /// Corrupts the first of the credits in `records`, if a bug is planted.
    fn plant_credit_bug(&mut self, records: &mut Vec<Record>) -> Result {
        let record = records[0];
        if is_planted(PlantedBug::ReceiptCreditedTwice) {
            records.insert(0, record);
            return self.credit_payee(&record);
        }
        if is_planted(PlantedBug::SkippedReceipt) {
            records.remove(0);
        } else if !is_planted(PlantedBug::CounterWithoutCredit) {
            return Ok(());
        }
        self.debit_payer(&Record { from: record.to, ..record })
    }

    fn apply_account_update(&mut self, update: &AccountUpdate) -> Result<Record> {
        match *update {
            AccountUpdate::Create { ref external_id } => {
                let existing = self.accounts.find_account(external_id);
                ensure!(existing.is_none(), "{update:?} duplicates account {existing:?}");
                Ok(self.create_account(Some(external_id)))
            }
            AccountUpdate::SetFrozen { account, is_frozen } => {
                ensure!(self.accounts.get_balance(account).is_some(), "{update:?} has no account");
                self.accounts.set_frozen(account, is_frozen);
                let kind = if is_frozen { RecordKind::Frozen } else { RecordKind::Unfrozen };
                Ok(create_record(kind, account, 0))
            }
        }
    }

    fn create_account(&mut self, external_id: Option<&str>) -> Record {
        create_record(RecordKind::AccountCreated, 0, self.accounts.create_account(external_id))
    }

    fn advance_block(&mut self, header: &Header) {
        self.progress.credit_cursor = header.credit_cursor;
        let block = &mut self.progress.open_block;
        block.backlog = header.backlog;
        block.max_delay_blocks = block.max_delay_blocks.max(header.max_delay_blocks);
        let Some(seal) = header.seal else { return };
        block.base_fee = seal.base_fee;
        if self.progress.sealed_blocks.len() == RETAINED_BLOCK_COUNT {
            self.progress.sealed_blocks.pop_front();
        }
        let sealed_block = BlockSummary { sealed_unix_ms: header.unix_ms, ..*block };
        self.progress.sealed_blocks.push_back(sealed_block);
        *block =
            BlockSummary { height: block.height + 1, credited: 0, max_delay_blocks: 0, ..*block };
    }
}

fn create_record(kind: RecordKind, from: AccountId, to: AccountId) -> Record {
    Record { kind, id: TransferId::nil(), from, to, amount: 0, fee: 0, sequence: 0 }
}

/// The record's `sequence` is where the stream continues.
fn create_resume_record(source: ShardId, destination: ShardId, sequence: u64) -> Record {
    Record { sequence, ..create_record(RecordKind::PairResumed, source.into(), destination.into()) }
}
