# AN6. One node's clock moved the time of its shards

- **Found by:** a model tester of the spending limits. Early expiries and payrolls were known before.
- **Showed as:** A clock that was 30 days ahead for 4 s let a daily limit be spent twice, and stopped its resets for a month. Holds expired and payrolls started early.
- **Cause:** An entry had its leader's time, and a shard's time never goes back.
- **Fix:** From cluster version 9, a node reports its clock at every tick. A leader keeps an entry's time within 2 s of the time that a majority of the shard's voters has reported, and builds no entry before it has those reports.
- **Rejected on reading:** One corrected clock per node stalls a shard whose voters run while most of the node's other peers are dead. Extrapolating a report by the monotonic clock fails if that clock has jumped too.
- **What failed:** The first version clamped to the last reports, whatever their age. A model tester paused all nodes for 8 s, and a capture was then paid 4 s after its expiry (VP1). A report now echoes the receiver's clock, and overrules that clock only if the echo is recent. Until then the leader builds no entry.
- **Cost:** A few bytes per tick and peer, and up to two ticks after a long pause or a jump. The first entry after a start can wait for one tick.
- **Remains:** A sole voter, or a majority with wrong clocks, cannot be told from the passing of time. [RC1](RC1-slow-clock-beside-dead-voter.md) has the rest.
- **Tests:** `crates/simulator/tests/simulator/clocks.rs`. Three tests that stopped a shard's time with one clock now move all clocks, and keep their checks.
