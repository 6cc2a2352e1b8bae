use bursa_client::{Trace, TraceOutcome, TraceStage};
use bursa_protocol::{Event, Record, RecordKind, TransferId};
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
    let mut outcome = context.client.locate_transfer(from, id).await?;
    if outcome == TraceOutcome::Absent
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
        outcome = context.client.locate_transfer(from, id).await?;
    }
    let subject = format!("transfer {id} from account {}", format_account(from));
    let trace = match outcome {
        TraceOutcome::Found(trace) => trace,
        TraceOutcome::UnpaidRow(row) => {
            eprintln!("error: {subject} is {row}. Do not pay it another way");
            return Ok(Exit::Unknown);
        }
        TraceOutcome::Absent => {
            return Err(NoOutcome(subject, format_cancel_command(from, id)).into());
        }
    };
    // The payers of a transaction may have different assets.
    context.client.load_assets(trace.legs.iter().map(|leg| leg.status.event.record.from)).await?;
    context.select_account(&AccountArgument::Id(trace.get_fee_payer())).await?;
    let (json, fields) = describe_trace(&context, &trace);
    context.print_result(&json, || format_fields(fields))?;
    Ok(Exit::Done)
}

/// Returns the JSON and the text fields. Those of a split end with each leg's.
fn describe_trace(context: &Context, trace: &Trace) -> (Value, Vec<(&'static str, String)>) {
    let Event { record: record @ Record { id, from, .. }, stamp, mut details, .. } =
        trace.status.event;
    let rejected_leg_count = details.leg.filter(|_| record.is_rejection()).map(|leg| leg.count);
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
    let format_payer = |payer| format!("{} (shard {})", format_account(payer), trace.source_shard);
    let mut fields = vec![
        ("from", format_payer(from)),
        ("to", format!("{} (shard {})", format_account(record.to), trace.destination_shard)),
        ("amount", context.format_account_amount(from, trace.get_amount())),
        ("recorded", format!("{} (block {})", format_time(stamp.unix_ms), stamp.height)),
    ];
    if let RecordKind::Hold(state) = record.kind {
        fields.push(("hold", format!("{}, so its funds were released", state.get_name())));
    } else {
        fields.push(("result", format_result(context, &trace.status.result)));
        fields.push(("stage", trace.stage.get_name().into()));
    }
    if details.is_seizure {
        fields.insert(0, ("kind", "seizure by an admin".into()));
    }
    if trace.is_sweep {
        json["is_sweep"] = json!(true);
        fields.insert(0, ("kind", "sweep by the closure of the account".into()));
    }
    if let Some(count) = rejected_leg_count {
        json["leg_count"] = json!(count);
        let note =
            format!("{count}, none paid; only their total and the first payer and payee are kept");
        fields.extend((count > 1).then_some(("legs", note)));
    }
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
        let totals = trace.list_payer_totals();
        let has_several_payers = totals.len() > 1;
        if has_several_payers {
            fields.retain(|(name, _)| !["from", "amount"].contains(name));
            let format_total = |(payer, total)| {
                let total = context.format_account_amount(payer, total);
                ("from", format!("{} paid {total}", format_payer(payer)))
            };
            fields.splice(..0, totals.into_iter().map(format_total));
        }
        fields.extend(trace.legs.iter().map(|leg| {
            let Record { from, to, amount, .. } = leg.status.event.record;
            let (payee, amount) = (format_account(to), context.format_account_amount(from, amount));
            let (shard, stage) = (leg.destination_shard, leg.stage.get_name());
            let mut text = format!("{amount} to {payee} (shard {shard}): {stage}");
            if has_several_payers {
                text += &format!(", paid by {}", format_account(from));
            }
            ("leg", text)
        }));
    }
    (json, fields)
}
