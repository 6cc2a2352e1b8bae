//! The state of a shard that has lost committed entries.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::bounded::decode_batch;
use crate::{AccountId, Amount, NODE_COUNT_MAX, NodeId, ShardId, Stamp, Time};

/// 2025-01-01T00:00:00Z.
pub const RECOVERY_CLOCK_ORIGIN_UNIX_MS: u64 = 1_735_689_600_000;

/// About 28 years. A clock beyond it is taken to be wrong, since its account ids could reach 16 digits.
pub const RECOVERY_CLOCK_MS_MAX: u64 = 900_000_000_000;

/// After a recovery, account ids continue from this many per millisecond of the recovery clock.
/// They have at most 15 digits, which a spreadsheet holds exactly.
const ACCOUNT_IDS_PER_MS: u64 = 1024;

/// The least that a recovery adds to the first asset's account ids. With that, every asset skips the
/// ids that the lost state can have issued.
pub const RECOVERY_ID_STEP: u64 = 1 << 40;

/// The low bits of a term count elections. The rest are its recovery epoch.
const ELECTION_BITS: u32 = 28;

/// Two recoveries that know nothing of each other get the same epoch once in this many cases. Their
/// replicas then find conflicting commits. The epochs that 0.3.0 took from clocks leave room for
/// 32,768 such steps.
const EPOCH_STEP_MAX: u64 = 1 << 20;

/// Each recovery starts an epoch of terms, which identifies its history. Logs of different epochs
/// are never merged.
pub const fn get_recovery_epoch(term: u64) -> u64 {
    term >> ELECTION_BITS
}

/// No replica leads in this term.
pub const fn get_first_term(recovery_epoch: u64) -> u64 {
    recovery_epoch << ELECTION_BITS
}

/// Returns an epoch above `known_epoch`, by a step that `random` determines.
pub const fn draw_next_epoch(known_epoch: u64, random: u64) -> u64 {
    known_epoch + 1 + random % EPOCH_STEP_MAX
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RecoveryPhase {
    /// The only phase in which the shard serves clients.
    #[default]
    Open,
    /// The shard `witness` holds something that this shard has lost. Waits for an operator.
    Rewound { witness: ShardId },
    /// Copies the credits and debits that it has lost from its peers' histories.
    Copying,
    /// Holds everything that its peers do, and waits for every pair to resume.
    Resuming,
}

impl RecoveryPhase {
    pub const fn get_name(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::Rewound { .. } => "rewound",
            Self::Copying | Self::Resuming => "reconciling",
        }
    }

    /// Whether the shard was recovered, and will open without an operator.
    pub const fn is_reconciling(self) -> bool {
        matches!(self, Self::Copying | Self::Resuming)
    }

    /// Says why `shard` serves no client, unless it is open.
    pub fn describe_closure(self, shard: ShardId) -> Option<String> {
        match self {
            Self::Open => None,
            Self::Rewound { witness } => Some(format!(
                "shard {shard} has stopped, because it runs on an old state: shard {witness} has \
                 seen it further ahead. Run `bursa cluster recover-shard {shard}`"
            )),
            Self::Copying | Self::Resuming => Some(format!(
                "shard {shard} was recovered, and opens once it has reconciled with every other \
                 shard"
            )),
        }
    }
}

/// A shard's phase, and the outcome of its latest recovery.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecoverySummary {
    pub phase: RecoveryPhase,
    /// The recoveries that the shard's history has passed through.
    pub recovery_count: u32,
    /// The last entry that is known to precede the loss. Absent if the shard ran on from an old state,
    /// or was recovered from a replica that may have missed an earlier recovery.
    pub last_intact_entry: Option<Stamp>,
    /// The events up to that entry. Zero if that is unknown.
    pub intact_event_count: u64,
    pub replayed_credit_count: u64,
    pub restored_debit_count: u64,
    /// What the recovery account paid for the payers that could not fund their restored debits.
    pub shortfall: Amount,
}

/// Identifies a completed recovery of a shard, and so the history that follows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecoveryId {
    pub recovery_count: u32,
    /// Distinguishes two recoveries from one state, which have the same `recovery_count`. Zero for
    /// a recovery by a version that did not record it.
    pub reopened_unix_ms: u64,
}

