//! Evaluates the conditional rules that compare a cell with constants.

/// Spreadsheets take numbers for equal that differ by floating-point error.
const RELATIVE_TOLERANCE: f64 = 1e-12;

/// The numbers that a `cellIs` rule could match.
#[derive(Clone, Copy, PartialEq)]
pub enum Comparison {
    /// Includes both bounds.
    Inside(f64, f64),
    /// Excludes both bounds.
    Outside(f64, f64),
}

impl Comparison {
    /// Returns `None` if `operator` is unknown or an operand is no constant.
    pub fn new(operator: &str, operands: &[Option<f64>]) -> Option<Self> {
        let (low, high) = match (operator, operands) {
            ("between" | "notBetween", &[Some(first), Some(second)]) => {
                (first.min(second), first.max(second))
            }
            ("between" | "notBetween", _) => return None,
            (_, &[Some(operand)]) => (operand, operand),
            _ => return None,
        };
        let tolerance = RELATIVE_TOLERANCE * low.abs().max(high.abs());
        Some(match operator {
            "between" | "equal" => Self::Inside(low - tolerance, high + tolerance),
            "greaterThanOrEqual" => Self::Inside(low - tolerance, f64::INFINITY),
            "lessThanOrEqual" => Self::Inside(f64::NEG_INFINITY, high + tolerance),
            "notBetween" | "notEqual" => Self::Outside(low, high),
            "greaterThan" => Self::Outside(f64::NEG_INFINITY, high),
            "lessThan" => Self::Outside(low, f64::INFINITY),
            _ => return None,
        })
    }

    pub fn could_match(self, number: f64) -> bool {
        match self {
            Self::Inside(low, high) => (low..=high).contains(&number),
            Self::Outside(low, high) => !(low..=high).contains(&number),
        }
    }
}
