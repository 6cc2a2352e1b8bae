use anyhow::{Context as _, ensure};
use bursa_protocol::{
    AccountId, DetailedTransfer, LEG_COUNT_MAX, PostingSource, TransactionPosting, format_account,
    is_system_account,
};
use futures::future::try_join_all;

use crate::account_argument::AccountArgument;
use crate::context::Context;
use crate::exit::Exit;
use crate::submission::{SubmissionOptions, parse_positive_amount};

const POSTING_VALUE_NAMES: [&str; 3] = ["SOURCES", "TO", "AMOUNT"];

#[derive(clap::Args)]
pub struct Arguments {
    /// One payment, up to 16 times. All are saved, in order, or none. SOURCES is the payer, or a list
    /// such as 7=5.00,9: each account pays what it can, up to its =MAX. The id is scoped to the first
    /// payer. Amounts are in major units
    #[arg(long = "posting", required = true, num_args = 3, value_names = POSTING_VALUE_NAMES)]
    postings: Vec<String>,
    #[command(flatten)]
    options: SubmissionOptions,
}

pub async fn run(Arguments { postings, options }: Arguments) -> anyhow::Result<Exit> {
    let (postings, _) = postings.as_chunks::<{ POSTING_VALUE_NAMES.len() }>();
    ensure!(
        postings.len() <= LEG_COUNT_MAX,
        "--posting is given {} times, but a transaction has at most {LEG_COUNT_MAX} postings",
        postings.len()
    );
    let mut context = options.client.connect().await?;
    let postings = try_join_all(postings.iter().map(|it| resolve_posting(&context, it))).await?;
    // The fee is in the asset of the first posting to another shard.
    let get_shard = |account| context.client.get_shard(account);
    let remote = postings.iter().find(|it| get_shard(it.to) != get_shard(it.sources[0].account));
    context.select_account(&AccountArgument::Id(remote.unwrap_or(&postings[0]).to)).await?;
    let create_transaction = |id, max_fee| {
        DetailedTransfer::from_postings(id, &postings, max_fee).expect("clap requires --posting")
    };
    options.send_transfer(&context, create_transaction).await
}

async fn resolve_posting(
    context: &Context,
    [sources, to, amount]: &[String; 3],
) -> anyhow::Result<TransactionPosting> {
    let mut context = context.clone();
    let to = AccountArgument::Id(resolve_account(&context, to).await?);
    let (to, context) = (context.select_account(&to).await?, &context);
    let readings = list_other_readings(sources);
    try_join_all(readings.iter().map(|it| it.refuse_other_reading(sources, &context.client)))
        .await?;
    let resolve_source = async |text: &str| {
        // An external id may contain `=`, and an amount cannot.
        let (account, max) = text.rsplit_once('=').map_or((text, None), |it| (it.0, Some(it.1)));
        let max = max.map(|max| context.parse_amount("the MAX of --posting", max)).transpose()?;
        anyhow::Ok(PostingSource { account: resolve_account(context, account).await?, max })
    };
    let sources = try_join_all(sources.split(',').map(resolve_source)).await?;
    Ok(TransactionPosting {
        sources,
        to,
        amount: parse_positive_amount(context, "--posting", amount)?,
    })
}

/// An external id may contain `,` and `=`. Returns the accounts that `sources` names if one of them is
/// no separator.
fn list_other_readings(sources: &str) -> Vec<AccountArgument> {
    let parts = Vec::from_iter(sources.split(','));
    let mut texts =
        Vec::from_iter(parts.iter().filter(|it| it.contains('=')).map(|it| it.to_string()));
    for joined in (2..=parts.len()).flat_map(|length| parts.windows(length)) {
        let text = joined.join(",");
        texts.extend(text.rsplit_once('=').filter(|it| !it.1.contains(',')).map(|it| it.0.into()));
        texts.push(text);
    }
    texts.iter().filter_map(|text| text.parse().ok()).collect()
}

async fn resolve_account(context: &Context, text: &str) -> anyhow::Result<AccountId> {
    let argument = text.parse::<AccountArgument>().map_err(anyhow::Error::msg);
    let id = argument
        .with_context(|| format!("--posting names {text:?}"))?
        .resolve_id(&context.client)
        .await?;
    ensure!(
        !is_system_account(id),
        "--posting cannot name the system account {}",
        format_account(id)
    );
    Ok(id)
}