/// The accounts that need an operator's attention after a shard's latest recovery.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecoveryDetails {
    /// By payer, what the recovery account paid for it.
    pub shortfalls: BTreeMap<AccountId, Amount>,
    /// Lost accounts that a peer knew of. They exist again, without their external ids.
    pub recreated_accounts: Vec<AccountId>,
}

/// The end of a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HistoryPoint {
    pub last_entry: Stamp,
    pub event_count: u64,
}

/// Ordered as Raft orders logs: by term, then by index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    pub term: u64,
    pub index: u64,
}

/// The end of a replica's log, which a recovery from it takes as committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEnd {
    pub replica_id: u64,
    pub last_entry: LogPosition,
    /// The last entry that the replica knows to be committed.
    pub last_commit: LogPosition,
    /// After `last_entry`. Its height is that of the last applied entry.
    pub state: HistoryPoint,
    pub condition: LogCondition,
    /// The lowest last entry of a candidate that the replica would vote for. Absent if it does not
    /// vote. Above `last_entry` for a compared copy or a log with a gap.
    pub vote_floor: Option<LogPosition>,
    /// The replica is writing a recovery, and takes no other request until that ends.
    pub is_recovery_pending: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LogCondition {
    Intact,
    /// Its files were copied into place, and may be old.
    Copied,
    /// It is known to lack something that its replica, or another, had stored.
    Incomplete,
    /// Another history of the shard conflicts with it.
    Diverged,
}

/// Makes a replica leave its epoch for good, unless it has changed since the survey.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    /// The epoch that the recovery will start.
    pub epoch: u64,
    /// The epoch of the replica's term.
    pub surveyed_epoch: u64,
    /// Absent if the replica reported no [`LogEnd`].
    pub last_entry: Option<LogPosition>,
    /// The epoch is rewound, and never serves again. Its leader and its log may then change.
    pub is_rewound: bool,
}

impl Fence {
    pub fn is_epoch_valid(&self) -> bool {
        self.surveyed_epoch < self.epoch && self.epoch < get_recovery_epoch(u64::MAX)
    }
}

/// What a [`crate::ShardSurvey`] tells the replica that it has chosen.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryPlan {
    /// The new epoch. The replica refuses unless its [`Fence`] has the same.
    pub epoch: u64,
    /// Entries that the other replicas show to be committed.
    #[serde(deserialize_with = "decode_batch")]
    pub commits: Vec<LogPosition>,
    /// The log is the one that the voters would elect, so all of it counts as committed.
    pub is_lossless: bool,
    /// The replicas hold conflicting commits, so no commit is known to precede the loss.
    pub is_forked: bool,
    /// The highest term of the shard that any reached node knows of.
    pub highest_term: u64,
}

/// Names a history that lost to another, and that a node keeps until the operator deletes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RetainedId {
    pub shard: ShardId,
    pub checksum: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RetainedAction {
    /// Answered with `RetainedHistory`.
    Describe,
    /// Answered with `Events`.
    GetEvents { first_index: u64, limit: u32 },
    /// Answered with `RetainedHistoryDeleted`.
    Delete,
}

impl fmt::Display for RetainedId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}-{:08x}", self.shard, self.checksum)
    }
}

impl FromStr for RetainedId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let id = text.split_once('-').and_then(|(shard, checksum)| {
            Some(Self {
                shard: shard.parse().ok()?,
                checksum: u32::from_str_radix(checksum, 16).ok()?,
            })
        });
        id.ok_or("expected an id that `bursa cluster retained list` prints, such as 3-0c5e91af")
    }
}

/// The low bits of a replica id are its node.
pub const fn get_replica_node(replica_id: u64) -> NodeId {
    (replica_id % NODE_COUNT_MAX as u64) as NodeId
}

impl Time {
    /// Returns the account id that the wall clock has reached since 2025, or zero if it is out of range.
    ///
    /// A recovery cannot know which account ids the lost state had used, and two recoveries from
    /// one copy know nothing of each other. Only the clock sets their ids apart.
    pub fn get_recovery_account_id(&self) -> AccountId {
        let elapsed_ms = self.unix_ms.saturating_sub(RECOVERY_CLOCK_ORIGIN_UNIX_MS);
        if elapsed_ms < RECOVERY_CLOCK_MS_MAX { elapsed_ms * ACCOUNT_IDS_PER_MS } else { 0 }
    }
}
