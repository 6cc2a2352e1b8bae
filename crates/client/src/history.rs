//! Reading a shard's history.

use bursa_protocol::{
    AccountId, BlockSummary, Event, HistoryQuery, LedgerOperation, Operation, Response, ShardId,
    Stamp, TransferId, TransferStatus,
};

use crate::error::match_response;
use crate::{Client, ClientError};

impl Client {
    /// Returns `None` if the id has no committed outcome yet.
    pub async fn get_transfer(
        &self,
        from: AccountId,
        id: TransferId,
    ) -> Result<Option<TransferStatus>, ClientError> {
        let operation = Operation::History(HistoryQuery::GetTransfer { from, id });
        let response = self.execute(self.get_shard(from), operation).await?;
        match_response!(response, Response::TransferStatus(status) => status)
    }

    /// The bulk form of [`Self::get_transfer`]. Returns one element per id, in order.
    pub async fn get_transfers(
        &self,
        from: AccountId,
        ids: Vec<TransferId>,
    ) -> Result<Vec<Option<TransferStatus>>, ClientError> {
        let run_batch = |shard, ids: Vec<TransferId>| async move {
            let count = ids.len();
            let operation = Operation::History(HistoryQuery::GetTransfers { from, ids });
            let response = self.execute(shard, operation).await?;
            match_response!(response, Response::TransferStatuses(found) if found.len() == count => found)
        };
        let shard = self.get_shard(from);
        Self::run_by_shard(ids, |_| shard, run_batch).await
    }

    /// Returns events in apply order. No events means caught up.
    pub async fn get_events(
        &self,
        shard: ShardId,
        first_index: u64,
        limit: u32,
    ) -> Result<Vec<Event>, ClientError> {
        let operation = Operation::History(HistoryQuery::GetEvents { first_index, limit });
        match_response!(self.execute(shard, operation).await?, Response::Events(events) => events)
    }

    /// Returns when the shard of `account` recorded its event `index`, or `None` if it has not yet.
    pub async fn get_event_stamp(
        &self,
        account: AccountId,
        index: u64,
    ) -> Result<Option<Stamp>, ClientError> {
        let operation = Operation::History(HistoryQuery::GetEventStamp { account, index });
        let response = self.execute(self.get_shard(account), operation).await?;
        match_response!(response, Response::EventStamp(stamp) => stamp)
    }

    /// Returns the sealed blocks from `first_height` that the shard still retains.
    pub async fn get_blocks(
        &self,
        shard: ShardId,
        first_height: u64,
    ) -> Result<Vec<BlockSummary>, ClientError> {
        let operation = LedgerOperation::GetBlocks { first_height };
        let response = self.execute_ledger(shard, operation).await?;
        match_response!(response, Response::Blocks(blocks) => blocks)
    }
}
