use crate::account_argument::AccountArgument;
use crate::exit::Exit;
use crate::submission::Submission;

#[derive(clap::Args)]
pub struct Arguments {
    /// The account to debit: an id or @EXTERNAL_ID
    #[arg(long, value_name = "ACCOUNT")]
    from: AccountArgument,
    #[command(flatten)]
    submission: Submission,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    arguments.submission.submit_with_issuer(arguments.from, |from, issuer| (from, issuer)).await
}
