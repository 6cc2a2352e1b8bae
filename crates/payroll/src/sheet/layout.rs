//! The columns of a header, and the checks that keep a data row from being skipped as a title or
//! absorbed into another row's cell.

use super::text::{DELIMITERS, has_unclosed_quote, split_line};
use super::{Defect, Origin, SheetRow};
use crate::Problem;
use crate::amount::{has_cents, resembles_amount};
use crate::normalize::normalize_appearance;
use crate::spreadsheet::{is_caption, is_total_label, is_year, trim_cell};

const MONTH_NAMES: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];

/// A column to read. A header must have at least one of each kind that is given.
#[derive(Clone, Copy)]
pub struct Column<'a> {
    pub name: &'static str,
    pub kind: ColumnKind,
    /// The header that the user has given it instead of `name`. The file must then have it.
    pub header: Option<&'a str>,
    /// Words of the headers to suggest for it, best first. Empty if no header can be given.
    pub hints: &'static [&'static str],
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ColumnKind {
    Reference,
    Account,
    Amount,
}

pub struct Layout {
    /// Lowercase, with `_` between words, and without trailing empty names.
    pub names: Vec<String>,
    pub header_line: u64,
    /// Those of the asset that the amounts are in.
    pub decimals: u8,
    required_columns: Vec<(usize, ColumnKind)>,
    /// The name and the index of each [`Column`] that the header has.
    pub column_indexes: Vec<(&'static str, usize)>,
}

impl Column<'_> {
    pub const fn new(name: &'static str, kind: ColumnKind) -> Self {
        Self { name, kind, header: None, hints: &[] }
    }

    pub const fn with_hints(self, hints: &'static [&'static str]) -> Self {
        Self { hints, ..self }
    }

    pub fn get_normalized_header(&self) -> String {
        normalize_name(self.header.unwrap_or(self.name))
    }
}

impl Layout {
    /// Returns `None` unless `row` has the headers of `columns`.
    pub fn from_header(row: &SheetRow, columns: &[Column]) -> Option<Self> {
        let mut names: Vec<String> = row.cells.iter().map(normalize_name).collect();
        while names.pop_if(|name| name.is_empty()).is_some() {}
        let (mut required_columns, mut column_indexes) = (Vec::new(), Vec::new());
        for column in columns {
            let header = column.get_normalized_header();
            // After `--column external_id=account`, that header no longer means an account id.
            let is_reassigned = |other: &Column| {
                column.header.is_none()
                    && other.header.is_some()
                    && other.kind == column.kind
                    && other.get_normalized_header() == header
            };
            match names.iter().position(|name| *name == header) {
                Some(index) if !columns.iter().any(is_reassigned) => {
                    required_columns.push((index, column.kind));
                    column_indexes.push((column.name, index));
                }
                None if column.header.is_some() => return None,
                _ => {}
            }
        }
        let layout =
            Self { names, header_line: row.line, decimals: 0, required_columns, column_indexes };
        columns.iter().all(|column| layout.has_column(column.kind)).then_some(layout)
    }

    pub fn check_unique_names(&self) -> Result<(), Problem> {
        let is_repeated =
            |name: &&String| self.names.iter().filter(|other| other == name).count() > 1;
        match self.required_columns.iter().map(|&(index, _)| &self.names[index]).find(is_repeated) {
            Some(name) => Err(Problem::for_line(
                self.header_line,
                format!("the header has two {name} columns"),
            )),
            None => Ok(()),
        }
    }

