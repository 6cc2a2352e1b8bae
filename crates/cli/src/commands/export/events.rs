//! The table of events, which has the rows of the event feed.

use std::pin::pin;
use std::sync::Arc;

use bursa_api::{FeedEvent, create_feed_events};
use bursa_client::Client;
use bursa_protocol::{Asset, Details, Event, FIRST_ASSET, Reference, ShardId};
use futures::TryStreamExt;
use futures::stream::FuturesOrdered;

use super::cut::{Cut, scan_events};
use super::directory::ExportDirectory;
use super::get_asset_cell;
use super::table::{Batch, Cell, Column, ColumnType, EncodedBatch};

/// `from` and `to` would have to be quoted in SQL.
const COLUMNS: [Column; 23] = [
    ("shard", ColumnType::Integer),
    ("index", ColumnType::Integer),
    ("kind", ColumnType::Text),
    ("height", ColumnType::Integer),
    ("time", ColumnType::Time),
    ("id", ColumnType::Uuid),
    ("from_account", ColumnType::Integer),
    ("from_name", ColumnType::Text),
    ("to_account", ColumnType::Integer),
    ("to_name", ColumnType::Text),
    ("amount", ColumnType::Integer),
    ("fee", ColumnType::Integer),
    ("sequence", ColumnType::Integer),
    ("reason", ColumnType::Text),
    ("reference", ColumnType::Text),
    ("refund_of", ColumnType::Uuid),
    ("leg_index", ColumnType::Integer),
    ("leg_count", ColumnType::Integer),
    ("code", ColumnType::Integer),
    ("first_payer", ColumnType::Integer),
    ("is_partial", ColumnType::Integer),
    ("asset", ColumnType::Text),
    ("is_seizure", ColumnType::Integer),
];

/// These make one Parquet row group.
const BATCH_PAGE_COUNT: usize = 4;

/// Encoding takes most of an export's time. Each open batch holds about 30 MB.
const OPEN_BATCH_COUNT_MAX: usize = 8;

pub async fn write_events(
    client: &Client,
    cut: &Cut,
    assets: &Arc<[Asset]>,
    directory: &mut ExportDirectory,
) -> anyhow::Result<()> {
    let mut table = directory.create_table("events", &COLUMNS)?;
    let pages = scan_events(client, (0..).zip(cut.indexes.iter().cloned()));
    let mut page_groups = pin!(pages.try_chunks(BATCH_PAGE_COUNT).map_err(|error| error.1));
    let mut jobs = FuturesOrdered::new();
    while let Some(pages) = page_groups.try_next().await? {
        let (batch, assets) = (table.create_batch(), Arc::clone(assets));
        jobs.push_back(tokio::task::spawn_blocking(move || encode_pages(batch, pages, &assets)));
        if jobs.len() == OPEN_BATCH_COUNT_MAX
            && let Some(batch) = jobs.try_next().await?
        {
            table.append_batch(batch?)?;
        }
    }
    while let Some(batch) = jobs.try_next().await? {
        table.append_batch(batch?)?;
    }
    directory.complete_table(table)
}

fn encode_pages(
    mut batch: Batch<{ COLUMNS.len() }>,
    pages: Vec<(ShardId, Vec<Event>)>,
    assets: &[Asset],
) -> anyhow::Result<EncodedBatch> {
    for (shard, events) in pages {
        for event in &events {
            for view in create_feed_events(shard, *event) {
                batch.push_row(create_row(&view, &event.details, assets));
            }
        }
    }
    batch.encode()
}

fn create_row<'a>(
    FeedEvent { shard, index, event }: &'a FeedEvent,
    details: &'a Details,
    assets: &'a [Asset],
) -> [Cell<'a>; COLUMNS.len()] {
    [
        Cell::from_integer(*shard),
        Cell::from_integer(*index),
        Cell::Text(event.kind.into()),
        Cell::from_integer(event.height),
        Cell::Time(event.unix_ms),
        Cell::Uuid(event.id),
        Cell::from_integer(event.from),
        event.from_name.as_deref().into(),
        Cell::from_integer(event.to),
        event.to_name.as_deref().into(),
        Cell::from_integer(event.amount.0),
        Cell::from_integer(event.fee.0),
        event.sequence.map_or(Cell::Null, Cell::from_integer),
        event.reason.into(),
        details.reference.as_ref().map(Reference::as_str).into(),
        details.refund_of.map_or(Cell::Null, Cell::Uuid),
        details.leg.map_or(Cell::Null, |leg| Cell::from_integer(leg.index)),
        details.leg.map_or(Cell::Null, |leg| Cell::from_integer(leg.count)),
        details.code.map_or(Cell::Null, Cell::from_integer),
        details.first_payer.map_or(Cell::Null, Cell::from_integer),
        details.leg.map_or(Cell::Null, |_| Cell::from_integer(u8::from(details.is_partial))),
        get_asset_cell(assets, event.asset_id.unwrap_or(FIRST_ASSET)),
        Cell::from_integer(u8::from(details.is_seizure)),
    ]
}
