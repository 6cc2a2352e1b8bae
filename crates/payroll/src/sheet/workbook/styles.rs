//! What fonts, fills and number formats do to the visibility of a cell.

use std::rc::Rc;

use foldhash::HashMap;

use super::Defect;
use super::number_format::NumberFormat;
use super::package::{Attributes, Node, Package, Result};

type Rgb = [u8; 3];

const BLACK: Rgb = [0; 3];
const WHITE: Rgb = [255; 3];

/// The start of the indexed palette, which repeats once.
const PALETTE: [Rgb; 8] = [
    BLACK,
    WHITE,
    [255, 0, 0],
    [0, 255, 0],
    [0, 0, 255],
    [255, 255, 0],
    [255, 0, 255],
    [0, 255, 255],
];

/// Text is unreadable if no channel differs from the background by this much.
const CONTRAST_MIN: u8 = 24;
const FONT_POINTS_MIN: f64 = 3.0;

/// An upper bound on the size of a parsed number format, per byte of its code.
const PARSED_FORMAT_BYTES: usize = 256;

#[derive(Default)]
pub struct Styles {
    pub theme: Theme,
    cell_styles: Vec<CellStyle>,
    /// The formats that conditional rules apply.
    differential_formats: Vec<Appearance>,
}

pub struct CellStyle {
    pub number_format: Rc<NumberFormat>,
    pub defect: Option<Defect>,
    /// The font's size relative to the default font, or zero if the text shrinks to fit.
    pub font_scale: f64,
}

/// The colors of the theme, by the index that styles use.
pub struct Theme(Vec<Rgb>);

/// The properties of a font, a fill, a run of rich text or a differential format.
#[derive(Clone, Copy, Default)]
pub struct Appearance {
    is_struck: bool,
    font_points: Option<f64>,
    has_number_format: bool,
    has_no_pattern: bool,
    is_solid: bool,
    text_color: Color,
    pattern_color: Color,
    fill_color: Color,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Color {
    #[default]
    Automatic,
    Rgb(Rgb),
    /// An entry of the indexed palette that is not in `PALETTE`.
    Indexed(usize),
    Unknown,
}

impl Styles {
    pub fn read(package: &mut Package, path: Option<&str>, theme: Theme) -> Result<Self> {
        let mut styles = Self { theme, ..Self::default() };
        let (mut fonts, mut fills) = (Vec::<Appearance>::new(), Vec::<Appearance>::new());
        let mut number_formats = HashMap::<u32, Rc<NumberFormat>>::default();
        let mut section = String::new();
        let Some(path) = path else { return Ok(styles) };
        package.visit_metadata(path, |node, budget| {
            if matches!(node, Node::End(name) if name == section) {
                section.clear();
            }
            let Node::Start(name, attributes) = node else { return Ok(()) };
            let format_id = attributes.parse("numFmtId").unwrap_or(0);
            let appearances = match (&section[..], name) {
                ("", "numFmts" | "fonts" | "fills" | "cellXfs" | "dxfs") => {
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
                            all.get(attributes.parse(key).unwrap_or(0)).copied().unwrap_or_default()
                        });
                    let number_format = (number_formats.entry(format_id))
                        .or_insert_with(|| NumberFormat::from_builtin_id(format_id).into());
                    let default_points = fonts.first().and_then(|font| font.font_points);
                    let font_scale = font.font_points.zip(default_points).map(|(own, it)| {
                        // A larger font may have a narrower face: Calibri 11 is as wide as Arial 10.
                        if own > it { (own / it / 1.1).max(1.0) } else { own / it }
                    });
                    let (format, font_scale) = (number_format.clone(), font_scale.unwrap_or(1.0));
                    styles.cell_styles.push(CellStyle::new(font, fill, format, font_scale));
                    return Ok(());
                }
                ("cellXfs", "alignment") => {
                    let fits_any_width = attributes.get_bool("shrinkToFit") == Some(true);
                    if let Some(style) = styles.cell_styles.last_mut().filter(|_| fits_any_width) {
                        style.font_scale = 0.0;
                    }
                    return Ok(());
                }
                ("fonts", _) => &mut fonts,
                ("fills", _) => &mut fills,
                ("dxfs", _) => &mut styles.differential_formats,
                _ => return Ok(()),
            };
            if section.strip_suffix('s') == Some(name) {
                appearances.push(Appearance::default());
            } else if let Some(appearance) = appearances.last_mut() {
                appearance.apply_element(name, attributes, &styles.theme);
            }
            Ok(())
        })?;
        Ok(styles)
    }

    pub fn get_cell_style(&self, index: u32) -> Option<&CellStyle> {
        self.cell_styles.get(index as usize)
    }

    pub fn get_differential_format(&self, index: usize) -> Appearance {
        self.differential_formats.get(index).copied().unwrap_or_default()
    }
}

