//! Divides the transfers that the client may hold for one shard between payers.

use bursa_admission::{PayerCounts, PayerKey};
use bursa_protocol::AccountId;

/// A payer is admitted while it holds less than this multiple of the free room. So the heaviest
/// payers are the first to be shed, and a sole one gets 2/3 of the limit. Room is freed a whole log
/// entry at a time, so the other third must last the light payers until the next entry.
const SHARE_FACTOR: usize = 2;

/// While over half of the limit is held, a resend must be earned by this many new transfers.
const RESEND_COST: usize = 10;
const RESEND_TOKENS_MAX: usize = 4096 * RESEND_COST;

/// Payers are not counted while less is held, which spares a quiet shard the time and the memory.
const UNCOUNTED_TRANSFERS_MAX: usize = 1024;

#[derive(Clone, Debug)]
pub struct Admission {
    payer_counts: Option<PayerCounts>,
    pub(crate) held_count: usize,
    pub(crate) limit: usize,
    resend_tokens: usize,
}

/// The room that the admitted transfers of one attempt take.
#[derive(Debug, Default)]
pub(crate) struct Reservation {
    pub transfer_count: usize,
    counted_payers: Vec<PayerKey>,
}

impl Admission {
    pub(crate) fn new(limit: usize) -> Self {
        Self { payer_counts: None, held_count: 0, limit, resend_tokens: RESEND_TOKENS_MAX }
    }

    /// Returns whether there is room for a transfer of `payer`, and takes that room for good.
    #[inline]
    pub fn try_admit(&mut self, payer: AccountId, is_resend: bool) -> bool {
        self.try_take_room(payer, is_resend, |_| {})
    }

    /// Like [`Self::try_admit`], but adds the room to `reservation`, which can be released.
    #[inline]
    pub(crate) fn try_reserve(
        &mut self,
        payer: AccountId,
        is_resend: bool,
        reservation: &mut Reservation,
    ) -> bool {
        let is_admitted =
            self.try_take_room(payer, is_resend, |key| reservation.counted_payers.push(key));
        reservation.transfer_count += usize::from(is_admitted);
        is_admitted
    }

    pub(crate) fn release(&mut self, reservation: Reservation) {
        if let Some(counts) = &mut self.payer_counts {
            reservation.counted_payers.into_iter().for_each(|key| counts.decrement(key));
        }
        self.held_count -= reservation.transfer_count;
    }

    pub(crate) fn is_contended(&self) -> bool {
        self.held_count > self.limit / 2
    }

    #[inline]
    fn try_take_room(
        &mut self,
        payer: AccountId,
        is_resend: bool,
        on_counted: impl FnOnce(PayerKey),
    ) -> bool {
        let resend_tokens = match (is_resend, self.is_contended()) {
            (false, _) => Some(RESEND_TOKENS_MAX.min(self.resend_tokens + 1)),
            (true, false) => Some(self.resend_tokens),
            (true, true) => self.resend_tokens.checked_sub(RESEND_COST),
        };
        let Some(resend_tokens) = resend_tokens else { return false };
        if self.held_count >= UNCOUNTED_TRANSFERS_MAX {
            let share = self.limit.saturating_sub(self.held_count).saturating_mul(SHARE_FACTOR);
            let counts = self.payer_counts.get_or_insert_with(|| PayerCounts::new(0));
            match counts.try_increment(payer, share.try_into().unwrap_or(u32::MAX)) {
                Some(key) => on_counted(key),
                None => return false,
            }
        }
        self.resend_tokens = resend_tokens;
        self.held_count += 1;
        true
    }
}
