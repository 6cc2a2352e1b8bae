//! Checks that no request is accepted outside its token's scope, or after its revocation.
//!
//! Such a request is not recorded as a send either, so a debit for it has no cause.

use std::collections::HashMap;

use super::{Report, require};
use crate::record::{Call, Record};

pub fn check_tokens(record: &Record, report: &mut Report) {
    let revocations: HashMap<_, _> = (record.operations.iter())
        .filter_map(|operation| match operation.call {
            Call::RevokeToken { token } => Some((token, operation)),
            _ => None,
        })
        .collect();
    for operation in &record.operations {
        if let Call::UseToken { token, is_in_scope, is_accepted: true, .. } = operation.call {
            require!(report, Scopes, is_in_scope, "accepted out of scope: {operation:?}");
            let revocation = revocations.get(&token).filter(|r| r.end < operation.start);
            require!(
                report,
                Revocation,
                revocation.is_none(),
                "{operation:?} after {revocation:?}"
            );
        }
    }
}
