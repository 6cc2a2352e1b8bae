//! Aligned text output.

/// Formats `rows` under `header`, with each column as wide as its widest cell.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    format_rows(std::iter::once(header.map(str::to_uppercase)).chain(rows).collect())
}

/// Formats one name and value per line.
pub fn format_fields<'a>(fields: impl IntoIterator<Item = (&'a str, String)>) -> String {
    format_rows(fields.into_iter().map(|(name, value)| [name.into(), value]).collect())
}

/// A user's text must not move the cursor, start a line of its own, or reverse the cells after it.
pub fn escape_controls(text: &mut String) {
    let is_layout_control = |it| matches!(it, '\u{61c}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    if text.contains(|it: char| it.is_control() || is_layout_control(it)) {
        *text = text.escape_debug().to_string();
    }
}

fn format_rows<const N: usize>(mut rows: Vec<[String; N]>) -> String {
    let mut widths = [0; N];
    for (index, cell) in rows.iter_mut().flat_map(|row| row.iter_mut().enumerate()) {
        escape_controls(cell);
        widths[index] = widths[index].max(cell.chars().count());
    }
    let mut text = String::new();
    for row in &rows {
        for (cell, width) in row.iter().zip(widths) {
            text.push_str(cell);
            text.extend(std::iter::repeat_n(' ', width + 2 - cell.chars().count()));
        }
        text.truncate(text.trim_end_matches(' ').len());
        text.push('\n');
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn columns_are_aligned_and_control_characters_escaped() {
        let rows = [["1000".into(), "a\u{1b}[2J\nb".into()]];
        assert_eq!(format_table(["id", "name"], rows), "ID    NAME\n1000  a\\u{1b}[2J\\nb\n");
        assert_eq!(format_fields([("name", "a\u{202e}b".into())]), "name  a\\u{202e}b\n");
    }
}
