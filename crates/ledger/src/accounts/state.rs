//! The accounts of one shard.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bursa_protocol::columns::{Column, ColumnWriter};
use bursa_protocol::wire::{DecodeError, RopeBuilder, StreamInput, encode_value, take_value};
use bursa_protocol::*;
use prefetch_index::prefetch_index;

use super::AccountSet;
use super::account_table::AccountTable;
use super::group_index::GroupIndex;
use super::later_assets::LaterAssets;

/// Balances are preloaded for this many transfers at a time, so that they stay in the L1 cache.
pub const PRELOAD_LENGTH: usize = 64;

/// The table, the balances and the counts are of the first asset, unless they name another.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Accounts {
    shard: ShardId,
    shard_count: u32,
    table: AccountTable,
    /// The available balances, so that a debit needs no look at holds. Indexed by the offsets of
    /// `table`.
    balances: Vec<Amount>,
    pub fee_balance: Amount,
    /// Zero except on the issuer's shard.
    issuer_balance: Amount,
    frozen: BTreeSet<AccountId>,
    /// Relative to [`Self::get_version_base`]. Omits those that are zero.
    pub freeze_versions: BTreeMap<AccountId, u64>,
    /// Shared, so that a clone for a snapshot copies no strings.
    created: Arc<CreatedAccounts>,
    pub groups: Arc<GroupIndex>,
    pub later: LaterAssets,
}

/// The number of a shard's accounts of each asset.
#[derive(Clone, Debug)]
pub struct AccountCounts(BTreeMap<AssetId, u64>);

/// The accounts that were created after genesis. They follow the genesis accounts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct CreatedAccounts {
    external_ids: Vec<Option<Arc<str>>>,
    by_external_id: BTreeMap<Arc<str>, AccountId>,
    id_paddings: BTreeSet<IdPadding>,
}

/// Returns how many accounts `shard` has at genesis.
pub fn get_genesis_count(config: &LedgerConfig, shard: ShardId) -> u64 {
    config.account_count.saturating_sub(shard.into()).div_ceil(config.shard_count.into())
}

impl Accounts {
    pub fn new(config: &LedgerConfig, shard: ShardId) -> Self {
        let genesis_count = get_genesis_count(config, shard);
        let has_issuer = get_shard(ISSUER_ACCOUNT, config.shard_count) == shard;
        Self {
            shard,
            shard_count: config.shard_count,
            table: AccountTable::new(genesis_count),
            balances: vec![config.initial_balance; genesis_count as usize],
            fee_balance: 0,
            issuer_balance: if has_issuer { config.get_genesis_balance(ISSUER_ACCOUNT) } else { 0 },
            frozen: BTreeSet::new(),
            freeze_versions: BTreeMap::new(),
            created: Arc::default(),
            groups: Arc::default(),
            later: LaterAssets::new(shard, config.shard_count),
        }
    }

    pub fn get_balances(&self) -> &[Amount] {
        &self.balances
    }

    /// Returns the accounts in order of creation, after the `skipped_count` oldest.
    pub fn get_ids(&self, skipped_count: usize) -> impl Iterator<Item = AccountId> {
        let indexes = self.table.get_ranges_by_offset().into_iter().flatten().skip(skipped_count);
        indexes.map(|index| index * u64::from(self.shard_count) + u64::from(self.shard))
    }

    pub fn get_count(&self) -> u64 {
        self.balances.len() as u64
    }

    pub fn get_asset_count(&self, asset: AssetId) -> u64 {
        if asset == FIRST_ASSET { self.get_count() } else { self.later.get_count(asset) }
    }

    pub fn get_counts(&self) -> AccountCounts {
        AccountCounts(self.later.get_counts().chain([(FIRST_ASSET, self.get_count())]).collect())
    }

    pub fn get_total_count(&self) -> u64 {
        self.get_count() + self.later.get_counts().map(|(_, count)| count).sum::<u64>()
    }

    /// Returns the index of the next new account. An index is `id / shard_count`.
    pub fn get_index_end(&self) -> u64 {
        self.table.get_end()
    }

    pub fn skip_to(&mut self, index: u64) {
        self.table.skip_to(index);
    }

    pub fn to_set(&self) -> AccountSet {
        self.table.to_set()
    }

    /// Returns the available balance, or `None` unless `account` exists on this shard.
    #[inline(always)]
    pub fn get_balance(&self, account: AccountId) -> Option<Amount> {
        match self.get_offset(account) {
            Some(offset) => Some(self.balances[offset]),
            None => self.get_other_balance(account),
        }
    }

    #[inline(always)]
    pub fn get_balance_mut(&mut self, account: AccountId) -> Option<&mut Amount> {
        match self.get_offset(account) {
            Some(offset) => Some(&mut self.balances[offset]),
            None => self.get_other_balance_mut(account),
        }
    }

