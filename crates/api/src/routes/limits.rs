//! Spending limits.

use bursa_client::format_time;
use bursa_protocol::{AccountLimits, DebitLimits, LimitPeriod, LimitStatus};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::accounts::{OrdinaryAccountPath, require_account};
use super::transfers::validate_ordinary_account;
use crate::Problem;
use crate::auth::{AdminAccess, ReadAccess};
use crate::extract::{Json, Path, Query};
use crate::json::{AmountInput, Batch, Decimal};
use crate::schemas::{LimitPeriodName, MinorUnits};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct VersionQuery {
    /// The request changes the limits only while they have this version, so a delayed copy is harmless.
    #[param(value_type = u64, required = true)]
    version: Option<u64>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct NewLimits {
    /// At most one per period. An empty list removes the limits.
    #[schema(value_type = Vec<NewLimit>, max_items = 2)]
    debit_limits: Batch<NewLimit>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewLimit {
    #[schema(value_type = MinorUnits)]
    amount: AmountInput,
    #[schema(value_type = LimitPeriodName)]
    period: LimitPeriod,
}

#[derive(Serialize, ToSchema)]
#[schema(as = Limits)]
pub(super) struct LimitsView {
    /// Changes with each write of the limits, and with each recovery.
    version: u64,
    /// The shortest period first.
    debit_limits: Vec<LimitView>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = Limit)]
struct LimitView {
    amount: Decimal,
    /// A calendar day or month in UTC.
    #[schema(value_type = LimitPeriodName)]
    period: LimitPeriod,
    /// The payments of this period since the account first had a limit, without their fees, plus its
    /// open holds and payroll reservations.
    used: Decimal,
    /// When the period ends.
    #[schema(format = DateTime)]
    resets_at: String,
}

impl From<AccountLimits> for LimitsView {
    fn from(AccountLimits { version, debit_limits }: AccountLimits) -> Self {
        let create_view = |LimitStatus { period, amount, used, period_end_unix_ms }| LimitView {
            amount: amount.into(),
            period,
            used: used.into(),
            resets_at: format_time(period_end_unix_ms),
        };
        Self { version, debit_limits: debit_limits.into_iter().map(create_view).collect() }
    }
}

/// Get an account's spending limits, and how much of them it has used
#[utoipa::path(get, path = "/v1/accounts/{id}/limits", tag = "accounts",
    security(("token" = ["read"])), params(OrdinaryAccountPath),
    responses((status = OK, description = "The limits.", body = LimitsView)))]
pub(super) async fn get_limits(
    access: ReadAccess,
    Path(OrdinaryAccountPath { id }): Path<OrdinaryAccountPath>,
) -> Result<axum::Json<LimitsView>, Problem> {
    let id = validate_ordinary_account("id", id.0)?;
    let limits = access.client.get_limits(vec![id]).await?.remove(0);
    Ok(axum::Json(require_account(id, limits)?.into()))
}

/// Replace an account's spending limits
#[utoipa::path(put, path = "/v1/accounts/{id}/limits", tag = "accounts",
    security(("token" = ["admin"])), params(OrdinaryAccountPath, VersionQuery),
    request_body = NewLimits,
    responses((status = OK, description = "The new limits.", body = LimitsView)))]
pub(super) async fn set_limits(
    access: AdminAccess,
    Path(OrdinaryAccountPath { id }): Path<OrdinaryAccountPath>,
    Query(VersionQuery { version }): Query<VersionQuery>,
    Json(NewLimits { debit_limits }, _reservation): Json<NewLimits>,
) -> Result<axum::Json<LimitsView>, Problem> {
    let (id, mut limits) = (validate_ordinary_account("id", id.0)?, DebitLimits::default());
    for (index, NewLimit { amount, period }) in debit_limits.0.into_iter().enumerate() {
        if limits.0[period as usize].replace(amount.0).is_some() {
            let detail = format!("{} has a limit already", period.get_name());
            return Err(Problem::invalid(format!("debit_limits[{index}].period"), detail));
        }
    }
    if version.is_none() {
        let current = require_account(id, access.client.get_limits(vec![id]).await?.remove(0))?;
        return Err(Problem::for_missing_version("version", current.version));
    }
    Ok(axum::Json(access.client.set_limits(id, limits, version).await?.into()))
}
