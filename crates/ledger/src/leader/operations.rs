//! Every operation except transfers: validation, the writes that it needs, and its answer.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bursa_protocol::*;

use super::sender::Sender;
use crate::accounts::PlannedAccounts;
use crate::builder::{EntryBuilder, PrefetchedIds};
use crate::closures::decide::ClosureCoordinator;
use crate::closures::requests::{plan_close_request, plan_resumption, validate_close_request};
use crate::early_credits::{EarlyCredits, ResultReader, UncertainCredit};
use crate::entry::Header;
use crate::ledger::Ledger;
use crate::payroll::{BatchKey, decide as payroll, runs};
use crate::transfers::decide::cancel_transfer;
use crate::transfers::resend::validate_resend;

/// Bounds the step of one audit, so that no request can exhaust the epochs.
const AUDIT_EPOCH_STEP_MAX: u64 = 1 << 40;

/// An operation whose writes are in the log, and that is answered from the applied state.
#[derive(Clone, Debug)]
pub enum Query {
    Cancel {
        records: Vec<DetailedRecord>,
        replayed: bool,
    },
    CreateAccounts(Vec<(AccountKey, bool)>),
    /// `account` is absent if it did not exist before the entry.
    SetFrozen {
        account: Option<AccountId>,
        is_frozen: bool,
        freeze_version: u64,
        /// At the point of the entry where the request takes effect.
        status: AccountStatus,
    },
    GetClosure(AccountId),
    ListPausedClosures,
    /// Waits for the feedback to `probe_number`, which shows whether the sweep target exists.
    VerifySweepTarget {
        request: CloseRequest,
        freeze_version: u64,
        probe_number: u64,
    },
    /// The account that each key has.
    CheckNewAccounts(Vec<Option<AccountId>>),
    /// Answered with the account that each key has after the entry.
    ResolveKeys(Vec<AccountKey>),
    /// The replicated state alone answers it.
    Read(LedgerOperation),
    Audit {
        epoch: u64,
    },
    Payroll(PayrollResponse),
    PayrollStatus(BatchKey),
    /// It depends on a write of the same entry, so the next one plans it.
    Deferred(LedgerOperation),
    /// Waits for the feedback to `probe_number`.
    GetQuote {
        destination: ShardId,
        probe_number: u64,
    },
    /// Waits until the shard is open, both directions run and the peer has confirmed a probe.
    ResumePair {
        peer: ShardId,
        probe_number: u64,
    },
    Fail(RequestError),
}

