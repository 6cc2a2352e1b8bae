use std::io::{self, IsTerminal};

use bursa_api::EventId;
use bursa_client::{LineKind, Page, StatementLine, StatementSearch, Timestamp, create_period};
use bursa_payroll::spreadsheet::{create_csv_writer, format_csv_cell};
use bursa_protocol::{Event, Memo, PAGE_LENGTH_MAX, Period, Reference, ShardId, StatementOrder};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde_json::{Value, json};

use crate::account_argument::{
    AccountArgument, add_account_name, create_not_found, format_account,
};
use crate::context::{ClientOptions, Context, format_time};
use crate::details::{add_details, format_details};
use crate::exit::Exit;
use crate::table::{escape_controls, format_fields, format_table};

const EXPORT_PAGE_LENGTH: u32 = 16_384;

/// Debits and credits have their own columns, so that no cell starts with a formula's `-`.
const COLUMNS: [&str; 11] = [
    "time",
    "height",
    "id",
    "counterparty",
    "debit",
    "credit",
    "fee",
    "balance",
    "refund_of",
    "leg_index",
    "reference",
];

#[derive(clap::Args)]
pub struct Arguments {
    /// An account id, @EXTERNAL_ID, issuer or fees:SHARD
    account: AccountArgument,
    /// Start at the oldest line (asc) or at the newest (desc)
    #[arg(long, default_value = "asc")]
    #[arg(value_parser = PossibleValuesParser::new(["asc", "desc"]).map(parse_order))]
    order: StatementOrder,
    /// Only the lines at or after this RFC 3339 time
    #[arg(long, value_name = "TIME")]
    from: Option<Timestamp>,
    /// Only the lines before this RFC 3339 time
    #[arg(long, value_name = "TIME")]
    to: Option<Timestamp>,
    /// Only the lines with this code
    #[arg(long, value_name = "NUMBER")]
    code: Option<u16>,
    /// Only the lines with exactly this reference
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    reference: Option<Reference>,
    /// Continue after an earlier page of the same order and times
    #[arg(long)]
    cursor: Option<String>,
    /// The most transfers in the page
    #[arg(long, value_name = "COUNT", default_value_t = 100)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=PAGE_LENGTH_MAX.into()))]
    limit: u32,
    /// Print every line as CSV, instead of one page
    #[arg(long, conflicts_with_all = ["limit", "json"])]
    csv: bool,
    #[command(flatten)]
    client: ClientOptions,
}

fn parse_order(name: String) -> StatementOrder {
    if name == "desc" { StatementOrder::NewestFirst } else { StatementOrder::OldestFirst }
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let period = create_period(arguments.from, arguments.to).map_err(anyhow::Error::msg)?;
    let mut context = arguments.client.connect().await?;
    let account = context.select_account(&arguments.account).await?;
    let cursor = arguments.cursor.as_deref().unwrap_or_default();
    let memo = Memo { reference: arguments.reference, code: arguments.code };
    let search = StatementSearch { account, period, order: arguments.order, memo };
    match arguments.csv {
        true => export_lines(&context, &search, cursor).await?,
        false => print_page(&context, &search, cursor, arguments.limit).await?,
    }
    Ok(Exit::Done)
}

async fn print_page(
    context: &Context,
    search: &StatementSearch,
    cursor: &str,
    limit: u32,
) -> anyhow::Result<()> {
    let (StatementSearch { account, period, order, memo }, mut cursor) =
        (*search, cursor.to_owned());
    let mut earlier = None;
    let Page { content: page, next_cursor, is_final } = loop {
        let page = context.client.search_statement(search, &cursor, limit).await?;
        let mut page = page.ok_or_else(|| create_not_found(account))?;
        if let Some(earlier) = earlier {
            page.content.prepend(earlier, order);
        }
        if !page.content.has_more || !page.content.lines.is_empty() {
            break page;
        }
        (cursor, earlier) = (page.next_cursor, Some(page.content));
    };
    let lines = &page.lines;
    warn_if_open(period, is_final);
    let shard = context.client.get_shard(account);
    let mut json = json!({
        "account": account,
        "opening_balance": page.opening_balance.to_string(),
        "closing_balance": page.closing_balance.to_string(),
        "lines": Vec::from_iter(lines.iter().map(|line| create_line_json(shard, line))),
        "next_cursor": next_cursor,
        "is_final": is_final,
    });
    add_account_name(&mut json, "account_name", account);
    Ok(context.print_result(&json, || {
        let table = format_lines(context, lines);
        let filter_note = if memo.is_empty() { "" } else { ", with the same filters" };
        let order_flag = if order == StatementOrder::NewestFirst { "--order desc " } else { "" };
        let format_flag = |name, unix_ms: Option<u64>| {
            unix_ms.map_or(String::new(), |unix_ms| format!("--{name} {} ", format_time(unix_ms)))
        };
        let period_flags =
            format_flag("from", period.from_unix_ms) + &format_flag("to", period.to_unix_ms);
        let totals = format_fields([
            ("opening balance", context.format_amount(page.opening_balance)),
            ("closing balance", context.format_amount(page.closing_balance)),
            ("next page", format!("{period_flags}{order_flag}--cursor {next_cursor}{filter_note}")),
        ]);
        format!("{table}\n{totals}")
    })?)
}

