use bursa_protocol::{AccountLimits, DebitLimits};
use serde_json::json;

use crate::account_argument::{AccountArgument, create_not_found};
use crate::context::{ClientOptions, Context, format_time};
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
    /// Show an account's limits, and how much of them it has used
    Show {
        /// An account id or @EXTERNAL_ID
        account: AccountArgument,
    },
    /// Replace both limits of an account. An omitted one is removed
    #[command(group = clap::ArgGroup::new("limits").required(true).multiple(true))]
    Set {
        /// An account id or @EXTERNAL_ID
        account: AccountArgument,
        /// The most that it may pay or hold per day (UTC), in major units
        #[arg(long, value_name = "AMOUNT", group = "limits", allow_negative_numbers = true)]
        day: Option<String>,
        /// The same per month
        #[arg(long, value_name = "AMOUNT", group = "limits", allow_negative_numbers = true)]
        month: Option<String>,
    },
    /// Remove both limits of an account
    Clear {
        /// An account id or @EXTERNAL_ID
        account: AccountArgument,
    },
}

pub async fn run(Arguments { action, client }: Arguments) -> anyhow::Result<Exit> {
    let mut context = client.connect().await?;
    let (Action::Show { account } | Action::Set { account, .. } | Action::Clear { account }) =
        &action;
    let (id, client) = (context.select_account(account).await?, &context.client);
    let parse_limit =
        |flag, text: Option<String>| text.map(|it| context.parse_amount(flag, &it)).transpose();
    let limits = match action {
        Action::Show { .. } => {
            client.get_limits(vec![id]).await?.remove(0).ok_or_else(|| create_not_found(id))?
        }
        Action::Set { day, month, .. } => {
            let limits = DebitLimits([parse_limit("--day", day)?, parse_limit("--month", month)?]);
            client.set_limits(id, limits, None).await?
        }
        Action::Clear { .. } => client.set_limits(id, DebitLimits::default(), None).await?,
    };
    print_limits(&context, &limits)
}

fn print_limits(context: &Context, limits: &AccountLimits) -> anyhow::Result<Exit> {
    let items = limits.debit_limits.iter().map(|limit| {
        json!({
            "amount": limit.amount.to_string(),
            "period": limit.period,
            "used": limit.used.to_string(),
            "resets_at": format_time(limit.period_end_unix_ms),
        })
    });
    let rows = limits.debit_limits.iter().map(|limit| {
        let [amount, used] = [limit.amount, limit.used].map(|it| context.format_amount(it));
        [limit.period.get_name().into(), amount, used, format_time(limit.period_end_unix_ms)]
    });
    let json = json!({"version": limits.version, "debit_limits": Vec::from_iter(items)});
    context.print_result(&json, || match limits.debit_limits.is_empty() {
        true => "no limits".into(),
        false => format_table(["period", "limit", "used", "resets at"], rows),
    })?;
    Ok(Exit::Done)
}
