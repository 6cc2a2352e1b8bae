//! Submitting, looking up, cancelling and tracing transfers.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::HttpBody;
use axum::extract::{FromRequest, Request, State};
use axum::response::Response;
use bursa_client::{ClientError, Trace, TraceOutcome, TraceStage, TransferOutcomes};
use bursa_gateway::{BatchEnd, RequestClass};
use bursa_protocol::{
    AccountId, Details, HoldAction, HoldResult, RequestError, ShardId, TransferResult,
    UnknownReason, Wait, format_account, get_account_name,
};
use futures::future::Either;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use uuid::Uuid;

use super::early_results::{self, OpenBatch};
use crate::account_input::AccountParameter;
use crate::auth::{CancelAccess, LookupAccess, ReadAccess, TransferAccess};
use crate::batch_gate::GATED_BODY_BYTES_MIN;
use crate::budget::create_body_client;
use crate::details_view::DetailsView;
use crate::extract::{BODY_BYTES_MAX, Json, Path, Query, buffer_body_during};
use crate::json::{Decimal, JsonResponse, create_json_response};
use crate::merger::submit_alone;
use crate::schemas::{AnyAccount, HoldState, TransferStatus, WaitStage};
use crate::transfer_input::{TransferBatch, ValidBatch};
use crate::{Gateway, Problem};

pub(crate) const TRANSFERS_PATH: &str = "/v1/transfers";

/// Covers a typical result, so that the response buffer does not grow.
const RESULT_BYTES_ESTIMATE: usize = 128;

/// The memory of a parsed transfer: its copies on the way to its shard, and then its result as JSON.
const OPEN_TRANSFER_BYTES: usize = 256;

/// How long the gateway resends shed transfers before it answers `overloaded`. It covers a brief
/// peak, and leaves a caller with a timeout of one second the time to get the answer.
const OVERLOAD_TIMEOUT: Duration = Duration::from_millis(150);

const SHED_RESULT: TransferResult = TransferResult::Unknown { reason: UnknownReason::Overloaded };

/// For a batch that the gateway has shed. It equals the `Retry-After` of a 503.
const SHED_RETRY_AFTER_MS: u32 = 1000;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct WaitQuery {
    /// The stage to wait for. Defaults to `saved`.
    #[serde(default)]
    #[param(value_type = WaitStage)]
    pub wait: Wait,
}

/// What a batch needs of its request. The futures of its handler would hold six copies of the whole.
pub(crate) struct BatchRequest {
    body: axum::body::Body,
    accepts_early_results: bool,
}

impl BatchRequest {
    pub(super) fn take_from(request: &mut Request) -> Self {
        let accepts_early_results = early_results::is_requested(request.headers());
        Self { body: std::mem::take(request.body_mut()), accepts_early_results }
    }
}

impl<S: Sync> FromRequest<S> for BatchRequest {
    type Rejection = Infallible;

    async fn from_request(mut request: Request, _: &S) -> Result<Self, Infallible> {
        Ok(Self::take_from(&mut request))
    }
}

#[derive(Serialize, ToSchema)]
pub(super) struct TransferResults {
    /// One per transfer, in request order.
    results: Vec<ResultView>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = TransferResult)]
pub(super) struct ResultView {
    id: Uuid,
    #[schema(value_type = TransferStatus)]
    status: &'static str,
    /// For `rejected`, `retry_later` and `unknown`.
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'static str>,
    /// For `saved` and `credited`.
    #[serde(skip_serializing_if = "Option::is_none")]
    fee: Option<Decimal>,
    /// The receipt's number in its pair of shards. A local transfer has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    sequence: Option<u64>,
    /// For `retry_later`.
    #[serde(skip_serializing_if = "Option::is_none")]
    current_fee: Option<Decimal>,
    /// For `retry_later`, and for `unknown` with `overloaded`.
    #[serde(skip_serializing_if = "Option::is_none")]
    retry_after_ms: Option<u32>,
    /// For `held`: the hold's current state, which a resend may find ended.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<HoldState>, nullable = false)]
    state: Option<&'static str>,
    /// Unix time, for a hold that has not ended.
    #[serde(skip_serializing_if = "Option::is_none")]
    expires_at_ms: Option<u64>,
    /// An earlier attempt produced this outcome.
    replayed: bool,
}

