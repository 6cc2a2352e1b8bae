use bursa_payroll::{DecimalSeparator, FileOptions, read_account_rows};
use rust_xlsxwriter::{Color, ConditionalFormatFormula, Format, Formula, Worksheet, XlsxError};

use crate::xlsx::{STALE_FLAG, create_format, replace_xml, save_workbook};
use crate::{OPTIONS, assert_needs_total, assert_refused, read_amounts, read_payments};

/// Has a title, the header in row 3, and payments in rows 4 and 5.
fn create_worksheet() -> Result<Worksheet, XlsxError> {
    let mut sheet = Worksheet::new();
    sheet.write(0, 0, "Payroll, January")?;
    sheet.write_row(2, 1, ["Reference", "External ID", "Amount", "Hours"])?;
    sheet.write_row(3, 1, ["E-1", "00123"])?.write_row(3, 3, [0.1 + 0.2, 40.0])?;
    sheet.write_row(4, 1, [2, 77, 1500, 40])?;
    Ok(sheet)
}

pub fn edit_workbook(
    edit: impl Fn(&mut Worksheet) -> Result<&mut Worksheet, XlsxError>,
) -> Vec<u8> {
    let mut sheet = create_worksheet().unwrap();
    edit(&mut sheet).unwrap();
    save_workbook([sheet])
}

#[track_caller]
pub fn assert_unchanged(bytes: &[u8]) {
    let expected = vec![("00123".into(), 30), ("77".into(), 150_000)];
    assert_eq!(read_payments(bytes, &OPTIONS), Ok(expected));
}

#[test]
fn numbers_are_read_by_value_in_any_locale() {
    let formula = Formula::new("=D5*2").set_result("3000");
    let bytes = edit_workbook(|sheet| {
        sheet.set_column_width(3, 12)?.write_row(6, 1, ["E-3", "e3"])?;
        sheet.write_with_format(6, 3, formula.clone(), &create_format("#,##0.00 [$€-407]"))
    });
    let bytes = replace_xml(&bytes, STALE_FLAG, "");
    for decimal_separator in [None, Some(DecimalSeparator::Comma)] {
        assert_eq!(
            read_payments(&bytes, &FileOptions { decimal_separator, ..OPTIONS }),
            Ok(vec![("00123".into(), 30), ("77".into(), 150_000), ("e3".into(), 300_000)])
        );
    }
}

