//! Excel workbooks. Each cell becomes the text that a CSV file would hold.

use std::collections::BTreeMap;
use std::io::Cursor;

use calamine::{DataRef, Reader, SheetType, Style, Xlsx, XlsxError};
use csv::StringRecord;

use super::hidden_rows::find_hidden_rows;
use super::layout::{Column, Layout};
use super::{HEADER_SEARCH_ROW_COUNT, Origin, SheetRow, create_missing_header_problem};
use crate::Problem;
use crate::amount::CURRENCY_SYMBOLS;
use crate::spreadsheet::NUMBER_DIGITS_MAX;

const ZIP_SIGNATURE: &[u8] = b"PK\x03\x04";

/// Starts an `.xls` file, and an `.xlsx` file that has a password.
const COMPOUND_FILE_SIGNATURE: &[u8] = b"\xD0\xCF\x11\xE0";

/// A small file can expand to any size, so the limits are on what it expands to.
const UNPACKED_BYTES_MAX: u128 = 1 << 30;
const CELL_BYTES_MAX: usize = 1 << 30;

const HIDDEN_ROW: &str =
    "the row is hidden or filtered out, so it may not be meant; show it or delete it";
const UNCALCULATED_ROW: &str =
    "the row has a formula without a saved result; open the file in a spreadsheet and save it";

type Workbook<'a> = Xlsx<Cursor<&'a [u8]>>;

pub struct Worksheet {
    name: String,
    /// By row number, which starts at 1.
    rows: BTreeMap<u64, WorksheetRow>,
}

#[derive(Default)]
struct WorksheetRow {
    cells: StringRecord,
    numeric_columns: Vec<usize>,
    problem: Option<&'static str>,
}

pub fn is_workbook(bytes: &[u8]) -> bool {
    bytes.starts_with(ZIP_SIGNATURE) || bytes.starts_with(COMPOUND_FILE_SIGNATURE)
}

impl Worksheet {
    /// Returns the worksheet `sheet_name`, or else the only one that could hold data.
    pub fn open(
        bytes: &[u8],
        sheet_name: Option<&str>,
        columns: &[Column],
    ) -> Result<(Self, Layout), Problem> {
        let mut worksheets = read_worksheets(bytes, sheet_name)?;
        let (index, layout) = (worksheets.iter().enumerate())
            .find_map(|(index, worksheet)| Some((index, worksheet.find_layout(columns)?)))
            .ok_or_else(|| create_missing_header_problem(columns))?;
        let mut worksheet = worksheets.remove(index);
        let could_hold_data = |other: &&Self| {
            other.find_layout(columns).is_some()
                || other.get_rows().any(|row| layout.could_hold_data(&row))
        };
        if let Some(other) = worksheets.iter().find(could_hold_data) {
            return Err(Problem::for_file(format!(
                "the sheets {:?} and {:?} could both hold data; choose one with --sheet",
                worksheet.name, other.name
            )));
        }
        for line in find_hidden_rows(bytes, &worksheet.name).map_err(create_read_problem)? {
            worksheet.rows.entry(line).and_modify(|row| row.problem = Some(HIDDEN_ROW));
        }
        Ok((worksheet, layout))
    }

    pub fn get_rows(&self) -> impl Iterator<Item = SheetRow<'_>> {
        self.rows.iter().map(|(&line, WorksheetRow { cells, numeric_columns, problem })| SheetRow {
            line,
            cells,
            origin: Origin::Workbook { numeric_columns, problem: *problem },
        })
    }

    fn find_layout(&self, columns: &[Column]) -> Option<Layout> {
        let mut rows = self.get_rows().take(HEADER_SEARCH_ROW_COUNT);
        rows.find_map(|row| Layout::from_header(&row, columns))
    }

    /// Subtracts the size of the cells from `remaining_bytes`.
    fn read(
        workbook: &mut Workbook,
        name: String,
        remaining_bytes: &mut usize,
    ) -> Result<Self, XlsxError> {
        let mut rows = BTreeMap::<u64, WorksheetRow>::new();
        let mut empty_positions = Vec::new();
        let mut reader = workbook.worksheet_cells_reader(&name)?;
        while let Some((cell, style_id)) = reader.next_cell_with_style_id()? {
            let ((row_index, column), value) = (cell.get_position(), cell.get_value());
            let text = format_value(value, reader.styles().get(style_id));
            if text.is_empty() {
                empty_positions.extend((*value == DataRef::Empty).then_some((row_index, column)));
                continue;
            }
            let row = rows.entry(u64::from(row_index) + 1).or_default();
            let gap_length = (column as usize).checked_sub(row.cells.len());
            let gap_length = gap_length.ok_or(XlsxError::Unexpected("cells are out of order"))?;
            *remaining_bytes = remaining_bytes
                .checked_sub(text.len() + (gap_length + 1) * size_of::<usize>())
                .ok_or(XlsxError::Unexpected("the cells exceed 1 GiB"))?;
            row.cells.extend(std::iter::repeat_n("", gap_length).chain([&text[..]]));
            if matches!(value, DataRef::Int(_) | DataRef::Float(_)) {
                row.numeric_columns.push(column as usize);
            }
        }
        drop(reader);

        // A program that writes formulas does not calculate them, so their rows look blank.
        empty_positions.retain(|&(row_index, _)| !rows.contains_key(&(u64::from(row_index) + 1)));
        if !empty_positions.is_empty() {
            empty_positions.sort_unstable();
            let mut reader = workbook.worksheet_cells_reader(&name)?;
            while let Some(cell) = reader.next_formula()? {
                let position = cell.get_position();
                if !cell.get_value().is_empty() && empty_positions.binary_search(&position).is_ok()
                {
                    rows.entry(u64::from(position.0) + 1).or_default().problem =
                        Some(UNCALCULATED_ROW);
                }
            }
        }
        Ok(Self { name, rows })
    }
}

