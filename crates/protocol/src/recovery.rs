//! The state of a shard that has lost committed entries.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{AccountId, Amount, ShardId, Stamp, Time};

/// 2025-01-01T00:00:00Z.
const RECOVERY_CLOCK_ORIGIN_UNIX_MS: u64 = 1_735_689_600_000;

/// About 34 years. A clock beyond it is taken to be wrong.
pub const RECOVERY_CLOCK_MS_MAX: u64 = 1 << 40;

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
    /// The last entry before the loss. Absent if the shard ran on before the loss was detected.
    pub last_intact_entry: Option<Stamp>,
    pub replayed_credit_count: u64,
    pub restored_debit_count: u64,
    /// What the recovery account paid for the payers that could not fund their restored debits.
    pub shortfall: Amount,
}

/// The accounts that need an operator's attention after a shard's latest recovery.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecoveryDetails {
    /// By payer, what the recovery account paid for it.
    pub shortfalls: BTreeMap<AccountId, Amount>,
    /// Lost accounts that a peer knew of. They exist again, without their external ids.
    pub recreated_accounts: Vec<AccountId>,
}

impl Time {
    /// Returns the wall clock in milliseconds since 2025, or zero if it is out of range.
    ///
    /// A recovery cannot know which epochs and account ids the lost state had used, and two
    /// recoveries from one copy know nothing of each other. Only the clock sets them apart.
    pub fn get_recovery_clock_ms(&self) -> u64 {
        let elapsed_ms = self.unix_ms.saturating_sub(RECOVERY_CLOCK_ORIGIN_UNIX_MS);
        if elapsed_ms < RECOVERY_CLOCK_MS_MAX { elapsed_ms } else { 0 }
    }
}
