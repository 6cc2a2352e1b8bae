//! Draws transactions and holds with memos, their captures with legs, and their resends, cancels and
//! lookups. It has its own generator and its own ids.

use std::time::Duration;

use bursa_protocol::{
    AccountId, Amount, Capture, DetailedTransfer, HistoryQuery, Hold, HoldAction, LEG_COUNT_MAX,
    LedgerConfig, LedgerOperation, Leg, Memo, Operation, PostingSource, ShardId,
    TransactionPosting, Transfer, TransferId, Wait, create_void_row, get_shard,
};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::seed::pick;

/// How many of the latest rows are resent after a recovery.
const RESENT_ROW_COUNT: usize = 64;

/// A transaction, or with an action a request on a hold.
type Row = (Option<HoldAction>, DetailedTransfer);

/// An operation with its shard, after the delay until it is sent.
pub type DelayedOperation = (Duration, (ShardId, Operation));

pub struct TransactionLoad {
    config: LedgerConfig,
    rows: Vec<Row>,
    rng: StdRng,
}

impl TransactionLoad {
    /// A third of the runs have this load, whichever other loads and cluster version they have.
    pub fn new(config: LedgerConfig, seed: u64) -> Option<Self> {
        let rng = StdRng::seed_from_u64(seed ^ 0x7A11);
        (seed % 3 == 1).then_some(Self { config, rows: Vec::new(), rng })
    }

    pub fn draw_operations(&mut self) -> Vec<DelayedOperation> {
        let recent_count = pick(&mut self.rng, &[2, 16, usize::MAX]);
        let recent = &self.rows[self.rows.len().saturating_sub(recent_count)..];
        let shard = self.rng.random_range(0..self.config.shard_count);
        let operation = match (self.rng.random_range(0..24), recent.choose(&mut self.rng).cloned())
        {
            (0..3, Some(earlier)) => {
                let variant = self.draw_variant(earlier);
                self.create_operation(&variant)
            }
            (3, Some((_, DetailedTransfer { transfer: Transfer { from, id, .. }, .. }))) => {
                let operation = match self.rng.random_range(0..3) {
                    0 => Operation::Ledger(LedgerOperation::Cancel { from, id }),
                    1 => Operation::History(HistoryQuery::GetTransfer { from, id }),
                    _ => Operation::History(HistoryQuery::GetLegs { from, id }),
                };
                (get_shard(from, self.config.shard_count), operation)
            }
            (4..7, _) => return self.draw_hold(shard),
            (0..15, _) => {
                let row = (None, self.draw_transaction(shard));
                self.rows.push(row.clone());
                self.create_operation(&row)
            }
            _ => return Vec::new(),
        };
        vec![(Duration::ZERO, operation)]
    }

    /// A recovery may have lost some legs of the latest rows.
    pub fn create_resends(&mut self) -> Vec<(ShardId, Operation)> {
        let latest = self.rows.iter().rev().filter(|(_, row)| !row.details.legs.is_empty());
        let latest = Vec::from_iter(latest.take(RESENT_ROW_COUNT).cloned());
        latest.iter().map(|row| self.create_operation(row)).collect()
    }

    fn create_operation(&mut self, (action, row): &Row) -> (ShardId, Operation) {
        let (transfers, details) = (vec![row.transfer], vec![row.details.clone()]);
        let wait = pick(&mut self.rng, &[Wait::Saved, Wait::Credited]);
        let operation = LedgerOperation::Movements { action: *action, transfers, details, wait };
        (get_shard(row.transfer.from, self.config.shard_count), Operation::Ledger(operation))
    }

    /// Returns distinct accounts. The first of each shard must stay able to pay for the probes.
    fn draw_accounts(&mut self, shard: Option<ShardId>, count: usize) -> Vec<AccountId> {
        let LedgerConfig { shard_count, account_count, .. } = self.config;
        let accounts = u64::from(shard_count)..account_count;
        let mut accounts = Vec::from_iter(
            accounts.filter(|&id| shard.is_none_or(|it| get_shard(id, shard_count) == it)),
        );
        accounts.shuffle(&mut self.rng);
        accounts.truncate(count);
        accounts
    }

    fn draw_memo(&mut self) -> Memo {
        let reference = pick(&mut self.rng, &["", "order"]).parse().ok();
        Memo { reference, code: pick(&mut self.rng, &[None, Some(0), Some(u16::MAX)]) }
    }

    /// The amount is odd, so no two payments of one posting by the same source are equal.
    fn draw_amount(&mut self) -> Amount {
        match self.rng.random_range(0..40) {
            0 => 0,
            1..5 => self.config.initial_balance.min(1 << 40) | 1,
            _ => self.rng.random_range(1..100) | 1,
        }
    }

