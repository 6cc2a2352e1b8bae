use std::time::Duration;

use anyhow::ensure;
use bursa_client::create_transfer_id;
use bursa_protocol::{
    AccountId, Amount, Capture, DetailedHold, DetailedTransfer, Details, HOLD_LIFETIME_MS_MAX,
    HOLD_PAGE_LENGTH_MAX, Hold, HoldAction, HoldResult, HoldStatus, RetryReason, TransferId,
    TransferResult, Wait,
};
use serde_json::{Value, json};

use super::transfer::{LegArgument, check_leg_count, resolve_legs};
use crate::account_argument::AccountArgument;
use crate::context::{ClientOptions, Context, format_time, parse_duration, print_line};
use crate::details::{MemoArguments, add_details};
use crate::exit::{Exit, NoOutcome};
use crate::submission::{create_result_json, format_cancel_command, format_result, report_result};
use crate::table::{format_fields, format_table};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Reserve funds for a payee
    Create(Creation),
    /// Pay a hold in full or in part, and release the rest
    Capture {
        #[command(flatten)]
        hold: HoldName,
        /// The amount in major units [default: the whole hold]
        #[arg(long, allow_negative_numbers = true)]
        amount: Option<String>,
        /// One payee, up to 16 times, in place of the hold's. All are paid, or none
        #[arg(long = "leg", value_name = "ACCOUNT=AMOUNT", conflicts_with = "amount")]
        legs: Vec<LegArgument>,
        #[command(flatten)]
        memo: MemoArguments,
        /// The highest congestion fee to pay, in major units
        #[arg(long, value_name = "AMOUNT", default_value = "0")]
        max_fee: String,
        /// The stage to wait for
        #[arg(long, default_value = "credited", value_parser = ["saved", "credited"])]
        wait: String,
    },
    /// Release a hold
    Void(HoldName),
    /// Show a hold and its state
    Show(HoldName),
    /// List the open holds of a payer
    List {
        /// An account id or @EXTERNAL_ID
        account: AccountArgument,
    },
}

#[derive(clap::Args)]
struct Creation {
    /// The payer: an account id or @EXTERNAL_ID
    #[arg(long, value_name = "ACCOUNT")]
    from: AccountArgument,
    /// The payee: an account id or @EXTERNAL_ID
    #[arg(long, value_name = "ACCOUNT")]
    to: AccountArgument,
    /// The amount in major units, such as 12.50
    #[arg(long, allow_negative_numbers = true)]
    amount: String,
    /// When the hold is released unless it has ended (seconds, or a duration of up to 30d)
    #[arg(long, value_name = "DURATION", default_value = "7d", value_parser = parse_lifetime_ms)]
    expires_in: u64,
    /// The hold's id. Repeating a command with the same id never reserves twice [default: new]
    #[arg(long, value_name = "UUID")]
    id: Option<TransferId>,
    #[command(flatten)]
    memo: MemoArguments,
}

#[derive(clap::Args)]
struct HoldName {
    /// The payer: an account id or @EXTERNAL_ID
    account: AccountArgument,
    /// The hold's id
    #[arg(value_name = "UUID")]
    id: TransferId,
}

pub async fn run(Arguments { action, client }: Arguments) -> anyhow::Result<Exit> {
    let mut context = client.connect().await?;
    let (Action::Create(Creation { from: account, .. })
    | Action::Capture { hold: HoldName { account, .. }, .. }
    | Action::Void(HoldName { account, .. })
    | Action::List { account }
    | Action::Show(HoldName { account, .. })) = &action;
    let (from, context) = (context.select_account(account).await?, &context);
    let client = &context.client;
    match action {
        Action::Create(creation) => create_hold(context, from, creation).await,
        Action::Capture { hold: HoldName { id, .. }, amount, legs, memo, max_fee, wait } => {
            check_leg_count(&legs)?;
            let amount = amount.map(|text| parse_positive_amount(context, &text)).transpose()?;
            let max_fee = context.parse_amount("--max-fee", &max_fee)?;
            let capture = Capture { id, from, amount, max_fee };
            let wait = if wait == "saved" { Wait::Saved } else { Wait::Credited };
            let row =
                capture.to_detailed_row(resolve_legs(context, &legs).await?).with_memo(memo.into());
            let result = client
                .submit_detailed_rows(Some(HoldAction::Capture), vec![row], wait)
                .await?
                .results[0];
            report_hold_result(context, id, HoldResult::Other(result))
        }
        Action::Void(HoldName { id, .. }) => {
            report_hold_result(context, id, client.void_holds(vec![(from, id)]).await?[0])
        }
        Action::List { .. } => list_holds(context, from).await,
        Action::Show(HoldName { id, .. }) => show_hold(context, from, id).await,
    }
}

async fn create_hold(
    context: &Context,
    from: AccountId,
    creation: Creation,
) -> anyhow::Result<Exit> {
    let Creation { to, amount, expires_in: expires_in_ms, id, memo, .. } = creation;
    let (client, amount) = (&context.client, parse_positive_amount(context, &amount)?);
    let to = to.resolve_id(client).await?;
    // If the process dies from here on, the id is the only way to end the hold early.
    let id = id.unwrap_or_else(create_transfer_id);
    match context.is_json {
        true => eprintln!("id {id}"),
        false => print_line(&format!("id {id}"))?,
    }
    let row = DetailedTransfer::from(Hold { id, from, to, amount, expires_in_ms }.to_row());
    let (action, rows) = (HoldAction::Create, vec![row.with_memo(memo.into())]);
    let results = client.submit_detailed_rows(Some(action), rows, Wait::Saved).await?.results;
    match HoldResult::from_row_result(action, results[0]) {
        HoldResult::Other(result) => report_result(context, from, id, &result),
        result => report_hold_result(context, id, result),
    }
}

