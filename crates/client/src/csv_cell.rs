//! Users' text in a CSV file, written so that a spreadsheet does not evaluate it.
//!
//! Excel splits a file at the list separator of its locale. If that is not the comma, it overlooks
//! the quotes of all but a line's first cell, so any separator inside the text starts a new cell.

use std::borrow::Cow;

const FORMULA_PREFIXES: [char; 4] = ['=', '+', '-', '@'];

/// What ends a cell or a row in a spreadsheet's default import, apart from the comma.
const SEPARATORS: [char; 4] = [';', '\t', '\r', '\n'];

/// Returns `text` as a cell, with its quotes if it needs any. The CSV writer must add none.
///
/// An apostrophe precedes whatever could start a formula, at the start or after a separator.
pub fn format_csv_cell(text: &str) -> Cow<'_, str> {
    let needs_quotes = text.contains(SEPARATORS) || text.contains([',', '"']);
    let prefix = if needs_leading_escape(text) { "'" } else { "" };
    if !needs_quotes {
        return if prefix.is_empty() { text.into() } else { format!("{prefix}{text}").into() };
    }
    let mut cell = String::from(prefix);
    for (index, part) in text.split_inclusive(SEPARATORS).enumerate() {
        cell.extend((index > 0 && needs_inner_escape(part)).then_some('\''));
        cell += part;
    }
    format!("\"{}\"", cell.replace('"', "\"\"")).into()
}

/// Returns the text that [`format_csv_cell`] was given. A CSV reader has removed the quotes of `cell`.
pub fn unescape_cell(cell: &str) -> Cow<'_, str> {
    let text = strip_leading_escape(cell);
    if !text.contains(SEPARATORS) {
        return text.into();
    }
    let parts = text.split_inclusive(SEPARATORS).enumerate().map(|(index, part)| {
        part.strip_prefix('\'').filter(|rest| index > 0 && needs_inner_escape(rest)).unwrap_or(part)
    });
    parts.collect()
}

/// Removes only the apostrophe before a formula at the start, which any program may have written.
pub fn strip_leading_escape(cell: &str) -> &str {
    cell.strip_prefix('\'').filter(|text| needs_leading_escape(text)).unwrap_or(cell)
}

/// A tab or a carriage return counts as a formula prefix here.
fn needs_leading_escape(text: &str) -> bool {
    let is_prefix = |it: char| FORMULA_PREFIXES.contains(&it) || matches!(it, '\t' | '\r');
    text.trim_start_matches(|it| is_ignored(it) && !is_prefix(it)).starts_with(is_prefix)
}

/// A quote after a separator opens a quoted cell, and so is dropped as well.
fn needs_inner_escape(part: &str) -> bool {
    part.trim_start_matches(|it| is_ignored(it) || it == '"').starts_with(FORMULA_PREFIXES)
}

/// Spreadsheets drop NUL and may trim spaces. Skipping apostrophes makes the escape reversible.
fn is_ignored(character: char) -> bool {
    character.is_control() || matches!(character, ' ' | '\'')
}
