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

#[test]
fn a_year_does_not_hide_an_amount_in_its_cell() {
    let is_cell_checked = |cell: &&str| is_title_checked(&format!("Ann Lee,4,\"{cell}\""));
    let amounts = "2050.75 (see note)|net 2050.75|net 2050,00|1800+2050|1500 (May 2027)|\
                   net 175.50 for 2027|May 2027: 1,050";
    let skipped = Vec::from_iter(amounts.split('|').filter(|cell| !is_cell_checked(cell)));
    assert_eq!(skipped, [""; 0], "skipped as titles");
    let periods = "Payroll 2027.01|Payroll 2027.13|Payroll 01.2027|Payroll 2026/2027|\
                   Payroll 2026-27|January 28,2027|Signed on 28.01.2027.|Paid 2027.01.28|\
                   15.01.-28.01.2027|2027-01-28 14.30|2027-01-28T14:30:59.123+0100|Week 52 2027";
    let checked = Vec::from_iter(periods.split('|').filter(is_cell_checked));
    assert_eq!(checked, [""; 0], "taken for amounts");
}

/// `Bonus 2027` and `Payroll 2027.10` are titles of the same form.
#[test]
#[should_panic(expected = "an amount that resembles a year is skipped as a title")]
fn known_issue_an_amount_that_resembles_a_year_above_the_header_is_skipped() {
    let is_cell_checked = |cell| is_title_checked(&format!("Ann Lee,4,{cell}"));
    assert!(
        ["Bonus 2050", "2050 per month", "net 2050.10", "50 in May 2027"]
            .into_iter()
            .any(is_cell_checked),
        "an amount that resembles a year is skipped as a title"
    );
}

#[test]
#[should_panic(expected = "amounts beside a year are skipped as titles")]
fn known_issue_an_amount_of_another_form_beside_a_year_is_skipped() {
    let cells = "12 000 kr (mai 2027)|5'000.00 (Mai 2027)|1500.500 (May 2027)|May 2027-1500|\
                 20251 (May 2027)";
    let is_cell_checked = |cell| is_title_checked(&format!("Ann Lee,4,{cell}"));
    assert!(cells.split('|').any(is_cell_checked), "amounts beside a year are skipped as titles");
}

#[test]
#[should_panic(expected = "periods and times are taken for amounts")]
fn known_issue_a_period_or_a_time_of_another_form_is_taken_for_an_amount() {
    let cells = "Payroll 2027.14|Week 2027.52|2027-01-28 14:30:00,123|28 Jan 2027 1430|\
                 Thu Jan 28 2027 14:30:00 GMT+1000";
    let is_cell_checked = |cell| is_title_checked(&format!("Department,4,\"{cell}\""));
    assert!(!cells.split('|').all(is_cell_checked), "periods and times are taken for amounts");
}
