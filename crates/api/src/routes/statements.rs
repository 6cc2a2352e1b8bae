//! Account statements, as JSON pages and as one CSV file.

mod json;

use std::io;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::Version;
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_LENGTH, CONTENT_TYPE, HeaderName};
use axum::response::{IntoResponse, Response};
use bursa_client::{
    Client, FoundLines, LineKind, Page, SEARCH_PAGE_LENGTH, StatementLine, StatementSearch,
    Timestamp, create_period, format_csv_cell,
};
use bursa_protocol::{
    AccountId, Event, Memo, Scope, ShardId, StatementOrder, StatementPage, get_account_name,
    get_asset, is_recovery_account, is_system_account,
};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, future, stream};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};
use utoipa::{IntoParams, ToSchema};
use uuid::Uuid;

use super::accounts::{AccountPath, require_account};
use super::events::EventId;
use super::validate_limit;
use crate::account_input::AccountParameter;
use crate::auth::ReadAccess;
use crate::budget::{
    ReservedPage, create_page_client, create_planned_page_client, measure_events, read_page,
    read_planned_page,
};
use crate::details_view::DetailsView;
use crate::extract::{Path, Query};
use crate::json::Decimal;
use crate::long_polls::validate_wait;
use crate::{Gateway, Problem};

const IS_FINAL_HEADER: HeaderName = HeaderName::from_static("bursa-is-final");

const EXPORT_PAGE_LENGTH: u32 = 16_384;

/// The fields of [`LineView`], in order.
const CSV_HEADER: &str =
    "kind,height,unix_ms,id,from,to,amount,fee,balance,refund_of,leg_index,reference,code\n";

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct StatementQuery {
    /// The `next_cursor` of the previous page, which had the same `order`, `from` and `to`. Absent
    /// or empty for the first page. Any other text is refused.
    #[serde(default)]
    cursor: String,
    /// The most transfers in the page. Defaults to 1000.
    #[param(minimum = 1, maximum = 65536)]
    limit: Option<u32>,
    /// `asc`, the default, starts at the oldest line, and `desc` at the newest.
    #[serde(default)]
    #[param(value_type = String, pattern = "^(asc|desc)$")]
    order: StatementOrder,
    /// Only the lines at or after this time.
    #[param(value_type = Option<String>, format = DateTime)]
    from: Option<Timestamp>,
    /// Only the lines before this time.
    #[param(value_type = Option<String>, format = DateTime)]
    to: Option<Timestamp>,
    /// Only the lines with this code.
    #[param(maximum = 65535)]
    code: Option<u16>,
    /// Only the lines with exactly this reference.
    #[param(min_length = 1, max_length = 64)]
    reference: Option<String>,
    /// How long to wait for a line if there is none. Only with `asc`. Defaults to 0.
    #[serde(default)]
    #[param(maximum = 60000)]
    pub wait_ms: u32,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct ExportQuery {
    /// `asc`, the default, starts at the oldest line, and `desc` at the newest.
    #[serde(default)]
    #[param(value_type = String, pattern = "^(asc|desc)$")]
    order: StatementOrder,
    /// Only the lines at or after this time.
    #[param(value_type = Option<String>, format = DateTime)]
    from: Option<Timestamp>,
    /// Only the lines before this time.
    #[param(value_type = Option<String>, format = DateTime)]
    to: Option<Timestamp>,
    /// Only the lines with this code.
    #[param(maximum = 65535)]
    code: Option<u16>,
    /// Only the lines with exactly this reference.
    #[param(min_length = 1, max_length = 64)]
    reference: Option<String>,
}

#[derive(Serialize, ToSchema)]
#[cfg_attr(test, derive(Default))]
pub(super) struct Statement {
    account: u64,
    /// The name of `account`, if it is a system account.
    #[serde(skip_serializing_if = "Option::is_none")]
    account_name: Option<String>,
    /// Before the page's oldest line.
    opening_balance: Decimal,
    /// After its newest line.
    closing_balance: Decimal,
    next_cursor: String,
    /// Present if the page is short only because the search for `code` or `reference` has read a
    /// million lines. Continue at `next_cursor`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    has_more: bool,
    /// The shard's committed time has reached `to`, so the period can gain no line. With `desc`, that
    /// was so at the first page. False without `to`.
    is_final: bool,
    /// In the requested order. An empty page means caught up, or with `desc`, past the oldest line.
    lines: Vec<NamedLine>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = StatementLine)]
