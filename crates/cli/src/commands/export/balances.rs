//! The balances at a cut: the current ones, less the postings since.
//!
//! Each page of accounts names the position at which it was read, so the shards keep no snapshot,
//! and neither transfers nor a failover between two pages disturb the result.

use std::pin::pin;

use bursa_client::Client;
use bursa_protocol::{
    ACCOUNT_PAGE_LENGTH_MAX, Account, AccountId, Amount, Event, ISSUER_ACCOUNT, RecordKind,
    SUPPLY_MAX, ShardId, get_account_name, is_system_account,
};
use foldhash::HashMap;
use futures::{StreamExt, TryStreamExt, stream};

use super::Totals;
use super::cut::{Cut, scan_events};
use super::directory::ExportDirectory;
use super::in_flight::PairSequences;
use super::table::{Cell, Column, ColumnType};

const COLUMNS: [Column; 5] = [
    ("shard", ColumnType::Integer),
    ("account", ColumnType::Integer),
    ("name", ColumnType::Text),
    ("external_id", ColumnType::Text),
    ("balance", ColumnType::Integer),
];

/// Each holds its accounts in memory.
const CONCURRENT_SHARD_COUNT: usize = 4;

/// Of one shard. Its thread copies them in one go if they share a commit.
const PREFETCH_PAGE_COUNT: usize = 4;

struct ShardState {
    shard: ShardId,
    rows: Vec<AccountRow>,
    row_indexes: HashMap<AccountId, usize>,
    sequences: PairSequences,
    recovery_adjustment: i128,
    /// The position at which `recovery_adjustment` was read.
    adjustment_event_count: u64,
    /// The latest position at which anything was read.
    event_count: u64,
}

struct AccountRow {
    id: AccountId,
    external_id: Option<String>,
    balance: Amount,
    /// The position at which `balance` was read.
    event_count: u64,
    is_created_after_cut: bool,
}

/// Returns every total but `in_flight`, and each shard's sequences at the cut.
pub async fn write_balances(
    client: &Client,
    cut: &Cut,
    directory: &mut ExportDirectory,
) -> anyhow::Result<(Totals, Vec<PairSequences>)> {
    let mut table = directory.create_table("balances", &COLUMNS)?;
    let (mut totals, mut sequences) = (Totals::default(), Vec::new());
    let shards = stream::iter(0..client.get_shard_count());
    let states = shards.map(|shard| read_state_at(client, shard, cut.get_end(shard)));
    let mut states = pin!(states.buffered(CONCURRENT_SHARD_COUNT));
    while let Some(state) = states.try_next().await? {
        for row in state.rows.iter().filter(|row| !row.is_created_after_cut) {
            let balance = i128::from(row.balance);
            match row.id {
                // Its balance is not money, and would spoil a sum of the column.
                ISSUER_ACCOUNT => {
                    totals.supply = i128::from(SUPPLY_MAX) - balance;
                    continue;
                }
                id if is_system_account(id) => totals.fees += balance,
                _ => totals.balances += balance,
            }
            table.write_row([
                Cell::from_integer(state.shard),
                Cell::from_integer(row.id),
                get_account_name(row.id).as_deref().into(),
                row.external_id.as_deref().into(),
                Cell::from_integer(row.balance),
            ])?;
        }
        totals.recovery_adjustment += state.recovery_adjustment;
        sequences.push(state.sequences);
    }
    directory.complete_table(table)?;
    Ok((totals, sequences))
}

/// Returns the state of `shard` after its first `event_count` events.
async fn read_state_at(
    client: &Client,
    shard: ShardId,
    event_count: u64,
) -> anyhow::Result<ShardState> {
    let mut state = ShardState::read_current(client, shard).await?;
    let mut pages = pin!(scan_events(client, [(shard, event_count..state.event_count)]));
    while let Some((_, events)) = pages.try_next().await? {
        events.iter().for_each(|event| state.revert_event(event));
    }
    Ok(state)
}

impl ShardState {
    async fn read_current(client: &Client, shard: ShardId) -> anyhow::Result<Self> {
        let status = client.get_shard_status(shard).await?;
        // Accounts are never deleted, so those at the cut are among the first `account_count`.
        let starts =
            (0..status.summary.account_count.max(1)).step_by(ACCOUNT_PAGE_LENGTH_MAX as usize);
        let read_page = |start| {
            client.get_account_page(
                shard,
                bursa_protocol::FIRST_ASSET,
                start,
                ACCOUNT_PAGE_LENGTH_MAX,
            )
        };
        let mut pages = pin!(stream::iter(starts).map(read_page).buffered(PREFETCH_PAGE_COUNT));
        let mut state = Self {
            shard,
            rows: Vec::new(),
            row_indexes: HashMap::default(),
            sequences: PairSequences::new(&status),
            recovery_adjustment: 0,
            adjustment_event_count: 0,
            event_count: status.event_count,
        };
        while let Some(page) = pages.try_next().await? {
            if state.rows.is_empty() {
                state.recovery_adjustment = page.recovery_adjustment;
                state.adjustment_event_count = page.event_count;
                state.add_accounts(page.system_accounts, page.event_count);
            }
            state.add_accounts(page.accounts, page.event_count);
        }
        Ok(state)
    }

    fn add_accounts(&mut self, accounts: Vec<Account>, event_count: u64) {
        self.event_count = self.event_count.max(event_count);
        for Account { id, external_id, balance, .. } in accounts {
            self.row_indexes.insert(id, self.rows.len());
            let is_created_after_cut = false;
            self.rows.push(AccountRow {
                id,
                external_id,
                balance,
                event_count,
                is_created_after_cut,
            });
        }
    }

    /// Undoes `event` in whatever was read after it. The order of the calls does not matter.
    fn revert_event(&mut self, Event { index, record, .. }: &Event) {
        for posting in record.get_postings(self.shard).into_iter().flatten() {
            if let Some(row) = self.find_row(posting.account).filter(|row| *index < row.event_count)
            {
                row.balance = posting.revert_from(row.balance);
            }
        }
        self.sequences.revert_record(record);
        if *index < self.adjustment_event_count {
            self.recovery_adjustment -= record.get_recovery_adjustment();
        }
        if record.kind == RecordKind::AccountCreated
            && let Some(row) = self.find_row(record.to)
        {
            row.is_created_after_cut = true;
        }
    }

    fn find_row(&mut self, account: AccountId) -> Option<&mut AccountRow> {
        self.row_indexes.get(&account).map(|&index| &mut self.rows[index])
    }
}
