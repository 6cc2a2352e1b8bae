//! Joins a file's rows with what the ledger knows about them.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::time::{SystemTime, UNIX_EPOCH};

use bursa_client::{Client, ClientError, Currency, PayrollClient};
use bursa_protocol::{
    Account, AccountId, AccountStatus, Amount, BATCH_LENGTH_MAX, ContentDigest, EncodedRows,
    PAYMENT_DIGEST_BYTES, PAYROLL_ROW_ID_COUNT_MAX, PayrollBatch, PayrollContent, PayrollPayments,
    RejectReason, RequestError, RunSummary, TransferId, TransferResult, TransferStatus,
    have_same_asset,
};
use compact_str::CompactString;
use futures::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use ring::digest::{Context, SHA256};

use crate::lookalikes::{find_padded_accounts, is_exact_reading};
use crate::payees::{UnavailableShards, find_unpayable_accounts, resolve_external_ids};
use crate::problem::{LISTED_PROBLEMS_MAX, truncate_cell};
use crate::reference::derive_transfer_id;
use crate::row_ids::{SEARCH_BYTES, find_paid_ids};
use crate::rows::{Payment, encode_chunks};
use crate::{MemoryLimit, Payee, PayrollFile, Problem, Row, SkippedRow};

/// Rows per lookup call, so that the client's timeout does not limit the size of a file.
pub(crate) const LOOKUP_ROW_COUNT: usize = 1 << 17;

/// Of transfers, one batch each. A single one would leave both sides idle for most of each round trip.
pub(crate) const CONCURRENT_LOOKUP_COUNT: usize = 4;

/// Stands for the payee of a row that has no account.
const UNRESOLVED: AccountId = AccountId::MAX;

pub struct Payroll {
    pub(crate) client: Client,
    pub(crate) batch_client: PayrollClient,
    pub(crate) payer: Account,
    /// The rows are charged to it.
    pub(crate) memory: MemoryLimit,
    /// What the payer's spending limits left, before `latest_run` was read.
    remaining_limit: Amount,
    pub(crate) currency: Currency,
    pub(crate) entries: Vec<Entry>,
    skipped_rows: Vec<SkippedRow>,
    /// See [`PayrollFile::skipped_payees`].
    pub(crate) skipped_payees: Vec<(u64, Payee)>,
    pub(crate) content: PayrollContent,
    /// The rows that have an account, as the payer's shard stores them.
    pub(crate) chunks: Vec<EncodedRows>,
    pub(crate) has_stored_rows: bool,
    /// The payer's revision up to which no other batch repeats the pending rows.
    pub(crate) compared_revision: Option<u64>,
    /// The ledger's record of the batch, from before the rows were looked up.
    pub(crate) batch: Option<PayrollBatch>,
    /// The batch's latest run, from before the pending rows were looked up.
    pub(crate) latest_run: Option<RunSummary>,
    /// Present if the shard's cluster version has no runs.
    pub(crate) version_error: Option<ClientError>,
    /// When the payer's first batch was recorded.
    pub(crate) first_recorded_unix_ms: Option<u64>,
    /// No payroll debit of the payer after this time lacks stored rows. `None` if none does.
    pub(crate) unrecorded_until_unix_ms: Option<u64>,
    /// Whether a recovery has restored debits of the payer that no batch has claimed yet.
    pub(crate) has_restored_debits: bool,
    /// Whether the payer's shard refuses pending rows since a recovery or a restore.
    pub(crate) needs_release: bool,
    /// Whether `batch` was opened with this file, by any version.
    pub(crate) is_recorded_file: bool,
    /// When `batch` last paid a row, or was opened to pay one.
    pub(crate) active_unix_ms: u64,
    /// The version of `batch`.
    pub(crate) batch_version: u64,
    /// A batch that was active from this time on counts as recent.
    pub(crate) recent_since_unix_ms: u64,
    /// The later of this machine's clock and the ledger's, when the file was loaded.
    pub(crate) unix_ms: u64,
    /// This machine's clock, when the file was loaded.
    pub(crate) local_unix_ms: u64,
    /// Whether this process has opened the batch.
    pub(crate) is_open: bool,
    /// Whether [`Self::reset_rejected_rows`] was called.
    retries_rejected_rows: bool,
    unavailable_shards: UnavailableShards,
    /// See [`resolve_external_ids`].
    has_checked_groups: bool,
    /// See [`PayrollFile::exact_cells`].
    pub(crate) exact_cells: Vec<(u64, CompactString)>,
    /// By line, the external id of another account that the padded or escaped cell names.
    pub(crate) padded_lookalikes: BTreeMap<u64, String>,
    /// The sorted lines whose external id this run has looked up and found to name one account.
    pub(crate) unambiguous_lines: Vec<u64>,
}

