use bursa_client::{Trace, TraceStage};
use bursa_protocol::{Event, Record, TransferId};
use serde_json::{Value, json};

use crate::account_argument::{AccountArgument, add_account_name, format_account};
use crate::context::{ClientOptions, Context, format_time};
use crate::details::{DETAIL_COLUMNS, add_details, format_details};
use crate::exit::{Exit, NoOutcome};
use crate::submission::{create_result_json, format_cancel_command, format_result};
use crate::table::format_fields;

#[derive(clap::Args)]
pub struct Arguments {
    /// The payer: an account id, @EXTERNAL_ID, issuer (for a mint) or fees:SHARD
    account: AccountArgument,
    /// The transfer's id
    #[arg(value_name = "UUID")]
    id: TransferId,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(Arguments { account, id, client }: Arguments) -> anyhow::Result<Exit> {
    let mut context = client.connect().await?;
    let from = context.select_account(&account).await?;
    let mut trace = context.client.trace(from, id).await?;
    if trace.is_none()
        && let Some(hold) = context.client.get_hold(from, id).await?
    {
        if let Some(unix_ms) = hold.expires_at_ms {
            eprintln!(
                "error: {id} is an open hold of {} from account {from} to account {}. It has no \
                 payment to trace unless it is captured by {}",
                context.format_amount(hold.amount),
                hold.to,
                format_time(unix_ms)
            );
            return Ok(Exit::Unknown);
        }
        // The hold has ended since the first read.
        trace = context.client.trace(from, id).await?;
    }
    let trace = trace.ok_or_else(|| {
        let subject = format!("transfer {id} from account {}", format_account(from));
        NoOutcome(subject, format_cancel_command(from, id))
    })?;
    // The legs of a transaction may have other assets than its first payer.
    context.client.load_assets(trace.legs.iter().map(|leg| leg.status.event.record.from)).await?;
    if !trace.legs.is_empty() {
        context.select_account(&AccountArgument::Id(trace.get_fee_payer())).await?;
    }
    let (json, fields) = describe_trace(&context, &trace);
    context.print_result(&json, || format_fields(fields))?;
    Ok(Exit::Done)
}

/// Returns the JSON and the text fields. Those of a split end with each leg's.
fn describe_trace(context: &Context, trace: &Trace) -> (Value, Vec<(&'static str, String)>) {
    let Event { record: record @ Record { id, from, .. }, stamp, mut details, .. } =
        trace.status.event;
    details.leg = details.leg.filter(|_| trace.legs.is_empty() && !record.is_rejection());
    let mut json = create_result_json(id, &trace.status.result);
    json["from"] = json!(from);
    json["to"] = json!(record.to);
    add_account_name(&mut json, "from_name", from);
    add_account_name(&mut json, "to_name", record.to);
    json["amount"] = json!(trace.get_amount().to_string());
    json["source_shard"] = json!(trace.source_shard);
    json["destination_shard"] = json!(trace.destination_shard);
    json["height"] = json!(stamp.height);
    json["stage"] = json!(trace.stage.get_name());
    let mut fields = vec![
        ("from", format!("{} (shard {})", format_account(from), trace.source_shard)),
        ("to", format!("{} (shard {})", format_account(record.to), trace.destination_shard)),
        ("amount", context.format_account_amount(from, trace.get_amount())),
        ("recorded", format!("{} (block {})", format_time(stamp.unix_ms), stamp.height)),
        ("result", format_result(context, &trace.status.result)),
        ("stage", trace.stage.get_name().into()),
    ];
    if let TraceStage::InOutbox { receipts_ahead, blocks_left_max }
    | TraceStage::Queued { receipts_ahead, blocks_left_max } = trace.stage
    {
        json["receipts_ahead"] = json!(receipts_ahead);
        json["blocks_left_max"] = json!(blocks_left_max);
        fields.push(("receipts ahead", receipts_ahead.to_string()));
        fields.push(("blocks left", format!("at most {blocks_left_max} after its save")));
    }
    add_details(&mut json, &details);
    let cells = DETAIL_COLUMNS.into_iter().zip(format_details(&details));
    fields.extend(cells.filter(|(_, cell)| !cell.is_empty()));
    if !trace.legs.is_empty() {
        json["legs"] = trace.legs.iter().map(|leg| describe_trace(context, leg).0).collect();
        fields.retain(|(name, _)| *name != "to");
        fields.extend(trace.legs.iter().map(|leg| {
            let Record { from, to, amount, .. } = leg.status.event.record;
            let (payee, amount) = (format_account(to), context.format_account_amount(from, amount));
            (
                "leg",
                format!(
                    "{amount} to {payee} (shard {}): {}",
                    leg.destination_shard,
                    leg.stage.get_name()
                ),
            )
        }));
    }
    (json, fields)
}
