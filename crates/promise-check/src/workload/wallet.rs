//! Clients that race holds, refunds, splits and closures against each other.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::transactions::Customer;
use super::{Client, FROZEN_INDEX, HIGH_MAX_FEE, HOT_INDEX, generate_id};
use crate::record::{
    AccountId, Amount, CapturePayment, Hold, HoldAction, Leg, Payment, TransferKey,
};

const MAX_RECENT_COUNT: usize = 16;
const MAX_LEG_COUNT: usize = 16;
/// The smallest amount that can be refunded in parts.
const MIN_AMOUNT: Amount = 6;
/// About as long as the other clients take to end a hold, so that they race with its expiry.
const MAX_SHORT_LIFETIME_MS: i64 = 200;
/// Outlasts most faults.
const LONG_LIFETIME_MS: i64 = 8000;
const CLOSING_BALANCE: Amount = 20_000;
/// How long an account is in use before its closure begins.
const OPEN_DURATION: Duration = Duration::from_millis(200);
const REFERENCES: [&str; 6] = [
    "order 1042",
    "=SUM(A1:A9)",
    "\"quoted\", with a comma",
    "two\r\nlines\u{0}",
    "<b>größe</b> 請求書",
    "0123456789012345678901234567890123456789012345678901234567890123",
];

/// What the wallet clients share. Each entry is added before its first attempt is sent.
#[derive(Default)]
pub struct Wallet {
    holds: RecentList<Hold>,
    payments: RecentList<Payment>,
    /// Accounts that are about to close, closing or closed.
    temporary_accounts: RecentList<AccountId>,
    pub(super) customers: RecentList<Customer>,
    pub(super) transactions: RecentList<Payment>,
}

pub(super) struct RecentList<T>(Mutex<VecDeque<T>>);

impl<T> Default for RecentList<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: Clone> RecentList<T> {
    pub fn add_entry(&self, entry: T) {
        let mut entries = self.0.lock().expect("no client panics");
        entries.push_front(entry);
        entries.truncate(MAX_RECENT_COUNT);
    }

    /// Prefers the newest, so that several clients act on it at once.
    pub fn draw_entry(&self, rng: &mut StdRng) -> Option<T> {
        let limit = if rng.random_bool(0.7) { 2 } else { MAX_RECENT_COUNT };
        self.0.lock().expect("no client panics").get(rng.random_range(0..limit)).cloned()
    }
}

impl Client<'_, '_> {
    pub(super) fn run_checkout_step(&mut self) {
        let hold = self.workload.wallet.holds.draw_entry(&mut self.rng);
        let Some(hold) = hold.filter(|_| self.rng.random_bool(0.7)) else {
            return self.create_hold();
        };
        match self.rng.random_range(0..12) {
            0..5 => self.capture_hold(hold),
            5 | 6 => {
                self.session.end_hold(hold.key(), HoldAction::Void);
                self.select_random_node();
                self.capture_hold(hold);
            }
            7 => _ = self.session.end_hold(hold.key(), HoldAction::Cancel),
            8 | 9 => self.session.read_hold(hold.key()),
            10 => _ = self.session.read_account(hold.from),
            _ => _ = self.session.create_holds(&[hold, Hold { amount: hold.amount + 1, ..hold }]),
        }
    }

    fn create_hold(&mut self) {
        let (from, Leg { to, amount }) = (self.draw_wallet_account(), self.draw_leg());
        let expires_in_ms = match self.rng.random() {
            true => self.rng.random_range(1..MAX_SHORT_LIFETIME_MS),
            false => LONG_LIFETIME_MS,
        };
        let hold = Hold { id: generate_id(), from, to, amount, expires_in_ms };
        self.workload.wallet.holds.add_entry(hold);
        self.session.create_holds(&[hold]);
    }

    fn capture_hold(&mut self, hold: Hold) {
        let payment = self.draw_capture_payment(hold);
        let action = HoldAction::Capture { payment, max_fee: self.draw_max_fee(hold.from) };
        let outcome = self.session.end_hold(hold.key(), action);
        if outcome.acceptance().is_some() {
            self.refund_leg(hold.key(), hold.get_leg());
        } else if !outcome.is_final() {
            self.select_random_node();
            self.session.read_hold(hold.key());
            self.session.end_hold(hold.key(), action);
        }
    }

    /// Each client derives the same second payee from the hold's id, so their captures can be equal.
    fn draw_capture_payment(&mut self, hold: Hold) -> CapturePayment {
        let accounts = &self.workload.accounts;
        let courier = accounts[hold.id.as_u128() as usize % accounts.len()][HOT_INDEX];
        let build_legs = |amount| {
            let legs = [(hold.to, hold.amount / 2), (courier, amount)];
            CapturePayment::Legs(legs.map(|(to, amount)| Leg { to, amount }))
        };
        match self.rng.random_range(0..if self.workload.is_upgrade_pending { 4 } else { 7 }) {
            0 | 1 => CapturePayment::Whole,
            2 => CapturePayment::Part(hold.amount / 2),
            3 => CapturePayment::Part(hold.amount + 1),
            4 | 5 => build_legs(hold.amount / 3),
            _ => build_legs(hold.amount),
        }
    }

