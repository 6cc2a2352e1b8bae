//! Changes a destination's quota without breaking the delay bound. See journal/live-settings.md.

use bursa_protocol::{Settings, ShardSettings};

use super::Receiver;
use crate::ledger::Ledger;
use crate::limits::OVERDUE_AGE_BLOCKS;

impl Receiver {
    /// Adopts `target` for the block after the one that is being sealed. Returns the shard's settings
    /// from then on, if they change.
    pub fn change_settings(&mut self, ledger: &Ledger, target: Settings) -> Option<ShardSettings> {
        if target.receipt_quota != self.limits.quota {
            self.limits = ledger.compute_limits(target);
            for peer in ledger.get_peers() {
                self.load_link(ledger, peer);
                self.update_shared_window(peer);
                self.requesting.insert(peer);
            }
        }
        if self.credit_quota < self.limits.quota
            || self.credit_quota > self.limits.quota && self.can_lower_credit_quota()
        {
            self.credit_quota = self.limits.quota;
        }
        let settings = ShardSettings { target, credit_quota: self.credit_quota };
        (settings != ledger.get_settings()).then_some(settings)
    }

    /// The bound gives each receipt, once it is overdue, the blocks in which the quota credits a whole
    /// window budget. So the grants must fit the new budget, and no receipt may have used any of those blocks.
    fn can_lower_credit_quota(&self) -> bool {
        let mut runs =
            self.backlogged.iter().filter_map(|it| self.links[it as usize].get_oldest_run());
        self.shared_window <= self.limits.shared_window
            && runs
                .all(|(arrival_height, _)| self.next_height - arrival_height < OVERDUE_AGE_BLOCKS)
    }

    /// Returns the most that may be granted in total. The base windows are reserved only while the shared
    /// window is within its limit, which a change of the quota can end.
    pub(super) fn get_grant_limit(&self, ledger: &Ledger) -> u64 {
        if self.shared_window <= self.limits.shared_window {
            return u64::MAX;
        }
        let budget = self.limits.window_budget / self.limits.quota * self.credit_quota;
        let get_granted_window = |peer| match self.links.get(peer) {
            Some(link) => link.get_granted_window(),
            None => ledger.get_pair(peer).granted_window,
        };
        budget.saturating_sub(ledger.get_peers().map(get_granted_window).sum())
    }
}
