//! Reconciles a shard's halted pairs, and takes a recovered shard through its phases.

mod held_funds;

use std::collections::BTreeMap;

use bursa_protocol::{FIRST_ASSET, HoldState, RecoveryPhase, ShardId, Time};

use self::held_funds::HeldFunds;
use super::Output;
use super::comparison::Location;
use super::pair_reconciler::{PairReconciler, SourceVerdict, can_resume};
use crate::accounts::{PeerAssetAccounts, get_recovery_index_step};
use crate::closures::Copier;
use crate::entry::{AccountUpdate, Header, PairUpdate};
use crate::injected_bugs::{InjectedBug, is_injected};
use crate::leader::receiver::ReplayQuota;
use crate::ledger::{ENTRY_COPIES_MAX, Ledger, RecoveryStep};
use crate::message::{Body, Serial, StateReport};
use crate::receipt::{Receipt, fold_checksum};
use crate::stream::{PageRequest, Side, StreamPage, StreamRead};

#[derive(Clone, Debug)]
pub struct Reconciler {
    serial: Serial,
    /// The peers with which either shard has a halted end. Normally there is none.
    pairs: BTreeMap<ShardId, PairReconciler>,
    has_work: bool,
    /// A witness that has heard a height which the shard has not reported.
    contradicting_witness: Option<ShardId>,
    is_reopening_allowed: bool,
    /// The ends that the entry in flight changes, which the links then have to reload.
    changed_ends: Vec<(Side, ShardId)>,
}

impl Reconciler {
    pub fn new(ledger: &Ledger, nonce: u64) -> Self {
        let mut reconciler = Self {
            serial: Serial { nonce, number: 0 },
            pairs: BTreeMap::new(),
            has_work: false,
            contradicting_witness: None,
            is_reopening_allowed: true,
            changed_ends: Vec::new(),
        };
        reconciler.add_halted_pairs(ledger);
        reconciler.has_work =
            !reconciler.pairs.is_empty() || ledger.get_recovery_phase() != RecoveryPhase::Open;
        reconciler
    }

    fn add_halted_pairs(&mut self, ledger: &Ledger) {
        for peer in ledger.list_halted_peers().iter() {
            self.get_pair(peer);
        }
    }

    fn get_pair(&mut self, peer: ShardId) -> &mut PairReconciler {
        self.pairs.entry(peer).or_insert_with(|| PairReconciler::new(peer, self.serial.nonce))
    }

    pub fn has_work(&self) -> bool {
        self.has_work
    }

    /// Whether the shard is open, and no pair is halted at either end.
    pub fn is_idle(&self, ledger: &Ledger) -> bool {
        !self.has_work
            && self.pairs.is_empty()
            && ledger.get_recovery_phase() == RecoveryPhase::Open
    }

    /// Returns the peers that have to learn of a halt, or to answer one.
    pub fn get_peers(&self) -> impl Iterator<Item = ShardId> {
        self.pairs.keys().copied()
    }

    pub fn set_reopening_allowed(&mut self, is_allowed: bool) {
        self.has_work |= is_allowed && !self.is_reopening_allowed;
        self.is_reopening_allowed = is_allowed;
    }

    /// Makes the next entry stop the shard.
    pub fn record_rollback(&mut self, witness: ShardId) {
        (self.contradicting_witness, self.has_work) = (Some(witness), true);
    }

    pub fn is_rolled_back(&self) -> bool {
        self.contradicting_witness.is_some()
    }

    pub fn receive_report(&mut self, ledger: &Ledger, peer: ShardId, report: StateReport) {
        self.get_pair(peer).receive_report(ledger, report);
        self.has_work = true;
    }

    pub fn receive_page_request(
        &mut self,
        ledger: &Ledger,
        peer: ShardId,
        request: PageRequest,
        output: &mut Output,
    ) {
        self.get_pair(peer).start_read(ledger, request, true, output);
    }

    pub fn receive_page(
        &mut self,
        ledger: &Ledger,
        (peer, location): (ShardId, Location),
        page: StreamPage,
        output: &mut Output,
    ) {
        if let Some(pair) = self.pairs.get_mut(&peer) {
            self.has_work |= pair.receive_page(location, page);
            pair.request_pages(ledger, output);
        }
    }

    /// A read without a `page` has failed, and is repeated after the next seal.
    pub fn complete_read(
        &mut self,
        ledger: &Ledger,
        read: &StreamRead,
        page: Option<StreamPage>,
        output: &mut Output,
    ) {
        let is_own = read.request.nonce == self.serial.nonce;
        let Some(pair) = self.pairs.get_mut(&read.peer).filter(|_| is_own) else { return };
        pair.complete_read(read);
        match page {
            Some(page) if read.is_for_peer => {
                output
                    .messages
                    .push((read.peer, ledger.create_message(Body::Page(Box::new(page)))));
            }
            Some(page) => self.receive_page(ledger, (read.peer, Location::Local), page, output),
            None => {}
        }
    }

