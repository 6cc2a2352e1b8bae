//! Creating and listing assets.

use axum::http::StatusCode;
use bursa_client::{Client, CreatedAsset};
use bursa_protocol::{Asset, AssetId, FIRST_ASSET, format_account, get_issuer_account};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Problem;
use crate::auth::{AdminAccess, AnyAccess};
use crate::extract::Json;
use crate::json::{AmountInput, Decimal};
use crate::schemas::MinorUnits;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct NewAsset {
    /// Unique, whatever the case of its letters.
    #[schema(pattern = "^[A-Za-z][A-Za-z0-9_.-]{0,15}$")]
    code: String,
    /// A major unit is 10 to this power minor units.
    #[schema(maximum = 18)]
    decimals: u8,
    /// The highest congestion fee, from 1 to 4294967295. Bids of different assets compare as
    /// fractions of their ceilings. Defaults to that of the first asset.
    #[schema(value_type = Option<MinorUnits>)]
    fee_ceiling: Option<AmountInput>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = Asset)]
pub(super) struct AssetView {
    /// From 0, in order of creation. An event's `asset_id` refers to it.
    id: AssetId,
    code: String,
    /// A major unit is 10 to this power minor units.
    decimals: u8,
    fee_ceiling: Decimal,
    /// The payer of this asset's mints, and the payee of its burns.
    issuer_account_name: String,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Assets {
    /// By ascending id.
    assets: Vec<AssetView>,
}

impl AssetView {
    fn new(id: AssetId, Asset { code, decimals, fee_ceiling }: Asset) -> Self {
        let issuer_account_name = format_account(get_issuer_account(id));
        Self { id, code, decimals, fee_ceiling: fee_ceiling.into(), issuer_account_name }
    }
}

/// Returns the asset with `code`, or without one the first.
pub(super) async fn resolve_asset(client: &Client, code: Option<&str>) -> Result<AssetId, Problem> {
    let Some(code) = code else { return Ok(FIRST_ASSET) };
    let asset = client.find_asset(code).await?;
    asset.ok_or_else(|| Problem::invalid("asset", format!("no asset has the code {code:?}")))
}

/// Create an asset, or return the one that has this code and these fields
///
/// An asset can be neither changed nor removed.
#[utoipa::path(post, path = "/v1/assets", tag = "supply", security(("token" = ["admin"])),
    request_body = NewAsset,
    responses((status = OK, description = "The new or existing asset.", body = AssetView)))]
pub(super) async fn create_asset(
    access: AdminAccess,
    Json(NewAsset { code, decimals, fee_ceiling }, _reservation): Json<NewAsset>,
) -> Result<axum::Json<AssetView>, Problem> {
    let (client, fee_ceiling) = (&access.client, fee_ceiling.map(|amount| amount.0));
    let default_ceiling = client.get_assets()[usize::from(FIRST_ASSET)].fee_ceiling;
    let requested = Asset { code, decimals, fee_ceiling: fee_ceiling.unwrap_or(default_ceiling) };
    requested.validate().map_err(|(field, message)| Problem::invalid(field, message))?;
    let created = client.create_asset(&requested).await;
    let created = created.map_err(|error| Problem::from_client_error("code", error))?;
    if let Some((field, message)) = created.find_conflict(decimals, fee_ceiling) {
        return Err(Problem::for_field(StatusCode::CONFLICT, field, message));
    }
    let CreatedAsset { id, asset, .. } = created;
    Ok(axum::Json(AssetView::new(id, asset)))
}

/// List the assets
#[utoipa::path(get, path = "/v1/assets", tag = "supply", security(("token" = [])),
    responses((status = OK, description = "Every asset.", body = Assets)))]
pub(super) async fn list_assets(access: AnyAccess) -> Result<axum::Json<Assets>, Problem> {
    let assets = access.client.fetch_assets().await?;
    let views = (FIRST_ASSET..=AssetId::MAX)
        .zip(assets.iter())
        .map(|(id, it)| AssetView::new(id, it.clone()));
    Ok(axum::Json(Assets { assets: views.collect() }))
}
