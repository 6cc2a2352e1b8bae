//! The routes that prepare and check an interactive run. Every version since 0.3.0 has them.

use anyhow::{Context, bail, ensure};
use bursa_protocol::{
    AccountId, BlockSummary, Details, Event, NodeId, PairStatus, Record, RecordKind, RejectReason,
    ShardId, ShardSummary, Stamp, TransferId,
};
use bytes::Bytes;
use reqwest::Method;
use serde::Deserialize;
use tokio::task::block_in_place;

use crate::http_client::HttpClient;
use crate::json::{AccountView, Decimal, parse_json};

const EVENT_PAGE_LENGTH: u32 = 8192;

#[derive(Deserialize)]
pub struct ClusterView {
    pub shard_count: u32,
    pub block_interval_ms: u32,
    pub receipt_quota: u64,
    pub fee_ceiling: Decimal,
    pub placement: Vec<Vec<NodeId>>,
}

#[derive(Debug, Deserialize)]
pub struct ShardView {
    pub index: ShardId,
    pub leader: NodeId,
    pub term: u64,
    pub height: u64,
    pub account_count: u64,
    pub backlog: u64,
    pub outbox_receipts: u64,
    delay_bound_blocks: u64,
    fee_balance: Decimal,
    pairs: Vec<PairView>,
}

#[derive(Debug, Deserialize)]
struct PairView {
    peer: ShardId,
    next_send: u64,
    next_expected: u64,
    halted: bool,
}

/// From a poll that is up to a few seconds old.
#[derive(Deserialize)]
pub struct ShardHealth {
    pub index: ShardId,
    pub leader: Option<NodeId>,
    pub health: String,
    pub replica_mismatch: bool,
}

#[derive(Deserialize)]
struct BlockView {
    height: u64,
    sealed_unix_ms: u64,
    credited: u64,
    backlog: u64,
    base_fee: Decimal,
    max_delay_blocks: u64,
}

#[derive(Deserialize)]
struct EventPage<'a> {
    #[serde(borrow)]
    events: Vec<EventView<'a>>,
    next_cursor: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
struct EventView<'a> {
    kind: &'a str,
    height: u64,
    unix_ms: u64,
    id: TransferId,
    from: AccountId,
    to: AccountId,
    amount: Decimal,
    fee: Decimal,
    sequence: Option<u64>,
    reason: Option<RejectReason>,
}

/// A position in a shard's history. The default is its start.
#[derive(Default)]
pub struct EventCursor {
    text: String,
    pub event_count: u64,
}

impl HttpClient {
    pub async fn fetch_cluster(&self) -> anyhow::Result<ClusterView> {
        self.fetch_json("/v1/cluster").await
    }

    pub async fn fetch_shard(&self, shard: ShardId) -> anyhow::Result<ShardView> {
        self.fetch_json(&format!("/v1/shards/{shard}")).await
    }

    pub async fn fetch_account(&self, account: AccountId) -> anyhow::Result<AccountView> {
        self.fetch_json(&format!("/v1/accounts/{account}")).await
    }

    pub async fn fetch_shard_health(&self) -> anyhow::Result<Vec<ShardHealth>> {
        #[derive(Deserialize)]
        struct Status {
            shards: Vec<ShardHealth>,
        }
        Ok(self.fetch_json::<Status>("/v1/status").await?.shards)
    }

    /// Appends the blocks that were sealed since the last of `blocks`, or from `first_height`.
    pub async fn collect_blocks(
        &self,
        shard: ShardId,
        first_height: u64,
        blocks: &mut Vec<BlockSummary>,
    ) -> anyhow::Result<()> {
        #[derive(Deserialize)]
        struct Page {
            blocks: Vec<BlockView>,
        }
        let height = blocks.last().map_or(first_height, |block| block.height + 1);
        let path = format!("/v1/shards/{shard}/blocks?first_height={height}");
        for view in self.fetch_json::<Page>(&path).await?.blocks {
            let BlockView { height, sealed_unix_ms, credited, backlog, max_delay_blocks, .. } =
                view;
            let base_fee = view.base_fee.0;
            blocks.push(BlockSummary {
                height,
                sealed_unix_ms,
                credited,
                backlog,
                base_fee,
                max_delay_blocks,
            });
        }
        Ok(())
    }

