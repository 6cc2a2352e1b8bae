use crate::account_argument::AccountArgument;
use crate::exit::Exit;
use crate::submission::Submission;

#[derive(clap::Args)]
pub struct Arguments {
    /// The payer: an account id or @EXTERNAL_ID
    #[arg(long, value_name = "ACCOUNT")]
    from: AccountArgument,
    /// The payee: an account id or @EXTERNAL_ID
    #[arg(long, value_name = "ACCOUNT")]
    to: AccountArgument,
    #[command(flatten)]
    submission: Submission,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    arguments.submission.submit_transfer(arguments.from, arguments.to).await
}
