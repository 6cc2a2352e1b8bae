//! Reading a shard's history.

use bursa_protocol::{
    AccountId, BlockSummary, Event, ShardId, Stamp, TransferId, TransferStatus, ops,
};

use crate::{Client, ClientError};

impl Client {
    /// Returns `None` if the id has no committed outcome yet.
    pub async fn get_transfer(
        &self,
        from: AccountId,
        id: TransferId,
    ) -> Result<Option<TransferStatus>, ClientError> {
        self.call(self.get_shard(from), ops::transfers::GetTransfer { from, id }).await
    }

    /// The bulk form of [`Self::get_transfer`]. Returns one element per id, in order.
    pub async fn get_transfers(
        &self,
        from: AccountId,
        ids: Vec<TransferId>,
    ) -> Result<Vec<Option<TransferStatus>>, ClientError> {
        let run_batch = |shard, ids: Vec<TransferId>| async move {
            let count = ids.len();
            self.call_list(shard, count, ops::transfers::GetTransfers { from, ids }).await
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
        self.call(shard, ops::history::GetEvents { first_index, limit }).await
    }

    /// Returns when the shard of `account` recorded its event `index`, or `None` if it has not yet.
    pub async fn get_event_stamp(
        &self,
        account: AccountId,
        index: u64,
    ) -> Result<Option<Stamp>, ClientError> {
        self.call(self.get_shard(account), ops::history::GetEventStamp { account, index }).await
    }

    /// Returns the sealed blocks from `first_height` that the shard still retains.
    pub async fn get_blocks(
        &self,
        shard: ShardId,
        first_height: u64,
    ) -> Result<Vec<BlockSummary>, ClientError> {
        self.call(shard, ops::history::GetBlocks { first_height }).await
    }
}
