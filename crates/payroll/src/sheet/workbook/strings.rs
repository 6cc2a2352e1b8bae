//! The text of all cells, shared or inline, in one buffer.

use std::borrow::Cow;
use std::sync::LazyLock;

use regex::{Captures, Regex};

use super::Defect;
use super::colors::{BLACK, Rgb, Theme};
use super::package::{MemoryBudget, Node, Package, Result};
use super::styles::Appearance;
use crate::spreadsheet::compile_pattern;

#[derive(Default)]
pub struct Strings {
    buffer: String,
    shared: Vec<Text>,
    /// Where the string that is being read starts in `buffer`.
    start: usize,
    defect: Option<Defect>,
    run: Appearance,
    /// The start of a string and the color of one of its runs, by ascending start.
    run_colors: Vec<(u32, Rgb)>,
    is_in_text: bool,
    is_in_phonetic_run: bool,
    is_in_choice: bool,
}

/// A range of the buffer.
#[derive(Clone, Copy, Default)]
pub struct Text {
    start: u32,
    pub length: u32,
    /// That of a run of rich text.
    pub defect: Option<Defect>,
}

impl Strings {
    pub fn read_shared(&mut self, package: &mut Package, path: &str, theme: &Theme) -> Result<()> {
        package.visit_part(path, |node, budget| {
            let Node::End("si") = node else { return self.visit_node(node, theme, budget) };
            // A growing vector briefly needs three times its size.
            budget.reserve(3 * size_of::<Text>())?;
            let text = self.finish_text();
            self.shared.push(text);
            Ok(())
        })
    }

    /// Takes the nodes inside a string item, which may have several runs.
    pub fn visit_node(
        &mut self,
        node: Node,
        theme: &Theme,
        budget: &mut MemoryBudget,
    ) -> Result<()> {
        match node {
            Node::Start("rPh", _) => self.is_in_phonetic_run = true,
            Node::End("rPh") => self.is_in_phonetic_run = false,
            Node::Start("Choice", _) => self.is_in_choice = true,
            Node::End("Choice") => self.is_in_choice = false,
            // Reading both branches would repeat the text, and spreadsheets differ in their choice.
            Node::Start("si" | "t", _) if self.is_in_choice => {
                return Err("a cell has two alternate texts".into());
            }
            Node::Start("t", _) => self.is_in_text = !self.is_in_phonetic_run,
            Node::End("t") => (self.is_in_text, self.run) = (false, Appearance::default()),
            // The properties of a run replace the cell's font, including its color.
            Node::Start("rPr", _) => self.run.text_color = Some(BLACK),
            Node::Start(name, attributes) => self.run.apply_element(name, attributes, theme),
            Node::Text(text) if self.is_in_text => {
                if !text.trim().is_empty() {
                    self.defect = self.defect.into_iter().chain(self.run.find_defect()).min();
                    let entry = self.run.text_color.map(|color| (self.start as u32, color));
                    if let Some(entry) = entry.filter(|it| self.run_colors.last() != Some(it)) {
                        budget.reserve(3 * size_of_val(&entry))?;
                        self.run_colors.push(entry);
                    }
                }
                self.append_text(text, budget)?;
            }
            _ => {}
        }
        Ok(())
    }

    pub fn append_text(&mut self, text: &str, budget: &mut MemoryBudget) -> Result<()> {
        budget.reserve(3 * text.len())?;
        self.buffer += text;
        Ok(())
    }

    /// Returns what was appended since the last call.
    pub fn finish_text(&mut self) -> Text {
        let start = std::mem::replace(&mut self.start, self.buffer.len());
        Text {
            start: start as u32,
            length: (self.start - start) as u32,
            defect: self.defect.take(),
        }
    }

    pub fn get_shared_text(&self, index: usize) -> Option<Text> {
        self.shared.get(index).copied()
    }

    /// Returns the colors of the runs of `text` that do not have the cell's font.
    pub fn get_run_colors(&self, text: Text) -> impl Iterator<Item = Rgb> + Clone {
        let index = self.run_colors.partition_point(|&(start, _)| start < text.start);
        let is_own = move |&&(start, _): &&(u32, Rgb)| start < text.start + text.length;
        self.run_colors[index..].iter().take_while(is_own).map(|&(_, color)| color)
    }

    /// Decodes escapes such as `_x000D_`, which stand for characters that XML cannot hold.
    pub fn decode_text(&self, text: Text) -> Cow<'_, str> {
        static ESCAPE: LazyLock<Regex> = LazyLock::new(|| compile_pattern("_x([0-9A-Fa-f]{4})_"));
        let text = &self.buffer[text.start as usize..][..text.length as usize];
        if !text.contains('_') {
            return text.into();
        }
        ESCAPE.replace_all(text, |captures: &Captures| {
            let code =
                u32::from_str_radix(&captures[1], 16).expect("the pattern matched hex digits");
            String::from(char::from_u32(code).unwrap_or(char::REPLACEMENT_CHARACTER))
        })
    }
}
