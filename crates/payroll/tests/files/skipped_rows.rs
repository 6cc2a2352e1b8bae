//! Which rows the ledger must check before they are skipped, and `--skip-line`.

use bursa_payroll::SkipReason::{ControlTotal, NoAmount, SkipLine, Title};
use bursa_payroll::{FileOptions, Payee, PayrollFile, SkipReason, read_rows};

use crate::workbook::edit_workbook;
use crate::{OPTIONS, read_amounts};

const TABLE: &str = "reference,account,amount\nE1,7,1250.50\nE2,8,980.00\n";

fn list_reasons(file: &PayrollFile) -> Vec<(u64, SkipReason)> {
    file.skipped_rows.iter().map(|row| (row.line, row.reason)).collect()
}

#[test]
fn the_payee_of_a_title_is_checked_whatever_its_amount_cell_holds() {
    let cells = "|TBD|P12|Q1|FY27|Page 1 of 1|25*|Bonus 50|R50|K5,000|R25 000|Bonus 2050|\
                 2050 per month|net 2050.10|50 in May 2027|12 000 kr (mai 2027)|\
                 5'000.00 (Mai 2027)|1500.500 (May 2027)|May 2027-1500|20251 (May 2027)|\
                 2027-01-28|Payroll 2027.14|28 Jan 2027 1430|Thu Jan 28 2027 14:30:00 GMT+1000";
    for cell in cells.split('|') {
        let text = format!("Ann Lee,4,\"{cell}\"\n{TABLE}");
        let file = read_rows(text.as_bytes(), &OPTIONS).expect(cell);
        assert_eq!(file.skipped_payees, [(1, Payee::Account(4))], "{cell}");
        assert_eq!(list_reasons(&file), [(1, Title)], "{cell}");

        let file = read_rows(text.as_bytes(), &FileOptions { skipped_lines: &[1], ..OPTIONS });
        let file = file.expect(cell);
        assert_eq!((list_reasons(&file), file.skipped_payees), (vec![(1, SkipLine)], vec![]));
    }
}

#[test]
fn every_row_that_is_not_blank_is_paid_or_listed() {
    let text = format!("Acme Ltd\n,,\nTotal,2,2230.50\nTotal,2,2230.51\n{TABLE}\nApproved by,4\n");
    let file = read_rows(text.as_bytes(), &OPTIONS).unwrap();
    assert_eq!(list_reasons(&file), [(1, Title), (3, ControlTotal), (4, Title), (9, NoAmount)]);
    assert_eq!(file.skipped_payees, [(9, Payee::Account(4)), (4, Payee::Account(2))]);
}

#[test]
fn skip_line_accepts_a_row_that_is_otherwise_refused() {
    let rows =
        ["E3,9,TBD", "Total,2,2230.50", "a,b,c,d,e", "reference,account,amount", "E3;9;1.00"];
    let files = rows.map(|row| (format!("{TABLE}{row}\n"), 4));
    for (text, line) in files.into_iter().chain([(format!("Department,4,50\n{TABLE}"), 1)]) {
        assert!(read_amounts(&text, &OPTIONS).is_err(), "{text}");
        let options = FileOptions { skipped_lines: &[line], ..OPTIONS };
        assert_eq!(read_amounts(&text, &options), Ok(vec![125_050, 98_000]), "{text}");
        assert_eq!(
            list_reasons(&read_rows(text.as_bytes(), &options).unwrap()),
            [(line, SkipLine)]
        );
    }
}

#[test]
fn skip_line_drops_a_payment_only_with_the_total_of_the_others() {
    let hidden_row = edit_workbook(|sheet| sheet.set_row_hidden(4));
    for (bytes, line, total) in [(TABLE.as_bytes(), 3, 125_050), (&hidden_row, 5, 30)] {
        let options = FileOptions { skipped_lines: &[line], ..OPTIONS };
        assert!(read_amounts(bytes, &options).unwrap_err().contains("is a valid payment"));
        let read =
            |total| read_amounts(bytes, &FileOptions { expected_total: Some(total), ..options });
        assert_eq!(read(total), Ok(vec![total]));
        assert!(read(total + 1).unwrap_err().contains("was expected"));
    }
}

#[test]
fn skip_line_must_name_exactly_one_row() {
    let read = |text: &str, line| {
        read_amounts(text, &FileOptions { skipped_lines: &[line], ..OPTIONS }).unwrap_err()
    };
    for line in [0, 1, 4, 99] {
        assert!(read(&format!("{TABLE}\n"), line).contains("no row starts"), "line {line}");
    }
    assert!(read(&format!("{TABLE}\"Sales\nE3,9,1.00\n"), 4).contains("quote is not closed"));
    assert!(read(&format!("{TABLE}\"Sales\nE3,9,1.00\nIT\"\n"), 4).contains("stray quotes"));
}
