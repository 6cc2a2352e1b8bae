mod closure;

use std::io;
use std::path::{Path, PathBuf};

use bursa_payroll::spreadsheet::{create_csv_writer, format_csv_cell};
use bursa_payroll::{check_new_accounts, read_account_rows};
use bursa_protocol::{AccountId, AccountStatus, CreatedAccount};
use serde::Serialize;

use super::balance::create_account_json;
use crate::account_argument::{AccountArgument, create_not_found, format_account};
use crate::context::{ClientOptions, Context};
use crate::exit::Exit;
use crate::input_file::{print_problems, read_input_file};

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
    },
    /// Block debits from an account. It can still be credited
    Freeze { account: AccountArgument },
    /// Allow debits from an account again
    Unfreeze { account: AccountArgument },
    /// Close an account for ever, and move its balance to another. Safe to repeat
    Close {
        account: AccountArgument,
        /// The account that gets the balance
        #[arg(long, value_name = "ACCOUNT")]
        sweep_to: AccountArgument,
    },
    /// Show the progress of an account's closure
    Closure { account: AccountArgument },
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
        Action::Create { file: Some(path), sheet, .. } => {
            create_from_file(&context, &path, sheet.as_deref()).await
        }
        Action::Create { external_ids, .. } => create_accounts(&context, &external_ids).await,
        Action::Freeze { account } => set_frozen(&context, &account, true).await,
        Action::Unfreeze { account } => set_frozen(&context, &account, false).await,
        Action::Close { account, sweep_to } => {
            closure::close_account(&context, &account, &sweep_to).await
        }
        Action::Closure { account } => closure::show_closure(&context, &account).await,
    }
}

async fn create_from_file(
    context: &Context,
    path: &Path,
    sheet_name: Option<&str>,
) -> anyhow::Result<Exit> {
    let problems = match read_account_rows(&read_input_file(path)?, sheet_name) {
        Ok(rows) => {
            let problems = check_new_accounts(&context.client, &rows).await?;
            if problems.is_empty() {
                let external_ids = Vec::from_iter(rows.into_iter().map(|row| row.external_id));
                return create_accounts(context, &external_ids).await;
            }
            problems
        }
        Err(problems) => problems,
    };
    print_problems(context, &problems)?;
    Ok(Exit::BadInput)
}

async fn create_accounts(context: &Context, external_ids: &[String]) -> anyhow::Result<Exit> {
    let mut accounts = Vec::with_capacity(external_ids.len());
    for external_ids in external_ids.chunks(CALL_ACCOUNT_COUNT) {
        let created = context.client.create_accounts(external_ids.to_vec()).await?;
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
    context.print_result(&create_account_json(&account), || text)?;
    Ok(Exit::Done)
}
