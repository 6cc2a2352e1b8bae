//! The ids of the restored transactions that name several payers.
//!
//! A receipt does not name the sources that paid nothing, so a recovery cannot reserve the id for each
//! of them again. The id is used up for every account that can have been one instead.

use std::collections::BTreeSet;

use bursa_protocol::{AccountId, ClusterVersion, Details, Record, TransferId, is_system_account};
use serde::{Deserialize, Serialize};

use crate::ledger::Ledger;

/// Set in the `request_digest` of a payment if its transaction names several payers.
pub const LATER_PAYERS_BIT: u64 = 1;

/// Each id with its first payer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RestoredTransactions(BTreeSet<(u128, AccountId)>);

impl RestoredTransactions {
    pub const FIRST_VERSION: ClusterVersion = Details::DIGEST_VERSION;

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Ledger {
    pub(crate) fn track_restored_transaction(&mut self, debit: &Record, details: &Details) {
        if self.get_cluster_version() >= RestoredTransactions::FIRST_VERSION
            && details.request_digest.is_some_and(|digest| digest & LATER_PAYERS_BIT != 0)
        {
            let first_payer = details.get_id_owner(debit.from);
            self.restored_transactions.0.insert((debit.id.as_u128(), first_payer));
        }
    }

    /// Returns the first payer of a restored transaction `id` that may name `account` as a later one.
    pub fn find_restored_first_payer(
        &self,
        account: AccountId,
        id: TransferId,
    ) -> Option<AccountId> {
        let range = (id.as_u128(), 0)..=(id.as_u128(), AccountId::MAX);
        let mut first_payers = self.restored_transactions.0.range(range).map(|&(_, payer)| payer);
        first_payers.find(|&payer| {
            payer != account
                && !is_system_account(account)
                && self.are_payers_colocated([payer, account])
        })
    }
}
