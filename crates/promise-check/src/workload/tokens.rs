//! Clients that create, use and revoke tokens.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rand::Rng;
use rand::seq::IndexedRandom;
use serde::Deserialize;
use serde_json::{Value, json};
use ureq::http::Method;
use uuid::Uuid;

use super::{Client, HIGH_MAX_FEE, generate_id};
use crate::http::{ApiRequest, RequestError};
use crate::record::{Account, AccountId, Call, Outcome, Transfer};
use crate::session::TransferResults;

/// A token stays valid until this many newer ones exist, so a node that is down has usually seen it.
const VALID_TOKEN_COUNT: usize = 4;
const REVOKED_TOKEN_COUNT: usize = 4;

/// A token for one account.
pub struct Token {
    name: Uuid,
    secret: String,
    account: AccountId,
    may_transfer: bool,
    is_revoked: AtomicBool,
}

#[derive(Deserialize)]
struct CreatedToken {
    token: String,
}

impl Client<'_, '_> {
    pub(super) fn rotate_tokens(&mut self) {
        let mut tokens = self.list_tokens();
        tokens.retain(|token| !token.is_revoked.load(Ordering::SeqCst));
        if tokens.len() > VALID_TOKEN_COUNT {
            self.revoke_token(&tokens[0]);
        } else if let Some(token) = self.create_token() {
            let mut tokens = self.workload.tokens.lock().expect("no client panics");
            tokens.push(token.into());
            if tokens.len() > VALID_TOKEN_COUNT + REVOKED_TOKEN_COUNT {
                tokens.remove(0);
            }
        }
    }

    fn create_token(&mut self) -> Option<Token> {
        let (name, account) = (generate_id(), self.draw_account());
        let may_transfer = self.rng.random_bool(0.8);
        let scope = if may_transfer { "transfer" } else { "read" };
        let body = json!({ "name": name, "scope": scope, "accounts": [account] }).to_string();
        let CreatedToken { token: secret } = self.session.request("/v1/tokens", Some(&body))?;
        Some(Token { name, secret, account, may_transfer, is_revoked: false.into() })
    }

    fn revoke_token(&mut self, token: &Token) {
        let (start, path) = (self.session.get_time(), format!("/v1/tokens/{}", token.name));
        let request = ApiRequest { method: Method::DELETE, ..ApiRequest::new(&path, None) };
        // A 404 means that an earlier attempt has completed the revocation.
        if self.session.request_optional::<()>(request).is_some() {
            self.session.record_calls(start, [Call::RevokeToken { token: token.name }]);
            token.is_revoked.store(true, Ordering::SeqCst);
        }
    }

    pub(super) fn use_token(&mut self) {
        let Some(token) = self.list_tokens().choose(&mut self.rng).cloned() else { return };
        let account = if self.rng.random_bool(0.8) { token.account } else { self.draw_account() };
        let is_write: bool = self.rng.random();
        let is_in_scope = account == token.account && (token.may_transfer || !is_write);
        let may_land = is_in_scope && !token.is_revoked.load(Ordering::SeqCst);
        let start = self.session.get_time();
        let reply = if account != token.account && self.rng.random() {
            self.call_wallet_route(&token, account, is_write)
        } else if is_write {
            self.send_with_token(&token, account, may_land)
        } else {
            self.read_with_token(&token, account)
        };
        let is_accepted = match reply {
            Ok(()) => true,
            Err(RequestError::Denied) => false,
            Err(error) => return self.session.record_error("a request with a token", &error),
        };
        let call = Call::UseToken { token: token.name, is_write, is_in_scope, is_accepted };
        self.session.record_calls(start, [call]);
    }

    /// An attempt that must not land, or that was denied, is not recorded as a send.
    fn send_with_token(
        &mut self,
        token: &Token,
        from: AccountId,
        may_land: bool,
    ) -> Result<(), RequestError> {
        let to = self.draw_account();
        let transfer = Transfer { id: generate_id(), from, to, amount: 1, max_fee: HIGH_MAX_FEE };
        let (start, body) =
            (self.session.get_time(), json!({ "transfers": [transfer] }).to_string());
        let request = ApiRequest::new("/v1/transfers", Some(&body));
        let reply = (self
            .session
            .send_request(ApiRequest { token: Some(&token.secret), ..request }))
        .map(|TransferResults { results }| results.first().map(|result| result.get_outcome()));
        let outcome = reply.as_ref().ok().copied().flatten().unwrap_or(Outcome::Unknown);
        if may_land && !matches!(reply, Err(RequestError::Denied)) {
            self.session.record_calls(start, [Call::Send { transfer, outcome }]);
        }
        reply?;
        outcome.is_final().then_some(()).ok_or(RequestError::Unavailable)
    }

    fn read_with_token(&self, token: &Token, account: AccountId) -> Result<(), RequestError> {
        let path = format!("/v1/accounts/{account}");
        let request = ApiRequest { token: Some(&token.secret), ..ApiRequest::new(&path, None) };
        self.session.send_request::<Account>(request).map(drop)
    }

    /// Calls a wallet route for `account`, which is outside the token's scope.
    fn call_wallet_route(
        &mut self,
        token: &Token,
        account: AccountId,
        is_write: bool,
    ) -> Result<(), RequestError> {
        let (id, to, prefix) = (generate_id(), token.account, format!("/v1/accounts/{account}"));
        let hold = json!({ "id": id, "from": account, "to": to, "amount": 1, "expires_in_ms": 1 });
        let refund = json!({ "id": id, "from": account, "to": to, "amount": 1, "refund_of": id });
        let split = json!({ "id": id, "from": account, "legs": [{ "to": to, "amount": 1 }] });
        let writes = [
            ("/v1/holds".into(), json!({ "holds": [hold] })),
            ("/v1/transfers".into(), json!({ "transfers": [refund] })),
            ("/v1/transfers".into(), json!({ "transfers": [split] })),
            (format!("{prefix}/holds/{id}/capture"), json!({})),
            (format!("{prefix}/holds/{id}/void"), json!({})),
            (format!("{prefix}/close"), json!({ "sweep_to": to })),
        ];
        let reads = [
            "/v1/events".into(),
            format!("{prefix}?as_of=2020-01-01T00:00:00Z"),
            format!("{prefix}/statement?order=desc&from=2020-01-01T00:00:00Z"),
            format!("{prefix}/holds/{id}"),
            format!("{prefix}/closure"),
        ];
        let (path, body) = if is_write {
            let (path, body) = writes.choose(&mut self.rng).expect("not empty");
            (path, Some(body.to_string()))
        } else {
            (reads.choose(&mut self.rng).expect("not empty"), None)
        };
        let request = ApiRequest::new(path, body.as_deref());
        let reply: Value =
            self.session.send_request(ApiRequest { token: Some(&token.secret), ..request })?;
        // The node got no answer from the shard, which is what checks the token.
        let result = reply.pointer("/results/0").unwrap_or(&reply);
        if result["status"] == "unknown" { Err(RequestError::Unavailable) } else { Ok(()) }
    }

    fn list_tokens(&self) -> Vec<Arc<Token>> {
        self.workload.tokens.lock().expect("no client panics").clone()
    }
}
