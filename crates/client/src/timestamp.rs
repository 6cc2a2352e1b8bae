//! RFC 3339 times. The ledger's own are whole milliseconds.

use std::str::FromStr;

use bursa_protocol::Period;
use chrono::{DateTime, FixedOffset};

const NANOSECONDS_PER_MILLISECOND: u32 = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize)]
#[serde(try_from = "String")]
pub struct Timestamp(DateTime<FixedOffset>);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "expected an RFC 3339 time with an offset, such as 2027-02-01T00:00:00Z or \
     2027-02-01T00:00:00+01:00 (in a URL, + is written %2B): {0}"
)]
pub struct TimestampError(chrono::ParseError);

impl Timestamp {
    /// Returns the last millisecond at or before this time, and 0 before 1970.
    pub fn floor_to_unix_ms(self) -> u64 {
        self.0.timestamp_millis().try_into().unwrap_or(0)
    }

    /// Returns the first millisecond at or after this time, and 0 before 1970.
    pub fn ceil_to_unix_ms(self) -> u64 {
        let has_fraction =
            !self.0.timestamp_subsec_nanos().is_multiple_of(NANOSECONDS_PER_MILLISECOND);
        (self.0.timestamp_millis() + i64::from(has_fraction)).try_into().unwrap_or(0)
    }
}

impl FromStr for Timestamp {
    type Err = TimestampError;

    fn from_str(text: &str) -> Result<Self, TimestampError> {
        DateTime::parse_from_rfc3339(text).map(Self).map_err(TimestampError)
    }
}

impl TryFrom<String> for Timestamp {
    type Error = TimestampError;

    fn try_from(text: String) -> Result<Self, TimestampError> {
        text.parse()
    }
}

/// Returns the period that includes `from` and excludes `to`. Fails if `to` is earlier.
pub fn create_period(from: Option<Timestamp>, to: Option<Timestamp>) -> Result<Period, String> {
    let [from_unix_ms, to_unix_ms] = [from, to].map(|time| time.map(Timestamp::ceil_to_unix_ms));
    let period = Period { from_unix_ms, to_unix_ms };
    period.validate().map(|()| period)
}

/// Formats `unix_ms` in UTC, with milliseconds.
pub fn format_time(unix_ms: u64) -> String {
    // RFC 3339 ends with the year 9999, and a leader's clock can be wrong by any amount.
    let time = DateTime::from_timestamp_millis(unix_ms.min(253_402_300_799_999) as i64);
    time.expect("the year is at most 9999").to_rfc3339_opts(chrono::SecondsFormat::Millis, true)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_round_to_the_milliseconds_on_either_side() {
        for (text, expected) in [
            ("2027-02-01T00:00:00Z", (1_801_440_000_000, 1_801_440_000_000)),
            ("2027-02-01T01:30:00.001+01:30", (1_801_440_000_001, 1_801_440_000_001)),
            ("2027-01-31T23:59:59.999999Z", (1_801_439_999_999, 1_801_440_000_000)),
            ("1969-12-31T23:59:59.9999Z", (0, 0)),
        ] {
            let time: Timestamp = text.parse().unwrap();
            assert_eq!((time.floor_to_unix_ms(), time.ceil_to_unix_ms()), expected, "{text}");
        }
        assert_eq!(format_time(1_801_440_000_001), "2027-02-01T00:00:00.001Z");
    }

    #[test]
    fn ambiguous_and_impossible_times_are_refused() {
        for text in ["", "2027-02-01", "2027-02-01T00:00:00", "2027-02-30T00:00:00Z", "1801440000"]
        {
            assert!(text.parse::<Timestamp>().is_err(), "{text}");
        }
    }
}
