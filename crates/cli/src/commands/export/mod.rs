//! Writes the events of a period, and the balances at its end, as Parquet or CSV files.

mod balances;
mod csv_rows;
mod cut;
mod directory;
mod events;
mod in_flight;
mod parquet_rows;
mod table;

use std::path::PathBuf;

use bursa_client::{Client, Currency, Timestamp, create_period, format_time};
use bursa_protocol::{ASSET_COUNT_MAX, Asset, AssetId, Period};
use serde::Serialize;

use self::cut::Cut;
use self::directory::ExportDirectory;
use self::table::{Cell, Format};
use crate::context::ClientOptions;
use crate::exit::Exit;
use crate::table::format_fields;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory to create. It appears only once the export is complete
    output_directory: PathBuf,
    /// The format of the tables
    #[arg(long, value_enum, default_value_t = Format::Parquet)]
    format: Format,
    /// Only the events at or after this RFC 3339 time [default: from the first]
    #[arg(long, value_name = "TIME")]
    from: Option<Timestamp>,
    /// Only the events before this RFC 3339 time, and the balances after them [default: now]
    #[arg(long, value_name = "TIME")]
    to: Option<Timestamp>,
    /// Write only the events, or only the balances with the receipts in flight
    #[arg(long, value_enum)]
    only: Option<Part>,
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Part {
    Events,
    Balances,
}

/// The contents of `summary.json`.
#[derive(Serialize)]
struct Summary {
    cluster_id: uuid::Uuid,
    currency_decimals: u8,
    from: Option<String>,
    to: String,
    /// By file name.
    row_counts: std::collections::BTreeMap<String, u64>,
    #[serde(flatten)]
    totals: Option<Totals>,
    /// By ascending id. The fields above describe the first.
    assets: Vec<AssetSummary>,
}

#[derive(Serialize)]
struct AssetSummary {
    code: String,
    decimals: u8,
    #[serde(flatten)]
    totals: Option<Totals>,
}

/// The terms of the audit, summed over the rows that were written.
#[derive(Clone, Copy, Default, Serialize)]
struct Totals {
    #[serde(serialize_with = "serialize_amount")]
    supply: i128,
    #[serde(serialize_with = "serialize_amount")]
    balances: i128,
    #[serde(serialize_with = "serialize_amount")]
    fees: i128,
    #[serde(serialize_with = "serialize_amount")]
    in_flight: i128,
    #[serde(serialize_with = "serialize_amount")]
    recovery_adjustment: i128,
}

/// What was read is not one consistent state of the ledger.
#[derive(Debug, thiserror::Error)]
#[error("nothing was exported: {0}")]
struct Inconsistency(String);

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let period = create_period(arguments.from, arguments.to).map_err(anyhow::Error::msg)?;
    let context = arguments.client.connect().await?;
    let export = async {
        let mut directory = ExportDirectory::create(&arguments.output_directory, arguments.format)?;
        let summary = write_tables(&context.client, period, arguments.only, &mut directory).await?;
        directory.publish(&summary)?;
        anyhow::Ok(summary)
    };
    // Dropping the export removes its files.
    let result = tokio::select! {
        biased;
        _ = tokio::signal::ctrl_c() => return Ok(Exit::Interrupted),
        result = export => result,
    };
    match result {
        Ok(summary) => context.print_result(&summary, || format_summary(&summary))?,
        Err(error) if error.is::<Inconsistency>() => {
            eprintln!("error: {error}");
            return Ok(Exit::Failed);
        }
        Err(error) => return Err(error),
    }
    Ok(Exit::Done)
}

/// Blocks its thread while it writes.
async fn write_tables(
    client: &Client,
    period: Period,
    only: Option<Part>,
    directory: &mut ExportDirectory,
) -> anyhow::Result<Summary> {
    let cut = Cut::find(client, period).await?;
    // An account at the cut has an earlier asset.
    let assets = client.fetch_assets().await?;
    // The balances come first, since each event from the cut until their read must be reverted.
    let totals = match only {
        Some(Part::Events) => None,
        _ => Some(write_state(client, &cut, &assets, directory).await?),
    };
    if only != Some(Part::Balances) {
        events::write_events(client, &cut, &assets, directory).await?;
    }
    cut.verify_history(client).await?;
    let get_totals = |asset: usize| totals.as_ref().map(|totals| totals[asset]);
    let create_summary = |(id, Asset { code, decimals, .. }): (usize, &Asset)| AssetSummary {
        code: code.clone(),
        decimals: *decimals,
        totals: get_totals(id),
    };
    Ok(Summary {
        cluster_id: client.get_map().cluster_id,
        currency_decimals: client.get_currency().decimals,
        from: period.from_unix_ms.map(format_time),
        to: format_time(cut.to_unix_ms),
        row_counts: directory.get_row_counts().clone(),
        totals: get_totals(0),
        assets: assets.iter().enumerate().map(create_summary).collect(),
    })
}

/// Returns the totals of each asset.
async fn write_state(
    client: &Client,
    cut: &Cut,
    assets: &[Asset],
    directory: &mut ExportDirectory,
) -> anyhow::Result<Vec<Totals>> {
    let mut totals = vec![Totals::default(); ASSET_COUNT_MAX];
    let sequences = balances::write_balances(client, cut, assets, &mut totals, directory).await?;
    in_flight::write_receipts(client, cut, &sequences, assets, &mut totals, directory).await?;
    for (Asset { code, .. }, totals) in assets.iter().zip(&totals) {
        let Totals { supply, balances, fees, in_flight, recovery_adjustment } = *totals;
        anyhow::ensure!(
            balances + fees + in_flight == supply + recovery_adjustment,
            Inconsistency(format!(
                "balances {balances}, fees {fees} and in_flight {in_flight} do not sum to supply \
                 {supply} and recovery_adjustment {recovery_adjustment} in asset {code}"
            ))
        );
    }
    Ok(totals)
}

fn get_asset_cell(assets: &[Asset], asset: AssetId) -> Cell<'_> {
    assets.get(usize::from(asset)).map(|asset| asset.code.as_str()).into()
}

fn format_summary(summary: &Summary) -> String {
    let mut fields = vec![("before", summary.to.clone())];
    let row_counts = summary.row_counts.iter();
    fields.extend(row_counts.map(|(file, count)| (file.as_str(), format!("{count} rows"))));
    for AssetSummary { code, decimals, totals } in &summary.assets {
        let Some(totals) = totals else { continue };
        fields.extend((summary.assets.len() > 1).then(|| ("asset", code.clone())));
        let amounts = [
            ("supply", totals.supply),
            ("balances", totals.balances),
            ("fees", totals.fees),
            ("in flight", totals.in_flight),
        ];
        let adjustment = Some(("recovery adjustment", totals.recovery_adjustment));
        for (name, amount) in amounts.into_iter().chain(adjustment.filter(|it| it.1 != 0)) {
            fields.push((name, Currency { decimals: *decimals }.format_signed_amount(amount)));
        }
    }
    format_fields(fields)
}

fn serialize_amount<S: serde::Serializer>(amount: &i128, output: S) -> Result<S::Ok, S::Error> {
    output.collect_str(amount)
}
