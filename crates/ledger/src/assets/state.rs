//! What a shard stores of each later asset, besides its accounts.

use std::collections::BTreeMap;
use std::sync::Arc;

use bursa_protocol::wire::{DecodeError, StreamInput, encode_value, take_value};
use bursa_protocol::*;
use serde::{Deserialize, Serialize};

use crate::accounts::PeerAssetAccounts;
use crate::entry::{AccountUpdate, Header};
use crate::ledger::Ledger;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Assets {
    /// Of the assets from 1 on that the shard has learned from the cluster map.
    pub fee_ceilings: Vec<Amount>,
    /// What their recovery accounts have paid on this shard.
    pub recovery_adjustments: BTreeMap<AssetId, i128>,
    /// A snapshot has them in a section of their own.
    #[serde(skip)]
    pub peer_accounts: PeerAssetAccounts,
}

/// The later assets of the newest cluster map that the leader has seen.
#[derive(Clone, Debug, Default)]
pub struct AnnouncedAssets {
    map_version: u64,
    fee_ceilings: Vec<Amount>,
}

impl AnnouncedAssets {
    pub fn update(&mut self, map: &ClusterMap) {
        if std::mem::replace(&mut self.map_version, map.version) != map.version {
            let assets = map.get_asset_list().later_assets;
            self.fee_ceilings = assets.iter().map(|asset| asset.fee_ceiling).collect();
        }
    }

    /// Has the entry add the assets that `ledger` lacks. That makes it a barrier.
    pub fn plan_entry(&self, ledger: &Ledger, header: &mut Header) {
        if ledger.accounts.later.has_system_accounts {
            let missing = self.fee_ceilings.iter().skip(ledger.assets.fee_ceilings.len());
            let updates = missing.map(|&fee_ceiling| AccountUpdate::AddAsset { fee_ceiling });
            header.account_updates.extend(updates);
        }
    }
}

impl Ledger {
    /// Returns the fee ceiling of an asset, or `None` until the shard has learned it.
    #[cold]
    pub(crate) fn find_later_fee_ceiling(&self, asset: AssetId) -> Option<Amount> {
        self.assets.fee_ceilings.get(usize::from(asset).checked_sub(1)?).copied()
    }

    pub(crate) fn get_recovery_adjustment(&self, asset: AssetId) -> i128 {
        match asset {
            FIRST_ASSET => self.audit.recovery_adjustment,
            _ => self.assets.recovery_adjustments.get(&asset).copied().unwrap_or(0),
        }
    }

    /// `record` is a shortfall or a repayment.
    pub(crate) fn add_recovery_adjustment(&mut self, record: &Record) {
        *match get_asset(record.to) {
            FIRST_ASSET => &mut self.audit.recovery_adjustment,
            asset => self.assets.recovery_adjustments.entry(asset).or_default(),
        } += record.get_recovery_adjustment();
    }

    pub(crate) fn encode_assets(&self, output: &mut Vec<u8>) {
        self.accounts.later.encode(output);
        let capture = &self.audit.capture.later_assets;
        encode_value(&(&self.assets, &self.accounts.groups, capture), output);
    }

    pub(crate) fn decode_assets(&mut self, input: &mut StreamInput) -> Result<(), DecodeError> {
        self.accounts.later.restore(input)?;
        let capture = &mut Arc::make_mut(&mut self.audit.capture).later_assets;
        (self.assets, self.accounts.groups, *capture) = take_value(input)?;
        Ok(())
    }
}
