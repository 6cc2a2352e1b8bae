# Single blocks credited half of the quota, at a demand just above it

- **Found by:** a model tester of the fee fixes, as a lead.
- **Showed as:** At 1.05 Q and 1.15 Q with Q = 200, one of about 55 blocks in each run credited 101. The same runs before the fix of [VC4](VC4-congestion-flaps-under-steady-flood.md) had no such block. The machine's load average was 200 to 430, on 32 cores.
- **Check:** In the simulator, with 3 nodes, 2 shards, one payer, bids of 0 and 3 seeds, each of 540 blocks per rate credited 200, both before and after that fix.
- **Status:** Not reproduced. The simulated run has no CPU stalls, so it does not exclude that the fix made the window more sensitive to a late seal.
