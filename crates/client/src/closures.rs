//! Closing accounts.

use std::time::Duration;

use bursa_protocol::{
    AccountId, AccountStatus, CloseError, CloseRequest, Closure, RequestError, ops,
};
use tokio::time::{sleep, timeout_at};

use crate::{Client, ClientError, WriteLog};

const POLL_INTERVAL_MAX: Duration = Duration::from_millis(250);

impl Client {
    /// Starts closing `account`, and waits until it is closed, or waits for a hold or an operator.
    /// At the timeout it returns the progress so far. The closure continues by itself in any case.
    pub async fn close_account(
        &self,
        account: AccountId,
        sweep_to: AccountId,
    ) -> Result<Closure, ClientError> {
        self.wait_for_closure(self.start_closure(account, sweep_to)).await
    }

    /// Like [`Self::close_account`], with the precondition of [`Self::start_closure_at_version`].
    pub async fn close_account_at_version(
        &self,
        account: AccountId,
        sweep_to: AccountId,
        freeze_version: u64,
    ) -> Result<Closure, ClientError> {
        self.wait_for_closure(self.start_closure_at_version(account, sweep_to, freeze_version))
            .await
    }

    async fn wait_for_closure(
        &self,
        start: impl Future<Output = Result<Closure, ClientError>>,
    ) -> Result<Closure, ClientError> {
        let deadline = self.get_deadline();
        let interval = (self.get_map().ledger.get_block_interval() / 4).min(POLL_INTERVAL_MAX);
        let mut closure = start.await?;
        let account = closure.account;
        while is_advancing(&closure) {
            let poll = async {
                sleep(interval).await;
                self.get_closure(account).await
            };
            let Ok(Ok(Some(progress))) = timeout_at(deadline, poll).await else { break };
            closure = progress;
        }
        Ok(closure)
    }

    /// Returns once the account's shard has committed the closure. Safe to repeat.
    pub async fn start_closure(
        &self,
        account: AccountId,
        sweep_to: AccountId,
    ) -> Result<Closure, ClientError> {
        self.write_at_freeze_version(account, |client, version| async move {
            client.start_closure_at_version(account, sweep_to, version.unwrap_or(0)).await
        })
        .await
    }

    /// Like [`Self::start_closure`], but starts or changes the closure only while the account has
    /// `freeze_version`, and otherwise fails with `FreezeVersionConflict`.
    pub async fn start_closure_at_version(
        &self,
        account: AccountId,
        sweep_to: AccountId,
        freeze_version: u64,
    ) -> Result<Closure, ClientError> {
        let log = &WriteLog::default();
        let send_request = |may_sweep_frozen| async move {
            let request = CloseRequest { account, sweep_to, may_sweep_frozen };
            let operation = ops::accounts::CloseAccount { request, freeze_version };
            self.call_step(self.get_shard(account), operation, log).await
        };
        // A freeze that comes after an admin's request must still stop the sweep, so the permission
        // is requested only for an account that is frozen or has a spending limit now.
        let admin_errors = [CloseError::AccountFrozen, CloseError::AccountLimited]
            .map(|create_error| ClientError::Request(create_error(account).into()));
        let result = match send_request(false).await {
            Err(error) if admin_errors.contains(&error) => match send_request(true).await {
                Err(ClientError::Request(RequestError::Forbidden { .. })) => Err(error),
                result => result,
            },
            result => result,
        };
        result.map_err(|error| log.qualify_error(error))
    }

    /// Returns `None` if the account is open or does not exist.
    pub async fn get_closure(&self, account: AccountId) -> Result<Option<Closure>, ClientError> {
        self.call(self.get_shard(account), ops::accounts::GetClosure { account }).await
    }
}

/// Whether the closure's next step needs nobody but the shards.
fn is_advancing(closure: &Closure) -> bool {
    let Closure { status, balance, held, ref pending_shards, blocked_by, .. } = *closure;
    let has_only_holds = held > 0 && balance == held && pending_shards.is_empty();
    status == AccountStatus::Closing && blocked_by.is_none() && !has_only_holds
}
