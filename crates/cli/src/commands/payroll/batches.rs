//! `payroll list` and `payroll show`, which need no file.

use bursa_client::ClientError;
use bursa_payroll::{BatchProgress, BatchState, Draft, DraftError, are_similar_names};
use bursa_protocol::{AccountId, CancelCause, PayrollBatch, PayrollPage, RequestError, RunRefusal};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};

use crate::account_argument::{AccountArgument, create_not_found};
use crate::context::{Context, format_time};
use crate::exit::{Exit, NotFound};
use crate::table::{format_fields, format_table};

const CONCURRENT_READ_COUNT: usize = 32;

pub async fn list_batches(context: &mut Context, from: &AccountArgument) -> anyhow::Result<Exit> {
    let payer = resolve_payer(context, from).await?;
    let mut batches = context.client.list_payroll_batches(payer).await?;
    batches.sort_by_key(get_start_time);
    let runs = stream::iter(&batches).map(|batch| read_run(context, payer, &batch.name));
    let runs: Vec<_> = runs.buffered(CONCURRENT_READ_COUNT).try_collect().await?;
    let page = context.client.create_payroll_client(payer, "").get_batch().await?;
    let batches = batches.iter().zip(runs);
    let json = batches.clone().map(|(batch, run)| create_batch_json(batch, run, &page));
    let json = json!({"batches": Vec::from_iter(json)});
    let rows = batches.map(|(batch, run)| {
        [
            format!("{:?}", batch.name),
            format_time(get_start_time(batch)),
            get_status_name(batch).into(),
            batch.content.row_count.to_string(),
            context.format_amount(batch.content.total),
            format_paid_count(batch.paid.count, may_omit_payments(batch, run, &page)),
            context.format_amount(batch.paid.total),
            format_run(run),
        ]
    });
    let header = ["batch", "started", "status", "rows", "total", "paid rows", "paid", "latest run"];
    context.print_result(&json, || format_table(header, rows))?;
    Ok(Exit::Done)
}

pub async fn show_batch(
    context: &mut Context,
    from: &AccountArgument,
    name: &str,
) -> anyhow::Result<Exit> {
    let payer = resolve_payer(context, from).await?;
    let page = context.client.create_payroll_client(payer, name).get_batch().await?;
    let Some(batch) = page.batches.first() else {
        let batches = context.client.list_payroll_batches(payer).await?;
        let is_similar = |batch: &&PayrollBatch| are_similar_names(&batch.name, name);
        let hint =
            batches.iter().find(is_similar).map(|batch| format!(" (unlike {:?})", batch.name));
        return Err(NotFound(format!("batch {name:?}{}", hint.unwrap_or_default())).into());
    };
    let run = read_run(context, payer, name).await?;
    let format_payment_time = |unix_ms| get_payment_time(batch, unix_ms).unwrap_or("-".into());
    let fields = [
        ("batch", format!("{:?}", batch.name)),
        ("status", get_status_name(batch).into()),
        ("latest run", format_run(run)),
        ("recorded", format_time(batch.recorded_unix_ms)),
        ("rows", batch.content.row_count.to_string()),
        ("total", context.format_amount(batch.content.total)),
        ("digest", format_digest(batch)),
        ("paid rows", format_paid_count(batch.paid.count, may_omit_payments(batch, run, &page))),
        ("paid", context.format_amount(batch.paid.total)),
        ("first paid", format_payment_time(batch.paid.first_unix_ms)),
        ("last paid", format_payment_time(batch.paid.last_unix_ms)),
    ];
    context.print_result(&create_batch_json(batch, run, &page), || format_fields(fields))?;
    Ok(Exit::Done)
}

