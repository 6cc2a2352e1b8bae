# Rolling upgrades

## The problem

Nodes of two releases refused each other, so an upgrade stopped the ledger: 13.8 s with 10 million accounts. Node by node,
throughput fell by 97%. There was no way back either, because a node stamped the new format when it opened its WAL.

## Choices

**Who drives finalization.** The first plan had the command send a fence request to each node, and then commit the version.
An interrupted command would have left some nodes fenced and nothing to say so, and the simulator would have tested its own copy of the
command. The command now makes one change, `target_cluster_version` in the map. Nodes store the fence when they see it, and report it in
the message that they already send to shard 0 each second. That needs no new request, and shard 0 checks the binaries in the same
place that orders `add-node`. It costs about two report intervals.

**The barrier.**

| Option | Outcome |
|---|---|
| Use the map entries that each shard already commits for tokens | Rejected on reading: a new cluster's first map is in no log, so its shards would need an artificial second map |
| A new kind of log entry | Rejected on reading: retention, cleanup and recovery replay only ledger entries, and would have missed it |
| A section of an ordinary ledger entry | Chosen. The leader already knows how to let one entry be applied before the next, and the digest covers it |

Every shard starts at version 7, also in a new cluster, whose first entry is then a barrier. A genesis state at the map's version would
have depended on each node's `cluster.json`, which differs for an added node. As a side effect, every test runs the barrier.

**The snapshot's format byte is the cluster version.** A binary sees a later one before it decodes anything. Before, an unknown format was a
decoding error, and so damage, after which the node would have rebuilt the replica over it.

**An empty or old disk has no fence,** and opening it writes. The node therefore asks its peers first, before it listens. The first acceptance
ends the check, so a restart pays one TLS handshake. A running node exits only if it dialed the peer itself and is out of contact: the
first design exited at any refusal, and one drill's disk, on which somebody had rehearsed the upgrade, would have stopped a whole cluster.

**Extensible values.** Postcard has no optional fields. New variants cover messages, entries and operations. The map and the node's status
must also decode in old clients, and an old client's update of the map must not drop fields, so these two have a list of tagged byte strings.

**Pinning the encodings.** Golden bytes for each message would need a sample of some hundred variants, and would miss the ones that nobody
listed. Tracing `Deserialize` stops at the hand-written column codecs. A test instead reads the source, and requires every recorded
struct, variant and operation to be unchanged. A recorded run of one shard covers the hand-written encoders. The price is that a
rename needs an edit of the record.

**Two binaries without a test switch.** Version 8 was opened with no change but its number, so the commit before it is an old binary.

## Measurements

The rolling test, with development builds that differed only in `LATEST`. No transfer failed, and every balance matched. The figure is the longest
time that a batch across all 8 shards took. The machine was very busy (load average 108 to 179 on 32 cores), as the first row shows, so these are upper bounds.

| Step | 3 nodes | 6 nodes |
|---|---|---|
| None | 98 ms | 250 ms |
| SIGTERM and restart | 145 to 289 ms | 251 to 889 ms |
| The same with an empty disk | 149 to 228 ms | 268 to 510 ms |
| Kill of shard 0's leader | 199 to 374 ms | 266 to 459 ms |
| Finalization with that kill | 364 ms | 243 ms |

## On the idle machine

Six nodes, from a dev build of the base to a release build after `282378a8`, in two runs. The longest batch of each kind of step, in ms:

| None | SIGTERM and restart | With an empty disk | Kill | Finalization with a kill |
|---|---|---|---|---|
| 26, 17 | 33, 34 | 31, 40 | 143, 45 | 31, 30 |

**The stalls of seconds on a busy machine follow its disk.** One such run had 3.4 s. Its latency rose and fell over 10 s and across several steps, for saves and credits alike.
Four runs on that machine with `fsync` turned into a no-op had at most 215, 220, 214 and 271 ms. An earlier stall of 2 s left no logs, so that it had the same cause is an inference.

