//! The reads of a workload. Like a transfer, each is a pure function of its position, so a
//! generator that lags needs no memory for its backlog.

use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{AccountId, ShardId, Transfer, TransferId, get_shard};

use crate::ids::Position;
use crate::random::{Random, hash};
use crate::workload::require;
use crate::{Plan, ReadKind, ReadStream, WorkloadError};

/// From a transfer's scheduled send to the reads of its status and its payer's statement.
const FOLLOW_UP_DELAY_US: u64 = 300_000;

/// The share of a stream's balance reads that name the payee, and of its status reads that name a
/// prefilled id.
const ALTERNATIVE_FRACTION: f64 = 0.1;

#[derive(Debug)]
pub struct ReadPlan {
    pub(crate) transfers: Arc<Plan>,
    pub(crate) prefill: Option<Arc<Plan>>,
    /// Has one stream per read stream, whose payers are the accounts to read.
    read_streams: Option<Plan>,
    feeds: Vec<ReadFeed>,
    /// Indexed by shard. Only the part that checks a shard reads from it.
    is_owned: Vec<bool>,
}

/// The reads of one kind that one shard's share of a stream causes, in order of time.
#[derive(Clone, Copy, Debug)]
pub struct ReadFeed {
    pub origin: ReadOrigin,
    pub kind: ReadKind,
    /// About how many of its reads this part sends.
    pub expected_count: u64,
    shard: ShardId,
    length: u32,
    reads_per_transfer: f64,
    key: u64,
}

