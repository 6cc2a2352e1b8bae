//! Reading and freezing accounts.

use bursa_client::{Client, Timestamp, format_time};
use bursa_protocol::{
    Account, AccountGroup, AccountId, AccountStatus, Asset, format_account, get_account_name,
    get_asset,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::statements::require_statement;
use super::transfers::validate_ordinary_account;
use crate::Problem;
use crate::account_input::AccountParameter;
use crate::auth::{AdminAccess, ReadAccess};
use crate::extract::{Path, Query};
use crate::json::{Decimal, JsonResponse};
use crate::schemas::{AccountStatusName, AnyAccount, OrdinaryAccount};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct AccountPath {
    #[param(value_type = AnyAccount)]
    pub id: AccountParameter,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct OrdinaryAccountPath {
    #[param(value_type = OrdinaryAccount)]
    pub id: AccountParameter,
}

#[derive(Serialize, ToSchema)]
#[schema(as = Account)]
pub(super) struct AccountView {
    id: u64,
    /// The name of `id`, if it is a system account.
    #[serde(skip_serializing_if = "Option::is_none")]
    name: Option<String>,
    /// Includes `held`.
    balance: Decimal,
    /// The sum of the account's open holds and payroll reservations.
    held: Decimal,
    /// What the account owes the recovery account for shortfalls. Its next funds repay that.
    debt: Decimal,
    /// `balance` less `held` and `debt`, and at least 0: what transfers, fees and new holds may spend.
    available: Decimal,
    /// A frozen account cannot pay, but can be paid.
    frozen: bool,
    /// Changes with each freeze, unfreeze and recovery. Pass it to a freeze, an unfreeze or a close.
    freeze_version: u64,
    /// Only an open account can pay or be paid.
    #[schema(value_type = AccountStatusName)]
    status: AccountStatus,
    external_id: Option<String>,
    #[serde(flatten)]
    #[schema(inline)]
    key: KeyView,
    /// The shard's height when the account was read.
    height: u64,
}

#[derive(Serialize, ToSchema)]
pub(super) struct KeyView {
    /// The code of the account's asset.
    asset: String,
    /// Null for a house account, and for an account without an external id.
    group: Option<String>,
    /// It is a house account of its shard.
    house: bool,
}

impl KeyView {
    /// `assets` must have that of `account`.
    pub fn new(assets: &[Asset], account: AccountId, group: Option<AccountGroup<&str>>) -> Self {
        let asset = assets[usize::from(get_asset(account))].code.clone();
        match group {
            Some(AccountGroup::Named(name)) => {
                Self { asset, group: Some(name.into()), house: false }
            }
            _ => Self { asset, group: None, house: group.is_some() },
        }
    }
}

/// A shard has the system accounts of every possible asset, but those of no asset get no view.
pub(super) async fn create_account_views(
    client: &Client,
    accounts: Vec<Option<Account>>,
) -> Result<impl Iterator<Item = Option<AccountView>>, Problem> {
    let last_id = accounts.iter().flatten().map(|it| it.id).max_by_key(|&id| get_asset(id));
    let assets = client.load_assets(last_id).await?;
    Ok(accounts.into_iter().map(move |account| AccountView::new(&assets, account?)))
}

impl AccountView {
    pub async fn load(client: &Client, account: Account) -> Result<Self, Problem> {
        let (id, assets) = (account.id, client.load_assets([account.id]).await?);
        require_account(id, Self::new(&assets, account))
    }

    fn new(assets: &[Asset], account: Account) -> Option<Self> {
        assets.get(usize::from(get_asset(account.id)))?;
        let key = KeyView::new(assets, account.id, account.get_group());
        let available = account.get_available().into();
        let Account {
            id,
            balance,
            held,
            debt,
            frozen,
            freeze_version,
            status,
            external_id,
            height,
            ..
        } = account;
        Some(Self {
            id,
            name: get_account_name(id),
            balance: balance.into(),
            held: held.into(),
            debt: debt.into(),
            available,
            frozen,
            freeze_version,
            status,
            external_id,
            key,
            height,
        })
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct AccountQuery {
    /// Asks for only the balance after every line at or before this time, which must have passed.
    #[param(value_type = Option<String>, format = DateTime)]
    as_of: Option<Timestamp>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct FreezeQuery {
    /// The request changes the account only while it has this version, so a delayed copy is harmless.
    #[param(value_type = u64, required = true)]
    freeze_version: Option<u64>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct PastBalance {
    id: u64,
    /// The name of `id`, if it is a system account.
    #[serde(skip_serializing_if = "Option::is_none")]
    name: Option<String>,
    balance: Decimal,
    /// The requested time, in UTC and rounded down to milliseconds.
    as_of: String,
}

#[derive(Serialize, ToSchema)]
#[serde(untagged)]
pub(super) enum AccountState {
    Current(AccountView),
    Past(PastBalance),
}

pub(super) fn require_account<T>(id: AccountId, found: Option<T>) -> Result<T, Problem> {
    found.ok_or_else(|| {
        Problem::not_found("id", format!("account {} does not exist", format_account(id)))
    })
}

/// Get an account, or its balance at a past time
#[utoipa::path(get, path = "/v1/accounts/{id}", tag = "accounts", security(("token" = ["read"])),
    params(AccountPath, AccountQuery),
    responses((status = OK, description = "The account, or with `as_of` its balance.",
        body = AccountState)))]
pub(super) async fn get_account(
    access: ReadAccess,
    Path(AccountPath { id: AccountParameter(id) }): Path<AccountPath>,
    Query(AccountQuery { as_of }): Query<AccountQuery>,
) -> Result<JsonResponse<AccountState>, Problem> {
    let Some(unix_ms) = as_of.map(Timestamp::floor_to_unix_ms) else {
        let account = require_account(id, access.client.get_account(id).await?)?;
        return Ok(JsonResponse(AccountState::Current(
            AccountView::load(&access.client, account).await?,
        )));
    };
    require_statement(&access.client, id).await?;
    let balance = Box::pin(access.client.get_balance_as_of(id, unix_ms)).await;
    let balance = balance.map_err(|error| Problem::from_client_error("as_of", error))?;
    Ok(JsonResponse(AccountState::Past(PastBalance {
        id,
        name: get_account_name(id),
        balance: require_account(id, balance)?.into(),
        as_of: format_time(unix_ms),
    })))
}

/// Block debits from an account
#[utoipa::path(post, path = "/v1/accounts/{id}/freeze", tag = "accounts",
    security(("token" = ["admin"])), params(OrdinaryAccountPath, FreezeQuery),
    responses((status = OK, description = "The frozen account.", body = AccountView)))]
pub(super) async fn freeze_account(
    access: AdminAccess,
    Path(OrdinaryAccountPath { id }): Path<OrdinaryAccountPath>,
    Query(FreezeQuery { freeze_version }): Query<FreezeQuery>,
) -> Result<axum::Json<AccountView>, Problem> {
    set_frozen(&access.client, id.0, true, freeze_version).await
}

/// Allow debits from an account
#[utoipa::path(post, path = "/v1/accounts/{id}/unfreeze", tag = "accounts",
    security(("token" = ["admin"])), params(OrdinaryAccountPath, FreezeQuery),
    responses((status = OK, description = "The unfrozen account.", body = AccountView)))]
pub(super) async fn unfreeze_account(
    access: AdminAccess,
    Path(OrdinaryAccountPath { id }): Path<OrdinaryAccountPath>,
    Query(FreezeQuery { freeze_version }): Query<FreezeQuery>,
) -> Result<axum::Json<AccountView>, Problem> {
    set_frozen(&access.client, id.0, false, freeze_version).await
}

pub(super) async fn require_freeze_version(
    client: &Client,
    id: AccountId,
    freeze_version: Option<u64>,
) -> Result<u64, Problem> {
    let Some(version) = freeze_version else {
        let account = require_account(id, client.get_account(id).await?)?;
        return Err(Problem::for_missing_version("freeze_version", account.freeze_version));
    };
    Ok(version)
}

async fn set_frozen(
    client: &Client,
    id: AccountId,
    frozen: bool,
    freeze_version: Option<u64>,
) -> Result<axum::Json<AccountView>, Problem> {
    let id = validate_ordinary_account("id", id)?;
    let version = require_freeze_version(client, id, freeze_version).await?;
    let account = client.set_frozen_at_version(id, frozen, version).await?;
    Ok(axum::Json(AccountView::load(client, require_account(id, account)?).await?))
}
