//! The balances of the assets after the first. Each asset numbers its accounts by itself, so that
//! a few ranges tell another shard which ids exist.

use std::collections::BTreeMap;
use std::ops::Range;

use bursa_protocol::columns::{Column, ColumnWriter};
use bursa_protocol::wire::{DecodeError, StreamInput, encode_value, take_value};
use bursa_protocol::*;

use super::AssetAccountSets;
use super::account_table::AccountTable;

/// After a recovery, a later asset continues at the first asset's index divided by this.
const RECOVERY_INDEX_DIVISOR: u64 = (FIRST_ASSET_ID_END >> ASSET_ID_BITS) * LATER_ASSET_STRIDE;

/// Returns the least that a recovery adds to the first asset's index.
pub const fn get_recovery_index_step(shard_count: u32) -> u64 {
    RECOVERY_ID_STEP / shard_count as u64
}

/// Returns the most accounts of `asset` on one shard.
pub fn get_account_count_max(asset: AssetId, shard_count: u32) -> u64 {
    let index_step = get_recovery_index_step(shard_count);
    ACCOUNTS_PER_SHARD_MAX
        .min(index_step / if asset == FIRST_ASSET { 1 } else { RECOVERY_INDEX_DIVISOR })
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct LaterAssets {
    shard: ShardId,
    shard_count: u32,
    /// From cluster version 8 on, the shard has the system accounts of every possible asset. A
    /// receipt or a mint may arrive before the shard has heard of its asset.
    pub has_system_accounts: bool,
    /// Omits those that no record has changed.
    system_balances: BTreeMap<AccountId, Amount>,
    /// Indexed by asset. The first element is unused.
    assets: Vec<AssetAccounts>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct AssetAccounts {
    table: AccountTable,
    balances: Vec<Amount>,
}

impl LaterAssets {
    pub fn new(shard: ShardId, shard_count: u32) -> Self {
        let (system_balances, assets) = Default::default();
        Self { shard, shard_count, has_system_accounts: false, system_balances, assets }
    }

    /// Returns the asset and the offset of an ordinary account.
    #[inline]
    fn find_offset(&self, account: AccountId) -> Option<(usize, usize)> {
        let (asset, shard) = (get_asset(account).into(), get_shard(account, self.shard_count));
        let accounts: &AssetAccounts = self.assets.get(asset).filter(|_| shard == self.shard)?;
        let index = find_later_account_index(account, self.shard_count)?;
        Some((asset, accounts.table.get_offset(index)?))
    }

    fn get_initial_system_balance(&self, account: AccountId) -> Option<Amount> {
        let asset = Some(get_asset(account)).filter(|&asset| asset != FIRST_ASSET)?;
        match is_issuer_account(account) {
            true => (get_shard(account, self.shard_count) == self.shard).then_some(SUPPLY_MAX),
            false => (account == get_asset_fee_account(asset, self.shard)).then_some(0),
        }
    }

    #[inline(never)]
    pub fn get_balance(&self, account: AccountId) -> Option<Amount> {
        if let Some((asset, offset)) = self.find_offset(account) {
            return Some(self.assets[asset].balances[offset]);
        }
        let initial =
            self.get_initial_system_balance(account).filter(|_| self.has_system_accounts)?;
        Some(self.system_balances.get(&account).copied().unwrap_or(initial))
    }

    #[inline(never)]
    pub fn get_balance_mut(&mut self, account: AccountId) -> Option<&mut Amount> {
        if let Some((asset, offset)) = self.find_offset(account) {
            return Some(&mut self.assets[asset].balances[offset]);
        }
        let initial = self.get_initial_system_balance(account)?;
        Some(self.system_balances.entry(account).or_insert(initial))
    }

    /// Returns the number of ordinary accounts of each asset that has had any.
    pub fn get_counts(&self) -> impl Iterator<Item = (AssetId, u64)> {
        let counts = (FIRST_ASSET..=AssetId::MAX)
            .zip(&self.assets)
            .map(|(asset, it)| (asset, it.balances.len() as u64));
        counts.filter(|&(_, count)| count > 0)
    }

    pub fn get_count(&self, asset: AssetId) -> u64 {
        self.assets.get(usize::from(asset)).map_or(0, |accounts| accounts.balances.len() as u64)
    }

    /// Returns the accounts of `asset` in order of creation, after the `skipped_count` oldest.
    pub fn get_ids(&self, asset: AssetId, skipped_count: usize) -> impl Iterator<Item = AccountId> {
        let ranges = self.assets.get(usize::from(asset)).map(|it| it.table.get_ranges_by_offset());
        let indexes = ranges.unwrap_or_default().into_iter().flatten().skip(skipped_count);
        indexes.map(move |index| self.get_id(asset, index))
    }

    fn get_id(&self, asset: AssetId, index: u64) -> AccountId {
        get_later_account(asset, index, self.shard, self.shard_count)
    }

    fn get_accounts_mut(&mut self, asset: AssetId) -> &mut AssetAccounts {
        while self.assets.len() <= usize::from(asset) {
            self.assets.push(AssetAccounts { table: AccountTable::new(0), balances: Vec::new() });
        }
        &mut self.assets[usize::from(asset)]
    }

    /// `recovery_index` is the index that the latest recovery has skipped to in the first asset.
    pub fn create_account(&mut self, asset: AssetId, recovery_index: u64) -> AccountId {
        let accounts = self.get_accounts_mut(asset);
        let index = accounts.table.get_end().max(recovery_index / RECOVERY_INDEX_DIVISOR);
        accounts.insert(index);
        self.get_id(asset, index)
    }

    /// Creates the missing `account` of this shard. Returns false if no account can have that id.
    pub fn recreate_account(&mut self, account: AccountId) -> bool {
        let index = find_later_account_index(account, self.shard_count);
        index.map(|index| self.get_accounts_mut(get_asset(account)).insert(index)).is_some()
    }

    /// Returns `None` if there is no ordinary account.
    pub fn to_sets(&self) -> Option<AssetAccountSets> {
        let get_set = |(asset, _)| (asset, self.assets[usize::from(asset)].table.to_set());
        let sets = Vec::from_iter(self.get_counts().map(get_set));
        (!sets.is_empty()).then_some(AssetAccountSets(sets))
    }

    /// Returns the supply, the fees and the available balances of each asset that has any.
    pub fn sum_balances(&self) -> BTreeMap<AssetId, AssetTotals> {
        let mut totals = BTreeMap::<_, AssetTotals>::new();
        for (asset, _) in self.get_counts() {
            let balances = self.assets[usize::from(asset)].balances.iter();
            totals.entry(asset).or_default().balances = balances.map(|&it| u128::from(it)).sum();
        }
        for (&account, &balance) in &self.system_balances {
            let totals = totals.entry(get_asset(account)).or_default();
            match is_issuer_account(account) {
                true => totals.supply = i128::from(SUPPLY_MAX) - i128::from(balance),
                false => totals.fees = balance.into(),
            }
        }
        totals
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        encode_value(&(&self.system_balances, self.assets.len() as AssetId), output);
        for AssetAccounts { table, balances, .. } in &self.assets {
            encode_value(&table.get_ranges_by_offset(), output);
            ColumnWriter::new(output).write_slice(balances);
        }
    }

    /// Replaces the empty state with what [`Self::encode`] wrote.
    pub fn restore(&mut self, input: &mut StreamInput) -> Result<(), DecodeError> {
        let asset_count: AssetId;
        (self.system_balances, asset_count) = take_value(input)?;
        for asset in 0..asset_count {
            let ranges: Vec<Range<u64>> = take_value(input)?;
            let accounts = self.get_accounts_mut(asset);
            for index in ranges.into_iter().flatten() {
                let is_full = accounts.balances.len() as u64 > 2 * ACCOUNTS_PER_SHARD_MAX;
                if is_full
                    || index >> ASSET_ID_BITS > 0
                    || accounts.table.get_offset(index).is_some()
                {
                    return Err(DecodeError(format!("asset {asset} cannot have index {index}")));
                }
                accounts.insert(index);
            }
            let count = accounts.balances.len();
            Column::read(input, count)?.unpack(0..count, &mut accounts.balances);
        }
        Ok(())
    }
}

impl AssetAccounts {
    fn insert(&mut self, index: u64) {
        self.table.insert(index, self.balances.len());
        self.balances.push(0);
    }
}
