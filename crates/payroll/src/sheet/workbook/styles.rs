//! What fonts, fills and number formats do to the visibility of a cell.

use std::rc::Rc;

use foldhash::HashMap;

use super::Defect;
use super::alternate_content::{Branch, BranchFilter};
use super::colors::{BLACK, Gradient, Rgb, Theme, WHITE, has_unreadable_pair, mix_colors};
use super::number_format::NumberFormat;
use super::package::{Attributes, Node, Package, Result};

const FONT_POINTS_MIN: f64 = 3.0;

/// Bounds the work per cell. Spreadsheets write two or three, and a fill with more is not plain.
const GRADIENT_STOP_COUNT_MAX: usize = 16;

/// A level of indentation is three spaces wide, which is at most this many characters.
const INDENT_WIDTH: f64 = 2.0;

/// Column widths are in digits of the default typeface. Those of Verdana are 1.4 of Calibri's.
const OTHER_TYPEFACE_SCALE: f64 = 1.5;

/// An upper bound on the size of a parsed number format, per byte of its code.
const PARSED_FORMAT_BYTES: usize = 256;

#[derive(Default)]
pub struct Styles {
    pub theme: Theme,
    cell_styles: Vec<CellStyle>,
}

pub struct CellStyle {
    pub number_format: Rc<NumberFormat>,
    pub defect: Option<Defect>,
    /// An upper bound on the font's width relative to the default font, and at least 1.
    pub font_scale: f64,
    /// In characters.
    pub indent_width: f64,
    /// The color that the number format gives a value that is text.
    pub text_section_color: Option<Rgb>,
    pub background: Vec<Gradient>,
}

/// The properties of a font, a fill or a run of rich text.
#[derive(Clone, Default)]
pub struct Appearance {
    is_struck: bool,
    font_points: Option<f64>,
    typeface: Option<Rc<str>>,
    pub text_color: Option<Rgb>,
    /// The share of the cell that has `pattern_color`. `None` if the fill names no pattern.
    pattern_density: Option<f64>,
    pattern_color: Option<Rgb>,
    fill_color: Option<Rgb>,
    gradient_stops: Vec<Rgb>,
    is_gradient: bool,
}

impl Styles {
    /// Spreadsheets differ in the branch of alternate content that they show, so a style has the
    /// defects of both.
    pub fn read(package: &mut Package, path: Option<&str>, mut theme: Theme) -> Result<Self> {
        let Some(path) = path else { return Ok(Self { theme, ..Self::default() }) };
        theme.read_palette(package, path)?;
        let mut filter = BranchFilter::new(Branch::Fallback);
        let mut cell_styles = Self::read_cell_styles(package, path, &theme, &mut filter)?;
        if filter.has_skipped_branch {
            let mut filter = BranchFilter::new(Branch::FirstChoice);
            let choices = Self::read_cell_styles(package, path, &theme, &mut filter)?;
            if choices.len() != cell_styles.len() {
                return Err("its alternate content has two lists of cell styles".into());
            }
            for (style, choice) in cell_styles.iter_mut().zip(choices) {
                style.defect = style.defect.into_iter().chain(choice.defect).min();
            }
        }
        Ok(Self { theme, cell_styles })
    }

    fn read_cell_styles(
        package: &mut Package,
        path: &str,
        theme: &Theme,
        filter: &mut BranchFilter,
    ) -> Result<Vec<CellStyle>> {
        let mut cell_styles = Vec::<CellStyle>::new();
        let (mut fonts, mut fills) = (Vec::<Appearance>::new(), Vec::<Appearance>::new());
        let mut number_formats = HashMap::<u32, Rc<NumberFormat>>::default();
        let mut section = String::new();
        package.visit_metadata(path, |node, budget| {
            if filter.skip_node(&node) {
                return Ok(());
            }
            if matches!(node, Node::End(name) if name == section) {
                section.clear();
            }
            let Node::Start(name, attributes) = node else { return Ok(()) };
            let format_id = attributes.parse("numFmtId").unwrap_or(0);
            let appearances = match (&section[..], name) {
                ("", "numFmts" | "fonts" | "fills" | "cellXfs") => {
                    section = name.into();
                    return Ok(());
                }
                ("numFmts", "numFmt") => {
                    let code = attributes.get("formatCode").unwrap_or_default();
                    budget.reserve(code.len() * PARSED_FORMAT_BYTES)?;
                    number_formats.insert(format_id, NumberFormat::parse(&code).into());
                    return Ok(());
                }
                ("cellXfs", "xf") => {
                    let [font, fill] =
                        [(&fonts, "fontId"), (&fills, "fillId")].map(|(all, key)| {
                            all.get(attributes.parse(key).unwrap_or(0)).cloned().unwrap_or_default()
                        });
                    let number_format = (number_formats.entry(format_id))
                        .or_insert_with(|| NumberFormat::from_builtin_id(format_id).into());
                    let font_scale = fonts.first().map_or(1.0, |default| font.get_scale(default));
                    let format = number_format.clone();
                    let style = CellStyle::new(&font, &fill, format, font_scale, theme);
                    budget.reserve(3 * size_of::<CellStyle>())?;
                    cell_styles.push(style);
                    return Ok(());
                }
                ("cellXfs", "alignment") => {
                    if let Some(style) = cell_styles.last_mut() {
                        let indent: u32 = attributes.parse("indent").unwrap_or(0);
                        style.indent_width = f64::from(indent) * INDENT_WIDTH;
                    }
                    return Ok(());
                }
                ("fonts", _) => &mut fonts,
                ("fills", _) => &mut fills,
                _ => return Ok(()),
            };
            if section.strip_suffix('s') == Some(name) {
                appearances.push(Appearance::default());
            } else if let Some(appearance) = appearances.last_mut() {
                appearance.apply_element(name, attributes, theme);
            }
            Ok(())
        })?;
        Ok(cell_styles)
    }

