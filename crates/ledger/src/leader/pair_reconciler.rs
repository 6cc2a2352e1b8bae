//! The leader's volatile state for reconciling both pairs with one peer.
//!
//! Each end only repairs itself. It compares its stream with the peer's, and copies what it lacks.
//! The source resumes once the two hold the same receipts, and the destination follows. Nothing
//! but the copied records is stored, so a new leader simply compares again.

use std::collections::BTreeSet;
use std::ops::Range;

use bursa_protocol::{AssetId, FIRST_ASSET, RecoveryPhase, ShardId};

use super::Output;
use super::comparison::{Comparison, Difference, Location};
use crate::accounts::Gaps;
use crate::entry::PairUpdate;
use crate::injected_bugs::{InjectedBug, is_injected};
use crate::ledger::{Ledger, RecoveryStep};
use crate::message::{Body, EndState, PairState, Serial, StateReport};
use crate::receipt::{CopiedReceipt, Position, Receipt, fold_checksum};
use crate::stream::{PageRequest, Side, StreamPage, StreamPoint, StreamRead};

#[derive(Clone, Debug)]
pub struct PairReconciler {
    peer: ShardId,
    /// Identifies this leadership.
    nonce: u64,
    /// The serial of the peer's latest report.
    peer_serial: Serial,
    /// That report's state, if the peer had heard from this leadership before it was current.
    peer_state: Option<PairState>,
    /// The peer's nonce when the last entry was built.
    confirmed_nonce: u64,
    /// The last report's `confirmed_nonce` and state. Absent if a report is due in any case.
    last_report: Option<(u64, PairState)>,
    /// Indexed by this shard's side.
    comparisons: [Option<Comparison>; 2],
    /// The reads that have not completed, by side and by whether they are for the peer.
    pending_reads: BTreeSet<(Side, bool)>,
}

/// What a destination does about a source that has resumed since it halted.
pub enum SourceVerdict {
    Follow(RecoveryStep),
    /// The source resumed with another state of the destination, so it has to halt again.
    Halt(PairUpdate),
}

impl PairReconciler {
    pub fn new(peer: ShardId, nonce: u64) -> Self {
        Self {
            peer,
            nonce,
            peer_serial: Serial::default(),
            peer_state: None,
            confirmed_nonce: 0,
            last_report: None,
            comparisons: [None, None],
            pending_reads: BTreeSet::new(),
        }
    }

    pub fn receive_report(&mut self, ledger: &Ledger, report: StateReport) {
        if !self.peer_serial.is_superseded_by(report.serial) {
            return;
        }
        if self.peer_serial.nonce != report.serial.nonce {
            self.comparisons = [None, None];
        }
        // While this shard has a halted end, it repeats its report by itself.
        if report.state.is_halted() && !ledger.is_halted(self.peer) {
            self.last_report = None;
        }
        self.peer_serial = report.serial;
        self.peer_state = (report.confirmed_nonce == self.nonce).then_some(report.state);
    }

    /// Starts a read of the shard's history, unless one of its kind is pending.
    pub fn start_read(
        &mut self,
        ledger: &Ledger,
        request: PageRequest,
        is_for_peer: bool,
        output: &mut Output,
    ) {
        let PageRequest { nonce, side, cursor, .. } = request;
        let is_cursor_valid = nonce == self.nonce
            && (cursor.event_end.is_some()
                || cursor.point == ledger.get_stream_head(side, self.peer));
        if is_cursor_valid && self.pending_reads.insert((side, is_for_peer)) {
            let (shard_count, peer) = (ledger.config.shard_count, self.peer);
            output.stream_reads.push(StreamRead { shard_count, peer, request, is_for_peer });
        }
    }

    pub fn complete_read(&mut self, read: &StreamRead) {
        self.pending_reads.remove(&(read.request.side, read.is_for_peer));
    }

    /// Returns whether the page's comparison is complete.
    pub fn receive_page(&mut self, location: Location, page: StreamPage) -> bool {
        let (side, nonce) = match location {
            Location::Local => (page.request.side, self.nonce),
            Location::Remote => (page.request.side.get_opposite(), self.peer_serial.nonce),
        };
        let comparison = self.comparisons[side as usize].as_mut();
        comparison.filter(|_| page.request.nonce == nonce).is_some_and(|comparison| {
            comparison.receive_page(location, page);
            comparison.get_difference().is_some()
        })
    }

    pub fn request_pages(&mut self, ledger: &Ledger, output: &mut Output) {
        for side in Side::ALL {
            let comparison = self.comparisons[side as usize].as_mut();
            let Some((location, cursor, receipt_limit)) =
                comparison.and_then(Comparison::take_page_request)
            else {
                continue;
            };
            let request = PageRequest { nonce: self.nonce, side, cursor, receipt_limit };
            if location == Location::Local {
                self.start_read(ledger, request, false, output);
            } else {
                let (nonce, side) = (self.peer_serial.nonce, side.get_opposite());
                let body = Body::PageRequest(PageRequest { nonce, side, ..request });
                output.messages.push((self.peer, ledger.create_message(body)));
            }
        }
    }

