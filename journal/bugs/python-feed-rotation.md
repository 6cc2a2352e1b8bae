# The Python feed moved the client to silent nodes

**Found by** a model tester of the clients, in [the fix of the cursor `latest`](python-feed-latest.md).

**How it showed.** With two of five nodes paused, events and transfers of working shards took 24 s.

**Cause.** Each page with `unavailable_shards` advanced the endpoint that all threads share. Every node lists a shard that is down, so the
client cycled through the silent ones.

**Fix.** The client probes another node for 0.5 s, at most every 5 s, and moves only to one that reaches more shards.

**Options.** An index of the feed's own, or one rotation per change of the list, still waits 12 s at each silent node. Without any move, a
reader stays on a node that is cut off from some shards.

**Cost.** While a shard is down, one page in 5 s is up to 0.5 s late.

**Test.** `test_the_feed_stays_on_its_node_while_the_other_is_silent`.
