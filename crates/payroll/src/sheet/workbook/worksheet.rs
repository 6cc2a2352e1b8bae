//! Resolves each used cell to what a person who opens the workbook sees.

use std::borrow::Cow;
use std::ops::ControlFlow;

use csv::StringRecord;

use super::colors::{BLACK, Gradient, WHITE, has_unreadable_pair};
use super::comparison::Comparison;
use super::drawing::EMU_PER_DIGIT;
use super::number_format::{NumberFormat, format_date, format_stored_number};
use super::parser::{DEFAULT_COLUMN_WIDTH, Grid, StoredCell, StoredRow, Value};
use super::regions::{Effect, RuleColors};
use super::strings::Text;
use super::styles::{Alignment, CellStyle, Overflow};
use super::{Defect, SharedParts};
use crate::sheet::{Origin, SheetRow};
use crate::spreadsheet::trim_cell;

/// Writers differ by this many digits in the standard width of a column.
const STANDARD_WIDTH_TOLERANCE: f64 = 0.75;

/// In digits. LibreOffice needs up to 3.5 pixels beside a number, and a digit has 7.
const CELL_PADDING: f64 = 0.55;

/// The empty neighbors over which an amount may extend.
const OVERFLOW_COLUMN_COUNT_MAX: usize = 8;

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

#[derive(Clone, Copy)]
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
            (column, self.grid.regions.select_column(column.index as u32 + 1))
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
            resolved_cells.extend(columns.iter_mut().map(|(column, regions)| {
                let padded_text = cells.get(column.index).unwrap_or_default();
                self.resolve_cell(
                    shared,
                    row,
                    *column,
                    padded_text,
                    regions.find_effects(row.number),
                )
            }));
            let origin = Origin::Workbook { resolved_cells: &resolved_cells };
            visit_row(SheetRow { line: row.number.into(), cells: &cells, origin })?;
        }
        ControlFlow::Continue(())
    }

    /// In digits.
    fn get_column_width(&self, column_index: usize) -> f64 {
        f64::from(self.grid.column_axis.get_size(column_index as u32 + 1)) / EMU_PER_DIGIT
    }

    /// Programs leave widths unset, so the standard width says nothing about the author's view,
    /// unless the author has indented the cell.
    fn exceeds_column(&self, column_index: usize, text_width: f64, alignment: Alignment) -> bool {
        let width = self.get_column_width(column_index);
        alignment.indent_digits + text_width + CELL_PADDING > width
            && (alignment.indent_digits > 0.0
                || (width - DEFAULT_COLUMN_WIDTH).abs() > STANDARD_WIDTH_TOLERANCE)
    }

    /// Unlike a number, text extends over empty neighbors, and is cut off without a mark.
    fn is_text_clipped(
        &self,
        row: &StoredRow,
        column_index: usize,
        text: &str,
        font_scale: f64,
        alignment: Alignment,
    ) -> bool {
        let text = match alignment.overflow {
            Overflow::Right | Overflow::Clipped => text.trim_end(),
            Overflow::Left => text.trim_start(),
            Overflow::BothSides | Overflow::NextLine => text.trim(),
        };
        // Text that only reaches into the padding is legible.
        let width = font_scale * measure_text(text) - CELL_PADDING;
        if !self.exceeds_column(column_index, width, alignment) {
            return false;
        }
        let is_empty =
            |index: &usize| row.cells.iter().all(|it| usize::from(it.column_index) != *index);
        let measure_space = |indexes: &mut dyn Iterator<Item = usize>| -> f64 {
            let indexes = indexes.take(OVERFLOW_COLUMN_COUNT_MAX).take_while(is_empty);
            indexes.map(|index| self.get_column_width(index)).sum()
        };
        let (left, right) =
            (measure_space(&mut (0..column_index).rev()), measure_space(&mut (column_index + 1..)));
        let space = match alignment.overflow {
            Overflow::Right => right,
            Overflow::Left => left,
            Overflow::BothSides => 2.0 * left.min(right),
            Overflow::NextLine => return row.is_single_line,
            Overflow::Clipped => 0.0,
        };
        self.exceeds_column(column_index, width - space, alignment)
    }

    fn resolve_cell(
        &self,
        shared: &SharedParts,
        row: &StoredRow,
        UsedColumn { index: column_index, role }: UsedColumn,
        padded_text: &str,
        effects: impl Iterator<Item = Effect> + Clone,
    ) -> ResolvedCell {
        let stored_text = trim_cell(padded_text);
        let cell = row.cells.iter().find(|cell| usize::from(cell.column_index) == column_index);
        let cell = cell.copied().unwrap_or_default();
        let style = shared.styles.get_cell_style(cell.style_index);
        let format = style.map_or(&NumberFormat::General, |style| &style.number_format);
        let font_scale = style.map_or(1.0, |style| style.font_scale);
        let alignment = style.map(|style| style.alignment).unwrap_or_default();
        let mut is_too_wide = false;
        let (shown_text, value_defect) = match (cell.value, format) {
            (Value::Missing, _) => (None, cell.is_formula.then_some(Defect::MissingResult)),
            (_, NumberFormat::Unsupported) => (None, Some(Defect::UnsupportedFormat)),
            (Value::Number(_), NumberFormat::Date) => (None, Some(Defect::Date)),
            // Spreadsheets disagree on whether a format such as `"EMP"@` applies to a number.
            (Value::Number(_), NumberFormat::Custom(format)) if format.is_text_format() => {
                (None, Some(Defect::UnsupportedFormat))
            }
            (Value::Number(number), _) => {
                let shown_text = format.format_number(number, stored_text);
                let text = shown_text.as_deref().unwrap_or_else(|| trim_float_error(stored_text));
                // `format_number` appends a space.
                let text = text.strip_suffix(' ').unwrap_or(text);
                is_too_wide =
                    self.exceeds_column(column_index, font_scale * measure_text(text), alignment);
                (shown_text.filter(|text| !is_plain_spelling(text.trim(), stored_text)), None)
            }
            (Value::Text(text), _) => {
                is_too_wide = matches!(role, ColumnRole::Amount)
                    && self.is_text_clipped(row, column_index, padded_text, font_scale, alignment);
                (format.format_text(stored_text), text.defect)
            }
        };
        let shown_text = shown_text.map(|text| String::from(trim_cell(&text)));
        let region_defects = effects.clone().filter_map(|effect| match effect {
            Effect::Defect(defect) => Some(defect),
            _ => None,
        });
        let is_indented_past_column = alignment.indent_digits > 0.0
            && alignment.indent_digits + 1.0 > self.get_column_width(column_index);
        let defects = [
            value_defect,
            is_too_wide.then_some(Defect::TooWide),
            region_defects.min(),
            find_color_defect(shared, cell.value, style, effects),
            is_indented_past_column.then_some(Defect::TooWide),
            style.and_then(|style| style.defect),
            (cell.is_formula && self.grid.has_stale_results).then_some(Defect::StaleResult),
            row.is_hidden.then_some(Defect::HiddenRow),
            shown_text.as_ref().is_some_and(String::is_empty).then_some(Defect::Invisible),
        ];
        // An empty cell hides nothing.
        let is_relevant = |defect: &Defect| match role {
            ColumnRole::Payment | ColumnRole::Amount => {
                !stored_text.is_empty() || defect.is_value_unknown()
            }
            ColumnRole::Currency => defect.is_value_unknown(),
            ColumnRole::PayeeName => {
                !stored_text.is_empty()
                    && matches!(
                        defect,
                        Defect::StruckThrough
                            | Defect::ConditionalFormat
                            | Defect::ConditionalColor
                    )
            }
        };
        ResolvedCell {
            column_index,
            is_number: matches!(cell.value, Value::Number(_)),
            shown_text: shown_text.filter(|text| !stored_text.is_empty() && text != stored_text),
            currency_locale: format.get_currency_locale(),
            defect: defects.into_iter().flatten().filter(is_relevant).min(),
        }
    }
}

