//! Finds the ids under which the ledger has paid the rows of a listed account.
//!
//! A transfer id is scoped to its payer, so any other id of that account would pay them again.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use bursa_client::{Client, ClientError};
use bursa_protocol::ops::transfers::FindIdOwner;
use bursa_protocol::{
    AccountId, DetailedTransfer, Event, IdOwner, Period, RecordKind, StatementOrder, Transfer,
    TransferId, list_payments,
};
use futures::{StreamExt, TryStreamExt, stream};

use super::CONCURRENT_LOOKUPS_MAX;

const PAGE_LENGTH: u32 = 4096;

/// By former id.
pub type IdSets = BTreeMap<AccountId, BTreeSet<AccountId>>;

pub struct RowIndex<'a> {
    /// The listed accounts that are lost, or have no external id.
    former_ids: &'a BTreeSet<AccountId>,
    /// All rows with the id of a row of those accounts.
    rows: HashMap<TransferId, Vec<&'a DetailedTransfer>>,
}

/// What the statement of `account` proves.
pub struct StatementMatch {
    pub account: AccountId,
    pub has_payments: bool,
    /// The former ids whose side of a listed payment `account` has.
    pub former_ids: BTreeSet<AccountId>,
}

pub fn list_accounts(row: &DetailedTransfer) -> impl Iterator<Item = AccountId> {
    list_payments(&row.transfer, &row.details).flat_map(|it| [it.from, it.to])
}

impl<'a> RowIndex<'a> {
    pub fn new(former_ids: &'a BTreeSet<AccountId>, transfers: &'a [DetailedTransfer]) -> Self {
        let former_rows =
            transfers.iter().filter(|row| list_accounts(row).any(|id| former_ids.contains(&id)));
        let mut rows = HashMap::from_iter(former_rows.map(|row| (row.transfer.id, Vec::new())));
        for row in transfers {
            rows.entry(row.transfer.id).and_modify(|rows| rows.push(row));
        }
        Self { former_ids, rows }
    }

    pub async fn match_statements(
        &self,
        client: &Client,
        accounts: impl IntoIterator<Item = AccountId>,
    ) -> Result<Vec<StatementMatch>, ClientError> {
        let lookups = stream::iter(accounts).map(|id| self.match_statement(client, id));
        lookups.buffered(CONCURRENT_LOOKUPS_MAX).try_collect().await
    }

    /// Returns each former id that is the first payer of a paid transaction, with the id that the
    /// ledger has in its position. A first payer that paid nothing has no statement line.
    pub async fn find_first_payers(
        &self,
        client: &Client,
        possible_ids: &IdSets,
    ) -> Result<Vec<(AccountId, AccountId)>, ClientError> {
        let mut lookups = Vec::new();
        let rows = self.rows.values().flatten();
        for &row in rows.filter(|row| self.former_ids.contains(&row.transfer.from)) {
            let sources = row.details.sources.iter().map(|(_, source)| source.account);
            for payer in BTreeSet::from_iter(sources.filter(|&id| id != row.transfer.from)) {
                match possible_ids.get(&payer) {
                    Some(ids) => lookups.extend(ids.iter().map(|&id| (row, id))),
                    None => lookups.push((row, payer)),
                }
            }
        }
        let find_first_payer = async |(row, payer): (&DetailedTransfer, AccountId)| {
            let Transfer { from, id, .. } = row.transfer;
            let operation = FindIdOwner { account: payer, id };
            let Some(IdOwner::Payer(owner)) =
                client.call(client.get_shard(payer), operation).await?
            else {
                return Ok(None);
            };
            let mut statuses = client.get_legs(owner, id).await?.into_iter().flatten();
            let is_paid = statuses.any(|it| self.match_payments(row, &it.event).next().is_some());
            Ok((is_paid && owner != payer).then_some((from, owner)))
        };
        let found = stream::iter(lookups).map(find_first_payer).buffered(CONCURRENT_LOOKUPS_MAX);
        found.try_filter_map(async |pair| Ok(pair)).try_collect().await
    }

    async fn match_statement(
        &self,
        client: &Client,
        account: AccountId,
    ) -> Result<StatementMatch, ClientError> {
        use RecordKind::{Credit, Debit, Local};
        let mut matched =
            StatementMatch { account, has_payments: false, former_ids: BTreeSet::new() };
        let (period, order, mut cursor) = (Period::ALL, StatementOrder::OldestFirst, String::new());
        while let Some(page) =
            client.get_ordered_statement_page(account, period, order, &cursor, PAGE_LENGTH).await?
            && !page.content.events.is_empty()
        {
            let events = page.content.events.iter();
            for event in events.filter(|it| matches!(it.record.kind, Local | Debit | Credit)) {
                matched.has_payments = true;
                matched.former_ids.extend(self.match_event(account, event));
            }
            cursor = page.next_cursor;
        }
        Ok(matched)
    }

    /// Returns the former ids that have the side of `account` in the rows that `event` may have paid.
    fn match_event(&self, account: AccountId, event: &Event) -> Vec<AccountId> {
        let rows = self.rows.get(&event.record.id).into_iter().flatten();
        let payments = rows.flat_map(|row| self.match_payments(row, event));
        let mut ids = Vec::from_iter(
            payments.map(|it| if event.record.from == account { it.from } else { it.to }),
        );
        // Two payers can use one id, and the row that names `account` itself explains the event.
        let is_listed = ids.contains(&account);
        ids.retain(|&id| self.former_ids.contains(&id) && (!is_listed || id == account));
        ids
    }

    /// Returns the payments of `row` that differ from `event` only in the ids of former accounts.
    fn match_payments(
        &self,
        row: &DetailedTransfer,
        Event { record, details, .. }: &Event,
    ) -> impl Iterator<Item = Transfer> {
        let may_be = |listed, actual| listed == actual || self.former_ids.contains(&listed);
        let leg = details.leg.and_then(|leg| row.details.legs.get(usize::from(leg.index)));
        list_payments(&row.transfer, &row.details).filter(move |it| {
            it.amount == record.amount
                && leg.is_none_or(|leg| leg.to == it.to)
                && may_be(it.from, record.from)
                && may_be(it.to, record.to)
        })
    }
}
