# Which archived segments are a lost cluster's own

## Problem

`restore --export` reads segments that no manifest names. A segment carries neither its cluster's id nor a digest of its predecessor, so 0.4.0 guessed: the only candidate counted,
unless it had a `recovered` event. That took foreign segments ([TO3](bugs/TO3-repair-imports-other-clusters.md)) and dropped own ones ([LS20](bugs/LS20-export-ends-at-resume.md)).
In an archive that a restored cluster had inherited, as the runbook has it, a second disaster exported at most one segment per shard.

## Options

| Option | Verdict |
|---|---|
| A cluster id or a hash chain in each segment | Exact, but it changes the segment format, which must be identical on all replicas, and helps no older segment |
| The number of markers alone | Right for a store of one cluster, and kept for segments of 0.4.0. It says nothing in an inherited archive. |
| An owner record beside each uploaded segment | **Chosen.** One small create-only object per 131,072 events, which older versions ignore. It is written after the segment, so a record without an object also proves a loss. |

A segment without a record counts under the former rules, and never if another cluster has recorded it, unless it starts with the backup's last events.
If two histories with the cluster's id have one segment number, the export ends there, and reports the rest.

For `repair-archive --all`:

| Option | Verdict |
|---|---|
| Copy the foreign markers too | Every later export then fails as shared |
| Copy what the backups with the cluster's id name | Fails for a predecessor's backup, and for a copy of an archive |
| Copy the numbers below the live shard's end | Still imports foreign segments, and misses retained histories |
| The nodes read `--from` like a former store | **Chosen** for a store that has another marker, or none. They know their objects by digest. The command still copies a store of this cluster alone, which the nodes may be unable to reach. |

## What remains

- A drill on a copy of the nodes' files has the cluster's id. If it uploads to the live archive and the original seals no segment with that number, the store looks exactly as after a real
  `resume-shard`. So the export refuses by default, and names the time. With `--allow-incomplete` it includes those events, which 0.4.0 omitted.
- A move or a refill copies no owner records, so the segments that it has copied count under the former rules.
- Foreign segments that 0.4.0 has imported stay in the archive, and can pass for own ones in a shard whose cut is at a segment boundary.
