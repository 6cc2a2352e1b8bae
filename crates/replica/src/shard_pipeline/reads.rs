//! Requests that a confirmed leader answers outside the ledger. History is read off the core
//! thread.

use std::sync::Arc;

use bursa_ledger::{RequestId, StreamPage, StreamRead};
use bursa_protocol::{
    ACCOUNT_PAGE_LENGTH_MAX, BATCH_LENGTH_MAX, ClusterMap, Event, FEED_HEAD_WAIT_MS_MAX, FeedHead,
    HistoryQuery, LedgerConfig, MemberStatus, PAGE_LENGTH_MAX, RequestError, Response, ShardId,
    ShardStatus, get_shard,
};
use bursa_storage::{HistoryView, IdLookup, StorageError};

use super::statements::{AccountReader, ShardClock, read_anchored_statement};
use super::{PipelineContext, ShardPipeline};
use crate::JobClass;
use crate::history_maintainer::{HistoryRead, read_view};
use crate::shard_outcome::{HistoryAnswer, PipelineOutcome};
use crate::state_machine::StateMachine;

pub enum Read {
    History(HistoryQuery),
    ShardStatus,
    ClusterMap,
    /// Waits like a read, so that its version is compared with the latest map.
    MapUpdate(Arc<ClusterMap>),
}

impl ShardPipeline {
    /// Answers a read that the commit of an entry has confirmed. `members` are for a status.
    pub fn answer_read(
        &mut self,
        id: RequestId,
        read: Read,
        members: &[MemberStatus],
        context: &mut PipelineContext,
    ) {
        let result = match read {
            Read::History(query) => self.start_history_read(id, query, context),
            Read::MapUpdate(map) => self.propose_next_map(&map, Some(id), context),
            Read::ClusterMap => {
                let map = context.get_map().clone();
                return context.output.respond(id, Response::ClusterMap(map));
            }
            Read::ShardStatus => {
                let StateMachine { ledger, history, .. } = &*context.machine;
                let status = Box::new(ShardStatus {
                    shard: self.shard,
                    leader: context.node.node,
                    term: self.term,
                    event_count: history.get_event_count(),
                    summary: ledger.get_summary(),
                    members: members.to_vec(),
                    pairs: ledger.get_pairs(),
                });
                return context.output.respond(id, Response::ShardStatus(status));
            }
        };
        if let Err(error) = result {
            context.output.fail_request(id, error);
        }
    }

    pub(super) fn start_history_read(
        &mut self,
        request: RequestId,
        query: HistoryQuery,
        context: &mut PipelineContext,
    ) -> Result<(), RequestError> {
        let (machine, shard, config) = (&mut *context.machine, self.shard, context.node.map.ledger);
        validate_query(&query, shard, &config).map_err(RequestError::Invalid)?;
        machine.ledger.get_closure_error().map_or(Ok(()), Err)?;
        if let HistoryQuery::GetFeedHead { known_event_count, wait_ms: wait_ms @ 1.. } = query
            && known_event_count == machine.history.get_event_count()
        {
            return self.hold_feed_wait(request, wait_ms, context);
        }
        if let Some(response) = answer_from_memory(machine, &query) {
            context.output.respond(request, response);
            return Ok(());
        }
        let permit = context.node.limits.read_jobs.try_acquire().ok_or(RequestError::Overloaded)?;
        let class = match &query {
            HistoryQuery::GetTransfer { .. }
            | HistoryQuery::GetLegs { .. }
            | HistoryQuery::GetHold { .. }
            | HistoryQuery::GetEventChecksum { .. }
            | HistoryQuery::GetFeedHead { .. }
            | HistoryQuery::GetEventStamp { .. } => JobClass::Read,
            _ => JobClass::Scan(request),
        };
        let read = plan_read(machine, &config, query);
        context.output.run_history_job(class, Some(request), read, move |result| {
            let _permit = permit;
            PipelineOutcome::HistoryRead { request, result }
        });
        Ok(())
    }

    /// `page` is absent if the read failed.
    pub fn complete_stream_read(
        &mut self,
        read: &StreamRead,
        page: Option<StreamPage>,
        context: &mut PipelineContext,
    ) {
        self.run_leader(context, |leader, ledger, output| {
            leader.complete_stream_read(ledger, read, page, output);
        });
    }
}

