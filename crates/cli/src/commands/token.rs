use bursa_protocol::Scope;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde_json::json;

use crate::context::ClientOptions;
use crate::exit::{Exit, NotFound};
use crate::table::format_table;

/// Indexed by `Scope`.
const SCOPES: [(&str, Scope); 3] =
    [("read", Scope::Read), ("transfer", Scope::Transfer), ("admin", Scope::Admin)];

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
        name: String,
        /// What the token may do. Each scope includes those before it
        #[arg(long, default_value = "read", value_parser = create_scope_parser())]
        scope: Scope,
    },
    /// List the names and scopes of all tokens
    List,
    /// Revoke a token
    Revoke { name: String },
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let context = arguments.client.connect().await?;
    match arguments.action {
        Action::Create { name, scope } => {
            let token = context.client.create_token(&name, scope).await?;
            context
                .print_result(&json!({"name": name, "scope": scope, "token": token}), || token)?;
        }
        Action::List => {
            let map = context.client.fetch_map().await?;
            let tokens = map.tokens.iter();
            let items =
                tokens.clone().map(|token| json!({"name": token.name, "scope": token.scope}));
            let rows =
                tokens.map(|token| [token.name.clone(), SCOPES[token.scope as usize].0.into()]);
            let json = json!({"tokens": Vec::from_iter(items)});
            context.print_result(&json, || format_table(["name", "scope"], rows))?;
        }
        Action::Revoke { name } => {
            if !context.client.revoke_token(&name).await? {
                return Err(NotFound(format!("token {name:?}")).into());
            }
            let json = json!({"name": name, "revoked": true});
            context.print_result(&json, || format!("revoked token {name:?}"))?;
        }
    }
    Ok(Exit::Done)
}

fn create_scope_parser() -> impl TypedValueParser<Value = Scope> {
    PossibleValuesParser::new(SCOPES.map(|(name, _)| name)).try_map(|text| {
        SCOPES
            .iter()
            .find(|(name, _)| *name == text)
            .map(|&(_, scope)| scope)
            .ok_or("unknown scope")
    })
}