    pub fn get_cell_style(&self, index: u32) -> Option<&CellStyle> {
        self.cell_styles.get(index as usize)
    }
}

impl CellStyle {
    fn new(
        font: &Appearance,
        fill: &Appearance,
        number_format: Rc<NumberFormat>,
        font_scale: f64,
        theme: &Theme,
    ) -> Self {
        let indexes = number_format.get_color_indexes().into_iter();
        let mut text_colors = Vec::from_iter(indexes.filter_map(|it| theme.get_palette_color(it)));
        text_colors.push(font.text_color.unwrap_or(BLACK));
        let background = fill.get_background().unwrap_or_else(|| Gradient::from_stops(&[WHITE]));
        let is_hidden =
            has_unreadable_pair(text_colors.iter().copied(), background.iter().copied());
        let defect =
            font.find_defect().or(fill.find_defect()).or(is_hidden.then_some(Defect::Invisible));
        let text_section_color =
            number_format.get_text_color_index().and_then(|it| theme.get_palette_color(it));
        Self {
            number_format,
            defect,
            font_scale,
            indent_width: 0.0,
            text_section_color,
            background,
        }
    }
}

impl Appearance {
    /// Records a descendant of the element that `self` stands for.
    pub fn apply_element(&mut self, name: &str, attributes: Attributes, theme: &Theme) {
        match name {
            "strike" => self.is_struck = attributes.get_bool("val").unwrap_or(true),
            "sz" => self.font_points = attributes.parse("val"),
            "name" => self.typeface = attributes.get("val").map(Rc::from),
            "patternFill" => {
                self.pattern_density = attributes.get("patternType").map(|it| get_density(&it));
            }
            "gradientFill" => self.is_gradient = true,
            "color" => {
                let color = theme.resolve_color(attributes).unwrap_or(BLACK);
                if !self.is_gradient {
                    self.text_color = Some(color);
                } else if self.gradient_stops.len() <= GRADIENT_STOP_COUNT_MAX {
                    self.gradient_stops.push(color);
                }
            }
            "fgColor" => self.pattern_color = theme.resolve_color(attributes),
            "bgColor" => self.fill_color = theme.resolve_color(attributes),
            _ => {}
        }
    }

    /// Returns the defect that this has whatever colors it is combined with.
    pub fn find_defect(&self) -> Option<Defect> {
        let is_invisible = self.font_points.is_some_and(|points| points < FONT_POINTS_MIN)
            || self.gradient_stops.len() > GRADIENT_STOP_COUNT_MAX;
        (self.is_struck.then_some(Defect::StruckThrough))
            .or(is_invisible.then_some(Defect::Invisible))
    }

    fn get_scale(&self, default: &Self) -> f64 {
        let size_scale =
            self.font_points.zip(default.font_points).map_or(1.0, |(own, it)| own / it);
        let is_other_typeface = self.typeface.is_some() && self.typeface != default.typeface;
        (size_scale * if is_other_typeface { OTHER_TYPEFACE_SCALE } else { 1.0 }).max(1.0)
    }

    /// Returns the colors of a cell's fill. An automatic pattern is black, also a solid one.
    fn get_background(&self) -> Option<Vec<Gradient>> {
        if !self.gradient_stops.is_empty() {
            return Some(Gradient::from_stops(&self.gradient_stops));
        }
        let density = self.pattern_density.filter(|&density| density > 0.0)?;
        let pattern = self.pattern_color.unwrap_or(BLACK);
        let base = if density < 1.0 { self.fill_color.unwrap_or(WHITE) } else { pattern };
        // Excel draws the pattern on the base, and LibreOffice mixes the two.
        Some(vec![Gradient(base, mix_colors(base, pattern, density))])
    }
}

/// Returns the approximate share of a cell that `pattern_type` covers.
fn get_density(pattern_type: &str) -> f64 {
    match pattern_type {
        "none" => 0.0,
        "solid" => 1.0,
        "gray0625" => 0.0625,
        "gray125" => 0.125,
        "darkGray" | "darkTrellis" => 0.75,
        _ if pattern_type.starts_with("light") => 0.25,
        _ => 0.5,
    }
}
