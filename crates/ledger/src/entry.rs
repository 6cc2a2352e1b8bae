//! The format of a log entry: a header, then the transfers and the incoming receipts as columns.
//! Tagged sections follow.

use std::borrow::Cow;
use std::mem;
use std::ops::Range;

use bursa_protocol::columns::{Column, ColumnWriter, KindColumn};
use bursa_protocol::wire::{DecodeError, decode_value, encode_value, take_value};
use bursa_protocol::{
    AccountId, AccountKey, Amount, AssetId, ClusterVersion, DebitLimits, DetailList, Details,
    NewAccount, RecordBatch, RecordKind, ShardId, ShardSettings,
};
use serde::{Deserialize, Serialize};

use crate::TokenKey;
use crate::closures::ClosureStep;
use crate::heights::HeightUpdate;
use crate::holds::rejected_captures::RejectedCapture;
use crate::ledger::RecoveryStep;
use crate::pair::{Halt, Window};
use crate::payroll::{BatchKey, BatchUpdate, Cutoffs};
use crate::receipt::{EncodedReceipts, Position, Receipt, encode_receipts, take_column};

/// Format 2 adds [`NO_DIGEST`] and the updates that store payroll rows. Format 3 adds
/// details. Format 4 adds `Details::is_non_payroll`, and restores payroll debits with their ids.
/// Format 7 ends with any number of [`EntrySection`]s. Formats 5 and 6 do not exist.
pub const FORMAT_VERSION: u8 = 7;

/// The leader had not applied the previous entry. Each block starts with an entry that has a digest.
pub const NO_DIGEST: u64 = 0;

/// The most transfers, and the most incoming receipts, that an entry may hold.
pub const SECTION_LENGTH_MAX: usize = 1 << 21;

/// An entry applies in this order: `audit_epoch`, `height_updates`, `pair_updates`, transfers,
/// credits, `account_updates`, `seal`, `settings`, `cluster_version`.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Header {
    /// The digest of the state that the leader built the entry against, or [`NO_DIGEST`].
    pub previous_digest: u64,
    pub unix_ms: u64,
    pub audit_epoch: u64,
    pub pair_updates: Vec<(ShardId, PairUpdate)>,
    /// The entry's credits. A run takes from its source's backlog first, and then from the
    /// entry's receipts that no [`PairUpdate::Enqueue`] took.
    pub credit_runs: Vec<CreditRun>,
    /// The source at which the next round-robin pass starts.
    pub credit_cursor: ShardId,
    pub max_delay_blocks: u64,
    pub backlog: u64,
    pub account_updates: Vec<AccountUpdate>,
    pub seal: Option<Seal>,
    /// An entry has them in a section of their own.
    #[serde(skip)]
    pub height_updates: Vec<(ShardId, HeightUpdate)>,
    /// Makes the entry a version barrier: the entries after it are of this version. Also a section.
    #[serde(skip)]
    pub cluster_version: Option<ClusterVersion>,
    /// Those of the block after the entry's seal, if they differ. Also a section.
    #[serde(skip)]
    pub settings: Option<ShardSettings>,
    /// Each token, with the number of consecutive new holds that it has created. Also a section.
    #[serde(skip)]
    pub hold_tokens: Vec<(Option<TokenKey>, usize)>,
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
        resume_count: u32,
        halt: Halt,
    },
    HaltIncoming {
        resume_count: u32,
    },
    /// Only in format 1 logs.
    ResumeOutgoing {
        acknowledged: u64,
    },
    /// Only in format 1 logs. The destination adopts the source's view of the pair.
    ResumeIncoming {
        resume_count: u32,
        credited: Position,
        window: Window,
        account_count: u64,
    },
    /// Moves `length` receipts to the source's backlog. They follow the entry's credited receipts,
    /// in the order of these updates. At most one per source.
    Enqueue {
        length: usize,
    },
    /// An earlier leader may have reported the credits of the outgoing receipts below `end`.
    UncertainCredits {
        end: u64,
    },
    /// The peer has the accounts of the later `asset` with the indexes `start..end`.
    PeerAssetAccounts {
        asset: AssetId,
        start: u64,
        end: u64,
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
    Create {
        external_id: String,
    },
    SetFrozen {
        account: AccountId,
        is_frozen: bool,
    },
    Recovery(RecoveryStep),
    PayrollBatch(BatchKey, Box<BatchUpdate>),
    /// Only in logs of earlier formats. Expires by the entry's time alone.
    ExpirePayrollClaims,
    Closure(ClosureStep),
    ExpirePayrollState(Cutoffs),
    /// Apart from `SetFrozen`, so that entries of earlier formats leave every version at zero.
    AdvanceFreezeVersion {
        account: AccountId,
    },
    RepayDebt {
        account: AccountId,
        amount: Amount,
    },
    /// Adds the next asset.
    AddAsset {
        fee_ceiling: Amount,
    },
    /// Creates an account that has a group, or is of a later asset.
    CreateMember(Box<NewAccount>),
    SetLimits {
        account: AccountId,
        limits: DebitLimits,
    },
    /// Has no effect if a later record of the entry has ended the hold.
    RejectCapture(RejectedCapture),
    /// Gives an account the key that a recovery has lost.
    RestoreKey(AccountId, Box<AccountKey>),
}

