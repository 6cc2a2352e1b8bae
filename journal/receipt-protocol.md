# The receipt protocol

## Problem

Receipts must be credited once and in order while messages are lost, repeated and reordered, and
either leader changes. At 1,024 shards there are a million pairs, so an idle one must cost nothing.
A shard that was rewound must be noticed, and a healthy pair must never be halted.

## Design

The source sends deliveries and owns every timer. The destination answers each delivery after its
next entry commits. One transfer on an idle pair costs 3 entries and 2 messages of under 64 bytes
each, and then the pair is silent. Only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where do arrived receipts wait? | In the destination leader's memory | In its log: every receipt would be written twice, and the source's outbox is durable already |
| What does a timeout send? | An empty probe. The answer names the gap. | The outbox: a dead destination would be sent up to a full window every block |
| Receipts after a gap | Dropped, and sent again once per round trip | A reorder buffer: more state, for a transport that rarely reorders |
| How is an account count known to be fresh? | Feedback echoes the last delivery that arrived before its entry was built | A separate query message: quotes and resumes need the same echo |
| How is a rewind proved? | By committing the halt | A challenge and response between confirmed leaders |

The last row removes a handshake. Every counter in a message was committed, so it stays true however
old the message is. A contradiction with the local state means that a shard was rewound, or that the
local leader is deposed and behind. A deposed leader cannot commit the entry that halts the pair.

In 0.1.0 a resume raised the pair's generation, the destination adopted the source's position, and
the difference between their cumulative amounts became `recovery_adjustment`. That lost money, and
[reconciliation](reconciliation.md) has replaced it, with the mark that is described below.

## Bugs

| Bug | Found by | Fix |
|---|---|---|
| With a round trip above one block, a pair never fell silent: each probe needed a confirmation, and the next seal probed again | The silence check of the random-fault test, seed 2 | Probes do not raise the number that must be confirmed |
| After that fix, a lost last probe would have left an idle destination marked as silent | Reading the fix | Timers stop when no answer is owed |
| If the last grant to a source was lost, the window was never released | Reading the same code; the random-fault test now checks it | The destination repeats feedback to idle holders of shared window |
| A destination rewound past an earlier resume was not noticed until the next transfer | Scripted test | Feedback of an older generation triggers a probe |
| A resume lost receipts that a rewound source had saved, if its leader changed before the halt | Review, then a test that showed an adjustment of -670 instead of 30 | `recover-shard` records each pair's `next_send` in the recovered state |

The first fix for the last bug had every leader log the first receipt that it saved before hearing
from the destination. Another test failed with it: a rewind to an instant at which that mark was set
credited an old receipt twice. Only the recovery knows where the histories part.

A rewind that nobody announces, such as restored disk images of a majority, has no mark. The resume
then assumes that the halting leader was the first after the rewind. If it was not, receipts can be
skipped, and the audit's adjustment shows their amount.

## Cost

`cargo run --release -p bursa-ledger --example throughput -- 1000`: 64 shards on one thread, uniform
accounts, 98% cross-shard, without the history. Three runs of each version, side by side on a loaded
machine; nanoseconds, best to worst. Each row includes those above it.

| Version | Build, per transfer | Exchange, per transfer | Apply, per record |
|---|---|---|---|
| First version, glibc allocator | 678 to 972 | 150 to 278 | 108 to 165 |
| mimalloc, as in the server | 439 to 514 | 124 to 159 | 71 to 89 |
| Balances preloaded in one loop | 337 to 390 | 133 to 148 | 64 to 82 |
| Pending feedback in a vector, not a B-tree | 250 to 365 | 82 to 127 | 44 to 71 |

The profile had 28% of all samples on the load of the payer's balance. An entry takes 18.4 bytes per
record, 8 of them the random half of the id. With 20 transfers per entry, build and exchange together
cost about 2,500 ns per transfer, because almost every receipt then has a message and an answer of
its own. Per-pair work, not per-transfer work, is what short entry intervals cost.
