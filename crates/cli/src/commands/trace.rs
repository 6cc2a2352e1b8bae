use bursa_client::TraceStage;
use bursa_protocol::TransferId;
use serde_json::json;

use crate::account_argument::{AccountArgument, add_account_name, format_account};
use crate::context::{ClientOptions, format_time};
use crate::exit::{Exit, NotFound};
use crate::submission::{create_result_json, format_result};
use crate::table::format_fields;

#[derive(clap::Args)]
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
    let trace = context.client.trace(from, id).await?.ok_or_else(|| {
        NotFound(format!("a record of transfer {id} from account {}", format_account(from)))
    })?;
    let (record, stamp) = (trace.status.event.record, trace.status.event.stamp);

    let mut json = create_result_json(id, &trace.status.result);
    json["from"] = json!(from);
    json["to"] = json!(record.to);
    add_account_name(&mut json, "from_name", from);
    add_account_name(&mut json, "to_name", record.to);
    json["amount"] = json!(record.amount.to_string());
    json["source_shard"] = json!(trace.source_shard);
    json["destination_shard"] = json!(trace.destination_shard);
    json["height"] = json!(stamp.height);
    json["stage"] = json!(trace.stage.get_name());
    let mut fields = vec![
        ("from", format!("{} (shard {})", format_account(from), trace.source_shard)),
        ("to", format!("{} (shard {})", format_account(record.to), trace.destination_shard)),
        ("amount", context.format_amount(record.amount)),
        ("recorded", format!("{} (block {})", format_time(stamp.unix_ms), stamp.height)),
        ("result", format_result(&context, &trace.status.result)),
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
    context.print_result(&json, || format_fields(fields))?;
    Ok(Exit::Done)
}
