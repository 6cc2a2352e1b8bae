//! Applies the creation and the freeze of an account.

use bursa_protocol::{AccountId, AccountKey, NewAccount, Record, RecordKind};

use crate::ledger::Ledger;
use crate::ledger::apply::{Result, create_violation, ensure};

impl Ledger {
    pub(crate) fn create_named_account(&mut self, external_id: &str) -> Result<Record> {
        let existing = self.accounts.find_account(external_id);
        ensure!(existing.is_none(), "external_id {external_id:?} duplicates account {existing:?}");
        Ok(self.create_account(Some(external_id)))
    }

    pub(crate) fn create_member(&mut self, account: &NewAccount) -> Result<Record> {
        let existing = self.accounts.find_member(account.key.get_group(), &account.key.external_id);
        ensure!(existing.is_none(), "{account:?} duplicates account {existing:?}");
        ensure!(self.has_asset(account.asset), "{account:?} has an unknown asset");
        Ok(Record::new(RecordKind::AccountCreated, 0, self.accounts.create_member(account)))
    }

    /// Whether a recovery has restored or kept `account` without its key.
    pub(crate) fn has_lost_key(&self, account: AccountId) -> bool {
        self.config.is_created_account(account)
            && self.accounts.get_balance(account).is_some()
            && self.accounts.get_key(account).is_none()
    }

    pub(crate) fn restore_key(&mut self, account: AccountId, key: &AccountKey) -> Result {
        let existing = self.accounts.find_member(key.get_group(), &key.external_id);
        ensure!(existing.is_none(), "{key:?} duplicates account {existing:?}");
        ensure!(self.has_lost_key(account), "account {account} has not lost a key");
        self.accounts.insert_key(account, key);
        Ok(())
    }

    pub(crate) fn create_account(&mut self, external_id: Option<&str>) -> Record {
        Record::new(RecordKind::AccountCreated, 0, self.accounts.create_account(external_id))
    }

    pub(crate) fn set_frozen(&mut self, account: AccountId, is_frozen: bool) -> Result<Record> {
        let exists = self.accounts.get_balance(account).is_some();
        ensure!(exists, "the freeze of {account} has no account");
        self.accounts.set_frozen(account, is_frozen);
        self.closures.revoke_sweep_permission(account);
        let kind = if is_frozen { RecordKind::Frozen } else { RecordKind::Unfrozen };
        Ok(Record::new(kind, account, 0))
    }

    pub(crate) fn advance_freeze_version(&mut self, account: AccountId) -> Result {
        let exists = self.accounts.get_balance(account).is_some();
        ensure!(exists, "the freeze version of {account} has no account");
        self.accounts.advance_freeze_version(account);
        Ok(())
    }
}
