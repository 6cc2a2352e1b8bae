# Keeping the load generator out of the measurement

## Problem

At 4.5 million/s from three machines of 8 cores, its two threads were 75 to 83% busy, and each hot shard was one task
behind one mutex. The check took 70 s for 180 million transfers. `cpu_seconds` left out nodes that were too busy to answer.

## Changes

| Change | Why | Effect by itself |
|---|---|---|
| All cores with `--config` | A quarter is right only beside local nodes | Not measured on separate machines |
| A lane per 500,000 transfers/s of a shard | Lane `k` of `n` sends every `n`th index, so lanes share nothing, and their logs merge without a copy | Not measured apart |
| Retries in one queue per delay | Under overload, popping the heap was 46% of the generator's samples | Not measured apart |
| Events as columns (wire-columns.md), and latencies tallied beside the replay | Decoding varints, and a second pass in sequence | Check of 25 million: 9.6 and 11.2 s before, 7.1 and 7.6 s after |
| Outcomes loaded ahead of an update, inlined answers, batches sized in advance, one division less in the schedule | `record_answer` and `get_scheduled_us` led the profile | Only together, below |
| Nodes sampled every second, and asked again for up to 30 s at both ends | A restarted process's earlier CPU time was lost too | `unmeasured_nodes` reports what is still missing |

All together, in alternating runs of 12 s at 2.1 million/s on a 32-core machine with a load average of 60 to 70:

| | Before | After |
|---|---|---|
| Generator µs per transfer | 0.51, 0.77 | 0.48, 0.57 |
| Check, seconds | 7.9, 6.2 | 4.0, 5.2 |

**Wrong guess:** that columns would cut the generator's CPU visibly. They save about 50 ns of 550, which is within the
noise. The rest is spread thin: wake-ups of threads take a fifth, drawing a transfer a quarter, and recording answers a
sixth. What removes the limit is the cores, not the cost.

Not built: replaying one shard's history on several threads. The busiest shard still bounds the check.

# Judging an overload

The generator resent every `unknown` after 20 ms, ignored `retry_after_ms`, and at its limit of open transfers fell behind without saying so.
At 24 bytes each, a minute at 50 million/s would have taken 72 GB.

| Change | Why | Effect |
|---|---|---|
| A slot of 4 bytes per transfer, and 24 more once it is settled | Most transfers of an overload are shed or refused | 4 bytes against 28; a run without overload takes a sixth more |
| Only the payer is drawn before the client admits it | The rest of a shed transfer is never needed | About 66 ns per shed transfer against 230 per sent one, from the CPU time of one run at 3 and one at 15 million/s |
| Overdue transfers are logged as `unsent` | A backlog in the generator looks like a slow cluster | |
| Counts by second and by route, not fractions | They add up over any window and over parts. A shard is hot if a stream names it, so no flag is needed | |
| `hdrhistogram` holds the buckets | The same precision. Only the sparse encoding and the exact maximum remain ours | |

**Wrong guess:** that skipping overdue new transfers bounds the backlog. With shedding in the client off, resends of shed transfers queued behind
new ones without limit: latency reached 18 s, and 1.5 million ended `unknown`. Dropping overdue resends of refused transfers made that 5 s and none.

**Wrong guess:** that the HTTP pool, sized for the average rate, could offer a surge. It left 5.9 of 7 million unsent, and the surge looked harmless.
Clients with a timeout now open up to 4,096 connections, which found the collapse in client-overload.md.

Not built: compacting settled outcomes, or checking during the run. The highest rate tried was 15 million/s on five shared cores, which took 18.6 CPU-seconds
in 15 s and 6.9 GB, nearly all of it touched in advance.

## Details as of `6731f75a`

### Workload files

```toml
seed = 7
shard_count = 8
account_count = 100_000          # ids 0 to 99,999
initial_balance = 5_000_000      # minor units, like every amount here
block_interval_ms = 200

[[stream]]
name = "shops"
start_block = 0
end_block = 150
transfers_per_block = 2_000
source = { shards = "all", zipf = 0.9 }
destination = { shards = [2, 5], accounts_per_shard = 50 }
amount = { min = 1, max = 20_000 }
max_fee = { min = 0, max = 50 }

[[fault]]
at_block = 60
action = "pause"
target = { leader_of_shard = 2 }
duration_blocks = 25
```

`receipt_quota` and `round_trip_limit_blocks` are optional at the top, with the defaults of
`bursa init`. A block here is nominal: elapsed time divided by `block_interval_ms`.

