//! Creating and finding assets.

use std::sync::Arc;

use bursa_protocol::{
    AccountId, Amount, Asset, AssetId, ClusterMap, ClusterVersion, find_asset, get_asset,
};

use crate::cluster::Reversibility;
use crate::{Client, ClientError};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CreatedAsset {
    pub id: AssetId,
    /// If `replayed`, its fields may differ from the requested ones.
    pub asset: Asset,
    /// The code already had this asset.
    pub replayed: bool,
}

impl Client {
    /// Returns the cached assets, indexed by id. The newest may be missing.
    pub fn get_assets(&self) -> Arc<[Asset]> {
        self.router.pool.get_assets()
    }

    /// Returns every asset, indexed by id.
    pub async fn fetch_assets(&self) -> Result<Arc<[Asset]>, ClientError> {
        self.fetch_map().await.map(|_| self.get_assets())
    }

    /// Returns the assets, indexed by id. They include those of `accounts` that exist.
    pub async fn load_assets(
        &self,
        accounts: impl IntoIterator<Item = AccountId>,
    ) -> Result<Arc<[Asset]>, ClientError> {
        let (last_asset, assets) = (accounts.into_iter().map(get_asset).max(), self.get_assets());
        match last_asset.is_none_or(|asset| usize::from(asset) < assets.len()) {
            true => Ok(assets),
            // Boxed, since the callers are on the path of every read.
            false => Box::pin(self.fetch_assets()).await,
        }
    }

    /// Returns the asset that has `code`, whatever the case of its letters.
    pub async fn find_asset(&self, code: &str) -> Result<Option<AssetId>, ClientError> {
        match find_asset(&self.get_assets(), code) {
            Some(id) => Ok(Some(id)),
            None => Ok(find_asset(&self.fetch_assets().await?, code)),
        }
    }

    /// Creates `asset`, unless its code has one. Needs an admin token.
    pub async fn create_asset(&self, asset: &Asset) -> Result<CreatedAsset, ClientError> {
        asset.validate().map_err(|(field, message)| {
            ClientError::from_invalid_argument(format!("{field} {message}"))
        })?;
        let mut map = self.fetch_admin_map().await?;
        ClusterVersion(8).require_active(map.cluster_version)?;
        let replayed = find_asset(&map.get_assets(), &asset.code).is_some();
        if !replayed {
            let add_asset = |map: &mut ClusterMap| map.add_asset(asset).map(drop);
            map = self.commit_map_change(map, Reversibility::Irreversible, add_asset).await?;
        }
        let mut assets = map.get_assets();
        let id = find_asset(&assets, &asset.code).expect("the map has the asset");
        Ok(CreatedAsset { id, asset: assets.swap_remove(id.into()), replayed })
    }
}

impl CreatedAsset {
    /// Returns a requested field that the asset does not have, and a message about it.
    pub fn find_conflict(
        &self,
        decimals: u8,
        fee_ceiling: Option<Amount>,
    ) -> Option<(&'static str, String)> {
        let fields = [
            ("decimals", Some(decimals.into()), self.asset.decimals.into()),
            ("fee_ceiling", fee_ceiling, self.asset.fee_ceiling),
        ];
        let (field, _, actual) = fields
            .into_iter()
            .find(|(_, requested, actual)| requested.is_some_and(|it| it != *actual))?;
        Some((field, format!("asset {} exists with {field} {actual}", self.asset.code)))
    }
}
