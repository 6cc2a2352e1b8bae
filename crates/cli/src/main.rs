//! The `bursa` command: parses arguments, runs one command and maps its outcome to an exit code.

/// Replaces the standard macro in every module, because that one panics if the write fails. A full
/// disk or a closed pipe must neither end a command nor change its exit code.
macro_rules! eprintln {
    ($($argument:tt)*) => {{
        use std::io::Write as _;
        _ = writeln!(std::io::stderr(), $($argument)*);
    }};
}

mod account_argument;
mod allocator;
mod cancelled_runs;
mod client_reload;
mod commands;
mod context;
mod details;
mod exit;
mod init_process;
mod input_file;
mod overview;
mod submission;
mod table;

use std::process::ExitCode;

use anyhow::Context as _;
use clap::Parser;

use crate::commands::Command;
use crate::exit::Exit;

/// A sharded, replicated payment ledger.
#[derive(Parser)]
#[command(name = "bursa", version, after_help = exit::EXIT_CODE_HELP)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

fn main() -> ExitCode {
    init_process::emulate_default_signal_actions();
    let command = Arguments::parse().command;
    match command {
        Command::Account(_) | Command::Payroll(_) => allocator::minimize_footprint(),
        _ => allocator::disable_purging(),
    }
    let exit = run_command(command).map_err(exit::qualify_error).unwrap_or_else(|error| {
        let exit = Exit::from_error(&error);
        if exit != Exit::BrokenPipe {
            eprintln!("error: {error:#}");
        }
        exit
    });
    ExitCode::from(exit as u8)
}

fn run_command(command: Command) -> anyhow::Result<Exit> {
    // A large cluster needs more sockets than the usual soft limit of 1,024.
    rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the open file limit")?;
    command.run()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reference_page_is_current() {
        let options = clap_markdown::MarkdownOptions::new()
            .title("Command-line reference".into())
            .show_footer(false);
        let page = clap_markdown::help_markdown_custom::<Arguments>(&options);
        expect_test::expect_file!["../../../docs/reference/cli.md"].assert_eq(&page);
    }
}
