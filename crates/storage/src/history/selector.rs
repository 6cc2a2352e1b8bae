use bursa_protocol::{AccountId, Record, ShardId};

use super::key::get_changed_accounts;

/// How the records that an id lookup returns relate to the pair `(from, id)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdRole {
    Settled,
    Refunded,
}

/// The records that a query is for.
#[derive(Clone, Copy, Debug)]
pub enum Selector {
    All,
    /// Those that change the balance of an account of `shard`.
    Account {
        account: AccountId,
        shard: ShardId,
    },
}

impl Selector {
    #[inline]
    pub fn is_match(self, record: &Record) -> bool {
        match self {
            Self::All => true,
            Self::Account { account, shard } => get_changed_accounts(record, shard)
                .iter()
                .fold(false, |any, &(changed, is_changed)| any | is_changed & (changed == account)),
        }
    }
}
