//! Which accounts cause the load.

use axum::Json;
use axum::extract::State;
use bursa_client::{HotAccount, HotAccounts};
use bursa_protocol::{Scope, get_account_name};
use serde::Serialize;
use utoipa::ToSchema;

use crate::auth::ReadAccess;
use crate::{Gateway, Problem};

#[derive(Serialize, ToSchema)]
pub(super) struct HotShards {
    /// The 64 busiest, busiest first, without those that are idle or did not answer.
    shards: Vec<HotShard>,
}

/// Each list has up to three accounts, heaviest first.
#[derive(Serialize, ToSchema)]
struct HotShard {
    shard: u32,
    /// By their transfers, including rejected ones.
    payers: Vec<HotAccountView>,
    payees: Vec<HotAccountView>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = HotAccount)]
struct HotAccountView {
    account: u64,
    /// The name of `account`, if it is a system account.
    #[serde(skip_serializing_if = "Option::is_none")]
    name: Option<String>,
    transfers_per_second: f64,
    /// Of the shard's debits or credits, from 0 to 1.
    share: f64,
}

fn create_views(accounts: &[HotAccount]) -> Vec<HotAccountView> {
    let create_view = |&HotAccount { account, transfers_per_second, share }| HotAccountView {
        account,
        name: get_account_name(account),
        transfers_per_second: transfers_per_second.round(),
        share: (share * 1000.0).round() / 1000.0,
    };
    accounts.iter().map(create_view).collect()
}

/// Estimate the heaviest payers and payees of the busiest shards
///
/// From a sample of about the last 3 s of events, which all callers share for 4 s.
#[utoipa::path(get, path = "/v1/hot-accounts", tag = "cluster", security(("token" = ["read"])),
    responses((status = OK, description = "The latest sample.", body = HotShards)))]
pub(super) async fn get_hot_accounts(
    access: ReadAccess,
    State(gateway): State<Gateway>,
) -> Result<Json<HotShards>, Problem> {
    let token = access.get_token();
    token.require_whole_cluster(Scope::Read)?;
    gateway.token_lease.check_token(token)?;
    // The node has read the sample with its own identity.
    let sample = gateway.monitor.get_hot_accounts().await;
    access.client.confirm_token(sample.iter().map(|it| it.shard)).await?;
    let create_view = |HotAccounts { shard, payers, payees }: &HotAccounts| HotShard {
        shard: *shard,
        payers: create_views(payers),
        payees: create_views(payees),
    };
    Ok(Json(HotShards { shards: sample.iter().map(create_view).collect() }))
}
