# Payroll: what the ledger records about a batch

## Problem

[Row ids](payroll-ids.md) make an exact rerun safe. But `2027-1` for `2027-01`, or `e-1` for `E-1`, gives new ids and pays
again, and last month's name pays nobody and reports success. A check in the client alone is not enough, because two runs
can pass it together. So a debit needs a second unique key, (batch, payee), while the row ids of 0.1.0 must stay.

## Where the claims live

These were compared by argument. Only the last was built.

| Option | Cost |
|---|---|
| The transfer id is the hash of batch and payee | Free and atomic, but it changes the ids, and a row whose payee is edited is paid again |
| A second history record per debit, whose id is that hash | No ledger state. But it doubles a payroll's history and its entries in the index of unordered ids, which grows for ever, and every reader of events sees a new kind. |
| Reserve all payees first, then send plain transfers | The transfer path is untouched, but a claim outlives a rejected or abandoned row, and needs the row's id beside it: 24 bytes per payee |
| A set of payees per batch, for ever | Grows with every payee of every month |
| **A compressed bitmap per batch, which expires** | Chosen |

Account ids are dense, so a Roaring bitmap takes one bit per payee when most accounts are paid, and about two bytes when few
are. An entry carries one update per batch: the count, the total and the new claims. It is a new variant of the account
updates, so other entries do not grow. A transfer's batch is a tag on its open request, not a field of the transfer. Plain
transfers test one empty map.

The claim is taken where the debit is decided, not where the request arrives. A row can wait several blocks for its
destination, and may then be refused.

## Expiry

Claims are dropped 7 days after the batch's last use. Dropping them at completion was the first plan, but a corrected file
usually comes right after a run, and the claims are what names its bad lines.

Expiry must fail safe, also when a leader's clock jumps. The record keeps the number of payments, and a batch without all
its claims pays nobody. A client that finds that many of its rows paid knows every payee, and sends them back. Adopting a
batch of 0.1.0 is the same step, with a count that starts at zero.

The refusal of a claimed payee is not recorded, like `id_conflict`. Otherwise the override would also need new ids.

## Batches of 0.1.0

An id shows nothing of its batch, so there are three probes: the file's ids under the exact name; 16 of them under likely
spellings of the name; and the payer's statement, for version 8 debits before its first recorded batch.

The statement is what catches retyped references. It cannot tell batches apart, and refusing every other debit of that day would
stop an unfinished run from being resumed after another batch. So a pending payee is refused only if it got more such debits
than the least-paid of the batch's known payees. A trial with the real 0.1.0 binary showed the hole in that: a second batch that
paid only the known payees hid a retyped row. The same comparison is now also made for debits of the row's exact amount.

## Cost

Seconds for 1 million rows on 3 nodes and 64 shards, alternating with 0.1.0, each on a fresh cluster. The 32-core machine had a
load average of 34 to 54 from other work, so differences of a second are noise. No run was on an idle machine.

| Version | First `run` | `run` again |
|---|---|---|
| 0.1.0 | 4.2, 2.5, 3.7 | 3.2, 2.6, 3.4 |
| With batches | 3.4, 4.7, 5.5 | 3.4, 3.2, 3.3 |
| 0.1.0 | 3.1, 3.6, 4.7, 4.0 | 3.3, 4.2, 3.9, 3.3 |
| Also four lookups at a time, and repeated payees found by sorting | 4.6, 4.4, 4.8, 2.6 | 2.7, 2.9, 2.6, 1.7 |

The two changes were not timed apart. Before them the client used about 0.7 s more CPU than 0.1.0, spread over the new checks of
each row, the digest and the table of payees. A third of its profile was the kernel clearing fresh pages.

Plain transfers in the ledger's `throughput` example took 268, 329 and 276 ns to build before the change, and 293, 269 and 314 ns
after it. Their entries have the same 18.6 bytes per record.

Removing the check against the claims of the entry being built fails two of the ledger's tests, one of them the failover test.

## Left open

- Content that differed in one row, under a new name, was another payout. [Comparing rows](payroll-repeats.md) replaced that.
- An unrecorded batch is not found if it is over a day old and its name or all its references were changed beyond the probes.
- A shard that is recovered from an old replica gets its lost debits back without their claims. Rerunning the file restores them.

## Details as of `6731f75a`

### What the shard keeps

| Of a batch | Size | Kept |
|---|---|---|
| Its record, with a name of up to 1,024 bytes | About 600 bytes | For ever |
| A draft | Its text, and about 8 bytes per row | A day after its last change, or 7 days after its run |
| The payments of a run | About 22 bytes per row | Until it ends |
| Payees and amounts, for comparisons | About 4 bytes per row | A day after its last activity |
| The set of paid payees | From 1 bit per payee | 7 days. After that, a file can add rows only if it also lists all the paid ones |

Every replica holds these in memory. A payer may take 128 bytes for each minor unit that it holds or has paid through batches, or 8 MiB while the shard's batches take under 128 MiB.
The most is 256 MiB, and half of what the others leave of 1 GiB; 256 KiB is always available. Beyond that, a request gets 400 and `run` exits with 2, or with 4 once it has recorded the batch.

### After a recovery

A recovery, a restore or the resumption of copied files may lose rejections and cancels. So it **cancels the shard's scheduled and paying payrolls**,
with the `reason` `recovery`, even if nothing was lost, and the shard refuses every pending row until an admin releases it. `GET` then looks up every row of a draft, so its counts include
the restored debits. That took 8 s for 2 million rows on a busy machine. For a file, only `payroll status` does. A payroll whose commit was lost is a `draft` again, or unknown, although rows of it may be paid.

1. Resend the confirmed payments.
2. Cancel each pending row that must stay unpaid: `bursa cancel @acme ID --as-payer`, with its id from `--results` or `GET /rows`.
3. Run `bursa cluster release-payroll`, which lists the cancelled payrolls for 7 days. Nothing else notifies their payers. A payer that has done steps 1 and 2 may pass `--pay-pending` instead.
4. Run each file of that time again, or upload and commit its draft again.

A restored or resent debit blocks its payee for every batch of the payer, until its own batch is run again or for 7 days. A run claims its debits even if it is then refused, so run each
batch, and then repeat the refused ones. Such a payer's commands look up all 16 ids of each unpaid row, and up to 4,096 in a small file, since 0.3.0 had no limit.
