//! The cluster's assets, which are part of its map. An asset never changes, and is never removed.

use serde::{Deserialize, Serialize};

use crate::bounded::decode_list;
use crate::{ASSET_COUNT_MAX, Amount, AssetId, ClusterMap, Extension, FIRST_ASSET};

/// The code of the first asset, unless `init` has named it.
pub const DEFAULT_ASSET_CODE: &str = "default";

pub const ASSET_CODE_BYTES_MAX: usize = 16;

/// One major unit must fit in an amount.
pub const ASSET_DECIMALS_MAX: u8 = 18;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Asset {
    /// Unique, whatever the case of its letters.
    pub code: String,
    /// A major unit is 10 to this power minor units.
    pub decimals: u8,
    /// No fee in this asset exceeds it.
    pub fee_ceiling: Amount,
}

/// The first asset's other fields are older parts of the map.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AssetList {
    pub first_code: Option<String>,
    #[serde(deserialize_with = "decode_list::<_, _, { ASSET_COUNT_MAX - 1 }>")]
    pub later_assets: Vec<Asset>,
}

impl Extension for AssetList {
    const TAG: u32 = 76;
}

impl AssetList {
    /// Returns the assets, indexed by id. The arguments are the first asset's.
    pub fn into_assets(self, decimals: u8, fee_ceiling: Amount) -> Vec<Asset> {
        let code = self.first_code.unwrap_or_else(|| DEFAULT_ASSET_CODE.into());
        std::iter::once(Asset { code, decimals, fee_ceiling }).chain(self.later_assets).collect()
    }
}

pub fn validate_asset_code(code: &str) -> Result<(), String> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'-' | b'.');
    let is_valid = code.len() <= ASSET_CODE_BYTES_MAX
        && code.starts_with(|first: char| first.is_ascii_alphabetic())
        && code.bytes().all(is_allowed);
    is_valid.then_some(()).ok_or_else(|| {
        format!(
            "must be an ASCII letter and at most {} more letters, digits, `_`, `-` or `.`",
            ASSET_CODE_BYTES_MAX - 1
        )
    })
}

impl Asset {
    /// The error has the field, and what is wrong with it.
    pub fn validate(&self) -> Result<(), (&'static str, String)> {
        validate_asset_code(&self.code).map_err(|message| ("code", message))?;
        let ranges = [
            ("decimals", self.decimals.into(), 0, ASSET_DECIMALS_MAX.into()),
            ("fee_ceiling", self.fee_ceiling, 1, u32::MAX.into()),
        ];
        match ranges.into_iter().find(|(_, value, min, max)| !(min..=max).contains(&value)) {
            Some((field, value, min, max)) => {
                Err((field, format!("is {value}, but must be from {min} to {max}")))
            }
            None => Ok(()),
        }
    }
}

/// Returns the id of the asset with `code` among `assets`, which are indexed by id.
pub fn find_asset(assets: &[Asset], code: &str) -> Option<AssetId> {
    assets.iter().position(|asset| asset.code.eq_ignore_ascii_case(code)).map(|id| id as AssetId)
}

impl ClusterMap {
    pub fn get_asset_list(&self) -> AssetList {
        self.extensions.get().expect("every change of the map is validated").unwrap_or_default()
    }

    /// Returns the assets, indexed by id.
    pub fn get_assets(&self) -> Vec<Asset> {
        self.get_asset_list().into_assets(self.currency_decimals, self.get_settings().fee_ceiling)
    }

    /// An empty `list` leaves the map valid at cluster version 7.
    pub fn set_asset_list(&mut self, list: &AssetList) {
        if *list != AssetList::default() {
            self.extensions.insert(list);
        }
    }

    /// Adds `asset`, unless its code has an id already. Returns that id.
    pub fn add_asset(&mut self, asset: &Asset) -> Result<AssetId, String> {
        if let Some(id) = find_asset(&self.get_assets(), &asset.code) {
            return Ok(id);
        }
        let mut list = self.get_asset_list();
        list.later_assets.push(asset.clone());
        if list.later_assets.len() >= ASSET_COUNT_MAX {
            return Err(format!("a cluster has at most {ASSET_COUNT_MAX} assets"));
        }
        self.set_asset_list(&list);
        Ok(list.later_assets.len() as AssetId)
    }

    pub(crate) fn validate_assets(&self, previous: &Self) -> Result<(), String> {
        let list =
            self.extensions.get::<AssetList>().map_err(|error| format!("assets: {error}"))?;
        let (list, previous) = (list.unwrap_or_default(), previous.get_asset_list());
        if list.first_code != previous.first_code
            || !list.later_assets.starts_with(&previous.later_assets)
        {
            return Err("an asset cannot be changed or removed".into());
        }
        let assets = self.get_assets();
        for (id, asset) in
            (FIRST_ASSET..=AssetId::MAX).zip(&assets).skip(1 + previous.later_assets.len())
        {
            asset.validate().map_err(|(field, message)| format!("{field} {message}"))?;
            if find_asset(&assets, &asset.code) != Some(id) {
                return Err(format!("two assets have the code {:?}", asset.code));
            }
        }
        Ok(())
    }

    /// Other shards may have accounts of the assets that only `other` has.
    pub(crate) fn merge_assets(&mut self, other: &Self) {
        let mut list = self.get_asset_list();
        let missing = other.get_asset_list().later_assets.into_iter().skip(list.later_assets.len());
        list.later_assets.extend(missing);
        self.set_asset_list(&list);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LedgerConfig;

    fn create_asset(code: &str) -> Asset {
        Asset { code: code.into(), decimals: 2, fee_ceiling: 100 }
    }

    fn create_map(codes: &[&str]) -> ClusterMap {
        let mut map = ClusterMap::new(uuid::Uuid::nil(), LedgerConfig::new(1, 500));
        let later_assets = codes.iter().map(|code| create_asset(code)).collect();
        map.set_asset_list(&AssetList { first_code: None, later_assets });
        map
    }

    #[test]
    fn a_change_may_only_append_valid_assets_with_new_codes() {
        let previous = create_map(&["USD"]);
        for (codes, expected) in [
            (&["USD", "EUR"][..], true),
            (&[], false),
            (&["EUR", "USD"], false),
            (&["USD", "usd"], false),
            (&["USD", "Default"], false),
            (&["USD", "=1+1"], false),
            (&["USD", ""], false),
        ] {
            assert_eq!(create_map(codes).validate_change(&previous).is_ok(), expected, "{codes:?}");
        }
    }

    #[test]
    fn adding_is_idempotent_and_ends_at_the_limit() {
        let mut map = create_map(&[]);
        for id in 1..ASSET_COUNT_MAX {
            let asset = create_asset(&format!("A{id}"));
            assert_eq!([(); 2].map(|()| map.add_asset(&asset)), [Ok(id as u8), Ok(id as u8)]);
        }
        assert!(map.add_asset(&create_asset("USD")).is_err());
        assert_eq!(map.validate_change(&create_map(&[])), Ok(()));
    }

    #[test]
    fn a_recovered_map_takes_the_assets_of_a_lost_one() {
        let (recovered, lost) = (create_map(&["USD"]), create_map(&["USD", "EUR"]));
        let merged = recovered.merge_permanent_changes(&lost).unwrap();
        assert_eq!(merged.get_assets(), lost.get_assets());
        assert!(merged.get_revision() > recovered.get_revision());
        assert_eq!(lost.merge_permanent_changes(&recovered), None);
    }
}
