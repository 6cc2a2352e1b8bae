//! Closing accounts.

use bursa_protocol::{AccountStatus, Closure, SweepBlocker};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::accounts::{OrdinaryAccountPath, require_freeze_version};
use super::transfers::validate_ordinary_account;
use crate::Problem;
use crate::account_input::AccountField;
use crate::auth::{ReadAccess, TransferAccess};
use crate::extract::{Json, Path, Query};
use crate::json::Decimal;
use crate::schemas::{AccountStatusName, ClosureStage, OrdinaryAccount};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct CloseBody {
    /// The account that gets the balance.
    #[schema(value_type = OrdinaryAccount)]
    sweep_to: AccountField,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct CloseQuery {
    /// The stage to wait for. Defaults to `closed`.
    #[serde(default)]
    #[param(value_type = ClosureStage)]
    wait: Stage,
    /// The request changes the account only while it has this version, so a delayed copy is harmless.
    #[param(value_type = u64, required = true)]
    freeze_version: Option<u64>,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Stage {
    Closing,
    #[default]
    Closed,
}

#[derive(Serialize, ToSchema)]
#[schema(as = Closure)]
pub(super) struct ClosureView {
    account: u64,
    #[schema(value_type = AccountStatusName)]
    status: AccountStatus,
    sweep_to: u64,
    /// The total of the sweeps to `sweep_to` so far.
    swept: Decimal,
    /// Includes `held`.
    balance: Decimal,
    held: Decimal,
    /// The shards that may still pay the account.
    pending_shards: Vec<u32>,
    /// `account_frozen`, `account_limited`, `sweep_target_closed` or, after a recovery,
    /// `awaiting_resend`, while no sweep is possible.
    blocked_by: Option<&'static str>,
}

impl From<Closure> for ClosureView {
    fn from(closure: Closure) -> Self {
        Self {
            account: closure.account,
            status: closure.status,
            sweep_to: closure.sweep_to,
            swept: closure.swept.into(),
            balance: closure.balance.into(),
            held: closure.held.into(),
            pending_shards: closure.pending_shards,
            blocked_by: closure.blocked_by.map(SweepBlocker::get_name),
        }
    }
}

/// Close an account for ever, and move its balance to another
///
/// The request waits up to 10 s for `closed`. The closure continues by itself, and the request is
/// safe to resend. A frozen account, or one with a spending limit, needs an `admin` token. Status 409
/// means that `sweep_to` is closing or closed, that `freeze_version` is outdated, or that the closure
/// has another target, which can change only while `blocked_by` is `sweep_target_closed`. A shard
/// closes up to 65,536 accounts at a time.
#[utoipa::path(post, path = "/v1/accounts/{id}/close", tag = "accounts",
    security(("token" = ["transfer"])), params(OrdinaryAccountPath, CloseQuery),
    request_body = CloseBody,
    responses((status = OK, description = "The closure, which may be unfinished.", body = ClosureView)))]
pub(super) async fn close_account(
    access: TransferAccess,
    Path(OrdinaryAccountPath { id }): Path<OrdinaryAccountPath>,
    Query(CloseQuery { wait, freeze_version }): Query<CloseQuery>,
    Json(CloseBody { sweep_to }, _reservation): Json<CloseBody>,
) -> Result<axum::Json<ClosureView>, Problem> {
    let account = validate_ordinary_account("id", id.0)?;
    let sweep_to = validate_ordinary_account("sweep_to", sweep_to.0)?;
    let client = &access.client;
    let version = require_freeze_version(client, account, freeze_version).await?;
    let closure = match wait {
        Stage::Closing => client.start_closure_at_version(account, sweep_to, version).await,
        Stage::Closed => client.close_account_at_version(account, sweep_to, version).await,
    };
    Ok(axum::Json(closure.map_err(|error| Problem::from_client_error("sweep_to", error))?.into()))
}

/// Get the progress of an account's closure
#[utoipa::path(get, path = "/v1/accounts/{id}/closure", tag = "accounts",
    security(("token" = ["read"])), params(OrdinaryAccountPath),
    responses((status = OK, description = "The closure.", body = ClosureView)))]
pub(super) async fn get_closure(
    access: ReadAccess,
    Path(OrdinaryAccountPath { id }): Path<OrdinaryAccountPath>,
) -> Result<axum::Json<ClosureView>, Problem> {
    let account = validate_ordinary_account("id", id.0)?;
    let closure = access.client.get_closure(account).await?.ok_or_else(|| {
        Problem::not_found("id", format!("account {account} is open or does not exist"))
    })?;
    Ok(axum::Json(closure.into()))
}
