//! The format of a log entry: a header, then the transfers and the credits as columns.

use bursa_protocol::columns::{KindColumn, encode_column};
use bursa_protocol::wire::{DecodeError, encode_value, take_value};
use bursa_protocol::{AccountId, Amount, Record, RecordKind, ShardId};
use serde::{Deserialize, Serialize};

use crate::pair::{Halt, Window};
use crate::receipt::{Position, Receipt, encode_receipts, take_column, take_receipts};

pub const FORMAT_VERSION: u8 = 1;

/// The most transfers, and the most credits, that an entry may hold.
pub const SECTION_LENGTH_MAX: usize = 1 << 21;

/// An entry applies in this order: `audit_epoch`, `pair_updates`, transfers, credits,
/// `account_updates`, `seal`.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Header {
    /// The digest of the state that the leader built the entry against.
    pub previous_digest: u64,
    pub unix_ms: u64,
    pub audit_epoch: u64,
    pub pair_updates: Vec<(ShardId, PairUpdate)>,
    /// Divides the entry's credits by source.
    pub credit_runs: Vec<CreditRun>,
    /// The source at which the next round-robin pass starts.
    pub credit_cursor: ShardId,
    pub max_delay_blocks: u64,
    pub backlog: u64,
    pub account_updates: Vec<AccountUpdate>,
    pub seal: Option<Seal>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PairUpdate {
    Outgoing {
        acknowledged: u64,
        window: Window,
    },
    Incoming(Window),
    PeerAccountCount(u64),
    HaltOutgoing {
        generation: u32,
        halt: Halt,
    },
    HaltIncoming {
        generation: u32,
    },
    ResumeOutgoing {
        acknowledged: u64,
    },
    /// The destination adopts the source's view of the pair.
    ResumeIncoming {
        generation: u32,
        credited: Position,
        window: Window,
        account_count: u64,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CreditRun {
    pub source: ShardId,
    pub first_sequence: u64,
    pub length: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum AccountUpdate {
    Create { external_id: String },
    SetFrozen { account: AccountId, is_frozen: bool },
}

/// Ends the open block.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Seal {
    pub base_fee: Amount,
}

pub fn encode_entry(header: &Header, transfers: &[Record], credits: &[Receipt]) -> Vec<u8> {
    let mut output = Vec::with_capacity(128 + 32 * (transfers.len() + credits.len()));
    encode_value(&(FORMAT_VERSION, header), &mut output);
    encode_receipts(transfers.iter().map(Receipt::from_record), &mut output);
    if !transfers.is_empty() {
        encode_column(transfers.iter().map(|record| record.kind.to_code()), &mut output);
        encode_column(transfers.iter().map(|record| record.fee), &mut output);
    }
    encode_receipts(credits.iter().copied(), &mut output);
    output
}

/// Returns the header, the transfers and the credits. The records have no sequences yet, and are
/// decoded on demand, so that a large entry never leaves the CPU cache between two steps.
pub fn decode_entry(mut input: &[u8]) -> Result<(Header, impl Section, impl Section), DecodeError> {
    take_version(&mut input)?;
    let header = take_value(&mut input)?;
    let transfers = take_receipts(&mut input, SECTION_LENGTH_MAX)?;
    let kinds = KindColumn::new(take_column(&mut input, transfers.len())?, transfers.len())?;
    let fees = take_column(&mut input, transfers.len())?;
    let credits = take_receipts(&mut input, SECTION_LENGTH_MAX)?;
    if !input.is_empty() {
        return Err(DecodeError(format!("{} trailing bytes", input.len())));
    }
    let transfers = (transfers.enumerate())
        .map(move |(index, receipt)| receipt.to_record(kinds.get(index), fees.get(index), 0));
    Ok((header, transfers, credits.map(|receipt| receipt.to_record(RecordKind::Credit, 0, 0))))
}

/// The transfers or the credits of an entry.
pub trait Section: ExactSizeIterator<Item = Record> {}

impl<T: ExactSizeIterator<Item = Record>> Section for T {}

pub fn take_version(input: &mut &[u8]) -> Result<(), DecodeError> {
    match take_value(input)? {
        FORMAT_VERSION => Ok(()),
        version => Err(DecodeError(format!("format {version}, expected {FORMAT_VERSION}"))),
    }
}
