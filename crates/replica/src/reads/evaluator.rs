//! Answers a confirmed read from memory, or plans the part that runs off the core thread.

use std::cell::OnceCell;
use std::sync::Arc;
use std::time::Duration;

use bursa_ledger::{Leader, ResultReader, UncertainCredit};
use bursa_protocol::{
    ACCOUNT_PAGE_LENGTH_MAX, AccountId, BATCH_LENGTH_MAX, Caller, DetailedHold, Event,
    FEED_HEAD_WAIT_MS_MAX, FIRST_ASSET, FeedHead, HOLD_PAGE_LENGTH_MAX, HistoryQuery, IdOwner,
    LedgerConfig, Operation, PAGE_LENGTH_MAX, RequestError, Response, ShardId, TokenInfo,
    TransferId, get_shard,
};
use bursa_storage::{HistoryView, IdLookup, IdRole, StorageError};

use super::PendingRead;
use super::jobs::{JobAnswer, JobKind, JobPlan};
use super::statements::{AccountReader, ShardClock, read_anchored_statement};
use crate::context::NodeContext;
use crate::state_machine::StateMachine;

/// Serves the reads that one state of a replica answers.
pub struct ReadEvaluator<'a> {
    shard: ShardId,
    machine: &'a StateMachine,
    /// Present if the replica leads.
    leader: Option<&'a Leader>,
    context: &'a NodeContext,
    /// The jobs share it.
    view: OnceCell<Arc<HistoryView>>,
    last_caller: Option<(Caller, &'a TokenInfo)>,
}

pub enum Evaluation {
    Answer(Response),
    Job(JobPlan),
    /// The leader holds the read. A follower redirects it.
    Wait(Wait),
}

pub enum Wait {
    /// For the history to have another length.
    NewEvents { event_count: u64, timeout: Duration },
    /// For an entry that carries the leader's current time.
    NewEntry { unix_ms: u64 },
    /// For the credit of a payment among the `events` of the lookup.
    Credit { destination: ShardId, events: Vec<Vec<Event>> },
}

impl<'a> ReadEvaluator<'a> {
    pub fn new(
        shard: ShardId,
        machine: &'a StateMachine,
        leader: Option<&'a Leader>,
        context: &'a NodeContext,
    ) -> Self {
        Self { shard, machine, leader, context, view: OnceCell::new(), last_caller: None }
    }

    /// `may_wait` is false once the read has waited for new events or a new entry.
    pub fn evaluate_read(&mut self, read: &PendingRead, may_wait: bool) -> Evaluation {
        self.try_evaluate_read(read, may_wait)
            .unwrap_or_else(|error| Evaluation::Answer(Response::Failed(error)))
    }

    fn try_evaluate_read(
        &mut self,
        read: &PendingRead,
        may_wait: bool,
    ) -> Result<Evaluation, RequestError> {
        if let Some(caller) = read.get_caller() {
            read.operation.authorize(self.authenticate_caller(caller)?)?;
        }
        let ledger = &self.machine.ledger;
        read.operation.get_required_version().require_active(ledger.get_cluster_version())?;
        let query = match &read.operation {
            Operation::History(query) => query,
            Operation::Ledger(operation) => {
                return ledger.validate_and_read(operation).map(Evaluation::Answer);
            }
            operation => unreachable!("{operation:?} is no replica read"),
        };
        validate_query(query, self.shard, &self.context.map.ledger)
            .map_err(RequestError::Invalid)?;
        ledger.get_closure_error().map_or(Ok(()), Err)?;
        Ok(match self.find_wait(query).filter(|_| may_wait) {
            Some(wait) => Evaluation::Wait(wait),
            None => self.evaluate_query(query),
        })
    }

