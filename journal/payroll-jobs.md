# The memory of payroll jobs

## The problem

A node runs the command line's payroll code for a commit, a read of rows and a recount. Two semaphores of the process admitted it by row count,
in order of arrival. Its cost also follows the references and the payer's history ([EX4](bugs/EX4-concurrent-commits-exhaust-memory.md),
[EX5](bugs/EX5-row-reads-exhaust-memory.md)), and a permit was held while a shard was down ([EX15](bugs/EX15-dead-shard-blocks-other-payrolls.md)).

## The options

| Option | Why not |
|---|---|
| Limit a reference's length | Drafts of 0.4.0 with longer ones could not be committed, and the history would still be free. |
| Put the draft's size into its summary | A 0.4.0 leader does not send it, and it says nothing of the history. |
| Wait for more memory within a job | Jobs that wait with memory can block each other. |
| **Run within a reservation, and start again with a larger one** | Chosen. Every call on a draft is safe to repeat, and each attempt at least doubles the reservation. |

What need not grow was bounded instead of charged: other batches are compared a chunk at a time, look-alikes a lookup at a time, and problems
beyond the first 100 have no message. Unrecorded debits are charged. A commit that needs over 960 MiB for them is refused, and names the command line.

Memory does not measure processor time, so a token's jobs also share one lock, which a job holds while it computes. The system's scheduler then
divides the processor between tokens. A fair queue of steps would be no better, since one step of a large commit takes about a second.

## The estimate

One run each of a development build, with one node and 2 million rows. The growth of resident memory includes the shard's own copy of the run.

| Draft | Reserved | Growth |
|---|---|---|
| References of 10 bytes | 782 MiB | 636 MiB |
| The same, with one payee in all rows | 782 MiB | 690 MiB |
| The same, with unknown payees | 782 MiB | 882 MiB |
| References of 97 bytes | 960 MiB | 872 MiB |
| The same, with unknown payees | 960 MiB | 975 MiB |

## Still open

A job of over 240 MiB keeps its reservation while it waits for a stalled shard, for 4 s or 10 s. That counts only for its token. Smaller jobs and uploads count for the shard too.
