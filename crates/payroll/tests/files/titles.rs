//! Rows above the header whose payee cell could name an account.

use bursa_payroll::read_rows;

use crate::OPTIONS;

/// Whether the file is refused, at once or if the payee of `title` exists.
fn is_title_checked(title: &str) -> bool {
    let text = format!("{title}\nreference,account,amount\nE1,7,1250.50\nE2,8,980.00\n");
    read_rows(text.as_bytes(), &OPTIONS).map_or(true, |file| !file.skipped_payees.is_empty())
}

#[test]
fn a_period_or_a_page_number_is_no_amount() {
    for cell in ["FY27", "FY2027", "FY26/27", "Q1", "Q1 FY27", "Week 4", "Page 1 of 1", "page 1/2"]
    {
        assert!(!is_title_checked(&format!("Department,4,{cell}")), "{cell}");
    }
}

#[test]
fn any_other_number_could_be_an_amount() {
    for cell in
        ["25*", "2050*", "25 net", "ca. 25", "Bonus 50", "USD25", "R100", "Q1 1500", "Q1.50"]
    {
        assert!(is_title_checked(&format!("Department,4,{cell}")), "{cell}");
    }
}

/// The row is byte for byte a title such as `Department,4`, which must be accepted.
#[test]
#[should_panic(expected = "a payee without an amount is skipped as a title")]
fn known_issue_a_payee_without_an_amount_above_the_header_is_skipped() {
    assert!(is_title_checked("Ann Lee,4,"), "a payee without an amount is skipped as a title");
}

#[test]
#[should_panic(expected = "the amount P12 is skipped as a period code")]
fn known_issue_an_amount_that_equals_a_period_code_is_skipped() {
    assert!(is_title_checked("Ann Lee,4,P12"), "the amount P12 is skipped as a period code");
}

#[test]
fn a_number_after_currency_letters_could_be_an_amount() {
    let cells = "R50|R5|K5,000|K5,500|K5,000.00|R25 000|R25 500|RM80|P14|R50-00|R2050|R 2050|\
                 Rs. 2050|kr 2050,00|Q50|Q2,000|Q1.00|W5 000";
    let is_skipped = |cell: &&str| !is_title_checked(&format!("Ann Lee,4,\"{cell}\""));
    assert_eq!(Vec::from_iter(cells.split('|').filter(is_skipped)), [""; 0], "skipped as titles");
}

#[test]
fn a_period_code_or_a_version_is_no_amount() {
    let cells = "FY2026|FY 2026|CY2027|Y2027|Q4|Q1/27|Q1 2027|H2|T3|S1|W52|CW12|KW 2027|PP26|P01|P12|\
                 M09|V2|V1.0|Version 1.0|Mai 2027|28 May 2027|Payroll 2027";
    let is_checked = |cell: &&str| is_title_checked(&format!("Department,4,{cell}"));
    assert_eq!(Vec::from_iter(cells.split('|').filter(is_checked)), [""; 0], "taken for amounts");
    for title in ["Payroll,Q1", "FY2026", "Payroll,P12", "Payroll,January,R50"] {
        assert!(!is_title_checked(title), "{title}");
    }
}
