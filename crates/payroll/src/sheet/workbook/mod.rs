//! Excel workbooks. A used cell gives its stored value, and a [`Defect`] if it may show another.

mod alternate_content;
mod colors;
mod defect;
mod drawing;
mod number_format;
mod package;
mod parser;
mod regions;
mod strings;
mod styles;
mod worksheet;

use std::ops::ControlFlow;

use ssfmt::DateSystem;

use self::colors::Theme;
pub use self::defect::Defect;
#[cfg(test)]
pub use self::number_format::format_stored_number;
use self::package::{Node, Package, Relationship, SizeError};
use self::parser::{Grid, GridParser};
pub use self::regions::format_cell_name;
use self::strings::Strings;
use self::styles::Styles;
use self::worksheet::Worksheet;
pub use self::worksheet::{ColumnRole, ResolvedCell, UsedColumn};
use super::SheetRow;
use super::header::HeaderSearch;
use super::layout::Layout;
use crate::Problem;

const ZIP_SIGNATURE: &[u8] = b"PK\x03\x04";

/// Starts an `.xls` file, and an `.xlsx` file that has a password.
const COMPOUND_FILE_SIGNATURE: &[u8] = b"\xD0\xCF\x11\xE0";

/// A workbook, reduced to the worksheet that holds the table.
pub struct Workbook {
    shared: SharedParts,
    worksheet: Worksheet,
}

/// What all worksheets refer to.
#[derive(Default)]
struct SharedParts {
    styles: Styles,
    strings: Strings,
    date_system: DateSystem,
    has_stale_results: bool,
}

struct SheetEntry {
    name: String,
    path: String,
    is_hidden: bool,
}

pub fn is_workbook(bytes: &[u8]) -> bool {
    bytes.starts_with(ZIP_SIGNATURE) || bytes.starts_with(COMPOUND_FILE_SIGNATURE)
}

impl Workbook {
    /// Selects the worksheet `sheet_name`, or else the only one that could hold data.
    pub fn open(
        bytes: &[u8],
        sheet_name: Option<&str>,
        mut search: HeaderSearch,
    ) -> Result<(Self, Layout), Problem> {
        let (shared, mut worksheets) = read_worksheets(bytes, sheet_name)?;
        worksheets.sort_by_key(|worksheet| worksheet.is_hidden);
        let mut find_layout = |worksheet: &Worksheet| {
            search.restart();
            worksheet.visit_rows(&shared, &[], |row| search.visit_row(&row)).break_value()?
        };
        let mut layouts = Vec::from_iter(worksheets.iter().map(&mut find_layout));
        let Some(index) = layouts.iter().position(Option::is_some) else {
            return Err(search.create_problem());
        };
        let (worksheet, layout) = (worksheets.remove(index), layouts.remove(index));
        let layout = layout.expect("the index is that of a layout");
        if worksheet.is_hidden {
            return Err(Problem::for_file(format!(
                "the header is on the hidden sheet {:?}; unhide the sheet, or delete it",
                worksheet.name
            )));
        }
        let could_hold_data = |(other, other_layout): &(&Worksheet, &Option<Layout>)| {
            let check_row = |row: SheetRow| match layout.could_hold_data(&row) {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            };
            other_layout.is_some() || other.visit_rows(&shared, &[], check_row).is_break()
        };
        if let Some((other, _)) = worksheets.iter().zip(&layouts).find(could_hold_data) {
            return Err(Problem::for_file(format!(
                "the sheets {:?} and {:?}{} could both hold data; choose one with --sheet",
                worksheet.name,
                other.name,
                if other.is_hidden { " (hidden)" } else { "" }
            )));
        }
        Ok((Self { shared, worksheet }, layout))
    }

    pub fn visit_rows(
        &self,
        used_columns: &[UsedColumn],
        visit_row: impl FnMut(SheetRow) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        self.worksheet.visit_rows(&self.shared, used_columns, visit_row)
    }
}