| Stream field | Meaning |
|---|---|
| `start_block`, `end_block` | The stream runs from the first up to, but not including, the second |
| `transfers_per_block` | For the whole cluster, spread over the block |
| `transfers_per_block_end` | Optional: ramp linearly to this rate in the last block |
| `burst = { on_blocks, off_blocks }` | Optional: alternate between sending and silence |
| `source`, `destination` | `shards` is `"all"` or a list. `accounts_per_shard` keeps each shard's first N accounts. `zipf` (default 0, uniform) skews toward the lowest ids of the set; with `zipf_per_shard = true`, shards are equally likely and the skew is within each |
| `cross_shard_fraction` | Optional, with `destination.shards = "all"`: the share of payees on another shard than the payer |
| `amount`, `max_fee` | Inclusive ranges; log-uniform and uniform |
| `resubmit_fraction` | The share that is sent again with the same id, up to a block later |
| `retry_refused = { attempts, backoff_blocks }` | Resends after `retry_later`, or after a node has shed every attempt; none by default. Each waits for the backoff or `retry_after_ms`, whichever is longer. Any other unknown outcome is always resent |

Payer and payee are never equal. Each source shard sends its expected share of a stream, one
transfer at a random time in each equal slice of the schedule, so arrivals are smoother than Poisson,
except in an interactive workload.

| Fault `action` | At `at_block` | After `duration_blocks` |
|---|---|---|
| `kill` | `SIGKILL` | Restart |
| `restart` | `SIGTERM` | Restart |
| `reboot` | `SIGKILL`, and the node's runtime record is erased | Restart |
| `pause` | `SIGSTOP` | `SIGCONT` |
| `partition` | Peer traffic is dropped; clients still reach the node | Reconnect |
| `wipe` | `SIGKILL`, and the node's state is erased | Restart |
| `slow_disk` | Each `fsync` and `fdatasync` first waits `delay_ms` | Full speed |
| `slow_link` | Packets between the node and its peers wait `delay_ms`, and `loss_fraction` of them are dropped, in each direction. One field suffices. Clients are not affected | Full speed |
| `slow_cpu` | The node runs for `cpu_fraction` of every 20 ms, from 0.01 to 1 | Full speed |

The `target` is `{ leader_of_shard = S }` or `{ node = N }`. A fault ends early when the load ends or
another fault hits the same node. Several faults may begin in one block.

The `slow_*` faults act from outside the node's process, so they work with any `--node-executable`. `bursa simulate` refuses them.

| Fault | Method | Needs | Effect on the whole run |
|---|---|---|---|
| `slow_disk` | A seccomp filter holds the calls | Linux 5.8 | Every sync of every node takes two more context switches |
| `slow_link` | The packets are routed through a TUN device and a thread of the generator. One between two slow nodes is delayed once | `ip`, `/dev/net/tun`, and root or `unshare --map-root-user` | The generator and each node have private network namespaces, joined by veth pairs with an MTU of 1,500. The machine's network is not changed |
| `slow_cpu` | `SIGSTOP` and `SIGCONT` | Nothing | None |

### The report

Latency runs from a transfer's first scheduled send until the client learns that its credit is
committed, so it includes any time that the generator fell behind. Percentiles are rounded up by at
most 0.8%.

| Field | Meaning |
|---|---|
| `violations`, `violation_count` | Up to 10 per promise, each with its evidence; the total |
| `sustained` | As above with `credit_deadline_ms`. Otherwise no violation, `on_time_fraction` at least 0.99 in every stream, and every fault `within_limits` |
| `streams.*.offered` | Unique ids: `credited` + `rejected` + `refused` + `unknown`. The last includes transfers that were saved but not yet reported as credited when the run ended |
| `streams.*.client_shed`, `node_shed` | The parts of `refused` whose last attempt the client or a node shed, while no attempt can have been saved |
| `streams.*.unsent` | The part of `unknown` that the generator skipped |
| `streams.*.answered_fraction` | The share with a first outcome or refusal within 2 s of the scheduled send |
| `streams.*.routes` | `cold_to_cold`, `cold_to_hot`, `hot_to_cold` and `hot_to_hot`, by source and destination shard. A shard is hot if any stream lists its index. Each has the counts `offered`, `answered`, `judged` and `on_time` |
| `streams.*.windows[]` | The transfers scheduled in each second from `start_ms`: the same four counts, `routes` and `latency_ms`. A run of over 300 s has 300 longer windows at most |
| `streams.*.on_time_fraction` | Credited within 4 blocks, of those not rejected. It leaves out a fault's affected transfers. With `credit_deadline_ms`, as above |
| `streams.*.latency_ms`, `cross_shard_latency_ms`, `fees` | `p50`, `p99`, `p999` and `max` over all credited transfers; over the cross-shard ones; the sum of fees |
| `streams.*.reads.KIND`, `read_streams.*` | `offered`, `answered`, `on_time_fraction`, `latency_ms` of the answered ones, and `windows[]` with `start_ms`, `offered` and `on_time`. `short_pages` are correct statement pages that lack some of the newest 20 lines, and are late |
| `faults[].affected_transfers` | Scheduled in the 5 s after the fault, from or to a shard that the node led |
| `faults[].resume_ms` | The longest that one of those shards took to save, or to credit, the first affected transfer |
| `faults[].within_limits` | `resume_ms` is at most 3 s, and `max_credit_ms`, the slowest affected saved transfer, at most 10 s |
| `max_credit_delay_blocks`, `delay_bound_blocks` | From arrival to credit as the shards report it, and their published bound |
| `excused_receipts` | Those that met the bound only with the allowance for a fault |
| `save_to_credit_blocks` | The delay from debit to credit, computed from event timestamps |
| `cpu_seconds`, `credited_per_cpu_second` | All node processes, during the load only. |
| `requests`, `cpu_us_per_request`, `generator_cpu_us_per_request` | The HTTP requests of an interactive load that got a response, and the CPU time of all nodes and of the generator for each. Otherwise 0 |
| `generator_cpu_seconds`, `generator_peak_rss_bytes`, `generator_lag_ms` | The generator during the load: its CPU time, the peak memory of its largest part, and the longest that it offered a transfer late |
| `written_bytes_per_transfer` | What all nodes sent to block devices during the load, per credited transfer. It is 0 on tmpfs |
| `unmeasured_nodes` | With `--config`, nodes that gave no status at the start or the end, so that CPU time and writes are too low. Nodes are asked every second, so a killed process loses about that much |
| `peak_rss_bytes`, `disk_bytes` | Summed over nodes. `disk_bytes_per_record` is per replica, and includes the WAL and snapshots |
| `elections` | New Raft terms during the load, handovers included |
| `shards[]` | Receipts `credited`, `backlog` and `base_fee` per nominal block, and `goodput`: the transfers from the shard that their senders saw credited in that block |

