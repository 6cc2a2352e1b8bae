# Tests paid with random ids that could collide with archived ones

- **Found by:** repeating the tests of the id index. One of 155 runs failed. The product behaves as [documented](../../docs/storage.md).
- **Showed as:** A payment stayed `unknown` while the archive was unmounted, although the leader had its id index.
- **Cause:** The index has 42 bits of an id's hash, and only the segment tells a collision from a resend. One test sends about 18,000 ids against 393,216 archived ones, which fails 0.16% of runs. The other sends 262,144 against a missing segment, which fails 0.8%. The failed run's id was not recorded, but 1 of 16 million further ids had the same result, where 1.4 are expected.
- **Wrong guess:** That the test sends too few ids for this, and that a paused or former leader was at fault.
- **Fix:** The ids and payers are one seeded sequence, and the hash has no key. The 2 million after the three segments were all credited with the archive unmounted. The tests in `history.rs` send 100 random ids while their archive is down, which by the same calculation fails under 0.01% of runs.
- **Cost:** None.
