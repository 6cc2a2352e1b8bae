use std::ops::Range;

use bursa_protocol::{AccountId, Record, ShardId, is_system_account};

use super::key::get_changed_accounts;

/// How the records that an id lookup returns relate to the pair `(from, id)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdRole {
    /// The id is scoped to `from`, which for a transaction is its first payer.
    Settled,
    /// Like `Settled`, but `from` is the payer of the record itself.
    Paid,
    /// `Settled` or `Paid`, or reserved for a transaction. Deduplication searches for these.
    Used,
    Refunded,
}

impl IdRole {
    /// Whether one debit without legs can answer a lookup. Before cluster version 9, its payer could
    /// use the same id as a later payer of a transaction, and a refund needs those payments too.
    pub(super) fn has_decisive_debit(self) -> bool {
        matches!(self, Self::Settled | Self::Used)
    }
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
    /// Returns the account that is the payer or the payee of every match, if there is one.
    pub fn get_party(self) -> Option<AccountId> {
        match self {
            Self::Account { account, .. } if !is_system_account(account) => Some(account),
            _ => None,
        }
    }

    /// Returns the `offsets` that the two columns of accounts, in either order, do not rule out. They
    /// are read only if there is a party.
    pub fn find_candidates(
        self,
        offsets: Range<usize>,
        from: &[AccountId],
        to: &[AccountId],
    ) -> Vec<usize> {
        let Some(account) = self.get_party() else { return offsets.collect() };
        let parties = from[offsets.clone()].iter().zip(&to[offsets.clone()]).zip(offsets);
        let matches = parties.filter(|&((&from, &to), _)| (from == account) | (to == account));
        matches.map(|(_, offset)| offset).collect()
    }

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
