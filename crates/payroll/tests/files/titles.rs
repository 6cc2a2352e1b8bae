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

/// `K5` and `R25` match the pattern of a code such as `Q1`, and the remaining digits are zeros.
#[test]
#[should_panic(expected = "a round amount is skipped as a title")]
fn known_issue_a_round_amount_with_a_currency_letter_above_the_header_is_skipped() {
    let is_cell_checked = |cell| is_title_checked(&format!("Ann Lee,4,\"{cell}\""));
    assert!(["K5,500", "R25 500", "K5,000.00"].into_iter().all(is_cell_checked));
    assert!(
        ["K5,000", "R25 000"].into_iter().any(is_cell_checked),
        "a round amount is skipped as a title"
    );
}
