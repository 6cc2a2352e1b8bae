mod accounts;
mod assets;
mod closed_payees;
mod current_ids;
mod files;
mod paid_ids;
mod payroll_rows;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use bursa_backup::{ResendOutcome, RowPlan, resend_transfers};
use bursa_client::{Client, ClientError};
use bursa_protocol::{
    AccountId, ClusterVersion, DetailedTransfer, RejectReason, Transfer, TransferId,
    TransferResult, format_account,
};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use self::accounts::{DuplicatedAccount, RenumberedAccount, recreate_accounts};
use self::assets::AssetIds;
use self::closed_payees::{RedirectedLeg, redirect_lost_legs};
use self::payroll_rows::RowPlanner;
use crate::context::{ClientOptions, Context};
use crate::exit::Exit;
use crate::table::format_table;

/// That of the operation `Resend`.
const FIRST_VERSION: ClusterVersion = ClusterVersion(9);

/// Accounts per call, so that the client's timeout does not limit the size of a file.
const CALL_ACCOUNT_COUNT: usize = 1 << 15;

const CONCURRENT_LOOKUPS_MAX: usize = 256;

/// Longer lists are only in the JSON.
const PRINTED_ROWS_MAX: usize = 20;

const UNIDENTIFIED_REASON: &str = "possible_payroll_row";
const HELD_BACK_REASON: &str = "earlier_row_unpaid";
const MISSING_LEG_REASON: &str = "missing_leg";
const OTHER_BATCH_REASON: &str = "paid_by_other_batch";

/// By the reason of a withheld transfer.
const ADVICE: [(&str, &str); 9] = [
    (
        RejectReason::InsufficientFunds.get_name(),
        "Add the missing transfers that funded the payer, or repeat the lost voids of its holds and \
         the lost closures that swept money to it. If a closure that sweeps to it is \
         awaiting_resend, repeat that account's lost freezes and limits, and run `bursa cluster \
         release-payroll`. Then repeat this command.",
    ),
    (
        RejectReason::UnknownAccount.get_name(),
        "Add a row for the lost account to --accounts. If an earlier resend gave that id to a listed \
         account, name the listed id in the column former_account. Then repeat this command.",
    ),
    (
        MISSING_LEG_REASON,
        "FILE lacks a leg of it, or the last source of one. Add those rows, and repeat this command.",
    ),
    (
        HELD_BACK_REASON,
        "The payer's funds are kept for its earlier rows. Have those paid, or remove them from \
         FILE. Then repeat this command.",
    ),
    (
        OTHER_BATCH_REASON,
        "Since the loss, a batch that FILE does not list may have paid that payee. If it has \
         replaced this row, remove the row from FILE. If both payments are meant, pass \
         --allow-paid-payee.",
    ),
    (
        UNIDENTIFIED_REASON,
        "It has a version 8 id, and a payroll run may pay that row under another one. Give a row \
         the columns batch and row_reference, and any other transfer the value false in a column \
         is_payroll. Then repeat this command.",
    ),
    (
        RejectReason::BatchNotOpen.get_name(),
        "The row's batch no longer lists the payees that it has paid, perhaps under other \
         references. Run its payroll file, and then repeat this command.",
    ),
    (
        RejectReason::PayeeAlreadyPaid.get_name(),
        "The row's batch has paid that payee under another reference. If both payments are meant, \
         run its file with --allow-repeated-payee. Otherwise remove the row from FILE. Then repeat \
         this command.",
    ),
    (
        RejectReason::IdConflict.get_name(),
        "The row is paid, or also listed, with another payee or amount. Remove the wrong one from \
         FILE, and pay any difference under a new id.",
    ),
];

