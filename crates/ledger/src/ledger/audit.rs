//! A shard's part of the consistent cuts that audits and backups are taken at.

use std::sync::Arc;

use bursa_protocol::wire::{DecodeError, StreamInput, take_value};
use bursa_protocol::*;

use super::{AuditState, Ledger};
use crate::entry::decode_entry;

impl AuditState {
    /// Formats 1 and 2 had no `closed_balances`.
    pub(super) fn take_format_2(input: &mut StreamInput) -> Result<Self, DecodeError> {
        let (epoch, previous_epoch) = take_value(input)?;
        let (balances, fees, supply, recovery_adjustment, next_expected, outboxes) =
            take_value(input)?;
        let capture = AuditCapture {
            balances,
            fees,
            supply,
            recovery_adjustment,
            next_expected,
            outboxes,
            ..AuditCapture::default()
        };
        Ok(Self {
            epoch,
            previous_epoch,
            capture: capture.into(),
            recovery_adjustment: take_value(input)?,
        })
    }
}

impl Ledger {
    pub fn get_audit_epoch(&self) -> u64 {
        self.audit.epoch
    }

    pub(crate) fn get_last_recovery(&self) -> Option<RecoveryId> {
        self.has_recovered().then(|| RecoveryId {
            recovery_count: self.recovery.summary.recovery_count,
            reopened_unix_ms: self.payroll.get_reopened_unix_ms().unwrap_or(0),
        })
    }

    /// Whether applying `entry` leaves a ledger in `audit_epoch` or a later one.
    pub fn reaches_audit_epoch(entry: &[u8], audit_epoch: u64) -> bool {
        decode_entry(entry).is_ok_and(|(header, _)| header.audit_epoch >= audit_epoch)
    }

    /// Sums the real balances and receipts, so that the audit cannot agree by construction. Returns
    /// `None` while a pair is halted, since its ends may disagree on what is in flight.
    pub fn capture_audit(&self) -> Option<AuditCapture> {
        if self.has_halted_pair() {
            return None;
        }
        let mut totals = self.accounts.later.sum_balances();
        for (asset, amount) in
            self.holds.iter().map(|(from, .., hold)| (get_asset(from), hold.amount))
        {
            totals.entry(asset).or_default().balances += u128::from(amount);
        }
        for (account, balance) in self.get_closed_balances().filter(|&(_, balance)| balance > 0) {
            totals.entry(get_asset(account)).or_default().closed_balances += u128::from(balance);
        }
        for (&asset, &adjustment) in &self.assets.recovery_adjustments {
            totals.entry(asset).or_default().recovery_adjustment = adjustment;
        }
        let first = totals.remove(&FIRST_ASSET).unwrap_or_default();
        let available: u128 = self.accounts.get_balances().iter().copied().map(u128::from).sum();
        let (mut outboxes, mut later_assets) =
            (Vec::new(), LaterAssetCapture { totals, ..LaterAssetCapture::default() });
        for (destination, pair) in
            self.outgoing.iter_active().filter(|(_, it)| !it.outbox.is_empty())
        {
            let amounts = pair.outbox.iter().map(|saved| saved.receipt.amount).collect();
            let first_sequence = pair.acknowledged.sequence;
            outboxes.push(OutboxCapture { destination, first_sequence, amounts });
            let assets = pair.outbox.iter().map(|saved| get_asset(saved.receipt.to));
            if assets.clone().any(|asset| asset != FIRST_ASSET) {
                later_assets.outbox_assets.insert(destination, assets.collect());
            }
        }
        Some(AuditCapture {
            balances: available + first.balances,
            fees: self.accounts.fee_balance,
            supply: self.accounts.get_supply(),
            recovery_adjustment: self.audit.recovery_adjustment,
            next_expected: self.incoming.iter().map(|pair| pair.credited.sequence).collect(),
            outboxes,
            closed_balances: first.closed_balances,
            later_assets,
        })
    }

    pub(super) fn enter_audit_epoch(&mut self, audit_epoch: u64) {
        let capture = self.capture_audit();
        self.audit.previous_epoch = if capture.is_some() { self.audit.epoch } else { audit_epoch };
        (self.audit.epoch, self.audit.capture) =
            (audit_epoch, Arc::new(capture.unwrap_or_default()));
    }
}
