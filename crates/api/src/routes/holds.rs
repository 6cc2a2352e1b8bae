//! Creating, capturing, voiding and reading holds.

use std::fmt::Display;

use axum::extract::{Request, State};
use axum::response::Response;
use bursa_client::decode_list_cursor;
use bursa_protocol::{
    AccountId, Capture, DetailedHold, DetailedTransfer, Details, HOLD_LIFETIME_MS_MAX,
    HOLD_PAGE_LENGTH_MAX, Hold, HoldAction, HoldStatus, Wait, create_void_row,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use uuid::Uuid;

use super::accounts::AccountPath;
use super::transfers::{
    BatchRequest, ResultView, TransferResults, WaitQuery, submit_batch, validate_ordinary_account,
};
use crate::account_input::{AccountField, AccountParameter};
use crate::auth::{ReadAccess, TransferAccess};
use crate::details_view::DetailsView;
use crate::extract::{Json, Path, Query};
use crate::json::{AmountInput, Batch, Decimal, Object};
use crate::memo_input::{LegsInput, validate_legs, validate_memo};
use crate::schemas::{HoldState, MemoCode, MemoReference, MinorUnits, NewLegs, OrdinaryAccount};
use crate::{Gateway, Problem};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct HoldBatch {
    #[schema(value_type = Vec<NewHold>, max_items = 16384)]
    holds: Batch<Object<NewHold>>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewHold {
    /// Chosen by the caller. It must differ from the ids of the payer's transfers.
    id: Uuid,
    #[schema(value_type = OrdinaryAccount)]
    from: AccountField,
    #[schema(value_type = OrdinaryAccount)]
    to: AccountField,
    #[schema(value_type = MinorUnits)]
    amount: AmountInput,
    /// At most 30 days.
    #[schema(minimum = 1, maximum = 2592000000_u64)]
    expires_in_ms: u64,
    #[schema(value_type = MemoReference, required = false)]
    reference: Option<Box<str>>,
    #[schema(value_type = MemoCode, required = false)]
    code: Option<u16>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct CaptureBatch {
    #[schema(value_type = Vec<BatchCapture>, max_items = 16384)]
    captures: Batch<Object<BatchCapture>>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct BatchCapture {
    id: Uuid,
    #[schema(value_type = OrdinaryAccount)]
    from: AccountField,
    /// Defaults to the whole hold.
    // A caller's missing value must not capture everything.
    #[serde(default, deserialize_with = "crate::json::deserialize_present")]
    #[schema(value_type = MinorUnits)]
    amount: Option<AmountInput>,
    #[serde(default)]
    #[schema(value_type = MinorUnits)]
    max_fee: AmountInput,
    #[serde(default, deserialize_with = "crate::json::deserialize_present")]
    #[schema(value_type = NewLegs)]
    legs: Option<LegsInput>,
    #[schema(value_type = MemoReference, required = false)]
    reference: Option<Box<str>>,
    #[schema(value_type = MemoCode, required = false)]
    code: Option<u16>,
}

#[derive(Default, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = Capture)]
pub(super) struct SingleCapture {
    /// Defaults to the whole hold.
    #[serde(default, deserialize_with = "crate::json::deserialize_present")]
    #[schema(value_type = MinorUnits)]
    amount: Option<AmountInput>,
    /// The highest congestion fee that the payer accepts. Defaults to 0.
    #[serde(default)]
    #[schema(value_type = MinorUnits)]
    max_fee: AmountInput,
    #[serde(default, deserialize_with = "crate::json::deserialize_present")]
    #[schema(value_type = NewLegs)]
    legs: Option<LegsInput>,
    #[schema(value_type = MemoReference, required = false)]
    reference: Option<Box<str>>,
    #[schema(value_type = MemoCode, required = false)]
    code: Option<u16>,
}

impl SingleCapture {
    /// `prefix` precedes the name of a field.
    fn validate(
        self,
        prefix: impl Display,
        from: AccountId,
        id: Uuid,
    ) -> Result<DetailedTransfer, Problem> {
        let memo = validate_memo(&prefix, self.reference.as_deref(), self.code)?;
        let legs = self.legs.map(|legs| validate_legs(&prefix, &legs)).transpose()?;
        let (amount, has_legs) = (self.amount.map(|amount| amount.0), legs.is_some());
        let capture = Capture { id, from, amount, max_fee: self.max_fee.0 };
        let row = capture.to_detailed_row(legs.unwrap_or_default());
        if has_legs && amount.is_some_and(|amount| amount != row.transfer.amount) {
            let detail =
                format!("must be absent, or {}, the total of the legs", row.transfer.amount);
            return Err(Problem::invalid(format_args!("{prefix}amount"), detail));
        }
        Ok(row.with_memo(memo))
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct VoidBatch {
    #[schema(value_type = Vec<BatchVoid>, max_items = 16384)]
    voids: Batch<Object<BatchVoid>>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct BatchVoid {
    id: Uuid,
    #[schema(value_type = OrdinaryAccount)]
    from: AccountField,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct HoldPath {
    /// The payer's account.
    #[param(value_type = OrdinaryAccount)]
    id: AccountParameter,
    /// The hold's id.
    uuid: Uuid,
}

#[derive(Serialize, ToSchema)]
#[schema(as = Hold)]
pub(super) struct HoldView {
    id: Uuid,
    from: u64,
    to: u64,
    /// What was reserved.
    amount: Decimal,
    #[schema(value_type = HoldState)]
    state: &'static str,
    /// Unix time, while the state is `held`.
    #[serde(skip_serializing_if = "Option::is_none")]
    expires_at_ms: Option<u64>,
    /// For `captured`.
    #[serde(skip_serializing_if = "Option::is_none")]
    captured_amount: Option<Decimal>,
    /// For `captured`: the current result of the payment.
    #[serde(skip_serializing_if = "Option::is_none")]
    capture: Option<ResultView>,
    #[serde(flatten)]
    #[schema(inline)]
    details: DetailsView,
}

impl From<DetailedHold> for HoldView {
    fn from(DetailedHold { id, from, status, memo }: DetailedHold) -> Self {
        let HoldStatus { to, amount, state, expires_at_ms, capture } = status;
        Self {
            id,
            from,
            to,
            amount: amount.into(),
            state: state.get_name(),
            expires_at_ms,
            captured_amount: capture.map(|(amount, _)| amount.into()),
            capture: capture.map(|(_, result)| ResultView::new(id, result)),
            details: Details::NONE.with_memo(memo).into(),
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct HoldListQuery {
    /// The `next_cursor` of the previous page. Absent or empty for the first page.
    #[serde(default)]
    cursor: String,
    /// The most holds in the page. Defaults to 1000.
    #[param(minimum = 1, maximum = 1000)]
    limit: Option<u32>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct HoldPage {
    /// By ascending id.
    holds: Vec<HoldView>,
    /// Null on the last page.
    #[schema(required)]
    next_cursor: Option<String>,
}

/// Reserve funds
///
/// The batch is not atomic and may span shards. Resending an id never reserves twice.
#[utoipa::path(post, path = "/v1/holds", tag = "holds", security(("token" = ["transfer"])),
    params(WaitQuery), request_body = HoldBatch,
    responses((status = OK, description = "One result per hold.", body = TransferResults)))]
pub(super) async fn create_holds(
    access: TransferAccess,
    State(gateway): State<Gateway>,
    Query(WaitQuery { wait }): Query<WaitQuery>,
    request: BatchRequest,
) -> Result<Response, Problem> {
    submit_batch(&access, &gateway, Some(HoldAction::Create), wait, request, validate_holds).await
}

fn validate_holds(batch: HoldBatch) -> Result<Vec<DetailedTransfer>, Problem> {
    let holds = batch.holds.0.into_iter().enumerate();
    holds
        .map(|(index, Object(NewHold { id, from, to, amount, expires_in_ms, reference, code }))| {
            let from = validate_ordinary_account(format_args!("holds[{index}].from"), from.0)?;
            let to = validate_ordinary_account(format_args!("holds[{index}].to"), to.0)?;
            if !(1..=HOLD_LIFETIME_MS_MAX).contains(&expires_in_ms) {
                return Err(Problem::invalid(
                    format_args!("holds[{index}].expires_in_ms"),
                    format!("{expires_in_ms} is not from 1 to {HOLD_LIFETIME_MS_MAX} (30 days)"),
                ));
            }
            let memo = validate_memo(format_args!("holds[{index}]."), reference.as_deref(), code)?;
            let row = Hold { id, from, to, amount: amount.0, expires_in_ms }.to_row();
            Ok(DetailedTransfer::from(row).with_memo(memo))
        })
        .collect()
}

/// Capture a batch of holds
#[utoipa::path(post, path = "/v1/holds/capture", tag = "holds", security(("token" = ["transfer"])),
    params(WaitQuery), request_body = CaptureBatch,
    responses((status = OK, description = "One result per capture.", body = TransferResults)))]
pub(super) async fn capture_holds(
    access: TransferAccess,
    State(gateway): State<Gateway>,
    Query(WaitQuery { wait }): Query<WaitQuery>,
    request: BatchRequest,
) -> Result<Response, Problem> {
    let create_row =
        |(index, Object(BatchCapture { id, from, amount, max_fee, legs, reference, code }))| {
            let from = validate_ordinary_account(format_args!("captures[{index}].from"), from.0)?;
            SingleCapture { amount, max_fee, legs, reference, code }.validate(
                format_args!("captures[{index}]."),
                from,
                id,
            )
        };
    let validate = |batch: CaptureBatch| {
        batch.captures.0.into_iter().enumerate().map(create_row).collect::<Result<Vec<_>, _>>()
    };
    submit_batch(&access, &gateway, Some(HoldAction::Capture), wait, request, validate).await
}

/// Void a batch of holds
#[utoipa::path(post, path = "/v1/holds/void", tag = "holds", security(("token" = ["transfer"])),
    params(WaitQuery), request_body = VoidBatch,
    responses((status = OK, description = "One result per hold.", body = TransferResults)))]
pub(super) async fn void_holds(
    access: TransferAccess,
    State(gateway): State<Gateway>,
    Query(WaitQuery { wait }): Query<WaitQuery>,
    request: BatchRequest,
) -> Result<Response, Problem> {
    let create_row = |(index, Object(BatchVoid { id, from }))| {
        let from = validate_ordinary_account(format_args!("voids[{index}].from"), from.0)?;
        Ok(create_void_row(from, id))
    };
    let validate = |batch: VoidBatch| {
        batch.voids.0.into_iter().enumerate().map(create_row).collect::<Result<Vec<_>, _>>()
    };
    submit_batch(&access, &gateway, Some(HoldAction::Void), wait, request, validate).await
}

/// Capture a hold
///
/// Pays up to the held amount to the hold's payee, or to `legs`, and releases the rest. The payment
/// has the hold's `reference` and `code` unless the capture gives its own. Unless the status is
/// `saved`, `credited` or `unknown`, the hold stays as it was.
///
/// The reasons for `rejected` include `unknown_hold`, `hold_captured` (with other fields),
/// `hold_voided`, `hold_expired` and `amount_exceeds_hold`. A frozen payer gets `retry_later` with
/// `account_frozen`.
#[utoipa::path(post, path = "/v1/accounts/{id}/holds/{uuid}/capture", tag = "holds",
    security(("token" = ["transfer"])), params(HoldPath, WaitQuery),
    request_body = Option<SingleCapture>,
    responses((status = OK, description = "The payment's result.", body = ResultView)))]
pub(super) async fn capture_hold(
    access: TransferAccess,
    Path(HoldPath { id: payer, uuid: id }): Path<HoldPath>,
    Query(WaitQuery { wait }): Query<WaitQuery>,
    request: Request,
) -> Result<axum::Json<ResultView>, Problem> {
    let from = validate_ordinary_account("id", payer.0)?;
    let capture: SingleCapture =
        Json::read_optional(request).await?.map(|it| it.0).unwrap_or_default();
    submit_row(&access, HoldAction::Capture, capture.validate("", from, id)?, wait).await
}

/// Void a hold
///
/// Releases the held amount. If the hold does not exist yet, it never will.
#[utoipa::path(post, path = "/v1/accounts/{id}/holds/{uuid}/void", tag = "holds",
    security(("token" = ["transfer"])), params(HoldPath, WaitQuery),
    responses((status = OK, description = "`voided`, or why not.", body = ResultView)))]
pub(super) async fn void_hold(
    access: TransferAccess,
    Path(HoldPath { id: payer, uuid: id }): Path<HoldPath>,
    Query(WaitQuery { wait }): Query<WaitQuery>,
) -> Result<axum::Json<ResultView>, Problem> {
    let row = create_void_row(validate_ordinary_account("id", payer.0)?, id);
    submit_row(&access, HoldAction::Void, row.into(), wait).await
}

async fn submit_row(
    access: &TransferAccess,
    action: HoldAction,
    row: DetailedTransfer,
    wait: Wait,
) -> Result<axum::Json<ResultView>, Problem> {
    let id = row.transfer.id;
    let outcomes = access.client.submit_detailed_rows(Some(action), vec![row], wait).await?;
    Ok(axum::Json(ResultView::from_row_outcomes(id, Some(action), &outcomes, 0)))
}

/// Get a hold
///
/// A 404 is not final: an attempt in progress may still create the hold. A token that is limited to
/// the hold's payee may read it too.
#[utoipa::path(get, path = "/v1/accounts/{id}/holds/{uuid}", tag = "holds",
    security(("token" = ["read"])), params(HoldPath),
    responses((status = OK, description = "The hold and its state.", body = HoldView)))]
