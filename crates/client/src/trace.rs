//! Locates a transfer between its source and destination shards.

use std::time::Duration;

use bursa_protocol::{
    AccountId, Amount, Event, IdOwner, RequestError, ShardId, ShardStatus, TransferId,
    TransferResult, TransferStatus, UnpaidRow, combine_results, have_same_asset, ops,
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
    /// The closure of the payer has made the payment.
    pub is_sweep: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TraceOutcome {
    Found(Box<Trace>),
    UnpaidRow(UnpaidRow),
    /// The id has no committed outcome yet.
    Absent,
}

impl Trace {
    /// Returns the transfer's amount, or the total of those legs that have the asset of the first.
    pub fn get_amount(&self) -> Amount {
        let first = self.status.event.record;
        let legs = self.legs.iter().map(|leg| leg.status.event.record);
        let amounts = legs.filter(|leg| have_same_asset(leg.to, first.to)).map(|leg| leg.amount);
        amounts.reduce(Amount::saturating_add).unwrap_or(first.amount)
    }

    /// Returns each payer of a paid split or transaction once, with the total that it has paid.
    pub fn list_payer_totals(&self) -> Vec<(AccountId, Amount)> {
        let mut totals = Vec::<(_, Amount)>::new();
        for record in self.legs.iter().map(|leg| leg.status.event.record) {
            match totals.iter_mut().find(|(payer, _)| *payer == record.from) {
                Some((_, total)) => *total = total.saturating_add(record.amount),
                None => totals.push((record.from, record.amount)),
            }
        }
        totals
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
        Ok(match self.locate_transfer(from, id).await? {
            TraceOutcome::Found(trace) => Some(*trace),
            TraceOutcome::UnpaidRow(_) | TraceOutcome::Absent => None,
        })
    }

    /// Like [`Self::trace`], and tells an id that a payroll will pay from an unused one. For a
    /// transaction, `from` may be any of its payers.
    pub async fn locate_transfer(
        &self,
        mut from: AccountId,
        id: TransferId,
    ) -> Result<TraceOutcome, ClientError> {
        let mut status = self.get_transfer(from, id).await?;
        // Version 0.4.0 let a later payer cancel the id of a paid transaction.
        if status.is_none_or(|status| status.event.record.is_rejection()) {
            match self.find_id_owner(from, id).await? {
                Some(IdOwner::Payer(owner)) if owner != from || status.is_none() => {
                    (from, status) = (owner, self.get_transfer(owner, id).await?);
                }
                Some(IdOwner::Payroll(row)) => return Ok(TraceOutcome::UnpaidRow(row)),
                _ => {}
            }
        }
        let trace = match status {
            Some(status @ TransferStatus { event, .. })
                if event.details.leg.is_some() && !event.record.is_rejection() =>
            {
                self.trace_legs(from, status).await?
            }
            // An open hold is unknown.
            None | Some(TransferStatus { result: TransferResult::Unknown { .. }, .. }) => {
                return Ok(TraceOutcome::Absent);
            }
            Some(status) => {
                let is_sweep =
                    has_sweep_id(&status.event) && self.get_closure(from).await?.is_some();
                Trace { is_sweep, ..self.trace_record(status).await? }
            }
        };
        Ok(TraceOutcome::Found(trace.into()))
    }

    /// Like [`Self::get_transfer`], but `account` may be any payer that a transaction has named.
    /// The token must then be allowed to read the first payer too.
    pub async fn look_up_transfer(
        &self,
        account: AccountId,
        id: TransferId,
    ) -> Result<Option<TransferStatus>, ClientError> {
        if let Some(status) = self.get_transfer(account, id).await? {
            return Ok(Some(status));
        }
        match self.find_id_owner(account, id).await {
            Ok(Some(IdOwner::Payer(owner))) => self.get_transfer(owner, id).await,
            // A `mint` token can look up only the issuer's own ids.
            Ok(_) | Err(ClientError::Request(RequestError::Forbidden { .. })) => Ok(None),
            Err(error) => Err(error),
        }
    }

    async fn find_id_owner(
        &self,
        account: AccountId,
        id: TransferId,
    ) -> Result<Option<IdOwner>, ClientError> {
        match self.call(self.get_shard(account), ops::transfers::FindIdOwner { account, id }).await
        {
            Err(ClientError::Request(RequestError::VersionInactive { .. })) => Ok(None),
            result => result,
        }
    }

    async fn trace_legs(
        &self,
        from: AccountId,
        mut status: TransferStatus,
    ) -> Result<Trace, ClientError> {
        let statuses = self.get_legs(from, status.event.record.id).await?;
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
        Ok(Trace { status, source_shard, destination_shard, stage, legs, is_sweep: false })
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
        Ok(Trace {
            status,
            source_shard,
            destination_shard,
            stage,
            legs: Vec::new(),
            is_sweep: false,
        })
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

/// A sweep's record has no mark but its id: version 7, with the time of its own entry and then 12
/// zero bits.
fn has_sweep_id(Event { record, stamp, details, .. }: &Event) -> bool {
    let is_plain = record.kind.debits_payer() && details.is_empty();
    is_plain && record.id.as_u64_pair().0 == stamp.unix_ms << 16 | 0x7000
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
