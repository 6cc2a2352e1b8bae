//! Spending limits.

use super::RequestCost;
use crate::bounded::decode_batch;
use crate::*;

const LIMITS_BYTES: usize = size_of::<AccountLimits>() + 2 * size_of::<LimitStatus>();

define_operations! {
    ledger {
        /// Replaces the account's limits only while they have `version`, so a delayed copy changes
        /// nothing. Fails with `LimitsVersionConflict` unless the account then has `limits`.
        SetLimits { account: AccountId, version: u64, limits: DebitLimits } = 79 {
            since: 8,
            is_write: true,
            response: Vec<Option<AccountLimits>> = Response::Limits(found) => found,
            authorize: |token| token.require_scope(Scope::Admin),
            cost: RequestCost::for_item(),
        }

        /// Answered in request order.
        GetLimits {
            #[serde(deserialize_with = "decode_batch")]
            accounts: Vec<AccountId>,
        } = 80 {
            since: 8,
            is_write: false,
            response: Vec<Option<AccountLimits>> = Response::Limits(found) => found,
            authorize: |token| {
                token.require_scope(Scope::Read)?;
                token.require_accounts(accounts.iter().copied())
            },
            cost: RequestCost::for_list(accounts.len(), 8, LIMITS_BYTES),
        }
    }
}