/// Checks `operation` and returns its weight against the request queue limits.
pub fn validate(
    operation: &LedgerOperation,
    config: &LedgerConfig,
    shard: ShardId,
) -> Result<usize, String> {
    use LedgerOperation::*;
    let check_owner = |field: &str, value: &dyn std::fmt::Debug, owner: ShardId| match owner
        == shard
    {
        true => Ok(()),
        false => Err(format!("{field} {value:?} belongs to shard {owner}, not to shard {shard}")),
    };
    let check_account =
        |field, id: &AccountId| check_owner(field, id, get_shard(*id, config.shard_count));
    let check_batch = |length| check_range("the batch length", length, 0..=BATCH_LENGTH_MAX);
    let check_key = |key: &AccountKey| {
        key.validate(config.shard_count)?;
        check_owner("group", &key.get_group(), key.get_group().get_shard(config.shard_count))
    };
    let last_shard = config.shard_count as usize - 1;
    match operation {
        Transfer { transfers, .. } => {
            transfers.iter().try_for_each(|transfer| check_account("from", &transfer.from))?;
            check_batch(transfers.len())
        }
        DetailedTransfer { transfers, details, .. }
        | Movements { transfers, details, .. }
        | Resend { transfers, details, .. } => {
            if let Resend { kind, bounds, .. } = operation {
                validate_resend(kind, transfers, details, bounds)?;
            }
            let action = operation.get_hold_action();
            check_range("the length of details", details.len(), transfers.len()..=transfers.len())?;
            for (transfer, details) in transfers.iter().zip(details) {
                check_account("from", &transfer.from)?;
                validate_details(action, transfer, details)?;
            }
            check_batch(details.iter().map(TransferDetails::get_record_count).sum())
        }
        Hold { action, rows, .. } => {
            rows.iter().try_for_each(|row| check_account("from", &row.from))?;
            validate_hold_rows(*action, rows).and(check_batch(rows.len()))
        }
        Payroll(request) => {
            check_account("payer", &request.payer).and(payroll::validate_request(request))
        }
        PayrollRun(request) => {
            check_account("payer", &request.payer).and(runs::decide::validate_request(request))
        }
        GetIdPaddings => Ok(1),
        Cancel { from, .. } => check_account("from", from).map(|()| 1),
        CloseAccount { request, .. } => {
            check_account("account", &request.account).and(validate_close_request(request))
        }
        GetClosure { account } => check_account("account", account).map(|()| 16),
        ResumeSweeps { accounts, .. } => {
            accounts.iter().try_for_each(|account| check_account("account", account))?;
            check_batch(accounts.len()).map(|length| length.max(256))
        }
        SetFrozen { account, .. } => check_account("account", account).map(|()| 1),
        SetLimits { account, .. } => match get_account_name(*account) {
            Some(name) => Err(format!("account is the system account {name}")),
            None => check_account("account", account).map(|()| 1),
        },
        GetLimits { accounts } | GetAccounts { accounts } | ResolveAccounts { accounts } => {
            accounts.iter().try_for_each(|account| check_account("account", account))?;
            check_batch(accounts.len())
        }
        CreateAccounts { external_ids }
        | FindAccounts { external_ids }
        | ResolveExternalIds { external_ids } => {
            for key in external_ids {
                check_range(
                    "the byte length of external_id",
                    key.len(),
                    1..=EXTERNAL_ID_BYTES_MAX,
                )?;
                check_owner("external_id", key, get_external_id_shard(key, config.shard_count))?;
            }
            check_batch(external_ids.len())
        }
        CreateGroupAccounts { accounts } | CheckNewAccounts { accounts } => {
            for NewAccount { key, asset } in accounts {
                check_key(key)?;
                check_range("asset", usize::from(*asset), 0..=ASSET_COUNT_MAX - 1)?;
            }
            check_batch(accounts.len())
        }
        RestoreAccountKeys { accounts } => {
            for (account, key) in accounts {
                check_account("account", account).and(check_key(key))?;
            }
            check_batch(accounts.len())
        }
        GetGroup { group, .. } | ResolveGroupAccount { group, .. } => {
            group.validate(config.shard_count)?;
            check_owner("group", group, group.get_shard(config.shard_count))?;
            Ok(if matches!(operation, GetGroup { external_id: None, .. }) { 16 } else { 1 })
        }
        ResumePair { peer } if *peer == shard => Err(format!("peer {peer} is the shard itself")),
        ResumePair { peer } => check_range("peer", *peer as usize, 0..=last_shard).map(|_| 1),
        GetQuote { destination } => {
            check_range("destination", *destination as usize, 0..=last_shard).map(|_| 1)
        }
        // A balance is read much faster than an account.
        GetBalances { limit, .. } => {
            check_range("limit", *limit as usize, 0..=PAGE_LENGTH_MAX as usize)
                .map(|limit| limit / 16)
        }
        GetBlocks { first_height: u64::MAX } => Ok(1),
        // It scans one outbox.
        FindPendingPayment { .. } => Ok(64),
        GetBlocks { .. } | Audit { .. } | GetRecoveryDetails => Ok(256),
    }
}

/// Returns `value` if it is in `range`.
pub fn check_range(
    field: &str,
    value: usize,
    range: RangeInclusive<usize>,
) -> Result<usize, String> {
    let (min, max) = (range.start(), range.end());
    let error = || format!("{field} is {value}, but must be from {min} to {max}");
    range.contains(&value).then_some(value).ok_or_else(error)
}

/// Adds the writes of operations to the entry that is being built.
pub struct Planner<'a, 'b> {
    pub builder: &'a mut EntryBuilder<'b>,
    pub header: &'a mut Header,
    pub sender: &'a mut Sender,
    pub now: Time,
    pub created: PlannedAccounts,
    /// The closures that this entry starts or changes.
    pub closing: BTreeMap<AccountId, CloseRequest>,
    /// The accounts whose freeze version this entry advances.
    pub freeze_requests: BTreeSet<AccountId>,
}

