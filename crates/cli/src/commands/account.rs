mod closure;

use std::io;
use std::path::{Path, PathBuf};

use bursa_client::ClientError;
use bursa_payroll::spreadsheet::{create_csv_writer, format_csv_cell};
use bursa_payroll::{check_new_accounts, read_account_rows};
use bursa_protocol::{
    Account, AccountGroup, AccountId, AccountKey, AccountStatus, AssetId, CreatedAccount,
    NewAccount, ShardId, get_asset,
};
use serde::Serialize;

use super::asset::resolve_asset;
use super::balance::create_account_json;
use crate::account_argument::{AccountArgument, create_not_found, format_account};
use crate::context::{ClientOptions, Context};
use crate::exit::Exit;
use crate::input_file::{print_problems, read_input_file};
use crate::table::format_table;

/// Accounts per call, so that the client's timeout does not limit the size of a file.
const CALL_ACCOUNT_COUNT: usize = 1 << 18;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Create an account for each external id that has none, and print the ids as CSV
    Create {
        /// Your own key for the account
        #[arg(value_name = "EXTERNAL_ID", required_unless_present = "file")]
        external_ids: Vec<String>,
        /// A CSV or .xlsx file with an external_id column
        #[arg(long, conflicts_with = "external_ids")]
        file: Option<PathBuf>,
        /// The worksheet to read, if a workbook has several
        #[arg(long, value_name = "NAME", requires = "file")]
        sheet: Option<String>,
        #[command(flatten)]
        group: GroupOptions,
        /// The code of the accounts' asset [default: the first asset]
        #[arg(long, value_name = "CODE")]
        asset: Option<String>,
    },
    /// List the accounts of a group, or the house accounts of a shard
    #[command(mut_group("GroupOptions", |group| group.required(true)))]
    List(GroupOptions),
    /// Block debits from an account. It can still be credited
    Freeze {
        /// An account id or @EXTERNAL_ID
        account: AccountArgument,
    },
    /// Allow debits from an account again
    Unfreeze {
        /// An account id or @EXTERNAL_ID
        account: AccountArgument,
    },
    /// Close an account for ever, and move its balance to another. Safe to repeat
    Close {
        /// An account id or @EXTERNAL_ID
        account: AccountArgument,
        /// The account that gets the balance
        #[arg(long, value_name = "ACCOUNT")]
        sweep_to: AccountArgument,
    },
    /// Show the progress of an account's closure
    Closure {
        /// An account id or @EXTERNAL_ID
        account: AccountArgument,
    },
}

#[derive(clap::Args)]
#[group(multiple = false)]
struct GroupOptions {
    /// One customer's accounts, which share a shard
    #[arg(long, value_name = "NAME")]
    group: Option<String>,
    /// The house accounts of this shard
    #[arg(long, value_name = "INDEX")]
    shard: Option<ShardId>,
}

impl GroupOptions {
    fn into_group(self) -> Option<AccountGroup> {
        self.group.map(AccountGroup::Named).or(self.shard.map(AccountGroup::House))
    }
}

#[derive(Serialize)]
struct CreationReport<'a> {
    accounts: Vec<AccountReport<'a>>,
}

#[derive(Serialize)]
struct AccountReport<'a> {
    external_id: &'a str,
    id: AccountId,
    replayed: bool,
    status: AccountStatus,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let context = arguments.client.connect().await?;
    match arguments.action {
        Action::Create { external_ids, file, sheet, group, asset } => {
            let (group, asset) =
                (group.into_group(), resolve_asset(&context, asset.as_deref()).await?);
            let external_ids = match file {
                Some(path) => read_external_ids(&context, &path, sheet.as_deref()).await?,
                None => Some(external_ids),
            };
            let Some(external_ids) = external_ids else { return Ok(Exit::BadInput) };
            create_accounts(&context, &external_ids, group, asset).await
        }
        Action::List(options) => {
            list_accounts(&context, options.into_group().expect("clap requires one")).await
        }
        Action::Freeze { account } => set_frozen(&context, &account, true).await,
        Action::Unfreeze { account } => set_frozen(&context, &account, false).await,
        Action::Close { account, sweep_to } => {
            closure::close_account(&context, &account, &sweep_to).await
        }
        Action::Closure { account } => closure::show_closure(&context, &account).await,
    }
}

