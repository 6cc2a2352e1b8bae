//! Payroll and account files as text.

#![no_main]

use bursa_client::Currency;
use bursa_fuzz::{Edit, apply_edits};
use bursa_payroll::{FileOptions, read_account_rows, read_rows};

const FILES: [&str; 3] = [
    "January\nreference,external_id,amount,note\nE-1,007,\"2,500.00\",\"a\nb\"\nE-2,é,$3,\n",
    "\u{FEFF}Amount;Account;Reference\r\n1.234,50 €;1;A\r\n7;2;B\r\n",
    "reference\taccount\tamount\thours\n1\t5\t100\t40\n",
];

libfuzzer_sys::fuzz_target!(|input: (u8, u8, Vec<Edit>)| {
    let (file_index, decimals, edits) = input;
    let bytes = apply_edits(FILES[usize::from(file_index) % FILES.len()].as_bytes(), &edits);
    let options = FileOptions {
        currency: Currency { decimals: decimals % 9 },
        sheet_name: None,
        trusts_columns: false,
        decimal_separator: None,
        expected_row_count: None,
        expected_total: None,
    };
    match read_rows(&bytes, &options) {
        Ok(rows) => assert!(rows.iter().all(|row| row.amount > 0)),
        Err(problems) => assert!(!problems.is_empty()),
    }
    assert!(read_account_rows(&bytes, None).err().is_none_or(|problems| !problems.is_empty()));
});
