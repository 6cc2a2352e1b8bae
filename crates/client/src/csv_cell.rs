//! Users' text in a CSV file, written so that a spreadsheet does not evaluate it.

use std::borrow::Cow;

pub const FORMULA_PREFIXES: [char; 6] = ['=', '+', '-', '@', '\t', '\r'];

/// Prefixes an apostrophe to text that a spreadsheet would evaluate as a formula.
pub fn escape_cell(text: &str) -> Cow<'_, str> {
    if needs_escape(text) { format!("'{text}").into() } else { text.into() }
}

/// Reverses [`escape_cell`], so that an exported file can be read again.
pub fn unescape_cell(cell: &str) -> &str {
    cell.strip_prefix('\'').filter(|text| needs_escape(text)).unwrap_or(cell)
}

fn needs_escape(text: &str) -> bool {
    text.trim_start_matches(['\'', ' ']).starts_with(FORMULA_PREFIXES)
}
