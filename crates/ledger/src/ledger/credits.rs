//! Applies the incoming receipts of a log entry: queues those that wait, and credits the others.

use std::collections::VecDeque;

use bursa_protocol::{Record, RecordBatch, RecordKind, RecoveryPhase, ShardId};

use super::Ledger;
use super::apply::{Result, create_violation, ensure, split_into_batches};
use crate::entry::{CreditRun, EncodedRecords, Header, PairUpdate};
use crate::injected_bugs::{InjectedBug, is_injected};
use crate::receipt::{EncodedReceipts, Receipt};

impl Ledger {
    /// `records` is scratch space.
    pub(super) fn apply_receipts(
        &mut self,
        header: &Header,
        encoded: &EncodedRecords,
        records: &mut RecordBatch,
        mut emit: impl FnMut(&RecordBatch),
    ) -> Result {
        let credit_count = self.enqueue_receipts(header, &encoded.receipts)?;
        for (source, sequence, details) in &encoded.receipt_details {
            ensure!(self.is_peer(*source), "details of a receipt from shard {source}");
            let pair = &mut self.incoming[*source as usize];
            let is_next = *sequence >= pair.credited.sequence
                && pair.details.get_last_sequence() < Some(*sequence);
            ensure!(is_next, "details of receipt {sequence} from shard {source} are out of order");
            pair.details.push(*sequence, details);
        }
        let mut runs = VecDeque::from(header.credit_runs.clone());
        self.charge_quota(count_credits(&runs))?;
        self.progress.credit_count += count_credits(&runs) as u64;
        if !self.backlogs.is_empty() {
            self.credit_backlogs(&mut runs, &mut emit)?;
        }

        let run_total = count_credits(&runs);
        ensure!(run_total == credit_count, "the runs cover {run_total} of {credit_count} credits");
        for indexes in split_into_batches(credit_count) {
            encoded.unpack_credits(indexes, records);
            self.apply_credits(&mut runs, records)?;
            emit(records);
        }
        Ok(())
    }

    pub(super) fn drop_backlog(&mut self, source: ShardId) {
        self.backlogs.clear(source);
        self.incoming[source as usize].details = Default::default();
    }

    /// Returns how many of `receipts` precede those that went to the backlogs.
    fn enqueue_receipts(&mut self, header: &Header, receipts: &EncodedReceipts) -> Result<usize> {
        let mut end = receipts.length;
        for &(source, update) in header.pair_updates.iter().rev() {
            let PairUpdate::Enqueue { length } = update else { continue };
            ensure!(
                (1..=end).contains(&length),
                "{update:?} with {end} receipts left in the entry"
            );
            let is_halted = self.incoming[source as usize].is_halted;
            ensure!(!is_halted, "{update:?} for the halted pair from shard {source}");
            let height = self.get_height();
            self.backlogs.enqueue(source, receipts.decode_range(end - length..end), height);
            end -= length;
        }
        Ok(end)
    }

    /// Charges the credits among the `records` of a recovery step, unless the shard is closed. Entries
    /// before format 7 replayed them beyond the quota.
    pub(crate) fn charge_replays(&mut self, records: &RecordBatch, entry_version: u8) -> Result {
        if entry_version < 7 || self.get_recovery_phase() != RecoveryPhase::Open {
            return Ok(());
        }
        self.charge_quota(records.iter().filter(|record| record.kind == RecordKind::Credit).count())
    }

    fn charge_quota(&mut self, credit_count: usize) -> Result {
        let credited = self.progress.open_block.credited.saturating_add(credit_count as u64);
        let quota = self.settings.credit_quota;
        ensure!(credited <= quota, "{credited} credits in one block exceed the quota of {quota}");
        self.progress.open_block.credited = credited;
        Ok(())
    }

    /// Credits the parts of `runs` that the backlogs hold, and leaves the rest in `runs`.
    fn credit_backlogs(
        &mut self,
        runs: &mut VecDeque<CreditRun>,
        mut emit: impl FnMut(&RecordBatch),
    ) -> Result {
        let (mut receipts, mut dequeued_runs) = (Vec::new(), VecDeque::new());
        runs.retain_mut(|run| {
            let length = self.backlogs.dequeue(run.source, run.length, &mut receipts);
            dequeued_runs.extend((length > 0).then_some(CreditRun { length, ..*run }));
            run.first_sequence = run.first_sequence.saturating_add(length as u64);
            run.length -= length;
            run.length > 0
        });
        for indexes in split_into_batches(receipts.len()) {
            let create_record = |receipt: &Receipt| receipt.to_record(RecordKind::Credit, 0);
            let mut records = receipts[indexes].iter().map(create_record).collect();
            self.apply_credits(&mut dequeued_runs, &mut records)?;
            emit(&records);
        }
        Ok(())
    }

    /// Credits `records`, and removes them from the front of `runs`.
    fn apply_credits(
        &mut self,
        runs: &mut VecDeque<CreditRun>,
        records: &mut RecordBatch,
    ) -> Result {
        self.accounts.preload_balances(records.to.iter().copied());
        let mut start = 0;
        while start < records.get_length() {
            let run = runs.front_mut().expect("the runs cover the credits");
            ensure!(self.is_peer(run.source), "malformed {run:?}");
            let pair = &self.incoming[run.source as usize];
            let mut position = pair.credited;
            let is_next = !pair.is_halted && run.first_sequence == position.sequence;
            ensure!(is_next, "{run:?} does not continue {pair:?}");
            let length = run.length.min(records.get_length() - start);
            for index in start..start + length {
                records.sequence[index] = position.sequence;
                let record = Record { kind: RecordKind::Credit, ..records.get_record(index) };
                position.advance(&Receipt::from_record(&record));
                self.apply_postings(&record)?;
            }
            let pair = &mut self.incoming[run.source as usize];
            pair.credited = position;
            pair.details.remove_before(position.sequence, |sequence, details| {
                records.details.push(start + (sequence - run.first_sequence) as usize, details);
            });
            (run.first_sequence, run.length) = (position.sequence, run.length - length);
            runs.pop_front_if(|run| run.length == 0);
            start += length;
        }
        self.inject_credit_bug(records)
    }

    /// Corrupts the first of the credits in `records`, if a bug is injected.
    fn inject_credit_bug(&mut self, records: &mut RecordBatch) -> Result {
        let record = records.get_record(0);
        if is_injected(InjectedBug::ReceiptCreditedTwice) {
            *records = std::iter::once(record).chain(records.iter()).collect();
            return self.apply_postings(&record);
        }
        if is_injected(InjectedBug::SkippedReceipt) {
            *records = records.iter().skip(1).collect();
        } else if !is_injected(InjectedBug::CounterWithoutCredit) {
            return Ok(());
        }
        self.apply_postings(&Record { kind: RecordKind::Debit, from: record.to, ..record })
    }
}

fn count_credits(runs: &VecDeque<CreditRun>) -> usize {
    runs.iter().fold(0, |total, run| run.length.saturating_add(total))
}