    fn authenticate_caller(&mut self, caller: &Caller) -> Result<&'a TokenInfo, RequestError> {
        let token = match self.last_caller {
            Some((last, token)) if last.token_digest == caller.token_digest => token,
            _ => self.context.authenticate_caller(self.machine, caller)?,
        };
        self.last_caller = Some((*caller, token));
        Ok(token)
    }

    fn find_wait(&self, query: &HistoryQuery) -> Option<Wait> {
        match *query {
            HistoryQuery::GetFeedHead {
                known_event_count: event_count,
                wait_ms: wait_ms @ 1..,
            } => {
                let timeout = Duration::from_millis(wait_ms.into());
                Some(Wait::NewEvents { event_count, timeout })
            }
            // The shard's time is that of its last entry, which may be a block old.
            HistoryQuery::GetBalanceBefore { unix_ms, .. }
            | HistoryQuery::CountEventsBefore { unix_ms } => {
                Some(Wait::NewEntry { unix_ms: unix_ms.min(self.context.now.unix_ms) })
            }
            _ => None,
        }
        .filter(|wait| !self.has_wait_ended(wait))
    }

    /// A wait for a credit is tried again after every entry.
    pub fn has_wait_ended(&self, wait: &Wait) -> bool {
        match *wait {
            Wait::NewEvents { event_count, .. } => {
                self.machine.history.get_event_count() != event_count
            }
            Wait::NewEntry { unix_ms } => self.machine.ledger.get_stamp().unix_ms >= unix_ms,
            Wait::Credit { .. } => true,
        }
    }

    fn evaluate_query(&self, query: &HistoryQuery) -> Evaluation {
        use HistoryQuery::*;
        let StateMachine { history, ledger, .. } = self.machine;
        let create_reader = |account| AccountReader::new(ledger, &self.context.map.ledger, account);
        let unknown_statement = Evaluation::Answer(Response::Statement(None));
        let read_accounts = |asset, skipped_count, limit| {
            let page =
                ledger.get_account_page(asset, skipped_count, limit, history.get_event_count());
            Evaluation::Answer(Response::from_account_page(page))
        };
        match *query {
            GetTransfer { from, id } | GetLegs { from, id } => self.look_up_id(query, from, id),
            FindIdOwner { account, id } => self.plan_owner_search(account, id),
            GetHold { from, id } | GetDetailedHold { from, id } => {
                match ledger.get_open_hold(from, id) {
                    Some(hold) => Evaluation::Answer(create_hold_response(query, Some(hold))),
                    None => self.look_up_id(query, from, id),
                }
            }
            ListHolds { from, first_id, limit } => {
                let holds = ledger.list_holds(from, first_id, limit);
                Evaluation::Answer(holds.map_or_else(Response::Failed, Response::Holds))
            }
            GetTransfers { from, ref ids } => self.plan_lookup(query, from, ids.clone()),
            GetAccountPage { skipped_count, limit } => {
                read_accounts(FIRST_ASSET, skipped_count, limit)
            }
            GetAssetAccountPage { asset, skipped_count, limit } => {
                read_accounts(asset, skipped_count, limit)
            }
            GetEvents { first_index, limit } => self.plan_job(JobKind::Scan, limit, move |view| {
                view.get_events(first_index, limit as usize).map(Response::Events)
            }),
            GetEventChecksum { index } => self.plan_event_read(index, |event| {
                Response::EventChecksum(event.map(Event::get_checksum))
            }),
            GetEventStamp { index, .. } => {
                self.plan_event_read(index, |event| Response::EventStamp(event.map(|it| it.stamp)))
            }
            GetFeedHead { .. } => self
                .plan_event_read(history.get_event_count().saturating_sub(1), |event| {
                    Response::FeedHead(event.map(FeedHead::after_event).unwrap_or_default())
                }),
            GetStatement { account, period, cursor, limit } => {
                let Some(reader) = create_reader(account) else { return unknown_statement };
                self.plan_job(JobKind::Scan, limit, move |view| {
                    reader.read_statement(view, period, cursor, limit as usize)
                })
            }
            GetStatementBefore { account, period, cursor, limit } => {
                let Some(reader) = create_reader(account) else { return unknown_statement };
                self.plan_job(JobKind::Scan, limit, move |view| {
                    reader.read_statement_before(view, period, cursor, limit as usize)
                })
            }
            GetAnchoredStatement { account, period, cursor, limit } => {
                let reader = create_reader(account);
                self.plan_job(JobKind::Scan, limit, move |view| {
                    read_anchored_statement(reader, view, period, cursor, limit as usize)
                })
            }
            GetBalanceBefore { account, unix_ms } => {
                let Some(reader) = create_reader(account) else {
                    return Evaluation::Answer(Response::PastBalance(None));
                };
                self.plan_job(JobKind::Scan, PAGE_LENGTH_MAX, move |view| {
                    reader.read_balance_before(view, unix_ms)
                })
            }
            CountEventsBefore { unix_ms } => {
                let clock = ShardClock::new(ledger);
                self.plan_job(JobKind::Scan, 1, move |view| {
                    clock.count_events_before(view, unix_ms).map(Response::EventCount)
                })
            }
        }
    }

    fn look_up_id(&self, query: &HistoryQuery, from: AccountId, id: TransferId) -> Evaluation {
        match self.machine.history.find_in_memory(from, id) {
            Some(events) => self.complete_query(query, vec![events]),
            None => self.plan_lookup(query, from, vec![id]),
        }
    }

    fn plan_lookup(
        &self,
        query: &HistoryQuery,
        from: AccountId,
        ids: Vec<TransferId>,
    ) -> Evaluation {
        let StateMachine { history, ledger, .. } = self.machine;
        let kind = if ids.len() > 1 { JobKind::Scan } else { JobKind::Lookup };
        // An old id costs about as much as a page.
        let line_count = 32 * ids.len() as u32;
        let is_hold =
            matches!(query, HistoryQuery::GetHold { .. } | HistoryQuery::GetDetailedHold { .. });
        let lookup = (history.plan_lookup(from, ids))
            .with_reused_ids(ledger.may_have_reused_ids())
            .with_captures(is_hold && ledger.may_have_captures());
        let work = Box::new(move |archive: Option<_>| {
            let lookup = archive.into_iter().fold(lookup.clone(), IdLookup::with_archive);
            lookup.find_all().map(JobAnswer::Events)
        });
        Evaluation::Job(JobPlan { kind, line_count, work })
    }

    fn plan_owner_search(&self, account: AccountId, id: TransferId) -> Evaluation {
        let StateMachine { history, ledger, .. } = self.machine;
        let rows = ledger.plan_unpaid_row_search(account, id);
        let restored_owner = ledger.find_restored_first_payer(account, id).map(IdOwner::Payer);
        let (kind, line_count) =
            if rows.is_some() { (JobKind::Scan, PAGE_LENGTH_MAX) } else { (JobKind::Lookup, 32) };
        let lookup = (history.plan_role_lookup(IdRole::Used, &[(account, id)]))
            .with_reused_ids(ledger.may_have_reused_ids());
        let work = Box::new(move |archive: Option<_>| {
            let lookup = archive.into_iter().fold(lookup.clone(), IdLookup::with_archive);
            let owner = match lookup.run()?[0] {
                Some(event) => Some(IdOwner::Payer(event.details.get_id_owner(event.record.from))),
                None if restored_owner.is_some() => restored_owner.clone(),
                None => rows.as_ref().and_then(|rows| rows.find_row()).map(IdOwner::Payroll),
            };
            Ok(JobAnswer::Complete(Response::IdOwner(owner)))
        });
        Evaluation::Job(JobPlan { kind, line_count, work })
    }

    /// Takes the `events` of each id of the lookup `read`. The state may be newer than they are.
    pub fn complete_lookup(&self, read: &PendingRead, events: Vec<Vec<Event>>) -> Evaluation {
        let Operation::History(query) = &read.operation else { unreachable!("it is a lookup") };
        self.complete_query(query, events)
    }

    fn complete_query(&self, query: &HistoryQuery, events: Vec<Vec<Event>>) -> Evaluation {
        let reader = ResultReader::new(&self.machine.ledger, self.leader);
        let response = match query {
            HistoryQuery::GetTransfer { .. } => {
                reader.get_transfer_status(&events[0]).map(Response::TransferStatus)
            }
            HistoryQuery::GetLegs { .. } => {
                reader.get_leg_statuses(&events[0]).map(Response::TransferStatuses)
            }
            HistoryQuery::GetHold { .. } | HistoryQuery::GetDetailedHold { .. } => {
                reader.get_ended_hold(&events[0]).map(|hold| create_hold_response(query, hold))
            }
            _ => (events.iter().map(|events| reader.get_transfer_status(events)))
                .collect::<Result<_, _>>()
                .map(Response::TransferStatuses),
        };
        match response {
            Ok(response) => Evaluation::Answer(response),
            Err(UncertainCredit { destination }) => {
                Evaluation::Wait(Wait::Credit { destination, events })
            }
        }
    }

    fn plan_event_read(
        &self,
        index: u64,
        to_response: fn(Option<&Event>) -> Response,
    ) -> Evaluation {
        self.plan_job(JobKind::Lookup, 1, move |view| {
            Ok(to_response(view.get_events(index, 1)?.first()))
        })
    }

    fn plan_job(
        &self,
        kind: JobKind,
        line_count: u32,
        read: impl Fn(&HistoryView) -> Result<Response, StorageError> + Send + 'static,
    ) -> Evaluation {
        let view = Arc::clone(self.view.get_or_init(|| Arc::new(self.machine.history.get_view())));
        let work = Box::new(move |archive| {
            match archive {
                Some(archive) => read(&view.with_archive(archive)),
                None => read(&view),
            }
            .map(JobAnswer::Complete)
        });
        Evaluation::Job(JobPlan { kind, line_count, work })
    }
}

