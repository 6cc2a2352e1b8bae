//! `relay`: delivers the event feed to a webhook, at least once.
//!
//! The cursor is stored only after the receiver has accepted the whole page, so a crash repeats
//! at most two pages. The end of a page is stored before its first request, so a restart notices a
//! recovery that has removed any event that was sent. See journal/webhook-relay.md.

mod signer;
mod state;
mod webhook;

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context as _, anyhow};
use bursa_api::{EventKind, create_feed_events};
use bursa_client::{
    Client, ClientError, FEED_WAIT_MAX, FeedPage, LATEST_FEED_CURSOR, ShardSelection, Timestamp,
};
use bursa_protocol::{Event, RequestError, ShardId};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use futures::future::{join_all, try_join_all};
use strum::VariantNames;
use tokio::task::block_in_place;
use tokio::time::timeout;

use self::signer::Signer;
use self::state::{Progress, StateDirectory};
use self::webhook::{Gone, Webhook};
use crate::client_reload::{ReloadedClient, run_with_reloads};
use crate::context::{ClientOptions, parse_duration};
use crate::exit::Exit;

/// A page is what the receiver accepts in this time. A longer one would repeat more after a crash,
/// and a shorter one would wait for its read.
const PAGE_DURATION: Duration = Duration::from_millis(500);
const PAGE_LENGTH_MAX: u32 = 32_768;
const FEED_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The longest that a dead shard outside of `--shards` delays the first start.
const UNSELECTED_SHARD_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Arguments {
    /// The http or https URL to POST events to
    #[arg(long, value_name = "URL")]
    webhook: String,
    /// Where the cursor is stored; use one directory per relay
    #[arg(long, value_name = "DIR", default_value = "bursa-relay")]
    state_dir: PathBuf,
    /// The signing secrets (whsec_...), one per line [default: DIR/secret, generated at first]
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,
    /// Without a stored cursor, start at this RFC 3339 time or at "latest". A time skips no event
    /// that an earlier run has yet to deliver [default: the first event]
    #[arg(long, value_name = "TIME", value_parser = parse_start)]
    since: Option<Start>,
    /// Only the events of these shards, such as 0-15,32
    #[arg(long, value_name = "LIST")]
    shards: Option<ShardSelection>,
    /// Only the events of these kinds
    #[arg(long, value_name = "LIST", value_delimiter = ',')]
    #[arg(value_parser = PossibleValuesParser::new(EventKind::VARIANTS).try_map(|it| it.parse::<EventKind>()))]
    kinds: Vec<EventKind>,
    /// The most events in a request
    #[arg(long, value_name = "COUNT", default_value_t = 100)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=10_000))]
    batch_size: u32,
    /// The most open requests; each shard has one at a time
    #[arg(long, value_name = "COUNT", default_value_t = 8)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=256))]
    concurrency: u32,
    /// How long to wait for the receiver's response before a retry
    #[arg(long, value_name = "DURATION", default_value = "15s", value_parser = parse_duration)]
    request_timeout: Duration,
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(Clone, Copy)]
enum Start {
    Latest,
    Time(Timestamp),
}

fn parse_start(text: &str) -> anyhow::Result<Start> {
    Ok(if text == LATEST_FEED_CURSOR { Start::Latest } else { Start::Time(text.parse()?) })
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let url = webhook::parse_url(&arguments.webhook)?;
    let client = arguments.client.connect().await?.client;
    let shards = arguments.shards.clone().unwrap_or_default();
    shards.validate(client.get_shard_count()).map_err(|error| anyhow!("--shards: {error}"))?;
    let state = StateDirectory::open(&arguments.state_dir)?;
    let secret_file =
        arguments.secret_file.clone().map_or_else(|| state.ensure_secret_file(), Ok)?;
    let webhook = Webhook::new(url, Signer::load(&secret_file)?, arguments.request_timeout)?;
    let progress = match (state.load_cursor()?, state.load_progress()?) {
        (Some(accepted), previous) => {
            Progress { accepted, sent: previous.map(|it| it.sent).unwrap_or_default() }
        }
        (None, previous) => {
            let accepted = find_start_cursor(&client, &arguments, previous).await?;
            let progress = Progress { sent: accepted.clone(), accepted };
            state.store_progress(&progress)?;
            progress
        }
    };
    state.store_cursor(&progress.accepted)?;
    eprintln!("relaying events, signed with the secret in {}", secret_file.display());

    let config_path = arguments.client.config.clone();
    let deliver_feed = async |client| {
        Arc::new(Relay { arguments, client, shards, state, webhook }).deliver_feed(progress).await
    };
    let Err(error) = run_with_reloads(&config_path, client, deliver_feed).await;
    if !error.is::<Gone>() {
        return Err(error);
    }
    eprintln!("error: {error}");
    Ok(Exit::Failed)
}

