//! Names for the system accounts, whose ids JavaScript and spreadsheets round.

use crate::{
    AccountId, ISSUER_ACCOUNT, RECOVERY_ACCOUNT, SHARD_COUNT_MAX, ShardId, get_fee_account,
    is_system_account,
};

/// Returns `None` for an ordinary account.
pub fn get_account_name(account: AccountId) -> Option<String> {
    match account {
        ISSUER_ACCOUNT => Some("issuer".into()),
        RECOVERY_ACCOUNT => Some("recovery".into()),
        _ if is_system_account(account) => Some(format!("fees:{}", account - get_fee_account(0))),
        _ => None,
    }
}

/// The inverse of [`get_account_name`].
pub fn parse_account_name(name: &str) -> Option<AccountId> {
    match name.strip_prefix("fees:") {
        Some(shard) => parse_digits::<ShardId>(shard)
            .filter(|&shard| shard < SHARD_COUNT_MAX)
            .map(get_fee_account),
        None if name == "issuer" => Some(ISSUER_ACCOUNT),
        None => (name == "recovery").then_some(RECOVERY_ACCOUNT),
    }
}

/// Returns the name of a system account, or else the id.
pub fn format_account(account: AccountId) -> String {
    get_account_name(account).unwrap_or_else(|| account.to_string())
}

/// Accepts a name or an id.
pub fn parse_account(text: &str) -> Option<AccountId> {
    parse_account_name(text).or_else(|| parse_digits(text))
}

/// Unlike `str::parse`, refuses a leading `+`.
pub fn parse_digits<T: std::str::FromStr>(text: &str) -> Option<T> {
    text.parse().ok().filter(|_| !text.starts_with('+'))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn formatted_accounts_parse_to_the_same_id() {
        for account in [
            0,
            17,
            RECOVERY_ACCOUNT,
            ISSUER_ACCOUNT,
            get_fee_account(0),
            get_fee_account(63),
            u64::MAX,
        ] {
            assert_eq!(parse_account(&format_account(account)), Some(account));
        }
        for text in
            ["", "alice", "-1", "+1", "fees:", "fees:+1", "fees:4096", "18446744073709551616"]
        {
            assert_eq!(parse_account(text), None, "{text:?}");
        }
    }
}