/// Reads the history for the reconciliation of a halted pair. Takes no permit, so that clients' reads
/// cannot hold up a recovery. The leader has at most four of these outstanding per peer.
pub fn start_stream_read(read: StreamRead, context: &mut PipelineContext) {
    let read_page = read_view(context.machine.history.get_view(), move |view| {
        read.run(view.get_event_count(), |indexes| {
            let events = view.get_events(indexes.start, (indexes.end - indexes.start) as usize)?;
            Ok(events.into_iter().collect())
        })
    });
    context.output.run_history_job(JobClass::Read, None, read_page, move |result| {
        PipelineOutcome::StreamRead { read, result }
    });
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
        | GetStatement { account, .. }
        | GetAnchoredStatement { account, .. }
        | GetEventStamp { account, .. }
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
        GetAccountPage { limit, .. } if limit > ACCOUNT_PAGE_LENGTH_MAX => {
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

/// Returns `None` if `query` needs a job.
fn answer_from_memory(machine: &StateMachine, query: &HistoryQuery) -> Option<Response> {
    use HistoryQuery::*;
    let StateMachine { history, ledger, .. } = machine;
    let is_unknown = |account| ledger.get_account(account).is_none();
    match *query {
        GetStatement { account, .. } | GetStatementBefore { account, .. } => {
            is_unknown(account).then_some(Response::Statement(None))
        }
        GetBalanceBefore { account, .. } => {
            is_unknown(account).then_some(Response::PastBalance(None))
        }
        GetHold { from, id } => ledger.get_open_hold(from, id).map(Some).map(Response::HoldStatus),
        GetAccountPage { skipped_count, limit } => {
            let page = ledger.get_account_page(skipped_count, limit, history.get_event_count());
            Some(Response::AccountPage(Box::new(page)))
        }
        _ => None,
    }
}

/// Returns the part of `query` that runs off the core thread.
fn plan_read(
    machine: &mut StateMachine,
    config: &LedgerConfig,
    query: HistoryQuery,
) -> HistoryRead<HistoryAnswer> {
    let StateMachine { history, ledger, .. } = machine;
    let view = history.get_view();
    let create_reader =
        |account| AccountReader::new(ledger, config, account).expect("the account exists");
    let plan_lookup =
        |from, ids| history.plan_lookup(from, ids).with_reused_ids(ledger.may_have_reused_ids());
    match query {
        HistoryQuery::GetTransfer { from, id } => {
            read_lookup(plan_lookup(from, vec![id]), |events| {
                HistoryAnswer::Transfer(events.concat())
            })
        }
        HistoryQuery::GetHold { from, id } => {
            let lookup = plan_lookup(from, vec![id]).with_captures(ledger.may_have_captures());
            read_lookup(lookup, |events| HistoryAnswer::EndedHold(events.concat()))
        }
        HistoryQuery::GetLegs { from, id } => {
            read_lookup(plan_lookup(from, vec![id]), |events| HistoryAnswer::Legs(events.concat()))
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
        HistoryQuery::GetEventStamp { index, .. } => read_view(view, move |view| {
            let stamp = view.get_events(index, 1)?.first().map(|event| event.stamp);
            Ok(HistoryAnswer::Complete(Response::EventStamp(stamp)))
        }),
        HistoryQuery::GetStatement { account, period, cursor, limit } => {
            let reader = create_reader(account);
            read_response(view, move |view| {
                reader.read_statement(view, period, cursor, limit as usize)
            })
        }
        HistoryQuery::GetAnchoredStatement { account, period, cursor, limit } => {
            let reader = AccountReader::new(ledger, config, account);
            read_response(view, move |view| {
                read_anchored_statement(reader, view, period, cursor, limit as usize)
            })
        }
        HistoryQuery::GetStatementBefore { account, period, cursor, limit } => {
            let reader = create_reader(account);
            read_response(view, move |view| {
                reader.read_statement_before(view, period, cursor, limit as usize)
            })
        }
        HistoryQuery::GetBalanceBefore { account, unix_ms } => {
            let reader = create_reader(account);
            read_response(view, move |view| reader.read_balance_before(view, unix_ms))
        }
        HistoryQuery::CountEventsBefore { unix_ms } => {
            let clock = ShardClock::new(ledger);
            read_response(view, move |view| {
                clock.count_events_before(view, unix_ms).map(Response::EventCount)
            })
        }
        HistoryQuery::GetFeedHead { .. } => read_response(view, |view| {
            let last = view.get_events(view.get_event_count().saturating_sub(1), 1)?;
            Ok(Response::FeedHead(last.first().map(FeedHead::after_event).unwrap_or_default()))
        }),
        HistoryQuery::GetAccountPage { .. } => unreachable!("it is answered from memory"),
    }
}

fn read_response(
    view: HistoryView,
    read: impl Fn(&HistoryView) -> Result<Response, StorageError> + Send + 'static,
) -> HistoryRead<HistoryAnswer> {
    read_view(view, move |view| read(view).map(HistoryAnswer::Complete))
}

fn read_lookup(
    lookup: IdLookup,
    to_answer: fn(Vec<Vec<Event>>) -> HistoryAnswer,
) -> HistoryRead<HistoryAnswer> {
    Box::new(move |archive| {
        archive.into_iter().fold(lookup.clone(), IdLookup::with_archive).find_all().map(to_answer)
    })
}
