# A name outside the constraints of a CA locked out nodes (CT16) or clients (CT17)

- **Found by:** a model.
- **Showed as:** `set-tls-names` exited with 0. Then no node could start, or Python and Node.js could not connect. `add-node` could do the same to one node.
- **Cause:** Only `rotate-ca` verified what it had issued.
- **Fix:** One function signs and verifies every certificate, and `add-node` calls it before it changes the map. `set-tls-names` also refuses to drop a name that `client.toml` uses. See [certificate checks](../certificate-checks.md).
- **Cost:** `set-tls-names` is refused while the chain is expired or lacks its root.
- **Test:** `a_name_outside_the_constraints_is_refused_and_changes_nothing` and `a_name_outside_any_constraints_is_refused_but_does_not_lock_out_the_operator`.
