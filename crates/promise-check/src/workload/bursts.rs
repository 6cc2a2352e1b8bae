//! Clients that send large batches to one shard at once, so that its leader has several log entries
//! in flight or sheds load.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::{
    Client, FROZEN_INDEX, HIGH_MAX_FEE, HOT_INDEX, LOW_BALANCE_INDEX, Workload, generate_id,
};
use crate::record::{Outcome, ShardIndex, Transfer};
use crate::session::Session;

pub const BURST_SHARD: ShardIndex = 2;
const FUNDER_COUNT: u64 = 4;
const CANCELLER_COUNT: u64 = 16;
const SIDE_CLIENT_INTERVAL: Duration = Duration::from_millis(5);
const MAX_ATTEMPT_COUNT: usize = 3;

#[derive(Clone, Copy, Debug)]
pub struct Burst {
    pub client_count: usize,
    pub batch_size: usize,
}

impl Workload {
    /// Sends the batches of `burst` while `inject_fault` runs, and until all are answered.
    /// Its argument tells whether they are.
    pub fn send_burst<'h, T>(
        &self,
        session: &mut Session<'h>,
        burst: Burst,
        seed: u64,
        inject_fault: impl FnOnce(&dyn Fn() -> bool) -> T,
    ) -> T {
        let batches = &self.create_client(session.fork(), seed).build_batches(burst);
        let is_answered = &AtomicBool::new(false);
        let mut clients = (seed..).map(|seed| self.create_client(session.fork(), seed));
        let (result, sessions) = thread::scope(|scope| {
            let senders: Vec<_> = (batches.iter().zip(&mut clients))
                .map(|(batch, client)| scope.spawn(move || client.send_large_batch(batch.clone())))
                .collect();
            let side_clients: Vec<_> = ((0..FUNDER_COUNT + CANCELLER_COUNT).zip(clients))
                .map(|(index, mut client)| {
                    scope.spawn(move || {
                        while !is_answered.load(Ordering::Relaxed) {
                            client.select_random_node();
                            match index {
                                ..FUNDER_COUNT => client.fund_low_balance_payer(),
                                _ => client.cancel_batch_member(batches),
                            }
                            thread::sleep(SIDE_CLIENT_INTERVAL);
                        }
                        client.session
                    })
                })
                .collect();
            let result = inject_fault(&|| senders.iter().all(|sender| sender.is_finished()));
            let mut sessions: Vec<_> = senders.into_iter().map(|sender| sender.join()).collect();
            is_answered.store(true, Ordering::Relaxed);
            sessions.extend(side_clients.into_iter().map(|client| client.join()));
            (result, sessions)
        });
        sessions.into_iter().for_each(|other| session.merge(other.expect("no client panics")));
        result
    }
}

impl<'a> Client<'a, '_> {
    /// Some transfers repeat an id of the same or another batch, with the same or another amount.
    fn build_batches(&mut self, burst: Burst) -> Vec<Vec<Transfer>> {
        let mut transfers: Vec<Transfer> = Vec::new();
        for _ in 0..burst.client_count * burst.batch_size {
            let transfer = match (self.rng.random_range(0..100), transfers.choose(&mut self.rng)) {
                (0..8, Some(&earlier)) => earlier,
                (8..10, Some(&earlier)) => Transfer { amount: earlier.amount + 1, ..earlier },
                _ => self.draw_burst_transfer(),
            };
            transfers.push(transfer);
        }
        transfers.chunks(burst.batch_size).map(<[_]>::to_vec).collect()
    }

    /// Few transfers cross shards, since the receipt quota would refuse more.
    fn draw_burst_transfer(&mut self) -> Transfer {
        let accounts = &self.workload.accounts[BURST_SHARD];
        let low_balance_account = accounts[LOW_BALANCE_INDEX];
        let (from, to) = match self.rng.random_range(0..100) {
            0..20 => (low_balance_account, accounts[HOT_INDEX]),
            20..30 => (accounts[HOT_INDEX], low_balance_account),
            30..35 => (accounts[FROZEN_INDEX], accounts[HOT_INDEX]),
            35 => (low_balance_account, self.draw_account()),
            36 => (accounts[HOT_INDEX], self.draw_account()),
            37 | 38 => (self.workload.accounts[self.draw_shard()][HOT_INDEX], low_balance_account),
            _ => (accounts[HOT_INDEX + 1], accounts[HOT_INDEX + 2]),
        };
        Transfer { id: generate_id(), from, to, amount: self.rng.random_range(1..100), max_fee: 5 }
    }

    /// Resends only unknown outcomes, so that the shed and the refused ones must never land.
    fn send_large_batch(mut self, mut batch: Vec<Transfer>) -> Session<'a> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            self.select_random_node();
            let mut outcomes = self.session.send_transfers(&batch, "saved").into_iter();
            batch.retain(|_| outcomes.next() == Some(Outcome::Unknown));
            if batch.is_empty() {
                break;
            }
        }
        self.session
    }

    fn fund_low_balance_payer(&mut self) {
        let from = self.workload.accounts[self.draw_shard()][HOT_INDEX];
        let to = self.workload.accounts[BURST_SHARD][LOW_BALANCE_INDEX];
        let amount = self.rng.random_range(1..3000);
        let transfer = Transfer { id: generate_id(), from, to, amount, max_fee: HIGH_MAX_FEE };
        self.session.send_transfers(&[transfer], "saved");
    }

    fn cancel_batch_member(&mut self, batches: &[Vec<Transfer>]) {
        let batch = batches.choose(&mut self.rng);
        if let Some(transfer) = batch.and_then(|batch| batch.choose(&mut self.rng)) {
            self.session.cancel_transfer(transfer.key());
        }
    }
}