/// Compares the colors of a cell's style with those of its runs and of its conditional `effects`.
fn find_color_defect(
    shared: &SharedParts,
    value: Value,
    style: Option<&CellStyle>,
    effects: impl Iterator<Item = Effect> + Clone,
) -> Option<Defect> {
    let (text_colors, background) = match style {
        Some(style) => (&style.text_colors[..], &style.background[..]),
        None => (&[BLACK][..], &[Gradient(WHITE, WHITE)][..]),
    };
    let text = if let Value::Text(text) = value { text } else { Text::default() };
    let section_color =
        style.filter(|_| matches!(value, Value::Text(_))).and_then(|it| it.text_section_color);
    let value_colors = shared.strings.get_run_colors(text).chain(section_color);
    let text_colors = text_colors.iter().copied().chain(value_colors.clone());
    if has_unreadable_pair(text_colors.clone(), background.iter().copied()) {
        return Some(Defect::Invisible);
    }
    // How text compares with a number depends on the spreadsheet.
    let could_apply = |comparison: Option<Comparison>| match (comparison, value) {
        (Some(comparison), Value::Number(number)) => comparison.could_match(number),
        _ => true,
    };
    let rules = effects.filter_map(|effect| match effect {
        Effect::Colors { colors, priority } if could_apply(colors.comparison) => {
            Some((colors, priority))
        }
        _ => None,
    });
    let single_color_rules = rules.clone().filter(|(colors, _)| !colors.has_both_colors());
    let text_colors =
        text_colors.chain(single_color_rules.clone().filter_map(|it| it.0.text_color));
    let background = background
        .iter()
        .copied()
        .chain(single_color_rules.clone().filter_map(|it| it.0.background));
    // No rule replaces the colors of a number format or of a run.
    let format_colors = style.map_or(&[][..], CellStyle::get_number_format_colors);
    let fixed_colors = format_colors.iter().copied().chain(value_colors);
    // A rule with both colors replaces those of the cell, but an earlier rule can replace either.
    let is_pair_hidden = |(pair, priority): (RuleColors, u32)| {
        if has_unreadable_pair(fixed_colors.clone(), pair.background.into_iter()) {
            return true;
        }
        single_color_rules.clone().filter(|it| it.1 <= priority).any(|(earlier, _)| {
            let text_color = earlier.text_color.or(pair.text_color);
            has_unreadable_pair(
                text_color.into_iter(),
                earlier.background.or(pair.background).into_iter(),
            )
        })
    };
    (has_unreadable_pair(text_colors, background)
        || rules.filter(|(colors, _)| colors.has_both_colors()).any(is_pair_hidden))
    .then_some(Defect::ConditionalColor)
}

/// Returns the width of `text` in digits, as in Calibri and Arial. For a letter it is a lower bound.
fn measure_text(text: &str) -> f64 {
    let get_width = |character: char| match character {
        '\'' => 0.4,
        '.' | ',' | '-' | '(' | ')' => 0.5,
        _ if character.is_whitespace() => 0.45,
        _ if character.is_alphabetic() => 0.6,
        _ => 1.0,
    };
    text.chars().map(get_width).sum()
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
