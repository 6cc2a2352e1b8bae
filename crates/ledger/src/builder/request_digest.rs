//! Computes [`Details::request_digest`]. Digests are stored, so their inputs can never change.
//! See journal/request-digests.md.

use bursa_protocol::*;
use ring::digest::{SHA256, digest};

use super::{EntryBuilder, TransferContext};
use crate::leader::requests::Slot;
use crate::transactions::restored::LATER_PAYERS_BIT;

impl EntryBuilder<'_> {
    pub fn has_request_digests(&self) -> bool {
        self.ledger.get_cluster_version() >= Details::DIGEST_VERSION
    }

    /// Returns the digest for the payments of a request with legs. It omits the payees, which those
    /// records have, so that a lost leg whose payee is gone can be resent to another.
    pub fn compute_payment_digest(&self, slot: Slot, details: &TransferDetails) -> Option<u64> {
        if details.legs.is_empty() || !self.has_request_digests() {
            return None;
        }
        // `resend` rebuilds a request from its payments, which do not show its sources.
        let is_capture = details.is_capture
            || self.requests.get_action_run([slot].into_iter()).0 == Some(HoldAction::Capture);
        (is_capture || !self.requests.is_resend(slot)).then(|| {
            let amounts = Vec::from_iter(details.legs.iter().map(|leg| leg.amount));
            let has_later_payers =
                details.sources.windows(2).any(|it| it[0].1.account != it[1].1.account);
            hash_value(&(amounts, &details.sources)) & !LATER_PAYERS_BIT
                | if has_later_payers { LATER_PAYERS_BIT } else { 0 }
        })
    }

    /// Returns the details of a rejection, whose one record lacks the later payees.
    pub fn get_rejection_details(&self, context: &TransferContext) -> Details {
        let mut details = context.details.copied().unwrap_or_default();
        if details.leg.is_some() {
            let request = self.requests.get_details(context.attempt.slot);
            let legs = &request.expect("a transaction has details").legs;
            details.request_digest = details.request_digest.map(|it| hash_value(&(it, legs)));
        }
        details
    }

    /// Returns the digest of the legs of a capture, and of the memo that it would pay with.
    pub fn compute_capture_digest(&self, context: &TransferContext) -> u64 {
        let legs = self.requests.get_details(context.attempt.slot).map(|it| &it.legs);
        hash_value(&(legs, context.details.map(Details::get_memo)))
    }
}

/// A collision could let a resent capture exceed its hold, so the hash is cryptographic.
fn hash_value(value: &impl serde::Serialize) -> u64 {
    let mut encoded = Vec::with_capacity(256);
    wire::encode_value(value, &mut encoded);
    let hash = digest(&SHA256, &encoded);
    u64::from_be_bytes(*hash.as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
}