    /// Whether nothing is halted, and no report or read is outstanding. A report that arrived during an
    /// entry was answered without its nonce, which only the next entry confirms.
    pub fn is_idle(&self, ledger: &Ledger) -> bool {
        !ledger.is_halted(self.peer)
            && self.last_report.is_some()
            && self.confirmed_nonce == self.peer_serial.nonce
            && self.pending_reads.is_empty()
    }

    /// The first step of building an entry. A seal repeats whatever may have been lost.
    pub fn begin_entry(&mut self, ledger: &Ledger, is_seal: bool) {
        self.confirmed_nonce = self.peer_serial.nonce;
        if is_seal && ledger.is_halted(self.peer) {
            self.last_report = None;
            self.comparisons.iter_mut().flatten().for_each(Comparison::expire_page_request);
        }
        for side in Side::ALL {
            self.update_comparison(ledger, side);
        }
    }

    fn update_comparison(&mut self, ledger: &Ledger, side: Side) {
        let (local_head, phase) =
            (ledger.get_stream_head(side, self.peer), ledger.get_recovery_phase());
        let remote = self.peer_state.as_ref().map(|state| state.get_end(side.get_opposite()));
        let is_needed = |remote: &&EndState| match (side, phase) {
            (_, RecoveryPhase::Rewound { .. }) => false,
            (Side::Destination, _) | (_, RecoveryPhase::Copying) => true,
            // Such a source copies nothing, so it only waits for the destination to catch up.
            (Side::Source, _) => remote.head.sequence == local_head.sequence,
        };
        let comparison = &mut self.comparisons[side as usize];
        let Some(remote) = remote
            .filter(|remote| remote.is_halted && ledger.is_side_halted(side, self.peer))
            .filter(is_needed)
        else {
            *comparison = None;
            return;
        };
        // The peer adds only what this end holds, which leaves the missing receipts as they are.
        let is_current = comparison.as_mut().is_some_and(|comparison| {
            comparison.remote_head == remote.head
                || comparison.get_difference().is_some_and(|found| !found.missing.is_empty())
        });
        if !is_current {
            *comparison = Some(Comparison::new(local_head, remote.head));
        }
    }

    fn get_difference(&mut self, side: Side) -> Option<&mut Difference> {
        self.comparisons[side as usize].as_mut()?.get_difference()
    }

    /// Whether the peer holds something that only a rewind of this shard explains.
    pub fn shows_rewind(&mut self, ledger: &Ledger) -> bool {
        let Some(state) = self.peer_state.as_ref() else { return false };
        if is_injected(InjectedBug::ResumeWithoutComparison) {
            return false;
        }
        let acknowledged = state.acknowledged.sequence;
        let get_sequence = |side| ledger.get_stream_head(side, self.peer).sequence;
        let is_behind = state.destination.head.sequence > get_sequence(Side::Source)
            || acknowledged > get_sequence(Side::Destination)
            || state.peer_accounts.end > ledger.accounts.get_index_end()
            || self.find_lost_accounts(ledger).is_some();
        let mut get_first_missing = |side| Some(self.get_difference(side)?.missing.front()?.0);
        is_behind
            || get_first_missing(Side::Source).is_some()
            || get_first_missing(Side::Destination).is_some_and(|sequence| sequence < acknowledged)
    }

    /// Returns indexes of accounts that the peer knows of and this shard lacks, with their asset.
    pub fn find_lost_accounts(&self, ledger: &Ledger) -> Option<(AssetId, Range<u64>)> {
        let state = self.peer_state.as_ref()?;
        let first = ledger.accounts.to_set().find_missing_range(&state.peer_accounts);
        first.map(|indexes| (FIRST_ASSET, indexes)).or_else(|| {
            let own = ledger.accounts.later.to_sets().unwrap_or_default();
            own.find_missing_range(&state.peer_asset_accounts)
        })
    }

    /// Returns the end of this shard's account indexes, as far as the peer knows them.
    pub fn get_known_account_end(&self) -> u64 {
        self.peer_state.as_ref().map_or(0, |state| state.peer_accounts.end)
    }

    /// Whether this shard, as `side`, is known to hold every receipt that the peer does.
    pub fn has_all_receipts(&mut self, side: Side) -> bool {
        self.get_difference(side).is_some_and(|difference| difference.missing.is_empty())
    }

    /// Whether the receipts that this shard lacks as `side` are known.
    pub fn is_compared(&mut self, side: Side) -> bool {
        self.get_difference(side).is_some()
    }

    /// Returns the receipts that this shard lacks as `side`, if they are known.
    pub fn get_missing_receipts(&mut self, side: Side) -> Option<impl Iterator<Item = &Receipt>> {
        Some(self.get_difference(side)?.missing.iter().map(|(_, copy)| &copy.receipt))
    }

