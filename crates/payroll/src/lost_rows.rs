//! Prepares the rows that `resend` pays again.
//!
//! A recovery loses a row's rejections, so a run may pay it under an earlier id than the listed one.
//! Cancelling those ids restores the rule that an id is sent only once all earlier ones are
//! rejected. Then no concurrent run or `resend` can pay the row a second time.

use bursa_client::{Client, ClientError, PayrollClient};
use bursa_protocol::{AccountId, TransferId, TransferResult, TransferStatus};
use compact_str::CompactString;
use foldhash::HashSet;
use futures::{StreamExt, TryStreamExt, stream};

use crate::reference::{derive_transfer_id, normalize_reference};
use crate::row_ids::{SEARCH_DEPTH_MAX, find_paid_ids};

const CONCURRENT_CANCELS_MAX: usize = 1024;

/// One of the ids of a row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowId {
    pub batch_name: CompactString,
    /// The normalized reference.
    pub key: CompactString,
    generation: u32,
}

/// What the ledger has for a lost row.
pub enum LostRowState {
    /// The row is paid, under any of its ids.
    Paid(Box<TransferStatus>),
    /// Its batch has paid its payee under another reference.
    PayeeClaimed,
    /// Its batch no longer knows every payee that it has paid. A run of its file restores them.
    ClaimsIncomplete,
    /// The row's ids before the listed one are rejected, and no later one is paid.
    Payable,
}

impl RowId {
    /// Returns `None` unless `id` belongs to the row with `reference` in the batch `batch_name`.
    pub fn parse(id: TransferId, batch_name: &str, reference: &str) -> Option<Self> {
        let key = normalize_reference(reference);
        let generation = (0..SEARCH_DEPTH_MAX as u32)
            .find(|&generation| derive_transfer_id(batch_name, &key, generation) == id)?;
        Some(Self { batch_name: batch_name.into(), key, generation })
    }
}

/// Returns the state of each of `rows`, which are distinct rows of one batch with their payees, and
/// the client that pays the payable ones. Cancels their earlier ids.
pub async fn prepare_lost_rows(
    client: &Client,
    batch @ (payer, batch_name): (AccountId, &str),
    rows: &[(&RowId, AccountId)],
) -> Result<(PayrollClient, Vec<LostRowState>), ClientError> {
    let mut batch_client = client.create_payroll_client(payer, batch_name);
    let records = batch_client.start_session().await?.batches;
    let lacks_claims = records.iter().any(|batch| batch.paid.count > 0 && !batch.has_all_claims);
    let payees = Vec::from_iter(rows.iter().map(|&(_, payee)| payee));
    // Before the search, so that it finds each row whose own payment has made the claim.
    let claimed = HashSet::from_iter(batch_client.find_claims(&payees, false).await?);
    let mut states = Vec::from_iter(payees.iter().map(|payee| match claimed.contains(payee) {
        true => LostRowState::PayeeClaimed,
        false if lacks_claims => LostRowState::ClaimsIncomplete,
        false => LostRowState::Payable,
    }));
    for (index, _, status) in find_paid_ids(client, batch, rows, |it| (it.0.key.clone(), 0)).await?
    {
        states[index] = LostRowState::Paid(status.into());
    }
    let cancel_row = async |(&(row, _), state): (&(&RowId, AccountId), &mut LostRowState)| {
        for generation in 0..row.generation {
            let id = derive_transfer_id(batch_name, &row.key, generation);
            if !matches!(client.cancel_as_payer(payer, id).await?, TransferResult::Rejected { .. })
            {
                let status = client.get_transfer(payer, id).await?.ok_or_else(|| {
                    ClientError::Protocol(format!("transfer {id} has a result, but no status"))
                })?;
                *state = LostRowState::Paid(status.into());
                break;
            }
        }
        Ok::<_, ClientError>(())
    };
    let payable = rows.iter().zip(&mut states).filter(|it| matches!(it.1, LostRowState::Payable));
    stream::iter(payable)
        .map(Ok)
        .try_for_each_concurrent(CONCURRENT_CANCELS_MAX, &cancel_row)
        .await?;
    Ok((batch_client, states))
}
