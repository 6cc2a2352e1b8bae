//! Account statements, as JSON pages and as one CSV file.

use std::io;

use axum::body::Body;
use axum::extract::State;
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use bursa_client::{LineKind, Page, StatementLine, create_statement_lines};
use bursa_protocol::{AccountId, Event, RECOVERY_ACCOUNT, StatementPage, get_account_name};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use uuid::Uuid;

use super::accounts::{AccountPath, require_account};
use super::validate_limit;
use crate::account_input::AccountParameter;
use crate::auth::ReadAccess;
use crate::budget::read_page;
use crate::extract::{Path, Query};
use crate::json::Decimal;
use crate::{Gateway, Problem};

const EXPORT_PAGE_LENGTH: u32 = 16_384;

/// The fields of [`LineView`], in order.
const CSV_HEADER: &str = "kind,height,unix_ms,id,from,to,amount,fee,balance\n";

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct PageQuery {
    /// The `next_cursor` of the previous page. Absent or empty for the first page. Any other
    /// text is refused.
    #[serde(default)]
    pub cursor: String,
    /// The most records in the page. Defaults to 1000.
    #[param(minimum = 1, maximum = 65536)]
    pub limit: Option<u32>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Statement {
    account: u64,
    /// The name of `account`, if it is a system account.
    #[serde(skip_serializing_if = "Option::is_none")]
    account_name: Option<String>,
    opening_balance: Decimal,
    closing_balance: Decimal,
    /// Oldest first. An empty page means caught up.
    lines: Vec<NamedLine>,
    next_cursor: String,
}

#[derive(Serialize, ToSchema)]
#[schema(as = StatementLine)]
struct NamedLine {
    #[serde(flatten)]
    #[schema(inline)]
    line: LineView,
    /// The name of `from`, if it is a system account.
    #[serde(skip_serializing_if = "Option::is_none")]
    from_name: Option<String>,
    /// The name of `to`, if it is a system account.
    #[serde(skip_serializing_if = "Option::is_none")]
    to_name: Option<String>,
}

impl From<LineView> for NamedLine {
    fn from(line: LineView) -> Self {
        Self { from_name: get_account_name(line.from), to_name: get_account_name(line.to), line }
    }
}

/// No field holds users' text, so the CSV form cannot contain a spreadsheet formula.
#[derive(Serialize, ToSchema)]
struct LineView {
    /// A `debit` subtracts `amount + fee`. A `credit` adds `amount`, and so does a `fee`, which
    /// only a shard's fee account has.
    #[schema(value_type = String, pattern = "^(debit|credit|fee)$")]
    kind: LineKind,
    height: u64,
    unix_ms: u64,
    id: Uuid,
    from: u64,
    to: u64,
    amount: Decimal,
    fee: Decimal,
    /// The balance after this line.
    balance: Decimal,
}

fn create_views(account: AccountId, page: &StatementPage) -> impl Iterator<Item = LineView> {
    create_statement_lines(account, page).into_iter().map(|line| {
        let StatementLine { kind, event: Event { stamp, record, .. }, amount, fee, balance } = line;
        LineView {
            kind,
            height: stamp.height,
            unix_ms: stamp.unix_ms,
            id: record.id,
            from: record.from,
            to: record.to,
            amount: amount.into(),
            fee: fee.into(),
            balance: balance.into(),
        }
    })
}

/// Get a page of an account's debits, credits and fees, with the running balance
#[utoipa::path(get, path = "/v1/accounts/{id}/statement", tag = "accounts",
    security(("token" = ["read"])), params(AccountPath, PageQuery),
    responses((status = OK, description = "One page of lines.", body = Statement)))]
pub(super) async fn get_statement(
    access: ReadAccess,
    State(gateway): State<Gateway>,
    Path(AccountPath { id: AccountParameter(id) }): Path<AccountPath>,
    Query(query): Query<PageQuery>,
) -> Result<Response, Problem> {
    let limit = validate_limit(query.limit)?;
    require_statement(id)?;
    let (client, cursor) = (&access.client, &query.cursor);
    let read = |limit| async move {
        let page = client.get_statement_page(id, cursor, limit).await;
        require_account(id, page.map_err(|error| Problem::from_client_error("cursor", error))?)
    };
    let page = read_page(&access.memory, limit, read, |page| page.content.events.len()).await?;
    let create_view = move |Page { content: page, next_cursor }: Page<StatementPage>| Statement {
        account: id,
        account_name: get_account_name(id),
        opening_balance: page.opening_balance.into(),
        closing_balance: page.next_cursor.balance.into(),
        lines: create_views(id, &page).map(NamedLine::from).collect(),
        next_cursor,
    };
    Ok(page.encode_json(&gateway.encoders, create_view).await)
}

/// Export an account's whole statement as CSV
///
/// The file is streamed. If a read fails midway, the connection closes without the final chunk.
#[utoipa::path(get, path = "/v1/accounts/{id}/statement.csv", tag = "accounts",
    security(("token" = ["read"])), params(AccountPath),
    responses((status = OK, description = "Every line.",
        body = String, content_type = "text/csv")))]
pub(super) async fn export_statement(
    access: ReadAccess,
    State(gateway): State<Gateway>,
    Path(AccountPath { id: AccountParameter(id) }): Path<AccountPath>,
) -> Result<Response, Problem> {
    // Once the stream has begun, an error can only close the connection.
    require_statement(id)?;
    require_account(id, access.client.get_account(id).await?)?;
    let end_index = access.client.get_shard_status(access.client.get_shard(id)).await?.event_count;
    let state = Some((access, gateway, None));
    let rows = stream::try_unfold(state, move |state| async move {
        let Some((access, gateway, cursor)) = state else { return Ok(None) };
        let client = &access.client;
        let read = |limit| async move {
            require_account(id, client.get_statement(id, cursor, limit).await?)
        };
        let page =
            read_page(&access.memory, EXPORT_PAGE_LENGTH, read, |page| page.events.len()).await?;
        let next_cursor = page.get_content().next_cursor;
        let rows = page
            .encode_bytes(&gateway.encoders, move |page, output| encode_rows(id, &page, output))
            .await;
        let has_next = next_cursor.event_index < end_index;
        Ok(Some((rows, has_next.then_some((access, gateway, Some(next_cursor))))))
    });
    let rows = rows.map_err(|problem: Problem| io::Error::other(format!("{problem:?}")));
    let header = stream::iter([Ok(CSV_HEADER.into())]);
    let headers = [
        (CONTENT_TYPE, "text/csv; charset=utf-8".to_owned()),
        (CONTENT_DISPOSITION, format!("attachment; filename=\"statement-{id}.csv\"")),
    ];
    Ok((headers, Body::from_stream(header.chain(rows))).into_response())
}

fn require_statement(account: AccountId) -> Result<(), Problem> {
    let detail = "the recovery account has no statement; its payments are the `shortfall` events";
    if account == RECOVERY_ACCOUNT { Err(Problem::not_found("id", detail)) } else { Ok(()) }
}

fn encode_rows(account: AccountId, page: &StatementPage, output: &mut Vec<u8>) {
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(output);
    for line in create_views(account, page) {
        writer.serialize(line).expect("writing to a Vec cannot fail");
    }
    writer.flush().expect("writing to a Vec cannot fail");
}