`--history` has the columns `stream`, `id`, `from`, `to`, `amount`, `max_fee`, `status`, `reason`,
`fee`, `sequence`, `scheduled_ms`, `saved_ms` and `credited_ms`. Times count from the start of the load.
A shed transfer has the status `unknown` and the reason `overloaded`.

### Overload

The generator never slows down for the cluster. Every transfer that is not sent on schedule is counted:

| Count | When | Resent |
|---|---|---|
| `client_shed` | The client has no room for the payer, or the batch has waited 1 s for its window. The generator asks before it draws the rest of a transfer | No |
| `node_shed` | A node answered `overloaded` | As `retry_refused` says |
| `unsent` | The generator is 5 s behind, or 0.5 s behind and at its limit of open transfers or HTTP connections. Add machines if this is not 0 while the client sheds | No |

A resend of a refused transfer is dropped under the same conditions as a new transfer, and the refusal stands.
With `--http` the gateway is part of the node, so its sheds count as `node_shed`.

Counts add up over any choice of windows and routes. This prints, for each 5 s, the on-time fraction
of the transfers that touch no hot shard:

```sh
jq -c '[.streams[].windows[]] | group_by(.start_ms / 5000 | floor)[]
    | map(.routes.cold_to_cold) | (map(.on_time) | add) / (map(.judged) | add)' report.json
```

### An existing cluster

`--config` loads a running cluster, which may have history. The workload's `shard_count`,
`block_interval_ms` and any `receipt_quota` must match, and the cluster must have been initialized
with at least `account_count` accounts. **The transfers are real**, so never point it at production.
It must be the only client: anyone else's transfer is reported as an event that no client sent.

An interactive workload needs exactly its `account_count` and `initial_balance`, and a history of only transfers and freezes. To restart the nodes
after its prefill, or to share one prefill between runs, run it with `--prefill-only --start-at T`, where T is the current time, and then with `--prefilled-at T`.

Every run draws new ids, so repeated runs of `normal.toml`, with or without `--random-ids`, age a cluster.

The workload's faults are skipped. If another program injects them on schedule, pass
`--external-faults` and `--start-at`, and the report judges them as usual.

### From many machines

Start N parts with the same arguments and start time. They need no shared disk and do not talk to
each other, but their clocks must agree within a second.

```sh
# On machine I of N, counting from 0:
bursa bench scale.toml --shards 256 --scale 50 --config client.toml --send-interval-ms 10 \
    --part $I/$N --start-at 1799350000000 > part-$I.txt

# Anywhere, with all the outputs:
bursa bench --merge part-*.txt --json
```

Part I sends and checks the transfers of the shards whose preferred leader is node I, I + N, and so
on. With one part per node, its traffic stays on its own machine. Leave enough time before
`--start-at` for every part to read its baseline; a part that has less than a second left fails. All parts stop sending `--drain-seconds` after the
last block, and check 5 s later.

In an interactive workload, every part first needs a run with `--prefill-only`. The parts divide `connection_count`. Each sends to its own nodes, and to
another only if none of them is ready, or for a resend. It makes all reads of its own shards. Its clock is its own, so a credit from
another part's shard must be visible only once the part has seen that credit or a later event.

A part prints one line, with its histograms and, per pair, a count and a sum of receipt hashes. The
merge requires each shard exactly once, and that the sums of debits and credits cancel.
`save_to_credit_blocks` covers only pairs within a part. `--compact` folds all pairs into one sum and
drops `shards` and `windows`; the verdict is the same, but it cannot name the pair, and percentiles are rounded up
by at most 12.5%.
