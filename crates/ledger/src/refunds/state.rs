//! What the leader knows of the originals of its open refunds, and the refunds that wait for that.
//!
//! The leader is the only writer of its term. So once it has read an original's refunds from the
//! history, it keeps the total exact by adding its own decisions. It forgets the total only when
//! those are applied, where a later read finds them.

use std::collections::{BTreeMap, BTreeSet};

use bursa_protocol::*;

use crate::builder::Attempt;
use crate::injected_bugs::{InjectedBug, is_injected};
use crate::leader::Output;
use crate::ledger::Ledger;
use crate::message::{Body, Serial};
use crate::refunds::{
    Original, OriginalQuery, OriginalReply, RefundRead, RefundTotals, Subject, Total,
};

pub const WAITING_REFUNDS_MAX: usize = 1 << 17;

/// The most of those for one payer's shard, so that a dead shard leaves room for the others.
const SHARD_REFUNDS_MAX: usize = WAITING_REFUNDS_MAX / 4;

/// Bounds the time of one job.
const QUERY_LENGTH_MAX: usize = 256;

#[derive(Clone, Debug)]
pub struct Refunds {
    /// Its number is that of the entry that is being built, or else of the next one.
    serial: Serial,
    originals: BTreeMap<Original, OriginalState>,
    /// By the shard of the original's payer.
    waiting_counts: BTreeMap<ShardId, usize>,
    waiting_count: usize,
    /// To be read once the next entry is applied, as are the peers' queries.
    unread: BTreeSet<Original>,
    peer_queries: Vec<(ShardId, OriginalQuery)>,
    /// Their waiting refunds may have a verdict.
    changed: BTreeSet<Original>,
    /// By source, the originals that wait for its `next_expected` to reach a sequence.
    uncredited: BTreeMap<ShardId, BTreeSet<(u64, Original)>>,
}

#[derive(Clone, Debug, Default)]
struct OriginalState {
    paid: Option<Total>,
    /// Includes the entries in flight.
    refunded: Option<Amount>,
    /// A read from before this entry may lack decisions that the leader has since forgotten.
    first_entry_number: u64,
    /// The latest entry after whose commit the original did not exist.
    denied_entry_number: u64,
    /// Nor did its payer, who is the payee of the refund.
    is_payer_unknown: bool,
    /// The latest request that refers to it, and the height at which that arrived.
    last_request_serial: u64,
    last_request_height: u64,
    /// A refund of it has timed out.
    is_slow: bool,
    waiting: Vec<WaitingRefund>,
}

#[derive(Clone, Copy, Debug)]
pub struct WaitingRefund {
    pub attempt: Attempt,
    entry_number: u64,
    pub arrival_height: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RefundVerdict {
    /// It continues as any transfer, and [`Refunds::check_amount`] can judge it.
    Proceed,
    Reject(RejectReason),
    Refuse(RetryReason),
    /// This shard's history could not be read in time.
    Unreadable,
}

/// The reads that wait for an entry's commit, which proves that the history is current.
#[derive(Clone, Debug, Default)]
pub struct EntryQueries {
    /// Each with the shard of its payers.
    remote: Vec<(ShardId, OriginalQuery)>,
    reads: Vec<RefundRead>,
}

impl Original {
    pub fn from_refund(refund: &Transfer, id: TransferId) -> Self {
        Self { payer: refund.to, id, payee: refund.from }
    }

    fn get_source(&self, ledger: &Ledger) -> ShardId {
        get_shard(self.payer, ledger.config.shard_count)
    }
}

impl Refunds {
    pub fn new(nonce: u64) -> Self {
        Self {
            serial: Serial { nonce, number: 1 },
            originals: BTreeMap::new(),
            waiting_counts: BTreeMap::new(),
            waiting_count: 0,
            unread: BTreeSet::new(),
            peer_queries: Vec::new(),
            changed: BTreeSet::new(),
            uncredited: BTreeMap::new(),
        }
    }

    pub fn has_work(&self) -> bool {
        !self.changed.is_empty() || !self.peer_queries.is_empty()
    }

    /// Returns the verdict on a new refund, or `None` if it waits.
    pub fn admit_refund(
        &mut self,
        ledger: &Ledger,
        original: Original,
        attempt: &Attempt,
    ) -> Option<RefundVerdict> {
        let (entry_number, arrival_height) = (self.serial.number, ledger.get_height());
        let shard_count = self.waiting_counts.entry(original.get_source(ledger)).or_default();
        if self.waiting_count >= WAITING_REFUNDS_MAX || *shard_count >= SHARD_REFUNDS_MAX {
            return Some(RefundVerdict::Refuse(RetryReason::Congested));
        }
        let create_state =
            || OriginalState { first_entry_number: entry_number, ..Default::default() };
        let state = self.originals.entry(original).or_insert_with(create_state);
        state.last_request_serial = state.last_request_serial.max(attempt.slot.get_serial());
        state.last_request_height = arrival_height;
        if state.waiting.is_empty() && state.is_refundable(ledger, &original) {
            return Some(RefundVerdict::Proceed);
        }
        state.waiting.push(WaitingRefund { attempt: *attempt, entry_number, arrival_height });
        *shard_count += 1;
        self.waiting_count += 1;
        if state.paid.is_none() || state.refunded.is_none() {
            self.unread.insert(original);
        }
        None
    }

