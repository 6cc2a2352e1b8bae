use bursa_client::create_transfer_id;
use bursa_protocol::{
    Account, AccountId, Transfer, Wait, get_asset, get_asset_fee_account, get_issuer_account,
};
use serde_json::json;

use super::asset::resolve_asset;
use crate::account_argument::{AccountArgument, create_not_found, format_account};
use crate::context::{ClientOptions, Context};
use crate::exit::Exit;
use crate::submission::{create_result_json, format_result};
use crate::table::format_table;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show the fees that each shard holds
    Show {
        /// [default: the first asset]
        #[arg(long, value_name = "CODE")]
        asset: Option<String>,
    },
    /// Move every shard's fees in an account's asset to that account. Safe to repeat
    Collect {
        /// The account that receives the fees
        #[arg(long, value_name = "ACCOUNT")]
        to: AccountArgument,
    },
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let mut context = arguments.client.connect().await?;
    let subject = match &arguments.action {
        Action::Show { asset } => &AccountArgument::Id(get_issuer_account(
            resolve_asset(&context, asset.as_deref()).await?,
        )),
        Action::Collect { to } => to,
    };
    let subject = context.select_account(subject).await?;
    let shards = 0..context.client.get_shard_count();
    let ids = shards.map(|shard| get_asset_fee_account(get_asset(subject), shard)).collect();
    let accounts = context.client.get_accounts(ids).await?;
    let accounts: Vec<_> =
        accounts.into_iter().flatten().filter(|account| account.balance > 0).collect();
    match arguments.action {
        Action::Show { .. } => show_fees(&context, &accounts),
        Action::Collect { .. } => collect_fees(&context, &accounts, subject).await,
    }
}

fn show_fees(context: &Context, accounts: &[Account]) -> anyhow::Result<Exit> {
    let total: u128 = accounts.iter().map(|account| u128::from(account.balance)).sum();
    let shards = accounts.iter().map(|account| {
        json!({"shard": context.client.get_shard(account.id), "fees": account.balance.to_string()})
    });
    let json = json!({"total": total.to_string(), "shards": Vec::from_iter(shards)});
    context.print_result(&json, || {
        let rows = (accounts.iter())
            .map(|account| [format_account(account.id), context.format_amount(account.balance)]);
        let total = ["total".into(), context.format_amount(total)];
        format_table(["account", "fees"], rows.chain([total]))
    })?;
    Ok(Exit::Done)
}

async fn collect_fees(
    context: &Context,
    accounts: &[Account],
    to: AccountId,
) -> anyhow::Result<Exit> {
    context.client.get_account(to).await?.ok_or_else(|| create_not_found(to))?;
    // Ids are scoped to the payer, so one id serves every shard.
    let id = create_transfer_id();
    let create_transfer = |account: &Account| Transfer {
        id,
        from: account.id,
        to,
        amount: account.balance,
        max_fee: 0,
    };
    let transfers = accounts.iter().map(create_transfer).collect();
    let results = context.client.transfer(transfers, Wait::Credited).await?;

    let (mut collected, mut exit) = (0_u128, Exit::Done);
    let (mut items, mut rows) = (Vec::new(), Vec::new());
    for (account, result) in accounts.iter().zip(&results) {
        match Exit::from_result(result) {
            Exit::Done => collected += u128::from(account.balance),
            failure => exit = exit.max(failure),
        }
        let mut item = create_result_json(id, result);
        item["shard"] = json!(context.client.get_shard(account.id));
        item["amount"] = json!(account.balance.to_string());
        items.push(item);
        let amount = context.format_amount(account.balance);
        rows.push([format_account(account.id), amount, format_result(context, result)]);
    }
    rows.push(["collected".into(), context.format_amount(collected), String::new()]);
    let json = json!({"collected": collected.to_string(), "results": items});
    context.print_result(&json, || format_table(["account", "amount", "result"], rows))?;
    Ok(exit)
}
