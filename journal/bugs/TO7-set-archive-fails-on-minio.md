# `set-archive` fails on MinIO without a fault (open)

- **Found by:** a model tester, on real nodes with MinIO.
- **Trigger:** Move an idle archive through seven prefixes of one bucket, copying its marker first, and repeat each `set-archive` six times. In the control, the stores are directories.
- **Showed as:** The command prints `refused:` with "Connection reset by peer", before or after the switch, and can advise `--old-store-lost` for an intact store. None of 20 commands failed with up to two earlier moves, and about a third with three to five. Under load, one move failed 12 times in a row. `repair-archive --all` fails likewise.
- **Promise:** An archive move can be repeated, and only an unsafe command prints `refused:`.
- **Cause:** `MoveRecords::write_moves` creates the record of every move again, so each existing one is a PUT with `If-None-Match` that gets 412. MinIO then closes the connection without `Connection: close`, and the next PUT may already be using it. `object_store` does not retry a conditional PUT after a reset, and neither does `Backend::put_object` in `crates/archive/src/blocking.rs`.
- **Fix to try:** Retry there. A retry can meet its own first attempt, so check that every caller of `create` handles `AlreadyExists` for its own contents. Listing the records first would only make the failure rarer, since other writes get 412 too. No fix has been attempted.
- **Test:** `known_issue_a_conditional_write_is_not_retried_after_a_connection_reset`, against a mock server.
