use std::time::Duration;

use bursa_api::{FeedEvent, FeedView};
use bursa_client::{Client, ClientError, FEED_WAIT_MAX, FeedPage, LATEST_FEED_CURSOR, format_time};
use bursa_protocol::PAGE_LENGTH_MAX;

use crate::account_argument::format_account;
use crate::client_reload::{ReloadedClient, run_with_reloads};
use crate::context::{ClientOptions, Context, parse_duration};
use crate::exit::Exit;
use crate::table::{format_fields, format_table};

const COLUMNS: [&str; 9] =
    ["time", "shard", "kind", "id", "from", "to", "amount", "fee", "reference"];

#[derive(clap::Args)]
pub struct Arguments {
    /// Continue after an earlier page, or with "latest" after the newest event
    #[arg(long)]
    cursor: Option<String>,
    /// The most records in a page
    #[arg(long, value_name = "COUNT", default_value_t = 100)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=PAGE_LENGTH_MAX.into()))]
    limit: u32,
    /// How long to wait for an event if there is none (up to 60 seconds)
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    wait: Option<Duration>,
    /// Print page after page until interrupted; with --json, one line each
    #[arg(long, conflicts_with = "wait")]
    follow: bool,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let context = arguments.client.connect().await?;
    let mut cursor = arguments.cursor.unwrap_or_default();
    // A retry of a page with `latest` would skip events, so its position is fetched first.
    if arguments.follow && cursor == LATEST_FEED_CURSOR {
        let print_warning = |shard| {
            eprintln!(
                "warning: shard {shard} is unavailable, and --cursor latest skips its events \
                 until it answers; retrying"
            );
        };
        let shards = 0..context.client.get_shard_count();
        cursor = context.client.wait_for_latest_feed_cursor(shards, print_warning).await?;
    }
    let limit = arguments.limit;
    if arguments.follow {
        let follow = async |client| follow_feed(&context, client, cursor, limit).await;
        return run_with_reloads(&arguments.client.config, context.client.clone(), follow).await;
    }
    let wait = arguments.wait.unwrap_or_default();
    let mut page = context.client.get_feed_page(&cursor, limit, wait).await?;
    fill_page(&context.client, &mut page, limit).await;
    let is_stalled = page.events.is_empty() && !page.is_caught_up();
    let page = FeedView::from(page);
    context.print_result(&page, || format_page(&context, &page))?;
    Ok(if is_stalled { Exit::RetryLater } else { Exit::Done })
}

async fn follow_feed(
    context: &Context,
    client: ReloadedClient,
    mut cursor: String,
    limit: u32,
) -> anyhow::Result<Exit> {
    loop {
        let position = cursor.as_str();
        let read = |client: Client| async move {
            client.get_feed_page(position, limit, FEED_WAIT_MAX).await
        };
        let page = match client.run_read(read).await {
            Err(ClientError::Timeout { .. }) => {
                eprintln!("warning: no shard is available; retrying");
                continue;
            }
            result => FeedView::from(result?),
        };
        let context = Context { client: client.get_current(), ..context.clone() };
        context.print_result(&page, || format_page(&context, &page))?;
        cursor = page.next_cursor;
    }
}

/// Appends further pages, up to `limit` records or an empty page. A page with events omits a shard
/// that answers late, as one may on a new connection, and a short listing would pass for complete.
async fn fill_page(client: &Client, page: &mut FeedPage, limit: u32) {
    while (1..limit as usize).contains(&page.events.len()) {
        let remaining_count = limit - page.events.len() as u32;
        let result = client.get_feed_page(&page.next_cursor, remaining_count, Duration::ZERO).await;
        let next_page = match result {
            Ok(next_page) => next_page,
            Err(error) => return eprintln!("warning: more events may follow this page: {error}"),
        };
        (page.next_cursor, page.unavailable_shards) =
            (next_page.next_cursor, next_page.unavailable_shards);
        if next_page.events.is_empty() {
            return;
        }
        page.events.extend(next_page.events);
    }
}

fn format_page(context: &Context, page: &FeedView) -> String {
    let table =
        format_table(COLUMNS, page.events.iter().map(|event| format_event(context, &event)));
    let mut fields = vec![("next page", format!("--cursor {}", page.next_cursor))];
    if !page.unavailable_shards.is_empty() {
        let shards = Vec::from_iter(page.unavailable_shards.iter().map(u32::to_string));
        fields.push(("unavailable shards", shards.join(", ")));
    }
    format!("{table}\n{}", format_fields(fields))
}

fn format_event(context: &Context, event: &FeedEvent) -> [String; COLUMNS.len()] {
    let FeedEvent { shard, event, .. } = event;
    let kind: &str = event.kind.into();
    [
        format_time(event.unix_ms),
        shard.to_string(),
        event.reason.map_or(kind.into(), |reason| format!("{kind} ({reason})")),
        event.id.to_string(),
        format_account(event.from),
        format_account(event.to),
        context.format_account_amount(event.from, event.amount.0.unsigned_abs()),
        context.format_account_amount(event.from, event.fee.0.unsigned_abs()),
        event.details.reference.map_or_else(String::new, |reference| reference.as_str().into()),
    ]
}
