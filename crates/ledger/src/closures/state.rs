//! The replicated state of account closures.
//!
//! A shard appends each of its accounts that starts closing to a log. Every other shard copies that
//! log into its [`ClosedSet`], and from then on refuses the account as a payee.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bursa_protocol::{
    AccountId, AccountStatus, Amount, CloseRequest, ClusterVersion, ShardId, get_shard,
};
use serde::{Deserialize, Serialize};

use super::ClosedSet;
use crate::payroll::PayeeSet;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Closures {
    /// Of all shards. Shared like `own`, so that a clone for a snapshot copies neither.
    closed: Arc<ClosedSet>,
    own: Arc<OwnClosures>,
    /// The closures of `own` that are not complete.
    pub unfinished: BTreeMap<AccountId, SweepState>,
    /// Every peer has committed this much of the log, and its earlier receipts are credited.
    pub confirmed_count: u64,
    /// How much of each peer's log `closed` holds.
    peer_positions: BTreeMap<ShardId, LogPosition>,
    /// By peer, the accounts of `closed` that are only in a log which the peer has replaced, as far
    /// as the new one is copied. A snapshot has them in a section of their own.
    #[serde(skip)]
    pub replaced: AccountsByPeer,
    /// Those of `unfinished` that are not swept, because a recovery may have lost a capture or a
    /// seizure of their funds. A snapshot has them in a section of their own.
    #[serde(skip)]
    pub paused: BTreeSet<AccountId>,
    /// By closed account, the revived payments that the recovery account holds until their sweep. A
    /// snapshot has them in a section of their own.
    #[serde(skip)]
    pub late_credits: AmountsByAccount,
}

