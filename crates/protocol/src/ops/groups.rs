//! The accounts of groups and of later assets.

use super::{ACCOUNT_BYTES, EXTERNAL_ID_BYTES, RequestCost};
use crate::bounded::decode_batch;
use crate::*;

define_operations! {
    ledger {
        /// Answered in request order. A key that has an account keeps it, whatever its asset is.
        CreateGroupAccounts {
            #[serde(deserialize_with = "decode_batch")]
            accounts: Vec<NewAccount>,
        } = 76 {
            since: 8,
            is_write: true,
            response: Vec<CreatedAccount> = Response::AccountsCreated(created) => created,
            authorize: |token| token.require_whole_cluster(Scope::Transfer),
            cost: RequestCost::for_list(accounts.len(), 4 * EXTERNAL_ID_BYTES, 0),
        }

        /// Fails if `CreateGroupAccounts` would, but creates nothing. Answered with the account that
        /// each key has, in request order.
        CheckNewAccounts {
            #[serde(deserialize_with = "decode_batch")]
            accounts: Vec<NewAccount>,
        } = 81 {
            since: 8,
            is_write: false,
            response: Vec<Option<AccountId>> = Response::ResolvedExternalIds(ids) => ids,
            authorize: |token| token.require_whole_cluster(Scope::Transfer),
            cost: RequestCost::for_list(accounts.len(), 4 * EXTERNAL_ID_BYTES, 0),
        }

        /// Gives each account that a recovery has left without a key that key, unless another account
        /// has it. Answered with the account that each key then has, in request order.
        RestoreAccountKeys {
            #[serde(deserialize_with = "decode_batch")]
            accounts: Vec<(AccountId, AccountKey)>,
        } = 113 {
            since: 9,
            is_write: true,
            response: Vec<Option<AccountId>> = Response::ResolvedExternalIds(ids) => ids,
            authorize: |token| token.require_scope(Scope::Admin),
            cost: RequestCost::for_list(accounts.len(), 4 * EXTERNAL_ID_BYTES, 0),
        }

        /// Answered with the group's accounts by ascending external id, or with only the one that
        /// has `external_id`.
        GetGroup { group: AccountGroup, external_id: Option<String> } = 77 {
            since: 8,
            is_write: false,
            response: Vec<Account> =
                Response::Accounts(found) | Response::GroupedAccounts(found) => {
                    found.into_iter().flatten().collect()
                },
            authorize: |token| token.require_whole_cluster(Scope::Read),
            cost: RequestCost::for_page(
                if external_id.is_some() { 1 } else { GROUP_ACCOUNTS_MAX as u32 + 1 },
                ACCOUNT_BYTES + EXTERNAL_ID_BYTES,
            ),
        }

        /// Like `GetGroup` for one `external_id`, but the answer has only the id.
        ResolveGroupAccount { group: AccountGroup, external_id: String } = 121 {
            since: 9,
            is_write: false,
            response: Option<AccountId> = Response::ResolvedExternalIds(ids) => {
                ids.into_iter().next().flatten()
            },
            authorize: |token| token.require_payee_lookup(),
            cost: RequestCost::for_list(1, 2 * EXTERNAL_ID_BYTES, ACCOUNT_BYTES),
        }
    }

    history {
        /// Like `GetAccountPage`, which has only the first asset.
        GetAssetAccountPage { asset: AssetId, skipped_count: u64, limit: u32 } = 78 {
            since: 8,
            is_write: false,
            response: AccountPage =
                Response::AccountPage(page) | Response::GroupedAccountPage(page) => *page,
            authorize: |token| token.require_whole_cluster(Scope::Read),
            cost: RequestCost::for_list(*limit as usize, 0, ACCOUNT_BYTES + EXTERNAL_ID_BYTES),
        }
    }
}