fn report_hold_result(
    context: &Context,
    id: TransferId,
    result: HoldResult,
) -> anyhow::Result<Exit> {
    let status = result.get_status_name();
    let (mut json, mut details) = (json!({"id": id, "status": status}), Vec::new());
    let replayed = match result {
        HoldResult::Held { state, expires_at_ms, replayed } => {
            json["state"] = json!(state.get_name());
            match expires_at_ms {
                Some(unix_ms) => {
                    json["expires_at_ms"] = json!(unix_ms);
                    details.push(format!("expires {}", format_time(unix_ms)));
                }
                None => details.push(format!("now {}", state.get_name())),
            }
            replayed
        }
        HoldResult::Voided { replayed } => replayed,
        HoldResult::Other(result) => {
            let exit = Exit::from_result(&result);
            let advice = match result {
                TransferResult::RetryLater { reason: RetryReason::AccountFrozen, .. } => {
                    "\nUnfreeze the payer and repeat the command, or void the hold"
                }
                _ if exit >= Exit::RetryLater => "\nRepeat the command",
                _ => "",
            };
            let format_text = || format_result(context, &result) + advice;
            context.print_result(&create_result_json(id, &result), format_text)?;
            return Ok(exit);
        }
    };
    json["replayed"] = json!(replayed);
    details.extend(replayed.then(|| "replayed".into()));
    context.print_result(&json, || match details.is_empty() {
        true => status.into(),
        false => format!("{status} ({})", details.join(", ")),
    })?;
    Ok(Exit::Done)
}

async fn show_hold(context: &Context, from: AccountId, id: TransferId) -> anyhow::Result<Exit> {
    let (subject, mut status) =
        (format!("hold {id} of account {from}"), context.client.get_detailed_hold(from, id).await?);
    if status.is_none()
        && let Some(outcome) = context.client.get_transfer(from, id).await?
        && outcome.event.record.from == from
    {
        // The outcome may be the capture of a hold that was created since the first read.
        status = context.client.get_detailed_hold(from, id).await?;
        if status.is_none() {
            let result = format_result(context, &outcome.result);
            eprintln!("error: {subject} does not exist; the outcome of that id is {result}");
            return Ok(Exit::Failed);
        }
    }
    let hold = status.ok_or_else(|| NoOutcome(subject, format_cancel_command(from, id)))?;
    let HoldStatus { to, amount, state, expires_at_ms, capture } = hold.status;
    let mut fields = vec![
        ("from", from.to_string()),
        ("to", to.to_string()),
        ("amount", context.format_amount(amount)),
        ("state", state.get_name().into()),
    ];
    fields.extend(expires_at_ms.map(|unix_ms| ("expires", format_time(unix_ms))));
    if let Some((amount, result)) = capture {
        fields.push(("captured", context.format_amount(amount)));
        fields.push(("payment", format_result(context, &result)));
    }
    fields.extend(hold.memo.code.map(|code| ("code", code.to_string())));
    fields.extend(hold.memo.reference.map(|reference| ("reference", reference.as_str().into())));
    context.print_result(&create_hold_json(&hold), || format_fields(fields))?;
    Ok(Exit::Done)
}

async fn list_holds(context: &Context, from: AccountId) -> anyhow::Result<Exit> {
    let (mut holds, mut next_id) = (Vec::new(), Some(TransferId::nil()));
    while let Some(first_id) = next_id {
        let page;
        (page, next_id) = context.client.list_holds(from, first_id, HOLD_PAGE_LENGTH_MAX).await?;
        holds.extend(page);
    }
    let create_row = |DetailedHold { id, status, memo, .. }: &DetailedHold| {
        [
            id.to_string(),
            status.to.to_string(),
            context.format_amount(status.amount),
            status.expires_at_ms.map(format_time).unwrap_or_default(),
            memo.code.map(|code| code.to_string()).unwrap_or_default(),
            memo.reference.map(|reference| reference.as_str().into()).unwrap_or_default(),
        ]
    };
    context.print_result(
        &json!({"holds": Vec::from_iter(holds.iter().map(create_hold_json))}),
        || {
            format_table(
                ["id", "to", "amount", "expires", "code", "reference"],
                holds.iter().map(create_row),
            )
        },
    )?;
    Ok(Exit::Done)
}

fn create_hold_json(&DetailedHold { id, from, status, memo }: &DetailedHold) -> Value {
    let mut json = json!({"id": id, "from": from, "to": status.to, "amount": status.amount.to_string(),
        "state": status.state.get_name()});
    if let Some(unix_ms) = status.expires_at_ms {
        json["expires_at_ms"] = json!(unix_ms);
    }
    if let Some((amount, result)) = status.capture {
        json["captured_amount"] = json!(amount.to_string());
        json["capture"] = create_result_json(id, &result);
    }
    add_details(&mut json, &Details::NONE.with_memo(memo));
    json
}

fn parse_positive_amount(context: &Context, text: &str) -> anyhow::Result<Amount> {
    let amount = context.parse_amount("--amount", text)?;
    ensure!(amount > 0, "--amount {text:?} must be greater than zero");
    Ok(amount)
}

fn parse_lifetime_ms(text: &str) -> Result<u64, String> {
    let (lifetime, limit) = (parse_duration(text)?, Duration::from_millis(HOLD_LIFETIME_MS_MAX));
    match (Duration::from_millis(1)..=limit).contains(&lifetime) {
        true => Ok(lifetime.as_millis() as u64),
        false => Err("a hold lasts from 1ms to 30d".into()),
    }
}
