//! Finds the new ids that an earlier command gave to lost accounts, if a further recovery has lost
//! their external ids. It has restored their payments, which yet another id would pay again.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::ensure;
use bursa_client::{Client, ClientError};
use bursa_protocol::{
    AccountId, AccountKey, AssetId, DetailedTransfer, Event, Period, RecordKind, ShardId,
    StatementOrder, TransferId, get_asset, list_payments,
};
use futures::{StreamExt, TryStreamExt, stream};

use super::CONCURRENT_LOOKUPS_MAX;
use super::accounts::NewIds;
use super::assets::AssetIds;

const PAGE_LENGTH: u32 = 4096;

struct RowIndex<'a> {
    /// The listed accounts that are lost, or have no external id.
    former_ids: &'a BTreeSet<AccountId>,
    /// The rows of those accounts.
    rows: HashMap<TransferId, Vec<&'a DetailedTransfer>>,
    asset_ids: &'a AssetIds,
}

/// Returns for each of `former_ids` the account without an external id that has one of its rows.
pub async fn find_earlier_ids(
    client: &Client,
    keys: &BTreeMap<AccountId, AccountKey>,
    former_ids: &BTreeSet<AccountId>,
    asset_ids: &AssetIds,
    transfers: &[DetailedTransfer],
) -> anyhow::Result<NewIds> {
    let mut candidates = list_unnamed_accounts(client, former_ids, asset_ids).await?;
    candidates.retain(|id| !keys.contains_key(id));
    if candidates.is_empty() {
        return Ok(NewIds::new());
    }
    let index = &RowIndex::new(former_ids, asset_ids, transfers);
    let lookups = candidates.into_iter().map(|id| index.match_statement(client, id));
    let matches = stream::iter(lookups).buffer_unordered(CONCURRENT_LOOKUPS_MAX);
    let mut new_ids = NewIds::new();
    for (id, matched_ids) in matches.try_collect::<Vec<_>>().await? {
        for &former_id in &matched_ids {
            ensure!(
                matched_ids.len() == 1 && new_ids.insert(former_id, id).is_none(),
                "account {id} has rows of account {former_id}, but their ids do not pair uniquely; \
                 put the new ids from the earlier resend into the files; nothing was sent"
            );
        }
    }
    Ok(new_ids)
}

/// Returns the accounts without an external id that may be a new id of one of `former_ids`.
async fn list_unnamed_accounts(
    client: &Client,
    former_ids: &BTreeSet<AccountId>,
    asset_ids: &AssetIds,
) -> Result<Vec<AccountId>, ClientError> {
    let mut first_ids = BTreeMap::<(ShardId, AssetId), AccountId>::new();
    for &id in former_ids {
        first_ids.entry((client.get_shard(id), asset_ids.get_new_asset(id))).or_insert(id);
    }
    let scans = first_ids.into_iter().map(|((shard, asset), first_id)| async move {
        let recovery = client.get_shard_status(shard).await?.summary.recovery;
        let (mut ids, mut skipped_count) = (Vec::new(), 0);
        while recovery.recovery_count > 1
            && let page = client.get_account_page(shard, asset, skipped_count, PAGE_LENGTH).await?
            && !page.accounts.is_empty()
        {
            skipped_count += page.accounts.len() as u64;
            let unnamed = page.accounts.iter().filter(|it| it.external_id.is_none());
            // Within an asset, a new id is above every former one.
            let is_later = |&id: &AccountId| id > first_id || asset != get_asset(first_id);
            ids.extend(unnamed.map(|it| it.id).filter(is_later));
        }
        Ok(ids)
    });
    stream::iter(scans).buffer_unordered(CONCURRENT_LOOKUPS_MAX).try_concat().await
}

impl<'a> RowIndex<'a> {
    fn new(
        former_ids: &'a BTreeSet<AccountId>,
        asset_ids: &'a AssetIds,
        transfers: &'a [DetailedTransfer],
    ) -> Self {
        let mut rows = HashMap::<_, Vec<_>>::new();
        for row in transfers {
            let payments = list_payments(&row.transfer, &row.details);
            if payments.flat_map(|it| [it.from, it.to]).any(|id| former_ids.contains(&id)) {
                rows.entry(row.transfer.id).or_default().push(row);
            }
        }
        Self { former_ids, rows, asset_ids }
    }

    /// Returns `account`, and the former ids whose payments its statement has.
    async fn match_statement(
        &self,
        client: &Client,
        account: AccountId,
    ) -> Result<(AccountId, BTreeSet<AccountId>), ClientError> {
        let (mut matched_ids, mut cursor) = (BTreeSet::new(), String::new());
        let (period, order) = (Period::ALL, StatementOrder::OldestFirst);
        while let Some(page) =
            client.get_ordered_statement_page(account, period, order, &cursor, PAGE_LENGTH).await?
            && !page.content.events.is_empty()
        {
            matched_ids
                .extend(page.content.events.iter().flat_map(|it| self.match_event(account, it)));
            cursor = page.next_cursor;
        }
        Ok((account, matched_ids))
    }

    /// Returns the former ids that have the side of `account` in the rows that `event` may have paid.
    fn match_event(
        &self,
        account: AccountId,
        Event { record, details, .. }: &Event,
    ) -> Vec<AccountId> {
        use RecordKind::{Credit, Debit, Local};
        let rows =
            self.rows.get(&record.id).filter(|_| matches!(record.kind, Local | Debit | Credit));
        let may_be = |listed, actual| {
            self.asset_ids.convert_system_account(listed) == actual
                || self.former_ids.contains(&listed)
        };
        let mut matched_ids = Vec::new();
        for row in rows.into_iter().flatten() {
            let leg = details.leg.and_then(|leg| row.details.legs.get(usize::from(leg.index)));
            let payments = list_payments(&row.transfer, &row.details).filter(|it| {
                it.amount == record.amount
                    && leg.is_none_or(|leg| leg.to == it.to)
                    && may_be(it.from, record.from)
                    && may_be(it.to, record.to)
            });
            matched_ids
                .extend(payments.map(|it| if record.from == account { it.from } else { it.to }));
        }
        matched_ids.retain(|id| self.former_ids.contains(id));
        matched_ids
    }
}
