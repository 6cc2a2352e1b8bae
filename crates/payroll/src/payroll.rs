//! Joins a file's rows with what the ledger knows about them.

use bursa_client::{Client, ClientError};
use bursa_protocol::{
    Account, AccountId, Amount, Record, RejectReason, TransferId, TransferResult,
};

use crate::reference::derive_transfer_id;
use crate::{Problem, Row};

/// Rows per lookup call, so that the client's timeout does not limit the size of a file.
const LOOKUP_ROW_COUNT: usize = 1 << 17;

pub struct Payroll {
    pub(crate) client: Client,
    pub(crate) payer: Account,
    batch: String,
    pub(crate) entries: Vec<Entry>,
}

pub struct Entry {
    pub row: Row,
    /// The account to pay. `None` if the row's external id has no account, or another one.
    pub account: Option<AccountId>,
    /// The id of the row's latest transfer, or of its first if none was sent.
    pub id: TransferId,
    pub state: RowState,
    generation: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowState {
    /// The ledger has no record of the id, and this process has not sent it.
    Pending,
    /// The ledger's record of the id, or the result of sending it.
    Sent(TransferResult),
    /// The reference was paid with other values, and can never be paid again.
    Conflict { account: AccountId, amount: Amount },
}

impl Payroll {
    /// Looks up each row of `batch`. Moves no money.
    ///
    /// `payer` must be read before the call. Transfers of an interrupted run that land in between
    /// then cannot count as both debited and outstanding.
    pub async fn load(
        client: Client,
        payer: Account,
        batch: String,
        rows: Vec<Row>,
    ) -> Result<Self, ClientError> {
        let create_entry = |row: Row| Entry {
            account: row.payee.get_account(),
            id: derive_transfer_id(&batch, &row.key, 0),
            state: RowState::Pending,
            generation: 0,
            row,
        };
        let mut entries: Vec<Entry> = rows.into_iter().map(create_entry).collect();
        for entries in entries.chunks_mut(LOOKUP_ROW_COUNT) {
            resolve_external_ids(&client, entries).await?;
            load_states(&client, payer.id, &batch, entries).await?;
        }
        Ok(Self { client, payer, batch, entries })
    }

    pub fn get_entries(&self) -> &[Entry] {
        &self.entries
    }

    /// Gives each row whose rejection is committed a new id, which makes it pending again.
    pub fn reset_rejected_rows(&mut self) {
        for entry in self.entries.iter_mut().filter(|entry| entry.has_committed_rejection()) {
            entry.generation += 1;
            entry.id = derive_transfer_id(&self.batch, &entry.row.key, entry.generation);
            entry.state = RowState::Pending;
        }
    }

    /// Returns the reasons why paying the pending rows now would not settle the whole file.
    pub async fn find_problems(&self) -> Result<Vec<Problem>, ClientError> {
        let mut problems = Vec::from_iter(self.check_payer());
        for entries in self.entries.chunks(LOOKUP_ROW_COUNT) {
            let is_unverified = |entry: &Entry| {
                entry.state == RowState::Pending && entry.row.payee.get_external_id().is_none()
            };
            let unverified = entries.iter().filter(|entry| is_unverified(entry));
            let accounts = unverified.filter_map(|entry| entry.account).collect();
            let mut accounts = self.client.get_accounts(accounts).await?.into_iter();
            for entry in entries {
                let is_missing = is_unverified(entry) && accounts.next().flatten().is_none();
                let message = self.check_entry(entry, is_missing);
                problems.extend(message.map(|message| Problem::for_line(entry.row.line, message)));
            }
        }
        Ok(problems)
    }

    fn check_payer(&self) -> Option<Problem> {
        let Account { id, balance, frozen, .. } = self.payer;
        let currency = self.client.get_currency();
        let pending = self.entries.iter().filter(|entry| entry.state == RowState::Pending);
        let outstanding: u128 = pending.map(|entry| u128::from(entry.row.amount)).sum();
        if frozen && outstanding > 0 {
            return Some(Problem::for_file(format!("the payer, account {id}, is frozen")));
        }
        (outstanding > balance.into()).then(|| {
            Problem::for_file(format!(
                "insufficient funds: the pending rows total {}, but account {id} holds {}",
                currency.format_amount(outstanding),
                currency.format_amount(balance)
            ))
        })
    }

    fn check_entry(&self, entry: &Entry, is_account_missing: bool) -> Option<String> {
        let Row { reference, payee, .. } = &entry.row;
        let external_id = payee.get_external_id().unwrap_or_default();
        match (entry.state, entry.account) {
            (RowState::Sent(_), _) => None,
            (RowState::Conflict { account, amount }, _) => Some(format!(
                "reference {reference:?} was already paid with other values: {} to account {account}",
                self.client.get_currency().format_amount(amount)
            )),
            (RowState::Pending, None) => Some(match payee.get_account() {
                Some(account) => {
                    format!("account {account} does not have external_id {external_id:?}")
                }
                None => format!("no account has external_id {external_id:?}"),
            }),
            (RowState::Pending, Some(account)) if account == self.payer.id => {
                Some(format!("account {account} is the payer"))
            }
            (RowState::Pending, Some(account)) => {
                is_account_missing.then(|| format!("account {account} does not exist"))
            }
        }
    }
}

impl Entry {
    /// `IdConflict` is never recorded: it means that the id has another record, perhaps a payment.
    fn has_committed_rejection(&self) -> bool {
        matches!(
            self.state,
            RowState::Sent(TransferResult::Rejected { reason, .. }) if reason != RejectReason::IdConflict
        )
    }

    fn apply_outcome(&mut self, record: &Record, result: TransferResult) {
        let (account, amount) = (record.to, record.amount);
        let is_paid = !matches!(result, TransferResult::Rejected { .. });
        self.state = if is_paid && (Some(account), amount) != (self.account, self.row.amount) {
            RowState::Conflict { account, amount }
        } else {
            RowState::Sent(result)
        };
    }
}

async fn resolve_external_ids(client: &Client, entries: &mut [Entry]) -> Result<(), ClientError> {
    let external_ids = entries.iter().filter_map(|entry| entry.row.payee.get_external_id());
    let accounts = client.find_accounts(external_ids.map(String::from).collect()).await?;
    let entries = entries.iter_mut().filter(|entry| entry.row.payee.get_external_id().is_some());
    for (entry, account) in entries.zip(accounts) {
        let found = account.map(|account| account.id);
        entry.account = found.filter(|&found| entry.account.is_none_or(|given| given == found));
    }
    Ok(())
}

/// Follows each row's chain of rejected ids to the last id that has a record.
async fn load_states(
    client: &Client,
    payer: AccountId,
    batch: &str,
    entries: &mut [Entry],
) -> Result<(), ClientError> {
    let mut lookups: Vec<_> = entries.iter_mut().map(|entry| (entry.id, entry)).collect();
    let mut generation = 0;
    while !lookups.is_empty() {
        let ids = lookups.iter().map(|&(id, _)| id).collect();
        let statuses = client.get_transfers(payer, ids).await?;
        let mut next_lookups = Vec::new();
        for ((id, entry), status) in lookups.into_iter().zip(statuses) {
            let Some(status) = status else { continue };
            (entry.id, entry.generation) = (id, generation);
            entry.apply_outcome(&status.event.record, status.result);
            if entry.has_committed_rejection() {
                next_lookups
                    .push((derive_transfer_id(batch, &entry.row.key, generation + 1), entry));
            }
        }
        lookups = next_lookups;
        generation += 1;
    }
    Ok(())
}
