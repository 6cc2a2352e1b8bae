//! What shows that a file is complete, and the damage that is refused without such proof.

use bursa_payroll::{FileOptions, Payee, read_rows};

use crate::{OPTIONS, assert_refused, read_amounts};

const STRICT: FileOptions = FileOptions { requires_total: true, ..OPTIONS };
const TABLE: &str = "reference,account,amount\nE1,3,2500\nE2,4,950\nE3,5,1800\n";

#[test]
fn a_file_needs_an_expected_total_or_a_total_row() {
    let expected = Ok(vec![250_000, 95_000, 180_000]);
    assert_eq!(
        read_amounts(TABLE, &FileOptions { expected_total: Some(525_000), ..STRICT }),
        expected
    );
    for row in ["Total,,5250", ",,5250", "Grand total (EUR):,,5250.00", ",Summe,5250"] {
        assert_eq!(read_amounts(format!("{TABLE}{row}\n"), &STRICT), expected, "{row}");
    }
    assert_eq!(read_amounts(format!("Total,,5250\n{TABLE}"), &STRICT), expected);
    for rows in ["", "Subtotal,,5250\n", "Total Sales,,5250\n", "Sales,,5250\n", "Total,,\n"] {
        let message = read_amounts(format!("{TABLE}{rows}"), &STRICT).unwrap_err();
        assert!(message.contains("3 rows to pay, with a total of 5250.00"), "{rows}: {message}");
    }
}

#[test]
fn no_part_of_a_file_with_a_total_row_is_paid() {
    let files = [
        format!("{TABLE}Subtotal,,5250\nE4,6,50\nSubtotal,,50\nTotal,,5300\n"),
        format!("Total,,5300\n{TABLE}E4,6,50\n"),
        "amount,reference,account\n1000,E1,3\n1500,E2,4\n2500,E3,5\n300,E4,6\n5300,Total,\n".into(),
    ];
    for text in files {
        assert!(read_amounts(&text, &STRICT).is_ok(), "{text}");
        for length in 0..text.len() {
            let total = read_amounts(&text[..length], &STRICT).map(|it| it.iter().sum::<u64>());
            assert_eq!(total.unwrap_or(530_000), 530_000, "{}", &text[..length]);
        }
    }
}

#[test]
fn a_file_that_shows_its_cut_is_refused_without_a_total() {
    assert_refused(TABLE.trim_end_matches("00\n"), "line 4", "may be cut off");
    assert_refused(format!("Total,,5300\n{TABLE}"), "line 1", "the payments sum to 5250.00");
}

#[test]
fn no_total_confirms_a_payee_that_ends_the_file() {
    let options = FileOptions { expected_total: Some(600), expected_row_count: Some(3), ..STRICT };
    let files = [
        ("reference,amount,account\nE1,1,998\nE2,2,1001\nE3,3,", "1234"),
        ("reference,amount,account\nE1,1,998\nE2,2,999\nE3,3,", "1000"),
        ("reference,amount,external_id\nE1,1,bo\nE2,2,cy\nE3,3,", "anna"),
        ("reference,amount,external_id,account\nE1,1,bo,\nE2,2,cy,\nE3,3,", "anna,"),
        ("reference,amount,external_id,account\nE1,1,bo,\nE2,2,cy,\nE3,3,cash,", "12"),
    ];
    for (start, payee) in files {
        for length in 1..=payee.len() {
            let text = format!("{start}{}", &payee[..length]);
            let message = read_amounts(&text, &options).expect_err(&text);
            assert!(message.contains("may be cut off") && message.contains("add a line break"));
        }
        assert_eq!(read_amounts(format!("{start}{payee}\n"), &options), Ok(vec![100, 200, 300]));
    }
    for row in ["E1,6,,\"12\"", "E1,6,anna,12\n"] {
        let text = format!("reference,amount,external_id,account\n{row}");
        assert_eq!(read_amounts(text, &OPTIONS), Ok(vec![600]));
    }
}

#[test]
fn a_block_of_binary_data_is_refused_in_an_ignored_column() {
    for block in [vec![0; 4096], vec![0xFF; 512], b"\x7FELF\x02\x01".into()] {
        let start = b"reference,account,name,amount\nE1,3,Ann,1.00\nE2,4,Bo";
        assert_refused([start, &block[..], b"ee,9.00\n"].concat(), "line 3", "binary data");
    }
}

#[test]
fn a_second_installment_without_its_payee_is_not_a_subtotal() {
    let text = "reference,account,amount\nE1,3,1250\n,,1250\nE2,4,1550\n,,1550\n";
    assert_refused(text, "line 3", "has no account");
}

#[test]
fn the_payee_of_a_zero_amount_is_checked() {
    let text = format!("E0,2,0\n{TABLE}E4,6,0\nE5,7,-\n");
    let options = FileOptions { skipped_lines: &[1], ..OPTIONS };
    let payees = read_rows(text.as_bytes(), &options).unwrap().skipped_payees;
    assert_eq!(payees, [(6, Payee::Account(6)), (7, Payee::Account(7))]);
}

#[test]
fn a_long_external_id_with_15_significant_digits_is_refused() {
    let create_file = |id| format!("reference,external_id,amount\nE1,{id},5.00\n");
    assert_refused(create_file("110101199003077000"), "line 2", "may have rounded");
    assert_eq!(read_amounts(create_file("110101199003077010"), &OPTIONS), Ok(vec![500]));
}