/// Ends the open block.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Seal {
    pub base_fee: Amount,
}

/// The details of an entry's incoming receipts, each with its source and its sequence.
pub type IncomingDetails = Vec<(ShardId, u64, Details)>;

/// An optional part of an entry. An entry that does not need one omits it, so a new variant leaves
/// the encoding of every other entry unchanged. Variants are only appended.
#[derive(Serialize, Deserialize)]
enum EntrySection<'a> {
    Details { transfers: Cow<'a, DetailList>, receipts: Cow<'a, IncomingDetails> },
    HeightUpdates(Cow<'a, [(ShardId, HeightUpdate)]>),
    ClusterVersion(ClusterVersion),
    Settings(ShardSettings),
    HoldTokens(Cow<'a, [(Option<TokenKey>, usize)]>),
}

pub fn encode_entry(
    header: &Header,
    transfers: &RecordBatch,
    receipts: &[Receipt],
    receipt_details: &IncomingDetails,
) -> Vec<u8> {
    let mut output = Vec::with_capacity(128 + 32 * (transfers.get_length() + receipts.len()));
    encode_value(&(FORMAT_VERSION, header), &mut output);
    encode_value(&transfers.get_length(), &mut output);
    let mut writer = ColumnWriter::new(&mut output);
    let RecordBatch { kind, id_high, id_low, from, to, amount, fee, .. } = transfers;
    if !kind.is_empty() {
        // The layout of `encode_receipts`, followed by the two columns that a receipt lacks.
        [id_high, id_low, from, to, amount].iter().for_each(|values| writer.write_slice(values));
        writer.write_column(kind.iter().map(|kind| kind.to_code()));
        writer.write_slice(fee);
    }
    encode_receipts(receipts, &mut writer);
    if !transfers.details.is_empty() || !receipt_details.is_empty() {
        let (transfers, receipts) =
            (Cow::Borrowed(&transfers.details), Cow::Borrowed(receipt_details));
        encode_value(&EntrySection::Details { transfers, receipts }, &mut output);
    }
    if !header.height_updates.is_empty() {
        encode_value(
            &EntrySection::HeightUpdates(Cow::Borrowed(&header.height_updates)),
            &mut output,
        );
    }
    if header.hold_tokens.iter().any(|(token, _)| token.is_some()) {
        encode_value(&EntrySection::HoldTokens(Cow::Borrowed(&header.hold_tokens)), &mut output);
    }
    if let Some(settings) = header.settings {
        encode_value(&EntrySection::Settings(settings), &mut output);
    }
    if let Some(version) = header.cluster_version {
        encode_value(&EntrySection::ClusterVersion(version), &mut output);
    }
    output
}

/// The records of an entry. They are unpacked a part at a time, which stays in the CPU cache.
pub struct EncodedRecords<'a> {
    pub format_version: u8,
    pub transfers: EncodedReceipts<'a>,
    kinds: KindColumn<'a>,
    fees: Column<'a>,
    transfer_details: DetailList,
    pub receipts: EncodedReceipts<'a>,
    pub receipt_details: IncomingDetails,
}

