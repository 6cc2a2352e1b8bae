use std::str::FromStr;

use anyhow::ensure;
use bursa_protocol::{DetailedTransfer, LEG_COUNT_MAX, Leg, is_system_account};
use futures::future::try_join_all;

use crate::account_argument::AccountArgument;
use crate::context::Context;
use crate::exit::Exit;
use crate::submission::{Submission, SubmissionOptions, parse_positive_amount};

#[derive(clap::Args)]
pub struct Arguments {
    /// The payer: an account id or @EXTERNAL_ID
    #[arg(long, value_name = "ACCOUNT")]
    from: AccountArgument,
    /// The payee: an account id or @EXTERNAL_ID
    #[arg(long, value_name = "ACCOUNT", required_unless_present = "legs")]
    to: Option<AccountArgument>,
    /// The amount in major units, such as 12.50
    #[arg(long, allow_negative_numbers = true, required_unless_present = "legs")]
    amount: Option<String>,
    /// One payee of a split, up to 16 times, in place of --to and --amount. All are paid, or none
    #[arg(long = "leg", value_name = "ACCOUNT=AMOUNT", conflicts_with_all = ["to", "amount"])]
    legs: Vec<LegArgument>,
    #[command(flatten)]
    options: SubmissionOptions,
}

#[derive(Clone)]
pub struct LegArgument {
    to: AccountArgument,
    amount: String,
}

impl FromStr for LegArgument {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        // An external id may contain `=`, and an amount cannot.
        let (to, amount) =
            text.rsplit_once('=').ok_or("expected ACCOUNT=AMOUNT, such as 7=12.50")?;
        match to.parse()? {
            AccountArgument::Id(id) if is_system_account(id) => {
                Err("a leg cannot pay a system account")
            }
            to => Ok(Self { to, amount: amount.into() }),
        }
    }
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let Arguments { from, to, amount, legs, options } = arguments;
    if let Some((to, amount)) = to.zip(amount) {
        let submission = Submission { amount, options };
        return submission.submit_transfer(from, to).await;
    }
    check_leg_count(&legs)?;
    let mut context = options.client.connect().await?;
    let (from, context) = (context.select_account(&from).await?, &context);
    let legs = resolve_legs(context, &legs).await?;
    let create_split = |id, max_fee| {
        DetailedTransfer::from_legs(id, from, legs, max_fee).expect("clap requires --to or --leg")
    };
    options.send_transfer(context, create_split).await
}

pub fn check_leg_count(legs: &[LegArgument]) -> anyhow::Result<()> {
    ensure!(
        legs.len() <= LEG_COUNT_MAX,
        "--leg is given {} times, but a split has at most {LEG_COUNT_MAX} legs",
        legs.len()
    );
    Ok(())
}

pub async fn resolve_legs(context: &Context, legs: &[LegArgument]) -> anyhow::Result<Vec<Leg>> {
    let resolve_leg = async |leg: &LegArgument| {
        let amount = parse_positive_amount(context, "--leg", &leg.amount)?;
        anyhow::Ok(Leg { to: leg.to.resolve_id(&context.client).await?, amount })
    };
    try_join_all(legs.iter().map(resolve_leg)).await
}