    fn draw_transaction(&mut self, shard: ShardId) -> DetailedTransfer {
        let posting_count = pick(&mut self.rng, &[1, 2, 2, 3, 5, LEG_COUNT_MAX]);
        let mut postings = Vec::<TransactionPosting>::new();
        // Distinct payees let the recovery checker tell the payments apart.
        for to in self.draw_accounts(None, posting_count) {
            let payer_shard =
                (!self.rng.random_ratio(1, 60) || postings.is_empty()).then_some(shard);
            let source_count = pick(&mut self.rng, &[1, 1, 2, 3]);
            let mut payers = self.draw_accounts(payer_shard, source_count + 1);
            if payers.len() > 1 && !self.rng.random_ratio(1, 30) {
                payers.retain(|&payer| payer != to);
            }
            payers.truncate(source_count);
            let mut posting =
                TransactionPosting { sources: Vec::new(), to, amount: self.draw_amount() };
            for (position, &account) in payers.iter().enumerate() {
                let has_max =
                    self.rng.random_ratio(if position + 1 < payers.len() { 6 } else { 1 }, 10);
                let max = has_max.then(|| self.rng.random_range(0..60));
                posting.sources.push(PostingSource { account, max });
            }
            // It passes on what the previous posting has paid.
            if let Some(previous) =
                postings.last().filter(|it| get_shard(it.to, self.config.shard_count) == shard)
                && self.rng.random_bool(0.7)
            {
                posting =
                    TransactionPosting::new(previous.to, to, previous.amount.max(posting.amount));
            }
            postings.push(posting);
        }
        let max_fee = pick(&mut self.rng, &[0, 5, 1_000, u64::MAX]);
        let transaction = DetailedTransfer::from_postings(
            TransferId::from_u128(self.rng.random()),
            &postings,
            max_fee,
        );
        transaction.expect("each shard has a payer").with_memo(self.draw_memo())
    }

    /// Returns a hold, and endings that race with each other, with its expiry and with the hold itself.
    fn draw_hold(&mut self, shard: ShardId) -> Vec<DelayedOperation> {
        let (id, from) =
            (TransferId::from_u128(self.rng.random()), self.draw_accounts(Some(shard), 1)[0]);
        let leg_count = pick(&mut self.rng, &[0, 1, 2, 3, 3, LEG_COUNT_MAX]);
        let mut payees = self.draw_accounts(None, leg_count + 2);
        payees.retain(|&payee| payee != from);
        let Some(to) = payees.pop() else { return Vec::new() };
        let legs = payees
            .iter()
            .take(leg_count)
            .map(|&to| Leg { to, amount: self.rng.random_range(1..20) });
        let legs = Vec::from_iter(legs);
        let total: Amount = legs.iter().map(|leg| leg.amount).sum();
        let amount = (total + pick(&mut self.rng, &[0, 1, 1, 1, 30, 30])).max(2) - 1;
        let expires_in_ms = pick(&mut self.rng, &[300, 3_000, 3_600_000]);
        let hold = DetailedTransfer::from(Hold { id, from, to, amount, expires_in_ms }.to_row());
        let max_fee = pick(&mut self.rng, &[0, 5, 1_000]);
        let capture = Capture { id, from, amount: None, max_fee }.to_detailed_row(legs);
        let capture = (Some(HoldAction::Capture), capture.with_memo(self.draw_memo()));
        let creation = (Some(HoldAction::Create), hold.with_memo(self.draw_memo()));
        let void = (Some(HoldAction::Void), create_void_row(from, id).into());
        let mut operations = vec![(Duration::ZERO, self.create_operation(&creation))];
        for _ in 0..self.rng.random_range(1..=3) {
            let row = if self.rng.random_ratio(1, 6) { &void } else { &capture };
            let delay = Duration::from_millis(pick(&mut self.rng, &[0, 100, 300, 300, 1_000]));
            operations.push((delay, self.create_operation(row)));
        }
        self.rows.extend([creation, capture]);
        operations
    }

    /// Returns the row again: unchanged, with another bid, or in conflict.
    fn draw_variant(&mut self, (action, mut row): Row) -> Row {
        match (self.rng.random_range(0..8), action) {
            (0, None) => row.details.code = Some(1),
            (1 | 2, None | Some(HoldAction::Capture)) => {
                row.transfer.max_fee = self.rng.random_range(0..100)
            }
            (3..6, Some(HoldAction::Create)) => row.transfer.max_fee += 1,
            (3..6, Some(HoldAction::Capture)) if let [.., last] = &mut row.details.legs[..] => {
                (last.amount, row.transfer.amount) = (last.amount + 1, row.transfer.amount + 1)
            }
            (change @ 3..7, None) => row = self.change_postings(&row, change),
            _ => {}
        }
        (action, row)
    }

    /// Changes what the records of `row` may not show. Its first payer may become another.
    fn change_postings(&self, row: &DetailedTransfer, change: u32) -> DetailedTransfer {
        let create_posting =
            |&Leg { to, amount }| TransactionPosting { sources: Vec::new(), to, amount };
        let mut postings = Vec::from_iter(row.details.legs.iter().map(create_posting));
        for (index, source) in row.details.list_sources(row.transfer.from) {
            postings[usize::from(index)].sources.push(source);
        }
        let get_shard = |account| get_shard(account, self.config.shard_count);
        match (change, &mut postings[..]) {
            (3, [first, ..]) if first.sources.len() > 1 => _ = first.sources.remove(0),
            (4, all @ [_, _, ..]) => all.reverse(),
            (5, [.., previous, last]) => std::mem::swap(&mut previous.amount, &mut last.amount),
            (_, all) => {
                let source = all.last_mut().and_then(|last| last.sources.last_mut());
                source.expect("each posting has a source").max = Some(Amount::MAX);
            }
        }
        let Transfer { id, from, max_fee, .. } = row.transfer;
        let changed = DetailedTransfer::from_postings(id, &postings, max_fee);
        // No shard knows of the ids of another.
        let changed = changed.filter(|it| get_shard(it.transfer.from) == get_shard(from));
        changed.map_or_else(|| row.clone(), |it| it.with_memo(row.details.get_memo()))
    }
}
