# VC5. After one burst, a source within its share stayed charged

- **Found by:** a model tester of the core.
- **Showed as:** Beside a flood, a source at 0.4 Q sent 1.5 Q in one block. For the rest of the flood, 35 to 70% of its transfers were charged or refused.
- **Cause:** That of [VC4](VC4-congestion-flaps-under-steady-flood.md). When the source was no longer charged, its reports of two blocks arrived in one, which exceeded its share again.
- **Fix, cost and risks:** Those of VC4. The source is still charged until its moving average falls below its share: for 4 blocks after this burst.
- **Test:** `a_source_within_its_share_is_free_again_after_a_burst` in the ledger's `steady_floods.rs`. Without the fix it failed with `requests that were charged or refused`, for 560 to 880 of 1,200. On real nodes, 1,600 of 1,600 transfers from 15 blocks after the burst are free.
