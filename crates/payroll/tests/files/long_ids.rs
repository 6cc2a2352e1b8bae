//! Account ids of 16 digits, of which a spreadsheet keeps 15.

use bursa_payroll::FileOptions;
use rust_xlsxwriter::Worksheet;

use crate::xlsx::{create_format, save_workbook};
use crate::{OPTIONS, assert_refused, read_payments};

const FIRST_ID: u64 = 4_521_191_813_414_912;

/// The ids are even and far apart, and the first `rounded_count` have lost their last digit.
fn create_file(row_count: u64, rounded_count: u64) -> String {
    let rows = (0..row_count).map(|index| {
        let id = FIRST_ID + 64 * index;
        format!("E{index},{},10.00\n", if index < rounded_count { id / 10 * 10 } else { id })
    });
    format!("reference,account,amount\n{}", String::from_iter(rows))
}

#[test]
fn a_file_in_which_too_many_ids_end_with_0_is_refused() {
    for (row_count, rounded_count) in [(1, 1), (2, 1), (3, 2), (20, 10), (100, 25), (10_000, 300)] {
        let text = create_file(row_count, rounded_count);
        assert_refused(&text, "line 2", "may have rounded");
        assert!(read_payments(&text, &FileOptions { trusts_columns: true, ..OPTIONS }).is_ok());
    }
}

#[test]
fn a_file_in_which_every_fifth_id_ends_with_0_is_read() {
    for row_count in [1, 3, 10, 100, 10_000] {
        let payments = read_payments(create_file(row_count, 0), &OPTIONS).unwrap();
        assert_eq!(payments.len() as u64, row_count);
    }
}

#[test]
fn a_workbook_must_store_a_long_id_as_text() {
    for code in ["General", "0"] {
        let mut sheet = Worksheet::new();
        sheet.set_column_width(1, 30).unwrap();
        sheet.write_row(0, 0, ["reference", "account", "amount"]).unwrap();
        sheet.write_row(1, 0, ["a", &FIRST_ID.to_string(), "10"]).unwrap();
        sheet.write_row(2, 0, ["b", "", "10"]).unwrap();
        sheet.write_with_format(2, 1, (FIRST_ID + 1) as f64, &create_format(code)).unwrap();
        assert_refused(save_workbook([sheet]), "line 3", "E+15");
    }
}
