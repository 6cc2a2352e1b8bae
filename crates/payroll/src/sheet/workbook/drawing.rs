//! Finds the cells that a worksheet's drawings could cover. No size is computed: a drawing whose
//! anchor names no last cell counts as reaching the end of the sheet.

use super::Defect;
use super::package::{MemoryBudget, Node, Package, Result, SizeError};
use super::regions::{Area, Regions};

/// Adds the shapes, pictures and charts of the part at `path` to `regions`.
pub fn read_drawing(package: &mut Package, path: &str, regions: &mut Regions) -> Result<()> {
    let (mut area, mut is_in_end_marker, mut number) = (Area::SHEET, false, None);
    package.visit_part(path, |node, budget| {
        match node {
            Node::Start(name, _) => {
                is_in_end_marker |= name == "to";
                number = None;
            }
            // Markers count from 0.
            Node::Text(text) => {
                number = text.trim().parse().ok().and_then(|it| 1_u32.checked_add(it))
            }
            Node::End(name @ ("col" | "row")) => {
                let range = if name == "row" { &mut area.rows } else { &mut area.columns };
                match number {
                    Some(last) if is_in_end_marker => *range = *range.start()..=last,
                    Some(first) => *range = first..=*range.end(),
                    None => {}
                }
            }
            Node::End("twoCellAnchor" | "oneCellAnchor" | "absoluteAnchor") => {
                is_in_end_marker = false;
                let area = std::mem::replace(&mut area, Area::SHEET);
                regions.add_area(area, Defect::Covered, budget)?;
            }
            Node::End(_) => {}
        }
        Ok(())
    })
}

/// A form control or a permanently shown note in the VML part at `path` could cover any cell.
pub fn read_legacy_drawing(package: &mut Package, path: &str, regions: &mut Regions) -> Result<()> {
    let find_visible_shape = |node: Node, _: &mut MemoryBudget| match node {
        Node::Start("Visible", _) => Err("a note is visible".into()),
        Node::Start("ClientData", it) if it.get("ObjectType").is_none_or(|kind| kind != "Note") => {
            Err("a shape is no note".into())
        }
        _ => Ok(()),
    };
    // Excel also writes VML that is not well-formed, whose shapes are then unknown.
    match package.visit_part(path, find_visible_shape) {
        Ok(()) => Ok(()),
        Err(error) if error.is::<SizeError>() => Err(error),
        Err(_) => regions.add_area(Area::SHEET, Defect::Covered, package.get_budget()),
    }
}
