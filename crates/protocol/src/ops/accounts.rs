//! Creating, reading, freezing and closing accounts.

use super::{ACCOUNT_BYTES, EXTERNAL_ID_BYTES, RequestCost};
use crate::bounded::decode_batch;
use crate::*;

define_operations! {
    ledger {
        /// Answered in request order.
        CreateAccounts {
            #[serde(deserialize_with = "decode_batch")]
            external_ids: Vec<String>,
        } = 3 {
            is_write: true,
            response: Vec<CreatedAccount> = Response::AccountsCreated(created) => created,
            authorize: |token| token.require_whole_cluster(Scope::Transfer),
            cost: RequestCost::for_list(external_ids.len(), 2 * EXTERNAL_ID_BYTES, 0),
        }

        /// Takes effect, and advances the version, only while the account has `freeze_version`, so
        /// a delayed copy changes nothing. Answered with one element if the account is then in that
        /// state, and otherwise fails with `FreezeVersionConflict`.
        SetFrozen { account: AccountId, frozen: bool, freeze_version: u64 } = 4 {
            is_write: true,
            response: Vec<Option<Account>> =
                Response::Accounts(found) | Response::GroupedAccounts(found) => found,
            authorize: |token| token.require_scope(Scope::Admin),
            cost: RequestCost::for_item(),
        }

        /// Starts or continues a closure, and is answered once the shard has committed it. Fails
        /// with `FreezeVersionConflict` if it would change an account that has another
        /// `freeze_version`.
        CloseAccount { request: CloseRequest, freeze_version: u64 } = 5 {
            is_write: true,
            response: Closure = Response::Closure(Some(closure)) => *closure,
            authorize: |token| {
                let scope = if request.may_sweep_frozen { Scope::Admin } else { Scope::Transfer };
                token.require_account(scope, request.account)
            },
            cost: RequestCost::for_page(SHARD_COUNT_MAX, 4),
        }

        GetClosure { account: AccountId } = 6 {
            is_write: false,
            response: Option<Closure> = Response::Closure(closure) => closure.map(|it| *it),
            authorize: |token| token.require_account(Scope::Read, *account),
            cost: RequestCost::for_page(SHARD_COUNT_MAX, 4),
        }

        /// Resumes the sweeps of `accounts` if the shard has had `recovery_count` recoveries, so a
        /// delayed copy changes nothing. Answered with the closures that are still paused.
        ResumeSweeps {
            recovery_count: u32,
            #[serde(deserialize_with = "decode_batch")]
            accounts: Vec<AccountId>,
        } = 91 {
            since: 9,
            is_write: true,
            response: PausedClosures = Response::PausedClosures(paused) => paused,
            authorize: |token| token.require_scope(Scope::Admin),
            cost: RequestCost {
                request_bytes: size_of_val(&accounts[..]),
                ..RequestCost::for_page(CLOSING_ACCOUNTS_MAX as u32, 2 * size_of::<AccountId>())
            },
        }

        /// Answered in request order.
        GetAccounts {
            #[serde(deserialize_with = "decode_batch")]
            accounts: Vec<AccountId>,
        } = 8 {
            is_write: false,
            response: Vec<Option<Account>> =
                Response::Accounts(found) | Response::GroupedAccounts(found) => found,
            authorize: |token| {
                token.require_scope(Scope::Read)?;
                token.require_accounts(accounts.iter().copied())
            },
            cost: RequestCost::for_list(accounts.len(), 8, ACCOUNT_BYTES),
        }

        /// Answered in request order.
        FindAccounts {
            #[serde(deserialize_with = "decode_batch")]
            external_ids: Vec<String>,
        } = 9 {
            is_write: false,
            response: Vec<Option<Account>> =
                Response::Accounts(found) | Response::GroupedAccounts(found) => found,
            authorize: |token| token.require_whole_cluster(Scope::Read),
            cost: RequestCost::for_list(external_ids.len(), EXTERNAL_ID_BYTES, ACCOUNT_BYTES),
        }

        /// Reads the shard's accounts of the first asset in order of creation, which is by
        /// `id / shard_count` until a recovery.
        GetBalances { first_index: u64, limit: u32 } = 10 {
            is_write: false,
            response: Vec<Amount> = Response::Balances(balances) => balances,
            authorize: |token| token.require_whole_cluster(Scope::Read),
            cost: RequestCost::for_list(
                PAGE_LENGTH_MAX.min(*limit) as usize / 64,
                0,
                64 * size_of::<Amount>(),
            ),
        }

        /// Answered with the forms of the shard's padded external ids.
        GetIdPaddings = 15 {
            is_write: false,
            response: Vec<IdPadding> = Response::IdPaddings(paddings) => paddings,
            authorize: |token| token.require_payee_lookup(),
            cost: RequestCost::for_status(),
        }

        /// Like `GetAccounts`, but the answer reveals no balance.
        ResolveAccounts {
            #[serde(deserialize_with = "decode_batch")]
            accounts: Vec<AccountId>,
        } = 17 {
            is_write: false,
            response: Vec<Option<AccountStatus>> = Response::AccountStatuses(found) => found,
            authorize: |token| token.require_payee_lookup(),
            cost: RequestCost::for_list(accounts.len(), 8, ACCOUNT_BYTES),
        }

        /// Like `FindAccounts`, but the answer has only the ids.
        ResolveExternalIds {
            #[serde(deserialize_with = "decode_batch")]
            external_ids: Vec<String>,
        } = 18 {
            is_write: false,
            response: Vec<Option<AccountId>> = Response::ResolvedExternalIds(ids) => ids,
            authorize: |token| token.require_payee_lookup(),
            cost: RequestCost::for_list(external_ids.len(), EXTERNAL_ID_BYTES, ACCOUNT_BYTES),
        }
    }

    history {
        /// The page starts after the `skipped_count` oldest accounts of the first asset.
        GetAccountPage { skipped_count: u64, limit: u32 } = 31 {
            is_write: false,
            response: AccountPage =
                Response::AccountPage(page) | Response::GroupedAccountPage(page) => *page,
            authorize: |token| token.require_whole_cluster(Scope::Read),
            cost: RequestCost::for_list(*limit as usize, 0, ACCOUNT_BYTES),
        }
    }
}
