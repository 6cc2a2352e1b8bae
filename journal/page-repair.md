# Repair by page, and scrubbing

## The problem

Two flipped bits in different pages of one segment, on two nodes, and a wipe of the third stopped a shard, although
every page was intact somewhere. There were four causes:

1. A peer served a segment only if the whole file passed its checksum.
2. A replica with known damage could not campaign, and a leader resigned when an id lookup failed.
3. A missing segment file discarded the whole replica at start.
4. Nothing read old segments, so damage piled up unseen while `status` said `healthy`.

## Options for the repair

| Option | Verdict |
|---|---|
| Ask for the damaged pages by number | A page's extent is in the directory, which can be the damaged part. That needs a round for the directory, a round for the pages and a third path for a missing file. Not built. |
| Send the whole file as it is, and merge by page | Chosen. One message and one function cover a page, the directory, the header, truncation, a missing file and a rebuild. It moves 3.4 MB where 7 KB would do, for an event that is rare. |
| Parity pages in each file | Changes the format and every write, and still needs peers for a lost file. Not built. |

The format needed no change. A directory entry and its page verify each other, since the checksum is salted with the
segment's digest and the page number, and the digest covers the whole directory. An entry from one copy may complete bytes
from another, so a round keeps all copies. Two empty index pages have the same bytes, so a matching checksum does not prove the offset.
Index pages follow from the blocks, and are rebuilt without any peer.

## What the tests found

- The simulator's new fault (a different page on every replica, then sometimes a wipe) failed 45 of 1,000 seeds on the commit
  before this change: shards that stay degraded, and requests that are never answered. The planted bug `RepairByFile` keeps
  that detection tested.
- Wrong guess: that damage can be forgotten at a restart, since the scrubber finds it again. Until it does, the cluster is
  `healthy` and an operator may erase the last good copy. A repair that stays incomplete now leaves a marker file.
- Seed 16615 of a sweep of 20,000: a replica that joined by a move copied the leader's damage, asked only the *placed* nodes, and
  was promoted. The replica that it replaced then deleted the only good page. It now asks the offer's members too, and
  installs only after all have answered or three rounds have failed.
- Seed 5535: deleting a replica removed the snapshot first, but did not sync. The check for missing files at start had hidden that.
- Seed 13530 settled an id twice. A partial restore had mixed the id index's manifest with a run of the same name and shape from before a rebuild, and
  its pages passed their checksums. A run's salt now follows from its entries.
- Seed 5311 was the injector's mistake: it deleted a file unnoticed, and then erased a second node.
- The first test on real nodes passed without repairing anything. A restart replayed the WAL from the first snapshot and wrote the segment
  anew. The test now uses a 1 MiB WAL, and requires repaired pages.

## The scrubber

Giving each replica an equal share of the rate needs no shared state, but a hot shard would get 1/32 of it while the rest is unused. A shared
token bucket starves the higher shard numbers. So the node gives turns, and pays for each job afterwards with a pause. A pass starts at a
random segment, so that no cursor has to be stored. Reads bypass the page cache, which would hide the disk.

At 8 MiB/s a pass over 100 GB takes 3.3 hours. The WAL is not scrubbed: it is read only at start, where damage rebuilds the replica from its peers.

## Details as of `6731f75a`

### Repair

A scrubber reads every snapshot, segment and run of the id index from the device, at 8 MiB/s per node, and the WAL at another 4 MiB/s, and starts on a replica again at most
every 30 s. Any other read reports damage too, and so does a missing file at start.

| Damage | Repair |
|---|---|
| A snapshot | Written again from memory |
| The WAL | The WAL moves to new files, and every replica writes a snapshot. For damage found at start, see above |
| A segment's header, or an index page | Rebuilt from the segment's blocks |
| A block, its directory entry, or a missing or truncated file | The replica fetches the copies of its peers and the archive, one at a time, and keeps each page that matches the digest. Every copy may be damaged. |
| A block that no copy has | The replica keeps asking, at least every 8 s. Put an intact copy of the file, or any with that block, into one node's `state/`. |

A new replica verifies each segment in the same way, and completes a damaged copy from the other members before it
votes. A replica that has left the shard keeps its files until the leader has merged its copy of each damaged segment.
Damage to a segment affects elections only if the id index needs it. Until it is repaired, the cluster is not `healthy`, and only the requests that need
a damaged page fail: a resend with `unknown`, and a read with 503.