    /// Adds the next steps to `header`, which must already hold the entry's halts.
    pub fn plan_entry(
        &mut self,
        ledger: &Ledger,
        copier: &Copier,
        now: Time,
        quota: &mut ReplayQuota,
        header: &mut Header,
    ) {
        self.has_work = false;
        if header.seal.is_some() {
            self.pairs.retain(|_, pair| !pair.is_idle(ledger));
        }
        let mut is_halting = false;
        for (peer, update) in &header.pair_updates {
            if let PairUpdate::HaltOutgoing { .. } | PairUpdate::HaltIncoming { .. } = update {
                self.get_pair(*peer);
                is_halting = true;
            }
        }
        self.pairs.values_mut().for_each(|pair| pair.begin_entry(ledger, header.seal.is_some()));
        let mut steps = match ledger.get_recovery_phase() {
            RecoveryPhase::Rewound { .. } => Vec::new(),
            RecoveryPhase::Copying => self.plan_copying(ledger, now),
            RecoveryPhase::Resuming => {
                self.plan_resuming(ledger, copier, &mut ReplayQuota::unlimited(), header)
            }
            RecoveryPhase::Open => self.plan_resuming(ledger, copier, quota, header),
        };
        let may_reopen =
            self.is_reopening_allowed && ledger.get_recovery_phase() == RecoveryPhase::Resuming;
        if may_reopen && steps.is_empty() && !is_halting && !ledger.has_halted_pair() {
            steps.push(RecoveryStep::Reopen);
        }
        if !can_resume(ledger) {
            self.judge_sources(ledger, header, &mut steps);
        }
        self.has_work =
            is_halting || !steps.is_empty() || quota.is_exceeded() && header.seal.is_some();
        if !steps.is_empty() {
            let ends = ledger.get_peers().flat_map(|peer| Side::ALL.map(|side| (side, peer)));
            let is_changed =
                |&(side, peer): &_| steps.iter().any(|step| step.changes_pair(side, peer));
            self.changed_ends.extend(ends.filter(is_changed));
            header.account_updates.extend(steps.into_iter().map(AccountUpdate::Recovery));
        }
    }

    /// Credits come before debits, because the lost credits may be what funded the lost debits.
    fn plan_copying(&mut self, ledger: &Ledger, now: Time) -> Vec<RecoveryStep> {
        if let Some((asset, lost)) =
            self.pairs.values().find_map(|pair| pair.find_lost_accounts(ledger))
        {
            let indexes = lost.start..lost.end.min(lost.start + ENTRY_COPIES_MAX as u64);
            return match asset {
                FIRST_ASSET => vec![RecoveryStep::RecreateAccounts { indexes }],
                // The peer has activated that version, so this shard's barrier is due.
                _ if ledger.get_cluster_version() < PeerAssetAccounts::FIRST_VERSION => Vec::new(),
                _ => vec![RecoveryStep::RecreateAssetAccounts { asset, indexes }],
            };
        }
        if !self.pairs.values_mut().all(|pair| pair.has_all_receipts(Side::Destination)) {
            let credits = self.plan_funded_copies(ledger, Side::Destination, || true);
            return if credits.is_empty() { self.plan_early_debits(ledger) } else { credits };
        }
        if !self.pairs.values_mut().all(|pair| pair.has_all_receipts(Side::Source)) {
            return self.plan_debits(ledger, now);
        }
        let known_ends = self.pairs.values().map(PairReconciler::get_known_account_end);
        let known_end = known_ends.fold(ledger.accounts.get_index_end(), u64::max);
        let is_reserved = ledger.has_reserved_account_ids();
        let first_account_index = match is_reserved || is_injected(InjectedBug::AccountIdReissued) {
            true => known_end,
            false => choose_first_account_index(ledger, known_end, now, self.serial.nonce),
        };
        vec![RecoveryStep::FinishCopying { first_account_index }]
    }

