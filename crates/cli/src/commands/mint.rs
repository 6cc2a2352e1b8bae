use crate::account_argument::AccountArgument;
use crate::exit::Exit;
use crate::submission::Submission;

#[derive(clap::Args)]
pub struct Arguments {
    /// The account to credit: an id or @EXTERNAL_ID
    #[arg(long, value_name = "ACCOUNT")]
    to: AccountArgument,
    #[command(flatten)]
    submission: Submission,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    arguments.submission.submit_with_issuer(arguments.to, |to, issuer| (issuer, to)).await
}