fn read_worksheets(
    bytes: &[u8],
    sheet_name: Option<&str>,
) -> Result<(SharedParts, Vec<Worksheet>), Problem> {
    let mut package = Package::open(bytes).map_err(create_read_problem)?;
    let (mut shared, mut entries) = read_shared_parts(&mut package).map_err(create_read_problem)?;
    if let Some(sheet_name) = sheet_name {
        let names = Vec::from_iter(entries.iter().map(|entry| &entry.name));
        let Some(index) = names.iter().position(|name| *name == sheet_name) else {
            let message = format!("--sheet {sheet_name:?} is not among the sheets {names:?}");
            return Err(Problem::for_file(message));
        };
        entries = vec![entries.swap_remove(index)];
    }
    let mut worksheets = Vec::new();
    for SheetEntry { name, path, is_hidden } in entries {
        let grid = read_grid(&mut package, &path, &mut shared).map_err(create_read_problem)?;
        worksheets.push(Worksheet { name, is_hidden, grid });
    }
    Ok((shared, worksheets))
}

fn read_grid(package: &mut Package, path: &str, shared: &mut SharedParts) -> package::Result<Grid> {
    let mut parser = GridParser::new(shared);
    package.visit_part(path, |node, budget| parser.visit_node(node, budget))?;
    let mut grid = parser.into_grid();
    if grid.drawing_ids.iter().any(Option::is_some) {
        let relationships = package.read_relationships(path)?;
        let readers = [drawing::read_drawing, drawing::read_legacy_drawing];
        for (id, read_part) in grid.drawing_ids.iter().zip(readers) {
            let Some(id) = id else { continue };
            let part = relationships.get(id).ok_or("a drawing has no part")?;
            read_part(package, &part.path, &mut grid.regions)?;
        }
    }
    Ok(grid)
}

fn read_shared_parts(package: &mut Package) -> package::Result<(SharedParts, Vec<SheetEntry>)> {
    let mut roots = package.read_relationships("")?.into_values();
    let root = roots.find(|root| root.kind == "officeDocument").ok_or("it has no document")?;
    let relationships = package.read_relationships(&root.path)?;
    let (mut shared, mut entries) = (SharedParts::default(), Vec::new());
    package.visit_metadata(&root.path, |node, _| {
        match node {
            Node::Start("sheet", attributes) => {
                let relationship = relationships.get(&*attributes.get("id").unwrap_or_default());
                let Relationship { kind, path } = relationship.ok_or("a sheet has no part")?;
                entries.extend((kind == "worksheet").then(|| SheetEntry {
                    name: attributes.get("name").unwrap_or_default().into(),
                    path: path.clone(),
                    is_hidden: attributes.get("state").is_some_and(|state| state != "visible"),
                }));
            }
            Node::Start("calcPr", attributes) => {
                shared.has_stale_results = attributes.get_bool("fullCalcOnLoad") == Some(true)
                    || attributes.get_bool("calcCompleted") == Some(false)
                    || attributes.get("calcMode").is_some_and(|mode| mode == "manual");
            }
            Node::Start("workbookPr", attributes)
                if attributes.get_bool("date1904") == Some(true) =>
            {
                shared.date_system = DateSystem::Date1904;
            }
            _ => {}
        }
        Ok(())
    })?;
    let find_path = |kind| Some(&relationships.values().find(|part| part.kind == kind)?.path[..]);
    let theme = find_path("theme").map(|path| Theme::read(package, path)).transpose()?;
    shared.styles = Styles::read(package, find_path("styles"), theme.unwrap_or_default())?;
    if let Some(path) = find_path("sharedStrings") {
        shared.strings.read_shared(package, path, &shared.styles.theme)?;
    }
    Ok((shared, entries))
}

fn create_read_problem(cause: Box<dyn std::error::Error>) -> Problem {
    Problem::for_file(match cause.is::<SizeError>() {
        true => cause.to_string(),
        false => format!(
            "cannot read the workbook ({cause}); save it as .xlsx without a password, or as CSV UTF-8"
        ),
    })
}
