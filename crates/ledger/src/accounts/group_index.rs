//! The keys that cluster version 7 cannot store: those with a group, and those of later assets.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use bursa_protocol::{AccountGroup, AccountId, IdPadding, ShardId};
use serde::{Deserialize, Serialize, Serializer};

/// The byte length of the group's name as one character, the name, and the external id. So a key is
/// one allocation, and the keys of a group are adjacent. The house has the empty name.
type PackedKey = Arc<str>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Deserialize)]
#[serde(from = "BTreeMap<AccountId, PackedKey>")]
pub struct GroupIndex {
    keys: BTreeMap<AccountId, PackedKey>,
    accounts: BTreeMap<PackedKey, AccountId>,
    /// Of the external ids that are their own groups.
    pub id_paddings: BTreeSet<IdPadding>,
}

fn pack_key(group: AccountGroup<&str>, external_id: &str) -> String {
    let name = match group {
        AccountGroup::Named(name) => name,
        AccountGroup::House(_) => "",
    };
    format!("{}{name}{external_id}", char::from(name.len() as u8))
}

/// Returns the group's name and the external id.
fn unpack_key(key: &str) -> (&str, &str) {
    let mut characters = key.chars();
    let name_length = characters.next().map_or(0, |length| length as usize);
    characters.as_str().split_at_checked(name_length).unwrap_or_default()
}

impl GroupIndex {
    pub fn insert(&mut self, account: AccountId, group: AccountGroup<&str>, external_id: &str) {
        self.insert_packed(account, pack_key(group, external_id).into());
    }

    fn insert_packed(&mut self, account: AccountId, key: PackedKey) {
        let (name, external_id) = unpack_key(&key);
        self.id_paddings.extend(IdPadding::from_external_id(name).filter(|_| name == external_id));
        self.keys.insert(account, Arc::clone(&key));
        self.accounts.insert(key, account);
    }

    /// Returns those of `accounts` that had a key.
    pub fn remove(&mut self, accounts: impl Iterator<Item = AccountId>) -> Vec<AccountId> {
        let removed = Vec::from_iter(accounts.filter(|id| self.keys.remove(id).is_some()));
        if !removed.is_empty() {
            *self = std::mem::take(&mut self.keys).into();
        }
        removed
    }

    pub fn find_account(&self, group: AccountGroup<&str>, external_id: &str) -> Option<AccountId> {
        self.accounts.first_key_value()?;
        self.accounts.get(pack_key(group, external_id).as_str()).copied()
    }

    /// Returns the group and the external id of `account`, which is on `shard`.
    pub fn get_key(
        &self,
        account: AccountId,
        shard: ShardId,
    ) -> Option<(AccountGroup<&str>, &str)> {
        Some(match unpack_key(self.keys.get(&account)?) {
            ("", external_id) => (AccountGroup::House(shard), external_id),
            (name, external_id) => (AccountGroup::Named(name), external_id),
        })
    }

    pub fn get_members(&self, group: AccountGroup<&str>) -> impl Iterator<Item = AccountId> {
        let prefix = pack_key(group, "");
        let keys = self.accounts.range::<str, _>((Bound::Included(&*prefix), Bound::Unbounded));
        keys.take_while(move |(key, _)| key.starts_with(&prefix)).map(|(_, &account)| account)
    }
}

impl From<BTreeMap<AccountId, PackedKey>> for GroupIndex {
    fn from(keys: BTreeMap<AccountId, PackedKey>) -> Self {
        let mut index = Self::default();
        keys.into_iter().for_each(|(account, key)| index.insert_packed(account, key));
        index
    }
}

impl Serialize for GroupIndex {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.keys.serialize(serializer)
    }
}

#[cfg(test)]
mod tests {
    use bursa_protocol::AccountGroup::{House, Named};

    use super::*;

    #[test]
    fn keys_with_equal_concatenations_stay_apart() {
        let long_name = "é".repeat(64);
        let keys = [
            (Named("ab"), "c"),
            (Named("a"), "bc"),
            (House(3), "abc"),
            (House(3), "\u{1}abc"),
            (Named(&long_name), "é"),
        ];
        let mut index = GroupIndex::default();
        (0..).zip(keys).for_each(|(account, (group, id))| index.insert(account, group, id));
        for (account, key @ (group, external_id)) in (0..).zip(keys) {
            assert_eq!(index.find_account(group, external_id), Some(account));
            assert_eq!(index.get_key(account, 3), Some(key));
        }
        assert_eq!(Vec::from_iter(index.get_members(Named("a"))), [1]);
        assert_eq!(Vec::from_iter(index.get_members(House(3))), [3, 2]);
    }
}
