//! What few transfers have: a memo, the transfer that they refund, or a position in a transaction.
//!
//! Details are kept in sparse lists beside the records, so a plain transfer stores and sends none.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use arrayvec::ArrayString;
use serde::{Deserialize, Serialize};

use crate::{AccountId, ClusterVersion, Event, Record, TransferId, is_payroll_id};

pub const REFERENCE_BYTES_MAX: usize = 64;

/// Its encoding is part of the formats of log entries, snapshots and segments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "EncodedDetails", into = "EncodedDetails")]
pub struct Details {
    pub reference: Option<Reference>,
    /// The id of a transfer that the record's payee has paid to its payer.
    pub refund_of: Option<TransferId>,
    pub leg: Option<LegPosition>,
    /// Set by the payer's shard on a payment that no payroll request has made, if it would otherwise
    /// [count as a row](DetailedRecord::is_payroll_debit). Formats before 6 never set it.
    pub is_non_payroll: bool,
    /// The client's category. This and the later fields are encoded in `EncodedRole::Extended`.
    #[serde(skip)]
    pub code: Option<u16>,
    /// The account that the record's id is scoped to, if that is not its payer.
    #[serde(skip)]
    pub first_payer: Option<AccountId>,
    /// The record pays only a part of its leg, and a later source pays the rest.
    #[serde(skip)]
    pub is_partial: bool,
    /// Set by the payer's shard on the payment of a capture that has other details, since a recovery
    /// may restore the payment without its hold.
    #[serde(skip)]
    pub is_capture: bool,
    /// An admin has made the payment, which neither a freeze nor a spending limit restricts.
    #[serde(skip)]
    pub is_seizure: bool,
    /// Stands for the fields of the request that its records lack: a transaction's amounts and
    /// sources, or a hold's lifetime. Absent from a payment that `resend` has rebuilt from its records.
    #[serde(skip)]
    pub request_digest: Option<u64>,
}

/// What a client attaches to a movement of money.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Memo {
    pub reference: Option<Reference>,
    pub code: Option<u16>,
}

#[derive(Serialize, Deserialize)]
struct EncodedDetails(Option<Reference>, Option<TransferId>, EncodedRole);

/// The first two variants have the encoding of `Option<LegPosition>`, which earlier formats store.
#[derive(Serialize, Deserialize)]
enum EncodedRole {
    None,
    Leg(LegPosition),
    NonPayroll,
    /// From cluster version 8 on, and only if no other variant can encode the details.
    Extended {
        leg: Option<LegPosition>,
        is_non_payroll: bool,
        code: Option<u16>,
        first_payer: Option<AccountId>,
        is_partial: bool,
        is_capture: bool,
        is_seizure: bool,
    },
    /// From [`Details::DIGEST_VERSION`] on. Neither a transaction nor a hold is a seizure or a payroll row.
    Digested {
        leg: Option<LegPosition>,
        code: Option<u16>,
        first_payer: Option<AccountId>,
        is_partial: bool,
        is_capture: bool,
        #[serde(with = "postcard::fixint::le")]
        request_digest: u64,
    },
}

/// A leg is one posting of a transaction, a split or a capture. It has a record for each source that
/// pays it, and all have the same id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LegPosition {
    /// From 0.
    pub index: u8,
    pub count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DetailedRecord {
    pub record: Record,
    pub details: Details,
}

/// A client's text. It can hold any character, so it has no `Display`: each output must escape it.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reference(ArrayString<REFERENCE_BYTES_MAX>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a reference must have 1 to {REFERENCE_BYTES_MAX} bytes of UTF-8, but this one has {0}")]
pub struct ReferenceLengthError(usize);

/// The details of some items of a list, by ascending index. None of them is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DetailList(Vec<(usize, Details)>);

impl Details {
    /// The first cluster version that stores `request_digest` and [`crate::RecordKind::IdReserved`].
    pub const DIGEST_VERSION: ClusterVersion = ClusterVersion(9);

    pub const NONE: Self = Self {
        reference: None,
        refund_of: None,
        leg: None,
        is_non_payroll: false,
        code: None,
        first_payer: None,
        is_partial: false,
        is_capture: false,
        is_seizure: false,
        request_digest: None,
    };

    #[inline]
    pub const fn is_empty(&self) -> bool {
        self.reference.is_none()
            && self.refund_of.is_none()
            && self.leg.is_none()
            && !self.is_non_payroll
            && !self.is_extended()
            && self.request_digest.is_none()
    }

