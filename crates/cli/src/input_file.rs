//! Reading a user's CSV or .xlsx file, and reporting what is wrong with it.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use anyhow::{Context as _, ensure};
use bursa_payroll::Problem;
use serde_json::{Value, json};

use crate::context::Context;

const FILE_BYTES_MAX: u64 = 1 << 30;

pub fn read_input_file(path: &Path) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(FILE_BYTES_MAX + 1).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {}", path.display()))?;
    let size_max = FILE_BYTES_MAX >> 20;
    ensure!(bytes.len() as u64 <= FILE_BYTES_MAX, "{} exceeds {size_max} MiB", path.display());
    Ok(bytes)
}

pub fn create_problem_json(problem: &Problem) -> Value {
    json!({"line": problem.line, "message": problem.message})
}

pub fn print_problems(context: &Context, problems: &[Problem]) -> io::Result<()> {
    let items = problems.iter().map(create_problem_json);
    context.print_result(&json!({"ok": false, "problems": Vec::from_iter(items)}), || {
        let lines: String = problems.iter().map(|problem| format!("{problem}\n")).collect();
        let noun = if problems.len() == 1 { "problem" } else { "problems" };
        format!("{lines}{} {noun}; nothing was changed", problems.len())
    })
}
