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
    let describe_failure = || format!("cannot read {}", path.display());
    let check_size = |byte_count: u64| {
        let size_max = FILE_BYTES_MAX >> 20;
        ensure!(byte_count <= FILE_BYTES_MAX, "{} exceeds {size_max} MiB", path.display());
        Ok(byte_count)
    };
    let file = File::open(path).with_context(describe_failure)?;
    let byte_count = check_size(file.metadata().with_context(describe_failure)?.len())?;
    let mut bytes = Vec::new();
    bytes.try_reserve_exact(byte_count as usize).with_context(describe_failure)?;
    // A pipe has no size in advance.
    check_size(
        file.take(FILE_BYTES_MAX + 1).read_to_end(&mut bytes).with_context(describe_failure)?
            as u64,
    )?;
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
