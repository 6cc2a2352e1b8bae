//! Checks that `bursa resend` pays every transfer that the old cluster had confirmed.
//!
//! The other checks see its attempts as sends with unknown outcomes, and so catch a second payment.

use super::history::History;
use super::{Report, require};
use crate::record::{Call, EventKind};

pub fn check_resend(history: &History, report: &mut Report) {
    for operation in &history.record.operations {
        let Call::Resend { transfers, exit_code } = &operation.call else { continue };
        require!(report, Resend, *exit_code == Some(0), "ended with exit code {exit_code:?}");
        for transfer in transfers {
            let decision = history.find_decision(transfer.key());
            let is_paid = decision.is_some_and(|decision| {
                let event = decision.event;
                (event.kind, event.to, event.amount)
                    == (EventKind::Debit, transfer.to, transfer.amount)
            });
            require!(report, Resend, is_paid, "{transfer:?} is unpaid: {decision:?}");
            let mut writes = history.get_writes(transfer.key()).iter();
            let late = writes.find(|w| w.start >= operation.end && w.call.is_first_acceptance());
            require!(report, Resend, late.is_none(), "paid only after the command, by {late:?}");
        }
    }
}
