# With a wrong clock, a returning node stops a recovered shard

Found by a model tester of the operator's tools, on real nodes. Open: every fix would drop confirmed transfers in another case.

**Symptom.** Two nodes confirm a transfer and die. The shard is recovered from the third, whose clock is 60 s behind. When a dead node returns with its disk, the
shard stops as `diverged` until a second `recover-shard --accept-data-loss`. Nothing more is lost.

**Cause.** `Disposal::record_late_events` compares the old leader's event time with the recovery epoch, which comes from the survivor's clock. If the skew exceeds
the time between the commit and the recovery, the old majority seems to have kept serving.

**Why it stays.** Take a second run with correct clocks. The survivor is cut off and recovered, and 55 s later the other two confirm a transfer and die. The operator has not accepted
that loss, and the resend may have run, so [the shard must stop](K5-recoveries-ordered-by-clock.md). No message crosses between the commit and the recovery in either run, and a dead node's
monotonic clock does not survive. Only wall clocks order the two, and both runs store the same times. They differ only in a clock's offset before or after, which one step
of a clock creates or removes. A rule that continues in the first run therefore continues in such a second one. A stop costs one command, and continuing costs a confirmed transfer.

| Option, none implemented | Verdict |
|---|---|
| Correct for the offset between the two clocks when the node returns | Drops the transfer if a clock was stepped after the recovery, and does nothing once the wrong clock is corrected |
| Measure the offset from the old leader's last message | Drops it if that leader's clock was ahead and is corrected, and does nothing after the survivor restarts |
| Never stop the recovered shard | An unrecognized [clone](N68-recovered-clone-fences-live-cluster.md) would rewind confirmed transfers |
| Only a replica that has not restarted stops it | The same, after a restart of all nodes |
| Draw the epoch from the later of the command's and the node's clock | The proof of a clone needs the node's own clock, and the command often runs on that node |
| Refuse a recovery if those clocks differ | A wrong clock would block the recovery itself |

**Tests.** In the simulator, `known_issue_a_returning_replica_stops_a_shard_recovered_with_a_clock_that_is_behind` is the first run, and
`a_transfer_from_after_a_recovery_stops_the_shard_although_its_node_was_down_and_clocks_differ` the second.