    /// A hold that has released funds ends before the debits that need them.
    fn plan_debits(&mut self, ledger: &Ledger, now: Time) -> Vec<RecoveryStep> {
        let pairs = self.pairs.values_mut().map(|pair| pair.get_missing_receipts(Side::Source));
        let Some(missing) = pairs.collect::<Option<Vec<_>>>() else { return Vec::new() };
        let mut funds = HeldFunds::new(ledger, missing.into_iter().flatten());
        let holds = funds.find_expired_holds(now.unix_ms.max(ledger.get_stamp().unix_ms));
        if !holds.is_empty() {
            return vec![RecoveryStep::ReleaseHolds { state: HoldState::Expired, holds }];
        }
        let debits = self.plan_copies(Side::Source, ENTRY_COPIES_MAX, |it| funds.accept_debit(it));
        match funds.awaited_hold.filter(|_| debits.is_empty()) {
            // The capture is behind an unfunded debit. Its payment makes the hold `captured` later.
            Some(hold) => {
                vec![RecoveryStep::ReleaseHolds { state: HoldState::Voided, holds: vec![hold] }]
            }
            None => debits,
        }
    }

    /// The next credit of each pair may overflow a balance, which the debits that preceded it had
    /// lowered. Those that are funded come first, so that the order causes no shortfall.
    fn plan_early_debits(&mut self, ledger: &Ledger) -> Vec<RecoveryStep> {
        let is_compared =
            |pair: &mut PairReconciler| Side::ALL.into_iter().all(|side| pair.is_compared(side));
        if !self.pairs.values_mut().all(is_compared) {
            return Vec::new();
        }
        let debits = self.plan_funded_copies(ledger, Side::Source, || true);
        if debits.is_empty() { self.plan_copies(Side::Source, 1, |_| true) } else { debits }
    }

    /// Stops each pair at its first receipt that would overdraw or overflow a balance, or for which
    /// `take_quota` fails.
    fn plan_funded_copies(
        &mut self,
        ledger: &Ledger,
        side: Side,
        mut take_quota: impl FnMut() -> bool,
    ) -> Vec<RecoveryStep> {
        let mut balances = BTreeMap::new();
        self.plan_copies(side, ENTRY_COPIES_MAX, |receipt| {
            let account = if side == Side::Source { receipt.from } else { receipt.to };
            let get_balance = || ledger.get_account(account).map_or(0, |it| it.balance);
            let balance = balances.entry(account).or_insert_with(get_balance);
            let next_balance = match side {
                Side::Source => balance.checked_sub(receipt.amount),
                Side::Destination => balance.checked_add(receipt.amount),
            };
            next_balance.filter(|_| take_quota()).inspect(|&next| *balance = next).is_some()
        })
    }

    fn plan_copies(
        &mut self,
        side: Side,
        mut remaining_count: usize,
        mut accept: impl FnMut(&Receipt) -> bool,
    ) -> Vec<RecoveryStep> {
        let plan_copy = |(&peer, pair): (&ShardId, &mut PairReconciler)| {
            let receipts = pair.take_missing_receipts(side, |receipt| {
                let is_accepted = remaining_count > 0 && accept(receipt);
                remaining_count -= usize::from(is_accepted);
                is_accepted
            })?;
            Some(RecoveryStep::CopyReceipts { side, peer, receipts })
        };
        self.pairs.iter_mut().filter_map(plan_copy).collect()
    }

    /// The only receipts that such a shard may lack are those that were in flight at the halt.
    fn plan_resuming(
        &mut self,
        ledger: &Ledger,
        copier: &Copier,
        quota: &mut ReplayQuota,
        header: &mut Header,
    ) -> Vec<RecoveryStep> {
        let mut pairs = self.pairs.iter_mut();
        let find_witness =
            || pairs.find_map(|(&peer, pair)| pair.shows_rewind(ledger).then_some(peer));
        if let Some(witness) = self.contradicting_witness.or_else(find_witness) {
            return vec![RecoveryStep::Stop { witness }];
        }
        let mut steps = self.plan_funded_copies(ledger, Side::Destination, || quota.take_credit());
        // A source that was rewound must not pay an account whose closure it had confirmed.
        let pairs = self.pairs.iter_mut().filter(|(peer, _)| !copier.is_behind(**peer));
        steps.extend(pairs.filter_map(|(_, pair)| pair.plan_source_resume(ledger)));
        self.judge_sources(ledger, header, &mut steps);
        steps
    }

    fn judge_sources(&self, ledger: &Ledger, header: &mut Header, steps: &mut Vec<RecoveryStep>) {
        for (&peer, pair) in &self.pairs {
            match pair.judge_source(ledger) {
                Some(SourceVerdict::Follow(step)) => steps.push(step),
                Some(SourceVerdict::Halt(update)) => header.pair_updates.push((peer, update)),
                None => {}
            }
        }
    }