pub struct Entry {
    pub row: Row,
    /// The account to pay. `None` if the row's external id has no account, or another one.
    pub account: Option<AccountId>,
    /// The id of the row's latest transfer, or of its first if none was sent.
    pub id: TransferId,
    pub state: RowState,
    generation: u32,
    /// The time of the debit, if the lookup found one.
    pub(crate) paid_unix_ms: Option<NonZeroU64>,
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
    /// Looks up the batch and each of its rows. Moves no money.
    ///
    /// `payer` must be read before the call. Transfers of an interrupted run that land in between
    /// then cannot count as both debited and outstanding.
    pub async fn load(
        client: Client,
        payer: Account,
        batch_name: &str,
        file: PayrollFile,
        now: SystemTime,
    ) -> Result<Self, ClientError> {
        Self::load_within(client, payer, batch_name, file, now, MemoryLimit::default()).await
    }

    pub(crate) async fn load_within(
        client: Client,
        payer: Account,
        batch_name: &str,
        PayrollFile { currency, mut rows, skipped_rows, skipped_payees, exact_cells, .. }: PayrollFile,
        now: SystemTime,
        memory: MemoryLimit,
    ) -> Result<Self, ClientError> {
        let mut batch_client = client.create_payroll_client(payer.id, batch_name);
        let mut page = batch_client.start_session().await?;
        let remaining_limit = batch_client.get_remaining_limit().await?;
        let (latest_run, version_error) = match batch_client.get_status().await {
            Err(error @ ClientError::Request(RequestError::VersionInactive { .. })) => {
                (None, Some(error))
            }
            status => (status?.run, None),
        };
        let create_entry = |row: Row| Entry {
            account: row.payee.get_account(),
            id: derive_transfer_id(batch_name, &row.get_key(), 0),
            state: RowState::Pending,
            generation: 0,
            paid_unix_ms: None,
            row,
        };
        // From the back, so that `rows` shrinks while `entries` grows.
        let mut entries = Vec::with_capacity(rows.len());
        while !rows.is_empty() {
            let start = rows.len().saturating_sub((rows.len() / 2 + 1).max(LOOKUP_ROW_COUNT));
            entries.par_extend(rows.par_drain(start..).rev().map(create_entry));
            rows.shrink_to_fit();
        }
        entries.reverse();
        // The digest and the guards need the accounts of all rows, so a failed lookup is an error.
        let mut has_checked_groups = true;
        for entries in entries.chunks_mut(LOOKUP_ROW_COUNT) {
            has_checked_groups &= resolve_external_ids(&client, entries).await?;
        }
        let padded_lookalikes = resolve_padded_ids(&client, &mut entries, &exact_cells).await?;
        let get_payment = |entry: &Entry| (entry.account.unwrap_or(UNRESOLVED), entry.row.amount);
        let local_unix_ms = get_unix_ms(now);
        let (mut content, chunks) = compute_content(entries.par_iter().map(get_payment).collect());
        let format_2_digest = content.digest;
        // Each row still has its first id, which stands for its reference.
        content.digest = add_row_digest(content.digest, &entries);
        let mut payroll = Self {
            content,
            chunks,
            has_stored_rows: false,
            compared_revision: None,
            unrecorded_until_unix_ms: page.unrecorded_until_unix_ms,
            batch: page.batches.pop(),
            latest_run,
            version_error,
            first_recorded_unix_ms: page.first_recorded_unix_ms,
            has_restored_debits: page.has_restored_debits,
            needs_release: page.needs_release,
            is_recorded_file: false,
            active_unix_ms: page.batch_active_unix_ms,
            batch_version: page.batch_version,
            recent_since_unix_ms: page.recent_since_unix_ms,
            unix_ms: page.unix_ms.max(local_unix_ms),
            local_unix_ms,
            is_open: false,
            retries_rejected_rows: false,
            unavailable_shards: UnavailableShards::new(),
            has_checked_groups,
            exact_cells,
            padded_lookalikes,
            unambiguous_lines: Vec::new(),
            client,
            batch_client,
            payer,
            memory,
            remaining_limit,
            currency,
            entries,
            skipped_rows,
            skipped_payees,
        };
        payroll.load_states(|_| true).await?;
        if page.may_have_batchless_debits {
            payroll.probe_later_ids().await?;
        }
        // Version 0.3.0 hashed the ids that a retry had given the rows.
        let is_recorded = |digest| page.batch_digests.contains(&digest);
        payroll.is_recorded_file = is_recorded(content.digest)
            || is_recorded(format_2_digest)
            || payroll.batch.is_some()
                && is_recorded(add_row_digest(content.digest, &payroll.entries));
        Ok(payroll)
    }

