//! Prepares the rows that `resend` pays again.
//!
//! A recovery loses a row's rejections, so a run may pay it under an earlier id than the listed one.
//! Cancelling those ids restores the rule that an id is sent only once all earlier ones are
//! rejected. Then no concurrent run or `resend` can pay the row a second time.

use bursa_client::{Client, ClientError};
use bursa_protocol::{
    AccountId, PayrollPage, ResendKind, TransferId, TransferResult, TransferStatus,
};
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
    /// Since the loss, another batch has paid its payee, or no longer knows whether it has.
    PaidByOtherBatch,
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
/// the kind of request that pays the payable ones. Cancels their earlier ids. `may_replace` tells
/// by its name whether another batch may be a rerun of this one.
pub async fn prepare_lost_rows(
    client: &Client,
    batch @ (payer, batch_name): (AccountId, &str),
    rows: &[(&RowId, AccountId)],
    may_replace: impl Fn(&str) -> bool,
) -> Result<(ResendKind, Vec<LostRowState>), ClientError> {
    let mut batch_client = client.create_payroll_client(payer, batch_name);
    let page = batch_client.start_session().await?;
    let lacks_claims =
        page.batches.iter().any(|batch| batch.paid.count > 0 && !batch.has_all_claims);
    let payees = Vec::from_iter(rows.iter().map(|&(_, payee)| payee));
    // Before the search, so that it finds each row whose own payment has made the claim.
    let claimed = HashSet::from_iter(batch_client.find_claims(&payees, false).await?);
    let replaced = find_replaced_payees(client, payer, &page, &payees, may_replace).await?;
    let mut states = Vec::from_iter(payees.iter().map(|payee| match claimed.contains(payee) {
        true => LostRowState::PayeeClaimed,
        false if lacks_claims => LostRowState::ClaimsIncomplete,
        false if replaced.contains(payee) => LostRowState::PaidByOtherBatch,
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
    let (batch_name, expected_recovery) = (batch_name.into(), page.last_recovery);
    Ok((ResendKind::PayrollRows { payer, batch_name, expected_recovery }, states))
}

/// Returns those of `payees` that a batch which `may_replace` the lost one may have paid. A rerun
/// under another name passes every guard, since the shard has lost the first batch.
async fn find_replaced_payees(
    client: &Client,
    payer: AccountId,
    page: &PayrollPage,
    payees: &[AccountId],
    may_replace: impl Fn(&str) -> bool,
) -> Result<HashSet<AccountId>, ClientError> {
    let mut replaced = HashSet::default();
    let Some(recovery) = page.last_recovery else { return Ok(replaced) };
    // These are times of the shard's log, which never decrease. Only the last recovery's is known.
    let first_unix_ms = match recovery.recovery_count {
        1 => recovery.reopened_unix_ms,
        _ => recovery.reopened_unix_ms.min(page.recent_since_unix_ms),
    };
    for batch in client.list_payroll_batches(payer).await? {
        if batch.paid.count > 0
            && batch.paid.last_unix_ms >= first_unix_ms
            && may_replace(&batch.name)
        {
            let batch_client = client.create_payroll_client(payer, &batch.name);
            match batch.has_all_claims {
                true => replaced.extend(batch_client.find_claims(payees, false).await?),
                false => replaced.extend(payees),
            }
        }
    }
    Ok(replaced)
}
