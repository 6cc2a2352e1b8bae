use bursa_protocol::{DetailedTransfer, Reference, TransferId};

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
    /// The id of the original: a transfer, a split or a captured hold
    #[arg(long, value_name = "UUID")]
    refund_of: TransferId,
    /// Up to 64 bytes of text, shown on both statements
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    reference: Option<Reference>,
    #[command(flatten)]
    submission: Submission,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let Arguments { from, to, refund_of, reference, submission } = arguments;
    let add_details =
        |it: DetailedTransfer| it.with_refund_of(Some(refund_of)).with_reference(reference);
    submission.submit_detailed(from, to, add_details).await
}
