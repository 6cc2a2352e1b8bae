//! Creating, reading and freezing accounts.

use bursa_protocol::{
    Account, AccountId, AccountStatus, Amount, Audit, CreatedAccount, EXTERNAL_ID_BYTES_MAX,
    FIRST_ASSET, IdPadding, NewAccount, RECOVERY_ACCOUNT, RequestError, SUPPLY_MAX, ShardId,
    get_asset, get_external_id_shard, is_recovery_account, ops,
};

use futures::future::try_join_all;

use crate::client::check_length;
use crate::{Client, ClientError};

impl Client {
    /// Returns `None` if the account does not exist.
    pub async fn get_account(&self, account: AccountId) -> Result<Option<Account>, ClientError> {
        if is_recovery_account(account) {
            return Ok(Box::pin(self.get_accounts(vec![account])).await?.remove(0));
        }
        let query = ops::accounts::GetAccounts { accounts: vec![account] };
        Ok(check_length(self.call(self.get_shard(account), query).await?, 1)?.pop().flatten())
    }

    /// Returns one element per id, in order. Each shard is read at its own instant.
    pub async fn get_accounts(
        &self,
        accounts: Vec<AccountId>,
    ) -> Result<Vec<Option<Account>>, ClientError> {
        let run_batch = |shard, accounts: Vec<AccountId>| {
            self.call_list(shard, accounts.len(), ops::accounts::GetAccounts { accounts })
        };
        let recovery_accounts = accounts.iter().copied().enumerate();
        let recovery_accounts =
            Vec::from_iter(recovery_accounts.filter(|&(_, id)| is_recovery_account(id)));
        let mut found =
            Self::run_by_shard(accounts, |&account| self.get_shard(account), run_batch).await?;
        if !recovery_accounts.is_empty() {
            // Every shard pays from these accounts, so only an audit gives their balances.
            let audit = self.audit().await?;
            let height =
                self.get_shard_status(self.get_shard(RECOVERY_ACCOUNT)).await?.summary.height;
            for (index, id) in recovery_accounts {
                found[index] = Some(Self::create_recovery_account(id, &audit, height));
            }
        }
        Ok(found)
    }

    fn create_recovery_account(id: AccountId, audit: &Audit, height: u64) -> Account {
        let balance = i128::from(SUPPLY_MAX) - audit.get_totals(get_asset(id)).recovery_adjustment;
        Account {
            id,
            balance: balance.clamp(0, Amount::MAX.into()) as Amount,
            held: 0,
            debt: 0,
            frozen: false,
            freeze_version: 0,
            status: AccountStatus::Open,
            external_id: None,
            group: None,
            height,
        }
    }

    /// Returns one element per external id, in order.
    pub async fn find_accounts(
        &self,
        external_ids: Vec<String>,
    ) -> Result<Vec<Option<Account>>, ClientError> {
        validate_external_ids(&external_ids)?;
        let run_batch = |shard, external_ids: Vec<String>| {
            let count = external_ids.len();
            self.call_list(shard, count, ops::accounts::FindAccounts { external_ids })
        };
        let get_shard = |id: &String| get_external_id_shard(id, self.get_shard_count());
        Self::run_by_shard(external_ids, get_shard, run_batch).await
    }

    /// Returns the status of each account that exists, in order. A token that is limited to certain
    /// accounts may use this for any payee.
    pub async fn resolve_accounts(
        &self,
        accounts: Vec<AccountId>,
    ) -> Result<Vec<Option<AccountStatus>>, ClientError> {
        let run_batch = |shard, accounts: Vec<AccountId>| async move {
            let count = accounts.len();
            self.call_list(shard, count, ops::accounts::ResolveAccounts { accounts }).await
        };
        Self::run_by_shard(accounts, |&account| self.get_shard(account), run_batch).await
    }