    #[inline]
    const fn is_extended(&self) -> bool {
        self.code.is_some()
            || self.first_payer.is_some()
            || self.is_partial
            || self.is_capture
            || self.is_seizure
    }

    /// Returns the account that scopes the id of a record whose payer is `from`.
    #[inline]
    pub fn get_id_owner(&self, from: AccountId) -> AccountId {
        self.first_payer.unwrap_or(from)
    }

    #[inline]
    pub const fn get_memo(&self) -> Memo {
        Memo { reference: self.reference, code: self.code }
    }

    pub const fn with_memo(self, Memo { reference, code }: Memo) -> Self {
        Self { reference, code, ..self }
    }

    /// Returns the details that the client has sent.
    #[inline]
    pub const fn get_client_fields(&self) -> Self {
        Self { is_non_payroll: false, is_capture: false, request_digest: None, ..*self }
    }
}

impl Memo {
    #[inline]
    pub const fn is_empty(&self) -> bool {
        self.reference.is_none() && self.code.is_none()
    }

    /// Takes each absent field from `defaults`.
    pub fn with_defaults(self, defaults: Self) -> Self {
        Self { reference: self.reference.or(defaults.reference), code: self.code.or(defaults.code) }
    }

    /// Whether `other` has each field that is present here.
    #[inline]
    pub fn is_subset_of(&self, other: Self) -> bool {
        self.is_empty() || self.with_defaults(other) == other
    }
}

impl From<Details> for EncodedDetails {
    #[inline]
    fn from(details: Details) -> Self {
        let Details {
            reference,
            refund_of,
            leg,
            is_non_payroll,
            code,
            first_payer,
            is_partial,
            is_capture,
            is_seizure,
            request_digest,
        } = details;
        let role = match leg {
            _ if let Some(request_digest) = request_digest => EncodedRole::Digested {
                leg,
                code,
                first_payer,
                is_partial,
                is_capture,
                request_digest,
            },
            _ if details.is_extended() => EncodedRole::Extended {
                leg,
                is_non_payroll,
                code,
                first_payer,
                is_partial,
                is_capture,
                is_seizure,
            },
            Some(leg) => EncodedRole::Leg(leg),
            None if is_non_payroll => EncodedRole::NonPayroll,
            None => EncodedRole::None,
        };
        Self(reference, refund_of, role)
    }
}

impl From<EncodedDetails> for Details {
    #[inline]
    fn from(EncodedDetails(reference, refund_of, role): EncodedDetails) -> Self {
        let details = Self { reference, refund_of, ..Self::NONE };
        match role {
            EncodedRole::None => details,
            EncodedRole::Leg(leg) => Self { leg: Some(leg), ..details },
            EncodedRole::NonPayroll => Self { is_non_payroll: true, ..details },
            EncodedRole::Extended {
                leg,
                is_non_payroll,
                code,
                first_payer,
                is_partial,
                is_capture,
                is_seizure,
            } => Self {
                leg,
                is_non_payroll,
                code,
                first_payer,
                is_partial,
                is_capture,
                is_seizure,
                ..details
            },
            EncodedRole::Digested {
                leg,
                code,
                first_payer,
                is_partial,
                is_capture,
                request_digest,
            } => {
                let request_digest = Some(request_digest);
                Self { leg, code, first_payer, is_partial, is_capture, request_digest, ..details }
            }
        }
    }
}

impl DetailedRecord {
    /// Whether the record may be the debit of a payroll row. A row has no reference, unless `resend`
    /// has paid it.
    pub const fn is_payroll_debit(&self) -> bool {
        let Details { refund_of, leg, is_non_payroll, .. } = &self.details;
        self.record.kind.debits_payer()
            && is_payroll_id(self.record.id)
            && refund_of.is_none()
            && leg.is_none()
            && !*is_non_payroll
    }
}

impl From<Record> for DetailedRecord {
    fn from(record: Record) -> Self {
        Self { record, details: Details::NONE }
    }
}

impl From<&Event> for DetailedRecord {
    fn from(&Event { record, details, .. }: &Event) -> Self {
        Self { record, details }
    }
}

impl Reference {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Reference {
    type Err = ReferenceLengthError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let stored = ArrayString::from(text).ok().filter(|stored| !stored.is_empty());
        stored.map(Self).ok_or(ReferenceLengthError(text.len()))
    }
}

impl fmt::Debug for Reference {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.as_str().fmt(formatter)
    }
}