    /// Returns the ends that the applied entry has changed.
    pub fn complete_entry(&mut self, ledger: &Ledger, output: &mut Output) -> Vec<(Side, ShardId)> {
        if !self.changed_ends.is_empty() {
            self.add_halted_pairs(ledger);
        }
        self.serial.number += u64::from(!self.pairs.is_empty());
        for pair in self.pairs.values_mut() {
            pair.send_report(ledger, self.serial, output);
            pair.request_pages(ledger, output);
        }
        std::mem::take(&mut self.changed_ends)
    }
}

/// Returns an index above all that the lost state can have issued. `known_end` is the highest that
/// any shard knows of, but the lost state may have passed it, or have been recovered itself.
fn choose_first_account_index(ledger: &Ledger, known_end: u64, now: Time, nonce: u64) -> u64 {
    let clock_index = now.get_recovery_account_id() / u64::from(ledger.config.shard_count);
    let index_min = known_end + get_recovery_index_step(ledger.config.shard_count);
    if clock_index > index_min {
        return clock_index;
    }
    // An earlier recovery was in the last 12 days, or its clock or this one is wrong.
    index_min + (fold_checksum(nonce, now.unix_ms) >> (u64::BITS - 30))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use bursa_protocol::LedgerConfig;

    use super::*;
    use crate::entry::Seal;

    fn plan_seal(reconciler: &mut Reconciler, ledger: &Ledger) {
        let mut header = Header { seal: Some(Seal { base_fee: 0 }), ..Header::default() };
        reconciler.plan_entry(
            ledger,
            &Copier::default(),
            Time::default(),
            &mut ReplayQuota::unlimited(),
            &mut header,
        );
    }

    fn complete_seal(reconciler: &mut Reconciler, ledger: &Ledger) -> Option<StateReport> {
        let mut output = Output::default();
        reconciler.complete_entry(ledger, &mut output);
        output.messages.into_iter().find_map(|(_, message)| match message.body {
            Body::StateReport(report) => Some(*report),
            _ => None,
        })
    }

    #[test]
    fn no_clock_gives_an_account_id_of_16_digits() {
        let ledger = Ledger::new(LedgerConfig::new(2, 100), 0);
        for day in 0..200 * 365 {
            let now = Time { unix_ms: day * 86_400_000, ..Time::default() };
            let account = 2 * choose_first_account_index(&ledger, 100, now, day);
            assert!(account < 10_u64.pow(15), "account {account} on day {day}");
        }
    }

    /// No shard remembers the first recovery, so only the clock separates the ids of the two.
    #[test]
    #[should_panic(expected = "reissued account ids, by account_count 25000")]
    fn known_issue_a_recovery_reissues_ids_that_a_lost_recovery_created_in_bulk() {
        let create_accounts = |unix_ms, account_count| {
            let mut ledger = Ledger::new(LedgerConfig::new(1, 100), 0);
            let now = Time { unix_ms, ..Time::default() };
            let index = choose_first_account_index(&ledger, 100, now, unix_ms);
            let create_account = |_| ledger.accounts.later.create_account(1, index);
            BTreeSet::from_iter((0..account_count).map(create_account))
        };
        let first_unix_ms = 1_800_000_000_000;
        for account_count in [24_000, 25_000] {
            let [lost_ids, new_ids] = [first_unix_ms, first_unix_ms + 60_000]
                .map(|unix_ms| create_accounts(unix_ms, account_count));
            let reissued_count = lost_ids.intersection(&new_ids).count();
            assert_eq!(reissued_count, 0, "reissued account ids, by account_count {account_count}");
        }
    }

    #[test]
    fn an_open_shard_confirms_a_peer_whose_reports_all_arrive_during_seals() {
        const PEER_NONCE: u64 = 7;
        let config = LedgerConfig::new(2, 100);
        let (ledger, mut peer_ledger) = (Ledger::new(config, 0), Ledger::new(config, 1));
        peer_ledger.mark_recovered(None);
        let mut reconciler = Reconciler::new(&ledger, 1);
        let mut peer_reconciler = Reconciler::new(&peer_ledger, PEER_NONCE);
        for expected_nonce in [0, PEER_NONCE] {
            plan_seal(&mut peer_reconciler, &peer_ledger);
            plan_seal(&mut reconciler, &ledger);
            let report = complete_seal(&mut peer_reconciler, &peer_ledger).unwrap();
            reconciler.receive_report(&ledger, 1, report);
            let answer = complete_seal(&mut reconciler, &ledger).unwrap();
            assert_eq!(answer.confirmed_nonce, expected_nonce);
        }
        plan_seal(&mut reconciler, &ledger);
        assert!(reconciler.is_idle(&ledger));
    }
}
