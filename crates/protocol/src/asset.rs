//! Assets, and how an account id encodes its asset. See journal/assets.md.
//!
//! | Ids | Accounts |
//! |---|---|
//! | Below 2^52 | Of the first asset |
//! | 2^52 + asset * 2^44, and up to 2^44 more | Of a later asset |
//! | A system account of the first asset + asset * 2^16 | That system account of a later asset |
//!
//! The ids of later assets have 16 digits, and a spreadsheet keeps 15. So only a tenth of them are
//! assigned, such that no rounded id is that of another account.

use crate::{AccountId, Amount, RECOVERY_ACCOUNT, SHARD_COUNT_MAX, ShardId, split_account};

/// An index into the cluster's assets, in order of creation.
pub type AssetId = u8;

/// The asset of the genesis accounts, and of every account from before cluster version 8.
pub const FIRST_ASSET: AssetId = 0;

pub const ASSET_COUNT_MAX: usize = 255;

/// Every ordinary account of the first asset is below this id.
pub const FIRST_ASSET_ID_END: AccountId = 1 << 52;

/// A later asset has 2 to the power of this many ids.
pub const ASSET_ID_BITS: u32 = 44;

/// The distance in `id / shard_count` between consecutive accounts of a later asset on one shard.
pub const LATER_ASSET_STRIDE: u64 = 10;

/// The distance between the system accounts of consecutive assets.
pub(crate) const SYSTEM_ACCOUNT_STRIDE: u64 = 1 << 16;

/// Returns the asset of `account`, whether or not that exists. An id that no account can have is of
/// the first asset.
#[inline(always)]
pub const fn get_asset(account: AccountId) -> AssetId {
    if account < FIRST_ASSET_ID_END { FIRST_ASSET } else { decode_asset(account) }
}

#[cold]
const fn decode_asset(account: AccountId) -> AssetId {
    let asset = match account.checked_sub(RECOVERY_ACCOUNT) {
        Some(offset) if offset % SYSTEM_ACCOUNT_STRIDE <= SHARD_COUNT_MAX as u64 + 1 => {
            offset / SYSTEM_ACCOUNT_STRIDE
        }
        _ => (account - FIRST_ASSET_ID_END) >> ASSET_ID_BITS,
    };
    if asset < ASSET_COUNT_MAX as u64 { asset as AssetId } else { FIRST_ASSET }
}

/// Whether money may move between the two accounts.
#[inline(always)]
pub const fn have_same_asset(left: AccountId, right: AccountId) -> bool {
    (left | right) < FIRST_ASSET_ID_END || get_asset(left) == get_asset(right)
}

/// Returns the id of the account of the later `asset` that has `index` on `shard`.
pub const fn get_later_account(
    asset: AssetId,
    index: u64,
    shard: ShardId,
    shard_count: u32,
) -> AccountId {
    let quotient = get_first_quotient(asset, shard, shard_count) + index * LATER_ASSET_STRIDE;
    quotient * shard_count as u64 + shard as u64
}

/// The inverse of [`get_later_account`]. Returns `None` if no account of a later asset can have this id.
pub fn find_later_account_index(account: AccountId, shard_count: u32) -> Option<u64> {
    let (asset, (quotient, shard)) = (get_asset(account), split_account(account, shard_count));
    let offset = quotient.checked_sub(get_first_quotient(asset, shard, shard_count))?;
    (asset != FIRST_ASSET && account < crate::ACCOUNT_ID_END && offset % LATER_ASSET_STRIDE == 0)
        .then_some(offset / LATER_ASSET_STRIDE)
}

/// Returns `id / shard_count` of the first account of the later `asset` on `shard`.
///
/// A rounded id ends with 0. With a quotient that is a multiple of 10, an id ends like its shard, so
/// only the shards that end with 0 need another. Adding 3 changes their last digit, unless
/// `shard_count` ends with 0 too. Those ids are then over 10 away from every other account's.
const fn get_first_quotient(asset: AssetId, shard: ShardId, shard_count: u32) -> u64 {
    let first_id = FIRST_ASSET_ID_END + ((asset as u64) << ASSET_ID_BITS);
    let quotient = first_id.div_ceil(shard_count as u64).next_multiple_of(LATER_ASSET_STRIDE);
    if shard.is_multiple_of(10) { quotient + 3 } else { quotient }
}

/// Converts between the fees of one asset and prices, in which bids of all assets compare. A price
/// is the fee of the first asset that is the same fraction of its ceiling.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FeeScale {
    /// Zero until the shard has learned of the asset.
    pub fee_ceiling: Amount,
    /// The fee ceiling of the first asset.
    pub price_ceiling: Amount,
}