pub(super) async fn get_hold(
    access: ReadAccess,
    Path(HoldPath { id: payer, uuid: id }): Path<HoldPath>,
) -> Result<axum::Json<HoldView>, Problem> {
    let from = validate_ordinary_account("id", payer.0)?;
    let hold = access.client.get_detailed_hold(from, id).await?;
    access.get_token().authorize_hold(from, hold.as_ref())?;
    let hold =
        hold.ok_or_else(|| Problem::not_found("uuid", format!("account {from} has no hold {id}")))?;
    Ok(axum::Json(hold.into()))
}

/// List the open holds of a payer
#[utoipa::path(get, path = "/v1/accounts/{id}/holds", tag = "holds",
    security(("token" = ["read"])), params(AccountPath, HoldListQuery),
    responses((status = OK, description = "One page of holds.", body = HoldPage)))]
pub(super) async fn list_holds(
    access: ReadAccess,
    Path(AccountPath { id: AccountParameter(from) }): Path<AccountPath>,
    Query(HoldListQuery { cursor, limit }): Query<HoldListQuery>,
) -> Result<axum::Json<HoldPage>, Problem> {
    let list = format!("the holds of account {from}");
    let first_id = match cursor.as_str() {
        "" => Uuid::nil(),
        text => (decode_list_cursor(&list, text).and_then(|id| id.parse().ok()))
            .ok_or_else(|| Problem::invalid("cursor", format!("not a next_cursor of {list}")))?,
    };
    let page =
        access.client.list_holds(from, first_id, limit.unwrap_or(HOLD_PAGE_LENGTH_MAX)).await;
    let (holds, next_id) = page.map_err(|error| Problem::from_client_error("limit", error))?;
    let next_cursor = next_id.map(|id| access.client.encode_list_cursor(&list, id));
    Ok(axum::Json(HoldPage { holds: holds.into_iter().map(HoldView::from).collect(), next_cursor }))
}
