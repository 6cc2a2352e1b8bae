//! Resolves each used cell to its value and its lowest [`Defect`].

use std::borrow::Cow;
use std::ops::ControlFlow;

use csv::StringRecord;

use super::colors::{Gradient, WHITE, has_unreadable_pair};
use super::number_format::{NumberFormat, format_date, format_stored_number};
use super::parser::{Grid, StoredCell, StoredRow, Value};
use super::styles::CellStyle;
use super::{Defect, SharedParts};
use crate::sheet::{Origin, SheetRow};
use crate::spreadsheet::trim_cell;

/// The part of a column's stored width, in characters, that holds no text.
const CELL_PADDING: f64 = 0.71;

pub struct Worksheet {
    pub name: String,
    pub is_hidden: bool,
    pub grid: Grid,
}

#[derive(Clone, Copy)]
pub struct UsedColumn {
    pub index: usize,
    pub role: ColumnRole,
}

#[derive(Clone, Copy, PartialEq)]
pub enum ColumnRole {
    /// Its values must be known and visible.
    Payment,
    /// The same, and whole even if they are text. Long ids are often clipped on purpose.
    Amount,
    /// Its values must be known.
    Currency,
    /// It is not read, but a person who strikes a name through may mean the whole row.
    PayeeName,
}

pub struct ResolvedCell {
    pub column_index: usize,
    pub is_number: bool,
    /// The text that the number format gives, unless that is the stored value.
    pub shown_text: Option<String>,
    pub currency_locale: Option<u32>,
    pub defect: Option<Defect>,
}

impl Worksheet {
    /// Each row has the stored values as text, and a [`ResolvedCell`] for each of `used_columns`.
    pub fn visit_rows<T>(
        &self,
        shared: &SharedParts,
        used_columns: &[UsedColumn],
        mut visit_row: impl FnMut(SheetRow) -> ControlFlow<T>,
    ) -> ControlFlow<T> {
        let select_column = |&column: &UsedColumn| {
            let number = column.index as u32 + 1;
            (column, self.grid.get_column_width(number), self.grid.regions.select_column(number))
        };
        let mut columns = Vec::from_iter(used_columns.iter().map(select_column));
        let (mut cells, mut resolved_cells) = (StringRecord::new(), Vec::new());
        for row in &self.grid.rows {
            cells.clear();
            for cell in &row.cells {
                let gap_length = usize::from(cell.column_index).saturating_sub(cells.len());
                cells.extend(std::iter::repeat_n("", gap_length));
                cells.push_field(&format_stored_value(cell, shared));
            }
            resolved_cells.clear();
            resolved_cells.extend(columns.iter_mut().map(|(column, width, regions)| {
                let stored_text = trim_cell(cells.get(column.index).unwrap_or_default());
                let region_defects = regions.find_defects(row.number);
                self.resolve_cell(shared, row, (*column, *width), stored_text, region_defects)
            }));
            let origin = Origin::Workbook { resolved_cells: &resolved_cells };
            visit_row(SheetRow { line: row.number.into(), cells: &cells, origin })?;
        }
        ControlFlow::Continue(())
    }

