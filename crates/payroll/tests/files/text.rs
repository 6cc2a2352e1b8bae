use bursa_payroll::{DecimalSeparator, FileOptions};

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