impl FeeScale {
    /// Returns the highest price that `fee_max` pays.
    #[inline(always)]
    pub fn to_price(self, fee_max: Amount) -> Amount {
        let fee = fee_max.min(self.fee_ceiling);
        // Both ceilings fit in 32 bits.
        if self.is_identity() { fee } else { fee * self.price_ceiling / self.fee_ceiling.max(1) }
    }

    /// Returns the lowest fee that pays `price`.
    #[inline(always)]
    pub fn to_fee(self, price: Amount) -> Amount {
        match self.is_identity() {
            true => price,
            false => {
                (price.min(self.price_ceiling) * self.fee_ceiling).div_ceil(self.price_ceiling)
            }
        }
    }

    #[inline(always)]
    fn is_identity(self) -> bool {
        self.fee_ceiling == self.price_ceiling
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::*;

    proptest! {
        #[test]
        fn every_account_of_an_asset_decodes_to_it(
            asset in 1..ASSET_COUNT_MAX as AssetId,
            shard_count in 1..=SHARD_COUNT_MAX,
            seed: u64,
        ) {
            let shard = seed as u32 % shard_count;
            let index_count = (1 << ASSET_ID_BITS) / u64::from(shard_count) / LATER_ASSET_STRIDE - 2;
            for index in [0, seed % index_count, index_count - 1] {
                let account = get_later_account(asset, index, shard, shard_count);
                prop_assert_eq!(find_later_account_index(account, shard_count), Some(index));
                prop_assert!(account < ACCOUNT_ID_END && !is_system_account(account));
                prop_assert_eq!((get_asset(account), get_shard(account, shard_count)), (asset, shard));
            }
            let (issuer, fees) = (get_issuer_account(asset), get_asset_fee_account(asset, shard));
            let accounts = [get_recovery_account(asset), issuer, fees];
            prop_assert_eq!(accounts.map(get_asset), [asset; 3]);
            prop_assert_eq!(accounts.map(is_system_account), [false, true, true]);
            prop_assert_eq!(accounts.map(is_issuer_account), [false, true, false]);
            prop_assert_eq!(accounts.map(is_recovery_account), [true, false, false]);
            prop_assert_eq!([issuer, fees].map(|id| get_shard(id, shard_count)), [0, shard]);
        }

        #[test]
        fn a_bid_pays_every_price_up_to_its_own_and_the_quoted_fee_wins(
            fee_ceiling in prop_oneof![1..50_u64, 1..=u64::from(u32::MAX)],
            price_ceiling in prop_oneof![1..50_u64, 1..=u64::from(u32::MAX)],
            seed: u64,
        ) {
            let scale = FeeScale { fee_ceiling, price_ceiling };
            let (fee_max, price) = (seed % (2 * fee_ceiling), seed % (price_ceiling + 1));
            prop_assert!(scale.to_fee(scale.to_price(fee_max)) <= fee_max.min(fee_ceiling));
            prop_assert!(scale.to_price(scale.to_fee(price)) >= price);
            prop_assert_eq!(scale.to_price(fee_ceiling), price_ceiling);
        }
    }

    #[test]
    fn no_rounded_id_is_that_of_another_account() {
        for shard_count in 1..=SHARD_COUNT_MAX {
            let asset = (shard_count % 254 + 1) as AssetId;
            // The last digit of an id does not depend on its index.
            for account in (0..shard_count).map(|it| get_later_account(asset, 1, it, shard_count)) {
                for rounded in [account / 10 * 10, account.next_multiple_of(10)] {
                    let index = find_later_account_index(rounded, shard_count);
                    assert_eq!(index.is_some(), rounded == account, "{account} of {shard_count}");
                }
            }
        }
    }

    #[test]
    fn ids_from_before_assets_and_unusable_ids_are_of_the_first_asset() {
        let system_accounts = [RECOVERY_ACCOUNT, ISSUER_ACCOUNT, get_fee_account(4095)];
        let unusable_ids = [1 << 52, ACCOUNT_ID_END - 1, ACCOUNT_ID_END, get_fee_account(4096)];
        for account in [0, 1 << 50, u64::MAX].into_iter().chain(system_accounts).chain(unusable_ids)
        {
            assert_eq!(get_asset(account), FIRST_ASSET, "account {account}");
            assert_eq!(find_later_account_index(account, 1), None, "account {account}");
        }
    }
}