fn create_hold_response(query: &HistoryQuery, hold: Option<DetailedHold>) -> Response {
    match *query {
        HistoryQuery::GetDetailedHold { from, .. } => {
            Response::DetailedHold { from, hold: hold.map(Box::new) }
        }
        _ => Response::HoldStatus(hold.map(|hold| hold.status)),
    }
}

fn validate_query(
    query: &HistoryQuery,
    shard: ShardId,
    config: &LedgerConfig,
) -> Result<(), String> {
    use HistoryQuery::*;
    match *query {
        GetTransfer { from: account, .. }
        | GetTransfers { from: account, .. }
        | GetLegs { from: account, .. }
        | GetHold { from: account, .. }
        | GetDetailedHold { from: account, .. }
        | ListHolds { from: account, .. }
        | GetStatement { account, .. }
        | GetAnchoredStatement { account, .. }
        | GetEventStamp { account, .. }
        | FindIdOwner { account, .. }
        | GetBalanceBefore { account, .. }
        | GetStatementBefore { account, .. }
            if get_shard(account, config.shard_count) != shard =>
        {
            Err(format!("account {account} is not on shard {shard}"))
        }
        GetEvents { limit, .. }
        | GetStatement { limit, .. }
        | GetAnchoredStatement { limit, .. }
        | GetStatementBefore { limit, .. }
            if !(1..=PAGE_LENGTH_MAX).contains(&limit) =>
        {
            Err(format!("limit is {limit}, but must be from 1 to {PAGE_LENGTH_MAX}"))
        }
        GetTransfers { ref ids, .. } if ids.len() > BATCH_LENGTH_MAX => {
            Err(format!("there are {} ids, but at most {BATCH_LENGTH_MAX} are allowed", ids.len()))
        }
        ListHolds { limit, .. } if !(1..=HOLD_PAGE_LENGTH_MAX + 1).contains(&limit) => {
            Err(format!("limit is {limit}, but must be from 1 to {}", HOLD_PAGE_LENGTH_MAX + 1))
        }
        GetAccountPage { limit, .. } | GetAssetAccountPage { limit, .. }
            if limit > ACCOUNT_PAGE_LENGTH_MAX =>
        {
            Err(format!("limit is {limit}, but must be at most {ACCOUNT_PAGE_LENGTH_MAX}"))
        }
        GetFeedHead { wait_ms, .. } if wait_ms > FEED_HEAD_WAIT_MS_MAX => {
            Err(format!("wait_ms is {wait_ms}, but must be at most {FEED_HEAD_WAIT_MS_MAX}"))
        }
        GetStatement { period, .. }
        | GetAnchoredStatement { period, .. }
        | GetStatementBefore { period, .. } => period.validate(),
        _ => Ok(()),
    }
}
