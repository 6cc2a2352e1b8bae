//! Minting, burning, fee collection and the audit. The first three are transfers from or to a
//! system account, so they are idempotent by id like any other.

use bursa_client::Client;
use bursa_protocol::{
    Asset, AssetTotals, Audit, DetailedTransfer, FIRST_ASSET, Memo, ShardId, Transfer, Wait,
    get_asset, get_asset_fee_account, get_issuer_account,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use uuid::Uuid;

use super::transfers::{ResultView, WaitQuery, validate_ordinary_account};
use super::validate_shard;
use crate::Problem;
use crate::account_input::AccountField;
use crate::auth::{AdminAccess, MintAccess, ReadAccess};
use crate::extract::{Json, Query};
use crate::json::{AmountInput, Decimal};
use crate::memo_input::validate_memo;
use crate::schemas::{AnyAccount, MemoCode, MemoReference, MinorUnits, OrdinaryAccount};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Mint {
    id: Uuid,
    #[schema(value_type = OrdinaryAccount)]
    to: AccountField,
    #[schema(value_type = MinorUnits)]
    amount: AmountInput,
    #[serde(default)]
    #[schema(value_type = MinorUnits)]
    max_fee: AmountInput,
    #[schema(value_type = MemoReference, required = false)]
    reference: Option<Box<str>>,
    #[schema(value_type = MemoCode, required = false)]
    code: Option<u16>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Burn {
    id: Uuid,
    /// May be a fee account.
    #[schema(value_type = AnyAccount)]
    from: AccountField,
    #[schema(value_type = MinorUnits)]
    amount: AmountInput,
    #[serde(default)]
    #[schema(value_type = MinorUnits)]
    max_fee: AmountInput,
    #[schema(value_type = MemoReference, required = false)]
    reference: Option<Box<str>>,
    #[schema(value_type = MemoCode, required = false)]
    code: Option<u16>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct FeeCollection {
    id: Uuid,
    /// The shard whose fees in the asset of `to` pay.
    shard: ShardId,
    #[schema(value_type = OrdinaryAccount)]
    to: AccountField,
    #[schema(value_type = MinorUnits)]
    amount: AmountInput,
    #[serde(default)]
    #[schema(value_type = MinorUnits)]
    max_fee: AmountInput,
    #[schema(value_type = MemoReference, required = false)]
    reference: Option<Box<str>>,
    #[schema(value_type = MemoCode, required = false)]
    code: Option<u16>,
}

/// Create money in an account
///
/// Its payer is the issuer of that account's asset.
#[utoipa::path(post, path = "/v1/mint", tag = "supply", security(("token" = ["mint"])),
    params(WaitQuery), request_body = Mint,
    responses((status = OK, description = "The mint's result.", body = ResultView)))]
pub(super) async fn mint_money(
    access: MintAccess,
    Query(WaitQuery { wait }): Query<WaitQuery>,
    Json(Mint { id, to, amount, max_fee, reference, code }, _reservation): Json<Mint>,
) -> Result<axum::Json<ResultView>, Problem> {
    let (from, to) = (get_issuer_account(get_asset(to.0)), validate_ordinary_account("to", to.0)?);
    submit_transfer(
        &access.client,
        Transfer { id, from, to, amount: amount.0, max_fee: max_fee.0 },
        validate_memo("", reference.as_deref(), code)?,
        wait,
    )
    .await
}

/// Destroy money of an account
#[utoipa::path(post, path = "/v1/burn", tag = "supply", security(("token" = ["admin"])),
    params(WaitQuery), request_body = Burn,
    responses((status = OK, description = "The burn's result.", body = ResultView)))]
pub(super) async fn burn_money(
    access: AdminAccess,
    Query(WaitQuery { wait }): Query<WaitQuery>,
    Json(Burn { id, from, amount, max_fee, reference, code }, _reservation): Json<Burn>,
) -> Result<axum::Json<ResultView>, Problem> {
    let (from, to) = (from.0, get_issuer_account(get_asset(from.0)));
    submit_transfer(
        &access.client,
        Transfer { id, from, to, amount: amount.0, max_fee: max_fee.0 },
        validate_memo("", reference.as_deref(), code)?,
        wait,
    )
    .await
}

