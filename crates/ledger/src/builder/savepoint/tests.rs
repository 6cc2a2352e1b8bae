//! Shard 0 of two holds the even accounts.

use std::collections::BTreeMap;

use bursa_protocol::*;
use proptest::prelude::*;

use super::*;
use crate::builder::{Attempt, IdIndex, SpeculativeState};
use crate::leader::requests::OpenRequests;
use crate::ledger::Ledger;
use crate::refunds::Refunds;

const INITIAL_BALANCE: Amount = 100;

struct EmptyHistory;

impl IdIndex for EmptyHistory {
    fn find_settled(&mut self, _: &[Transfer], _: u64, _: &mut Vec<(usize, DetailedRecord)>) {}
}

/// The payer's index, the payee, the amount and the fee of each payment, and whether to commit.
type Transaction = (Vec<(u64, AccountId, Amount, Amount)>, bool);

fn generate_transaction() -> impl Strategy<Value = Transaction> {
    let payment = (0..4_u64, 0..8_u64, 1..150_u64, 0..3_u64);
    (prop::collection::vec(payment, 1..=16), any::<bool>())
}

proptest! {
    /// The amounts exceed the initial balance, so some payments spend an earlier one's credit. The
    /// capacity of 0 makes both hash tables grow inside savepoints.
    #[test]
    fn only_committed_savepoints_change_records_ids_and_balances(
        transactions in prop::collection::vec(generate_transaction(), 1..12),
    ) {
        let config = LedgerConfig {
            account_count: 8,
            initial_balance: INITIAL_BALANCE,
            ..LedgerConfig::new(2, 500)
        };
        let (ledger, in_flight) = (Ledger::new(config, 0), SpeculativeState::default());
        let (requests, refunds) = (&mut OpenRequests::new(&ledger), &mut Refunds::new(1));
        let ids = &mut EmptyHistory;
        let mut builder = EntryBuilder::new(&ledger, &in_flight, ids, requests, refunds, 0, false);
        let mut committed_balances =
            BTreeMap::from([0, 2, 4, 6].map(|account| (account, INITIAL_BALANCE)));
        committed_balances.insert(get_fee_account(0), 0);
        let mut committed_records = RecordBatch::default();

        for (id, (payments, is_committed)) in (1..).map(TransferId::from_u128).zip(transactions) {
            let (mut balances, mut records) =
                (committed_balances.clone(), committed_records.clone());
            let key = builder.create_key(0, id);
            let mut savepoint = builder.create_savepoint();
            for (index, (payer_index, to, amount, fee)) in (0..).zip(payments) {
                let from = 2 * payer_index;
                let transfer = Transfer { id, from, to, amount, max_fee: fee };
                let (leg, first_payer) = (Some(LegPosition { index, count: 16 }), (from > 0).then_some(0));
                let details = Details { leg, first_payer, ..Details::NONE };
                let attempt = Attempt { transfer, slot: Default::default() };
                let context = TransferContext { details: Some(&details), ..TransferContext::new(attempt, key) };
                let result = savepoint.post_payment(&context);
                let remaining_balance = balances[&from].checked_sub(amount);
                prop_assert_eq!(
                    result.map(|funds| funds.remaining_balance),
                    remaining_balance.ok_or(RejectReason::InsufficientFunds)
                );
                let Some(remaining_balance) = remaining_balance else { continue };
                let mut record = Record { id, amount, ..Record::new(RecordKind::Local, from, to) };
                if to % 2 == 1 {
                    (record.kind, record.fee) = (RecordKind::Debit, fee.min(remaining_balance));
                    record.sequence = records.get_length() as u64;
                    let payment_index = records.get_length() - committed_records.get_length();
                    savepoint.set_receipt(payment_index, record.sequence, record.fee);
                }
                balances.insert(from, remaining_balance - record.fee);
                balances.entry(to).and_modify(|balance| *balance += amount);
                balances.entry(get_fee_account(0)).and_modify(|balance| *balance += record.fee);
                records.push_with_details(record, &details);
            }
            if is_committed {
                savepoint.commit();
                (committed_balances, committed_records) = (balances, records.clone());
            } else {
                drop(savepoint);
            }

            let actual = builder.records.get_records();
            prop_assert_eq!(Vec::from_iter(actual.iter()), Vec::from_iter(committed_records.iter()));
            prop_assert_eq!(&actual.details, &committed_records.details);
            for (&account, &balance) in &committed_balances {
                prop_assert_eq!(builder.get_spendable_balance(account), balance);
            }
            for Record { from, id, .. } in records.iter() {
                // The first payer has all records of its id, and a later one only its own first.
                let expected = committed_records.iter().filter(|it| it.id == id && (from == 0 || it.from == from));
                let expected = expected.take(if from == 0 { usize::MAX } else { 1 });
                let key = builder.create_key(from, id);
                let found = builder.records.find_records(&key).map(|found| found.record);
                prop_assert_eq!(Vec::from_iter(found), Vec::from_iter(expected));
            }
        }
    }
}