impl CellStyle {
    fn new(
        font: Appearance,
        fill: Appearance,
        number_format: Rc<NumberFormat>,
        font_scale: f64,
    ) -> Self {
        // A cell's solid fill has the pattern's color, and a differential fill only a background.
        let fill_color = match fill {
            Appearance { is_solid: true, pattern_color, .. } => pattern_color,
            Appearance { fill_color: Color::Unknown, .. } => Color::Unknown,
            _ => Color::Automatic,
        };
        let mut colors = number_format.get_color_indexes().into_iter().map(get_palette_color);
        let find_defect = |text_color| Appearance { text_color, fill_color, ..font }.find_defect();
        let defect = find_defect(font.text_color).or_else(|| colors.find_map(find_defect));
        Self { number_format, defect, font_scale }
    }
}

impl Appearance {
    /// Records a descendant of the element that `self` stands for.
    pub fn apply_element(&mut self, name: &str, attributes: Attributes, theme: &Theme) {
        match name {
            "strike" => self.is_struck = attributes.get_bool("val").unwrap_or(true),
            "sz" => self.font_points = attributes.parse("val"),
            "numFmt" => {
                let code = attributes.get("formatCode").unwrap_or_default();
                self.has_number_format =
                    !matches!(NumberFormat::parse(&code), NumberFormat::General);
            }
            "patternFill" => {
                let pattern = attributes.get("patternType").unwrap_or_default();
                (self.has_no_pattern, self.is_solid) = (pattern == "none", pattern == "solid");
            }
            "gradientFill" => self.fill_color = Color::Unknown,
            // Any later `color` is that of the border.
            "border" if self.text_color == Color::Automatic => self.text_color = Color::Rgb(BLACK),
            "color" if self.text_color == Color::Automatic => {
                self.text_color = theme.resolve_color(attributes);
            }
            "fgColor" => self.pattern_color = theme.resolve_color(attributes),
            "bgColor" if !self.has_no_pattern => self.fill_color = theme.resolve_color(attributes),
            _ => {}
        }
    }

    pub fn find_defect(self) -> Option<Defect> {
        let has_contrast = match (self.text_color.get_rgb(BLACK), self.fill_color.get_rgb(WHITE)) {
            (Some(text), Some(fill)) => (0..3).any(|i| text[i].abs_diff(fill[i]) >= CONTRAST_MIN),
            _ => self.text_color != self.fill_color,
        };
        let is_tiny = self.font_points.is_some_and(|points| points < FONT_POINTS_MIN);
        (self.is_struck.then_some(Defect::StruckThrough))
            .or((is_tiny || !has_contrast).then_some(Defect::Invisible))
    }

    /// Whether a conditional rule with this format changes what a cell says.
    pub fn alters_content(self) -> bool {
        self.has_number_format || self.find_defect().is_some()
    }
}

impl Color {
    fn get_rgb(self, automatic: Rgb) -> Option<Rgb> {
        match self {
            Self::Automatic => Some(automatic),
            Self::Rgb(rgb) => Some(rgb),
            Self::Indexed(_) | Self::Unknown => None,
        }
    }
}

impl Default for Theme {
    fn default() -> Self {
        Self(vec![WHITE, BLACK])
    }
}

impl Theme {
    pub fn read(package: &mut Package, path: &str) -> Result<Self> {
        let mut colors = Vec::new();
        package.visit_metadata(path, |node, _| {
            // The color scheme comes first.
            if let Node::Start("srgbClr" | "sysClr", attributes) = node {
                let hex = attributes.get("lastClr").or(attributes.get("val")).unwrap_or_default();
                colors.push(parse_rgb(&hex).unwrap_or(if hex == "window" { WHITE } else { BLACK }));
            }
            Ok(())
        })?;
        // The scheme lists dark before light, and styles count light before dark.
        colors.chunks_exact_mut(2).take(2).for_each(|pair| pair.swap(0, 1));
        Ok(Self(colors))
    }

    fn resolve_color(&self, attributes: Attributes) -> Color {
        let color = if let Some(index) = attributes.parse::<usize>("theme") {
            self.0.get(index).copied().map_or(Color::Unknown, Color::Rgb)
        } else if let Some(hex) = attributes.get("rgb") {
            parse_rgb(&hex).map_or(Color::Unknown, Color::Rgb)
        } else {
            attributes.parse("indexed").map_or(Color::Automatic, get_palette_color)
        };
        let Color::Rgb(rgb) = color else { return color };
        let tint: f64 = attributes.parse("tint").unwrap_or(0.0);
        let target = if tint > 0.0 { 255.0 } else { 0.0 };
        Color::Rgb(rgb.map(f64::from).map(|value| (value + (target - value) * tint.abs()) as u8))
    }
}

fn get_palette_color(index: usize) -> Color {
    match index {
        ..16 => Color::Rgb(PALETTE[index % PALETTE.len()]),
        16..64 => Color::Indexed(index),
        _ => Color::Automatic,
    }
}

/// Parses `RRGGBB` or `AARRGGBB`. Spreadsheets ignore the alpha channel.
fn parse_rgb(hex: &str) -> Option<Rgb> {
    let [_, rgb @ ..] = u32::from_str_radix(hex, 16).ok()?.to_be_bytes();
    Some(rgb)
}
