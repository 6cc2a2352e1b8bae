//! The clients that run during the faults.

mod assets;
mod bursts;
mod delayed_copies;
mod drafts;
mod history;
mod month_end;
mod payroll;
mod tokens;
mod transactions;
mod wallet;

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use uuid::Uuid;

use crate::check::MissingCases;
use crate::cli::Cli;
use crate::record::{AccountId, Amount, ISSUER, Outcome, ShardIndex, Transfer, UNKNOWN_ACCOUNT};
use crate::session::{DEFAULT_REQUEST_TIMEOUT, EventCursor, FeedCursor, Session};
pub use assets::SecondAsset;
pub use bursts::{BURST_SHARD, Burst};
pub use history::{HISTORY_SHARD, SEGMENT_LENGTH};
pub use payroll::{Payroll, PayrollAccounts};
use tokens::Token;
use wallet::Wallet;

/// Each shard's accounts, by role: one hot, four ordinary, one that is often frozen, one near zero.
pub type ShardAccounts = [AccountId; ACCOUNTS_PER_SHARD];
pub const ACCOUNTS_PER_SHARD: usize = 7;
pub const HOT_INDEX: usize = 0;
pub const FROZEN_INDEX: usize = 5;
pub const LOW_BALANCE_INDEX: usize = 6;

/// More than a run can spend.
pub const LARGE_BALANCE: Amount = 1_000_000_000_000;
pub const HIGH_MAX_FEE: Amount = 1_000_000;
/// Most requests are abandoned this soon, which leaves delayed attempts at a paused node.
const SHORT_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
pub const CONGESTED_SHARD: ShardIndex = 1;
const MAX_RECENT_TRANSFERS: usize = 64;
const MAX_OLD_TRANSFERS: usize = 4096;
const MAX_UNRESOLVED_TRANSFERS: usize = 256;
const MAX_BATCH_SIZE: usize = 8;
const FLOOD_BATCH_SIZE: usize = 250;
const MAX_FLOOD_BATCH_SIZE: usize = 2048;
/// Twice the documented 10 s within which a version 7 id enters the ordered index.
const MAX_ID_SKEW_MS: i64 = 20_000;

/// What the clients share.
pub struct Workload {
    pub accounts: Vec<ShardAccounts>,
    /// Transfers that were settled before the load.
    pub history: Vec<Transfer>,
    pub payroll: Option<Payroll>,
    pub draft_accounts: Option<PayrollAccounts>,
    pub second_asset: Option<SecondAsset>,
    pub expects_rewind: bool,
    pub is_upgrade_pending: bool,
    /// Runs exports, if present.
    pub cli: Option<Cli>,
    /// Of the one reader of the feed, which catches up after the load.
    pub feed_cursor: Mutex<FeedCursor>,
    pub missing_cases: Mutex<MissingCases>,
    wallet: Wallet,
    /// The latest tokens, valid or revoked, oldest first.
    tokens: Mutex<Vec<Arc<Token>>>,
    receipt_quota: usize,
    /// Transfers are added before they are sent, so that other clients race with the first attempt.
    recent_transfers: Mutex<VecDeque<Transfer>>,
    is_stopped: AtomicBool,
    is_event_reader_stopped: AtomicBool,
}

#[derive(Clone, Copy)]
pub enum Role {
    Payer,
    /// Reads at one node, so that a node with stale state keeps receiving requests.
    Reader,
    Flooder,
    Operator,
    Auditor,
    EventReader,
    AccountCreator,
    TokenAdmin,
    /// Stays at one node, so that it presents revoked tokens as soon as that node restarts.
    TokenUser,
    PayrollRunner,
    DraftUploader,
    DelayedCopySender,
    BulkPayer,
    LateResender,
    CheckoutClient,
    PaymentClient,
    TransactionClient,
    AccountCloser,
    LimitedCustomer,
    Seizer,
    FeedReader,
    PastTimeReader,
    Exporter,
}

impl Workload {
    pub fn new(accounts: Vec<ShardAccounts>, receipt_quota: usize) -> Self {
        Self {
            feed_cursor: FeedCursor::new(accounts.len()).into(),
            accounts,
            history: Vec::new(),
            payroll: None,
            draft_accounts: None,
            second_asset: None,
            expects_rewind: false,
            is_upgrade_pending: false,
            cli: None,
            missing_cases: Mutex::default(),
            wallet: Wallet::default(),
            tokens: Mutex::default(),
            receipt_quota,
            recent_transfers: Mutex::default(),
            is_stopped: false.into(),
            is_event_reader_stopped: false.into(),
        }
    }

    pub fn stop(&self) {
        self.stop_all_but_event_reader();
        self.is_event_reader_stopped.store(true, Ordering::Relaxed);
    }

