//! The XML parts of an `.xlsx` file, read as streams. A small file can expand to any size, so the
//! limits are on what it expands to.

use std::borrow::Cow;
use std::io::{BufReader, Cursor, Read};
use std::str::FromStr;

use foldhash::HashMap;
use quick_xml::escape::{resolve_xml_entity, unescape};
use quick_xml::events::{BytesStart, Event};
use zip::ZipArchive;

pub type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

const UNPACKED_BYTES_MAX: u64 = 1 << 30;
const ELEMENT_COUNT_MAX: u64 = 50_000_000;
const MEMORY_BYTES_MAX: usize = 512 << 20;

/// For one tag or text node. A cell has at most 32,767 characters.
const NODE_BYTES_MAX: u64 = 4 << 20;

/// An upper bound on the memory that one element of a metadata part needs, besides its text.
const METADATA_ELEMENT_BYTES: usize = 256;

/// The error of a workbook that is past a limit.
#[derive(Debug, thiserror::Error)]
#[error("the workbook is too large: {0}; delete unused sheets and cells, or save it as CSV UTF-8")]
pub struct SizeError(pub &'static str);

pub struct Package<'a> {
    archive: ZipArchive<Cursor<&'a [u8]>>,
    /// Indexes in `archive`, by normalized path.
    part_indexes: HashMap<String, usize>,
    unpacked_bytes: u64,
    element_count: u64,
    budget: MemoryBudget,
}

/// The bytes that may still be allocated for the workbook's content.
pub struct MemoryBudget(usize);

