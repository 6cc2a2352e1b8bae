# Closures took 5 blocks, where the documentation said 2 to 4

- **Found by:** a model tester of the core, on real nodes: 3 of 24 closures, with 40 shards and a quota of 16.
- **Cause:** The range covered at most one of two delays. A payment that another shard saves just before it commits the closure needs
  another sweep, which makes 4 blocks. With a quota below half the shard count, a pair has no base window, so that sweep asks for window at one
  seal and is saved at the next.
- **Measured:** Blocks from `account_closing` to `account_closed`, both included, for 12 closures per cell on 3 nodes with 40 shards:

  | Quota | No payments | Payments to the closing account |
  |---|---|---|
  | 1,000 | 12 of 3 | 8 of 3, 4 of 4 |
  | 16 | 11 of 3, 1 of 4 | 10 of 3, 1 of 4, 1 of 5 |

- **Fix:** The documentation states the wait for window. No promise limits the number of blocks.
- **Options:** Sweeping as soon as the grant arrives would add barriers to the pipeline between seals. Holding window for every closing account
  would tie up the destination's budget for as long as a hold lasts. Neither could bound the wait for a congested destination.
- **Test:** `a_closure_takes_4_blocks_at_most_and_one_more_if_its_last_sweep_waits_for_window` checks the documented figures.
