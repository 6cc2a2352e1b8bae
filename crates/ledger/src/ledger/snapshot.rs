//! The format of a ledger's snapshot: accounts and pairs, and then a section per feature.
//!
//! The first byte is the format. Format 2 adds the account indexes, `backlogs`, `recovery` and
//! `payroll` to format 1. Format 3 adds to `payroll` and `recovery`. Format 4 adds the state of the
//! wallet operations. Format 5 adds to `payroll`, and adds the freeze versions. Format 6 adds the ids
//! of restored payroll debits, and `Details::is_non_payroll`. From 7 on, the format is the shard's
//! cluster version, and each [`SnapshotSection`] has a tag.

use std::sync::Arc;

use bursa_protocol::wire::{
    DecodeError, RopeBuilder, StreamInput, decode_slice, encode_value, take_value,
};
use bursa_protocol::{ClusterVersion, LedgerConfig, Settings, ShardId};
use serde::{Deserialize, Serialize};

use super::recovery::RecoveryState;
use super::{AuditState, Ledger, Progress};
use crate::accounts::PeerAssetAccounts;
use crate::closures::Closures;
use crate::holds::Holds;
use crate::holds::rejected_captures::RejectedCaptures;
use crate::payroll::PayrollBatches;
use crate::receipt_details::ReceiptDetails;
use crate::transactions::restored::RestoredTransactions;

/// The tag before one feature's state. An absent section leaves that state empty. Variants are
/// only appended.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum SnapshotSection {
    Payroll,
    Holds,
    ReceiptDetails,
    Closures,
    FreezeVersions,
    Heights,
    Debts,
    UncertainCredits,
    PayrollRuns,
    HoldMemos,
    Assets,
    SpendingLimits,
    Settings,
    HoldLifetimes,
    PeerAssetAccounts,
    ReplacedClosures,
    PayrollTokens,
    RejectedCaptures,
    PausedClosures,
    LateCredits,
    RestoredTransactions,
    HoldTokens,
    PayerTokens,
}

impl SnapshotSection {
    const ALL: &[Self] = &[
        Self::Payroll,
        Self::Holds,
        Self::ReceiptDetails,
        Self::Closures,
        Self::FreezeVersions,
        Self::Heights,
        Self::Debts,
        Self::UncertainCredits,
        Self::PayrollRuns,
        Self::HoldMemos,
        Self::Assets,
        Self::SpendingLimits,
        Self::Settings,
        Self::HoldLifetimes,
        Self::PeerAssetAccounts,
        Self::ReplacedClosures,
        Self::PayrollTokens,
        Self::RejectedCaptures,
        Self::PausedClosures,
        Self::LateCredits,
        Self::RestoredTransactions,
        Self::HoldTokens,
        Self::PayerTokens,
    ];

    /// Returns the first cluster version whose snapshots have the section.
    const fn get_first_version(self) -> ClusterVersion {
        match self {
            Self::Payroll
            | Self::Holds
            | Self::ReceiptDetails
            | Self::Closures
            | Self::FreezeVersions
            | Self::Heights
            | Self::Debts
            | Self::UncertainCredits => ClusterVersion::FIRST,
            Self::Assets | Self::SpendingLimits => ClusterVersion(8),
            Self::Settings => Settings::FIRST_VERSION,
            Self::PeerAssetAccounts => PeerAssetAccounts::FIRST_VERSION,
            Self::ReplacedClosures => Closures::REMOVAL_VERSION,
            Self::PausedClosures => Closures::PAUSE_VERSION,
            Self::LateCredits => Closures::LATE_CREDIT_VERSION,
            Self::RestoredTransactions => RestoredTransactions::FIRST_VERSION,
            Self::HoldLifetimes => bursa_protocol::Details::DIGEST_VERSION,
            Self::RejectedCaptures => RejectedCaptures::FIRST_VERSION,
            Self::HoldTokens | Self::PayerTokens => crate::TokenKey::FIRST_VERSION,
            Self::HoldMemos => ClusterVersion(8),
            Self::PayrollRuns => ClusterVersion(8),
            Self::PayrollTokens => bursa_protocol::RUN_TOKEN_VERSION,
        }
    }

    /// Returns the sections that a snapshot of `version` has without tags.
    fn list_untagged(version: u8) -> &'static [Self] {
        match version {
            ..=2 => &Self::ALL[..1],
            6 => &Self::ALL[..5],
            _ => &[],
        }
    }
}

