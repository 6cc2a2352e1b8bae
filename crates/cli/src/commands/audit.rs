use bursa_client::Currency;
use bursa_protocol::{Asset, AssetId, AssetTotals, Audit, FIRST_ASSET};
use serde_json::{Value, json};

use crate::context::ClientOptions;
use crate::exit::Exit;
use crate::table::format_fields;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let context = arguments.client.connect().await?;
    let audit = context.client.audit().await?;
    let assets = context.client.fetch_assets().await?;
    let mut json = create_json(&audit);
    json["ok"] = audit.is_ok().into();
    let create_item = |(id, asset): (AssetId, &Asset)| {
        let mut item = create_json(&audit.get_totals(id));
        (item["code"], item["decimals"]) = (json!(asset.code), json!(asset.decimals));
        item
    };
    json["assets"] = (FIRST_ASSET..=AssetId::MAX).zip(assets.iter()).map(create_item).collect();
    context.print_result(&json, || format_audit(&audit, &assets))?;
    Ok(Exit::from_check(audit.is_ok()))
}

fn create_json(totals: &AssetTotals) -> Value {
    json!({
        "supply": totals.supply.to_string(),
        "balances": totals.balances.to_string(),
        "fees": totals.fees.to_string(),
        "in_flight": totals.in_flight.to_string(),
        "recovery_adjustment": totals.recovery_adjustment.to_string(),
        "closed_balances": totals.closed_balances.to_string(),
        "ok": totals.is_ok(),
    })
}

/// Names the assets only if there are several.
pub fn format_audit(audit: &Audit, assets: &[Asset]) -> String {
    let mut fields = Vec::new();
    for (id, Asset { code, decimals, .. }) in (FIRST_ASSET..=AssetId::MAX).zip(assets) {
        let totals = audit.get_totals(id);
        let verdict = if totals.is_ok() { "" } else { " (MISMATCH)" };
        fields.extend((assets.len() > 1).then(|| ("asset", format!("{code}{verdict}"))));
        fields.extend(list_totals(&totals, Currency { decimals: *decimals }));
    }
    fields.push(("audit", if audit.is_ok() { "ok" } else { "MISMATCH" }.into()));
    format_fields(fields)
}

fn list_totals(audit: &AssetTotals, currency: Currency) -> Vec<(&'static str, String)> {
    let mut fields = vec![
        ("supply", currency.format_signed_amount(audit.supply)),
        ("balances", currency.format_amount(audit.balances)),
        ("fees", currency.format_amount(audit.fees)),
        ("in flight", currency.format_amount(audit.in_flight)),
    ];
    if audit.recovery_adjustment != 0 {
        let name =
            if audit.recovery_adjustment < 0 { "lost in recovery" } else { "created in recovery" };
        fields.push((name, currency.format_amount(audit.recovery_adjustment.unsigned_abs())));
    }
    if audit.closed_balances > 0 {
        fields.push(("in closed accounts", currency.format_amount(audit.closed_balances)));
    }
    fields
}