    /// Returns whether `row` is a data row, as opposed to a title, the header or a blank row.
    /// Even a row that `is_exempt` must not have absorbed other rows.
    pub fn check_row(&self, row: &SheetRow, is_exempt: bool) -> Result<bool, String> {
        if row.line < self.header_line && !is_exempt && self.could_hold_data(row) {
            let advice = match self.has_column(ColumnKind::Amount) {
                true => &format!("pass --skip-line {} if it is a title", row.line),
                false => "delete the row",
            };
            return Err(format!(
                "the row could be data, but is above the header on line {}; move the header to \
                 the top, or {advice}",
                self.header_line
            ));
        }
        if let Origin::Text { source, delimiter } = row.origin
            && source.contains('"')
        {
            let is_multiline = row.cells.as_slice().contains(['\r', '\n']);
            if (is_multiline || row.line >= self.header_line)
                && has_unclosed_quote(source, delimiter)
            {
                return Err(
                    "a quote is not closed, so the cell includes the following cells or lines"
                        .into(),
                );
            }
            if is_multiline {
                self.check_multiline_cells(row, delimiter)?;
            }
        }
        if row.line == self.header_line && self.has_joined_payment(row) {
            return Err("a part of the header could be a payment; restore the line break between \
                        them, or rename the columns"
                .into());
        }
        if row.line <= self.header_line {
            return Ok(false);
        }
        let is_blank = |cell| trim_cell(cell).is_empty();
        let has_content =
            !row.cells.iter().all(is_blank) || row.find_defect(Defect::is_value_unknown).is_some();
        if is_exempt {
            return Ok(has_content);
        }
        if row.get_cell(0).starts_with("```") {
            return Err("the row is a Markdown fence; delete it".into());
        }
        if !row.cells.iter().skip(self.names.len()).all(is_blank) && !self.could_be_footer(row) {
            let advice = match row.origin {
                Origin::Text { delimiter, .. } => {
                    format!("quote any value that contains {:?}", char::from(delimiter))
                }
                Origin::Workbook { .. } => "give every column a name".into(),
            };
            let (cell_count, column_count) = (row.cells.len(), self.names.len());
            return Err(format!(
                "the row has {cell_count} cells, but the header has {column_count}; {advice}"
            ));
        }
        if let Some(other) = self.find_other_delimiter(row) {
            return Err(format!("the row's cells are separated by {other:?}, unlike the header's"));
        }
        let is_name = |&(index, _): &(usize, _)| {
            let (cell, name) = (row.get_cell(index), &self.names[index]);
            cell.len() >= name.len() && normalize_name(cell) == *name
        };
        if self.required_columns.iter().all(is_name) {
            return Err("the row repeats the header; if files were joined, delete it".into());
        }
        Ok(has_content)
    }

    /// A signature line may be wider than the table. It has no amount, so it is never paid.
    fn could_be_footer(&self, row: &SheetRow) -> bool {
        let amount_column =
            self.required_columns.iter().find(|column| column.1 == ColumnKind::Amount);
        amount_column.is_some_and(|&(index, _)| !resembles_amount(row.get_cell(index)))
            && row.get_values().next().is_some_and(|(_, value)| is_caption(value))
    }

    /// Detects a header that has lost the line break before or after it.
    fn has_joined_payment(&self, header: &SheetRow) -> bool {
        let cells: Vec<String> = header.cells.iter().map(String::from).collect();
        let is_payment = |cells: &[String]| {
            let get_value = |kind| self.get_values(cells, kind).next().unwrap_or_default();
            let is_column_name = is_year(get_value(ColumnKind::Amount))
                && !get_value(ColumnKind::Account).contains(|c: char| c.is_ascii_digit());
            (self.matches_columns(cells) && !is_column_name)
                || cells.iter().any(|cell| has_cents(cell, self.decimals))
        };
        let last_column = self.required_columns.iter().map(|column| column.0).max().unwrap_or(0);
        // Without a delimiter, the first cell of the row follows the last name directly.
        let mut suffixes = (last_column + 1..cells.len().saturating_sub(2)).flat_map(|offset| {
            let mut suffix = cells[offset..].to_vec();
            suffix[0] = suffix[0].trim_start_matches(|c: char| !c.is_ascii_digit()).into();
            [cells[offset..].to_vec(), suffix]
        });
        let is_nested_payment = |cell: &String| {
            let mut splits = DELIMITERS.iter().map(|&delimiter| split_line(cell, delimiter));
            splits.any(|parts| parts.len() > 2 && is_payment(&parts))
        };
        // The quote opened a cell of the row, which continues on the next line.
        let has_open_quote =
            |name: &String| name.matches('"').count() % 2 == 1 && !name.ends_with('"');
        self.has_column(ColumnKind::Amount)
            && (self.names.last().is_some_and(has_open_quote)
                || suffixes.any(|suffix| is_payment(&suffix))
                || cells.iter().any(is_nested_payment)
                || cells[..last_column].iter().any(|cell| has_cents(cell, self.decimals)))
    }

