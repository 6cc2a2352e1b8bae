//! Finds the conditional formats that could change what a cell says. Their conditions are formulas,
//! which are not evaluated.

use super::package::Attributes;
use super::styles::{Appearance, Styles};

/// The state of one `conditionalFormatting` element.
#[derive(Default)]
pub struct ConditionalFormat {
    areas: String,
    alters_content: bool,
    /// The format of the current rule, unless that cannot match a cell of a payment.
    rule_format: Option<Appearance>,
    /// Whether the current rule matches no value above its operand.
    is_upper_bound: bool,
}

impl ConditionalFormat {
    pub fn start_element(&mut self, name: &str, attributes: Attributes, styles: &Styles) {
        let get_attribute = |key| attributes.get(key).unwrap_or_default();
        match (name, &mut self.rule_format) {
            ("conditionalFormatting", _) => {
                *self = Self { areas: get_attribute("sqref").into(), ..Self::default() };
            }
            ("cfRule", _) => {
                let is_harmless = matches!(
                    &*get_attribute("type"),
                    "containsBlanks" | "containsErrors" | "colorScale"
                );
                let format = attributes.parse("dxfId").map(|id| styles.get_differential_format(id));
                self.rule_format = (!is_harmless).then(|| format.unwrap_or_default());
                self.is_upper_bound =
                    matches!(&*get_attribute("operator"), "equal" | "lessThan" | "lessThanOrEqual");
            }
            ("dataBar" | "iconSet", _) => {
                self.alters_content |= attributes.get_bool("showValue") == Some(false);
                self.rule_format = None;
            }
            // A rule in the extension list has its format inline.
            (_, Some(format)) => format.apply_element(name, attributes, &styles.theme),
            (_, None) => {}
        }
    }

    /// `content` is the element's text. Returns the affected areas, separated by spaces, at the end
    /// of a format that alters content.
    pub fn end_element(&mut self, name: &str, content: &str) -> &str {
        match name {
            // Reports often hide their zeros.
            "formula" if self.is_upper_bound && content == "0" => self.rule_format = None,
            "cfRule" => {
                self.alters_content |=
                    self.rule_format.take().is_some_and(Appearance::alters_content);
            }
            "sqref" => self.areas = content.into(),
            "conditionalFormatting" if self.alters_content => return &self.areas,
            _ => {}
        }
        ""
    }
}
