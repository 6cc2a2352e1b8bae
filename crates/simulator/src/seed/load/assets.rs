//! Adds two assets to a run, moves some of its transfers to their accounts, and raises the spending
//! limits of some of those. It has its own generator.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{
    AccountGroup, AccountId, AccountKey, Amount, Asset, AssetId, CLUSTER_MAP_SHARD, ClusterMap,
    DebitLimits, DetailedTransfer, FIRST_ASSET, ISSUER_ACCOUNT, LATER_ASSET_STRIDE, LedgerConfig,
    LedgerOperation, NewAccount, Operation, Response, ShardId, Transfer, TransferId, Wait,
    get_asset, get_asset_fee_account, get_issuer_account, get_shard, is_system_account,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::Load;
use crate::checker::{ASSET_COUNT, LATER_FEE_CEILINGS, get_limit_period};
use crate::harness::{Call, Harness, create_transfer_operation};
use crate::seed::pick;
use crate::violation::Verdict;

const SETUP_TIMEOUT: Duration = Duration::from_secs(60);

/// Per asset and shard. The first has a limit.
const INITIAL_ACCOUNT_COUNT: usize = 3;

/// A limit is this multiple of its version.
const LIMIT_STEP: Amount = 200;

/// A flood is drawn only up to this quota, which keeps it short.
const FLOOD_QUOTA_MAX: u64 = 8;
const FLOOD_BLOCKS: u32 = 7;

pub struct AssetLoad {
    config: LedgerConfig,
    /// Of the next transfers. The legs of a split need the same one.
    asset: AssetId,
    accounts: BTreeMap<(AssetId, ShardId), Vec<AccountId>>,
    /// As the latest responses have shown them.
    limit_versions: BTreeMap<AccountId, u64>,
    created_count: u32,
    rng: StdRng,
}

/// Lower seeds keep their load of one asset.
pub const fn has_assets(seed: u64) -> bool {
    seed >= 2_000 && seed % 5 < 2
}

impl Load {
    /// Creates the assets, and their first accounts with limits and money.
    pub fn set_up_assets(&mut self, harness: &mut Harness, seed: u64) -> Verdict {
        let mut load = AssetLoad {
            config: self.config,
            asset: FIRST_ASSET,
            accounts: BTreeMap::new(),
            limit_versions: BTreeMap::new(),
            created_count: 0,
            rng: StdRng::seed_from_u64(seed ^ 0xA55E7),
        };
        let mut map = ClusterMap::clone(harness.cluster.get_map());
        map.version += 1;
        for fee_ceiling in LATER_FEE_CEILINGS {
            let asset = Asset { code: format!("A{fee_ceiling}"), decimals: 0, fee_ceiling };
            map.add_asset(&asset).expect("there are few assets");
        }
        let update = (CLUSTER_MAP_SHARD, Operation::UpdateClusterMap(Arc::new(map)));
        harness.execute_all(vec![update], SETUP_TIMEOUT, Call::is_answered)?;

        let shards = 0..self.config.shard_count;
        let creations = shards.flat_map(|shard| (1..ASSET_COUNT).map(move |asset| (asset, shard)));
        let creations = creations.map(|key| load.create_accounts(key, INITIAL_ACCOUNT_COUNT));
        for call in harness.execute_all(creations.collect(), SETUP_TIMEOUT, Call::is_answered)? {
            load.complete_call(&call);
        }
        let limits = load.accounts.values().map(|accounts| load.raise_limit(accounts[0], 0));
        for call in harness.execute_all(limits.collect(), SETUP_TIMEOUT, Call::is_answered)? {
            load.complete_call(&call);
        }
        let create_mint = |&to: &AccountId| Transfer {
            id: TransferId::from_u64_pair(u64::MAX, to),
            from: get_issuer_account(get_asset(to)),
            to,
            amount: self.config.initial_balance,
            max_fee: u64::MAX,
        };
        let mints = load.accounts.values().flatten().map(create_mint).collect();
        let operation = create_transfer_operation(mints, Wait::Credited);
        let shard = get_shard(ISSUER_ACCOUNT, self.config.shard_count);
        harness.execute_all(vec![(shard, operation)], SETUP_TIMEOUT, Call::is_settled)?;
        self.assets = Some(load);
        Ok(())
    }
}

impl AssetLoad {
    pub fn draw_asset(&mut self) {
        self.asset = self.rng.random_range(0..ASSET_COUNT);
    }

    /// Takes a transfer of the first asset, and returns one of the current asset between the same
    /// shards. Some mix two assets.
    pub fn convert_transfer(&mut self, transfer: Transfer) -> Transfer {
        let is_mixed = self.rng.random_ratio(1, 40);
        let payee_asset = (self.asset + u8::from(is_mixed)) % ASSET_COUNT;
        Transfer {
            from: self.convert_account(transfer.from, self.asset),
            to: self.convert_account(transfer.to, payee_asset),
            ..transfer
        }
    }

    /// Makes some of the payments without legs seizures, which need the assets' cluster version.
    pub fn draw_seizure(&mut self, payment: DetailedTransfer) -> DetailedTransfer {
        let is_seizure = payment.details.legs.is_empty() && self.rng.random();
        if is_seizure { payment.into_seizure() } else { payment }
    }

