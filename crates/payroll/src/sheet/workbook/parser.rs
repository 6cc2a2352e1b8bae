//! Reads the stored cells of a worksheet, and everything that affects how they are shown, in one
//! pass over its XML.

use std::ops::RangeInclusive;

use super::package::{Attributes, MemoryBudget, Node, Result, SizeError};
use super::regions::{Area, COLUMN_COUNT_MAX, ROW_COUNT_MAX, Regions, parse_cell_name};
use super::strings::Text;
use super::{Defect, SharedParts};

/// Below these, no value is legible. A width is in characters and includes 0.7 of padding.
const ROW_POINTS_MIN: f64 = 5.0;
const COLUMN_WIDTH_MIN: f64 = 2.5;

const DEFAULT_ROW_POINTS: f64 = 15.0;

/// The default width is `baseColWidth` characters, plus padding and rounding.
const BASE_COLUMN_WIDTH: f64 = 8.0;
const BASE_COLUMN_MARGIN: f64 = 1.14;

pub struct Grid {
    /// In ascending order, without empty ones.
    pub rows: Vec<StoredRow>,
    pub regions: Regions,
    /// Whether the file marks the saved results of its formulas as out of date.
    pub has_stale_results: bool,
    /// The relationships of the parts that hold the sheet's drawings, in DrawingML and in VML.
    pub drawing_ids: [Option<String>; 2],
    column_widths: Vec<(RangeInclusive<u32>, f64)>,
    default_column_width: f64,
}

#[derive(Default)]
pub struct StoredRow {
    pub number: u32,
    pub is_hidden: bool,
    /// In ascending order, without empty ones.
    pub cells: Box<[StoredCell]>,
}

#[derive(Clone, Copy, Default)]
pub struct StoredCell {
    pub value: Value,
    pub style_index: u32,
    pub column_index: u16,
    pub is_formula: bool,
}

#[derive(Clone, Copy, Default)]
pub enum Value {
    #[default]
    Missing,
    Number(f64),
    Text(Text),
}

#[derive(Clone, Copy, Default, PartialEq)]
enum CellType {
    #[default]
    Number,
    SharedString,
    Boolean,
    IsoDate,
    /// A formula's text result, an inline string or an error.
    Text,
}

pub struct GridParser<'a> {
    shared: &'a mut SharedParts,
    grid: Grid,
    row: StoredRow,
    /// For the cells of the row that name no style.
    default_style_index: u32,
    cells: Vec<StoredCell>,
    cell: StoredCell,
    cell_type: CellType,
    /// The number of the row's last column so far.
    column: u32,
    /// The content of the current element, if it is one whose text matters.
    content: String,
    is_in_content: bool,
    is_in_inline_string: bool,
    is_past_cells: bool,
    /// A conditional format in the extension list has its areas in a child element.
    is_in_extended_format: bool,
    are_rows_hidden_by_default: bool,
    /// If the default width hides columns, the first one that has no width of its own yet.
    first_default_column: Option<u32>,
    array_formulas: Vec<Area>,
}

impl Grid {
    /// In characters, with the padding. `column` is numbered from 1.
    pub fn get_column_width(&self, column: u32) -> f64 {
        let entry = self.column_widths.iter().rfind(|(columns, _)| columns.contains(&column));
        entry.map_or(self.default_column_width, |&(_, width)| width)
    }
}

impl<'a> GridParser<'a> {
    pub fn new(shared: &'a mut SharedParts) -> Self {
        Self {
            grid: Grid {
                rows: Vec::new(),
                regions: Regions::default(),
                has_stale_results: shared.has_stale_results,
                drawing_ids: [None, None],
                column_widths: Vec::new(),
                default_column_width: BASE_COLUMN_WIDTH + BASE_COLUMN_MARGIN,
            },
            shared,
            row: StoredRow::default(),
            default_style_index: 0,
            cells: Vec::new(),
            cell: StoredCell::default(),
            cell_type: CellType::default(),
            column: 0,
            content: String::new(),
            is_in_content: false,
            is_in_inline_string: false,
            is_past_cells: false,
            is_in_extended_format: false,
            are_rows_hidden_by_default: false,
            first_default_column: None,
            array_formulas: Vec::new(),
        }
    }

    pub fn into_grid(self) -> Grid {
        self.grid
    }

    pub fn visit_node(&mut self, node: Node, budget: &mut MemoryBudget) -> Result<()> {
        match node {
            Node::End("is") => {
                self.is_in_inline_string = false;
                self.cell.value = Value::Text(self.shared.strings.finish_text());
            }
            _ if self.is_in_inline_string => {
                self.shared.strings.visit_node(node, &self.shared.styles.theme, budget)?;
            }
            Node::Start(name, attributes) => {
                self.content.clear();
                self.is_in_content = matches!(name, "v" | "sqref");
                self.start_element(name, attributes, budget)?;
            }
            Node::Text(text) if self.is_in_content => {
                budget.reserve(if self.content.is_empty() { 0 } else { 3 * text.len() })?;
                self.content += text;
            }
            Node::Text(_) => {}
            Node::End(name) => {
                self.is_in_content = false;
                self.end_element(name, budget)?;
            }
        }
        Ok(())
    }

