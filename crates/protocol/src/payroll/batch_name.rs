//! Which batch names are near-duplicates.

use std::borrow::Cow;

use caseless::Caseless;

#[derive(Clone, Copy, Debug)]
pub struct BatchName<'a> {
    pub name: &'a str,
    /// In lowercase, without leading zeros, and with a separator only between two numbers.
    pub normalized_name: &'a str,
}

impl BatchName<'_> {
    /// Whether the names differ only in case, spacing, punctuation, leading zeros or invisible
    /// characters. `2027-01-11` and `2027-11-01` differ, since their separators fix their numbers.
    pub fn is_similar(self, other: Self) -> bool {
        // Stored names are only in lowercase, so they are folded here and not by the client.
        let folded = [self, other].map(|name| fold_lowercase_name(name.normalized_name));
        let (normalized, other_normalized) = (&*folded[0], &*folded[1]);
        normalized == other_normalized
            || split_tokens(normalized).eq(split_tokens(other_normalized))
            || remove_punctuation(self.name).eq(remove_punctuation(other.name))
            || is_joined_form(normalized, other_normalized)
            || is_joined_form(other_normalized, normalized)
    }

    /// Returns two texts. Similar names have the same first one, or the same second one.
    pub fn get_similarity_keys(self) -> [String; 2] {
        let is_kept = |character: &char| character.is_alphanumeric() && *character != '0';
        let folded = fold_lowercase_name(self.normalized_name);
        [folded.chars().filter(is_kept).collect(), remove_punctuation(self.name).collect()]
    }
}

fn remove_punctuation(name: &str) -> impl Iterator<Item = char> {
    name.chars().filter(|character| character.is_alphanumeric()).flat_map(char::to_lowercase)
}

/// Case folding alone keeps the Turkish `ı` apart from `i`, although both have the upper case `I`.
fn fold_lowercase_name(name: &str) -> Cow<'_, str> {
    if name.is_ascii() {
        return name.into();
    }
    name.chars().flat_map(char::to_uppercase).default_case_fold().collect()
}

/// Returns each number and each letter.
fn split_tokens(mut text: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        text = text.trim_start_matches(|character: char| !character.is_alphanumeric());
        let digit_count = text.bytes().take_while(u8::is_ascii_digit).count();
        let token;
        (token, text) = text.split_at(digit_count.max(text.chars().next()?.len_utf8()));
        Some(token)
    })
}

/// Whether `joined` is `separated` without separators, and perhaps with zeros before its numbers.
fn is_joined_form(joined: &str, separated: &str) -> bool {
    let rest = split_tokens(separated).try_fold(joined, |rest, token| {
        let is_padded = token.starts_with(|first| matches!(first, '1'..='9'));
        if is_padded { rest.trim_start_matches('0') } else { rest }.strip_prefix(token)
    });
    rest == Some("")
}
