//! Finds the hidden rows of a worksheet, which `calamine` does not report.

use std::collections::BTreeMap;
use std::error::Error;
use std::io::{BufReader, Cursor};

use quick_xml::events::Event;
use zip::ZipArchive;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// Returns row numbers, which start at 1.
pub fn find_hidden_rows(bytes: &[u8], sheet_name: &str) -> Result<Vec<u64>> {
    let mut archive = ZipArchive::new(Cursor::new(bytes))?;
    let mut find_value = |path: &str, element, [key, value]: [&str; 2], attribute: &str| {
        let elements = find_elements(&mut archive, path, element, key, &[value])?;
        let found = elements.into_iter().find_map(|mut attributes| attributes.remove(attribute));
        Result::Ok(found.ok_or_else(|| format!("{path} has no {element} {value:?}"))?)
    };
    let id = find_value("xl/workbook.xml", "sheet", ["name", sheet_name], "id")?;
    let target = find_value("xl/_rels/workbook.xml.rels", "Relationship", ["Id", &id], "Target")?;
    let path = target.strip_prefix('/').map_or_else(|| format!("xl/{target}"), String::from);
    let rows = find_elements(&mut archive, &path, "row", "hidden", &["1", "true"])?;
    rows.iter().map(|row| Ok(row.get("r").ok_or("a hidden row has no number")?.parse()?)).collect()
}

/// Returns the attributes of each `element` in `path` whose attribute `key` has one of `values`.
fn find_elements(
    archive: &mut ZipArchive<Cursor<&[u8]>>,
    path: &str,
    element: &str,
    key: &str,
    values: &[&str],
) -> Result<Vec<BTreeMap<String, String>>> {
    let mut reader = quick_xml::Reader::from_reader(BufReader::new(archive.by_name(path)?));
    let (mut buffer, mut elements) = (Vec::new(), Vec::new());
    loop {
        match reader.read_event_into(&mut buffer)? {
            Event::Eof => return Ok(elements),
            Event::Start(tag) | Event::Empty(tag) if tag.local_name().as_ref() == element => {
                let mut attributes = BTreeMap::<String, String>::new();
                for attribute in tag.attributes() {
                    let attribute = attribute?;
                    let value = quick_xml::escape::unescape(&attribute.value)?;
                    attributes.insert(attribute.key.local_name().as_ref().into(), value.into());
                }
                if attributes.get(key).is_some_and(|value| values.contains(&&value[..])) {
                    elements.push(attributes);
                }
            }
            _ => {}
        }
        buffer.clear();
    }
}