#[test]
fn a_cell_that_does_not_show_its_value_is_refused_with_its_row() {
    let cases = [
        (3, 1000.0 / 3.0, "0.00", "decimal places"),
        (3, 12.505, "0.00", "decimal places"),
        (3, 0.05, "0%", r#"cell D5 shows "5%" but stores "0.05""#),
        (3, 1234.56, "#,##0", r#"cell D5 shows "1,235" but stores "1234.56""#),
        (3, 0.3, "#", "cell D5"),
        (3, 25_000.0, "#,##0,", r#"shows "25""#),
        (3, 25_000.0, r#"0.0,"k""#, r#"shows "25.0k""#),
        (3, 25.0, r#"0"k""#, r#"shows "25k""#),
        (3, 25.0, r#"0"00""#, r#"shows "2500""#),
        (3, 2500.0, r"0\.00", r#"shows "25.00""#),
        (3, 25.0, "-0.00", r#"shows "-25.00""#),
        (3, 25.0, "(0.00)", r#"shows "(25.00)""#),
        (3, -25.0, "0.00;0.00", "negative"),
        (3, 2.5, "# ?/?", "cell D5 has a number format that may not show"),
        (3, 2512.0, "0.0E+00", "cell D5 shows"),
        (3, 25.0, r#""on hold""#, r#"shows "on hold""#),
        (3, 2500.0, r#"[>1000]"review";0.00"#, r#"shows "review""#),
        (3, 0.0, r#"0;0;"500""#, r#"shows "500""#),
        (3, 25.0, ";;;", "cell D5 is hidden by"),
        (3, 25.0, ";;", "cell D5 is hidden by"),
        (3, 25.0, r#""""#, "cell D5 is hidden by"),
        (3, 25.0, "[<100];General", "cell D5 is hidden by"),
        (3, 25.0, "[White]0.00", "cell D5 is hidden by"),
        (3, 25.0, "[Color2]0.00", "cell D5 is hidden by"),
        (2, 77.0, ";;;", "cell C5 is hidden by"),
        (2, 77.0, r#""EMP"@"#, "cell C5 has an unsupported number format"),
        (2, 77.4, "0", r#"cell C5 shows "77" but stores "77.4""#),
        (2, 77.0, "yyyy", "cell C5 looks like a date"),
        (1, 777.0, r#""EMP"000"#, r#"cell B5 shows "EMP777" but stores "777""#),
        (3, 46_000.0, "yyyy-mm-dd", "cell D5 looks like a date"),
        (1, 46_000.0, "d-mmm", "looks like a date"),
        (2, 1_234_567_890_123_456.0, "0", "scientific notation"),
        (9, 1.0, "0", "give every column a name"),
    ];
    for (column, number, code, cause) in cases {
        let format = create_format(code);
        let bytes = edit_workbook(|sheet| {
            sheet.set_column_width(3, 20)?.write_with_format(4, column, number, &format)
        });
        assert_refused(bytes, "line 5", cause);
    }
    let hidden_text =
        edit_workbook(|sheet| sheet.write_with_format(4, 2, "e2", &create_format(";;;")));
    assert_refused(hidden_text, "line 5", "cell C5 is hidden by");
}

#[test]
fn a_format_that_shows_the_exact_amount_is_accepted() {
    let codes = [
        "@",
        "0",
        "0.000",
        "#,##0.00",
        "#,##0.00_);[Red](#,##0.00)",
        "#,##0.00;-#,##0.00;",
        "0.00;;;@",
        "[Blue]General",
        r#"General" €""#,
        r#"_("$"* #,##0.00_);_("$"* \(#,##0.00\);_("$"* "-"??_);_(@_)"#,
        r#"_-* #,##0.00\ "€"_-;\-* #,##0.00\ "€"_-;_-* "-"??\ "€"_-;_-@_-"#,
        r#"_ [$CHF-807]\ * #,##0.00_ ;_ [$CHF-807]\ * \-#,##0.00_ ;_ [$CHF-807]\ * "-"??_ ;_ @_ "#,
        r"[$$-409]#,##0.00;[RED]\-[$$-409]#,##0.00",
        r"[$€-2]\ #,##0.00",
        r"[$€-x-euro2]\ #,##0.00",
        r"[$£-en-GB]#,##0.00",
        r"#,##0.00\ [$kr.-406]",
        r"#,##0.00\ [$zł-415]",
        r"#,##0.00\ [$дин.-C1A]",
        r"[$₡-140A]#,##0.00",
        r"[$R-1C09]\ #,##0.00",
        "\"R\"#,##0.00",
        r#""Rs."\ #,##0.00"#,
        r"[$-409]#,##0.00",
        r"#,##0.00\ _€",
        r"#,##0.00 €",
        r"\$#,##0.00",
        r"#\ ##0.00",
        r"#'##0.00",
        r"+0.00;-0.00",
        r"[>=10000000]##\,##\,##\,##0;[>=100000]##\,##\,##0;##,##0",
    ];
    let is_refused = |code: &&str| {
        let bytes = edit_workbook(|sheet| {
            sheet.set_column_width(3, 20)?.write_with_format(4, 3, 1500, &create_format(code))
        });
        let result = read_amounts(bytes, &OPTIONS);
        (result != Ok(vec![30, 150_000])).then(|| format!("{code}: {result:?}"))
    };
    assert_eq!(Vec::from_iter(codes.iter().filter_map(is_refused)), [""; 0]);
}

#[test]
fn a_payee_is_the_text_that_its_format_shows() {
    let cases = [
        (777, r#""EMP"000"#, "EMP777"),
        (7, r"\E\-000", "E-007"),
        (12_345, r#"00"/"000"#, "12/345"),
        (123, "00000", "00123"),
        (123_456_789, "000-00-0000", "123-45-6789"),
        (7, r#"[<10]"A"0;"B"0"#, "A7"),
        (777, r#""EMP"General"#, "EMP777"),
        (1234, "#,##0.00", "1234"),
    ];
    for (number, code, expected) in cases {
        let format = create_format(code);
        let bytes = edit_workbook(|sheet| {
            sheet.set_column_width(2, 12)?.write_with_format(4, 2, number, &format)
        });
        assert_eq!(read_payments(&bytes, &OPTIONS).unwrap()[1].0, expected, "{code}");
        assert_eq!(read_account_rows(&bytes, None).unwrap()[1].external_id, expected, "{code}");
    }
    let bytes =
        edit_workbook(|sheet| sheet.write_with_format(4, 2, "7", &create_format(r#""EMP"@"#)));
    assert_eq!(read_payments(bytes, &OPTIONS).unwrap()[1].0, "EMP7");
    assert_unchanged(&edit_workbook(|sheet| {
        sheet.write_with_format(4, 1, 2, &create_format("000"))
    }));
}

#[test]
fn formats_of_two_currencies_are_refused() {
    let pairs = [
        (r#""$"0.00"#, "[$¥-411]0", "is in ¥, but line 4 is in $"),
        ("[$USD] 0.00", "[$JPY] 0", "is in JPY"),
        (r#"0.00 "kr""#, "0.00 [$zł-415]", "is in zł"),
        ("$0.00", "[$R$-416] 0.00", "is in R$"),
        ("$0.00", r#""HK$"0.00"#, "is in HK$"),
        ("[$CHF] 0.00", r#"[>100]0.00 "EUR";0.00 "CHF""#, "is in EUR"),
        ("[$$-409]0.00", "[$$-1009]0.00", "the $ of another country than line 4"),
        ("0.00 [$kr-414]", "0.00 [$kr-41D]", "the kr of another country"),
        ("$0.00", r#"0.00 "points""#, "cell D5 shows"),
    ];
    for (first, second, cause) in pairs {
        let bytes = edit_workbook(|sheet| {
            sheet.set_column_width(3, 20)?.write_with_format(3, 3, 5, &create_format(first))?;
            sheet.write_with_format(4, 3, 500, &create_format(second))
        });
        assert_refused(bytes, "line 5", cause);
    }
    for (first, second) in [("0.00 [$€-407]", "[$€-413] 0.00"), ("$0.00", "[$$-409]0.00")] {
        assert_unchanged(&edit_workbook(|sheet| {
            sheet
                .set_column_width(3, 20)?
                .set_cell_format(3, 3, &create_format(first))?
                .set_cell_format(4, 3, &create_format(second))
        }));
    }
}

#[test]
fn a_formula_is_paid_only_if_its_result_is_current() {
    let formula = || Formula::new("=Z1").set_result("77");
    for (column, name) in [(1, "B5"), (2, "C5"), (3, "D5")] {
        let bytes = edit_workbook(|sheet| sheet.write(4, column, formula()));
        let stale = format!("cell {name} is a formula whose saved result may be out of date");
        assert_refused(&bytes, "line 5", &stale);
        for flag in [r#" calcMode="manual""#, r#" calcCompleted="0""#, r#" fullCalcOnLoad="true""#]
        {
            assert_refused(replace_xml(&bytes, STALE_FLAG, flag), "line 5", &stale);
        }
        let current = replace_xml(&bytes, STALE_FLAG, "");
        assert_eq!(read_amounts(&current, &OPTIONS).map(|amounts| amounts.len()), Ok(2));
        let flag = r#"</sheetData><sheetCalcPr fullCalcOnLoad="1"/>"#;
        assert_refused(replace_xml(&current, "</sheetData>", flag), "line 5", &stale);
        for value in ["</f>", "</f><v/>"] {
            let missing = format!("cell {name} is a formula without a saved result");
            assert_refused(replace_xml(&current, "</f><v>77</v>", value), "line 5", &missing);
        }
    }
    assert_unchanged(&edit_workbook(|sheet| sheet.write(4, 4, formula())));
    let array = edit_workbook(|sheet| sheet.write_array_formula(5, 0, 5, 3, "=Z1:Z4"));
    assert_refused(array, "line 6", "cell B6 is a formula");
    let zeros = edit_workbook(|sheet| sheet.write_row(5, 1, [0; 3].map(|_| Formula::new("=Z1"))));
    assert_refused(&zeros, "line 6", "out of date");
    assert_refused(
        replace_xml(&zeros, "</f><v>0</v>", "</f><v/>"),
        "line 6",
        "without a saved result",
    );
}

#[test]
fn no_row_is_skipped_or_paid_unseen() {
    assert_refused(edit_workbook(|sheet| sheet.write_row(1, 1, [3, 9, 50])), "line 2", "above");
    for bytes in [
        edit_workbook(|sheet| sheet.set_row_hidden(3)),
        edit_workbook(|sheet| sheet.set_row_height(3, 0.75)),
        edit_workbook(|sheet| sheet.group_rows_collapsed(3, 3)),
    ] {
        assert_refused(&bytes, "line 4", "is in a row that is hidden");
        assert!(read_account_rows(&bytes, None).is_err());
    }
    assert_unchanged(&edit_workbook(|sheet| sheet.group_rows(3, 4)?.autofilter(2, 1, 4, 4)));
    assert_unchanged(&edit_workbook(|sheet| sheet.write_row(5, 1, [3, 9, 0])?.set_row_hidden(5)));
}

#[test]
fn a_used_column_must_be_visible() {
    let narrow = edit_workbook(|sheet| sheet.set_column_width_pixels(3, 70));
    for bytes in [
        edit_workbook(|sheet| sheet.set_column_hidden(3)),
        edit_workbook(|sheet| sheet.set_column_width(3, 1)),
        edit_workbook(|sheet| sheet.group_columns_collapsed(3, 4)),
        replace_xml(&narrow, r#"width="10""#, r#"width="0""#),
    ] {
        assert_refused(bytes, "line 3", "cell D3 is in a hidden column");
    }
    let no_default =
        replace_xml(&narrow, "<sheetFormatPr", r#"<sheetFormatPr defaultColWidth="0""#);
    assert_refused(no_default, "line 3", "cell B3 is in a hidden column");
    assert_refused(edit_workbook(|sheet| sheet.set_row_hidden(2)), "line 3", "row that is hidden");
    let add_currency = |cell: &str| {
        let bytes = edit_workbook(|sheet| {
            sheet.write_column(2, 4, ["Currency", "EUR", "EUR"])?.set_column_hidden(4)
        });
        replace_xml(&bytes, r#"<c r="E5" t="s">"#, cell)
    };
    assert_unchanged(&add_currency(r#"<c r="E5" t="s">"#));
    assert_refused(add_currency(r#"<c r="E5" t="s"><f>Z1</f>"#), "line 5", "cell E5 is a formula");
    assert_unchanged(&edit_workbook(|sheet| sheet.set_column_hidden(4)?.group_columns(1, 3)));
}

#[test]
fn a_cell_under_a_merge_is_refused() {
    let merge_cells = |area: &str| {
        let xml = format!(r#"</sheetData><mergeCells><mergeCell ref="{area}"/></mergeCells>"#);
        replace_xml(&edit_workbook(|sheet| Ok(sheet)), "</sheetData>", &xml)
    };
    for (area, name) in [("D4:D5", "D5"), ("C5:D5", "D5"), ("A5:E9", "B5")] {
        assert_refused(merge_cells(area), "line 5", &format!("cell {name} is covered"));
    }
    for area in ["A1:E2", "D5:E5", "E4:E5"] {
        assert_unchanged(&merge_cells(area));
    }
    let shared_amount =
        edit_workbook(|sheet| sheet.merge_range(3, 3, 4, 3, "", &Format::new())?.write(3, 3, 100));
    assert_refused(shared_amount, "line 5", "is empty");
}

#[test]
fn an_amount_below_a_merged_payee_is_not_a_total() {
    let bytes = edit_workbook(|sheet| sheet.write(5, 3, 1500.3));
    assert_unchanged(&bytes);
    let merges = r#"<mergeCells><mergeCell ref="B5:B6"/><mergeCell ref="C5:C6"/></mergeCells>"#;
    let bytes = replace_xml(&bytes, "</sheetData>", &format!("</sheetData>{merges}"));
    assert_refused(bytes, "line 6", "is merged with the row above");
    assert_unchanged(&edit_workbook(|sheet| {
        sheet.merge_range(5, 1, 5, 2, "Total", &Format::new())?.write(5, 3, 1500.3)
    }));
}

#[test]
fn alternate_content_neither_shifts_nor_hides_a_style() {
    let wrap = |choice: &str, fallback: &str| {
        format!(
            "<mc:AlternateContent><mc:Choice Requires=\"hs\">{choice}</mc:Choice>\
             <mc:Fallback>{fallback}</mc:Fallback></mc:AlternateContent>"
        )
    };
    let format = Format::new().set_font_strikethrough();
    let struck = edit_workbook(|sheet| sheet.write_with_format(4, 3, 1500, &format));
    let (plain_font, struck_font) = ("<font/>", "<font><strike/></font>");
    // The wrapped font takes the index of the struck one.
    for (choice, fallback) in [(plain_font, struck_font), (struck_font, plain_font)] {
        let fonts = format!("{}<font>", wrap(choice, fallback));
        let bytes = replace_xml(&struck, "<font><strike/>", &fonts);
        assert_refused(bytes, "line 5", "struck through");
    }
    let fonts = format!("{}<font>", wrap(plain_font, plain_font));
    assert_unchanged(&replace_xml(&struck, "<font><strike/>", &format!("{fonts}<strike/>")));

    let style = r#"<xf numFmtId="0" fontId="0" fillId="0" borderId="0" xfId="0"/>"#;
    assert_refused(replace_xml(&struck, style, &wrap(style, style)), "line 5", "struck through");
    assert_refused(replace_xml(&struck, style, &wrap(style, "")), "", "alternate content");
    let text = "<t>00123</t>";
    assert_refused(replace_xml(&struck, text, &wrap(text, text)), "", "two alternate texts");
}

#[test]
fn struck_or_invisible_text_is_refused() {
    let struck = Format::new().set_font_strikethrough();
    let create_colored = |text, fill| Format::new().set_font_color(text).set_background_color(fill);
    let cases = [
        (struck.clone(), "is struck through"),
        (Format::new().set_font_color(Color::White), "is hidden by"),
        (Format::new().set_font_color(Color::Theme(0, 0)), "is hidden by"),
        (Format::new().set_background_color(Color::Black), "is hidden by"),
        (Format::new().set_font_size(1), "is hidden by"),
        (create_colored(Color::Yellow, Color::Yellow), "is hidden by"),
    ];
    for (format, cause) in cases {
        let bytes = edit_workbook(|sheet| sheet.set_cell_format(4, 3, &format));
        assert_refused(bytes, "line 5: cell D5", cause);
        assert_unchanged(&edit_workbook(|sheet| sheet.set_cell_format(4, 4, &format)));
    }
    let inverted = create_colored(Color::White, Color::Navy);
    assert_unchanged(&edit_workbook(|sheet| sheet.set_range_format(2, 1, 4, 3, &inverted)));
    let inverted = edit_workbook(|sheet| sheet.set_cell_format(4, 3, &inverted));
    assert_refused(replace_xml(&inverted, r#" patternType="solid""#, ""), "line 5", "is hidden by");
    let styled = edit_workbook(|sheet| sheet.set_cell_format(0, 0, &struck));
    let row = replace_xml(&styled, r#"<row r="5""#, r#"<row r="5" s="1" customFormat="1""#);
    assert_refused(row, "line 5", "cell B5 is struck through");
    let write_runs = |format: &Format| {
        edit_workbook(|sheet| {
            sheet.write_rich_string(3, 2, &[(format, "00"), (&Format::new(), "123")])
        })
    };
    assert_refused(write_runs(&struck), "line 4", "cell C4 is struck through");
    assert_unchanged(&write_runs(&Format::new().set_bold()));
}

#[test]
fn a_row_whose_name_is_struck_through_is_refused() {
    let struck = Format::new().set_font_strikethrough();
    let add_column = |header, format: &Format| {
        edit_workbook(|sheet| sheet.write(2, 5, header)?.write_with_format(4, 5, "Ann", format))
    };
    for header in ["Name", "Surname", "Employee"] {
        assert_refused(add_column(header, &struck), "line 5", "cell F5 is struck through");
    }
    assert_unchanged(&add_column("Note", &struck));
    let rule = ConditionalFormatFormula::new().set_rule("=$E5=40").set_format(&struck);
    let conditional = edit_workbook(|sheet| {
        sheet.write_column(2, 5, ["Name", "Al", "Ann"])?.add_conditional_format(4, 5, 4, 5, &rule)
    });
    assert_needs_total(conditional, "line 5", "cell F5 has a conditional format");
    assert_unchanged(&add_column("Name", &Format::new().set_font_color(Color::White)));
}

#[test]
fn a_hidden_sheet_is_not_paid() {
    for is_very_hidden in [false, true] {
        let (mut cover, mut sheet) = (Worksheet::new(), create_worksheet().unwrap());
        cover.write(0, 0, "Payroll").unwrap();
        match is_very_hidden {
            true => sheet.set_very_hidden(true),
            false => sheet.set_hidden(true),
        };
        let bytes = save_workbook([cover, sheet]);
        for sheet_name in [None, Some("Sheet2")] {
            let message = read_amounts(&bytes, &FileOptions { sheet_name, ..OPTIONS }).unwrap_err();
            assert!(message.contains(r#"hidden sheet "Sheet2""#), "{message}");
        }
    }
}

#[test]
fn a_second_sheet_that_could_hold_payments_needs_a_choice() {
    let add_sheet = |cells: [&str; 3]| {
        let mut sheet = Worksheet::new();
        sheet.set_name("R&D").unwrap().write_row(0, 1, cells).unwrap().set_row_hidden(3).unwrap();
        save_workbook([sheet, create_worksheet().unwrap()])
    };
    let expected = Ok(vec![30, 150_000]);
    assert_eq!(read_amounts(add_sheet(["Approved", "by", "Ann"]), &OPTIONS), expected);
    for cells in [["reference", "account", "amount"], ["E-9", "e9", "90"]] {
        let bytes = add_sheet(cells);
        assert_refused(&bytes, "the sheets", "--sheet");
        let read_sheet =
            |name| read_amounts(&bytes, &FileOptions { sheet_name: Some(name), ..OPTIONS });
        assert_eq!(read_sheet("Sheet2"), expected);
        assert!(read_sheet("March").unwrap_err().contains("not among the sheets"));
    }
}

#[test]
fn a_truncated_or_legacy_workbook_is_refused() {
    let bytes = edit_workbook(|sheet| Ok(sheet));
    for bytes in [&bytes[..bytes.len() / 2], b"\xD0\xCF\x11\xE0\xA1\xB1\x1A\xE1"] {
        assert_refused(bytes, "cannot read the workbook", "save it as .xlsx");
    }
}

#[test]
fn cents_in_a_numeric_column_that_no_other_row_fills_are_refused() {
    let bytes = edit_workbook(|sheet| Ok(sheet.clear_cell(3, 4)));
    assert_refused(bytes, "line 5", "could be its cents");
}

#[test]
fn a_matching_total_pays_the_stored_amount_whatever_its_format() {
    let options = FileOptions { expected_total: Some(123_486), ..OPTIONS };
    for code in ["#,##0", "0%", "#,##0,", "# ?/?", "0.0E+00", r#""on hold""#, ";;;", "[White]0.00"]
    {
        let format = create_format(code);
        let bytes = edit_workbook(|sheet| sheet.write_with_format(4, 3, 1234.56, &format));
        assert_needs_total(&bytes, "line 5", "cell D5");
        assert_eq!(read_amounts(bytes, &options), Ok(vec![30, 123_456]), "{code}");
    }
}

#[test]
fn a_matching_total_confirms_no_hidden_merged_struck_or_uncalculated_cell() {
    let options = FileOptions { expected_total: Some(150_030), ..OPTIONS };
    // Each cell is also invisible, which alone could be confirmed.
    let white = Format::new().set_font_color(Color::White);
    let create_workbook = |edit: &dyn Fn(&mut Worksheet) -> Result<&mut Worksheet, XlsxError>| {
        edit_workbook(|sheet| edit(sheet.set_range_format(4, 1, 4, 3, &white)?))
    };
    let (struck, tiny) = (white.clone().set_font_strikethrough(), Format::new().set_font_size(1));
    let invisible = create_workbook(&|sheet| Ok(sheet));
    assert_eq!(read_amounts(&invisible, &options), Ok(vec![30, 150_000]));
    let merge = r#"</sheetData><mergeCells><mergeCell ref="D4:D5"/></mergeCells>"#;
    for (bytes, cause) in [
        (create_workbook(&|sheet| sheet.set_row_hidden(4)), "row that is hidden"),
        (create_workbook(&|sheet| sheet.set_column_hidden(3)), "hidden column"),
        (replace_xml(&invisible, "</sheetData>", merge), "merged cell"),
        (create_workbook(&|sheet| sheet.set_cell_format(4, 3, &struck)), "struck through"),
        (
            create_workbook(&|sheet| {
                sheet.write_rich_string(4, 2, &[(&tiny, "7"), (&struck, "7")])
            }),
            "struck through",
        ),
        (
            create_workbook(&|sheet| sheet.write(4, 3, Formula::new("=Z1").set_result("1500"))),
            "out of date",
        ),
    ] {
        let message = read_amounts(bytes, &options).unwrap_err();
        assert!(message.contains(cause), "{message}");
    }
}
