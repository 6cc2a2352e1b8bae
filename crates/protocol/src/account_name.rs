//! Names for the system accounts, whose ids JavaScript and spreadsheets round.

use crate::*;

/// Returns `None` for an ordinary account. The name for a later asset ends with `@` and its id.
pub fn get_account_name(account: AccountId) -> Option<String> {
    let asset = get_asset(account);
    let name = match account {
        _ if is_issuer_account(account) => "issuer".into(),
        _ if is_recovery_account(account) => "recovery".into(),
        _ if is_system_account(account) => {
            format!("fees:{}", account - get_asset_fee_account(asset, 0))
        }
        _ => return None,
    };
    Some(if asset == FIRST_ASSET { name } else { format!("{name}@{asset}") })
}

/// The inverse of [`get_account_name`].
pub fn parse_account_name(name: &str) -> Option<AccountId> {
    let is_valid = |&asset: &AssetId| usize::from(asset) < ASSET_COUNT_MAX;
    let (name, asset) = match name.split_once('@') {
        Some((name, asset)) => (name, parse_digits(asset).filter(is_valid)?),
        None => (name, FIRST_ASSET),
    };
    match name.strip_prefix("fees:") {
        Some(shard) => parse_digits::<ShardId>(shard)
            .filter(|&shard| shard < SHARD_COUNT_MAX)
            .map(|shard| get_asset_fee_account(asset, shard)),
        None if name == "issuer" => Some(get_issuer_account(asset)),
        None => (name == "recovery").then_some(get_recovery_account(asset)),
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
            get_recovery_account(1),
            get_issuer_account(254),
            get_asset_fee_account(7, 4095),
            u64::MAX,
        ] {
            assert_eq!(parse_account(&format_account(account)), Some(account));
        }
        for text in [
            "",
            "alice",
            "-1",
            "+1",
            "fees:",
            "fees:+1",
            "fees:4096",
            "issuer@255",
            "issuer@",
            "18446744073709551616",
        ] {
            assert_eq!(parse_account(text), None, "{text:?}");
        }
    }
}
