use bursa_client::Currency;
use bursa_protocol::Audit;
use serde_json::json;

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
    let json = json!({
        "supply": audit.supply.to_string(),
        "balances": audit.balances.to_string(),
        "fees": audit.fees.to_string(),
        "in_flight": audit.in_flight.to_string(),
        "recovery_adjustment": audit.recovery_adjustment.to_string(),
        "closed_balances": audit.closed_balances.to_string(),
        "ok": audit.is_ok(),
    });
    context.print_result(&json, || format_audit(&audit, context.currency))?;
    Ok(Exit::from_check(audit.is_ok()))
}

pub fn format_audit(audit: &Audit, currency: Currency) -> String {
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
    fields.push(("audit", if audit.is_ok() { "ok" } else { "MISMATCH" }.into()));
    format_fields(fields)
}