struct NamedLine {
    /// That of the event in the feed. Unique in the cluster, and the same on every read. Opaque.
    #[schema(value_type = String)]
    event_id: EventId,
    #[serde(flatten)]
    #[schema(inline)]
    line: LineView,
    /// The name of `from`, if it is a system account.
    #[serde(skip_serializing_if = "Option::is_none")]
    from_name: Option<String>,
    /// The name of `to`, if it is a system account.
    #[serde(skip_serializing_if = "Option::is_none")]
    to_name: Option<String>,
    #[serde(flatten)]
    #[schema(inline)]
    details: DetailsView,
}

impl NamedLine {
    fn new(shard: ShardId, line: &StatementLine) -> Self {
        let event_id = EventId::for_posting(shard, &line.event, line.kind);
        let (line, details) = create_view(line);
        Self {
            event_id,
            from_name: get_account_name(line.from),
            to_name: get_account_name(line.to),
            line,
            details,
        }
    }
}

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

fn create_view(line: &StatementLine) -> (LineView, DetailsView) {
    let StatementLine { kind, event: Event { stamp, record, details, .. }, amount, fee, balance } =
        *line;
    let view = LineView {
        kind,
        height: stamp.height,
        unix_ms: stamp.unix_ms,
        id: record.id,
        from: record.from,
        to: record.to,
        amount: amount.into(),
        fee: fee.into(),
        balance: balance.into(),
    };
    (view, details.into())
}

/// Get a page of an account's debits, credits and fees, with the running balance
#[utoipa::path(get, path = "/v1/accounts/{id}/statement", tag = "accounts",
    security(("token" = ["read"])), params(AccountPath, StatementQuery),
    responses((status = OK, description = "One page of lines.", body = Statement)))]
pub(super) async fn get_statement(
    access: ReadAccess,
    State(gateway): State<Gateway>,
    Path(AccountPath { id: AccountParameter(id) }): Path<AccountPath>,
    Query(query): Query<StatementQuery>,
) -> Result<Response, Problem> {
    let limit = validate_limit(query.limit)?;
    require_statement(&access.client, id).await?;
    let period =
        create_period(query.from, query.to).map_err(|error| Problem::invalid("to", error))?;
    let (order, cursor) = (query.order, &query.cursor);
    let memo = validate_filter(query.reference.as_deref(), query.code)?;
    let search_length = limit.max(SEARCH_PAGE_LENGTH);
    let client = &match memo.is_empty() {
        true => create_page_client(&access.client, limit),
        false => create_planned_page_client(&access.client, search_length),
    };
    let search = StatementSearch { account: id, period, order, memo };
    let read = |limit| async move {
        let page = client.search_statement(&search, cursor, limit).await;
        require_account(id, page.map_err(|error| Problem::from_client_error("cursor", error))?)
    };
    let measure_page =
        |page: &Page<FoundLines>| measure_events(page.content.lines.iter().map(|line| &line.event));
    let memory = &access.memory;
    let read_once = || async move {
        if memo.is_empty() {
            return read_page(memory, limit, read, measure_page).await;
        }
        Box::pin(read_planned_page(memory, search_length, || read(limit), measure_page)).await
    };
    let page = match query.wait_ms {
        0 => read_once().await?,
        _ if order == StatementOrder::NewestFirst => {
            return Err(Problem::invalid("wait_ms", "must be 0 with order=desc"));
        }
        wait_ms => Box::pin(wait_for_lines(&access, &gateway, id, wait_ms, read_once)).await?,
    };
    let shard = client.get_shard(id);
    let encode = move |page: Page<FoundLines>, output: &mut Vec<u8>| {
        let FoundLines { lines, opening_balance, closing_balance, has_more } = page.content;
        let statement = Statement {
            account: id,
            account_name: get_account_name(id),
            opening_balance: opening_balance.into(),
            closing_balance: closing_balance.into(),
            has_more,
            lines: Vec::new(),
            next_cursor: page.next_cursor,
            is_final: page.is_final,
        };
        json::write_statement(&statement, shard, &lines, output);
    };
    Ok(page.write_json(&gateway.encoders, encode).await)
}

