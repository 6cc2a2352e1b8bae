//! CSV text, as people and spreadsheets save it.

use std::borrow::Cow;
use std::ops::ControlFlow;

use csv::StringRecord;

use super::header::HeaderSearch;
use super::layout::Layout;
use super::{Origin, SheetRow};
use crate::Problem;

pub const DELIMITERS: [u8; 4] = *b",;\t|";

/// A disk sector holds this many UTF-16 code units. No word in another encoding is as long.
const ERASED_CHARS_MIN: usize = 256;

pub struct TextSheet<'a> {
    text: Cow<'a, str>,
    pub delimiter: u8,
}

impl<'a> TextSheet<'a> {
    /// Decodes `bytes`, and takes the delimiter that gives the earliest header.
    pub fn open(bytes: &'a [u8], mut search: HeaderSearch) -> Result<(Self, Layout), Problem> {
        // Undecodable bytes become U+FFFD, which is an error only in the cells that are used.
        let (text, ..) = encoding_rs::UTF_8.decode(bytes);
        let find_layout = |delimiter| {
            let mut reader = RowReader::new(&text, delimiter);
            search.restart();
            loop {
                if let ControlFlow::Break(layout) = search.visit_row(&reader.read_row()?) {
                    return Some((delimiter, layout?));
                }
            }
        };
        let (delimiter, layout) = (DELIMITERS.into_iter().filter_map(find_layout))
            .min_by_key(|(_, layout)| layout.header_line)
            .ok_or_else(|| search.create_problem())?;
        if let Some(offset) = find_binary_data(&text) {
            let message = "the file has zero bytes or other binary data, so it is damaged and \
                           rows may be missing; export or copy it again";
            let line = count_line_ends(&text.as_bytes()[..offset]) + 1;
            return Err(Problem::for_line(line, message.into()));
        }
        Ok((Self { text, delimiter }, layout))
    }

    pub fn count_lines(&self) -> usize {
        count_line_ends(self.text.as_bytes()) as usize + 1
    }

    pub fn visit_rows(
        &self,
        mut visit_row: impl FnMut(SheetRow) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let mut reader = RowReader::new(&self.text, self.delimiter);
        while let Some(row) = reader.read_row() {
            visit_row(row)?;
        }
        ControlFlow::Continue(())
    }
}

/// Adds each record's line number and source text to what the CSV parser returns.
struct RowReader<'a> {
    text: &'a str,
    delimiter: u8,
    reader: csv::Reader<&'a [u8]>,
    cells: StringRecord,
    /// The line and the byte offset at which the previous record starts.
    line: u64,
    line_offset: usize,
}

impl<'a> RowReader<'a> {
    fn new(text: &'a str, delimiter: u8) -> Self {
        let reader = (csv::ReaderBuilder::new().has_headers(false).flexible(true))
            .delimiter(delimiter)
            .from_reader(text.as_bytes());
        Self { text, delimiter, reader, cells: StringRecord::new(), line: 1, line_offset: 0 }
    }

    fn read_row(&mut self) -> Option<SheetRow<'_>> {
        let previous_end = self.reader.position().byte() as usize;
        let result = self.reader.read_record(&mut self.cells);
        result.expect("a flexible reader accepts any UTF-8 text").then_some(())?;
        let end = self.reader.position().byte() as usize;
        let source = self.text[previous_end..end].trim_start_matches(['\r', '\n']);
        let start = end - source.len();
        self.line += count_line_ends(&self.text.as_bytes()[self.line_offset..start]);
        self.line_offset = start;
        let origin = Origin::Text { source, delimiter: self.delimiter };
        Some(SheetRow { line: self.line, cells: &self.cells, origin })
    }
}

/// Parses one line that has no line break.
pub fn split_line(line: &str, delimiter: u8) -> Vec<String> {
    if !line.contains('"') {
        return line.split(char::from(delimiter)).map(String::from).collect();
    }
    let mut reader = RowReader::new(line, delimiter);
    reader.read_row().map_or_else(Vec::new, |row| row.cells.iter().map(String::from).collect())
}

/// Whether a quote at the start of a cell of the record `source` covers a delimiter or a line
/// break, and is not closed at the end of a cell. The CSV parser accepts that silently.
pub fn has_unclosed_quote(source: &str, delimiter: u8) -> bool {
    let separators = [char::from(delimiter), '\r', '\n'];
    let mut rest = source;
    loop {
        if let Some(quoted) = rest.strip_prefix('"') {
            let mut end = 0;
            while let Some(offset) = quoted[end..].find('"') {
                end += offset + 1;
                if !quoted[end..].starts_with('"') {
                    break;
                }
                end += 1;
            }
            let is_closed = quoted[..end].matches('"').count() % 2 == 1;
            let (content, after) = if is_closed { quoted.split_at(end) } else { (quoted, "") };
            let is_cell_end = after
                .trim_start_matches(' ')
                .chars()
                .take(1)
                .all(|next| separators.contains(&next));
            if !(is_closed && is_cell_end) && content.contains(separators) {
                return true;
            }
            rest = after;
        }
        let Some((_, next_cell)) = rest.split_once(separators[0]) else { return false };
        rest = next_cell;
    }
}

/// Returns the offset of a block that was zeroed, erased or overwritten. Within an ignored column,
/// it would join the start of one row with the end of another.
fn find_binary_data(text: &str) -> Option<usize> {
    // Programs write the other control characters as line breaks, page breaks or separators.
    let is_binary = |byte| matches!(byte, 0x00..=0x08 | 0x0E..=0x19);
    let find_run = |character: &str| text.find(&character.repeat(ERASED_CHARS_MIN));
    text.bytes()
        .position(is_binary)
        .or_else(|| ["\u{FFFD}", "\u{FFFF}"].into_iter().find_map(find_run))
}

/// Counts LF, CRLF and a lone CR as one line end each.
fn count_line_ends(bytes: &[u8]) -> u64 {
    let is_line_end = |(index, &byte): (usize, &u8)| {
        byte == b'\n' || (byte == b'\r' && bytes.get(index + 1) != Some(&b'\n'))
    };
    bytes.iter().enumerate().filter(|&entry| is_line_end(entry)).count() as u64
}