impl Planner<'_, '_> {
    pub fn plan(&mut self, operation: LedgerOperation, prefetched: &PrefetchedIds) -> Query {
        let ledger = self.builder.ledger;
        match operation {
            LedgerOperation::Transfer { .. }
            | LedgerOperation::DetailedTransfer { .. }
            | LedgerOperation::Movements { .. }
            | LedgerOperation::Resend { .. }
            | LedgerOperation::Hold { .. } => {
                unreachable!("transfers have their own request_queue")
            }
            LedgerOperation::Cancel { from, id } => {
                match cancel_transfer(self.builder, from, id, prefetched) {
                    Ok((records, replayed)) => Query::Cancel { records, replayed },
                    Err(error) => Query::Fail(error),
                }
            }
            LedgerOperation::CreateAccounts { external_ids } => {
                let create = |id: String| NewAccount { key: id.into(), asset: FIRST_ASSET };
                self.create_accounts(external_ids.into_iter().map(create))
            }
            LedgerOperation::CreateGroupAccounts { accounts } => {
                self.create_accounts(accounts.into_iter())
            }
            LedgerOperation::CheckNewAccounts { accounts } => self.check_new_accounts(accounts),
            LedgerOperation::RestoreAccountKeys { accounts } => self.restore_keys(accounts),
            LedgerOperation::SetFrozen { account, frozen, freeze_version } => {
                self.set_frozen(account, frozen, freeze_version)
            }
            LedgerOperation::CloseAccount { request, freeze_version } => {
                plan_close_request(self, request, freeze_version)
            }
            LedgerOperation::SetLimits { account, version, limits } => {
                self.set_limits(account, version, limits)
            }
            LedgerOperation::GetClosure { account } => Query::GetClosure(account),
            LedgerOperation::ResumeSweeps { recovery_count, accounts } => {
                plan_resumption(self, recovery_count, accounts)
            }
            LedgerOperation::ResumePair { peer } => Query::ResumePair {
                peer,
                probe_number: self.sender.send_probe(self.builder.ledger, peer),
            },
            LedgerOperation::Payroll(request) => {
                let reserved = &mut self.builder.claims.reserved;
                match payroll::plan_request(ledger, self.header, reserved, *request) {
                    Ok(response) => Query::Payroll(response),
                    Err(message) => Query::Fail(RequestError::Invalid(message)),
                }
            }
            LedgerOperation::PayrollRun(request) => {
                runs::decide::plan_request(self.builder, self.header, self.now, request)
            }
            LedgerOperation::FindPendingPayment { .. }
            | LedgerOperation::GetIdPaddings
            | LedgerOperation::GetRecoveryDetails
            | LedgerOperation::GetAccounts { .. }
            | LedgerOperation::FindAccounts { .. }
            | LedgerOperation::GetGroup { .. }
            | LedgerOperation::GetLimits { .. }
            | LedgerOperation::ResolveAccounts { .. }
            | LedgerOperation::ResolveExternalIds { .. }
            | LedgerOperation::ResolveGroupAccount { .. }
            | LedgerOperation::GetBalances { .. }
            | LedgerOperation::GetBlocks { .. } => Query::Read(operation),
            LedgerOperation::GetQuote { destination } => {
                let is_remote = ledger.is_peer(destination);
                let probe_number = if is_remote {
                    self.sender.send_probe(self.builder.ledger, destination)
                } else {
                    0
                };
                Query::GetQuote { destination, probe_number }
            }
            LedgerOperation::Audit { epoch } => {
                let epoch_max = ledger.audit.epoch.saturating_add(AUDIT_EPOCH_STEP_MAX);
                self.header.audit_epoch = self.header.audit_epoch.max(epoch.min(epoch_max));
                Query::Audit { epoch }
            }
        }
    }
}

impl Query {
    /// Returns the operation to plan again, now that the shard knows what it lacked.
    pub fn get_resubmission(&self, ledger: &Ledger, sender: &Sender) -> Option<LedgerOperation> {
        if let Self::Deferred(operation) = self {
            return Some(operation.clone());
        }
        let Self::VerifySweepTarget { request, freeze_version, .. } = *self else { return None };
        sender
            .is_known_account(ledger, request.sweep_to)
            .then_some(LedgerOperation::CloseAccount { request, freeze_version })
    }

    /// Returns the shard for which [`Self::answer`] can wait.
    pub fn get_awaited_shard(&self, ledger: &Ledger, credits: &EarlyCredits) -> Option<ShardId> {
        match *self {
            Self::Cancel { ref records, replayed } => {
                Some(get_cancel_result(ledger, credits, records, replayed).err()?.destination)
            }
            Self::PayrollStatus(ref key) => {
                let reader = ResultReader::for_leader(ledger, credits);
                Some(reader.get_payroll_status(key).err()?.destination)
            }
            Self::GetQuote { destination: peer, .. } | Self::ResumePair { peer, .. } => Some(peer),
            Self::VerifySweepTarget { request, .. } => {
                Some(get_shard(request.sweep_to, ledger.config.shard_count))
            }
            _ => None,
        }
    }

