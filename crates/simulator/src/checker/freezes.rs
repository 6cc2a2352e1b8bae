//! Checks that a freeze or an unfreeze takes no effect after its answer, or after a later one's.

use std::collections::{BTreeMap, BTreeSet};

use bursa_protocol::{Account, AccountId, Record, RecordKind};

use crate::violation::{Verdict, require};

#[derive(Default)]
pub struct FreezeHistory {
    /// The versions that requests have named, by account and requested state.
    requested_versions: BTreeMap<(AccountId, bool), BTreeSet<u64>>,
    /// The highest version that a response has shown. It has ended every call that named a lower one.
    reported_versions: BTreeMap<AccountId, u64>,
}

impl FreezeHistory {
    pub fn record_request(&mut self, account: AccountId, frozen: bool, freeze_version: u64) {
        self.requested_versions.entry((account, frozen)).or_default().insert(freeze_version);
    }

    pub fn record_account(&mut self, account: &Account) {
        let version = self.reported_versions.entry(account.id).or_default();
        *version = account.freeze_version.max(*version);
    }

    /// Checks that a recovery has not made a superseded request valid again.
    pub fn check_recovered_account(&self, account: &Account) -> Verdict {
        let &Account { id, freeze_version, .. } = account;
        let reported = self.reported_versions.get(&id).copied().unwrap_or(0);
        let mut requests = self.requested_versions.range((id, false)..=(id, true));
        let is_requested = requests.any(|(_, versions)| versions.contains(&freeze_version));
        require!(
            freeze_version >= reported || !is_requested,
            "freezes",
            "a recovery returned account {id} from freeze version {reported} to {freeze_version}"
        );
        Ok(())
    }

    /// An unnoticed rollback, or a recovery with a wrong clock, can lower the versions.
    pub fn record_recovery(&mut self) {
        self.reported_versions.clear();
    }

    pub fn check_record(&self, record: &Record) -> Verdict {
        let frozen = match record.kind {
            RecordKind::Frozen => true,
            RecordKind::Unfrozen => false,
            _ => return Ok(()),
        };
        let requested =
            self.requested_versions.get(&(record.from, frozen)).and_then(BTreeSet::last);
        let reported = self.reported_versions.get(&record.from).unwrap_or(&0);
        require!(
            requested.is_some_and(|requested| requested >= reported),
            "freezes",
            "{record:?} follows the report of freeze version {reported}, but its last request named {requested:?}"
        );
        Ok(())
    }
}
