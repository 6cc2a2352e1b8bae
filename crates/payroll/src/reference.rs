//! A row's identity. Changing anything here makes existing batches payable again.

use bursa_protocol::TransferId;
use compact_str::CompactString;
use ring::digest::{Context, SHA256};
use unicode_normalization::UnicodeNormalization;

use crate::spreadsheet::{
    NUMBER_DIGITS_MAX, check_identifier, is_date, is_formatted_number, is_total_label,
};

const ID_DOMAIN: &[u8] = b"bursa payroll id, format 1";

/// Returns the text that identifies a row, which saving the file in a spreadsheet cannot change.
///
/// Rewrites that keep the value, such as `007` to `7`, give the same key. The results of rewrites
/// that lose it, such as `1-2` to `2-Jan`, are refused.
pub fn create_row_key(reference: &str) -> Result<CompactString, &'static str> {
    let text = reference.trim_start_matches('\'');
    check_identifier(text)?;
    if is_date(text) {
        return Err("looks like a date, which a spreadsheet rewrites when it saves the file; \
                    use a reference with a letter prefix");
    }
    if is_total_label(text) {
        return Err(
            "marks a total row, which must have no account or external_id; clear that cell",
        );
    }
    if is_formatted_number(text) {
        return Err(
            "looks like a formatted number or a time, which a spreadsheet rewrites when it \
                    saves the file; use plain digits, or a reference with a letter prefix",
        );
    }
    // Trailing zeros count, because they may be what rounding left.
    let count_digits = |number: String| number.bytes().filter(u8::is_ascii_digit).count();
    if text.len() > NUMBER_DIGITS_MAX
        && normalize_number(text).map_or(0, count_digits) > NUMBER_DIGITS_MAX
    {
        return Err("is a number of more than 15 digits, which a spreadsheet rounds, so a \
                    rerun could pay the row twice; add a letter prefix, as in E1234");
    }
    Ok(normalize_reference(text))
}

/// Returns the key of a reference that [`create_row_key`] has accepted.
pub fn normalize_reference(reference: &str) -> CompactString {
    let text = reference.trim_start_matches('\'');
    match normalize_number(text).or_else(|| expand_exponent(text)) {
        Some(number) => number.into(),
        None if text.is_ascii() => text.into(),
        None => text.nfc().collect(),
    }
}

/// Returns `None` if `text` is not a decimal number.
fn normalize_number(text: &str) -> Option<String> {
    let magnitude = text.strip_prefix(['+', '-']).unwrap_or(text);
    let (integer, fraction) = magnitude.split_once(['.', ',']).unwrap_or((magnitude, ""));
    let mut digits = integer.bytes().chain(fraction.bytes()).peekable();
    if digits.peek().is_none() || !digits.all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let sign = if text.starts_with('-') { "-" } else { "" };
    Some(match (integer.trim_start_matches('0'), fraction.trim_end_matches('0')) {
        ("", "") => "0".into(),
        (integer, "") => format!("{sign}{integer}"),
        (integer, fraction) => format!("{sign}{integer:0>1}.{fraction}"),
    })
}

/// A spreadsheet reads a code such as `12E3` as 12000. A longer value needs no key, since both
/// forms in which it is saved are refused.
fn expand_exponent(text: &str) -> Option<String> {
    let (mantissa, exponent) = text.split_once(['e', 'E'])?;
    let scale = 10_u64.checked_pow(exponent.parse().ok()?)?;
    let number = mantissa.parse::<u64>().ok()?.checked_mul(scale)?.to_string();
    (number.len() <= NUMBER_DIGITS_MAX).then_some(number)
}

/// Returns the id of a row's transfer. `generation` counts the row's committed rejections.
pub fn derive_transfer_id(batch: &str, key: &str, generation: u32) -> TransferId {
    let mut context = Context::new(&SHA256);
    context.update(ID_DOMAIN);
    context.update(&generation.to_le_bytes());
    context.update(&(batch.len() as u64).to_le_bytes());
    context.update(batch.as_bytes());
    context.update(key.as_bytes());
    let bytes = *context.finish().as_ref().first_chunk().expect("a SHA-256 digest has 32 bytes");
    uuid::Builder::from_custom_bytes(bytes).into_uuid()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spreadsheet_rewrite_keeps_the_key() {
        let rewrites = [
            ("00123", "123"),
            ("123", "123.00"),
            ("1.10", "1,1"),
            ("+4912", "4912"),
            ("000", "0"),
            ("-007", "-7"),
            ("-0", "0"),
            (".50", "0.5"),
            ("012E3", "12000"),
            ("0000123456789012345", "123456789012345"),
            ("'007", "7"),
            ("=A1", "'=A1"),
            ("Jose\u{301}", "José"),
        ];
        for (before, after) in rewrites {
            assert_eq!(create_row_key(before).unwrap(), create_row_key(after).unwrap());
        }
    }

    #[test]
    fn the_result_of_a_lossy_rewrite_is_refused() {
        let references =
            ["1.23457E+15", "1,2E+15", "2-Jan", "Jan-26", "1/5/2026", "05.01.26", "#NAME?", "#N/A"];
        for reference in references {
            assert!(create_row_key(reference).is_err(), "{reference:?}");
        }
    }

    #[test]
    fn a_number_that_a_spreadsheet_rounds_is_refused_before_and_after_rounding() {
        let references = [
            "1234567890123456",
            "1234567890123450",
            "'1234567890123456",
            "-1234567890123456",
            "12345678.12345678",
        ];
        for reference in references {
            let cause = create_row_key(reference).unwrap_err();
            assert!(cause.contains("more than 15 digits"), "{reference:?} {cause}");
        }
    }

    #[test]
    fn a_formatted_number_is_refused() {
        let references =
            ["1,234", "1.234.567,00", "1\u{A0}234", "$007", "7 €", "007%", "(007)", "01:05"];
        for reference in references {
            let cause = create_row_key(reference).unwrap_err();
            assert!(cause.contains("formatted number"), "{reference:?} {cause}");
        }
    }

    #[test]
    fn other_references_are_their_own_key() {
        let long_references = ["123456789012345", "E1234567890123456"];
        let references =
            ["E-007", "100", "-", "2026-01-001", "12E45", "#17", "March-1", "may-1017"];
        for reference in references.into_iter().chain(long_references) {
            assert_eq!(create_row_key(reference).as_deref(), Ok(reference));
        }
    }

    #[test]
    fn ids_are_stable_and_depend_on_every_input() {
        let id = derive_transfer_id("2027-01", "E1", 0);
        assert_eq!(id.to_string(), "04b0ef4a-329c-827d-8718-419200b7aca4");
        for (batch, key, generation) in
            [("2027-0", "1E1", 0), ("2027-01", "E2", 0), ("2027-01", "E1", 1)]
        {
            assert_ne!(derive_transfer_id(batch, key, generation), id);
        }
    }
}