The logs of those runs did show a [late detection of kills](node-health.md#two-late-answers), which the base still has.

## Details as of `6731f75a`

### Finalization

| Step | Who | What |
|---|---|---|
| 1 | `finalize-upgrade` | Raises `target_cluster_version` in the map. Shard 0 refuses unless every member has reported a binary with that version in the last 3 s |
| 2 | Every member | Stores the target in its node file as its *fence*, and reports that |
| 3 | Shard 0's leader | Commits `cluster_version` once every member has reported the fence |
| 4 | Each shard's leader | Makes its next entry a *barrier*, and builds no other until that is applied. The entries and snapshots after it are of the new version |

Steps 2 to 4 need no client, and continue after any crash. Both fields of the map are permanent changes, so a
recovery keeps them, and a shard that it rewinds writes its barrier again. `init` and `restore` start at the binary's latest version.

| A binary without the version meets | Result |
|---|---|
| The fence in the node file, the stored map or `cluster.json` | It exits before any write |
| Peers with the fence, when its disk is empty or old | It asks them before it opens its disk, and exits. If none answers in 0.5 s it starts, and exits once it is refused and out of contact |
| A later snapshot, if the node file and the map are lost too | It exits, and never takes the file for damaged |
| A map with a later target, while it runs | It exits |
| A later backup | The command fails |

Each message names both versions. A node that is in contact with its shards ignores one peer's fence, since that disk may come from a drill.

### Checks

| Check | Fails if |
|---|---|
| `cargo test -p bursa-replica --test encoded_types` | A stored or sent type, a variant's index or an operation's fields differ from `version-7-types.txt` |
| `cargo test -p bursa-ledger version_7` | Recorded entries, pair messages or snapshots encode or apply differently |
| `cargo test -p bursa-storage format::` | The bytes of the WAL or of a segment change |
| The simulator, in every fourth seed | A version is committed before every fence, or a shard activates it early, never, or differently on two replicas |
| The rolling test | The binary of `.ci/rolling-base` and the current one do not run together |

The simulator's nodes differ only in their range, so only the rolling test finds a new variant that is used too early. Add a feature's refused request to it.

```sh
export BURSA_BASE_BINARY=$(.ci/build-rolling-base)
cargo nextest run -p bursa --run-ignored only --no-capture rolling_upgrade::six_nodes
```

Under checked load, it upgrades each node, rolls each back, upgrades again and finalizes. Each phase has a kill, and a wiped node that gets its
snapshots from the other binary. It prints the longest stall of each kind of step. CI runs it on three nodes.

### Tests

`cargo test -p bursa-storage` crashes the WAL, files and segment writer at every write, damages them,
fills the disk, compares every history query with a plain list of events, and pins the formats.

`crates/cli/tests/fixtures/` has data directories without their credentials. Each has three shards, snapshots, a history
segment, later WAL entries, created accounts and over 132,000 transfers.

| Fixture | Written by | Has |
|---|---|---|
| `format-1.tar.gz` | 0.1.0 | One node, and plain blocks |
| `format-1-three-nodes.tar.gz` | 0.1.0 | Three nodes, paired blocks, and a payroll run |
| `format-2.tar.gz` | 0.2.0 | One node, an id index, and a recorded payroll batch |
| `format-6.tar.gz` | 0.3.0 | The same, with the batch's rows, a freeze version, log entries of format 4 and ledger snapshots of format 6 |
| `format-6-three-nodes.tar.gz` | 0.3.0 | The same on three nodes |
| `format-6-wallet.tar.gz` | 0.3.0 | One node with holds, references, refunds, splits and closed accounts, from `create_wallet_fixture.py` |

`backup-format-1.tar.gz` has a backup and an archive of 0.2.0 instead, from `create_backup_fixture.py`.
`payroll-format-1-*.tar.gz` have only payroll runs of 0.1.0, from `create_payroll_fixtures.py`.

`cargo test -p bursa --test cli format::` runs nodes on a copy, also with kills and reboots during the upgrade, and checks balances, history
and id deduplication. **Never regenerate a fixture.** It stands for the data that users already have, so if the
test fails, fix the reader. A new format gets its own from `create_fixture.py`.

`fuzz/` has a target for each decoder. They need `cargo-fuzz` and a nightly toolchain:

```sh
cargo fuzz list
cargo +nightly fuzz run --sanitizer none wal -- -max_total_time=60
```
