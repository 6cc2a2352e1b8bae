//! `account close` and `account closure`.

use bursa_protocol::{AccountStatus, Closure, SweepBlocker};
use serde_json::json;

use crate::account_argument::{AccountArgument, format_account};
use crate::context::Context;
use crate::exit::{Exit, NotFound};

/// The most pending shards that the text names.
const LISTED_SHARDS_MAX: usize = 16;

pub async fn close_account(
    context: &Context,
    account: &AccountArgument,
    sweep_to: &AccountArgument,
) -> anyhow::Result<Exit> {
    let client = &context.client;
    let (account, sweep_to) =
        (account.resolve_id(client).await?, sweep_to.resolve_id(client).await?);
    print_closure(context, &client.close_account(account, sweep_to).await?)
}

pub async fn show_closure(context: &Context, account: &AccountArgument) -> anyhow::Result<Exit> {
    let id = account.resolve_id(&context.client).await?;
    let closure = context.client.get_closure(id).await?;
    let create_error = || NotFound(format!("a closure of account {}", format_account(id)));
    print_closure(context, &closure.ok_or_else(create_error)?)
}

fn print_closure(context: &Context, closure: &Closure) -> anyhow::Result<Exit> {
    let json = json!({
        "account": closure.account,
        "status": closure.status,
        "sweep_to": closure.sweep_to,
        "swept": closure.swept.to_string(),
        "balance": closure.balance.to_string(),
        "held": closure.held.to_string(),
        "pending_shards": closure.pending_shards,
        "blocked_by": closure.blocked_by,
    });
    context.print_result(&json, || format_closure(context, closure))?;
    Ok(match (closure.status, closure.blocked_by) {
        (AccountStatus::Closed, _) => Exit::Done,
        (_, Some(_)) => Exit::Failed,
        (_, None) => Exit::RetryLater,
    })
}

fn format_closure(context: &Context, closure: &Closure) -> String {
    let Closure { account, status, sweep_to, balance, held, ref pending_shards, .. } = *closure;
    let (name, swept) = (status.get_name(), context.format_account_amount(account, closure.swept));
    let mut lines =
        vec![format!("account {account} is {name}; {swept} swept to account {sweep_to}")];
    if status == AccountStatus::Closed {
        return lines.remove(0);
    }
    if !pending_shards.is_empty() {
        let shards =
            Vec::from_iter(pending_shards.iter().take(LISTED_SHARDS_MAX).map(u32::to_string));
        let ellipsis = if pending_shards.len() > shards.len() { ", ..." } else { "" };
        lines.push(format!("waiting for shards: {}{ellipsis}", shards.join(", ")));
    }
    if held > 0 {
        lines.push(format!(
            "waiting for holds of {} to end",
            context.format_account_amount(account, held)
        ));
    }
    if balance > held {
        lines.push(format!(
            "{} is not swept yet",
            context.format_account_amount(account, balance - held)
        ));
    }
    lines.push(match closure.blocked_by {
        Some(SweepBlocker::AccountFrozen) => "blocked: the account is frozen; unfreeze it".into(),
        Some(SweepBlocker::AccountLimited) => "blocked: the account has a spending limit; clear it".into(),
        Some(SweepBlocker::SweepTargetClosed) => format!(
            "blocked: account {sweep_to} is closing or closed; repeat `account close` with another --sweep-to"
        ),
        Some(SweepBlocker::AwaitingResend) => {
            "blocked: the shard was recovered; run `bursa resend`, and then `bursa cluster release-payroll`".into()
        }
        None => format!("it continues by itself; `bursa account closure {account}` shows its progress"),
    });
    lines.join("\n")
}