    /// Requires the verdict `Proceed` on a refund of `original` that is still undecided.
    pub fn check_amount(&self, original: &Original, amount: Amount) -> Result<(), RejectReason> {
        let state = &self.originals[original];
        let (paid, refunded) = state.paid.zip(state.refunded).expect("the totals were read");
        let refunded = if is_injected(InjectedBug::RefundsNotSummed) { 0 } else { refunded };
        match amount <= paid.amount.saturating_sub(refunded) {
            true => Ok(()),
            false => Err(RejectReason::RefundExceedsOriginal),
        }
    }

    /// Counts a refund that has passed [`Self::check_amount`] and is paid.
    pub fn add_refund(&mut self, original: &Original, amount: Amount) {
        let state = self.originals.get_mut(original);
        *state.and_then(|state| state.refunded.as_mut()).expect("the totals were read") += amount;
    }

    /// Removes the waiting refunds that have a verdict, in the order of their arrival. A seal also
    /// ends those that have timed out, and repeats the reads of the others.
    pub fn take_verdicts(
        &mut self,
        ledger: &Ledger,
        is_seal: bool,
    ) -> Vec<(WaitingRefund, RefundVerdict)> {
        let mut originals = Vec::from_iter(std::mem::take(&mut self.changed));
        if is_seal {
            let waiting = self.originals.iter().filter(|(_, state)| !state.waiting.is_empty());
            originals = waiting.map(|(original, _)| *original).collect();
        }
        let mut verdicts = Vec::new();
        for original in originals {
            let Some(state) = self.originals.get_mut(&original) else { continue };
            let (source, mut waiting) =
                (original.get_source(ledger), std::mem::take(&mut state.waiting));
            let first_index = verdicts.len();
            waiting.retain(|refund| {
                let verdict = state.judge_refund(ledger, &original, refund, is_seal);
                verdicts.extend(verdict.map(|verdict| (*refund, verdict)));
                verdict.is_none()
            });
            *self.waiting_counts.entry(source).or_default() -= verdicts.len() - first_index;
            if waiting.is_empty() {
                continue;
            }
            state.waiting = waiting;
            if let Some((paid, _)) = state.paid.zip(state.refunded) {
                self.uncredited.entry(source).or_default().insert((paid.sequence_end, original));
            } else if is_seal {
                self.unread.insert(original);
            }
        }
        self.waiting_count -= verdicts.len();
        verdicts.sort_by_key(|(refund, _)| refund.attempt.slot);
        verdicts
    }

    pub fn receive_query(&mut self, peer: ShardId, query: OriginalQuery) {
        // The peer repeats a query that is dropped.
        if self.peer_queries.len() < WAITING_REFUNDS_MAX / QUERY_LENGTH_MAX {
            self.peer_queries.push((peer, query));
        }
    }

    /// The last step of building an entry.
    pub fn take_queries(&mut self, ledger: &Ledger) -> EntryQueries {
        let (serial, mut queries) = (self.serial, EntryQueries::default());
        self.serial.number += 1;
        let (mut by_source, mut unsummed) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for original in std::mem::take(&mut self.unread) {
            let state = &self.originals[&original];
            if state.paid.is_none() {
                by_source.entry(original.get_source(ledger)).or_default().push(original);
            }
            unsummed.extend(state.refunded.is_none().then_some(original));
        }
        let create_query =
            |originals: &[_]| OriginalQuery { serial, originals: originals.to_vec() };
        for (source, originals) in by_source {
            let chunks = originals.chunks(QUERY_LENGTH_MAX).map(|it| (source, create_query(it)));
            match source == ledger.shard {
                true => self.peer_queries.extend(chunks),
                false => queries.remote.extend(chunks),
            }
        }
        for (requester, query) in self.peer_queries.drain(..) {
            queries.reads.push(RefundRead { subject: Subject::Payments { requester }, query });
        }
        // The payees of one id share a read, since each would otherwise visit all of its refunds.
        let groups =
            Vec::from_iter(unsummed.chunk_by(|left, right| left.get_id() == right.get_id()));
        for query in groups.chunks(QUERY_LENGTH_MAX).map(|groups| create_query(&groups.concat())) {
            queries.reads.push(RefundRead { subject: Subject::Refunds, query });
        }
        queries
    }

