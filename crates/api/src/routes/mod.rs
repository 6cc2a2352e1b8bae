//! The handlers, with their request and response types.

mod account_keys;
mod accounts;
mod assets;
mod closures;
mod cluster;
mod direct;
mod early_results;
pub(crate) mod events;
mod feed;
mod holds;
mod hot_accounts;
mod limits;
mod payrolls;
mod seizures;
mod service;
mod shards;
mod statements;
mod supply;
mod tokens;
mod transactions;
mod transfers;

use axum::extract::Request;
use axum::http::Method;
use bursa_client::Client;
use bursa_protocol::wire::UPGRADE_PATH;
use bursa_protocol::{PAGE_LENGTH_MAX, ShardId};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub(crate) use self::direct::{DirectRoute, refuse_read};
pub use self::events::{EventId, EventKind};
pub use self::feed::{FeedEvent, FeedView, create_feed_events};
pub(crate) use self::transfers::validate_ordinary_account;
use crate::{Gateway, Problem};

const DEFAULT_PAGE_LENGTH: u32 = 1000;

pub(crate) fn create_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new()
        .routes(routes!(transfers::submit_transfers))
        .routes(routes!(transactions::submit_transactions))
        .routes(routes!(transfers::get_transfer))
        .routes(routes!(transfers::cancel_transfer))
        .routes(routes!(transfers::trace_transfer))
        .routes(routes!(transfers::get_quote))
        .routes(routes!(holds::create_holds))
        .routes(routes!(holds::capture_holds))
        .routes(routes!(holds::void_holds))
        .routes(routes!(holds::capture_hold))
        .routes(routes!(holds::void_hold))
        .routes(routes!(holds::get_hold))
        .routes(routes!(holds::list_holds))
        .merge(payrolls::create_routes())
        .routes(routes!(account_keys::create_account, account_keys::find_account))
        .routes(routes!(account_keys::create_accounts))
        .routes(routes!(account_keys::find_accounts))
        .routes(routes!(accounts::get_account))
        .routes(routes!(accounts::freeze_account))
        .routes(routes!(accounts::unfreeze_account))
        .routes(routes!(limits::get_limits, limits::set_limits))
        .routes(routes!(seizures::seize_money))
        .routes(routes!(closures::close_account))
        .routes(routes!(closures::get_closure))
        .routes(routes!(statements::get_statement))
        .routes(routes!(statements::export_statement))
        .routes(routes!(assets::create_asset, assets::list_assets))
        .routes(routes!(supply::mint_money))
        .routes(routes!(supply::burn_money))
        .routes(routes!(supply::collect_fees))
        .routes(routes!(supply::run_audit))
        .routes(routes!(shards::get_shard))
        .routes(routes!(shards::get_queues))
        .routes(routes!(shards::get_blocks))
        .routes(routes!(events::get_events))
        .routes(routes!(feed::get_feed))
        .routes(routes!(tokens::list_tokens, tokens::create_token))
        .routes(routes!(tokens::revoke_token))
        .routes(routes!(cluster::get_cluster))
        .routes(routes!(cluster::get_status))
        .routes(routes!(hot_accounts::get_hot_accounts))
        .routes(routes!(service::check_health))
        .routes(routes!(service::check_readiness))
        .routes(routes!(service::get_metrics))
        .routes(routes!(service::get_openapi))
}

/// Whether `request` only reads, and so can be shed. The probes and the metrics are never shed.
pub(crate) fn is_sheddable_read(request: &Request) -> bool {
    let path = request.uri().path();
    match *request.method() {
        Method::GET | Method::HEAD => path.starts_with("/v1/") && path != UPGRADE_PATH,
        _ => path == account_keys::LOOKUP_PATH,
    }
}

fn validate_shard(client: &Client, field: &str, shard: ShardId) -> Result<ShardId, Problem> {
    match client.get_shard_count() {
        count if shard < count => Ok(shard),
        count => Err(Problem::not_found(field, format!("shard {shard} is not below {count}"))),
    }
}

fn validate_limit(limit: Option<u32>) -> Result<u32, Problem> {
    match limit.unwrap_or(DEFAULT_PAGE_LENGTH) {
        limit @ 1..=PAGE_LENGTH_MAX => Ok(limit),
        limit => {
            Err(Problem::invalid("limit", format!("{limit} is not from 1 to {PAGE_LENGTH_MAX}")))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exactly_the_routes_that_read_with_a_token_can_be_shed() {
        let document = crate::openapi::complete_document(create_routes().into_openapi());
        for (path, operations) in document["paths"].as_object().unwrap() {
            for (method, operation) in operations.as_object().unwrap() {
                let is_read = method == "get" || operation["security"][0]["token"][0] == "read";
                let is_probe =
                    ["/healthz", "/readyz", "/metrics", "/openapi.json"].contains(&&**path);
                let request = Request::builder()
                    .method(&*method.to_uppercase())
                    .uri(path.replace(['{', '}'], ""));
                let request = request.body(Default::default()).unwrap();
                assert_eq!(is_sheddable_read(&request), is_read && !is_probe, "{method} {path}");
            }
        }
    }
}
