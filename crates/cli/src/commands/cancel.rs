use anyhow::Context as _;
use bursa_client::ClientError;
use bursa_protocol::{Record, TransferId, TransferResult};
use serde_json::json;

use crate::account_argument::{AccountArgument, add_account_name, format_account};
use crate::context::{ClientOptions, Context};
use crate::exit::Exit;
use crate::submission::{format_cancel_command, report_result};

#[derive(clap::Args)]
#[command(
    after_help = "Exits with 0 if ACCOUNT will never pay this id, and with 1 if it has, or is its payee."
)]
pub struct Arguments {
    /// The payer: an account id, @EXTERNAL_ID, issuer (for a mint) or fees:SHARD
    account: AccountArgument,
    /// The transfer's id
    #[arg(value_name = "UUID")]
    id: TransferId,
    /// Assert that ACCOUNT is the payer, which skips the search for a payment to it
    #[arg(long)]
    as_payer: bool,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(Arguments { account, id, as_payer, client }: Arguments) -> anyhow::Result<Exit> {
    let mut context = client.connect().await?;
    let from = context.select_account(&account).await?;
    let result = match as_payer {
        true => context.client.cancel_as_payer(from, id).await,
        false => context.client.cancel(from, id).await,
    };
    let result = match result {
        Err(ClientError::NotPayer(record)) => return report_incoming_transfer(&context, &record),
        Err(error @ ClientError::NotFirstPayer { first_payer, .. }) => {
            context.print_result(&json!({"id": id, "first_payer": first_payer}), || {
                error.to_string()
            })?;
            return Ok(Exit::Failed);
        }
        Err(error @ ClientError::IssuerIsPayee(_)) => {
            let json = json!({"id": id, "incoming_transfer": {"from": null, "amount": null}});
            context.print_result(&json, || error.to_string())?;
            return Ok(Exit::Failed);
        }
        Err(error @ ClientError::PayeeCheckIncomplete { .. }) => {
            return Err(error).context("the cancel needs --as-payer or a longer --timeout");
        }
        result => result?,
    };
    let exit = report_result(&context, from, id, &result)?;
    Ok(match result {
        TransferResult::Saved { .. } | TransferResult::Credited { .. } => Exit::Failed,
        TransferResult::Rejected { .. } => Exit::Done,
        _ => exit,
    })
}

fn report_incoming_transfer(context: &Context, record: &Record) -> anyhow::Result<Exit> {
    let mut incoming = json!({"from": record.from, "amount": record.amount.to_string()});
    add_account_name(&mut incoming, "from_name", record.from);
    let key = if record.kind.is_hold() { "incoming_hold" } else { "incoming_transfer" };
    let json = json!({"id": record.id, key: incoming});
    context.print_result(&json, || {
        let (payer, payee) = (format_account(record.from), format_account(record.to));
        let amount = context.format_amount(record.amount);
        let state = match record.kind.is_hold() {
            true => format!("an open hold with this id: account {payer} holds {amount} for it"),
            false => format!("a transfer with this id: account {payer} has paid it {amount}"),
        };
        let command = format_cancel_command(record.from, record.id);
        format!(
            "Account {payee} is the payee of {state}.\n\
             If you meant that payment, name its payer, as in: {command}\n\
             If you meant a payment by account {payee} with the same id, such as its own payroll \
             row, that one is cancelled. --as-payer reports only that."
        )
    })?;
    Ok(Exit::Failed)
}
