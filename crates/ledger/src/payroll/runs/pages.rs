//! The payments of a run, and sets of them.

use std::hash::{Hash, Hasher};
use std::ops::Range;

use bursa_protocol::columns::ColumnWriter;
use bursa_protocol::*;
use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::receipt::{EncodedReceipts, Receipt, encode_receipts};

/// A row's page times this, plus its offset in the page, is its index in the run.
const PAGE_STRIDE: u32 = BATCH_LENGTH_MAX as u32;

/// The tree nodes of a page.
pub const PAGE_OVERHEAD_BYTES: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PaymentPage {
    /// In columns, from which any row is read without decoding the others.
    pub(super) receipts: Bytes,
    pub total: RowTotal,
    /// Each payee's shard, with the number of consecutive rows that it has.
    destinations: Vec<(ShardId, u32)>,
}

/// Indexes of rows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RowSet(pub RoaringBitmap);

impl PaymentPage {
    pub fn new(transfers: &[Transfer], shard_count: u32) -> Self {
        let mut total = RowTotal::default();
        let receipts =
            Vec::from_iter(transfers.iter().map(|&Transfer { id, from, to, amount, .. }| {
                total.add_row(amount);
                Receipt { id: id.as_u64_pair(), from, to, amount }
            }));
        let mut output = Vec::new();
        encode_receipts(&receipts, &mut ColumnWriter::new(&mut output));
        let get_destination = |transfer: &Transfer| get_shard(transfer.to, shard_count);
        let groups =
            transfers.chunk_by(|left, right| get_destination(left) == get_destination(right));
        let destinations = groups.map(|rows| (get_destination(&rows[0]), rows.len() as u32));
        Self {
            receipts: output.into_boxed_slice().into(),
            total,
            destinations: destinations.collect(),
        }
    }

    /// Estimates the memory that the page takes, with its part of the pending rows.
    pub fn get_bytes(&self) -> u64 {
        let index_bytes = size_of_val(&self.destinations[..]) + self.total.row_count as usize / 4;
        (PAGE_OVERHEAD_BYTES + self.receipts.len() + index_bytes) as u64
    }
}

/// Returns the rows of each destination in each of `pages`, in order.
pub fn list_segments<'a>(
    pages: impl IntoIterator<Item = &'a PaymentPage>,
) -> impl Iterator<Item = (ShardId, Range<u32>)> {
    (0..).zip(pages).flat_map(|(index, page)| {
        page.destinations.iter().scan(index * PAGE_STRIDE, |end, &(destination, row_count)| {
            *end += row_count;
            Some((destination, *end - row_count..*end))
        })
    })
}

/// Returns the transfers of the ascending `rows`.
pub fn read_transfers(pages: &[PaymentPage], rows: &[u32], max_fee: Amount) -> Vec<Transfer> {
    let mut transfers = Vec::with_capacity(rows.len());
    for rows in rows.chunk_by(|left, right| left / PAGE_STRIDE == right / PAGE_STRIDE) {
        let mut input = &pages[(rows[0] / PAGE_STRIDE) as usize].receipts[..];
        let receipts = EncodedReceipts::take(&mut input, BATCH_LENGTH_MAX);
        let receipts = receipts.expect("a leader has encoded the page");
        let offsets = rows.iter().map(|row| (row % PAGE_STRIDE) as usize);
        transfers.extend(offsets.flat_map(|offset| receipts.decode_range(offset..offset + 1)).map(
            |Receipt { id: (high, low), from, to, amount }| Transfer {
                id: TransferId::from_u64_pair(high, low),
                from,
                to,
                amount,
                max_fee,
            },
        ));
    }
    transfers
}

/// Returns the rows that have `id`.
pub fn find_rows(pages: &[PaymentPage], id: TransferId) -> Vec<u32> {
    let (mut rows, mut buffer) = (Vec::new(), Vec::new());
    for (index, page) in (0..).zip(pages) {
        let receipts = EncodedReceipts::take(&mut &page.receipts[..], BATCH_LENGTH_MAX);
        let offsets = receipts.expect("a leader has encoded the page").find_id(id, &mut buffer);
        rows.extend(offsets.into_iter().map(|offset| index * PAGE_STRIDE + offset as u32));
    }
    rows
}

impl Eq for RowSet {}

impl Hash for RowSet {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.iter().for_each(|row| row.hash(state));
    }
}
