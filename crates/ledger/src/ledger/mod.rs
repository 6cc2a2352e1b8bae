//! The replicated state of one shard, and reads of it.

mod account_page;
pub(crate) mod apply;
mod audit;
mod credits;
mod postings;
mod recovery;
mod results;
mod settings;
mod snapshot;

use std::collections::BTreeMap;
use std::sync::Arc;

use bursa_protocol::wire::encode_value;
use bursa_protocol::*;
use serde::{Deserialize, Serialize};

pub use self::apply::InvariantViolation;
use self::recovery::RecoveryState;
pub(crate) use self::recovery::{ENTRY_COPIES_MAX, RecoveryStep};
use crate::accounts::{Accounts, get_genesis_count};
use crate::assets::Assets;
use crate::backlog::Backlogs;
use crate::closures::Closures;
use crate::debts::Debts;
use crate::heights::Heights;
use crate::holds::Holds;
use crate::holds::rejected_captures::RejectedCaptures;
use crate::leader::shard_set::ShardSet;
use crate::limits::Limits;
use crate::message::{Body, Delivery, PairMessage};
use crate::pair::{Incoming, Outgoing, Window};
use crate::pair_table::PairTable;
use crate::payroll::PayrollBatches;
use crate::receipt::fold_checksum;
use crate::sealed_blocks::SealedBlocks;
use crate::spending_limits::SpendingLimits;
use crate::stream::Side;
use crate::transactions::restored::RestoredTransactions;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Ledger {
    pub(crate) config: LedgerConfig,
    pub(crate) settings: ShardSettings,
    /// Those of the target quota.
    pub(crate) limits: Limits,
    pub(crate) shard: ShardId,
    pub(crate) accounts: Accounts,
    pub(crate) assets: Assets,
    /// Indexed by destination. The shard's own element is unused.
    pub(crate) outgoing: PairTable<Outgoing>,
    /// Indexed by source. The shard's own element is unused.
    pub(crate) incoming: PairTable<Incoming>,
    pub(crate) backlogs: Backlogs,
    pub(crate) holds: Holds,
    pub(crate) rejected_captures: RejectedCaptures,
    pub(crate) restored_transactions: RestoredTransactions,
    pub(crate) progress: Progress,
    pub(crate) audit: AuditState,
    recovery: RecoveryState,
    /// Shared, so that a clone for a snapshot copies no batches.
    pub(crate) payroll: Arc<PayrollBatches>,
    pub(crate) closures: Closures,
    pub(crate) debts: Debts,
    pub(crate) spending_limits: SpendingLimits,
    pub(crate) heights: Heights,
    /// By destination. See [`crate::entry::PairUpdate::UncertainCredits`].
    pub(crate) uncertain_ends: BTreeMap<ShardId, u64>,
    cluster_version: ClusterVersion,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Progress {
    digest: u64,
    stamp: Stamp,
    /// The block that the next entry belongs to. Its `base_fee` is that of the last seal.
    pub open_block: BlockSummary,
    pub sealed_blocks: SealedBlocks,
    pub credit_cursor: ShardId,
    pub local_count: u64,
    pub debit_count: u64,
    credit_count: u64,
    pub rejected_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct AuditState {
    pub epoch: u64,
    /// `capture` is the shard's part of the cuts for `previous_epoch + 1..=epoch`.
    previous_epoch: u64,
    pub capture: Arc<AuditCapture>,
    /// Of the first asset.
    pub recovery_adjustment: i128,
}

impl Ledger {
    pub fn new(config: LedgerConfig, shard: ShardId) -> Self {
        assert!(shard < config.shard_count, "shard {shard} of {}", config.shard_count);
        let limits = Limits::new(&config);
        let window = Window { send_limit: limits.base_window, released: 0 };
        let create_outgoing = |peer| Outgoing {
            window,
            account_count: get_genesis_count(&config, peer),
            ..Outgoing::default()
        };
        let create_incoming = |_| Incoming { window, ..Incoming::default() };
        let mut identity = Vec::new();
        encode_value(&(config, shard), &mut identity);
        Self {
            config,
            settings: Settings::from_config(&config).into(),
            limits,
            shard,
            accounts: Accounts::new(&config, shard),
            assets: Assets::default(),
            outgoing: PairTable::new((0..config.shard_count).map(create_outgoing)),
            incoming: PairTable::new((0..config.shard_count).map(create_incoming)),
            backlogs: Backlogs::default(),
            holds: Holds::default(),
            rejected_captures: RejectedCaptures::default(),
            restored_transactions: RestoredTransactions::default(),
            progress: Progress {
                digest: fold_checksum(0, crc32fast::hash(&identity).into()),
                ..Progress::default()
            },
            audit: AuditState::default(),
            recovery: RecoveryState::default(),
            payroll: Arc::default(),
            closures: Closures::default(),
            debts: Debts::default(),
            spending_limits: SpendingLimits::default(),
            heights: Heights::default(),
            uncertain_ends: BTreeMap::new(),
            cluster_version: ClusterVersion::FIRST,
        }
    }

    /// Returns a running digest of every applied entry and of the balances that it left.
    pub fn get_digest(&self) -> u64 {
        self.progress.digest
    }

    /// Returns the version of the next entry and of a snapshot. Only a barrier entry raises it, so it
    /// changes at the same log index on every replica.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.cluster_version
    }

    /// Returns the stamp of the last entry.
    pub fn get_stamp(&self) -> Stamp {
        self.progress.stamp
    }

    /// Returns the height of the open block, which is the number of sealed blocks.
    pub fn get_height(&self) -> u64 {
        self.progress.open_block.height
    }

    /// Returns the number of receipts that wait for quota.
    pub fn get_backlog(&self) -> u64 {
        self.progress.open_block.backlog
    }

    pub fn get_summary(&self) -> ShardSummary {
        let oldest_height = self.find_oldest_receipt_height();
        ShardSummary {
            outbox_receipts: self.list_outboxes().map(|(_, length)| length).sum(),
            oldest_receipt_age_blocks: oldest_height.map_or(0, |saved| self.get_height() - saved),
            halted_pair_count: self.list_halted_peers().iter().count() as u32,
            ..self.get_summary_without_pairs()
        }
    }

    /// Leaves the fields at zero that take a visit of each active pair.
    pub fn get_summary_without_pairs(&self) -> ShardSummary {
        let Progress { open_block, local_count, debit_count, credit_count, rejected_count, .. } =
            self.progress;
        ShardSummary {
            height: open_block.height,
            backlog: open_block.backlog,
            base_fee: open_block.base_fee,
            receipt_quota: self.settings.credit_quota,
            delay_bound_blocks: self.limits.delay_bound_blocks,
            account_count: self.accounts.get_total_count(),
            fee_balance: self.accounts.fee_balance,
            outbox_receipts: 0,
            oldest_receipt_age_blocks: 0,
            halted_pair_count: 0,
            recovery: self.recovery.summary,
            local_count,
            debit_count,
            credit_count,
            rejected_count,
            cluster_version: self.cluster_version,
        }
    }

    /// Returns each destination that has unacknowledged receipts, with their number.
    pub fn list_outboxes(&self) -> impl Iterator<Item = (ShardId, u64)> {
        let lengths = self.outgoing.iter_active().map(|(peer, it)| (peer, it.outbox.len() as u64));
        lengths.filter(|&(_, length)| length > 0)
    }

    pub(crate) fn find_oldest_receipt_height(&self) -> Option<u64> {
        self.outgoing.iter_active().filter_map(|(_, pair)| Some(pair.outbox.front()?.height)).min()
    }

    /// Returns one status per other shard.
    pub fn get_pairs(&self) -> Vec<PairStatus> {
        self.get_peers().map(|peer| self.get_pair(peer)).collect()
    }

    pub(crate) fn get_pair(&self, peer: ShardId) -> PairStatus {
        let (outgoing, incoming) = (&self.outgoing[peer as usize], &self.incoming[peer as usize]);
        PairStatus {
            peer,
            next_send: outgoing.get_next_send(),
            acknowledged: outgoing.acknowledged.sequence,
            send_limit: outgoing.window.send_limit,
            released: outgoing.window.released,
            next_expected: incoming.credited.sequence,
            backlog: self.backlogs.get_length(peer) as u64,
            granted_window: incoming.window.get_remaining(incoming.credited.sequence),
            halted: self.is_halted(peer),
        }
    }

    pub(crate) fn is_halted(&self, peer: ShardId) -> bool {
        Side::ALL.into_iter().any(|side| self.is_side_halted(side, peer))
    }

    pub(crate) fn is_side_halted(&self, side: Side, peer: ShardId) -> bool {
        match side {
            Side::Source => self.outgoing[peer as usize].halt.is_some(),
            Side::Destination => self.incoming[peer as usize].is_halted,
        }
    }

    pub(crate) fn has_halted_pair(&self) -> bool {
        !self.list_halted_peers().is_empty()
    }

    pub(crate) fn list_halted_peers(&self) -> ShardSet {
        let destinations = self.outgoing.iter_active().filter(|(_, pair)| pair.halt.is_some());
        let sources = self.incoming.iter_active().filter(|(_, pair)| pair.is_halted);
        let mut peers = ShardSet::default();
        peers.extend(destinations.map(|(peer, _)| peer).chain(sources.map(|(peer, _)| peer)));
        peers
    }

    /// Finds a payment to `payee` whose credit the shard has not seen, or an open hold for it.
    pub(crate) fn find_pending_payment(&self, payee: AccountId, id: TransferId) -> Option<Record> {
        let outgoing = &self.outgoing[get_shard(payee, self.config.shard_count) as usize];
        let mut receipts = outgoing.outbox.iter().zip(outgoing.acknowledged.sequence..);
        receipts
            .find(|(saved, _)| (saved.receipt.id, saved.receipt.to) == (id.as_u64_pair(), payee))
            .map(|(saved, sequence)| saved.receipt.to_record(RecordKind::Debit, sequence))
            .or_else(|| self.holds.find_by_payee(payee, id))
    }

    pub(crate) fn is_peer(&self, shard: ShardId) -> bool {
        shard != self.shard && shard < self.config.shard_count
    }

    pub(crate) fn get_peers(&self) -> impl Iterator<Item = ShardId> {
        (0..self.config.shard_count).filter(|&shard| shard != self.shard)
    }

    pub fn get_account(&self, account: AccountId) -> Option<Account> {
        let held = self.holds.get_total(account).amount;
        let key = self.accounts.get_key(account);
        Some(Account {
            id: account,
            balance: self.accounts.get_balance(account)? + held,
            held: held + self.payroll.runs.get_reserved(account),
            debt: self.get_debt(account),
            frozen: self.accounts.is_frozen(account),
            freeze_version: self.accounts.get_freeze_version(account),
            status: self.closures.get_status(account),
            external_id: key.map(|(_, external_id)| external_id.to_owned()),
            group: key
                .filter(|&(group, external_id)| group != AccountGroup::Named(external_id))
                .map(|(group, _)| AccountGroup::to_owned(&group)),
            height: self.get_height(),
        })
    }

    /// Returns the current result of the transfer that `record` settled.
    ///
    /// # Panics
    /// Unless `record.kind.settles_id()`.
    pub fn get_transfer_result(&self, record: &Record) -> TransferResult {
        self.get_result(record, false)
    }

    pub(crate) fn get_result(&self, record: &Record, replayed: bool) -> TransferResult {
        let Record { fee, sequence, .. } = *record;
        match record.kind {
            RecordKind::Local => TransferResult::Credited { fee, sequence: None, replayed },
            RecordKind::Debit => {
                let pair = &self.outgoing[get_shard(record.to, self.config.shard_count) as usize];
                if sequence < pair.acknowledged.sequence {
                    TransferResult::Credited { fee, sequence: Some(sequence), replayed }
                } else {
                    TransferResult::Saved { fee, sequence, replayed }
                }
            }
            RecordKind::Rejected(reason) => TransferResult::Rejected { reason, replayed },
            RecordKind::Hold(state) => match state.get_reject_reason() {
                Some(reason) => TransferResult::Rejected { reason, replayed },
                None => TransferResult::Unknown { reason: UnknownReason::HoldOpen },
            },
            kind => panic!("a {kind:?} record settles no transfer id"),
        }
    }

    pub(crate) fn get_audit_capture(&self, epoch: u64) -> Option<&AuditCapture> {
        (self.audit.previous_epoch < epoch && epoch <= self.audit.epoch)
            .then_some(&self.audit.capture)
    }

    /// Returns all committed, unacknowledged receipts with their destinations. Any replica may send
    /// them; [`crate::FollowerSender`] paces that.
    pub fn get_undelivered_messages(&self) -> Vec<(ShardId, PairMessage)> {
        self.list_outboxes().flat_map(|(peer, _)| self.get_undelivered_messages_to(peer)).collect()
    }

    pub(crate) fn get_undelivered_messages_to(
        &self,
        peer: ShardId,
    ) -> impl Iterator<Item = (ShardId, PairMessage)> {
        let range = self.get_undelivered_range(peer);
        range.into_iter().flat_map(move |range| self.create_deliveries(peer, range))
    }

    /// Returns the sequences of the outbox for `peer`, unless it is empty or halted.
    pub(crate) fn get_undelivered_range(&self, peer: ShardId) -> Option<std::ops::Range<u64>> {
        let pair = self.outgoing.get_used(peer)?;
        let is_deliverable = pair.halt.is_none() && !pair.outbox.is_empty();
        is_deliverable.then(|| pair.acknowledged.sequence..pair.get_next_send())
    }

    /// An empty `range` yields a probe.
    pub(crate) fn create_deliveries(
        &self,
        peer: ShardId,
        range: std::ops::Range<u64>,
    ) -> impl Iterator<Item = (ShardId, PairMessage)> {
        let deliveries = Delivery::split_outbox(&self.outgoing[peer as usize], range);
        deliveries.map(move |delivery| (peer, self.create_message(Body::Delivery(delivery))))
    }

    pub(crate) fn create_message(&self, body: Body) -> PairMessage {
        PairMessage { audit_epoch: self.audit.epoch, body }
    }
}
