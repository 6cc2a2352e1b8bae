use serde_json::json;

use crate::account_argument::AccountArgument;
use crate::context::ClientOptions;
use crate::exit::Exit;
use crate::table::format_fields;

#[derive(clap::Args)]
pub struct Arguments {
    /// The payer: an account id or @EXTERNAL_ID
    #[arg(long, value_name = "ACCOUNT")]
    from: AccountArgument,
    /// The payee: an account id or @EXTERNAL_ID
    #[arg(long, value_name = "ACCOUNT")]
    to: AccountArgument,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(Arguments { from, to, client }: Arguments) -> anyhow::Result<Exit> {
    let mut context = client.connect().await?;
    let client = &context.client.clone();
    let (from, to) = tokio::try_join!(context.select_account(&from), to.resolve_id(client))?;
    let quote = client.get_quote(from, to).await?;
    let json = json!({
        "fee": quote.fee.to_string(),
        "expected_delay_blocks": quote.expected_delay_blocks,
        "delay_bound_blocks": quote.delay_bound_blocks,
    });
    let block_interval_ms = u64::from(client.get_map().ledger.block_interval_ms);
    let format_blocks = |count: u64| format!("{count} blocks ({} ms)", count * block_interval_ms);
    context.print_result(&json, || {
        format_fields([
            ("fee", context.format_amount(quote.fee)),
            ("expected delay", format_blocks(quote.expected_delay_blocks)),
            ("delay bound", format_blocks(quote.delay_bound_blocks)),
        ])
    })?;
    Ok(Exit::Done)
}
