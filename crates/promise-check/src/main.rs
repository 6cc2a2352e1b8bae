//! The `bursa-promise-check` command.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use bursa_promise_check::record::Record;
use bursa_promise_check::{
    ExistingOptions, LocalOptions, check_local_cluster, check_record, record_existing_cluster,
};
use clap::{Parser, Subcommand};

/// Records what clients send and receive while Bursa nodes fail, and checks each promise.
#[derive(Parser)]
#[command(subcommand_negates_reqs = true, args_conflicts_with_subcommands = true)]
struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// Saves the record as JSON.
    #[arg(long)]
    record: Option<PathBuf>,
    #[command(flatten)]
    existing: ExistingOptions,
}

#[derive(Subcommand)]
enum Command {
    /// Starts a cluster on this machine and injects the faults.
    Local(LocalOptions),
    /// Checks a saved record.
    Check { record: PathBuf },
}

fn main() -> Result<ExitCode> {
    let arguments = Arguments::parse();
    let report = match &arguments.command {
        Some(Command::Local(options)) => check_local_cluster(options)?,
        Some(Command::Check { record }) => check_record(&Record::read_json(record)?),
        None => {
            let record = record_existing_cluster(&arguments.existing)?;
            if let Some(path) = &arguments.record {
                record.write_json(path)?;
            }
            check_record(&record)
        }
    };
    println!("{report}");
    Ok(if report.is_success() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
