//! A shard's history as a resumable feed.

use std::fmt::{self, Display, Formatter};

use axum::extract::State;
use axum::response::Response;
use bursa_client::Page;
use bursa_protocol::{
    AssetId, Event, FIRST_ASSET, HoldState, PostingKind, RecordKind, ShardId, get_account_name,
};
use serde::{Deserialize, Serialize, Serializer};
use strum::{EnumString, IntoStaticStr, VariantNames};
use utoipa::{IntoParams, ToSchema};
use uuid::Uuid;

use super::shards::ShardPath;
use super::{validate_limit, validate_shard};
use crate::auth::ReadAccess;
use crate::budget::{create_page_client, measure_events, read_page};
use crate::details_view::DetailsView;
use crate::extract::{Path, Query};
use crate::json::Decimal;
use crate::{Gateway, Problem};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct PageQuery {
    /// The `next_cursor` of the previous page. Absent or empty for the first page. Any other
    /// text is refused.
    #[serde(default)]
    cursor: String,
    /// The most records in the page. Defaults to 1000.
    #[param(minimum = 1, maximum = 65536)]
    limit: Option<u32>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct EventPage {
    /// In apply order. An empty page means caught up.
    #[schema(value_type = Vec<EventView>)]
    events: EventList,
    next_cursor: String,
}

/// Creates each view only to write it. Those of a full page would take more than its reservation.
struct EventList(ShardId, Vec<Event>);

impl Serialize for EventList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.1.iter().flat_map(|&event| create_views(self.0, event)))
    }
}

/// Fields that a kind does not use are zero, or null for `sequence`.
#[derive(Clone, Serialize, ToSchema)]
#[schema(as = Event)]
pub struct EventView {
    /// Unique in the cluster, and the same on every read. Opaque.
    #[schema(value_type = String)]
    pub event_id: EventId,
    pub kind: EventKind,
    pub height: u64,
    pub unix_ms: u64,
    pub id: Uuid,
    pub from: u64,
    /// The name of `from`, if it is a system account.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub from_name: Option<String>,
    pub to: u64,
    /// The name of `to`, if it is a system account.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub to_name: Option<String>,
    /// The `id` of the asset, unless that is the first.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub asset_id: Option<AssetId>,
    pub amount: Decimal,
    pub fee: Decimal,
    /// The receipt's number in its pair, for either half of a cross-shard transfer.
    pub sequence: Option<u64>,
    /// For `rejected`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<&'static str>,
    #[serde(flatten)]
    #[schema(inline)]
    pub details: DetailsView,
}

#[derive(Clone, Copy)]
pub struct EventId {
    shard: ShardId,
    index: u64,
    /// 1 for the credit of a local transfer, which shares the record of its debit, and 2 for a fee.
    part: u8,
    /// A recovery or a restore gives the indexes of the removed events to new ones.
    checksum: u64,
}

impl EventId {
    /// Returns the id of the event that shows this posting. A fee has no event, but an id of its own.
    pub fn for_posting(shard: ShardId, event: &Event, kind: PostingKind) -> Self {
        let part = match kind {
            PostingKind::Debit => 0,
            PostingKind::Credit => u8::from(event.record.kind == RecordKind::Local),
            PostingKind::Fee => 2,
        };
        Self { shard, index: event.index, part, checksum: event.get_checksum().value }
    }

    pub(crate) fn write_text(&self, output: &mut Vec<u8>) {
        for number in [self.shard.into(), self.index, self.part.into()] {
            output.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
            output.push(b'-');
        }
        let nibbles =
            (0..=self.checksum.max(1).ilog2() / 4).rev().map(|it| self.checksum >> (4 * it) & 15);
        output.extend(nibbles.map(|nibble| b"0123456789abcdef"[nibble as usize]));
    }
}

impl Display for EventId {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        let mut text = Vec::with_capacity(48);
        self.write_text(&mut text);
        formatter.write_str(str::from_utf8(&text).map_err(|_| fmt::Error)?)
    }
}

impl Serialize for EventId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// In a `debit`, `from` has paid `amount + fee`, and in a `credit`, `to` has received `amount`. A
/// transfer is one of each, with the same `id` and, across shards, the same `sequence`. `rejected`
/// gives an id its final `reason`. In `id_reserved`, a transaction has named `from` as a source
/// that paid nothing, and the `id` belongs to `first_payer`. `from` cannot use it again.
///
/// `hold_created` reserves `amount`, and the other `hold_` kinds release all of it. A capture's
/// `debit` is the next event. `account_created` names the account in `to`. `frozen`, `unfrozen`,
/// `account_closing` and `account_closed` name it in `from`, and the last two have the sweep's target
/// in `to`.
///
/// The rest follow a recovery. In a `shortfall`, the recovery account pays `to` what it lacks for the
/// next debit, and in a `repayment`, `from` returns some of that. `pair_resumed` has shards in `from`
/// and `to`. `recovered` follows the last restored debit and credit.
#[derive(
    Clone, Copy, PartialEq, Eq, Serialize, ToSchema, EnumString, IntoStaticStr, VariantNames,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum EventKind {
    Debit,
    Credit,
    Rejected,
    AccountCreated,
    Frozen,
    Unfrozen,
    AccountClosing,
    AccountClosed,
    PairResumed,
    Shortfall,
    Repayment,
    Recovered,
    HoldCreated,
    HoldCaptured,
    HoldVoided,
    HoldExpired,
    IdReserved,
}

