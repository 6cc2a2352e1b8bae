# The check for a replaced machine made witnesses answer too late

**Found by** a model tester of the peer protocol, in [the fix of G7](G7-replaced-machine-returns.md).

**How it showed.** Two of three disk images were rolled back, and the third node was 100 ms away. The shard served old balances, and paid the same funds again.

**Cause.** Every restarted process waited for an identity check, which added three round trips to the 1 s in which a start hears its witnesses.

**Fix.** A new process is admitted at once. Only one that was displaced and dials again is checked.

**Options.** Skipping the check when the former process has no open connection fails after a power loss, which closes none. A longer wait slows every start beside a dead peer.

At a round trip of 100 ms, the tester's script served old balances in 2 of 2 rounds before the fix, and in 0 of 3 after it.

**What remains.** A witness at a round trip of about 130 ms or more can still miss the 1 s.

**Test.** `only_a_displaced_process_waits_for_an_identity_check`.