impl Ledger {
    pub fn encode_snapshot(&self, output: &mut Vec<u8>) {
        let mut builder = RopeBuilder::default();
        self.build_snapshot(&mut builder);
        builder.build().append_to(output);
    }

    /// Like [`Self::encode_snapshot`], without a copy of the rows of payrolls.
    pub fn build_snapshot(&self, builder: &mut RopeBuilder) {
        encode_value(&(self.cluster_version, self.config, self.shard), &mut builder.buffer);
        self.accounts.encode(builder);
        let output = &mut builder.buffer;
        encode_value(&(&self.outgoing, &self.incoming, &self.progress, &self.audit), output);
        encode_value(&(&self.backlogs, &self.recovery), output);
        let sections = SnapshotSection::ALL.iter();
        let sections = sections.filter(|it| it.get_first_version() <= self.cluster_version);
        encode_value(&sections.clone().count(), output);
        for section in sections {
            encode_value(section, &mut builder.buffer);
            self.encode_section(*section, builder);
        }
    }

    /// Returns the cluster version of the snapshot `input`, whose further layout may be unknown.
    pub fn peek_snapshot_version(input: &[u8]) -> ClusterVersion {
        ClusterVersion::FIRST.max(ClusterVersion(input.first().copied().unwrap_or(0)))
    }

    /// The caller checks [`Self::peek_snapshot_version`] first, or a later version reads as damage.
    pub fn decode_snapshot(
        config: LedgerConfig,
        shard: ShardId,
        input: &[u8],
    ) -> Result<Self, DecodeError> {
        decode_slice(input, |input| Self::read_snapshot(config, shard, input))
    }

    /// Like [`Self::decode_snapshot`], from a stream.
    pub fn read_snapshot(
        config: LedgerConfig,
        shard: ShardId,
        input: &mut StreamInput,
    ) -> Result<Self, DecodeError> {
        let version: u8 = take_value(input)?;
        let cluster_version = Self::peek_snapshot_version(&[version]);
        if matches!(version, 0 | 3..=5) {
            return Err(DecodeError(format!("format {version}, which no release has written")));
        }
        let owner: (LedgerConfig, ShardId) = take_value(input)?;
        if owner != (config, shard) {
            return Err(DecodeError(format!("snapshot of {owner:?}, not {:?}", (config, shard))));
        }
        let mut ledger = Self { cluster_version, ..Self::new(config, shard) };
        ledger.accounts.restore(input, version)?;
        ledger.accounts.later.has_system_accounts = cluster_version > ClusterVersion::FIRST;
        ledger.outgoing.restore(take_value(input)?)?;
        ledger.incoming.restore(take_value(input)?)?;
        ledger.progress = take_value(input)?;
        ledger.audit = match version {
            ..=2 => AuditState::take_format_2(input)?,
            _ => take_value(input)?,
        };
        if version >= 2 {
            ledger.backlogs = take_value(input)?;
            ledger.recovery = match version {
                2 => RecoveryState::take_format_2(input)?,
                _ => take_value(input)?,
            };
        }
        for &section in SnapshotSection::list_untagged(version) {
            ledger.decode_section(section, version, input)?;
        }
        let tagged_count: usize = if version >= 7 { take_value(input)? } else { 0 };
        for _ in 0..tagged_count {
            ledger.decode_section(take_value(input)?, version, input)?;
        }
        match input.get_remaining_bytes() {
            0 => Ok(ledger),
            length => Err(DecodeError(format!("{length} trailing bytes"))),
        }
    }

