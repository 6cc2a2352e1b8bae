//! Workbooks from XlsxWriter, openpyxl and LibreOffice. `create_workbooks.py` describes them.

use std::io::{Cursor, Read};

use bursa_payroll::{FileOptions, read_rows};

use crate::{OPTIONS, assert_needs_total, assert_refused, read_payments};

const WRITERS: [&str; 3] = ["xlsxwriter", "openpyxl", "libreoffice"];

fn read_workbook(writer: &str, case: &str) -> Vec<u8> {
    let mut archive = zip::ZipArchive::new(Cursor::new(include_bytes!("workbooks.zip"))).unwrap();
    let mut bytes = Vec::new();
    archive.by_name(&format!("{writer}/{case}.xlsx")).unwrap().read_to_end(&mut bytes).unwrap();
    bytes
}

#[track_caller]
fn assert_paid(bytes: &[u8], options: &FileOptions, skipped_lines: &[u64]) {
    let expected = vec![("e1".into(), 5010), ("e2".into(), 150_000)];
    assert_eq!(read_payments(bytes, options), Ok(expected));
    let skipped_rows = read_rows(bytes, options).unwrap().skipped_rows;
    assert_eq!(Vec::from_iter(skipped_rows.iter().map(|row| row.line)), skipped_lines);
}

#[test]
fn a_report_with_a_heading_a_total_and_a_footer_is_paid() {
    for writer in WRITERS {
        let bytes = read_workbook(writer, "report");
        // The accounting format makes 1500 wider than the standard column.
        assert_needs_total(&bytes, "line 5: cell C5", "too wide");
        let options = FileOptions { expected_total: Some(155_010), ..OPTIONS };
        assert_paid(&bytes, &options, &[1, 4, 6, 7, 9]);
    }
}

#[test]
fn formulas_are_paid_once_a_spreadsheet_has_calculated_them() {
    assert_refused(read_workbook("xlsxwriter", "formulas"), "line 3: cell C3", "out of date");
    assert_refused(
        read_workbook("openpyxl", "formulas"),
        "line 3: cell C3",
        "without a saved result",
    );
    assert_paid(&read_workbook("libreoffice", "formulas"), &OPTIONS, &[1, 5, 7]);
    assert_refused(read_workbook("libreoffice", "error"), "line 3: amount", "error value");
}

#[test]
fn what_a_person_does_not_see_is_refused_with_its_cell() {
    let cases = [
        ("hidden_column", "line 2: cell C2 is in a hidden column"),
        ("zero_width", "line 2: cell C2 is in a hidden column"),
        ("hidden_row", "line 4: cell A4 is in a row that is hidden"),
        ("hidden_sheet", r#"the header is on the hidden sheet "Payroll""#),
        ("merge", "line 4: cell C4 is covered"),
        ("struck", "line 4: cell C4 is struck through"),
        ("struck_run", "line 4: cell B4 is struck through"),
        ("struck_by_rule", "line 4: cell A4 has a conditional format"),
        ("white", "line 4: cell C4 is hidden by"),
        ("empty_format", "line 4: cell C4 is hidden by"),
        ("scaled", r#"line 4: cell C4 shows "1.5" but stores "1500""#),
        ("currencies", r#"line 4: amount "JPY 1500" is in JPY, but line 3 is in USD"#),
    ];
    for writer in WRITERS {
        for (case, start) in cases {
            let result = read_payments(read_workbook(writer, case), &OPTIONS);
            let is_expected = result.as_ref().is_err_and(|message| message.starts_with(start));
            assert!(is_expected, "{writer} {case}: {result:?}");
        }
    }
}
