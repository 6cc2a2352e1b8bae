//! Uploading, committing, following and cancelling payrolls.

mod jobs;
mod refusals;
mod views;

use std::sync::Arc;

use axum::response::Response;
use bursa_budget::ConnectionMemory;
use bursa_client::{Timestamp, decode_list_cursor};
use bursa_payroll::{BatchProgress, Draft, DraftError, DraftRow, Overrides, Payee, encode_page};
use bursa_protocol::{
    BATCH_LENGTH_MAX, CANCEL_REVISION_VERSION, DRAFT_ROW_COUNT_MAX, DraftTerms,
    PAYROLL_NAME_BYTES_MAX, PAYROLL_PAGE_COUNT_MAX, parse_digits,
};
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::jobs::{JobKind, run_job};
use self::refusals::{PayrollProblem, Refusal};
use self::views::{PayrollView, RowPage};
use super::DEFAULT_PAGE_LENGTH;
use super::transfers::validate_ordinary_account;
use crate::account_input::{AccountField, AccountParameter};
use crate::auth::{ReadAccess, TransferAccess};
use crate::budget::create_body_client;
use crate::extract::{Json, Path, Query};
use crate::json::{AmountInput, Batch, Object, create_json_response};
use crate::schemas::{MinorUnits, OrdinaryAccount};
use crate::{Gateway, Problem};

type PayrollResult = Result<axum::Json<PayrollView>, Refusal>;

