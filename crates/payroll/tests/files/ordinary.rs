//! Files as a finance department keeps them: other headers, totals, headings and footers.

use bursa_payroll::SkipReason::{ControlTotal, NoAmount, ZeroAmount};
use bursa_payroll::{ColumnHeader, FileOptions, SkipReason, read_rows};
use bursa_protocol::Amount;

use crate::{OPTIONS, assert_refused, read_amounts, read_payments};

const HEADER: &str = "reference,external_id,amount,note";
const PAYMENTS: &str = "E-1,e1,100.00\nE-2,e2,250.50";

fn read_with_headers(text: &str, flags: &[&str]) -> Result<Vec<(String, Amount)>, String> {
    let headers =
        flags.iter().map(|flag| flag.parse()).collect::<Result<Vec<ColumnHeader>, _>>()?;
    read_payments(text, &FileOptions { column_headers: &headers, ..OPTIONS })
}

#[track_caller]
fn assert_skipped(text: &str, expected: &[(u64, SkipReason)]) {
    assert_eq!(read_amounts(text, &OPTIONS), Ok(vec![10_000, 25_050]), "{text}");
    let skipped_rows = read_rows(text.as_bytes(), &OPTIONS).unwrap().skipped_rows;
    assert_eq!(Vec::from_iter(skipped_rows.iter().map(|row| (row.line, row.reason))), expected);
}

#[test]
fn other_headers_are_suggested_and_can_be_named() {
    let text =
        "Acme Ltd;January\nEmployee No;Employee Name;Gross Pay;\"Net\nPay\"\ne1;Ann;9;7,50\n";
    let message = read_with_headers(text, &[]).unwrap_err();
    let flags = r#"--column reference="Employee No" --column external_id="Employee No" --column amount="Net Pay""#;
    assert!(message.contains("line 2 has") && message.ends_with(flags), "{message}");
    let flags = ["reference=Employee No", "external_id=employee no", "amount=Net Pay"];
    assert_eq!(read_with_headers(text, &flags), Ok(vec![("e1".into(), 750)]));

    let text = "reference,account,external_id,amount,Amount (EUR)\nE-1,DE02,e1,9.00,7.50\n";
    let flags = ["amount=Amount (EUR)", "account="];
    assert_eq!(read_with_headers(text, &flags), Ok(vec![("e1".into(), 750)]));
    let text = "reference,account,amount\nE-1,ann,7.50\n";
    assert_eq!(read_with_headers(text, &["external_id=account"]), Ok(vec![("ann".into(), 750)]));
}

#[test]
fn a_wrong_column_flag_is_refused() {
    let text = "reference,account,amount,Net,net,Pay (EUR)\nE-1,5,1.00,2.00,3.00,$4.00\n";
    let cases: [(&[&str], &str); 9] = [
        (&["amount=Net Pay"], "no header row"),
        (&["external_id=Staff"], "no header row"),
        (&["amount=Net"], "two net columns"),
        (&["amount=Pay (EUR)"], "is in $, but the header says EUR"),
        (&["amount=account"], "the same header"),
        (&["amount="], "needs a header"),
        (&["amount=a", "amount=b"], "given twice"),
        (&["salary=Net"], "expected COLUMN=HEADER"),
        (&["Net"], "expected COLUMN=HEADER"),
    ];
    for (flags, cause) in cases {
        let message = read_with_headers(text, flags).unwrap_err();
        assert!(message.contains(cause), "{flags:?}: {message}");
    }
}

#[test]
fn a_row_without_a_payee_is_a_control_total() {
    for label in [",", "Total,", "Grand total:,", ",Total", "Net payable,", "2 employees,"] {
        let text = format!("{HEADER}\n{PAYMENTS}\n{label},350.50\n");
        assert_skipped(&text, &[(4, ControlTotal)]);
        let cause = "it has 350.51 and the payments sum to 350.50";
        assert_refused(text.replace("350.50", "350.51"), "line 4", cause);
    }
    assert_skipped(&format!("{HEADER}\nTotal,,350.50\n{PAYMENTS}"), &[(2, ControlTotal)]);
    let sections = "E-1,e1,100\nSubtotal,,100\nE-2,e2,250.50\nIT total,,250.50\nTotal,,350.50";
    let text = format!("{HEADER}\n{sections}");
    assert_skipped(&text, &[(3, ControlTotal), (5, ControlTotal), (6, ControlTotal)]);
    assert_refused(text.replace("350.50", "250.50"), "line 6", "must be a total");
    assert_refused(format!("{HEADER}\nE-1,e1,1\nTotal,,1\nE-2,e2,2"), "line 3", "omits");
}

