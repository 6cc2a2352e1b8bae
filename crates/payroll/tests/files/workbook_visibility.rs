//! Cells that a combination of colors, an indent or a neighbor hides.

use rust_xlsxwriter::{
    Color, ConditionalFormat2ColorScale, ConditionalFormat3ColorScale, ConditionalFormatCell,
    ConditionalFormatCellRule, ConditionalFormatDataBar, ConditionalFormatFormula, Format,
    FormatAlign,
};

use crate::workbook::{assert_unchanged, edit_workbook};
use crate::xlsx::replace_xml;
use crate::{OPTIONS, assert_refused, read_amounts};

/// Gives the amount D5 the `color` attributes `font_color` and the fill `fill_xml`.
fn create_colored_workbook(font_color: &str, fill_xml: &str) -> Vec<u8> {
    let format = Format::new().set_font_color("#010203").set_background_color("#040506");
    let bytes = edit_workbook(|sheet| sheet.set_cell_format(4, 3, &format));
    let placeholder = r#"<patternFill patternType="solid"><fgColor rgb="FF040506"/><bgColor indexed="64"/></patternFill>"#;
    replace_xml(&replace_xml(&bytes, r#"rgb="FF010203""#, font_color), placeholder, fill_xml)
}

#[test]
fn text_is_refused_only_in_the_color_of_its_fill() {
    let [black, white, silver] =
        ["000000", "FFFFFF", "C0C0C0"].map(|it| format!(r#"rgb="FF{it}""#));
    let format_pattern =
        |kind, colors: &str| format!(r#"<patternFill patternType="{kind}">{colors}</patternFill>"#);
    let format_indexed =
        |index| format_pattern("solid", &format!(r#"<fgColor indexed="{index}"/>"#));
    let format_gradient = |first: &str, last: &str| {
        format!(
            r#"<gradientFill><stop position="0"><color {first}/></stop><stop position="1"><color {last}/></stop></gradientFill>"#
        )
    };
    for (fill, hidden_color, visible_color) in [
        (format_pattern("solid", ""), &black[..], &white),
        (format_pattern("darkGray", &format!("<bgColor {black}/>")), &black, &white),
        (format_pattern("none", ""), r#"indexed="65""#, &black),
        (format_indexed(22), &silver, &black),
        (format_indexed(64), &black, &white),
        (format_indexed(65), &white, &black),
        (format_gradient(&black, &black), &black, &white),
        (format_gradient(&white, r#"theme="4""#), &white, &black),
    ] {
        let bytes = create_colored_workbook(hidden_color, &fill);
        assert_refused(bytes, "line 5: cell D5", "is hidden by its color");
        assert_unchanged(&create_colored_workbook(visible_color, &fill));
    }
    let palette =
        format!("<colors><indexedColors><rgbColor {white}/></indexedColors></colors></styleSheet>");
    let create_custom = |color| {
        replace_xml(&create_colored_workbook(color, &format_indexed(0)), "</styleSheet>", &palette)
    };
    assert_refused(create_custom(&white), "line 5: cell D5", "is hidden by its color");
    assert_unchanged(&create_custom(&black));
}

#[test]
fn a_run_of_rich_text_is_compared_with_the_fill_of_its_cell() {
    let white = Format::new().set_font_color(Color::White);
    let create_workbook = |color| {
        let runs = [(&Format::new().set_font_color(color), "00"), (&white, "123")];
        let format = white.clone().set_background_color(Color::Navy);
        edit_workbook(|sheet| sheet.write_rich_string_with_format(3, 2, &runs, &format))
    };
    assert_refused(create_workbook(Color::Navy), "line 4: cell C4", "is hidden by its color");
    assert_unchanged(&create_workbook(Color::Yellow));
}

#[test]
fn conditional_colors_are_compared_with_those_of_the_cell_and_of_other_rules() {
    let create_font = |color| Format::new().set_font_color(color);
    let create_fill = |color| Format::new().set_background_color(color);
    let create_workbook = |cell_format: &Format, rule_formats: &[Format]| {
        edit_workbook(|sheet| {
            for format in rule_formats {
                let rule = ConditionalFormatFormula::new().set_rule("=$E5=40").set_format(format);
                sheet.add_conditional_format(4, 3, 4, 3, &rule)?;
            }
            sheet.set_cell_format(4, 3, cell_format)
        })
    };
    let (font, fill) = (create_font(Color::Red), create_fill(Color::Red));
    for bytes in [
        create_workbook(&fill, &[create_font(Color::Red)]),
        create_workbook(&font, &[create_fill(Color::Red)]),
        create_workbook(&Format::new(), &[font.clone(), fill.clone()]),
    ] {
        assert_refused(bytes, "line 5: cell D5", "has a conditional format");
    }
    assert_unchanged(&create_workbook(&fill, &[create_font(Color::White)]));
    assert_unchanged(&create_workbook(&font, &[create_fill(Color::Yellow)]));
    assert_unchanged(&create_workbook(&font, &[fill.set_font_color(Color::White)]));

    let scale = ConditionalFormat2ColorScale::new().set_maximum_color(Color::Black);
    let bytes = edit_workbook(|sheet| sheet.add_conditional_format(4, 3, 9, 3, &scale));
    assert_refused(bytes, "line 5: cell D5", "has a conditional format");
    let bar = ConditionalFormatDataBar::new().set_fill_color(Color::Black).set_solid_fill(true);
    let bytes = edit_workbook(|sheet| sheet.add_conditional_format(4, 3, 9, 3, &bar));
    assert_refused(bytes, "line 5: cell D5", "has a conditional format");
    let scale = ConditionalFormat3ColorScale::new();
    assert_unchanged(&edit_workbook(|sheet| sheet.add_conditional_format(3, 3, 9, 3, &scale)));
}

#[test]
fn a_control_total_need_not_be_legible_but_must_match() {
    let format = Format::new().set_font_color(Color::White).set_background_color(Color::Navy);
    let scale = ConditionalFormat2ColorScale::new().set_minimum_color("#FCFCFF");
    let band = ConditionalFormatFormula::new()
        .set_rule("=MOD(ROW(),2)=1")
        .set_format(Format::new().set_background_color("#F2F2F2"));
    let create_workbooks = |payee: &str, total: f64| {
        [0, 1, 2].map(|variant| {
            edit_workbook(|sheet| {
                sheet.write_row(5, 1, [if payee.is_empty() { "Total" } else { "E-3" }, payee])?;
                sheet.write_with_format(5, 3, total, &format)?.write(5, 4, 80)?;
                match variant {
                    0 => sheet.add_conditional_format(0, 3, 99, 3, &scale),
                    1 => sheet.add_conditional_format(0, 1, 99, 4, &band),
                    _ => sheet.set_row_hidden(5),
                }
            })
        })
    };
    for bytes in create_workbooks("", 1500.3) {
        assert_unchanged(&bytes);
    }
    for bytes in create_workbooks("", 1600.3) {
        assert_refused(bytes, "line 6", "total");
    }
    for bytes in create_workbooks("e3", 1500.3) {
        assert_refused(bytes, "line 6: cell", "");
    }
}

#[test]
fn a_rule_that_compares_with_constants_colors_only_the_numbers_that_match() {
    use ConditionalFormatCellRule::*;
    // D5 is 1500, and its text is unreadable if both rules match.
    let create_workbook = |font_rule: ConditionalFormatCellRule<i32>, fill_rule| {
        let rules = [
            (font_rule, Format::new().set_font_color(Color::Red)),
            (fill_rule, Format::new().set_background_color(Color::Red)),
        ]
        .map(|(rule, format)| ConditionalFormatCell::new().set_rule(rule).set_format(format));
        edit_workbook(|sheet| {
            sheet.add_conditional_format(4, 3, 9, 3, &rules[0])?;
            sheet.add_conditional_format(4, 3, 9, 3, &rules[1])
        })
    };
    let assert_hidden =
        |bytes| assert_refused(bytes, "line 5: cell D5", "change one of the colors");
    assert_unchanged(&create_workbook(GreaterThan(10_000), LessThan(100)));
    for (matching_rule, other_rule) in [
        (GreaterThan(1499), GreaterThan(1500)),
        (GreaterThanOrEqualTo(1500), GreaterThanOrEqualTo(1501)),
        (LessThan(1501), LessThan(1500)),
        (LessThanOrEqualTo(1500), LessThanOrEqualTo(1499)),
        (EqualTo(1500), EqualTo(1501)),
        (NotEqualTo(1501), NotEqualTo(1500)),
        (Between(2000, 1500), Between(0, 1499)),
        (NotBetween(1, 1499), NotBetween(1500, 2000)),
    ] {
        assert_hidden(create_workbook(matching_rule.clone(), GreaterThan(1)));
        assert_hidden(create_workbook(GreaterThan(1), matching_rule.clone()));
        assert_unchanged(&create_workbook(matching_rule.clone(), other_rule.clone()));
        assert_unchanged(&create_workbook(other_rule, matching_rule));
    }
    // Any operand that is no constant could match, and so could one within floating-point error.
    let bytes = create_workbook(GreaterThan(1), Between(7, 8));
    assert_unchanged(&bytes);
    for operand in ["$E$5*100", "NaN", "1499.9999999999998"] {
        assert_hidden(replace_xml(&bytes, "<formula>8<", &format!("<formula>{operand}<")));
    }
}

/// Gives the amount D5 one rule for each of `formats`, the first with the highest priority.
fn create_workbook_with_rules(formats: &[&Format], stops_if_true: bool) -> Vec<u8> {
    edit_workbook(|sheet| {
        for &format in formats {
            let rule = ConditionalFormatFormula::new().set_rule("=$E5=40").set_format(format);
            sheet.add_conditional_format(4, 3, 4, 3, &rule.set_stop_if_true(stops_if_true))?;
        }
        Ok(sheet)
    })
}

/// Excel takes each property from the first matching rule that sets it.
#[test]
fn a_rule_with_both_colors_is_compared_with_the_rules_of_higher_priority() {
    let pair = Format::new().set_font_color(Color::Yellow).set_background_color(Color::Red);
    for single in [
        Format::new().set_font_color(Color::Red),
        Format::new().set_background_color(Color::Yellow),
    ] {
        for formats in [&[&single, &pair][..], &[&pair, &single, &pair], &[&single, &pair, &single]]
        {
            let bytes = create_workbook_with_rules(formats, false);
            assert_refused(bytes, "line 5: cell D5", "change one of the colors");
        }
        assert_refused(
            create_workbook_with_rules(&[&single, &pair], false),
            "line 5: cell D5",
            "to the top",
        );
        assert_unchanged(&create_workbook_with_rules(&[&pair, &single], false));
        assert_unchanged(&create_workbook_with_rules(&[&single, &pair], true));
    }
}

fn create_white_on_red_rule() -> ConditionalFormatFormula {
    let format = Format::new().set_font_color(Color::White).set_background_color(Color::Red);
    ConditionalFormatFormula::new().set_rule("=$E5=40").set_format(format)
}

#[test]
fn the_fill_of_a_rule_with_both_colors_is_compared_with_the_color_of_the_number_format() {
    let create_workbook = |number_format| {
        edit_workbook(|sheet| {
            sheet.add_conditional_format(4, 3, 4, 3, &create_white_on_red_rule())?;
            sheet.set_cell_format(4, 3, &Format::new().set_num_format(number_format))
        })
    };
    assert_refused(create_workbook("[Red]0.00"), "line 5: cell D5", "change one of the colors");
    assert_unchanged(&create_workbook("0.00;[Red]-0.00"));
    assert_unchanged(&create_workbook("[Black]0.00"));
}

#[test]
fn the_color_of_the_text_section_of_a_number_format_applies_only_to_text() {
    // C4 is text, and D5 is a number.
    let create_workbook = |(row, column), color: &str, has_rule| {
        let format = Format::new().set_num_format(format!("0.00;-0.00;0;[{color}]@"));
        edit_workbook(|sheet| {
            if has_rule {
                sheet.add_conditional_format(
                    row,
                    column,
                    row,
                    column,
                    &create_white_on_red_rule(),
                )?;
            }
            sheet.set_cell_format(row, column, &format)
        })
    };
    assert_refused(create_workbook((3, 2), "Red", true), "line 4: cell C4", "one of the colors");
    assert_refused(
        create_workbook((3, 2), "White", false),
        "line 4: cell C4",
        "hidden by its color",
    );
    for (color, has_rule) in [("Red", false), ("Black", true)] {
        assert_unchanged(&create_workbook((3, 2), color, has_rule));
    }
    for (color, has_rule) in [("Red", true), ("White", false)] {
        assert_unchanged(&create_workbook((4, 3), color, has_rule));
    }
}

#[test]
#[should_panic(expected = "a name that a rule hides is paid")]
fn known_issue_a_name_that_a_rule_and_its_number_format_hide_is_paid() {
    let is_refused = |number_format| {
        let format = Format::new().set_font_color(Color::White);
        let rule = ConditionalFormatFormula::new().set_rule("=$E5=40").set_format(format);
        let bytes = edit_workbook(|sheet| {
            sheet.write(2, 4, "name")?;
            sheet.write(3, 4, "Ann Lee")?;
            sheet.add_conditional_format(4, 4, 4, 4, &rule)?;
            sheet.write_with_format(4, 4, "Bo Ek", &Format::new().set_num_format(number_format))
        });
        read_amounts(bytes, &OPTIONS).is_err_and(|message| message.contains("cell E5"))
    };
    assert!(is_refused("0;-0;0;@"));
    assert!(is_refused("0;-0;0;[White]@"), "a name that a rule hides is paid");
}

/// The conditions of a number format are not evaluated for its colors.
#[test]
#[should_panic(expected = "the color of an unused section is refused")]
fn known_issue_a_highlight_is_refused_for_the_color_of_an_unused_section() {
    let bytes = edit_workbook(|sheet| {
        sheet.add_conditional_format(4, 3, 4, 3, &create_white_on_red_rule())?;
        sheet.set_cell_format(4, 3, &Format::new().set_num_format("[Red][<0]-0.00;0.00"))
    });
    let result = read_amounts(bytes, &OPTIONS);
    assert!(result.is_ok(), "the color of an unused section is refused: {result:?}");
}

#[test]
fn the_fill_of_a_rule_with_both_colors_is_compared_with_the_runs_of_rich_text() {
    let create_workbook = |color| {
        let runs = [(&Format::new().set_font_color(color), "00"), (&Format::new(), "123")];
        edit_workbook(|sheet| {
            sheet.add_conditional_format(3, 2, 3, 2, &create_white_on_red_rule())?;
            sheet.write_rich_string(3, 2, &runs)
        })
    };
    assert_refused(create_workbook(Color::Red), "line 4: cell C4", "change one of the colors");
    assert_unchanged(&create_workbook(Color::Navy));
}

/// LibreOffice draws a color scale over a rule's fill at any priority, which gives white on white.
#[test]
#[should_panic(expected = "white text on a white scale is accepted")]
fn known_issue_a_color_scale_hides_the_text_of_a_rule_of_higher_priority() {
    let scale = ConditionalFormat2ColorScale::new().set_maximum_color(Color::White);
    let bytes = edit_workbook(|sheet| {
        sheet.add_conditional_format(3, 3, 9, 3, &create_white_on_red_rule())?;
        sheet.add_conditional_format(3, 3, 9, 3, &scale)
    });
    let result = read_amounts(bytes, &OPTIONS);
    assert!(result.is_err(), "white text on a white scale is accepted: {result:?}");
}

/// Formulas are not evaluated, so both rules count as matching.
#[test]
#[should_panic(expected = "rules that exclude each other are refused")]
fn known_issue_a_rule_with_both_colors_is_refused_below_a_rule_that_excludes_it() {
    let red_font = Format::new().set_font_color(Color::Red);
    let rule = ConditionalFormatFormula::new().set_rule("=$E5<>40").set_format(red_font);
    let bytes = edit_workbook(|sheet| {
        sheet.add_conditional_format(4, 3, 4, 3, &rule)?;
        sheet.add_conditional_format(4, 3, 4, 3, &create_white_on_red_rule())
    });
    let result = read_amounts(bytes, &OPTIONS);
    assert!(result.is_ok(), "rules that exclude each other are refused: {result:?}");
}

#[test]
fn legible_combinations_of_rules_with_both_colors_are_accepted() {
    let pair = Format::new().set_font_color(Color::White).set_background_color(Color::Red);
    let inverse = Format::new().set_font_color(Color::Red).set_background_color(Color::White);
    let (font, fill) = (
        Format::new().set_font_color(Color::Navy),
        Format::new().set_background_color(Color::Gray),
    );
    assert_unchanged(&create_workbook_with_rules(&[&font, &fill, &pair, &inverse], false));
    // Copying cells duplicates their rules, each with another priority.
    assert_unchanged(&create_workbook_with_rules(&[&font, &pair].repeat(50), false));

    // D5 is 1500, so only one of the rules matches.
    for (font_minimum, pair_minimum) in [(1, 2000), (2000, 1)] {
        assert_unchanged(&edit_workbook(|sheet| {
            let red_font = Format::new().set_font_color(Color::Red);
            for (minimum, format) in [(font_minimum, &red_font), (pair_minimum, &pair)] {
                let condition = ConditionalFormatCellRule::GreaterThan(minimum);
                let rule = ConditionalFormatCell::new().set_rule(condition).set_format(format);
                sheet.add_conditional_format(4, 3, 4, 3, &rule)?;
            }
            Ok(sheet)
        }));
    }
}

#[test]
#[should_panic(expected = "text wider than the standard width is accepted")]
fn known_issue_a_text_amount_that_the_standard_width_cuts_off_is_accepted() {
    // The column has 64 pixels, and the text takes 75.
    let result = read_amounts(edit_workbook(|sheet| sheet.write(4, 3, "1,500,000.00")), &OPTIONS);
    assert!(result.is_err(), "text wider than the standard width is accepted: {result:?}");
}

#[test]
#[should_panic(expected = "text that its letters make too wide is accepted")]
fn known_issue_a_text_amount_whose_letters_are_barely_too_wide_is_accepted() {
    // The letters count as 13 pixels, and take over 20.
    let bytes =
        edit_workbook(|sheet| sheet.set_column_width_pixels(3, 72)?.write(4, 3, "USD 15,000.25"));
    let result = read_amounts(bytes, &OPTIONS);
    assert!(result.is_err(), "text that its letters make too wide is accepted: {result:?}");
}

#[test]
fn a_text_amount_that_is_cut_off_is_refused() {
    let create_workbook = |format: Format, has_neighbor: bool, row_points: Option<u32>| {
        edit_workbook(|sheet| {
            if !has_neighbor {
                sheet.clear_cell(4, 4);
            }
            if let Some(points) = row_points {
                sheet.set_row_height(4, points)?;
            }
            sheet.set_column_width(3, 4)?.write_with_format(4, 3, "1500.00", &format)
        })
    };
    let create_aligned = |alignment| Format::new().set_align(alignment);
    for bytes in [
        create_workbook(Format::new(), true, None),
        create_workbook(create_aligned(FormatAlign::Right), false, None),
        create_workbook(create_aligned(FormatAlign::Center), false, None),
        create_workbook(create_aligned(FormatAlign::Fill), false, None),
        create_workbook(Format::new().set_text_wrap(), false, Some(16)),
    ] {
        assert_refused(bytes, "line 5: cell D5", "is too wide for its column");
    }
    assert_unchanged(&create_workbook(Format::new(), false, None));
    assert_unchanged(&create_workbook(Format::new().set_shrink(), true, None));
    assert_unchanged(&create_workbook(Format::new().set_text_wrap(), true, None));
    assert_unchanged(&edit_workbook(|sheet| sheet.set_column_width(3, 6)?.write(4, 3, "1500.00")));
    assert_unchanged(&edit_workbook(|sheet| sheet.set_column_width(2, 3)));
}

#[test]
fn a_value_that_its_indent_pushes_out_of_the_column_is_refused() {
    let create_workbook = |row, column, indent| {
        let format = Format::new().set_align(FormatAlign::Left).set_indent(indent);
        edit_workbook(|sheet| sheet.set_cell_format(row, column, &format))
    };
    assert_refused(create_workbook(4, 3, 5), "line 5: cell D5", "is too wide for its column");
    assert_refused(create_workbook(3, 2, 20), "line 4: cell C4", "is too wide for its column");
    assert_unchanged(&create_workbook(4, 3, 2));
}
