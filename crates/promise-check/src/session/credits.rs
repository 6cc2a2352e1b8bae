//! Reads a payment again at once after `credited`, which is when a stale `saved` is most likely.

use serde::Deserialize;

use super::Session;
use crate::http::ApiRequest;
use crate::record::{Call, Outcome, TransferKey};

/// The reads of a reply's further payments would come too late to find anything.
const MAX_CONFIRMED_COUNT: usize = 2;

#[derive(Deserialize)]
struct Trace {
    result: Outcome,
    stage: String,
}

impl Session<'_> {
    /// Looks up and traces the cross-shard credits that the writes from `first_index` on report.
    pub(super) fn confirm_credits(&mut self, first_index: usize) {
        let calls = self.operations[first_index..].iter().map(|operation| &operation.call);
        let outcomes =
            calls.filter(|call| !matches!(call, Call::Lookup { .. })).filter_map(Call::get_outcome);
        let credits = outcomes.filter(
            |(_, outcome)| matches!(outcome, Outcome::Credited(it) if it.sequence.is_some()),
        );
        for (key, _) in Vec::from_iter(credits.take(MAX_CONFIRMED_COUNT)) {
            self.look_up_transfer(key);
            self.trace_transfer(key);
        }
    }

    /// Traces a saved payment until it is credited, at most `count_max` times, and looks it up.
    pub fn follow_transfer(&mut self, key: TransferKey, count_max: usize) {
        let mut outcomes = (0..count_max).map(|_| self.trace_transfer(key));
        outcomes.find(|outcome| !matches!(outcome, Some(Outcome::Saved(_))));
        self.look_up_transfer(key);
    }

    /// Records the trace as a lookup, whose outcome is `credited` exactly if its stage is.
    fn trace_transfer(&mut self, key: TransferKey) -> Option<Outcome> {
        let start = self.get_time();
        let path = format!("/v1/accounts/{}/transfers/{}/trace", key.account, key.id);
        let trace = self.request_optional::<Trace>(ApiRequest::new(&path, None))?;
        let outcome = trace.map(|Trace { result, stage }| match result.acceptance() {
            Some(acceptance) if stage == "credited" => Outcome::Credited(acceptance),
            Some(acceptance) => Outcome::Saved(acceptance),
            None => result,
        });
        self.record_calls(start, [Call::Lookup { key, outcome }]);
        outcome
    }
}