    /// Returns `None` while the query waits for another shard.
    pub fn answer(
        &self,
        ledger: &Ledger,
        sender: &Sender,
        closure_coordinator: &ClosureCoordinator,
        credits: &EarlyCredits,
    ) -> Option<Response> {
        Some(match *self {
            Self::Cancel { ref records, replayed } => {
                Response::Cancelled(get_cancel_result(ledger, credits, records, replayed).ok()?)
            }
            Self::CreateAccounts(ref results) => {
                let get_result = |&(ref key, replayed): &(AccountKey, _)| {
                    let id = ledger.accounts.find_member(key.get_group(), &key.external_id);
                    let id = id.expect("the entry created the account");
                    CreatedAccount { id, replayed, status: ledger.closures.get_status(id) }
                };
                Response::AccountsCreated(results.iter().map(get_result).collect())
            }
            Self::CheckNewAccounts(ref ids) => Response::ResolvedExternalIds(ids.clone()),
            Self::ResolveKeys(ref keys) => {
                let find_account = |key: &AccountKey| {
                    ledger.accounts.find_member(key.get_group(), &key.external_id)
                };
                Response::ResolvedExternalIds(keys.iter().map(find_account).collect())
            }
            Self::SetFrozen { account, is_frozen, freeze_version, status } => {
                let account = account.and_then(|id| ledger.get_account(id));
                Response::from_accounts(vec![account.map(|account| Account {
                    frozen: is_frozen,
                    freeze_version,
                    status,
                    ..account
                })])
            }
            Self::GetClosure(account) => {
                Response::Closure(closure_coordinator.get_closure(ledger, account).map(Box::new))
            }
            Self::ListPausedClosures => Response::PausedClosures(ledger.list_paused_closures()),
            Self::VerifySweepTarget {
                request: CloseRequest { sweep_to, .. },
                probe_number,
                ..
            } => {
                let is_missing = sender.is_account_missing(ledger, sweep_to, probe_number);
                Response::Failed(
                    is_missing.then_some(CloseError::SweepTargetUnknown(sweep_to))?.into(),
                )
            }
            Self::Payroll(ref response) => Response::Payroll(response.clone()),
            Self::PayrollStatus(ref key) => {
                let status = ResultReader::for_leader(ledger, credits).get_payroll_status(key);
                Response::Payroll(PayrollResponse::Status(status.ok()?.into()))
            }
            Self::Deferred(_) => unreachable!("it is always submitted again"),
            Self::Read(ref operation) => ledger.answer_read(operation),
            Self::Audit { .. } if ledger.has_halted_pair() => {
                let message =
                    format!("shard {} has a halted pair, so no cut is consistent", ledger.shard);
                Response::Failed(RequestError::Unavailable(message))
            }
            Self::Audit { epoch } => Response::from_audit(
                ledger.audit.epoch,
                ledger.get_audit_capture(epoch).cloned(),
                ledger.get_last_recovery(),
            ),
            Self::GetQuote { destination, probe_number } => {
                let is_fresh = sender.is_confirmed(destination, probe_number);
                Response::Quote(is_fresh.then(|| sender.get_quote(ledger, destination))?)
            }
            Self::ResumePair { peer, probe_number } => {
                let is_running = ledger.get_recovery_phase() == RecoveryPhase::Open
                    && !ledger.is_halted(peer)
                    && sender.is_confirmed(peer, probe_number);
                Response::PairResumed(is_running.then(|| ledger.get_pair(peer))?)
            }
            Self::Fail(ref error) => Response::Failed(error.clone()),
        })
    }
}

fn get_cancel_result(
    ledger: &Ledger,
    credits: &EarlyCredits,
    records: &[DetailedRecord],
    replayed: bool,
) -> Result<TransferResult, UncertainCredit> {
    let result = ledger.get_combined_result(records, replayed);
    let has_legs = records[0].details.leg.is_some();
    let parts = records.iter().take(if has_legs { records.len() } else { 1 });
    ResultReader::for_leader(ledger, credits).revise_result(result, parts.map(|it| &it.record))
}
