/// Why the stored value of a cell may not be what a person who opens the workbook sees.
///
/// A cell reports its lowest defect, so those that [can be confirmed](Self::is_confirmable) are last.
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
    /// Unlike the other defects, it applies to an empty identifier too, which shows the value above it.
    #[error("is merged with the row above it; unmerge the cells, and fill in each row")]
    MergedWithRowAbove,
    #[error("is struck through; delete it, or remove the strikethrough")]
    StruckThrough,
    #[error("looks like a date or a time; change its number format")]
    Date,
    #[error("has an unsupported number format; choose General or Number")]
    UnsupportedFormat,
    #[error("is hidden by its color, font size or number format")]
    Invisible,
    #[error("has a number format that may not show its stored amount")]
    InexactFormat,
    #[error("has a conditional format")]
    ConditionalFormat,
    #[error("may be covered by a shape, a picture, a chart or a note")]
    Covered,
    #[error("may be too wide for its column")]
    TooWide,
}

impl Defect {
    pub fn is_value_unknown(self) -> bool {
        matches!(self, Self::MissingResult | Self::StaleResult)
    }

    /// Whether the cell may show a payment although its stored value is none.
    pub fn prevents_skip(self) -> bool {
        self.is_value_unknown() || self == Self::Merged
    }

    /// Whether the defect only makes the workbook not plain, so that a control total settles it.
    pub fn is_confirmable(self) -> bool {
        self >= Self::Invisible
    }
}