async fn find_start_cursor(
    client: &Client,
    arguments: &Arguments,
    previous: Option<Progress>,
) -> anyhow::Result<String> {
    let Some(since) = arguments.since else { return Ok(String::new()) };
    let all_shards = 0..client.get_shard_count();
    // The earlier run may have been behind that time in the shards that lost nothing.
    if let (Start::Time(time), Some(previous)) = (since, previous) {
        let cursor = client.find_feed_cursor_at(all_shards, time.ceil_to_unix_ms()).await;
        let cursor = client.get_min_feed_cursor(&cursor.context("--since")?, &previous.accepted);
        return cursor.with_context(|| {
            let path = arguments.state_dir.join(state::PROGRESS_FILE);
            format!("cannot use {}; delete it to start every shard at --since", path.display())
        });
    }
    let find_cursor = async |shards: Vec<ShardId>, report_timeout: fn(ShardId)| match since {
        Start::Latest => client.wait_for_latest_feed_cursor(shards, report_timeout).await,
        Start::Time(time) => client.find_feed_cursor_at(shards, time.ceil_to_unix_ms()).await,
    };
    // A later run may select it. Without a position it starts at its first event, and so skips none.
    let find_optional_cursor = async |shard| {
        let result = timeout(UNSELECTED_SHARD_TIMEOUT, find_cursor(vec![shard], drop)).await;
        result.ok().and_then(Result::ok).or_else(|| {
            eprintln!(
                "warning: --since is not applied to shard {shard}, which gave no answer. If \
                 --shards selects it later, it starts at its first event"
            );
            None
        })
    };
    let is_selected = |&shard: &_| arguments.shards.as_ref().is_none_or(|it| it.contains(shard));
    let (selected, unselected): (Vec<_>, Vec<_>) = all_shards.partition(is_selected);
    let print_warning = |shard| eprintln!("warning: shard {shard} is unavailable; retrying");
    let (cursor, optional_cursors) = tokio::join!(
        find_cursor(selected, print_warning),
        join_all(unselected.into_iter().map(&find_optional_cursor))
    );
    let merge_cursors =
        |merged: String, cursor: String| client.get_max_feed_cursor(&merged, &cursor);
    Ok(optional_cursors
        .into_iter()
        .flatten()
        .try_fold(cursor.context("--since")?, merge_cursors)?)
}

struct Relay {
    arguments: Arguments,
    client: ReloadedClient,
    shards: ShardSelection,
    state: StateDirectory,
    webhook: Webhook,
}