/// Move congestion fees that a shard has collected to an account
#[utoipa::path(post, path = "/v1/fees/collect", tag = "supply", security(("token" = ["admin"])),
    params(WaitQuery), request_body = FeeCollection,
    responses((status = OK, description = "The collection's result.", body = ResultView)))]
pub(super) async fn collect_fees(
    access: AdminAccess,
    Query(WaitQuery { wait }): Query<WaitQuery>,
    Json(FeeCollection { id, shard, to, amount, max_fee, reference, code }, _reservation): Json<
        FeeCollection,
    >,
) -> Result<axum::Json<ResultView>, Problem> {
    let from =
        get_asset_fee_account(get_asset(to.0), validate_shard(&access.client, "shard", shard)?);
    let to = validate_ordinary_account("to", to.0)?;
    submit_transfer(
        &access.client,
        Transfer { id, from, to, amount: amount.0, max_fee: max_fee.0 },
        validate_memo("", reference.as_deref(), code)?,
        wait,
    )
    .await
}

async fn submit_transfer(
    client: &Client,
    transfer: Transfer,
    memo: Memo,
    wait: Wait,
) -> Result<axum::Json<ResultView>, Problem> {
    let outcomes = client
        .submit_detailed_transfers(vec![DetailedTransfer::from(transfer).with_memo(memo)], wait)
        .await?;
    Ok(axum::Json(ResultView::from_outcomes(transfer.id, &outcomes, 0)))
}

#[derive(Serialize, ToSchema)]
#[schema(as = Audit)]
pub(super) struct AuditView {
    /// Of the first asset, except that `ok` covers all.
    #[serde(flatten)]
    #[schema(inline)]
    totals: TotalsView,
    /// By ascending id.
    assets: Vec<AssetAudit>,
}

#[derive(Serialize, ToSchema)]
struct AssetAudit {
    code: String,
    decimals: u8,
    #[serde(flatten)]
    #[schema(inline)]
    totals: TotalsView,
}

#[derive(Serialize, ToSchema)]
struct TotalsView {
    supply: Decimal,
    balances: Decimal,
    fees: Decimal,
    in_flight: Decimal,
    /// Money that disaster recovery created (positive) or lost (negative).
    recovery_adjustment: Decimal,
    /// The part of `balances` that is in closed accounts.
    closed_balances: Decimal,
    /// `balances + fees + in_flight` equals `supply + recovery_adjustment`, and `closed_balances` is 0.
    ok: bool,
}

impl AuditView {
    pub fn new(audit: &Audit, assets: &[Asset]) -> Self {
        let assets = (FIRST_ASSET..=bursa_protocol::AssetId::MAX).zip(assets).map(|(id, asset)| {
            AssetAudit {
                code: asset.code.clone(),
                decimals: asset.decimals,
                totals: audit.get_totals(id).into(),
            }
        });
        let totals = TotalsView { ok: audit.is_ok(), ..audit.get_totals(FIRST_ASSET).into() };
        Self { totals, assets: assets.collect() }
    }
}

impl From<AssetTotals> for TotalsView {
    fn from(audit: AssetTotals) -> Self {
        Self {
            supply: Decimal(audit.supply),
            balances: Decimal(audit.balances.cast_signed()),
            fees: Decimal(audit.fees.cast_signed()),
            in_flight: Decimal(audit.in_flight.cast_signed()),
            recovery_adjustment: Decimal(audit.recovery_adjustment),
            closed_balances: Decimal(audit.closed_balances.cast_signed()),
            ok: audit.is_ok(),
        }
    }
}

/// Sum all money at one consistent cut
///
/// The answer is 503 unless every shard has a leader and no pair is halted. The outer totals are of
/// the first asset, and the outer `ok` covers all assets.
#[utoipa::path(get, path = "/v1/audit", tag = "supply", security(("token" = ["read"])),
    responses((status = OK, description = "The totals.", body = AuditView)))]
pub(super) async fn run_audit(access: ReadAccess) -> Result<axum::Json<AuditView>, Problem> {
    let audit = access.client.audit().await?;
    Ok(axum::Json(AuditView::new(&audit, &access.client.fetch_assets().await?)))
}
