//! How accounts are written on the command line and in text output.

use std::str::FromStr;

use bursa_client::Client;
pub use bursa_protocol::format_account;
use bursa_protocol::{AccountId, get_account_name, parse_account};
use serde_json::Value;

use crate::exit::NotFound;

/// An id, `@EXTERNAL_ID`, `issuer`, `recovery` or `fees:SHARD`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AccountArgument {
    Id(AccountId),
    ExternalId(String),
}

impl AccountArgument {
    pub async fn resolve_id(&self, client: &Client) -> anyhow::Result<AccountId> {
        let external_id = match self {
            Self::Id(id) => return Ok(*id),
            Self::ExternalId(external_id) => external_id,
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
        parse_account(text)
            .map(Self::Id)
            .ok_or("expected an account id, @EXTERNAL_ID, issuer, recovery or fees:SHARD")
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
