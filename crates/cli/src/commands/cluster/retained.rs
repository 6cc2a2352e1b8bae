//! `retained list`, `show` and `delete`: the histories that lost to a recovery.

use std::collections::BTreeMap;

use anyhow::{bail, ensure};
use bursa_client::{Client, ClientError};
use bursa_protocol::{
    Event, HistoryPoint, NodeId, PAGE_LENGTH_MAX, Record, RecordKind, Request, Response,
    RetainedAction, RetainedId, TransferStatus, format_account,
};
use serde_json::{Value, json};

use super::Refusal;
use super::key::{KeyOptions, KeySession};
use crate::context::{ClientOptions, Context, format_time};
use crate::details::{add_details, format_details};
use crate::exit::{Exit, NotFound};
use crate::table::format_table;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    key: KeyOptions,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the retained histories of every reachable node
    List,
    /// List the transfers that a retained history paid after it parted from its shard's history
    Show { id: RetainedId },
    /// Delete a retained history for good
    Delete {
        id: RetainedId,
        /// Required, since the history may be the last copy of confirmed transfers
        #[arg(long)]
        accept_data_loss: bool,
    },
}

struct RetainedHistory<'a> {
    client: &'a Client,
    node: NodeId,
    id: RetainedId,
}

/// What a retained history holds beyond its shard's history.
struct Difference {
    event_count: u64,
    common_count: u64,
    /// The later payments, each with whether the ledger has it too.
    transfers: Vec<(Event, bool)>,
}

/// Returns the payments of the history `id` on `node` that the ledger lacks. `client` needs a key.
pub async fn list_missing_payments(
    client: &Client,
    node: NodeId,
    id: RetainedId,
) -> anyhow::Result<Vec<Event>> {
    let transfers = RetainedHistory { client, node, id }.fetch_difference().await?.transfers;
    Ok(transfers.into_iter().filter_map(|(event, is_paid)| (!is_paid).then_some(event)).collect())
}

pub async fn run(options: &ClientOptions, arguments: Arguments) -> anyhow::Result<Exit> {
    let KeySession { context, overview, .. } = &arguments.key.connect(options, |_| false).await?;
    let histories = overview.get_retained_histories();
    let mut histories =
        histories.map(|(node, id)| RetainedHistory { client: &context.client, node, id });
    let mut find_history = |id| {
        let history = histories.find(|history| history.id == id);
        history.ok_or_else(|| NotFound(format!("retained history {id}")))
    };
    match arguments.action {
        Action::List => print_histories(context, histories).await?,
        Action::Show { id } => print_transfers(context, find_history(id)?).await?,
        Action::Delete { id, accept_data_loss } => {
            let history = find_history(id)?;
            ensure!(
                accept_data_loss,
                Refusal(format!(
                    "deletion needs --accept-data-loss. First resend what `bursa cluster retained \
                     show {id}` lists as missing"
                ))
            );
            history.send_request(RetainedAction::Delete).await?;
            context
                .print_result(&json!({"deleted": id.to_string()}), || format!("deleted {id}"))?;
        }
    }
    Ok(Exit::Done)
}

async fn print_histories(
    context: &Context,
    histories: impl Iterator<Item = RetainedHistory<'_>>,
) -> anyhow::Result<()> {
    let (mut items, mut rows) = (Vec::new(), Vec::new());
    for history in histories {
        let (end, RetainedHistory { node, id, .. }) = (history.fetch_end().await?, history);
        let time = format_time(end.last_entry.unix_ms);
        items.push(json!({"id": id.to_string(), "shard": id.shard, "node": node,
            "event_count": end.event_count, "time": time}));
        rows.push([
            id.to_string(),
            id.shard.to_string(),
            node.to_string(),
            end.event_count.to_string(),
            time,
        ]);
    }
    Ok(context.print_result(&json!({"retained": items}), || {
        format_table(["id", "shard", "node", "events", "last written"], rows)
    })?)
}

