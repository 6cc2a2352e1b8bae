//! A second copy of each group's latest state, in the bounds file.
//!
//! The runtime record has its first page too. Both lie apart from the records, so a group that loses
//! its last records still knows what they were. Each page is a valid summary of some of the groups.

use std::collections::BTreeMap;

use bursa_protocol::wire::{encode_value, take_value};
use zerocopy::little_endian::{U32, U64, U128};
use zerocopy::{FromBytes, Immutable, IntoBytes, Unaligned};

use crate::checksum::{Checksummed, compute_checksum};

#[derive(Clone, Debug, Default)]
pub struct WalSummary {
    /// The states are those after every append below this position.
    pub position: u64,
    /// By group. Lacks the groups of the pages that are damaged or were not stored.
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
/// The varints of a state's group and length.
const STATE_PREFIX_BYTES_MAX: usize = 10;

impl WalSummary {
    pub(super) fn count_pages_max(
        group_count: u32,
        state_bytes_max: usize,
        page_bytes: usize,
    ) -> usize {
        let states_per_page =
            (page_bytes - HEADER_BYTES) / (STATE_PREFIX_BYTES_MAX + state_bytes_max);
        (group_count as usize).div_ceil(states_per_page)
    }

    /// Returns at least one page, each of at most `page_bytes`, which must exceed any one state.
    pub(super) fn encode_pages(&self, page_bytes: usize) -> impl Iterator<Item = Vec<u8>> {
        let mut states = self.states.iter().peekable();
        let mut is_first = true;
        std::iter::from_fn(move || {
            if !std::mem::take(&mut is_first) {
                states.peek()?;
            }
            let mut bytes = Vec::with_capacity(page_bytes);
            bytes.resize(HEADER_BYTES, 0);
            while let Some(state) = states.peek() {
                let length = bytes.len();
                encode_value(state, &mut bytes);
                if bytes.len() > page_bytes {
                    bytes.truncate(length);
                    break;
                }
                states.next();
            }
            self.write_header(&mut bytes);
            Some(bytes)
        })
    }

    fn write_header(&self, bytes: &mut [u8]) {
        let (header_bytes, payload) = bytes.split_at_mut(HEADER_BYTES);
        let header = Checksummed::new(SummaryHeader {
            position: self.position.into(),
            file_identity: self.file_identity.into(),
            payload_length: (payload.len() as u32).into(),
            payload_checksum: compute_checksum(&[payload]).into(),
        });
        header_bytes.copy_from_slice(header.as_bytes());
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
