//! What a recovery has restored, and what it could not.

use std::fmt::Write;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use bursa_client::{ClientError, DEFAULT_TIMEOUT};
use bursa_protocol::{
    CLUSTER_MAP_SHARD, FIRST_ASSET, HistoryPoint, LedgerOperation, NodeId, Operation,
    RecoveryDetails, RecoveryPhase, RecoverySummary, Response, RetainedId, ShardId, TransferId,
    format_account, get_asset,
};
use futures::future::{join_all, try_join_all};
use serde_json::{Value, json};

use super::retained::list_missing_payments;
use crate::context::{Context, format_time};
use crate::exit::Exit;
use crate::overview::Overview;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Longer lists are complete only with `--json`.
const LISTED_COUNT_MAX: usize = 20;

const NEXT_STEPS: &str = "Next:
  1. Start each lost node empty or with --recover, or remove it. Two that start with their disks stop the shard.
  2. Pay what is missing with `bursa resend`, and run `bursa audit`.
  3. Repeat the lost cancels, and run `bursa cluster release-payroll`. Pending payroll rows are refused until then.
     Every scheduled or paying payroll of the shard is cancelled, and that command lists them.";

#[derive(clap::Args)]
pub struct ReportArguments {
    /// By default, every shard that was ever recovered
    shard: Option<ShardId>,
}

pub struct RecoveredShard {
    pub shard: ShardId,
    pub node: NodeId,
    /// Absent if an earlier command recovered it.
    pub end: Option<HistoryPoint>,
    pub is_lossless: bool,
}

struct Outcome {
    shard: ShardId,
    summary: RecoverySummary,
    /// Absent while the shard is closed.
    details: Option<RecoveryDetails>,
    /// The event cursor before which nothing is lost. Absent while the shard is closed.
    intact_cursor: Option<String>,
    /// The peers that the shard has not resumed with.
    halted_peers: Vec<ShardId>,
    /// For the shard of the cluster map: the tokens that are valid now.
    token_names: Option<Vec<String>>,
    retained_histories: Vec<RetainedReport>,
}

struct RetainedReport {
    node: NodeId,
    id: RetainedId,
    /// Its transfers that the ledger lacks. Absent if they were not compared.
    missing_ids: Option<Vec<TransferId>>,
}

/// Waits for the reconciliation of `shards`, for up to `timeout`.
pub async fn report_recoveries(
    context: &Context,
    shards: Vec<RecoveredShard>,
    timeout: Duration,
) -> anyhow::Result<Exit> {
    let deadline = Instant::now() + timeout.min(context.client.get_timeout());
    let outcomes = shards.iter().map(|recovered| fetch_outcome(context, recovered.shard, deadline));
    let mut outcomes = match try_join_all(outcomes).await {
        Err(error) if error.is::<ClientError>() => {
            eprintln!(
                "the recovery has taken effect; `bursa cluster recovery-report` shows its outcome: {error}"
            );
            return Ok(Exit::RetryLater);
        }
        result => result?,
    };
    add_retained_histories(context, &mut outcomes).await;
    let comparisons = shards.iter().zip(&mut outcomes);
    join_all(comparisons.map(|(shard, outcome)| add_missing_ids(context, shard.node, outcome)))
        .await;
    let (mut items, mut text) = (Vec::new(), String::new());
    for (&RecoveredShard { shard, node, end, is_lossless }, outcome) in shards.iter().zip(&outcomes)
    {
        let mut item = create_json(outcome);
        item["node"] = json!(node);
        if let Some(HistoryPoint { last_entry, event_count }) = end {
            (item["event_count"], item["height"]) = (json!(event_count), json!(last_entry.height));
            item["time"] = json!(format_time(last_entry.unix_ms));
            writeln!(text, "recovered shard {shard} from node {node}, with {event_count} events")?;
        }
        items.push(item);
        let RecoverySummary { restored_debit_count, .. } = outcome.summary;
        if !is_lossless || restored_debit_count > 0 || outcome.details.is_none() {
            writeln!(text, "{}", format_outcome(context, outcome)?)?;
        }
    }
    text += match shards.iter().all(|shard| shard.is_lossless) {
        true => {
            "Nothing that the copies held is lost. If they were old, `bursa cluster recovery-report` says where they end.\n\
             Pending payroll rows are refused until you run `bursa cluster release-payroll`."
        }
        false => NEXT_STEPS,
    };
    context.print_result(&json!({"recovered": items}), || text)?;
    Ok(get_exit(&outcomes))
}

