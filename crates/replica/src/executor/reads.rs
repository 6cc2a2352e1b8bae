//! Requests that a confirmed leader answers outside the ledger. History is read off the core
//! thread.

use std::sync::Arc;

use bursa_ledger::RequestId;
use bursa_protocol::{
    AccountId, BATCH_LENGTH_MAX, ClusterMap, Event, HistoryQuery, LedgerConfig, PAGE_LENGTH_MAX,
    RequestError, Response, ShardId, StatementCursor, StatementPage, TransferStatus, get_shard,
};
use bursa_storage::{HistoryView, IdLookup, StorageError};

use super::read_through::{HistoryRead, read_view};
use super::{ShardExecutor, ShardOutcome};
use crate::JobClass;
use crate::context::NodeContext;
use crate::state_machine::StateMachine;

pub enum Read {
    History(HistoryQuery),
    ShardStatus,
    ClusterMap,
    /// Waits like a read, so that its version is compared with the latest map.
    MapUpdate(Arc<ClusterMap>),
}

pub enum HistoryAnswer {
    Complete(Response),
    /// The transfer's current result still has to come from the ledger.
    Transfer(Option<Event>),
    Transfers(Vec<Option<Event>>),
}

impl ShardExecutor {
    pub(super) fn answer_read(&mut self, id: RequestId, read: Read, context: &NodeContext) {
        let result = match read {
            Read::History(query) => self.start_history_read(id, query, context),
            Read::MapUpdate(map) => self.propose_map(&map, Some(id), context),
            Read::ClusterMap => {
                let map = self.get_map(context).clone();
                return self.output.respond(id, Response::ClusterMap(map));
            }
            Read::ShardStatus => {
                let status = Box::new(self.get_shard_status(context));
                return self.output.respond(id, Response::ShardStatus(status));
            }
        };
        if let Err(error) = result {
            self.output.fail_request(id, error);
        }
    }

    fn start_history_read(
        &mut self,
        request: RequestId,
        query: HistoryQuery,
        context: &NodeContext,
    ) -> Result<(), RequestError> {
        let (machine, shard, config) =
            (self.machine.as_mut().expect("a leader has state"), self.shard, context.map.ledger);
        validate_query(&query, shard, &config).map_err(RequestError::Invalid)?;
        machine.ledger.get_closure_error().map_or(Ok(()), Err)?;
        if let HistoryQuery::GetStatement { account, .. } = query
            && machine.ledger.get_account(account).is_none()
        {
            self.output.respond(request, Response::Statement(None));
            return Ok(());
        }
        let permit = context.limits.read_jobs.try_acquire().ok_or(RequestError::Overloaded)?;
        let class = match &query {
            HistoryQuery::GetTransfer { .. } | HistoryQuery::GetEventChecksum { .. } => {
                JobClass::Read
            }
            _ => JobClass::Scan(request),
        };
        let read = plan_read(machine, shard, &config, query);
        self.run_history_job(class, Some(request), read, move |result| {
            let _permit = permit;
            ShardOutcome::HistoryRead { request, result }
        });
        Ok(())
    }

