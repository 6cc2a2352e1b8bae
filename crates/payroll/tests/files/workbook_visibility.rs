//! Workbooks that are not plain: colors, conditional formats, drawings and narrow columns.

use rust_xlsxwriter::{
    Button, Color, ConditionalFormat2ColorScale, ConditionalFormatDataBar,
    ConditionalFormatFormula, Format, FormatAlign, Note, Shape,
};

use crate::workbook::{assert_unchanged, edit_workbook};
use crate::xlsx::{create_format, replace_xml};
use crate::{OPTIONS, assert_needs_total, assert_refused, read_amounts};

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
        assert_needs_total(bytes, "line 5: cell D5", "is hidden by its color");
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
                    0 => sheet.add_conditional_format(5, 3, 99, 3, &scale),
                    1 => sheet.add_conditional_format(5, 1, 99, 4, &band),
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
fn the_color_of_the_text_section_of_a_number_format_applies_only_to_text() {
    // C4 is text, and D5 is a number.
    let create_workbook = |row, column, color: &str| {
        let format = create_format(&format!("0.00;-0.00;0;[{color}]@"));
        edit_workbook(|sheet| sheet.set_cell_format(row, column, &format))
    };
    assert_needs_total(create_workbook(3, 2, "White"), "line 4: cell C4", "hidden by its color");
    assert_unchanged(&create_workbook(3, 2, "Red"));
    assert_unchanged(&create_workbook(4, 3, "White"));
}

fn create_rule(format: Format) -> ConditionalFormatFormula {
    ConditionalFormatFormula::new().set_rule("=$E5=40").set_format(format)
}

fn create_white_on_red_rule() -> ConditionalFormatFormula {
    create_rule(Format::new().set_font_color(Color::White).set_background_color(Color::Red))
}