/// Returns `None` after it has printed the file's problems.
async fn read_external_ids(
    context: &Context,
    path: &Path,
    sheet_name: Option<&str>,
) -> anyhow::Result<Option<Vec<String>>> {
    let problems = match read_account_rows(&read_input_file(path)?, sheet_name) {
        Ok(rows) => {
            let problems = check_new_accounts(&context.client, &rows).await?;
            if problems.is_empty() {
                return Ok(Some(rows.into_iter().map(|row| row.external_id).collect()));
            }
            problems
        }
        Err(problems) => problems,
    };
    print_problems(context, &problems)?;
    Ok(None)
}

async fn list_accounts(context: &Context, group: AccountGroup) -> anyhow::Result<Exit> {
    let accounts = context.client.get_group(group).await?;
    let assets = context.client.load_assets(accounts.iter().map(|account| account.id)).await?;
    let items = Vec::from_iter(accounts.iter().map(|it| create_account_json(context, it)));
    let rows = accounts.iter().map(|Account { id, external_id, balance, .. }| {
        let external_id = external_id.as_deref().unwrap_or_default().escape_debug().to_string();
        let asset = assets.get(usize::from(get_asset(*id))).map(|asset| asset.code.clone());
        let balance = context.format_account_amount(*id, *balance);
        [external_id, id.to_string(), asset.unwrap_or_default(), balance]
    });
    let header = ["external_id", "account", "asset", "balance"];
    context.print_result(&serde_json::json!({"accounts": items}), || format_table(header, rows))?;
    Ok(Exit::Done)
}

async fn create_accounts(
    context: &Context,
    external_ids: &[String],
    group: Option<AccountGroup>,
    asset: AssetId,
) -> anyhow::Result<Exit> {
    let create_account = |external_id: &String| NewAccount {
        key: AccountKey { group: group.clone(), external_id: external_id.clone() },
        asset,
    };
    let mut accounts = Vec::with_capacity(external_ids.len());
    for external_ids in external_ids.chunks(CALL_ACCOUNT_COUNT) {
        let result =
            context.client.open_accounts(external_ids.iter().map(create_account).collect());
        let created = result.await.map_err(|error| match error {
            ClientError::AssetConflict { index, .. } => {
                anyhow::Error::from(error).context(format!("external_id {:?}", external_ids[index]))
            }
            error => error.into(),
        })?;
        for (external_id, CreatedAccount { id, replayed, status }) in
            external_ids.iter().zip(created)
        {
            accounts.push(AccountReport { external_id, id, replayed, status });
        }
    }
    let closed_count = accounts.iter().filter(|it| it.status != AccountStatus::Open).count();
    if closed_count > 0 {
        eprintln!(
            "error: {closed_count} of these external ids belong to closed accounts, and cannot be reused"
        );
    }
    let exit = Exit::from_check(closed_count == 0);
    if context.is_json {
        context.print_result(&CreationReport { accounts }, String::new)?;
        return Ok(exit);
    }
    let mut writer = create_csv_writer(io::stdout().lock());
    writer.write_record(["external_id", "account", "status"])?;
    for AccountReport { external_id, id, replayed, status } in accounts {
        let status = match status {
            AccountStatus::Open if replayed => "exists",
            AccountStatus::Open => "created",
            status => status.get_name(),
        };
        writer.serialize((format_csv_cell(external_id), id, status))?;
    }
    writer.flush()?;
    Ok(exit)
}

async fn set_frozen(
    context: &Context,
    account: &AccountArgument,
    frozen: bool,
) -> anyhow::Result<Exit> {
    let id = account.resolve_id(&context.client).await?;
    let account =
        context.client.set_frozen(id, frozen).await?.ok_or_else(|| create_not_found(id))?;
    let state = if account.frozen { "frozen" } else { "not frozen" };
    let text = format!("account {} is {state}", format_account(id));
    context.print_result(&create_account_json(context, &account), || text)?;
    Ok(Exit::Done)
}