pub(super) fn create_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new()
        .routes(routes!(open_payroll, get_payroll))
        .routes(routes!(upload_payroll_rows))
        .routes(routes!(get_payroll_rows))
        .routes(routes!(commit_payroll))
        .routes(routes!(cancel_payroll))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct PayrollPath {
    /// The payer's account.
    #[param(value_type = OrdinaryAccount)]
    id: AccountParameter,
    /// The payroll's name, of up to 1,024 bytes.
    #[param(min_length = 1, max_length = 1024)]
    batch: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct PagePath {
    /// The payer's account.
    #[param(value_type = OrdinaryAccount)]
    id: AccountParameter,
    #[param(min_length = 1, max_length = 1024)]
    batch: String,
    /// Counts from 0.
    #[param(maximum = 16383)]
    page: u32,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct PayrollTerms {
    /// The commit fails unless the pages have this many rows.
    #[schema(minimum = 1, maximum = 2000000)]
    row_count: u64,
    /// The commit fails unless the amounts have this sum.
    #[schema(value_type = MinorUnits)]
    expected_total: AmountInput,
    /// No row is paid before this time. Defaults to the time of the commit.
    #[schema(value_type = Option<String>, format = DateTime)]
    execute_at: Option<Timestamp>,
    /// The highest congestion fee for each row. Defaults to 0.
    #[serde(default)]
    #[schema(value_type = MinorUnits)]
    max_fee: AmountInput,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct OpenQuery {
    /// Replaces a committed payroll that has ended with an empty draft. Its paid rows stay paid.
    #[serde(default)]
    replace: bool,
    /// The payroll's `revision`, or 0 if it does not exist. After a later write of the terms, commit or cancel, other
    /// terms get 409, so a delayed copy of the request changes nothing.
    #[param(value_type = u64, required = true)]
    revision: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct PageQuery {
    /// The payroll's `revision`. If this page was written since, other rows get 409, so a delayed
    /// copy of the request changes nothing. Concurrent pages can share one revision.
    #[param(value_type = u64, required = true)]
    revision: Option<u64>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct PayrollRows {
    #[schema(value_type = Vec<NewPayrollRow>, max_items = 16384)]
    rows: Batch<Object<NewPayrollRow>>,
}

/// Needs `account` or `external_id`. If it has both, they must name the same account.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewPayrollRow {
    /// The caller's key for the row, which is unique in the payroll.
    #[schema(min_length = 1)]
    reference: String,
    #[serde(default, deserialize_with = "crate::json::deserialize_present")]
    #[schema(value_type = OrdinaryAccount)]
    account: Option<AccountField>,
    #[serde(default, deserialize_with = "crate::json::deserialize_present")]
    #[schema(value_type = String, min_length = 1)]
    external_id: Option<String>,
    #[schema(value_type = MinorUnits)]
    amount: AmountInput,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct CommitQuery {
    /// Accepts a name that differs from an earlier batch's only in case, punctuation or zeros.
    #[serde(default)]
    allow_similar_name: bool,
    /// Accepts the payees and amounts that another batch had within the last day.
    #[serde(default)]
    allow_same_content: bool,
    /// Accepts more than one payment to a payee in this batch.
    #[serde(default)]
    allow_repeated_payee: bool,
    /// Pays what can be paid, even if a payee is unknown or the funds do not cover every row.
    #[serde(default)]
    allow_partial: bool,
    /// Adds or changes rows of a batch that has been inactive for over a day.
    #[serde(default)]
    reopen: bool,
    /// Pays pending rows after a recovery or a restore, which may have lost their rejections.
    #[serde(default)]
    pay_pending: bool,
    /// Treats rejected rows as pending, under new ids. Implies `pay_pending`.
    #[serde(default)]
    retry_rejected: bool,
    /// The payroll's `revision`. The commit gets 409 if the terms or a page have changed since, and
    /// starts nothing if there was a cancel or a commit since, also a refused one.
    #[param(value_type = u64, required = true)]
    revision: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct CancelQuery {
    /// The payroll's `revision`. After any later write, the request changes nothing, and gets 409
    /// unless the last write was a cancel.
    #[param(value_type = u64, required = true)]
    revision: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct RowQuery {
    /// The `next_cursor` of the previous page. Absent or empty for the first page.
    #[param(pattern = "^[0-9]{0,18}$")]
    cursor: Option<String>,
    /// Defaults to 1,000.
    #[param(minimum = 1, maximum = 16384)]
    limit: Option<u32>,
}

impl PayrollPath {
    fn create_draft(&self, client: &bursa_client::Client) -> Result<Draft, Problem> {
        check_range(
            "batch",
            "the byte length",
            self.batch.len() as u64,
            PAYROLL_NAME_BYTES_MAX as u64,
        )?;
        Ok(Draft::new(client, validate_ordinary_account("id", self.id.0)?, &self.batch))
    }

    /// Returns a draft whose writes are conditional on `revision`, which the caller must have sent.
    async fn create_writable_draft(
        &self,
        client: &bursa_client::Client,
        revision: Option<u64>,
    ) -> Result<Draft, Problem> {
        let draft = self.create_draft(client)?;
        match revision {
            Some(_) => Ok(draft.with_revision(revision)),
            None => Err(Problem::for_missing_version("revision", draft.get_revision().await?)),
        }
    }
}

fn check_range(field: &str, subject: &str, value: u64, value_max: u64) -> Result<(), Problem> {
    match (1..=value_max).contains(&value) {
        true => Ok(()),
        false => {
            Err(Problem::invalid(field, format!("{subject} {value} is not from 1 to {value_max}")))
        }
    }
}

async fn create_exact_view(
    memory: &Arc<ConnectionMemory>,
    batch: String,
    draft: Draft,
    mut progress: BatchProgress,
) -> PayrollResult {
    if progress.needs_recount {
        let recount = async move |draft: Draft| draft.recount_rows(progress).await;
        let row_count = BATCH_LENGTH_MAX as u64;
        progress = run_job(memory, (JobKind::Read, row_count), draft, recount).await?;
    } else {
        progress = draft.check_counts(progress).await?;
    }
    Ok(PayrollView::create_json(batch, progress))
}

/// Open a payroll's draft
///
/// A draft keeps its pages when its terms change, and expires a day after its last change. Repeating
/// the request after the commit changes nothing.
#[utoipa::path(put, path = "/v1/accounts/{id}/payrolls/{batch}", tag = "payroll",
    security(("token" = ["transfer"])), params(PayrollPath, OpenQuery), request_body = PayrollTerms,
    responses((status = OK, description = "The payroll.", body = PayrollView)))]
async fn open_payroll(
    access: TransferAccess,
    Path(path): Path<PayrollPath>,
    Query(OpenQuery { replace, revision }): Query<OpenQuery>,
    Json(body, _reservation): Json<PayrollTerms>,
) -> PayrollResult {
    check_range("row_count", "the count", body.row_count, DRAFT_ROW_COUNT_MAX)?;
    let terms = DraftTerms {
        row_count: body.row_count,
        expected_total: body.expected_total.0,
        execute_at_ms: body.execute_at.map(Timestamp::ceil_to_unix_ms),
        max_fee: body.max_fee.0,
    };
    let draft = path.create_writable_draft(&access.client, revision).await?;
    let progress = draft.open(terms, replace).await?;
    create_exact_view(&access.memory, path.batch, draft, progress).await
}

/// Upload a page of a payroll's rows
///
/// It replaces the page with the same number. Pages may be sent concurrently and in any order.
#[utoipa::path(put, path = "/v1/accounts/{id}/payrolls/{batch}/rows/{page}", tag = "payroll",
    security(("token" = ["transfer"])), params(PagePath, PageQuery), request_body = PayrollRows,
    responses((status = OK, description = "The payroll.", body = PayrollView)))]
async fn upload_payroll_rows(
    access: TransferAccess,
    Path(PagePath { id, batch, page }): Path<PagePath>,
    Query(PageQuery { revision }): Query<PageQuery>,
    Json(PayrollRows { rows }, reservation): Json<PayrollRows>,
) -> PayrollResult {
    if page >= PAYROLL_PAGE_COUNT_MAX {
        let detail = format!("{page} is not below {PAYROLL_PAGE_COUNT_MAX}");
        return Err(Problem::invalid("page", detail).into());
    }
    let path = PayrollPath { id, batch };
    let draft = path.create_writable_draft(&access.client, revision).await?;
    let create_row = move |(index, Object(row)): (usize, Object<NewPayrollRow>)| {
        let payee = Payee::from_fields(row.account.map(|it| it.0), row.external_id.map(Into::into));
        let payee = payee.ok_or_else(|| {
            Problem::invalid(
                format_args!("rows[{index}].account"),
                "the row needs it, or external_id",
            )
        })?;
        Ok(DraftRow { reference: row.reference.into(), payee, amount: row.amount.0 })
    };
    let encode_rows = move || {
        let rows = rows.0.into_iter().enumerate().map(create_row);
        let rows = rows.collect::<Result<Vec<_>, Problem>>()?;
        Ok::<_, Refusal>((encode_page(&rows).map_err(DraftError::from)?, reservation))
    };
    let (content, mut reservation) =
        tokio::task::spawn_blocking(encode_rows).await.map_err(Problem::unavailable)??;
    // Only the page and its copy in a frame wait for the shard.
    reservation.resize(reservation.get_bytes().min(2 * content.rows.len()));
    let draft = draft.map_client(|client| create_body_client(client, &reservation));
    let progress = draft.store_page(page, content).await?;
    Ok(PayrollView::create_json(path.batch, progress))
}

/// Commit a payroll
///
/// Checks the control totals and the guards, and reserves the sum of the pending rows. The payer's
/// shard then pays them, whether or not the caller stays connected. Repeating the request pays
/// nobody again.
#[utoipa::path(post, path = "/v1/accounts/{id}/payrolls/{batch}/commit", tag = "payroll",
    security(("token" = ["transfer"])), params(PayrollPath, CommitQuery),
    responses((status = OK, description = "The committed payroll.", body = PayrollView),
        (status = CONFLICT, description = "The commit was refused, and pays nobody.",
            body = PayrollProblem, content_type = "application/problem+json")))]
async fn commit_payroll(
    access: TransferAccess,
    Path(path): Path<PayrollPath>,
    Query(query): Query<CommitQuery>,
) -> PayrollResult {
    let overrides = Overrides {
        allows_similar_name: query.allow_similar_name,
        allows_same_content: query.allow_same_content,
        allows_repeated_payee: query.allow_repeated_payee,
        allows_partial: query.allow_partial,
        reopens_batch: query.reopen,
        pays_pending: query.pay_pending || query.retry_rejected,
        retries_rejected: query.retry_rejected,
    };
    let draft = path.create_writable_draft(&access.client, query.revision).await?;
    let row_count = draft.get_summary().await?.uploaded.row_count;
    let commit = async move |draft: Draft| draft.commit(overrides).await;
    let progress = run_job(&access.memory, (JobKind::Commit, row_count), draft, commit).await?;
    Ok(PayrollView::create_json(path.batch, progress))
}

/// Get a payroll's state and counts
#[utoipa::path(get, path = "/v1/accounts/{id}/payrolls/{batch}", tag = "payroll",
    security(("token" = ["read"])), params(PayrollPath),
    responses((status = OK, description = "The payroll.", body = PayrollView)))]
