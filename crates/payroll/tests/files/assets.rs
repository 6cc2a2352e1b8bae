//! The checks that depend on the payer's asset and its decimals.

use bursa_client::Currency;
use bursa_payroll::{DecimalSeparator, FileOptions};
use bursa_protocol::Asset;

use crate::{OPTIONS, read_amounts};

fn create_labelled_files(code: &str) -> [String; 6] {
    [
        format!("reference,account,amount,currency\nE1,8,25,{code}\n"),
        format!("asset,reference,account,amount\n{code},E1,8,25\n"),
        format!("reference,account,amount,in\nE1,8,25,{code}\n"),
        format!("Amounts in {code}\nreference,account,amount\nE1,8,25\n"),
        format!("reference,account,amount\nE1,8,{code} 25\n"),
        format!("reference,account,amount\nE1,8,25\nTotal,,{code} 25\n"),
    ]
}

#[test]
fn a_file_in_another_asset_is_refused() {
    let assets = ["default", "EUR", "JPY", "BTC"].map(|code| Asset {
        code: code.into(),
        decimals: 2,
        fee_ceiling: 1,
    });
    let options = FileOptions { assets: &assets, expected_total: Some(2500), ..OPTIONS };
    let header = "amount=Amount (JPY)".parse().unwrap();
    let column_headers = &[header];
    for asset_code in ["default", "EUR", "BTC"] {
        let options = FileOptions { asset_code, ..options };
        for text in ["JPY", "¥"].into_iter().flat_map(create_labelled_files) {
            let message = read_amounts(&text, &options).expect_err(&text);
            assert!(message.contains(&format!("the payer's asset is {asset_code}")), "{message}");
        }
        let text = "reference,account,Amount (JPY)\nE1,8,25\n";
        let message = read_amounts(text, &FileOptions { column_headers, ..options }).unwrap_err();
        assert!(message.starts_with("line 1: the header"), "{message}");
    }
    let euro = FileOptions { asset_code: "EUR", ..options };
    for code in ["BTC", "USD", "$"] {
        for text in &create_labelled_files(code)[..5] {
            assert!(read_amounts(text, &euro).is_err(), "{text}");
        }
    }
    assert!(read_amounts(&create_labelled_files("Yen")[0], &euro).is_err());
    for text in ["EUR", "€"].into_iter().flat_map(create_labelled_files) {
        assert_eq!(read_amounts(&text, &euro), Ok(vec![2500]), "{text}");
    }
    let text = "reference,account,amount,name,asset_tag\nE1,8,25,RON,Laptop\n";
    assert_eq!(read_amounts(text, &euro), Ok(vec![2500]));
}

#[test]
fn a_total_or_a_note_in_another_currency_is_refused() {
    const HEADER: &str = "reference,account,amount\n";
    const ROWS: &str = "E1,8,20\nE2,9,5\n";
    let options = FileOptions { asset_code: "EUR", ..OPTIONS };
    let create_totals = |code: &str| {
        [
            format!("{HEADER}{ROWS}Total {code},,25\n"),
            format!("{HEADER}{ROWS}Total-{code},,25\n"),
            format!("{HEADER}{ROWS}{code},,25\n"),
            format!("Total {code},,25\n{HEADER}{ROWS}"),
        ]
    };
    let create_notes = |code: &str| {
        [
            format!("{HEADER}{ROWS}Subtotal {code},,25\n"),
            format!("{HEADER}Amounts in {code},,\n{ROWS}"),
            format!("{HEADER}{ROWS}All amounts are in {code}.\n"),
        ]
    };
    let totals = ["JPY", "jpy", "¥", "zł", "MAD"].into_iter().flat_map(create_totals);
    for text in totals.chain(["JPY", "¥"].into_iter().flat_map(create_notes)) {
        let message = read_amounts(&text, &options).expect_err(&text);
        assert!(message.contains("the payer's asset is EUR"), "{text}: {message}");
    }
    let totals = ["EUR", "eur", "€", "all"].into_iter().flat_map(create_totals);
    for text in totals.chain(["EUR", "€", "Ron"].into_iter().flat_map(create_notes)) {
        assert_eq!(read_amounts(&text, &options), Ok(vec![2000, 500]), "{text}");
    }
    let text = format!("{HEADER}{ROWS}Amounts in EUR-B.\n");
    assert!(read_amounts(text, &FileOptions { asset_code: "EUR-B", ..options }).is_ok());
    let options = FileOptions { skipped_lines: &[2], ..options };
    assert_eq!(read_amounts(format!("{HEADER}PHP team\n{ROWS}"), &options), Ok(vec![2000, 500]));
}

