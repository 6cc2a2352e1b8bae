use bursa_client::Currency;
use bursa_payroll::{DecimalSeparator, FileOptions, read_rows};

use crate::{OPTIONS, assert_refused, read_amounts};

const HEADER: &str = "reference,external_id,amount";

#[test]
fn an_amount_that_could_join_the_next_cell_is_refused() {
    let amounts =
        ["2,500.00", "1234,50", "1234,5", "$2,500", "1 234,50 €", "2,500.00 USD", "1,23,456.00"];
    for amount in amounts {
        let text = format!("{HEADER},note,team\nE-1,e1,900.00,jan\nE-2,e2,{amount}\n");
        assert_refused(text, "line 3: amount", "could be the one amount");
    }
    assert_refused("reference,amount,account,note\nE-1,100,00,5\n", "line 2", "one amount 100,00");
    let shifted = "reference,external_id,gross,amount,note\nE-1,e1,3,100.00,2500.00\n";
    assert_refused(shifted, "line 2", "shifted");
}

#[test]
fn an_amount_that_another_delimiter_has_split_is_refused() {
    let cases = [
        ("note", "2|500.00"),
        ("note", "2|500,00 €"),
        ("note", "2|0"),
        ("note", "1234|50"),
        ("note|team", "1|234|567.00"),
        ("hours", "2|500.00"),
        ("team", "$2|500"),
    ];
    for delimiter in ["\t", ";", "|"] {
        for (columns, amount) in cases {
            let text = format!("reference|external_id|amount|{columns}\nE-1|e1|{amount}\n");
            assert_refused(text.replace('|', delimiter), "line 2: amount", "the one amount");
        }
    }
}

#[test]
fn a_row_that_has_lost_its_line_break_is_refused() {
    let rows = [
        "a,e1,25.00,b,e2,3.00",
        "a,e1,25.00,,b,e2,3",
        "a,ann,25.00,b,bob,3.00",
        "ann,ann@example.com,25.00,bob,bob@example.org,3.00",
        "E-1,e1,25.00,JanuaryE-7,e2,3.00",
        "E-1,e1,25.00,January\u{2028}E-7,e2,3.00",
        "1,e1,252,e2,3.00",
        "17,5,25.00,9,6,3.00",
        "E-1,e1,25.00,\"E-2,e2,3.00\"",
        "E-1,e1,25.00,E-2;e2;3.00",
        "a,e1,25.00,b,e2,3.00\nc,e3,1.00,d,e4,2.00",
        "x,ann,25.00,,q,bob,3.00\nk,cy,1.00",
    ];
    for row in rows {
        assert_refused(format!("{HEADER},note,x,y,z\n{row}\n"), "line 2", "a second payment");
    }
    for header_end in [",a,e1,25.00", ",notea,e1,25", ",note,1,5,2027"] {
        assert_refused(format!("{HEADER}{header_end}\nb,e2,3\n"), "line 1", "line break");
    }
}

#[test]
fn a_flag_confirms_only_cells_that_loosely_resemble_a_payment() {
    let options = FileOptions { trusts_columns: true, ..OPTIONS };
    let text = "reference,account,amount,hours,days,tax\n1,5,1.00,40,8,12.50\n2,6,2.00\n";
    assert_refused(text, "line 2", "--expected-total or --trust-columns");
    for options in [options, FileOptions { expected_total: Some(300), ..OPTIONS }] {
        assert_eq!(read_amounts(text, &options), Ok(vec![100, 200]));
    }
    let joined = format!("{HEADER},note,x,y\na,e1,25.00,b,e2,3.00\n");
    assert!(read_amounts(joined, &options).unwrap_err().contains("a second payment"));
}

#[test]
fn columns_that_every_row_fills_are_not_payments() {
    let files = [
        "reference,account,amount,hours,days,tax\n38,5,1.00,40,8,12.50\n39,6,2.00,40,9,3.00\n",
        "reference,account,amount,hours,tax\n1,5,1.00,40,12.50\n2,6,2.00\n",
        "reference,external_id,amount,team,manager,tax\na,e1,1.00,hr,e9,0.10\nb,e2,2.00,hr,e9,0.20\n",
        "reference,external_id,amount,name,team,hours\na,ann,1.00,Ann,hr,40\nb,bob,2.00,Bob,it,8\n",
    ];
    for text in files {
        assert_eq!(read_amounts(text, &OPTIONS), Ok(vec![100, 200]), "{text}");
    }
}