pub async fn print_report(context: &Context, arguments: ReportArguments) -> anyhow::Result<Exit> {
    let shard_count = context.client.get_shard_count();
    let shards = arguments.shard.map_or(0..shard_count, |shard| shard..shard.saturating_add(1));
    ensure!(
        shards.start < shard_count,
        "shard {} does not exist: there are {shard_count}",
        shards.start
    );
    let outcomes = shards.map(|shard| fetch_outcome(context, shard, Instant::now()));
    let mut outcomes = try_join_all(outcomes).await?;
    outcomes.retain(|outcome| outcome.summary != RecoverySummary::default());
    add_retained_histories(context, &mut outcomes).await;
    let texts = outcomes.iter().map(|outcome| format_outcome(context, outcome));
    let text = texts.collect::<Result<Vec<_>, _>>()?.join("\n");
    let items: Vec<_> = outcomes.iter().map(create_json).collect();
    context.print_result(&json!({"recovered": items}), || match text.is_empty() {
        true => "no recovery to report".into(),
        false => format!("{text}\n{NEXT_STEPS}"),
    })?;
    Ok(get_exit(&outcomes))
}

/// Adds those of the nodes that answer. A token may lack the scope to ask them.
async fn add_retained_histories(context: &Context, outcomes: &mut [Outcome]) {
    let overview = Overview::fetch(&context.client).await;
    for (node, id) in overview.iter().flat_map(Overview::get_retained_histories) {
        if let Some(outcome) = outcomes.iter_mut().find(|outcome| outcome.shard == id.shard) {
            outcome.retained_histories.push(RetainedReport { node, id, missing_ids: None });
        }
    }
}

/// A recovery omits the entries that `survivor` cannot show to be committed, although some may have been
/// confirmed. The recovery has taken effect, so a failed comparison only shortens its report.
async fn add_missing_ids(context: &Context, survivor: NodeId, outcome: &mut Outcome) {
    let is_open = outcome.details.is_some();
    for history in outcome.retained_histories.iter_mut().filter(|it| is_open && it.node == survivor)
    {
        let payments = list_missing_payments(&context.client, survivor, history.id);
        if let Ok(Ok(payments)) = tokio::time::timeout(DEFAULT_TIMEOUT, payments).await {
            let mut ids = Vec::from_iter(payments.iter().map(|payment| payment.record.id));
            // A transaction has one event for each posting.
            ids.dedup();
            history.missing_ids = Some(ids);
        }
    }
}

fn get_exit(outcomes: &[Outcome]) -> Exit {
    let is_finished = outcomes.iter().all(|outcome| outcome.details.is_some());
    if is_finished { Exit::Done } else { Exit::RetryLater }
}