    pub fn draw_operation(&mut self) -> Option<(ShardId, Operation)> {
        let asset = self.rng.random_range(1..ASSET_COUNT);
        let key = (asset, self.rng.random_range(0..self.config.shard_count));
        let account = self.accounts[&key][0];
        match self.rng.random_range(0..40) {
            0 => Some(self.create_accounts(key, 1)),
            1..4 => Some(self.raise_limit(account, self.limit_versions[&account])),
            _ => None,
        }
    }

    /// Sometimes returns the operations of a flood of low bids, each with its delay. In one of its
    /// blocks a limited payer sends high bids, which may exceed the window, its balance or its limit.
    pub fn draw_flood(&mut self) -> Vec<(Duration, (ShardId, Operation))> {
        let LedgerConfig { shard_count, receipt_quota: quota, .. } = self.config;
        if shard_count == 1 || quota > FLOOD_QUOTA_MAX || !self.rng.random_ratio(1, 50) {
            return Vec::new();
        }
        let rng = &mut self.rng;
        let (asset, source) = (rng.random_range(1..ASSET_COUNT), rng.random_range(0..shard_count));
        let destination = (source + rng.random_range(1..shard_count)) % shard_count;
        let (payers, to) =
            (&self.accounts[&(asset, source)], self.accounts[&(asset, destination)][1]);
        let bid_step = LATER_FEE_CEILINGS[usize::from(asset) - 1].min(21_000) / 7;
        let high_block = rng.random_range(3..FLOOD_BLOCKS - 1);
        // A destination tolerates an excess of 16 as noise.
        let low_bids = (0..FLOOD_BLOCKS).map(|block| (block, quota + 12, payers[1], 1, 1));
        let high_bids = [
            // These can fill an auction, so that the limited payer's bids reach their last one.
            (high_block, rng.random_range(1..=quota * 3 / 2), payers[2], 1, 7 * bid_step),
            (
                high_block,
                rng.random_range(1..=3 * quota + 2),
                payers[0],
                rng.random_range(LIMIT_STEP / (quota + 1)..LIMIT_STEP),
                rng.random_range(4..7) * bid_step,
            ),
        ];
        let create_batch = |(block, count, from, amount, max_fee)| {
            let create_bid =
                |_| Transfer { id: TransferId::from_u128(rng.random()), from, to, amount, max_fee };
            let bids = (0..count).map(create_bid).collect();
            let delay = self.config.get_block_interval() * block;
            (delay, (source, create_transfer_operation(bids, Wait::Saved)))
        };
        let mut operations = Vec::from_iter(low_bids.chain(high_bids).map(create_batch));
        let raise = self.raise_limit(payers[0], self.limit_versions[&payers[0]]);
        operations.push((self.config.get_block_interval() * (high_block - 1), raise));
        operations
    }

    /// Returns false unless the call has created accounts or set a limit for this load.
    pub fn complete_call(&mut self, call: &Call) -> bool {
        let Operation::Ledger(operation) = &call.operation else { return false };
        match (operation, &call.responses[..]) {
            (
                LedgerOperation::CreateGroupAccounts { accounts },
                [Response::AccountsCreated(ids)],
            ) => {
                let known = self.accounts.entry((accounts[0].asset, call.shard)).or_default();
                known.extend(ids.iter().map(|created| created.id));
            }
            (&LedgerOperation::SetLimits { account, version, .. }, [Response::Limits(_)]) => {
                let known = self.limit_versions.entry(account).or_default();
                *known = (version + 1).max(*known);
            }
            // Neither a conflict nor an account that a recovery has lost ends with a resend.
            (LedgerOperation::SetLimits { .. }, _) => {}
            _ => return false,
        }
        true
    }

    fn convert_account(&mut self, account: AccountId, asset: AssetId) -> AccountId {
        let shard = get_shard(account, self.config.shard_count);
        match account {
            _ if asset == FIRST_ASSET => account,
            ISSUER_ACCOUNT => get_issuer_account(asset),
            _ if is_system_account(account) => get_asset_fee_account(asset, shard),
            _ => {
                let accounts = &self.accounts[&(asset, shard)];
                let (known, last) = (
                    *accounts.choose(&mut self.rng).expect("it has some"),
                    accounts[accounts.len() - 1],
                );
                // The next id is of an account that is created during the run, or never.
                let next = last + LATER_ASSET_STRIDE * u64::from(self.config.shard_count);
                pick(&mut self.rng, &[accounts[0], known, known, known, known, known, last, next])
            }
        }
    }

    fn create_accounts(
        &mut self,
        (asset, shard): (AssetId, ShardId),
        count: usize,
    ) -> (ShardId, Operation) {
        let create_account = |_| {
            self.created_count += 1;
            let external_id = format!("house-{}", self.created_count);
            NewAccount {
                key: AccountKey { group: Some(AccountGroup::House(shard)), external_id },
                asset,
            }
        };
        let accounts = (0..count).map(create_account).collect();
        (shard, Operation::Ledger(LedgerOperation::CreateGroupAccounts { accounts }))
    }

    fn raise_limit(&self, account: AccountId, version: u64) -> (ShardId, Operation) {
        let mut limits = DebitLimits::default();
        limits.0[get_limit_period(account) as usize] = Some((version + 1) * LIMIT_STEP);
        let operation = LedgerOperation::SetLimits { account, version, limits };
        (get_shard(account, self.config.shard_count), Operation::Ledger(operation))
    }
}
