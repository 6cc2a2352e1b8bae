//! The payees that the payroll debits of the entry being built claim.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bursa_protocol::{
    AccountId, Amount, DebitKey, PayrollAction, PayrollRequest, RUN_OUTCOME_VERSION, RecoveryId,
    RejectReason, RunId, RunSummary, Transfer, Wait,
};

use super::decide::needs_release;
use crate::entry::AccountUpdate;
use crate::injected_bugs::{InjectedBug, is_injected};
use crate::ledger::Ledger;
use crate::payroll::{BatchDebits, BatchKey, BatchUpdate, MemoryReservation};

/// The encoding of a batch's update without its name and claims, and that of an isolated claim.
const UPDATE_BYTES_MAX: usize = 64;
const CLAIM_BYTES_MAX: usize = 24;

/// The encoding of the key and the amount of a resent row.
const RESENT_DEBIT_BYTES_MAX: usize = 36;

/// Marks the transfers of a request as rows of a payroll batch.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct BatchTag {
    pub key: BatchKey,
    pub allows_repeated_payee: bool,
    expected_recovery: Option<RecoveryId>,
    origin: Origin,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Origin {
    /// A client of version 0.3.0 or earlier, which sends the rows itself.
    Client {
        pays_pending: bool,
    },
    Run {
        id: RunId,
        has_reservation: bool,
    },
    Resend,
}

/// A payroll row whose payee is free. The claim takes effect if the row is paid.
pub struct PendingClaim {
    tag: Arc<BatchTag>,
    /// The batch has not paid the payee before.
    is_first: bool,
}

/// An overlay on the applied claims. An entry that changes them is a barrier, so none is in flight.
#[derive(Default)]
pub struct EntryClaims {
    debits: BTreeMap<BatchKey, BatchDebits>,
    /// By payer, the key and the amount of each resent row.
    resent_debits: BTreeMap<AccountId, Vec<(DebitKey, Amount)>>,
    /// The memory that the entry's other payroll updates may take.
    pub reserved: MemoryReservation,
    /// An upper bound on the size of the updates for `debits`.
    pub encoded_bytes: usize,
    /// The batches whose draft or run the entry writes, each with whether it only stores pages.
    pub written_batches: BTreeMap<BatchKey, bool>,
    /// The index of each draft page that the entry writes.
    pub written_pages: BTreeSet<(BatchKey, u32)>,
}

impl BatchTag {
    pub fn for_run(ledger: &Ledger, key: &BatchKey, run: &RunSummary) -> Self {
        Self {
            key: key.clone(),
            allows_repeated_payee: run.start.allows_repeated_payee,
            expected_recovery: ledger.get_last_recovery(),
            origin: Origin::Run { id: run.start.id, has_reservation: run.has_reservation },
        }
    }

    /// Whether the refusal of a row's claim needs a record. A run counts the row as rejected and ends,
    /// so no later run may find its id unused.
    pub fn records_refusal(&self, ledger: &Ledger, reason: RejectReason) -> bool {
        matches!((self.origin, reason), (Origin::Run { .. }, RejectReason::PayeeAlreadyPaid))
            && ledger.get_cluster_version() >= RUN_OUTCOME_VERSION
    }

    /// # Panics
    /// Unless the action is `Pay` or `Resend`.
    pub fn split_payment(request: PayrollRequest) -> (Vec<Transfer>, Wait, Arc<Self>) {
        let PayrollRequest { payer, batch_name, action, expected_recovery } = request;
        let create_tag = |allows_repeated_payee, origin| {
            let key = (payer, batch_name);
            Arc::new(Self { key, allows_repeated_payee, expected_recovery, origin })
        };
        match action {
            PayrollAction::Pay { transfers, wait, allows_repeated_payee, pays_pending } => (
                transfers,
                wait,
                create_tag(allows_repeated_payee, Origin::Client { pays_pending }),
            ),
            PayrollAction::Resend { transfers, wait } => {
                (transfers, wait, create_tag(true, Origin::Resend))
            }
            action => panic!("{action:?} pays no rows"),
        }
    }
}

impl PendingClaim {
    /// Whether the row's amount is part of its payer's reserved sum.
    pub fn is_reserved(&self) -> bool {
        matches!(self.tag.origin, Origin::Run { has_reservation: true, .. })
    }

    pub fn is_in_run(&self) -> bool {
        matches!(self.tag.origin, Origin::Run { .. })
    }