#[test]
fn a_header_or_a_note_that_names_another_unit_is_refused() {
    let options = FileOptions { asset_code: "EUR", ..OPTIONS };
    let read_header = |header: &str, options: &FileOptions| {
        let column_headers = &[format!("amount={header}").parse().unwrap()];
        let text = format!("reference,account,{header}\nE1,8,25\n");
        read_amounts(text, &FileOptions { column_headers, ..*options })
    };
    for header in [
        "AmountJPY",
        "JPYAmount",
        "NetPayUSD",
        "Net Pay (yen)",
        "Amount (cents)",
        "AmountCents",
        "amount_in_minor_units",
        "amountInCents",
        "AmountInMinorUnits",
        "amountInUsd",
        "Amount (cent)",
        "Amount (000s)",
        "Amount ('000)",
        "Amount (kEUR)",
    ] {
        let message = read_header(header, &options).expect_err(header);
        assert!(message.starts_with("line 1: the header"), "{message}");
    }
    for header in [
        "AmountEUR",
        "Amount in euros",
        "Payment",
        "Payable",
        "Netto",
        "Payout",
        "amountInEur",
        "NetIncome",
    ] {
        assert_eq!(read_header(header, &options), Ok(vec![2500]), "{header}");
    }
    let without_decimals = FileOptions::new(Currency { decimals: 0 });
    assert_eq!(read_header("Amount (cents)", &without_decimals), Ok(vec![25]));

    let read_note =
        |note| read_amounts(format!("{note}\nreference,account,amount\nE1,8,25\n"), &options);
    for note in [
        "Currency=JPY",
        "Currency: jpy",
        "Amounts in yen",
        "All figures in Swiss Francs",
        "Amounts in cents",
        "EUR in thousands",
        "Unit: cent",
        "All amounts are cents",
        "EUR thousands",
    ] {
        assert!(read_note(note).expect_err(note).contains("--skip-line 1"), "{note}");
    }
    for note in [
        "Amounts in euros",
        "Prepared by Yen Tran",
        "Staff in Ron's team",
        "Paid in May",
        "Approved by M Pence",
    ] {
        assert_eq!(read_note(note), Ok(vec![2500]), "{note}");
    }
}

#[test]
fn a_comma_before_three_digits_is_ambiguous_in_every_asset() {
    let create_file = |amount| format!("reference,account,amount\nE1,1,\"{amount}\"\n");
    for decimals in [0, 2, 3, 8] {
        let options = FileOptions::new(Currency { decimals });
        let message = read_amounts(create_file("850,500"), &options).unwrap_err();
        assert!(message.contains("is ambiguous"), "{message}");
    }
    let options = FileOptions::new(Currency { decimals: 3 });
    assert_eq!(read_amounts(create_file("850.500"), &options), Ok(vec![850_500]));
    assert_eq!(read_amounts(create_file("1,850.500"), &options), Ok(vec![1_850_500]));
    let options = FileOptions { decimal_separator: Some(DecimalSeparator::Comma), ..options };
    assert_eq!(read_amounts(create_file("850,500"), &options), Ok(vec![850_500]));
}

#[test]
fn a_point_before_three_of_eight_decimals_needs_the_expected_total() {
    let text = "reference,account,amount\nE1,1,2.500\nTotal,,2.500\n";
    let options = FileOptions::new(Currency { decimals: 8 });
    assert!(read_amounts(text, &options).unwrap_err().contains("is ambiguous"));
    let options = FileOptions { expected_total: Some(250_000_000), ..options };
    assert_eq!(read_amounts(text, &options), Ok(vec![250_000_000]));
}

#[test]
fn a_shifted_or_split_amount_is_refused_in_every_asset() {
    let shifted = "reference,account,team,amount,note\nE1,1,Sales,2,";
    let split = "reference;account;amount;hours\nE1;1;1250,";
    let cases = [
        (0, format!("{shifted}250000\n")),
        (3, format!("{shifted}1850.500\n")),
        (8, format!("{shifted}1850.12345678\n")),
        (3, format!("{split}500\nE2;2;1850;250\n")),
        (8, format!("{split}50000000\nE2;2;1850;12345678\n")),
    ];
    for (decimals, text) in cases {
        let message =
            read_amounts(&text, &FileOptions::new(Currency { decimals })).expect_err(&text);
        assert!(message.contains("--trust-columns"), "{text}: {message}");
    }
}
