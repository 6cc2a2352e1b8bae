//! Small workbooks that expand to more than the limits.

use std::io::{self, Cursor, Write};

use rust_xlsxwriter::Worksheet;
use zip::write::SimpleFileOptions;
use zip::{ZipArchive, ZipWriter};

use crate::xlsx::save_workbook;
use crate::{OPTIONS, assert_refused, read_amounts};

/// Inserts `count` copies of `xml` before `marker`. The sizes are in data descriptors.
fn create_workbook(note: &str, marker: &str, xml: &str, count: usize) -> Vec<u8> {
    let mut sheet = Worksheet::new();
    sheet.write_row(0, 0, ["reference", "account", "amount", "note"]).unwrap();
    sheet.write_row(1, 0, [1, 2, 3]).unwrap().write(1, 3, note).unwrap();
    let mut archive = ZipArchive::new(Cursor::new(save_workbook([sheet]))).unwrap();
    let mut writer = ZipWriter::new_stream(Vec::new());
    let options = SimpleFileOptions::default().compression_level(Some(1));
    for index in 0..archive.len() {
        let part = archive.by_index(index).unwrap();
        writer.start_file(part.name().unwrap(), options).unwrap();
        let text = io::read_to_string(part).unwrap();
        let (before, after) = text.split_at(text.find(marker).unwrap_or(text.len()));
        writer.write_all(before.as_bytes()).unwrap();
        let chunk = xml.repeat(if after.is_empty() { 0 } else { 1000 });
        (0..count / 1000).for_each(|_| writer.write_all(chunk.as_bytes()).unwrap());
        writer.write_all(after.as_bytes()).unwrap();
    }
    writer.finish().unwrap().into_inner()
}

#[test]
fn a_workbook_past_a_limit_is_refused() {
    let cases = [
        ("</sheetData>", "<row><c><v>1</v></c></row>", 1_100_000, "1,048,576 rows"),
        ("</row>", "<c><v>1</v></c>", 17_000, "16,384 columns"),
        ("</sheetData>", r#"<row><c r="XFD"><v>1</v></c></row>"#, 40_000, "512 MiB"),
        ("</sheetData>", r#"<row><c t="s"><v>4</v></c></row>"#, 20_000, "512 MiB"),
        ("</sst>", "<si/>", 16_000_000, "512 MiB"),
        ("</cellXfs>", "<xf/>", 3_000_000, "512 MiB"),
        ("</t>", "long text ", 500_000, "4 MiB"),
        ("</sheetData>", "<a>", 1000, "100 levels"),
        ("</sheetData>", &" ".repeat(1000), 1_100_000, "more than 1 GiB"),
    ];
    for (marker, xml, count, cause) in cases {
        let bytes = create_workbook(&"x".repeat(30_000), marker, xml, count);
        assert_refused(bytes, "the workbook is too large", cause);
    }
    let streamed = create_workbook("x", "</sheetData>", "<row/>", 1000);
    assert_eq!(read_amounts(streamed, &OPTIONS), Ok(vec![300]));
}

#[test]
fn the_list_of_problems_is_bounded() {
    let text = format!("reference,account,amount\n{}", "E-1,5,x\n".repeat(200_000));
    let message = read_amounts(text, &OPTIONS).unwrap_err();
    assert_eq!(message.lines().count(), 100_001);
    assert!(message.ends_with("the rest was not read"));
}
