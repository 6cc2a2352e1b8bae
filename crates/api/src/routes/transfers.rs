//! Submitting, looking up, cancelling and tracing transfers.

use std::sync::Arc;

use axum::extract::State;
use axum::http::header::{CONTENT_TYPE, HeaderValue};
use axum::response::{IntoResponse, Response};
use bursa_client::{ClientError, TraceStage};
use bursa_protocol::{
    AccountId, RequestError, ShardId, Transfer, TransferResult, Wait, format_account,
    get_account_name,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use uuid::Uuid;

use crate::account_input::{AccountField, AccountParameter};
use crate::auth::{CancelAccess, LookupAccess, ReadAccess, TransferAccess};
use crate::extract::{Json, Path, Query};
use crate::json::{AmountInput, Batch, Decimal, Object};
use crate::schemas::{AnyAccount, MinorUnits, OrdinaryAccount, TransferStatus, WaitStage};
use crate::{Gateway, Problem};

pub(crate) const TRANSFERS_PATH: &str = "/v1/transfers";

/// Covers a typical result, so that the response buffer does not grow.
const RESULT_BYTES_ESTIMATE: usize = 128;

/// The memory of a parsed transfer: its copies on the way to its shard, and then its result as JSON.
const OPEN_TRANSFER_BYTES: usize = 256;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct TransferBatch {
    #[schema(value_type = Vec<NewTransfer>, max_items = 16384)]
    transfers: Batch<Object<NewTransfer>>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewTransfer {
    /// Chosen by the caller and scoped to the payer. Version 7 is fastest.
    id: Uuid,
    #[schema(value_type = OrdinaryAccount)]
    from: AccountField,
    #[schema(value_type = OrdinaryAccount)]
    to: AccountField,
    #[schema(value_type = MinorUnits)]
    amount: AmountInput,
    /// The highest congestion fee that the payer accepts. Defaults to 0.
    #[serde(default)]
    #[schema(value_type = MinorUnits)]
    max_fee: AmountInput,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct WaitQuery {
    /// The stage to wait for. Defaults to `saved`.
    #[serde(default)]
    #[param(value_type = WaitStage)]
    pub wait: Wait,
}

#[derive(Serialize, ToSchema)]
struct TransferResults {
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
    /// For `retry_later`.
    #[serde(skip_serializing_if = "Option::is_none")]
    retry_after_ms: Option<u32>,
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
}

/// Submit a batch of transfers
///
/// The batch is not atomic and may span shards. Resending an id never moves money twice.
#[utoipa::path(post, path = TRANSFERS_PATH, tag = "transfers", security(("token" = ["transfer"])),
    params(WaitQuery), request_body = TransferBatch,
    responses((status = OK, description = "One result per transfer.", body = TransferResults)))]
pub(crate) async fn submit_transfers(
    access: TransferAccess,
    State(gateway): State<Gateway>,
    Query(WaitQuery { wait }): Query<WaitQuery>,
    Json(batch, mut reservation): Json<TransferBatch>,
) -> Result<Response, Problem> {
    let transfers = validate_transfers(batch)?;
    // Each shard checks this too, but only for its part of the batch.
    let token = access.get_token();
    token.authorize_transfers(&transfers)?;
    // The body is freed. The reservation bounds how many batches can wait for their results.
    reservation.resize(reservation.get_bytes().min((transfers.len() + 4) * OPEN_TRANSFER_BYTES));
    let reservation = Arc::new(reservation);
    let ids: Vec<Uuid> = transfers.iter().map(|transfer| transfer.id).collect();
    let results = gateway.merger.submit_transfers(
        &access.client,
        token.digest,
        transfers,
        wait,
        &reservation,
    );
    let results = results.await.map_err(|error| match error {
        // A 4xx would promise that the batch changed nothing on the other shards either.
        ClientError::Request(RequestError::Unauthorized) => Problem::unavailable(error),
        error => error.into(),
    })?;

    let mut body = Vec::with_capacity((ids.len() + 1) * RESULT_BYTES_ESTIMATE);
    let results = ids.into_iter().zip(results).map(|(id, result)| ResultView::new(id, result));
    serde_json::to_writer(&mut body, &TransferResults { results: results.collect() })
        .expect("writing to a Vec cannot fail");
    Ok(([(CONTENT_TYPE, HeaderValue::from_static("application/json"))], body).into_response())
}

fn validate_transfers(batch: TransferBatch) -> Result<Vec<Transfer>, Problem> {
    let transfers = batch.transfers.0.into_iter().enumerate();
    transfers
        .map(|(index, Object(NewTransfer { id, from, to, amount, max_fee }))| {
            let from = validate_ordinary_account(format_args!("transfers[{index}].from"), from.0)?;
            let to = validate_ordinary_account(format_args!("transfers[{index}].to"), to.0)?;
            Ok(Transfer { id, from, to, amount: amount.0, max_fee: max_fee.0 })
        })
        .collect()
}

pub(super) fn validate_ordinary_account(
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
    id: AccountParameter,
    /// The transfer's id.
    uuid: Uuid,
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
) -> Result<axum::Json<ResultView>, Problem> {
    let status = access.client.get_transfer(path.id.0, path.uuid).await?;
    let status = status.ok_or_else(|| path.create_not_found())?;
    Ok(axum::Json(ResultView::new(path.uuid, status.result)))
}

/// Settle an unknown outcome
///
/// Returns the transfer's result if it has one, and otherwise rejects its id permanently.
#[utoipa::path(post, path = "/v1/accounts/{id}/transfers/{uuid}/cancel", tag = "transfers",
    security(("token" = ["transfer"]), ("token" = ["mint"])), params(TransferPath),
    responses((status = OK, description = "The outcome of the id.", body = ResultView)))]
