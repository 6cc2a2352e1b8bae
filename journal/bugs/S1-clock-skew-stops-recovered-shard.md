# With a wrong clock, a returning node stops a recovered shard

Found by a model tester of the operator's tools, on real nodes. Open.

**Symptom.** Two nodes confirm a transfer and die. The shard is recovered from the third, whose clock is 60 s behind. When a dead node returns with its disk, the
shard stops as `diverged` until a second `recover-shard --accept-data-loss`. Nothing more is lost.

**Cause.** `Disposal::record_late_events` compares the old leader's event time with the recovery epoch, which comes from the survivor's clock. If the skew exceeds
the time between the commit and the recovery, the old majority seems to have kept serving.

| Option, none implemented | Verdict |
|---|---|
| Never stop the recovered shard | An unrecognized [clone](N68-recovered-clone-fences-live-cluster.md) would rewind confirmed transfers |
| Only a replica that has not restarted stops it | The same, after a restart of all nodes |
| Draw the epoch from the later of the command's and the node's clock | The proof of a clone needs the node's own clock, and the command often runs on that node |
| Refuse a recovery if those clocks differ | A wrong clock would block the recovery itself |

**Test.** `known_issue_a_returning_replica_stops_a_shard_recovered_with_a_clock_that_is_behind`, in the simulator.
