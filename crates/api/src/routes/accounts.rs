//! Creating, reading and freezing accounts.

use bursa_client::{Client, Timestamp, format_time};
use bursa_protocol::{
    Account, AccountId, AccountStatus, CreatedAccount, EXTERNAL_ID_BYTES_MAX, format_account,
    get_account_name,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::statements::require_statement;
use super::transfers::validate_ordinary_account;
use crate::Problem;
use crate::account_input::AccountParameter;
use crate::auth::{AdminAccess, ReadAccess, TransferAccess};
use crate::extract::{Json, Path, Query};
use crate::json::{Batch, Decimal};
use crate::schemas::{AccountStatusName, AnyAccount, OrdinaryAccount};

/// The caller's own key for an account: 1 to 128 bytes of UTF-8.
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

#[derive(Deserialize, IntoParams, ToSchema)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct AccountKey {
    external_id: ExternalId,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct AccountKeys {
    #[schema(value_type = Vec<ExternalId>, max_items = 16384)]
    external_ids: Batch<ExternalId>,
}

impl AccountKeys {
    fn into_strings(self) -> Vec<String> {
        self.external_ids.0.into_iter().map(|id| id.0).collect()
    }
}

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
    /// The sum of the account's open holds.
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
    /// The shard's height when the account was read.
    height: u64,
}

impl From<Account> for AccountView {
    fn from(account: Account) -> Self {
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
        Self {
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
            height,
        }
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

#[derive(Serialize, ToSchema)]
#[schema(as = CreatedAccount)]
pub(super) struct CreatedView {
    id: u64,
    external_id: String,
    /// The external id already had this account.
    replayed: bool,
    /// An external id stays with its account, also once that is closed.
    #[schema(value_type = AccountStatusName)]
    status: AccountStatus,
}

#[derive(Serialize, ToSchema)]
pub(super) struct CreatedAccounts {
    /// One per external id, in request order.
    accounts: Vec<CreatedView>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct FoundAccounts {
    /// One per external id, in request order; null where it has no account.
    accounts: Vec<Option<AccountView>>,
}

pub(super) fn require_account<T>(id: AccountId, found: Option<T>) -> Result<T, Problem> {
    found.ok_or_else(|| {
        Problem::not_found("id", format!("account {} does not exist", format_account(id)))
    })
}

/// Create an account, or return the one that has this external id
#[utoipa::path(post, path = "/v1/accounts", tag = "accounts", security(("token" = ["transfer"])),
    request_body = AccountKey,
    responses((status = OK, description = "The new or existing account.", body = CreatedView)))]
pub(super) async fn create_account(
    access: TransferAccess,
    Json(key, _reservation): Json<AccountKey>,
) -> Result<axum::Json<CreatedView>, Problem> {
    Ok(axum::Json(
        create_missing_accounts(&access.client, vec![key.external_id.0]).await?.remove(0),
    ))
}

/// Create many accounts
#[utoipa::path(post, path = "/v1/accounts/bulk", tag = "accounts", security(("token" = ["transfer"])),
    request_body = AccountKeys,
    responses((status = OK, description = "The new or existing accounts.", body = CreatedAccounts)))]
pub(super) async fn create_accounts(
    access: TransferAccess,
    Json(keys, _reservation): Json<AccountKeys>,
) -> Result<axum::Json<CreatedAccounts>, Problem> {
    let accounts = create_missing_accounts(&access.client, keys.into_strings()).await?;
    Ok(axum::Json(CreatedAccounts { accounts }))
}

async fn create_missing_accounts(
    client: &Client,
    external_ids: Vec<String>,
) -> Result<Vec<CreatedView>, Problem> {
    let accounts = client.create_accounts(external_ids.clone()).await?;
    let create_view = |(CreatedAccount { id, replayed, status }, external_id)| CreatedView {
        id,
        external_id,
        replayed,
        status,
    };
    Ok(accounts.into_iter().zip(external_ids).map(create_view).collect())
}

/// Find an account by its external id
#[utoipa::path(get, path = "/v1/accounts", tag = "accounts", security(("token" = ["read"])),
    params(AccountKey),
    responses((status = OK, description = "The account.", body = AccountView)))]
pub(super) async fn find_account(
    access: ReadAccess,
    Query(key): Query<AccountKey>,
) -> Result<axum::Json<AccountView>, Problem> {
    let account = access.client.find_accounts(vec![key.external_id.0]).await?.remove(0);
    let account = account.ok_or_else(|| Problem::not_found("external_id", "no account has it"))?;
    Ok(axum::Json(account.into()))
}

/// Find many accounts by their external ids
#[utoipa::path(post, path = "/v1/accounts/lookup", tag = "accounts", security(("token" = ["read"])),
    request_body = AccountKeys,
    responses((status = OK, description = "The accounts that exist.", body = FoundAccounts)))]
pub(super) async fn find_accounts(
    access: ReadAccess,
    Json(keys, _reservation): Json<AccountKeys>,
) -> Result<axum::Json<FoundAccounts>, Problem> {
    let accounts = access.client.find_accounts(keys.into_strings()).await?;
    let accounts = accounts.into_iter().map(|account| account.map(AccountView::from)).collect();
    Ok(axum::Json(FoundAccounts { accounts }))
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
) -> Result<axum::Json<AccountState>, Problem> {
    let Some(unix_ms) = as_of.map(Timestamp::floor_to_unix_ms) else {
        let account = require_account(id, access.client.get_account(id).await?)?;
        return Ok(axum::Json(AccountState::Current(account.into())));
    };
    require_statement(id)?;
    let balance = Box::pin(access.client.get_balance_as_of(id, unix_ms)).await;
    let balance = balance.map_err(|error| Problem::from_client_error("as_of", error))?;
    Ok(axum::Json(AccountState::Past(PastBalance {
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

async fn set_frozen(
    client: &Client,
    id: AccountId,
    frozen: bool,
    freeze_version: Option<u64>,
) -> Result<axum::Json<AccountView>, Problem> {
    let id = validate_ordinary_account("id", id)?;
    let account = match freeze_version {
        Some(version) => client.set_frozen_at_version(id, frozen, version).await?,
        None => client.set_frozen(id, frozen).await?,
    };
    Ok(axum::Json(require_account(id, account)?.into()))
}