pub async fn cancel_batch(
    context: &mut Context,
    from: &AccountArgument,
    name: &str,
) -> anyhow::Result<Exit> {
    let payer = resolve_payer(context, from).await?;
    let draft = Draft::new(&context.client, payer, name);
    let progress = match draft.cancel().await {
        Ok(progress) if progress.needs_recount => draft.recount_rows(progress).await,
        Ok(progress) => draft.check_counts(progress).await,
        error => error,
    };
    let BatchProgress { state, paid, cancelled, may_omit_payments, .. } =
        progress.map_err(|error| match error {
            DraftError::Client(error) => anyhow::Error::from(error),
            DraftError::Refused(RunRefusal::NoDraft) => NotFound(format!("batch {name:?}")).into(),
            error => error.into(),
        })?;
    let json = json!({
        "name": name,
        "state": state.get_name(),
        "paid": {"rows": paid.row_count, "amount": paid.amount.to_string()},
        "cancelled": {"rows": cancelled.row_count, "amount": cancelled.amount.to_string()},
        "may_omit_payments": may_omit_payments,
    });
    let fields = [
        ("batch", format!("{name:?}")),
        ("state", state.get_name().into()),
        ("paid rows", format_paid_count(paid.row_count, may_omit_payments)),
        ("cancelled rows", cancelled.row_count.to_string()),
    ];
    context.print_result(&json, || format_fields(fields))?;
    Ok(Exit::Done)
}

async fn resolve_payer(context: &mut Context, from: &AccountArgument) -> anyhow::Result<AccountId> {
    let payer = context.select_account(from).await?;
    Ok(context.client.get_account(payer).await?.ok_or_else(|| create_not_found(payer))?.id)
}

/// Returns the batch's latest run, if the shard has one.
async fn read_run(
    context: &Context,
    payer: AccountId,
    name: &str,
) -> Result<Option<BatchProgress>, ClientError> {
    match context.client.create_payroll_client(payer, name).get_status().await {
        Err(ClientError::Request(RequestError::VersionInactive { .. })) => Ok(None),
        status => Ok(status?.run.as_ref().map(BatchProgress::from_run)),
    }
}

fn format_run(run: Option<BatchProgress>) -> String {
    let Some(run) = run else { return "-".into() };
    match (run.state, run.execute_at_ms, run.get_reason_name()) {
        (BatchState::Scheduled, Some(unix_ms), _) => {
            format!("scheduled for {}", format_time(unix_ms))
        }
        (state, _, Some(reason)) => format!("{} ({reason})", state.get_name()),
        (state, ..) => state.get_name().into(),
    }
}

/// A record counts a restored debit only once a run or a commit of its rows has claimed it.
fn may_omit_payments(batch: &PayrollBatch, run: Option<BatchProgress>, page: &PayrollPage) -> bool {
    let is_recovered =
        run.is_some_and(|run| run.state == BatchState::Cancelled(Some(CancelCause::Recovery)));
    !batch.is_complete && (is_recovered || page.has_restored_debits)
}

fn format_paid_count(count: u64, may_omit_payments: bool) -> String {
    if may_omit_payments { format!("at least {count}") } else { count.to_string() }
}

fn create_batch_json(
    batch: &PayrollBatch,
    run: Option<BatchProgress>,
    page: &PayrollPage,
) -> Value {
    let may_omit_payments = may_omit_payments(batch, run, page);
    let run = run.map(|run| {
        json!({
            "state": run.state.get_name(),
            "reason": run.get_reason_name(),
            "execute_at": run.execute_at_ms.map(format_time),
            "reserved": run.reserved.to_string(),
        })
    });
    json!({
        "latest_run": run,
        "name": batch.name,
        "status": get_status_name(batch),
        "recorded_at": format_time(batch.recorded_unix_ms),
        "total": {"rows": batch.content.row_count, "amount": batch.content.total.to_string()},
        "digest": format_digest(batch),
        "paid": {"rows": batch.paid.count, "amount": batch.paid.total.to_string()},
        "may_omit_payments": may_omit_payments,
        "first_paid_at": get_payment_time(batch, batch.paid.first_unix_ms),
        "last_paid_at": get_payment_time(batch, batch.paid.last_unix_ms),
    })
}

/// An adopted batch paid its rows before it was recorded.
fn get_start_time(batch: &PayrollBatch) -> u64 {
    match batch.paid.count {
        0 => batch.recorded_unix_ms,
        _ => batch.recorded_unix_ms.min(batch.paid.first_unix_ms),
    }
}

fn get_payment_time(batch: &PayrollBatch, unix_ms: u64) -> Option<String> {
    (batch.paid.count > 0).then(|| format_time(unix_ms))
}

fn get_status_name(batch: &PayrollBatch) -> &'static str {
    if batch.is_complete { "complete" } else { "incomplete" }
}

fn format_digest(batch: &PayrollBatch) -> String {
    batch.content.digest.iter().map(|byte| format!("{byte:02x}")).collect()
}
