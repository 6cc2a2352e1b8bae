use bursa_protocol::Account;
use serde_json::{Value, json};

use crate::account_argument::{AccountArgument, add_account_name, create_not_found};
use crate::context::ClientOptions;
use crate::exit::Exit;

#[derive(clap::Args)]
pub struct Arguments {
    /// An account id, @EXTERNAL_ID, issuer, recovery or fees:SHARD
    account: AccountArgument,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let context = arguments.client.connect().await?;
    let id = arguments.account.resolve_id(&context.client).await?;
    let account = context.client.get_account(id).await?.ok_or_else(|| create_not_found(id))?;
    context.print_result(&create_account_json(&account), || {
        context.format_amount(account.balance) + if account.frozen { " (frozen)" } else { "" }
    })?;
    Ok(Exit::Done)
}

pub fn create_account_json(account: &Account) -> Value {
    let mut json = json!({
        "id": account.id,
        "balance": account.balance.to_string(),
        "frozen": account.frozen,
        "external_id": account.external_id,
        "height": account.height,
    });
    add_account_name(&mut json, "name", account.id);
    json
}
