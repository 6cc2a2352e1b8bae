//! Finds the cells that the shapes, pictures and charts of a worksheet cover. Lengths are in English
//! Metric Units (EMU), as in the file.

use std::ops::RangeInclusive;

use super::Defect;
use super::package::{MemoryBudget, Node, Package, Result};
use super::parser::Grid;
use super::regions::Area;

const EMU_PER_PIXEL: u32 = 9525;
pub const EMU_PER_POINT: f64 = 12_700.0;
/// A column's width is in digits of the default font.
pub const EMU_PER_DIGIT: f64 = 7.0 * EMU_PER_PIXEL as f64;

/// A drawing may reach this far into a cell without hiding its text.
const MARGIN: u64 = 4 * EMU_PER_PIXEL as u64;

/// The sizes of a worksheet's rows or columns, which are numbered from 1.
pub struct Axis {
    default_size: u32,
    /// In ascending order. The last one has the default size, and no end.
    runs: Vec<Run>,
}

/// Consecutive rows or columns of one size.
#[derive(Clone, Copy)]
struct Run {
    first: u32,
    size: u32,
    offset: u64,
}

/// The extent of a drawing along one axis.
#[derive(Clone, Copy, Default)]
struct Extent {
    start: u64,
    end: u64,
}

#[derive(Default)]
struct Anchor {
    /// Horizontal, then vertical.
    extents: [Extent; 2],
    is_in_end_marker: bool,
    has_end: bool,
    /// That of the outermost shape.
    is_hidden: Option<bool>,
}

impl Axis {
    pub fn new(default_size: f64) -> Self {
        let default_size = default_size as u32;
        Self { default_size, runs: vec![Run { first: 1, size: default_size, offset: 0 }] }
    }

    /// Ignores `numbers` unless they follow those of the previous call.
    pub fn set_size(
        &mut self,
        numbers: RangeInclusive<u32>,
        size: f64,
        budget: &mut MemoryBudget,
    ) -> Result<()> {
        let (first, last) = numbers.into_inner();
        if first < self.runs[self.runs.len() - 1].first || first > last {
            return Ok(());
        }
        for (first, size) in [(first, size as u32), (last.saturating_add(1), self.default_size)] {
            let offset = self.get_offset(first);
            self.runs.pop_if(|run| run.first == first);
            if self.runs.last().is_none_or(|run| run.size != size) {
                budget.reserve(size_of::<Run>())?;
                self.runs.push(Run { first, size, offset });
            }
        }
        Ok(())
    }

    pub fn get_size(&self, number: u32) -> u32 {
        self.find_run(number).size
    }

    fn find_run(&self, number: u32) -> Run {
        self.runs[self.runs.partition_point(|run| run.first <= number) - 1]
    }

    fn get_offset(&self, number: u32) -> u64 {
        let run = self.find_run(number);
        run.offset + u64::from(number - run.first) * u64::from(run.size)
    }

    fn find_number(&self, offset: u64) -> u32 {
        let run = self.runs[self.runs.partition_point(|run| run.offset <= offset) - 1];
        let count = (offset - run.offset) / u64::from(run.size.max(1));
        run.first.saturating_add(count.try_into().unwrap_or(u32::MAX))
    }

    /// A line covers the cells that it strikes through, and none if it runs along their border.
    fn find_covered(&self, Extent { start, end }: Extent) -> RangeInclusive<u32> {
        let first = self.find_number(start.saturating_add(MARGIN));
        first..=end.checked_sub(MARGIN).map_or(0, |offset| self.find_number(offset))
    }
}

/// Adds what the drawing part at `path` covers to the regions of `grid`.
pub fn read_drawing(package: &mut Package, path: &str, grid: &mut Grid) -> Result<()> {
    let (mut anchor, mut content) = (Anchor::default(), 0_u32);
    let (axes, regions) = ([&grid.column_axis, &grid.row_axis], &mut grid.regions);
    package.visit_part(path, |node, budget| {
        match node {
            Node::Start("to", _) => (anchor.is_in_end_marker, anchor.has_end) = (true, true),
            Node::Start(name @ ("pos" | "ext"), attributes) if !anchor.has_end => {
                anchor.has_end = name == "ext";
                let keys = if anchor.has_end { ["cx", "cy"] } else { ["x", "y"] };
                for (extent, key) in anchor.extents.iter_mut().zip(keys) {
                    extent.end = extent.start.saturating_add(attributes.parse(key).unwrap_or(0));
                    extent.start = if anchor.has_end { extent.start } else { extent.end };
                }
            }
            Node::Start("cNvPr", attributes) => {
                anchor.is_hidden.get_or_insert(attributes.get_bool("hidden") == Some(true));
            }
            Node::Text(text) => content = text.trim().parse().unwrap_or(0),
            Node::End(name @ ("col" | "colOff" | "row" | "rowOff")) => {
                let axis = usize::from(name.starts_with("row"));
                let Extent { start, end } = &mut anchor.extents[axis];
                let position = if anchor.is_in_end_marker { end } else { start };
                *position = match name {
                    "col" | "row" => axes[axis].get_offset(content.saturating_add(1)),
                    _ => position.saturating_add(content.into()),
                };
            }
            Node::End("twoCellAnchor" | "oneCellAnchor" | "absoluteAnchor") => {
                let Anchor { extents, is_hidden, .. } = std::mem::take(&mut anchor);
                let [columns, rows] = [0, 1].map(|axis| axes[axis].find_covered(extents[axis]));
                if is_hidden != Some(true) {
                    regions.add_area(Area { rows, columns }, Defect::Covered, budget)?;
                }
            }
            _ => {}
        }
        Ok(())
    })
}
