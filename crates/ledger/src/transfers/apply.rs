//! Applies the transfer records of an entry, and saves the receipts of the cross-shard ones.

use bursa_protocol::*;

use crate::ledger::Ledger;
use crate::ledger::apply::{Result, create_violation, ensure};
use crate::receipt::Receipt;

impl Ledger {
    pub(crate) fn apply_transfers(&mut self, records: &mut RecordBatch) -> Result {
        for (&from, &to) in records.from.iter().zip(&records.to) {
            self.accounts.preload_balances([from, to].into_iter());
            self.outgoing[split_account(to, self.config.shard_count).1 as usize].prefetch_end();
        }
        if self.holds.get_count() > 0 {
            self.holds.prefetch_records(records);
        }
        for index in 0..records.get_length() {
            let mut record = records.get_record(index);
            self.apply_transfer(&mut record, || records.details.get(index).is_seizure)?;
            (records.fee[index], records.sequence[index]) = (record.fee, record.sequence);
        }
        for (index, details) in records.details.as_slice() {
            if records.kind[*index] == RecordKind::Debit {
                let destination = get_shard(records.to[*index], self.config.shard_count);
                self.outgoing[destination as usize].details.push(records.sequence[*index], details);
            } else if records.kind[*index].is_hold() {
                self.apply_hold_memo(&records.get_record(*index), details.get_memo())?;
            }
        }
        Ok(())
    }

    #[inline]
    fn apply_transfer(&mut self, record: &mut Record, is_seizure: impl Fn() -> bool) -> Result {
        match record.kind {
            RecordKind::Local => {
                self.apply_payment(record, is_seizure)?;
                self.progress.local_count += 1;
            }
            RecordKind::Debit => {
                self.apply_payment(record, is_seizure)?;
                self.save_receipt(record)?;
                self.progress.debit_count += 1;
            }
            RecordKind::Hold(_) => self.apply_hold(record)?,
            RecordKind::Shortfall => self.apply_loan(record)?,
            RecordKind::IdReserved => {}
            kind => {
                ensure!(kind.settles_id(), "{record:?} is not a transfer");
                self.progress.rejected_count += 1;
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn apply_payment(&mut self, record: &Record, is_seizure: impl Fn() -> bool) -> Result {
        let may_pay = !self.accounts.is_frozen(record.from)
            || self.closures.may_sweep_frozen(record.from)
            || is_seizure();
        ensure!(may_pay, "{record:?} debits a frozen account");
        ensure!(have_same_asset(record.from, record.to), "{record:?} mixes two assets");
        self.apply_postings(record)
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
}
