# A consistent cut for the audit

## Problem

Balances plus receipts in flight must equal the supply, but the shards cannot be read at one instant.
If the source is read before a debit and the destination after its credit, money appears. If the
destination is read before a credit and the source after the acknowledgement, money vanishes.

## Options

Only the last was built, so there are no comparative numbers.

| Option | Verdict |
|---|---|
| Pause all shards | One dead shard would stop the ledger |
| Compare cumulative counters | They agree by construction, and would miss a wrong balance |
| Hybrid logical timestamps, with a cut at time T | Every shard must learn T before it passes T, or keep old states. A wrong clock drags all shards forward. |
| Logical epochs | One small integer per message, and no clock |

Each message carries its sender's committed epoch. An entry that acts on a message first enters that
epoch, and a shard captures its state just before it does. So no capture contains the effect of a
message that was sent after its sender's capture. Acknowledgements carry the epoch too, which keeps
a receipt in the source's captured outbox unless the destination's capture has credited it.

## Consequences

- The capture is replicated state, so an audit survives a failover. Every replica pays for one pass
  over its balances per epoch.
- A shard that jumps from epoch 3 to 5 has the same capture for 4 and 5. It keeps only its latest
  capture, so an auditor that was overtaken starts again.
- A request with read scope could have set the epoch to 2^64 - 1 and ended all audits. One request now
  raises it by at most 2^24.

The random-fault test audits one shard after another, over a lossy network with receipts still
outstanding, in each of 300 seeds. No audit has been off.
