# N17: the gateway's abandoned copy of an unfreeze undid a later freeze

**Found by** three model testers, of the core, the record and the code.

**How it showed.** During a partition of 4 s, an unfreeze and then a freeze got 200. TCP delivered the first copy of the unfreeze afterwards, and the account paid.

**Cause.** `SetFrozen` had no id and no precondition, and the client resends it.

**Fix.** Each account has a `freeze_version`. The client reads it, and the write takes effect only at that version. Every accepted request advances it, also
one that leaves the flag alone: otherwise a confirmed freeze of a frozen account would not supersede an unfreeze that had timed out. The client
reads again after a conflict, unless an attempt is in doubt, so one call never takes effect twice. `CloseAccount` has the same precondition,
since a delayed copy with an admin's permission would sweep past a later freeze. The version advances by an update of its own, so replaying old
entries from different snapshots gives the same state.

| Write in the binary protocol | HTTP routes | Id or precondition |
|---|---|---|
| `Transfer`, `DetailedTransfer` | Transfers, refunds, splits, mint, burn, fee collection | Payer and transfer id |
| `Hold` | Creation, capture and void of holds | Payer and hold id |
| `Cancel` | Cancel | Payer and transfer id |
| `CreateAccounts` | Creation of accounts | `external_id` |
| `SetFrozen`, `CloseAccount` | Freeze, unfreeze, close | `freeze_version` |
| `Payroll` | None | Rows have transfer ids, an opening names the record's version (N77), and a completion names the content |
| `UpdateClusterMap` | Creation and revocation of tokens | The map's version |
| Recovery of a shard | None | The end of the replica's log |
| `StoreChunk` of a payroll | None | The file's digest and the index. A stored chunk is never replaced. |
| `RestoreClaims` of a payroll | None | It only adds payees, and completes the claims only at the batch's number of payments |
| Backups, retained histories | None | Their ids |
| `ProbeArchive` | None | It writes objects that its nonce names, and constant ones. Only the map selects a store. |

**Options.** A fence by term needs no stored state, but after each election a resend could not tell whether it had been applied and overwritten. A stored
id stops duplicates, but not the first arrival of a request that timed out. Resetting the socket only narrows the race.

**Cost.** A freeze or a close takes one more commit, for the read. The state has 16 bytes per account that was ever frozen, in ledger snapshot format 5.
WAL entries have the new update `AdvanceFreezeVersion`.

**Test.** `a_delayed_unfreeze_does_not_undo_a_later_freeze` and `a_delayed_close_request_does_not_sweep_past_a_later_freeze` in the ledger's tests, and
`an_unfreeze_keeps_its_version_once_an_attempt_is_in_doubt` in the client's. The simulator delays copies of all requests, and finds
`PlantedBug::FreezeVersionIgnored`.

**A mistake in the simulator.** At first a delayed copy was an ordinary request, which the load could copy again (60%) and resend after a failure (80%).
A refused close then had 1.4 successors on average, and a run of 3,000 seeds took over 100 GB. A copy is now neither copied nor resent.

**A bug that the fix caused.** `Ledger::predict_end` counted `AdvanceFreezeVersion` as an event, so a replica with an unapplied freeze overstated the end of
its log to `recover-shard`, and the recovery took itself to have omitted events. The simulator found it in 7 of the seeds 8800000 to 8801999. The match is now
exhaustive, and the ledger's tests compare the prediction with every entry that they apply.
