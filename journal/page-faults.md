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

## Still open: overload

The prefault covers the working set of a node that keeps up. At 8.4 million/s on six 8-core machines the
queues took each node from 1.3 to about 2.3 GB, and page zeroing was the top symbol on both busy nodes (3 to 4% of
all samples on 8 cores) and on the load generator (18%). It falls on the hot leader's serial path, so it
probably deepens an overload. That was not isolated.