impl ResultView {
    pub fn new(id: Uuid, result: TransferResult) -> Self {
        let view = Self {
            id,
            status: result.get_status_name(),
            reason: result.get_reason_name(),
            fee: None,
            sequence: None,
            current_fee: None,
            retry_after_ms: None,
            state: None,
            expires_at_ms: None,
            replayed: false,
        };
        match result {
            TransferResult::Saved { fee, sequence, replayed } => {
                Self { fee: Some(fee.into()), sequence: Some(sequence), replayed, ..view }
            }
            TransferResult::Credited { fee, sequence, replayed } => {
                Self { fee: Some(fee.into()), sequence, replayed, ..view }
            }
            TransferResult::Rejected { replayed, .. } => Self { replayed, ..view },
            TransferResult::RetryLater { current_fee, retry_after_ms, .. } => Self {
                current_fee: Some(current_fee.into()),
                retry_after_ms: Some(retry_after_ms),
                ..view
            },
            TransferResult::Unknown { .. } => view,
        }
    }

    /// Like [`Self::from_outcomes`], for transfers, or with an `action` for the rows of holds.
    pub fn from_row_outcomes(
        id: Uuid,
        action: Option<HoldAction>,
        outcomes: &TransferOutcomes,
        index: usize,
    ) -> Self {
        let view = Self::from_outcomes(id, outcomes, index);
        let Some(action) = action else { return view };
        let result = HoldResult::from_row_result(action, outcomes.results[index]);
        let (state, expires_at_ms) = match result {
            HoldResult::Held { state, expires_at_ms, .. } => {
                (Some(state.get_name()), expires_at_ms)
            }
            HoldResult::Voided { .. } => (None, None),
            HoldResult::Other(_) => return view,
        };
        let status = result.get_status_name();
        Self { status, state, expires_at_ms, fee: None, sequence: None, ..view }
    }

    /// Returns the view of the result at `index`, which has a hint if the transfer was shed.
    pub fn from_outcomes(id: Uuid, outcomes: &TransferOutcomes, index: usize) -> Self {
        let (result, retry_after_ms) = (outcomes.results[index], Some(outcomes.retry_after_ms));
        match result {
            TransferResult::Unknown { reason: UnknownReason::Overloaded } => {
                Self { retry_after_ms, ..Self::new(id, result) }
            }
            _ => Self::new(id, result),
        }
    }
}

/// Submit a batch of transfers
///
/// The batch is not atomic and may span shards. Resending an id never moves money twice. A
/// transfer with `refund_of` is a refund, and one with `legs` is a split, which is atomic.
/// With `Accept: application/x-ndjson`, a slow batch sends its first results early, as lines.
#[utoipa::path(post, path = TRANSFERS_PATH, tag = "transfers", security(("token" = ["transfer"])),
    params(WaitQuery), request_body = TransferBatch,
    responses((status = OK, description = "One result per transfer.", body = TransferResults)))]
pub(crate) async fn submit_transfers(
    access: TransferAccess,
    State(gateway): State<Gateway>,
    Query(WaitQuery { wait }): Query<WaitQuery>,
    request: BatchRequest,
) -> Result<Response, Problem> {
    submit_batch(&access, &gateway, None, wait, request, TransferBatch::validate).await
}

/// Answers a batch of transfers, or with an `action` of holds. `validate` returns its rows.
pub(super) async fn submit_batch<
    Body: DeserializeOwned + Send + 'static,
    Rows: Into<ValidBatch>,
>(
    access: &TransferAccess,
    gateway: &Gateway,
    action: Option<HoldAction>,
    wait: Wait,
    mut request: BatchRequest,
    validate: impl FnOnce(Body) -> Result<Rows, Problem>,
) -> Result<Response, Problem> {
    let is_saturated = || gateway.shedder.has_standing_queue(&access.memory);
    let body_bytes =
        request.body.size_hint().upper().unwrap_or(u64::MAX).min(BODY_BYTES_MAX as u64);
    let is_small = body_bytes < GATED_BODY_BYTES_MIN;
    let class = if is_small { RequestClass::Write } else { RequestClass::LargeBatch };
    if gateway.shedder.admit_request(class, &access.memory).is_err() {
        return Box::pin(shed_batch(access, action, request, validate)).await;
    }
    let mut permit = None;
    if !is_small {
        let token = access.get_token().digest;
        let acquire = gateway.batch_gate.acquire_permit(token, &is_saturated);
        let acquired =
            Box::pin(buffer_body_during(acquire, &mut request.body, &access.memory)).await?;
        permit = Some(acquired.ok_or_else(|| {
            Problem::unavailable("the node is overloaded by batches that their clients resend")
        })?);
        access.memory.turns.reserve_batch_turns(body_bytes);
    }
    let result = settle_batch(access, gateway, action, wait, request, validate).await;
    if let Some(permit) = &mut permit {
        permit.end = result.as_ref().map_or(BatchEnd::Answered, |(_, end)| *end);
        // The results are about as long as the rows.
        access.memory.turns.reserve_batch_turns(body_bytes);
    }
    Ok(result?.0)
}

