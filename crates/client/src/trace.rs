//! Locates a transfer between its source and destination shards.

use std::time::Duration;

use bursa_protocol::{
    AccountId, Amount, ShardId, ShardStatus, TransferId, TransferResult, TransferStatus,
    combine_results, have_same_asset,
};
use futures::future::try_join_all;

use crate::{Client, ClientError};

/// An unavailable destination is itself an answer, so it is not awaited for the whole timeout.
const DESTINATION_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trace {
    /// The source shard's record of the transfer, or of a split's first leg.
    pub status: TransferStatus,
    pub source_shard: ShardId,
    pub destination_shard: ShardId,
    /// For a split, the stage of the leg that is furthest from its credit.
    pub stage: TraceStage,
    /// Empty unless the transfer is a paid split.
    pub legs: Vec<Trace>,
}

impl Trace {
    /// Returns the transfer's amount, or the total of those legs that have the asset of the first.
    pub fn get_amount(&self) -> Amount {
        let first = self.status.event.record;
        let legs = self.legs.iter().map(|leg| leg.status.event.record);
        let amounts = legs.filter(|leg| have_same_asset(leg.to, first.to)).map(|leg| leg.amount);
        amounts.reduce(Amount::saturating_add).unwrap_or(first.amount)
    }

    /// Returns an account of the asset of the result's fee, which is that of the first cross-shard leg.
    pub fn get_fee_payer(&self) -> AccountId {
        let remote = self.legs.iter().find(|leg| leg.source_shard != leg.destination_shard);
        remote.unwrap_or(self).status.event.record.from
    }
}

/// `receipts_ahead` counts the earlier receipts of the pair that are not credited yet.
/// `blocks_left_max` bounds the destination's blocks from the transfer's save to its credit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TraceStage {
    Rejected,
    /// The receipt is in the source's outbox and has not reached the destination.
    InOutbox {
        receipts_ahead: u64,
        blocks_left_max: u64,
    },
    /// The receipt is in the destination's queue, or the source has not heard of its credit yet.
    Queued {
        receipts_ahead: u64,
        blocks_left_max: u64,
    },
    /// The pair is halted until its rewound shard has reconciled.
    PairHalted,
    /// The destination has no reachable leader.
    DestinationUnavailable,
    Credited,
    /// A recovery has lost some legs of the split, and a resend pays them.
    Incomplete,
}

impl TraceStage {
    pub const fn get_name(self) -> &'static str {
        match self {
            Self::Rejected => "rejected",
            Self::InOutbox { .. } => "in_outbox",
            Self::Queued { .. } => "queued",
            Self::PairHalted => "pair_halted",
            Self::DestinationUnavailable => "destination_unavailable",
            Self::Credited => "credited",
            Self::Incomplete => "incomplete",
        }
    }

    /// Orders the stages of a split's legs.
    const fn get_distance(self) -> (u8, u64) {
        match self {
            Self::Rejected | Self::Credited => (0, 0),
            Self::Queued { receipts_ahead, .. } => (1, receipts_ahead),
            Self::InOutbox { receipts_ahead, .. } => (2, receipts_ahead),
            Self::DestinationUnavailable => (3, 0),
            Self::PairHalted | Self::Incomplete => (4, 0),
        }
    }
}

impl Client {
    /// Returns `None` if the id has no committed outcome yet.
    pub async fn trace(
        &self,
        from: AccountId,
        id: TransferId,
    ) -> Result<Option<Trace>, ClientError> {
        let Some(mut status) = self.get_transfer(from, id).await? else { return Ok(None) };
        if status.event.details.leg.is_none() || status.event.record.is_rejection() {
            return match status.result {
                // An open hold.
                TransferResult::Unknown { .. } => Ok(None),
                _ => self.trace_record(status).await.map(Some),
            };
        }
        let statuses = self.get_legs(from, id).await?;
        let legs =
            try_join_all(statuses.iter().flatten().map(|&leg| self.trace_record(leg))).await?;
        let stages = legs.iter().map(|leg| leg.stage).filter(|_| legs.len() == statuses.len());
        let stage =
            stages.max_by_key(|stage| stage.get_distance()).unwrap_or(TraceStage::Incomplete);
        if stage != TraceStage::Incomplete {
            // The legs are the later read.
            status.result = combine_results(legs.iter().map(|leg| leg.status.result), false);
        }
        let [source_shard, destination_shard] =
            [from, status.event.record.to].map(|id| self.get_shard(id));
        Ok(Some(Trace { status, source_shard, destination_shard, stage, legs }))
    }

    async fn trace_record(&self, status: TransferStatus) -> Result<Trace, ClientError> {
        let source_shard = self.get_shard(status.event.record.from);
        let destination_shard = self.get_shard(status.event.record.to);
        let stage = match status.result {
            TransferResult::Saved { sequence, .. } => {
                let destination = self.read_destination(destination_shard).await?;
                destination.map_or(TraceStage::DestinationUnavailable, |destination| {
                    locate_receipt(&destination, source_shard, sequence)
                })
            }
            TransferResult::Credited { .. } => TraceStage::Credited,
            _ => TraceStage::Rejected,
        };
        Ok(Trace { status, source_shard, destination_shard, stage, legs: Vec::new() })
    }

    /// Returns `None` if `shard` has no leader, or one that does not answer.
    async fn read_destination(&self, shard: ShardId) -> Result<Option<ShardStatus>, ClientError> {
        tokio::select! {
            result = self.get_shard_status(shard) => match result {
                Err(ClientError::Timeout { .. }) => Ok(None),
                result => result.map(Some),
            },
            () = self.router.wait_for_outage(shard, DESTINATION_TIMEOUT) => Ok(None),
        }
    }
}

/// Never returns `Credited`: only the source may say that, or its next answer could be `saved`.
fn locate_receipt(destination: &ShardStatus, source_shard: ShardId, sequence: u64) -> TraceStage {
    let pair = destination.pairs.iter().find(|pair| pair.peer == source_shard);
    let pair = pair.copied().unwrap_or_default();
    let blocks_left_max = destination.summary.delay_bound_blocks;
    match sequence.checked_sub(pair.next_expected) {
        _ if pair.halted => TraceStage::PairHalted,
        None => TraceStage::Queued { receipts_ahead: 0, blocks_left_max },
        Some(receipts_ahead) if receipts_ahead < pair.backlog => {
            TraceStage::Queued { receipts_ahead, blocks_left_max }
        }
        Some(receipts_ahead) => TraceStage::InOutbox { receipts_ahead, blocks_left_max },
    }
}
