use std::io;
use std::pin::pin;

use bursa_client::{LineKind, Page, StatementLine, create_statement_lines};
use bursa_protocol::{AccountId, Event, PAGE_LENGTH_MAX};
use futures::TryStreamExt;
use serde_json::{Value, json};

use crate::account_argument::{
    AccountArgument, add_account_name, create_not_found, format_account,
};
use crate::context::{ClientOptions, Context, format_time};
use crate::exit::Exit;
use crate::table::{format_fields, format_table};

/// Debits and credits have their own columns, so that no cell starts with a formula's `-`.
const COLUMNS: [&str; 8] =
    ["time", "height", "id", "counterparty", "debit", "credit", "fee", "balance"];

#[derive(clap::Args)]
pub struct Arguments {
    /// An account id, @EXTERNAL_ID, issuer or fees:SHARD
    account: AccountArgument,
    /// Continue after an earlier page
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

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let context = arguments.client.connect().await?;
    let account = arguments.account.resolve_id(&context.client).await?;
    let cursor = arguments.cursor.as_deref().unwrap_or_default();
    match arguments.csv {
        true => export_lines(&context, account, cursor).await?,
        false => print_page(&context, account, cursor, arguments.limit).await?,
    }
    Ok(Exit::Done)
}

async fn print_page(
    context: &Context,
    account: AccountId,
    cursor: &str,
    limit: u32,
) -> anyhow::Result<()> {
    let page = context.client.get_statement_page(account, cursor, limit).await?;
    let Page { content: page, next_cursor } = page.ok_or_else(|| create_not_found(account))?;
    let lines = create_statement_lines(account, &page);
    let mut json = json!({
        "account": account,
        "opening_balance": page.opening_balance.to_string(),
        "closing_balance": page.next_cursor.balance.to_string(),
        "lines": Vec::from_iter(lines.iter().map(create_line_json)),
        "next_cursor": next_cursor,
    });
    add_account_name(&mut json, "account_name", account);
    Ok(context.print_result(&json, || {
        let table = format_table(COLUMNS, lines.iter().map(|line| format_line(context, line)));
        let totals = format_fields([
            ("opening balance", context.format_amount(page.opening_balance)),
            ("closing balance", context.format_amount(page.next_cursor.balance)),
            ("next page", format!("--cursor {next_cursor}")),
        ]);
        format!("{table}\n{totals}")
    })?)
}

async fn export_lines(context: &Context, account: AccountId, cursor: &str) -> anyhow::Result<()> {
    let cursor = context.client.resolve_statement_cursor(account, cursor).await?;
    let mut pages = pin!(context.client.stream_statement(account, cursor).await?);
    let mut page = pages.try_next().await?.ok_or_else(|| create_not_found(account))?;
    let mut writer = csv::Writer::from_writer(io::stdout().lock());
    writer.write_record(COLUMNS)?;
    loop {
        for line in create_statement_lines(account, &page) {
            writer.write_record(format_line(context, &line))?;
        }
        match pages.try_next().await? {
            Some(next_page) => page = next_page,
            None => return Ok(writer.flush()?),
        }
    }
}

fn format_line(context: &Context, line: &StatementLine) -> [String; COLUMNS.len()] {
    let Event { stamp, record, .. } = line.event;
    let amount = context.format_amount(line.amount);
    let (counterparty, debit, credit, fee) = match line.kind {
        LineKind::Debit => (record.to, amount, String::new(), context.format_amount(line.fee)),
        LineKind::Credit | LineKind::Fee => (record.from, String::new(), amount, String::new()),
    };
    [
        format_time(stamp.unix_ms),
        stamp.height.to_string(),
        record.id.to_string(),
        format_account(counterparty),
        debit,
        credit,
        fee,
        context.format_amount(line.balance),
    ]
}

fn create_line_json(line: &StatementLine) -> Value {
    let Event { stamp, record, .. } = line.event;
    let mut json = json!({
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
    json
}