fn validate_filter(reference: Option<&str>, code: Option<u16>) -> Result<Memo, Problem> {
    let reference = reference.map(str::parse).transpose();
    Ok(Memo { reference: reference.map_err(|error| Problem::invalid("reference", error))?, code })
}

/// Returns the first page that has lines or is final, or else one that was read after `wait_ms`.
async fn wait_for_lines<Read: Future<Output = Result<ReservedPage<Page<FoundLines>>, Problem>>>(
    access: &ReadAccess,
    gateway: &Gateway,
    account: AccountId,
    wait_ms: u32,
    read_page: impl Fn() -> Read,
) -> Result<ReservedPage<Page<FoundLines>>, Problem> {
    let deadline = Instant::now() + validate_wait(wait_ms)?;
    // A forbidden account must start no watch.
    access.get_token().require_account(Scope::Read, account)?;
    let _permit =
        gateway.long_polls.acquire_permit(access.get_token().digest, &access.memory.turns)?;
    let mut watch = access.client.watch_account(account);
    loop {
        let is_last = Instant::now() >= deadline;
        let page = read_page().await?;
        let Page { content, is_final, .. } = page.get_content();
        if is_last || *is_final || content.has_more || !content.lines.is_empty() {
            return Ok(page);
        }
        drop(page);
        let _ = timeout_at(deadline, watch.wait_for_signal()).await;
    }
}

/// Export an account's statement as CSV
///
/// The file is streamed. If a read fails midway, the connection closes without the final chunk.
/// HTTP/1.0 has no chunks, so there the response has a `Content-Length`.
#[utoipa::path(get, path = "/v1/accounts/{id}/statement.csv", tag = "accounts",
    security(("token" = ["read"])), params(AccountPath, ExportQuery),
    responses((status = OK, description = "Every line.",
        body = String, content_type = "text/csv",
        headers(("Bursa-Is-Final" = bool, description = "As `is_final` of a page.")))))]
pub(super) async fn export_statement(
    version: Version,
    access: ReadAccess,
    State(gateway): State<Gateway>,
    Path(AccountPath { id: AccountParameter(id) }): Path<AccountPath>,
    Query(ExportQuery { order, from, to, code, reference }): Query<ExportQuery>,
) -> Result<Response, Problem> {
    // Once the stream has begun, an error can only close the connection.
    require_statement(&access.client, id).await?;
    let period = create_period(from, to).map_err(|error| Problem::invalid("to", error))?;
    let memo = validate_filter(reference.as_deref(), code)?;
    let first_page = access.client.get_ordered_statement_page(id, period, order, "", 1).await?;
    // This precedes `end_index`, which therefore covers every line of a final period.
    let is_final = require_account(id, first_page)?.is_final;
    let end_index = access.client.get_shard_status(access.client.get_shard(id)).await?.event_count;
    let search = StatementSearch { account: id, period, order, memo };
    let export = Arc::new(Export { access, gateway, search, end_index });
    let length = match version < Version::HTTP_11 {
        true => {
            let add_length = |length, bytes: Bytes| future::ok(length + bytes.len() as u64);
            Some(Arc::clone(&export).stream_file().try_fold(0, add_length).await?)
        }
        false => None,
    };
    let mut remaining_bytes = length.unwrap_or(u64::MAX);
    let file = export.stream_file().map(move |bytes| {
        let bytes = bytes.map_err(|problem| io::Error::other(format!("{problem:?}")))?;
        // After a recovery the file can be longer, and would be cut off at its declared length.
        remaining_bytes = (remaining_bytes.checked_sub(bytes.len() as u64))
            .ok_or_else(|| io::Error::other("the statement exceeds its Content-Length"))?;
        io::Result::Ok(bytes)
    });
    let headers = [
        (CONTENT_TYPE, "text/csv; charset=utf-8".to_owned()),
        (CONTENT_DISPOSITION, format!("attachment; filename=\"statement-{id}.csv\"")),
        (IS_FINAL_HEADER, is_final.to_string()),
    ];
    let length = length.map(|length| [(CONTENT_LENGTH, length)]);
    Ok((headers, length, Body::from_stream(file)).into_response())
}

