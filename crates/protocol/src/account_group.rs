//! The keys by which callers name accounts, which also choose their shards.

use serde::{Deserialize, Serialize};

use crate::{ShardId, get_external_id_shard};

/// The accounts of one group are on one shard, so one transaction can debit several of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum AccountGroup<Name = String> {
    /// One customer's accounts.
    Named(Name),
    /// The operator's accounts on this shard, which can pay together with any of its groups.
    House(ShardId),
}

impl<Name: AsRef<str>> AccountGroup<Name> {
    pub fn get_shard(&self, shard_count: u32) -> ShardId {
        match self {
            Self::Named(name) => get_external_id_shard(name.as_ref(), shard_count),
            Self::House(shard) => *shard,
        }
    }

    pub fn as_deref(&self) -> AccountGroup<&str> {
        match self {
            Self::Named(name) => AccountGroup::Named(name.as_ref()),
            Self::House(shard) => AccountGroup::House(*shard),
        }
    }
}