type AccountsByPeer = BTreeMap<ShardId, PayeeSet>;
type AmountsByAccount = BTreeMap<AccountId, Amount>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct OwnClosures {
    /// Each account with the checksum of the position after it.
    log: Vec<(AccountId, u32)>,
    accounts: BTreeMap<AccountId, ClosedAccount>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClosedAccount {
    pub log_index: u64,
    pub sweep_to: AccountId,
    pub swept: Amount,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SweepState {
    /// Covers only the freeze and the target of the request that set it.
    pub may_sweep_frozen: bool,
    /// The destination and the sequence of the last cross-shard sweep.
    pub last_receipt: Option<(ShardId, u64)>,
}

/// A prefix of a shard's log. The checksum tells it from one that the shard has lost in a rewind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogPosition {
    pub count: u64,
    checksum: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ClosureStep {
    /// Starts a closure, or gives one another target.
    Begin(CloseRequest),
    /// Accounts for a sweep, which is one of the entry's transfers.
    Sweep {
        account: AccountId,
        amount: Amount,
        receipt: Option<(ShardId, u64)>,
    },
    /// Raises [`Closures::confirmed_count`].
    Confirm {
        count: u64,
    },
    Complete {
        account: AccountId,
    },
    /// Adds the `accounts` of the log of `peer` that end at `position`.
    Copy {
        peer: ShardId,
        accounts: Vec<AccountId>,
        position: LogPosition,
    },
    /// Removes `account` from [`Closures::paused`].
    Resume {
        account: AccountId,
    },
}

impl ClosureStep {
    pub fn has_record(&self) -> bool {
        matches!(self, Self::Begin(_) | Self::Complete { .. })
    }
}

impl LogPosition {
    pub fn append(self, account: AccountId) -> Self {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.checksum);
        hasher.update(&account.to_le_bytes());
        Self { count: self.count + 1, checksum: hasher.finalize() }
    }
}

impl Closures {
    /// From this version on, a shard removes the closures that their own shard has lost.
    pub const REMOVAL_VERSION: ClusterVersion = ClusterVersion(9);

    /// From this version on, a recovery pauses the shard's unfinished closures.
    pub const PAUSE_VERSION: ClusterVersion = ClusterVersion(9);

    /// From this version on, a replayed credit leaves a closed account empty.
    pub const LATE_CREDIT_VERSION: ClusterVersion = ClusterVersion(9);

    /// Whether this shard has committed the closure of `account`, which may be another shard's.
    pub fn is_closed(&self, account: AccountId) -> bool {
        self.closed.contains(account)
    }

    /// Returns the accounts for which [`Self::is_closed`] holds, if there is one.
    pub fn get_closed_set(&self) -> Option<&ClosedSet> {
        Some(&*self.closed).filter(|set| !set.is_empty())
    }

    /// `account` must be one of this shard.
    pub fn get_status(&self, account: AccountId) -> AccountStatus {
        match (self.is_closed(account), self.unfinished.contains_key(&account)) {
            (false, _) => AccountStatus::Open,
            (true, true) => AccountStatus::Closing,
            (true, false) => AccountStatus::Closed,
        }
    }

    pub fn get_account(&self, account: AccountId) -> Option<&ClosedAccount> {
        self.own.accounts.get(&account)
    }

    pub fn may_sweep_frozen(&self, account: AccountId) -> bool {
        self.unfinished.get(&account).is_some_and(|state| state.may_sweep_frozen)
    }

    /// Returns the accounts of the log from `first_index` on.
    pub fn read_log(&self, first_index: u64) -> impl Iterator<Item = AccountId> {
        self.own.log[first_index as usize..].iter().map(|&(account, _)| account)
    }

    pub fn get_log_end(&self) -> LogPosition {
        self.get_position(self.own.log.len() as u64)
    }

    /// Returns the position after the first `count` accounts of the log.
    pub fn get_position(&self, count: u64) -> LogPosition {
        let last = count.checked_sub(1).map(|index| self.own.log[index as usize]);
        LogPosition { count, checksum: last.map_or(0, |(_, checksum)| checksum) }
    }

    pub fn is_log_prefix(&self, position: LogPosition) -> bool {
        position.count <= self.own.log.len() as u64 && self.get_position(position.count) == position
    }

    pub fn get_peer_position(&self, peer: ShardId) -> LogPosition {
        self.peer_positions.get(&peer).copied().unwrap_or_default()
    }

    pub fn begin(&mut self, CloseRequest { account, sweep_to, may_sweep_frozen }: CloseRequest) {
        let end = self.get_log_end();
        let OwnClosures { log, accounts } = Arc::make_mut(&mut self.own);
        let closed_account = accounts.entry(account).or_insert_with(|| {
            log.push((account, end.append(account).checksum));
            ClosedAccount { log_index: end.count, sweep_to, swept: 0 }
        });
        if closed_account.sweep_to != sweep_to {
            (closed_account.sweep_to, closed_account.swept) = (sweep_to, 0);
        }
        Arc::make_mut(&mut self.closed).insert(&[account]);
        self.unfinished.entry(account).or_default().may_sweep_frozen = may_sweep_frozen;
    }

    pub fn revoke_sweep_permission(&mut self, account: AccountId) {
        self.unfinished.entry(account).and_modify(|state| state.may_sweep_frozen = false);
    }

    /// Returns `None` unless `account` is closing or closed.
    pub fn add_sweep(
        &mut self,
        account: AccountId,
        amount: Amount,
        receipt: Option<(ShardId, u64)>,
    ) -> Option<()> {
        if let Some(state) = self.unfinished.get_mut(&account) {
            state.last_receipt = receipt.or(state.last_receipt);
        }
        let swept = &mut Arc::make_mut(&mut self.own).accounts.get_mut(&account)?.swept;
        *swept = swept.saturating_add(amount);
        Some(())
    }

    /// Updates `replaced` for a [`Self::copy_log`] that follows with the same arguments.
    pub fn track_replaced(
        &mut self,
        (peer, shard_count): (ShardId, u32),
        accounts: &[AccountId],
        position: LogPosition,
    ) {
        let start = self.get_peer_position(peer);
        if accounts.iter().copied().fold(start, LogPosition::append) != position {
            let copied = self.closed.iter().filter(|&id| get_shard(id, shard_count) == peer);
            self.replaced.insert(peer, PayeeSet(copied.collect()));
        }
        if let Some(PayeeSet(replaced)) = self.replaced.get_mut(&peer) {
            accounts.iter().for_each(|&account| _ = replaced.remove(account));
        }
    }

    /// Reopens the accounts whose closures `peer` has lost. Its log must have been copied to its end.
    pub fn remove_replaced(&mut self, peer: ShardId) {
        if let Some(replaced) = self.replaced.remove(&peer) {
            Arc::make_mut(&mut self.closed).remove(&replaced);
        }
    }

    /// Removes nothing, since a later page may repeat what a replaced log had.
    pub fn copy_log(&mut self, peer: ShardId, accounts: &[AccountId], position: LogPosition) {
        Arc::make_mut(&mut self.closed).insert(accounts);
        self.peer_positions.insert(peer, position);
    }
}
