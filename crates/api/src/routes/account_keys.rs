//! Creating and finding accounts by the caller's own keys.

use axum::http::StatusCode;
use bursa_client::{Client, ClientError};
use bursa_protocol::{
    AccountGroup, AccountKey, AccountStatus, CreatedAccount, EXTERNAL_ID_BYTES_MAX, NewAccount,
    ShardId,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::accounts::{AccountView, KeyView, create_account_views};
use super::assets::resolve_asset;
use crate::Problem;
use crate::auth::{ReadAccess, TransferAccess};
use crate::budget::create_body_client;
use crate::extract::{Json, Query};
use crate::json::Batch;
use crate::schemas::AccountStatusName;

pub(super) const LOOKUP_PATH: &str = "/v1/accounts/lookup";

/// The caller's own key for an account or a group: 1 to 128 bytes of UTF-8.
#[derive(Deserialize, ToSchema)]
#[serde(try_from = "String")]
#[schema(min_length = 1, max_length = 128)]
struct ExternalId(String);

impl TryFrom<String> for ExternalId {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match text.len() {
            1..=EXTERNAL_ID_BYTES_MAX => Ok(Self(text)),
            length => Err(format!("has {length} bytes, expected 1 to {EXTERNAL_ID_BYTES_MAX}")),
        }
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = AccountKey)]
pub(super) struct AccountInput {
    /// Unique within its group.
    external_id: ExternalId,
    /// One customer's accounts, which share a shard. Defaults to `external_id`.
    group: Option<ExternalId>,
    /// In place of `group`: makes it a house account of this shard.
    shard: Option<ShardId>,
    /// An asset's code. Defaults to the first asset.
    asset: Option<String>,
}

/// Has one of its fields.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct NewAccounts {
    /// Short for `accounts` that have only `external_id`.
    #[schema(value_type = Option<Vec<ExternalId>>, max_items = 16384)]
    external_ids: Option<Batch<ExternalId>>,
    #[schema(value_type = Option<Vec<AccountInput>>, max_items = 16384)]
    accounts: Option<Batch<AccountInput>>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct AccountKeys {
    #[schema(value_type = Vec<ExternalId>, max_items = 16384)]
    external_ids: Batch<ExternalId>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct KeyQuery {
    /// Without it, the answer lists the accounts of `group` or `shard`.
    external_id: Option<ExternalId>,
    /// Defaults to `external_id`.
    group: Option<ExternalId>,
    /// In place of `group`: the house accounts of this shard.
    shard: Option<ShardId>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = CreatedAccount)]
pub(super) struct CreatedView {
    id: u64,
    external_id: String,
    #[serde(flatten)]
    #[schema(inline)]
    key: KeyView,
    /// The key already had this account.
    replayed: bool,
    /// A key stays with its account, also once that is closed.
    #[schema(value_type = AccountStatusName)]
    status: AccountStatus,
}

#[derive(Serialize, ToSchema)]
pub(super) struct CreatedAccounts {
    /// One per key, in request order.
    accounts: Vec<CreatedView>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct FoundAccounts {
    /// One per external id, in request order; null where it has no account.
    accounts: Vec<Option<AccountView>>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct GroupAccounts {
    /// By ascending external id.
    accounts: Vec<AccountView>,
}

#[derive(Serialize, ToSchema)]
#[serde(untagged)]
pub(super) enum AccountOrGroup {
    Account(AccountView),
    Group(GroupAccounts),
}

fn parse_group(
    client: &Client,
    group: Option<ExternalId>,
    shard: Option<ShardId>,
) -> Result<Option<AccountGroup>, Problem> {
    match (group, shard, client.get_shard_count()) {
        (Some(_), Some(_), _) => Err(Problem::invalid("shard", "cannot be given with group")),
        (_, Some(shard), count) if shard >= count => {
            Err(Problem::invalid("shard", format!("{shard} is not below {count}")))
        }
        (group, ..) => {
            Ok(group.map(|name| AccountGroup::Named(name.0)).or(shard.map(AccountGroup::House)))
        }
    }
}

impl AccountInput {
    async fn resolve(self, client: &Client) -> Result<NewAccount, Problem> {
        let group = parse_group(client, self.group, self.shard)?;
        let asset = resolve_asset(client, self.asset.as_deref()).await?;
        Ok(NewAccount { key: AccountKey { group, external_id: self.external_id.0 }, asset })
    }
}

/// Create an account, or return the one that has this key and this asset
#[utoipa::path(post, path = "/v1/accounts", tag = "accounts", security(("token" = ["transfer"])),
    request_body = AccountInput,
    responses((status = OK, description = "The new or existing account.", body = CreatedView)))]