    pub fn stop_all_but_event_reader(&self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }

    pub fn run_client<'a>(&self, session: Session<'a>, role: Role, seed: u64) -> Session<'a> {
        let home_node_index = session.node_index;
        let mut client = self.create_client(session, seed);
        let (step, mean_interval_ms): (fn(&mut _), u64) = match role {
            Role::Payer => (Client::run_payer_step, 10),
            Role::Reader => (Client::run_reader_step, 5),
            Role::Flooder => (Client::flood_destination, 1500),
            Role::Operator => (Client::run_operator_step, 50),
            Role::Auditor => (Client::run_auditor_step, 100),
            Role::EventReader => (Client::follow_events, 20),
            Role::AccountCreator => (Client::create_and_pay_account, 50),
            Role::TokenAdmin => (Client::rotate_tokens, 300),
            Role::TokenUser => (Client::use_token, 10),
            Role::PayrollRunner => (Client::run_payroll, 500),
            Role::DraftUploader => (Client::run_draft_step, 500),
            Role::DelayedCopySender => (Client::send_delayed_copies, 100),
            Role::BulkPayer => (Client::extend_history, 200),
            Role::LateResender => (Client::resend_history, 30),
            Role::CheckoutClient => (Client::run_checkout_step, 25),
            Role::PaymentClient => (Client::run_payment_step, 40),
            Role::TransactionClient => (Client::run_transaction_step, 40),
            Role::AccountCloser => (Client::close_new_account, 100),
            Role::LimitedCustomer => (Client::race_with_limit, 100),
            Role::Seizer => (Client::seize_money, 200),
            Role::FeedReader => (Client::follow_feed, 20),
            Role::PastTimeReader => (Client::read_past_times, 50),
            Role::Exporter => (Client::export_ledger, 1500),
        };
        let is_stopped = match role {
            Role::EventReader => &self.is_event_reader_stopped,
            _ => &self.is_stopped,
        };
        while !is_stopped.load(Ordering::Relaxed) {
            match role {
                Role::Payer | Role::Reader | Role::TokenUser => {
                    client.session.node_index = home_node_index
                }
                _ => client.select_random_node(),
            }
            let is_short = client.rng.random_bool(0.7);
            client.session.request_timeout =
                if is_short { SHORT_REQUEST_TIMEOUT } else { DEFAULT_REQUEST_TIMEOUT };
            let operation_count = client.session.operations.len();
            step(&mut client);
            let new_operations = &client.session.operations[operation_count..];
            self.missing_cases.lock().expect("no client panics").remove_cases(new_operations);
            thread::sleep(Duration::from_millis(client.rng.random_range(0..=2 * mean_interval_ms)));
        }
        client.session
    }

    fn create_client<'a>(&self, session: Session<'a>, seed: u64) -> Client<'a, '_> {
        Client {
            workload: self,
            session,
            rng: StdRng::seed_from_u64(seed),
            unresolved_transfers: Vec::new(),
            old_transfers: Vec::new(),
            payroll_batch_count: 0,
            delayed_copy_count: 0,
            cursors: self.accounts.iter().map(|_| EventCursor::default()).collect(),
        }
    }
}

/// Half of the ids are version 4 and half version 7, because the cluster indexes them separately.
/// One version 7 id in four has a skewed timestamp, which can select either index.
pub fn generate_id() -> Uuid {
    let skew_ms = match rand::random_range(0..8) {
        0..4 => return generate_random_id(),
        4..7 => 0,
        _ => rand::random_range(-MAX_ID_SKEW_MS..=MAX_ID_SKEW_MS),
    };
    generate_ordered_id(skew_ms)
}

pub fn generate_random_id() -> Uuid {
    uuid::Builder::from_random_bytes(rand::random()).into_uuid()
}

pub fn generate_ordered_id(skew_ms: i64) -> Uuid {
    let unix_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let timestamp_ms = unix_ms.saturating_add_signed(skew_ms);
    uuid::Builder::from_unix_timestamp_millis(timestamp_ms, &rand::random()).into_uuid()
}

struct Client<'a, 'w> {
    workload: &'w Workload,
    session: Session<'a>,
    rng: StdRng,
    /// Awaiting a resend or cancel. The end of the run settles those that exceed the limit.
    unresolved_transfers: Vec<Transfer>,
    /// A sample of the client's transfers, for late resends.
    old_transfers: Vec<Transfer>,
    cursors: Vec<EventCursor>,
    payroll_batch_count: usize,
    delayed_copy_count: usize,
}

impl Client<'_, '_> {
    fn run_payer_step(&mut self) {
        match self.rng.random_range(0..100) {
            0..60 => self.send_new_transfers(),
            60..72 => self.resolve_transfers(),
            72..80 => self.resend_old_transfer(),
            _ => self.race_with_recent_transfer(),
        }
    }