/// Answers each row with `overloaded`. Unlike a 503, that tells the client that this attempt has saved
/// nothing, so it may give the rows up.
async fn shed_batch<Body: DeserializeOwned + Send + 'static, Rows: Into<ValidBatch>>(
    access: &TransferAccess,
    action: Option<HoldAction>,
    request: BatchRequest,
    validate: impl FnOnce(Body) -> Result<Rows, Problem>,
) -> Result<Response, Problem> {
    let Json(batch, _reservation) = Json::<Body>::read(request.body, &access.memory).await?;
    let ids = validate(batch)?.into().get_ids();
    let outcomes = TransferOutcomes {
        results: vec![SHED_RESULT; ids.len()],
        retry_after_ms: SHED_RETRY_AFTER_MS,
    };
    Ok(create_response(&ids, action, &outcomes))
}

async fn settle_batch<Body: DeserializeOwned + Send + 'static, Rows: Into<ValidBatch>>(
    access: &TransferAccess,
    gateway: &Gateway,
    action: Option<HoldAction>,
    wait: Wait,
    request: BatchRequest,
    validate: impl FnOnce(Body) -> Result<Rows, Problem>,
) -> Result<(Response, BatchEnd), Problem> {
    let Json(batch, mut reservation) = Json::<Body>::read(request.body, &access.memory).await?;
    let batch = validate(batch)?.into();
    // Each shard checks this too, but only for its part of the batch.
    let token = access.get_token();
    let payments = batch.get_payments();
    token.authorize_transfers(&payments)?;
    // The body is freed. The reservation bounds how many batches can wait for their results.
    // A detailed transfer is about three times as large.
    let copy_count = if matches!(batch, ValidBatch::Plain(_)) { 1 } else { 3 };
    reservation.resize(
        reservation.get_bytes().min((copy_count * payments.len() + 4) * OPEN_TRANSFER_BYTES),
    );
    let reservation = Arc::new(reservation);
    let ids = batch.get_ids();
    let mut client = access.client.with_overload_timeout(OVERLOAD_TIMEOUT);
    if payments.len() > 1 {
        client = create_body_client(&client, &reservation);
    }
    let key = (token.digest, action, wait);
    let outcomes = match batch {
        batch if request.accepts_early_results && ids.len() > 1 => {
            let (client, early_results) = client.with_early_results();
            let submission = Box::pin(async move {
                let _reservation = reservation;
                match batch {
                    ValidBatch::Plain(rows) => submit_alone(&client, key, rows).await,
                    ValidBatch::Detailed(rows) => {
                        client.submit_detailed_rows(action, rows, wait).await
                    }
                }
            });
            let batch = OpenBatch { submission, early_results };
            match Box::pin(batch.wait_or_stream(&ids, action, &access.memory)).await {
                Either::Left(outcomes) => outcomes,
                Either::Right(response) => return Ok((response, BatchEnd::Answered)),
            }
        }
        ValidBatch::Plain(transfers) => {
            gateway.merger.submit_transfers(&client, key, transfers, &reservation).await
        }
        ValidBatch::Detailed(transfers) => {
            Box::pin(client.submit_detailed_rows(action, transfers, wait)).await
        }
    };
    let outcomes = outcomes.map_err(|error| match error {
        // A 4xx would promise that the batch changed nothing on the other shards either.
        ClientError::Request(RequestError::Unauthorized) => Problem::unavailable(error),
        error => error.into(),
    })?;

    let shed_count = outcomes.results.iter().filter(|&&result| result == SHED_RESULT).count();
    let end = BatchEnd::from_shed_count(shed_count, outcomes.results.len());
    Ok((create_response(&ids, action, &outcomes), end))
}

fn create_response(
    ids: &[Uuid],
    action: Option<HoldAction>,
    outcomes: &TransferOutcomes,
) -> Response {
    create_json_response(encode_results(ids, action, outcomes))
}

