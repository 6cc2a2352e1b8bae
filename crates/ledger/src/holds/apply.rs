//! Applies the records of holds, and reads a hold's status.

use bursa_protocol::*;

use crate::holds::{HoldRecords, OpenHold};
use crate::ledger::Ledger;
use crate::ledger::apply::{Result, create_violation, ensure};

impl Ledger {
    /// In an entry, the `fee` of a new hold is its lifetime. The history gets a `fee` of zero.
    #[inline(never)]
    pub(crate) fn apply_hold(&mut self, record: &mut Record) -> Result {
        let Record { id, from, to, amount, .. } = *record;
        if record.kind == RecordKind::Hold(HoldState::Held) {
            ensure!(!self.accounts.is_frozen(from), "{record:?} debits a frozen account");
            let lifetime_ms = std::mem::take(&mut record.fee);
            ensure!(lifetime_ms <= HOLD_LIFETIME_MS_MAX, "{record:?} lasts {lifetime_ms} ms");
            let Stamp { height, unix_ms } = self.get_stamp();
            let lifetime_blocks = lifetime_ms.div_ceil(self.config.block_interval_ms.into());
            let (expires_at_ms, expiry_height) =
                (unix_ms.saturating_add(lifetime_ms), height + lifetime_blocks + 1);
            let is_stored = self.get_cluster_version() >= Details::DIGEST_VERSION;
            let lifetime_ms = u32::try_from(lifetime_ms).ok().filter(|_| is_stored);
            let hold =
                OpenHold { to, amount, expires_at_ms, expiry_height, lifetime_ms, token: None };
            ensure!(self.holds.insert_hold(from, id, hold), "{record:?} repeats an open hold");
        } else {
            let hold = self.holds.remove_hold(from, id);
            self.rejected_captures.remove_hold(from, id);
            let is_open = hold.is_some_and(|hold| (hold.to, hold.amount) == (to, amount));
            ensure!(is_open, "{record:?} ends {hold:?}");
        }
        self.apply_posting(record.get_hold_posting(), record)
    }

    /// Follows [`Self::apply_hold`] for a record with details. An ending repeats its hold's memo.
    pub(crate) fn apply_hold_memo(&mut self, record: &Record, memo: Memo) -> Result {
        if record.kind == RecordKind::Hold(HoldState::Held) {
            self.holds.insert_memo(record.from, record.id, memo);
        } else {
            let stored = self.holds.remove_memo(record.from, record.id);
            ensure!(stored == memo, "{record:?} has {memo:?}, but its hold has {stored:?}");
        }
        Ok(())
    }

    /// Ends a hold for a recovery, and returns whether it was open.
    pub(crate) fn end_open_hold(
        &mut self,
        from: AccountId,
        id: TransferId,
        state: HoldState,
        records: &mut RecordBatch,
    ) -> Result<bool> {
        let Some(hold) = self.holds.find_hold(from, id) else { return Ok(false) };
        let mut record = hold.to_record(state, from, id);
        self.apply_hold(&mut record)?;
        records
            .push_with_details(record, &Details::NONE.with_memo(self.holds.remove_memo(from, id)));
        Ok(true)
    }

    /// Removes the open holds from `indexes`, which are in [`crate::get_transfer_ids`]. The leader
    /// needs none of their earlier records, so it can end them while the archive is down.
    pub fn skip_open_holds(&self, operation: &LedgerOperation, indexes: &mut Vec<usize>) {
        let is_open = |from, id| self.holds.find_hold(from, id).is_some();
        match *operation {
            // The hold may end before the request is decided, and only its creation has the lifetime.
            _ if operation.get_hold_action() == Some(HoldAction::Create) => {}
            LedgerOperation::Hold { ref rows, .. }
            | LedgerOperation::Movements { action: Some(_), transfers: ref rows, .. } => {
                indexes.retain(|&index| !is_open(rows[index].from, rows[index].id));
            }
            LedgerOperation::Cancel { from, id } if is_open(from, id) => indexes.clear(),
            _ => {}
        }
    }

    /// Returns up to `limit` balances, held funds included, in the accounts' order of creation.
    pub(crate) fn get_balances(&self, first_offset: usize, limit: usize) -> Vec<Amount> {
        let available = self.accounts.get_balances().iter().skip(first_offset);
        let accounts = self.accounts.get_ids(first_offset).zip(available).take(limit);
        accounts.map(|(id, available)| available + self.holds.get_total(id).amount).collect()
    }

    /// Whether a payment in the history may be a capture's, which only the record before it shows.
    pub fn may_have_captures(&self) -> bool {
        self.holds.has_history()
    }

    /// Returns a hold that has not ended, which needs no history.
    pub fn get_open_hold(&self, from: AccountId, id: TransferId) -> Option<DetailedHold> {
        let OpenHold { to, amount, expires_at_ms, .. } = self.holds.find_hold(from, id)?;
        let (state, expires_at_ms) = (HoldState::Held, Some(expires_at_ms));
        let status = HoldStatus { to, amount, state, expires_at_ms, capture: None };
        Some(DetailedHold { id, from, status, memo: self.holds.get_memo(from, id) })
    }

    /// Returns up to `limit` open holds of the payer `from`, by ascending id from `first_id` on.
    pub fn list_holds(
        &self,
        from: AccountId,
        first_id: TransferId,
        limit: u32,
    ) -> std::result::Result<Vec<DetailedHold>, RequestError> {
        self.accounts.get_balance(from).ok_or(RequestError::UnknownAccount(from))?;
        let ids = self.holds.list_ids(from, first_id).take(limit as usize);
        Ok(ids.filter_map(|id| self.get_open_hold(from, id)).collect())
    }

    /// Returns a hold that has ended, from all `events` of its id.
    pub fn get_ended_hold(&self, events: &[Event]) -> Option<DetailedHold> {
        let mut records = HoldRecords::default();
        events.iter().for_each(|event| records.add_record(event.record));
        let (Record { id, from, to, amount, .. }, state) = (records.latest?, records.get_state()?);
        let capture = records.payment.and_then(|payment| {
            let legs = self.get_leg_statuses(events).into_iter().flatten();
            let amount = legs.map(|leg| leg.event.record.amount).reduce(Amount::saturating_add);
            Some((amount.unwrap_or(payment.amount), self.get_transfer_status(events)?.result))
        });
        let memo = events.iter().find(|event| event.record.kind.is_hold())?.details.get_memo();
        let status = HoldStatus { to, amount, state, expires_at_ms: None, capture };
        Some(DetailedHold { id, from, status, memo })
    }
}