    fn start_element(
        &mut self,
        name: &str,
        attributes: Attributes,
        budget: &mut MemoryBudget,
    ) -> Result<()> {
        match name {
            "c" => self.start_cell(attributes)?,
            "is" => self.is_in_inline_string = true,
            "f" => {
                self.cell.is_formula = true;
                // The other cells of an array formula store only their results.
                if attributes.get("t").is_some_and(|kind| kind == "array" || kind == "dataTable") {
                    budget.reserve(3 * size_of::<Area>())?;
                    self.array_formulas
                        .push(Area::parse(&attributes.get("ref").unwrap_or("A1".into()))?);
                }
            }
            // An anchor of a form control has elements named `row` and `col` too.
            "row" if !self.is_past_cells => self.start_row(attributes)?,
            "col" if !self.is_past_cells => self.start_columns(attributes, budget)?,
            "drawing" => self.grid.drawing_ids[0] = attributes.get("id").map(String::from),
            "legacyDrawing" => self.grid.drawing_ids[1] = attributes.get("id").map(String::from),
            "conditionalFormatting" => match attributes.get("sqref") {
                Some(areas) => add_conditional_format(&areas, &mut self.grid.regions, budget)?,
                None => self.is_in_extended_format = true,
            },
            "sheetFormatPr" => {
                let height = attributes.parse("defaultRowHeight").unwrap_or(DEFAULT_ROW_POINTS);
                let base_width = attributes.parse("baseColWidth").unwrap_or(BASE_COLUMN_WIDTH);
                let width =
                    attributes.parse("defaultColWidth").unwrap_or(base_width + BASE_COLUMN_MARGIN);
                self.grid.default_column_width = width;
                self.are_rows_hidden_by_default =
                    attributes.get_bool("customHeight") == Some(true) && height < ROW_POINTS_MIN;
                self.first_default_column = (width < COLUMN_WIDTH_MIN).then_some(1);
            }
            "sheetData" => self.hide_default_columns(COLUMN_COUNT_MAX + 1, 0, budget)?,
            "sheetCalcPr" => {
                self.grid.has_stale_results |= attributes.get_bool("fullCalcOnLoad") == Some(true);
            }
            "mergeCell" => {
                let area = Area::parse(&attributes.get("ref").ok_or("a merge has no range")?)?;
                self.grid.regions.add_merge(area, budget)?;
            }
            _ => {}
        }
        Ok(())
    }

    fn end_element(&mut self, name: &str, budget: &mut MemoryBudget) -> Result<()> {
        match name {
            "v" => self.cell.value = self.parse_value(budget)?,
            "c" => self.end_cell(budget)?,
            "row" if !self.cells.is_empty() => {
                // A row is expanded to all its columns when it is visited.
                let width = self.cells.last().map_or(0, |cell| usize::from(cell.column_index));
                budget.reserve(2 * size_of::<StoredRow>() + width)?;
                let cells = self.cells.drain(..).collect();
                self.grid.rows.push(StoredRow { cells, ..self.row });
            }
            "sheetData" => self.is_past_cells = true,
            "worksheet" if self.grid.has_stale_results => {
                for area in self.array_formulas.drain(..) {
                    self.grid.regions.add_area(area, Defect::StaleResult, budget)?;
                }
            }
            "sqref" if self.is_in_extended_format => {
                add_conditional_format(&self.content, &mut self.grid.regions, budget)?;
            }
            "conditionalFormatting" => self.is_in_extended_format = false,
            _ => {}
        }
        Ok(())
    }

    fn start_columns(&mut self, attributes: Attributes, budget: &mut MemoryBudget) -> Result<()> {
        let [first, last] = ["min", "max"].map(|key| attributes.parse(key).unwrap_or(1));
        self.hide_default_columns(first, last, budget)?;
        let is_hidden = attributes.get_bool("hidden") == Some(true);
        let Some(width) = is_hidden.then_some(0.0).or(attributes.parse("width")) else {
            return Ok(());
        };
        if width < COLUMN_WIDTH_MIN {
            self.hide_columns(first, last, budget)?;
        }
        budget.reserve(3 * size_of::<(RangeInclusive<u32>, f64)>())?;
        self.grid.column_widths.push((first..=last, width));
        Ok(())
    }