/// The table has a column for codes only if a line has one.
fn format_lines(context: &Context, lines: &[StatementLine]) -> String {
    fn insert_code<T>(cells: [T; COLUMNS.len()], code: T) -> [T; COLUMNS.len() + 1] {
        let mut cells = Vec::from(cells);
        cells.insert(COLUMNS.len() - 1, code);
        cells.try_into().ok().expect("one cell was inserted")
    }
    if lines.iter().all(|line| line.event.details.code.is_none()) {
        return format_table(COLUMNS, lines.iter().map(|line| format_line(context, line)));
    }
    let rows = lines.iter().map(|line| insert_code(format_line(context, line), format_code(line)));
    format_table(insert_code(COLUMNS, "code"), rows)
}

fn format_code(line: &StatementLine) -> String {
    line.event.details.code.map(|code| code.to_string()).unwrap_or_default()
}

async fn export_lines(
    context: &Context,
    search: &StatementSearch,
    cursor: &str,
) -> anyhow::Result<()> {
    let StatementSearch { account, period, order, .. } = *search;
    let client = &context.client;
    let fetch_page = async |cursor: &str| {
        let page =
            client.get_ordered_statement_page(account, period, order, cursor, EXPORT_PAGE_LENGTH);
        anyhow::Ok(page.await?.ok_or_else(|| create_not_found(account))?)
    };
    // The first page waits for the end of `period`, so `event_count` then covers all of its lines.
    let mut page = fetch_page(cursor).await?;
    warn_if_open(period, page.is_final);
    let event_count = client.get_shard_status(client.get_shard(account)).await?.event_count;
    let mut writer = create_csv_writer(io::stdout().lock());
    let is_terminal = io::stdout().is_terminal();
    // `code` is last, so that the columns of earlier releases keep their positions.
    writer.write_record(COLUMNS.into_iter().chain(["code"]))?;
    loop {
        for line in search.select_lines(&page).lines {
            let mut cells = format_line(context, &line);
            let [.., reference] = &mut cells;
            if is_terminal {
                escape_controls(reference);
            }
            *reference = format_csv_cell(reference).into_owned();
            writer.write_record(cells.into_iter().chain([format_code(&line)]))?;
        }
        if !page.has_successor(order, event_count) {
            return Ok(writer.flush()?);
        }
        page = fetch_page(&page.next_cursor).await?;
    }
}

fn warn_if_open(period: Period, is_final: bool) {
    if let Some(to) = period.to_unix_ms.filter(|_| !is_final).map(format_time) {
        eprintln!("warning: the statement is not final: its shard had not reached --to {to}");
    }
}

fn format_line(context: &Context, line: &StatementLine) -> [String; COLUMNS.len()] {
    let Event { stamp, record, .. } = line.event;
    let amount = context.format_amount(line.amount);
    let (counterparty, debit, credit, fee) = match line.kind {
        LineKind::Debit => (record.to, amount, String::new(), context.format_amount(line.fee)),
        LineKind::Credit | LineKind::Fee => (record.from, String::new(), amount, String::new()),
    };
    let [refund_of, leg, reference] = format_details(&line.event.details);
    [
        format_time(stamp.unix_ms),
        stamp.height.to_string(),
        record.id.to_string(),
        format_account(counterparty),
        debit,
        credit,
        fee,
        context.format_amount(line.balance),
        refund_of,
        leg,
        reference,
    ]
}

fn create_line_json(shard: ShardId, line: &StatementLine) -> Value {
    let Event { stamp, record, .. } = line.event;
    let mut json = json!({
        "event_id": EventId::for_posting(shard, &line.event, line.kind),
        "kind": line.kind,
        "height": stamp.height,
        "unix_ms": stamp.unix_ms,
        "id": record.id,
        "from": record.from,
        "to": record.to,
        "amount": line.amount.to_string(),
        "fee": line.fee.to_string(),
        "balance": line.balance.to_string(),
    });
    add_account_name(&mut json, "from_name", record.from);
    add_account_name(&mut json, "to_name", record.to);
    add_details(&mut json, &line.event.details);
    json
}