pub(super) async fn cancel_transfer(
    access: CancelAccess,
    Path(TransferPath { id: AccountParameter(id), uuid }): Path<TransferPath>,
) -> Result<axum::Json<ResultView>, Problem> {
    Ok(axum::Json(ResultView::new(uuid, access.client.cancel(id, uuid).await?)))
}

#[derive(Serialize, ToSchema)]
#[schema(as = Trace)]
pub(super) struct TraceView {
    result: ResultView,
    #[schema(
        pattern = "^(rejected|in_outbox|queued|pair_halted|destination_unavailable|credited)$"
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
}

/// Locate a transfer between its shards
#[utoipa::path(get, path = "/v1/accounts/{id}/transfers/{uuid}/trace", tag = "transfers",
    security(("token" = ["read"])), params(TransferPath),
    responses((status = OK, description = "The transfer and its stage.", body = TraceView)))]
pub(super) async fn trace_transfer(
    access: ReadAccess,
    Path(path): Path<TransferPath>,
) -> Result<axum::Json<TraceView>, Problem> {
    let trace = access.client.trace(path.id.0, path.uuid).await?;
    let trace = trace.ok_or_else(|| path.create_not_found())?;
    let (receipts_ahead, blocks_left_max) = match trace.stage {
        TraceStage::InOutbox { receipts_ahead, blocks_left_max }
        | TraceStage::Queued { receipts_ahead, blocks_left_max } => {
            (Some(receipts_ahead), Some(blocks_left_max))
        }
        _ => (None, None),
    };
    let event = trace.status.event;
    Ok(axum::Json(TraceView {
        result: ResultView::new(path.uuid, trace.status.result),
        stage: trace.stage.get_name(),
        from: event.record.from,
        from_name: get_account_name(event.record.from),
        to: event.record.to,
        to_name: get_account_name(event.record.to),
        amount: event.record.amount.into(),
        source_shard: trace.source_shard,
        destination_shard: trace.destination_shard,
        height: event.stamp.height,
        unix_ms: event.stamp.unix_ms,
        receipts_ahead,
        blocks_left_max,
    }))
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
    let quote = access.client.get_quote(from.0, to.0).await?;
    let block_interval_ms = u64::from(access.client.get_map().ledger.block_interval_ms);
    Ok(axum::Json(QuoteView {
        fee: quote.fee.into(),
        expected_delay_blocks: quote.expected_delay_blocks,
        expected_delay_ms: quote.expected_delay_blocks.saturating_mul(block_interval_ms),
        delay_bound_blocks: quote.delay_bound_blocks,
    }))
}

#[cfg(test)]
mod tests {
    use bursa_protocol::{BATCH_LENGTH_MAX, ISSUER_ACCOUNT, get_fee_account};

    use super::*;
    use crate::extract::parse_body;

    const VALID: &str =
        r#"{"id":"00000000-0000-0000-0000-000000000001","from":1,"to":2,"amount":"3"}"#;

    fn parse_transfers(body: &str) -> Result<Vec<Transfer>, Problem> {
        validate_transfers(parse_body(body.as_bytes())?)
    }

    fn create_body(pattern: &str, replacement: &str) -> String {
        format!(r#"{{"transfers":[{VALID},{}]}}"#, VALID.replace(pattern, replacement))
    }

    #[test]
    fn amounts_are_strings_or_integers() {
        let body = create_body(r#""3""#, r#"18446744073709551615,"max_fee":"7""#);
        let first = Transfer { id: Uuid::from_u128(1), from: 1, to: 2, amount: 3, max_fee: 0 };
        let second = Transfer { amount: u64::MAX, max_fee: 7, ..first };
        assert_eq!(parse_transfers(&body).unwrap(), [first, second]);
    }

    #[test]
    fn problems_name_the_field() {
        let oversized = vec![VALID; BATCH_LENGTH_MAX + 1].join(",");
        let cases = [
            (String::new(), "body"),
            ("[]".into(), "body"),
            ("{}".into(), "transfers"),
            (r#"{"transfers":[]} x"#.into(), "body"),
            (format!(r#"{{"transfers":{}"#, "[".repeat(100_000)), "transfers[0]"),
            (format!(r#"{{"transfers":[{oversized}]}}"#), "transfers"),
            (create_body(r#""3""#, "-3"), "transfers[1].amount"),
            (create_body(r#""3""#, "3.5"), "transfers[1].amount"),
            (create_body(r#""3""#, r#""+3""#), "transfers[1].amount"),
            (create_body(r#""3""#, r#""18446744073709551616""#), "transfers[1].amount"),
            (create_body(r#""3""#, r#"3,"amount":4"#), "transfers[1].amount"),
            (create_body(r#""3""#, r#"3,"maxfee":4"#), "transfers[1].maxfee"),
            (create_body(r#""to":2,"#, ""), "transfers[1].to"),
            (create_body("-000000000001", ""), "transfers[1].id"),
            (create_body(":1,", &format!(":{ISSUER_ACCOUNT},")), "transfers[1].from"),
            (create_body(":1,", r#":"issuer","#), "transfers[1].from"),
            (create_body(":2,", r#":"2","#), "transfers[1].to"),
            (create_body(":2,", &format!(":{},", get_fee_account(3))), "transfers[1].to"),
        ];
        for (body, expected_field) in cases {
            let problem = serde_json::to_value(parse_transfers(&body).unwrap_err()).unwrap();
            assert_eq!(problem["field"], expected_field, "{problem}");
            assert_eq!(problem["status"], 400);
        }
    }
}
