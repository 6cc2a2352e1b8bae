//! Account statements, as JSON pages and as one CSV file.

use axum::body::Body;
use axum::extract::State;
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use bursa_client::{Client, ClientError};
use bursa_protocol::{AccountId, Event, StatementCursor, StatementPage, get_fee_account};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use uuid::Uuid;

use super::accounts::{AccountPath, require_account};
use super::{parse_cursor, validate_limit};
use crate::auth::ReadAccess;
use crate::extract::{Path, Query};
use crate::json::Decimal;
use crate::{Gateway, Problem};

const EXPORT_PAGE_LENGTH: u32 = 8192;

/// The fields of [`StatementLine`], in order.
const CSV_HEADER: &str = "kind,height,unix_ms,id,from,to,amount,fee,balance\n";

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct PageQuery {
    /// The `next_cursor` of the previous page. Absent or empty for the first page.
    pub cursor: Option<String>,
    /// The most records in the page. Defaults to 1000.
    #[param(minimum = 1, maximum = 65536)]
    pub limit: Option<u32>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Statement {
    account: u64,
    opening_balance: Decimal,
    closing_balance: Decimal,
    /// Oldest first. An empty page means caught up.
    lines: Vec<StatementLine>,
    next_cursor: String,
}

/// No field holds users' text, so the CSV form cannot contain a spreadsheet formula.
#[derive(Serialize, ToSchema)]
struct StatementLine {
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

/// A `debit` subtracts `amount + fee`. A `credit` adds `amount`, and so does a `fee`, which only
/// a shard's fee account has.
#[derive(Clone, Copy, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum LineKind {
    Debit,
    Credit,
    Fee,
}

fn create_lines(client: &Client, account: AccountId, page: &StatementPage) -> Vec<StatementLine> {
    let is_fee_account = account == get_fee_account(client.get_shard(account));
    let mut balance = i128::from(page.opening_balance);
    let mut lines = Vec::with_capacity(page.events.len());
    for &Event { stamp, record, .. } in &page.events {
        let mut push_line = |kind, amount: u64, fee: u64| {
            balance += match kind {
                LineKind::Debit => -i128::from(amount) - i128::from(fee),
                LineKind::Credit | LineKind::Fee => amount.into(),
            };
            lines.push(StatementLine {
                kind,
                height: stamp.height,
                unix_ms: stamp.unix_ms,
                id: record.id,
                from: record.from,
                to: record.to,
                amount: amount.into(),
                fee: fee.into(),
                balance: Decimal(balance),
            });
        };
        if record.get_debited_account() == Some(account) {
            push_line(LineKind::Debit, record.amount, record.fee);
        }
        if record.get_credited_account() == Some(account) {
            push_line(LineKind::Credit, record.amount, 0);
        }
        if is_fee_account && record.fee > 0 {
            push_line(LineKind::Fee, record.fee, 0);
        }
    }
    lines
}

/// A cursor carries the running balance, so a mistyped one, or one of another account, would give
/// wrong balances. The checksum turns both into errors.
fn encode_cursor(account: AccountId, cursor: StatementCursor) -> String {
    let StatementCursor { event_index, balance } = cursor;
    let fields = [account, event_index, balance].map(u64::to_le_bytes);
    format!("{event_index:x}-{balance:x}-{:08x}", crc32fast::hash(fields.as_flattened()))
}

fn decode_cursor(account: AccountId, text: &str) -> Option<StatementCursor> {
    let mut fields = text.split('-').map(|field| u64::from_str_radix(field, 16).ok());
    let cursor = StatementCursor { event_index: fields.next()??, balance: fields.next()?? };
    (encode_cursor(account, cursor) == text).then_some(cursor)
}

/// Get a page of an account's debits, credits and fees, with the running balance
#[utoipa::path(get, path = "/v1/accounts/{id}/statement", tag = "accounts",
    security(("token" = ["read"])), params(AccountPath, PageQuery),
    responses((status = OK, body = Statement)))]
pub(super) async fn get_statement(
    _: ReadAccess,
    State(gateway): State<Gateway>,
    Path(AccountPath { id }): Path<AccountPath>,
    Query(query): Query<PageQuery>,
) -> Result<axum::Json<Statement>, Problem> {
    let cursor = parse_cursor(query.cursor.as_deref(), |text| decode_cursor(id, text))?;
    let page = gateway.client.get_statement(id, cursor, validate_limit(query.limit)?).await?;
    let page = require_account(id, page)?;
    Ok(axum::Json(Statement {
        account: id,
        opening_balance: page.opening_balance.into(),
        closing_balance: page.next_cursor.balance.into(),
        lines: create_lines(&gateway.client, id, &page),
        next_cursor: encode_cursor(id, page.next_cursor),
    }))
}

/// Export an account's whole statement as CSV
///
/// The file is streamed. If a read fails midway, the connection closes without the final chunk.
#[utoipa::path(get, path = "/v1/accounts/{id}/statement.csv", tag = "accounts",
    security(("token" = ["read"])), params(AccountPath),
    responses((status = OK, body = String, content_type = "text/csv")))]
pub(super) async fn export_statement(
    _: ReadAccess,
    State(gateway): State<Gateway>,
    Path(AccountPath { id }): Path<AccountPath>,
) -> Result<Response, Problem> {
    // A busy account never catches up, so the export ends after the block that is open now.
    let last_height = require_account(id, gateway.client.get_account(id).await?)?.height;
    let pages = stream::try_unfold(None, move |cursor| {
        export_page(gateway.client.clone(), id, cursor, last_height)
    });
    let header = stream::iter([Ok(CSV_HEADER.into())]);
    let headers = [
        (CONTENT_TYPE, "text/csv; charset=utf-8".to_owned()),
        (CONTENT_DISPOSITION, format!("attachment; filename=\"statement-{id}.csv\"")),
    ];
    Ok((headers, Body::from_stream(header.chain(pages))).into_response())
}

/// Returns the rows of the page at `cursor` with the next cursor, or `None` at the end.
async fn export_page(
    client: Client,
    account: AccountId,
    cursor: Option<StatementCursor>,
    last_height: u64,
) -> Result<Option<(Vec<u8>, Option<StatementCursor>)>, ClientError> {
    let page = client.get_statement(account, cursor, EXPORT_PAGE_LENGTH).await?;
    let is_included = |event: &Event| event.stamp.height <= last_height + 1;
    let Some(page) = page.filter(|page| page.events.first().is_some_and(is_included)) else {
        return Ok(None);
    };
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(Vec::new());
    for line in create_lines(&client, account, &page) {
        writer.serialize(line).expect("writing to a Vec cannot fail");
    }
    let rows = writer.into_inner().expect("writing to a Vec cannot fail");
    Ok(Some((rows, Some(page.next_cursor))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cursor_is_valid_only_unchanged_and_for_its_account() {
        let cursor = StatementCursor { event_index: 0x12, balance: 0x345 };
        let text = encode_cursor(7, cursor);
        assert_eq!(decode_cursor(7, &text), Some(cursor));
        assert_eq!(decode_cursor(8, &text), None);
        assert_eq!(decode_cursor(7, &text.replacen("345", "346", 1)), None);
        assert_eq!(decode_cursor(7, "12"), None);
    }
}
