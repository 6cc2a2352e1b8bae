//! The part of a statement or of a past balance that runs off the core thread.

use std::ops::Range;

use bursa_ledger::Ledger;
use bursa_protocol::{
    AccountId, Amount, AnchoredStatement, Event, LedgerConfig, PastState, Period, Posting,
    RequestError, Response, ShardId, Stamp, StatementCursor, StatementPage, get_shard,
};
use bursa_storage::{EndBalances, HistoryView, StorageError};

/// The client resends, and the search for a balance continues where it has stopped.
const UNFINISHED: Response = Response::Failed(RequestError::Overloaded);

/// What a job needs of the ledger, as of the view that it reads.
#[derive(Clone, Copy)]
pub struct AccountReader {
    account: AccountId,
    shard: ShardId,
    balances: EndBalances,
    clock: ShardClock,
}

/// The time of the last applied entry. No later entry has an earlier one.
#[derive(Clone, Copy)]
pub struct ShardClock(u64);

impl ShardClock {
    pub fn new(ledger: &Ledger) -> Self {
        Self(ledger.get_stamp().unix_ms)
    }

    pub fn count_events_before(
        self,
        view: &HistoryView,
        unix_ms: u64,
    ) -> Result<PastState<u64>, StorageError> {
        Ok(match unix_ms <= self.0 {
            true => PastState::Final(view.count_events_before(unix_ms)?),
            false => PastState::NotReached { clock_unix_ms: self.0 },
        })
    }

    /// Returns the indexes of the events that `view` has in `period`.
    fn find_indexes(self, view: &HistoryView, period: Period) -> Result<Range<u64>, StorageError> {
        let find_index = |unix_ms: Option<u64>, open_index| {
            let count = unix_ms.map(|unix_ms| self.count_events_before(view, unix_ms));
            count.transpose().map(|count| match count {
                None => open_index,
                Some(PastState::Final(index)) => index,
                Some(PastState::NotReached { .. }) => view.get_event_count(),
            })
        };
        Ok(find_index(period.from_unix_ms, 0)?
            ..find_index(period.to_unix_ms, view.get_event_count())?)
    }
}

/// `reader` is absent for an unknown account. A recovery may have removed it, so the client still
/// verifies `cursor`.
pub fn read_anchored_statement(
    reader: Option<AccountReader>,
    view: &HistoryView,
    period: Period,
    cursor: Option<StatementCursor>,
    limit: usize,
) -> Result<Response, StorageError> {
    let start_index = cursor.map_or(0, |cursor| cursor.event_index);
    let start_stamp = read_previous_stamp(view, start_index)?;
    let page = match reader.filter(|_| start_index <= view.get_event_count()) {
        None => None,
        Some(reader) => match reader.read_statement(view, period, cursor, limit)? {
            Response::Statement(page) => page,
            unfinished => return Ok(unfinished),
        },
    };
    let end_index = page.as_ref().map_or(0, |page| page.next_cursor.event_index);
    let end_stamp = match page.as_ref().and_then(|page| page.events.last()) {
        Some(last) if last.index + 1 == end_index => Some(last.stamp),
        _ if end_index == start_index => start_stamp,
        _ => read_previous_stamp(view, end_index)?,
    };
    Ok(Response::AnchoredStatement(Box::new(AnchoredStatement { start_stamp, page, end_stamp })))
}

fn read_previous_stamp(
    view: &HistoryView,
    event_index: u64,
) -> Result<Option<Stamp>, StorageError> {
    let Some(previous_index) = event_index.checked_sub(1) else { return Ok(None) };
    Ok(view.get_events(previous_index, 1)?.first().map(|event| event.stamp))
}

impl AccountReader {
    /// Returns `None` if `account` does not exist.
    pub fn new(ledger: &Ledger, config: &LedgerConfig, account: AccountId) -> Option<Self> {
        let balances = EndBalances {
            genesis: config.get_genesis_balance(account),
            current: ledger.get_account(account)?.balance,
        };
        let shard = get_shard(account, config.shard_count);
        Some(Self { account, shard, balances, clock: ShardClock::new(ledger) })
    }

    pub fn read_balance_before(
        &self,
        view: &HistoryView,
        unix_ms: u64,
    ) -> Result<Response, StorageError> {
        let balance = match self.clock.count_events_before(view, unix_ms)? {
            PastState::Final(index) => {
                self.find_position(view, index)?.map(|position| PastState::Final(position.balance))
            }
            PastState::NotReached { clock_unix_ms } => {
                Some(PastState::NotReached { clock_unix_ms })
            }
        };
        Ok(balance.map_or(UNFINISHED, |balance| Response::PastBalance(Some(balance))))
    }

    pub fn read_statement(
        &self,
        view: &HistoryView,
        period: Period,
        cursor: Option<StatementCursor>,
        limit: usize,
    ) -> Result<Response, StorageError> {
        let indexes = self.clock.find_indexes(view, period)?;
        let start = match cursor.filter(|cursor| cursor.event_index >= indexes.start) {
            None => self.find_position(view, indexes.start)?,
            cursor => cursor,
        };
        let Some(start) = start else { return Ok(UNFINISHED) };
        let (events, may_have_more) =
            view.get_account_page(self.account, start.event_index..indexes.end, limit)?;
        let balance = self.fold_postings(&events, start.balance, Posting::apply_to);
        let event_index = match events.last() {
            Some(last) if may_have_more => last.index + 1,
            _ => indexes.end.max(start.event_index),
        };
        let next_cursor = StatementCursor { event_index, balance };
        let page = StatementPage { opening_balance: start.balance, events, next_cursor };
        Ok(Response::Statement(Some(page)))
    }

    pub fn read_statement_before(
        &self,
        view: &HistoryView,
        period: Period,
        cursor: Option<StatementCursor>,
        limit: usize,
    ) -> Result<Response, StorageError> {
        let indexes = self.clock.find_indexes(view, period)?;
        let end = match cursor.filter(|cursor| cursor.event_index <= indexes.end) {
            None => self.find_position(view, indexes.end)?,
            cursor => cursor,
        };
        let Some(end) = end else { return Ok(UNFINISHED) };
        let (events, _) =
            view.get_last_account_page(self.account, indexes.start..end.event_index, limit)?;
        let opening_balance = self.fold_postings(&events, end.balance, Posting::revert_from);
        Ok(Response::Statement(Some(StatementPage { opening_balance, events, next_cursor: end })))
    }

    /// Returns `None` if the search is unfinished.
    fn find_position(
        &self,
        view: &HistoryView,
        event_index: u64,
    ) -> Result<Option<StatementCursor>, StorageError> {
        let balance = view.find_balance(self.account, event_index, self.balances)?;
        Ok(balance.map(|balance| StatementCursor { event_index, balance }))
    }

    fn fold_postings(
        &self,
        events: &[Event],
        balance: Amount,
        change_balance: fn(&Posting, Amount) -> Amount,
    ) -> Amount {
        let get_postings =
            |event: &Event| event.record.get_account_postings(self.shard, self.account);
        let postings = events.iter().flat_map(get_postings);
        postings.fold(balance, |balance, posting| change_balance(&posting, balance))
    }
}
