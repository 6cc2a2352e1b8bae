//! The calls for assets and spending limits.

use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::{Value, json};
use ureq::http::Method;
use uuid::Uuid;

use super::{CreatedAccount, Session};
use crate::http::ApiRequest;
use crate::record::{AccountId, Amount, AssetId, Audit, Call, LimitPeriod};

#[derive(Deserialize)]
struct CreatedAsset {
    id: AssetId,
}

#[derive(Deserialize)]
struct AssetAudits {
    assets: Vec<Audit>,
}

impl Session<'_> {
    pub fn create_asset(&mut self, code: &str, fee_ceiling: Amount) -> Option<AssetId> {
        let body = json!({ "code": code, "decimals": 3, "fee_ceiling": fee_ceiling }).to_string();
        self.request("/v1/assets", Some(&body)).map(|CreatedAsset { id }| id)
    }

    /// `fields` has the other fields of the request.
    pub fn create_account_with(
        &mut self,
        external_id: Uuid,
        mut fields: Value,
    ) -> Option<AccountId> {
        fields["external_id"] = json!(external_id);
        let (start, body) = (self.get_time(), fields.to_string());
        let CreatedAccount { id: account } = self.request("/v1/accounts", Some(&body))?;
        self.record_calls(start, [Call::CreateAccount { external_id, account }]);
        Some(account)
    }

    /// Gives a new account its first limit. A rewind can have lost the account.
    pub fn set_limit(
        &mut self,
        account: AccountId,
        period: LimitPeriod,
        amount: Amount,
    ) -> Option<()> {
        let (start, path) = (self.get_time(), format!("/v1/accounts/{account}/limits"));
        let body = json!({ "debit_limits": [{ "amount": amount, "period": period }] }).to_string();
        let request = ApiRequest { method: Method::PUT, ..ApiRequest::new(&path, Some(&body)) };
        self.request_optional::<IgnoredAny>(request)??;
        self.record_calls(start, [Call::SetLimit { account, period, amount }]);
        Some(())
    }

    /// Reads the totals of `asset`, and records them only if none of it is in flight.
    pub fn read_settled_audit(&mut self, asset: AssetId) -> Option<()> {
        let start = self.get_time();
        let AssetAudits { assets } = self.request("/v1/audit", None)?;
        let audit = *assets.get(asset as usize).filter(|audit| audit.in_flight == 0)?;
        self.record_calls(start, [Call::ReadFinalAssetAudit { asset, audit }]);
        Some(())
    }
}