async fn fetch_outcome(
    context: &Context,
    shard: ShardId,
    deadline: Instant,
) -> anyhow::Result<Outcome> {
    let client = &context.client;
    let status = loop {
        let status = client.get_shard_status(shard).await?;
        if status.summary.recovery.phase == RecoveryPhase::Open || Instant::now() >= deadline {
            break status;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    let summary = status.summary.recovery;
    let halted_pairs = status.pairs.iter().filter(|pair| pair.halted);
    let halted_peers = halted_pairs.map(|pair| pair.peer).collect();
    let mut outcome = Outcome {
        shard,
        summary,
        details: None,
        intact_cursor: None,
        halted_peers,
        token_names: None,
        retained_histories: Vec::new(),
    };
    if summary.phase == RecoveryPhase::Open {
        match client.execute(shard, Operation::Ledger(LedgerOperation::GetRecoveryDetails)).await? {
            Response::RecoveryDetails(details) => outcome.details = Some(details),
            _ => bail!("shard {shard} sent no details of its recovery"),
        }
        outcome.intact_cursor =
            Some(client.get_event_cursor(shard, summary.intact_event_count).await?);
    }
    if shard == CLUSTER_MAP_SHARD {
        let map = client.fetch_map().await?;
        let tokens = map.tokens.iter().filter(|token| !token.is_revoked);
        outcome.token_names = Some(tokens.map(|token| token.name.clone()).collect());
    }
    Ok(outcome)
}

fn create_json(outcome: &Outcome) -> Value {
    let Outcome { shard, summary, details, intact_cursor, halted_peers, token_names, .. } = outcome;
    let retained_histories = outcome.retained_histories.iter().map(|history| {
        json!({"id": history.id.to_string(), "node": history.node, "missing_ids": history.missing_ids})
    });
    let shortfalls = details.as_ref().map(|details| {
        let shortfalls = details.shortfalls.iter();
        Vec::from_iter(
            shortfalls
                .map(|(account, amount)| json!({"account": account, "amount": amount.to_string()})),
        )
    });
    json!({
        "shard": shard,
        "state": summary.phase.get_name(),
        "halted_peers": halted_peers,
        "intact_until": format_time(summary.last_intact_entry.map_or(0, |stamp| stamp.unix_ms)),
        "intact_cursor": intact_cursor,
        "intact_event_count": summary.intact_event_count,
        "replayed_credit_count": summary.replayed_credit_count,
        "restored_debit_count": summary.restored_debit_count,
        "shortfall": summary.shortfall.to_string(),
        "shortfalls": shortfalls,
        "recreated_accounts": details.as_ref().map(|details| &details.recreated_accounts),
        "valid_tokens": token_names,
        "retained_histories": Vec::from_iter(retained_histories),
    })
}

fn format_outcome(context: &Context, outcome: &Outcome) -> Result<String, std::fmt::Error> {
    let Outcome { shard, summary, .. } = outcome;
    let mut text = String::new();
    let Some(details) = &outcome.details else {
        let closure = summary.phase.describe_closure(*shard).unwrap_or_default();
        let peers = format_list(outcome.halted_peers.iter().map(ShardId::to_string));
        writeln!(text, "{closure}.\n  Not resumed yet with shards: {peers}")?;
        writeln!(text, "  `bursa cluster recovery-report {shard}` shows the outcome.")?;
        return Ok(text + &format_retained_histories(outcome));
    };
    let RecoverySummary { replayed_credit_count, restored_debit_count, .. } = summary;
    writeln!(text, "shard {shard} is open. From the other shards' histories, it has replayed")?;
    writeln!(
        text,
        "{replayed_credit_count} credits and restored {restored_debit_count} debits with their ids. Not restored:"
    )?;
    let since = match summary.last_intact_entry {
        Some(stamp) => format!("from {} on", format_time(stamp.unix_ms)),
        None => "since the restored disk image or an earlier recovery".into(),
    };
    writeln!(
        text,
        "  - What it committed {since} and no other shard holds: transfers within the shard, debits \
         that were not credited, rejections, cancels, freezes, spending limits, new accounts and fees."
    )?;
    if !details.shortfalls.is_empty() {
        let shortfalls = details.shortfalls.iter().map(|(&account, &amount)| {
            format!(
                "{} for account {}",
                context.format_account_amount(account, amount),
                format_account(account)
            )
        });
        // The summary has only the first asset.
        let total = match details.shortfalls.keys().all(|&id| get_asset(id) == FIRST_ASSET) {
            true => context.format_amount(summary.shortfall),
            false => "them, each in its account's asset".into(),
        };
        writeln!(
            text,
            "  - The funds of some restored debits. The recovery account paid {total}: {}. \
             Each account repays that from its next funds.",
            format_list(shortfalls)
        )?;
    }
    if !details.recreated_accounts.is_empty() {
        let accounts = format_list(details.recreated_accounts.iter().map(u64::to_string));
        writeln!(
            text,
            "  - The external ids of these accounts, which exist again: {accounts}. \
             `bursa resend --accounts` restores them."
        )?;
    }
    if let Some(names) = &outcome.token_names {
        let names = format_list(names.iter().map(|name| format!("{name:?}")));
        writeln!(
            text,
            "  - New tokens, and revocations that no running node knows of. If one of these tokens was \
             revoked {since}, revoke it again: {names}. If no admin token is left, run `bursa \
             cluster create-admin-token`."
        )?;
        writeln!(
            text,
            "  - Changes to the archive and the nodes that no running node knows of. If `bursa status` \
             shows a former archive or a removed node, repeat `set-archive` or `remove-node`. Until \
             then, delete no store."
        )?;
    }
    if let Some(cursor) = &outcome.intact_cursor {
        writeln!(
            text,
            "Its first {} events precede every loss. Resend every transfer that they do not confirm. \
             The event cursor after them is {cursor}.",
            summary.intact_event_count
        )?;
    }
    Ok(text + &format_retained_histories(outcome))
}

fn format_retained_histories(outcome: &Outcome) -> String {
    let format_history = |RetainedReport { node, id, missing_ids }: &RetainedReport| {
        let transfers = match missing_ids {
            Some(ids) if ids.is_empty() => return String::new(),
            Some(ids) => format!(
                "has transfers that may have been confirmed, and that the ledger lacks: {}",
                format_list(ids.iter().map(TransferId::to_string))
            ),
            None => "may have confirmed transfers that the ledger lacks".into(),
        };
        format!(
            "The disk of node {node} {transfers}. List them with `bursa cluster retained show {id}`, \
             and resend those that your records confirm.\n"
        )
    };
    outcome.retained_histories.iter().map(format_history).collect()
}

fn format_list(items: impl ExactSizeIterator<Item = String>) -> String {
    let hidden_count = items.len().saturating_sub(LISTED_COUNT_MAX);
    let note = (hidden_count > 0).then(|| format!("and {hidden_count} more, which --json lists"));
    Vec::from_iter(items.take(LISTED_COUNT_MAX).chain(note)).join(", ")
}