#[derive(clap::Args)]
pub struct Arguments {
    /// CSV files with the columns id, from, to and amount (in major units), oldest row first.
    /// The columns reference, code, refund_of, leg_index, leg_count, first_payer, is_partial, is_capture and is_seizure are optional. A version 8 id
    /// needs is_payroll=false, or the batch and the row_reference of its payroll row
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    /// A CSV file with the columns external_id and account, and optionally asset, former_account, and group or house_shard.
    /// Each lost account is created again, and its new id replaces the former one in the transfers. One that has
    /// lost only its external id gets that back
    #[arg(long, value_name = "FILE")]
    accounts: Option<PathBuf>,
    /// The highest congestion fee to pay per transfer, in major units of the first asset. Another
    /// asset pays up to the same fraction of its fee ceiling
    #[arg(long, value_name = "AMOUNT", default_value = "0")]
    max_fee: String,
    /// Pay a payroll row although another batch has paid its payee since the loss
    #[arg(long)]
    allow_paid_payee: bool,
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(Default, Serialize)]
struct Report {
    paid_count: usize,
    /// The ledger had these already.
    replayed_count: usize,
    unpaid: Vec<UnpaidTransfer>,
    renumbered_accounts: Vec<RenumberedAccount>,
    duplicated_accounts: Vec<DuplicatedAccount>,
    redirected_legs: Vec<RedirectedLeg>,
}

#[derive(Serialize)]
struct UnpaidTransfer {
    id: TransferId,
    from: AccountId,
    status: &'static str,
    reason: Option<&'static str>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let context = arguments.client.connect().await?;
    let cluster_version = context.client.get_map().cluster_version;
    FIRST_VERSION.require_active(cluster_version).map_err(ClientError::Request)?;
    let max_fee = context.parse_amount("--max-fee", &arguments.max_fee)?;
    context.client.fetch_assets().await?;
    let accounts = arguments.accounts.as_deref().map(files::read_accounts).transpose()?;
    let accounts = accounts.unwrap_or_default();
    let asset_ids = AssetIds::resolve(&context.client, &accounts).await?;
    let files::ListedTransfers { mut transfers, incomplete_splits, captures, declarations } =
        files::read_transfers(&context, &arguments.files, &asset_ids, max_fee)?;
    let (renumbered_accounts, duplicated_accounts) =
        recreate_accounts(&context.client, &accounts.keys, &asset_ids, &transfers).await?;
    let new_ids = BTreeMap::from_iter(renumbered_accounts.iter().map(|it| (it.former_id, it.id)));
    let get_new_id = |account| new_ids.get(&account).copied().unwrap_or(account);
    for DetailedTransfer { transfer, details } in &mut transfers {
        // As in the ledger, only a capture with other details is marked.
        details.is_capture =
            !details.is_empty() && captures.contains(&(transfer.from, transfer.id));
        let payees = details.legs.iter_mut().map(|leg| &mut leg.to);
        let sources = details.sources.iter_mut().map(|(_, source)| &mut source.account);
        payees
            .chain(sources)
            .chain([&mut transfer.from, &mut transfer.to])
            .for_each(|it| *it = get_new_id(*it));
    }

    let incomplete_splits = incomplete_splits.into_iter().map(|(from, id)| (get_new_id(from), id));
    let incomplete_splits = incomplete_splits.collect();
    let redirected_legs =
        redirect_lost_legs(&context.client, &mut transfers, &incomplete_splits).await?;
    let declarations = declarations.into_iter();
    let declarations = declarations.map(|((from, id), it)| ((get_new_id(from), id), it)).collect();
    let planner = RowPlanner::prepare(
        &context.client,
        &mut transfers,
        &declarations,
        arguments.allow_paid_payee,
    )
    .await?;
    let mut plans = planner.get_plans();
    plans.extend(plan_incomplete_splits(&context.client, &transfers, &incomplete_splits).await?);
    let outcomes = resend_transfers(&context.client, &transfers, &plans).await?;
    let mut report =
        Report { renumbered_accounts, duplicated_accounts, redirected_legs, ..Report::default() };
    let exits = transfers
        .iter()
        .zip(outcomes)
        .map(|(it, outcome)| report.add_outcome(&it.transfer, outcome));
    let exit = exits.max().unwrap_or(Exit::Done);
    report.print_summary(&context)?;
    Ok(exit)
}

