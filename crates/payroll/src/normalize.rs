//! Forms of a text under which near-duplicates are equal. No transfer id depends on them.

use std::borrow::Cow;

use bursa_protocol::BatchName;
use unicode_normalization::UnicodeNormalization;

/// Whether `character` has no glyph: a control character, or one of Unicode's default ignorable
/// code points.
pub fn is_invisible(character: char) -> bool {
    character.is_control()
        || matches!(character,
            '\u{AD}' | '\u{34F}' | '\u{61C}' | '\u{115F}'..='\u{1160}' | '\u{17B4}'..='\u{17B5}'
            | '\u{180B}'..='\u{180F}' | '\u{200B}'..='\u{200F}' | '\u{202A}'..='\u{202E}'
            | '\u{2060}'..='\u{206F}' | '\u{3164}' | '\u{FE00}'..='\u{FE0F}' | '\u{FEFF}' | '\u{FFA0}'
            | '\u{1D173}'..='\u{1D17A}' | '\u{E0000}'..='\u{E0FFF}')
}

/// Returns the same text for all that a reader cannot tell apart.
pub fn normalize_appearance(text: &str) -> Cow<'_, str> {
    if text.bytes().all(|byte| byte.is_ascii_graphic()) {
        return text.into();
    }
    let visible =
        text.chars().filter(|&character| character.is_whitespace() || !is_invisible(character));
    let visible: String = visible.nfkc().map(|c| if is_dash(c) { '-' } else { c }).collect();
    Vec::from_iter(visible.split_whitespace()).join(" ").into()
}

/// Also ignores case, punctuation, spacing and the leading zeros of numbers.
pub fn normalize_batch_name(name: &str) -> String {
    let name = normalize_appearance(name).to_lowercase();
    let mut normalized = String::new();
    let mut rest = &name[..];
    while let Some(character) = rest.chars().next() {
        let digit_count = rest.bytes().take_while(u8::is_ascii_digit).count();
        if digit_count > 0 {
            // `1-11` and `11-1` must differ.
            normalized.extend(normalized.ends_with(|c: char| c.is_ascii_digit()).then_some('-'));
            normalized += rest[..digit_count - 1].trim_start_matches('0');
            normalized += &rest[digit_count - 1..digit_count];
        } else if character != ' ' && !character.is_ascii_punctuation() {
            normalized.push(character);
        }
        rest = &rest[digit_count.max(character.len_utf8())..];
    }
    normalized
}

/// Whether the payer's shard takes the two batch names for near-duplicates.
pub fn are_similar_names(name: &str, other: &str) -> bool {
    let other = BatchName { name: other, normalized_name: &normalize_batch_name(other) };
    BatchName { name, normalized_name: &normalize_batch_name(name) }.is_similar(other)
}

fn is_dash(character: char) -> bool {
    matches!(character, '\u{2010}'..='\u{2015}' | '\u{2212}')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_that_differ_only_in_punctuation_are_similar() {
        let groups: [&[&str]; 9] = [
            &["2027-01", "202701", "2027 1", "２０２７０１", "2027\u{B7}01"],
            &["2027-01-28", "20270128", "2027-1-28"],
            &["2027-02-28", "202702-28"],
            &["Jan'27", "Jan\u{2019}27", "jan 027", "«Jan» 27"],
            &["2027-10", "202710"],
            &["2027-11"],
            &["2027-01-01"],
            &["2027-01-11"],
            &["2027-11-01", "20271101"],
        ];
        for (index, group) in groups.iter().enumerate() {
            for (other_index, other_group) in groups.iter().enumerate() {
                for (name, other) in other_group.iter().map(|name| (name, group[0])) {
                    assert_eq!(
                        are_similar_names(name, other),
                        index == other_index,
                        "{name} {other}"
                    );
                    assert_eq!(
                        are_similar_names(other, name),
                        index == other_index,
                        "{other} {name}"
                    );
                }
            }
        }
    }

    proptest::proptest! {
        #[test]
        fn similar_names_share_a_key(names in proptest::array::uniform2("[01a-bıİß ·-]{0,4}")) {
            let keys = names.each_ref().map(|name| {
                BatchName { name, normalized_name: &normalize_batch_name(name) }.get_similarity_keys()
            });
            let has_same_key = keys[0][0] == keys[1][0] || keys[0][1] == keys[1][1];
            proptest::prop_assert!(has_same_key || !are_similar_names(&names[0], &names[1]));
        }
    }

    #[test]
    fn names_with_the_same_upper_case_are_similar() {
        let pairs = [
            ("Kasım 2027", "KASIM 2027"),
            ("Aralık 2027-01", "ARALIK-20271"),
            ("Nisan", "NİSAN"),
            ("Straße 7", "STRASSE 07"),
            ("STRAẞE", "strasse"),
            ("μισθος 1", "ΜΙΣΘΟΣ1"),
        ];
        for (name, other) in pairs {
            assert!(are_similar_names(name, other) && are_similar_names(other, name), "{name}");
        }
        assert!(!are_similar_names("Kasım 2027", "KASIM 2028"));
    }

    #[test]
    fn near_duplicate_names_are_equal_and_others_are_not() {
        let groups: [&[&str]; 7] = [
            &["2027-01", "2027-1", "2027-01 ", "2027/01", "20\u{200B}27\u{2013}01", "２０２７_１"],
            &["2027-10"],
            &["2027-1-11"],
            &["2027-11-1"],
            &["Bonus Zoë", "bonus-zoe\u{308}", "BONUSZOË\u{FEFF}"],
            &["run 100", "run0100"],
            &["run 0", "run 00"],
        ];
        for (index, group) in groups.iter().enumerate() {
            for (other_index, other_group) in groups.iter().enumerate() {
                for name in *other_group {
                    let is_equal = normalize_batch_name(name) == normalize_batch_name(group[0]);
                    assert_eq!(is_equal, index == other_index, "{name:?} {:?}", group[0]);
                }
            }
        }
    }
}