pub(super) async fn create_account(
    access: TransferAccess,
    Json(input, _reservation): Json<AccountInput>,
) -> Result<axum::Json<CreatedView>, Problem> {
    let accounts = vec![input.resolve(&access.client).await?];
    let get_field = |_| "asset".into();
    Ok(axum::Json(create_missing_accounts(&access.client, accounts, get_field).await?.remove(0)))
}

/// Create many accounts
#[utoipa::path(post, path = "/v1/accounts/bulk", tag = "accounts", security(("token" = ["transfer"])),
    request_body = NewAccounts,
    responses((status = OK, description = "The new or existing accounts.", body = CreatedAccounts)))]
pub(super) async fn create_accounts(
    access: TransferAccess,
    Json(body, reservation): Json<NewAccounts>,
) -> Result<axum::Json<CreatedAccounts>, Problem> {
    let create_input =
        |external_id| AccountInput { external_id, group: None, shard: None, asset: None };
    let (list, inputs) = match (body.external_ids, body.accounts) {
        (Some(ids), None) => ("external_ids", ids.0.into_iter().map(create_input).collect()),
        (None, Some(inputs)) => ("accounts", inputs.0),
        _ => return Err(Problem::invalid("external_ids", "expected either it or accounts")),
    };
    let client = &create_body_client(&access.client, &reservation);
    let mut accounts = Vec::with_capacity(inputs.len());
    let get_field = |index| format!("{list}[{index}]");
    for (index, input) in inputs.into_iter().enumerate() {
        accounts.push(input.resolve(client).await.map_err(|it| it.nest_field(&get_field(index)))?);
    }
    let accounts = create_missing_accounts(client, accounts, get_field).await?;
    Ok(axum::Json(CreatedAccounts { accounts }))
}

/// `get_field` names the asset of the account at an index.
async fn create_missing_accounts(
    client: &Client,
    accounts: Vec<NewAccount>,
    get_field: impl Fn(usize) -> String,
) -> Result<Vec<CreatedView>, Problem> {
    let created = client.open_accounts(accounts.clone()).await.map_err(|error| match error {
        ClientError::AssetConflict { index, .. } => {
            Problem::for_field(StatusCode::CONFLICT, get_field(index), error)
        }
        error => error.into(),
    })?;
    let assets = client.get_assets();
    let create_view = |(created, NewAccount { key, .. })| {
        let CreatedAccount { id, replayed, status } = created;
        let key_view = KeyView::new(&assets, id, Some(key.get_group()));
        CreatedView { id, external_id: key.external_id, key: key_view, replayed, status }
    };
    Ok(created.into_iter().zip(accounts).map(create_view).collect())
}

/// Find an account by its key, or list the accounts of a group
#[utoipa::path(get, path = "/v1/accounts", tag = "accounts", security(("token" = ["read"])),
    params(KeyQuery),
    responses((status = OK, description = "The account, or without `external_id` the accounts.",
        body = AccountOrGroup)))]
pub(super) async fn find_account(
    access: ReadAccess,
    Query(KeyQuery { external_id, group, shard }): Query<KeyQuery>,
) -> Result<axum::Json<AccountOrGroup>, Problem> {
    let client = &access.client;
    Ok(axum::Json(match (external_id, parse_group(client, group, shard)?) {
        (Some(ExternalId(external_id)), group) => {
            let account = client.find_account(AccountKey { group, external_id }).await?;
            let account =
                account.ok_or_else(|| Problem::not_found("external_id", "no account has it"))?;
            AccountOrGroup::Account(AccountView::load(client, account).await?)
        }
        (None, Some(group)) => {
            let accounts = client.get_group(group).await?.into_iter().map(Some).collect();
            let accounts = create_account_views(client, accounts).await?.flatten().collect();
            AccountOrGroup::Group(GroupAccounts { accounts })
        }
        (None, None) => {
            return Err(Problem::invalid("external_id", "is required without group or shard"));
        }
    }))
}

/// Find many accounts that are in the groups of their own external ids
#[utoipa::path(post, path = LOOKUP_PATH, tag = "accounts", security(("token" = ["read"])),
    request_body = AccountKeys,
    responses((status = OK, description = "The accounts that exist.", body = FoundAccounts)))]
pub(super) async fn find_accounts(
    access: ReadAccess,
    Json(keys, reservation): Json<AccountKeys>,
) -> Result<axum::Json<FoundAccounts>, Problem> {
    let external_ids = keys.external_ids.0.into_iter().map(|id| id.0).collect();
    let client = create_body_client(&access.client, &reservation);
    let accounts = client.find_accounts(external_ids).await?;
    let accounts = create_account_views(&client, accounts).await?.collect();
    Ok(axum::Json(FoundAccounts { accounts }))
}