#[test]
fn a_flag_or_a_matching_total_confirms_separate_cells() {
    let text = format!("{HEADER},hours\nE-1,e1,100,40\n");
    assert_refused(&text, "line 2", "--expected-total or --trust-columns");
    let confirmations = [
        FileOptions { trusts_columns: true, ..OPTIONS },
        FileOptions { expected_total: Some(10_000), ..OPTIONS },
        FileOptions { decimal_separator: Some(DecimalSeparator::Point), ..OPTIONS },
    ];
    for options in confirmations {
        assert_eq!(read_amounts(&text, &options), Ok(vec![10_000]));
    }
    let mismatch = read_amounts(&text, &FileOptions { expected_total: Some(10_040), ..OPTIONS });
    assert!(mismatch.unwrap_err().starts_with("line 2"));
}

#[test]
fn ordinary_files_need_no_flag() {
    let files = [
        format!("Acme Ltd\nPayroll, January 2027\nCreated,by Ann,2027-01-28\n{HEADER}\nE-1,e1,100"),
        format!(
            "\"Payroll, January 28, 2027\"\nAcme, Inc., 2027\nPayroll,January,2027\n{HEADER}\nE-1,e1,100"
        ),
        format!("Acme Ltd, 12 High Street, 10115\nTotal,1,100.00\n{HEADER}\nSuma Rao,e1,100"),
        format!("Total,,100.00\n{HEADER}\nE-1,e1,100"),
        format!("{HEADER},note,team\nE-1,e1,100\n"),
        format!("{HEADER},note\nE-1,e1,100,\"Smith, Ann said \"\"thanks\"\"\"\n"),
        format!("{HEADER},note\nE-1,e1,100,\"Flat 2\r\nMain Street, Springfield, 12345\"\n"),
        format!("{HEADER},note\nE-1,e1,100,\"Includes\nbonus, overtime, 25.00\"\n"),
        format!("note,{HEADER}\n\"two\nlines\",E-1,e1,100\n"),
        format!("{HEADER},hours,tax\nE-1,e1,100.00,40,12.50\n"),
        format!("{HEADER},tax\nE-1,e1,100,12.50\n"),
        format!("{HEADER},year\nE-1,e1,100,2027\n"),
        format!("{HEADER},overtime\nE-1,e1,100,0\n"),
        format!("{HEADER},date\nE-1,e1,100,28.01.2027\n"),
        format!("{HEADER},hours\nE-1,e1,\"100\",40\n"),
        format!("{HEADER},currency\nE-1,e1,$100,usd\n"),
        "reference;external_id;amount;hours\nE-1;e1;100;40\n".into(),
        "reference,amount,account\nE-1,100,5\n".into(),
        "reference\texternal_id\tamount\tgross\nE-1\te1\t100.00\t500.00\n".into(),
        "reference,account,amount,hours,days,tax\n1,5,100.00,40,8,12.50\n".into(),
        format!("{HEADER},name,team,hours\nE-1,e1,100,Ann,Sales,40\n"),
        format!("{HEADER},team,manager,tax\nE-1,e1,100,Sales,e7,12.50\n"),
        format!("{HEADER},note,team,2027\nE-1,e1,100\n"),
    ];
    for text in files {
        assert_eq!(read_amounts(&text, &OPTIONS), Ok(vec![10_000]), "{text}");
    }
}

#[test]
fn a_payment_above_the_header_is_refused() {
    let rows = [
        "E-1,e1,100.00",
        "E-1,e1,-5",
        "E-1, e1, 2027",
        "ann,ann,2027",
        "E-1,e1,100 euros",
        "E-1,e1,１００",
        ",e1,100",
        "E-1;e1;100,00",
        "\"E-1,e1,100\"",
        "E-1,e1,\"1,200 EUR\"",
        "100.00,E-1,e1",
    ];
    for row in rows {
        let text = format!("January\n{row}\n{HEADER}\nS-3,e3,300.00\n");
        assert_refused(text, "line 2", "above the header on line 3");
    }
}

