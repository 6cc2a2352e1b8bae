//! The balances at a cut: the current ones, less the postings since.
//!
//! Each page of accounts names the position at which it was read, so the shards keep no snapshot,
//! and neither transfers nor a failover between two pages disturb the result.

use std::pin::pin;

use bursa_client::Client;
use bursa_protocol::*;
use foldhash::HashMap;
use futures::{StreamExt, TryStreamExt, stream};

use super::cut::{Cut, scan_events};
use super::directory::ExportDirectory;
use super::in_flight::PairSequences;
use super::table::{Cell, Column, ColumnType};
use super::{Totals, get_asset_cell};

const COLUMNS: [Column; 7] = [
    ("shard", ColumnType::Integer),
    ("account", ColumnType::Integer),
    ("name", ColumnType::Text),
    ("external_id", ColumnType::Text),
    ("balance", ColumnType::Integer),
    ("asset", ColumnType::Text),
    ("group_name", ColumnType::Text),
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
    /// By asset: the sum, and the position at which it was read.
    recovery_adjustments: Vec<(i128, u64)>,
    /// The latest position at which anything was read.
    event_count: u64,
}

struct AccountRow {
    id: AccountId,
    external_id: Option<String>,
    /// Absent for a house account.
    group_name: Option<String>,
    balance: Amount,
    /// The position at which `balance` was read.
    event_count: u64,
    is_created_after_cut: bool,
}

/// Adds all but `in_flight` to the `totals`, which are by asset. Returns each shard's sequences at the cut.
pub async fn write_balances(
    client: &Client,
    cut: &Cut,
    assets: &[Asset],
    totals: &mut [Totals],
    directory: &mut ExportDirectory,
) -> anyhow::Result<Vec<PairSequences>> {
    let mut table = directory.create_table("balances", &COLUMNS)?;
    let mut sequences = Vec::new();
    let shards = stream::iter(0..client.get_shard_count());
    let states = shards.map(|shard| read_state_at(client, shard, assets.len(), cut.get_end(shard)));
    let mut states = pin!(states.buffered(CONCURRENT_SHARD_COUNT));
    while let Some(state) = states.try_next().await? {
        for row in state.rows.iter().filter(|row| !row.is_created_after_cut) {
            let (balance, asset) = (i128::from(row.balance), get_asset(row.id));
            let totals = &mut totals[usize::from(asset)];
            match row.id {
                // Its balance is not money, and would spoil a sum of the column.
                id if is_issuer_account(id) => {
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
                get_asset_cell(assets, asset),
                row.group_name.as_deref().into(),
            ])?;
        }
        for (totals, (adjustment, _)) in totals.iter_mut().zip(&state.recovery_adjustments) {
            totals.recovery_adjustment += adjustment;
        }
        sequences.push(state.sequences);
    }
    directory.complete_table(table)?;
    Ok(sequences)
}

/// Returns the state of `shard` after its first `event_count` events.
async fn read_state_at(
    client: &Client,
    shard: ShardId,
    asset_count: usize,
    event_count: u64,
) -> anyhow::Result<ShardState> {
    let mut state = ShardState::read_current(client, shard, asset_count).await?;
    let mut pages = pin!(scan_events(client, [(shard, event_count..state.event_count)]));
    while let Some((_, events)) = pages.try_next().await? {
        events.iter().for_each(|event| state.revert_event(event));
    }
    Ok(state)
}

impl ShardState {
    async fn read_current(
        client: &Client,
        shard: ShardId,
        asset_count: usize,
    ) -> anyhow::Result<Self> {
        let status = client.get_shard_status(shard).await?;
        let mut state = Self {
            shard,
            rows: Vec::new(),
            row_indexes: HashMap::default(),
            sequences: PairSequences::new(&status),
            recovery_adjustments: Vec::new(),
            event_count: status.event_count,
        };
        for asset in 0..asset_count as AssetId {
            state.read_asset(client, asset, status.summary.account_count).await?;
        }
        Ok(state)
    }

    /// Accounts are never deleted, so those at the cut are among the first `count_max`.
    async fn read_asset(
        &mut self,
        client: &Client,
        asset: AssetId,
        count_max: u64,
    ) -> anyhow::Result<()> {
        let (shard, limit) = (self.shard, ACCOUNT_PAGE_LENGTH_MAX);
        let read_page = |start| client.get_account_page(shard, asset, start, limit);
        let starts = stream::iter((0..count_max.max(1)).step_by(limit as usize));
        let mut pages = pin!(starts.map(read_page).buffered(PREFETCH_PAGE_COUNT));
        while let Some(page) = pages.try_next().await? {
            if self.recovery_adjustments.len() == usize::from(asset) {
                self.recovery_adjustments.push((page.recovery_adjustment, page.event_count));
                self.add_accounts(page.system_accounts, page.event_count);
            }
            let is_last = page.accounts.len() < limit as usize;
            self.add_accounts(page.accounts, page.event_count);
            if is_last {
                break;
            }
        }
        Ok(())
    }

    fn add_accounts(&mut self, accounts: Vec<Account>, event_count: u64) {
        self.event_count = self.event_count.max(event_count);
        for account in accounts {
            self.row_indexes.insert(account.id, self.rows.len());
            self.rows.push(AccountRow {
                id: account.id,
                group_name: account.get_group().and_then(AccountGroup::get_name).map(String::from),
                external_id: account.external_id,
                balance: account.balance,
                event_count,
                is_created_after_cut: false,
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
        if let Some((adjustment, event_count)) =
            self.recovery_adjustments.get_mut(usize::from(record.get_asset()))
            && index < event_count
        {
            *adjustment -= record.get_recovery_adjustment();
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