    /// Returns the account id of each external id, in order. A token that is limited to certain
    /// accounts may resolve others only if it has the `transfer` scope.
    pub async fn resolve_external_ids(
        &self,
        external_ids: Vec<String>,
    ) -> Result<Vec<Option<AccountId>>, ClientError> {
        validate_external_ids(&external_ids)?;
        let run_batch = |shard, external_ids: Vec<String>| async move {
            let count = external_ids.len();
            self.call_list(shard, count, ops::accounts::ResolveExternalIds { external_ids }).await
        };
        let get_shard = |id: &String| get_external_id_shard(id, self.get_shard_count());
        Self::run_by_shard(external_ids, get_shard, run_batch).await
    }

    /// Returns the account of each external id, in order, and creates those that are missing in the
    /// first asset. See [`Self::open_accounts`].
    pub async fn create_accounts(
        &self,
        external_ids: Vec<String>,
    ) -> Result<Vec<CreatedAccount>, ClientError> {
        validate_external_ids(&external_ids)?;
        let create = |id: String| NewAccount { key: id.into(), asset: FIRST_ASSET };
        self.open_accounts(external_ids.into_iter().map(create).collect()).await
    }

    /// Returns the forms of all padded external ids. Needs every shard.
    pub async fn get_id_paddings(&self) -> Result<Vec<IdPadding>, ClientError> {
        let read_shard = |shard| self.call(shard, ops::accounts::GetIdPaddings {});
        let mut paddings =
            try_join_all((0..self.get_shard_count()).map(read_shard)).await?.concat();
        paddings.sort_unstable();
        paddings.dedup();
        Ok(paddings)
    }

    /// Blocks or allows debits from `account`. Returns `None` if it does not exist.
    pub async fn set_frozen(
        &self,
        account: AccountId,
        frozen: bool,
    ) -> Result<Option<Account>, ClientError> {
        self.write_at_freeze_version(account, |client, version| async move {
            let Some(version) = version else { return Ok(None) };
            client.set_frozen_at_version(account, frozen, version).await
        })
        .await
    }

    /// Like [`Self::set_frozen`], but changes the account only while it has `freeze_version`. After
    /// that it fails with `FreezeVersionConflict`, unless the account is in the requested state.
    pub async fn set_frozen_at_version(
        &self,
        account: AccountId,
        frozen: bool,
        freeze_version: u64,
    ) -> Result<Option<Account>, ClientError> {
        let operation = ops::accounts::SetFrozen { account, frozen, freeze_version };
        Ok(self.call_list(self.get_shard(account), 1, operation).await?.pop().flatten())
    }

    /// Runs `write` with the account's current freeze version, or `None` if it does not exist, and
    /// repeats both after a conflict. A conflict that follows an attempt in doubt is
    /// `OutcomeUnknown`, so the write takes effect at most once.
    pub(crate) async fn write_at_freeze_version<T, Write>(
        &self,
        account: AccountId,
        write: impl Fn(Self, Option<u64>) -> Write,
    ) -> Result<T, ClientError>
    where
        Write: Future<Output = Result<T, ClientError>>,
    {
        let (deadline, shard) = (self.get_deadline(), self.get_shard(account));
        loop {
            let read = ops::accounts::GetAccounts { accounts: vec![account] };
            let found = self.with_deadline(deadline).call_list(shard, 1, read).await?;
            let version = found[0].as_ref().map(|account| account.freeze_version);
            match write(self.with_deadline(deadline), version).await {
                Err(ClientError::Request(RequestError::FreezeVersionConflict(_))) => {}
                result => return result,
            }
        }
    }

    /// Returns a page of the shard's balances, indexed by `id / shard_count`.
    pub async fn get_balances(
        &self,
        shard: ShardId,
        first_index: u64,
        limit: u32,
    ) -> Result<Vec<Amount>, ClientError> {
        self.call(shard, ops::accounts::GetBalances { first_index, limit }).await
    }
}

/// Checked before any shard is asked, so that one bad id creates no account.
fn validate_external_ids(external_ids: &[String]) -> Result<(), ClientError> {
    match external_ids.iter().position(|id| !(1..=EXTERNAL_ID_BYTES_MAX).contains(&id.len())) {
        None => Ok(()),
        Some(index) => Err(ClientError::from_invalid_argument(format!(
            "external_ids[{index}] has {} bytes, but must have from 1 to {EXTERNAL_ID_BYTES_MAX}",
            external_ids[index].len()
        ))),
    }
}
