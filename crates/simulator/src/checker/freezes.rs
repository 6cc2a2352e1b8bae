//! Checks that a freeze or an unfreeze takes no effect after its answer, or after a later one's.

use std::collections::BTreeMap;

use bursa_protocol::{Account, AccountId, Record, RecordKind};

use crate::violation::{Verdict, require};

#[derive(Default)]
pub struct FreezeHistory {
    /// The highest version that a request has named, by account and requested state.
    requested_versions: BTreeMap<(AccountId, bool), u64>,
    /// The highest version that a response has shown. It has ended every call that named a lower one.
    reported_versions: BTreeMap<AccountId, u64>,
}

impl FreezeHistory {
    pub fn record_request(&mut self, account: AccountId, frozen: bool, freeze_version: u64) {
        let version = self.requested_versions.entry((account, frozen)).or_default();
        *version = freeze_version.max(*version);
    }

    pub fn record_account(&mut self, account: &Account) {
        let version = self.reported_versions.entry(account.id).or_default();
        *version = account.freeze_version.max(*version);
    }

    /// A recovery rewinds the versions with the freezes.
    pub fn record_recovery(&mut self) {
        self.reported_versions.clear();
    }

    pub fn check_record(&self, record: &Record) -> Verdict {
        let frozen = match record.kind {
            RecordKind::Frozen => true,
            RecordKind::Unfrozen => false,
            _ => return Ok(()),
        };
        let requested = self.requested_versions.get(&(record.from, frozen));
        let reported = self.reported_versions.get(&record.from).unwrap_or(&0);
        require!(
            requested.is_some_and(|requested| requested >= reported),
            "freezes",
            "{record:?} follows the report of freeze version {reported}, but its last request named {requested:?}"
        );
        Ok(())
    }
}
