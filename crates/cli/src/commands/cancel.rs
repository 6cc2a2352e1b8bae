use bursa_protocol::{TransferId, TransferResult};

use crate::account_argument::AccountArgument;
use crate::context::ClientOptions;
use crate::exit::Exit;
use crate::submission::report_result;

#[derive(clap::Args)]
#[command(after_help = "Exits with 0 if the transfer will never move money, and with 1 if it has.")]
pub struct Arguments {
    /// The payer: an account id or @EXTERNAL_ID
    account: AccountArgument,
    #[arg(value_name = "UUID")]
    id: TransferId,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let context = arguments.client.connect().await?;
    let from = arguments.account.resolve_id(&context.client).await?;
    let result = context.client.cancel(from, arguments.id).await?;
    let exit = report_result(&context, from, arguments.id, &result)?;
    Ok(match result {
        TransferResult::Saved { .. } | TransferResult::Credited { .. } => Exit::Failed,
        TransferResult::Rejected { .. } => Exit::Done,
        _ => exit,
    })
}