/// An export has only some credits of a split that was in flight at the cut, and that is paid.
async fn plan_incomplete_splits(
    client: &Client,
    transfers: &[DetailedTransfer],
    incomplete_splits: &BTreeSet<(AccountId, TransferId)>,
) -> Result<Vec<(usize, RowPlan<'static>)>, ClientError> {
    let keys = transfers.iter().map(|row| (row.transfer.from, row.transfer.id)).enumerate();
    let plan_split = async |(index, (from, id))| {
        let legs = client.get_legs(from, id).await?;
        let is_paid = !legs.is_empty() && legs.iter().all(Option::is_some);
        let outcome = if is_paid { ResendOutcome::Replayed } else { ResendOutcome::MissingLeg };
        Ok((index, RowPlan::Report(outcome)))
    };
    let splits = stream::iter(keys.filter(|(_, key)| incomplete_splits.contains(key)));
    splits.map(plan_split).buffer_unordered(CONCURRENT_LOOKUPS_MAX).try_collect().await
}

impl Report {
    fn add_outcome(&mut self, transfer: &Transfer, outcome: ResendOutcome) -> Exit {
        use TransferResult::{Credited, Saved};
        let (status, reason, exit) = match outcome {
            ResendOutcome::Sent(Saved { replayed, .. } | Credited { replayed, .. }) => {
                *if replayed { &mut self.replayed_count } else { &mut self.paid_count } += 1;
                return Exit::Done;
            }
            ResendOutcome::Replayed => {
                self.replayed_count += 1;
                return Exit::Done;
            }
            ResendOutcome::Unidentified => ("withheld", Some(UNIDENTIFIED_REASON), Exit::Failed),
            ResendOutcome::MissingLeg => ("withheld", Some(MISSING_LEG_REASON), Exit::Failed),
            ResendOutcome::HeldBack => ("withheld", Some(HELD_BACK_REASON), Exit::Failed),
            ResendOutcome::PaidByOtherBatch => ("withheld", Some(OTHER_BATCH_REASON), Exit::Failed),
            ResendOutcome::Sent(result) => {
                (result.get_status_name(), result.get_reason_name(), Exit::from_result(&result))
            }
            ResendOutcome::Withheld(reason) => ("withheld", Some(reason.get_name()), Exit::Failed),
            ResendOutcome::Postponed => ("postponed", None, Exit::RetryLater),
        };
        self.unpaid.push(UnpaidTransfer { id: transfer.id, from: transfer.from, status, reason });
        exit
    }

    fn print_summary(&self, context: &Context) -> std::io::Result<()> {
        let Self {
            paid_count,
            replayed_count,
            unpaid,
            renumbered_accounts,
            duplicated_accounts,
            redirected_legs,
        } = self;
        context.print_result(self, || {
            let accounts = renumbered_accounts.iter().map(|it| {
                [it.external_id.escape_debug().to_string(), it.former_id.to_string(), it.id.to_string()]
            });
            let duplicates = duplicated_accounts.iter().map(|it| {
                [it.external_id.escape_debug().to_string(), it.id.to_string(), it.other_id.to_string()]
            });
            let legs = redirected_legs.iter().map(|it| {
                [it.id.to_string(), format_account(it.closed_payee), format_account(it.to)]
            });
            let transfers = unpaid.iter().map(|it| {
                let reason = it.reason.unwrap_or_default().into();
                [it.id.to_string(), format_account(it.from), it.status.into(), reason]
            });
            let is_reported = |reason| unpaid.iter().any(|it| (it.status, it.reason) == ("withheld", Some(reason)));
            let advice = ADVICE.iter().filter(|(reason, _)| is_reported(reason));
            let advice = String::from_iter(advice.map(|(reason, text)| format!("\n{reason}: {text}")));
            format!(
                "{}{}{}{}Paid {paid_count} transfers. {replayed_count} were paid already, and {} are unpaid.{advice}",
                format_rows(["external_id", "former id", "new id"], accounts),
                format_rows(["external_id", "lost by", "now names"], duplicates),
                format_rows(["id", "closed payee", "sweep target"], legs),
                format_rows(["id", "from", "status", "reason"], transfers),
                unpaid.len()
            )
        })
    }
}

fn format_rows<const N: usize>(
    header: [&str; N],
    rows: impl ExactSizeIterator<Item = [String; N]>,
) -> String {
    let ending = match rows.len().saturating_sub(PRINTED_ROWS_MAX) {
        _ if rows.len() == 0 => return String::new(),
        0 => String::new(),
        count => format!("({count} more; --json lists all)\n"),
    };
    format!("{}{ending}\n", format_table(header, rows.take(PRINTED_ROWS_MAX)))
}
