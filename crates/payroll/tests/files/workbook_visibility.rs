//! Cells that a combination of colors, an indent or a neighbor hides.

use rust_xlsxwriter::{
    Color, ConditionalFormat2ColorScale, ConditionalFormat3ColorScale, ConditionalFormatDataBar,
    ConditionalFormatFormula, Format, FormatAlign,
};

use crate::assert_refused;
use crate::workbook::{assert_unchanged, edit_workbook};
use crate::xlsx::replace_xml;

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