struct Export {
    access: ReadAccess,
    gateway: Gateway,
    search: StatementSearch,
    /// Later events are left out, so that each pass gives the same file.
    end_index: u64,
}

impl Export {
    fn stream_file(self: Arc<Self>) -> impl Stream<Item = Result<Bytes, Problem>> {
        let rows = stream::try_unfold(Some(String::new()), move |cursor| {
            let export = Arc::clone(&self);
            async move {
                let Some(cursor) = cursor else { return Ok(None) };
                export.read_rows(&cursor).await.map(Some)
            }
        });
        stream::iter([Ok(CSV_HEADER.into())]).chain(rows)
    }

    /// Returns the rows of the page at `cursor`, and the next cursor unless that page is the last.
    async fn read_rows(&self, cursor: &str) -> Result<(Bytes, Option<String>), Problem> {
        let Self { ref access, ref gateway, search, end_index } = *self;
        let StatementSearch { account, period, order, .. } = search;
        let client = &create_page_client(&access.client, EXPORT_PAGE_LENGTH);
        let read = |limit| async move {
            let page = client.get_ordered_statement_page(account, period, order, cursor, limit);
            require_account(account, page.await?)
        };
        let page = read_page(&access.memory, EXPORT_PAGE_LENGTH, read, |page| {
            measure_events(&page.content.events)
        })
        .await?;
        let has_next = page.get_content().has_successor(order, end_index);
        let next_cursor = has_next.then(|| page.get_content().next_cursor.clone());
        let rows = page.encode_bytes(&gateway.encoders, move |mut page, output| {
            page.content.events.retain(|event| event.index < end_index);
            encode_rows(&search, &page, output)
        });
        Ok((rows.await, next_cursor))
    }
}

/// A shard also answers for the system accounts of assets that do not exist.
pub(super) async fn require_statement(client: &Client, account: AccountId) -> Result<(), Problem> {
    let detail = "the recovery account has no statement; its payments are the `shortfall` events";
    if is_recovery_account(account) {
        return Err(Problem::not_found("id", detail));
    }
    if is_system_account(account) {
        let assets = client.load_assets([account]).await?;
        require_account(account, assets.get(usize::from(get_asset(account))))?;
    }
    Ok(())
}

fn encode_rows(search: &StatementSearch, page: &Page<StatementPage>, output: &mut Vec<u8>) {
    let mut writer = csv::WriterBuilder::new()
        .has_headers(false)
        .quote_style(csv::QuoteStyle::Never)
        .from_writer(output);
    for (line, DetailsView { reference, refund_of, leg_index, code, .. }) in
        search.select_lines(page).lines.iter().map(create_view)
    {
        let reference = reference.as_ref().map(|reference| format_csv_cell(reference.as_str()));
        writer
            .serialize((line, refund_of, leg_index, reference, code))
            .expect("writing to a Vec cannot fail");
    }
    writer.flush().expect("writing to a Vec cannot fail");
}
