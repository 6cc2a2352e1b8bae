# VZ2: while the shard's clock stands still, a resumed retry is refused because of an earlier batch

- **Found by:** a model tester of payroll, on real nodes.
- **Showed as:** A node ran an hour ahead, and was restarted with the correct time. The resumption of an interrupted `--retry-rejected` named an earlier batch, and asked for
  `--allow-same-content`. The documentation said that only later batches are compared.
- **Cause:** All files had the same `stored_unix_ms`, which counts as later. That is a cost of [VP1](VP1-reopening-hides-later-batch-from-retry.md): counting only strictly later files would pay twice.
- **Fix:** `docs/payroll.md` describes it. The behavior is unchanged, so there is no new test.