pub fn decode_entry(mut input: &[u8]) -> Result<(Header, EncodedRecords<'_>), DecodeError> {
    let format_version = take_version(&mut input)?;
    let mut header: Header = take_value(&mut input)?;
    let transfers = EncodedReceipts::take(&mut input, SECTION_LENGTH_MAX)?;
    let kinds = KindColumn::new(take_column(&mut input, transfers.length)?, transfers.length)?;
    let fees = take_column(&mut input, transfers.length)?;
    let receipts = EncodedReceipts::take(&mut input, SECTION_LENGTH_MAX)?;
    let (mut transfer_details, mut receipt_details): (DetailList, _) = Default::default();
    if format_version < 7 && !input.is_empty() {
        (transfer_details, receipt_details) = decode_value(mem::take(&mut input))?;
    }
    while !input.is_empty() {
        match take_value(&mut input)? {
            EntrySection::HeightUpdates(updates) => header.height_updates = updates.into_owned(),
            EntrySection::HoldTokens(tokens) => header.hold_tokens = tokens.into_owned(),
            EntrySection::Settings(settings) => header.settings = Some(settings),
            EntrySection::ClusterVersion(version) => header.cluster_version = Some(version),
            EntrySection::Details { transfers, receipts } => {
                (transfer_details, receipt_details) =
                    (transfers.into_owned(), receipts.into_owned());
            }
        }
    }
    if !transfer_details.is_valid_for(transfers.length) {
        return Err(DecodeError(format!("the details do not fit {} transfers", transfers.length)));
    }
    Ok((
        header,
        EncodedRecords {
            format_version,
            transfers,
            kinds,
            fees,
            transfer_details,
            receipts,
            receipt_details,
        },
    ))
}

impl EncodedRecords<'_> {
    /// Replaces `records` with the transfers at `indexes`, with sequences of zero.
    pub fn unpack_transfers(&self, indexes: Range<usize>, records: &mut RecordBatch) {
        self.transfers.unpack(indexes.clone(), records);
        self.kinds.unpack(indexes.clone(), &mut records.kind, &mut records.fee);
        self.fees.unpack(indexes.clone(), &mut records.fee);
        fill_column(&mut records.sequence, indexes.len(), 0);
        records.details.clear();
        records.details.append_range(&self.transfer_details, indexes, 0);
    }

    /// Replaces `records` with credits of the receipts at `indexes`, without sequences or details.
    pub fn unpack_credits(&self, indexes: Range<usize>, records: &mut RecordBatch) {
        self.receipts.unpack(indexes.clone(), records);
        fill_column(&mut records.kind, indexes.len(), RecordKind::Credit);
        records.details.clear();
        fill_column(&mut records.fee, indexes.len(), 0);
        fill_column(&mut records.sequence, indexes.len(), 0);
    }
}

fn fill_column<T: Clone>(column: &mut Vec<T>, length: usize, value: T) {
    column.clear();
    column.resize(length, value);
}

fn take_version(input: &mut &[u8]) -> Result<u8, DecodeError> {
    match take_value(input)? {
        version @ 1..=FORMAT_VERSION => Ok(version),
        version => Err(DecodeError(format!("format {version}, expected 1 to {FORMAT_VERSION}"))),
    }
}
