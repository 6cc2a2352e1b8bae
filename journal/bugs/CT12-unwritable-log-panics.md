# An unwritable log ended a command with a panic

- **Found by:** a model.
- **Showed as:** With standard error on a full disk or a closed pipe, `payroll run` paid and exited with 101, and the relay stopped at its first warning.
- **Cause:** `eprintln!` panics if its write fails.
- **Fix:** `main.rs` replaces the macro for the whole crate with one that ignores the failure, so no later call can bring the panic back.
- **Cost:** The message is lost.
- **Test:** `relay::an_unwritable_log_ends_no_delivery_and_changes_no_exit_code`.