    /// Follows the chain of rejected ids of each selected row to the last id that has a record.
    pub(crate) async fn load_states(
        &mut self,
        is_selected: impl Fn(&Entry) -> bool,
    ) -> Result<(), ClientError> {
        let batch_name = self.batch_client.get_batch_name();
        let (client, payer) = (&self.client, self.payer.id);
        let load_chunk = async |entries: &mut [Entry]| {
            let entries = entries.iter_mut().filter(|entry| is_selected(entry));
            let mut lookups: Vec<_> =
                entries.map(|entry| (entry.id, entry.generation, entry)).collect();
            while !lookups.is_empty() {
                let ids = lookups.iter().map(|&(id, ..)| id).collect();
                let statuses = client.get_transfers(payer, ids).await?;
                let mut next_lookups = Vec::new();
                for ((id, generation, entry), status) in lookups.into_iter().zip(statuses) {
                    let Some(status) = status else { continue };
                    (entry.id, entry.generation) = (id, generation);
                    entry.apply_status(&status);
                    if entry.has_committed_rejection() {
                        let next_id =
                            derive_transfer_id(batch_name, &entry.row.get_key(), generation + 1);
                        next_lookups.push((next_id, generation + 1, entry));
                    }
                }
                lookups = next_lookups;
            }
            Ok(())
        };
        let chunks = stream::iter(self.entries.chunks_mut(BATCH_LENGTH_MAX)).map(Ok);
        chunks.try_for_each_concurrent(CONCURRENT_LOOKUP_COUNT, &load_chunk).await
    }

    /// Looks for a debit under the later ids of each unpaid row.
    async fn probe_later_ids(&mut self) -> Result<(), ClientError> {
        self.memory.charge_bytes(SEARCH_BYTES)?;
        let entries = self.entries.iter_mut();
        let mut unpaid = Vec::from_iter(entries.filter(|entry| entry.paid_unix_ms.is_none()));
        let get_search = |entry: &&mut Entry| (entry.row.get_key(), entry.generation + 1);
        let batch = (self.payer.id, self.batch_client.get_batch_name());
        for (index, generation, status) in
            find_paid_ids(&self.client, batch, &unpaid, get_search).await?
        {
            let entry = &mut unpaid[index];
            (entry.id, entry.generation) = (status.event.record.id, generation);
            entry.apply_status(&status);
        }
        Ok(())
    }

    /// Fails if the shard cannot pay rows yet, because the cluster's upgrade is not finalized.
    pub fn check_version(&self) -> Result<(), ClientError> {
        self.version_error.clone().map_or(Ok(()), Err)
    }

    pub fn get_entries(&self) -> &[Entry] {
        &self.entries
    }

    pub fn get_skipped_rows(&self) -> &[SkippedRow] {
        &self.skipped_rows
    }

