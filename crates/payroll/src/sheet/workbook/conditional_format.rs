//! Finds the conditional formats that could change what a cell says. Their conditions are formulas,
//! which are not evaluated.

use super::Defect;
use super::colors::{Gradient, Rgb};
use super::package::{Attributes, MemoryBudget, Result};
use super::regions::{Area, Effect, Regions};
use super::styles::{Appearance, Styles};

/// An upper bound on the memory for the effects of a rule, or of one color of a scale.
const RULE_BYTES: usize = 256;

/// The state of one `conditionalFormatting` element.
#[derive(Default)]
pub struct ConditionalFormat {
    areas: String,
    effects: Vec<Effect>,
    /// The colors of the current color scale or data bar.
    scale_colors: Option<Vec<Rgb>>,
    /// The format of the current rule, unless that cannot match a cell of a payment.
    rule_format: Option<Appearance>,
    /// Whether the current rule matches no value above its operand.
    is_upper_bound: bool,
}

impl ConditionalFormat {
    pub fn start_element(
        &mut self,
        name: &str,
        attributes: Attributes,
        styles: &Styles,
        budget: &mut MemoryBudget,
    ) -> Result<()> {
        let get_attribute = |key| attributes.get(key).unwrap_or_default();
        match (name, &mut self.rule_format) {
            ("conditionalFormatting", _) => {
                *self = Self { areas: get_attribute("sqref").into(), ..Self::default() };
            }
            ("cfRule", _) => {
                budget.reserve(RULE_BYTES)?;
                let is_harmless =
                    matches!(&*get_attribute("type"), "containsBlanks" | "containsErrors");
                let format = attributes.parse("dxfId").map(|id| styles.get_differential_format(id));
                self.rule_format = (!is_harmless).then(|| format.unwrap_or_default());
                self.is_upper_bound =
                    matches!(&*get_attribute("operator"), "equal" | "lessThan" | "lessThanOrEqual");
            }
            ("colorScale" | "dataBar" | "iconSet", _) => {
                if attributes.get_bool("showValue") == Some(false) {
                    self.effects.push(Effect::Defect(Defect::ConditionalFormat));
                }
                (self.rule_format, self.scale_colors) = (None, Some(Vec::new()));
            }
            // A rule in the extension list has its format inline.
            (_, Some(format)) => format.apply_element(name, attributes, &styles.theme),
            ("color" | "fillColor", None) => {
                if let Some(colors) = &mut self.scale_colors {
                    budget.reserve(RULE_BYTES)?;
                    colors.extend(styles.theme.resolve_color(attributes));
                }
            }
            (_, None) => {}
        }
        Ok(())
    }

    /// `content` is the element's text. The end of a format adds its effects to `regions`.
    pub fn end_element(
        &mut self,
        name: &str,
        content: &str,
        regions: &mut Regions,
        budget: &mut MemoryBudget,
    ) -> Result<()> {
        match name {
            // Reports often hide their zeros.
            "formula" if self.is_upper_bound && content == "0" => self.rule_format = None,
            "cfRule" => {
                let scale = Gradient::from_stops(&self.scale_colors.take().unwrap_or_default());
                self.effects.extend(scale.into_iter().map(Effect::Background));
                self.effects.extend(self.rule_format.take().iter().flat_map(list_effects));
            }
            "sqref" => self.areas = content.into(),
            "conditionalFormatting" if !self.effects.is_empty() => {
                for area in self.areas.split_whitespace() {
                    let area = Area::parse(area)?;
                    for &effect in &self.effects {
                        regions.add_effect(area.clone(), effect, budget)?;
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }
}

/// A rule that sets both the text color and the background does not depend on those of its cell.
fn list_effects(format: &Appearance) -> Vec<Effect> {
    let defect = vec![Effect::Defect(Defect::ConditionalFormat)];
    match (format.text_color, format.get_rule_background()) {
        _ if format.alters_content() => defect,
        (Some(color), Some(background)) if background.iter().any(|it| it.hides_text(color)) => {
            defect
        }
        (Some(color), None) => vec![Effect::TextColor(color)],
        (None, Some(background)) => background.into_iter().map(Effect::Background).collect(),
        _ => Vec::new(),
    }
}
