//! Draws what clients send: every kind of operation, valid or not, with resends.

mod assets;
mod closures;
mod details;
mod duplicates;
mod holds;
mod payroll;
mod replica_reads;
mod transactions;

use std::collections::BTreeMap;
use std::time::Duration;

use bursa_protocol::{
    AccountId, BATCH_LENGTH_MAX, DetailedTransfer, HistoryQuery, ISSUER_ACCOUNT, LedgerConfig,
    LedgerOperation, Operation, Response, SUPPLY_MAX, ShardId, Transfer, TransferId,
    TransferResult, Wait, get_external_id_shard, get_fee_account, get_shard,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::assets::AssetLoad;
pub use self::assets::has_assets;
use self::closures::ClosureLoad;
use self::duplicates::Duplicates;
pub use self::holds::has_holds;
use self::payroll::PayrollLoad;
use self::transactions::TransactionLoad;
use super::past_reads::draw_past_read;
use super::pick;
use crate::harness::{Call, Harness, create_transfer_operation};
use crate::queue::EventQueue;

pub struct Load {
    config: LedgerConfig,
    mean_gap: Duration,
    batch_length_max: usize,
    /// The share of transfers that pay shard `hot_shard`.
    hot_fraction: f64,
    hot_shard: ShardId,
    random_id_fraction: f64,
    has_holds: bool,
    has_details: bool,
    next_operation: Duration,
    next_audit_epoch: u64,
    scheduled: EventQueue<(ShardId, Operation)>,
    read_batches: EventQueue<Vec<(ShardId, Operation)>>,
    transfers: Vec<Transfer>,
    detailed: Vec<DetailedTransfer>,
    /// Present once most account creations are of new customers: the ids that they were given.
    new_accounts: Option<Vec<AccountId>>,
    assets: Option<AssetLoad>,
    closures: ClosureLoad,
    duplicates: Duplicates,
    payroll: PayrollLoad,
    transactions: Option<TransactionLoad>,
    /// As the latest responses have shown them.
    freeze_versions: BTreeMap<AccountId, u64>,
    rng: StdRng,
}

impl Load {
    pub fn new(config: LedgerConfig, seed: u64, has_holds: bool) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        Self {
            config,
            mean_gap: Duration::from_millis(pick(&mut rng, &[15, 40, 40, 100, 400])),
            batch_length_max: pick(&mut rng, &[1, 4, 16]),
            hot_fraction: pick(&mut rng, &[0.0, 0.8]),
            hot_shard: rng.random_range(0..config.shard_count),
            random_id_fraction: pick(&mut rng, &[0.0, 0.1, 1.0]),
            has_holds,
            has_details: false,
            next_operation: Duration::ZERO,
            next_audit_epoch: 1,
            scheduled: EventQueue::default(),
            read_batches: EventQueue::default(),
            transfers: Vec::new(),
            detailed: Vec::new(),
            new_accounts: None,
            assets: None,
            closures: ClosureLoad::new(config, seed),
            duplicates: Duplicates::new(seed),
            payroll: PayrollLoad::new(config, seed),
            transactions: None,
            freeze_versions: BTreeMap::new(),
            rng,
        }
    }

    pub fn get_next_time(&self) -> Duration {
        let times = [&self.scheduled, &self.duplicates.scheduled].map(EventQueue::get_next_time);
        times
            .into_iter()
            .chain([self.read_batches.get_next_time()])
            .flatten()
            .fold(self.next_operation.min(self.payroll.get_next_time()), Duration::min)
    }

    /// Drops the statement cursors and audit epochs from before a recovery, and resends splits.
    pub fn forget_positions(&mut self, unused_audit_epoch: u64) {
        self.next_audit_epoch = self.next_audit_epoch.max(unused_audit_epoch);
        self.schedule_split_resends();
        for operation in self.transactions.iter_mut().flat_map(TransactionLoad::create_resends) {
            self.scheduled.push(Duration::ZERO, operation);
        }
        for queue in [&mut self.scheduled, &mut self.duplicates.scheduled] {
            queue.retain(|(_, operation)| {
                !matches!(operation, Operation::History(HistoryQuery::GetStatement { .. }))
            });
        }
    }

    /// From now on, new customers keep arriving, and pay and are paid.
    pub fn start_creating_customers(&mut self) {
        self.new_accounts = Some(Vec::new());
    }

    pub fn is_creating_customers(&self) -> bool {
        self.new_accounts.is_some()
    }

    pub fn send_due_operations(&mut self, harness: &mut Harness) {
        let now = harness.get_time();
        if now >= self.next_operation {
            self.next_operation = now + self.rng.random_range(Duration::ZERO..2 * self.mean_gap);
            self.assets.iter_mut().for_each(AssetLoad::draw_asset);
            self.schedule_operation(now);
            if let Some(operation) = self.assets.as_mut().and_then(AssetLoad::draw_operation) {
                self.scheduled.push(now, operation);
            }
            for (delay, operation) in self.assets.iter_mut().flat_map(AssetLoad::draw_flood) {
                self.scheduled.push(now + delay, operation);
            }
            if self.rng.random_ratio(1, 4) {
                self.schedule_read_batch(now);
            }
            if let Some(operation) = self.closures.draw_operation(&self.freeze_versions) {
                self.scheduled.push(now, operation);
            }
            for (delay, operation) in
                self.transactions.iter_mut().flat_map(TransactionLoad::draw_operations)
            {
                self.scheduled.push(now + delay, operation);
            }
        }
        while let Some((_, (shard, operation))) = self.scheduled.pop_due(now) {
            self.duplicates.draw_copy(shard, &operation, now);
            // A client with a stale route is what exposes a deposed leader.
            if self.rng.random_ratio(1, 8) {
                let node = pick(&mut self.rng, harness.cluster.get_map().get_replica_nodes(shard));
                harness.send_to_node(node, shard, operation);
            } else {
                harness.send(shard, operation);
            }
        }
        self.send_due_read_batches(harness);
        self.duplicates.send_due_copies(harness);
        self.payroll.send_due_operations(harness);
    }

    /// Resends most of what failed, and follows statements to their next page.
    pub fn complete_call(&mut self, call: Call, now: Duration) {
        if self.duplicates.complete_call(call.id) || self.payroll.complete_call(&call, now) {
            return;
        }
        if self.assets.as_mut().is_some_and(|assets| assets.complete_call(&call)) {
            return;
        }
        self.schedule_follow_up_reads(&call, now);
        if let (Some(accounts), [Response::AccountsCreated(created)]) =
            (&mut self.new_accounts, &call.responses[..])
        {
            accounts.push(created[0].id);
        }
        if let [Response::Accounts(accounts)] = &call.responses[..] {
            let versions = accounts.iter().flatten().map(|it| (it.id, it.freeze_version));
            self.freeze_versions.extend(versions);
        }
        let time = now + self.rng.random_range(Duration::ZERO..Duration::from_millis(300));
        let is_open = |result| {
            matches!(
                result,
                Some(TransferResult::RetryLater { .. } | TransferResult::Unknown { .. })
            )
        };
        let resend_probability = match call.is_answered() {
            false => 0.8,
            true if call.get_results().into_iter().any(is_open) => 0.3,
            true => 0.0,
        };
        if self.rng.random_bool(resend_probability) {
            self.scheduled.push(time, (call.shard, call.operation));
        } else if let Operation::History(HistoryQuery::GetStatement {
            account, period, limit, ..
        }) = call.operation
            && let [Response::Statement(Some(page))] = &call.responses[..]
            && self.rng.random_bool(0.7)
        {
            let query = HistoryQuery::GetStatement {
                account,
                period,
                cursor: Some(page.next_cursor),
                limit,
            };
            self.scheduled.push(time, (call.shard, Operation::History(query)));
        }
    }

    /// Returns a transfer for every pair of shards, from the accounts that the load leaves alone.
    pub fn create_probes(&mut self) -> Vec<(ShardId, Operation)> {
        let shard_count = self.config.shard_count;
        let pairs = (0..shard_count)
            .flat_map(|source| (0..shard_count).map(move |destination| (source, destination)));
        let create_probe = |(source, destination): (ShardId, ShardId)| {
            let (from, to) = (source.into(), (destination + shard_count).into());
            let transfer = Transfer {
                id: TransferId::from_u128(self.rng.random()),
                from,
                to,
                amount: 1,
                max_fee: 20,
            };
            (source, create_transfer_operation(vec![transfer], Wait::Credited))
        };
        pairs.map(create_probe).collect()
    }

    /// Returns a resend of every transfer whose id is settled.
    pub fn create_replays(&self, harness: &Harness) -> Vec<(ShardId, Operation)> {
        let model = &harness.checker.model;
        let mut batches = BTreeMap::<ShardId, Vec<Transfer>>::new();
        for transfer in self
            .transfers
            .iter()
            .filter(|transfer| model.get_settling_event((transfer.from, transfer.id)).is_some())
        {
            batches.entry(model.get_shard(transfer.from)).or_default().push(*transfer);
        }
        let chunks = batches.iter().flat_map(|(&shard, transfers)| {
            transfers.chunks(BATCH_LENGTH_MAX).map(move |chunk| (shard, chunk))
        });
        chunks
            .map(|(shard, chunk)| {
                (shard, create_transfer_operation(chunk.to_vec(), Wait::Credited))
            })
            .chain(self.create_detailed_replays(harness))
            .collect()
    }

    fn schedule_operation(&mut self, now: Duration) {
        let shard = self.rng.random_range(0..self.config.shard_count);
        let operation = match self.rng.random_range(0..100) {
            0..15 if self.new_accounts.is_some() => self.draw_account_creation(u32::MAX),
            15..40 if self.has_holds => return self.schedule_hold_operation(shard, now),
            40..55 | 76..84 if self.has_details => self.draw_detailed_operation(shard),
            0..55 => self.draw_batch(shard),
            55..65 => self.draw_resend(),
            65..68 => self.draw_cancel(shard, now),
            68..71 => self.draw_account_creation(3 * self.config.shard_count),
            71..74 => {
                let (account, frozen) = (self.draw_payer(shard), self.rng.random_ratio(1, 3));
                let freeze_version = self.freeze_versions.get(&account).copied().unwrap_or(0);
                let operation = LedgerOperation::SetFrozen { account, frozen, freeze_version };
                (shard, Operation::Ledger(operation))
            }
            74..76 => return self.schedule_audit(now),
            76..88 => (shard, Operation::Ledger(self.draw_ledger_read(shard))),
            88..95 => self.draw_history_read(shard),
            95..99 => {
                let accounts = [self.draw_account(shard, 0), get_fee_account(shard)];
                let account = accounts[usize::from(self.rng.random_ratio(1, 4))];
                (shard, Operation::History(draw_past_read(&mut self.rng, account, now)))
            }
            _ => (shard, Operation::GetShardStatus),
        };
        self.scheduled.push(now, operation);
    }

    fn draw_batch(&mut self, shard: ShardId) -> (ShardId, Operation) {
        let length = self.rng.random_range(1..=self.batch_length_max);
        let draw_transfer = |_| {
            self.assets.iter_mut().for_each(AssetLoad::draw_asset);
            self.draw_transfer(shard)
        };
        let mut transfers: Vec<_> = (0..length).map(draw_transfer).collect();
        if self.rng.random_ratio(1, 10) {
            let duplicate = self.draw_variant(transfers[0]);
            transfers.push(duplicate);
        }
        (
            shard,
            create_transfer_operation(
                transfers,
                pick(&mut self.rng, &[Wait::Saved, Wait::Credited]),
            ),
        )
    }

    fn draw_transfer(&mut self, shard: ShardId) -> Transfer {
        let is_hot = self.rng.random_bool(self.hot_fraction);
        let destination =
            if is_hot { self.hot_shard } else { self.rng.random_range(0..self.config.shard_count) };
        let is_random_id = self.rng.random_bool(self.random_id_fraction);
        let ordered_id = (self.transfers.len() as u128) << 80 | 0x7000_8000 << 48;
        let mut transfer = Transfer {
            id: TransferId::from_u128(if is_random_id { self.rng.random() } else { ordered_id }),
            from: self.draw_payer(shard),
            to: self.draw_account(destination, 0),
            amount: self.rng.random_range(1..100),
            max_fee: pick(&mut self.rng, &[0, 1, 5, 30, 1_000, u64::MAX]),
        };
        match self.rng.random_range(0..60) {
            0 => transfer.amount = pick(&mut self.rng, &[0, SUPPLY_MAX, SUPPLY_MAX + 1, u64::MAX]),
            1 => transfer.amount = self.config.initial_balance,
            2 => transfer.to = ISSUER_ACCOUNT,
            3 | 4 if shard == 0 => transfer.from = ISSUER_ACCOUNT,
            5 => {
                (transfer.from, transfer.amount) =
                    (get_fee_account(shard), self.rng.random_range(1..4))
            }
            // Ids are scoped to the payer, so another payer may use the same one.
            6 if !self.transfers.is_empty() => {
                transfer.id = pick(&mut self.rng, &self.transfers).id
            }
            _ => {}
        }
        let transfer = self.assets.as_mut().map_or(transfer, |it| it.convert_transfer(transfer));
        self.transfers.push(transfer);
        transfer
    }

    /// Returns the transfer again: unchanged, with another bid, or in conflict.
    fn draw_variant(&mut self, transfer: Transfer) -> Transfer {
        match self.rng.random_range(0..8) {
            0 => Transfer { amount: transfer.amount ^ 1, ..transfer },
            1 => Transfer { to: transfer.to ^ 1, ..transfer },
            2 | 3 => Transfer { max_fee: self.rng.random_range(0..100), ..transfer },
            _ => transfer,
        }
    }

    /// Favours the transfers that may still be in progress.
    fn draw_earlier_transfer(&mut self) -> Transfer {
        if self.transfers.is_empty() {
            return self.draw_transfer(0);
        }
        let recent_count = pick(&mut self.rng, &[2, 16, usize::MAX]);
        pick(&mut self.rng, &self.transfers[self.transfers.len().saturating_sub(recent_count)..])
    }

    fn draw_resend(&mut self) -> (ShardId, Operation) {
        let transfer = self.draw_earlier_transfer();
        let operation = create_transfer_operation(
            vec![self.draw_variant(transfer)],
            pick(&mut self.rng, &[Wait::Saved, Wait::Credited]),
        );
        (get_shard(transfer.from, self.config.shard_count), operation)
    }

    /// Cancels an earlier transfer, or races with a new one.
    fn draw_cancel(&mut self, shard: ShardId, now: Duration) -> (ShardId, Operation) {
        let Transfer { from, id, .. } = if self.rng.random() {
            self.draw_earlier_transfer()
        } else {
            let transfer = self.draw_transfer(shard);
            let delay = Duration::from_millis(pick(&mut self.rng, &[0, 0, 5, 500]));
            self.scheduled
                .push(now + delay, (shard, create_transfer_operation(vec![transfer], Wait::Saved)));
            transfer
        };
        (
            get_shard(from, self.config.shard_count),
            Operation::Ledger(LedgerOperation::Cancel { from, id }),
        )
    }

    fn draw_account_creation(&mut self, customer_count: u32) -> (ShardId, Operation) {
        let external_id = format!("customer-{}", self.rng.random_range(0..customer_count));
        let shard = get_external_id_shard(&external_id, self.config.shard_count);
        let external_ids = vec![external_id; self.rng.random_range(1..3)];
        let operation = match self.rng.random_ratio(2, 3) {
            true => LedgerOperation::CreateAccounts { external_ids },
            false => LedgerOperation::FindAccounts { external_ids },
        };
        (shard, Operation::Ledger(operation))
    }

    /// The shards hear of the epoch at different times, some of them first from their peers.
    fn schedule_audit(&mut self, now: Duration) {
        for shard in 0..self.config.shard_count {
            let delay = Duration::from_millis(pick(&mut self.rng, &[0, 0, 20, 200]));
            let operation = LedgerOperation::Audit { epoch: self.next_audit_epoch };
            self.scheduled.push(now + delay, (shard, Operation::Ledger(operation)));
        }
        self.next_audit_epoch += 1;
    }

    fn draw_ledger_read(&mut self, shard: ShardId) -> LedgerOperation {
        let destination = self.rng.random_range(0..self.config.shard_count);
        match self.rng.random_range(0..8) {
            0..3 => {
                LedgerOperation::GetBalances { first_index: self.rng.random_range(0..2), limit: 16 }
            }
            3 => LedgerOperation::GetBlocks { first_height: 0 },
            4 => LedgerOperation::GetQuote { destination },
            _ => {
                let accounts = vec![
                    self.draw_account(shard, 0),
                    self.draw_account(shard, 0),
                    get_fee_account(shard),
                ];
                LedgerOperation::GetAccounts { accounts }
            }
        }
    }

    fn draw_history_read(&mut self, mut shard: ShardId) -> (ShardId, Operation) {
        let limit = pick(&mut self.rng, &[1, 7, 1_000]);
        let query = match self.rng.random_range(0..4) {
            0 => {
                let event_count = self.transfers.len() as u64 / u64::from(self.config.shard_count);
                HistoryQuery::GetEvents {
                    first_index: self.rng.random_range(0..=event_count),
                    limit,
                }
            }
            1 => {
                let accounts = [
                    self.draw_account(shard, 0),
                    self.draw_account(shard, 0),
                    get_fee_account(shard),
                ];
                HistoryQuery::GetStatement {
                    account: pick(&mut self.rng, &accounts),
                    period: bursa_protocol::Period::ALL,
                    cursor: None,
                    limit,
                }
            }
            _ => {
                let Transfer { from, id, .. } = self.draw_earlier_transfer();
                shard = get_shard(from, self.config.shard_count);
                match self.rng.random() {
                    true => HistoryQuery::GetTransfer { from, id },
                    false => HistoryQuery::GetTransfers {
                        from,
                        ids: vec![self.draw_earlier_transfer().id, id],
                    },
                }
            }
        };
        (shard, Operation::History(query))
    }

    /// Never returns a shard's first account, which must stay able to pay for the probes.
    fn draw_payer(&mut self, shard: ShardId) -> AccountId {
        self.draw_account(shard, 1)
    }

    /// Sometimes returns an account that is created during the run, or never.
    fn draw_account(&mut self, shard: ShardId, first_index: u64) -> AccountId {
        if let Some(accounts) = &self.new_accounts
            && self.rng.random_ratio(1, 4)
            && let Some(&id) =
                accounts.iter().rfind(|&&id| get_shard(id, self.config.shard_count) == shard)
        {
            return id;
        }
        let shard_count = u64::from(self.config.shard_count);
        let extra_count = if self.rng.random_ratio(1, 6) { 4 } else { 0 };
        let index = self
            .rng
            .random_range(first_index..self.config.account_count / shard_count + extra_count);
        index * shard_count + u64::from(shard)
    }
}
