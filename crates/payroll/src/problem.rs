use std::fmt;

/// Cell text in a message is cut off after this many characters.
const QUOTED_CHARS_MAX: usize = 60;

/// The problems of a draft that have a message. The others are only counted.
pub(crate) const LISTED_PROBLEMS_MAX: usize = 100;

/// A reason not to act on a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Problem {
    /// Counted from 1. `None` if the problem concerns the whole file.
    pub line: Option<u64>,
    pub message: String,
}

impl Problem {
    pub fn for_file(message: String) -> Self {
        Self { line: None, message }
    }

    pub fn for_line(line: u64, message: String) -> Self {
        Self { line: Some(line), message }
    }

    pub fn for_cell(line: u64, column: &str, text: &str, cause: impl fmt::Display) -> Self {
        Self::for_line(line, Self::describe_cell(column, text, cause))
    }

    pub(crate) fn describe_cell(subject: &str, text: &str, cause: impl fmt::Display) -> String {
        format!("{subject} {:?} {cause}", truncate_cell(text))
    }
}

pub(crate) fn truncate_cell(text: &str) -> &str {
    text.char_indices().nth(QUOTED_CHARS_MAX).map_or(text, |(end, _)| &text[..end])
}

impl fmt::Display for Problem {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(line) = self.line {
            write!(formatter, "line {line}: ")?;
        }
        formatter.write_str(&self.message)
    }
}
