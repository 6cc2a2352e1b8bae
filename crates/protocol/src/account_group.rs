//! The keys by which callers name accounts, which also choose their shards.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::*;

/// The most accounts that can be added to one group, or to the house of one shard.
pub const GROUP_ACCOUNTS_MAX: usize = 1024;

/// The accounts of one group are on one shard, so one transaction can debit several of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum AccountGroup<Name = String> {
    /// One customer's accounts.
    Named(Name),
    /// The operator's accounts on this shard, which can pay together with any of its groups.
    House(ShardId),
}

impl<Name: AsRef<str>> AccountGroup<Name> {
    pub fn get_name(self) -> Option<Name> {
        if let Self::Named(name) = self { Some(name) } else { None }
    }

    pub fn get_shard(&self, shard_count: u32) -> ShardId {
        match self {
            Self::Named(name) => get_external_id_shard(name.as_ref(), shard_count),
            Self::House(shard) => *shard,
        }
    }

    pub fn validate(&self, shard_count: u32) -> Result<(), String> {
        match *self {
            Self::Named(ref name) => validate_name("group", name.as_ref()),
            Self::House(shard) if shard < shard_count => Ok(()),
            Self::House(shard) => Err(format!("shard is {shard}, but must be below {shard_count}")),
        }
    }

    pub fn to_owned(&self) -> AccountGroup {
        match self.as_deref() {
            AccountGroup::Named(name) => AccountGroup::Named(name.to_owned()),
            AccountGroup::House(shard) => AccountGroup::House(shard),
        }
    }

    pub fn as_deref(&self) -> AccountGroup<&str> {
        match self {
            Self::Named(name) => AccountGroup::Named(name.as_ref()),
            Self::House(shard) => AccountGroup::House(*shard),
        }
    }
}

/// An account without a `group` is in the group of its own external id.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AccountKey {
    pub group: Option<AccountGroup>,
    pub external_id: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewAccount {
    pub key: AccountKey,
    pub asset: AssetId,
}

impl From<String> for AccountKey {
    fn from(external_id: String) -> Self {
        Self { group: None, external_id }
    }
}

impl AccountKey {
    pub fn get_group(&self) -> AccountGroup<&str> {
        self.group.as_ref().map_or(AccountGroup::Named(&self.external_id), AccountGroup::as_deref)
    }

    /// Omits a `group` that is the external id, so that one account has one key.
    pub fn normalize(mut self) -> Self {
        self.group.take_if(|group| group.as_deref() == AccountGroup::Named(&self.external_id));
        self
    }

    pub fn validate(&self, shard_count: u32) -> Result<(), String> {
        validate_name("external_id", &self.external_id)?;
        self.get_group().validate(shard_count)
    }
}

fn validate_name(field: &str, name: &str) -> Result<(), String> {
    match name.len() {
        1..=EXTERNAL_ID_BYTES_MAX => Ok(()),
        length => Err(format!(
            "{field} has {length} bytes, but must have from 1 to {EXTERNAL_ID_BYTES_MAX}"
        )),
    }
}

impl Account {
    /// Returns `None` for an account without an external id.
    pub fn get_group(&self) -> Option<AccountGroup<&str>> {
        let own_group = self.external_id.as_deref().map(AccountGroup::Named);
        self.group.as_ref().map(AccountGroup::as_deref).or(own_group)
    }
}

/// Each has the encoding of cluster version 7 unless an account has a `group`.
impl Response {
    pub fn from_accounts(accounts: Vec<Option<Account>>) -> Self {
        match accounts.iter().flatten().any(|account| account.group.is_some()) {
            true => Self::GroupedAccounts(accounts),
            false => Self::Accounts(accounts),
        }
    }

    pub fn from_account_page(page: AccountPage) -> Self {
        match page.accounts.iter().any(|account| account.group.is_some()) {
            true => Self::GroupedAccountPage(Box::new(page)),
            false => Self::AccountPage(Box::new(page)),
        }
    }
}

/// A value whose own encoding omits the groups of its accounts.
pub(crate) trait AccountContainer: Serialize + DeserializeOwned {
    fn get_accounts(&self) -> impl Iterator<Item = &Account>;
    fn get_accounts_mut(&mut self) -> impl Iterator<Item = &mut Account>;
}

impl AccountContainer for Vec<Option<Account>> {
    fn get_accounts(&self) -> impl Iterator<Item = &Account> {
        self.iter().flatten()
    }

    fn get_accounts_mut(&mut self) -> impl Iterator<Item = &mut Account> {
        self.iter_mut().flatten()
    }
}

impl AccountContainer for Box<AccountPage> {
    fn get_accounts(&self) -> impl Iterator<Item = &Account> {
        self.accounts.iter()
    }

    fn get_accounts_mut(&mut self) -> impl Iterator<Item = &mut Account> {
        self.accounts.iter_mut()
    }
}

/// Encodes an [`AccountContainer`], and then the groups of its accounts.
pub(crate) mod with_groups {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{AccountContainer, AccountGroup};

    pub fn serialize<S: Serializer>(
        container: &impl AccountContainer,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let groups = Vec::from_iter(container.get_accounts().map(|account| &account.group));
        (container, groups).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: AccountContainer>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        let (mut container, groups) = <(T, Vec<Option<AccountGroup>>)>::deserialize(deserializer)?;
        container.get_accounts_mut().zip(groups).for_each(|(account, group)| account.group = group);
        Ok(container)
    }
}
