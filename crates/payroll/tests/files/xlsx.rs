//! Builds workbooks, also with XML that `rust_xlsxwriter` does not write.

use std::io::{self, Cursor, Write};

use rust_xlsxwriter::{Format, Workbook, Worksheet};
use zip::write::SimpleFileOptions;
use zip::{CompressionMethod, ZipArchive, ZipWriter};

/// With this attribute, a library tells the spreadsheet that it has not calculated the formulas.
pub const STALE_FLAG: &str = r#" fullCalcOnLoad="1""#;

pub fn save_workbook(sheets: impl IntoIterator<Item = Worksheet>) -> Vec<u8> {
    let mut workbook = Workbook::new();
    sheets.into_iter().for_each(|sheet| workbook.push_worksheet(sheet));
    workbook.save_to_buffer().unwrap()
}

pub fn create_format(code: &str) -> Format {
    Format::new().set_num_format(code)
}

/// Replaces `old`, which must occur, in every part.
#[track_caller]
pub fn replace_xml(bytes: &[u8], old: &str, new: &str) -> Vec<u8> {
    let mut archive = ZipArchive::new(Cursor::new(bytes)).unwrap();
    let mut writer = ZipWriter::new(Cursor::new(Vec::new()));
    let options = SimpleFileOptions::default().compression_method(CompressionMethod::Stored);
    let mut is_found = false;
    for index in 0..archive.len() {
        let part = archive.by_index(index).unwrap();
        writer.start_file(part.name().unwrap(), options).unwrap();
        let xml = io::read_to_string(part).unwrap();
        is_found |= xml.contains(old);
        writer.write_all(xml.replace(old, new).as_bytes()).unwrap();
    }
    assert!(is_found, "no part contains {old}");
    writer.finish().unwrap().into_inner()
}