    /// Returns the next page, which is empty at the end, and advances `cursor`.
    pub async fn fetch_events(
        &self,
        shard: ShardId,
        cursor: &mut EventCursor,
    ) -> anyhow::Result<Vec<Event>> {
        let path =
            format!("/v1/shards/{shard}/events?limit={EVENT_PAGE_LENGTH}&cursor={}", cursor.text);
        let body = self.call(Method::GET, &path, "").await?;
        block_in_place(|| {
            let page: EventPage = parse_json(&body)?;
            let (mut views, mut events) =
                (page.events.iter(), Vec::with_capacity(page.events.len()));
            while let Some(view) = views.next() {
                let event = view.to_event(cursor.event_count)?;
                if event.record.kind == RecordKind::Local {
                    let (expected, credit) = (EventView { kind: "credit", ..*view }, views.next());
                    ensure!(
                        credit == Some(&expected),
                        "the local {view:?} is followed by {credit:?}"
                    );
                }
                cursor.event_count += 1;
                events.push(event);
            }
            cursor.text = page.next_cursor;
            Ok(events)
        })
    }

    /// Returns the secret of a new token with the scope `read`.
    pub async fn create_read_token(&self, name: &str) -> anyhow::Result<String> {
        #[derive(Deserialize)]
        struct Created {
            token: String,
        }
        let body = serde_json::json!({"name": name, "scope": "read"}).to_string();
        Ok(parse_json::<Created>(&self.write_tokens(Method::POST, "/v1/tokens", &body).await?)?
            .token)
    }

    pub async fn revoke_token(&self, name: &str) -> anyhow::Result<()> {
        self.write_tokens(Method::DELETE, &format!("/v1/tokens/{name}"), "").await.map(drop)
    }

    /// Sends the write with the current `map_version`, and again if another write has changed that.
    async fn write_tokens(&self, method: Method, path: &str, body: &str) -> anyhow::Result<Bytes> {
        #[derive(Deserialize)]
        struct Tokens {
            map_version: u64,
        }
        let mut failed_attempt = None;
        loop {
            let Tokens { map_version } = self.fetch_json("/v1/tokens").await?;
            if let Some((_, error)) = failed_attempt.filter(|(version, _)| *version == map_version)
            {
                return Err(error);
            }
            match self
                .call(method.clone(), &format!("{path}?map_version={map_version}"), body)
                .await
            {
                Err(error) if error.to_string().contains(r#""field":"map_version""#) => {
                    failed_attempt = Some((map_version, error));
                }
                result => return result,
            }
        }
    }
}

impl ShardView {
    /// Has only the fields that the checker reads, as does [`Self::get_pairs`].
    pub fn get_summary(&self) -> ShardSummary {
        let (delay_bound_blocks, fee_balance) = (self.delay_bound_blocks, self.fee_balance.0);
        ShardSummary { delay_bound_blocks, fee_balance, ..ShardSummary::default() }
    }

    pub fn get_pairs(&self) -> Vec<PairStatus> {
        let convert_view = |&PairView { peer, next_send, next_expected, halted }: &PairView| {
            PairStatus { peer, next_send, next_expected, halted, ..PairStatus::default() }
        };
        self.pairs.iter().map(convert_view).collect()
    }
}

impl EventView<'_> {
    fn to_event(self, index: u64) -> anyhow::Result<Event> {
        let Self { height, unix_ms, id, from, to, amount, fee, sequence, .. } = self;
        let kind = match (self.kind, sequence) {
            ("debit", None) => RecordKind::Local,
            ("debit", Some(_)) => RecordKind::Debit,
            ("credit", Some(_)) => RecordKind::Credit,
            ("rejected", _) => {
                RecordKind::Rejected(self.reason.context("a rejection has no reason")?)
            }
            ("frozen", _) => RecordKind::Frozen,
            ("unfrozen", _) => RecordKind::Unfrozen,
            _ => bail!("the history may hold only transfers and freezes, but has {self:?}"),
        };
        let (amount, fee, sequence) = (amount.0, fee.0, sequence.unwrap_or(0));
        let record = Record { kind, id, from, to, amount, fee, sequence };
        Ok(Event { index, stamp: Stamp { height, unix_ms }, record, details: Details::NONE })
    }
}