    fn send_new_transfers(&mut self) {
        let batch_size = self.rng.random_range(1..=MAX_BATCH_SIZE);
        let mut batch: Vec<_> = (0..batch_size).map(|_| self.draw_transfer()).collect();
        if self.rng.random_bool(0.05) {
            batch.push(batch[0]);
        }
        {
            let mut recent = self.workload.recent_transfers.lock().expect("no client panics");
            recent.push_front(batch[0]);
            recent.truncate(MAX_RECENT_TRANSFERS);
        }
        if self.old_transfers.len() == MAX_OLD_TRANSFERS {
            self.old_transfers.swap_remove(self.rng.random_range(0..MAX_OLD_TRANSFERS));
        }
        self.old_transfers.push(batch[0]);
        if self.rng.random_bool(0.1) {
            // Lets a cancel, a lookup or a conflicting transfer arrive first.
            thread::sleep(Duration::from_millis(20));
        }
        self.send_batch(&batch);
    }

    fn send_batch(&mut self, batch: &[Transfer]) {
        let wait = if self.rng.random_bool(0.1) { "credited" } else { "saved" };
        let outcomes = self.session.send_transfers(batch, wait);
        for (&transfer, outcome) in batch.iter().zip(&outcomes) {
            if !outcome.is_final() && self.unresolved_transfers.len() < MAX_UNRESOLVED_TRANSFERS {
                self.unresolved_transfers.push(transfer);
            }
        }
        if matches!(outcomes[0], Outcome::Credited(_)) && self.rng.random_bool(0.3) {
            self.select_random_node();
            self.session.read_account(batch[0].to);
            self.session.look_up_transfer(batch[0].key());
        }
        if matches!(outcomes[0], Outcome::Saved(_)) && self.rng.random_bool(0.05) {
            self.session.follow_transfer(batch[0].key(), 10);
        }
    }

    fn resolve_transfers(&mut self) {
        let Some(last) = self.unresolved_transfers.last().copied() else { return };
        self.select_random_node();
        if self.rng.random_bool(0.3) {
            self.session.cancel_as_payer(last.key());
        }
        let mut batch = std::mem::take(&mut self.unresolved_transfers);
        for transfer in &mut batch {
            transfer.max_fee += self.rng.random_range(0..20);
        }
        self.send_batch(&batch);
    }

    fn resend_old_transfer(&mut self) {
        if let Some(&transfer) = self.old_transfers.choose(&mut self.rng) {
            self.select_random_node();
            self.send_batch(&[Transfer { max_fee: 0, ..transfer }]);
        }
    }

    fn race_with_recent_transfer(&mut self) {
        let Some(transfer) = self.draw_recent_transfer() else { return };
        match self.rng.random_range(0..5) {
            0 => _ = self.session.cancel_transfer(transfer.key()),
            1 => _ = self.session.cancel_as_payer(transfer.key()),
            2 => self.send_batch(&[transfer]),
            3 => self.send_batch(&[Transfer { amount: transfer.amount + 1, ..transfer }]),
            _ => {
                // A conflict if the payee differs, and an unrelated transfer if the payer does.
                let (from, to) = (self.draw_account(), self.draw_account());
                self.send_batch(&[Transfer { to, ..transfer }, Transfer { from, ..transfer }]);
            }
        }
    }

    fn run_reader_step(&mut self) {
        match self.rng.random_range(0..10) {
            0..5 => {
                let account = self.draw_account();
                self.session.read_account(account);
            }
            5..8 => {
                let Some(transfer) = self.draw_recent_transfer() else { return };
                self.session.look_up_transfer(transfer.key());
            }
            8 => _ = self.session.read_shard(CONGESTED_SHARD),
            _ => {
                let shard = self.draw_shard();
                self.session.read_shard(shard);
            }
        }
    }

    /// Offers one shard many blocks' worth of receipts at once, from all shards.
    fn flood_destination(&mut self) {
        let to = self.workload.accounts[CONGESTED_SHARD][HOT_INDEX];
        let transfer_count = self.workload.receipt_quota * 16;
        // On a slow machine, the shard credits small batches as fast as they are answered.
        let batch_size = if self.rng.random() { FLOOD_BATCH_SIZE } else { MAX_FLOOD_BATCH_SIZE };
        for _ in 0..transfer_count.div_ceil(batch_size) {
            let batch: Vec<_> =
                (0..batch_size).map(|_| Transfer { to, ..self.draw_transfer() }).collect();
            if self.session.send_transfers(&batch, "saved").contains(&Outcome::Unknown) {
                return;
            }
        }
    }

