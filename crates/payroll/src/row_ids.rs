//! Finds the id under which a row is paid.
//!
//! A row takes its next id only once the previous one is rejected, so at most one is paid. A
//! recovery restores a debit without the rejections before it, so a search cannot stop at the first
//! id that has no record.

use bursa_client::{Client, ClientError};
use bursa_protocol::{
    AccountId, BATCH_LENGTH_MAX, PAYROLL_ROW_ID_COUNT_MAX, TransferResult, TransferStatus,
};
use compact_str::CompactString;
use futures::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;

use crate::memory::LOOKUP_BYTES;
use crate::payroll::CONCURRENT_LOOKUP_COUNT;
use crate::reference::derive_transfer_id;

/// Versions before 0.4.0 gave a row any number of ids, and a batch whose record is lost may be one
/// of theirs. So the rows of a search share this many lookups, if that gives each more.
const SEARCHED_ID_COUNT: usize = 1 << 20;
pub(crate) const SEARCH_DEPTH_MAX: usize = 4096;

/// The memory of a search, however few rows it has.
pub(crate) const SEARCH_BYTES: u64 =
    (CONCURRENT_LOOKUP_COUNT * BATCH_LENGTH_MAX) as u64 * LOOKUP_BYTES;

/// Returns the index, the generation and the status of each of `rows` that is paid. `get_search`
/// returns a row's key and the first generation to look up.
pub(crate) async fn find_paid_ids<T: Sync>(
    client: &Client,
    (payer, batch_name): (AccountId, &str),
    rows: &[T],
    get_search: impl Fn(&T) -> (CompactString, u32) + Sync,
) -> Result<Vec<(usize, u32, TransferStatus)>, ClientError> {
    let depth = (SEARCHED_ID_COUNT / rows.len().max(1))
        .clamp(PAYROLL_ROW_ID_COUNT_MAX as usize, SEARCH_DEPTH_MAX);
    let chunk_length = BATCH_LENGTH_MAX / depth;
    let search_chunk = async |start: usize| {
        let ids = rows[start..].par_iter().take(chunk_length).flat_map_iter(|row| {
            let (key, first_generation) = get_search(row);
            (first_generation..).take(depth).map(move |it| derive_transfer_id(batch_name, &key, it))
        });
        let statuses = client.get_transfers(payer, ids.collect()).await?;
        let paid = statuses.into_iter().enumerate().filter_map(|(position, status)| {
            let status =
                status.filter(|it| !matches!(it.result, TransferResult::Rejected { .. }))?;
            let index = start + position / depth;
            Some((index, get_search(&rows[index]).1 + (position % depth) as u32, status))
        });
        Ok(Vec::from_iter(paid))
    };
    let searches = stream::iter((0..rows.len()).step_by(chunk_length)).map(&search_chunk);
    searches.buffered(CONCURRENT_LOOKUP_COUNT).try_concat().await
}
