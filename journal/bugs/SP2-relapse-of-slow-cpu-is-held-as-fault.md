# SP2, SP6. A relapse of `slow_cpu` was held as a fault

- **Found by:** a model tester of speed.
- **Showed as:** One stall of 150 ms every 10 s kept a recovered node unready without end. Two recovered nodes refused the shards of a third whose disk was slow.
- **Cause:** To keep clients away after a relapse, the fault itself lasted for up to 5 minutes. Any single delay prolongs a known fault, and no node with a fault is handed a leadership.
- **Fix:** The fault ends 3 s after its last sign again. Only readiness and the node's own status are held, and only while a majority of its peers has no backoff.
- **Cost:** During the hold, its peers' gateways send it reads again. Not measured.
- **Test:** `single_stalls_do_not_prolong_a_relapse_of_slow_cpu` and `a_node_that_has_recovered_from_a_relapse_of_slow_cpu_takes_over_and_serves_if_it_is_needed`.