    /// Removes and returns the oldest missing receipts, up to the first that `accept` refuses.
    pub fn take_missing_receipts(
        &mut self,
        side: Side,
        mut accept: impl FnMut(&Receipt) -> bool,
    ) -> Option<Vec<CopiedReceipt>> {
        let missing = &mut self.get_difference(side)?.missing;
        let count = missing.iter().take_while(|(_, copy)| accept(&copy.receipt)).count();
        if count == 0 {
            return None;
        }
        let receipts = missing.drain(..count).map(|(_, receipt)| receipt).collect();
        if missing.is_empty() {
            self.comparisons[side as usize] = None;
        }
        Some(receipts)
    }

    /// Resumes the outgoing pair if both ends hold the same receipts.
    pub fn plan_source_resume(&mut self, ledger: &Ledger) -> Option<RecoveryStep> {
        let is_equal = self.get_difference(Side::Source).is_some_and(|difference| {
            difference.missing.is_empty() && !difference.is_peer_missing_receipts
        });
        let state = self.peer_state.as_ref()?;
        let pair = &ledger.outgoing[self.peer as usize];
        let is_unchecked = is_injected(InjectedBug::ResumeWithoutComparison)
            && pair.halt.is_some()
            && state.destination.is_halted;
        // A destination that still copies may yet recreate accounts.
        let accounts = state.accounts.clone().filter(|_| is_equal || is_unchecked)?;
        Some(RecoveryStep::ResumeSource {
            destination: self.peer,
            resume_count: pair.resume_count.max(state.destination.resume_count) + 1,
            token: compute_resume_token(pair.get_end(), state.destination.head, &accounts.gaps),
            accounts,
        })
    }

    /// Judges a source that has resumed while this shard's end is still halted.
    pub fn judge_source(&self, ledger: &Ledger) -> Option<SourceVerdict> {
        let (state, pair) = (self.peer_state.as_ref()?, &ledger.incoming[self.peer as usize]);
        let EndState { resume_count, is_halted, .. } = state.source;
        if !pair.is_halted || is_halted || resume_count <= pair.resume_count {
            return None;
        }
        let (source, credited) = (self.peer, state.acknowledged);
        let token =
            compute_resume_token(credited, pair.credited.into(), &ledger.accounts.to_set().gaps);
        Some(if state.resume_token == Some(token) && can_resume(ledger) {
            SourceVerdict::Follow(RecoveryStep::ResumeDestination {
                source,
                resume_count,
                credited,
            })
        } else {
            SourceVerdict::Halt(PairUpdate::HaltIncoming { resume_count })
        })
    }

    /// Reports the applied state to the peer, if that is due or the state has changed.
    pub fn send_report(&mut self, ledger: &Ledger, serial: Serial, output: &mut Output) {
        let report = (self.confirmed_nonce, get_pair_state(ledger, self.peer));
        let is_changed = |last: &(u64, PairState)| {
            (last.1.is_halted() || report.1.is_halted()) && *last != report
        };
        if self.last_report.as_ref().is_none_or(is_changed) {
            let (confirmed_nonce, state) = self.last_report.insert(report).clone();
            let closure_log_end = ledger.closures.get_log_end();
            let accounts = state.peer_asset_accounts.clone();
            let report = Box::new(StateReport { serial, confirmed_nonce, closure_log_end, state });
            let body = match accounts.0.is_empty() {
                true => Body::StateReport(report),
                false => Body::AssetStateReport(report, accounts),
            };
            output.messages.push((self.peer, ledger.create_message(body)));
        }
    }
}

/// Whether the shard's accounts and receipts are complete, as far as it knows.
pub fn can_resume(ledger: &Ledger) -> bool {
    matches!(ledger.get_recovery_phase(), RecoveryPhase::Open | RecoveryPhase::Resuming)
}

fn get_pair_state(ledger: &Ledger, peer: ShardId) -> PairState {
    let (outgoing, incoming) = (&ledger.outgoing[peer as usize], &ledger.incoming[peer as usize]);
    let get_end = |side, resume_count| EndState {
        resume_count,
        is_halted: ledger.is_side_halted(side, peer),
        head: ledger.get_stream_head(side, peer),
    };
    PairState {
        source: get_end(Side::Source, outgoing.resume_count),
        destination: get_end(Side::Destination, incoming.resume_count),
        acknowledged: outgoing.acknowledged,
        resume_token: outgoing.resume_token,
        peer_accounts: ledger.get_peer_accounts(peer),
        peer_asset_accounts: ledger.assets.peer_accounts.get_sets(peer),
        accounts: can_resume(ledger).then(|| ledger.accounts.to_set()),
    }
}

/// Names the states of both ends that a resume was decided on, so that a destination which has been
/// rewound since does not follow it.
fn compute_resume_token(source_end: Position, destination_head: StreamPoint, gaps: &Gaps) -> u64 {
    let points = [source_end.into(), destination_head];
    let values = points.into_iter().flat_map(|point| [point.sequence, point.checksum]);
    values.chain(gaps.0.iter().flat_map(|gap| [gap.start, gap.end])).fold(1, fold_checksum)
}
