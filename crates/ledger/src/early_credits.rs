//! Reporting `credited` once the destination has committed the credit, before the source has
//! committed the acknowledgement. See journal/early-credits.md.
//!
//! No later answer may say `saved`, although only the leader knows what it has reported. So it
//! reports early only while the pair's whole outbox is of the open block, and the block's seal
//! commits those acknowledgements. Any other replica can thus tell which receipts are *uncertain*,
//! and says nothing of them until they are acknowledged.

use std::collections::BTreeMap;

use bursa_protocol::{
    DetailedHold, Event, PayrollStatus, Record, RecordKind, RunState, ShardId, TransferResult,
    TransferStatus, get_shard,
};

use crate::entry::{Header, PairUpdate};
use crate::injected_bugs::{InjectedBug, is_injected};
use crate::leader::Leader;
use crate::ledger::Ledger;
use crate::payroll::BatchKey;

/// What one leader knows of the early reports of its shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct EarlyCredits {
    /// By destination, the end of the receipts that this leader has reported.
    reported_ends: Vec<u64>,
    /// By destination, the end of those that earlier leaders may have reported.
    uncertain_ends: BTreeMap<ShardId, u64>,
}

/// What may be said of a receipt in the outbox. A payment has the greatest state of its receipts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CreditState {
    Credited,
    Uncertain,
    /// No client has been told of a credit.
    Pending,
}

/// Another leader may have reported a credit that `destination` has not acknowledged here.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UncertainCredit {
    pub destination: ShardId,
}

/// Gives the results that a client may be told, on any replica whose state is current.
pub struct ResultReader<'a> {
    ledger: &'a Ledger,
    /// Absent on a follower.
    credits: Option<&'a EarlyCredits>,
}

impl Ledger {
    /// Whether a leader may report the credits of the pair to `destination` early.
    pub(crate) fn allows_early_credits(&self, destination: ShardId) -> bool {
        let oldest = self.outgoing[destination as usize].outbox.front();
        oldest.is_some_and(|saved| saved.height == self.get_height())
    }

    /// Returns the end of the receipts to `destination` that any leader may have reported early.
    fn get_uncertain_end(&self, destination: ShardId) -> u64 {
        match self.allows_early_credits(destination) {
            true => self.outgoing[destination as usize].get_next_send(),
            false => self.uncertain_ends.get(&destination).copied().unwrap_or(0),
        }
    }
}

impl EarlyCredits {
    pub fn new(ledger: &Ledger) -> Self {
        let ends = ledger.get_peers().map(|peer| (peer, ledger.get_uncertain_end(peer)));
        let is_kept =
            |&(_, end): &(_, u64)| end > 0 && !is_injected(InjectedBug::InheritedCreditIgnored);
        Self {
            reported_ends: vec![0; ledger.outgoing.len()],
            uncertain_ends: ends.filter(is_kept).collect(),
        }
    }

    /// The next entry must acknowledge the receipts to `destination` below `end`.
    pub fn record_report(&mut self, destination: ShardId, end: u64) {
        let reported_end = &mut self.reported_ends[destination as usize];
        *reported_end = end.max(*reported_end);
    }

    pub fn get_state(&self, destination: ShardId, sequence: u64) -> CreditState {
        if sequence < self.reported_ends[destination as usize] {
            CreditState::Credited
        } else if self.uncertain_ends.get(&destination).is_some_and(|&end| sequence < end) {
            CreditState::Uncertain
        } else {
            CreditState::Pending
        }
    }

    /// After a seal, the outbox no longer shows which receipts are uncertain, so the log must.
    pub fn plan_seal(&mut self, ledger: &Ledger, header: &mut Header) {
        self.uncertain_ends
            .retain(|&peer, end| ledger.outgoing[peer as usize].acknowledged.sequence < *end);
        for (&peer, &end) in &self.uncertain_ends {
            if ledger.uncertain_ends.get(&peer) != Some(&end)
                && !is_injected(InjectedBug::UncertainCreditNotLogged)
            {
                header.pair_updates.push((peer, PairUpdate::UncertainCredits { end }));
            }
        }
    }
}

impl<'a> ResultReader<'a> {
    /// `leader` is that of the replica's current term, if it leads.
    pub fn new(ledger: &'a Ledger, leader: Option<&'a Leader>) -> Self {
        Self { ledger, credits: leader.map(Leader::get_early_credits) }
    }

