//! A second copy of each group's latest state, in the spare bytes of an end slot.
//!
//! The runtime record has one too. Both lie apart from the records, so a group that loses its last
//! records still knows what they were.

use std::collections::BTreeMap;

use bursa_protocol::wire::{encode_value, take_value};
use zerocopy::little_endian::{U32, U64, U128};
use zerocopy::{FromBytes, Immutable, IntoBytes, Unaligned};

use crate::checksum::{Checksummed, compute_checksum};

#[derive(Clone, Debug, Default)]
pub struct WalSummary {
    /// The states are those after every append below this position.
    pub position: u64,
    /// By group. Lacks the groups that did not fit into the slot.
    pub states: BTreeMap<u32, Vec<u8>>,
    /// Of the bounds file when the summary was written to it.
    pub(super) file_identity: u128,
}

#[derive(FromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C)]
struct SummaryHeader {
    position: U64,
    file_identity: U128,
    payload_length: U32,
    payload_checksum: U32,
}

const HEADER_BYTES: usize = Checksummed::<SummaryHeader>::BYTES;

impl WalSummary {
    /// Returns at most `length_max` bytes.
    pub(super) fn encode(&self, length_max: usize) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(length_max);
        bytes.resize(HEADER_BYTES, 0);
        for (group, state) in &self.states {
            let length = bytes.len();
            encode_value(&(group, state), &mut bytes);
            if bytes.len() > length_max {
                bytes.truncate(length);
                break;
            }
        }
        let (header_bytes, payload) = bytes.split_at_mut(HEADER_BYTES);
        let header = Checksummed::new(SummaryHeader {
            position: self.position.into(),
            file_identity: self.file_identity.into(),
            payload_length: (payload.len() as u32).into(),
            payload_checksum: compute_checksum(&[payload]).into(),
        });
        header_bytes.copy_from_slice(header.as_bytes());
        bytes
    }

    /// Returns `None` if the summary is damaged, or absent as in formats 1 and 2.
    pub(super) fn decode(bytes: &[u8]) -> Option<Self> {
        let header = Checksummed::<SummaryHeader>::decode(bytes)?;
        let mut payload = bytes[HEADER_BYTES..].get(..header.payload_length.get() as usize)?;
        if header.payload_checksum != compute_checksum(&[payload]) {
            return None;
        }
        let mut states = BTreeMap::new();
        while !payload.is_empty() {
            let (group, state) = take_value(&mut payload).ok()?;
            states.insert(group, state);
        }
        let (position, file_identity) = (header.position.get(), header.file_identity.get());
        Some(Self { position, states, file_identity })
    }
}
