//! A recovery can keep an account without its external id. The application then creates that id
//! again, so a payroll row names one account before the recovery and another after it.

use std::collections::{BTreeMap, BTreeSet};

use bursa_client::ClientError;
use bursa_protocol::{AccountId, is_system_account};

use super::Resender;

impl Resender<'_> {
    /// Returns those of `payees` that may stand for the same external id as another of them or of
    /// `paid_payees`.
    pub(super) async fn find_aliased_payees(
        &self,
        payees: &BTreeSet<AccountId>,
        paid_payees: &BTreeSet<AccountId>,
    ) -> Result<BTreeSet<AccountId>, ClientError> {
        // An external id determines the shard of its account. Only an initial account never had one.
        let get_shard = |account| self.client.get_shard(account);
        let shards = BTreeSet::from_iter(payees.iter().copied().map(get_shard));
        let initial_count = self.client.get_map().ledger.account_count;
        let ids = payees.union(paid_payees).copied().filter(|&id| {
            id >= initial_count && !is_system_account(id) && shards.contains(&get_shard(id))
        });
        let accounts = self.fetch_accounts(ids.collect()).await?;
        let named = || accounts.values().filter_map(|it| Some((it.external_id.as_ref()?, it.id)));
        let named_accounts = BTreeMap::from_iter(named());
        let last_named_ids = BTreeMap::from_iter(named().map(|(_, id)| (get_shard(id), id)));

        let (mut aliased, mut first_unknown_ids) = (BTreeSet::new(), BTreeMap::new());
        let unnamed = || accounts.values().filter(|it| it.external_id.is_none()).map(|it| it.id);
        for id in unnamed() {
            let replacement = match self.former_external_ids.get(&id) {
                Some(external_id) => named_accounts.get(external_id),
                // Any later account of its shard may have replaced it.
                None => {
                    first_unknown_ids.entry(get_shard(id)).or_insert(id);
                    last_named_ids.get(&get_shard(id)).filter(|&&last| last > id)
                }
            };
            aliased.extend(replacement.into_iter().flat_map(|&other| [id, other]));
        }
        let follows_unknown =
            |&id: &AccountId| first_unknown_ids.get(&get_shard(id)).is_some_and(|&it| it < id);
        aliased.extend(named().map(|(_, id)| id).filter(follows_unknown));
        // A second recovery may have dropped the same external id from the replacement.
        for (&shard, &unknown_id) in &first_unknown_ids {
            let ids = Vec::from_iter(unnamed().filter(|&id| get_shard(id) == shard));
            let shard_client = self.client.create_payroll_client(unknown_id, "");
            if ids.len() > 1 && shard_client.get_batch().await?.rewinds.len() > 1 {
                aliased.extend(ids);
            }
        }
        Ok(&aliased & payees)
    }
}