    /// For an account outside `table`. Not inlined, so that its callers are small enough to be.
    #[inline(never)]
    fn get_other_balance(&self, account: AccountId) -> Option<Amount> {
        if account == get_fee_account(self.shard) {
            Some(self.fee_balance)
        } else if self.is_own_issuer(account) {
            Some(self.issuer_balance)
        } else {
            self.later.get_balance(account)
        }
    }

    #[inline(never)]
    fn get_other_balance_mut(&mut self, account: AccountId) -> Option<&mut Amount> {
        if account == get_fee_account(self.shard) {
            Some(&mut self.fee_balance)
        } else if self.is_own_issuer(account) {
            Some(&mut self.issuer_balance)
        } else {
            self.later.get_balance_mut(account)
        }
    }

    /// Loads the balances of this shard's `accounts` into the CPU cache. The loads are independent, so
    /// their misses overlap, which they cannot in the long loops that use the balances.
    #[inline]
    pub fn preload_balances(&self, accounts: impl Iterator<Item = AccountId>) {
        accounts.for_each(|account| {
            let (index, shard) = split_account(account, self.shard_count);
            // Multiplying keeps the unpredictable test for this shard from becoming a branch.
            prefetch_index(&self.balances, (index * u64::from(shard == self.shard)) as usize);
        });
    }

    #[inline(always)]
    fn get_offset(&self, account: AccountId) -> Option<usize> {
        let (index, shard) = split_account(account, self.shard_count);
        if shard == self.shard { self.table.get_offset(index) } else { None }
    }

    fn is_own_issuer(&self, account: AccountId) -> bool {
        account == ISSUER_ACCOUNT && get_shard(account, self.shard_count) == self.shard
    }

    /// Returns [`AuditCapture::supply`].
    pub fn get_supply(&self) -> Amount {
        self.get_balance(ISSUER_ACCOUNT).map_or(0, |balance| SUPPLY_MAX.wrapping_sub(balance))
    }

    #[inline]
    pub fn is_frozen(&self, account: AccountId) -> bool {
        self.frozen.contains(&account)
    }

    /// Versions count from the account id that the latest recovery skipped to, so that a delayed
    /// request with a version of the lost state does not match.
    pub fn get_version_base(&self) -> u64 {
        self.table.get_last_gap_end() * u64::from(self.shard_count)
    }

    pub fn get_freeze_version(&self, account: AccountId) -> u64 {
        self.get_version_base()
            .wrapping_add(self.freeze_versions.get(&account).copied().unwrap_or(0))
    }

    pub fn advance_freeze_version(&mut self, account: AccountId) {
        let version = self.freeze_versions.entry(account).or_default();
        *version = version.wrapping_add(1);
    }

    pub fn set_frozen(&mut self, account: AccountId, is_frozen: bool) {
        if is_frozen {
            self.frozen.insert(account);
        } else {
            self.frozen.remove(&account);
        }
    }

    /// Finds the account that is in the group of its own `external_id`.
    pub fn find_account(&self, external_id: &str) -> Option<AccountId> {
        self.find_member(AccountGroup::Named(external_id), external_id)
    }

    pub fn find_member(&self, group: AccountGroup<&str>, external_id: &str) -> Option<AccountId> {
        let is_own_group = group == AccountGroup::Named(external_id);
        let found = is_own_group.then(|| self.created.by_external_id.get(external_id)).flatten();
        found.copied().or_else(|| self.groups.find_account(group, external_id))
    }

    pub fn get_members(&self, group: AccountGroup<&str>) -> impl Iterator<Item = AccountId> {
        let founder = match group {
            AccountGroup::Named(name) => self.created.by_external_id.get(name).copied(),
            AccountGroup::House(_) => None,
        };
        founder.into_iter().chain(self.groups.get_members(group))
    }

    pub fn get_id_paddings(&self) -> Vec<IdPadding> {
        self.created.id_paddings.union(&self.groups.id_paddings).copied().collect()
    }

    /// Returns the group and the external id of `account`, if it was created with one.
    pub fn get_key(&self, account: AccountId) -> Option<(AccountGroup<&str>, &str)> {
        let genesis_count = self.balances.len() - self.created.external_ids.len();
        let position = self.get_offset(account).and_then(|it| it.checked_sub(genesis_count));
        match position.and_then(|position| self.created.external_ids[position].as_deref()) {
            Some(external_id) => Some((AccountGroup::Named(external_id), external_id)),
            None => self.groups.get_key(account, self.shard),
        }
    }

    /// Returns `None` for a system account, and for one without an external id.
    pub fn get_group(&self, account: AccountId) -> Option<AccountGroup<&str>> {
        self.get_key(account).map(|(group, _)| group)
    }