pub(super) fn encode_results(
    ids: &[Uuid],
    action: Option<HoldAction>,
    outcomes: &TransferOutcomes,
) -> Vec<u8> {
    let mut body = Vec::with_capacity((ids.len() + 1) * RESULT_BYTES_ESTIMATE);
    let results = (ids.iter().enumerate())
        .map(|(index, &id)| ResultView::from_row_outcomes(id, action, outcomes, index));
    serde_json::to_writer(&mut body, &TransferResults { results: results.collect() })
        .expect("writing to a Vec cannot fail");
    body
}

pub(crate) fn validate_ordinary_account(
    field: impl std::fmt::Display,
    account: AccountId,
) -> Result<AccountId, Problem> {
    if let Some(name) = get_account_name(account) {
        return Err(Problem::invalid(field, format!("{name} is a system account")));
    }
    Ok(account)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct TransferPath {
    /// The payer's account. That of a mint is `issuer`.
    #[param(value_type = AnyAccount)]
    pub id: AccountParameter,
    /// The transfer's id.
    pub uuid: Uuid,
}

impl TransferPath {
    fn create_not_found(&self) -> Problem {
        let (id, uuid) = (format_account(self.id.0), self.uuid);
        Problem::not_found("uuid", format!("account {id} has no outcome for transfer {uuid}"))
    }
}

/// Get a transfer's result
///
/// A 404 is not final: an attempt in progress may still be saved.
#[utoipa::path(get, path = "/v1/accounts/{id}/transfers/{uuid}", tag = "transfers",
    security(("token" = ["read"]), ("token" = ["mint"])), params(TransferPath),
    responses((status = OK, description = "The current result.", body = ResultView)))]
pub(super) async fn get_transfer(
    access: LookupAccess,
    Path(path): Path<TransferPath>,
) -> Result<JsonResponse<ResultView>, Problem> {
    let status = access.client.look_up_transfer(path.id.0, path.uuid).await?;
    let status = status.ok_or_else(|| path.create_not_found())?;
    Ok(JsonResponse(ResultView::new(path.uuid, status.result)))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct CancelQuery {
    /// Asserts that the account is the payer, which skips the search for a payment to it.
    #[serde(default)]
    as_payer: bool,
}

/// Settle an unknown outcome
///
/// Returns the transfer's result if it has one, and otherwise rejects its id permanently. The
/// status is 409 if the account is the payee of a transfer or an open hold with that id.
#[utoipa::path(post, path = "/v1/accounts/{id}/transfers/{uuid}/cancel", tag = "transfers",
    security(("token" = ["transfer"]), ("token" = ["mint"])), params(TransferPath, CancelQuery),
    responses((status = OK, description = "The outcome of the id.", body = ResultView)))]
pub(super) async fn cancel_transfer(
    access: CancelAccess,
    Path(TransferPath { id: AccountParameter(id), uuid }): Path<TransferPath>,
    Query(query): Query<CancelQuery>,
) -> Result<axum::Json<ResultView>, Problem> {
    let result = match query.as_payer {
        true => access.client.cancel_as_payer(id, uuid).await?,
        false => access.client.cancel(id, uuid).await?,
    };
    Ok(axum::Json(ResultView::new(uuid, result)))
}

#[derive(Serialize, ToSchema)]
#[schema(as = Trace)]
pub(super) struct TraceView {
    result: ResultView,
    /// `in_outbox` at the source, `queued` at the destination until the source has heard of the
    /// credit, `credited`, or `rejected`, which includes a voided or expired hold. With
    /// `destination_unavailable` the receipt waits for a leader, and with `pair_halted` for a rewound
    /// shard to reconcile. An `incomplete` transaction has lost a posting in a recovery.
    #[schema(
        pattern = "^(rejected|in_outbox|queued|pair_halted|destination_unavailable|credited|incomplete)$"
    )]
    stage: &'static str,
    from: u64,
    /// The name of `from`, if it is a system account.
    #[serde(skip_serializing_if = "Option::is_none")]
    from_name: Option<String>,
    to: u64,
    /// The name of `to`, if it is a system account.
    #[serde(skip_serializing_if = "Option::is_none")]
    to_name: Option<String>,
    amount: Decimal,
    source_shard: ShardId,
    destination_shard: ShardId,
    /// The source shard's height when it recorded the transfer.
    height: u64,
    unix_ms: u64,
    /// Earlier receipts of the pair that are not credited yet. For `in_outbox` and `queued`.
    receipts_ahead: Option<u64>,
    /// The most blocks from the transfer's save to its credit. For `in_outbox` and `queued`.
    blocks_left_max: Option<u64>,
    #[serde(flatten)]
    #[schema(inline)]
    details: DetailsView,
    /// Present if the closure of `from` has made the payment.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    is_sweep: bool,
    /// For a paid split or transaction. Its own `from` and `to` are the first leg's, its `amount` is the total of
    /// all payers, and its `stage` is that of the leg that is furthest from its credit. A rejected one has no
    /// `legs`, but a `leg_count`, and its `amount` is 0 for a token that is limited to accounts.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(no_recursion, required = false)]
    legs: Vec<TraceView>,
}

