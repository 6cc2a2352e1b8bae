# K2. The cluster stayed late after a surge (partly open)

- **Found by:** benchmarks of 0.2.0.
- **Showed as:** After a surge of 5 s, payroll was 0% on time for the rest of the run.
- **Cause:** Fixed limits let a shard queue seconds of work, clients resent what was refused, and late ids cost more to check.
- **Fix:** Admission by delay, shedding in the client, and a memory index of late ids. A lasting overload still starves payroll shards, and HTTP clients that resend at once keep the cluster overloaded. No test shows the latter, since the simulator has no HTTP. See [overload.md](../overload.md).
- **Cost:** About 7.5 bytes of memory per recent id and replica.
- **Test:** `a_surge_beyond_the_cpu_ends`, `a_surge_beyond_the_links_ends`. Expected to fail: `known_issue_a_lasting_overload_of_the_links_starves_a_payroll_shard`. It shows the symptom on slow simulated links, whose queues are not those of TCP.