#[test]
fn any_conditional_format_on_a_paid_cell_needs_a_total() {
    for rule in [
        create_rule(Format::new().set_font_strikethrough()),
        create_rule(Format::new().set_font_color(Color::White)),
        create_rule(Format::new().set_background_color(Color::Yellow)),
        create_rule(create_format("[$¥-411]0")),
        create_white_on_red_rule(),
    ] {
        let add_rule = |first_row, column| {
            edit_workbook(|sheet| {
                sheet.add_conditional_format(first_row, column, 99, column, &rule)
            })
        };
        for (column, name) in [(1, "B5"), (2, "C5"), (3, "D5")] {
            assert_needs_total(add_rule(4, column), &format!("line 5: cell {name}"), "conditional");
        }
        assert_unchanged(&add_rule(4, 4));
        assert_unchanged(&add_rule(5, 3));
    }
    // Without its classic form, a data bar is only in the extension list.
    let bar = ConditionalFormatDataBar::new().set_bar_only(true);
    let bytes = edit_workbook(|sheet| sheet.add_conditional_format(3, 3, 9, 3, &bar));
    let extension = replace_xml(&bytes, r#"sqref="D4:D10""#, r#"sqref="Z1""#);
    for bytes in [bytes, extension] {
        assert_needs_total(bytes, "line 4: cell D4", "conditional format");
    }
}

#[test]
fn a_name_that_a_rule_and_its_number_format_hide_needs_a_total() {
    let rule = create_rule(Format::new().set_font_color(Color::White));
    for code in ["0;-0;0;@", "0;-0;0;[White]@"] {
        let bytes = edit_workbook(|sheet| {
            sheet.write_column(2, 4, ["name", "Ann Lee"])?;
            sheet.add_conditional_format(4, 4, 4, 4, &rule)?;
            sheet.write_with_format(4, 4, "Bo Ek", &create_format(code))
        });
        assert_needs_total(bytes, "line 5: cell E5", "conditional format");
    }
}

/// LibreOffice draws a color scale over a rule's fill at any priority, which gives white on white.
#[test]
fn a_color_scale_that_hides_the_text_of_a_rule_needs_a_total() {
    let scale = ConditionalFormat2ColorScale::new().set_maximum_color(Color::White);
    let bytes = edit_workbook(|sheet| {
        sheet.add_conditional_format(3, 3, 9, 3, &create_white_on_red_rule())?;
        sheet.add_conditional_format(3, 3, 9, 3, &scale)
    });
    assert_needs_total(bytes, "line 4: cell D4", "conditional format");
}

#[test]
fn a_legible_combination_of_rules_and_formats_is_paid_with_a_total() {
    let red_font = create_rule(Format::new().set_font_color(Color::Red)).set_rule("=$E5<>40");
    let exclusive_rules = edit_workbook(|sheet| {
        sheet.add_conditional_format(4, 3, 4, 3, &red_font)?;
        sheet.add_conditional_format(4, 3, 4, 3, &create_white_on_red_rule())
    });
    let unused_section = edit_workbook(|sheet| {
        sheet.add_conditional_format(4, 3, 4, 3, &create_white_on_red_rule())?;
        sheet.set_cell_format(4, 3, &create_format("[Red][<0]-0.00;0.00"))
    });
    for bytes in [exclusive_rules, unused_section] {
        assert_needs_total(bytes, "line 5: cell D5", "conditional format");
    }
}

#[test]
fn a_cell_that_a_drawing_could_cover_needs_a_total() {
    // Rows are 20 pixels high, and columns are 64 pixels wide.
    let add_shape = |row, column, width, height| {
        let shape = Shape::textbox().set_text("900").set_width(width).set_height(height);
        edit_workbook(|sheet| sheet.insert_shape(row, column, &shape))
    };
    assert_needs_total(add_shape(4, 3, 60, 10), "line 5: cell D5", "covered by a shape");
    assert_needs_total(add_shape(0, 0, 320, 70), "line 4: cell B4", "covered by a shape");
    for (row, column, width, height) in [(0, 0, 320, 50), (3, 4, 200, 200), (5, 0, 320, 1)] {
        assert_unchanged(&add_shape(row, column, width, height));
    }

    // Other writers give a picture a size instead of an end.
    let add_anchor = |name: &str, start: &str| {
        let xml = format!(r#"<{name}>{start}<ext cx="1" cy="1"/></{name}></xdr:wsDr>"#);
        replace_xml(&add_shape(9, 9, 9, 9), "</xdr:wsDr>", &xml)
    };
    let add_picture = |column| {
        add_anchor("oneCellAnchor", &format!("<from><col>{column}</col><row>0</row></from>"))
    };
    assert_needs_total(add_picture(3), "line 4: cell D4", "covered by a shape");
    assert_unchanged(&add_picture(4));
    assert_needs_total(add_anchor("absoluteAnchor", r#"<pos x="0" y="0"/>"#), "line 4", "covered");
}

#[test]
fn a_visible_note_or_a_form_control_needs_a_total() {
    let add_note = |is_visible| {
        edit_workbook(|sheet| sheet.insert_note(3, 1, &Note::new("900").set_visible(is_visible)))
    };
    assert_unchanged(&add_note(false));
    for bytes in [
        add_note(true),
        replace_xml(&add_note(false), "<div ", "<br><div "),
        edit_workbook(|sheet| sheet.insert_button(3, 3, &Button::new())),
    ] {
        assert_needs_total(bytes, "line 4", "may be covered");
    }
}

#[test]
fn a_number_that_may_be_too_wide_for_its_column_needs_a_total() {
    let create_workbook = |column, pixels, number: f64, format: Format| {
        edit_workbook(|sheet| {
            sheet
                .set_column_width_pixels(column, pixels)?
                .write_with_format(4, column, number, &format)
        })
    };
    let create_money = || create_format("#,##0.00");
    for bytes in [
        // The widest columns in which LibreOffice showed `###` in Calibri 11 or Arial 10.
        create_workbook(3, 34, 15.0, create_format("0.00")),
        create_workbook(3, 52, 1500.0, create_money()),
        create_workbook(3, 55, 1500.0, create_format("#,##0.00_);(#,##0.00)")),
        create_workbook(3, 55, 12_345.78, create_format("0.00")),
        create_workbook(3, 76, 1_500_000.0, create_money()),
        create_workbook(3, 82, 1500.0, create_format(r#"#,##0.00" EUR""#)),
        create_workbook(3, 89, 1500.0, create_money().set_font_size(28)),
        create_workbook(3, 64, 1500.0, create_money().set_font_name("Verdana")),
        create_workbook(3, 33, 1500.25, Format::new()),
        create_workbook(2, 33, 1_234_567.0, Format::new()),
        // The sheet sets no width.
        edit_workbook(|sheet| sheet.write_with_format(4, 3, 1_500_000.0, &create_money())),
    ] {
        assert_needs_total(bytes, "line 5", "too wide for its column");
    }
    assert_unchanged(&edit_workbook(|sheet| sheet.set_cell_format(4, 3, &create_money())));
    assert_unchanged(&create_workbook(3, 47, 1_500.000_000_000_36, Format::new()));
}

#[test]
fn a_text_amount_that_may_be_cut_off_needs_a_total() {
    let create_workbook = |pixels, text| {
        edit_workbook(|sheet| sheet.set_column_width_pixels(3, pixels)?.write(4, 3, text))
    };
    for bytes in [
        create_workbook(33, "1500.00"),
        create_workbook(72, "USD 15,000.25"),
        edit_workbook(|sheet| sheet.write(4, 3, "1,500,000.00")),
    ] {
        assert_needs_total(bytes, "line 5: cell D5", "too wide for its column");
    }
    assert_unchanged(&create_workbook(56, "1500.00"));
    // Long ids are often clipped on purpose, and no total could confirm them.
    let bytes = edit_workbook(|sheet| sheet.write(4, 2, "ann.lee@example.com"));
    assert_eq!(read_amounts(bytes, &OPTIONS), Ok(vec![30, 150_000]));
}

#[test]
fn a_value_that_its_indent_pushes_out_of_the_column_needs_a_total() {
    let create_workbook = |row, column, indent| {
        let format = Format::new().set_align(FormatAlign::Left).set_indent(indent);
        edit_workbook(|sheet| sheet.set_cell_format(row, column, &format))
    };
    assert_needs_total(create_workbook(4, 3, 5), "line 5: cell D5", "too wide for its column");
    assert_needs_total(create_workbook(3, 2, 20), "line 4: cell C4", "too wide for its column");
    assert_unchanged(&create_workbook(4, 3, 2));
}
