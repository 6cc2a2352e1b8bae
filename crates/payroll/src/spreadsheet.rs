//! Reading CSV as spreadsheets save it, and writing text that they will not evaluate.

use std::borrow::Cow;
use std::sync::LazyLock;

use bursa_protocol::EXTERNAL_ID_BYTES_MAX;
use csv::StringRecord;
use regex::Regex;

use crate::Problem;

const DELIMITERS: [u8; 4] = *b",;\t|";

/// The header must be among this many rows at the start of the file.
const HEADER_SEARCH_ROW_COUNT: usize = 50;

const FORMULA_PREFIXES: [char; 6] = ['=', '+', '-', '@', '\t', '\r'];

/// A CSV file whose header row and delimiter have been located.
pub struct Sheet<'a> {
    text: Cow<'a, str>,
    header: Header,
}

struct Header {
    /// Lowercase, with `_` between words, and without trailing empty names.
    names: Vec<String>,
    delimiter: u8,
    /// The byte offset at which the data rows start.
    end_offset: usize,
}

/// A row with at least one cell that is not blank.
pub struct SheetRow<'a> {
    pub line: u64,
    cells: &'a StringRecord,
}

impl<'a> Sheet<'a> {
    /// Decodes `bytes` and finds the first row that has one of the names in each of `columns`.
    pub fn open(bytes: &'a [u8], columns: &[&[&str]]) -> Result<Self, Problem> {
        // Undecodable bytes become U+FFFD, which is an error only in the cells that are used.
        let (text, ..) = encoding_rs::UTF_8.decode(bytes);
        let headers = DELIMITERS.iter().filter_map(|&byte| find_header(&text, byte, columns));
        let header = headers.min_by_key(|header| header.end_offset).ok_or_else(|| {
            let names: Vec<_> = columns.iter().map(|names| names.join(" or ")).collect();
            Problem::for_file(format!(
                "no header row with the columns {} in the first {HEADER_SEARCH_ROW_COUNT} rows; \
                 the file must be CSV text",
                names.join(", ")
            ))
        })?;
        let count_columns = |name| header.names.iter().filter(|other| other == name).count();
        if let Some(name) = columns.iter().copied().flatten().find(|&name| count_columns(name) > 1)
        {
            let line = count_line_ends(&text.as_bytes()[..header.end_offset - 1]) + 1;
            return Err(Problem::for_line(line, format!("the header has two {name} columns")));
        }
        Ok(Self { text, header })
    }

    pub fn find_column(&self, name: &str) -> Option<usize> {
        self.header.names.iter().position(|other| other == name)
    }

    pub fn get_delimiter(&self) -> u8 {
        self.header.delimiter
    }

    /// Calls `visit_row` for each data row. It appends to the list of problems that is returned.
    pub fn visit_rows(
        &self,
        mut visit_row: impl FnMut(SheetRow, &mut Vec<Problem>),
    ) -> Vec<Problem> {
        let mut reader = create_reader(&self.text, self.header.delimiter);
        let (mut cells, mut problems) = (StringRecord::new(), Vec::new());
        let (mut counted_offset, mut line, mut end) = (0, 1, 0);
        while let Some(next_end) = read_record(&mut reader, &mut cells) {
            let source = &self.text.as_bytes()[end..next_end];
            let start = end + source.iter().take_while(|byte| b"\r\n".contains(byte)).count();
            end = next_end;
            if end <= self.header.end_offset || cells.iter().all(is_blank) {
                continue;
            }
            line += count_line_ends(&self.text.as_bytes()[counted_offset..start]);
            counted_offset = start;
            match self.check_structure(&cells, &self.text[start..end]) {
                Ok(()) => visit_row(SheetRow { line, cells: &cells }, &mut problems),
                Err(message) => problems.push(Problem::for_line(line, message)),
            }
        }
        problems
    }

    /// Catches the two mistakes that a lenient CSV parser would turn into wrong values.
    fn check_structure(&self, cells: &StringRecord, source: &str) -> Result<(), String> {
        let column_count = self.header.names.len();
        if !cells.iter().skip(column_count).all(is_blank) {
            return Err(format!(
                "the row has {} cells, but the header has {column_count}; quote any value that \
                 contains {:?}",
                cells.len(),
                char::from(self.header.delimiter)
            ));
        }
        if cells.as_slice().contains(['\r', '\n']) && source.matches('"').count() % 2 == 1 {
            return Err("a quote is not closed, so the cell includes the following lines".into());
        }
        Ok(())
    }
}

impl SheetRow<'_> {
    /// Returns the cell without surrounding white space. A missing cell is empty.
    pub fn get_cell(&self, column: usize) -> &str {
        trim_cell(self.cells.get(column).unwrap_or_default())
    }
}

fn create_reader(text: &str, delimiter: u8) -> csv::Reader<&[u8]> {
    let mut builder = csv::ReaderBuilder::new();
    builder.has_headers(false).flexible(true).delimiter(delimiter).from_reader(text.as_bytes())
}

