//! One module per command, each with its `Arguments` and a `run` function.

mod account;
mod asset;
mod audit;
mod backup;
mod balance;
mod bench;
mod burn;
mod cancel;
mod cluster;
mod demo;
mod events;
mod export;
mod fees;
mod history_status;
mod hold;
mod init;
mod limits;
mod mint;
mod node;
mod payroll;
mod queues;
mod quote;
mod refund;
mod relay;
mod resend;
mod restore;
mod seize;
mod simulate;
mod statement;
mod status;
mod token;
mod top;
mod trace;
mod transaction;
mod transfer;
mod up;

use std::pin::{Pin, pin};

use tokio::runtime::Runtime;

use crate::exit::Exit;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write the configuration and keys of a new cluster
    Init(init::Arguments),
    /// Run one node in the foreground
    Node(node::Arguments),
    /// Run a whole cluster on this machine, and create it first if needed
    Up(up::Arguments),
    /// Move money between two accounts, or from one account to several
    Transfer(transfer::Arguments),
    /// Save several postings of one customer together, or none
    Transaction(transaction::Arguments),
    /// Pay back all or part of a transfer
    Refund(refund::Arguments),
    /// Reserve funds, and then capture or void them
    Hold(hold::Arguments),
    /// Settle a transfer whose outcome is unknown
    Cancel(cancel::Arguments),
    /// Show where a transfer is
    Trace(trace::Arguments),
    /// Show the current fee and delay between two accounts
    Quote(quote::Arguments),
    /// Show an account's balance
    Balance(balance::Arguments),
    /// List the changes to an account's balance
    Statement(statement::Arguments),
    /// Read or follow the events of all shards
    Events(events::Arguments),
    /// Deliver the events of all shards to a webhook, signed and at least once
    Relay(relay::Arguments),
    /// Write events and balances to Parquet or CSV files
    Export(export::Arguments),
    /// Create or list assets, such as currencies
    Asset(asset::Arguments),
    /// Create, list, freeze or close accounts
    Account(account::Arguments),
    /// Show or set an account's daily and monthly spending limits
    Limits(limits::Arguments),
    /// Take money from an account despite a freeze or a limit. Needs an admin token
    Seize(seize::Arguments),
    /// Pay the rows of a CSV file, each exactly once
    Payroll(payroll::Arguments),
    /// Add money to the supply
    Mint(mint::Arguments),
    /// Remove money from the supply
    Burn(burn::Arguments),
    /// Show or collect congestion fees
    Fees(fees::Arguments),
    /// Show the health of nodes and shards
    Status(status::Arguments),
    /// Watch throughput, nodes and shards live
    Top(top::Arguments),
    /// Show the receipt queues into one shard
    Queues(queues::Arguments),
    /// Check that balances, fees and receipts in flight sum to the supply
    Audit(audit::Arguments),
    /// Create, list or verify backups
    Backup(backup::Arguments),
    /// Write a new cluster from a backup
    Restore(restore::Arguments),
    /// Pay the transfers that a restore has lost, each once and only when it is funded
    Resend(resend::Arguments),
    /// Create, list or revoke API tokens
    Token(token::Arguments),
    /// Settle an interactive payday on a temporary local cluster, with a node killed at the peak
    Demo(demo::Arguments),
    /// Run a workload against real nodes and check every transfer
    Bench(bench::Arguments),
    /// Add, drain or remove nodes, and recover from the loss of a majority
    Cluster(cluster::Arguments),
    /// Run a workload, or random load and faults, in the deterministic simulator
    Simulate(simulate::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<Exit> {
        match self {
            Self::Init(arguments) => init::run(arguments),
            Self::Node(arguments) => node::run(arguments),
            Self::Up(arguments) => run_async(up::run(arguments)),
            Self::Transfer(arguments) => run_async(transfer::run(arguments)),
            Self::Transaction(arguments) => run_async(transaction::run(arguments)),
            Self::Hold(arguments) => run_async(hold::run(arguments)),
            Self::Refund(arguments) => run_async(refund::run(arguments)),
            Self::Cancel(arguments) => run_async(cancel::run(arguments)),
            Self::Trace(arguments) => run_async(trace::run(arguments)),
            Self::Quote(arguments) => run_async(quote::run(arguments)),
            Self::Balance(arguments) => run_async(balance::run(arguments)),
            Self::Statement(arguments) => run_async(statement::run(arguments)),
            Self::Events(arguments) => run_async(events::run(arguments)),
            Self::Relay(arguments) => run_async(relay::run(arguments)),
            Self::Export(arguments) => run_async(export::run(arguments)),
            Self::Account(arguments) => run_async(account::run(arguments)),
            Self::Payroll(arguments) => run_on(arguments.start_threads()?, payroll::run(arguments)),
            Self::Limits(arguments) => run_async(limits::run(arguments)),
            Self::Seize(arguments) => run_async(seize::run(arguments)),
            Self::Mint(arguments) => run_async(mint::run(arguments)),
            Self::Burn(arguments) => run_async(burn::run(arguments)),
            Self::Fees(arguments) => run_async(fees::run(arguments)),
            Self::Simulate(arguments) => simulate::run(arguments),
            Self::Status(arguments) => run_async(status::run(arguments)),
            Self::Top(arguments) => run_async(top::run(arguments)),
            Self::Queues(arguments) => run_async(queues::run(arguments)),
            Self::Asset(arguments) => run_async(asset::run(arguments)),
            Self::Audit(arguments) => run_async(audit::run(arguments)),
            Self::Backup(arguments) => run_async(backup::run(arguments)),
            Self::Restore(arguments) => restore::run(arguments),
            Self::Resend(arguments) => run_async(resend::run(arguments)),
            Self::Token(arguments) => run_async(token::run(arguments)),
            Self::Demo(arguments) => demo::run(arguments),
            Self::Bench(arguments) => bench::run(arguments),
            Self::Cluster(arguments) => run_async(cluster::run(arguments)),
        }
    }
}

fn run_async(command: impl Future<Output = anyhow::Result<Exit>>) -> anyhow::Result<Exit> {
    run_on(Runtime::new()?, command)
}

fn run_on(
    runtime: Runtime,
    command: impl Future<Output = anyhow::Result<Exit>>,
) -> anyhow::Result<Exit> {
    // `block_on` instantiates a future three times, with every `async fn` below it. Behind `dyn`,
    // each command is compiled once (journal/build-time.md).
    let command: Pin<&mut dyn Future<Output = _>> = pin!(command);
    let result = runtime.block_on(command);
    // A name lookup that hangs must not delay the exit.
    runtime.shutdown_background();
    result
}
