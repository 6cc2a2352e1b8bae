# K2. The cluster stayed late after a surge (partly open)

- **Found by:** benchmarks of 0.2.0.
- **Showed as:** After a surge of 5 s, payroll was 0% on time for the rest of the run.
- **Cause:** Fixed limits let a shard queue seconds of work, clients resent what was refused, and late ids cost more to check.
- **Fix:** Admission by delay, shedding in the client, and a memory index of late ids. A lasting overload still starves payroll shards, and HTTP clients that resend at once can keep the cluster overloaded, although [their TLS handshakes](K2-handshakes-sustain-overload.md) now cost much less. A refusal is not free, so enough resends take all the CPU or bandwidth; [client-overload.md](../client-overload.md) has the attempts. See also [overload.md](../overload.md).
- **Cost:** About 7.5 bytes of memory per recent id and replica.
- **Test:** `a_surge_beyond_the_cpu_ends`, `a_surge_beyond_the_links_ends`. Expected to fail: `known_issue_a_lasting_overload_of_the_links_starves_a_payroll_shard`. It shows the symptom on slow simulated links, whose queues are not those of TCP. `known_issue_a_surge_lasts_if_clients_resend_without_waiting` shows the resends against the real admission control, without HTTP or its `BatchGate`; its control is `a_surge_ends_if_clients_back_off`. `known_issue_an_overload_by_resends_lasts_if_16_batches_exceed_the_timeout` shows them against the `BatchGate`. The last two are now ordinary tests ([edge-overload.md](../edge-overload.md)).
