//! Rectangles of cells that share a defect: hidden columns, merges, array formulas, drawings and
//! conditional formats.

use std::ops::RangeInclusive;

use super::Defect;
use super::package::{MemoryBudget, Result};

pub const ROW_COUNT_MAX: u32 = 1 << 20;
pub const COLUMN_COUNT_MAX: u32 = 1 << 14;

/// Rows and columns are numbered from 1.
#[derive(Clone)]
pub struct Area {
    pub rows: RangeInclusive<u32>,
    pub columns: RangeInclusive<u32>,
}

#[derive(Default)]
pub struct Regions(Vec<(Area, Defect)>);

/// The regions in one column, which must be queried by ascending row.
pub struct ColumnRegions {
    /// By descending first row.
    pending: Vec<(RangeInclusive<u32>, Defect)>,
    /// The last row to which each defect is known to apply.
    active: Vec<(Defect, u32)>,
}

impl Area {
    pub const SHEET: Self = Self { rows: 1..=ROW_COUNT_MAX, columns: 1..=COLUMN_COUNT_MAX };

    /// Parses `B2`, `B2:C9`, `B:C` or `2:9`.
    pub fn parse(text: &str) -> Result<Self> {
        let (first, last) = text.split_once(':').unwrap_or((text, text));
        let ((first_column, first_row), (last_column, last_row)) =
            (parse_cell_name(first)?, parse_cell_name(last)?);
        Ok(Self {
            rows: first_row.unwrap_or(1)..=last_row.unwrap_or(ROW_COUNT_MAX),
            columns: first_column.unwrap_or(1)..=last_column.unwrap_or(COLUMN_COUNT_MAX),
        })
    }
}

impl Regions {
    pub fn add_area(
        &mut self,
        area: Area,
        defect: Defect,
        budget: &mut MemoryBudget,
    ) -> Result<()> {
        // Also covers the growth of the vector, and the copies for the used columns.
        budget.reserve(6 * size_of::<(Area, Defect)>())?;
        self.0.push((area, defect));
        Ok(())
    }

    /// A merge shows its top left cell only.
    pub fn add_merge(&mut self, area: Area, budget: &mut MemoryBudget) -> Result<()> {
        let skip_first =
            |range: &RangeInclusive<u32>| range.start().saturating_add(1)..=*range.end();
        let lower_rows = Area { rows: skip_first(&area.rows), ..area.clone() };
        self.add_area(lower_rows.clone(), Defect::MergedWithRowAbove, budget)?;
        self.add_area(lower_rows, Defect::Merged, budget)?;
        self.add_area(Area { columns: skip_first(&area.columns), ..area }, Defect::Merged, budget)
    }

    pub fn select_column(&self, column: u32) -> ColumnRegions {
        let regions = self.0.iter().filter(|(area, _)| area.columns.contains(&column));
        let mut pending =
            Vec::from_iter(regions.map(|(area, defect)| (area.rows.clone(), *defect)));
        pending.sort_unstable_by_key(|(rows, _)| std::cmp::Reverse(*rows.start()));
        ColumnRegions { pending, active: Vec::new() }
    }
}

impl ColumnRegions {
    pub fn find_defects(&mut self, row: u32) -> impl Iterator<Item = Defect> {
        while let Some((rows, defect)) = self.pending.pop_if(|(rows, _)| *rows.start() <= row) {
            match self.active.iter_mut().find(|(other, _)| *other == defect) {
                Some((_, last_row)) => *last_row = *rows.end().max(last_row),
                None => self.active.push((defect, *rows.end())),
            }
        }
        self.active.retain(|&(_, last_row)| row <= last_row);
        self.active.iter().map(|&(defect, _)| defect)
    }
}

/// Returns the column and the row of a name such as `B2` or `$B$2`. Either may be missing.
pub fn parse_cell_name(name: &str) -> Result<(Option<u32>, Option<u32>)> {
    let [mut column, mut row] = [None::<u32>; 2];
    for byte in name.bytes().filter(|&byte| byte != b'$') {
        let (number, base, digit) = match byte.to_ascii_uppercase() {
            letter @ b'A'..=b'Z' if row.is_none() => (&mut column, 26, letter - b'A' + 1),
            digit @ b'0'..=b'9' => (&mut row, 10, digit - b'0'),
            _ => return Err(format!("{name:.20?} is not a cell name").into()),
        };
        *number = Some(number.unwrap_or(0).saturating_mul(base).saturating_add(digit.into()));
    }
    Ok((column, row))
}

/// `column_index` starts at 0.
pub fn format_cell_name(column_index: usize, row: u64) -> String {
    let indexes = std::iter::successors(Some(column_index), |index| (index / 26).checked_sub(1));
    let letters = Vec::from_iter(indexes.map(|index| char::from(b'A' + (index % 26) as u8)));
    format!("{}{row}", String::from_iter(letters.iter().rev()))
}