    /// Takes money from an account that the operator freezes meanwhile, through two nodes.
    pub(super) fn seize_money(&mut self) {
        let from = self.workload.accounts[self.draw_shard()][FROZEN_INDEX];
        let legs = vec![self.draw_leg()];
        let seizure = Payment { is_seizure: true, ..self.build_payment(from, legs) };
        self.run_concurrently([(); 2], |session, ()| _ = session.send_seizure(seizure.clone()));
    }

    pub(super) fn run_payment_step(&mut self) {
        let payment = self.workload.wallet.payments.draw_entry(&mut self.rng);
        let Some(payment) = payment.filter(|_| self.rng.random_bool(0.6)) else {
            let from = self.draw_wallet_account();
            let leg_count = *[1, 1, 2, 3, MAX_LEG_COUNT].choose(&mut self.rng).expect("not empty");
            let legs = (0..leg_count).map(|_| self.draw_leg()).collect();
            let payment = self.build_payment(from, legs);
            return self.send_new_payment(payment);
        };
        match self.rng.random_range(0..12) {
            0..6 => {
                let leg = *payment.legs.choose(&mut self.rng).expect("not empty");
                self.refund_leg(payment.key, leg);
            }
            6 => _ = self.session.cancel_transfer(payment.key),
            7 => _ = self.session.look_up_transfer(payment.key),
            _ => self.resend_payment(payment),
        }
    }

    /// Half of the resends have another reference or amount.
    pub(super) fn resend_payment(&mut self, mut payment: Payment) {
        match self.rng.random_range(0..4) {
            0 => payment.reference = self.draw_reference(),
            1 => payment.legs.last_mut().expect("not empty").amount += 1,
            _ => {}
        }
        self.session.send_payments(&[payment], "credited");
    }

    /// Sends three refunds at once, of which at most two fit into `leg`.
    fn refund_leg(&mut self, original: TransferKey, leg: Leg) {
        let refunds = [(); 3].map(|()| {
            let amount = leg.amount / 3 + self.rng.random_range(1..=leg.amount / 6);
            let payment = self.build_payment(leg.to, vec![Leg { to: original.account, amount }]);
            Payment { refund_of: Some(original.id), ..payment }
        });
        if self.rng.random_bool(0.2) && refunds[0].legs[0].amount >= MIN_AMOUNT {
            self.workload.wallet.payments.add_entry(refunds[0].clone());
        }
        self.session.send_payments(&refunds, "saved");
    }

    fn send_new_payment(&mut self, payment: Payment) {
        self.workload.wallet.payments.add_entry(payment.clone());
        let wait = if self.rng.random_bool(0.3) { "credited" } else { "saved" };
        self.session.send_payments(&[payment], wait);
    }

    /// Closes a new account while the other clients pay it and spend from it, then pays it again.
    pub(super) fn close_new_account(&mut self) {
        let Some(account) = self.session.create_account(generate_id()) else { return };
        let sweep_to = self.workload.accounts[self.draw_shard()][HOT_INDEX];
        let legs = vec![Leg { to: account, amount: CLOSING_BALANCE }];
        let [funding, racing, late] = [(); 3].map(|()| {
            let from = self.workload.accounts[self.draw_shard()][HOT_INDEX];
            Payment { max_fee: HIGH_MAX_FEE, ..self.build_payment(from, legs.clone()) }
        });
        self.send_new_payment(funding);
        self.workload.wallet.temporary_accounts.add_entry(account);
        thread::sleep(OPEN_DURATION);
        self.send_new_payment(racing);
        self.session.close_account(account, sweep_to, "closing");
        self.select_random_node();
        self.session.read_account(account);
        self.session.close_account(account, sweep_to, "closed");
        self.send_new_payment(late);
        self.session.read_account(sweep_to);
    }

    pub(super) fn build_payment(&mut self, from: AccountId, legs: Vec<Leg>) -> Payment {
        let key = TransferKey { account: from, id: generate_id() };
        let (max_fee, reference) = (self.draw_max_fee(from), self.draw_reference());
        let (refund_of, code, sources, is_seizure) = Default::default();
        Payment { key, legs, max_fee, reference, refund_of, code, sources, is_seizure }
    }

    fn draw_leg(&mut self) -> Leg {
        Leg { to: self.draw_wallet_account(), amount: self.rng.random_range(MIN_AMOUNT..2000) }
    }

    fn draw_reference(&mut self) -> Option<Box<str>> {
        REFERENCES.get(self.rng.random_range(0..REFERENCES.len() + 2)).map(|&text| text.into())
    }

    fn draw_wallet_account(&mut self) -> AccountId {
        let account = self.workload.wallet.temporary_accounts.draw_entry(&mut self.rng);
        account.filter(|_| self.rng.random_bool(0.08)).unwrap_or_else(|| self.draw_account())
    }
}
