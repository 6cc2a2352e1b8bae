//! How accounts are written on the command line and in text output.

use std::str::FromStr;

use bursa_client::Client;
use bursa_protocol::{
    AccountId, ISSUER_ACCOUNT, SHARD_COUNT_MAX, ShardId, get_fee_account, is_system_account,
};

use crate::exit::NotFound;

/// An id, `@EXTERNAL_ID`, `issuer` or `fees:SHARD`.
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
        let account = client.find_accounts(vec![external_id.clone()]).await?.pop().flatten();
        Ok(account.ok_or_else(|| NotFound(format!("account with external id {external_id:?}")))?.id)
    }
}

impl FromStr for AccountArgument {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if let Some(external_id) = text.strip_prefix('@') {
            return Ok(Self::ExternalId(external_id.into()));
        }
        let id = match text.strip_prefix("fees:") {
            Some(shard) => (shard.parse::<ShardId>().ok())
                .filter(|&shard| shard < SHARD_COUNT_MAX)
                .map(get_fee_account),
            None if text == "issuer" => Some(ISSUER_ACCOUNT),
            None => text.parse().ok(),
        };
        id.map(Self::Id).ok_or("expected an account id, @EXTERNAL_ID, issuer or fees:SHARD")
    }
}

/// Names the system accounts, whose ids are unreadable and too long for a spreadsheet.
pub fn format_account(account: AccountId) -> String {
    match account {
        ISSUER_ACCOUNT => "issuer".into(),
        _ if is_system_account(account) => format!("fees:{}", account - get_fee_account(0)),
        _ => account.to_string(),
    }
}

pub fn create_not_found(account: AccountId) -> NotFound {
    NotFound(format!("account {}", format_account(account)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn formatted_accounts_parse_to_the_same_id() {
        for account in [0, 17, ISSUER_ACCOUNT, get_fee_account(0), get_fee_account(63), u64::MAX] {
            assert_eq!(format_account(account).parse(), Ok(AccountArgument::Id(account)));
        }
        for text in ["", "alice", "-1", "fees:", "fees:4096", "18446744073709551616"] {
            assert!(text.parse::<AccountArgument>().is_err(), "{text:?}");
        }
    }
}
