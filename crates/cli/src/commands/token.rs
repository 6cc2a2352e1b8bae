use bursa_client::{ClientError, Revocation};
use bursa_protocol::{CancelledRun, NodeId, Scope, ShardId, TokenInfo};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use futures::future::try_join_all;
use serde_json::{Value, json};

use crate::account_argument::AccountArgument;
use crate::cancelled_runs::{create_runs_json, format_runs};
use crate::context::{ClientOptions, Context};
use crate::exit::{Exit, NotFound};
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
    /// Create a token and print it. It cannot be shown again
    Create {
        /// The token's name: 1 to 64 letters, digits, dots, hyphens or underscores
        name: String,
        /// What the token may do. `admin` includes every scope, `transfer` includes `read`, and `read`
        /// includes `metrics`
        #[arg(long, default_value = "read", value_parser = create_scope_parser())]
        scope: Scope,
        /// Limit the token to these accounts: it may debit, read or mint to no others
        #[arg(long = "account", value_name = "ACCOUNT", num_args = 1..)]
        accounts: Vec<AccountArgument>,
    },
    /// List the names and scopes of all tokens
    List,
    /// Revoke a token, and wait until every shard has confirmed that. For an `admin` or `metrics`
    /// token, also wait for every node. Safe to repeat
    Revoke {
        /// The token's name: 1 to 64 letters, digits, dots, hyphens or underscores
        name: String,
    },
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let context = arguments.client.connect().await?;
    match arguments.action {
        Action::Create { name, scope, accounts } => {
            let client = &context.client;
            let ids =
                try_join_all(accounts.iter().map(|account| account.resolve_id(client))).await?;
            let token = match ids.is_empty() {
                true => client.create_token(&name, scope).await?,
                false => client.create_account_token(&name, scope, ids).await?,
            };
            print_created_token(&context, &name, scope, token)?;
        }
        Action::List => {
            let tokens = context.client.list_tokens().await?;
            let json = json!({"tokens": Vec::from_iter(tokens.iter().map(describe_token))});
            let create_row = |token: &TokenInfo| {
                let accounts = token.accounts.as_deref().map_or("all".into(), join_numbers);
                [token.name.clone(), token.scope.to_string(), accounts]
            };
            context.print_result(&json, || {
                format_table(["name", "scope", "accounts"], tokens.iter().map(create_row))
            })?;
        }
        Action::Revoke { name } => {
            let (pending_shards, pending_nodes) = match context.client.revoke_token(&name).await? {
                Revocation::NotFound => return Err(NotFound(format!("token {name:?}")).into()),
                Revocation::NotRecorded => {
                    let json = json!({"name": name, "revoked": false, "recorded": false});
                    context.print_result(&json, || {
                        format!(
                            "shard 0 gave no answer, so the revocation of token {name:?} is not \
                             recorded, and the token stays valid.\nRepeat the command."
                        )
                    })?;
                    return Ok(Exit::RetryLater);
                }
                Revocation::Complete => Default::default(),
                Revocation::Pending { shards, nodes } => (shards, nodes),
            };
            let is_complete = pending_shards.is_empty() && pending_nodes.is_empty();
            let cancelled = list_cancelled_runs(&context, &pending_shards).await;
            let json = json!({
                "name": name,
                "revoked": is_complete,
                "recorded": true,
                "pending_shards": pending_shards,
                "pending_nodes": pending_nodes,
                "cancelled_batches": cancelled.as_deref().ok().map(create_runs_json),
            });
            let summary = match is_complete {
                true => format!("revoked token {name:?}"),
                false => describe_pending_revocation(&name, &pending_shards, &pending_nodes),
            };
            context.print_result(&json, || match cancelled.as_deref() {
                Ok([]) => summary,
                Ok(runs) => format!(
                    "{summary}\nThese payrolls are cancelled, because their token is revoked. If one \
                     is meant, its payer must commit or run it again.\n{}",
                    format_runs(runs)
                ),
                Err(error) => format!("{summary}\nThe payrolls that this has cancelled are not listed: {error}"),
            })?;
            return Ok(if is_complete { Exit::Done } else { Exit::Unknown });
        }
    }
    Ok(Exit::Done)
}

/// Omits `pending_shards`, which may not answer.
async fn list_cancelled_runs(
    context: &Context,
    pending_shards: &[ShardId],
) -> Result<Vec<CancelledRun>, ClientError> {
    let shards = (0..context.client.get_shard_count()).filter(|it| !pending_shards.contains(it));
    Ok(try_join_all(shards.map(|shard| context.client.list_revocation_cancels(shard)))
        .await?
        .concat())
}

pub fn print_created_token(
    context: &Context,
    name: &str,
    scope: Scope,
    token: String,
) -> anyhow::Result<()> {
    Ok(context.print_result(&json!({"name": name, "scope": scope, "token": token}), || token)?)
}

fn describe_pending_revocation(name: &str, shards: &[ShardId], nodes: &[NodeId]) -> String {
    let mut text = String::new();
    if !shards.is_empty() {
        text += &format!(
            "these shards have not confirmed the revocation of token {name:?}: {}\n\
             Each commits it once it has a leader.\n",
            join_numbers(shards)
        );
    }
    if !nodes.is_empty() {
        text += &format!(
            "these nodes have not confirmed the revocation of token {name:?}: {}\n\
             Each can show it its status and metrics until you reconnect or remove that node.\n",
            join_numbers(nodes)
        );
    }
    text + "Repeat the command to check."
}

fn describe_token(token: &TokenInfo) -> Value {
    let mut json = json!({"name": token.name, "scope": token.scope});
    if let Some(accounts) = &token.accounts {
        json["accounts"] = json!(accounts);
    }
    json
}

fn join_numbers<T: ToString>(numbers: &[T]) -> String {
    Vec::from_iter(numbers.iter().map(T::to_string)).join(", ")
}

fn create_scope_parser() -> impl TypedValueParser<Value = Scope> {
    PossibleValuesParser::new(Scope::ALL.map(Scope::get_name)).try_map(|text| {
        Scope::ALL.into_iter().find(|scope| scope.get_name() == text).ok_or("unknown scope")
    })
}
