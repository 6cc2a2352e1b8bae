# TL3: the cancel of a later source neither found nor stopped its transaction

- **Found by** a model tester.
- **Symptom.** `bursa cancel --as-payer` exited with 0 for a source that had paid, and a delayed transaction was paid from a source that had cancelled its id.
- **Cause.** The id was looked up only under the first payer.
- **Fix.** A transaction [looks its id up under every payer](../request-digests.md), and so does the resend that completes it after a recovery. The cancel of a later payer stores nothing and fails with
  `NotFirstPayer`, which is exit code 1 or status 409, also with `--as-payer`.
- **Cost.** A new error variant. Until cluster version 9 the shard sends its text as an invalid request, which is exit code 2 or status 400.
- **Tests.** `a_cancel_by_a_later_payer_stops_the_transaction_or_names_its_first_payer`, `the_cancel_of_a_source_that_has_paid_names_the_first_payer_in_every_version` and
  `transactions_and_captures_survive_the_archive_a_restore_and_a_resend`.
