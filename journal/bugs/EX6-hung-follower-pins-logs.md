# EX6. One hung disk filled the memory of the healthy leaders

- **Found by:** a model tester of resource limits.
- **Showed as:** Each healthy node kept up to twice `log_cache_mib` for every shard that it led, which is 4 to 6 GiB by default.
- **Cause:** A follower with a hung disk answers heartbeats, so the entries that it lacked were exempt from the node's budget. The hard limit applied to each replica.
- **Fix:** The hard limit of twice the budget applies to the node. Above it, every log is cut by the same fraction. A follower whose entries are dropped needs a snapshot, and pins nothing more.
- **Cost:** The followers of one node that catch up together share 192 MiB, where each had that much. Under a heavy load, more of them need a second snapshot. This was not measured.
- **Test:** `the_entries_that_a_hung_follower_lacks_stay_within_twice_the_budget_of_the_node`.