/// Locate a transfer between its shards
///
/// Any payer of a transaction finds it. The 404 for a row that a payroll has yet to pay has `unpaid_row_of`.
#[utoipa::path(get, path = "/v1/accounts/{id}/transfers/{uuid}/trace", tag = "transfers",
    security(("token" = ["read"])), params(TransferPath),
    responses((status = OK, description = "The transfer and its stage.", body = TraceView)))]
pub(super) async fn trace_transfer(
    access: ReadAccess,
    Path(path): Path<TransferPath>,
) -> Result<axum::Json<TraceView>, Problem> {
    let mut trace = match access.client.locate_transfer(path.id.0, path.uuid).await? {
        TraceOutcome::Found(trace) => trace,
        TraceOutcome::UnpaidRow(row) => return Err(Problem::for_unpaid_row(row)),
        TraceOutcome::Absent => return Err(path.create_not_found()),
    };
    access.get_token().authorize_records(trace.legs.iter().map(|leg| &leg.status))?;
    access.get_token().filter_rejection(&mut trace.status.event);
    Ok(axum::Json(TraceView::new(&trace)))
}

impl TraceView {
    fn new(trace: &Trace) -> Self {
        let (receipts_ahead, blocks_left_max) = match trace.stage {
            TraceStage::InOutbox { receipts_ahead, blocks_left_max }
            | TraceStage::Queued { receipts_ahead, blocks_left_max } => {
                (Some(receipts_ahead), Some(blocks_left_max))
            }
            _ => (None, None),
        };
        let event = trace.status.event;
        let is_leg = trace.legs.is_empty() && !event.record.is_rejection();
        let mut details = DetailsView::from(Details {
            leg: event.details.leg.filter(|_| is_leg),
            ..event.details
        });
        details.leg_count =
            event.details.leg.filter(|_| trace.legs.is_empty()).map(|leg| leg.count);
        Self {
            result: ResultView::new(event.record.id, trace.status.result),
            stage: trace.stage.get_name(),
            from: event.record.from,
            from_name: get_account_name(event.record.from),
            to: event.record.to,
            to_name: get_account_name(event.record.to),
            amount: trace.get_amount().into(),
            source_shard: trace.source_shard,
            destination_shard: trace.destination_shard,
            height: event.stamp.height,
            unix_ms: event.stamp.unix_ms,
            receipts_ahead,
            blocks_left_max,
            details,
            is_sweep: trace.is_sweep,
            legs: trace.legs.iter().map(Self::new).collect(),
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct QuoteQuery {
    /// The payer's account.
    #[param(value_type = AnyAccount)]
    from: AccountParameter,
    /// The payee's account.
    #[param(value_type = AnyAccount)]
    to: AccountParameter,
}

#[derive(Serialize, ToSchema)]
#[schema(as = Quote)]
pub(super) struct QuoteView {
    fee: Decimal,
    expected_delay_blocks: u64,
    expected_delay_ms: u64,
    /// The most blocks from a transfer's save to its credit.
    delay_bound_blocks: u64,
}

/// Get the current fee and the expected delay
#[utoipa::path(get, path = "/v1/quote", tag = "transfers", security(("token" = ["read"]), ("token" = ["mint"])),
    params(QuoteQuery),
    responses((status = OK, description = "The quote.", body = QuoteView)))]
pub(super) async fn get_quote(
    access: LookupAccess,
    Query(QuoteQuery { from, to }): Query<QuoteQuery>,
) -> Result<axum::Json<QuoteView>, Problem> {
    let quote = access.client.get_quote(from.0, to.0).await;
    let quote = quote.map_err(|error| Problem::from_client_error("to", error))?;
    let block_interval_ms = u64::from(access.client.get_map().ledger.block_interval_ms);
    Ok(axum::Json(QuoteView {
        fee: quote.fee.into(),
        expected_delay_blocks: quote.expected_delay_blocks,
        expected_delay_ms: quote.expected_delay_blocks.saturating_mul(block_interval_ms),
        delay_bound_blocks: quote.delay_bound_blocks,
    }))
}
