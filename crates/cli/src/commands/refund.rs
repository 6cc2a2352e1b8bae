use bursa_protocol::{DetailedTransfer, TransferId};

use crate::account_argument::AccountArgument;
use crate::exit::Exit;
use crate::submission::Submission;

#[derive(clap::Args)]
pub struct Arguments {
    /// The payee of the original, who pays the refund: an account id or @EXTERNAL_ID
    #[arg(long, value_name = "ACCOUNT")]
    from: AccountArgument,
    /// The payer of the original, who gets the refund: an account id or @EXTERNAL_ID
    #[arg(long, value_name = "ACCOUNT")]
    to: AccountArgument,
    /// The id of the original: a transfer, a transaction or a captured hold
    #[arg(long, value_name = "UUID")]
    refund_of: TransferId,
    #[command(flatten)]
    submission: Submission,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let Arguments { from, to, refund_of, submission } = arguments;
    let add_details = |it: DetailedTransfer| it.with_refund_of(Some(refund_of));
    submission.submit_detailed(from, to, add_details).await
}