    /// Detects a row that was pasted from a file with another delimiter.
    fn find_other_delimiter(&self, row: &SheetRow) -> Option<char> {
        let Origin::Text { source, delimiter } = row.origin else { return None };
        let separates_cells = |&other: &u8| {
            let is_in_cell =
                |&(index, _): &(usize, _)| row.get_cell(index).contains(char::from(other));
            other != delimiter
                && self.has_column(ColumnKind::Amount)
                && self
                    .required_columns
                    .iter()
                    .any(|column| column.1 != ColumnKind::Amount && is_in_cell(column))
                && [source, &source.replace(char::from(delimiter), "")]
                    .iter()
                    .any(|line| self.matches_columns(&split_line(line, other)))
        };
        DELIMITERS.into_iter().find(separates_cells).map(char::from)
    }

    /// Whether a row outside the table could be data, also if it has another delimiter or is
    /// quoted as a whole.
    pub fn could_hold_data(&self, row: &SheetRow) -> bool {
        let could_be_data = |cells: &[String]| {
            (self.matches_columns(cells) && !self.is_title(cells))
                || self.resembles_shifted_payment(cells)
        };
        let cells: Vec<String> = row.cells.iter().map(String::from).collect();
        let source = match row.origin {
            // A stray quote would hide the delimiters after it.
            Origin::Text { source, .. } => source.replace('"', ""),
            Origin::Workbook { .. } => String::new(),
        };
        // A row that is quoted as a whole may have a note of several lines.
        let unwrapped = Vec::from_iter(cells.iter().map(|cell| cell.replace(['\r', '\n'], " ")));
        let texts =
            row.cells.iter().chain([&source[..]]).chain(unwrapped.iter().map(String::as_str));
        let mut lines = texts.flat_map(|text| text.split(['\r', '\n']));
        could_be_data(&cells)
            || lines.any(|line| {
                let mut splits = DELIMITERS.iter().map(|&delimiter| split_line(line, delimiter));
                splits.any(|cells| cells.len() > 1 && could_be_data(&cells))
            })
    }

    /// Whether the required columns of `cells` hold what a data row would.
    fn matches_columns(&self, cells: &[String]) -> bool {
        let get_values = |kind| self.get_values(cells, kind);
        let is_one_word = |value: &str| !value.contains(char::is_whitespace);
        if !self.has_column(ColumnKind::Amount) {
            let value_count = cells.iter().filter(|cell| !trim_cell(cell).is_empty()).count();
            return value_count >= self.names.len().min(2)
                && get_values(ColumnKind::Account)
                    .any(|value| is_one_word(value) && !value.starts_with("sep="));
        }
        let has_reference = get_values(ColumnKind::Reference).next().is_some();
        get_values(ColumnKind::Amount).any(resembles_amount)
            && get_values(ColumnKind::Account).any(|value| has_reference || is_one_word(value))
    }

    /// Whether `cells`, although they fit the columns, are a total, a date or an address.
    fn is_title(&self, cells: &[String]) -> bool {
        let get_value = |kind| self.get_values(cells, kind).next().unwrap_or_default();
        let [reference, payee, amount] =
            [ColumnKind::Reference, ColumnKind::Account, ColumnKind::Amount].map(get_value);
        let is_sentence = cells.iter().any(|cell| cell.starts_with(' '));
        let is_year = is_year(amount);
        let has_words = !reference.contains(|c: char| c.is_ascii_digit())
            && payee.contains(char::is_alphabetic);
        let is_date = is_year && MONTH_NAMES.iter().any(|month| month.eq_ignore_ascii_case(payee));
        let is_phrase = is_sentence
            && (payee.contains(' ') || (is_year && !payee.contains(|c: char| c.is_ascii_digit())));
        is_total_label(reference)
            || (has_words && !has_cents(amount, self.decimals) && (is_date || is_phrase))
    }

    /// Whether `cells` could be a payment whose columns are in another order.
    fn resembles_shifted_payment(&self, cells: &[String]) -> bool {
        let values = || cells.iter().map(|cell| trim_cell(cell)).filter(|cell| !cell.is_empty());
        self.has_column(ColumnKind::Amount)
            && values().count() >= 3
            && values().any(|value| has_cents(value, self.decimals))
            && !values().any(is_total_label)
    }

