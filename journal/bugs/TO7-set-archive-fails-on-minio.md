# `set-archive` fails on MinIO without a fault

- **Found by:** a model tester, on real nodes with MinIO.
- **Trigger:** Move an idle archive through seven prefixes of one bucket, copying its marker first, and repeat each `set-archive` six times. In the control, the stores are directories.
- **Showed as:** The command prints `refused:` with "Connection reset by peer", before or after the switch, and can advise `--old-store-lost` for an intact store. None of 20 commands failed with up to two earlier moves, and about a third with three to five. Under load, one move failed 12 times in a row. `repair-archive --all` fails likewise.
- **Promise:** An archive move can be repeated, and only an unsafe command prints `refused:`.
- **Cause, before the fix:** `MoveRecords::write_moves` creates the record of every move again, so each existing one is a PUT with `If-None-Match` that gets 412. MinIO then closes the connection without `Connection: close`, and the next PUT may already be using it. `object_store` does not retry a conditional PUT after a reset, and neither does `Backend::put_object` in `crates/archive/src/blocking.rs`.
- **Fix:** A conditional write is repeated up to four times after a broken connection. Every caller handles meeting its own first attempt: objects and move records compare their contents, and a restore takes the next reservation.
- **Cost:** Such a restore uses up two reservations.
- **Test:** `a_conditional_write_is_retried_after_a_connection_reset`, against a mock server.
