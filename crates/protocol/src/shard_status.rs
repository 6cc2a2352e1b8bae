//! What a shard's leader reports about the ledger.

use serde::{Deserialize, Serialize};

use crate::{Amount, ClusterVersion, RecoverySummary, ShardId, TransferResult};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSummary {
    pub height: u64,
    /// Receipts that have arrived and are not credited yet.
    pub backlog: u64,
    pub base_fee: Amount,
    pub receipt_quota: u64,
    /// The bound of P4: the most blocks from a transfer's save to its credit.
    pub delay_bound_blocks: u64,
    pub account_count: u64,
    pub fee_balance: Amount,
    /// Outgoing receipts that are not acknowledged yet.
    pub outbox_receipts: u64,
    /// Age of the oldest outgoing receipt that is not acknowledged yet.
    pub oldest_receipt_age_blocks: u64,
    pub halted_pair_count: u32,
    pub recovery: RecoverySummary,
    /// Totals since genesis.
    pub local_count: u64,
    pub debit_count: u64,
    pub credit_count: u64,
    pub rejected_count: u64,
    /// The version that the shard's log has activated.
    pub cluster_version: ClusterVersion,
}

/// Both directions between the reporting shard and `peer`, as the reporting shard knows them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PairStatus {
    pub peer: ShardId,
    pub next_send: u64,
    /// Outgoing receipts below this sequence are credited.
    pub acknowledged: u64,
    pub send_limit: u64,
    pub released: u64,
    pub next_expected: u64,
    /// Incoming receipts that have arrived and are not credited yet.
    pub backlog: u64,
    /// Window granted to `peer` and not consumed yet.
    pub granted_window: u64,
    pub halted: bool,
}

/// One sealed block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BlockSummary {
    pub height: u64,
    pub sealed_unix_ms: u64,
    /// Incoming receipts credited in the block.
    pub credited: u64,
    pub backlog: u64,
    pub base_fee: Amount,
    /// The longest time from arrival to credit among them; 1 is the block of arrival.
    pub max_delay_blocks: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quote {
    pub fee: Amount,
    pub expected_delay_blocks: u64,
    pub delay_bound_blocks: u64,
}

/// A recorded transfer with its current result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferStatus {
    pub event: crate::Event,
    pub result: TransferResult,
}

/// A shard's state at the instant before it entered an audit epoch. Receipts and acks carry the
/// epoch, so the captures of one epoch form a consistent cut.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AuditCapture {
    /// Sum over ordinary accounts.
    pub balances: u128,
    pub fees: Amount,
    /// `SUPPLY_MAX` less the issuer's balance on shard 0; zero on other shards. In two's complement,
    /// since the stored layout is unsigned.
    pub supply: Amount,
    /// What the recovery account has paid on this shard. Format 1 could also leave a negative value.
    pub recovery_adjustment: i128,
    /// Indexed by source shard.
    pub next_expected: Vec<u64>,
    /// The outboxes that are not empty.
    pub outboxes: Vec<OutboxCapture>,
    /// The part of `balances` that is in closed accounts.
    pub closed_balances: u128,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OutboxCapture {
    pub destination: ShardId,
    pub first_sequence: u64,
    pub amounts: Vec<Amount>,
}

/// Totals at one consistent cut.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Audit {
    /// Negative once the burns include more of `recovery_adjustment` than was minted.
    pub supply: i128,
    pub balances: u128,
    pub fees: u128,
    pub in_flight: u128,
    pub recovery_adjustment: i128,
    pub closed_balances: u128,
}

impl Audit {
    /// Sums `captures`, which are of one epoch and indexed by shard.
    pub fn from_captures(captures: &[AuditCapture]) -> Self {
        let mut audit = Self::default();
        for (source, capture) in captures.iter().enumerate() {
            audit.supply += i128::from(capture.supply.cast_signed());
            audit.balances += capture.balances;
            audit.closed_balances += capture.closed_balances;
            audit.fees += u128::from(capture.fees);
            audit.recovery_adjustment += capture.recovery_adjustment;
            for outbox in &capture.outboxes {
                let next_expected = captures[outbox.destination as usize].next_expected[source];
                let credited_count = next_expected.saturating_sub(outbox.first_sequence) as usize;
                let in_flight = outbox.amounts.iter().skip(credited_count);
                audit.in_flight += in_flight.map(|&amount| u128::from(amount)).sum::<u128>();
            }
        }
        audit
    }

    pub fn is_ok(&self) -> bool {
        self.is_balanced() && self.closed_balances == 0
    }

    /// Whether the money sums to the supply.
    pub fn is_balanced(&self) -> bool {
        u128::try_from(self.supply + self.recovery_adjustment)
            == Ok(self.balances + self.fees + self.in_flight)
    }
}
