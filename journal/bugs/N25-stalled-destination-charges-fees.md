# N25. A stall of the destination's leader caused fees

- **Found by:** a model tester, who saw the case of [N25](N25-catch-up-is-charged.md) fail once on a loaded machine.
- **Showed as:** 467 transfers paid fees at 0.8 Q after a failover of their source, in 1 of 6 trials. With Q = 400, that is the grant of one block without a backlog, so one auction took place.
- **Cause:** That run left no trace, and reruns with a trace of every report did not repeat it. In them the failover's own catch-up was never reported as more than a block's load. Stalls of 0.2 to 0.6 s, after the failover, showed two ways to such an auction:
  1. The destination's leader stalls. It seals its overdue block before it reads the reports of that time: 80 offers against two quotas, and then 880 against one. 335 transfers paid.
     The source did not notice the silence, because with one node paused its own commits needed the stalled node.
  2. The client stalls for over 0.4 s, and then sends three blocks' transfers at once. That is a real burst above the quota, and is still charged.
- **Fix:** For two blocks after a late seal, the destination counts reports as spread over the length of the late block, for congestion and for the fair shares.
- **Options:** Carrying the unused quota forward would not protect a light source beside a flood. Counting only a source's last two heights would miss many sources that each report once.
- **Cost:** After a stall of n blocks, a flood of under n Q may be free for two blocks. Its window still holds.
- **Test:** `a_stall_of_the_destination_causes_no_fee` and `a_stall_of_the_destination_charges_no_source_within_its_share` in the ledger's `fees.rs`.
- **The client's stall is no bug.** The ledger receives the same requests as from a client that floods for one block. `docs/backpressure.md` says that such a burst is demand, and no fee exceeds `max_fee`. Forgiving it needs the banked quota that is rejected above.