/// A local transfer is one record, and is shown as a debit followed by a credit.
pub(crate) fn create_views(shard: ShardId, event: Event) -> impl Iterator<Item = EventView> {
    let Event { index, stamp, record, details } = event;
    let event_id = EventId { shard, index, part: 0, checksum: event.get_checksum().value };
    let (kind, sequence, reason) = match record.kind {
        RecordKind::Local => (EventKind::Debit, None, None),
        RecordKind::Debit => (EventKind::Debit, Some(record.sequence), None),
        RecordKind::Credit => (EventKind::Credit, Some(record.sequence), None),
        RecordKind::Rejected(reason) => (EventKind::Rejected, None, Some(reason.get_name())),
        RecordKind::AccountCreated => (EventKind::AccountCreated, None, None),
        RecordKind::Frozen => (EventKind::Frozen, None, None),
        RecordKind::Unfrozen => (EventKind::Unfrozen, None, None),
        RecordKind::AccountClosing => (EventKind::AccountClosing, None, None),
        RecordKind::AccountClosed => (EventKind::AccountClosed, None, None),
        RecordKind::PairResumed => (EventKind::PairResumed, None, None),
        RecordKind::Shortfall => (EventKind::Shortfall, None, None),
        RecordKind::Repayment => (EventKind::Repayment, None, None),
        RecordKind::IdReserved => (EventKind::IdReserved, None, None),
        RecordKind::Recovered => (EventKind::Recovered, None, None),
        RecordKind::Hold(HoldState::Held) => (EventKind::HoldCreated, None, None),
        RecordKind::Hold(HoldState::Captured) => (EventKind::HoldCaptured, None, None),
        RecordKind::Hold(HoldState::Voided) => (EventKind::HoldVoided, None, None),
        RecordKind::Hold(HoldState::Expired) => (EventKind::HoldExpired, None, None),
    };
    let view = EventView {
        event_id,
        kind,
        height: stamp.height,
        unix_ms: stamp.unix_ms,
        // The id of a resume is the ledger's own bookkeeping.
        id: if record.kind == RecordKind::PairResumed { Uuid::nil() } else { record.id },
        from: record.from,
        from_name: get_account_name(record.from),
        to: record.to,
        to_name: get_account_name(record.to),
        asset_id: Some(record.get_asset()).filter(|&asset| asset != FIRST_ASSET),
        amount: record.amount.into(),
        fee: record.fee.into(),
        sequence,
        reason,
        details: details.into(),
    };
    let credit = (record.kind == RecordKind::Local).then(|| EventView {
        event_id: EventId { part: 1, ..event_id },
        kind: EventKind::Credit,
        fee: Decimal(0),
        ..view.clone()
    });
    std::iter::once(view).chain(credit)
}

/// Get a page of a shard's events
#[utoipa::path(get, path = "/v1/shards/{index}/events", tag = "shards",
    security(("token" = ["read"])), params(ShardPath, PageQuery),
    responses((status = OK, description = "One page of events.", body = EventPage)))]
pub(super) async fn get_events(
    access: ReadAccess,
    State(gateway): State<Gateway>,
    Path(ShardPath { index }): Path<ShardPath>,
    Query(query): Query<PageQuery>,
) -> Result<Response, Problem> {
    let shard = validate_shard(&access.client, "index", index)?;
    let limit = validate_limit(query.limit)?;
    let (client, cursor) = (&create_page_client(&access.client, limit), &query.cursor);
    let read = |limit| async move {
        let page = client.get_event_page(shard, cursor, limit).await;
        page.map_err(|error| Problem::from_client_error("cursor", error))
    };
    let page = read_page(&access.memory, limit, read, |page| measure_events(&page.content)).await?;
    let create_view = move |Page { content, next_cursor, .. }: Page<Vec<Event>>| EventPage {
        events: EventList(shard, content),
        next_cursor,
    };
    Ok(page.encode_json(&gateway.encoders, create_view).await)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use bursa_protocol::{Details, Record, Stamp};

    use super::*;

    #[test]
    fn event_ids_differ_by_shard_index_half_and_history() {
        let record = Record::new(RecordKind::Local, 1, 2);
        let event = Event { index: 7, stamp: Stamp::default(), record, details: Details::NONE };
        let after_rewind = Event { stamp: Stamp { height: 0, unix_ms: 1 }, ..event };
        let events = [(0, event), (1, event), (0, Event { index: 8, ..event }), (0, after_rewind)];
        let views = events.into_iter().flat_map(|(shard, event)| create_views(shard, event));
        assert_eq!(BTreeSet::from_iter(views.map(|view| view.event_id.to_string())).len(), 8);
    }
}