async fn print_transfers(context: &Context, history: RetainedHistory<'_>) -> anyhow::Result<()> {
    let Difference { event_count, common_count, transfers } = history.fetch_difference().await?;
    let create_json = |&(Event { stamp, record, details, .. }, is_paid): &(Event, bool)| -> Value {
        let mut json = json!({"id": record.id, "from": record.from, "to": record.to, "amount": record.amount.to_string(),
            "time": format_time(stamp.unix_ms), "status": get_status_name(is_paid)});
        add_details(&mut json, &details);
        json
    };
    let create_row = |&(Event { stamp, record, details, .. }, is_paid): &(Event, bool)| {
        let [from, to] = [record.from, record.to].map(format_account);
        let (time, amount) =
            (format_time(stamp.unix_ms), context.format_account_amount(record.from, record.amount));
        let (id, status) = (record.id.to_string(), get_status_name(is_paid).into());
        let [refund_of, leg_index, reference] = format_details(&details);
        let leg_count = details.leg.map_or_else(String::new, |leg| leg.count.to_string());
        [time, id, from, to, amount, status, refund_of, leg_index, leg_count, reference]
    };
    let json = json!({"id": history.id.to_string(), "shard": history.id.shard, "node": history.node,
        "event_count": event_count, "common_event_count": common_count,
        "transfers": Vec::from_iter(transfers.iter().map(create_json))});
    Ok(context.print_result(&json, || {
        let header = ["time", "id", "from", "to", "amount", "in the ledger", "refund_of", "leg_index", "leg_count", "reference"];
        format!(
            "The shard's history holds the first {common_count} of {event_count} events. The rest paid:\n{}",
            format_table(header, transfers.iter().map(create_row))
        )
    })?)
}

fn is_payment(record: &Record) -> bool {
    matches!(record.kind, RecordKind::Local | RecordKind::Debit)
}

fn get_status_name(is_paid: bool) -> &'static str {
    if is_paid { "paid" } else { "missing" }
}

/// Pairs each of `payments` with whether the ledger has it too, through a recovery or a resend.
async fn check_payments(
    client: &Client,
    payments: Vec<Event>,
) -> Result<Vec<(Event, bool)>, ClientError> {
    let mut payments_by_payer = BTreeMap::<_, Vec<_>>::new();
    payments.into_iter().for_each(|it| {
        payments_by_payer.entry(it.details.get_id_owner(it.record.from)).or_default().push(it)
    });
    let mut results = Vec::new();
    for (payer, payments) in payments_by_payer {
        let ids = payments.iter().map(|payment| payment.record.id).collect();
        for (payment, status) in payments.into_iter().zip(client.get_transfers(payer, ids).await?) {
            let statuses = match payment.details.leg {
                Some(_) => client.get_legs(payer, payment.record.id).await?,
                None => vec![status],
            };
            let is_same = |&TransferStatus { event: Event { record, details, .. }, .. }: &_| {
                let has_same_amount =
                    (record.from, record.amount) == (payment.record.from, payment.record.amount);
                // A resend may have drawn the posting from its sources in other parts.
                let has_sources = [details, payment.details]
                    .iter()
                    .any(|it| it.is_partial || it.first_payer.is_some());
                is_payment(&record)
                    && (record.to, details.leg) == (payment.record.to, payment.details.leg)
                    && (has_same_amount || has_sources && !details.is_partial)
            };
            results.push((payment, statuses.iter().flatten().any(is_same)));
        }
    }
    results.sort_by_key(|(payment, _)| payment.index);
    Ok(results)
}

impl RetainedHistory<'_> {
    async fn send_request(&self, action: RetainedAction) -> Result<Response, ClientError> {
        self.client.request_node(self.node, Request::RetainedHistory { id: self.id, action }).await
    }

    async fn fetch_end(&self) -> anyhow::Result<HistoryPoint> {
        match self.send_request(RetainedAction::Describe).await? {
            Response::RetainedHistory(end) => Ok(end),
            _ => bail!("node {} did not describe retained history {}", self.node, self.id),
        }
    }

    async fn fetch_events(&self, first_index: u64, limit: u32) -> anyhow::Result<Vec<Event>> {
        match self.send_request(RetainedAction::GetEvents { first_index, limit }).await? {
            Response::Events(events) => Ok(events),
            _ => bail!("node {} sent no events of retained history {}", self.node, self.id),
        }
    }

    async fn fetch_difference(&self) -> anyhow::Result<Difference> {
        let event_count = self.fetch_end().await?.event_count;
        let common_count = self.count_common_events(event_count).await?;
        let (mut transfers, mut next_index) = (Vec::new(), common_count);
        while next_index < event_count {
            let mut events = self.fetch_events(next_index, PAGE_LENGTH_MAX).await?;
            ensure!(!events.is_empty(), "retained history {} ends at event {next_index}", self.id);
            next_index += events.len() as u64;
            events.retain(|event| is_payment(&event.record));
            transfers.extend(check_payments(self.client, events).await?);
        }
        Ok(Difference { event_count, common_count, transfers })
    }

    /// Events carry their time, so two histories never agree again once they have parted.
    async fn count_common_events(&self, event_count: u64) -> anyhow::Result<u64> {
        let mut candidates = 0..event_count;
        while !candidates.is_empty() {
            let index = candidates.start.midpoint(candidates.end);
            let current = self.client.get_events(self.id.shard, index, 1).await?;
            match self.fetch_events(index, 1).await? == current {
                true => candidates.start = index + 1,
                false => candidates.end = index,
            }
        }
        Ok(candidates.start)
    }
}
