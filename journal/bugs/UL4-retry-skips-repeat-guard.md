# UL4: `--retry-rejected` skipped the repeat guard

**Found by** a model tester of the clients. The other three cases were found by reading the code.

**Symptom.** A batch was rejected, and its corrected file was paid under a second name. That file was then run under the first name, without
and with `--retry-rejected`, which paid all 20 payees again.

**Cause.** A recorded digest exempts a run from the comparison, as a resumption. But it covers rows that were never compared:

| Case | Fix |
|---|---|
| A retried row was rejected when its file was recorded, or another batch has paid it since | A run that retries a row is always compared |
| The rejected rows of a recorded file get new references, which the digest ignores | A new file with rejected or conflicting rows is recorded under a derived digest, which no run resumes |
| Another batch opens between a retry's comparison and its opening | The shard enforces every `compared_revision` that a client sends |
| A file's rows had expired, and another file made its batch recent again | Only the batch's current file, or one with stored rows, is resumed |

**Options.** Skipping an opening without pending rows misses a file with a late joiner. Comparing the rejected rows too would refuse that joiner
for rows that the run does not pay. A digest per set of rejected rows would store a large file again at each retry. Removing the exemption would
break the resumption of a batch that was started with `--allow-same-content`.

**Risks.** The fix only adds comparisons, so it pays nothing more, but it could refuse a resumption. The likeliest is one of an overridden batch that has a
rejected row by then, which is tested. A concurrent run of the same file now repeats its opening once.

**Cost.** No stored format or message changes. A retry needs `--allow-same-content` again if its rows repeat another batch, and so does the resumption
of a file with a derived digest. `payroll show` prints that digest, and such a file's rows can be stored twice.

**Test.** `crates/cli/tests/retried_rows/mod.rs`, and `an_expired_file_is_compared_again_although_its_batch_is_recent` in `crates/ledger/tests/ledger/payroll.rs`.