    /// Returns the rows that a run would send, each with its payee.
    pub fn get_pending_entries(&self) -> impl Iterator<Item = (AccountId, &Entry)> {
        let entries = self.entries.iter().filter(|entry| entry.state == RowState::Pending);
        entries.filter_map(|entry| Some((entry.account?, entry)))
    }

    /// Sums the debits that the lookup found under the rows' ids.
    pub(crate) fn get_earlier_payments(&self) -> PayrollPayments {
        let mut payments = PayrollPayments::default();
        for (_, amount, unix_ms) in self.entries.iter().filter_map(Entry::get_earlier_payment) {
            payments.add_payments(1, amount.into(), unix_ms);
        }
        payments
    }

    /// Gives each row whose rejection is committed its next id, if it has one left. That makes it
    /// pending again.
    pub fn reset_rejected_rows(&mut self) {
        let batch_name = self.batch_client.get_batch_name();
        self.retries_rejected_rows = true;
        let is_retried =
            |entry: &&mut Entry| entry.has_committed_rejection() && entry.has_next_id();
        for entry in self.entries.iter_mut().filter(is_retried) {
            entry.generation += 1;
            entry.id = derive_transfer_id(batch_name, &entry.row.get_key(), entry.generation);
            entry.state = RowState::Pending;
        }
    }

    /// Whether [`Self::reset_rejected_rows`] has made a row pending.
    pub(crate) fn has_retried_rows(&self) -> bool {
        self.get_pending_entries().any(|(_, entry)| entry.generation > 0)
    }

    /// Returns the shards from which [`Self::find_problems`] could not read the payees' statuses.
    pub const fn get_unavailable_shards(&self) -> &UnavailableShards {
        &self.unavailable_shards
    }

    /// Returns the reasons why paying the pending rows now would not settle the whole file, other
    /// than [unavailable shards](Self::get_unavailable_shards).
    pub async fn find_problems(&mut self) -> Result<Vec<Problem>, ClientError> {
        let pending = self.entries.iter().filter(|entry| entry.state == RowState::Pending);
        let payees = pending.filter_map(|entry| entry.account);
        let unpayable;
        (unpayable, self.unavailable_shards) =
            find_unpayable_accounts(&self.client, payees).await?;
        let check_entry = |entry: &Entry| {
            let status = entry.account.and_then(|account| unpayable.get(&account).copied());
            let message = self.check_entry(entry, status.unwrap_or(Some(AccountStatus::Open)))?;
            Some(Problem::for_line(entry.row.line, message))
        };
        let row_problems = self.entries.iter().filter_map(check_entry);
        Ok(self.collect_problems(self.check_payer().into_iter().chain(row_problems)))
    }

    /// Under a memory limit, only the first of `problems` keep their messages. Their lines ascend.
    pub(crate) fn collect_problems(
        &self,
        mut problems: impl Iterator<Item = Problem>,
    ) -> Vec<Problem> {
        let listed_count =
            if self.memory.is_unlimited() { usize::MAX } else { LISTED_PROBLEMS_MAX };
        let mut collected = Vec::from_iter(problems.by_ref().take(listed_count));
        collected.extend(problems.map(|problem| Problem { message: String::new(), ..problem }));
        collected
    }

    fn check_payer(&self) -> Option<Problem> {
        let (Account { id, held, debt, frozen, status, .. }, available) =
            (&self.payer, self.payer.get_available());
        // An unfinished run of the batch is paying pending rows from its reservation.
        let own_reserved = self.latest_run.as_ref().map_or(0, RunSummary::get_reserved);
        let (available, held) =
            (available.saturating_add(own_reserved), held.saturating_sub(own_reserved));
        let currency = self.currency;
        let pending = self.entries.iter().filter(|entry| entry.state == RowState::Pending);
        let outstanding: u128 = pending.map(|entry| u128::from(entry.row.amount)).sum();
        if *status != AccountStatus::Open && outstanding > 0 {
            return Some(Problem::for_file(format!(
                "the payer, account {id}, is {}",
                status.get_name()
            )));
        }
        if *frozen && outstanding > 0 {
            return Some(Problem::for_file(format!("the payer, account {id}, is frozen")));
        }
        let remaining_limit = self.remaining_limit.saturating_add(own_reserved);
        if remaining_limit < available && outstanding > remaining_limit.into() {
            return Some(Problem::for_file(format!(
                "limit exceeded: the pending rows total {}, but the spending limits of account \
                 {id} leave {}",
                currency.format_amount(outstanding),
                currency.format_amount(remaining_limit)
            )));
        }
        (outstanding > available.into()).then(|| {
            let reserved = match held {
                0 => String::new(),
                _ => format!(", besides {} that holds reserve, or other payrolls do", currency.format_amount(held)),
            };
            let owed = match debt {
                0 => String::new(),
                _ => format!(
                    "; a recovery has left it a debt of {}, which its funds repay first",
                    currency.format_amount(*debt)
                ),
            };
            Problem::for_file(format!(
                "insufficient funds: the pending rows total {}, but account {id} holds {}{reserved}{owed}",
                currency.format_amount(outstanding),
                currency.format_amount(available)
            ))
        })
    }

