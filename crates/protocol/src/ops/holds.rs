//! Creating, ending and reading holds.

use super::RequestCost;
use crate::*;

define_operations! {
    ledger {
        /// Like `Transfer`, but each row does `action` to a hold.
        Hold {
            action: HoldAction,
            #[serde(with = "column_list")]
            rows: Vec<Transfer>,
            wait: Wait,
        } = 19 {
            is_write: true,
            response: TransferUpdates = Response::Transfers(updates) => updates,
            authorize: |token| {
                token.require_scope(Scope::Transfer)?;
                token.require_accounts(rows.iter().map(|row| row.from))
            },
            cost: RequestCost::for_transfers(rows.len(), 0),
        }
    }

    history {
        GetHold { from: AccountId, id: TransferId } = 38 {
            is_write: false,
            response: Option<HoldStatus> = Response::HoldStatus(status) => status,
            authorize: |token| token.require_account(Scope::Read, *from),
            cost: RequestCost::for_page(1, 0),
        }

        /// Also for a reader of the hold's payee, which [`TokenInfo::filter_response`] checks.
        GetDetailedHold { from: AccountId, id: TransferId } = 65 {
            since: 8,
            is_write: false,
            response: Option<DetailedHold> = Response::DetailedHold { hold, .. } => hold.map(|it| *it),
            authorize: |token| token.require_scope(Scope::Read),
            cost: RequestCost::for_page(1, 0),
        }

        /// The open holds of the payer `from`, by ascending id from `first_id` on.
        ListHolds { from: AccountId, first_id: TransferId, limit: u32 } = 66 {
            since: 8,
            is_write: false,
            response: Vec<DetailedHold> = Response::Holds(holds) => holds,
            authorize: |token| token.require_account(Scope::Read, *from),
            cost: RequestCost::for_list(*limit as usize, 0, size_of::<DetailedHold>()),
        }
    }
}
