//! What accounts owe the recovery account.

use std::collections::BTreeMap;

use bursa_protocol::{AccountId, Amount};
use serde::{Deserialize, Serialize};

use crate::ledger::Ledger;

/// No amount is zero.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Debts(pub(super) BTreeMap<AccountId, Amount>);

impl Ledger {
    #[inline]
    pub(crate) fn get_debt(&self, account: AccountId) -> Amount {
        self.debts.0.get(&account).copied().unwrap_or(0)
    }
}