    fn check_entry(&self, entry: &Entry, payee_status: Option<AccountStatus>) -> Option<String> {
        let Row { reference, payee, .. } = &entry.row;
        let reference = truncate_cell(reference);
        let external_id = payee.get_external_id().unwrap_or_default();
        match (entry.state, entry.account) {
            _ if self.retries_rejected_rows && entry.has_committed_rejection() => Some(format!(
                "reference {reference:?} was rejected under all its {PAYROLL_ROW_ID_COUNT_MAX} \
                 ids; to retry the row, give it a new reference"
            )),
            (RowState::Sent(_), _) => None,
            (RowState::Conflict { account, amount }, _) => Some(format!(
                "reference {reference:?} was already paid with other values: {} to account {account}",
                self.currency.format_amount(amount)
            )),
            (RowState::Pending, None) => Some(match payee.get_account() {
                Some(account) if !self.has_checked_groups => format!(
                    "account {account} does not have external_id {external_id:?} in its default \
                     group, and a token that is limited to accounts cannot check another group; \
                     for an account of another group, give only its account id"
                ),
                Some(account) => {
                    format!("account {account} does not have external_id {external_id:?}")
                }
                None => format!(
                    "no account has external_id {external_id:?} in its default group; to pay an \
                     account of another group, give its account id too"
                ),
            }),
            (RowState::Pending, Some(account)) if account == self.payer.id => {
                Some(format!("account {account} is the payer"))
            }
            (RowState::Pending, Some(account))
                if payee_status.is_some() && !have_same_asset(account, self.payer.id) =>
            {
                Some(format!("{} has another asset than the payer", entry.describe_payee(account)))
            }
            (RowState::Pending, Some(account)) => match payee_status {
                None if crate::file::may_be_rounded(account) => Some(format!(
                    "account {account} does not exist; a spreadsheet may have rounded its 16th \
                     digit, so format the column as text and enter the ids again"
                )),
                None => Some(format!("account {account} does not exist")),
                Some(AccountStatus::Open) => None,
                Some(status) => {
                    Some(format!("{} is {}", entry.describe_payee(account), status.get_name()))
                }
            },
        }
    }
}

impl Entry {
    pub fn is_paid(&self) -> bool {
        matches!(
            self.state,
            RowState::Sent(TransferResult::Saved { .. } | TransferResult::Credited { .. })
        )
    }

    /// Returns the payee, amount and time of the debit that the lookup found under the row's id.
    pub(crate) fn get_earlier_payment(&self) -> Option<(AccountId, Amount, u64)> {
        let unix_ms = self.paid_unix_ms?.get();
        match self.state {
            RowState::Conflict { account, amount } => Some((account, amount, unix_ms)),
            _ => Some((self.account?, self.row.amount, unix_ms)),
        }
    }

    pub(crate) fn describe_payee(&self, account: AccountId) -> String {
        match self.row.payee.get_external_id() {
            Some(external_id) => format!("account {account} ({external_id:?})"),
            None => format!("account {account}"),
        }
    }

    /// Every rejection comes from a record, except the one that stands for a refused run.
    fn has_committed_rejection(&self) -> bool {
        matches!(self.state, RowState::Sent(TransferResult::Rejected { reason, .. }) if reason != RejectReason::BatchNotOpen)
    }

