//! Clients that race transactions over the accounts of a few customers.

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use serde_json::json;

use super::{Client, HIGH_MAX_FEE, HOT_INDEX, generate_id};
use crate::record::{AccountId, Amount, Leg, Payment, Source, compute_shard};

/// Outlasts the transactions of one customer, so that a resend can complete each after a recovery.
const CREDIT_LINE: Amount = 300_000;
const MAX_TRANSACTION_AMOUNT: Amount = 200;
const MAX_POSTING_COUNT: usize = 16;

/// The accounts of one group.
#[derive(Clone, Copy)]
pub struct Customer {
    /// These are often empty.
    pockets: [AccountId; 2],
    credit_line: AccountId,
}

impl Client<'_, '_> {
    pub(super) fn run_transaction_step(&mut self) {
        let wallet = &self.workload.wallet;
        let Some(customer) =
            wallet.customers.draw_entry(&mut self.rng).filter(|_| self.rng.random_bool(0.98))
        else {
            return self.create_customer();
        };
        let earlier = wallet.transactions.draw_entry(&mut self.rng);
        match (self.rng.random_range(0..12), earlier) {
            (0, Some(earlier)) if self.workload.expects_rewind => {
                self.session.cancel_with_losable_payer(earlier.key);
            }
            (0, Some(earlier)) => _ = self.session.cancel_transfer(earlier.key),
            (1, Some(earlier)) => _ = self.session.look_up_transfer(earlier.key),
            (2..5, Some(earlier)) => self.resend_payment(earlier),
            _ => {
                let transaction = self.draw_transaction(customer);
                wallet.transactions.add_entry(transaction.clone());
                self.session.send_payments(&[transaction], "saved");
            }
        }
    }

    fn create_customer(&mut self) {
        let group = generate_id();
        let accounts = [(); 3]
            .map(|()| self.session.create_account_with(generate_id(), json!({ "group": group })));
        let [Some(first), Some(second), Some(credit_line)] = accounts else { return };
        let (from, legs) = (
            self.workload.accounts[self.draw_shard()][HOT_INDEX],
            vec![Leg { to: credit_line, amount: CREDIT_LINE }],
        );
        let funding = Payment { max_fee: HIGH_MAX_FEE, ..self.build_payment(from, legs) };
        if self.session.send_payments(&[funding], "credited")[0].acceptance().is_some() {
            self.workload
                .wallet
                .customers
                .add_entry(Customer { pockets: [first, second], credit_line });
        }
    }

    /// Some postings pay a pocket, which later ones then draw on.
    fn draw_transaction(&mut self, Customer { mut pockets, credit_line }: Customer) -> Payment {
        let (mut legs, mut sources) = (Vec::new(), Vec::<Vec<Source>>::new());
        for _ in 0..*[1, 2, 2, 3, MAX_POSTING_COUNT].choose(&mut self.rng).expect("not empty") {
            pockets.shuffle(&mut self.rng);
            let to = if self.rng.random_bool(0.3) { pockets[0] } else { self.draw_account() };
            legs.push(Leg { to, amount: self.rng.random_range(1..MAX_TRANSACTION_AMOUNT) });
            let payers = pockets
                .into_iter()
                .filter(|&pocket| pocket != to)
                .take(self.rng.random_range(0..=2));
            let mut payers = Vec::from_iter(payers.map(|account| Source {
                account,
                max: self.rng.random_bool(0.5).then(|| self.rng.random_range(0..100)),
            }));
            payers.push(Source { account: credit_line, max: None });
            sources.push(payers);
        }
        // The last posting fails after the others were funded.
        let (other_account, shard_count) = (self.draw_account(), self.workload.accounts.len());
        match self.rng.random_range(0..12) {
            0 => legs.last_mut().expect("not empty").amount = 100 * CREDIT_LINE,
            1 if compute_shard(other_account, shard_count)
                != compute_shard(credit_line, shard_count) =>
            {
                sources
                    .last_mut()
                    .expect("not empty")
                    .push(Source { account: other_account, max: None });
            }
            _ => {}
        }
        let code = self.rng.random_bool(0.5).then(|| self.rng.random());
        Payment {
            code,
            sources: sources.clone(),
            ..self.build_payment(sources[0][0].account, legs)
        }
    }
}
