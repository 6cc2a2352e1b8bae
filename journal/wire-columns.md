# Columns on the client protocol

## Problem

A transfer cost about 24 bytes in and 10 out as postcard rows, and the client threads were 13% of the nodes' CPU on
payday, mostly in varints. On machines whose traffic passes a tunnel, each byte costs CPU again.

## Design

Only the encoding changed: `#[serde(with = "column_list")]` on the lists of transfers, results, credited indexes and
events. The types, the Rust API and the simulator's path are as before. A list of under 32 rows keeps its old bytes.
Longer ones are cut into chunks of 1,024 rows, so that the transposition stays in the cache. Indexes are stored relative
to their position, and so take no space when they are in order.

Not built: handing the columns to the ledger without making rows. It could save the 16 ns of decoding, and would change
every user of `Transfer`.

## What it gains by itself

Encoding and decoding in ns, and bytes, per row. Best of 30 passes over lists like a payroll shard's, on a 32-core
machine with a load average of about 60. A result's row includes its credited index.

| List | Length | Rows | Columns |
|---|---|---|---|
| Transfers | 16 | 52, 62, 24.3 | 51, 65, 24.4 (still rows) |
| | 32 | 52, 61, 24.2 | 25, 38, 17.7 |
| | 1,000 | 48, 57, 24.2 | 9, 16, 16.5 |
| Results | 32 | 20, 19, 8.0 | 18, 26, 2.8 |
| | 1,000 | 29, 22, 9.7 | 8, 10, 2.9 |
| Events | 32 | 94, 92, 39.2 | 39, 48, 18.9 |
| | 16,384 | 91, 93, 39.2 | 16, 19, 17.2 |

So a node saves about 60 ns and 15 bytes per transfer. About 10 of the remaining 16.5 bytes are the id's random bits.
A list of one row took 40 to 65 ns longer to decode, but its measurement also included the enclosing message.

Whole runs could not resolve this. Payday for 12 s at 2.1 million/s on tmpfs, alternately, in node CPU-seconds: 59.2 and
55.8 before, 59.5 and 66.0 after. With the later changes to the generator: 56.0 and 66.3 before, 52.2 and 57.2 after.

## A small frame must not become a large list

Constant columns take no space, so 20 bytes could have decoded into 786 KB. The encoder pads a list of transfers to 8
bytes per row, which real ids exceed anyway, and the decoder refuses less. A session also reserves a decoded request's
memory before it waits for anything, and drops the request if there is none.

## Queue sizes

A transfer waits for up to two commit cycles, so 2.5 million/s at 100 ms needs a window of 500,000 and entries of
250,000. Both were half of that. `protocol::limits` now derives the window, the node's budgets and the leader's intake
from the entry size. The cost is a backlog twice as long under overload. One run at 3 million/s on the busy machine
collapsed with 29 elections, where the previous commit only fell behind; whether the deeper queues caused that was not
established.
