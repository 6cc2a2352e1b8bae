//! Parses a file of accounts to create. An account cannot be deleted, so text that a spreadsheet,
//! a report or an editor has added is refused.

use std::sync::LazyLock;

use bursa_client::{strip_leading_escape, unescape_cell};
use foldhash::{HashMap, HashMapExt};
use regex::Regex;

use crate::Problem;
use crate::normalize::{is_invisible, normalize_appearance};
use crate::sheet::{Column, ColumnKind, Defect, Sheet};
use crate::spreadsheet::{
    compile_pattern, is_date, is_formatted_number, is_total_label, parse_external_id,
};

const EXTERNAL_ID: &str = "external_id";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccountRow {
    pub line: u64,
    pub external_id: String,
    /// The cell, if it is padded or escaped.
    pub exact_cell: Option<Box<str>>,
}

/// Returns the rows of the `external_id` column, or every problem in the file.
pub fn read_account_rows(
    bytes: &[u8],
    sheet_name: Option<&str>,
) -> Result<Vec<AccountRow>, Vec<Problem>> {
    let columns = [Column::new(EXTERNAL_ID, ColumnKind::Account)];
    let sheet = Sheet::open(bytes, sheet_name, &columns).map_err(|problem| vec![problem])?;
    let column = sheet.find_column(EXTERNAL_ID).expect("the header has the required column");
    // A header of one column does not show the file's delimiter.
    let is_single_column = sheet.get_column_names().len() == 1;
    // An account file has no total that could confirm it, and moves no money.
    let is_refused = |defect: Defect| !defect.is_confirmable() || defect == Defect::Invisible;
    let mut rows = Vec::new();
    let mut problems = sheet.visit_rows(
        |_| false,
        |row, problems| {
            let cell = match row
                .find_defect(is_refused)
                .map_or_else(|| row.get_exact_identifier(column), Err)
            {
                Ok(cell) => cell,
                Err(problem) => return problems.push(problem),
            };
            let parsed = parse_external_id(cell).and_then(|external_id| {
                match find_damage(&external_id, is_single_column) {
                    None => Ok(String::from(external_id)),
                    Some(cause) => Err(format!("{cause}; if it is meant, pass it as an argument")),
                }
            });
            match parsed {
                Ok(external_id) => {
                    let exact_cell = (external_id != cell).then(|| cell.into());
                    rows.push(AccountRow { line: row.line, external_id, exact_cell });
                }
                Err(cause) => problems.push(Problem::for_cell(row.line, EXTERNAL_ID, cell, cause)),
            }
        },
    );
    problems.extend(find_lookalikes(&rows));
    problems.sort_by_key(|problem| problem.line);
    if problems.is_empty() && rows.is_empty() {
        problems.push(Problem::for_file("the file has no rows below its header".into()));
    }
    if problems.is_empty() { Ok(rows) } else { Err(problems) }
}

fn find_damage(external_id: &str, is_single_column: bool) -> Option<&'static str> {
    static FOOTER: LazyLock<Regex> = LazyLock::new(|| {
        compile_pattern(r"^(# |//|\(?[0-9]+ (?i-u:rows?|records?|accounts?)( [a-z]+)?\)?$)")
    });
    if is_total_label(external_id) {
        Some("marks a total row")
    } else if is_date(external_id) || is_formatted_number(external_id) {
        Some("looks like a date or a formatted number, so a spreadsheet may have rewritten it")
    } else if FOOTER.is_match(external_id) || !external_id.contains(char::is_alphanumeric) {
        Some("looks like markup, a comment or a footer")
    } else if external_id.contains(is_invisible) {
        Some("contains an invisible character")
    } else if external_id.contains('"') || (is_single_column && external_id.contains(';')) {
        Some("contains a stray quote or delimiter")
    } else if unescape_cell(external_id) != strip_leading_escape(external_id) {
        Some("has an apostrophe after a semicolon, as an export adds before a formula")
    } else {
        None
    }
}

/// An exact repetition is harmless, because it names the same account.
fn find_lookalikes(rows: &[AccountRow]) -> Vec<Problem> {
    let mut first_rows = HashMap::with_capacity(rows.len());
    let mut problems = Vec::new();
    for row in rows {
        let first = *first_rows.entry(normalize_appearance(&row.external_id)).or_insert(row);
        if first.external_id != row.external_id {
            let cause =
                format!("looks the same as that on line {}, but has other characters", first.line);
            problems.push(Problem::for_cell(row.line, EXTERNAL_ID, &row.external_id, cause));
        }
    }
    problems
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_ordinary_files() {
        let files = [
            "External ID\r\nann\r\n\r\n'=bob\r\n",
            "New staff\nexternal_id\nann\n'=bob",
            "sep=;\nStaff;\nname;external_id\n\"Ann\nMain Street, 5\";ann\u{200B}\n;=bob\n",
            "external_id,address\nann,\"Flat 2\nSpringfield, Ohio\"\n=bob\n",
        ];
        for text in files {
            let rows = read_account_rows(text.as_bytes(), None).unwrap();
            assert_eq!(Vec::from_iter(rows.iter().map(|row| &row.external_id)), ["ann", "=bob"]);
        }
    }

    #[test]
    fn text_that_is_no_account_is_refused_with_its_line() {
        let cases = [
            ("external_id\njosé\njose\u{301}", "line 3", "looks the same as that on line 2"),
            ("external_id,name\nann,a\nTotal,3", "line 3", "total row"),
            ("external_id\n2-Jan", "line 2", "date"),
            ("external_id\n\"1,234\"", "line 2", "formatted number"),
            ("external_id\nann\nExternal ID", "line 3", "repeats the header"),
            ("```csv\nexternal_id,name\nann,a\n```", "line 4", "Markdown fence"),
            ("| external_id |\n|---|\n| ann |", "line 2", "markup"),
            ("external_id\nann\n(1 row)", "line 3", "footer"),
            ("external_id\na\u{AD}nn", "line 2", "invisible"),
            ("external_id\nann;Ann", "line 2", "delimiter"),
            ("external_id,account\n\"a;'=b\",7", "line 2", "apostrophe"),
            ("ann\nexternal_id\nzoe", "line 1", "above the header"),
            ("external_id,name\nann,\"Ann\nbob,Bob\"", "line 2", "stray quotes"),
            ("external_id\n", "the file", "no rows"),
        ];
        for (text, start, cause) in cases {
            let message = read_account_rows(text.as_bytes(), None).unwrap_err()[0].to_string();
            assert!(message.starts_with(start) && message.contains(cause), "{text:?}: {message}");
        }
    }
}