    fn run_operator_step(&mut self) {
        let accounts = self.workload.accounts[self.draw_shard()];
        if self.rng.random_bool(0.3) {
            self.session.set_frozen(accounts[FROZEN_INDEX], self.rng.random());
            return;
        }
        let account = accounts[LOW_BALANCE_INDEX];
        let (from, to) =
            if self.rng.random_bool(0.6) { (ISSUER, account) } else { (account, ISSUER) };
        let amount = self.rng.random_range(1..5000);
        let transfer = Transfer { id: generate_id(), from, to, amount, max_fee: 5 };
        for wait in ["saved", "credited"] {
            self.session.change_supply(transfer, wait);
            self.select_random_node();
        }
    }

    fn run_auditor_step(&mut self) {
        if self.rng.random_bool(0.8) {
            self.session.read_audit();
        } else {
            let account = self.workload.accounts[self.draw_shard()][LOW_BALANCE_INDEX];
            self.session.read_statement(account, self.workload.accounts.len());
        }
    }

    /// Asks two nodes for the same account, and pays it at once from any shard.
    fn create_and_pay_account(&mut self) {
        let external_id = generate_id();
        let first_reply = self.session.create_account(external_id);
        self.select_random_node();
        if let Some(to) = self.session.create_account(external_id).or(first_reply) {
            let transfer = Transfer { to, ..self.draw_transfer() };
            self.session.send_transfers(&[transfer], "saved");
        }
    }

    fn run_payroll(&mut self) {
        let Some(payroll) = &self.workload.payroll else { return };
        let result = payroll.run_batch(&mut self.session, &mut self.rng, self.payroll_batch_count);
        self.payroll_batch_count += 1;
        if let Err(error) = result {
            self.session.malformed_replies.push(format!("bursa payroll: {error:#}"));
        }
    }

    fn follow_events(&mut self) {
        let shard = self.draw_shard();
        for _ in 0..8 {
            let page = self.session.read_events(shard, &mut self.cursors[shard]);
            if page.is_none_or(|events| events.is_empty()) {
                return;
            }
        }
    }

    fn draw_transfer(&mut self) -> Transfer {
        let (from, mut to) = (self.draw_account(), self.draw_account());
        let is_low_balance = self.has_low_balance(from);
        // Such an account tries to spend more than it receives, so it keeps running out.
        let mut amount = self.rng.random_range(1..if is_low_balance { 3000 } else { 1000 });
        match self.rng.random_range(0..500) {
            0 => amount = 0,
            1 => to = UNKNOWN_ACCOUNT,
            _ => {}
        }
        Transfer { id: generate_id(), from, to, amount, max_fee: self.draw_max_fee(from) }
    }

    fn draw_max_fee(&mut self, payer: AccountId) -> Amount {
        let max_fee = *[0, 5, 100, HIGH_MAX_FEE].choose(&mut self.rng).expect("not empty");
        // High fees would drain such an account before it could pay anything.
        if self.has_low_balance(payer) { max_fee.min(5) } else { max_fee }
    }

    fn has_low_balance(&self, account: AccountId) -> bool {
        self.workload.accounts.iter().any(|accounts| accounts[LOW_BALANCE_INDEX] == account)
    }

    /// Prefers the newest, which are most likely still in flight.
    fn draw_recent_transfer(&mut self) -> Option<Transfer> {
        let limit = if self.rng.random() { 2 } else { MAX_RECENT_TRANSFERS };
        let recent = self.workload.recent_transfers.lock().expect("no client panics");
        recent.get(self.rng.random_range(0..limit)).copied()
    }

    fn draw_account(&mut self) -> AccountId {
        let is_hot = self.rng.random_bool(0.3);
        let index = if is_hot { HOT_INDEX } else { self.rng.random_range(0..ACCOUNTS_PER_SHARD) };
        self.workload.accounts[self.draw_shard()][index]
    }

    fn draw_shard(&mut self) -> ShardIndex {
        self.rng.random_range(0..self.workload.accounts.len())
    }

    /// Calls `step` for each of `inputs` at once, each through a random node.
    fn run_concurrently<T: Send, const N: usize>(
        &mut self,
        inputs: [T; N],
        step: impl Fn(&mut Session, T) + Sync,
    ) {
        let sessions = thread::scope(|scope| {
            let threads = inputs.map(|input| {
                let (mut session, step) = (self.session.fork(), &step);
                session.node_index = self.rng.random_range(0..session.http.node_count());
                session.request_timeout = self.session.request_timeout;
                scope.spawn(move || {
                    step(&mut session, input);
                    session
                })
            });
            threads.map(|thread| thread.join().expect("no step panics"))
        });
        sessions.into_iter().for_each(|session| self.session.merge(session));
    }

    fn select_random_node(&mut self) {
        self.session.node_index = self.rng.random_range(0..self.session.http.node_count());
    }
}
