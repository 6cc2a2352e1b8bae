# A flood of small batches over HTTP/1.1

## Problem

Earlier floods came from the binary client, which gets each result as it is decided. A wallet sends batches of 10 to 100 with `wait=credited`, gets one answer when the last row is decided,
and gives up after 1 s. That closes its connection, and it sends the whole batch to another node.

All runs are of six nodes with five replicas, on 12 cores of one shared 32-core machine with a load average of 90 to 200. They are a shortened `overlays/batch-flood.toml` at `--scale 0.1`:
24,000 requests/s of the interactive payday, beside a flood of 11 to 18 s at shard 9, whose quota Q is 10,000 per block. No run had a violation.

| Flood, before the change | Credited per block | Longest delay, of 11 blocks | Worst customers' credits; reads on time | Flood's p50; p99, ms |
|---|---|---|---|---|
| None | | 1 | 100%; 100% | |
| None, with a kill and a pause | | 1 | 99.9%; 99.9% | |
| 4 Q in batches of 10 and 100, spread bids | Q | 4 | 99.5%; 99.9% | 922; 5,046 |
| The same with a kill and a pause of the shard's leader | Q, except during elections | 3 | 95.1%; 92.8% | 1,884; 7,373 |
| 8 Q from one shard in batches of 50, at any price | Q, and 0.86 Q in two early blocks | 2 | 97.4%; 97.1% | 1,163; 2,589 |
| 16 Q in batches of 100 | Q | 4 | 37%; 26% | 2,376; 10,289 |

The quota and the delay bound held every time. These rows shared the generator's threads, which lagged by up to 1.2 s, so a stream can now have its own `connection_count`.

**The flood fed itself.** A loser entered two auctions, so its batch took 0.5 to 1 s and a commit. One that arrived just after a seal timed out. The timeout is exactly two blocks, so its resend
arrived just after a seal too, and timed out again, up to ten times. Each time cost a TLS handshake and another two auctions. The slower the nodes, the wider that part of the block.

## Options

| Option | Result |
|---|---|
| Keep only the losers within one window of the last winner | Not built. At 4 Q that is a third of them, so nearly every batch still has one |
| One auction for all | Not built. It refuses high bids whenever a grant is short, which [the second auction](auction-price.md) exists to prevent |
| Refuse a loser at once if the previous auction refused a bid as high, but only while losers outnumber winners and number at least 16 | The figures below. **Two tests of the price failed**: the flood paid 57 instead of at least 65. Probably an auction without the rule followed one with it, and had no refused bid to take its price from |
| The same, and otherwise refuse only the highest such loser | Passed the tests, with one more case |
| **The same without any condition** | Chosen. It passed every existing test unchanged |

The pairs were alternated with one executable and separate connections. They ran the third option, whose condition holds throughout such a flood. Figures of the flood are of the batches of 100.

| Flood | Auctions | Answered within 2 s | Flood's p50; p99, ms | Worst customers' credits; reads on time | Node CPU-seconds |
|---|---|---|---|---|---|
| 4 Q with the kill and the pause | Two | 61%, 66% | 1,917; 8,159 and 1,884; 7,995 | 96.6%; 97.0% and 99.1%; 97.7% | 185, 184 |
| | One | 86%, 84% | 918; 5,046 and 979; 5,669 | 99.3%; 98.8% and 98.1%; 98.5% | 169, 176 |
| 8 Q | Two | 75%, 71% | 1,597; 6,685 and 1,647; 7,078 | 96.8%; 96.2% and 87.7%; 86.3% | 114, 114 |
| | One | 91%, 96% | 938; 3,555 and 782; 3,064 | **73.7%; 80.6%** and 99.6%; 99.96% | 92, 129 |

The flood's median answer is 1.7 to 2.1 times as fast. **A gain for the other streams is not shown**: their figures follow the machine's other work, and the worst run was beside a full test suite.

One run of the whole overlay followed, with the third option, 640,000 accounts and a quieter machine. It has 50 s of the flood, the kill and the pause.

| Stream | Offered | Credited | On time | p50; p99, ms |
|---|---|---|---|---|
| Bystanders, some of whom pay the flooded accounts | 140,000 | 139,702 | 99.5% | 25; 93 |
| Merchants, each of two streams | 140,000 | 140,000 | 99.9% | 44; 101 |
| Large payroll | 140,000 | 139,991 | **96.6%** | 268; 1,106 |
| Small payroll | 140,000 | 139,988 | 99.97% | 221; 852 |
| Batches of 10 | 1,000,000 | 277,031 | | 594; 3,736 |
| Batches of 100 | 3,000,000 | 789,967 | | 811; 3,998 |
| Bystanders' reads | 420,000 | | 99.97% | 4; 32 |

**Cost.** With equal bids, a loser has one chance instead of two, so its sender has to resend for the second.

## What stands in the way

- A winner's credit waits for the next block about half of the time, since the destination keeps a backlog of Q/2. So a batch can still take two blocks and a commit, and a timeout of 1 s is too short for `wait=credited`.
  A payroll batch with one row for the flooded shard takes 300 to 450 ms instead of 70, and over 1 s at the flood's start.
- At 16 Q, or 320,000 transfers/s through JSON, the 12 cores are too few: with the change, customers were 19% on time, in one run beside a full test suite. Client threads were 57% of the nodes' time without it, and no function had over 2%.
  The flood had the customers' token, so nothing could shed it first. Refusing at the gateway by the last `current_fee` was not built: only the leader knows whether an id was already paid, or is exempt.
- `known_issue_near_peak_load_a_congested_shard_delays_transfers_to_others` still fails as expected.
