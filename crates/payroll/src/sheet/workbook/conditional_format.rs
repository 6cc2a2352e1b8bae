//! Finds the conditional formats that could change what a cell says. Their conditions are formulas,
//! which are not evaluated, except for a [`Comparison`] that selects a color.

use super::Defect;
use super::colors::{Gradient, Rgb, has_unreadable_pair};
use super::comparison::Comparison;
use super::package::{Attributes, MemoryBudget, Result};
use super::regions::{Area, Effect, Regions, RuleColors};
use super::styles::{Appearance, Styles};

/// An upper bound on the memory for the effects of a rule, or of one color of a scale.
const RULE_BYTES: usize = 512;

/// A rule with more formulas is no comparison.
const OPERAND_COUNT_MAX: usize = 2;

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
    /// That of the current rule if its type is `cellIs`, or else empty.
    operator: String,
    /// The formulas of the current rule, each with its value if it is a constant.
    operands: Vec<Option<f64>>,
    /// The `priority` attribute of the current rule.
    priority: u32,
    /// The `stopIfTrue` attribute of the current rule.
    stops_if_true: bool,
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
                let is_comparison = get_attribute("type") == "cellIs";
                self.operator =
                    if is_comparison { get_attribute("operator").into() } else { String::new() };
                self.operands.clear();
                self.priority = attributes.parse("priority").unwrap_or(0);
                self.stops_if_true = attributes.get_bool("stopIfTrue") == Some(true);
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
            "formula" if self.operands.len() <= OPERAND_COUNT_MAX => {
                self.operands.push(content.parse().ok().filter(|it: &f64| it.is_finite()));
            }
            "cfRule" => {
                let scale = Gradient::from_stops(&self.scale_colors.take().unwrap_or_default());
                for background in scale.into_iter().map(Some) {
                    self.add_colors(RuleColors { text_color: None, background, comparison: None });
                }
                if let Some(format) = self.rule_format.take() {
                    self.add_format(&format);
                }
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

    fn add_format(&mut self, format: &Appearance) {
        let (text_color, background) = (format.text_color, format.get_rule_background());
        let comparison = Comparison::new(&self.operator, &self.operands);
        let gradients = background.iter().flatten().copied();
        if format.alters_content() || has_unreadable_pair(text_color.into_iter(), gradients.clone())
        {
            self.effects.push(Effect::Defect(Defect::ConditionalFormat));
        } else if background.is_some() {
            for gradient in gradients {
                self.add_colors(RuleColors { text_color, background: Some(gradient), comparison });
            }
        } else if text_color.is_some() {
            self.add_colors(RuleColors { text_color, background: None, comparison });
        }
    }

    fn add_colors(&mut self, colors: RuleColors) {
        // A single color with `stopIfTrue` is never combined with a later rule.
        let is_last = self.stops_if_true && !colors.has_both_colors();
        let priority = if is_last { u32::MAX } else { self.priority };
        self.effects.push(Effect::Colors { colors, priority });
    }
}
