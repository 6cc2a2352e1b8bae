//! Account ids of 16 digits, of which a spreadsheet keeps 15.

use bursa_payroll::FileOptions;
use rust_xlsxwriter::Worksheet;

use crate::xlsx::{create_format, save_workbook};
use crate::{OPTIONS, assert_refused, read_payments};

const FIRST_ID: u64 = 4_521_191_813_414_912;

/// 0.3.0 assigned such ids after a recovery whose clock was past 2055.
const FIRST_ASSET_ID: u64 = 1_100_000_000_000_001;

/// Returns a file of 1,000 rows, of which only that on line 502 has an id that ends with 0.
fn create_file(first_id: u64) -> String {
    let rows = (0..1000).map(|index| {
        let id = first_id + 10 * index;
        format!("E{index},{},10.00\n", if index == 500 { id / 10 * 10 } else { id })
    });
    format!("reference,account,amount\n{}", String::from_iter(rows))
}

#[test]
fn one_id_of_the_first_asset_that_may_be_rounded_is_refused() {
    let text = create_file(FIRST_ASSET_ID);
    assert_refused(&text, "line 502", "may have rounded");
    assert!(read_payments(&text, &FileOptions { trusts_columns: true, ..OPTIONS }).is_ok());
}

#[test]
fn an_id_that_rounding_cannot_turn_into_another_account_is_read() {
    for first_id in [FIRST_ID, 999_999_999_000_001] {
        assert_eq!(read_payments(create_file(first_id), &OPTIONS).unwrap().len(), 1000);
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
