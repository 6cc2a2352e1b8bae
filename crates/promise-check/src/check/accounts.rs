//! Checks that an account id belongs to one customer for ever, also through a rewind.

use std::collections::{HashMap, HashSet};

use super::history::History;
use super::{Report, require};
use crate::record::{Call, EventKind};

pub fn check_accounts(history: &History, report: &mut Report) {
    let mut created = HashSet::new();
    for event in history.record.events.iter().flatten() {
        if event.kind == EventKind::AccountCreated {
            require!(report, Recovery, created.insert(event.to), "created twice: {event:?}");
        }
    }
    let (mut external_ids, mut accounts) = (HashMap::new(), HashMap::new());
    for operation in &history.record.operations {
        let Call::CreateAccount { external_id, account } = operation.call else { continue };
        let owner = *external_ids.entry(account).or_insert(external_id);
        require!(report, Recovery, owner == external_id, "id of {owner} reissued: {operation:?}");
        if !history.uncertain_accounts.contains(&account) {
            require!(report, Recovery, created.contains(&account), "account lost: {operation:?}");
            let first = *accounts.entry(external_id).or_insert(account);
            require!(report, Idempotence, first == account, "{operation:?} after account {first}");
        }
    }
}
