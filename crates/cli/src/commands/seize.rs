use bursa_protocol::DetailedTransfer;

use crate::account_argument::AccountArgument;
use crate::exit::Exit;
use crate::submission::Submission;

#[derive(clap::Args)]
pub struct Arguments {
    /// The account to debit, which stays frozen if it is
    #[arg(long, value_name = "ACCOUNT")]
    from: AccountArgument,
    /// The account to credit
    #[arg(long, value_name = "ACCOUNT")]
    to: AccountArgument,
    #[command(flatten)]
    submission: Submission,
}

pub async fn run(Arguments { from, to, submission }: Arguments) -> anyhow::Result<Exit> {
    submission.submit_detailed(from, to, DetailedTransfer::into_seizure).await
}