    pub(crate) fn for_leader(ledger: &'a Ledger, credits: &'a EarlyCredits) -> Self {
        Self { ledger, credits: Some(credits) }
    }

    /// See [`Ledger::get_transfer_status`].
    pub fn get_transfer_status(
        &self,
        events: &[Event],
    ) -> Result<Option<TransferStatus>, UncertainCredit> {
        let Some(status) = self.ledger.get_transfer_status(events) else { return Ok(None) };
        let has_legs = status.event.details.leg.is_some();
        let is_part = |event: &&Event| match has_legs {
            true => event.details.leg.is_some(),
            false => event.index == status.event.index,
        };
        let records = events.iter().filter(is_part).map(|event| &event.record);
        Ok(Some(TransferStatus { result: self.revise_result(status.result, records)?, ..status }))
    }

    /// See [`Ledger::get_leg_statuses`].
    pub fn get_leg_statuses(
        &self,
        events: &[Event],
    ) -> Result<Vec<Option<TransferStatus>>, UncertainCredit> {
        let mut statuses = self.ledger.get_leg_statuses(events);
        for status in statuses.iter_mut().flatten() {
            status.result = self.revise_result(status.result, [&status.event.record])?;
        }
        Ok(statuses)
    }

    /// See [`Ledger::get_ended_hold`].
    pub fn get_ended_hold(
        &self,
        events: &[Event],
    ) -> Result<Option<DetailedHold>, UncertainCredit> {
        let mut hold = self.ledger.get_ended_hold(events);
        if let Some((_, result)) = hold.as_mut().and_then(|hold| hold.status.capture.as_mut()) {
            *result = self.revise_result(*result, events.iter().map(|event| &event.record))?;
        }
        Ok(hold)
    }

    /// Only a complete run waits for an uncertain credit, so that any other can still be cancelled.
    pub fn get_payroll_status(&self, key: &BatchKey) -> Result<PayrollStatus, UncertainCredit> {
        let mut status = self.ledger.get_payroll_status(key);
        if let Some(run) = &mut status.run {
            run.is_credited = match self.are_credited(self.ledger.list_last_receipts(key)) {
                Err(_) if run.state != RunState::Complete => false,
                result => result?,
            };
        }
        Ok(status)
    }

    /// Takes the `result` that the applied state gives to the payment of `records`.
    pub(crate) fn revise_result<'r>(
        &self,
        result: TransferResult,
        records: impl IntoIterator<Item = &'r Record>,
    ) -> Result<TransferResult, UncertainCredit> {
        if !matches!(result, TransferResult::Saved { .. }) {
            return Ok(result);
        }
        let debits = records.into_iter().filter(|record| record.kind == RecordKind::Debit);
        let shard_count = self.ledger.config.shard_count;
        let receipts = debits.map(|record| (get_shard(record.to, shard_count), record.sequence));
        Ok(if self.are_credited(receipts)? { result.into_credited() } else { result })
    }

    /// Whether a client may be told that all `receipts`, each a destination and a sequence, are
    /// credited. Every status of a payment rests on this.
    pub(crate) fn are_credited(
        &self,
        receipts: impl IntoIterator<Item = (ShardId, u64)>,
    ) -> Result<bool, UncertainCredit> {
        let get_state =
            |(destination, sequence)| (self.get_state(destination, sequence), destination);
        match receipts.into_iter().map(get_state).max() {
            Some((CreditState::Credited, _)) | None => Ok(true),
            Some((CreditState::Uncertain, destination)) => Err(UncertainCredit { destination }),
            Some((CreditState::Pending, _)) => Ok(false),
        }
    }

    fn get_state(&self, destination: ShardId, sequence: u64) -> CreditState {
        let ledger = self.ledger;
        match self.credits {
            _ if sequence < ledger.outgoing[destination as usize].acknowledged.sequence => {
                CreditState::Credited
            }
            Some(credits) => credits.get_state(destination, sequence),
            None if is_injected(InjectedBug::EarlyCreditIgnoredByFollower) => CreditState::Pending,
            None if sequence < ledger.get_uncertain_end(destination) => CreditState::Uncertain,
            None => CreditState::Pending,
        }
    }
}