fn read_worksheets(bytes: &[u8], sheet_name: Option<&str>) -> Result<Vec<Worksheet>, Problem> {
    let archive = zip::ZipArchive::new(Cursor::new(bytes)).map_err(create_read_problem)?;
    if archive.decompressed_size().is_some_and(|size| size > UNPACKED_BYTES_MAX) {
        return Err(create_read_problem("it unpacks to more than 1 GiB"));
    }
    let mut workbook = Workbook::new(Cursor::new(bytes)).map_err(create_read_problem)?;
    let sheets =
        workbook.sheets_metadata().iter().filter(|sheet| sheet.typ == SheetType::WorkSheet);
    let mut names: Vec<String> = sheets.map(|sheet| sheet.name.clone()).collect();
    if let Some(sheet_name) = sheet_name {
        if !names.iter().any(|name| name == sheet_name) {
            let message = format!("--sheet {sheet_name:?} is not among the sheets {names:?}");
            return Err(Problem::for_file(message));
        }
        names = vec![sheet_name.into()];
    }
    let mut remaining_bytes = CELL_BYTES_MAX;
    (names.into_iter().map(|name| Worksheet::read(&mut workbook, name, &mut remaining_bytes)))
        .collect::<Result<_, _>>()
        .map_err(create_read_problem)
}

fn create_read_problem(cause: impl std::fmt::Display) -> Problem {
    Problem::for_file(format!(
        "cannot read the workbook ({cause}); save it as .xlsx without a password, or as CSV UTF-8"
    ))
}

fn format_value(value: &DataRef, style: Option<&Style>) -> String {
    match value {
        DataRef::Empty => String::new(),
        DataRef::Int(number) => format_number(*number as f64, style),
        DataRef::Float(number) => format_number(*number, style),
        DataRef::Bool(flag) => flag.to_string().to_uppercase(),
        DataRef::SharedString(text) => (*text).into(),
        DataRef::String(text) | DataRef::DurationIso(text) => text.clone(),
        DataRef::DateTimeIso(text) => text.split('T').next().unwrap_or_default().into(),
        DataRef::DateTime(time) => match time.to_ymd_hms_milli() {
            (.., hour, minute, _, _) if time.as_f64() < 1.0 => format!("{hour:02}:{minute:02}"),
            (year, month, day, ..) => format!("{year}-{month:02}-{day:02}"),
        },
        DataRef::Error(_) => "#VALUE!".into(),
    }
}

/// Keeps the digits that a spreadsheet does, which removes the error of binary fractions. Appends
/// the currency or percent sign of the cell's format.
fn format_number(number: f64, style: Option<&Style>) -> String {
    let scientific = format!("{number:.*e}", NUMBER_DIGITS_MAX - 1);
    if number.abs() >= 10_f64.powi(NUMBER_DIGITS_MAX as i32) {
        return scientific.replace('e', "E+");
    }
    let mut text = scientific.parse::<f64>().expect("a formatted float parses").to_string();
    if let Some(format) = style.and_then(|style| style.number_format.as_ref()) {
        // `[$` introduces a locale, as in `[$€-407]`.
        let mut characters = format.format_code.split("[$").flat_map(str::chars);
        text.extend(characters.find(|sign| *sign == '%' || CURRENCY_SYMBOLS.contains(sign)));
    }
    text
}
