//! Several payments that enter the entry together or not at all.

#[cfg(test)]
mod tests;

use bursa_protocol::{AccountId, Amount, DetailedRecord, RecordKind, RejectReason};

use super::{EntryBuilder, Funds, IdKey, TransferContext};

/// Payments of any payers of the shard, each checked against the balances that the earlier ones
/// leave. Dropping it without [`Self::commit`] removes them and frees their ids.
///
/// The records are the undo log, so a transfer outside a savepoint pays nothing for it. It borrows
/// the builder and offers only what it can undo: no result, claim, new hold or refund.
pub struct Savepoint<'a, 'b> {
    builder: &'a mut EntryBuilder<'b>,
    first_record_index: usize,
    /// Follows the ending of a captured hold.
    first_payment_index: usize,
}

impl<'b> EntryBuilder<'b> {
    pub fn create_savepoint(&mut self) -> Savepoint<'_, 'b> {
        let length = self.records.get_records().get_length();
        Savepoint { first_record_index: length, first_payment_index: length, builder: self }
    }

    /// Removes the records from `first_index` on, with their postings.
    pub(super) fn revert_records(&mut self, first_index: usize) {
        let Self { ledger, records, balances, spending, .. } = self;
        let batch = records.get_records();
        spending.count_prefix(&ledger.spending_limits, batch, first_index);
        for record in batch.get_records(first_index..batch.get_length()) {
            for posting in record.get_postings(ledger.shard) {
                balances.revert_posting(posting);
            }
            balances.revert_posting(record.get_hold_posting());
        }
        records.truncate(first_index);
    }
}

impl Savepoint<'_, '_> {
    /// Ends the hold that the payments capture. It must precede them.
    pub fn post_hold_ending(&mut self, ending: &DetailedRecord, key: &IdKey) {
        self.builder.post_record(ending.record, key);
        self.builder.set_last_details(&ending.details);
        self.first_payment_index += 1;
    }

    /// Returns how much of `amount` the balance of `account` covers now.
    pub fn get_funded_amount(&mut self, account: AccountId, amount: Amount) -> Amount {
        let builder = &mut *self.builder;
        if builder.balances.lacks_credits && builder.get_spendable_balance(account) < amount {
            builder.balances.load_credits();
        }
        builder.get_spendable_balance(account).min(amount)
    }

    /// Returns what the limits of `payer` allow besides the payments so far.
    pub fn get_remaining_limit(&mut self, payer: AccountId) -> Amount {
        self.builder.get_remaining_limit(payer)
    }

    /// Posts a valid payment without a fee, and returns what its payer has left. After an error,
    /// nothing has changed. A cross-shard payment needs [`Self::set_receipt`] before the commit.
    pub fn post_payment(&mut self, context: &TransferContext) -> Result<Funds, RejectReason> {
        let (builder, attempt) = (&mut *self.builder, &context.attempt);
        assert!(context.get_original().is_none(), "a savepoint cannot undo the refund {attempt:?}");
        let funds = builder.check_funds(context)?;
        let is_local = builder.get_shard(attempt.transfer.to) == builder.ledger.shard;
        let kind = if is_local { RecordKind::Local } else { RecordKind::Debit };
        builder.post_payment(context, kind, 0, 0, funds);
        Ok(funds)
    }

    /// Gives the cross-shard payment at `payment_index` of this savepoint its `sequence`, and
    /// charges `fee`, which its payer must have left.
    pub fn set_receipt(&mut self, payment_index: usize, sequence: u64, fee: Amount) {
        let EntryBuilder { ledger, records, balances, .. } = &mut *self.builder;
        let index = self.first_payment_index + payment_index;
        let mut record = records.get_records().get_record(index);
        assert_eq!((record.kind, record.fee), (RecordKind::Debit, 0), "{record:?}");
        records.set_receipt(index, sequence, fee);
        if fee > 0 {
            // The amount is already debited.
            (record.amount, record.fee) = (0, fee);
            for posting in record.get_postings(ledger.shard) {
                balances.apply_posting(posting);
            }
        }
    }

    pub fn commit(mut self) {
        self.first_record_index = self.builder.records.get_records().get_length();
    }
}

impl Drop for Savepoint<'_, '_> {
    fn drop(&mut self) {
        self.builder.revert_records(self.first_record_index);
    }
}