    fn resolve_cell(
        &self,
        shared: &SharedParts,
        row: &StoredRow,
        (UsedColumn { index: column_index, role }, column_width): (UsedColumn, f64),
        stored_text: &str,
        region_defects: impl Iterator<Item = Defect>,
    ) -> ResolvedCell {
        let cell = row.cells.iter().find(|cell| usize::from(cell.column_index) == column_index);
        let cell = cell.copied().unwrap_or_default();
        let style = shared.styles.get_cell_style(cell.style_index);
        let format = style.map_or(&NumberFormat::General, |style| &style.number_format);
        // An amount is its stored value, but an identifier is the text that its format gives.
        let unsupported_defect = match role {
            ColumnRole::Amount => Defect::InexactFormat,
            _ => Defect::UnsupportedFormat,
        };
        let (shown_text, value_defect) = match (cell.value, format) {
            (Value::Missing, _) => (None, cell.is_formula.then_some(Defect::MissingResult)),
            (_, NumberFormat::Unsupported) => (None, Some(unsupported_defect)),
            (Value::Number(_), NumberFormat::Date) => (None, Some(Defect::Date)),
            // Spreadsheets disagree on whether a format such as `"EMP"@` applies to a number.
            (Value::Number(_), NumberFormat::Custom(format)) if format.is_text_format() => {
                (None, Some(unsupported_defect))
            }
            (Value::Number(number), _) => (format.format_number(number, stored_text), None),
            (Value::Text(_), _) => (format.format_text(stored_text), None),
        };
        let is_number = matches!(cell.value, Value::Number(_));
        let text_width = match &shown_text {
            _ if !is_number && role != ColumnRole::Amount => 1.0,
            // A format appends a space.
            Some(text) => measure_text(text.strip_suffix(' ').unwrap_or(text)),
            None if is_number => measure_text(trim_float_error(stored_text)),
            None => measure_text(&format_stored_value(&cell, shared)),
        };
        let cell_width =
            style.map_or(text_width, |it| it.indent_width + it.font_scale * text_width);
        let shown_text = shown_text.as_deref().map(trim_cell);
        let defects = [
            value_defect,
            if let Value::Text(text) = cell.value { text.defect } else { None },
            style.and_then(|style| style.defect),
            (cell.is_formula && self.grid.has_stale_results).then_some(Defect::StaleResult),
            row.is_hidden.then_some(Defect::HiddenRow),
            (shown_text == Some("") || has_unreadable_text(shared, cell.value, style))
                .then_some(Defect::Invisible),
            (cell_width + CELL_PADDING >= column_width).then_some(Defect::TooWide),
        ];
        // An empty cell hides nothing, unless it shows a value that it does not store.
        let is_relevant = |defect: &Defect| match role {
            ColumnRole::Payment | ColumnRole::Amount => {
                !stored_text.is_empty()
                    || defect.is_value_unknown()
                    || (role == ColumnRole::Payment && *defect == Defect::MergedWithRowAbove)
            }
            ColumnRole::Currency => defect.is_value_unknown(),
            ColumnRole::PayeeName => {
                !stored_text.is_empty()
                    && matches!(defect, Defect::StruckThrough | Defect::ConditionalFormat)
            }
        };
        let is_distinct = |text: &&str| {
            let is_same =
                *text == stored_text || (is_number && is_plain_spelling(text, stored_text));
            !(is_same || text.is_empty() || stored_text.is_empty())
        };
        let defects = defects.into_iter().flatten().chain(region_defects);
        ResolvedCell {
            column_index,
            is_number,
            shown_text: shown_text.filter(is_distinct).map(String::from),
            currency_locale: format.get_currency_locale(),
            defect: defects.filter(is_relevant).min(),
        }
    }
}

/// Compares the colors that only text has, those of its runs and of its format, with the fill.
fn has_unreadable_text(shared: &SharedParts, value: Value, style: Option<&CellStyle>) -> bool {
    let Value::Text(text) = value else { return false };
    let background = style.map_or(&[Gradient(WHITE, WHITE)][..], |style| &style.background);
    let section_color = style.and_then(|style| style.text_section_color);
    let colors = shared.strings.get_run_colors(text).chain(section_color);
    has_unreadable_pair(colors, background.iter().copied())
}

/// Returns an upper bound on the width of `text` in digits. `W` and `円` take nearly two.
fn measure_text(text: &str) -> f64 {
    text.chars().map(|character| if character.is_alphabetic() { 2.0 } else { 1.0 }).sum()
}

/// The General format rounds decimals to fit, which hides nothing if they are floating-point error.
fn trim_float_error(number: &str) -> &str {
    let Some((integer, fraction)) = number.split_once('.') else { return number };
    let error_start = ["0000", "9999"].iter().filter_map(|digits| fraction.find(digits)).min();
    error_start.map_or(number, |start| &number[..integer.len() + 1 + start])
}

fn format_stored_value<'a>(cell: &StoredCell, shared: &'a SharedParts) -> Cow<'a, str> {
    let style = shared.styles.get_cell_style(cell.style_index);
    match (cell.value, style.map(|style| &*style.number_format)) {
        (Value::Missing, _) => "".into(),
        (Value::Text(text), _) => shared.strings.decode_text(text),
        (Value::Number(number), Some(NumberFormat::Date)) => {
            format_date(number, shared.date_system).into()
        }
        (Value::Number(number), _) => format_stored_number(number).into(),
    }
}

/// Whether `shown_text` only adds thousands separators and trailing zeros to `stored_text`.
fn is_plain_spelling(shown_text: &str, stored_text: &str) -> bool {
    let text = shown_text.replace(',', "");
    let text = if text.contains('.') { text.trim_end_matches('0') } else { &text };
    let has_groups_of_three = shown_text
        .split('.')
        .take(1)
        .all(|integer| integer.split(',').skip(1).all(|group| group.len() == 3));
    has_groups_of_three && text.trim_end_matches('.') == stored_text
}
