# A resent refund got `unknown` with `timeout` after 0.19 s

- **Found by:** a model tester of the fee fixes, as a lead. Seen once, with no fault, 3 s after the cluster had started.
- **Showed as:** A refund with `max_fee` 30 waited for an auction, and was credited with a fee of 18. Meanwhile it was resent through another node with `max_fee` 0. The resend got `unknown` with `timeout`, 89 ms before the first request was answered.
- **Likely path, from the code and not reproduced:** The leader refuses the lower bid with `fee_too_low`. `Call::accept_first_result` in `crates/client-core/src/call.rs` reports a refusal as `unknown` with `timeout` at once if an earlier internal attempt of the call went unanswered. The node's other sources of `timeout` wait for its 10 s deadline or need an error, and a leader's own `unknown` is resent internally. An attempt counts as unanswered if the node's route to the shard's leader changes while it is in flight, which a concurrent request's redirect can cause. The logs do not record leaders or routes, so that trigger is unconfirmed.
- **Promises:** None is broken. `unknown` asserts nothing, the refund was paid once, and `retry_later` would wrongly have covered the unanswered attempt. The [Rust client's docs](../../docs/clients.md#rust) state the rule. Only the reason misleads, since no time limit had passed.
- **Not caused by the fixes of VC1 to VC5:** They change neither the client core nor the routing, and add no `unknown`. They keep a flooded pair charged in every block, which makes the refusal itself more frequent.