/// Elements have their local names. An empty element gives a `Start` and an `End`.
pub enum Node<'a> {
    Start(&'a str, Attributes<'a>),
    Text(&'a str),
    End(&'a str),
}

#[derive(Clone, Copy)]
pub struct Attributes<'a>(&'a BytesStart<'a>);

pub struct Relationship {
    /// The last segment of the type's URI, such as `worksheet`.
    pub kind: String,
    pub path: String,
}

impl<'a> Package<'a> {
    pub fn open(bytes: &'a [u8]) -> Result<Self> {
        let mut archive = ZipArchive::new(Cursor::new(bytes))?;
        let (mut part_indexes, mut declared_bytes) = (HashMap::default(), 0_u64);
        for index in 0..archive.len() {
            let part = archive.by_index_raw(index)?;
            declared_bytes = declared_bytes.saturating_add(part.size());
            part_indexes.insert(normalize_path(&part.name()?), index);
        }
        check_unpacked_size(declared_bytes)?;
        let budget = MemoryBudget(MEMORY_BYTES_MAX);
        Ok(Self { archive, part_indexes, unpacked_bytes: 0, element_count: 0, budget })
    }

    pub fn get_budget(&mut self) -> &mut MemoryBudget {
        &mut self.budget
    }

    /// Returns the relationships of the part at `path` by id. The empty path is the package.
    pub fn read_relationships(&mut self, path: &str) -> Result<HashMap<String, Relationship>> {
        let (directory, name) = path.split_at(path.rfind('/').map_or(0, |index| index + 1));
        let mut relationships = HashMap::default();
        self.visit_metadata(&format!("{directory}_rels/{name}.rels"), |node, _| {
            if let Node::Start("Relationship", attributes) = node {
                let [id, kind, target] = ["Id", "Type", "Target"].map(|key| attributes.get(key));
                let (kind, target) = (kind.unwrap_or_default(), target.unwrap_or_default());
                let base = if target.starts_with('/') { "" } else { directory };
                let relationship = Relationship {
                    kind: kind.rsplit('/').next().unwrap_or_default().into(),
                    path: normalize_path(&format!("{base}{target}")),
                };
                relationships.insert(id.unwrap_or_default().into(), relationship);
            }
            Ok(())
        })?;
        Ok(relationships)
    }

    /// As [`Self::visit_part`], for a part of which `visit_node` may retain every element.
    pub fn visit_metadata(
        &mut self,
        path: &str,
        mut visit_node: impl FnMut(Node, &mut MemoryBudget) -> Result<()>,
    ) -> Result<()> {
        self.visit_part(path, |node, budget| {
            if let Node::Start(_, Attributes(tag)) = node {
                budget.reserve(METADATA_ELEMENT_BYTES + tag.attributes_raw().len())?;
            }
            visit_node(node, budget)
        })
    }

    /// Calls `visit_node` for each node in document order. It must reserve the memory it retains.
    pub fn visit_part(
        &mut self,
        path: &str,
        mut visit_node: impl FnMut(Node, &mut MemoryBudget) -> Result<()>,
    ) -> Result<()> {
        let index = self.part_indexes.get(path).ok_or_else(|| format!("it has no part {path}"))?;
        let part = BufReader::with_capacity(1 << 16, self.archive.by_index(*index)?);
        let mut reader = quick_xml::Reader::from_reader(part.take(0));
        let (mut buffer, mut depth) = (Vec::new(), 0_u64);
        let mut visit_node = |node: Node| visit_node(node, &mut self.budget);
        loop {
            buffer.clear();
            reader.get_mut().set_limit(NODE_BYTES_MAX);
            let event = reader.read_event_into(&mut buffer);
            if reader.get_ref().limit() == 0 {
                return Err(SizeError("an XML node exceeds 4 MiB").into());
            }
            // The declared sizes may be wrong.
            self.unpacked_bytes += NODE_BYTES_MAX - reader.get_ref().limit();
            check_unpacked_size(self.unpacked_bytes)?;
            let event = event?;
            self.element_count += u64::from(!matches!(event, Event::End(_) | Event::Text(_)));
            if self.element_count > ELEMENT_COUNT_MAX || depth > 100 {
                return Err(SizeError("it has over 50 million XML elements, or 100 levels").into());
            }
            match event {
                Event::Start(tag) => {
                    depth += 1;
                    visit_node(Node::Start(tag.local_name().as_ref(), Attributes(&tag)))?;
                }
                Event::Empty(tag) => {
                    visit_node(Node::Start(tag.local_name().as_ref(), Attributes(&tag)))?;
                    visit_node(Node::End(tag.local_name().as_ref()))?;
                }
                Event::End(tag) => {
                    depth -= 1;
                    visit_node(Node::End(tag.local_name().as_ref()))?;
                }
                Event::Text(text) => visit_node(Node::Text(&text.xml10_content()))?,
                Event::CData(text) => visit_node(Node::Text(&text.xml10_content()))?,
                Event::GeneralRef(entity) => match entity.resolve_char_ref()? {
                    Some(character) => visit_node(Node::Text(character.encode_utf8(&mut [0; 4])))?,
                    None => visit_node(Node::Text(
                        resolve_xml_entity(&entity).ok_or("an XML entity is undefined")?,
                    ))?,
                },
                Event::Eof if depth == 0 => return Ok(()),
                Event::Eof => return Err(format!("the part {path} is truncated").into()),
                _ => {}
            }
        }
    }
}

impl MemoryBudget {
    pub fn reserve(&mut self, byte_count: usize) -> Result<()> {
        let remaining_bytes = self.0.checked_sub(byte_count);
        self.0 = remaining_bytes.ok_or(SizeError("its cells and styles exceed 512 MiB"))?;
        Ok(())
    }
}

impl<'a> Attributes<'a> {
    /// Returns the value of the attribute with the local name `key`.
    pub fn get(self, key: &str) -> Option<Cow<'a, str>> {
        let (_, value) = self.iter().find(|(other, _)| *other == key)?;
        match value {
            Cow::Borrowed(value) => unescape(value).ok(),
            Cow::Owned(value) => Some(unescape(&value).ok()?.into_owned().into()),
        }
    }

    pub fn parse<T: FromStr>(self, key: &str) -> Option<T> {
        self.get(key)?.parse().ok()
    }

    pub fn get_bool(self, key: &str) -> Option<bool> {
        self.get(key).map(|value| !matches!(&*value, "0" | "false"))
    }

    /// Returns the local names and the values, which are still escaped.
    pub fn iter(self) -> impl Iterator<Item = (&'a str, Cow<'a, str>)> {
        let mut attributes = self.0.attributes();
        attributes.with_checks(false);
        (attributes.map_while(|attribute| attribute.ok()))
            .map(|attribute| (attribute.key.local_name().into_inner(), attribute.value))
    }
}

fn check_unpacked_size(byte_count: u64) -> Result<()> {
    if byte_count > UNPACKED_BYTES_MAX {
        return Err(SizeError("it unpacks to more than 1 GiB").into());
    }
    Ok(())
}

/// Part names are case-insensitive, and some writers use backslashes.
fn normalize_path(path: &str) -> String {
    let mut segments = Vec::new();
    for segment in path.split(['/', '\\']) {
        match segment {
            "" | "." => {}
            ".." => drop(segments.pop()),
            _ => segments.push(segment),
        }
    }
    segments.join("/").to_ascii_lowercase()
}
