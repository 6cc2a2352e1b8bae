# A token creation landed after `token revoke` had found no such token

**Found by** a model tester of payments, beside N77.

**How it showed.** A delayed `token create` added its token after the revocation had exited with 1.

**Cause.** An update of the map names the version that it follows, but a revocation that found nothing committed no new version. A repetition after a
lost response could also add a token that had been revoked meanwhile, or revoke a newer token of the same name.

**Fix.** `update_map` always advances the version. Repetitions compare digests and not names. The HTTP routes take `map_version`, which Python sends.

**Options.** Advancing it only for a revocation would leave the same race in every other update of the map.

**Cost.** A command that changes nothing still commits a map. Python reads the tokens before it writes one.

**Test.** `a_delayed_token_creation_cannot_follow_a_revocation_that_found_no_token` in `crates/client/tests/failover.rs`.
