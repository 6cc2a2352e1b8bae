//! All shards' events as one feed, with long polling.

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bursa_client::{FeedPage, LATEST_FEED_CURSOR, ShardSelection};
use bursa_protocol::{Event, Scope, ShardId};
use serde::{Deserialize, Serialize, Serializer};
use tokio::time::Instant;
use utoipa::{IntoParams, ToSchema};

use super::events::{EventView, create_views};
use super::validate_limit;
use crate::auth::ReadAccess;
use crate::budget::{measure_events, read_planned_page};
use crate::extract::Query;
use crate::feed_cache::{EncodedPage, PageRequest};
use crate::long_polls::validate_wait;
use crate::{Gateway, Problem};

/// A consumer that is further behind is unlikely to be at another one's cursor.
const SHARED_PAGE_LENGTH_MAX: u32 = 1024;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct FeedQuery {
    /// The `next_cursor` of the previous page. Absent or empty starts at the first event, and
    /// `latest` after the newest. Any other text is refused.
    #[serde(default)]
    cursor: String,
    /// The most records in the page. Defaults to 1000.
    #[param(minimum = 1, maximum = 65536)]
    limit: Option<u32>,
    /// How long to wait for an event if there is none. Defaults to 0.
    #[serde(default)]
    #[param(maximum = 60000)]
    wait_ms: u32,
    /// Only the events of these shards, as indexes and inclusive ranges: `0-15,32`. The cursor keeps
    /// its position in the others. Defaults to all.
    #[param(pattern = "^[0-9]+(-[0-9]+)?(,[0-9]+(-[0-9]+)?)*$")]
    shards: Option<String>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = FeedPage)]
pub struct FeedView {
    /// Each shard's events are in apply order. Those of different shards have no order.
    #[schema(value_type = Vec<FeedEvent>)]
    pub events: FeedEvents,
    pub next_cursor: String,
    /// The shards that did not answer. Later pages have their events. A page without events and
    /// without such shards means caught up.
    pub unavailable_shards: Vec<u32>,
}

#[derive(Serialize, ToSchema)]
pub struct FeedEvent {
    pub shard: u32,
    /// The record's position in the shard's history. The halves of a local transfer share it.
    pub index: u64,
    #[serde(flatten)]
    #[schema(inline)]
    pub event: EventView,
}

/// Creates each view only to write it. Those of a full page would take more than its reservation.
pub struct FeedEvents(Vec<(ShardId, Event)>);

impl FeedEvents {
    pub fn iter(&self) -> impl Iterator<Item = FeedEvent> {
        self.0.iter().flat_map(|&(shard, event)| create_feed_events(shard, event))
    }
}

impl Serialize for FeedEvents {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl From<FeedPage> for FeedView {
    fn from(FeedPage { events, next_cursor, unavailable_shards }: FeedPage) -> Self {
        Self { events: FeedEvents(events), next_cursor, unavailable_shards }
    }
}

/// Returns what every interface shows for one record of `shard`.
pub fn create_feed_events(shard: ShardId, event: Event) -> impl Iterator<Item = FeedEvent> {
    let index = event.index;
    create_views(shard, event).map(move |event| FeedEvent { shard, index, event })
}

/// Get a page of all shards' events, and wait for one if there is none
///
/// With `cursor=latest`, the answer is 503 unless every shard answers. A cursor has up to 800
/// characters with 64 shards, and 9,600 with 1,024.
#[utoipa::path(get, path = "/v1/events", tag = "shards",
    security(("token" = ["read"])), params(FeedQuery),
    responses((status = OK, description = "One page of events.", body = FeedView)))]
pub(super) async fn get_feed(
    access: ReadAccess,
    State(gateway): State<Gateway>,
    Query(query): Query<FeedQuery>,
) -> Result<Response, Problem> {
    // An empty page reaches no shard on behalf of the token.
    let token = access.get_token();
    token.require_whole_cluster(Scope::Read)?;
    gateway.token_lease.check_token(token)?;

    let (limit, wait) = (validate_limit(query.limit)?, validate_wait(query.wait_ms)?);
    let shards = parse_shards(query.shards.as_deref(), access.client.get_shard_count())
        .map_err(|detail| Problem::invalid("shards", detail))?;
    let to_problem = |error| Problem::from_client_error("cursor", error);
    let received_at = Instant::now();
    let plan = {
        let permit = (!wait.is_zero())
            .then(|| gateway.long_polls.acquire_permit(token.digest, &access.memory.turns));
        let _permit = permit.transpose()?;
        access
            .client
            .plan_feed_page(&shards, &query.cursor, limit, wait)
            .await
            .map_err(to_problem)?
    };
    // The node has read the heads in the next cursor with its own identity.
    if query.cursor == LATEST_FEED_CURSOR {
        let selected = (0..access.client.get_shard_count()).filter(|&it| shards.contains(it));
        Box::pin(access.client.confirm_token(selected)).await?;
    }
    let length = plan.get_length();
    let read = || async { access.client.read_feed_page(plan.clone()).await.map_err(to_problem) };
    let measure_page = |page: &FeedPage| measure_events(page.events.iter().map(|(_, event)| event));
    // Boxed, since most consumers of a busy feed never read.
    let read_page = || Box::pin(read_planned_page(&access.memory, length, read, measure_page));
    if !(1..=SHARED_PAGE_LENGTH_MAX).contains(&length) || query.cursor == LATEST_FEED_CURSOR {
        return Ok(read_page().await?.encode_json(&gateway.encoders, FeedView::from).await);
    }

    let read_encoded_page = async || {
        let page = read_page().await?;
        let source_shard = page.get_content().events.first().map(|&(shard, _)| shard);
        let body = page.encode_bytes(&gateway.encoders, encode_page).await;
        Ok::<_, Problem>(EncodedPage { body, source_shard })
    };
    let check_token = async |shard| Box::pin(access.client.confirm_token([shard])).await.is_ok();
    let request = PageRequest {
        shards: &shards,
        cursor: &query.cursor,
        limit,
        token: token.digest,
        received_at,
    };
    let body = gateway.feed_cache.get_or_read_page(request, read_encoded_page, check_token).await?;
    Ok(([(CONTENT_TYPE, "application/json")], body).into_response())
}

fn parse_shards(text: Option<&str>, shard_count: u32) -> Result<ShardSelection, String> {
    let shards: ShardSelection = text.map(str::parse).transpose()?.unwrap_or_default();
    shards.validate(shard_count).map(|()| shards)
}

fn encode_page(page: FeedPage, output: &mut Vec<u8>) {
    serde_json::to_writer(output, &FeedView::from(page)).expect("writing to a Vec cannot fail");
}
