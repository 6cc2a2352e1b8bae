//! The `bursa-promise-check` command.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use bursa_promise_check::record::Record;
use bursa_promise_check::{
    LoadOptions, LocalOptions, check_local_cluster, check_record, record_existing_cluster,
};
use clap::{Parser, Subcommand};

/// Records what clients send and receive while Bursa nodes fail, and checks each promise.
#[derive(Parser)]
#[command(subcommand_negates_reqs = true, args_conflicts_with_subcommands = true)]
struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// The client.toml of an existing cluster, whose faults are injected by other means.
    #[arg(long, required = true)]
    config: Option<PathBuf>,
    /// How long the load runs. The cluster must recover within two minutes after that.
    #[arg(long, default_value_t = 60)]
    duration_seconds: u64,
    /// Saves the record as JSON.
    #[arg(long)]
    record: Option<PathBuf>,
    #[command(flatten)]
    load: LoadOptions,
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
            let config = arguments.config.context("--config is required")?;
            let duration = Duration::from_secs(arguments.duration_seconds);
            let record = record_existing_cluster(&config, &arguments.load, duration)?;
            if let Some(path) = &arguments.record {
                record.write_json(path)?;
            }
            check_record(&record)
        }
    };
    println!("{report}");
    Ok(if report.is_success() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