impl Relay {
    /// While one page is delivered, the cursor before it is stored and the page after it is read.
    async fn deliver_feed(self: Arc<Self>, mut progress: Progress) -> anyhow::Result<Infallible> {
        let start_read = |cursor: String, sent_cursor: String, limit| {
            let relay = Arc::clone(&self);
            tokio::spawn(async move { relay.read_page(&cursor, &sent_cursor, limit).await })
        };
        let limit_min =
            (self.arguments.concurrency * self.arguments.batch_size).min(PAGE_LENGTH_MAX);
        let mut next_page = start_read(progress.accepted.clone(), progress.sent.clone(), limit_min);
        let mut limit = limit_min;
        loop {
            let (relay, cursor) = (Arc::clone(&self), progress.accepted.clone());
            let store = tokio::task::spawn_blocking(move || relay.state.store_cursor(&cursor));
            let result = async {
                let store_progress =
                    |progress: &Progress| block_in_place(|| self.state.store_progress(progress));
                // Under a backlog, the write for the next page records the previous one too.
                if !next_page.is_finished() {
                    store_progress(&progress)?;
                }
                let page = (&mut next_page).await?;
                let FeedPage { events, next_cursor, .. } =
                    page.or_else(|error| store_progress(&progress).and(Err(error)))?;
                progress.sent =
                    self.client.get_current().get_max_feed_cursor(&next_cursor, &progress.sent)?;
                next_page = start_read(next_cursor.clone(), progress.sent.clone(), limit);
                store_progress(&progress)?;
                let started_at = Instant::now();
                self.deliver_events(&events).await?;
                let speedup = PAGE_DURATION.div_duration_f64(started_at.elapsed());
                limit = ((events.len() as f64 * speedup) as u32).clamp(limit_min, PAGE_LENGTH_MAX);
                anyhow::Ok(next_cursor)
            }
            .await;
            store.await??;
            progress.accepted = result?;
        }
    }

    /// Returns the next page that has events. Fails only if the token or a cursor is refused.
    async fn read_page(
        &self,
        cursor: &str,
        sent_cursor: &str,
        limit: u32,
    ) -> anyhow::Result<FeedPage> {
        loop {
            let read = |client: Client| async move {
                let plan = client.plan_feed_page(&self.shards, cursor, limit, FEED_WAIT_MAX);
                let page = client.read_feed_page(plan.await?).await?;
                // A recovery appends an event, so a shard that has lost sent events is in some page.
                let shards = page.events.chunk_by(|left, right| left.0 == right.0);
                let shards = Vec::from_iter(shards.map(|events| events[0].0));
                client.verify_feed_range(cursor, sent_cursor, shards).await?;
                Ok::<_, ClientError>(page)
            };
            match self.client.run_read(read).await {
                Ok(page) if !page.events.is_empty() => return Ok(page),
                Ok(FeedPage { unavailable_shards, .. }) if !unavailable_shards.is_empty() => {
                    eprintln!("warning: shards {unavailable_shards:?} are unavailable; retrying");
                }
                Ok(_) => {}
                Err(error @ ClientError::Timeout { .. }) => {
                    eprintln!("warning: cannot read the feed; retrying: {error}");
                    tokio::time::sleep(FEED_RETRY_DELAY).await;
                }
                Err(error @ ClientError::Request(RequestError::Invalid(_))) => {
                    return Err(error).context(format!(
                        "the stored cursor is refused; to deliver again from a time, delete {} \
                         and pass --since a time before the loss. Keep the other files",
                        self.arguments.state_dir.join(state::CURSOR_FILE).display()
                    ));
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// The events of a shard share one lane of requests, which keeps them in order.
    async fn deliver_events(&self, events: &[(ShardId, Event)]) -> anyhow::Result<()> {
        let mut lanes = vec![(0, Vec::new()); self.arguments.concurrency as usize];
        for shard_events in events.chunk_by(|left, right| left.0 == right.0) {
            let lane = lanes.iter_mut().min_by_key(|lane| lane.0).expect("concurrency is positive");
            lane.0 += shard_events.len();
            lane.1.push(shard_events);
        }
        try_join_all(lanes.iter().map(|(_, slices)| self.deliver_lane(slices))).await?;
        Ok(())
    }

    async fn deliver_lane(&self, slices: &[&[(ShardId, Event)]]) -> Result<(), Gone> {
        let Arguments { ref kinds, batch_size, .. } = self.arguments;
        let events = slices.iter().copied().flatten();
        let mut views = (events.flat_map(|&(shard, event)| create_feed_events(shard, event)))
            .filter(|view| kinds.is_empty() || kinds.contains(&view.event.kind));
        loop {
            let batch = Vec::from_iter(views.by_ref().take(batch_size as usize));
            if batch.is_empty() {
                return Ok(());
            }
            self.webhook.deliver_batch(&batch).await?;
        }
    }
}