    const fn has_next_id(&self) -> bool {
        self.generation + 1 < PAYROLL_ROW_ID_COUNT_MAX
    }

    fn apply_status(&mut self, TransferStatus { event, result }: &TransferStatus) {
        let (account, amount) = (event.record.to, event.record.amount);
        let is_paid = !matches!(result, TransferResult::Rejected { .. });
        // The token that has paid the row may have confirmed an external id that this one cannot.
        if is_paid && self.row.payee.get_account() == Some(account) {
            self.account = Some(account);
        }
        self.paid_unix_ms = NonZeroU64::new(event.stamp.unix_ms.max(1)).filter(|_| is_paid);
        self.state = if is_paid && (Some(account), amount) != (self.account, self.row.amount) {
            RowState::Conflict { account, amount }
        } else {
            RowState::Sent(*result)
        };
    }
}

pub(crate) fn get_unix_ms(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// The digest ignores the references and the order of the rows, which a second export may change.
pub(crate) fn compute_content(mut payments: Vec<Payment>) -> (PayrollContent, Vec<EncodedRows>) {
    payments.par_sort_unstable();
    let mut context = Context::new(&SHA256);
    for payments in payments.chunks(4096) {
        let words = payments.iter().flat_map(|&(payee, amount)| [payee, amount]);
        context.update(Vec::from_iter(words.map(u64::to_le_bytes)).as_flattened());
    }
    let content = PayrollContent {
        row_count: payments.len() as u64,
        total: payments.iter().map(|&(_, amount)| u128::from(amount)).sum(),
        digest: context.finish().as_ref().try_into().expect("a SHA-256 digest has 32 bytes"),
    };
    payments.truncate(payments.partition_point(|&(payee, _)| payee < UNRESOLVED));
    (content, encode_chunks(&payments))
}

/// Replaces the second half of `digest` with a hash of each row's id, payee and amount.
fn add_row_digest(mut digest: ContentDigest, entries: &[Entry]) -> ContentDigest {
    let hash_entry = |entry: &Entry| {
        let payment = [entry.account.unwrap_or(UNRESOLVED), entry.row.amount];
        let mut context = Context::new(&SHA256);
        context.update(entry.id.as_bytes());
        context.update(payment.map(u64::to_le_bytes).as_flattened());
        u128::from_le_bytes(*context.finish().as_ref().first_chunk().expect("32 bytes"))
    };
    // A sum does not depend on the order of the rows.
    let sum = entries.par_iter().map(hash_entry).reduce(|| 0, u128::wrapping_add);
    digest[PAYMENT_DIGEST_BYTES..].copy_from_slice(&sum.to_le_bytes());
    digest
}

/// Gives a row without an account the one that its padded or escaped cell names. Returns a second
/// external id for each row that names several accounts.
async fn resolve_padded_ids(
    client: &Client,
    entries: &mut [Entry],
    exact_cells: &[(u64, CompactString)],
) -> Result<BTreeMap<u64, String>, ClientError> {
    let cells = exact_cells.iter().map(|(_, cell)| &cell[..]).enumerate();
    let mut found = find_padded_accounts(client, cells).await?;
    // An exact reading must come first, since only it gives a row its account.
    found.sort_by_key(|&(index, id, _)| !is_exact_reading(&exact_cells[index].1, id));
    let mut lookalikes = BTreeMap::new();
    for (index, id, account) in found {
        let (line, ref cell) = exact_cells[index];
        let entry = &mut entries[entries.partition_point(|entry| entry.row.line < line)];
        match &mut entry.row.payee {
            Payee::ExternalId(_) if entry.account.is_some() => {
                lookalikes.entry(line).or_insert_with(|| id.into());
            }
            Payee::ExternalId(own_id) if is_exact_reading(cell, id) => {
                (*own_id, entry.account) = (id.into(), Some(account));
            }
            Payee::Both(given, own_id) if *given == account => {
                (*own_id, entry.account) = (id.into(), Some(account));
            }
            _ => {}
        }
    }
    Ok(lookalikes)
}
