//! Withholds the transfers that a spending limit would reject.

use std::collections::{BTreeMap, BTreeSet};

use bursa_client::ClientError;
use bursa_protocol::{AccountId, Amount, RejectReason, RequestError};

use super::{CALL_LENGTH_MAX, ResendOutcome, Resender};

impl Resender<'_> {
    /// The resent transfers count in the current period, whenever they were first paid.
    pub(super) async fn withhold_over_limit(&mut self) -> Result<(), ClientError> {
        let queued = BTreeSet::from_iter(self.queues.values().flatten().copied());
        let payers = queued.iter().flat_map(|&index| self.get_payments(index)).map(|it| it.from);
        let mut remainders = self.fetch_remaining_limits(payers.collect()).await?;
        let mut withheld = BTreeSet::new();
        for index in queued.into_iter().filter(|&it| !self.transfers[it].details.is_seizure) {
            let mut totals = BTreeMap::<_, Amount>::new();
            for payment in self.get_payments(index) {
                let total = totals.entry(payment.from).or_default();
                *total = total.saturating_add(payment.amount);
            }
            let limited = totals.into_iter().filter_map(|(payer, total)| {
                Some(remainders.get(&payer)?.checked_sub(total).map(|rest| (payer, rest)))
            });
            match limited.collect::<Option<Vec<_>>>() {
                Some(changed) => remainders.extend(changed),
                None => {
                    self.outcomes[index] = ResendOutcome::Withheld(RejectReason::LimitExceeded);
                    withheld.insert(index);
                }
            }
        }
        self.retain_queued(|index| !withheld.contains(&index));
        Ok(())
    }

    /// Omits the `payers` that have no limit.
    async fn fetch_remaining_limits(
        &self,
        payers: BTreeSet<AccountId>,
    ) -> Result<BTreeMap<AccountId, Amount>, ClientError> {
        let mut remainders = BTreeMap::new();
        for payers in Vec::from_iter(payers).chunks(CALL_LENGTH_MAX) {
            let found = match self.client.get_limits(payers.to_vec()).await {
                Err(ClientError::Request(RequestError::VersionInactive { .. })) => continue,
                found => found?,
            };
            remainders.extend(payers.iter().zip(found).filter_map(|(&payer, limits)| {
                Some((payer, limits.filter(|it| !it.debit_limits.is_empty())?.get_remaining()))
            }));
        }
        Ok(remainders)
    }
}
