//! Accounts in requests: an id, or the name of a system account.

use std::fmt;

use bursa_protocol::{AccountId, parse_account, parse_account_name};
use serde::de::{Error, Unexpected, Visitor};
use serde::{Deserialize, Deserializer};

/// An account in a path or a query, where every value is text.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AccountParameter(pub AccountId);

/// An account in a body. A string of digits is refused, since it is probably an external id.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AccountField(pub AccountId);

impl<'de> Deserialize<'de> for AccountParameter {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_str(AccountVisitor { parse_text: parse_account }).map(Self)
    }
}

impl<'de> Deserialize<'de> for AccountField {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(AccountVisitor { parse_text: parse_account_name }).map(Self)
    }
}

struct AccountVisitor {
    parse_text: fn(&str) -> Option<AccountId>,
}

impl Visitor<'_> for AccountVisitor {
    type Value = AccountId;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an account id as an integer, `issuer`, `recovery` or `fees:SHARD`")
    }

    fn visit_u64<E: Error>(self, account: u64) -> Result<AccountId, E> {
        Ok(account)
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<AccountId, E> {
        (self.parse_text)(text).ok_or_else(|| E::invalid_value(Unexpected::Str(text), &self))
    }
}