    pub(super) fn complete_history_read(
        &mut self,
        request: RequestId,
        result: Result<HistoryAnswer, StorageError>,
        context: &NodeContext,
    ) {
        // A leader's ledger has only advanced since the read was confirmed.
        let machine = self.machine.as_ref().filter(|_| self.is_leading());
        let get_status = |machine: &StateMachine, event: Option<Event>| {
            event.map(|event| TransferStatus {
                event,
                result: machine.ledger.get_transfer_result(&event.record),
            })
        };
        let response = match (result, machine) {
            (Ok(HistoryAnswer::Complete(response)), _) => response,
            (Ok(HistoryAnswer::Transfer(event)), Some(machine)) => {
                Response::TransferStatus(get_status(machine, event))
            }
            (Ok(HistoryAnswer::Transfers(events)), Some(machine)) => Response::TransferStatuses(
                events.into_iter().map(|event| get_status(machine, event)).collect(),
            ),
            (Ok(_), None) => Response::Failed(RequestError::NotLeader { leader: None }),
            (Err(error), _) => {
                self.record_read_error(&error, context);
                Response::Failed(self.classify_read_error(&error, context))
            }
        };
        self.output.respond(request, response);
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
        | GetStatement { account, .. }
            if get_shard(account, config.shard_count) != shard =>
        {
            Err(format!("account {account} is not on shard {shard}"))
        }
        GetEvents { limit, .. } | GetStatement { limit, .. }
            if !(1..=PAGE_LENGTH_MAX).contains(&limit) =>
        {
            Err(format!("limit is {limit}, but must be from 1 to {PAGE_LENGTH_MAX}"))
        }
        GetTransfers { ref ids, .. } if ids.len() > BATCH_LENGTH_MAX => {
            Err(format!("there are {} ids, but at most {BATCH_LENGTH_MAX} are allowed", ids.len()))
        }
        _ => Ok(()),
    }
}

/// Returns the part of `query` that runs off the core thread.
fn plan_read(
    machine: &mut StateMachine,
    shard: ShardId,
    config: &LedgerConfig,
    query: HistoryQuery,
) -> HistoryRead<HistoryAnswer> {
    let StateMachine { history, ledger, .. } = machine;
    let view = history.get_view();
    let mut plan_lookup =
        |from, ids| history.plan_lookup(from, ids).with_reused_ids(ledger.may_have_reused_ids());
    match query {
        HistoryQuery::GetTransfer { from, id } => {
            read_lookup(plan_lookup(from, vec![id]), |events| HistoryAnswer::Transfer(events[0]))
        }
        HistoryQuery::GetTransfers { from, ids } => {
            read_lookup(plan_lookup(from, ids), HistoryAnswer::Transfers)
        }
        HistoryQuery::GetEvents { first_index, limit } => read_view(view, move |view| {
            let events = view.get_events(first_index, limit as usize)?;
            Ok(HistoryAnswer::Complete(Response::Events(events)))
        }),
        HistoryQuery::GetEventChecksum { index } => read_view(view, move |view| {
            let checksum = view.get_events(index, 1)?.first().map(Event::get_checksum);
            Ok(HistoryAnswer::Complete(Response::EventChecksum(checksum)))
        }),
        HistoryQuery::GetStatement { account, cursor, limit } => {
            let genesis =
                StatementCursor { event_index: 0, balance: config.get_genesis_balance(account) };
            read_view(view, move |view| {
                let page = read_statement(
                    view,
                    shard,
                    account,
                    cursor.unwrap_or(genesis),
                    limit as usize,
                )?;
                Ok(HistoryAnswer::Complete(Response::Statement(Some(page))))
            })
        }
    }
}

fn read_lookup(
    lookup: IdLookup,
    to_answer: fn(Vec<Option<Event>>) -> HistoryAnswer,
) -> HistoryRead<HistoryAnswer> {
    Box::new(move |archive| {
        archive.into_iter().fold(lookup.clone(), IdLookup::with_archive).run().map(to_answer)
    })
}

fn read_statement(
    view: &HistoryView,
    shard: ShardId,
    account: AccountId,
    cursor: StatementCursor,
    limit: usize,
) -> Result<StatementPage, StorageError> {
    let events = view.get_account_events(account, cursor.event_index, limit)?;
    let postings =
        events.iter().flat_map(|event| event.record.get_account_postings(shard, account));
    let balance = postings.fold(cursor.balance, |balance, posting| posting.apply_to(balance));
    let event_index = match events.last() {
        Some(last) if events.len() == limit => last.index + 1,
        _ => view.get_event_count().max(cursor.event_index),
    };
    Ok(StatementPage {
        opening_balance: cursor.balance,
        events,
        next_cursor: StatementCursor { event_index, balance },
    })
}