    /// Two stray quotes make valid CSV in which one cell holds all the rows between them.
    fn check_multiline_cells(&self, row: &SheetRow, delimiter: u8) -> Result<(), String> {
        let cells: Vec<String> = row.cells.iter().map(String::from).collect();
        for (column, cell) in
            cells.iter().enumerate().filter(|(_, cell)| cell.contains(['\r', '\n']))
        {
            let lines: Vec<&str> = cell.split(['\r', '\n']).collect();
            let is_row = |&(index, line): &(usize, &&str)| {
                let before = if index == 0 { &cells[..column] } else { &[] };
                let after = if index + 1 == lines.len() { &cells[column + 1..] } else { &[] };
                DELIMITERS.into_iter().any(|other| {
                    let quoted = split_line(line, other);
                    let parts = if other == delimiter {
                        [before, &quoted, after]
                    } else {
                        [&[], &quoted[..], &[]]
                    };
                    quoted.len() > 1 && self.is_absorbed_row(parts, &cells)
                })
            };
            if let Some((_, line)) = lines.iter().enumerate().find(is_row) {
                return Err(Problem::describe_cell(
                    "a quoted cell spans several lines, and its line",
                    line,
                    "could belong to another row; remove the stray quotes, or reword the cell",
                ));
            }
        }
        Ok(())
    }

    /// Whether one line of the row `own_cells` would be a data row if its quotes were plain text.
    /// `parts` are the line's cells before, inside and after the quotes.
    fn is_absorbed_row(&self, parts: [&[String]; 3], own_cells: &[String]) -> bool {
        let (cells, [before, quoted, _]) = (parts.concat(), parts);
        let quoted_columns = before.len()..before.len() + quoted.len();
        let (amounts, identifiers): (Vec<_>, Vec<_>) = (self.required_columns.iter())
            .filter(|(index, _)| quoted_columns.contains(index))
            .partition(|(_, kind)| *kind == ColumnKind::Amount);
        // The end of the row itself may also match, but then its cells are in other columns.
        let is_aligned = cells.len() == own_cells.len() || !self.has_column(ColumnKind::Amount);
        let has_quoted_value = !amounts.is_empty() || (!identifiers.is_empty() && is_aligned);

        // A sentence or an address has spaces where the row has none, and other words.
        let has_spaces = |cells: &[String]| {
            cells.iter().any(|cell| cell.starts_with(' '))
                || identifiers.iter().any(|&&(index, _)| get_value(cells, index).contains(' '))
        };
        let has_own_pattern = |&&(index, _): &&(usize, ColumnKind)| {
            let values = [&cells, own_cells].map(|cells| get_value(cells, index));
            let patterns = values.map(|value| value.replace(|c: char| c.is_ascii_digit(), ""));
            !values.contains(&"") && patterns[0] == patterns[1]
        };
        let is_prose = has_spaces(&cells)
            && !has_spaces(own_cells)
            && !identifiers.iter().any(has_own_pattern);
        // The line's amount may be split as well, which shifts the later cells.
        let matches_without_split = |&&(index, _): &&(usize, ColumnKind)| {
            quoted_columns.contains(&(index + 1))
                && resembles_amount(&cells[index + 1])
                && self.matches_columns(&[&cells[..=index], &cells[index + 2..]].concat())
        };
        has_quoted_value
            && !is_prose
            && (self.matches_columns(&cells) || amounts.iter().any(matches_without_split))
    }

    pub fn is_amount_column(&self, index: usize) -> bool {
        self.required_columns.contains(&(index, ColumnKind::Amount))
    }

    pub fn has_column(&self, kind: ColumnKind) -> bool {
        self.required_columns.iter().any(|column| column.1 == kind)
    }

    /// Returns the values of the columns of `kind` that are not blank.
    fn get_values<'a>(
        &self,
        cells: &'a [String],
        kind: ColumnKind,
    ) -> impl Iterator<Item = &'a str> {
        let columns = self.required_columns.iter().filter(move |column| column.1 == kind);
        columns.map(|&(index, _)| get_value(cells, index)).filter(|value| !value.is_empty())
    }
}

fn get_value(cells: &[String], index: usize) -> &str {
    cells.get(index).map_or("", |cell| trim_cell(trim_cell(cell).trim_matches('"')))
}

pub fn normalize_name(cell: &str) -> String {
    let name = normalize_appearance(trim_cell(cell)).to_lowercase();
    name.replace(['-', ' '], "_")
}
