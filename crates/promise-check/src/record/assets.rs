//! The asset of an account id, and the periods of spending limits.

use serde::{Deserialize, Serialize};

use super::{AccountId, ISSUER};

/// 0 is the first asset.
pub type AssetId = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LimitPeriod {
    Day,
    Month,
}

const FIRST_ASSET_ID_END: AccountId = 1 << 52;
const IDS_PER_ASSET: AccountId = 1 << 44;
pub(super) const SYSTEM_IDS_PER_ASSET: AccountId = 1 << 16;

pub fn compute_asset(account: AccountId) -> AssetId {
    // An asset's recovery account precedes its issuer.
    match account.checked_sub(ISSUER - 1) {
        Some(offset) => offset / SYSTEM_IDS_PER_ASSET,
        None => account.saturating_sub(FIRST_ASSET_ID_END) / IDS_PER_ASSET,
    }
}

pub const fn compute_issuer(asset: AssetId) -> AccountId {
    ISSUER + asset * SYSTEM_IDS_PER_ASSET
}

pub fn is_issuer(account: AccountId) -> bool {
    account == compute_issuer(compute_asset(account))
}