    fn encode_section(&self, section: SnapshotSection, builder: &mut RopeBuilder) {
        let output = &mut builder.buffer;
        match section {
            SnapshotSection::Payroll => self.payroll.encode(builder),
            SnapshotSection::PayrollRuns => {
                builder.encode_value(&self.payroll.runs, self.payroll.runs.iter_buffers())
            }
            SnapshotSection::PayrollTokens => {
                encode_value(&self.payroll.runs.token_digests, output)
            }
            SnapshotSection::PayerTokens => {
                encode_value(self.payroll.get_usage().get_tokens(), output)
            }
            SnapshotSection::HoldTokens => self.holds.encode_tokens(output),
            SnapshotSection::Assets => self.encode_assets(output),
            SnapshotSection::SpendingLimits => encode_value(&self.spending_limits, output),
            SnapshotSection::Holds => self.holds.encode(builder),
            SnapshotSection::HoldLifetimes => self.holds.encode_lifetimes(output),
            SnapshotSection::RejectedCaptures => encode_value(&self.rejected_captures, output),
            SnapshotSection::HoldMemos => self.holds.encode_memos(builder),
            SnapshotSection::ReceiptDetails => {
                for (outgoing, incoming) in self.outgoing.iter().zip(self.incoming.iter()) {
                    encode_value(&(&outgoing.details, &incoming.details), output);
                }
            }
            SnapshotSection::Heights => encode_value(&self.heights, output),
            SnapshotSection::UncertainCredits => encode_value(&self.uncertain_ends, output),
            SnapshotSection::Settings => encode_value(&self.settings, output),
            SnapshotSection::PeerAssetAccounts => encode_value(&self.assets.peer_accounts, output),
            SnapshotSection::ReplacedClosures => encode_value(&self.closures.replaced, output),
            SnapshotSection::PausedClosures => encode_value(&self.closures.paused, output),
            SnapshotSection::LateCredits => encode_value(&self.closures.late_credits, output),
            SnapshotSection::RestoredTransactions => {
                encode_value(&self.restored_transactions, output)
            }
            SnapshotSection::Debts => encode_value(&self.debts, output),
            SnapshotSection::Closures => encode_value(&self.closures, output),
            SnapshotSection::FreezeVersions => encode_value(&self.accounts.freeze_versions, output),
        }
    }

    fn decode_section(
        &mut self,
        section: SnapshotSection,
        version: u8,
        input: &mut StreamInput,
    ) -> Result<(), DecodeError> {
        match section {
            SnapshotSection::Payroll => {
                let Progress { local_count, debit_count, stamp, .. } = self.progress;
                let last_debit_unix_ms = (local_count + debit_count > 0).then_some(stamp.unix_ms);
                self.payroll = PayrollBatches::decode(input, version, last_debit_unix_ms)?.into();
            }
            SnapshotSection::PayrollRuns => {
                Arc::make_mut(&mut self.payroll).runs = take_value(input)?
            }
            SnapshotSection::PayrollTokens => {
                Arc::make_mut(&mut self.payroll).runs.token_digests = take_value(input)?
            }
            SnapshotSection::PayerTokens => {
                Arc::make_mut(&mut self.payroll).decode_payer_tokens(input)?
            }
            SnapshotSection::HoldTokens => self.holds.decode_tokens(input)?,
            SnapshotSection::Assets => self.decode_assets(input)?,
            SnapshotSection::SpendingLimits => self.spending_limits = take_value(input)?,
            SnapshotSection::Holds => self.holds = Holds::decode(input)?,
            SnapshotSection::HoldLifetimes => self.holds.decode_lifetimes(input)?,
            SnapshotSection::RejectedCaptures => self.rejected_captures = take_value(input)?,
            SnapshotSection::HoldMemos => self.holds.decode_memos(input)?,
            SnapshotSection::ReceiptDetails => {
                for peer in 0..self.outgoing.len() {
                    let details: (ReceiptDetails, ReceiptDetails) = take_value(input)?;
                    if details != Default::default() {
                        (self.outgoing[peer].details, self.incoming[peer].details) = details;
                    }
                }
            }
            SnapshotSection::Heights => self.heights = take_value(input)?,
            SnapshotSection::UncertainCredits => self.uncertain_ends = take_value(input)?,
            SnapshotSection::Settings => self.set_settings(take_value(input)?),
            SnapshotSection::PeerAssetAccounts => self.assets.peer_accounts = take_value(input)?,
            SnapshotSection::ReplacedClosures => self.closures.replaced = take_value(input)?,
            SnapshotSection::PausedClosures => self.closures.paused = take_value(input)?,
            SnapshotSection::LateCredits => self.closures.late_credits = take_value(input)?,
            SnapshotSection::RestoredTransactions => {
                self.restored_transactions = take_value(input)?
            }
            SnapshotSection::Debts => self.debts = take_value(input)?,
            SnapshotSection::Closures => self.closures = take_value(input)?,
            SnapshotSection::FreezeVersions => self.accounts.freeze_versions = take_value(input)?,
        }
        Ok(())
    }
}
