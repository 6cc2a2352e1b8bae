//! Converts between minor units and the major units that people type and read.

use bursa_protocol::{AccountId, Amount, Asset, SUPPLY_MAX, get_asset};

/// Follows an amount of an asset whose decimals are unknown.
const MINOR_UNITS_SUFFIX: &str = " minor units";

/// The default has no decimals, and so shows minor units.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Currency {
    pub decimals: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AmountError {
    #[error("is not a plain decimal number such as 12.50")]
    Malformed,
    #[error("is negative")]
    Negative,
    #[error("has more than {0} decimal places")]
    TooPrecise(u8),
    #[error("exceeds the maximum supply of {0}")]
    TooLarge(String),
}

/// Formats `amount` in the asset of `account`. `assets` are indexed by id, and may lack that one.
pub fn format_account_amount(
    assets: &[Asset],
    account: AccountId,
    amount: impl Into<u128>,
) -> String {
    match Currency::for_account(assets, account) {
        Some(currency) => currency.format_amount(amount),
        None => format!("{}{MINOR_UNITS_SUFFIX}", amount.into()),
    }
}

/// Formats a shard's fee, which is in the first asset whatever its payers use, and so names that asset
/// unless it is the only one.
pub fn format_shard_fee(assets: &[Asset], fee: Amount) -> String {
    let amount = Currency { decimals: assets[0].decimals }.format_amount(fee);
    if assets.len() > 1 { format!("{amount} {}", assets[0].code) } else { amount }
}

impl Currency {
    /// `assets` are indexed by id.
    pub fn for_account(assets: &[Asset], account: AccountId) -> Option<Self> {
        assets.get(usize::from(get_asset(account))).map(|asset| Self { decimals: asset.decimals })
    }

    /// Parses what [`format_account_amount`] returns, whether or not that knew the asset.
    pub fn parse_account_amount(self, text: &str) -> Result<Amount, AmountError> {
        match text.strip_suffix(MINOR_UNITS_SUFFIX) {
            Some(digits) => Self { decimals: 0 }.parse_amount(digits),
            None => self.parse_amount(text),
        }
    }

    /// Parses digits with an optional decimal point. Never rounds.
    pub fn parse_amount(self, text: &str) -> Result<Amount, AmountError> {
        let (integer, fraction) = text.split_once('.').unwrap_or((text, ""));
        let is_digits = |part: &str| part.bytes().all(|byte| byte.is_ascii_digit());
        if text.starts_with('-') {
            return Err(AmountError::Negative);
        }
        if integer.len() + fraction.len() == 0 || !is_digits(integer) || !is_digits(fraction) {
            return Err(AmountError::Malformed);
        }
        if fraction.trim_end_matches('0').len() > self.decimals.into() {
            return Err(AmountError::TooPrecise(self.decimals));
        }
        let fraction = fraction.bytes().chain(std::iter::repeat(b'0')).take(self.decimals.into());
        let append_digit =
            |amount: Amount, digit: u8| amount.checked_mul(10)?.checked_add((digit - b'0').into());
        (integer.bytes().chain(fraction).try_fold(0, append_digit))
            .filter(|&amount| amount <= SUPPLY_MAX)
            .ok_or_else(|| AmountError::TooLarge(self.format_amount(SUPPLY_MAX)))
    }

    pub fn format_amount(self, amount: impl Into<u128>) -> String {
        let decimals = usize::from(self.decimals);
        let mut text = format!("{:0width$}", amount.into(), width = decimals + 1);
        if decimals > 0 {
            text.insert(text.len() - decimals, '.');
        }
        text
    }

    pub fn format_signed_amount(self, amount: i128) -> String {
        let sign = if amount < 0 { "-" } else { "" };
        format!("{sign}{}", self.format_amount(amount.unsigned_abs()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_major_units() {
        let too_large = || Err(AmountError::TooLarge("92233720368547758.07".into()));
        let cases = [
            ("12.50", Ok(1250)),
            ("12.5", Ok(1250)),
            ("12.5000", Ok(1250)),
            ("12", Ok(1200)),
            (".05", Ok(5)),
            ("92233720368547758.07", Ok(SUPPLY_MAX)),
            ("92233720368547758.08", too_large()),
            ("184467440737095516.17", too_large()),
            ("12.505", Err(AmountError::TooPrecise(2))),
            ("-1", Err(AmountError::Negative)),
            ("", Err(AmountError::Malformed)),
            (".", Err(AmountError::Malformed)),
            ("1,50", Err(AmountError::Malformed)),
            ("1.2.3", Err(AmountError::Malformed)),
            ("1e3", Err(AmountError::Malformed)),
        ];
        for (text, expected) in cases {
            assert_eq!(Currency { decimals: 2 }.parse_amount(text), expected, "{text:?}");
        }
    }

    #[test]
    fn formats_major_units() {
        for (decimals, amount, expected) in [(2, 5_u64, "0.05"), (0, 5, "5"), (3, 1250, "1.250")] {
            assert_eq!(Currency { decimals }.format_amount(amount), expected);
        }
    }
}