#[test]
fn a_payment_without_a_payee_is_not_a_total() {
    assert_refused(format!("{HEADER}\n{PAYMENTS}\nE-3,,350.50"), "line 4", "has no account");
    assert_refused(format!("{HEADER}\nann,ann,100\nbob,,100"), "line 3", "has no account");
    assert_refused(format!("{HEADER}\n{PAYMENTS}\nTotal,3,350.50"), "line 4", "marks a total row");
}

#[test]
fn headings_footers_and_rows_of_zero_pay_are_skipped_and_listed() {
    let cases = [
        ("Engineering", NoAmount),
        ("Cost centre 4100", NoAmount),
        (",Engineering", NoAmount),
        (",,,Engineering", NoAmount),
        ("Department,Sales", NoAmount),
        ("Cost centre:,4100", NoAmount),
        ("Approved by: Ann Smith", NoAmount),
        ("Approved by,Ann,2027-01-28", NoAmount),
        ("Approved by:,Ann Smith,Date:,28 January 2027", NoAmount),
        ("Approved by:,Ann Smith,,,Date:,2027-01-28", NoAmount),
        ("Signed on 28.01.2027.", NoAmount),
        ("Finance director,Ann Smith", NoAmount),
        (",,Page 1 of 1", NoAmount),
        (",-,$", NoAmount),
        ("E-3,,", NoAmount),
        (",#N/A,#N/A", NoAmount),
        ("E-3,e3,0", ZeroAmount),
        ("E-3,e3,$0.00,unpaid leave", ZeroAmount),
        ("E-3,e3, $-  ", ZeroAmount),
        ("0,0,0", ZeroAmount),
        (",,0.00", ZeroAmount),
    ];
    for (row, reason) in cases {
        assert_skipped(
            &format!("{HEADER}\n{row}\n{PAYMENTS}\n\n{row}\n"),
            &[(2, reason), (6, reason)],
        );
    }
    assert_refused(format!("{HEADER}\nE-1,e1,0\n"), "the file", "no rows to pay");
}

#[test]
fn a_row_that_could_be_a_payment_is_never_skipped() {
    let rows = [
        "E-3,e3,",
        "E-3,e3,TBD",
        "E-3,e3,2027-01-28",
        "E-3,e3,,100",
        "E-3,e3,0.001",
        "E-3,e3,0,50",
        "E-3,#N/A,#N/A",
        "Team 4,ann,#N/A",
        "DEPT 12 0007,e7,#REF!",
        "Team lead bonus,ann,",
        "Ann Lee,Ann Lee,####",
        "Ann Lee,#N/A,#N/A",
        "E-3",
        "ann,ann,",
        ",e3,",
        ",e3,100",
        ",E-3,e3,100",
        ",,,E-3;e3;100",
        "E-3 e3 100.00",
        "Bonus:,e3,about 100",
        "Approved by:,Ann,,,E-3,e3,100",
        "Approved by,Ann,100 euros",
    ];
    for row in rows {
        assert_refused(format!("{HEADER}\n{PAYMENTS}\n{row}"), "line 4", "");
    }
    for row in ["#N/A,#N/A,bob,#N/A", ",#N/A,bob,", "#REF!,,bob,", "Bob Ray,,Bob Ray,"] {
        let text = format!("reference,account,external_id,amount\nE-1,,e1,5.00\n{row}\n");
        assert_refused(text, "line 3", "");
    }
    let joined = format!("{HEADER},x,y\nE-1,e1,5\nE-2,e2,0,E-3,e3,100.00\n");
    assert_refused(joined, "line 3", "a second payment");
}

#[test]
fn the_header_of_a_second_table_is_not_a_heading() {
    let headers = [
        "reference,amount,account",
        "reference,account,,amount",
        "Department,Headcount,Budget",
        ",Days,Rate",
    ];
    for header in headers {
        let text = format!("reference,account,amount,note\nE-1,5,1.00\n{header}\nSales,7,900\n");
        assert_refused(text, "line 3", "");
    }
}

#[test]
fn one_currency_may_be_written_throughout() {
    let create_text = |first, second| format!("{HEADER}\nE-1,e1,{first}\nE-2,e2,{second}\n");
    for (first, second) in
        [("USD 100.00", "USD 250.50"), ("100 EUR", "€250.50"), ("kr 100", "250.50 kr.")]
    {
        assert_skipped(&create_text(first, second), &[]);
    }
    for (first, second) in [("$5", "5 €"), ("USD 5", "CAD 5"), ("$5", "R$5"), ("5 kr", "5 zł")] {
        assert_refused(create_text(first, second), "line 3: amount", "one currency");
    }
}

#[test]
fn another_encoding_is_named_as_the_cause() {
    for row in [&b"E-1,e1,\x80100.00,"[..], b"E-1,e1,1\xA0000.00,", b"E-1,e1,100.00,\xA3"] {
        let bytes = [b"reference,external_id,amount,currency\n", row].concat();
        assert_refused(bytes, "line 2", "Windows-1252; save it as CSV UTF-8");
    }
}
