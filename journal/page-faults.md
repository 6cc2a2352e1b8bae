# Touching memory before it is needed

At 3 million transfers/s a fresh cluster credited nothing in its first second (payday-rate.md).

A profile of only the first two seconds had 66% of all samples in the kernel's page zeroing. On
these virtual machines a page that the host has not backed costs seconds per GiB, against 0.2 s for
one that it has, and the guest hands freed pages back. A first microbenchmark measured the cheap
case and hid this. Turning off the allocator's purging alone did not help, since the memory was new.

A burst then feeds itself: faults slow the core, queues grow, and the queues need new pages. So a
node touches its expected working set before it serves, and never returns memory. The costs: a node
with 32 large replicas holds 1 GiB from the start, its start takes longer, and that CPU time falls
outside what `bench` counts. The load generator prefaults its outcome log too.

## Overload

That prefault covered the working set of a node that keeps up. At 8.4 million/s on six 8-core machines the
queues took each node from 1.3 to about 2.3 GB, and page zeroing was the top symbol on both busy nodes (3 to 4% of
all samples on 8 cores) and on the load generator (18%). It falls on the hot leader's serial path, so it
probably deepens an overload.

During a surge it was 27% to 39% of all samples, while a node grew from 1.2 to 3.1 GB. So a node now touches up to a quarter of its memory.
Touching 3 GB before serving delayed the start by about 10 s, so all but 1 GiB is touched in the background. At twice the payday rate a node
still grows by 1 to 2 GB, and zeroing was then 3% to 19% of its samples.

## The index of late ids

On six machines at 7.2 million/s, payroll was 100% on time for 47 s, through the kill, and then one payroll shard fell to half its rate. The killed node
had been restarted at 45 s, so I blamed its catch-up. But its log showed that it began to serve only at 50 s. What did begin at 47 s was the growth of the
two busiest nodes beyond the 3 GiB that they had touched. Their index of late ids grows by 40 MB/s at that rate, up to 2 GiB.

| Option | Verdict |
|---|---|
| Touch 2 GiB more at the start | Every large node would hold it for good, although the normal day's index takes a few hundred MiB |
| Touch more as the index grows | The allocator hands out touched memory first, so a thread cannot ask it for untouched pages |
| **Limit the index to 1 GiB** | Chosen. That is still 25 s of ids at this rate |

Reaching the limit is itself harmless: with a limit of 200 MiB at 2.4 million/s, memory leveled off and CPU time did not change.
