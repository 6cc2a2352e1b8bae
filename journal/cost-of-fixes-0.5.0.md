# The cost of the fixes of 0.5.0 for batch transfers

Request digests, later payers and the shard clock add work to the entry builder, so a batch payday was compared with the release.

`bursa bench workloads/payday.toml --scale 8` offered 1.2 million transfers per second on an otherwise idle machine with 32 cores. The commits alternated. Every run sustained the rate without a violation.

| Commit | Credited per node CPU second | Stolen CPU seconds |
|---|---|---|
| `defd1aad` (0.4.0) | 294,119; 266,154; 285,103 | 4; 43; 16 |
| `e1be0806` | 298,235; 290,709; 304,697 | 32; 50; 0.3 |

These runs show no loss, and are too few to show a gain. Transactions were not timed. The interactive payday has [its own runs](full-machine.md).
