use std::io::{self, Cursor, Write};

use bursa_payroll::{DecimalSeparator, FileOptions};
use rust_xlsxwriter::{Format, Formula, Workbook, Worksheet, XlsxError};
use zip::write::SimpleFileOptions;

use crate::{OPTIONS, assert_refused, read_amounts, read_payments};

/// Has a title, the header in row 3, and payments in rows 4 and 5.
fn create_worksheet() -> Result<Worksheet, XlsxError> {
    let mut sheet = Worksheet::new();
    sheet.write(0, 0, "Payroll, January")?;
    sheet.write_row(2, 1, ["Reference", "External ID", "Amount", "Hours"])?;
    sheet.write_row(3, 1, ["E-1", "00123"])?.write_row(3, 3, [0.1 + 0.2, 40.0])?;
    sheet.write_row(4, 1, [2, 77, 1500, 40])?;
    Ok(sheet)
}

fn save_workbook(sheets: impl IntoIterator<Item = Worksheet>) -> Vec<u8> {
    let mut workbook = Workbook::new();
    sheets.into_iter().for_each(|sheet| workbook.push_worksheet(sheet));
    workbook.save_to_buffer().unwrap()
}

fn edit_workbook(edit: impl Fn(&mut Worksheet) -> Result<&mut Worksheet, XlsxError>) -> Vec<u8> {
    let mut sheet = create_worksheet().unwrap();
    edit(&mut sheet).unwrap();
    save_workbook([sheet])
}

fn create_format(code: &str) -> Format {
    Format::new().set_num_format(code)
}

#[test]
fn numbers_are_read_by_value_in_any_locale() {
    let formula = Formula::new("=D5*2").set_result("3000");
    let bytes = edit_workbook(|sheet| {
        sheet.write_row(6, 1, ["E-3", "e3"])?;
        sheet.write_with_format(6, 3, formula.clone(), &create_format("#,##0.00 [$€-407]"))
    });
    for decimal_separator in [None, Some(DecimalSeparator::Comma)] {
        assert_eq!(
            read_payments(&bytes, &FileOptions { decimal_separator, ..OPTIONS }),
            Ok(vec![("00123".into(), 30), ("77".into(), 150_000), ("e3".into(), 300_000)])
        );
    }
}

#[test]
fn a_cell_that_does_not_show_its_value_is_refused_with_its_row() {
    let cases = [
        (3, 1000.0 / 3.0, "0.00", "decimal places"),
        (3, 0.05, "0%", "not a plain decimal"),
        (3, 46_000.0, "yyyy-mm-dd", "amount \"2025-12-09\""),
        (1, 46_000.0, "d-mmm", "looks like a date"),
        (2, 1_234_567_890_123_456.0, "0", "scientific notation"),
        (9, 1.0, "0", "give every column a name"),
    ];
    for (column, number, code, cause) in cases {
        let format = create_format(code);
        let bytes = edit_workbook(|sheet| sheet.write_with_format(4, column, number, &format));
        assert_refused(bytes, "line 5", cause);
    }
    let two_currencies = edit_workbook(|sheet| {
        sheet.write_with_format(3, 3, 5, &create_format("\"$\"0.00"))?;
        sheet.write_with_format(4, 3, 5, &create_format("[$¥-411]0"))
    });
    assert_refused(two_currencies, "line 5", "is in ¥");
}

#[test]
fn no_row_is_skipped_or_paid_unseen() {
    assert_refused(edit_workbook(|sheet| sheet.set_row_hidden(3)), "line 4", "hidden");
    assert_refused(edit_workbook(|sheet| sheet.write_row(1, 1, [3, 9, 50])), "line 2", "above");
    let mut uncalculated = zip::ZipWriter::new(Cursor::new(Vec::new()));
    let bytes = edit_workbook(|sheet| sheet.write_row(5, 1, [0; 3].map(|_| Formula::new("=Z1"))));
    let mut archive = zip::ZipArchive::new(Cursor::new(bytes)).unwrap();
    for index in 0..archive.len() {
        let part = archive.by_index(index).unwrap();
        uncalculated.start_file(part.name().unwrap(), SimpleFileOptions::default()).unwrap();
        let xml = io::read_to_string(part).unwrap().replace("</f><v>0</v>", "</f><v/>");
        uncalculated.write_all(xml.as_bytes()).unwrap();
    }
    let uncalculated = uncalculated.finish().unwrap().into_inner();
    assert_refused(uncalculated, "line 6", "without a saved result");
}

#[test]
fn a_second_sheet_that_could_hold_payments_needs_a_choice() {
    let add_sheet = |cells: [&str; 3]| {
        let mut sheet = Worksheet::new();
        sheet.set_name("R&D").unwrap().write_row(0, 1, cells).unwrap().set_row_hidden(3).unwrap();
        save_workbook([sheet, create_worksheet().unwrap()])
    };
    let expected = Ok(vec![30, 150_000]);
    assert_eq!(read_amounts(add_sheet(["Approved", "by", "Ann"]), &OPTIONS), expected);
    for cells in [["reference", "account", "amount"], ["E-9", "e9", "90"]] {
        let bytes = add_sheet(cells);
        assert_refused(&bytes, "the sheets", "--sheet");
        let read_sheet =
            |name| read_amounts(&bytes, &FileOptions { sheet_name: Some(name), ..OPTIONS });
        assert_eq!(read_sheet("Sheet2"), expected);
        assert!(read_sheet("March").unwrap_err().contains("not among the sheets"));
    }
}

#[test]
fn a_truncated_or_legacy_workbook_is_refused() {
    let bytes = edit_workbook(|sheet| Ok(sheet));
    for bytes in [&bytes[..bytes.len() / 2], b"\xD0\xCF\x11\xE0\xA1\xB1\x1A\xE1"] {
        assert_refused(bytes, "cannot read the workbook", "save it as .xlsx");
    }
}
