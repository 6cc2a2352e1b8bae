//! Resolves the colors of a workbook, and compares those of text with its background.

use super::package::{Attributes, Node, Package, Result};

pub type Rgb = [u8; 3];

pub const BLACK: Rgb = [0; 3];
pub const WHITE: Rgb = [255; 3];

/// The indexed colors 0 to 63 of ECMA-376, 18.8.27.
const DEFAULT_PALETTE: &str = "\
    000000 FFFFFF FF0000 00FF00 0000FF FFFF00 FF00FF 00FFFF \
    000000 FFFFFF FF0000 00FF00 0000FF FFFF00 FF00FF 00FFFF \
    800000 008000 000080 808000 800080 008080 C0C0C0 808080 \
    9999FF 993366 FFFFCC CCFFFF 660066 FF8080 0066CC CCCCFF \
    000080 FF00FF FFFF00 00FFFF 800080 800000 008080 0000FF \
    00CCFF CCFFFF CCFFCC FFFF99 99CCFF FF99CC CC99FF FFCC99 \
    3366FF 33CCCC 99CC00 FFCC00 FF9900 FF6600 666699 969696 \
    003366 339966 003300 333300 993300 993366 333399 333333";

/// The index of the system's background. Any other index past the palette is automatic.
const BACKGROUND_INDEX: usize = 65;

/// The Office theme, for a workbook that has none.
const DEFAULT_SCHEME: &str =
    "FFFFFF 000000 E7E6E6 44546A 4472C4 ED7D31 A5A5A5 FFC000 5B9BD5 70AD47";

/// Text is unreadable if no channel differs from the background by this much.
const CONTRAST_MIN: u8 = 24;

/// Keeps the samples of a gradient closer than `CONTRAST_MIN`.
const GRADIENT_STEP_COUNT: u8 = 16;

/// The colors that styles refer to by index.
pub struct Theme {
    scheme: Vec<Rgb>,
    palette: Vec<Rgb>,
}

/// All colors between two ends, which are equal for a solid fill.
#[derive(Clone, Copy, PartialEq)]
pub struct Gradient(pub Rgb, pub Rgb);

impl Default for Theme {
    fn default() -> Self {
        let parse_colors = |text: &str| text.split(' ').filter_map(parse_rgb).collect();
        Self { scheme: parse_colors(DEFAULT_SCHEME), palette: parse_colors(DEFAULT_PALETTE) }
    }
}

impl Theme {
    pub fn read(package: &mut Package, path: &str) -> Result<Self> {
        let mut scheme = Vec::new();
        package.visit_metadata(path, |node, _| {
            // The color scheme comes first.
            if let Node::Start("srgbClr" | "sysClr", attributes) = node {
                let hex = attributes.get("lastClr").or(attributes.get("val")).unwrap_or_default();
                scheme.push(parse_rgb(&hex).unwrap_or(if hex == "window" { WHITE } else { BLACK }));
            }
            Ok(())
        })?;
        // The scheme lists dark before light, and styles count light before dark.
        scheme.chunks_exact_mut(2).take(2).for_each(|pair| pair.swap(0, 1));
        Ok(Self { scheme, ..Self::default() })
    }

    /// Reads a custom palette, which follows the styles that use it in the part at `path`.
    pub fn read_palette(&mut self, package: &mut Package, path: &str) -> Result<()> {
        let mut entries = self.palette.iter_mut();
        package.visit_part(path, |node, _| {
            if let Node::Start("rgbColor", attributes) = node
                && let Some(entry) = entries.next()
            {
                *entry = parse_rgb(&attributes.get("rgb").unwrap_or_default()).unwrap_or(*entry);
            }
            Ok(())
        })
    }

    /// Returns `None` for the automatic color.
    pub fn resolve_color(&self, attributes: Attributes) -> Option<Rgb> {
        let color = if let Some(index) = attributes.parse::<usize>("theme") {
            *self.scheme.get(index)?
        } else if let Some(hex) = attributes.get("rgb") {
            parse_rgb(&hex)?
        } else {
            self.get_palette_color(attributes.parse("indexed")?)?
        };
        let tint: f64 = attributes.parse("tint").unwrap_or(0.0);
        Some(mix_colors(color, if tint > 0.0 { WHITE } else { BLACK }, tint.abs()))
    }

    pub fn get_palette_color(&self, index: usize) -> Option<Rgb> {
        self.palette.get(index).copied().or((index == BACKGROUND_INDEX).then_some(WHITE))
    }
}

impl Gradient {
    /// Returns the gradients between consecutive `stops`, or the solid fill of a single one.
    pub fn from_stops(stops: &[Rgb]) -> Vec<Self> {
        match *stops {
            [color] => vec![Self(color, color)],
            _ => stops.windows(2).map(|pair| Self(pair[0], pair[1])).collect(),
        }
    }

    /// Whether text of `text_color` is unreadable on any part of the gradient.
    pub fn hides_text(self, text_color: Rgb) -> bool {
        let is_close = |color: Rgb| (0..3).all(|i| color[i].abs_diff(text_color[i]) < CONTRAST_MIN);
        let get_sample =
            |step| mix_colors(self.0, self.1, f64::from(step) / f64::from(GRADIENT_STEP_COUNT));
        is_close(self.0)
            || (self.0 != self.1 && (1..=GRADIENT_STEP_COUNT).map(get_sample).any(is_close))
    }
}

/// Whether any of `text_colors` is unreadable on any part of `background`.
pub fn has_unreadable_pair(
    mut text_colors: impl Iterator<Item = Rgb>,
    background: impl Iterator<Item = Gradient> + Clone,
) -> bool {
    text_colors.any(|color| background.clone().any(|gradient| gradient.hides_text(color)))
}

/// `share` is that of `other`, from 0 to 1.
pub fn mix_colors(color: Rgb, other: Rgb, share: f64) -> Rgb {
    [0, 1, 2]
        .map(|i| (f64::from(color[i]) * (1.0 - share) + f64::from(other[i]) * share).round() as u8)
}

/// Parses `RRGGBB` or `AARRGGBB`. Spreadsheets ignore the alpha channel.
fn parse_rgb(hex: &str) -> Option<Rgb> {
    let [_, rgb @ ..] = u32::from_str_radix(hex, 16).ok()?.to_be_bytes();
    Some(rgb)
}