#[test]
fn rows_between_stray_quotes_are_refused() {
    let files = [
        (2, format!("{HEADER},name\nE-1,e1,100.00,\"Ann\nE-2,e2,200.00,Bob\nE-3,e3,300.00,Cy\"\n")),
        (2, format!("{HEADER},name\nE-1,e1,100,\"\nE-2, e2, 200,\"\n")),
        (2, format!("name,{HEADER}\n\"Ann,E-1,e1,100\nCy\",E-3,e3,300\n")),
        (1, format!("{HEADER},\"name\nE-1,e1,100,Ann\"\nE-2,e2,200,Bob\n")),
    ];
    for (line, text) in files {
        assert_refused(text, &format!("line {line}:"), "stray quotes");
    }
}

#[test]
fn a_second_currency_is_refused() {
    let cases = [
        ("currency", "2500.00,USD", "300000,JPY"),
        ("Pay Ccy", "2500.00", "300000,yen"),
        ("unit", "2500.00,USD", "300000,JPY"),
        ("currency", "2500.00,EUR", "$30.00,EUR"),
    ];
    for (name, first, second) in cases {
        let text = format!("{HEADER},{name}\nE-1,e1,{first}\nE-2,e2,{second}\n");
        assert_refused(text, "line 3: currency", "one currency");
    }
}

#[test]
fn references_that_look_the_same_are_duplicates() {
    for reference in ["E\u{200D}-1", "E\u{2011}1"] {
        let text = format!("{HEADER}\nE-1,e1,1\n{reference},e2,1\n");
        assert_refused(text, "line 3", "duplicates the reference on line 2");
    }
}

const RESULTS_HEADER: &str = "line,reference,account,external_id,amount,status,reason,fee,id";

#[test]
fn a_results_file_gives_the_same_rows_under_any_options() {
    let headers = ["reference=id", "amount=Net Pay", "account=line", "external_id="];
    let headers = headers.map(|header| header.parse().unwrap());
    let separators = [None, Some(DecimalSeparator::Point), Some(DecimalSeparator::Comma)];
    for (decimals, decimal_separator) in (0..=6).flat_map(|it| separators.map(|other| (it, other)))
    {
        let currency = Currency { decimals };
        let amounts = [12_500_u64, 850_250, 7, 1_234_567_000];
        let rows = (2..).zip(amounts).map(|(line, amount)| {
            let amount = currency.format_amount(amount);
            format!("{line},E{line},1{line},,{amount},pending,,,04b0ef4a-329c-827d-{line}\n")
        });
        let text = format!("{RESULTS_HEADER}\n{}", String::from_iter(rows));
        let expected = read_rows(text.as_bytes(), &FileOptions::new(currency)).unwrap().rows;
        assert_eq!(Vec::from_iter(expected.iter().map(|row| row.amount)), amounts);
        for column_headers in headers.chunks(1).chain([&[][..]]) {
            for (sheet_name, delimiter) in [(None, ","), (Some("January"), ","), (None, ";")] {
                let options = FileOptions {
                    currency,
                    decimal_separator,
                    column_headers,
                    sheet_name,
                    ..OPTIONS
                };
                let file = read_rows(text.replace(',', delimiter).as_bytes(), &options);
                if (decimals, decimal_separator, delimiter) == (3, separators[2], ";") {
                    assert!(format!("{:?}", file.unwrap_err()).contains("is ambiguous"));
                } else {
                    assert_eq!(file.unwrap().rows, expected, "{options:?}");
                }
            }
        }
    }
}

#[test]
fn an_edited_results_file_is_refused_if_it_would_ignore_an_option() {
    let column_headers = &["amount=Difference".parse().unwrap()];
    let text = format!("{RESULTS_HEADER},difference\n2,a,1,,1010.00,credited,,0.00,x,10.00\n");
    assert_eq!(read_amounts(&text, &OPTIONS), Ok(vec![101_000]));
    let message = read_amounts(&text, &FileOptions { column_headers, ..OPTIONS }).unwrap_err();
    assert!(message.contains("--column selects difference"), "{message}");

    let (currency, decimal_separator) = (Currency { decimals: 3 }, Some(DecimalSeparator::Comma));
    let options = FileOptions { currency, decimal_separator, ..OPTIONS };
    for delimiter in [",", ";"] {
        let text = format!("{RESULTS_HEADER}\n2,a,1,,?,pending,,,x\n3,b,2,,1.250,pending,,,y\n");
        let text = text.replace(',', delimiter).replace('?', "\"1.100,500\"");
        let message = read_amounts(text, &options).unwrap_err();
        assert!(message.contains("is ambiguous"), "{message}");
    }
}