/// Returns the byte offset of the record's end, or `None` after the last record.
fn read_record(reader: &mut csv::Reader<&[u8]>, cells: &mut StringRecord) -> Option<usize> {
    let has_record = reader.read_record(cells).expect("a flexible reader accepts any UTF-8 text");
    has_record.then(|| reader.position().byte() as usize)
}

fn find_header(text: &str, delimiter: u8, columns: &[&[&str]]) -> Option<Header> {
    let mut reader = create_reader(text, delimiter);
    let mut cells = StringRecord::new();
    for _ in 0..HEADER_SEARCH_ROW_COUNT {
        let end_offset = read_record(&mut reader, &mut cells)?;
        let normalize_name = |cell| trim_cell(cell).to_lowercase().replace([' ', '-'], "_");
        let mut names: Vec<String> = cells.iter().map(normalize_name).collect();
        if columns.iter().all(|options| names.iter().any(|name| options.contains(&&name[..]))) {
            while names.pop_if(|name| name.is_empty()).is_some() {}
            return Some(Header { names, delimiter, end_offset });
        }
    }
    None
}

/// Counts LF, CRLF and a lone CR as one line end each. A final CR may be half of a CRLF.
fn count_line_ends(bytes: &[u8]) -> u64 {
    let is_line_end = |(index, &byte): (usize, &u8)| {
        byte == b'\n' || (byte == b'\r' && bytes.get(index + 1) != Some(&b'\n'))
    };
    bytes.iter().enumerate().filter(|&entry| is_line_end(entry)).count() as u64
}

fn trim_cell(cell: &str) -> &str {
    cell.trim_matches(|character: char| {
        character.is_whitespace() || matches!(character, '\u{200B}' | '\u{FEFF}' | '\u{1A}')
    })
}

fn is_blank(cell: &str) -> bool {
    trim_cell(cell).is_empty()
}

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

pub(crate) const SCIENTIFIC_NOTATION_CAUSE: &str = "is in scientific notation, so a spreadsheet \
    has probably dropped digits; format the column as text and enter the value again";

pub(crate) fn is_scientific_notation(cell: &str) -> bool {
    static PATTERN: LazyLock<Regex> =
        LazyLock::new(|| compile_pattern(r"^[0-9]+([.,][0-9]+)?[eE][-+][0-9]+$"));
    cell.contains(['e', 'E']) && PATTERN.is_match(cell)
}

pub(crate) fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(pattern).expect("the pattern is a valid constant")
}

/// Checks a cell that identifies something, where any damage would change its meaning.
pub(crate) fn check_identifier(cell: &str) -> Result<(), &'static str> {
    if cell.is_empty() {
        Err("is empty")
    } else if cell.contains(char::REPLACEMENT_CHARACTER) {
        Err("is not valid UTF-8; save the file as CSV UTF-8")
    } else if cell.contains(char::is_control) {
        Err("contains a line break or another control character")
    } else if is_scientific_notation(cell) {
        Err(SCIENTIFIC_NOTATION_CAUSE)
    } else if cell == "#N/A" || (cell.starts_with('#') && cell.ends_with(['!', '?'])) {
        Err("is a spreadsheet's error value")
    } else {
        Ok(())
    }
}

pub(crate) fn parse_external_id(cell: &str) -> Result<String, String> {
    let external_id = unescape_cell(cell);
    check_identifier(external_id)?;
    if external_id.len() > EXTERNAL_ID_BYTES_MAX {
        return Err(format!("is longer than {EXTERNAL_ID_BYTES_MAX} bytes"));
    }
    Ok(external_id.into())
}

/// Reads the `external_id` column of a CSV file.
pub fn read_external_ids(bytes: &[u8]) -> Result<Vec<String>, Vec<Problem>> {
    const COLUMN: &str = "external_id";
    let sheet = Sheet::open(bytes, &[&[COLUMN]]).map_err(|problem| vec![problem])?;
    let column = sheet.find_column(COLUMN).expect("the header has the required column");
    let mut external_ids = Vec::new();
    let problems = sheet.visit_rows(|row, problems| {
        let cell = row.get_cell(column);
        match parse_external_id(cell) {
            Ok(external_id) => external_ids.push(external_id),
            Err(cause) => problems.push(Problem::for_cell(row.line, COLUMN, cell, cause)),
        }
    });
    if problems.is_empty() { Ok(external_ids) } else { Err(problems) }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn escaped_text_is_not_a_formula_and_round_trips(text in "['=+@ \ta1-]{0,5}") {
            let cell = escape_cell(&text);
            prop_assert!(!cell.trim_start_matches(' ').starts_with(FORMULA_PREFIXES));
            prop_assert_eq!(unescape_cell(&cell), &text);
        }
    }

    #[test]
    fn reads_a_single_column() {
        let external_ids = read_external_ids(b"External ID\r\nann\r\n\r\n'=bob\r\n");
        assert_eq!(external_ids, Ok(vec!["ann".into(), "=bob".into()]));
    }
}
