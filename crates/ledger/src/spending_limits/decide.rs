//! Decides a change of limits.

use bursa_protocol::*;

use crate::entry::AccountUpdate;
use crate::leader::operations::{Planner, Query};

impl Planner<'_, '_> {
    pub fn set_limits(&mut self, account: AccountId, version: u64, limits: DebitLimits) -> Query {
        // The answer is read after the entry, so that must have no other change of these limits.
        if !self.builder.spending.changed_limits.insert(account) {
            return Query::Deferred(LedgerOperation::SetLimits { account, version, limits });
        }
        let ledger = self.builder.ledger;
        let Some(current) = ledger.get_limits(account) else {
            return Query::Fail(RequestError::UnknownAccount(account));
        };
        if current.version == version {
            // Also without a change: the request supersedes those that are still on their way.
            self.header.account_updates.push(AccountUpdate::SetLimits { account, limits });
        } else if ledger.spending_limits.get(account).map(|it| it.limits).unwrap_or_default()
            != limits
        {
            return Query::Fail(RequestError::LimitsVersionConflict(account));
        }
        Query::Read(LedgerOperation::GetLimits { accounts: vec![account] })
    }
}