impl DetailList {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// Removes the details of the items from `length` on.
    pub fn truncate(&mut self, length: usize) {
        while self.0.pop_if(|(index, _)| *index >= length).is_some() {}
    }

    /// Whether a decoded list can belong to `length` items.
    pub fn is_valid_for(&self, length: usize) -> bool {
        self.0.is_sorted_by(|left, right| left.0 < right.0)
            && self.0.iter().all(|(index, details)| *index < length && !details.is_empty())
    }

    /// `index` must exceed all earlier ones. Ignores empty `details`.
    #[inline]
    pub fn push(&mut self, index: usize, details: &Details) {
        if !details.is_empty() {
            debug_assert!(self.0.last().is_none_or(|(last_index, _)| *last_index < index));
            self.0.push((index, *details));
        }
    }

    #[inline]
    pub fn get(&self, index: usize) -> &Details {
        let position = self.0.binary_search_by_key(&index, |(index, _)| *index);
        position.map_or(&Details::NONE, |position| &self.0[position].1)
    }

    #[inline]
    pub fn as_slice(&self) -> &[(usize, Details)] {
        &self.0
    }

    #[inline]
    pub fn get_range(&self, indexes: Range<usize>) -> &[(usize, Details)] {
        let count_before = |end| self.0.partition_point(|(index, _)| *index < end);
        &self.0[count_before(indexes.start)..count_before(indexes.end)]
    }

    /// Appends the details of the items of `source` at `indexes`, which move to `first_index`.
    #[inline]
    pub fn append_range(&mut self, source: &Self, indexes: Range<usize>, first_index: usize) {
        for (index, details) in source.get_range(indexes.clone()) {
            self.push(index - indexes.start + first_index, details);
        }
    }
}

impl<'a> FromIterator<&'a Details> for DetailList {
    /// Takes the details of every item.
    fn from_iter<I: IntoIterator<Item = &'a Details>>(items: I) -> Self {
        let mut list = Self::default();
        items.into_iter().enumerate().for_each(|(index, details)| list.push(index, details));
        list
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{decode_value, encode_value};

    #[test]
    fn a_reference_is_limited_in_bytes() {
        assert_eq!("é".repeat(32).parse::<Reference>().unwrap().as_str(), "é".repeat(32));
        assert_eq!("é".repeat(33).parse::<Reference>(), Err(ReferenceLengthError(66)));
        assert_eq!("".parse::<Reference>(), Err(ReferenceLengthError(0)));
        let mut encoded = Vec::new();
        encode_value(&"x".repeat(REFERENCE_BYTES_MAX + 1), &mut encoded);
        assert!(decode_value::<Reference>(&encoded).is_err());
    }

    #[test]
    fn the_encoding_is_pinned() {
        let details = Details {
            reference: "ab".parse().ok(),
            refund_of: Some(TransferId::from_u128(7)),
            leg: Some(LegPosition { index: 2, count: 3 }),
            ..Details::NONE
        };
        let mut encoded = Vec::new();
        encode_value(&DetailList::from_iter([&Details::NONE, &details]), &mut encoded);
        let expected = [&[1, 1, 1, 2, b'a', b'b', 1, 16][..], &7_u128.to_be_bytes(), &[1, 2, 3]];
        assert_eq!(encoded, expected.concat());

        let non_payroll = Details { is_non_payroll: true, ..Details::NONE };
        for (details, expected) in [(Details::NONE, [0, 0, 0]), (non_payroll, [0, 0, 2])] {
            let mut encoded = Vec::new();
            encode_value(&details, &mut encoded);
            assert_eq!(encoded, expected);
            assert_eq!(decode_value::<Details>(&encoded).unwrap(), details);
        }

        let extended =
            Details { code: Some(9), first_payer: Some(5), is_partial: true, ..non_payroll };
        let mut encoded = Vec::new();
        encode_value(&extended, &mut encoded);
        assert_eq!(encoded, [0, 0, 3, 0, 1, 1, 9, 1, 5, 1, 0, 0]);
        assert_eq!(decode_value::<Details>(&encoded).unwrap(), extended);

        let digested = Details { request_digest: Some(6), is_non_payroll: false, ..extended };
        let mut encoded = Vec::new();
        encode_value(&digested, &mut encoded);
        assert_eq!(encoded, [0, 0, 4, 0, 1, 9, 1, 5, 1, 0, 6, 0, 0, 0, 0, 0, 0, 0]);
        assert_eq!(decode_value::<Details>(&encoded).unwrap(), digested);
    }
}