    /// Returns the row's batch, if it pays each payee only once.
    pub fn get_exclusive_batch(&self) -> Option<Arc<BatchTag>> {
        (!self.tag.allows_repeated_payee).then(|| Arc::clone(&self.tag))
    }
}

impl EntryClaims {
    /// Fails if a row of the batch `tag` may not pay `payee`.
    #[inline(never)]
    pub fn claim_payee(
        &self,
        ledger: &Ledger,
        tag: Arc<BatchTag>,
        payee: AccountId,
    ) -> Result<PendingClaim, (RejectReason, Arc<BatchTag>)> {
        match self.check_payee(ledger, &tag, payee) {
            Ok(is_first) => Ok(PendingClaim { tag, is_first }),
            Err(reason) => Err((reason, tag)),
        }
    }

    /// Returns whether a debit to `payee` would be the batch's first.
    fn check_payee(
        &self,
        ledger: &Ledger,
        tag: &BatchTag,
        payee: AccountId,
    ) -> Result<bool, RejectReason> {
        if tag.expected_recovery != ledger.get_last_recovery() {
            return Err(RejectReason::BatchNotOpen);
        }
        let (payer, claims) = (tag.key.0, ledger.payroll.get_claims(&tag.key));
        let is_claimed = claims.is_some_and(|claims| claims.contains(payee))
            || self.debits.get(&tag.key).is_some_and(|debits| debits.claimed.0.contains(payee));
        let may_pay = match tag.origin {
            Origin::Resend if is_claimed => return Err(RejectReason::PayeeAlreadyPaid),
            Origin::Resend => return Ok(false),
            Origin::Client { pays_pending } => {
                (pays_pending || !needs_release(ledger))
                    && !ledger.payroll.get_usage().is_exhausted(payer, &self.reserved)
            }
            // A row may have waited for its destination since before the run was cancelled.
            // No memory limit stops it: the run was accepted, and frees its payments when it ends.
            Origin::Run { id, .. } => ledger.payroll.runs.is_paying(&tag.key, id),
        };
        let has_all_claims = || {
            ledger.payroll.get_record(&tag.key).is_some_and(|record| record.batch.has_all_claims)
        };
        if claims.is_none() || !may_pay || self.resent_debits.contains_key(&payer) {
            Err(RejectReason::BatchNotOpen)
        } else if tag.allows_repeated_payee || is_injected(InjectedBug::PayeeClaimIgnored) {
            Ok(!is_claimed)
        } else if is_claimed || ledger.payroll.has_restored_debit(payer, payee) {
            Err(RejectReason::PayeeAlreadyPaid)
        } else if has_all_claims() {
            Ok(true)
        } else {
            Err(RejectReason::BatchNotOpen)
        }
    }

    #[inline(never)]
    pub fn add_debit(&mut self, PendingClaim { tag, is_first }: &PendingClaim, row: &Transfer) {
        if tag.origin == Origin::Resend {
            let debits = self.resent_debits.entry(tag.key.0).or_default();
            self.encoded_bytes += if debits.is_empty() { UPDATE_BYTES_MAX } else { 0 };
            self.encoded_bytes += RESENT_DEBIT_BYTES_MAX;
            debits.push((DebitKey { payee: row.to, id: row.id }, row.amount));
            return;
        }
        self.encoded_bytes += CLAIM_BYTES_MAX;
        let debits = match self.debits.get_mut(&tag.key) {
            Some(debits) => debits,
            None => {
                self.encoded_bytes += UPDATE_BYTES_MAX + tag.key.1.len();
                self.debits.entry(tag.key.clone()).or_default()
            }
        };
        debits.count += 1;
        debits.total += u128::from(row.amount);
        debits.claimed.0.extend(is_first.then_some(row.to));
    }

    /// The claims were checked against the applied state, so they go before the entry's other
    /// account updates.
    pub fn prepend_updates(self, updates: &mut Vec<AccountUpdate>) {
        let payments = self.debits.into_iter().map(|(key, debits)| (key, BatchUpdate::Pay(debits)));
        let resends = self.resent_debits.into_iter().map(|(payer, debits)| {
            ((payer, String::new()), BatchUpdate::AddResentDebits { debits })
        });
        let tokens = self.reserved.get_new_tokens().iter();
        let tokens = tokens
            .map(|(&payer, &token)| ((payer, String::new()), BatchUpdate::SetPayerToken(token)));
        let create_update = |(key, update)| AccountUpdate::PayrollBatch(key, Box::new(update));
        updates.splice(..0, payments.chain(resends).chain(tokens).map(create_update));
    }
}
