use anyhow::Context as _;
use bursa_client::{Client, ClientError};
use bursa_protocol::{
    AccountId, ISSUER_ACCOUNT, PAGE_LENGTH_MAX, Record, RecordKind, RejectReason, RequestError,
    StatementCursor, TransferId, TransferResult,
};
use serde_json::json;

use crate::account_argument::{AccountArgument, add_account_name, format_account};
use crate::context::{ClientOptions, Context};
use crate::exit::Exit;
use crate::submission::{create_result_json, format_cancel_command, report_result};

/// The search for a credit ends after about this many of the account's latest statement lines.
const SEARCHED_LINE_COUNT_MAX: usize = 1 << 20;

#[derive(clap::Args)]
#[command(after_help = "Exits with 0 if the transfer will never move money, and with 1 if it has.")]
pub struct Arguments {
    /// The payer: an account id, @EXTERNAL_ID, issuer (for a mint) or fees:SHARD
    account: AccountArgument,
    #[arg(value_name = "UUID")]
    id: TransferId,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(Arguments { account, id, client }: Arguments) -> anyhow::Result<Exit> {
    let context = client.connect().await?;
    let from = account.resolve_id(&context.client).await?;
    let result = context.client.cancel(from, id).await?;
    // Ids are scoped to the payer, so a cancel that names the payee always succeeds.
    if let TransferResult::Rejected { reason: RejectReason::Cancelled, .. } = result {
        let search = find_incoming_transfer(&context.client, from, id).await.with_context(|| {
            let name = format_account(from);
            format!("account {name} will never pay {id}, but may be its payee; repeat the command")
        });
        if let Some(record) = search? {
            return report_incoming_transfer(&context, &record, &result);
        }
    }
    let exit = report_result(&context, from, id, &result)?;
    Ok(match result {
        TransferResult::Saved { .. } | TransferResult::Credited { .. } => Exit::Failed,
        TransferResult::Rejected { .. } => Exit::Done,
        _ => exit,
    })
}

/// Finds a mint to `payee` that is saved, or any transfer to it that is credited.
async fn find_incoming_transfer(
    client: &Client,
    payee: AccountId,
    id: TransferId,
) -> Result<Option<Record>, ClientError> {
    let is_match = |record: &Record| {
        (record.id, record.to) == (id, payee) && !matches!(record.kind, RecordKind::Rejected(_))
    };
    let mint = allow_forbidden(client.get_transfer(ISSUER_ACCOUNT, id).await)?.flatten();
    if let Some(record) = mint.map(|status| status.event.record).filter(is_match) {
        return Ok(Some(record));
    }

    // A statement reads forward only, so the search steps back in ranges that double.
    let status = allow_forbidden(client.get_shard_status(client.get_shard(payee)).await)?;
    let mut end_index = status.map_or(0, |status| status.event_count);
    let (mut range_length, mut line_count) = (u64::from(PAGE_LENGTH_MAX), 0);
    while end_index > 0 && line_count < SEARCHED_LINE_COUNT_MAX {
        let start_index = end_index.saturating_sub(range_length);
        let mut cursor = StatementCursor { event_index: start_index, balance: 0 };
        while cursor.event_index < end_index {
            let Some(page) = client.get_statement(payee, Some(cursor), PAGE_LENGTH_MAX).await?
            else {
                return Ok(None);
            };
            if let Some(record) = page.events.iter().map(|event| event.record).find(is_match) {
                return Ok(Some(record));
            }
            line_count += page.events.partition_point(|event| event.index < end_index);
            if page.events.is_empty() {
                break;
            }
            cursor = page.next_cursor;
        }
        (end_index, range_length) = (start_index, range_length * 2);
    }
    Ok(None)
}

/// A token that is limited to some accounts or to minting may cancel, but not read everything.
fn allow_forbidden<T>(result: Result<T, ClientError>) -> Result<Option<T>, ClientError> {
    use RequestError::{AccountForbidden, Forbidden};
    match result {
        Err(ClientError::Request(Forbidden { .. } | AccountForbidden(_))) => Ok(None),
        result => result.map(Some),
    }
}

fn report_incoming_transfer(
    context: &Context,
    record: &Record,
    result: &TransferResult,
) -> anyhow::Result<Exit> {
    let mut incoming = json!({"from": record.from, "amount": record.amount.to_string()});
    add_account_name(&mut incoming, "from_name", record.from);
    let mut json = create_result_json(record.id, result);
    json["incoming_transfer"] = incoming;
    context.print_result(&json, || {
        let (payer, payee) = (format_account(record.from), format_account(record.to));
        format!(
            "This id has moved money: account {payer} paid {} to account {payee}.\n\
             The command takes the payer, as in: {}",
            context.format_amount(record.amount),
            format_cancel_command(record.from, record.id),
        )
    })?;
    Ok(Exit::Failed)
}
