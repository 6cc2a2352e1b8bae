use anyhow::anyhow;
use bursa_client::Currency;
use bursa_protocol::{Asset, AssetId, FIRST_ASSET, format_account, get_issuer_account};
use serde_json::{Value, json};

use crate::context::{ClientOptions, Context};
use crate::exit::Exit;
use crate::table::format_table;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Create an asset, which can be neither changed nor removed. Safe to repeat
    Create {
        /// Such as USD
        code: String,
        /// Decimal places of its major unit
        #[arg(long, value_name = "COUNT")]
        decimals: u8,
        /// The highest congestion fee, in minor units [default: that of the first asset]
        #[arg(long, value_name = "MINOR_UNITS")]
        fee_ceiling: Option<u64>,
    },
    /// List the assets
    List,
}

pub async fn run(Arguments { action, client }: Arguments) -> anyhow::Result<Exit> {
    let context = client.connect().await?;
    let assets = context.client.fetch_assets().await?;
    let Action::Create { code, decimals, fee_ceiling } = action else {
        let assets = Vec::from_iter((FIRST_ASSET..=AssetId::MAX).zip(assets.iter()));
        let json = json!({"assets": Vec::from_iter(assets.iter().map(create_json))});
        return print_assets(&context, &json, &assets);
    };
    let default_ceiling = assets[usize::from(FIRST_ASSET)].fee_ceiling;
    let asset = Asset { code, decimals, fee_ceiling: fee_ceiling.unwrap_or(default_ceiling) };
    let created = context.client.create_asset(&asset).await?;
    if let Some((_, message)) = created.find_conflict(decimals, fee_ceiling) {
        eprintln!("error: {message}");
        return Ok(Exit::Failed);
    }
    let row = (created.id, &created.asset);
    print_assets(&context, &create_json(&row), &[row])
}

/// Returns the asset that `--asset` names, or without it the first.
pub async fn resolve_asset(context: &Context, code: Option<&str>) -> anyhow::Result<AssetId> {
    let Some(code) = code else { return Ok(FIRST_ASSET) };
    let asset = context.client.find_asset(code).await?;
    asset.ok_or_else(|| anyhow!("no asset has the code {code:?}; see `bursa asset list`"))
}

fn create_json(&(id, asset): &(AssetId, &Asset)) -> Value {
    json!({
        "id": id,
        "code": asset.code,
        "decimals": asset.decimals,
        "fee_ceiling": asset.fee_ceiling.to_string(),
        "issuer_account_name": format_account(get_issuer_account(id)),
    })
}

fn print_assets(
    context: &Context,
    json: &Value,
    assets: &[(AssetId, &Asset)],
) -> anyhow::Result<Exit> {
    let rows = assets.iter().map(|&(id, Asset { code, decimals, fee_ceiling })| {
        let fee_ceiling = Currency { decimals: *decimals }.format_amount(*fee_ceiling);
        let issuer = format_account(get_issuer_account(id));
        [id.to_string(), code.clone(), decimals.to_string(), fee_ceiling, issuer]
    });
    let header = ["id", "code", "decimals", "fee ceiling", "issuer"];
    context.print_result(json, || format_table(header, rows))?;
    Ok(Exit::Done)
}
