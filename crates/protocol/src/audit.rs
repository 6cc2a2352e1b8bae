//! The totals of each asset at one consistent cut.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Amount, AssetId, FIRST_ASSET, RecoveryId, Response, ShardId};

/// A shard's state at the instant before it entered an audit epoch. Receipts and acks carry the
/// epoch, so the captures of one epoch form a consistent cut. The sums are of the first asset.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AuditCapture {
    /// Sum over ordinary accounts.
    pub balances: u128,
    pub fees: Amount,
    /// `SUPPLY_MAX` less the issuer's balance on shard 0; zero on other shards. In two's complement,
    /// since the stored layout is unsigned.
    pub supply: Amount,
    /// What the recovery account has paid on this shard. Format 1 could also leave a negative value.
    pub recovery_adjustment: i128,
    /// Indexed by source shard.
    pub next_expected: Vec<u64>,
    /// The outboxes that are not empty.
    pub outboxes: Vec<OutboxCapture>,
    /// The part of `balances` that is in closed accounts.
    pub closed_balances: u128,
    /// Encoded apart, since cluster version 7 lacks it.
    #[serde(skip)]
    pub later_assets: LaterAssetCapture,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OutboxCapture {
    pub destination: ShardId,
    pub first_sequence: u64,
    pub amounts: Vec<Amount>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LaterAssetCapture {
    /// Without `in_flight`.
    pub totals: BTreeMap<AssetId, AssetTotals>,
    /// By destination, the asset of each amount of its outbox. Absent if all are of the first.
    pub outbox_assets: BTreeMap<ShardId, Vec<AssetId>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AssetTotals {
    /// Negative once the burns include more of `recovery_adjustment` than was minted.
    pub supply: i128,
    pub balances: u128,
    pub fees: u128,
    pub in_flight: u128,
    pub recovery_adjustment: i128,
    pub closed_balances: u128,
}

/// Dereferences to the totals of the first asset.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Audit {
    first_asset: AssetTotals,
    /// Omits the assets that no shard has.
    later_assets: BTreeMap<AssetId, AssetTotals>,
}

impl AuditCapture {
    /// Returns the totals of each asset, without `in_flight`.
    pub fn get_totals(&self) -> impl Iterator<Item = (AssetId, AssetTotals)> {
        let first = AssetTotals {
            supply: self.supply.cast_signed().into(),
            balances: self.balances,
            fees: self.fees.into(),
            in_flight: 0,
            recovery_adjustment: self.recovery_adjustment,
            closed_balances: self.closed_balances,
        };
        let later = self.later_assets.totals.iter().map(|(&asset, &totals)| (asset, totals));
        std::iter::once((FIRST_ASSET, first)).chain(later)
    }
}

impl AssetTotals {
    pub fn is_ok(&self) -> bool {
        self.is_balanced() && self.closed_balances == 0
    }

    /// Whether the money sums to the supply.
    pub fn is_balanced(&self) -> bool {
        u128::try_from(self.supply + self.recovery_adjustment)
            == Ok(self.balances + self.fees + self.in_flight)
    }
}

impl Audit {
    /// Sums `captures`, which are of one epoch and indexed by shard.
    pub fn from_captures(captures: &[AuditCapture]) -> Self {
        let mut audit = Self::default();
        for (source, capture) in captures.iter().enumerate() {
            for (asset, part) in capture.get_totals() {
                let totals = audit.get_totals_mut(asset);
                totals.supply += part.supply;
                totals.balances += part.balances;
                totals.closed_balances += part.closed_balances;
                totals.fees += part.fees;
                totals.recovery_adjustment += part.recovery_adjustment;
            }
            for outbox in &capture.outboxes {
                let next_expected = captures[outbox.destination as usize].next_expected[source];
                let credited_count = next_expected.saturating_sub(outbox.first_sequence) as usize;
                let assets = capture.later_assets.outbox_assets.get(&outbox.destination);
                for (index, &amount) in outbox.amounts.iter().enumerate().skip(credited_count) {
                    let asset = assets.map_or(FIRST_ASSET, |assets| assets[index]);
                    audit.get_totals_mut(asset).in_flight += u128::from(amount);
                }
            }
        }
        audit
    }

    pub fn get_totals(&self, asset: AssetId) -> AssetTotals {
        match asset {
            FIRST_ASSET => self.first_asset,
            _ => self.later_assets.get(&asset).copied().unwrap_or_default(),
        }
    }

    pub fn get_totals_mut(&mut self, asset: AssetId) -> &mut AssetTotals {
        match asset {
            FIRST_ASSET => &mut self.first_asset,
            _ => self.later_assets.entry(asset).or_default(),
        }
    }

    pub fn has_money_in_flight(&self) -> bool {
        self.first_asset.in_flight > 0 || self.later_assets.values().any(|it| it.in_flight > 0)
    }

    /// Covers every asset.
    pub fn is_ok(&self) -> bool {
        self.first_asset.is_ok() && self.later_assets.values().all(AssetTotals::is_ok)
    }

    /// Whether the money of every asset sums to its supply.
    pub fn is_balanced(&self) -> bool {
        self.first_asset.is_balanced() && self.later_assets.values().all(AssetTotals::is_balanced)
    }
}

impl std::ops::Deref for Audit {
    type Target = AssetTotals;

    fn deref(&self) -> &AssetTotals {
        &self.first_asset
    }
}

impl Response {
    /// A client from before assets cannot decode an answer that has later ones, so it reports no
    /// audit that leaves them out.
    pub fn from_audit(
        current_epoch: u64,
        capture: Option<AuditCapture>,
        last_recovery: Option<RecoveryId>,
    ) -> Self {
        match capture.as_ref().is_some_and(|it| it.later_assets != LaterAssetCapture::default()) {
            true => Self::AssetAudit { current_epoch, capture, last_recovery },
            false => Self::Audit { current_epoch, capture, last_recovery },
        }
    }
}

/// Encodes a capture with its `later_assets`.
pub(crate) mod with_later_assets {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{AuditCapture, LaterAssetCapture};

    pub fn serialize<S: Serializer>(
        capture: &Option<AuditCapture>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        capture.as_ref().map(|capture| (capture, &capture.later_assets)).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<AuditCapture>, D::Error> {
        let parts = Option::<(AuditCapture, LaterAssetCapture)>::deserialize(deserializer)?;
        Ok(parts.map(|(capture, later_assets)| AuditCapture { later_assets, ..capture }))
    }
}