#[test]
fn a_decimal_comma_does_not_multiply_an_amount_that_the_delimiter_gives_a_point() {
    let (currency, decimal_separator) = (Currency { decimals: 3 }, Some(DecimalSeparator::Comma));
    let options = FileOptions { currency, decimal_separator, ..OPTIONS };
    let message = read_amounts(format!("{HEADER}\na,e1,12.500\n"), &options).unwrap_err();
    assert!(message.contains("is ambiguous"), "{message}");
    assert_eq!(read_amounts(format!("{HEADER}\na,e1,\"12,500\"\n"), &options), Ok(vec![12_500]));
}

#[test]
fn a_file_that_is_cut_off_inside_its_last_value_is_refused() {
    let files = [
        ("reference,account,amount\na,1,10.25\nb,2,", "1234.56"),
        ("reference;account;amount\r\na;1;10,25\r\nb;2;", "1.234,56"),
        ("reference,account,amount\na,1,2500\nb,2,3100\nc,3,", "2750"),
        ("reference,amount,account\na,1.00,1001\nb,2.00,1002\nc,3.00,", "1003"),
        ("reference,amount,external_id\na,1.00,emp-110\nb,2.00,emp-111\nc,3.00,emp-", "112"),
    ];
    for (start, value) in files {
        // A payee that ends the file needs the line break.
        let line_end = if start.starts_with("reference,amount") { "\n" } else { "" };
        let text = format!("{start}{value}{line_end}");
        assert!(read_amounts(&text, &OPTIONS).is_ok(), "{text}");
        for length in 1..value.len() {
            let text = format!("{start}{}", &value[..length]);
            // Only this cut leaves as many decimals as the other rows have.
            if !text.ends_with(";1.23") {
                assert_refused(text, "line", "");
            }
        }
    }
    assert_refused("amount,reference,account\n5,a,21\n6,b,122\n7,c,3", "line 4", "may be cut off");
    let text = "reference,account,amount,note\na,1,5,x\nb,2,70.5,y\nc,3,12";
    assert_refused(text, "line 4: amount", "may be cut off");
    assert_eq!(read_amounts(format!("{text}\n"), &OPTIONS), Ok(vec![500, 7050, 1200]));
    assert!(read_amounts(text, &FileOptions { expected_total: Some(8750), ..OPTIONS }).is_ok());
}

#[test]
fn cents_in_a_numeric_column_are_refused_if_the_other_amounts_have_cents() {
    let create_text = |rows| format!("reference;external_id;amount;hours\n{rows}\nb;e2;1234;50\n");
    for rows in ["a;e1;900,00;40", "a;e1;900,25", "a;e1;900.25;40\nc;e3;7.10;38"] {
        assert_refused(create_text(rows), "line", "could be its cents");
    }
    for rows in ["a;e1;900;40", "a;e1;900,25;40", "a;e1;900,5;40\nc;e3;70"] {
        assert_eq!(read_amounts(create_text(rows), &OPTIONS).unwrap().pop(), Some(123_400));
    }
}

#[test]
fn a_lost_line_break_among_plain_numbers_is_refused_if_its_values_stand_out() {
    let text = "reference,account,amount,hours,days,tax\n1001,507,900.00,40,20,12.50\n\
                1005,312,800.00,1009,644,700.00\n1012,208,600.00,40,21,10.00\n";
    assert_refused(text, "line 3", "a second payment");
    assert!(read_amounts(text.replace("1009,644", "160,22"), &OPTIONS).is_ok());
}

/// Each damaged file is byte for byte an intact one, which must be paid without a total.
#[test]
fn damage_that_gives_an_ordinary_file_is_refused_by_the_total_of_the_original() {
    let damaged_files = [
        // The last amount was 1250.
        "reference,account,amount\na,1,80\nb,2,900\nc,3,125",
        // The amount was 1234,50.
        "reference;account;amount;hours\na;1;900;40\nb;2;1234;50\n",
        // The last three values of the first row were a row.
        "reference,account,amount,hours,days,tax\n31,17,900.00,38,20,700.00\n45,12,800.00,40,21,150.00\n",
    ];
    for (text, original_total) in damaged_files.into_iter().zip([223_000, 213_450, 240_000]) {
        assert!(read_amounts(text, &OPTIONS).is_ok(), "{text}");
        let options = FileOptions { expected_total: Some(original_total), ..OPTIONS };
        assert!(read_amounts(text, &options).unwrap_err().contains("was expected"), "{text}");
    }
}
