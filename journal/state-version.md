# The state directory's format number

## The problem

The changelog said that 0.3.0 refuses a directory that 0.4.0 has opened. Starting the released binary on an upgraded cluster showed
that it did not. `wal-bounds` still recorded format 6, so 0.3.0 opened the WAL, reported the new appends as damage (758 lost ranges on one
node), stopped every replica "on a broken invariant", and wrote to the WAL, the node file and the map.

In three such starts (one node, three nodes, and three after the finalization) it answered no request, and 0.4.0 afterwards had every
balance. The danger was the next step: the documented remedy for a broken invariant is `--recover`, and that for a shard without an intact
majority is `recover-shard`. No test noticed, because the fixtures only go forward, and the rolling test's old binary already reads
the fence in the node file, which 0.3.0 ignores.

## Options

| Option | Outcome |
|---|---|
| Always record 7 | The binary of `.ci/rolling-base` refuses any number above 6, so no rollback to it would work |
| Record 7 only at the finalization | It leaves the time in which an operator is most likely to go back |
| Make another file unreadable to 0.3.0 alone | Before its first write it reads only the node file and the map, and it takes errors in both for damage |
| **Record 7 unless a rollback to cluster version 7 is possible** | Chosen |

A node raises the number when it opens a log that has appends but no nonce. That is the first start on the files of an earlier release,
or on those of `init` or `restore`. The nonce and the number reach the disk in one write, before any append, so no write is added. It also raises the number at a start
with a fence above 7.

## What remains

A node that was rebuilt from an empty disk keeps the number 6 until it restarts after the finalization. 0.3.0 would take that one
directory for damaged. It already refuses the `node.toml` that 0.4.0 writes for a new node.

Once `.ci/rolling-base` is 0.4.0, `INITIAL_STATE_VERSION` and `raise_state_version` can be deleted.
