# VP6: clients of 0.4.0 cannot decode the responses of cluster version 9

- **Found by:** a model tester, with a 0.4.0 executable against a finalized cluster (promise UPG1).
- **Symptom:** After one split, `events`, `statement`, `trace` and `export` of 0.4.0 failed for good, and its relay
  stalled without exiting.
- **Cause:** New response values were gated only on the cluster version, which says nothing about clients:
  `Details::request_digest`, `RecordKind::IdReserved`, `SweepBlocker::AccountLimited`, `CancelCause::TokenRevoked` and
  `RequestError::NotFirstPayer`. `Response::IdOwner` answers only a new operation, and no node sends
  `UnknownReason::Refused`.
- **Fix:** A client names its version in the upgrade request, and the session applies `Response::downgrade_to` to each
  reply. Large replies used to bypass `complete_frame`, and now pass it too.
- **Options:**
  - Refusing old clients after finalization is simpler, but breaks UPG1.
  - Omitting `IdReserved` events breaks the old feed and export, which count the events of a page. The checksum covers
    neither the kind nor the details, so a substitute kind keeps every cursor.
  - A `Repayment` of 0 would report a recovery that never happened. `Rejected(IdConflict)` is what a request of that
    account with that id gets. It must lose `first_payer`, or it would reject a paid transaction.
  - `TokenRevoked` becomes `Request`. After `Interrupted`, the old `payroll run` would start another run by itself.
- **Cost:** One header per connection, and one pass over each page for an old client. Old clients see the three
  substitutes in docs/operating.md, Upgrade. A consumer of the old relay that matches events by `id` alone, without the
  payer, sees a `rejected` event with the id of a paid transaction.
- **Tests:** `downgrade::tests` in `bursa-protocol`, `node::a_client_without_a_version_header_gets_the_events_of_version_8`,
  and `assert_old_client_reads_new_records` in the rolling upgrade test.
