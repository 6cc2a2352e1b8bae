/// Why the content of a cell may not be what a person who opens the workbook sees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Defect {
    #[error(
        "is a formula without a saved result; open the file in a spreadsheet, recalculate it and \
         save it"
    )]
    MissingResult,
    #[error(
        "is a formula whose saved result may be out of date, because a program wrote the file or \
         calculation is manual; open it in a spreadsheet, turn on automatic calculation, \
         recalculate all cells and save it"
    )]
    StaleResult,
    #[error("is in a row that is hidden or filtered out; show the row or delete it")]
    HiddenRow,
    #[error("is in a hidden column; show the column or delete it")]
    HiddenColumn,
    #[error("is covered by a merged cell; unmerge the cells")]
    Merged,
    #[error("is covered by a shape, a picture or a chart; move that aside, or delete it")]
    Covered,
    #[error("is struck through; delete it, or remove the strikethrough")]
    StruckThrough,
    #[error("is hidden by its color, font size or number format; clear its format or delete it")]
    Invisible,
    #[error(
        "is too wide for its column, so it is shown as ####, rounded or cut off; widen the column"
    )]
    TooWide,
    #[error("has a conditional format that could hide, strike or reformat it; delete that rule")]
    ConditionalFormat,
    #[error(
        "has a conditional format that could give its text the color of its background; change \
         one of the colors, delete that rule, or if a rule sets both colors, move it to the top of \
         the list of rules"
    )]
    ConditionalColor,
    #[error("looks like a date or a time; change its number format")]
    Date,
    #[error("has an unsupported number format; choose General or Number")]
    UnsupportedFormat,
}

impl Defect {
    pub fn is_value_unknown(self) -> bool {
        matches!(self, Self::MissingResult | Self::StaleResult)
    }

    /// Whether the cell may show a payment although its stored value is none.
    pub fn prevents_skip(self) -> bool {
        self.is_value_unknown() || self == Self::Merged
    }
}