    /// Follows the application of the entry that `queries` were taken for.
    pub fn complete_entry(&mut self, ledger: &Ledger, queries: EntryQueries, output: &mut Output) {
        // The history of a closed shard may lack payments and refunds.
        if ledger.get_recovery_phase() == RecoveryPhase::Open {
            output.refund_reads.extend(queries.reads);
            for (source, query) in queries.remote {
                output.messages.push((source, ledger.create_message(Body::OriginalQuery(query))));
            }
        }
        self.uncredited.retain(|&source, originals| {
            let next_expected = ledger.incoming[source as usize].credited.sequence;
            while originals.first().is_some_and(|&(end, _)| end <= next_expected) {
                self.changed.extend(originals.pop_first().map(|(_, original)| original));
            }
            !originals.is_empty()
        });
    }

    /// Forgets the originals that no request from `first_undecided_serial` on refers to. No entry
    /// may be in flight. A slow read is awaited for longer, so that it serves the client's resend.
    pub fn forget_originals(&mut self, ledger: &Ledger, first_undecided_serial: u64) {
        let (height, timeout) = (ledger.get_height(), ledger.limits.wait_timeout_blocks);
        self.originals.retain(|_, state| {
            let was_slow = state.is_slow && height <= state.last_request_height + 4 * timeout;
            was_slow || state.last_request_serial >= first_undecided_serial
        });
        for originals in self.uncredited.values_mut() {
            originals.retain(|(_, original)| self.originals.contains_key(original));
        }
    }

    pub fn complete_read(
        &mut self,
        ledger: &Ledger,
        mut totals: RefundTotals,
        output: &mut Output,
    ) {
        if totals.subject != Subject::Refunds {
            let payers = totals.reply.totals.iter().map(|(original, _)| original.payer);
            totals.reply.unknown_payers =
                payers.filter(|&payer| ledger.accounts.get_balance(payer).is_none()).collect();
        }
        match totals.subject {
            Subject::Payments { requester } if requester != ledger.shard => {
                let message = ledger.create_message(Body::OriginalReply(totals.reply));
                output.messages.push((requester, message));
            }
            subject => self.record_totals(subject, totals.reply),
        }
    }

    pub fn record_totals(
        &mut self,
        subject: Subject,
        OriginalReply { serial, totals, unknown_payers }: OriginalReply,
    ) {
        if serial.nonce != self.serial.nonce {
            return;
        }
        for (original, total) in totals {
            let state = self.originals.get_mut(&original);
            let Some(state) = state.filter(|it| it.first_entry_number <= serial.number) else {
                continue;
            };
            match subject {
                Subject::Refunds => state.refunded = state.refunded.or(Some(total.amount)),
                Subject::Payments { .. } if total.amount > 0 => state.paid = Some(total),
                Subject::Payments { .. } if serial.number < state.denied_entry_number => {}
                Subject::Payments { .. } => {
                    state.denied_entry_number = serial.number;
                    state.is_payer_unknown = unknown_payers.contains(&original.payer);
                }
            }
            self.changed.extend((!state.waiting.is_empty()).then_some(original));
        }
    }
}

impl OriginalState {
    /// A refund waits for the original's credit, which may be what funds it.
    fn is_refundable(&self, ledger: &Ledger, original: &Original) -> bool {
        let next_expected = ledger.incoming[original.get_source(ledger) as usize].credited.sequence;
        self.refunded.is_some() && self.paid.is_some_and(|paid| paid.sequence_end <= next_expected)
    }

    fn judge_refund(
        &mut self,
        ledger: &Ledger,
        original: &Original,
        refund: &WaitingRefund,
        is_seal: bool,
    ) -> Option<RefundVerdict> {
        let waited_blocks = ledger.get_height() - refund.arrival_height;
        if ledger.get_recovery_phase() != RecoveryPhase::Open {
            Some(RefundVerdict::Refuse(RetryReason::DestinationUnavailable))
        } else if self.is_refundable(ledger, original) {
            Some(RefundVerdict::Proceed)
        } else if self.paid.is_none() && refund.entry_number <= self.denied_entry_number {
            Some(RefundVerdict::Reject(match self.is_payer_unknown {
                true => RejectReason::UnknownAccount,
                false => RejectReason::UnknownOriginal,
            }))
        } else if !is_seal || waited_blocks < ledger.limits.wait_timeout_blocks {
            None
        } else {
            self.is_slow = true;
            Some(match (self.paid, self.refunded) {
                (Some(_), Some(_)) => RefundVerdict::Refuse(RetryReason::Congested),
                (None, _) if original.get_source(ledger) != ledger.shard => {
                    RefundVerdict::Refuse(RetryReason::DestinationUnavailable)
                }
                _ => RefundVerdict::Unreadable,
            })
        }
    }
}