async fn get_payroll(access: ReadAccess, Path(path): Path<PayrollPath>) -> PayrollResult {
    let draft = path.create_draft(&access.client)?;
    let progress = draft.get_progress().await?;
    create_exact_view(&access.memory, path.batch, draft, progress).await
}

/// Get the results of a payroll's rows
///
/// They are in the order of their pages, and are kept for 7 days after the payroll has ended. A
/// batch whose rows came from a file or have expired gets 409.
#[utoipa::path(get, path = "/v1/accounts/{id}/payrolls/{batch}/rows", tag = "payroll",
    security(("token" = ["read"])), params(PayrollPath, RowQuery),
    responses((status = OK, description = "One page of results.", body = RowPage)))]
async fn get_payroll_rows(
    access: ReadAccess,
    Path(path): Path<PayrollPath>,
    Query(RowQuery { cursor, limit }): Query<RowQuery>,
) -> Result<Response, Refusal> {
    let list = format!("the rows of account {}'s payroll {:?}", path.id.0, path.batch);
    let position = match cursor.as_deref() {
        None | Some("") => 0,
        Some(text) => {
            (decode_list_cursor(&list, text).and_then(parse_digits)).ok_or_else(|| {
                Problem::invalid("cursor", format!("it is not a next_cursor of {list}"))
            })?
        }
    };
    let limit = limit.unwrap_or(DEFAULT_PAGE_LENGTH);
    check_range("limit", "the count", limit.into(), BATCH_LENGTH_MAX as u64)?;
    let draft = path.create_draft(&access.client)?;
    let row_count = draft.get_progress().await?.uploaded.row_count.min(limit.into());
    let client = access.client.clone();
    let read = async move |draft: Draft| {
        let (results, next) = draft.read_results(position, limit as usize).await?;
        let page = RowPage::new(results, next.map(|next| client.encode_list_cursor(&list, next)));
        let mut json = serde_json::to_vec(&page).expect("writing to a Vec cannot fail");
        json.shrink_to_fit();
        Ok(json)
    };
    let json = run_job(&access.memory, (JobKind::Read, row_count), draft, read).await?;
    Ok(create_json_response(json))
}

/// Cancel a payroll
///
/// Stops the rows that are not paid, and frees their reservation. Paid rows stay paid.
#[utoipa::path(post, path = "/v1/accounts/{id}/payrolls/{batch}/cancel", tag = "payroll",
    security(("token" = ["transfer"])), params(PayrollPath, CancelQuery),
    responses((status = OK, description = "The payroll, with its final counts.", body = PayrollView)))]
async fn cancel_payroll(
    access: TransferAccess,
    Path(path): Path<PayrollPath>,
    Query(CancelQuery { revision }): Query<CancelQuery>,
) -> PayrollResult {
    // The previous release refuses the parameter, so callers can send it only once no node runs it.
    let is_upgrade_pending = access.client.get_map().cluster_version < CANCEL_REVISION_VERSION;
    let draft = match revision {
        None if is_upgrade_pending => path.create_draft(&access.client)?,
        _ => path.create_writable_draft(&access.client, revision).await?,
    };
    let progress = draft.cancel().await?;
    create_exact_view(&access.memory, path.batch, draft, progress).await
}
