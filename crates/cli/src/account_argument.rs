//! How accounts are written on the command line and in text output.

use std::str::FromStr;

use anyhow::bail;
use bursa_client::Client;
pub use bursa_protocol::format_account;
use bursa_protocol::{
    AccountGroup, AccountId, AccountKey, get_account_name, parse_account, parse_digits,
};
use serde_json::Value;

use crate::exit::NotFound;

/// An id, `@EXTERNAL_ID`, `group:NAME/@EXTERNAL_ID`, `shard:INDEX/@EXTERNAL_ID`, or the name of a
/// system account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AccountArgument {
    Id(AccountId),
    ExternalId(String),
    Member(AccountGroup, String),
}

impl AccountArgument {
    pub async fn resolve_id(&self, client: &Client) -> anyhow::Result<AccountId> {
        if let Self::Member(AccountGroup::Named(name), external_id) = self {
            // A group's name may contain the separator too.
            for (index, _) in external_id.match_indices("/@") {
                let group = AccountGroup::Named(format!("{name}/@{}", &external_id[..index]));
                let other = Self::Member(group, external_id[index + 2..].into());
                other.refuse_other_reading(&format!("group:{name}/@{external_id}"), client).await?;
            }
        }
        let id = self.find_id(client).await?;
        id.ok_or_else(|| {
            match self {
                Self::Id(id) => create_not_found(*id),
                Self::ExternalId(id) => NotFound(format!("account with external id {id:?}")),
                Self::Member(_, id) => {
                    NotFound(format!("account with external id {id:?} in that group"))
                }
            }
            .into()
        })
    }

    /// Fails if `self`, which is another way to read the argument `text`, names an account.
    pub async fn refuse_other_reading(&self, text: &str, client: &Client) -> anyhow::Result<()> {
        let key = match self.clone() {
            Self::Id(_) => return Ok(()),
            Self::ExternalId(external_id) => AccountKey::from(external_id),
            Self::Member(group, external_id) => AccountKey { group: Some(group), external_id },
        };
        if key.validate(client.get_shard_count()).is_ok()
            && let Some(id) = self.find_id(client).await?
        {
            bail!(
                "{text:?} is ambiguous, since account {id} has the external id {:?}; name the account by its id",
                key.external_id
            );
        }
        Ok(())
    }

    async fn find_id(&self, client: &Client) -> anyhow::Result<Option<AccountId>> {
        Ok(match self.clone() {
            Self::Id(id) => Some(id),
            Self::ExternalId(id) => client.resolve_external_ids(vec![id]).await?.pop().flatten(),
            Self::Member(group, external_id) => {
                client.resolve_account(AccountKey { group: Some(group), external_id }).await?
            }
        })
    }
}

impl FromStr for AccountArgument {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if let Some(external_id) = text.strip_prefix('@') {
            return Ok(Self::ExternalId(external_id.into()));
        }
        let parse_member = || {
            let (group, external_id) = text.split_once("/@")?;
            let group = match group.split_once(':')? {
                ("group", name) => AccountGroup::Named(name.into()),
                ("shard", index) => AccountGroup::House(parse_digits(index)?),
                _ => return None,
            };
            Some(Self::Member(group, external_id.into()))
        };
        parse_account(text).map(Self::Id).or_else(parse_member).ok_or(
            "expected an account id, @EXTERNAL_ID, issuer, recovery or fees:SHARD, or else \
             group:NAME/@EXTERNAL_ID or shard:INDEX/@EXTERNAL_ID",
        )
    }
}

/// Sets `json[key]` to the name of `account`, if it is a system account.
pub fn add_account_name(json: &mut Value, key: &str, account: AccountId) {
    if let Some(name) = get_account_name(account) {
        json[key] = name.into();
    }
}

pub fn create_not_found(account: AccountId) -> NotFound {
    NotFound(format!("account {}", format_account(account)))
}
