//! How accounts are written on the command line and in text output.

use std::str::FromStr;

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
        let external_id = match self {
            Self::Id(id) => return Ok(*id),
            Self::ExternalId(external_id) => external_id,
            Self::Member(group, external_id) => {
                let key =
                    AccountKey { group: Some(group.clone()), external_id: external_id.clone() };
                let name = format!("account with external id {external_id:?} in that group");
                return Ok(client.find_account(key).await?.ok_or(NotFound(name))?.id);
            }
        };
        let account = client.resolve_external_ids(vec![external_id.clone()]).await?.pop().flatten();
        Ok(account.ok_or_else(|| NotFound(format!("account with external id {external_id:?}")))?)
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