    fn start_row(&mut self, attributes: Attributes) -> Result<()> {
        let (mut number, mut is_hidden, mut height) = (self.row.number + 1, false, None);
        self.default_style_index = 0;
        for (key, value) in attributes.iter() {
            match key {
                "r" => number = value.parse()?,
                "hidden" => is_hidden = !matches!(&*value, "0" | "false"),
                // LibreOffice applies it to such cells, and Excel does not.
                "s" => {
                    let index = value.parse().unwrap_or(0);
                    if self
                        .shared
                        .styles
                        .get_cell_style(index)
                        .is_some_and(|it| it.defect.is_some())
                    {
                        self.default_style_index = index;
                    }
                }
                "ht" => height = Some(value.parse::<f64>()?),
                _ => {}
            }
        }
        if number > ROW_COUNT_MAX {
            return Err(SizeError("a sheet has more than 1,048,576 rows").into());
        }
        if number <= self.row.number {
            return Err(format!("row {number} is out of order").into());
        }
        let height = is_hidden.then_some(0.0).or(height);
        let is_hidden = height.map_or(self.are_rows_hidden_by_default, |it| it < ROW_POINTS_MIN);
        (self.row.number, self.row.is_hidden, self.column) = (number, is_hidden, 0);
        Ok(())
    }

    fn start_cell(&mut self, attributes: Attributes) -> Result<()> {
        let (mut column, mut row, mut style_index) = (None, None, self.default_style_index);
        self.cell_type = CellType::Number;
        for (key, value) in attributes.iter() {
            match (key, &*value) {
                ("r", name) => (column, row) = parse_cell_name(name)?,
                ("s", index) => style_index = index.parse().unwrap_or(0),
                ("t", "n") => {}
                ("t", "s") => self.cell_type = CellType::SharedString,
                ("t", "b") => self.cell_type = CellType::Boolean,
                ("t", "d") => self.cell_type = CellType::IsoDate,
                ("t", _) => self.cell_type = CellType::Text,
                _ => {}
            }
        }
        let column = column.unwrap_or(self.column + 1);
        if column > COLUMN_COUNT_MAX {
            return Err(SizeError("a sheet has more than 16,384 columns").into());
        }
        if column <= self.column || row.is_some_and(|row| row != self.row.number) {
            return Err(format!("the cells of row {} are out of order", self.row.number).into());
        }
        self.column = column;
        self.cell =
            StoredCell { style_index, column_index: column as u16 - 1, ..StoredCell::default() };
        Ok(())
    }

    fn parse_value(&mut self, budget: &mut MemoryBudget) -> Result<Value> {
        let strings = &mut self.shared.strings;
        let text = match (self.cell_type, self.content.trim()) {
            (CellType::Text, _) => &self.content,
            (_, "") => return Ok(Value::Missing),
            (CellType::SharedString, index) => {
                let text = strings.get_shared_text(index.parse()?);
                return Ok(Value::Text(text.ok_or("a shared string is missing")?));
            }
            (CellType::Boolean, "0" | "false") => "FALSE",
            (CellType::Boolean, _) => "TRUE",
            (CellType::IsoDate, time) => time.split_once('T').map_or(time, |(date, _)| date),
            (CellType::Number, text) => match text.parse::<f64>() {
                Ok(number) if number.is_finite() => return Ok(Value::Number(number)),
                _ => text,
            },
        };
        strings.append_text(text, budget)?;
        Ok(Value::Text(strings.finish_text()))
    }

    fn end_cell(&mut self, budget: &mut MemoryBudget) -> Result<()> {
        let text_length = match self.cell.value {
            Value::Missing if !self.cell.is_formula => return Ok(()),
            // A shared string is copied for each cell when its row is visited.
            Value::Text(text) => text.length as usize,
            _ => 0,
        };
        budget.reserve(size_of::<StoredCell>() + text_length)?;
        self.cells.push(self.cell);
        Ok(())
    }

    /// Hides the columns before `first` that have the default width, if that is zero.
    fn hide_default_columns(
        &mut self,
        first: u32,
        last: u32,
        budget: &mut MemoryBudget,
    ) -> Result<()> {
        let Some(first_default) = self.first_default_column else { return Ok(()) };
        self.first_default_column = Some(last.saturating_add(1));
        self.hide_columns(first_default, first.saturating_sub(1), budget)
    }

    fn hide_columns(&mut self, first: u32, last: u32, budget: &mut MemoryBudget) -> Result<()> {
        let area = Area { rows: 1..=ROW_COUNT_MAX, columns: first..=last };
        self.grid.regions.add_area(area, Defect::HiddenColumn, budget)
    }
}

/// The rules are not read: spreadsheets differ in how they combine them.
fn add_conditional_format(
    areas: &str,
    regions: &mut Regions,
    budget: &mut MemoryBudget,
) -> Result<()> {
    (areas.split_whitespace()).try_for_each(|area| {
        regions.add_area(Area::parse(area)?, Defect::ConditionalFormat, budget)
    })
}
