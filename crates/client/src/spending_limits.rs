//! Reading and replacing an account's spending limits.

use bursa_protocol::{AccountId, AccountLimits, DebitLimits, RequestError, ops};

use crate::{Client, ClientError};

impl Client {
    /// Returns one element per id, in order: `None` if the account does not exist.
    pub async fn get_limits(
        &self,
        accounts: Vec<AccountId>,
    ) -> Result<Vec<Option<AccountLimits>>, ClientError> {
        let run_batch = |shard, accounts: Vec<AccountId>| {
            self.call_list(shard, accounts.len(), ops::limits::GetLimits { accounts })
        };
        Self::run_by_shard(accounts, |&account| self.get_shard(account), run_batch).await
    }

    /// Replaces the limits of `account` while they have `version`, or without one the version that a
    /// read finds first. Fails with `LimitsVersionConflict` if they are then different. Needs an
    /// admin token.
    pub async fn set_limits(
        &self,
        account: AccountId,
        limits: DebitLimits,
        version: Option<u64>,
    ) -> Result<AccountLimits, ClientError> {
        let client = self.with_deadline(self.get_deadline());
        let require_account = |mut found: Vec<Option<AccountLimits>>| {
            found.pop().flatten().ok_or(RequestError::UnknownAccount(account))
        };
        let version = match version {
            Some(version) => version,
            None => require_account(client.get_limits(vec![account]).await?)?.version,
        };
        let operation = ops::limits::SetLimits { account, version, limits };
        Ok(require_account(client.call_list(self.get_shard(account), 1, operation).await?)?)
    }
}
