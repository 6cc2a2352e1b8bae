//! An admin's payment from an account that is frozen, or has reached a spending limit.

use bursa_protocol::{DetailedTransfer, Transfer};
use serde::Deserialize;
use utoipa::ToSchema;
use uuid::Uuid;

use super::accounts::OrdinaryAccountPath;
use super::transfers::{ResultView, WaitQuery, validate_ordinary_account};
use crate::Problem;
use crate::account_input::AccountField;
use crate::auth::AdminAccess;
use crate::extract::{Json, Path, Query};
use crate::json::AmountInput;
use crate::memo_input::validate_memo;
use crate::schemas::{AnyAccount, MemoCode, MemoReference, MinorUnits};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Seizure {
    /// Scoped to the account, like the id of any of its transfers.
    id: Uuid,
    /// The issuer of the account's asset makes it a burn.
    #[schema(value_type = AnyAccount)]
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

/// Take available money from an account, despite a freeze or a spending limit
#[utoipa::path(post, path = "/v1/accounts/{id}/seize", tag = "accounts",
    security(("token" = ["admin"])), params(OrdinaryAccountPath, WaitQuery), request_body = Seizure,
    responses((status = OK, description = "The transfer's result.", body = ResultView)))]
pub(super) async fn seize_money(
    access: AdminAccess,
    Path(OrdinaryAccountPath { id: account }): Path<OrdinaryAccountPath>,
    Query(WaitQuery { wait }): Query<WaitQuery>,
    Json(Seizure { id, to, amount, max_fee, reference, code }, _reservation): Json<Seizure>,
) -> Result<axum::Json<ResultView>, Problem> {
    let from = validate_ordinary_account("id", account.0)?;
    let transfer = Transfer { id, from, to: to.0, amount: amount.0, max_fee: max_fee.0 };
    let memo = validate_memo("", reference.as_deref(), code)?;
    let seizure = DetailedTransfer::from(transfer).with_memo(memo).into_seizure();
    let outcomes = access.client.submit_detailed_transfers(vec![seizure], wait).await?;
    Ok(axum::Json(ResultView::from_outcomes(id, &outcomes, 0)))
}