    pub fn create_account(&mut self, external_id: Option<&str>) -> AccountId {
        self.insert_account(self.get_index_end(), external_id)
    }

    pub fn create_member(&mut self, NewAccount { key, asset }: &NewAccount) -> AccountId {
        let account = match *asset {
            FIRST_ASSET => self.create_account(None),
            asset => self.later.create_account(asset, self.table.get_last_gap_end()),
        };
        self.insert_key(account, key);
        account
    }

    /// `account` must have no key, and `key` no account.
    pub fn insert_key(&mut self, account: AccountId, key: &AccountKey) {
        Arc::make_mut(&mut self.groups).insert(account, key.get_group(), &key.external_id);
    }

    /// Creates the missing `account` of this shard without a key. Returns false if no account can
    /// have that id.
    pub fn recreate_account(&mut self, account: AccountId) -> bool {
        if account >= FIRST_ASSET_ID_END {
            return get_asset(account) != FIRST_ASSET && self.later.recreate_account(account);
        }
        self.insert_account(split_account(account, self.shard_count).0, None);
        true
    }

    /// Removes the keys of the accounts that were created after `kept_counts`, and returns the
    /// accounts that had one.
    pub fn remove_keys(&mut self, AccountCounts(kept_counts): &AccountCounts) -> Vec<AccountId> {
        let get_kept_count = |asset| kept_counts.get(&asset).map_or(0, |&count| count as usize);
        let mut uncertain = Vec::from_iter(self.get_ids(get_kept_count(FIRST_ASSET)));
        let mut accounts = self.remove_external_ids(uncertain.len());
        for (asset, _) in self.later.get_counts() {
            uncertain.extend(self.later.get_ids(asset, get_kept_count(asset)));
        }
        accounts.extend(Arc::make_mut(&mut self.groups).remove(uncertain.into_iter()));
        accounts
    }

    /// Removes the external ids of the newest `removed_count` accounts.
    fn remove_external_ids(&mut self, removed_count: usize) -> Vec<AccountId> {
        if removed_count == 0 {
            return Vec::new();
        }
        let created = Arc::make_mut(&mut self.created);
        let removed = created.external_ids.iter_mut().rev().take(removed_count);
        let removed = removed.rev().filter_map(|key| created.by_external_id.remove(&key.take()?));
        let accounts = removed.collect();
        let keys = created.by_external_id.keys();
        created.id_paddings = keys.filter_map(|key| IdPadding::from_external_id(key)).collect();
        accounts
    }

    fn insert_account(&mut self, index: u64, external_id: Option<&str>) -> AccountId {
        let account = index * u64::from(self.shard_count) + u64::from(self.shard);
        self.table.insert(index, self.balances.len());
        self.balances.push(0);
        let created = Arc::make_mut(&mut self.created);
        created.id_paddings.extend(external_id.and_then(IdPadding::from_external_id));
        let external_id = external_id.map(Arc::<str>::from);
        created.by_external_id.extend(external_id.clone().map(|key| (key, account)));
        created.external_ids.push(external_id);
        account
    }

    pub fn encode(&self, builder: &mut RopeBuilder) {
        let external_ids = &self.created.external_ids;
        let fields = (self.fee_balance, self.issuer_balance, &self.frozen, external_ids);
        builder.encode_value(&fields, std::iter::empty());
        let output = &mut builder.buffer;
        encode_value(&(self.table.get_ranges_by_offset(), self.get_index_end()), output);
        ColumnWriter::new(output).write_slice(&self.balances);
    }

    /// Replaces the genesis state with what [`Self::encode`] wrote in format `version`.
    pub fn restore(&mut self, input: &mut StreamInput, version: u8) -> Result<(), DecodeError> {
        let external_ids: Vec<Option<&str>>;
        (self.fee_balance, self.issuer_balance, self.frozen, external_ids) = take_value(input)?;
        let (ranges, index_end): (Vec<Range<u64>>, u64) = match version {
            1 => (Vec::from_iter(std::iter::once(0..u64::MAX)), 0),
            _ => take_value(input)?,
        };
        let mut indexes = ranges.into_iter().flatten().skip(self.balances.len());
        let index_limit = ACCOUNT_ID_END / u64::from(self.shard_count);
        for external_id in external_ids {
            let is_free =
                |&index: &u64| index < index_limit && self.table.get_offset(index).is_none();
            let Some(index) = indexes.next().filter(is_free) else {
                return Err(DecodeError(format!("account {} has no index", self.get_count())));
            };
            self.insert_account(index, external_id);
        }
        self.skip_to(index_end.min(index_limit));
        let count = self.balances.len();
        Column::read(input, count)?.unpack(0..count, &mut self.balances);
        self.balances.shrink_to_fit();
        Ok(())
    }
}
