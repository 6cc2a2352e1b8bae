//! Events, statements, blocks and past states.

use super::RequestCost;
use crate::*;

define_operations! {
    ledger {
        /// Answered with the sealed blocks from `first_height` that are still retained. With
        /// `u64::MAX` it is the empty read with which every client finds a leader.
        GetBlocks { first_height: u64 } = 12 {
            is_write: false,
            response: Vec<BlockSummary> = Response::Blocks(blocks) => blocks,
            authorize: |token| match *first_height {
                u64::MAX => Ok(()),
                _ => token.require_whole_cluster(Scope::Read),
            },
            cost: match *first_height {
                u64::MAX => RequestCost::for_item(),
                _ => RequestCost::for_page(4096, 48),
            },
        }
    }

    history {
        /// No events means caught up.
        GetEvents { first_index: u64, limit: u32 } = 24 {
            is_write: false,
            response: Vec<Event> = Response::Events(events) => events,
            authorize: |token| token.require_whole_cluster(Scope::Read),
            cost: RequestCost::for_page(*limit, size_of::<Event>()),
        }

        /// The first events of `period` that follow `cursor`.
        GetStatement {
            account: AccountId,
            period: Period,
            cursor: Option<StatementCursor>,
            limit: u32,
        } = 25 {
            is_write: false,
            response: Option<StatementPage> = Response::Statement(page) => page,
            authorize: |token| token.require_account(Scope::Read, *account),
            cost: RequestCost::for_page(*limit, size_of::<Event>()),
        }

        /// The last events of `period` that precede `cursor`. The page's `next_cursor` is where
        /// those events end.
        GetStatementBefore {
            account: AccountId,
            period: Period,
            cursor: Option<StatementCursor>,
            limit: u32,
        } = 26 {
            is_write: false,
            response: Option<StatementPage> = Response::Statement(page) => page,
            authorize: |token| token.require_account(Scope::Read, *account),
            cost: RequestCost::for_page(*limit, size_of::<Event>()),
        }

        /// Like `GetStatement`, with the stamps that verify a cursor.
        GetAnchoredStatement {
            account: AccountId,
            period: Period,
            cursor: Option<StatementCursor>,
            limit: u32,
        } = 33 {
            is_write: false,
            response: AnchoredStatement = Response::AnchoredStatement(statement) => *statement,
            authorize: |token| token.require_account(Scope::Read, *account),
            cost: RequestCost::for_page(*limit, size_of::<Event>()),
        }

        /// Verifies a statement cursor of version 0.2.0, since cursors do not expire.
        GetEventChecksum { index: u64 } = 27 {
            is_write: false,
            response: Option<EventChecksum> = Response::EventChecksum(checksum) => checksum,
            authorize: |token| token.require_whole_cluster(Scope::Read),
            cost: RequestCost::for_page(1, 0),
        }

        /// Any reader of `account` may ask, since the answer does not reveal the event, which may be
        /// another account's.
        GetEventStamp { account: AccountId, index: u64 } = 28 {
            is_write: false,
            response: Option<Stamp> = Response::EventStamp(stamp) => stamp,
            authorize: |token| token.require_account(Scope::Read, *account),
            cost: RequestCost::for_page(1, 0),
        }

        GetBalanceBefore { account: AccountId, unix_ms: u64 } = 29 {
            is_write: false,
            response: Option<PastState<Amount>> = Response::PastBalance(state) => state,
            authorize: |token| token.require_account(Scope::Read, *account),
            cost: RequestCost::for_page(1, 0),
        }

        CountEventsBefore { unix_ms: u64 } = 30 {
            is_write: false,
            response: PastState<u64> = Response::EventCount(state) => state,
            authorize: |token| token.require_whole_cluster(Scope::Read),
            cost: RequestCost::for_page(1, 0),
        }

        /// Answered once the event count is not `known_event_count`, or after `wait_ms`.
        GetFeedHead { known_event_count: u64, wait_ms: u32 } = 32 {
            is_write: false,
            response: FeedHead = Response::FeedHead(head) => head,
            authorize: |token| token.require_whole_cluster(Scope::Read),
            cost: RequestCost::for_page(1, 0),
        }
    }
}