/// An index into the workload's `streams` or `read_streams`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub enum ReadOrigin {
    Stream(usize),
    ReadStream(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadId {
    pub feed: u32,
    pub index: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Read {
    pub id: ReadId,
    pub kind: ReadKind,
    pub account: AccountId,
    /// Used by a status read only.
    pub transfer_id: TransferId,
    pub scheduled: Duration,
}

impl ReadPlan {
    /// Plans the reads of accounts on `shards`.
    pub fn new(
        transfers: Arc<Plan>,
        prefill: Option<Arc<Plan>>,
        shards: &[ShardId],
    ) -> Result<Self, WorkloadError> {
        let workload = transfers.get_workload();
        let streams: Vec<_> = workload.read_streams.iter().map(ReadStream::to_stream).collect();
        let read_streams = (!streams.is_empty()).then(|| {
            let mut workload = workload.with_streams(streams);
            workload.seed = !workload.seed;
            Plan::new(&workload, transfers.get_options())
        });
        let mut is_owned = vec![false; workload.shard_count as usize];
        shards.iter().for_each(|&shard| is_owned[shard as usize] = true);

        let of_transfers = workload.streams.iter().enumerate().flat_map(|(index, stream)| {
            let ratios = stream.reads_per_transfer.get_ratios().into_iter();
            ratios.map(move |(kind, ratio)| (ReadOrigin::Stream(index), kind, ratio))
        });
        let alone = workload.read_streams.iter().enumerate();
        let alone = alone.map(|(index, stream)| (ReadOrigin::ReadStream(index), stream.kind, 1.0));
        let origins: Vec<_> = of_transfers.chain(alone).collect();
        let read_streams = read_streams.transpose()?;
        let mut plan = Self { transfers, prefill, read_streams, feeds: Vec::new(), is_owned };
        for (number, (origin, kind, ratio)) in (0..).zip(origins) {
            let key = hash(plan.transfers.get_workload().seed, !number);
            plan.add_feeds(origin, kind, ratio, key)?;
        }
        Ok(plan)
    }

    pub fn get_workload(&self) -> &crate::Workload {
        self.transfers.get_workload()
    }

    pub fn get_feeds(&self) -> &[ReadFeed] {
        &self.feeds
    }

    pub fn get_shard(&self, read: &Read) -> ShardId {
        get_shard(read.account, self.is_owned.len() as u32)
    }

    /// Returns the first read of the feed from `id` on that this part sends.
    pub fn find_next_read(&self, id: ReadId) -> Option<Read> {
        let feed = &self.feeds[id.feed as usize];
        let is_feed_owned = self.is_owned[feed.shard as usize];
        (id.index..feed.length)
            .filter(|&index| is_feed_owned || feed.draw_is_alternative(index).0)
            .map(|index| self.get_read(ReadId { index, ..id }))
            .find(|read| self.is_owned[self.get_shard(read) as usize])
    }

    /// Returns the reads of `feed` that this part sends.
    pub fn list_reads(&self, feed: usize) -> impl Iterator<Item = Read> {
        let first = self.find_next_read(ReadId { feed: feed as u32, index: 0 });
        std::iter::successors(first, |read| self.find_next_read(read.id.get_next()))
    }

    pub(crate) fn get_read(&self, id: ReadId) -> Read {
        let feed = &self.feeds[id.feed as usize];
        let (plan, stream) = self.get_schedule(feed.origin);
        let index = (f64::from(id.index) / feed.reads_per_transfer) as u64;
        let position = Position::new(stream, index);
        let mut scheduled_us = plan.get_scheduled_us(feed.shard, position);
        let mut transfer = plan.draw_transfer(feed.shard, position, scheduled_us).transfer;
        let (is_alternative, mut random) = feed.draw_is_alternative(id.index);
        let is_of_transfer = matches!(feed.origin, ReadOrigin::Stream(_));
        match feed.kind {
            ReadKind::Balance if is_of_transfer && is_alternative => transfer.from = transfer.to,
            ReadKind::Status if !is_of_transfer || is_alternative => {
                transfer = self.draw_prefilled(feed.shard, &mut random).unwrap_or(transfer);
            }
            _ => {}
        }
        if is_of_transfer && feed.kind != ReadKind::Balance {
            scheduled_us += FOLLOW_UP_DELAY_US;
        }
        let scheduled = Duration::from_micros(scheduled_us);
        Read { id, kind: feed.kind, account: transfer.from, transfer_id: transfer.id, scheduled }
    }

    fn draw_prefilled(&self, shard: ShardId, random: &mut Random) -> Option<Transfer> {
        let prefill = self.prefill.as_ref()?;
        let count = prefill.get_transfer_count(shard);
        (count > 0).then(|| prefill.get_stream_transfer(shard, 0, random.draw_below(count)))
    }

    fn get_schedule(&self, origin: ReadOrigin) -> (&Plan, usize) {
        match origin {
            ReadOrigin::Stream(index) => (&self.transfers, index),
            ReadOrigin::ReadStream(index) => {
                (self.read_streams.as_ref().expect("the workload has read streams"), index)
            }
        }
    }

    fn add_feeds(
        &mut self,
        origin: ReadOrigin,
        kind: ReadKind,
        reads_per_transfer: f64,
        key: u64,
    ) -> Result<(), WorkloadError> {
        let owned_count = self.is_owned.iter().filter(|&&is_owned| is_owned).count();
        let owned_fraction = owned_count as f64 / self.is_owned.len() as f64;
        let reads_payees = kind == ReadKind::Balance && matches!(origin, ReadOrigin::Stream(_));
        for (shard, &is_owned) in (0..).zip(&self.is_owned) {
            let (plan, stream) = self.get_schedule(origin);
            let length =
                (plan.get_stream_length(shard, stream) as f64 * reads_per_transfer).floor();
            require(
                length < u32::MAX.into(),
                format_args!("a stream has {length} reads on shard {shard}, above {}", u32::MAX),
            )?;
            if length > 0.0 && (is_owned || reads_payees) {
                let share = if is_owned { 1.0 } else { ALTERNATIVE_FRACTION * owned_fraction };
                self.feeds.push(ReadFeed {
                    origin,
                    kind,
                    expected_count: (length * share).ceil() as u64,
                    shard,
                    length: length as u32,
                    reads_per_transfer,
                    key: hash(key, shard.into()),
                });
            }
        }
        Ok(())
    }
}

impl ReadFeed {
    fn draw_is_alternative(&self, index: u32) -> (bool, Random) {
        let mut random = Random::new(self.key, index.into());
        (random.draw_fraction() < ALTERNATIVE_FRACTION, random)
    }
}

impl ReadId {
    pub fn get_next(self) -> Self {
        Self { index: self.index + 1, ..self }
    }
}
