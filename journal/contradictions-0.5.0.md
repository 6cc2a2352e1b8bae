# The 18 contradictions between the documents of 0.4.0

A model listed them by comparing the documents. Where the promise is right and the code falls short, the promise stays and the gap is an open bug.

| No. | Subject | Settled by |
|---|---|---|
| 1 | A dead or congested shard affects only its transfers | The promise stays. EX14, EX15, EX17 and EX24 are fixed. **Open:** payrolls with an external id on a dead shard, delays near peak load, and a recovered shard's wait for every peer. |
| 2 | Eight accounts take a shard's holds or payroll memory | The code: both are now also limited per token. |
| 3 | An old disk gives no wrong answer | The changelog overstated the guarantee, and now links its limits. LS13 to LS15 removed three of them. |
| 4 | One duplicated disk, against a running clone | The promise stays. **Open,** in the README. |
| 5 | A recovery undoes no revocation | The code: a revocation survives a reboot (LS16). The changelog now has the guarantee's condition, since what no node knows cannot return. |
| 6 | The sum is the supply, or also `recovery_adjustment` | Both hold: the adjustment is 0 unless a recovery left debts, which lies outside the fault model. P3 now says so. |
| 7 | An export is consistent, yet a credit can precede its debit | **Open in part.** An export's sums are exact at any time, but it cuts each shard by its own clock. Shard times now differ by seconds at most. |
| 8 | References are exact, yet CSV adds apostrophes | Both hold: the apostrophe is an escape, which Bursa's readers remove. The promise links it. |
| 9 | Damage with an intact copy is repaired | The promise stays. LS23 to LS25 are fixed. **Open:** logs that all lack their last term. |
| 10 | `ApiError` changed nothing | The code: a refusal after a possible effect is now unknown (AN8, PY7). The two exceptions, which move no money, stand in one place. |
| 11 | `cluster` commands need a token | Four need a key instead, which the sentence now says. |
| 12 | `remove-node` and retained histories | The reference was right. |
| 13 | `held` | It includes payroll reservations, as the reference now says. |
| 14 | Reasons and page limits | The overview now lists all. |
| 15 | The `mint` scope | The overview now lists all. None of it names an account. |
| 16 | `disk_full` | The reference was right. The guarantee and the alert now agree with it. |
| 17 | Kubernetes gates on `/readyz` | **Open,** in the known issues. A probe of `healthy` would take every pod out of the service when one fails. |
| 18 | Winners pay their whole `max_fee` | The code: AN3 and AN4. |
