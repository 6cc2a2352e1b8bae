use bursa_client::{Timestamp, format_time};
use bursa_protocol::{Account, AccountGroup, AccountId, AccountStatus, get_asset};
use serde_json::{Value, json};

use crate::account_argument::{AccountArgument, add_account_name, create_not_found};
use crate::context::{ClientOptions, Context};
use crate::exit::Exit;

#[derive(clap::Args)]
pub struct Arguments {
    /// An account id, @EXTERNAL_ID, issuer, recovery or fees:SHARD
    account: AccountArgument,
    /// Show the balance after every line at or before this RFC 3339 time
    #[arg(long, value_name = "TIME")]
    as_of: Option<Timestamp>,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let mut context = arguments.client.connect().await?;
    let id = context.select_account(&arguments.account).await?;
    if let Some(time) = arguments.as_of {
        return print_past_balance(&context, id, time.floor_to_unix_ms()).await;
    }
    let account = context.client.get_account(id).await?.ok_or_else(|| create_not_found(id))?;
    context.print_result(&create_account_json(&context, &account), || {
        let [mut text, held, available] = [account.balance, account.held, account.get_available()]
            .map(|it| context.format_amount(it));
        if account.held > 0 {
            text += &format!(" ({held} held, {available} available)");
        }
        if account.debt > 0 {
            text +=
                &format!(" (owes {} to the recovery account)", context.format_amount(account.debt));
        }
        text + get_state_suffix(&account)
    })?;
    Ok(Exit::Done)
}

async fn print_past_balance(
    context: &Context,
    id: AccountId,
    unix_ms: u64,
) -> anyhow::Result<Exit> {
    let balance = context.client.get_balance_as_of(id, unix_ms).await?;
    let balance = balance.ok_or_else(|| create_not_found(id))?;
    let mut json = json!({"id": id, "balance": balance.to_string(), "as_of": format_time(unix_ms)});
    add_account_name(&mut json, "name", id);
    context.print_result(&json, || context.format_amount(balance))?;
    Ok(Exit::Done)
}

fn get_state_suffix(account: &Account) -> &'static str {
    match (account.status, account.frozen) {
        (AccountStatus::Open, false) => "",
        (AccountStatus::Open, true) => " (frozen)",
        (AccountStatus::Closing, false) => " (closing)",
        (AccountStatus::Closing, true) => " (closing, frozen)",
        (AccountStatus::Closed, _) => " (closed)",
    }
}

pub fn create_account_json(context: &Context, account: &Account) -> Value {
    let (assets, group) = (context.client.get_assets(), account.get_group());
    let mut json = json!({
        "id": account.id,
        "balance": account.balance.to_string(),
        "held": account.held.to_string(),
        "debt": account.debt.to_string(),
        "available": account.get_available().to_string(),
        "frozen": account.frozen,
        "status": account.status,
        "external_id": account.external_id,
        "asset": assets.get(usize::from(get_asset(account.id))).map(|asset| &asset.code),
        "group": group.and_then(|group| group.get_name()),
        "house": matches!(group, Some(AccountGroup::House(_))),
        "height": account.height,
    });
    add_account_name(&mut json, "name", account.id);
    json
}
